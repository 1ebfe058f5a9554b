"""A tap that has died is as quiet in a hunt of that tap as in one of all."""

from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from hypersum.build import build
from hypersum.errors import NotFound
from hypersum.periods import start_s
from hypersum.store.folder import Folder
from tests.analysis.stores import write_captures
from tests.analysis.test_commands import DAY, DAYS, read, run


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
        lambda view: msgspec.to_builtins(hunt(view)),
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


@pytest.mark.parametrize(
    ("days", "quiet"),
    [
        ([{"east": SHORT | {23: 1}, "west": SHORT}], {}),
        ([{"east": SHORT | {0: 1, 14: 2}}], {}),
        ([{"east": SHORT | dict.fromkeys(range(14, 18), 1)}], {"east": range(14, 18)}),
        ([{"east": {0: 200, 1: 200, 7: 1, 9: 1, 12: 1}, "west": FULL}], {"east": range(2, 24)}),
        ([{"east": SHORT}, {"east": SHORT}], {}),
        ([{"east": SHORT}, {"east": dict.fromkeys(range(9, 12), 200)}], {"east": range(12, 14)}),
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
    assert {each["address"]: each["hours"] for each in found} == {tap: [*own] for tap, own in quiet.items()}
