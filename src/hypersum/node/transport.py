"""Calls between nodes, over pooled TLS connections. Every call ends, with a reply or an error.

A slow handler sends a byte now and then, so silence means a paused node or a cut link, however
long the work takes. Silence from a node that heartbeats have found down is given up on sooner.
A node whose disk hangs, or whose own calls fail, cuts its slow replies instead, since they may never end.
Wherever an address is taken, `Member.endpoint` is better: then no other disk can answer in its place.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from math import inf
from time import monotonic
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from hypersum.client.net.transport import least_round_trip_s
from hypersum.errors import Corrupt, Denied, DiskFull, HypersumError, NotFound, Unavailable, from_status
from hypersum.node import steps
from hypersum.node.pool import Pool
from hypersum.plan import records
from hypersum.protocol.api import DISK_HEADER, Call
from hypersum.protocol.messages import PROTOCOL
from hypersum.protocol.uploads import GAP_SHARE, unwrap

T = TypeVar("T")
R = TypeVar("R", bound=web.StreamResponse)
Handlers = Mapping[type[Call[Any]], Callable[[Any], Awaitable[Any]]]
log = logging.getLogger(__name__)

KEEPALIVE_S = 0.5
SILENCE_S = 10.0
SILENCE_IF_DOWN_S = 1.5
SUSPECT_S = 3.0
QUEUED_GAP_S = SUSPECT_S / 2  # For calls of which hundreds may wait on one node, just when it is busy.
KEEP_ADDRESS_S = 10  # A machine that replaces another under its name may have a new one.
BUFFER_BYTES = 2**19  # aiohttp holds up to twice this for each stream.
POOLED_BYTES = 2**19  # Moving this much costs more than a new handshake.
POOLED_COPY_BYTES = 2**23
WRITE_BYTES = 2**17  # A reply leaves in parts of this size, so that its connection's buffers stay small.
SHARD_BUFFER_BYTES = 2**19
NEARBY_S = 0.02  # From further away, so small a buffer would slow a stream.
STAYS_POOLED = web.RequestKey("stays_pooled", bool)
IS_STUCK = web.AppKey[Callable[[], bool]]("is_stuck")
PROTOCOL_HEADER = "Hypersum-Protocol"


class Unwelcome(Unavailable):
    """A peer has another secret. That says nothing of the call, or of the token of the user behind it."""


def peer_headers(secret: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {secret}", PROTOCOL_HEADER: str(PROTOCOL)}


def peer_route(kind: type[Call[Any]]) -> str:
    return "/peer" + kind.route().removeprefix("/v1")


def as_error(error: Exception) -> HypersumError:
    """Say what an exception means to the caller."""
    if isinstance(error, HypersumError):
        return error
    if isinstance(error, msgspec.DecodeError):
        return HypersumError(f"the request is malformed: {error}")
    if isinstance(error, OSError | aiohttp.ClientError | aiohttp.http.HttpProcessingError):
        return Unavailable(f"{type(error).__name__}: {error}")
    log.error("unexpected error", exc_info=error)
    return Unavailable(f"the node failed unexpectedly, and has logged why: {error!r}")


@dataclass(eq=False)
class Line:
    """A request under way."""

    address: str
    deadline: asyncio.Timeout
    heard_s: float
    hasty: bool
    disk: str = ""  # The label that must answer.

    def heard(self) -> None:
        self.heard_s = monotonic()


class Peers:
    def __init__(self, address: str, secret: str, context: ssl.SSLContext, handlers: Handlers) -> None:
        self.down: frozenset[str] = frozenset()  # Addresses.
        self.quiet: frozenset[str] = frozenset()
        self.barred: frozenset[str] = frozenset()  # Their keys are revoked.
        self.disk = ""  # This node's label.
        self.has_failed = False  # A call has been long silent, or had no connection: see `reach.Voice`.
        self.failing_since_s: dict[str, float] = {}  # The same by address, until `reach.Links` clears it.
        self._address, self._secret, self._context, self._handlers = address, secret, context, handlers
        self._lines: set[Line] = set()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        """Made at the first call, so that a node which can't start has nothing to close."""
        return aiohttp.ClientSession(
            connector=self._connector(),
            headers=peer_headers(self._secret),
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),
            read_bufsize=BUFFER_BYTES,
        )

    def _open_session(self) -> aiohttp.ClientSession:
        if self._session.closed:
            raise Unavailable("this node is stopping")
        return self._session

    def _connector(self) -> aiohttp.BaseConnector:
        return Pool(ssl=self._context, limit=0, keepalive_timeout=300, ttl_dns_cache=KEEP_ADDRESS_S)

    def doubts(self, address: str) -> bool:
        """Whether that node has missed its last heartbeat."""
        return address in self.down or address in self.quiet

    def _note_failure(self, address: str) -> None:
        self.has_failed = True
        self.failing_since_s.setdefault(address, monotonic())

    async def watch(self) -> None:
        """End the requests that have been silent too long."""
        try:
            while True:
                slept_s = monotonic()
                await asyncio.sleep(KEEPALIVE_S / 2)
                if (now_s := monotonic()) - slept_s > 2 * KEEPALIVE_S:
                    continue  # It was this node that stood still, and replies may be waiting.
                for line in self._lines:
                    doubted = line.address in self.down or (line.hasty and line.address in self.quiet)
                    limit_s = SILENCE_IF_DOWN_S if doubted else SILENCE_S
                    if not doubted and now_s - line.heard_s > SUSPECT_S:
                        self._note_failure(line.address)
                    if now_s - line.heard_s > limit_s and not line.deadline.expired():
                        line.deadline.reschedule(0)
        finally:
            await self._session.close()

    def silence_s(self, address: str) -> float:
        """Return for how long a node has said nothing on the hasty calls to it, if there are any."""
        heard = (line.heard_s for line in self._lines if line.hasty and line.address == address)
        return monotonic() - max(heard, default=inf)

    def give_up_hasty_calls(self, address: str) -> None:
        for line in self._lines:
            if line.hasty and line.address == address and not line.deadline.expired():
                line.deadline.reschedule(0)

    @asynccontextmanager
    async def line(self, address: str, *, hasty: bool = False) -> AsyncIterator[Line]:
        disk, _, address = address.rpartition("@")
        if address in self.barred or "/" in address:  # With a slash, whoever named it would choose the route.
            raise Unavailable(f"{address} has been shut out")
        try:
            async with asyncio.timeout(None) as deadline:
                self._lines.add(line := Line(address, deadline, monotonic(), hasty, disk))
                try:
                    yield line
                finally:
                    self._lines.remove(line)
        except TimeoutError:
            raise Unavailable(f"{address} doesn't answer") from None
        except aiohttp.ClientError as error:
            if not self.doubts(address):
                self._note_failure(address)
            raise Unavailable(f"{address} can't be reached: {error}") from error

    async def exchange(
        self, line: Line, method: str, route: str, body: object = None
    ) -> AsyncGenerator[bytes, None]:
        """Yield the body of a successful response as it comes."""
        url, headers = f"https://{line.address}{route}", {DISK_HEADER: line.disk} if line.disk else None
        async with self._open_session().request(method, url, data=body, headers=headers) as response:
            if response.status != 200:
                error = from_status(response.status, f"{line.address}: {await response.text()}")
                raise Unwelcome(str(error)) if isinstance(error, Denied) else error
            if response.connection and (response.content_length or 0) > POOLED_COPY_BYTES:
                keep_buffer_small(response.connection.transport)
            async for chunk in response.content.iter_any():
                line.heard()
                yield chunk
                line.heard()

    async def post(self, address: str, route: str, body: object, *, hasty: bool = False) -> bytes:
        async with self.line(address, hasty=hasty) as line:
            return await self.finish(line, "POST", route, body)

    async def finish(self, line: Line, method: str, route: str, body: object) -> bytes:
        """Return the encoded reply to a request whose handler answers through `respond`."""
        return unwrap(b"".join([chunk async for chunk in self.exchange(line, method, route, body)]))

    async def call(self, address: str, call: Call[T]) -> T:
        if address in (self._address, f"{self.disk}@{self._address}"):
            try:
                return await self._handlers[type(call)](call)  # type: ignore[no-any-return]
            except Exception as error:
                raise as_error(error) from error
        reply = await self.post(address, peer_route(type(call)), records.encode(call), hasty=call.hasty)
        return records.decode(reply, call.reply())


def keep_buffer_small(transport: asyncio.BaseTransport | None) -> None:
    """The kernel would buffer a whole shard, and so go on receiving it while the node gives way to a walk."""
    with suppress(OSError):  # The other end has gone.
        link = transport and transport.get_extra_info("socket")
        if link and least_round_trip_s(link) < NEARBY_S:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SHARD_BUFFER_BYTES)


def unpooled_if_large(request: web.Request, response: R) -> R:
    """An idle connection keeps TLS buffers as large as its largest message, and a node has hundreds."""
    # Copies come in small chunks, and from the same few nodes in every round.
    most = POOLED_COPY_BYTES if request.path.startswith("/peer/blobs/") else POOLED_BYTES
    if not request.get(STAYS_POOLED) and request.content.total_bytes > most:
        response.force_close()
    return response


async def keep_alive(
    request: web.Request,
    work: Awaitable[bytes],
    *,
    pad: bytes | Callable[[], bytes],
    content_type: str,
    silent_s: float | None = None,
    longest_gap_s: float = 0,
) -> web.StreamResponse:
    """Respond with what `work` returns. From `silent_s` on, send `pad` now and then until it does.

    The gaps grow with the wait, up to `longest_gap_s`, or a long queue would take all of a node's time.
    """
    task, began_s = asyncio.ensure_future(work), monotonic()
    try:
        await asyncio.wait([task], timeout=silent_s or KEEPALIVE_S)
        if task.done() and len(task.result()) <= WRITE_BYTES:
            return unpooled_if_large(request, web.Response(body=task.result(), content_type=content_type))
        response = unpooled_if_large(request, web.StreamResponse(headers={"Content-Type": content_type}))
        response.content_length = len(task.result()) if task.done() else None
        await response.prepare(request)
        while not task.done():
            if IS_STUCK in request.app and request.app[IS_STUCK]():
                raise Unavailable("this node's disk hangs, or it can call no other")
            await response.write(pad() if callable(pad) else pad)
            gap_s = min(longest_gap_s, GAP_SHARE * (monotonic() - began_s))
            await asyncio.wait([task], timeout=max(KEEPALIVE_S, gap_s))
        body = memoryview(task.result())
        for start in range(0, len(body), WRITE_BYTES):
            await response.write(body[start : start + WRITE_BYTES])
        await response.write_eof()
        return response
    finally:
        task.cancel()


async def outcome(work: Callable[[], Awaitable[object]]) -> bytes:
    """Return a status and a reply or a message, for `unwrap`."""
    try:
        return records.encode((200, await work()))
    except Exception as error:
        return encoded_outcome(error)


def encoded_outcome(result: object) -> bytes:
    """The same, for work that has ended with this reply or exception."""
    if not isinstance(result, Exception):
        return records.encode((200, result))
    failure = as_error(result)
    return records.encode((failure.status, (str(failure), failure.code) if failure.code else str(failure)))


async def respond(
    request: web.Request, work: Callable[[], Awaitable[object]], longest_gap_s: float = 0
) -> web.StreamResponse:
    """Answer a peer. The status is in the body, since an error may come after the headers."""
    with steps.counted() as pad:
        return await keep_alive(
            request, outcome(work), pad=pad, content_type="application/msgpack", longest_gap_s=longest_gap_s
        )


async def first_answer(
    attempts: Iterable[Callable[[], Awaitable[T]]],
    patience_s: float | None,
    is_late: Callable[[], bool] | None = None,
) -> T:
    return (await first_answers(attempts, 1, patience_s, is_late))[0]


async def first_answers(
    attempts: Iterable[Callable[[], Awaitable[T]]],
    count: int,
    patience_s: float | None,
    is_late: Callable[[], bool] | None = None,
) -> list[T]:
    """Return so many successes. Another attempt starts when one fails, or none has ended for `patience_s`.

    Given `is_late`, it starts beside others only if that says so, which is asked after each such wait.
    """
    waiting, running, answers = iter(attempts), set[asyncio.Future[T]](), list[T]()
    failure: HypersumError | None = None
    owed = count
    try:
        while len(answers) < count:
            running.update(new := [asyncio.ensure_future(attempt()) for attempt in islice(waiting, owed)])
            patience_s = patience_s if len(new) == owed else None
            if not running:
                raise failure or Unavailable("no node is there to ask")
            done, running = await asyncio.wait(
                running, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED
            )
            answers += [future.result() for future in done if not future.exception()]
            errors = [error for future in done if (error := future.exception())]
            for error in errors if len(answers) < count else ():
                if not isinstance(error, Unavailable | NotFound | Corrupt):
                    raise error
                # Only if every node says so is a thing known to be gone.
                is_worse = not isinstance(failure, Unavailable) or isinstance(error, DiskFull)
                failure = error if is_worse else failure
            owed = len(errors) if done else 1
            if is_late and running:
                owed = not done and is_late()
        return answers[:count]
    finally:
        for future in running:
            future.cancel()
