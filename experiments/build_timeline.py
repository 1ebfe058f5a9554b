"""Where one `build` spends its wall time: python -m experiments.build_timeline JOBS PATH...

Seconds count from the start of the process. A phase's busy share is its jobs' wall time over the workers'.
"""

import io
import json
import os
import resource
import sys
import tempfile
import time
from contextlib import redirect_stdout
from functools import wraps
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def age_s() -> float:
    started_ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - started_ticks / os.sysconf("SC_CLK_TCK")


def main(jobs: str, *paths: str) -> None:
    zero = time.monotonic() - age_s()
    from hypersum.cli.main import make_app
    from hypersum.work import crew

    def logged(work):
        @wraps(work)
        def run(*arguments):
            start, before = time.monotonic() - zero, resource.getrusage(resource.RUSAGE_SELF)
            result = work(*arguments)
            after = resource.getrusage(resource.RUSAGE_SELF)
            used = after.ru_utime - before.ru_utime, after.ru_stime - before.ru_stime
            with log.open("a") as file:
                print(json.dumps([work.__name__, start, time.monotonic() - zero, *used]), file=file)
            return result

        return run

    crew._read, crew._perform = logged(crew._read), logged(crew._perform)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, redirect_stdout(io.StringIO()):
        log = Path(folder, "log")
        make_app("build")(["build", *paths, "--out", f"{folder}/out", "--jobs", jobs], standalone_mode=False)
        ended, rows = time.monotonic() - zero, list(map(json.loads, log.read_text().splitlines()))
        parent_s = time.process_time()
    for name in "_read", "_perform":
        _, starts, ends, users, systems = zip(*(row for row in rows if row[0] == name), strict=True)
        busy = (sum(ends) - sum(starts)) / (max(ends) - min(starts)) / int(jobs)
        print(
            f"{len(starts)} x {name[1:]}: {min(starts):.2f} to {max(ends):.2f} s, {busy:.0%} busy, "
            f"user {sum(users):.2f}, system {sum(systems):.2f}",
            end="; ",
        )
    print(f"ended at {ended:.2f}, parent's CPU {parent_s:.2f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
