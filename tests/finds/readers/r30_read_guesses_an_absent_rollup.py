"""R30: a rolled-up CSV export that has no IPv6 cell reads back as unequal to the cells that it was made from.

The control's day has one IPv6 packet too.
"""

import subprocess

from lib import CONTROL, DAY, PYTHON, at, build, main, run

READER = """
import sys, hypersum
stored, read = hypersum.open(sys.argv[1]).day(sys.argv[2]).rollup(24, 48), hypersum.read(sys.argv[3])
try:
    print(stored.to_dict() == read.to_dict(), stored.equals(read), end=" ")
    print((stored - read).nnz)
except hypersum.HypersumError:
    print("error")
"""


def case(folder):
    packets = [(at(DAY, 9, n), f"10.0.{n}.1", "10.9.9.9") for n in range(5)]
    store, got = build(folder, packets + [(at(DAY, 10), "2001:db8::1", "2001:db8::2")] * CONTROL), {}
    for kind in "csv", "d4m":
        run("export", DAY, "--store", store, "--rollup", "24,48", "--out", path := folder / f"day.{kind}")
        words = [PYTHON, "-c", READER, store, DAY, path]
        got[kind] = subprocess.run(words, capture_output=True, text=True, check=True).stdout.strip()
    return set(got.values()) == {"True True 0"}, f"the same cells, `equals`, and the cells that differ: {got}"


main(case)
