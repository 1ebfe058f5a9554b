"""Whole nodes: the real `Node`, with its sockets, files and catalog replaced by those in memory."""

import asyncio
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace
from unittest.mock import patch

from hypersum.node import follower
from hypersum.node.storage import receive
from hypersum.plan import records
from hypersum.server import node
from tests.simulation import disks
from tests.simulation.loop import Process
from tests.simulation.network import Host, MemoryCatalog, MemoryPeers

BLOBS = "/peer/blobs/"


@contextmanager
def in_memory(network, stored):
    parts = {
        "Identity": lambda *given: SimpleNamespace(peer_context=None, expires_s=0.0, host=given[-1]),
        "EtcdMember": lambda *_: SimpleNamespace(waiting=False, count=0),
        "Peers": lambda address, _secret, _context, handlers: MemoryPeers(network, address, handlers),
        "Blobs": disks.MemoryBlobs,
        "open_catalog": lambda _config, _folder, own: MemoryCatalog(network, f"{own.host}:1", stored),
        "_time_a_chore": lambda: 0.0,
    }
    usage = SimpleNamespace(ru_maxrss=0, ru_utime=0.0, ru_stime=0.0)
    with ExitStack() as stack:
        stack.enter_context(patch.multiple(node, **parts))
        stack.enter_context(patch.object(follower, "durable", disks.durable))
        stack.enter_context(patch("fcntl.flock", lambda *_: None))
        stack.enter_context(patch("resource.getrusage", lambda _: usage))
        stack.enter_context(patch("shutil.disk_usage", lambda _: (2**40, 0, 2**40)))
        yield


class Running(Host):
    """One run of a node's program."""

    def __init__(self, config, member, disk, skew_s):
        self.node = node.Node(config, None, disk, member)
        super().__init__(Process(member.id, skew_s), self.node.handlers)
        duties = [self.node.peers.watch(), self.node.follower.run(), self.node._scrub()]
        duties += [self.node.election.run()] if self.node.election else []
        self.duties = list(map(self.process.spawn, duties))

    async def serve(self, method, route, body):
        if method == "POST":
            return await super().serve(method, route, body)
        blob, blobs = route.removeprefix(BLOBS), self.node.blobs
        if method == "GET":
            payload = blobs.open(blob)
            return payload.read() + payload.recorded_trailer()

        async def chunks():
            yield body

        with blobs.draft() as draft:
            await receive(draft, chunks())
            await asyncio.to_thread(draft.commit, blob)
        return records.encode((200, None))
