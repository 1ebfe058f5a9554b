"""A backlog is added in steps, each of which is committed, so that a failure loses one at most."""

from itertools import pairwise
from types import SimpleNamespace

import pytest

from hypersum.control.rounds.priority import MOST_STEPS, STEP_RECEIPTS, STEP_TILES, step_of
from hypersum.periods import WHOLE_DAY
from hypersum.protocol import api
from tests.ops.days import connect
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY


def receipt(packets, batch=None):
    return SimpleNamespace(packets=packets, segment=SimpleNamespace(batch=batch))


def test_a_batch_is_one_receipt_of_a_step():
    assert step_of([receipt(0, SimpleNamespace(members=4))] * 8 * STEP_RECEIPTS, 2, 5) == 4 * STEP_RECEIPTS


@pytest.mark.parametrize(
    ("packets", "step"),
    [
        ([], 0),
        ([STEP_TILES] * 9, 9),
        ([STEP_TILES] * 15, 15),  # The rest would be too little for a round of its own.
        ([STEP_TILES] * 16, 10),
        ([10**9, 1, 1], 1),
        ([0] * 2 * STEP_RECEIPTS, STEP_RECEIPTS),
    ],
)
def test_how_many_receipts_a_round_takes(packets, step):
    assert step_of([receipt(count) for count in packets], cores=2, tile_cells=5) == step


@pytest.mark.parametrize(("packets", "step"), [(STEP_TILES, 10), (0, STEP_RECEIPTS)])
def test_a_round_that_must_catch_up_takes_several_steps(packets, step):
    waiting = [receipt(packets)] * 10 * step
    counts = [step_of(waiting, 2, 5, wanted * step) for wanted in (0, 2, 9)]
    assert counts == [step, 2 * step, MOST_STEPS * step]


def test_each_step_is_a_snapshot_that_calls_no_tap_complete_too_soon(start_cluster, monkeypatch):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {0})  # So that the node is given one core.
    files = [file_of(stream, start_s=0, packets=200) for stream in range(9)]
    with connect(start_cluster(1, tile_cells=400 // (MOST_STEPS * STEP_TILES))) as client:
        client.upload("west", "0", files[0].data)
        client.publish(DAY)
        for number, file in enumerate(files[1:], 1):
            client.upload("west", str(number), file.data)
        client.call(api.SignOff("west", DAY), busy_s=30)
        manifests = [client.manifest(DAY, version=n + 1) for n in range(client.publish(DAY).version)]
    cutoffs = [manifest.cutoff for manifest in manifests]
    assert cutoffs[-1] == 9 and all(0 < after - before <= 3 for before, after in pairwise(cutoffs))
    assert [manifest.periods[WHOLE_DAY].packets for manifest in manifests] == [200 * n for n in cutoffs]
    assert not any(manifest.signed_off for manifest in manifests[:-1])
