"""What a time means beside a range of hours, or beside days that are skipped."""

import subprocess
import sys

import pytest

import hypersum
from hypersum.errors import HypersumError, NotFound
from tests.analysis.stores import publish
from tests.console.browsing import console
from tests.support.analysis.commands import read, run

FIRST, SECOND, MISSING, FOURTH = (f"2026-03-0{n}" for n in range(1, 5))
STEADY, NIGHTLY, NEW = ((f"10.0.0.{n}", "10.9.9.9") for n in range(1, 4))


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    traffic = {
        (FIRST, 23): {STEADY: 5},
        (SECOND, 0): {STEADY: 5, NIGHTLY: 1},
        (SECOND, 1): {STEADY: 5, NIGHTLY: 1, NEW: 2},
        (FOURTH, 1): {STEADY: 5, NEW: 2},
    }
    return publish(tmp_path_factory.mktemp("days"), traffic)


def links(rows):
    return [(row["src"], row["dst"]) for row in rows]


def test_against_hour_is_an_hour_of_the_same_day_however_that_is_written(store):
    assert links(read(store, f"diff {SECOND}T01 --against-hour 0 --new")) == [NEW]


@pytest.mark.parametrize("line", [f"diff {SECOND} --hour 1 --against 1h --new", f"top {SECOND}T01 --hour 0"])
def test_a_range_with_none_of_the_selected_hours_is_refused(store, line):
    with pytest.raises(HypersumError, match="has no hour"):
        run(store, line)


def test_new_since_ends_before_the_first_selected_hour(store):
    assert links(read(store, f"query {FIRST}T22..{SECOND}T05 --hour 1 --new-since 2h")) == [NEW]


@pytest.mark.parametrize("since", ["1d", "3d", "3d --skip-missing"])
def test_new_since_says_that_it_is_the_earlier_days_that_are_missing(store, since):
    with pytest.raises(NotFound, match=r"which links are new .*earlier days.*2026-02-28"):
        run(store, f"top {FIRST} --new-since {since}")


@pytest.mark.filterwarnings("ignore:2026-03")
def test_a_skipped_day_does_not_move_the_days_before(store):
    days = f"{MISSING}..{FOURTH}"
    assert links(read(store, f"diff {days} --skip-missing --against 1d --gone")) == [NIGHTLY]
    assert hypersum.open(store).day(days, skip_missing=True).new("1d").nnz == 0


@pytest.mark.filterwarnings("ignore:2026-03")
def test_a_skipped_day_does_not_move_from_and_to(tmp_path):
    command("generate", tmp_path / "taps", "--packets", "2000", "--taps", "1", "--day", SECOND, "--jobs", "1")
    command("build", tmp_path / "taps", "--out", built := tmp_path / "store", "--jobs", "1")
    days = f"{FIRST}..{MISSING}"
    (row,) = read(built, f"drill {days} --skip-missing --from 10:00 --to 11:00 --by tap")
    day = hypersum.open(built).day(days, skip_missing=True)
    assert row["packets"] == day.drill("tap", start="10:00", end="11:00")[0]["packets"] == 2000


def command(*words):
    subprocess.run([sys.executable, "-m", "hypersum", *words], check=True)


def test_the_console_compares_as_diff_does_and_refuses_a_mistyped_word(store):
    with console(store) as running:
        status, found = running.get("changes", day=SECOND, against_day="1d", only="new")
        assert (status, links(found.get("entries", ()))) == (200, [NIGHTLY, NEW])
        status, found = running.get("changes", day=SECOND, against_day=f"{FIRST}..{SECOND}", only="new")
        assert status == 400 and "both sides have" in found["error"]
        assert running.get("changes", day=SECOND, against_day=FIRST, only="New")[1]["field"] == "only"
        assert running.get("drill", day=SECOND, sort="byte")[1]["field"] == "sort"
        assert running.get("pin", day=f"{SECOND}T01", hour="0")[1]["field"] == "hour"
