"""Screening changes no decision, and a queue of offers leaves the loop time for other tasks."""

import asyncio
import random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.capture.sample import US, Mark, Sample, lowest, packed_marks
from hypersum.errors import Refused
from hypersum.plan import admission, inquiry, screening
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Piece, pack
from hypersum.store import index, pacing
from tests.support.records.chains import chain_of

DAY = "1970-01-01"


def packets(rng, count, start_s, seconds):
    times_us = sorted(int((start_s + rng.random() * seconds) * US) for _ in range(count))
    return [(time_us, rng.getrandbits(32)) for time_us in times_us]


def segment(name, own, tap=""):
    marks = packed_marks(Mark(rank, rank | 1, at, time_us) for at, (time_us, rank) in enumerate(own))
    sample, digest = Sample(own[0][0], own[-1][0], True, lowest(marks)), name.encode()
    hour = HourCount(0, len(own), 0, ((0, 1),), sample.first_us // US, sample.last_us // US)
    census = PieceCensus(0, len(own), digest, digest, digest, (hour,), {}, False, {}, sample=sample)
    return Segment(name, tap or name, name, 0, pack([Piece(0, 1, census, ())]), path=digest)


def decision(offer, ledger):
    try:
        return admission.judge(offer, {DAY: (Day(DAY), ledger, offer.segment)}, 1)
    except Refused as error:
        return str(error)


def captures(rng, tap):
    """Yield captures of all sizes. Later ones may have parts, filters or merges of earlier ones in them."""
    made = []
    for number in range(30):
        own = packets(rng, rng.choice([1, 20, 64, 300, 300, 4000]), 5 * rng.random(), rng.choice([1, 3, 30]))
        if number > 10 and rng.random() < 0.5:
            merge = sorted(packet for one in rng.sample(made, rng.choice([1, 1, 2, 6])) for packet in one)
            copy = merge[rng.choice([0, len(merge) // 2]) :: rng.choice([1, 2, 50])]
            own = sorted(copy + rng.choice([[], own]))
        made.append(own)
        yield segment(f"tap{number}", own, tap)


@pytest.mark.parametrize("tap", ["", "east"], ids=["many taps", "one tap"])
def test_screening_changes_no_decision(tap):
    outcomes = set()
    for seed in range(8):
        ledger = Ledger()
        for offer in map(admission.Offer, captures(random.Random(seed), tap)):
            found = decision(offer, ledger)
            with patch("hypersum.plan.screening.FEW", 10**9):
                assert found == decision(offer, ledger)
            outcomes.add("refused" if isinstance(found, str) else "taken" if found.receipts else "read")
            if isinstance(found, str) or not found.receipts:
                found = decision(replace(offer, separate=True), ledger)
            ledger.append(found.receipts[DAY])
    assert outcomes == {"taken", "read", *(() if tap else ["refused"])}  # A tap's own files are read first.


def test_like_appends_of_many_unlisted_taps_are_not_compared_one_by_one():
    rng, ledger = random.Random(0), Ledger()
    with patch.object(inquiry, "searches", wraps=inquiry.searches) as searches:
        for tap in range(100):
            offer = admission.Offer(segment(f"tap{tap}", packets(rng, 200, 0, 3)))
            ledger.append(decision(offer, ledger).receipts[DAY])
    assert searches.call_count < 100


def test_nor_are_a_taps_many_small_files_of_one_time():
    rng, ledger = random.Random(0), Ledger()
    with (
        patch.object(inquiry, "collation", wraps=inquiry.collation) as collation,
        patch.object(screening, "_outline", wraps=screening._outline) as outline,
    ):
        for at in range(100):
            offer = admission.Offer(segment(f"{at}.pcap", packets(rng, 20, 0, 3), "east"))
            ledger.append(decision(offer, ledger).receipts[DAY])
    assert collation.call_count + outline.call_count < 100


def test_a_queue_of_costly_offers_is_judged_one_in_a_turn():
    """Each takes a tenth of a second, by a clock that nothing else moves."""
    turns = [0]

    def judge(*args):
        turns[-1] += 1
        return (yield from admission.judge_by_day(*args))

    async def history():
        async with chain_of(100) as world:
            stints, rng = pacing.Stints(), random.Random(0)
            offers = [admission.Offer(segment(f"1-{at}", packets(rng, 9, 0, 3))) for at in range(4)]
            with (
                patch.object(index, "judge_by_day", judge),
                patch.object(pacing, "monotonic", lambda: sum(turns) / 10),
            ):
                verdicts = asyncio.gather(*(world.index.offer(one, judging=stints) for one in offers))
                while not verdicts.done():
                    turns.append(0)
                    await asyncio.sleep(0)
            assert [verdict.ack.new_packets for verdict in verdicts.result()] == [9] * 4

    asyncio.run(history())
    assert max(turns) == 1
