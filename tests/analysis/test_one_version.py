"""A question looks each day up once, and every side of it comes with its own caveats."""

import json
import warnings
from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import hypersum
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.kept.captures import Kept
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import start_s
from hypersum.store.folder import Folder
from tests.analysis.silences import silent_links  # noqa: F401
from tests.analysis.stores import pcap, publish, write_captures
from tests.support.analysis.commands import read, run

FIRST, BEFORE, DAY = "2026-03-01", "2026-03-02", "2026-03-03"
STEADY, LATE = ("10.0.0.1", "10.9.9.9"), ("10.0.0.2", "10.9.9.9")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """In DAY's version 1, LATE is only in hour 14. Version 2 has it in hour 13 too, from another tap."""
    folder = tmp_path_factory.mktemp("days")
    traffic = {(day, hour): {STEADY: 360} for day in (FIRST, BEFORE, DAY) for hour in (13, 14)}
    traffic[DAY, 14] |= {LATE: 5}
    for first in write_captures(folder / "captures", traffic).glob("*/*-13.pcap"):  # One file, and no gap.
        second = first.with_name(first.name.replace("-13.", "-14."))
        first.write_bytes(first.read_bytes() + second.read_bytes()[len(pcap([])) :])
        second.unlink()
    build([folder / "captures"], store := folder / "store", jobs=1)
    build([write_captures(folder / "late", {(DAY, 13): {LATE: 7}}, "west")], store, jobs=1)
    return store


@pytest.fixture
def filling(monkeypatch):
    """Return a function that makes a day unpublished, with a snapshot from so many minutes into it."""
    days, stored = {}, Folder.manifest

    def manifest(self, day, *, version=None, so_far=False):
        found = stored(self, day, version=version, so_far=so_far)
        if day in days and not so_far:
            raise NotFound(f"{day} is not published")
        return replace(found, version=0, created_s=start_s(day) + 60 * days[day]) if day in days else found

    monkeypatch.setattr(Folder, "manifest", manifest)
    return days.__setitem__


def links(store, line):
    return [(row["src"], row["dst"]) for row in read(store, line)]


@pytest.mark.parametrize(
    "line",
    [
        f"query {DAY} --hour 14 --new-since 6h",
        f"query {DAY}T14 --new-since 30h --tap tap",
        f"query {DAY}T14 --new-since 6h --bytes",
        f"diff {DAY}T14 --against {DAY}T13 --new",
        f"diff {DAY}T14 --against 30h --new --tap tap",
    ],
)
def test_the_earlier_hours_of_an_older_version_are_its_own(store, line):
    assert links(store, f"{line} --version 1") == [LATE]


def test_a_day_judges_its_new_links_by_its_own_version(store):
    old, new = (hypersum.open(store).day(DAY, version=version).hour(14) for version in (1, 2))
    assert [day.new("6h").sum() for day in (old, old.tap("tap"), old.bytes)] == [5, 5, 5 * 34]
    assert [day.new("6h").sum() for day in (new, new.tap("tap"), new.bytes)] == [0, 0, 0]


def test_a_wait_for_bytes_moves_the_earlier_hours_along(store, monkeypatch):
    source = open_source(store)
    old, new = (source.manifest(DAY, version=version) for version in (1, 2))
    answers = iter([replace(old, table=replace(old.table, cutoff=0))])
    monkeypatch.setattr(source, "manifest", lambda *_, **__: next(answers, old))
    monkeypatch.setattr(source, "next_measured", lambda _: new)
    view = View.open(source, Selection.parse(f"{DAY}T14", new_since="6h"))
    assert (view.totals().packets, view.completed(may_move=True).totals().packets) == (5, 0)


def test_a_hunt_looks_each_day_up_once(store, monkeypatch):
    source, asked = open_source(store), Counter()
    find = source.manifest
    monkeypatch.setattr(source, "manifest", lambda day, **how: asked.update([day]) or find(day, **how))
    hunt(View.open(source, Selection((BEFORE, DAY))))
    assert asked == {FIRST: 1, BEFORE: 1, DAY: 1}


@pytest.mark.parametrize(
    ("minutes", "sides", "against", "told"),
    [
        (18 * 60, f"{DAY} --against {BEFORE}", 540, "the 24 hours of 2026-03-02 to the 18 selected"),
        (14 * 60 + 30, f"{DAY} --hour 14 --against-hour 13", 180, "to the 30 min selected"),
        (14 * 60 + 58, f"{DAY} --hour 14 --against-hour 13", 348, "to the 58 min selected"),
        (14 * 60 + 0.5, f"{DAY} --hour 14 --against-hour 13", 3, "to the 30 s selected"),
        (15 * 60, f"{DAY}T14 --against 24h", 30, "to the 1 selected"),
    ],
)
@pytest.mark.usefixtures("silent_links")
def test_a_filling_day_is_set_against_as_much_time_and_says_so(store, filling, minutes, sides, against, told):
    filling(DAY, minutes)
    done = run(store, f"diff {sides} --so-far --json")
    steady = json.loads(done.stdout)[0]
    assert steady["against"] == against and told in done.stderr
    assert [(one["kind"], told in one["text"]) for one in steady["caveats"]] == [("scaled", True)]


@pytest.mark.usefixtures("silent_links")
def test_two_versions_of_the_same_hours_are_never_scaled(store, monkeypatch):
    def manifest(self, day, stored=Folder.manifest, **how):
        found = stored(self, day, **how)
        return replace(found, created_s=start_s(day) + 3600 * (14 + found.version))

    monkeypatch.setattr(Folder, "manifest", manifest)
    (late,) = read(store, f"diff {DAY} --so-far --against-version 1")
    told = sorted((one["kind"], one["text"].split(" UTC")[0][-5:]) for one in late["caveats"])
    assert (late["packets"], late["against"], told) == (12, 5, [("early", "15:00"), ("early", "16:00")])
    assert links(store, f"diff {DAY} --version 1 --against {DAY}") == [LATE]


def test_a_snapshot_is_not_compared_with_itself(store):
    with pytest.raises(HypersumError, match="--against-version"):
        run(store, f"diff {DAY} --so-far --against {DAY}")


@pytest.mark.parametrize("other", [f"--against {BEFORE}", "--against-version 1"])
def test_a_tap_that_the_other_side_lacks_is_named(store, other):
    rows = read(store, f"diff {DAY} --tap west {other}")
    own = read(store, f"query {DAY} --tap west")
    assert [(row["src"], row["change"]) for row in rows] == [(row["src"], row["packets"]) for row in own]
    assert [(one["kind"], one["taps"]) for one in rows[0]["caveats"]] == [("no_tap", ["west"])]


@pytest.mark.parametrize(
    "sides", [f"{DAY}T14 --against {FIRST}T00..{DAY}T13", f"{FIRST}T00..{DAY}T13 --against {DAY}T14"]
)
def test_so_is_one_that_only_some_days_of_a_side_lack(store, sides):
    (caveat,) = (
        one for one in read(store, f"diff {sides} --tap west")[0]["caveats"] if one["kind"] == "no_tap"
    )
    assert f"nothing from west on {FIRST}..{BEFORE}" in caveat["text"]


@pytest.mark.parametrize("line", [f"query {DAY} --new-since 1d", f"diff {DAY} --against 1d"])
@pytest.mark.usefixtures("silent_links")
def test_an_unfinished_day_that_an_answer_rests_on_is_named(store, filling, line):
    filling(BEFORE, 2000)
    done = run(store, f"{line} --so-far --json")
    (caveat,) = json.loads(done.stdout)[0]["caveats"]
    assert (caveat["day"], caveat["kind"]) == (BEFORE, "unfinished") and caveat["text"] in done.stderr


@pytest.mark.usefixtures("silent_links")
def test_python_warns_of_all_but_what_so_far_asks_for(store, filling):
    filling(BEFORE, 2000)
    filling(DAY, 900)
    with warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        hypersum.open(store).day(f"4d..{DAY}", so_far=True, skip_missing=True)
        hypersum.open(store).day(f"{DAY}T14", so_far=True).new("24h")
    assert [str(one.message)[:22] for one in told] == ["2026-02-28 is left out", f"{BEFORE} may be inco"]


def test_a_finding_of_a_superseded_version_names_it_in_its_command(tmp_path):
    scan = {("10.0.0.66", f"10.7.{n // 200}.{n % 200}"): 1 for n in range(600)}
    store = publish(
        tmp_path, {(DAY, hour): {STEADY: 700} | (scan if hour == 9 else {}) for hour in range(24)}
    )
    day = hypersum.open(store).day(DAY)
    build([write_captures(tmp_path / "late", {(DAY, 13): {LATE: 7}}, "west")], store, jobs=1)
    with pytest.warns(UserWarning, match="no earlier day"):
        found = day.hunt(home="10.0.0.0/8")
    assert ["--version 1" in one.command for one in found if one.kind == "scan"] == [True]


def test_verifying_a_tap_does_not_vouch_for_the_day(store):
    done = run(store, f"verify {DAY} --tap west")
    assert done.stdout == f"{DAY} version 2: the 7 packets of west match 1 receipt\n"
    assert "links were not read" in done.stderr


@pytest.mark.parametrize(
    ("line", "expired"),
    [
        ("drill DAY --by src,dst,service,tap,hour", 0),
        ("drill DAY --by src,service --tap west", 0),
        ("drill DAY --by src --sort opens", 0),
        ("drill DAY --by src --sort accepts", 0),
        ("drill DAY --by src --count bytes", 0),
        ("drill DAY --by src,tap", 2),
        ("query DAY --tap tap --tap west", 2),
        ("stats DAY --tap west", 2),
        (f"diff {BEFORE} --against DAY --tap tap", 2),
        (f"diff {BEFORE} --against DAY --count bytes", 0),
        ("query DAY --by-tap", 0),
        ("top DAY --by src-bytes", 0),
        ("host 10.9.9.9 DAY --bytes", 0),
        ("minutes DAY", 0),
        ("rates DAY --each hour", 0),
    ],
)
def test_a_command_that_needs_the_table_reads_the_later_version_with_one(store, monkeypatch, line, expired):
    """Version 1 is replaced before it has a table. Without their captures, more questions need one."""

    def answer(first):
        monkeypatch.setattr(
            Folder, "manifest", lambda own, day, **how: first if day == DAY else stored(own, day, **how)
        )
        return read(store, line.replace("DAY", DAY))

    source, stored = open_source(store), Folder.manifest
    old, new = (replace(source.manifest(DAY, version=version), expired=expired) for version in (1, 2))
    monkeypatch.setattr(Folder, "next_measured", lambda *_: new)
    if expired:
        monkeypatch.setattr(Kept, "plan", Mock(side_effect=NotFound("the captures are no longer kept")))
    assert answer(replace(old, table=replace(old.table, cutoff=0))) == answer(new) != []
