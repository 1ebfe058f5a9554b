"""R43: an export's two files in a tar are read without the second. It needs the `graphblas` extra.

The control reads them from their folder.
"""

import subprocess
import tarfile

from lib import CONTROL, DAY, PYTHON, at, build, main, run

READ = """
import sys, hypersum
try:
    print(hypersum.read(sys.argv[1]).sum())
except hypersum.HypersumError:
    print("refused")
"""


def case(folder):
    packets = [(at(DAY, 1, n), f"10.0.0.{n}", "10.1.0.1") for n in range(10)]
    store = build(folder, packets + [(at(DAY, 2, n), f"2001:db8::{n}", "2001:db8:1::1") for n in range(7)])
    (out := folder / "out").mkdir()
    run("export", DAY, "--store", store, "--out", out / "day.grb")
    with tarfile.open(folder / "day.tar", "w") as archive:
        archive.add(out, "out")
    words = [PYTHON, "-c", READ, out if CONTROL else folder / "day.tar"]
    found = subprocess.run(words, capture_output=True, text=True, check=True).stdout.strip()
    return found in ("17", "refused"), f"an export of 17 packets reads as {found}"


main(case)
