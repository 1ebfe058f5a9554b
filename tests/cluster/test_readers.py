"""However many readers stall, a node stays small, and others get their replies whole."""

import asyncio
import os
import weakref
from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp import ClientPayloadError, web
from aiohttp.test_utils import TestClient, TestServer

from hypersum.analysis.jobs.job import unpack
from hypersum.analysis.jobs.reductions import Piece
from hypersum.analysis.reader.sites import ask
from hypersum.client.cluster import Cluster
from hypersum.client.reader import _blob_path
from hypersum.deploy import local
from hypersum.errors import Corrupt, Unavailable
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import block_index
from hypersum.node.precedence import Precedence
from hypersum.plan.stored import Ref
from hypersum.server import replies
from hypersum.store.blobs import Blobs
from tests.support.cluster.readers import (
    BLOB,
    Reader,
    fresh_node,
    peak_mib,
    random_tile,
    request,
    requests,
    scan_of,
)

READERS = 200
BEFORE = b"other records" * 1000


@pytest.fixture(scope="module")
def tile():
    return random_tile(1_000_000)


@pytest.fixture
def node(start_cluster, tile):
    """One node of one core, with the tile in the middle of a blob."""
    cluster = start_cluster(1)
    (blobs := Blobs(Path(cluster.nodes[0].dir))).put(BLOB, BEFORE + tile + BEFORE)
    local.down(cluster.directory)
    with fresh_node(cluster, [min(os.sched_getaffinity(0))]) as pid, Cluster(cluster.client_file) as client:
        ref = Ref(BLOB, ("0",), len(BEFORE), len(tile))
        yield SimpleNamespace(cluster=cluster, pid=pid, client=client, blobs=blobs, ref=ref)


def scanned(node):
    return unpack(ask(node.client, scan_of(node.ref))[0].found[0], Piece).tiles[0]


@pytest.mark.parametrize("kind", ["tile", "scan"])
def test_stalled_readers_hold_little_memory_and_nobody_up(node, tile, kind):
    async def scenario():
        ask = requests(node.ref, node.cluster.config.admin_token)[kind]
        readers = await asyncio.gather(*(Reader().connect(node.cluster) for _ in range(READERS)))
        assert all(await asyncio.gather(*(reader.ask(ask) for reader in readers)))
        assert node.client.slice(node.ref, FIRST, LAST) == tile
        assert scanned(node) == tile
        assert peak_mib(node.pid) < 400 < READERS * len(tile) / 2**20 / 2
        for reader in readers[0], readers[-1]:  # Held in memory, and spooled.
            assert tile in b"".join([piece async for piece in reader.body()])
        for reader in readers:
            reader.close()

    asyncio.run(scenario())


def test_stalled_readers_of_a_whole_blob_hold_little_memory(node):
    async def scenario():
        ask = request(f"/v1/whole-blobs/{BLOB}", node.cluster.config.admin_token)
        readers = await asyncio.gather(*(Reader().connect(node.cluster) for _ in range(READERS)))
        before_mib = peak_mib(node.pid)
        assert all(await asyncio.gather(*(reader.ask(ask) for reader in readers)))
        assert b"".join([piece async for piece in readers[-1].body()]) == node.blobs.path(BLOB).read_bytes()
        assert peak_mib(node.pid) - before_mib < READERS * 0.6
        for reader in readers:
            reader.close()

    asyncio.run(scenario())


def test_a_sent_piece_is_freed_though_its_thread_ends_before_it_is_waited_for():
    """As on a node of one core. Only Python 3.14 and later then go on without a turn of the loop."""

    def submit(work):
        (done := Future()).set_result(work())
        return done

    async def scenario():
        threads, pieces = SimpleNamespace(submit=submit), []
        for _ in range(10):
            pieces.append(weakref.ref(await replies._on(threads, lambda: memoryview(b"piece"))))
        return sum(piece() is not None for piece in pieces)

    assert asyncio.run(scenario()) <= 1


def test_a_streamed_reply_is_what_the_disk_would_give_whole(node, tile):
    keys = [block.first for block in block_index(tile)]
    for lo, hi in (FIRST, keys[9]), (keys[5] + b"\1", keys[40] + b"\1"), (keys[-9], LAST), (keys[7], keys[8]):
        assert node.client.slice(node.ref, lo, hi) == node.blobs.slice(node.ref, lo, hi)
    for offset, size in (0, 2**16 + 1), (7, 2**21), (len(tile) - 2**17, 2**20), (2**40, 2**20):
        ref = Ref(BLOB, ("0",), offset, size)
        assert node.client._asker(_blob_path(ref), None)(
            node.cluster.nodes[0].address, lambda _: None
        ) == node.blobs.read(ref)


def test_damage_at_a_tiles_end_is_reported_before_its_start_is_sent(node, tile):
    with node.blobs.path(BLOB).open("r+b") as file:
        file.seek(len(BEFORE) + len(tile) - 1)
        file.write(bytes([tile[-1] ^ 1]))
    with pytest.raises(Corrupt, match="quarantined"):
        node.client._asker(f"{_blob_path(node.ref)}&lo={FIRST.hex()}&hi={LAST.hex()}", None)(
            node.cluster.nodes[0].address, lambda _: None
        )


@pytest.mark.parametrize(
    ("limits", "full"),
    [
        ({"MAX_REPLIES": 2}, False),
        ({"HELD_BYTES": 2**25, "SPOOLED_BYTES": 2**25}, False),
        ({"HELD_BYTES": 2**26}, True),
    ],
    ids=["places", "spool", "full disk"],
)
def test_without_room_only_a_stalled_reader_gives_up_its_place(monkeypatch, tmp_path, limits, full):
    answer, clock = bytes(2**25), SimpleNamespace(now_s=0.0)
    for name, limit in limits.items():
        monkeypatch.setattr(replies, name, limit)
    monkeypatch.setattr(replies, "monotonic", lambda: clock.now_s)
    follower = SimpleNamespace(me=SimpleNamespace(id="0"))
    storage = SimpleNamespace(
        precedence=Precedence(), blobs=Blobs(tmp_path), follower=follower, room=lambda: (0, -1 if full else 1)
    )

    async def scenario():
        app, sender = web.Application(), replies.Replies(storage)

        async def scan(request):
            try:
                return await sender.answer(request, asyncio.sleep(0, bytes(len(answer))))
            except Unavailable:
                return web.Response(status=503)

        app.router.add_get("/", scan)
        async with TestClient(TestServer(app)) as client:
            first, second = await client.get("/"), await client.get("/")
            assert (await client.get("/")).status == 503
            while (third := await client.get("/")).status == 503:
                clock.now_s += replies.STALL_S
            assert await third.read() == answer
            outcomes = await asyncio.gather(first.read(), second.read(), return_exceptions=True)
            assert sorted(isinstance(outcome, ClientPayloadError) for outcome in outcomes) == [False, True]
            assert answer in outcomes

    asyncio.run(scenario())
    assert not list(tmp_path.iterdir())
