"""The endpoints that open an upload, take its bytes, or drop it."""

import asyncio
from contextlib import aclosing
from functools import partial

import msgspec
from aiohttp import web

from hypersum.errors import HypersumError, Refused, Unavailable
from hypersum.node.receiving import SENDER_SILENCE_S
from hypersum.node.transport import (
    POOLED_BYTES,
    STAYS_POOLED,
    keep_alive,
    keep_buffer_small,
    outcome,
    respond,
    unpooled_if_large,
)
from hypersum.protocol import api, uploads
from hypersum.server import budget, door
from hypersum.server.bodies import read_body
from hypersum.server.guard import SHARE, Guard, grant_of
from hypersum.server.json_replies import JSON, in_time, json_reply
from hypersum.server.node import Node
from hypersum.server.requests import unless_stripped


class UploadRoutes:
    def __init__(self, node: Node, guard: Guard) -> None:
        self._node, self._guard = node, guard

    async def open_upload(self, request: web.Request) -> web.StreamResponse:
        """The sender keeps its place. Were it to ask again, each answer might come too late."""
        self._guard.check_tap(request, (call := await self._guard.decode(request, uploads.OpenUpload)).tap)
        opening = partial(self._node.ingest.open_or_refer, call, grant_of(request))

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

    async def drop_upload(self, request: web.Request) -> web.Response:
        self._guard.check_ticket(
            request, (call := await self._guard.decode(request, uploads.DropUpload)).ticket
        )
        return await in_time(self._node.ingest.drop(call))

    async def put_file(self, request: web.Request) -> web.StreamResponse:
        self._guard.check_tap(request, (head := uploads.PutFile.parse(request.match_info["head"])).tap)
        request[SHARE].cover(budget.stream_bytes(head.size, budget.FILE_BYTES))
        door.require_timely(request)

        async def read() -> bytes:
            data = await request.content.readany()
            door.require_timely(request)  # The upload begins only when all of it has come.
            return data

        return await respond(request, partial(self._node.ingest.upload_small, head, read, grant_of(request)))

    async def put_trial(self, request: web.Request) -> web.StreamResponse:
        self._guard.check_tap(request, (head := uploads.PutTrial.parse(request.match_info["head"])).tap)
        request[SHARE].cover(budget.stream_bytes(request.content_length, budget.FILE_BYTES))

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

    async def put_shard(self, request: web.Request) -> web.StreamResponse:
        self._guard.check_ticket(request, (head := uploads.PutShard.parse(request.match_info["head"])).ticket)
        request[SHARE].cover(budget.stream_bytes(head.size, budget.SHARD_BYTES))
        # The call to count it follows, or the tap's next append.
        is_followed = head.index < head.pieces or head.pieces == 1
        request[STAYS_POOLED] = is_followed and head.size > POOLED_BYTES and door.may_stay_swollen(request)
        keep_buffer_small(request.transport)
        return await respond(
            request, partial(self._node.ingest.shards.keep, head, partial(read_body, request))
        )

    async def share_parity(self, request: web.Request) -> web.StreamResponse:
        head = uploads.ShareParity.parse(request.match_info["head"])
        keep_buffer_small(request.transport)
        (response := web.StreamResponse()).force_close()  # Its buffers will have swollen.
        await response.prepare(request)
        protecting = self._node.ingest.shards.protecting
        async with aclosing(protecting.share(head, request.content.iter_any())) as reply:
            async for part in reply:
                if self._node.is_stuck():
                    raise Unavailable("this node's disk hangs, or it can call no other")
                await response.write(part)
        await response.write_eof()
        return response

    async def upload(self, request: web.Request) -> web.Response:
        tap, name = (msgspec.convert(request.match_info[part], api.Name) for part in ("tap", "file"))
        self._guard.check_tap(request, tap)
        if (separate := request.query.get("separate", "false")) not in ("true", "false"):
            raise HypersumError("give separate=true or separate=false, or neither")
        door.require_timely(request)
        request[SHARE].cover(budget.stream_bytes(request.content_length, budget.FILE_BYTES))
        try:
            upload = partial(
                self._node.ingest.upload,
                tap,
                name,
                size=request.content_length,
                grant=grant_of(request),
                separate=separate == "true",
            )
            return unpooled_if_large(
                request, json_reply(await unless_stripped(upload, request.content.readany))
            )
        except Refused as error:
            raise type(error)(f"{name}: {error}") from error
