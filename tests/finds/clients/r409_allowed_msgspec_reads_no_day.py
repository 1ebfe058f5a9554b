"""R409: `pyproject.toml` allows msgspec 0.19 and 0.20, with which no day can be built or read.

To see the failure itself, run `pip install --target DIR msgspec==0.20.0`, and give DIR in `OLD_MSGSPEC`.
Without that, this only checks the declared lower limit. The control builds with the installed version.
"""

import os
import tomllib
from pathlib import Path

from common import CONTROL, command, last_line, pcap, run

FIRST_THAT_WORKS = (0, 21)


def case(folder):
    project = tomllib.loads((Path(__file__).parents[3] / "pyproject.toml").read_text())["project"]
    declared = next(one for one in project["dependencies"] if one.startswith("msgspec"))
    allows_old = tuple(map(int, declared.split(">=")[1].split(",")[0].split("."))) < FIRST_THAT_WORKS
    if not CONTROL:
        if not (allows_old and os.environ.get("OLD_MSGSPEC")):
            return allows_old, "a lower limit of 0.21", declared
        os.environ["PYTHONPATH"] = os.environ["OLD_MSGSPEC"]
    capture = pcap(folder / "east" / "a.pcap", [(1, "10.0.0.1", "10.9.0.1")])
    done = command("build", capture, "--out", folder / "store")
    return done.returncode, "a published day", last_line(done)


run(case)
