"""A node of several cores: a front process, and a forked lane for each core.

One interpreter keeps only about two cores busy, since its event loop does all the TLS and its threads
queue for one lock. So the lanes serve every connection, and move, count, add and scan the data. The front
has all that a node may have only once: heartbeats, the disk's label, repairs and the coordinator.

To the cluster they are one node, with one address and one disk. They also fail as one: the lanes die
with the front, and the front ends when a lane does.
"""

import asyncio
import ctypes
import itertools
import logging
import multiprocessing
import os
import signal
import socket
import tempfile
import zlib
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from math import inf
from pathlib import Path
from time import monotonic
from typing import Any, Literal, TypeVar

import aiohttp
import uvloop
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from hypersum.cluster import api, messages
from hypersum.cluster.config import ClusterConfig
from hypersum.cluster.etcd.member import ADVERT_ROUTE
from hypersum.cluster.peer.follower import Follower
from hypersum.cluster.peer.recounting import Count
from hypersum.cluster.peer.transport import PROTOCOL_HEADER, Peers, peer_route
from hypersum.cluster.placement import UPLOADS_PER_CORE
from hypersum.cluster.server.node import BACKLOG, CHORE_S, DISK_THREADS, Node, start
from hypersum.cluster.server.routes import Routes
from hypersum.cluster.witness import Witness
from hypersum.errors import HypersumError
from hypersum.store.blobs import Blobs
from hypersum.store.source import Scanner
from hypersum.work.site import all_of

T = TypeVar("T")
log = logging.getLogger(__name__)
_forking = multiprocessing.get_context("fork")

JOBS = messages.Add, messages.Derive, messages.DigestPrefix, Count  # Each goes to the least busy lane.
FOLLOW_S = 0.7  # How long an echo waits for the lanes' reports. A late lane's last one stands.
STALL_S = 2.5  # A lane that leaves a pulse unanswered for longer is passed over.
POLL_S = 0.02
PR_SET_PDEATHSIG = 1
ENDED = os.WEXITED | os.WNOHANG | os.WNOWAIT
PASSED_HEADERS = "Authorization", PROTOCOL_HEADER


class Remember(api.Call[None], frozen=True):
    witness: Witness


class CountAcknowledged(api.Call[int], frozen=True):
    """Return the packets that a lane has acknowledged."""


class _Link(Peers):
    """Calls to one of this node's processes, over a socket that is bound before they fork."""

    def __init__(self, node: Node) -> None:
        super().__init__("", node.config.secret, node.identity.peer_context, {})
        self.listener = socket.socket(socket.AF_UNIX)
        # Its name goes at once, so only these processes can reach it, and a crash leaves nothing behind.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:  # A full disk mustn't stop a start.
            self.listener.bind(f"{folder}/link")
            self._path = f"/proc/self/fd/{os.open(f'{folder}/link', os.O_PATH)}"
        self.listener.listen(BACKLOG)
        self.address = node.me.address

    def _connector(self) -> aiohttp.BaseConnector:
        return aiohttp.UnixConnector(self._path, limit=0, keepalive_timeout=300)

    async def ask(self, call: api.Call[T]) -> T:
        return await self.call(self.address, call)

    async def pass_on(self, request: web.Request, body: bytes) -> web.StreamResponse:
        """Relay the reply as it comes, so that the caller hears a stalled process's silence."""
        url = request.rel_url.raw_path
        headers = {name: request.headers[name] for name in PASSED_HEADERS if name in request.headers}
        async with self._session.request(
            request.method, f"http://node{url}", data=body, headers=headers
        ) as reply:
            kind = {"Content-Type": reply.headers["Content-Type"]}
            if reply.content_length is not None:
                return web.Response(status=reply.status, headers=kind, body=await reply.read())
            response = web.StreamResponse(status=reply.status, headers=kind)
            await response.prepare(request)
            async for chunk in reply.content.iter_any():
                await response.write(chunk)
            return response


class _Lane:
    """The front's view of a lane."""

    def __init__(self, node: Node) -> None:
        self.link = _Link(node)
        self.dealing, self.dealt = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self.pid = self.jobs = self.acknowledged_packets = 0
        self.report: api.NodeReport | None = None
        self._unanswered_since_s = inf

    @property
    def stalled(self) -> bool:
        return monotonic() - self._unanswered_since_s > STALL_S

    @property
    def uploads(self) -> tuple[api.Upload, ...]:
        return self.report.uploads if self.report and not self.stalled else ()

    def take_dealt(self) -> Iterator[socket.socket]:
        with suppress(BlockingIOError):
            while descriptors := socket.recv_fds(self.dealt, 1, 1)[1]:
                yield socket.socket(fileno=descriptors[0])

    async def follow(self, pulse: messages.Pulse) -> None:
        self._unanswered_since_s = min(self._unanswered_since_s, monotonic())
        with suppress(HypersumError):
            self.report, self._unanswered_since_s = (await self.link.ask(pulse)).report, inf


def _awake(lanes: Sequence[_Lane]) -> Sequence[_Lane]:
    """If all seem stalled, all are tried, or no pulse could come in to show otherwise."""
    return [lane for lane in lanes if not lane.stalled] or lanes


class _Follower(Follower):
    """The front's passes each pulse on to the lanes'. Only the front's writes the disk's label."""

    lanes: Sequence[_Lane] = ()
    front: _Link | None = None

    async def on_pulse(self, pulse: messages.Pulse) -> messages.Echo:
        echo = await super().on_pulse(pulse)
        if not self.lanes or self.pulse is not pulse:
            return echo
        pulse = replace(pulse, via=self.me.address)
        tasks = {lane: asyncio.create_task(lane.follow(pulse)) for lane in self.lanes}
        await asyncio.wait([tasks[lane] for lane in _awake(self.lanes)], timeout=FOLLOW_S)
        return replace(echo, report=self._report())

    async def remember(self, witness: Witness) -> None:
        await (self.front.ask(Remember(witness)) if self.front else super().remember(witness))


class _SharedBlobs(Blobs):
    def __init__(self, root: Path) -> None:
        self._used = _forking.RawValue("q")
        super().__init__(root)
        self._lock = _forking.Lock()  # type: ignore[assignment]

    @property
    def used_bytes(self) -> int:
        return int(self._used.value)

    @used_bytes.setter
    def used_bytes(self, size: int) -> None:
        self._used.value = size


class _SharedSlots(asyncio.Semaphore):
    def __init__(self, count: int) -> None:
        super().__init__()
        self._free, self._queue = _forking.Semaphore(count), asyncio.Lock()

    async def acquire(self) -> Literal[True]:
        async with self._queue:
            while not self._free.acquire(block=False):
                await asyncio.sleep(POLL_S)
        return True

    def release(self) -> None:
        self._free.release()


class _LaneRoutes(Routes):
    """Those of the connections that a lane is dealt."""

    def __init__(self, node: Node, scanner: Scanner, front: _Link, lanes: Sequence[_Lane]) -> None:
        super().__init__(node, scanner)
        self._front, self._lanes = front, lanes
        calls = (peer_route(kind) for kind in node.handlers if kind is not messages.Read)
        self._fronts = {ADVERT_ROUTE, "/v1/metrics", *calls}

    def _guarded(self, role: api.Role, handler: Handler) -> Handler:
        async def either(request: web.Request) -> web.StreamResponse:
            if request.path in self._fronts:
                return await self._front.pass_on(request, await self._body(request))
            return await handler(request)

        return super()._guarded(role, either)

    async def _scan(self, request: web.Request) -> web.StreamResponse:
        """The same question goes to the same lane, which may remember the answer."""
        body = await self._body(request)
        return await self._lanes[zlib.crc32(body) % len(self._lanes)].link.pass_on(request, body)


class _Dealer(asyncio.Protocol):
    """Takes a new connection from the event loop before anything has been read from it."""

    def __init__(self, accepted: asyncio.Queue[socket.socket]) -> None:
        self._accepted = accepted

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with closing(transport):
            self._accepted.put_nowait(transport.get_extra_info("socket").dup())


class Front(Node):
    """Make it, and call `fork`, before any thread or event loop starts."""

    follower: _Follower

    def __init__(self, config: ClusterConfig, config_dir: Path, folder: Path, me: api.Member) -> None:
        super().__init__(config, config_dir, folder, me, _Follower, _SharedBlobs)
        self.ingest.slots = _SharedSlots(UPLOADS_PER_CORE * me.cores)
        self._link, self._lanes = _Link(self), list[_Lane]()
        self._accepted = asyncio.Queue[socket.socket]()
        self._lost_lane = False

    def fork(self, scanner: Scanner) -> None:
        front, lanes = os.getpid(), [_Lane(self) for _ in range(self.me.cores)]
        for lane in lanes:
            lane.pid = os.fork()
            if not lane.pid:
                try:
                    _tether(front)
                    uvloop.run(self._serve_as(lane, lanes, scanner))
                except BaseException:
                    log.exception("a lane failed")
                finally:
                    os._exit(1)
        self._lanes = self.follower.lanes = lanes
        self.handlers.update(dict.fromkeys(JOBS, self._give))
        self.handlers[Remember] = lambda call: self.follower.remember(call.witness)

    async def _give(self, call: api.Call[T]) -> T:
        lane = min(_awake(self._lanes), key=lambda lane: (lane.jobs, len(lane.uploads)))
        lane.jobs += 1
        try:
            return await lane.link.ask(call)
        finally:
            lane.jobs -= 1

    def report(self) -> api.NodeReport:
        reports = [own := super().report(), *(lane.report for lane in self._lanes if lane.report)]
        return replace(
            own,
            uploads=(*own.uploads, *(upload for lane in self._lanes for upload in lane.uploads)),
            damaged=sum(report.damaged for report in reports),
            memory_bytes=sum(report.memory_bytes for report in reports),
            cpu_s=sum(report.cpu_s for report in reports),
        )

    async def acknowledged_packets(self) -> int:
        async def ask(lane: _Lane) -> None:
            with suppress(HypersumError, TimeoutError):  # A stalled lane's last count stands.
                async with asyncio.timeout(FOLLOW_S):
                    lane.acknowledged_packets = await lane.link.ask(CountAcknowledged())

        await all_of(map(ask, self._lanes))
        return self.ingest.acknowledged_packets + sum(lane.acknowledged_packets for lane in self._lanes)

    async def listen(self, runner: web.AppRunner, host: str, port: int) -> asyncio.Server:
        await web.SockSite(runner, self._link.listener, backlog=BACKLOG).start()
        loop = asyncio.get_running_loop()
        return await loop.create_server(partial(_Dealer, self._accepted), host, port, backlog=BACKLOG)

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [
            *super().duties(),
            self._deal(),
            self._supervise(),
            *(lane.link.watch() for lane in self._lanes),
        ]

    async def run(
        self, app: web.Application, listen: str, on_listening: Callable[[], None] = lambda: None
    ) -> None:
        try:
            await super().run(app, listen, on_listening)
        finally:
            for lane in self._lanes:
                os.kill(lane.pid, signal.SIGKILL)
            for lane in self._lanes:
                os.waitpid(lane.pid, 0)
        if self._lost_lane:
            raise HypersumError(f"a process of node {self.me.id} was killed, perhaps for lack of memory")

    async def _deal(self) -> None:
        """In turn, since connections that are made together tend to be busy together."""
        turns = itertools.count()
        while True:
            with await self._accepted.get() as connection:
                for turn in turns:
                    lanes = _awake(self._lanes)
                    with suppress(OSError):  # That one has hundreds waiting already.
                        socket.send_fds(lanes[turn % len(lanes)].dealing, [b"."], [connection.fileno()])
                        break
                    await asyncio.sleep(POLL_S)

    async def _supervise(self) -> None:
        """Take back what a stalled lane was dealt, and stop the node when a lane has ended."""
        while not any(os.waitid(os.P_PID, lane.pid, ENDED) for lane in self._lanes):
            for lane in set(self._lanes).difference(_awake(self._lanes)):
                for connection in lane.take_dealt():
                    self._accepted.put_nowait(connection)
            await asyncio.sleep(10 * POLL_S)
        self._lost_lane = True
        self.stop.set()

    async def _serve_as(self, lane: _Lane, lanes: Sequence[_Lane], scanner: Scanner) -> None:
        """Turn this process's copy of the node into a lane."""
        loop, front = asyncio.get_running_loop(), self._link
        loop.set_default_executor(ThreadPoolExecutor(DISK_THREADS, "disk"))
        self.me, self.storage.cores = replace(self.me, cores=1), ThreadPoolExecutor(1, "compute")
        self.follower.front = front
        fronts = self.handlers.keys() - {*JOBS, messages.Read, messages.Pulse}
        self.handlers.update(dict.fromkeys(fronts, front.ask))
        public = await start(_LaneRoutes(self, scanner, front, lanes).application())
        self.handlers[CountAcknowledged] = lambda _: self.acknowledged_packets()
        private = await start(Routes(self, scanner).application())  # Unreferenced, it would stop listening.
        await web.SockSite(private, lane.link.listener, backlog=BACKLOG).start()

        async def greet(connection: socket.socket) -> None:
            assert public.server
            with suppress(OSError):  # The handshake failed.
                await loop.connect_accepted_socket(
                    public.server, connection, ssl=self.identity.server_context
                )

        def take() -> None:
            for connection in lane.take_dealt():
                group.create_task(greet(connection))

        async with asyncio.TaskGroup() as group:
            loop.add_reader(lane.dealt, take)
            group.create_task(self.peers.watch())
            group.create_task(front.watch())
            while True:
                await asyncio.sleep(CHORE_S)
                with suppress(HypersumError, OSError):  # The front logs the same failure.
                    self.identity.renew_if_due()


def _tether(front: int) -> None:
    """However the front ends, no lane goes on writing to its disk. It alone hears a request to stop."""
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL) or os.getppid() != front:
        os._exit(1)
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, signal.SIG_IGN)
