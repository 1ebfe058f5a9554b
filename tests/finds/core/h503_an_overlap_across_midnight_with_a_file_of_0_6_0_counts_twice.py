"""H503: a file overlaps, across midnight, one that release 0.6.0 took. With --control both lie in one day.

Release 0.6.0 wrote `0.6.0-crossing.tar.xz` by `build /proc/self/cwd/east/*.pcap --out build`, from `OLD`.
"""

import os
import subprocess
from pathlib import Path

from lib import CONTROL, command, last_line, need, run
from streams import write
from writers import total

DAYS, STEP_US = ("2026-03-01", "2026-03-02"), 500_000
OLD = {"crossing": range(-5000, 1000), "within": range(45_000, 51_000)}
ARCHIVE = Path(__file__).resolve().parents[2] / "releases/0.6.0-crossing.tar.xz"


def case(folder):
    os.chdir(folder)
    subprocess.run(["tar", "xf", ARCHIVE], check=True)
    for name, numbers in OLD.items():
        write(folder / f"east/{name}.pcap", DAYS[1], numbers, STEP_US)
    numbers = range(48_000, 58_000) if CONTROL else range(-2000, 8000)
    done = command("build", write(folder / "east/new.pcap", DAYS[1], numbers, STEP_US), "--out", "build")
    need(done.returncode == 0, last_line(done))
    came = sum(total(folder / "build", day) for day in DAYS)
    return came != 19_000, "19,000 packets", f"{came:,}"


run(case)
