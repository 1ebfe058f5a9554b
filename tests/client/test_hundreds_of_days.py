"""A file with packets in very many days is judged a few days at a time, and still as in one step."""

import asyncio
from itertools import count

import numpy as np
import pytest

from hypersum.errors import Refused
from hypersum.periods import day_of
from hypersum.plan.ledger import Ledger
from hypersum.store import pacing
from tests.capture.forms import bulk
from tests.client.copies import with_days

SECONDS = np.repeat(np.arange(1, 41) * 86400, 3)
FIRST = "1970-01-02"


def capture(sources, part=slice(None)):
    return bulk(SECONDS[part], (sources + np.arange(len(SECONDS)))[part])


@pytest.fixture
def judged(monkeypatch):
    """The days that have been judged. Each step takes a millisecond, by a clock that nothing else moves."""

    def at_same_time(ledger, hours, taps, look_up=Ledger.at_same_time):
        names.extend(day_of(hour.epoch_hour) for hour in hours)
        return look_up(ledger, hours, taps)

    names, ticks = [], count()
    monkeypatch.setattr(pacing, "monotonic", lambda: next(ticks) / 1000)
    monkeypatch.setattr(Ledger, "at_same_time", at_same_time)
    return names


def test_other_tasks_have_their_turns_meanwhile(judged):
    async def scenario(days):
        sending, counts = asyncio.ensure_future(days.send(capture(0))), [0]
        while not sending.done():
            await asyncio.sleep(0)
            counts.append(len(judged))
        assert days.total == len(SECONDS) and 0 < max(np.diff(counts)) <= 21

    with_days(scenario)


def test_a_copy_that_comes_meanwhile_counts_once_and_wastes_no_work(judged):
    async def scenario(days):
        await asyncio.gather(days.send(capture(0)), days.send(capture(0), tap="b"))
        assert sum(day.packets for day in days.index.days.values()) == len(SECONDS)
        assert judged.count(FIRST) == 1

    with_days(scenario)


@pytest.mark.parametrize("expires", [False, True])
def test_it_is_judged_afresh_if_one_of_its_days_goes_meanwhile(judged, expires):
    async def scenario(days):
        days.listed_taps = "a", "b"  # So its first offer is its last.
        await days.send(capture(1000, slice(3)), tap="b")
        judged.clear()
        sending = asyncio.ensure_future(days.send(capture(0)))
        while not judged:
            await asyncio.sleep(0)
        if expires:
            days.index.expire(FIRST, "entry")
            with pytest.raises(Refused, match=FIRST):
                await sending
        else:
            days.index.delete(FIRST)
            await sending
            (receipt,) = (await days.index.ledger(FIRST)).receipts
            assert receipt.packets == 3 and receipt.epoch >= days.index.day(FIRST).deleted

    with_days(scenario)
