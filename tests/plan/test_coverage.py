"""Which stretches of a day a tap's files leave uncovered."""

import random
import struct
from itertools import groupby, pairwise

import pytest
from msgspec.structs import replace

from hypersum.capture.census import HourCount
from hypersum.generate.flows import Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.periods import DAY_S, start_s
from hypersum.plan.coverage import Coverage
from hypersum.plan.receipt import VOID, Parent
from hypersum.plan.stretches import GAPS_AN_HOUR, Sweep

DAY, BEFORE, AFTER = "2026-03-02", "2026-03-01", "2026-03-03"
MIDNIGHT, HOUR = start_s(DAY), 3600


def receipt(name, runs, *, tap="east", other_days=(), earlier_days=()):
    """`runs` are (first second, last second, packets). Receipts of one name are a file's appends."""
    hours = tuple(
        HourCount((MIDNIGHT + first) // HOUR, count, 0, (), MIDNIGHT + first, MIDNIGHT + last)
        for first, last, count in runs
    )
    parent = Parent(repr(name).encode(), b"", 1, b"", 0, tuple((day, b"") for day in earlier_days))
    segment = replace(VOID.segment, tap=tap, parent=parent)
    return replace(VOID, segment=segment, hours=hours, other_days=other_days)


def busy(name, start, end, **options):
    """A file with 1,000 packets in each second of [start, end)."""
    cuts = [start, *range((start // HOUR + 1) * HOUR, end, HOUR), end]
    return receipt(name, [(lo, hi - 1, 1000 * (hi - lo)) for lo, hi in pairwise(cuts)], **options)


def of_seconds(name, seconds):
    by_hour = (list(own) for _, own in groupby(seconds, lambda second: second // HOUR))
    return receipt(name, [(own[0], own[-1], len(own)) for own in by_hour])


def rotated(rotation_s, writer=0, phase_s=0):
    cuts = sorted({0, *range(phase_s, DAY_S, rotation_s), DAY_S})
    return [busy((writer, lo), lo, hi) for lo, hi in pairwise(cuts)]


def at_random(rng, rotation_s, spacing_s, night_s, writer=0, phase_s=0):
    """A writer's files, whose packets are `night_s` apart on average from 22:00 to 06:00."""
    seconds = []
    for hour in range(24):
        at = hour * HOUR
        while (at := at + rng.expovariate(1 / (spacing_s if 6 <= hour < 22 else night_s))) < (
            hour + 1
        ) * HOUR:
            seconds.append(int(at))
    files = groupby(seconds, lambda second: (second - phase_s) // rotation_s)
    return [of_seconds((writer, number), own) for number, own in files]


def gaps(receipts, tap="east"):
    found = Coverage().adding(DAY, receipts).gaps.get(tap, ())
    return [(gap.start_s, gap.end_s, gap.lacking, gap.writers) for gap in found]


@pytest.mark.parametrize("rotation_s", [3, 10, 300, HOUR])
@pytest.mark.parametrize("lost", [0, 7, -1])
def test_a_lost_file_is_a_gap_to_the_second(rotation_s, lost):
    files = rotated(rotation_s)
    assert gaps(files) == []
    del files[lost]
    start = lost * rotation_s % DAY_S
    assert gaps(files) == [(start, start + rotation_s, 1, 1)]


@pytest.mark.parametrize(
    ("rotation_s", "step_s"), [(300, 0), (300, 1), (300, 17), (30, 0), (60, 1), (HOUR, 200)]
)
@pytest.mark.parametrize("lost", [0, 9, -1])
def test_one_lost_file_among_16_writers_is_a_gap(rotation_s, step_s, lost):
    others = [file for writer in range(15) for file in rotated(rotation_s, writer, writer * step_s)]
    own = rotated(rotation_s, 15, 15 * step_s)
    assert gaps(others + own) == []
    hours = own.pop(lost).hours
    times = hours[0].first_s - MIDNIGHT, hours[-1].last_s + 1 - MIDNIGHT
    [(start, end, lacking, writers)] = gaps(others + own)
    assert (lacking, writers) == (1, 16)
    # Writers that rotate in neighbouring seconds can't be told apart.
    assert (start, end) == (pytest.approx(times, abs=16) if step_s == 1 else times)


@pytest.mark.parametrize(
    ("rate", "rotation_s", "pause_s", "is_gap"),
    [
        *((20, 300, 10, False), (200, 300, 10, True), (20, 10, 10, True), (1, 300, 50, False)),
        *((1, 300, 60, False), (2, 300, 60, True), (1, 300, 110, True), (1, 100, 60, True)),
    ],
)
def test_a_short_pause_is_a_gap_if_a_file_or_many_packets_would_fit(rate, rotation_s, pause_s, is_gap):
    spans = [(at + pause_s * (at == HOUR), at + rotation_s) for at in range(0, DAY_S, rotation_s)]
    files = [receipt(lo, [(lo, hi - 1, rate * (hi - lo))]) for lo, hi in spans if lo < hi]
    assert gaps(files) == [(HOUR, HOUR + pause_s, 1, 1)] * is_gap


@pytest.mark.parametrize(("packets", "taps", "seed", "file_packets"), [(3e5, 40, 0, 5e6), (1e5, 4, 3, 100)])
def test_the_bursts_of_a_generated_day_leave_no_gap(packets, taps, seed, file_packets):
    traffic = Traffic("2027-01-04", int(packets), taps, seed, file_packets=int(file_packets))
    network, files = Network(traffic), {}
    for file in plan_files(traffic):
        data, at, seconds = b"".join(stream(network, file, Compression.NONE, lambda *_: None)), 24, []
        while at < len(data):
            second, _, length = struct.unpack_from("<III", data, at)
            seconds.append(second % DAY_S)
            at += 16 + length
        files.setdefault(file.tap, []).append(of_seconds(file.stem, seconds))
    assert [gap for own in files.values() for gap in gaps(own)] == []


def test_a_writer_that_ends_in_the_morning_is_missed_for_the_rest_of_the_day():
    files = [*rotated(HOUR, 0), *rotated(HOUR, 1), *rotated(HOUR, 2)[:4]]
    assert gaps(files) == [(4 * HOUR, DAY_S, 1, 3)]


@pytest.mark.parametrize(("writers", "in_step"), [(1, True), (16, True), (16, False)])
@pytest.mark.parametrize(
    ("rotation_s", "spacing_s", "night_s"), [(300, 5, 5), (300, 5, 300), (HOUR, 60, 200)]
)
def test_a_slow_link_has_no_gap_until_a_file_is_lost(writers, in_step, rotation_s, spacing_s, night_s):
    rng = random.Random(1)
    phases = [0 if in_step else rng.randrange(rotation_s) for _ in range(writers)]
    files = [
        f for n, phase in enumerate(phases) for f in at_random(rng, rotation_s, spacing_s, night_s, n, phase)
    ]
    assert gaps(files) == []
    lost = next(file for file in files if file.hours[0].epoch_hour % 24 == 12)
    [(start, end, lacking, _)] = gaps([file for file in files if file is not lost])
    assert start <= lost.hours[0].first_s - MIDNIGHT and lost.hours[-1].last_s - MIDNIGHT < end
    assert lacking == 1 and end - start < 2 * rotation_s


@pytest.mark.parametrize("writers", [1, 4])
@pytest.mark.parametrize("spacing_s", [10, 100, 2000])
def test_files_of_a_packet_or_two_leave_no_gap(writers, spacing_s):
    rng = random.Random(2)
    assert gaps([file for n in range(writers) for file in at_random(rng, 10, spacing_s, spacing_s, n)]) == []


def test_a_slow_writer_neither_makes_a_gap_nor_hides_another_s():
    slow, fast = at_random(random.Random(3), 300, 30, 30, "slow"), rotated(300)
    assert gaps(slow + fast) == []
    del fast[100]
    [(start, end, *_)] = gaps(slow + fast)
    assert start <= 30_000 + 60 and end >= 30_300 - 60


def test_a_packet_that_spills_into_a_lost_hour_does_not_make_it_a_quiet_one():
    files = rotated(HOUR)
    files[13:15] = [receipt("spilled", [(13 * HOUR, 14 * HOUR - 1, 720), (14 * HOUR, 14 * HOUR, 1)])]
    assert gaps(files) == [(14 * HOUR + 1, 15 * HOUR, 1, 1)]


def test_a_file_covers_its_silences_and_reaches_a_midnight_that_it_crosses():
    ends = [(6 * HOUR, 6 * HOUR + 9, 10_000), (20 * HOUR, 20 * HOUR + 9, 10_000)]
    morning, evening = (0, 6 * HOUR, 1, 1), (20 * HOUR + 10, DAY_S, 1, 1)
    assert gaps([receipt("a", ends)]) == [morning, evening]
    assert gaps([receipt("a", ends, other_days=(BEFORE, AFTER))]) == []
    assert gaps([receipt("a", ends, earlier_days=(BEFORE,))]) == [evening]
    assert gaps([receipt("a", ends, other_days=("1970-01-01", "2031-01-01"))]) == [morning, evening]


def test_appends_are_one_file_however_long_the_link_rests_between_them():
    appends = [busy("open", at, at + 5) for at in (*range(0, DAY_S, 1000), DAY_S - 5)]
    assert gaps(appends) == []


def test_an_hour_that_repeats_is_no_second_writer_and_hides_no_later_loss():
    files = [*rotated(300), *(busy(("again", at), at, at + 300) for at in range(HOUR, 2 * HOUR, 300))]
    assert gaps(files) == []
    del files[200]
    assert gaps(files) == [(60_000, 60_300, 1, 1)]


def test_the_order_and_the_rounds_in_which_receipts_come_change_nothing():
    rng = random.Random(4)
    files = [file for n in range(3) for file in rotated(600, n, 7 * n)] + [busy("w", 0, HOUR, tap="west")]
    files = [*rng.sample(files[:-1], len(files) - 10), files[-1], VOID]
    whole, coverage = Coverage().adding(DAY, files), Coverage()
    rng.shuffle(files)
    for at in range(0, len(files), 50):
        before, known = coverage, repr(coverage)
        coverage = coverage.adding(DAY, files[at : at + 50])
        assert repr(before) == known  # A round that fails leaves its base as it was.
    assert coverage == whole and whole.gaps.keys() == {"east", "west"}


@pytest.mark.parametrize("seed", range(12))
def test_every_round_of_a_day_that_fills_has_the_gaps_of_all_its_receipts_at_once(seed):
    rng, files = random.Random(seed), []
    for writer in range(rng.choice([1, 1, 2, 4])):
        rotation_s, night_s = rng.choice([200, 600, HOUR]), rng.choice([5, 60, 900])
        for file in at_random(rng, rotation_s, rng.choice([4, 40]), night_s, writer, rng.choice([0, 77])):
            if rng.random() > 0.05:  # Each hour of a file is an append.
                files += (replace(file, hours=(hour,)) for hour in file.hours)
    files.sort(key=lambda file: file.hours[0].last_s + rng.choice([0] * 30 + [5000]))
    coverage, step = Coverage(), len(files) // 40 + 1
    for at in range(0, len(files), step):
        coverage = coverage.adding(DAY, files[at : at + step])
        assert coverage == Coverage().adding(DAY, files[: at + step])


@pytest.mark.parametrize(("writers", "spacing_s", "night_s"), [(1, 5, 5), (1, 60, 60), (16, 5, 60)])
def test_a_slow_tap_s_last_files_cost_no_look_at_its_whole_day(monkeypatch, writers, spacing_s, night_s):
    rng, looks = random.Random(5), []
    files = [file for n in range(writers) for file in at_random(rng, 300, spacing_s, night_s, n, 17 * n)]
    files.sort(key=lambda file: file.hours[-1].last_s)
    base, spacing_s = Coverage().adding(DAY, files[:-writers]), Sweep._spacing_s
    monkeypatch.setattr(Sweep, "_spacing_s", lambda *args, end: looks.append(1) or spacing_s(*args, end=end))
    assert not base.adding(DAY, files[-writers:]).gaps
    assert 0 < len(looks) <= 24 * writers  # Both ends of an hour's files.


def test_a_link_that_keeps_falling_silent_keeps_its_longest_gaps_of_each_hour():
    files = [busy(at, at, at + (5 if at % HOUR == 600 else 25)) for at in range(0, DAY_S, 30)]
    found = gaps(files)
    assert len(found) == 24 * GAPS_AN_HOUR
    assert {(hour * HOUR + 605, hour * HOUR + 630, 1, 1) for hour in range(24)} <= set(found)


@pytest.mark.parametrize(
    ("hours", "lost"),
    [
        pytest.param([(0, 4), (4, 8), (20, 24)], (8, 20), id="one run's last files and the next one's first"),
        pytest.param([(22, 24), (0, 10), (11, 12), (12, 22)], (10, 11), id="a clock that is set back"),
        pytest.param([(0, 1), (2, 3), (2, 3), (3, 24)], (1, 2), id="a restart in an hour that repeats"),
        pytest.param([(0, 23)], (23, 24), id="a sign-off over a writer's buffer"),
    ],
)
def test_losses_that_the_names_of_files_hide(hours, lost):
    files = [busy(n, first * HOUR, end * HOUR) for n, (first, end) in enumerate(hours)]
    assert gaps(files) == [(lost[0] * HOUR, lost[1] * HOUR, 1, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K1044: a quiet link leaves the same files")
def test_a_lost_file_is_a_gap_though_a_few_of_its_packets_are_in_another():
    extract = of_seconds("extract", [*range(8 * HOUR, 16 * HOUR, 1200), 16 * HOUR - 1])
    assert gaps([busy("night", 0, 8 * HOUR), extract, busy("evening", 16 * HOUR, DAY_S)])
