"""A child process: a forked copy of a node, which serves the connections dealt to it and does the bulk work.

What a node may do only once, it passes on to the front. It never outlives the front.
"""

import asyncio
import ctypes
import logging
import os
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import uvloop
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.etcd.members import ADVERT_ROUTE
from hypersum.node import memory
from hypersum.node.transport import peer_route
from hypersum.protocol import api, messages, uploads
from hypersum.server.links import (
    POLL_S,
    Child,
    Condemn,
    CountAcknowledged,
    LinkedFollower,
    ProcessLink,
    SharedBlobs,
    awake,
)
from hypersum.server.long_steps import tell_of_long_steps
from hypersum.server.node import BACKLOG, DISK_THREADS, ROUTINE_S, Node, start
from hypersum.server.routes import Routes

log = logging.getLogger(__name__)

# Each of these goes to the least busy child.
JOBS: tuple[type, ...] = messages.Add, messages.CountStored, messages.FindIdentities, messages.SearchPiece
JOBS += messages.Sift, messages.Thin
# These stay in the child that has their connection.
LOCAL = (
    messages.Read,
    messages.ReadAll,
    messages.HasBlobs,
    messages.SaveBlob,
    messages.PassCarry,
    messages.ReadPiece,
    uploads.AwaitReady,
    uploads.CountPiece,
    uploads.Protect,
    uploads.EndUpload,
    uploads.SendBundle,
    messages.KeepCopies,
)
PR_SET_PDEATHSIG = 1
FRONT_STILL_S = 1.0


def fork_children(node: Node, front: ProcessLink) -> list[Child]:
    """Start one for each core. Only the front returns from this."""
    front_pid, children = os.getpid(), [Child(node) for _ in range(node.me.cores)]
    assert isinstance(node.blobs, SharedBlobs)
    claim_as = node.blobs.share_claims(len(children))
    for number, child in enumerate(children, 1):
        child.pid = os.fork()
        if not child.pid:
            try:
                _tether(front_pid)
                claim_as(number)
                uvloop.run(_serve(node, front, child, children))
            except BaseException:
                log.exception("a child failed")
            finally:
                os._exit(1)
    return children


def _tether(front_pid: int) -> None:
    """However the front ends, no child goes on writing to its disk. It alone hears a request to stop."""
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL) or os.getppid() != front_pid:
        os._exit(1)
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, signal.SIG_IGN)


async def _pause_with_the_front(child: Child) -> None:
    """Callers turn from a silent node. Signs of life would keep them waiting on work that needs the front."""
    while True:
        await asyncio.sleep(FRONT_STILL_S / 4)
        while time.monotonic() - child.supervised_s.value > FRONT_STILL_S:
            time.sleep(POLL_S)  # The whole event loop is to stand still.


async def _serve(node: Node, front: ProcessLink, child: Child, children: Sequence[Child]) -> None:
    """Turn this process's copy of the node into a child."""
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(DISK_THREADS, "disk"))
    node.me = replace(node.me, cores=1)
    node.storage.use_cores(1)
    node.counting.use_cores(1)
    assert isinstance(node.follower, LinkedFollower) and isinstance(node.blobs, SharedBlobs)
    node.follower.front = front
    fronts = node.handlers.keys() - {*JOBS, *LOCAL, messages.Heartbeat}
    node.handlers.update(dict.fromkeys(fronts, front.ask))
    routes = _ChildRoutes(node, front, children)
    public = await start(routes.application(), node.is_stuck)
    node.handlers[CountAcknowledged] = lambda _: node.acknowledged_packets()
    # Unreferenced, it would stop listening.
    private = await start(Routes(node, routes.jobs).application(), node.is_stuck)
    await web.SockSite(private, child.link.listener, backlog=BACKLOG).start()
    door = node.open_door(public)

    def take() -> None:
        for connection in child.take_dealt():
            door.take(connection)

    async def hand_over(condemned: frozenset[str]) -> None:
        node.blobs.condemned -= condemned
        with suppress(HypersumError):
            await front.ask(Condemn(condemned))

    async with asyncio.TaskGroup() as group:
        loop.add_reader(child.dealt, take)
        group.create_task(node.peers.watch())
        group.create_task(front.watch())
        group.create_task(_pause_with_the_front(child))
        group.create_task(node.keep_indexes())
        group.create_task(node.greeter.run())
        group.create_task(memory.give_back())
        group.create_task(tell_of_long_steps())
        while True:
            await asyncio.sleep(ROUTINE_S)
            node.blobs.tell_if_hung()
            if condemned := frozenset(node.blobs.condemned):
                group.create_task(hand_over(condemned))
            with suppress(HypersumError, OSError):  # The front logs the same failure.
                node.identity.renew_if_due()


class _ChildRoutes(Routes):
    """Those of the connections that a child is dealt."""

    def __init__(self, node: Node, front: ProcessLink, children: Sequence[Child]) -> None:
        super().__init__(node)
        self._front, self._children = front, children
        calls = (peer_route(kind) for kind in node.handlers if kind not in LOCAL)
        self._fronts = {ADVERT_ROUTE, "/v1/metrics", *calls}

    def _guarded(self, role: api.Role, handler: Handler) -> Handler:
        async def either(request: web.Request) -> web.StreamResponse:
            if request.path in self._fronts:
                return await self._front.pass_on(request, await self._guard.body(request))
            return await handler(request)

        return super()._guarded(role, either)

    async def _peer_job(self, request: web.Request) -> web.StreamResponse:
        """Scans name a core, so that all get some, and the same go to the one that may remember them."""
        if (core := request.query.get("core")) is None:
            return await super()._peer_job(request)
        body, children = await self._guard.body(request), awake(self._children)
        return await children[int(core) % len(children)].link.pass_on(request, body)
