"""A restore counts every file that either history acknowledged, and only a shared beginning once."""

from collections import Counter
from unittest.mock import patch

import pytest

from hypersum.control.restore.reoffer import Orphans
from hypersum.deploy.pauses import Moment, write_pause
from hypersum.errors import Unavailable
from hypersum.plan.drops import Remarks
from hypersum.work.intake import admit
from tests.capture import wire
from tests.client.copies import DAYS, Pieces, with_days
from tests.support.client.links import HOUR_US, NOON_US, US, link
from tests.support.records.forks import join, take_in


async def fork(days, **histories):
    """Run `main` and `side` from the present catalog, and join them."""
    await days.commits.flush()
    common, ends, days.pieces = dict(days.catalog.entries), {}, Pieces(days)
    for name, steps in histories.items():
        days.catalog.entries = dict(common)
        await days.take_over()
        for step in steps:
            await (step() if callable(step) else days.send(wire.pcap(step)))
        await days.commits.flush()
        ends[name] = dict(days.catalog.entries)
    await join(days, common, ends)


async def require_restored(days, packets, *, is_marked=False):
    assert await take_in(days, days.read) == is_marked
    assert any(day.doubtful for day in days.index.days.values()) == is_marked
    assert await days.packets() == Counter(packet.frame for packet in packets)
    assert sum(day.packets for day in days.index.days.values()) == len(packets)


@pytest.mark.parametrize("start_us", [NOON_US, NOON_US + 12 * HOUR_US - 60 * US], ids=["noon", "midnight"])
@pytest.mark.parametrize(("first", "end"), [(400, 1200), (300, 500)], ids=["an overlap", "a slice"])
@pytest.mark.parametrize("order", [1, -1])
def test_two_histories_files_count_whole_and_none_is_read(order, first, end, start_us):
    async def scenario(days):
        main, side = files[::order]
        await fork(days, main=[main], side=[side])
        await require_restored(days, [*main, *side])
        assert not days.searches

    packets = link(1200, start_us=start_us)
    files = packets[:800], packets[first:end]
    with_days(scenario)


def test_a_beginning_that_both_histories_took_counts_once():
    async def scenario(days):
        await fork(days, main=[link(1200)[:800]], side=[link(1200)[:300], link(1200)])
        await require_restored(days, link(1200))

    with_days(scenario)


def test_the_pauses_that_either_history_was_told_of_stay(tmp_path):
    def pause(packets):
        write_pause(path := tmp_path / "pause", Moment(NOON_US / US, 0), Moment(NOON_US / US + 1, packets))
        return path.read_bytes()

    async def scenario(days):
        def told(packets):
            return lambda: admit(days.segment_of(pause(packets)), days.pieces, days.index.offer)

        await fork(days, main=[link(200), told(100), told(1)], side=[told(20), told(100)])
        await require_restored(days, link(200))
        [day] = days.index.days
        [[drop]] = Remarks().adding(day, (await days.index.ledger(day)).receipts).drops.values()
        assert drop.doubtful == 121

    with_days(scenario)


def test_a_file_that_begins_like_a_gone_one_stops_the_restore():
    async def scenario(days):
        await fork(days, main=[link()[:6000]], side=[link()[:4000]])
        lose(days, "1-0")
        await require_restored(days, link()[:6000], is_marked=True)

    with_days(scenario)


def lose(days, *uploads):
    async def is_whole(segment):
        return segment.upload not in days.gone

    days.gone.update(uploads)
    days.pieces.is_whole = is_whole


@pytest.mark.parametrize("cause", ["expired", "unread"])
def test_a_file_is_kept_by_name_for_the_day_that_is_left_out_though_its_other_day_takes_it(cause):
    async def scenario(days):
        async def expire():
            days.index.expire(DAYS[1], "entry")

        async def orphans_in(self, key, value, read=Orphans._orphans_in):
            if cause == "unread" and DAYS[1] in key:
                raise Unavailable("no holder answers")
            return await read(self, key, value)

        main = [link(200, seed=1), link(200, seed=2, start_us=midnight_us + HOUR_US)]
        await fork(days, main=main + [expire] * (cause == "expired"), side=[packets])
        with patch.object(Orphans, "_orphans_in", orphans_in):
            assert await take_in(days, days.read)
        assert days.index.day(DAYS[0]).packets == 200 + sum(one.time_us < midnight_us for one in packets)
        assert days.kept_uploads == {"3-0"}

    midnight_us = NOON_US + 12 * HOUR_US
    packets = link(1200, start_us=midnight_us - 60 * US, span_s=120)
    with_days(scenario)
