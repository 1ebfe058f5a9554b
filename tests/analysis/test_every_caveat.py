"""Every kind of caveat reaches the reader through every interface, and only for what was selected."""

import json
import warnings
from contextlib import closing
from functools import partial
from typing import get_args

import pyarrow.parquet
import pytest
from msgspec.structs import replace

import hypersum
from hypersum.analysis.export.notes import read_notes
from hypersum.analysis.hunt.alerts import in_words
from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.reader import view as views
from hypersum.analysis.reader.caveats import Caveat, Kind
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.console.panels import with_caveats
from hypersum.console.pins import Pins
from hypersum.periods import DAY_S, start_s
from hypersum.plan.manifest import Crowd, Drop, Gap
from hypersum.store.folder import Folder
from tests.analysis.stores import pcap
from tests.support.analysis.commands import run
from tests.support.exports.readers import GRB

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

EARLIER, EVE, DAY, ABSENT = "2026-03-01", "2026-03-02", "2026-03-03", "2026-03-04"
KINDS = set(get_args(Kind))
DOUBTS = KINDS - {"so_far", "older_rule"}
COMMANDS = (
    *(f"{name} {DAY}" for name in ("manifest", "verify", "query", "top", "stats", "taps", "minutes", "hunt")),
    *(f"stats {DAY} {options}" for options in ("--each hour", "--window 1024", "--bytes", "--tap east")),
    f"host 192.0.2.1 {DAY}",
    f"seen {DAY} --either 192.0.2.1",
    f"drill {DAY} --by tap",
    f"diff {DAY} --against {EVE}",
    f"diff {EVE} --against {DAY}",
    f"top {EVE}..{DAY}",
)


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """Two taps have whole days, and the last has a scan."""
    root = tmp_path_factory.mktemp("caveats")
    for number, tap in enumerate(("east", "west")):
        (root / tap).mkdir()
        for day in EARLIER, EVE, DAY:
            packets = [(start_s(day) + s, f"10.0.0.{number}", "192.0.2.1", 1) for s in range(0, DAY_S, 30)]
            if (day, tap) == (DAY, "east"):
                packets += (
                    (start_s(day) + n, "198.51.100.7", f"10.1.{n >> 8}.{n & 255}", 1) for n in range(9000)
                )
            (root / tap / f"{day}.pcap").write_bytes(pcap(sorted(packets)))
    build([root / "east", root / "west"], root / "store", jobs=1)
    return root / "store"


@pytest.fixture
def doubt(monkeypatch):
    """`doubt(day)` gives that day one caveat of each kind, in the one place that they come from."""

    def of(day, _source, _selection, manifests, _serves):
        return [Caveat(day, kind, f"<{kind}>") for kind in sorted(KINDS) if day in manifests]

    return lambda day: monkeypatch.setattr(views, "caveats", partial(of, day))


def kinds_in(told):
    return {kind for kind in KINDS if f"<{kind}>" in str(told)}


def followed(store, tmp_path, monkeypatch, options=""):
    """Return the result of one turn of `hunt --follow`."""

    def once(follower):
        with closing(follower):
            monkeypatch.setattr("hypersum.analysis.hunt.follow.PATIENCE_S", 600)
            follower.turn()

    monkeypatch.setattr(Follower, "run", once)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    return run(store, f"hunt {DAY} --follow --state {tmp_path / 'state'} {options}")


@pytest.mark.parametrize("line", COMMANDS)
def test_a_command_tells_all_on_standard_error_and_the_doubts_in_its_json(store, doubt, line):
    doubt(DAY)
    done = run(store, f"{line} --json")
    assert (done.exit_code, kinds_in(done.stderr), kinds_in(done.stdout)) == (0, KINDS, DOUBTS)


@pytest.mark.parametrize("ending", ["csv", "d4m", "mtx", GRB, "parquet", "pcap", "pcapng"])
def test_a_file_has_all(store, doubt, tmp_path, ending):
    doubt(DAY)
    out, is_packets = tmp_path / f"day.{ending}", "pcap" in ending
    assert not run(store, f"{'packets' if is_packets else 'export'} {DAY} --out {out}").exit_code
    assert kinds_in(read_notes(out) if is_packets else hypersum.read(out).caveats) == KINDS


def test_python_warns_and_each_result_has_all(store, doubt):
    doubt(DAY)
    with warnings.catch_warnings(record=True, action="always") as told:
        eve, day = map(hypersum.open(store).day, (EVE, DAY))
    assert kinds_in([str(one.message) for one in told]) == DOUBTS - {"offloading"}
    results = day, day.hour(0), day.tap("east"), day.bytes, day.T, day + eve, day - eve, day.sum(axis=1)
    results += day.series(), day.seen("192.0.2.1"), day.drill("tap"), day.minutes(), day.hunt(), day.table()
    assert [kinds_in(result.caveats) for result in results] == [KINDS] * len(results)


def test_whatever_a_vector_selects_has_the_vector_s(store, doubt):
    doubt(DAY)
    earlier, eve, day = map(hypersum.open(store).day, (EARLIER, EVE, DAY))
    one, two = earlier[vector := day.sum(axis=1), :], eve[vector, :]
    results = one, one + two, one - two, sum([one, two]), eve.seen(vector), eve.hunt(watch=vector)
    assert [kinds_in(result.caveats) for result in results] == [KINDS] * len(results)


def test_the_console_s_page_has_all_and_its_answers_the_doubts(store, doubt):
    doubt(DAY)
    view = views.View.open(open_source(store), Selection((DAY,)))
    assert kinds_in(Pins().pin(view, {})["caveats"]) == KINDS - {"so_far"}  # That has a badge.
    assert kinds_in(with_caveats({"packets": 1}, [view])) == DOUBTS


@pytest.mark.parametrize(("day", "kinds"), [(DAY, DOUBTS), (EVE, DOUBTS - {"unfinished"})])
def test_a_hunt_has_the_doubts_of_its_day_and_of_its_baseline(
    store, doubt, tmp_path, monkeypatch, day, kinds
):
    doubt(day)
    done = followed(store, tmp_path, monkeypatch)
    alerts = list(map(json.loads, done.stdout.splitlines()))
    told = [
        done.stderr,
        run(store, f"hunt {DAY} --json").stdout,
        hypersum.open(store).day(DAY).hunt().caveats,
    ]
    assert alerts and all(kinds_in(one) >= kinds for one in (*told, *alerts, *map(in_words, alerts)))


OF_WEST = {
    "gaps": {"gaps": {"west": (Gap(3600, 7200, 1, 1),)}},
    "stopped": {"silent_taps": ("west",)},
    "unsigned": {"unsigned_taps": ("west",)},
    "writers": {"declared": {"west": 4}, "writers": {"west": 4}},
    "overlap": {"crowds": {"west": (Crowd(3600, 7200, 2),)}},
    "drops": {"drops": {"west": (Drop(3600, 7200, 50),)}},
    "offloading": {"merged": {"west": {1: 50}}},
}


@pytest.mark.parametrize("name", OF_WEST)
@pytest.mark.parametrize(("options", "is_told"), [("", True), ("--tap west", True), ("--tap east", False)])
def test_a_tap_s_caveat_is_told_only_to_its_readers(store, tmp_path, monkeypatch, name, options, is_told):
    def manifest(self, day, real=Folder.manifest, **given):
        found = real(self, day, **given)
        taps = {tap: seen for tap, seen in found.taps.items() if (name, tap) != ("stopped", "west")}
        return replace(found, taps=taps, **OF_WEST[name]) if day == DAY else found

    monkeypatch.setattr(Folder, "manifest", manifest)
    kind = "gaps" if name == "stopped" else name
    for command in "manifest", "taps":
        found = json.loads(run(store, f"{command} {DAY} {options} --json").stdout)
        told = (found[0] if command == "taps" else found).get("caveats", [])
        assert [(one["kind"], one["taps"]) for one in told] == [(kind, ["west"])] * is_told
    assert ("west" in [row["tap"] for row in found]) == is_told
    notes = followed(store, tmp_path, monkeypatch, options).stderr.splitlines()
    assert [line for line in notes if "west" in line and "so far" not in line] == [
        one["text"] for one in told
    ]


@pytest.mark.parametrize("command", ["manifest", "verify"])
def test_a_line_of_one_day_names_the_days_that_were_skipped(store, command):
    (caveat,) = json.loads(run(store, f"{command} {DAY}..{ABSENT} --skip-missing --json").stdout)["caveats"]
    assert (caveat["day"], caveat["kind"]) == (ABSENT, "missing")


def test_parquet_has_the_gaps_of_both_parts_of_a_day(store, tmp_path, monkeypatch):
    gaps, real = {"west": (Gap(100, 200, 1, 1), Gap(7300, 7400, 1, 1))}, Folder.manifest
    monkeypatch.setattr(Folder, "manifest", lambda *given, **more: replace(real(*given, **more), gaps=gaps))
    run(store, f"export {DAY} --hour 2 --new-since 2h --out {(out := tmp_path / 'new.parquet')}")
    told = json.loads(pyarrow.parquet.read_schema(out).metadata[b"hypersum.gaps"])
    assert told == {DAY: {"west": [[100, 200], [7300, 7400]]}}
