"""The short way of judging appends takes only what the long way would, and gives the same receipts."""

import asyncio
import io
import random
from collections import Counter
from contextlib import closing, suppress

import pytest

from hypersum.capture.pieces import count_piece
from hypersum.errors import HypersumError
from hypersum.plan.admission import Offer
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.stored import Piece, Stored, Stripe, pack
from hypersum.store.commits import Commits
from hypersum.store.index import DayIndex
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from hypersum.work.pieces import first_carry
from tests.records.model import MemoryCatalog
from tests.simulation.captures import File, file_of


def segment_of(append):
    carry, upload = first_carry(append.parent), f"1-{random.randbytes(8).hex()}"
    stream = io.BufferedReader(io.BytesIO(append.body))
    census = count_piece(stream, carry, last=True, on_leaf=lambda _: None, sample_stride=64)
    stored = Stored((Stripe(upload, (), (len(append.body),), ()),))
    packed = pack([Piece(0, len(append.body), census, ())])
    return Segment(upload, "tap", "", 0, packed, stored, parent=append.parent)


def draw_file(stream, start_s):
    """After its beginning it may repeat another file's packets, or jump in time."""
    own = file_of(stream, start_s=start_s, packets=400, cells=5).packets
    rest = random.choice([own[130:]] * 3 + [file_of(0, start_s=start_s, packets=400, cells=5).packets[130:]])
    stray = file_of(stream, start_s=start_s - random.choice([4, 30]) * 3600, packets=random.choice([0, 0, 2]))
    return File("tap", (*own[:130], *rest[:70], *stray.packets, *rest[70:]))


async def compare(folder, tally):
    short, long = [DayIndex(await Commits.take_over(MemoryCatalog(), None, "", {}), {}, None) for _ in "ab"]
    start_s = random.choice([12, 13, 24]) * 3600 - 250
    files = {folder / str(stream): draw_file(stream, start_s) for stream in range(5)}
    for path in files:
        path.touch()
    chains, appends = {path: Chain(path, Past.GROWING) for path in files}, {}
    for end in range(110, 400, random.choice([20, 70])):
        repeats = [(None, None, one[2]) for one in appends.values() if random.random() < 0.05]
        for path, chain in chains.items():
            path.write_bytes(File("tap", files[path].packets[:end]).data)
            appends[path] = chain, (append := chain.cut(closed=True)), segment_of(append)
        bundle = random.sample(own := [*appends.values(), *repeats], len(own))
        taken = await short.take_appends([one for *_, one in bundle], lambda: None, 1)
        assert {*taken} <= {*await short.take_appends([one for *_, one in bundle], lambda: None, 1)}
        for at in sorted(range(len(bundle)), key=lambda at: at not in taken):
            (chain, append, segment), ack = bundle[at], None
            with suppress(HypersumError):
                ack = (await long.offer(Offer(segment), now_s=1)).ack
            if at in taken:  # Also if it is a repeat.
                assert ack == Ack.of(segment, segment.end - segment.first)
            else:
                with suppress(HypersumError):
                    await short.offer(Offer(segment), now_s=1)
            tally["plain" if at in taken else "others" if ack else "not taken"] += bool(segment.parent)
            if ack and chain:
                chain.advance(append, ack)
        assert short.days == long.days
        assert all(short.loaded(day).receipts == long.loaded(day).receipts for day in long.days)
    for chain in chains.values():
        chain.close()


@pytest.mark.parametrize("first", [0, 6])
def test_both_ways_give_the_same_days(tmp_path, first):
    tally = Counter()
    for seed in range(first, first + 6):
        random.seed(seed)
        (folder := tmp_path / str(seed)).mkdir()
        asyncio.run(compare(folder, tally))
    assert min(tally[kind] for kind in ("plain", "others", "not taken")) > 10, tally


@pytest.mark.parametrize("odd", [None, "gap", "stray", "fork", "forks"])
def test_an_odd_append_is_left_to_the_long_way(tmp_path, odd):
    """All its packets are new, so its sample doesn't give it away."""

    def appends_of(name, packets, *ends):
        (path := tmp_path / name).touch()
        with closing(Chain(path, Past.GROWING)) as chain:
            for end in ends:
                path.write_bytes(File("tap", packets[:end]).data)
                yield (segment := segment_of(append := chain.cut(closed=True)))
                chain.advance(append, Ack.of(segment, segment.end - segment.first))

    async def taken(earlier, bundle):
        index = DayIndex(await Commits.take_over(MemoryCatalog(), None, "", {}), {}, None)
        for segment in earlier:
            assert (await index.offer(Offer(segment), now_s=1)).ack
        return await index.take_appends(bundle, lambda: None, 1)

    own, other = (file_of(stream, start_s=12 * 3600, packets=300, cells=5).packets for stream in (1, 2))
    stray = file_of(3, start_s=3600, packets=2).packets * (odd == "stray")
    first, second, third = appends_of("own", (*own[:150], *stray, *own[150:]), 130, 200, 300)
    _, fork = appends_of("fork", (*own[:130], *other[130:]), 130, 200)
    earlier, bundle, plain = {
        None: ([first], [second], [0]),
        "gap": ([first], [third], []),
        "stray": ([first], [second], []),
        "fork": ([first, second], [fork], []),
        "forks": ([first], [second, fork], [0]),
    }[odd]
    assert asyncio.run(taken(earlier, bundle)) == plain
