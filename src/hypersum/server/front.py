"""A node of several cores: a front process, and a forked lane for each core.

One interpreter keeps only about two cores busy, since its event loop does all the TLS and its threads
queue for one lock. So the lanes serve every connection, and move, count, add and scan the data. The front
has all that a node may have only once: heartbeats, the disk's label, repairs and the coordinator.

To the cluster they are one node, with one address and one disk. They also fail as one: the lanes die
with the front, and the front ends when a lane does.
"""

import asyncio
import itertools
import os
import signal
import socket
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from aiohttp import web
from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig
from hypersum.server.lanes import JOBS, fork_lanes
from hypersum.server.links import (
    FOLLOW_S,
    POLL_S,
    CountAcknowledged,
    Lane,
    Link,
    LinkedFollower,
    Remember,
    SharedBlobs,
    awake,
)
from hypersum.server.node import BACKLOG, Node
from hypersum.store.source import Scanner
from hypersum.work.site import all_of

T = TypeVar("T")

ENDED = os.WEXITED | os.WNOHANG | os.WNOWAIT


class _Dealer(asyncio.Protocol):
    """Takes a new connection from the event loop before anything has been read from it."""

    def __init__(self, accepted: asyncio.Queue[socket.socket]) -> None:
        self._accepted = accepted

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with closing(transport):
            self._accepted.put_nowait(transport.get_extra_info("socket").dup())


class Front(Node):
    """Make it, and call `fork`, before any thread or event loop starts."""

    follower: LinkedFollower

    def __init__(self, config: ClusterConfig, config_dir: Path, folder: Path, me: api.Member) -> None:
        super().__init__(config, config_dir, folder, me, LinkedFollower, SharedBlobs)
        self._link, self._lanes = Link(self), list[Lane]()
        self._accepted = asyncio.Queue[socket.socket]()
        self._lost_lane = False

    def fork(self, scanner: Scanner) -> None:
        self._lanes = self.follower.lanes = fork_lanes(self, self._link, scanner)
        self.handlers.update(dict.fromkeys(JOBS, self._give))
        self.handlers[Remember] = lambda call: self.follower.remember(call.witness)

    async def _give(self, call: api.Call[T]) -> T:
        lane = min(awake(self._lanes), key=lambda lane: (lane.jobs, len(lane.uploads)))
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
        async def ask(lane: Lane) -> None:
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
                    lanes = awake(self._lanes)
                    with suppress(OSError):  # That one has hundreds waiting already.
                        socket.send_fds(lanes[turn % len(lanes)].dealing, [b"."], [connection.fileno()])
                        break
                    await asyncio.sleep(POLL_S)

    async def _supervise(self) -> None:
        """Take back what a stalled lane was dealt, and stop the node when a lane has ended."""
        while not any(os.waitid(os.P_PID, lane.pid, ENDED) for lane in self._lanes):
            for lane in set(self._lanes).difference(awake(self._lanes)):
                for connection in lane.take_dealt():
                    self._accepted.put_nowait(connection)
            await asyncio.sleep(10 * POLL_S)
        self._lost_lane = True
        self.stop.set()
