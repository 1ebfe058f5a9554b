"""A node of several cores: a front process, and a forked child for each core.

One interpreter keeps only about two cores busy, since its event loop does all the TLS and its threads
queue for one lock. So the children serve every connection, and move, count, add and scan the data. The front
has all that a node may have only once: heartbeats, the disk's label, repairs and the coordinator.

To the cluster they are one node, with one address and one disk. They also fail as one: the children pause
and die with the front, and the front ends when a child does.
"""

import asyncio
import itertools
import os
import signal
import socket
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from pathlib import Path
from time import monotonic
from typing import Any, TypeVar

from aiohttp import web
from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig
from hypersum.server.children import JOBS, fork_children
from hypersum.server.door import MAX_STRANGERS, accept, share_of_descriptors
from hypersum.server.links import (
    FOLLOW_S,
    POLL_S,
    Child,
    Condemn,
    CountAcknowledged,
    LinkedFollower,
    ProcessLink,
    Remember,
    SharedBlobs,
    awake,
)
from hypersum.server.node import BACKLOG, Node
from hypersum.work.site import all_of

T = TypeVar("T")

ENDED = os.WEXITED | os.WNOHANG | os.WNOWAIT


class Front(Node):
    """Make it, and call `fork`, before any thread or event loop starts."""

    follower: LinkedFollower

    def __init__(
        self,
        config: ClusterConfig,
        config_dir: Path,
        folder: Path,
        me: api.Member,
        also_named: Sequence[str] = (),
    ) -> None:
        super().__init__(config, config_dir, folder, me, LinkedFollower, SharedBlobs, also_named)
        self.follower.share_tokens()
        self._link, self._children = ProcessLink(self), list[Child]()
        self._accepted = asyncio.Queue[socket.socket]()
        self._lost_child = False

    def fork(self) -> None:
        self._children = self.follower.children = fork_children(self, self._link)
        self.probes.pids += [child.pid for child in self._children]
        self.handlers.update(dict.fromkeys(JOBS, self._give))
        self.handlers[Condemn] = self._on_condemn
        self.handlers[Remember] = lambda call: self.follower.remember(call.witness, call.proof, call.written)

    async def _on_condemn(self, call: Condemn) -> None:
        self.blobs.condemned |= call.blobs

    async def _give(self, call: api.Call[T]) -> T:
        child = min(awake(self._children), key=lambda child: (child.jobs, len(child.uploads)))
        child.jobs += 1
        try:
            return await child.link.ask(call)
        finally:
            child.jobs -= 1

    def report(self) -> api.NodeReport:
        reports = [own := super().report(), *(child.report for child in self._children if child.report)]
        return replace(
            own,
            uploads=(*own.uploads, *(upload for child in self._children for upload in child.uploads)),
            shards=sum(report.shards for report in reports),
            waiting=sum(report.waiting for report in reports),
            damaged=sum(report.damaged for report in reports),
            mute=any(report.mute for report in reports),
            detoured=any(report.detoured for report in reports),
            unreached=max((report.unreached for report in reports), key=len),
            stalled=sum(child.stalled for child in self._children),
            memory_bytes=sum(report.memory_bytes for report in reports),
            cpu_s=sum(report.cpu_s for report in reports),
        )

    async def acknowledged_packets(self) -> int:
        async def ask(child: Child) -> None:
            with suppress(HypersumError, TimeoutError):  # A stalled child's last count stands.
                async with asyncio.timeout(FOLLOW_S):
                    child.acknowledged_packets = await child.link.ask(CountAcknowledged())

        await all_of(map(ask, self._children))
        return self.ingest.acknowledged_packets + sum(child.acknowledged_packets for child in self._children)

    async def listen(self, runner: web.AppRunner, host: str, port: int) -> asyncio.Server:
        await web.SockSite(runner, self._link.listener, backlog=BACKLOG).start()
        return await accept(self._queue, host, port, BACKLOG)

    def _queue(self, connection: socket.socket) -> None:
        if self._accepted.qsize() >= share_of_descriptors(MAX_STRANGERS):
            self._accepted.get_nowait().close()
        self._accepted.put_nowait(connection)

    def duties(self) -> list[Coroutine[Any, Any, None]]:
        return [
            *super().duties(),
            self._deal(),
            self._supervise(),
            *(child.link.watch() for child in self._children),
        ]

    async def run(
        self, app: web.Application, listen: str, on_listening: Callable[[], None] = lambda: None
    ) -> None:
        try:
            await super().run(app, listen, on_listening)
        finally:
            for child in self._children:
                os.kill(child.pid, signal.SIGKILL)
            for child in self._children:
                os.waitpid(child.pid, 0)
        if self._lost_child:
            raise HypersumError(f"a process of node {self.me.id} was killed, perhaps for lack of memory")

    async def _deal(self) -> None:
        """In turn, since connections that are made together tend to be busy together."""
        turns = itertools.count()
        while True:
            with await self._accepted.get() as connection:
                for turn in turns:
                    children = awake(self._children)
                    with suppress(OSError):  # That one has hundreds waiting already.
                        socket.send_fds(children[turn % len(children)].dealing, [b"."], [connection.fileno()])
                        break
                    await asyncio.sleep(POLL_S)

    async def _supervise(self) -> None:
        """Take back what a stalled child was dealt, and stop the node when a child has ended."""
        while not any(os.waitid(os.P_PID, child.pid, ENDED) for child in self._children):
            for child in self._children:
                child.supervised_s.value = monotonic()
            for child in set(self._children).difference(awake(self._children)):
                for connection in child.take_dealt():
                    self._queue(connection)
            await asyncio.sleep(10 * POLL_S)
        self._lost_child = True
        self.stop.set()
