"""A tap that has died is as quiet in a hunt of that tap as in one of all."""

import random
from contextlib import closing
from statistics import median

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.analysis.hunt.episodes import episodes
from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.taps import quiet_taps
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import NotFound
from hypersum.periods import HOURS, start_s
from hypersum.plan.manifest import TapHours
from hypersum.store.folder import Folder
from tests.analysis.oracle import DAYS
from tests.analysis.stores import Memory, ipv4_cells, write_captures
from tests.support.analysis.commands import DAY, read, run


@pytest.mark.parametrize(
    ("lived", "now_h", "quiet", "signed"),
    [(0, 24, range(24), ("east",)), (0, 24, range(24), ()), (3, 11, range(3, 10), ("east",))],
)
def test_a_hunt_of_one_tap_finds_that_it_is_dead(tmp_path, monkeypatch, lived, now_h, quiet, signed):
    for tap, hours in ("east", lived), ("west", now_h):
        periods = [*((DAYS[0], hour) for hour in range(24)), *((DAY, hour) for hour in range(hours))]
        cells = {(f"10.0.{ord(tap[0])}.{n}", "10.1.0.1"): 20 for n in range(50)}
        write_captures(tmp_path / "in", dict.fromkeys(periods, cells), tap)
    build([tmp_path / "in"], store := tmp_path / "store", jobs=2)

    def manifest(self, day, real=Folder.manifest, **options):
        made_s = start_s(day) + 3600 * (now_h if day == DAY else 24)
        return replace(real(self, day, **options), created_s=made_s, signed_off=signed)

    monkeypatch.setattr(Folder, "manifest", manifest)
    for options, expected in ("", [list(quiet)]), ("--tap east", [list(quiet)]), ("--tap west", []):
        found = read(store, f"hunt {DAY} {options}")
        assert [each["hours"] for each in found if each["kind"] == "quiet-tap"] == expected
    with pytest.raises(NotFound, match="no tap 'eats'"):
        run(store, f"hunt {DAY} --tap eats")

    found = []
    follower = Follower(
        open_source(store),
        Selection((DAY,), taps=("east",)),
        lambda view, _: msgspec.to_builtins(hunt(view)),
        tmp_path / "state",
        webhook=None,
        on_finding=found.append,
        on_note=print,
    )
    with closing(follower):
        follower.turn()
    assert [each["address"] for each in found if each["kind"] == "quiet-tap"] == ["east"]


@pytest.mark.parametrize("packets", [1000, 2])
def test_a_dead_tap_is_reported_until_the_baseline_has_no_day_of_it(tmp_path, packets):
    days = [f"2020-03-0{n}" for n in range(1, 5)]
    for tap, lived, count in ("east", days[:1], packets), ("west", days, 1000):
        periods = [(day, hour) for day in lived for hour in range(24)]
        cells = {(f"10.0.{ord(tap[0])}.1", "10.1.0.1"): count}
        write_captures(tmp_path / "in", dict.fromkeys(periods, cells), tap)
    build([tmp_path / "in"], store := tmp_path / "store", jobs=2)

    def quiet(day, options=""):
        found = read(store, f"hunt {day} --baseline 2d {options}")
        return [(each["address"], each["recurring"]) for each in found if each["kind"] == "quiet-tap"]

    for options in "", "--tap east":
        assert [quiet(day, options) for day in days[1:3]] == [[("east", False)], [("east", True)]]
    assert quiet(days[3]) == []


SHORT, FULL = dict.fromkeys(range(9, 14), 200), dict.fromkeys(range(24), 200)
SMALL, STRAYS = dict.fromkeys(range(8, 18), 50), dict.fromkeys(HOURS, 2)
SUNDAY, STEADY = dict.fromkeys(HOURS, 20), dict.fromkeys(HOURS, 50)
BACKUP, WORK = STEADY | {2: 20_000}, range(8, 18)
GROWN = dict.fromkeys(range(20), 2000)


def office(night, down=()):
    hours = dict.fromkeys(HOURS, night) | dict.fromkeys(range(8, 18), 2000)
    return {hour: count for hour, count in hours.items() if count and hour not in down}


def beside_a_busy_tap(*days):
    return [{"east": east, "west": dict.fromkeys(HOURS, 2000)} for east in days]


@pytest.mark.parametrize(
    ("days", "quiet"),
    [
        ([{"east": SHORT | {23: 1}, "west": SHORT}], {}),
        ([{"east": SHORT | {0: 1, 14: 2}}], {}),
        ([{"east": SHORT | dict.fromkeys(range(14, 18), 1)}], {"east": range(14, 18)}),
        ([{"east": {0: 200, 1: 200, 7: 1, 9: 1, 12: 1}, "west": FULL}], {"east": range(2, 24)}),
        ([{"east": SHORT}, {"east": SHORT}], {}),
        ([{"east": SHORT}, {"east": dict.fromkeys(range(9, 12), 200)}], {"east": range(12, 14)}),
        ([{"east": office(2)}, {"east": office(2, range(11, 16))}], {"east": range(11, 16)}),
        ([{"east": office(2)}], {}),
        ([{"east": SMALL | {12: 20_000}}], {}),
        ([{"east": SMALL | {12: 20_000}, "west": FULL}], {}),
        ([{"east": office(0), "west": FULL}] * 3, {}),
        (beside_a_busy_tap(BACKUP, STRAYS, STRAYS, BACKUP, STEADY), {"east": [2]}),
        ([{"east": east, "west": FULL} for east in (office(2), STRAYS, STRAYS)], {"east": range(8, 18)}),
        ([{"east": east, "west": FULL} for east in (STRAYS | {0: 200, 1: 200}, STRAYS)], {"east": range(2)}),
        (beside_a_busy_tap(office(20), office(20), SUNDAY, office(20, WORK)), {"east": WORK}),
        (beside_a_busy_tap(office(20), BACKUP, BACKUP, office(20, WORK)), {"east": [2, *WORK]}),
        ([{"east": east} for east in (office(20), SUNDAY, office(20, WORK))], {"east": WORK}),
        (beside_a_busy_tap(office(20), SUNDAY, office(20), office(20)), {}),
        (beside_a_busy_tap(BACKUP, STEADY, BACKUP, BACKUP), {}),
        (beside_a_busy_tap(BACKUP, STEADY), {}),
        (beside_a_busy_tap(office(20), office(20) | {2: 20_000}, office(20)), {}),
        (beside_a_busy_tap(STEADY, STEADY, dict.fromkeys(range(15), 2000)), {"east": range(15, 24)}),
        (beside_a_busy_tap(BACKUP, BACKUP, GROWN | {2: 20_000}), {"east": range(20, 24)}),
        (beside_a_busy_tap(office(20), office(20), GROWN), {"east": range(20, 24)}),
        *((beside_a_busy_tap(office(n), office(n), office(n) | GROWN), {}) for n in (0, 20)),
        (beside_a_busy_tap(office(2), office(2), GROWN), {}),
        (beside_a_busy_tap(office(20), office(20), office(0) | {18: 2000}), {}),
        (beside_a_busy_tap(*[SUNDAY | GROWN] * 2, dict.fromkeys(range(23), 2000)), {}),
        (beside_a_busy_tap(office(20), office(20), office(20, range(20, 24)) | {2: 20_000}), {}),
        (
            [{"east": office(40), "west": FULL}, {"east": dict.fromkeys(HOURS, 40), "west": {0: 200}}],
            {"west": range(1, 24)},
        ),
    ],
)
def test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap(tmp_path, days, quiet):
    names = [f"2020-03-0{n + 1}" for n in range(len(days))]
    for day, taps in zip(names, days, strict=True):
        for tap, hours in taps.items():
            traffic = {(day, hour): {(f"10.0.{ord(tap[0])}.1", "10.1.0.1"): n} for hour, n in hours.items()}
            write_captures(tmp_path / "in", traffic, tap)
    build([tmp_path / "in"], store := tmp_path / "store", jobs=1)
    found = [each for each in read(store, f"hunt {names[-1]}") if each["kind"] == "quiet-tap"]
    expected = [(tap, [*hours]) for tap, own in quiet.items() for hours in episodes(own)]
    assert sorted((each["address"], each["hours"]) for each in found) == sorted(expected)


@pytest.mark.parametrize("seed", range(10))
def test_exactly_a_tap_s_lost_hours_are_quiet_among_strays_and_floods(seed):
    draw = random.Random(seed)
    for _ in range(40):
        days = [f"2020-03-0{n + 1}" for n in range(draw.choice([1, 2, 3, 4]))]
        taps, lost = {}, {}
        for tap in "abcd"[: draw.randint(1, 4)]:
            rate = draw.choice([5, 50, 500, 2000, 10**5])
            # It takes earlier days to tell one tap's night from a fault: two, if the night is silent.
            has_night = rate < 100 or len(days) > 1
            work = (
                range(draw.randint(5, 9), draw.randint(18, 20))
                if has_night and draw.random() < 0.6
                else HOURS
            )
            night = draw.choice([3, 3, 60 if rate > 100 else 3, 0 if len(days) > 2 or rate < 100 else 3])
            taps[tap] = [
                [round(rate * draw.uniform(0.8, 1.2)) if h in work else draw.randint(0, night) for h in HOURS]
                for _ in days
            ]
            start, today = draw.randint(work[0] + 8, work[-1]), taps[tap][-1]
            if (event := draw.choice(["none", "flood", "fault"])) == "flood":
                for hour in range(start - 4, start - draw.randint(1, 3)):
                    today[hour] = 20_000 + 50 * rate
            elif event == "fault" and rate > 100:
                start = draw.randint(0, start) if len(days) > 1 else min(start, 19)
                down, strays = range(start, min(start + draw.randint(1, 24), 23)), draw.choice([0, 3])
                for hour in down:
                    today[hour] = draw.randint(0, strays)
                lost[tap] = [hour for hour in down if hour in work] if any(today) else list(HOURS)
        assert quiet_hours(days, taps) == {t: h for t, h in lost.items() if h}, taps


@pytest.mark.parametrize("seed", range(10))
def test_exactly_a_tap_s_lost_hours_are_quiet_after_weekends_and_backups(seed):
    draw = random.Random(seed)
    for _ in range(20):
        days = [f"2020-03-0{n + 1}" for n in range(draw.randint(4, 8))]
        taps, lost = {}, {}
        for tap in "abcd"[: draw.randint(1, 4)]:
            rate, night = draw.choice([50, 500, 2000, 10**5]), draw.choice([3, 20, 60])
            work = draw.choice([HOURS, range(8, 18), range(9, 14)])
            saturday, idle = draw.randrange(len(days) - 1), draw.choice([2, 20, 60, rate // 10, None])
            weekend = {saturday, saturday + 1} - {len(days) - 1} if idle else ()
            taps[tap] = own = [
                [
                    round(
                        draw.uniform(0.8, 1.2) * (night if h not in work else idle if at in weekend else rate)
                    )
                    for h in HOURS
                ]
                for at in range(len(days))
            ]
            backup = range(start := draw.randint(1, 4), start + draw.randint(1, 3))
            nights = draw.sample(range(len(days) - 1), draw.randrange(len(days)))
            # Days of nothing but strays say nothing against a habit.
            without = [day for at, day in enumerate(own[:-1]) if at not in nights]
            is_habit = len(nights) > sum(max(day) >= 100 or median(day) >= 10 for day in without)
            for at in nights + [-1] * (is_habit or draw.random() < 0.5):
                own[at][backup.start : backup.stop] = [20_000 + 50 * rate] * len(backup)
            if rate > 100 and draw.random() < 0.5:
                down = range(start := draw.randint(7, 20), min(start + draw.randint(1, 24), 24))
                own[-1][start : down.stop] = [draw.randint(0, 3) for _ in down]
                lost[tap] = [hour for hour in down if hour in work]
        assert quiet_hours(days, taps) == {t: h for t, h in lost.items() if h}, taps


def quiet_hours(days, taps):
    store = Memory()
    for at, day in enumerate(days):
        own = {tap: TapHours(tuple(counts[at]), 1) for tap, counts in taps.items()}
        # The cells are always the same, so that every earlier day is in the baseline.
        store.publish(day, {hour: [ipv4_cells([1], 2, 1000)] for hour in HOURS}, own)
    today, *earlier = (store.manifest(day) for day in reversed(days))
    return {each.address: each.hours for each in quiet_taps(today, earlier, None, (), len(HOURS))}


def hunt_of_offices(tmp_path, earlier, today):
    """Three days are alike. Each key is a tap, with a subnet of its own."""
    names = [f"2020-03-0{n + 1}" for n in range(4)]
    for day, taps in zip(names, [earlier] * 3 + [today], strict=True):
        for tap, hours in taps.items():
            link = f"10.0.{ord(tap[0])}.1", f"10.1.{ord(tap[0])}.1"
            write_captures(tmp_path / "in", {(day, hour): {link: n} for hour, n in hours.items()}, tap)
    build([tmp_path / "in"], store := tmp_path / "store", jobs=1)
    notes = []
    found = hunt(View.open(open_source(store), Selection((names[-1],))), on_lack=notes.append)
    return {(each.kind, each.address) for each in found}, "too little" in " ".join(notes)


@pytest.mark.parametrize(
    ("today", "finding"),
    [
        ({"east": office(50) | dict.fromkeys(range(18, 21), 2000)}, ("quiet-tap", "west")),
        ({"east": office(50) | dict.fromkeys(range(4), 40_000)}, ("quiet-tap", "west")),
        (
            {"east": office(50), "west": office(50), "new": dict.fromkeys(HOURS, 500)},
            ("beacon", "10.0.110.1"),
        ),
    ],
)
def test_long_nights_keep_like_days_in_the_baseline(tmp_path, today, finding):
    found, has_dropped = hunt_of_offices(tmp_path, {"east": office(50), "west": office(50)}, today)
    assert finding in found and not has_dropped


def test_a_weekend_is_no_baseline_for_a_short_working_day():
    """A sound Wednesday in a store that began on Saturday."""
    store, hosts = Memory(), 0x0A000100 + np.arange(100)
    for at, length in enumerate((0, 0, 13, 13, 11), 7):
        hours = {hour: [ipv4_cells(hosts, hosts, 100 if 8 <= hour < 8 + length else 3)] for hour in HOURS}
        store.publish(day := f"2020-03-{at:02}", hours)
    assert [each for each in hunt(View.open(store, Selection((day,)))) if each.kind == "change"] == []


def test_days_of_strays_are_no_baseline_though_their_nights_are_like_the_day_s(tmp_path):
    assert hunt_of_offices(tmp_path, {"east": STRAYS}, {"east": office(2) | GROWN})[1]
