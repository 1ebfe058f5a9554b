"""P33: `--tap` fails on a day that 0.5.0 counted, if rule 3 gives one of its packets another key.

It reads the folder in tests/releases/0.5.0-spoiled.tar.xz, which has IPv6 under MPLS. In the control that
capture is built by this release.
"""

import os
import tarfile
from pathlib import Path

from lib import CONTROL, HYPERSUM, hypersum, run, tool

ARCHIVE, DAY = Path(__file__).resolve().parents[2] / "releases/0.5.0-spoiled.tar.xz", "2027-01-04"


def main(folder):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(folder, filter="data")
    os.chdir(folder)  # The folder knows its captures by way of the working directory.
    store = "fresh" if CONTROL else "build"
    if CONTROL:
        tool(HYPERSUM, "build", "captures/a/mpls.pcap", "--out", store)
    tool(HYPERSUM, "verify", DAY, "--deep", "--store", store)
    done = hypersum("query", DAY, "--tap", "a", "--store", store)
    return bool(done.returncode), f"the day is sound, and --tap exits {done.returncode}: {done.stderr!r}"


run(main)
