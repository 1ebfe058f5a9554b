"""P1 to P5 under seeded faults. Each case is a process of its own."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROUNDS, NODES = 250, 20  # Seeds in a case.


def run(*arguments, **variables):
    command = [sys.executable, "-m", "tests.simulation", *map(str, arguments)]
    done = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=os.environ | variables,
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.stdout.endswith("}\n"), done.stdout + done.stderr
    *broken, summary = done.stdout.splitlines()
    return "\n".join(broken), json.loads(summary)


@pytest.mark.parametrize("first", range(0, 2000, ROUNDS))
def test_rounds_keep_the_promises(first):
    broken, summary = run("rounds", first, first + ROUNDS)
    assert not broken
    met = {"publications", "second attempts", "reads of lost partials", "rounds of several bands"}
    assert (
        met | {"trees of three or more levels", "writer pause", "tiles with additions"}
        <= summary["tally"].keys()
    )


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 200, NODES))
def test_whole_nodes_keep_the_promises(first):
    broken, summary = run("nodes", first, first + NODES)
    assert not broken
    met = {"publications", "snapshots", "deletions", "crash", "pause", "cut_off", "spoil_disk", "doubled"}
    assert met | {"stripes acknowledged", "files of several stripes", "tables"} <= summary["tally"].keys()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("tier", "first"), [("sets", 0), ("sets", NODES), ("live", 0), ("bundles", 0), ("batches", 0)]
)
def test_any_history_of_a_set_of_captures_gives_its_matrix(tier, first):
    broken, summary = run(tier, first, first + NODES)
    assert not broken
    assert tier == "sets" or {"appends", "snapshots with compacted appends"} <= summary["tally"].keys()
    assert tier != "bundles" or "appends without a lease" in summary["tally"]
    assert tier != "batches" or {"snapshots with batches", "amended lists"} <= summary["tally"].keys()
    assert {"publications", "days deleted", "restores", "crashes in a restore"} <= summary["tally"].keys()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("tier", "met"),
    [
        ("losses", {"days given up", "salvages that leave out a capture", "crash", "pause"}),
        ("restores", {"restores", "days deleted", "publications", "crash", "spoil_disk"}),
        ("steps", {"publications", "snapshots", "crash", "pause"}),
        ("drains", {"restores", "days deleted", "publications"}),
        ("drafts", {"restores", "publications", "crash"}),
    ],
)
def test_operators_keep_the_promises(tier, met):
    broken, summary = run(tier, 0, NODES)
    assert not broken
    assert met <= summary["tally"].keys()
    assert tier != "losses" or summary["tally"]["salvages that leave out a capture"] >= NODES


@pytest.mark.parametrize(("tier", "seed"), [("rounds", 30), ("nodes", 3)])
def test_a_seed_replays_exactly_whatever_ran_before_it(tier, seed):
    """The trace is a digest of every write and commit, with its time."""
    before, alone, after_others = (run(tier, *seeds)[1] for seeds in ([seed - 1], [seed], [0, seed + 1]))
    assert before["last trace"] != alone["last trace"] == after_others["last trace"]


@pytest.mark.parametrize(
    "tier", ["rounds", "nodes", "sets", "live", "steps", "losses", "restores", "drains", "drafts"]
)
def test_a_seed_gives_one_history_whatever_the_order_of_sets(tier):
    assert run(tier, 1, PYTHONHASHSEED="1") == run(tier, 1, PYTHONHASHSEED="2")


@pytest.mark.parametrize(
    ("tier", "plant", "complaint"),
    [
        ("rounds", "double-count", "P2"),
        ("rounds", "both-attempts-count", "P[25]"),
        ("rounds", "growing-file-counted-again", "P2"),
        ("rounds", "acknowledgement-before-commit", "P1"),
        ("nodes", "deletion-without-abort", "P[13] .* is deleted"),
        ("nodes", "one-zone-holds-all", "P1 .* wouldn't survive"),
        ("nodes", "surplus-deleted-too-soon", "P[13] .* is deleted"),
        ("nodes", "false-parity", "P1 .* don't give what was sent"),
        ("sets", "shared-start-counted-again", "P2"),
        ("sets", "copy-counted-again", "P2 .* and both count"),
        ("sets", "sound-fork-refused", "P1 .* (is a copy|has every packet of)"),
        ("nodes", "false-progress", "P5"),
        ("losses", "give-up-unchecked", "P1 .* was given up"),
    ],
)
def test_a_planted_bug_is_caught(tier, plant, complaint):
    assert re.match(rf"seed \d+ breaks {complaint}", run(tier, 0, 200, "--plant", plant)[0])


@pytest.mark.parametrize(
    ("tier", "plant", "complaint"),
    [
        ("sets", "answer-before-journal", "(P[13]|deletion) "),
        ("sets", "restore-takes-the-old-catalog", "(P[13]|deletion) "),
        ("losses", "salvage-drops-receipts", "(P1|invariant) "),
    ],
)
def test_a_planted_loss_of_records_is_caught_as_that(tier, plant, complaint):
    """Which promise a loss breaks first depends on the schedule, so the search goes on to the right one."""
    broken, _ = run(tier, 0, 200, "--plant", plant, "--complaint", complaint)
    assert re.search(rf"^seed \d+ breaks {complaint}", broken, re.MULTILINE)


def test_the_schedule_that_once_had_a_salvage_replace_a_sound_snapshot_breaks_nothing():
    assert not run("losses", 30046)[0]
