"""A few packets with no time or a wrong one are counted, and cause no refusal, reading or gap."""

import sys

import pytest
from msgspec.structs import replace

from hypersum.plan.admission import Offer, judge
from hypersum.plan.coverage import Coverage
from hypersum.plan.day import Day
from hypersum.plan.file_runs import MOST_RUNS
from hypersum.plan.strays import Strays
from tests.capture import wire
from tests.client.copies import Pieces, with_days
from tests.support.client.links import ARP, NOON_US, link
from tests.support.client.stray_times import DAY, HOUR_US, MIDNIGHT_US, US, at, gaps_in, gaps_of, minute

FILLER = ARP  # It has no time.


@pytest.mark.parametrize("fillers", [2, 30, 3000])
def test_equal_fillers_refuse_no_rotation(fillers):
    async def scenario(days):
        for number in 0, 2, 1, 3:
            await days.send(wire.pcap(minute(number)[:200] + [FILLER] * fillers + minute(number)[200:]))
        assert (days.total, days.searches) == (4 * (600 + fillers), 0)

    with_days(scenario)


@pytest.mark.parametrize("time_us", [0, (2**32 - 1) * US])
def test_files_with_strays_are_not_compared_with_earlier_ones_that_have_gone(time_us):
    async def scenario(days):
        for number in 0, 1, 9 * 24 * 60:
            own = minute(number)
            await days.send(wire.pcap([*own[:300], own[300]._replace(time_us=time_us), *own[301:]]))
            days.gone |= set(days.files)
        assert (days.total, days.searches) == (1800, 0)

    with_days(scenario)


def test_a_short_file_is_not_compared_with_all_that_begin_with_its_filler(monkeypatch):
    async def scenario(days):
        for number, count in (0, 600), (24 * 60, 600), (1, 30), (2, 20), (48 * 60, 600):
            await days.send(wire.pcap([FILLER, *minute(number, count)]))
        assert days.total == 1855

    monkeypatch.delattr(Pieces, "identities")
    with_days(scenario)


@pytest.mark.parametrize("count", [30, 90, 120])
@pytest.mark.parametrize("order", [1, -1])
def test_files_with_one_filler_are_not_compared_with_each_other(count, order, monkeypatch):
    async def scenario(days):
        for number in range(20)[::order]:
            await days.send(wire.pcap([FILLER, *minute(number, count)]))
        assert days.total == 20 * (count + 1) and not days.searches
        assert not any(one.segment.comparisons for one in (await days.index.ledger(DAY)).receipts)
        await days.send(wire.pcap([FILLER, *minute(7, count)[:20]]))
        await days.send(wire.pcap([FILLER, *minute(9, count), *minute(30, 5)]))
        assert days.total == 20 * (count + 1) + 5

    with_days(scenario)


def test_a_short_file_is_not_compared_with_the_later_long_ones_that_have_its_filler(monkeypatch):
    async def scenario(days):
        for number in 5, 6, 7, 70, 71:
            await days.send(wire.pcap([FILLER, *minute(number, 3000)]))
        with monkeypatch.context() as patch:
            patch.delattr(Pieces, "identities")
            await days.send(wire.pcap([FILLER, *minute(0, 3)]))
        await days.send(wire.pcap([FILLER, *minute(7, 3000)[:30]]))
        assert days.total == 5 * 3001 + 4

    with_days(scenario)


@pytest.mark.parametrize("count", [30, 120])
def test_an_upload_costs_no_more_for_each_earlier_file_with_its_filler(count):
    async def scenario(days):
        for number in range(files):
            await days.send(wire.pcap([FILLER, *minute(number, count)]))
        segment = days.segment_of(wire.pcap([FILLER, *minute(files, count)]))
        parts = {name: (Day(name), await days.index.ledger(name), own) for name, own in segment.by_day()}
        lines.append(lines_in(lambda: judge(Offer(segment), parts, 1).verdict.ack or pytest.fail("no ack")))

    lines = []
    for files in 10, 100:  # noqa: B007
        with_days(scenario)
    assert lines[1] < 1.2 * lines[0]


def lines_in(work):
    def count(*_):
        lines.append(None)
        return count

    lines, before = [], sys.gettrace()
    sys.settrace(count)
    try:
        work()
    finally:
        sys.settrace(before)
    return len(lines)


def test_bursts_of_one_size_are_no_strays_though_their_other_days_have_ten_times_as_many():
    bursts = [packet for hour in range(-23, 48, 3) for packet in at(hour, 20, 200)]
    assert gaps_of([bursts]) == []


def test_an_append_may_follow_a_filler():
    async def scenario(days):
        parent = await days.send(wire.pcap([*minute(0), FILLER]))
        await days.send(wire.pcap(minute(1)), parent)
        assert days.total == 1201

    with_days(scenario)


def test_the_last_day_of_9999_needs_no_next_day():
    assert Coverage().adding("9999-12-31", []).gaps == {}


def hours(count=120):
    return [link(count, hour, MIDNIGHT_US + hour * HOUR_US, 3600) for hour in range(24)]


@pytest.mark.parametrize("off_hours", [-24, -5, 5, 24])
def test_a_stray_invents_no_writer(off_hours):
    files = hours()
    files[15] = [*files[15], files[15][9]._replace(time_us=files[15][9].time_us + off_hours * HOUR_US)]
    assert gaps_of(files) == []


def test_a_stray_hides_no_lost_file():
    files = hours()
    files[9:11] = [[*files[9], files[9][9]._replace(time_us=files[9][9].time_us + 2 * HOUR_US)]]
    assert gaps_of(files) == [(10, 11)]


def test_a_stray_does_not_hide_that_a_day_lacks_all_of_its_tap():
    later = list(link(120, 99, NOON_US + 72 * HOUR_US, 3600))
    later.append(later[9]._replace(time_us=NOON_US))
    assert gaps_of([later]) == [(0, 24)]
    assert gaps_of([later, *hours()]) == gaps_of([*hours(), later]) == []


@pytest.mark.parametrize(
    "own, stray, gaps",
    [
        ((20, 23.1), 36, [(0, 20), (23, 24)]),
        ((0.9, 4), -12, [(0, 1), (4, 24)]),
        ((-2, 4), 36, [(4, 24)]),
        ((20, 26), -12, [(0, 20)]),
        ((34, 38), 23.5, [(0, 24)]),
        ((-14, -10), 0.5, [(0, 24)]),
    ],
)
def test_a_stray_beyond_a_midnight_takes_no_file_across_it(own, stray, gaps):
    packets = list(link(3000, 0, MIDNIGHT_US + int(own[0] * HOUR_US), int((own[1] - own[0]) * 3600)))
    packets[1500] = packets[1500]._replace(time_us=MIDNIGHT_US + int(stray * HOUR_US))
    assert gaps_of([packets]) == gaps


@pytest.mark.parametrize(
    "own, others, gaps",
    [
        ((20, 23.1), [36], [(0, 20), (23, 24)]),
        ((0.9, 4), [-12], [(0, 1), (4, 24)]),
        ((34, 38), [23.5], [(0, 24)]),
        ((-14, -10), [0.5], [(0, 24)]),
        ((20, 23.1), [24.5], [(0, 20)]),
        ((0.9, 4), [-0.5], [(4, 24)]),
        ((-20, 1), [], [(1, 24)]),
        ((2, 26), [], [(0, 2)]),
        pytest.param(
            (-14, -10),
            [number / 10 for number in range(1, 9)],
            [(0, 24)],
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="H607: it may be a real end"),
        ),
    ],
)
def test_nor_in_a_receipt_that_noted_no_strays(own, others, gaps):
    async def scenario(days):
        await days.send(wire.pcap([*packets[:1500], *(at(hour)[0] for hour in others), *packets[1500:]]))
        [new] = (ledger := await days.index.ledger(DAY)).receipts
        ledger.receipts[0] = replace(new, segment=replace(new.segment, separate=None, strays=Strays()))
        assert await gaps_in(days) == gaps

    packets = list(link(3000, 0, MIDNIGHT_US + int(own[0] * HOUR_US), int((own[1] - own[0]) * 3600)))
    with_days(scenario)


@pytest.mark.parametrize("begins, stray, gaps", [(-1, 36, [(1, 24)]), (30, None, [(0, 24)])])
def test_a_followed_files_stray_hides_no_gap(begins, stray, gaps):
    async def scenario(days):
        await days.send(wire.pcap(second), await days.send(wire.pcap(first)))
        assert await gaps_in(days) == gaps

    first, second = list(link(600, 0, MIDNIGHT_US + begins * HOUR_US, 3600)), link(600, 1, MIDNIGHT_US, 3600)
    if stray:
        first[300] = first[300]._replace(time_us=MIDNIGHT_US + stray * HOUR_US)
    else:
        second = second[-1:]  # The append has nothing but the stray.
    with_days(scenario)


def gaps_of_appends(appends, delay_s=None):
    """Also return whether an acknowledgement lets a watcher sign the day off."""

    async def scenario(days):
        parent, is_real = None, False
        for packets in appends:
            if delay_s is not None:
                days.received_s = packets[-1].time_us / US + delay_s
            parent = await days.send(wire.pcap(packets), parent)
            is_real |= DAY in {*days.ack.days} - {*days.ack.stray_days}
        found.extend((await gaps_in(days), is_real))

    found = []
    with_days(scenario)
    return tuple(found)


@pytest.mark.parametrize("own, stray", [(34, 0.01), (34, 23.99), (-14, 23.99), (-14, 0.01)])
@pytest.mark.parametrize("shape", ["s", "sss", "srs", "m"])
def test_appends_of_strays_cover_no_day(own, stray, shape):
    appends = [at(own, 2000, 1000)]
    for number, kind in enumerate(shape):
        real, wrong = at(own + 0.3 + number / 10), at(stray + number / 3600)
        appends.append({"s": wrong, "r": real, "m": real + wrong}[kind])
    assert gaps_of_appends(appends) == ([(0, 24)], False)


@pytest.mark.parametrize(
    "appends, gaps",
    [
        ([at(10, 2000, 3600), at(20)], [(0, 10), (11, 24)]),
        ([at(3, 2000, 1800), at(-3), at(3.5, 2000, 1800)], [(0, 3), (4, 24)]),
        # These are real: across a midnight, also with a stray just there, and after hours of silence.
        ([at(-1, 2000, 3599), at(0.001), at(0.002, 20, 36)], [(0, 24)]),
        ([at(-1, 2000, 3599), at(-10), at(0.001, 150, 3600)], [(1, 24)]),
        ([at(-1, 2000, 3599), at(12), at(0.7, 150, 1000)], [(1, 24)]),
        ([at(-3, 2000, 3600), *(at(2 + number / 4, 80, 900) for number in range(4))], [(3, 24)]),
    ],
)
def test_a_followed_file_covers_what_it_would_if_it_came_whole(appends, gaps):
    assert gaps_of_appends(appends) == (gaps, True)
    assert gaps_of([[packet for own in appends for packet in own]]) == gaps


@pytest.mark.parametrize("count, each", [(120, 3), (30, 30), (30, 3)])
def test_a_link_that_comes_back_before_midnight_covers_its_time(count, each):
    late = at(23, count, 3599)
    appends = [at(18, 4000, 3600), *(late[first : first + each] for first in range(0, count, each))]
    assert gaps_of_appends([*appends, at(24, 4000, 3600)])[0] == [(0, 18)]


@pytest.mark.parametrize("delay_s, end", [(3, 24), (-60, 24), (3600, 19), (-3600, 19)])
def test_a_few_packets_that_are_sent_as_they_come_cover_their_time(delay_s, end):
    appends = [at(18, 4000, 3600), at(23.5), at(23.999)]
    assert gaps_of_appends(appends, delay_s)[0] == [(0, 18), *[(end, 24)] * (end < 24)]


def test_a_followed_file_that_pauses_across_midnight_leaves_no_gap():
    early, late = at(23, 2000, 3000), at(24.2, 2000, 3000)
    assert gaps_of_appends([early, late])[0] == gaps_of([early + late])


def test_a_real_run_grows_among_more_strays_than_are_remembered():
    strays = [packet for number in range(2 * MOST_RUNS) for packet in at(100 + 2 * number, 30)]
    appends = [at(-10, 2000, 3600) + strays + at(-9), *(at(number / 25, 10, 140) for number in range(25))]
    assert gaps_of_appends(appends)[1]


@pytest.mark.parametrize("count", [60, 120])
def test_files_that_begin_with_one_filler_hide_no_lost_file(count):
    assert gaps_of([FILLER, *own] for hour, own in enumerate(hours(count)) if hour != 10) == [(10, 11)]
