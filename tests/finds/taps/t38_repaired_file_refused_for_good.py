"""T38: once a folder has counted a file whose end was spoiled, it refuses the sound file under that name for
good.

The first copy of a.pcap has 1,000 of its 3,000 packets, and stale bytes in the last one's payload. It is
built, the copy is made again, and `build` is run again. In the control the first copy is simply cut.
"""

from lib import CONTROL, main, packets, pcap, write


def case(bench):
    rows = packets(1, 3000)
    whole, path = pcap(rows), write(bench.dir / "east/a.pcap", rows)
    cut = len(pcap(rows[:1000]))
    path.write_bytes(whole[:cut] if CONTROL else whole[: cut - 8] + b"12345678")
    bench.run("build", "east", "--out", "store", "--jobs", 1, check=True)
    path.write_bytes(whole)
    done = bench.run("build", "east", "--out", "store", "--jobs", 1)
    got = bench.matrix(store="store").total()  # The spoiled packet may count too.
    return got in (3000, 3001), f"exit {done.returncode}, {got} of 3000 packets: {done.stderr.strip()}"


main(case)
