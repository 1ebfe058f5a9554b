"""P53: `build` crashes on another tap's longer file, if one of the same time has gone since 0.4.0 read it.

With --control the new file begins ten seconds later.
"""

import json
import os
import shutil
import tarfile
from pathlib import Path

import lib

ARCHIVE = Path(__file__).resolve().parents[2] / "releases/0.4.0.tar.xz"
FIRST_S = 1_799_064_003  # Of `north/first.pcap`, which has 600 packets in two hours.


def main(folder):
    os.chdir(folder)
    with tarfile.open(ARCHIVE) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall()
    shutil.rmtree("captures")
    packets = lib.traffic(7000, start_us=(FIRST_S + 10 * lib.CONTROL) * 10**6, step_us=10**6, net=77)
    done = lib.hypersum("build", lib.write("west/a.pcap", lib.pcap(packets)), "--out", "build")
    [day] = json.loads(lib.tool(lib.HYPERSUM, "days", "--json", "--store", "build"))
    said = done.stderr.strip().rpartition("\n")[2]
    return day["packets"] != 8800, f"expected 8,800 packets, and the day has {day['packets']:,}. {said}"


lib.run(main)
