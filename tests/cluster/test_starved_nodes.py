"""Real nodes that have too little of a core. These take many minutes, so only `--runxfail` runs them."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


def files_taken_on_one_core(folder, nodes):
    """The benchmark also fails if the coordinator changes."""
    command = ["taskset", "-c", str(min(os.sched_getaffinity(0))), sys.executable, "-m", "bench.overload"]
    command += [folder / str(nodes), f"--nodes={nodes}", "--senders=80", "--seconds=120"]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True)
    print(done.stdout)
    assert done.returncode == 0
    return int(done.stdout.split()[0])


@pytest.mark.slow
@pytest.mark.timeout(3600)
@pytest.mark.xfail(run=False, reason="J17: starved nodes crawl, and may change their coordinator")
def test_forty_nodes_on_one_core_take_a_tenth_of_the_files_that_four_do(tmp_path):
    few, many = (files_taken_on_one_core(tmp_path, nodes) for nodes in (4, 40))
    assert many > few / 10


@pytest.mark.slow
@pytest.mark.timeout(3600)
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.xfail(run=False, reason="J312: on a busy machine, the audits sometimes end too late")
def test_a_crowded_cluster_on_eight_cores_is_seen_to_recover_in_time(tmp_path):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:8]))
    command = ["taskset", "-c", cores, sys.executable, "-m", "tests.faults", "local", f"--out={tmp_path}"]
    command += ["--scenario=crowds", "--seed=4703", "--count=10"]
    assert subprocess.run(command, cwd=Path(__file__).parents[2]).returncode == 0
