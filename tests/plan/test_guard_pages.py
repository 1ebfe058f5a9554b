"""However many files an upload meets, one offer costs the coordinator a page, and the work only adds up."""

import asyncio
import gc
import sys
from functools import cache

import numpy as np
import pytest

from hypersum.errors import Copy, Refused
from hypersum.periods import start_s
from hypersum.plan import guard, ledger, records
from hypersum.store import index, pacing
from hypersum.work import proving
from hypersum.work.intake import admit
from tests.capture.forms import bulk
from tests.client.copies import DAYS, Days, Pieces, with_days
from tests.rounds.memory import SteadyLoop
from tests.simulation.loop import simulate

FIRST_S, FEW, EACH = start_s(DAYS[0]), 40, 100  # So many files, of so many packets.


@pytest.fixture(autouse=True)
def small_pages(monkeypatch):
    """A fiftieth of their size, so that 400 files stand for 20,000."""
    monkeypatch.setattr(guard, "PAGE_LOOKS", guard.PAGE_LOOKS // 50)
    monkeypatch.setattr(ledger, "MOST_AT_ONCE", ledger.MOST_AT_ONCE // 50)


@cache
def packets(files, each=EACH, first_source=0):
    seconds = FIRST_S + np.arange(files * each) * 100 // each
    return seconds, first_source + np.arange(files * each)


def part(whole, cut):
    return bulk(*(column[cut] for column in whole))


class Meter:
    """Counts the lines of Python that each offer takes, and those of the node in between.

    Imports and the garbage collector are left out, since they depend on which tests ran before.
    """

    def __init__(self, days):
        self.days, self.offers, self.replies, self.node, self._is_offering = days, [], [], 0, False
        self._imports = 0  # Under way.

    def _count(self, frame, event, _):
        if frame.f_code.co_name == "_find_and_load":
            self._imports += (event == "call") - (event == "return")
        elif self._is_offering:
            self.offers[-1] += not self._imports
        else:
            self.node += not self._imports
        return self._count

    async def _offer(self, offer):
        self.offers.append(0)
        self._is_offering = True
        try:
            verdict = await self.days.index.offer(offer)
        finally:
            self._is_offering = False
        self.replies.append(len(records.encode(verdict)) + len(records.encode(offer.findings)))
        return verdict

    async def send(self, data, tap="a", parent=None):
        segment, before = self.days.segment_of(data, parent, tap=tap), sys.gettrace()
        await self.days.journal.secure()  # So that no other task has work.
        gc.disable()
        sys.settrace(self._count)
        try:
            return (await admit(segment, Pieces(self.days), self._offer)).new_packets
        except Refused as refusal:
            return "copy" if isinstance(refusal, Copy) else str(refusal)[:22]
        finally:
            sys.settrace(before)
            gc.enable()


def on_virtual_time(scenario):
    """On a real clock, the writer's idle commits would fall into some offers, and be counted with them."""

    async def main():
        await (days := Days()).take_over()
        await scenario(days)

    simulate(main(), 0, SteadyLoop())


def with_strays(seconds, sources):
    strays = FIRST_S - 2 * 86400 * np.arange(1, 31)
    return bulk(np.r_[seconds, strays], np.r_[sources, strays])


UPLOADS = {  # Each with its verdict, or None if it counts whole.
    "a quiet file": (lambda files: part(packets(files, 1, 10**6), slice(None, None, files // 20)), None),
    "a long file": (lambda files: bulk(*packets(files, 200, 10**6)), None),
    "a long file with strays": (lambda files: with_strays(*packets(files, 200, 10**6)), None),
    "a filter": (lambda files: part(packets(files), slice(1, None, 7)), "copy"),
    "a merge": (lambda files: bulk(*packets(files + 1)), "it has every packet of"),
}


@pytest.mark.parametrize("is_followed", [False, True], ids=["files", "appends"])
@pytest.mark.parametrize("name", UPLOADS)
def test_ten_times_as_many_receipts_cost_an_offer_no_more(name, is_followed):
    async def scenario(days):
        parent = None
        for first in range(EACH, files * EACH, EACH):  # So that a merge doesn't begin as they do.
            data = part(packets(files), slice(first, first + EACH))
            parent = await days.send(data, parent if is_followed and first % (10 * EACH) else None)
        if name == "a filter":
            await days.send(part(packets(files), slice(EACH)))
        meters.append(meter := Meter(days))
        answer = await meter.send(make(files))
        assert answer == verdict if verdict else answer > 0
        assert days.searches <= 12 + files * (name == "a filter")

    (make, verdict), meters = UPLOADS[name], []
    for files in FEW, 10 * FEW:  # noqa: B007
        on_virtual_time(scenario)
    few, many = meters
    assert max(many.offers) < 2 * max(few.offers) and max(many.replies) < 2 * max(few.replies)
    # A longer upload's sample clears a smaller share of the files. Their square would be a hundredfold.
    assert sum(many.offers) < 30 * sum(few.offers) and many.node < 30 * max(few.node, 10 * FEW)


def test_a_quiet_writers_append_costs_no_more_for_the_busy_ones_earlier_appends():
    async def scenario(days):
        for writer in range(3):
            parent, busy = None, packets(appends, 1000, writer * 10**6)
            for first in range(0, appends * 1000, 1000):
                parent = await days.send(part(busy, slice(first, first + 1000)), parent, separate=True)
        seconds, sources = packets(appends + 1, EACH, 10**7)
        parent = await days.send(bulk(seconds[: appends * EACH - 3], sources[: appends * EACH - 3]))
        meters.append(meter := Meter(days))
        assert await meter.send(bulk(seconds[parent.packets :][:1], sources[-1:]), parent=parent) == 1

    meters = []
    for appends in 30, 120:  # noqa: B007
        on_virtual_time(scenario)
    assert sum(meters[1].offers) < 1.3 * sum(meters[0].offers)


def test_another_upload_waits_for_one_page_at_most(monkeypatch):
    async def scenario(days):
        for first in range(0, 2 * FEW * EACH, EACH):
            await days.send(part(packets(2 * FEW), slice(first, first + EACH)))
        meter = Meter(days)
        long = days.segment_of(bulk(*packets(2 * FEW, 200, 10**6)))
        sending = asyncio.ensure_future(admit(long, Pieces(days), meter._offer))
        for number in range(3):
            await asyncio.sleep(0)
            before = len(meter.offers)
            await days.send(bulk([FIRST_S + 80_000], [number]), tap=str(number))
            assert len(meter.offers) <= before + 1 and not sending.done()
        assert (await sending).new_packets == long.end

    monkeypatch.setattr(pacing, "monotonic", iter(np.arange(10**6) / 1000).__next__)
    with_days(scenario)


@pytest.mark.parametrize("change", ["a holder comes", "a merged file comes", "the day goes", "compaction"])
def test_a_verdict_holds_for_the_day_as_it_is_after_the_last_page(change):
    async def scenario(days):
        async def offer(one):
            verdict = await days.index.offer(one)
            gathers = verdict.suspicion and (verdict.suspicion.progress.gathered or change != "compaction")
            if gathers and not pages:
                assert not verdict.suspicion.is_last
                pages.append(verdict)
                await meddle()
            return verdict

        async def meddle():
            if change == "the day goes":
                await days.forget(DAYS[0])
            elif change == "compaction":
                await days.compact(
                    DAYS[0], lambda first, last: part(whole, slice(EACH + first.first, EACH + last.end))
                )
            else:
                await days.send(part(whole, slice(EACH) if change == "a holder comes" else slice(10, 60)))

        parent, pages = None, []
        for first in range(EACH, 2 * FEW * EACH, EACH):
            parent = await days.send(part(whole, slice(first, first + EACH)), parent)
        segment = days.segment_of(part(whole, cut))
        if refusal:
            with pytest.raises(Refused, match=refusal):
                await admit(segment, Pieces(days), offer)
        else:
            assert (await admit(segment, Pieces(days), offer)).new_packets == segment.end
        assert pages

    whole = packets(2 * FEW)
    cut, refusal = {
        "a holder comes": (slice(1, None, 2), "is a copy"),
        "a merged file comes": (slice(1, -1), "every packet of"),
        "the day goes": (slice(EACH + 1, None, 2), ""),
        # It has one record twice, which the appends and what replaces them have once.
        "compaction": (np.r_[EACH + 1, EACH + 1 : 2 * FEW * EACH : 2], ""),
    }[change]
    with_days(scenario)


TOO_FEW_RANKS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Z1103: as for 500 million packets"
)


@pytest.mark.parametrize("most_ranks", [proving.MOST_RANKS, pytest.param(100, marks=TOO_FEW_RANKS)])
def test_a_large_file_is_counted_while_small_ones_of_its_time_keep_coming(most_ranks, monkeypatch):
    monkeypatch.setattr(proving, "MOST_RANKS", most_ranks)

    async def scenario(days):
        async def offer(one):
            assert len(days.files) < 6
            await days.send(part(packets(FEW), slice(len(days.files) * EACH, (len(days.files) + 1) * EACH)))
            return await days.index.offer(one)

        await admit(days.segment_of(bulk(*packets(FEW, 5000, 10**6))), Pieces(days), offer)

    with_days(scenario)


def test_a_file_that_lacks_one_record_of_each_of_many_is_read_only_a_few_times():
    async def scenario(days):
        for first in range(0, FEW * EACH, EACH):
            await days.send(bulk(seconds[first : first + EACH], sources[first : first + EACH]))
        await days.send(bulk(seconds, sources + 10**6 * (np.arange(len(sources)) % EACH == 0)))
        assert days.searches < FEW + 5

    seconds, sources = packets(FEW)
    with_days(scenario)


@pytest.mark.parametrize("most_prints", [2**23, 1500, 150])
@pytest.mark.parametrize("whole", [0, 1, 17, FEW - 1])
def test_a_merge_is_found_among_many_files_of_which_it_lacks_one_record(whole, most_prints, monkeypatch):
    async def scenario(days):
        for first in range(0, FEW * EACH, EACH):
            await days.send(
                bulk(seconds[first : first + EACH], sources[first : first + EACH]), name=f"f{first // EACH}"
            )
        numbers = np.arange(len(sources))
        changed = (numbers % EACH == 1) & (numbers // EACH != whole)
        with pytest.raises(Refused, match=f"every packet of a/f{whole} "):
            await days.send(bulk(np.r_[FIRST_S, seconds], np.r_[10**7, sources + 10**6 * changed]))

    monkeypatch.setattr(proving, "MOST_PRINTS", most_prints)
    seconds, sources = packets(FEW)
    with_days(scenario)


@pytest.mark.parametrize("most_ranks", [2**18, 5000, 100])
def test_a_slice_that_comes_after_other_small_files_still_makes_a_large_one_a_merge(most_ranks, monkeypatch):
    async def scenario(days):
        async def offer(one):
            if not one.findings.ranks.below:
                await days.send(
                    part(packets(FEW), slice(len(days.files) * EACH, (len(days.files) + 1) * EACH))
                )
            elif not sliced:
                sliced.append(await days.send(part(large, slice(70_000, 70_200))))
            return await days.index.offer(one)

        with pytest.raises(Refused, match="every packet of"):
            await admit(days.segment_of(bulk(*large)), Pieces(days), offer)

    monkeypatch.setattr(proving, "MOST_RANKS", most_ranks)
    large, sliced = packets(FEW, 5000, 10**6), []
    with_days(scenario)


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_large_days_files_are_counted_before_its_deletion_unless_another_comes(is_overtaken, monkeypatch):
    async def scenario(days):
        for first in range(0, 3 * EACH, EACH):
            await days.send(part(packets(FEW), slice(first, first + EACH)))
        await days.index.count_files(DAYS[0])
        if is_overtaken:
            await days.send(part(packets(FEW), slice(3 * EACH, 4 * EACH)))
        else:
            monkeypatch.delattr(index, "lost_with")
        days.index.delete(DAYS[0])
        assert days.index.day(DAYS[0]).lost == {"a": (3 + is_overtaken, (3 + is_overtaken) * EACH)}

    monkeypatch.setattr(index, "FILES_A_TURN", 2)
    with_days(scenario)
