"""Admits a request by its token's role and tap, and reads its body within the node's budget."""

import asyncio
import hmac
from contextlib import nullcontext
from functools import cached_property

from aiohttp import web
from aiohttp.typedefs import Handler

from hypersum.control import coordinator
from hypersum.errors import Denied, HypersumError, OtherTap, Unavailable
from hypersum.node.seals import Ticket
from hypersum.node.transport import (
    PROTOCOL_HEADER,
    as_error,
)
from hypersum.protocol import api, asking
from hypersum.protocol.messages import (
    PROTOCOL,
)
from hypersum.protocol.tokens import LIMITED, token_digest
from hypersum.server import access_log, budget, door
from hypersum.server.node import Node
from hypersum.server.requests import decode_call, require_whole
from hypersum.server.rights import Rights

CALL_SILENCE_S = 30.0  # In the middle of its body.
TOKEN = web.RequestKey("token", api.Token)
_ROLE = web.RequestKey[api.Role]("role")
SHARE = web.RequestKey("share", budget.Share)
_NODE_TOKEN = api.Token("node", "node", None, 0)
UNCHECKED_TOKEN = api.Token("unchecked", "tap", None, 0)
METRICS = "/v1/metrics"
_FORWARDED = {api.Reserve.route(), *(kind.route() for kind in coordinator.CALLS)}
# Readers need the roster to find tiles, and taps to tell a dead node from a busy one.
# A stamp allows nothing, and only the call that it is for can say which role is lacking.
_FOR_ANY_ROLE = api.GetRoster.route(), api.GetStamp.route()


def _includes(own: api.Role, needed: api.Role, path: str) -> bool:
    return own in (needed, "admin") or (own, needed) == ("read", "ask") or path in _FOR_ANY_ROLE


class Guard:
    def __init__(self, node: Node) -> None:
        self._node = node

    @cached_property
    def rights(self) -> Rights:
        return Rights(self._node)

    def guarded(self, role: api.Role, handler: Handler) -> Handler:
        me = self._node.follower.me

        async def serve(request: web.Request) -> web.StreamResponse:
            request[TOKEN], request[_ROLE] = (token := self._authorise(request, role)), role
            is_peer = token is _NODE_TOKEN
            with (
                nullcontext() if token is UNCHECKED_TOKEN else door.admitted(request, is_peer=is_peer),
                budget.Share(None if is_peer else self._node.budget, token.name) as request[SHARE],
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
        secret = secret_of(request)
        is_node = hmac.compare_digest(secret.encode(errors="replace"), self._node.config.secret.encode())
        # `cluster up` asks for the status this way, since any other token may have been revoked.
        if role == "node" or (is_node and request.path == api.GetStatus.route()):
            if not is_node:
                raise Denied("only the cluster's nodes may ask this")
            self.rights.caller(request)
            if (protocol := request.headers.get(PROTOCOL_HEADER, "an older one")) != str(PROTOCOL):
                raise Unavailable(
                    f"this node speaks protocol {PROTOCOL}, not {protocol}: upgrade the older one"
                )
            return _NODE_TOKEN
        follower = self._node.follower
        if request.path == METRICS and follower.follows_lost_catalog:
            return UNCHECKED_TOKEN  # Its own may have gone with the catalog. It is told only of the halt.
        behind = asking.digest_behind(secret, self._node.config.secret)
        request[access_log.TOKEN_NAME] = (token := follower.token(secret, behind)).name
        if behind:  # A node asks for this token's question.
            if role != "read" and request.path not in _FOR_ANY_ROLE:
                raise Denied("a question's pass only reads")
            if token.role == "ask" and access_log.reads_captures(request):
                raise Denied(f"the token {token.name!r} has the role ask, and this question reads captures")
        # The token may have been revoked in what the catalog has lost. The coordinator refuses by itself.
        if not follower.is_trusting and request.path not in _FORWARDED:
            raise Unavailable("the catalog is halted, or waits for its nodes: see `hypersum health`")
        if not _includes("read" if behind and token.role == "ask" else token.role, role, request.path):
            way = f": send questions to {asking.ROUTE}, or use `hypersum ask`" * (token.role == "ask")
            raise Denied(f"the token {token.name!r} has the role {token.role}, and this needs {role}{way}")
        if role == "admin":
            if secret.startswith(LIMITED):
                raise Denied(
                    f"this is the limited form of the token {token.name!r}, which opens no admin call"
                )
            if self._node.me.enrolled_s and not self._node.me.control:
                raise Denied("only control nodes take admin calls: list only those in an admin's client file")
        return token

    async def body(self, request: web.Request) -> bytes:
        chunks, route = list[bytes](), request.match_info.route.resource
        most = budget.LARGE_CALL_BYTES.get(route.canonical if route else "", budget.CALL_BYTES)
        most = budget.PEER_CALL_BYTES if request[TOKEN] is _NODE_TOKEN else most
        while all(chunks[-1:]):
            if (size := max(request.content_length or 0, request.content.total_bytes)) > most:
                has_lists = route and route.canonical in budget.WITH_LISTS
                cause = (
                    ": its lists of addresses are too long: use prefixes, or fewer lists" if has_lists else ""
                )
                raise HypersumError(f"the request is over {most} bytes{cause}")
            request[SHARE].cover(budget.DECODED * size)
            try:
                async with asyncio.timeout(CALL_SILENCE_S):
                    chunks.append(await request.content.readany())
            except TimeoutError:
                raise Unavailable(f"the request's body has stood still for {CALL_SILENCE_S:g} s") from None
        access_log.note_job(request, body := b"".join(chunks))
        self.check_again(request)  # A body may take longer than a revocation.
        return body

    def check_again(self, request: web.Request) -> None:
        self._authorise(request, request[_ROLE])

    async def call_body(self, request: web.Request) -> bytes:
        if request.query:
            raise HypersumError("a call takes its fields as JSON in the body, and none in the URL")
        return await self.body(request)

    async def decode(self, request: web.Request, kind: type[api.R]) -> api.R:
        return decode_call(await self.call_body(request), kind, any_size=kind is api.Restore)

    def check_tap(self, request: web.Request, tap: str) -> None:
        if (token := request[TOKEN]).tap not in (None, tap):
            raise OtherTap(
                f"the token {token.name!r} is for the tap {token.tap!r}, not {tap!r}: give --tap {token.tap}"
            )

    def check_ticket(self, request: web.Request, ticket: bytes) -> None:
        if ticket and request[TOKEN].tap:
            self.check_tap(request, self._node.ingest.seals.open(ticket, Ticket).tap)


def secret_of(request: web.Request) -> str:
    scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not secret:
        raise Denied("the request has no token: send `Authorization: Bearer <token>`")
    return secret


def grant_of(request: web.Request) -> bytes:
    """The coordinator checks by this that the token still holds when the request is carried out."""
    return token_digest(secret_of(request))
