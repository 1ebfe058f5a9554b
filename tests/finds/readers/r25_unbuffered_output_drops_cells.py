"""R25: with PYTHONUNBUFFERED=1, as containers and services often have, a short write drops part of a result.

`export`, `query --json` and `packets` write into a pipe, and are stopped and continued once while it is full,
as by Ctrl-Z and `fg`. Another `export` writes to a file that reaches its size limit, which stands in for a
full disk. The control runs the same without the variable.
"""

import array
import fcntl
import os
import resource
import signal
import subprocess
import termios
import time

from lib import CONTROL, DAY, HYPERSUM, at, main, run, wait_until, write_random


def waiting(pipe):
    fcntl.ioctl(pipe, termios.FIONREAD, count := array.array("i", [0]))
    return count[0]


def case(folder):
    write_random(folder / "in/east/a.pcap", 20_000, at(DAY, 9), seed=1)
    run("build", folder / "in", "--out", store := folder / "store", "--jobs", 1)
    env = {**os.environ, "PYTHONUNBUFFERED": "" if CONTROL else "1"}
    wrong, sizes = [], {}
    for name, *options in ["export"], ["query", "--json"], ["packets", "--out", "-"]:
        words = [HYPERSUM, name, DAY, "--store", store, *options]
        whole = subprocess.run(words, capture_output=True, check=True, env=env).stdout
        sizes[name] = len(whole)
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env) as process:
            wait_until(lambda: waiting(process.stdout) > 30_000, 60, "the pipe didn't fill")
            for number in signal.SIGSTOP, signal.SIGCONT:
                time.sleep(0.5)
                process.send_signal(number)
            got = process.stdout.read()
        if process.returncode == 0 and got != whole:
            wrong.append(f"a paused {name} exits 0 with {len(got):,} of {len(whole):,} bytes")
    limit = sizes["export"] // 2
    with (path := folder / "day.csv").open("wb") as file:
        done = subprocess.run(
            [HYPERSUM, "export", DAY, "--store", store],
            stdout=file,
            stderr=subprocess.DEVNULL,
            env=env,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (limit, limit)),
        )
    if done.returncode == 0:
        wrong.append(
            f"an export without room exits 0 with {path.stat().st_size:,} of {sizes['export']:,} bytes"
        )
    return not wrong, "; ".join(wrong) or "every result was whole, or its command failed"


main(case)
