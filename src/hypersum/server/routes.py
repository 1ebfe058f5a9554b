"""A node's HTTP endpoints. All but `/ready` need a token's role, and nothing in a request is trusted."""

import asyncio
import hmac
from collections.abc import Awaitable, Callable
from contextlib import nullcontext
from functools import cached_property, partial
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from hypersum.control import coordinator
from hypersum.errors import Denied, HypersumError, NotFound, OtherTap, Refused, Unavailable
from hypersum.etcd.members import ADVERT_ROUTE
from hypersum.node.receiving import SENDER_SILENCE_S
from hypersum.node.roots import find_roots, for_new_reader
from hypersum.node.seals import Ticket
from hypersum.node.transport import (
    POOLED_BYTES,
    PROTOCOL_HEADER,
    QUEUED_GAP_S,
    STAYS_POOLED,
    as_error,
    keep_alive,
    keep_buffer_small,
    outcome,
    peer_route,
    respond,
    unpooled_if_large,
)
from hypersum.periods import parse_day
from hypersum.plan import records
from hypersum.plan.stored import CAPTURES, Ref, Stored, quoted_bytes
from hypersum.protocol import api, uploads
from hypersum.protocol.jobs import TOKEN_DIGITS
from hypersum.protocol.messages import (
    PROTOCOL,
    AskAll,
    Forward,
    Join,
    PassCarry,
    Read,
    ReserveFrom,
    SaveBlob,
    WantRoom,
)
from hypersum.protocol.tokens import LIMITED, token_digest
from hypersum.server import access_log, budget, door, metrics
from hypersum.server.bodies import read_body
from hypersum.server.jobs import Jobs
from hypersum.server.node import Node
from hypersum.server.replies import ReadAt, Replies
from hypersum.server.requests import decode_call, require_whole, unless_stripped
from hypersum.server.rights import Rights
from hypersum.store.blob_names import folder_of
from hypersum.store.payload import TRAILER_BYTES, trailer
from hypersum.work.gathering import recounts_of, require_same
from hypersum.work.pieces import Uncounted

SEND_BYTES = 2**20
CALL_SILENCE_S = 30.0  # In the middle of its body.
JSON = "application/json"
_TOKEN = web.RequestKey("token", api.Token)
_ROLE = web.RequestKey[api.Role]("role")
_SHARE = web.RequestKey("share", budget.Share)
_NODE_TOKEN = api.Token("node", "node", None, 0)
_UNCHECKED_TOKEN = api.Token("unchecked", "tap", None, 0)
METRICS = "/v1/metrics"
_FORWARDED = {api.Reserve.route(), *(kind.route() for kind in coordinator.CALLS)}
# Readers need the roster to find tiles, and taps to tell a dead node from a busy one.
# A stamp allows nothing, and only the call that it is for can say which role is lacking.
_FOR_ANY_ROLE = api.GetRoster.route(), api.GetStamp.route()


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type=JSON)


async def _in_time(answer: Awaitable[object], *, slow: bool = False) -> web.Response:
    try:
        async with asyncio.timeout(None if slow else api.CALL_S):
            return _json(await answer)
    except TimeoutError:
        raise Unavailable("the coordinator doesn't answer: another takes over within seconds") from None


class Routes:
    def __init__(self, node: Node, jobs: Jobs | None = None) -> None:
        """Routes of one process share their `jobs`."""
        self._node, self._replies, self.jobs = node, Replies(node.storage), jobs or Jobs(node)

    def application(self) -> web.Application:
        app, node = web.Application(), self._node

        def add(method: str, path: str, role: api.Role, handler: Handler) -> None:
            app.router.add_route(method, path, self._guarded(role, handler))

        for kind, handler in node.handlers.items():
            add("POST", peer_route(kind), "node", partial(self._peer_call, kind, handler))
        add("PUT", "/peer/blobs/{day}/{name}", "node", self._put_blob)
        add("GET", "/peer/blobs/{day}/{name}", "node", self._get_blob)
        for method in "GET", "POST":
            add(method, ADVERT_ROUTE, "node", self._advert)
        for kind in coordinator.CALLS:
            if kind in api.CALLS:
                add("POST", kind.route(), kind.role, partial(self._forward, kind))
        for kind in (
            uploads.AwaitReady,
            uploads.CountPiece,
            uploads.Protect,
            uploads.EndUpload,
            uploads.SendBundle,
        ):
            add("POST", kind.route(), "tap", partial(self._peer_call, kind, node.handlers[kind]))
        add("PUT", "/peer/shards/{head}", "node", self._put_shard)
        add("PUT", "/v1/shards/{head}", "tap", self._put_shard)
        add("PUT", "/v1/files/{head}", "tap", self._put_file)
        add("PUT", "/v1/trials/{head}", "tap", self._put_trial)
        add("POST", api.AskForRoom.route(), "tap", self._ask_for_room)
        add("POST", uploads.OpenUpload.route(), "tap", self._open_upload)
        add("POST", uploads.DropUpload.route(), "tap", self._drop_upload)
        add("POST", api.Reserve.route(), "tap", self._reserve)
        add("POST", api.GetRoster.route(), "tap", self._roster)
        add("POST", api.GetRoots.route(), "read", self._roots)
        add("POST", api.Recount.route(), "read", self._recount)
        # aiohttp's own pattern for a part of a path leaves out braces.
        add("PUT", "/v1/captures/{tap:[^/]+}/{file:[^/]+}", "tap", self._upload)
        add("GET", "/v1/whole-blobs/{day}/{name}", "read", self._get_days_blob)
        add("POST", "/v1/whole-blobs/{day}/{name}", "admin", self._take_blob_back)
        add("POST", "/v1/captures", "read", self._download)
        add("GET", "/v1/blobs/{day}/{name}", "read", self._read)
        add("POST", "/v1/jobs/{query}", "read", self._job)
        add("POST", "/peer/jobs/{query}", "node", self._peer_job)
        add("GET", METRICS, "read", self._metrics)
        app.router.add_route("GET", "/ready", self._ready)
        add("*", "/{anything:.*}", "read", self._unknown)
        return app

    @cached_property
    def _rights(self) -> Rights:
        return Rights(self._node)

    def _guarded(self, role: api.Role, handler: Handler) -> Handler:
        me = self._node.follower.me

        async def serve(request: web.Request) -> web.StreamResponse:
            request[_TOKEN], request[_ROLE] = (token := self._authorise(request, role)), role
            is_peer = token is _NODE_TOKEN
            with (
                nullcontext() if token is _UNCHECKED_TOKEN else door.admitted(request, is_peer=is_peer),
                budget.Share(None if is_peer else self._node.budget, token.name) as request[_SHARE],
            ):
                if request.headers.get(api.DISK_HEADER, me.disk) != me.disk:
                    raise Unavailable(f"{me.address} is now node {me.id}, with another disk")
                require_whole(request.headers.get("Content-Range"), request.content_length)
                return await handler(request)

        async def guarded(request: web.Request) -> web.StreamResponse:
            response = None
            try:
                return (response := await serve(request))
            except Exception as error:
                if request.writer.output_size:
                    raise asyncio.CancelledError from error  # Too late for a status: cut the reply short.
                response = door.failure_reply(as_error(error))
                # A stranger's further requests could pile up unanswered.
                if isinstance(error, Denied) or not request.content.is_eof():
                    response.force_close()
                return response
            finally:
                access_log.record(request, role, 0 if response is None else response.status)

        return guarded

    def _authorise(self, request: web.Request, role: api.Role) -> api.Token:
        secret = _secret(request)
        is_node = hmac.compare_digest(secret.encode(errors="replace"), self._node.config.secret.encode())
        # `cluster up` asks for the status this way, since any other token may have been revoked.
        if role == "node" or (is_node and request.path == api.GetStatus.route()):
            if not is_node:
                raise Denied("only the cluster's nodes may ask this")
            self._rights.caller(request)
            if (protocol := request.headers.get(PROTOCOL_HEADER, "an older one")) != str(PROTOCOL):
                raise Unavailable(
                    f"this node speaks protocol {PROTOCOL}, not {protocol}: upgrade the older one"
                )
            return _NODE_TOKEN
        follower = self._node.follower
        if request.path == METRICS and follower.follows_lost_catalog:
            return _UNCHECKED_TOKEN  # Its own may have gone with the catalog. It is told only of the halt.
        request[access_log.TOKEN_NAME] = (token := follower.token(secret)).name
        # The token may have been revoked in what the catalog has lost. The coordinator refuses by itself.
        if not follower.is_trusting and request.path not in _FORWARDED:
            raise Unavailable("the catalog is halted, or waits for its nodes: see `hypersum health`")
        if token.role not in (role, "admin") and request.path not in _FOR_ANY_ROLE:
            raise Denied(f"the token {token.name!r} has the role {token.role}, and this needs {role}")
        if role == "admin":
            if secret.startswith(LIMITED):
                raise Denied(
                    f"this is the limited form of the token {token.name!r}, which opens no admin call"
                )
            if self._node.me.enrolled_s and not self._node.me.control:
                raise Denied("only control nodes take admin calls: list only those in an admin's client file")
        return token

    async def _body(self, request: web.Request) -> bytes:
        chunks, route = list[bytes](), request.match_info.route.resource
        most = budget.LARGE_CALL_BYTES.get(route.canonical if route else "", budget.CALL_BYTES)
        most = budget.PEER_CALL_BYTES if request[_TOKEN] is _NODE_TOKEN else most
        while all(chunks[-1:]):
            if (size := max(request.content_length or 0, request.content.total_bytes)) > most:
                has_lists = route and route.canonical in budget.WITH_LISTS
                cause = (
                    ": its lists of addresses are too long: use prefixes, or fewer lists" if has_lists else ""
                )
                raise HypersumError(f"the request is over {most} bytes{cause}")
            request[_SHARE].cover(budget.DECODED * size)
            try:
                async with asyncio.timeout(CALL_SILENCE_S):
                    chunks.append(await request.content.readany())
            except TimeoutError:
                raise Unavailable(f"the request's body has stood still for {CALL_SILENCE_S:g} s") from None
        self._authorise(request, request[_ROLE])  # A body may take longer than a revocation.
        access_log.note_job(request, body := b"".join(chunks))
        return body

    async def _decode(self, request: web.Request, kind: type[api.R]) -> api.R:
        if request.query:
            raise HypersumError("a call takes its fields as JSON in the body, and none in the URL")
        return decode_call(await self._body(request), kind, any_size=kind is api.Restore)

    async def _ready(self, _: web.Request) -> web.Response:
        """It needs no token, so it says only whether this node serves clients."""
        follower = self._node.follower
        serves = follower.is_following and follower.is_trusting and not self._node.is_stuck()
        is_ready = serves and follower.heartbeat and not follower.heartbeat.halted
        (
            response := web.Response(
                text="ready\n" if is_ready else "not ready\n", status=200 if is_ready else 503
            )
        ).force_close()
        return response

    async def _unknown(self, request: web.Request) -> web.Response:
        raise NotFound(f"this node has no {request.method} {request.path[:100]}: see docs/http-api.md")

    async def _advert(self, request: web.Request) -> web.Response:
        return web.Response(body=self._node.etcd.advert(await self._body(request)))

    async def _peer_call(
        self, kind: type[api.Call[Any]], handler: Callable[[Any], Awaitable[Any]], request: web.Request
    ) -> web.StreamResponse:
        with self._node.counting.first() if kind is PassCarry else nullcontext():
            call = records.decode(await self._body(request), kind)
        self._rights.check(request, call)
        self._check_ticket(request, getattr(call, "ticket", b""))
        gap_s = QUEUED_GAP_S if kind in (Forward, AskAll, Join) else 0
        if isinstance(call, uploads.EndUpload | uploads.SendBundle) and request[_TOKEN].role != "node":
            seals = self._node.ingest.seals  # A resumed upload's ticket may be from an earlier token.
            ticket = replace(seals.open(call.ticket, Ticket), grant=_grant(request))
            call = replace(call, ticket=seals.seal(ticket))
        if kind is uploads.EndUpload and uploads.STEPS_HEADER in request.headers:
            gap_s = uploads.ENDING_GAP_S
        return await respond(request, partial(handler, call), gap_s)

    async def _put_blob(self, request: web.Request) -> web.StreamResponse:
        async with self._node.storage.receiving(blob := _blob(request), request.content.iter_any()) as draft:
            return await respond(request, partial(asyncio.to_thread, draft.commit, blob))

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        blob, blobs = _blob(request), self._node.blobs
        with blobs.open(blob) as payload:
            trailer, response = payload.recorded_trailer(), web.StreamResponse()
            response.content_length = max(0, payload.size) + len(trailer)
            await response.prepare(request)
            read: ReadAt = payload.direct if folder_of(blob) == CAPTURES else payload.at
            for offset in range(0, payload.size, SEND_BYTES):
                async with self._node.counting.moving():
                    chunk = await asyncio.to_thread(read, offset, SEND_BYTES)
                await response.write(chunk)
            await response.write_eof(trailer)
        return response

    async def _get_days_blob(self, request: web.Request) -> web.StreamResponse:
        parse_day(request.match_info["day"])
        return await self._replies.whole(request, _blob(request))

    async def _take_blob_back(self, request: web.Request) -> web.Response:
        """Store a blob from an archive, which comes with its checksum, in all its copies."""
        parse_day(request.match_info["day"])
        place = msgspec.convert(request.query.get("place"), int, strict=False)
        body = await self._body(request)
        payload, end = body[:-TRAILER_BYTES], body[-TRAILER_BYTES:]
        if f".{api.TAKEN_BACK}" not in _blob(request) or end != trailer(records.digest(payload)):
            raise HypersumError("the blob is misnamed, or fails its checksum")
        ref = await self._node.storage.save_through(place, SaveBlob(_blob(request), payload))
        return unpooled_if_large(request, _json(ref))

    def _check_tap(self, request: web.Request, tap: str) -> None:
        if (token := request[_TOKEN]).tap not in (None, tap):
            raise OtherTap(
                f"the token {token.name!r} is for the tap {token.tap!r}, not {tap!r}: give --tap {token.tap}"
            )

    def _check_ticket(self, request: web.Request, ticket: bytes) -> None:
        if ticket and request[_TOKEN].tap:
            self._check_tap(request, self._node.ingest.seals.open(ticket, Ticket).tap)

    async def _ask(self, call: api.Call[Any]) -> web.Response:
        """Most calls answer well within `CALL_S`. An operator's may wait for disks."""
        slow = isinstance(call, api.Backup | api.Delete | api.ListReceipts | api.Restore)
        # All taps make these at once, and each node that asked directly would cost a handshake.
        is_funnelled = call == api.GetStamp() or (isinstance(call, api.SignOff) and call.stamp)
        ask = self._node.ingest.funnel.ask if is_funnelled else self._node.follower.ask
        answer = ask(call, patience_s=api.CALL_S - 1)
        if isinstance(call, api.FindManifest) and call.known is not None:
            answer = for_new_reader(self._node.storage, answer, call.known)
        return await _in_time(answer, slow=slow)

    async def _forward(self, kind: type[api.Call[Any]], request: web.Request) -> web.Response:
        request[access_log.CALL] = call = await self._decode(request, kind)
        if day := getattr(call, "day", None):
            parse_day(day)
        if isinstance(call, api.SignOff):
            self._check_tap(request, call.tap)
        if isinstance(call, api.Change) and not call.stamp:
            door.require_timely(request)
        return await self._ask(replace(call, grant=_grant(request)) if isinstance(call, api.Change) else call)

    async def _reserve(self, request: web.Request) -> web.Response:
        return await self._ask(ReserveFrom((await self._decode(request, api.Reserve)).avoid))

    async def _open_upload(self, request: web.Request) -> web.StreamResponse:
        """The sender keeps its place. Were it to ask again, each answer might come too late."""
        self._check_tap(request, (call := await self._decode(request, uploads.OpenUpload)).tap)
        opening = partial(self._node.ingest.open_or_refer, call, _grant(request))

        async def in_turn() -> bytes:
            try:
                return msgspec.json.encode(await opening())
            except HypersumError as error:
                if not request.writer.output_size:
                    raise
                return door.failure_json(error)  # It is too late for a status.

        # With no known queue the fault may be this node's, and its silence has the sender ask another too.
        silent_s = None if self._node.ingest.funnel.has_queue else api.CALL_S
        return await keep_alive(request, in_turn(), pad=b" ", content_type=JSON, silent_s=silent_s)

    async def _drop_upload(self, request: web.Request) -> web.Response:
        self._check_ticket(request, (call := await self._decode(request, uploads.DropUpload)).ticket)
        return await _in_time(self._node.ingest.drop(call))

    async def _put_file(self, request: web.Request) -> web.StreamResponse:
        self._check_tap(request, (head := uploads.PutFile.parse(request.match_info["head"])).tap)
        request[_SHARE].cover(budget.stream_bytes(head.size, budget.FILE_BYTES))
        door.require_timely(request)

        async def read() -> bytes:
            data = await request.content.readany()
            door.require_timely(request)  # The upload begins only when all of it has come.
            return data

        return await respond(request, partial(self._node.ingest.upload_small, head, read, _grant(request)))

    async def _put_trial(self, request: web.Request) -> web.StreamResponse:
        self._check_tap(request, (head := uploads.PutTrial.parse(request.match_info["head"])).tap)
        request[_SHARE].cover(budget.stream_bytes(request.content_length, budget.FILE_BYTES))

        turn = asyncio.Lock()  # The thread of a reading that was given up may still be at it.

        async def read() -> bytes:
            async with turn, asyncio.timeout(SENDER_SILENCE_S):
                return await request.content.readany()

        async def reply() -> bytes:
            found = await outcome(partial(self._node.ingest.try_file, head, read))
            while await read():  # The sender listens only once it has sent every round.
                pass
            return found

        return await keep_alive(request, reply(), pad=uploads.PAD, content_type="application/msgpack")

    async def _ask_for_room(self, request: web.Request) -> web.Response:
        sealed = (await self._decode(request, api.AskForRoom)).trial
        self._check_tap(request, (call := self._node.ingest.seals.open(sealed, WantRoom)).offer.segment.tap)
        return await self._ask(call)

    async def _put_shard(self, request: web.Request) -> web.StreamResponse:
        self._check_ticket(request, (head := uploads.PutShard.parse(request.match_info["head"])).ticket)
        request[_SHARE].cover(budget.stream_bytes(head.size, budget.SHARD_BYTES))
        # The call to count it follows, or the tap's next append.
        is_followed = head.index < head.pieces or head.pieces == 1
        request[STAYS_POOLED] = is_followed and head.size > POOLED_BYTES and door.may_stay_swollen(request)
        keep_buffer_small(request.transport)
        return await respond(
            request, partial(self._node.ingest.shards.keep, head, partial(read_body, request))
        )

    async def _roster(self, request: web.Request) -> web.Response:
        await self._decode(request, api.GetRoster)
        return _json(self._node.follower.roster())

    async def _roots(self, request: web.Request) -> web.Response:
        await self._decode(request, api.GetRoots)
        self._node.follower.require_view()
        return _json(find_roots(self._node.follower))

    async def _upload(self, request: web.Request) -> web.Response:
        tap, name = (msgspec.convert(request.match_info[part], api.Name) for part in ("tap", "file"))
        self._check_tap(request, tap)
        if (separate := request.query.get("separate", "false")) not in ("true", "false"):
            raise HypersumError("give separate=true or separate=false, or neither")
        door.require_timely(request)
        request[_SHARE].cover(budget.stream_bytes(request.content_length, budget.FILE_BYTES))
        try:
            upload = partial(
                self._node.ingest.upload,
                tap,
                name,
                size=request.content_length,
                grant=_grant(request),
                separate=separate == "true",
            )
            return unpooled_if_large(request, _json(await unless_stripped(upload, request.content.readany)))
        except Refused as error:
            raise type(error)(f"{name}: {error}") from error

    async def _download(self, request: web.Request) -> web.StreamResponse:
        stored = decode_call(await self._body(request), Stored)
        try:
            offset, size = int(request.query.get("offset", 0)), int(request.query.get("size", stored.size))
        except ValueError:
            raise HypersumError("give offset and size as numbers, or not at all") from None
        parts = stored.spans(offset, size)
        open_shard = partial(self._node.captures.open_shard, purpose="read")
        stretches = [(partial(open_shard, *part[:2]), *part[2:]) for part in parts]
        return await self._replies.stretches(request, stretches)

    async def _recount(self, request: web.Request) -> web.StreamResponse:
        receipt = (await self._decode(request, api.Recount)).receipt.record
        request[_SHARE].cover(request[_SHARE].size + budget.UNPACKED * quoted_bytes(receipt.segment.packed))

        async def outcome() -> bytes:
            try:
                again = await self._node.pieces.count(recounts_of(receipt), None)
                if None in again:
                    raise NotFound("it should still be kept, but no copy was found")
                require_same(receipt, list(filter(None, again)))
            except Uncounted as error:  # Other nodes have been tried, so the caller isn't told to wait.
                return door.failure_json(NotFound(f"it can't be counted again now, since {error}"))
            except Exception as error:
                return door.failure_json(as_error(error))
            return b"null"

        return await keep_alive(request, outcome(), pad=b" ", content_type=JSON)

    async def _read(self, request: web.Request) -> web.StreamResponse:
        query = request.query
        try:
            ref = Ref(_blob(request), (), int(query["offset"]), int(query["size"]))
            keys = (bytes.fromhex(query["lo"]), bytes.fromhex(query["hi"])) if "lo" in query else None
        except (KeyError, ValueError):
            raise HypersumError(
                "give offset and size as numbers, and lo and hi in hex or not at all"
            ) from None
        return await self._replies.read(request, Read(ref, keys))

    async def _job(self, request: web.Request) -> web.StreamResponse:
        """Nodes take turns by the query's first digits, so a reader gains nothing by making queries up."""
        token = token_digest(_secret(request)).hex()[:TOKEN_DIGITS]
        query, job = token + request.match_info["query"][TOKEN_DIGITS:], await self._body(request)
        return await self._replies.answer(
            request, outcome(partial(self.jobs.run_for_reader, query, job, "steady" in request.query))
        )

    async def _peer_job(self, request: web.Request) -> web.StreamResponse:
        job = await self._body(request)
        return await respond(request, partial(self.jobs.run, request.match_info["query"], job))

    async def _metrics(self, request: web.Request) -> web.Response:
        body = metrics.HALTED if request[_TOKEN] is _UNCHECKED_TOKEN else await metrics.render(self._node)
        return web.Response(body=body, content_type="text/plain")


def _secret(request: web.Request) -> str:
    scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not secret:
        raise Denied("the request has no token: send `Authorization: Bearer <token>`")
    return secret


def _grant(request: web.Request) -> bytes:
    """The coordinator checks by this that the token still holds when the request is carried out."""
    return token_digest(_secret(request))


def _blob(request: web.Request) -> str:
    return f"{request.match_info['day']}/{request.match_info['name']}"
