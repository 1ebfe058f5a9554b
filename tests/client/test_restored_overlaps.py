"""A restore treats two histories' overlapping files as if one history had been sent them all."""

import random
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.control.restore.reoffer import Orphans
from hypersum.errors import Unavailable
from hypersum.store.index import DayIndex
from tests.capture import wire
from tests.client.copies import DAYS, Pieces, with_days
from tests.support.client.links import NOON_US, link
from tests.support.client.overlaps import HOUR_US, INEXACT, US, frames, slices_of, stream_of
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
    assert await days.packets() == frames(packets)
    assert sum(day.packets for day in days.index.days.values()) == len(packets)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("deletes", [False, True])
def test_an_overlap_across_midnight_counts_once(order, deletes):
    async def scenario(days):
        first, second = [packets[:1000], packets[200:]][::order]
        deletion = [lambda: days.forget(max(days.index.days))] * deletes
        await fork(days, main=[first, *deletion], side=[second, *deletion])
        await require_restored(days, [one for one in packets if not deletes or one.time_us < midnight_us])

    midnight_us = NOON_US + 12 * HOUR_US
    packets = link(1200, start_us=midnight_us - 60 * US, span_s=120)
    with_days(scenario)


@pytest.mark.parametrize("seed", range(20))
def test_random_slices_in_two_histories_count_as_the_stream(seed):
    async def scenario(days):
        for own in files[: (common := rng.randrange(3))]:
            await days.send(wire.pcap(own))
        await fork(days, main=files[common:5], side=files[5:])
        await require_restored(days, packets)

    packets = stream_of(rng := random.Random(seed), 900)
    files = [packets[first:end] for first, end in slices_of(rng, len(packets), 6)]
    with_days(scenario)


def by_old_release(days, packets, release, separate=False):
    async def offer(one, *args, **options):
        unsaid = replace(one, segment=replace(one.segment, separate=None))
        return await DayIndex.offer(days.index, unsaid, *args, **options)

    async def send():
        with patch.object(days.index, "offer", offer):
            rule = TRUSTING_RULE if release == "0.5.0" else COUNTING_RULE
            await days.send(wire.pcap(packets), rule=rule, separate=separate)

    return send


@pytest.mark.parametrize("release", ["0.5.0", "0.7.0"])
@pytest.mark.parametrize("first", [4000, 5990])
@pytest.mark.parametrize("separate", [False, True])
def test_an_overlap_of_files_that_an_earlier_release_took_counts_twice_only_on_the_operators_word(
    release, first, separate
):
    async def scenario(days):
        main, side = link()[:6000], link()[first:]
        await fork(
            days, main=[by_old_release(days, main, release)], side=[by_old_release(days, side, release)]
        )
        assert await take_in(days, days.read, separate=separate) != separate
        await days.send(wire.pcap(side))
        assert await days.packets() == frames(main + side if separate else link())

    with_days(scenario)


@pytest.mark.parametrize("release", ["0.5.0", "0.7.0"])
@pytest.mark.parametrize("start_us", [NOON_US, NOON_US + 12 * HOUR_US - 60 * US])
def test_what_an_earlier_release_took_together_comes_back_whole_beside_other_files(release, start_us):
    async def scenario(days):
        side = [by_old_release(days, part, release, separate=True) for part in (own[:800], own[400:])]
        await fork(days, main=[by_old_release(days, other, release)], side=side)
        await require_restored(days, [*other, *own[:800], *own[400:]])

    own, other = (link(1200, start_us=start_us, span_s=120, seed=seed) for seed in (0, 1))
    with_days(scenario)


@pytest.mark.parametrize("gone", ["1-0", "2-0"])
def test_an_overlap_with_a_file_that_has_gone_stops_the_restore(gone):
    async def scenario(days):
        await fork(days, main=[link()[:6000]], side=[link()[4000:]])
        days.gone.add(gone)
        await require_restored(days, link()[:6000], is_marked=True)

    with_days(scenario)


def lose(days, *uploads):
    async def is_whole(segment):
        return segment.upload not in days.gone

    days.gone.update(uploads)
    days.pieces.is_whole = is_whole


@pytest.mark.parametrize("overlap", [2000, 10])
@pytest.mark.parametrize("start_us", [NOON_US, NOON_US + 12 * HOUR_US - 60 * US])
def test_an_overlap_with_a_gone_file_that_both_histories_took_counts_once(overlap, start_us):
    async def scenario(days):
        first, second = packets[: 4000 + overlap], packets[4000:]
        await fork(days, main=[second], side=[first, second])
        lose(days, "1-0", "3-0")
        await require_restored(days, packets)

    packets = link(8000, start_us=start_us, span_s=110)
    with_days(scenario)


@pytest.mark.parametrize("seed", range(10))
def test_random_slices_that_both_histories_took_count_as_the_stream(seed):
    async def scenario(days):
        await fork(days, main=rng.sample(files, 5), side=files)
        await require_restored(days, packets)

    packets = stream_of(rng := random.Random(seed), 900)
    files = [packets[first:end] for first, end in slices_of(rng, len(packets), 6)]
    with_days(scenario)


@pytest.mark.parametrize("is_kept", [False, True])
def test_so_it_does_if_the_other_file_has_an_early_copy(is_kept):
    async def scenario(days):
        side = [link()[:5000], link()[:6000], second := link()[4000:]]
        await fork(days, main=[second], side=side)
        lose(days, *() if is_kept else ("1-0", "4-0"))
        await require_restored(days, link())

    with_days(scenario)


@pytest.mark.parametrize("separate", [False, True])
def test_it_stops_the_restore_if_an_earlier_release_took_the_other_file(separate):
    async def scenario(days):
        first, second = link()[:6000], link()[4000:]
        await fork(days, main=[second], side=[by_old_release(days, first, "0.7.0"), second])
        assert await take_in(days, days.read, separate=separate) != separate
        assert await days.packets() == frames(second + first * separate)

    with_days(scenario)


@pytest.mark.parametrize("is_left_out", [True, False])
@pytest.mark.parametrize("first", [800, 40])
def test_an_early_copy_is_left_out_with_the_file_that_was_read_in_its_place(is_left_out, first):
    async def scenario(days):
        await days.send(wire.pcap(link()[first:2800]))
        await fork(days, main=[link()[2600:]] * is_left_out, side=[link(), link()[: 2 * first]])
        lose(days, "1-0", *["2-0"] * is_left_out)
        await require_restored(days, link()[first * is_left_out :], is_marked=is_left_out)

    with_days(scenario)


@pytest.mark.parametrize("name", ["two filters", "a restart with another snap length"])
def test_an_inexact_overlap_stops_the_restore(name):
    async def scenario(days):
        first, second = INEXACT[name]()
        await fork(days, main=[first], side=[second])
        await require_restored(days, first, is_marked=True)

    with_days(scenario)


def test_a_part_under_another_taps_name_stops_the_restore():
    async def scenario(days):
        await fork(days, main=[link()], side=[lambda: days.send(wire.pcap(link()[4000:]), tap="b")])
        await require_restored(days, link(), is_marked=True)

    with_days(scenario)


@pytest.mark.parametrize("separate", [False, True])
def test_files_that_cannot_be_compared_count_on_the_operators_word_and_their_overlap_once(separate):
    async def scenario(days):
        side = [partial(days.send, wire.pcap(own), tap="b") for own in (short[:300], short[200:])]
        await fork(days, main=[long], side=side)
        days.gone.add("1-0")
        assert await take_in(days, days.read, separate=separate) != separate
        assert await days.packets() == frames(long + short * separate)

    long, short = link(span_s=3000), link(500, start_us=NOON_US + 100 * US, span_s=4, seed=1)
    with_days(scenario)


@pytest.mark.parametrize("is_common", [False, True])
def test_files_that_one_history_took_together_are_not_judged_again(is_common):
    async def scenario(days):
        days.listed_taps = "a", "b"  # The restore finds neither listed.
        if is_common:
            await days.send(wire.pcap(link(600)))
        await fork(days, main=[other], side=[link(600), lambda: days.send(wire.pcap(link(600)[9:]), tap="b")])
        await require_restored(days, [*other, *link(600), *link(600)[9:]])

    other = link(600, seed=1)
    with_days(scenario)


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


def test_no_word_is_asked_for_a_file_that_begins_like_a_gone_one():
    async def scenario(days):
        await fork(days, main=[link()[:6000]], side=[link()[:4000]])
        lose(days, "1-0")
        with patch.object(Orphans, "give_up", give_up):
            await require_restored(days, link()[:6000], is_marked=True)
        assert "starts like" in told[0] and "With --separate" not in told[0]

    def give_up(orphans, nodes, give_up=Orphans.give_up):
        told.append(orphans.obstacle)
        give_up(orphans, nodes)

    told = []
    with_days(scenario)
