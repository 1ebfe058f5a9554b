"""`diff` sets like against like: its sides share no hour, and are scaled to one length."""

import pytest
from msgspec.structs import replace

from hypersum.analysis.query.diff import largest_changes, open_against, scaling_note
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from tests.analysis.stores import publish
from tests.support.analysis.commands import read, run

DAYS = [f"2026-03-{n:02}" for n in range(1, 9)]
STEADY, NEW, RARE, GROWN = ((f"10.0.0.{n}", "10.9.9.9") for n in range(1, 5))


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    traffic = {(day, hour): {STEADY: 5, GROWN: 2} for day in DAYS for hour in (1, 2)}
    traffic[DAYS[2], 3], traffic[DAYS[-1], 3] = {RARE: 1}, {NEW: 3, GROWN: 2}
    return publish(tmp_path_factory.mktemp("week"), traffic)


def changes(store, line):
    return {(c["src"], c["dst"]): (c["packets"], c["against"]) for c in read(store, f"diff {line}")}


def test_a_number_of_days_ends_before_the_selected_ones(store):
    assert changes(store, f"{DAYS[-1]} --against 7d --new") == {NEW: (3, 0)}
    assert changes(store, f"{DAYS[2]}..{DAYS[3]} --against 2d") == {RARE: (1, 0)}


@pytest.mark.parametrize("top", ["", "-n 9"])
def test_a_day_is_set_against_the_daily_mean(store, top):
    line = f"{DAYS[-1]} --against {DAYS[0]}..{DAYS[-2]} {top}"
    assert changes(store, line) == {NEW: (3, 0), RARE: (0, 1), GROWN: (6, 4)}
    assert "scaled from the 168 hours" in run(store, f"diff {line}").stderr


def test_a_day_that_has_not_ended_is_set_against_as_much_time(store):
    view = View.open(open_source(store), Selection(days=(DAYS[-1],)))
    against = open_against(view, "7d", None, None, lambda opened: opened)
    view.manifests[DAYS[-1]] = replace(view.manifests[DAYS[-1]], created_s=start_s(DAYS[-1]) + 12 * 3600)
    found, _ = largest_changes(view, against, 9)
    assert {(c.src, c.dst): c.against for c in found} == {STEADY: 5, GROWN: 2, NEW: 0, RARE: 1}
    assert scaling_note(view, against).endswith("to the 12 selected")


def test_a_longer_selection_and_hours_are_scaled_too(store):
    assert changes(store, f"{DAYS[-2]}..{DAYS[-1]} --against {DAYS[0]}") == {NEW: (3, 0), GROWN: (10, 8)}
    assert changes(store, f"{DAYS[-1]} --hour 3 --against-hour 1-2") == {STEADY: (0, 5), NEW: (3, 0)}


@pytest.mark.parametrize(
    "options",
    [
        f"--against 7d..{DAYS[-1]}",
        f"--against 7d..{DAYS[-1]} --so-far",
        f"--against {DAYS[-1]}",
        "--hour 3 --against-hour 1-3",
    ],
)
def test_sides_that_share_an_hour_are_refused(store, options):
    with pytest.raises(HypersumError, match=f"both sides have hours .* of {DAYS[-1]}"):
        run(store, f"diff {DAYS[-1]} --new {options}")
