"""Whole nodes: the real `Node`, with its sockets, files and catalog replaced by those in memory."""

import asyncio
import io
import itertools
import tempfile
from collections import defaultdict
from contextlib import ExitStack, asynccontextmanager, contextmanager
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from hypersum.etcd.absence import KNOCK_S
from hypersum.node import label
from hypersum.node.captures import Captures
from hypersum.node.receiving import read_blocks
from hypersum.plan import records
from hypersum.protocol.uploads import PutShard, ShareParity
from hypersum.server import node
from hypersum.store.cache import Cache
from tests.simulation import disks
from tests.simulation.loop import Process
from tests.simulation.network import Host, MemoryCatalog, MemoryPeers


@asynccontextmanager
async def _read_ahead(captures, stored, offset, size, lazily=False):
    """A simulated thread can't wait for the next shard, so nothing can be read `lazily`."""
    if lazily:
        yield None
        return
    parts = []
    for stripe, index, start, length in stored.spans(offset, size):
        async with captures.open_shard(stripe, index) as payload:
            parts.append(payload.at(start, length))
    yield io.BufferedReader(io.BytesIO(b"".join(parts)))


@contextmanager
def on_network(network, stored, piece_bytes):
    """Have nodes use a simulated network and catalog, and cut even small files into pieces."""
    idle = SimpleNamespace(
        waiting=False,
        count=0,
        is_slow=None,
        take_lead_from=lambda _: asyncio.sleep(0),
        on_worker=lambda: None,
        run=lambda: asyncio.sleep(10**9),
    )

    async def is_gone(config, _identity, asker, node):
        """A killed program's port refuses. A machine that is off or cut off has a silent etcd member."""
        own, theirs = map({one.id: one.address for one in config.control}.get, (asker, node))
        host, is_cut = network.hosts.get(theirs), not network.cut.isdisjoint([(own, theirs), (theirs, own)])
        is_dead = not host or host.process.dead
        await asyncio.sleep(KNOCK_S if is_cut or (host and host.silent) else 0.002)
        return is_dead or is_cut

    parts = {
        "absence": SimpleNamespace(is_gone=is_gone),
        "Identity": lambda *given: SimpleNamespace(
            peer_context=None,
            expires_s=4e9,
            enrolled_s=0,
            host=given[3],
            renew_if_due=lambda: None,
        ),
        "EtcdMember": lambda *_: idle,
        "Peers": lambda address, _secret, _context, handlers: MemoryPeers(network, address, handlers),
        "open_catalog": lambda _config, _folder, own, _: MemoryCatalog(network, f"{own.host}:1", stored),
        "Probes": lambda _: SimpleNamespace(times_s={}, run=idle.run),
        "Usage": lambda: SimpleNamespace(share=0.0, sample=lambda: None),
    }
    with ExitStack() as stack:
        stack.enter_context(patch.multiple(node, **parts))
        stack.enter_context(patch.object(Captures, "open", _read_ahead))
        stack.enter_context(patch("hypersum.node.storage.volume_of", lambda folder, machine: str(folder)))
        stack.enter_context(patch("hypersum.store.cache.COLD_S", 1e9))  # Files have the real clock's times.
        stack.enter_context(patch("fcntl.flock", lambda *_: None))
        stack.enter_context(patch("hypersum.protocol.cutting.PIECE_BYTES", piece_bytes))
        yield


@contextmanager
def in_memory():
    usage = SimpleNamespace(ru_maxrss=0, ru_utime=0.0, ru_stime=0.0)
    with ExitStack() as stack:
        # Indexes are mapped, so each disk has a real folder for them.
        root, numbers = Path(stack.enter_context(tempfile.TemporaryDirectory())), itertools.count()
        folders = defaultdict(lambda: root / str(next(numbers)))
        stack.enter_context(
            patch("hypersum.node.storage.Cache", lambda disk, *rest: Cache(folders[disk], *rest))
        )
        stack.enter_context(patch.object(label, "durable", disks.durable))
        stack.enter_context(patch.object(node, "place_of", lambda _: ""))
        stack.enter_context(patch("resource.getrusage", lambda _: usage))
        stack.enter_context(patch("shutil.disk_usage", lambda _: (2**40, 0, 2**40)))
        yield


class Running(Host):
    """One run of a node's program."""

    def __init__(self, config, member, folder, blobs=disks.MemoryBlobs, skew_s=0):
        process = Process(member.id, skew_s)
        self.node = process.context.run(node.Node, config, None, folder, member, blobs=blobs)
        super().__init__(process, self.node.handlers, self.node.follower.me.disk)
        self.duties = list(map(process.spawn, self.node.duties()))

    async def serve(self, method, route, body):
        if method == "POST":
            return await super().serve(method, route, body)
        (kind, _, name), own = route.removeprefix("/peer/").partition("/"), self.node
        if method == "GET":
            with own.blobs.open(name) as payload:
                return payload.read() + payload.recorded_trailer()

        async def chunks():
            yield body

        if kind == "shards":
            return records.encode(
                (200, await own.ingest.shards.keep(PutShard.parse(name), partial(read_blocks, chunks())))
            )
        if kind == "halves":
            reply = own.ingest.shards.protecting.share(ShareParity.parse(name), chunks())
            return b"".join([part async for part in reply])
        async with own.storage.receiving(name, chunks()) as draft:
            await asyncio.to_thread(draft.commit, name)
        return records.encode((200, None))
