"""Seeded taps get just the answers of the plain model, and no capture program's own file is turned away."""

import os
import random
from collections import Counter

import pytest

from hypersum.errors import CopiedAppend, Copy, Refused
from hypersum.work import proving
from tests.client.copies import with_days
from tests.support.client import scenes
from tests.support.client.contract import Contract

SEEDS = range(*map(int, os.environ.get("HYPERSUM_SCENES", "0 3").split()))  # The first, and the end.
HONEST = "rotations", "threads", "interfaces"


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("family", scenes.FAMILIES)
def test_whole_files_are_judged_as_the_model_judges_them(family, seed, monkeypatch):
    async def scenario(days):
        days.listed_taps, days.writers = model.listed, {"east": case.writers, "backup": case.writers}
        for file in files:
            try:
                await days.send(scenes.pcap(file), tap=file.tap, name=file.name)
                answer = days.ack.new_packets
            except Refused as refusal:
                answer = "copy" if "is a copy" in str(refusal) else "merge"
                assert isinstance(refusal, Copy) == (answer == "copy" and case.writers == 1)
                assert not family.startswith(HONEST)
            assert answer == model.judge(file.tap, file.records), file.name
        assert await days.packets() == Counter(frame for _, frame in model.records.elements())

    case, rng = scenes.case(family, seed), random.Random(f"{family} {seed}")
    files = case.files if seed % 2 else [one for own in case.batches for one in rng.sample(own, len(own))]
    model = Contract(rng.choice([(), ("east",), ("east", "backup")]))
    if seed % 3 == 2:  # A proof then takes many slices of time.
        monkeypatch.setattr(proving, "MOST_PRINTS", 2000 if family.endswith("flood") else 6000)
    with_days(scenario)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("family", [name for name in scenes.FAMILIES if name.startswith(HONEST)])
def test_followed_files_of_honest_writers_count_whole(family, seed):
    async def scenario(days):
        days.writers, rng = {"east": case.writers}, random.Random(seed)
        waiting = dict.fromkeys(range(len(case.files)), (None, 0))
        while waiting:
            parent, end = waiting.pop(at := rng.choice([*waiting]))
            file, first = case.files[at], parent.packets if parent else 0
            is_closed, end = end >= len(file.records), end + rng.choice([3, 40, 300]) + 100 * (not end)
            part = file if is_closed else file._replace(records=file.records[first:end])
            try:
                parent = await days.send(scenes.pcap(part), None if is_closed else parent, tap=file.tap)
            except Refused as refusal:
                # Two writers may have a stretch of the same frames with equal stamps, even at the end.
                assert case.writers > 1 and not isinstance(refusal, Copy)
                assert isinstance(refusal, CopiedAppend) == bool(parent and not is_closed)
                if is_closed:
                    await days.send(scenes.pcap(file), tap=file.tap, separate=True)
            if not is_closed:  # A watcher ends with the whole file.
                waiting[at] = parent, end
        assert await days.packets() == Counter(frame for file in case.files for _, frame in file.records)

    case = scenes.case(family, seed)
    with_days(scenario)
