"""R44: an anonymised matrix is joined with the plain export's rest. It needs the `graphblas` extra.

The control copies both files.
"""

import shutil
import subprocess

from lib import CONTROL, DAY, PYTHON, at, build, main, run

READ = """
import sys, hypersum
try:
    print(hypersum.read(sys.argv[1]).equals(hypersum.read(sys.argv[2])))
except hypersum.HypersumError:
    print("refused")
"""


def case(folder):
    packets = [(at(DAY, 1, n), f"10.0.0.{n}", "10.1.0.1") for n in range(10)]
    store = build(folder, packets + [(at(DAY, 2, n), f"2001:db8::{n}", "2001:db8:1::1") for n in range(7)])
    (key := folder / "key").write_bytes(bytes(range(65, 97)))
    run("export", DAY, "--store", store, "--out", folder / "day.grb")
    run("export", DAY, "--store", store, "--out", folder / "new.grb", "--anonymize", key)
    for ending in ["", ".rest.csv"] if CONTROL else [""]:
        shutil.copy(folder / f"new.grb{ending}", folder / f"day.grb{ending}")
    words = [PYTHON, "-c", READ, folder / "day.grb", folder / "new.grb"]
    found = subprocess.run(words, capture_output=True, text=True, check=True).stdout.strip()
    return found in ("True", "refused"), f"the copy equals its original: {found}"


main(case)
