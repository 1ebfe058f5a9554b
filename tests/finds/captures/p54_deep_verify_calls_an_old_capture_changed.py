"""P54: `verify --deep` calls an untouched capture of 0.4.0 damaged, if its day can't be mended.

That release counted a false packet in the zeros at its end. With --control that capture has gone.
"""

import os
import tarfile
from pathlib import Path

import lib

ARCHIVE = Path(__file__).resolve().parents[2] / "releases/0.4.0-spoiled.tar.xz"


def main(folder):
    os.chdir(folder)
    with tarfile.open(ARCHIVE) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall()
    if lib.CONTROL:
        Path("captures/a/zeros.pcap.gz").unlink()
    lib.tool(lib.HYPERSUM, "build", lib.write("west/a.pcap", lib.pcap(lib.traffic(10))), "--out", "build")
    done = lib.hypersum("verify", "2027-01-04", "--deep", "--store", "build")
    return done.returncode != 0, f"status {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


lib.run(main)
