"""R47: over two days, `--window` puts a grown file's packets after midnight before some of those before it.

The file is built once while it is short, and again when it has crossed midnight. The control builds it once.
"""

from lib import CONTROL, DAY, ask, at, main, run, write


def case(folder):
    packets = [(at(DAY, 23, 3000 + n), "10.0.0.1", "10.0.0.2") for n in range(1000)]
    for count in [1000] if CONTROL else [200, 1000]:
        write(folder / "in" / "east" / "a.pcap", packets[:count])
        run("build", folder / "in", "--out", folder / "store", "--jobs", 1)
    rows = ask("stats", f"{DAY}..2026-03-11", "--store", folder / "store", "--window", 200)
    firsts = [row["first"] for row in rows]
    return firsts == sorted(firsts), f"the windows begin at {' '.join(first[11:19] for first in firsts)}"


main(case)
