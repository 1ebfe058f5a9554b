"""Nodes that make parity from pieces which are still on their way."""

import asyncio
import random
from collections import Counter
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from hypersum.client.upload.bodies import InMemory, shard_chunks
from hypersum.errors import NotFound, Unavailable
from hypersum.node import parity, protecting
from hypersum.protocol.messages import NotePiece, ReadPiece
from hypersum.protocol.uploads import PAD, STEP
from hypersum.store.blobs import Blobs
from hypersum.work.site import all_of


def test_a_slow_piece_is_waited_for_though_it_has_no_file_yet(tmp_path, monkeypatch):
    monkeypatch.setattr(parity, "ABSENT_S", 0)
    (blobs := Blobs(tmp_path)).prepare()
    peers = SimpleNamespace(call=lambda _, call: holder.on_find_piece(call))
    follower = SimpleNamespace(me=SimpleNamespace(address=""), peers=peers)
    holder = parity.Parity(
        SimpleNamespace(blobs=blobs, follower=follower), SimpleNamespace(moving=nullcontext)
    )

    async def scenario():
        with pytest.raises(NotFound):
            await holder.on_read_piece(ReadPiece("stem", 0, 9))
        with blobs.draft() as draft:
            await holder.on_note_piece(NotePiece("stem", draft.path.name))
            asyncio.get_running_loop().call_later(0.1, draft.write, b"first")
            assert await holder.on_read_piece(ReadPiece("stem", 0, 9)) == b"first"

    asyncio.run(scenario())


class TwoNodes:
    """Both sides of a swap, joined by streams that are cut into chunks at random."""

    def __init__(self, sizes, seed):
        self.rng, self.read = random.Random(seed), Counter()
        self.pieces = [self.rng.randbytes(size) for size in sizes]
        sources = [(SimpleNamespace(endpoint=""), index, size) for index, size in enumerate(sizes)]
        self.swaps = [protecting.Swap(sources, side) for side in (0, 1)]

    async def side(self, side, keeps=None):
        """Return its shard. It `keeps` only so many bytes of what the other sends."""

        async def call(_, read):
            data = self.pieces[read.stem][read.offset :][: self.rng.randint(1, read.size)]
            self.read[side] += len(data)
            return data

        async def from_the_other():
            await self.swaps[1 - side].give(outbox := protecting.Outbox())
            parts = (bytes(outbox.get_nowait()) for _ in range(outbox.qsize()))
            left = b"".join(PAD * self.rng.randrange(3) * (part == STEP) + part for part in parts)[:keeps]
            while left:
                yield left[: (size := self.rng.randint(1, 90))]
                left = left[size:]

        async def shard():
            return b"".join([part async for part in swap.shard()])

        swap, peers = self.swaps[side], SimpleNamespace(call=call)
        making = swap.sums.make(peers, SimpleNamespace(moving=nullcontext))
        return (await all_of([shard(), making, swap.take(from_the_other())]))[0]


@pytest.mark.parametrize("sizes", [(5, 5, 5, 2), (64,) * 4, (128, 128, 128, 66), (1000, 1000, 1000, 3)])
@pytest.mark.parametrize("seed", range(5))
def test_two_nodes_make_the_senders_parity_and_each_reads_half_of_the_stripe(monkeypatch, sizes, seed):
    monkeypatch.setattr(protecting, "BLOCK_BYTES", 64)
    nodes = TwoNodes(sizes, seed)
    source = InMemory(b"".join(nodes.pieces))
    wanted = [b"".join(map(bytes, shard_chunks(source, 0, sizes, index))) for index in (4, 5)]
    assert asyncio.run(all_of(map(nodes.side, (0, 1)))) == wanted
    assert nodes.read.total() == sum(sizes) and max(nodes.read.values()) <= sum(sizes) / 2 + 2 * 64


@pytest.mark.parametrize("keeps", [0, 30, 70, 300])
def test_a_half_that_is_cut_short_fails_the_parity(monkeypatch, keeps):
    monkeypatch.setattr(protecting, "BLOCK_BYTES", 64)
    nodes = TwoNodes((1000,) * 4, 0)
    with pytest.raises(Unavailable, match="cut short"):
        asyncio.run(all_of([nodes.side(0), nodes.side(1, keeps)]))
