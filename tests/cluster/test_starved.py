"""A cluster that is starved of cores gets slow, but takes every file and answers every question rightly."""

import os
import random
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from hypersum.periods import start_s
from hypersum.server.jobs import MAX_JOBS
from tests.capture import forms
from tests.client.commands import COMMAND, cells_of, run, write

ASKED, LATE = [f"2026-12-0{day}" for day in range(1, 5)], "2026-12-20"
ANALYSTS, TAPS, FILES = 30, 12, 24


def hours_of(day, first, count, packets, seed):
    """Return a capture of so many hours, and its cells."""
    shift_s = start_s(day) + first * 3600 - forms.NOON
    frames, keys = forms.traffic(packets, seed, count)
    # Frames of two files must differ, or they would pass for copies.
    capture = forms.pcap([(second + shift_s, frame + seed.to_bytes(4)) for second, frame in frames])
    return capture, Counter((hour + shift_s // 3600, *pair) for hour, *pair in keys)


@contextmanager
def on_two_cores():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(cores, min(2, len(cores))))
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def threads_of(node):
    return len(list(Path(f"/proc/{node.pid}/task").iterdir()))


@pytest.mark.slow
@pytest.mark.timeout(1200)
def test_a_backlog_and_thirty_analysts_all_get_through(start_cluster, tmp_path):
    with on_two_cores():
        cluster = start_cluster(3, "etcd")
    store, days, truth = ("--store", cluster.client_file), f"{ASKED[0]}..{ASKED[-1]}", Counter()
    for seed, day in enumerate(ASKED):
        write(tmp_path / f"east/{day}.pcap", hours_of(day, 0, 24, 2400, seed)[0])
    run("send", tmp_path / "east", *store)
    run("publish", days, *store)
    answer = run("top", days, *store).out
    for tap in range(TAPS):
        for hour in range(FILES):
            capture, cells = hours_of(LATE, hour, 1, 2000, 100 + tap * FILES + hour)
            write(tmp_path / f"tap{tap}/{hour:02}.pcap", capture)
            truth.update(cells)
    for number in range(ANALYSTS):
        run("token", "create", f"ana{number}", "--role", "read", "--out", tmp_path / f"{number}.toml", *store)

    with ExitStack() as stack:

        def start(*words):
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            command = stack.enter_context(subprocess.Popen([*COMMAND, *words], text=True, **pipes))
            stack.callback(command.kill)
            return command

        analysts = [
            start("top", days, "--tap", "east", "--store", tmp_path / f"{n}.toml") for n in range(ANALYSTS)
        ]
        senders = [start("send", tmp_path / f"tap{tap}", *store) for tap in range(TAPS)]
        while any(command.poll() is None for command in analysts + senders):
            # So many would starve the event loop, on any machine.
            assert max(map(threads_of, cluster.nodes)) < MAX_JOBS / 2
            time.sleep(0.2)
        for command in analysts + senders:
            out, err = command.communicate()
            assert command.returncode == 0, err
            assert command in senders or out == answer

    run("publish", LATE, *store)
    assert cells_of(cluster.client_file, LATE) == truth
