"""A tap whose files cover the same time has the windows of one file with all their packets."""

import random
from collections import namedtuple
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

import hypersum
from hypersum.analysis.kept import jobs, keys, merging
from hypersum.analysis.kept.jobs import Output, Run
from hypersum.analysis.kept.keys import PacketKeys
from hypersum.analysis.reader.store import open_source
from hypersum.errors import HypersumError
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.kept import traffic
from tests.kept.traffic import DAY
from tests.support.analysis.commands import read
from tests.support.kept.built import built

SITE = SimpleNamespace(pause=lambda: None)
Timed = namedtuple("Timed", "time_us number")


@pytest.fixture(scope="module")
def threads(tmp_path_factory):
    """Return four uneven threads' files, rotated once, and the windows of their packets in one file."""
    rng, files = random.Random(2), {}
    stream = [traffic.packet(rng, "east", start_s(DAY) * 10**6 + 7 * n) for n in range(6000)]
    for n, each in enumerate(stream):
        files.setdefault(f"log.{rng.choice('aaaabbcd')}.{n // 3000}.pcap", []).append(each)
    whole = built(tmp_path_factory.mktemp("whole"), {"all.pcap": stream})
    return files, read(whole, f"stats {DAY} --window 100,400 --degrees")


@pytest.mark.parametrize(("writers", "notes"), [(1, ["overlap"]), (4, [])])
def test_threads_in_a_folder(threads, tmp_path, writers, notes):
    files, expected = threads
    store = built(tmp_path, files, writers=writers)
    rows = read(store, f"stats {DAY} --window 100,400 --degrees")
    kinds = [caveat["kind"] for caveat in rows[0].get("caveats", ())]
    assert [kind for kind in kinds if kind == "overlap"] == notes
    if notes:
        rows[0]["caveats"] = [caveat for caveat in rows[0]["caveats"] if caveat["kind"] != "overlap"]
    assert len(expected) > 60 and rows == expected
    found = hypersum.open(store).day(DAY).windows([100, 400])
    assert [window.stats.n_links for window in found] == [row["n_links"] for row in expected]


def test_threads_on_a_cluster(threads, cluster, monkeypatch):
    files, expected = threads
    with open_source(cluster.client_file) as client, patch("hypersum.protocol.cutting.PIECE_BYTES", 2**14):
        client.call(api.SetTap("east", listed=True, writers=4))
        for name, own in files.items():
            client.upload("east", name, traffic.pcap(own))
        client.call(api.SignOff("east", DAY))
        client.publish(DAY)
    monkeypatch.setattr(merging, "SLICE_BYTES", 20_000)
    assert read(cluster.client_file, f"stats {DAY} --window 100,400 --degrees") == expected


def runs_of(file, size):
    """Each packet's key is its number, and every third is IPv6."""
    output = Output(SITE)
    for start in range(0, len(file), size):
        times_us, numbers = np.array(file[start : start + size]).T
        is_v6, numbers = numbers % 3 == 0, numbers.astype(np.uint64)[:, None]
        own = PacketKeys(is_v6, numbers[~is_v6], numbers[is_v6].repeat(4, 1), times_us // 10**6)
        keys.put_with_times([(own, times_us)], 0, start, output)
    return output.runs


def numbers_of(steps):
    found = []
    for run in (run for step in steps for run in ([step] if isinstance(step, Run) else step.run(SITE))):
        own = PacketKeys.from_bytes(run.read(SITE))
        numbers = np.empty(run.marks[0], np.uint64)
        numbers[~own.is_v6], numbers[own.is_v6] = own.v4[:, 0], own.v6[:, 3]
        found += numbers.tolist()
    return found


@pytest.mark.parametrize("seed", range(40))
def test_any_files_are_merged_whatever_their_ties_and_stray_times(seed, monkeypatch):
    rng, files, numbers = random.Random(seed), [], iter(range(10**6))
    monkeypatch.setattr(merging, "SLICE_BYTES", rng.choice([1, 500, 10**6]))
    monkeypatch.setattr(keys, "RUN_BYTES", 300)
    for _ in range(rng.randint(1, 7)):
        steps = rng.choice([[0], [0, 0, 0, 1], [1, 5], [-2, 3, 200], [-1], [0, 2**33]])
        times_us = 1000 + rng.randrange(300) + np.cumsum(rng.choices(steps, k=rng.randint(1, 200)))
        times_us[rng.randrange(len(times_us))] += rng.choice([0, -300, 300])
        files.append([Timed(time_us, next(numbers)) for time_us in times_us.tolist()])
    steps = merging.in_time_order([runs_of(file, rng.randint(1, 60)) for file in files])
    assert numbers_of(steps) == [each.number for each in traffic.merged(files)]


def test_files_that_do_not_overlap_need_no_job():
    """Each begins in the microsecond in which the one before ends."""
    files = [[Timed(100 * file + n, 1000 * file + n) for n in range(101)] for file in (2, 0, 1)]
    steps = list(merging.in_time_order([runs_of(file, 40) for file in files]))
    assert [type(step) for step in steps] == [Run] * 9
    assert numbers_of(steps) == sorted(each.number for file in files for each in file)


@pytest.mark.parametrize("at_once", [1, 20_000], ids=["rising times", "coarse times"])
def test_no_job_sorts_much_more_than_a_slice(at_once, monkeypatch):
    monkeypatch.setattr(jobs, "INLINE_BYTES", 10**9)
    monkeypatch.setattr(merging, "SLICE_BYTES", 50_000)
    files = [[Timed(n // at_once, n) for n in range(thread, 40_000, 4)] for thread in range(4)]
    files.append([Timed(0, 40_000), Timed(20_000, 40_001), Timed(40_000, 40_002)])
    slices = list(merging.in_time_order([runs_of(file, 1000) for file in files]))
    sizes = [sum(run.weight for run in job.run(SITE)) for job in slices if not isinstance(job, Run)]
    assert len(sizes) > 5 and max(sizes) < 65_000
    monkeypatch.setattr(merging, "MAX_SLICE_BYTES", -1)
    with pytest.raises(HypersumError, match="too many of a tap's files"):
        numbers_of(slices)
