"""Bands stay even when only some of the samples are sorted."""

import random

from hypersum.plan import bands
from hypersum.plan.bands import Shape, Worker, plan_bands
from hypersum.plan.receipt import LeafEntry, Ref


def test_leaves_of_one_size_do_not_all_offer_the_same_quantiles(monkeypatch):
    monkeypatch.setattr(bands, "MAX_SAMPLES", 2100)  # One sample in 16.
    rng, ref = random.Random(1), Ref("day/leaf", ("0",), 0, 1)
    leaves = [
        LeafEntry(0, ref, 0, tuple(sorted(b"\x01" + rng.randbytes(8) for _ in range(64)))) for _ in range(500)
    ]
    workers = [Worker(str(number), 1) for number in range(320)]
    planned = plan_bands(day="day", round_id="1", old={}, leaves=leaves, workers=workers, shape=Shape())
    shares = [sum(len(leaf.samples) for leaf in band.leaves) for band in planned]
    assert (len(shares), sum(shares)) == (10, 500 * 64)
    assert max(shares) < 1.25 * 500 * 64 / 10
