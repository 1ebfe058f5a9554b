"""The benchmark's day on many real nodes, and on machines of which one is lost."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from bench.day import judge, local
from bench.day.__main__ import OPTIONS, REPORTS, _job, _parser

pytestmark = pytest.mark.slow

ROOT = Path(__file__).parents[2]
MEMORY_GIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
# Stands before a machine's command line, and ends the machine once it has sent a part of its backlog.
DYING = """
import os, runpy, sys
from bench.day.steps import Run
def die(run, captures, at_s, send=Run._send):
    send(run, captures[:1], at_s)
    run._node.kill()
    os._exit(1)
Run._send, sys.argv = die, sys.argv[3:]
runpy.run_module("bench.day", run_name="__main__")
"""


@pytest.mark.skipif(MEMORY_GIB < 40 or os.cpu_count() < 16, reason="needs 16 cores and 40 GiB")
def test_a_hundred_nodes_take_a_backlog_and_a_close_with_nodes_killed(tmp_path):
    options = "--nodes=100 --controls=5 --taps=2 --packets-each=2e4 --backlog-files=200 --json --keep"
    command = ["nice", sys.executable, "-m", "bench.day", "local", *options.split(), f"--dir={tmp_path}"]
    command += "--steps=start backlog close:late close:late:kill verify", "--fault-after=0.3"
    done = subprocess.run(command, capture_output=True, text=True, cwd=ROOT)
    assert done.returncode == 0, done.stdout + done.stderr
    rows = {row["step"]: row for row in json.loads(done.stdout)["steps"]}
    assert rows["verify"]["verified"]["packets"] == 2_008_000
    # Each sender has about 1,800 shards, and a thread for each would pile up.
    assert rows["backlog"]["files"]["sender_threads"] < 1000


def test_a_run_goes_on_without_a_lost_machine(tmp_path, monkeypatch):
    monkeypatch.chdir(ROOT)
    words = "local --nodes=9 --controls=1 --worker-hosts=4 --packets-each=2e4 --file-packets=5e3"
    steps = "--steps=start backlog floor:equal close:equal ask:crowd verify"
    args = _parser().parse_args([*words.split(), "--backlog-from=nodes", steps])
    job, options = _job(args), [f"--{name}={getattr(args, name.replace('-', '_'))}" for name in OPTIONS]
    prefixes = [[sys.executable, "-c", DYING] * (index == 6) for index in range(job.client + 1)]
    local.run(job, tmp_path, local.loopback_hosts(), options, prefixes)
    verdict = judge.Judge(judge.read_steps(tmp_path / str(job.client) / REPORTS))
    assert verdict.problems == []
    assert (verdict.rows[-1]["lost"], verdict.rows[-1]["verified"]["packets"]) == ([6], 190_000)
