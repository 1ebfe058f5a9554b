"""T49: after a `build` has failed on one day's damaged manifest, the folder takes no file of any other day.

One bit of yesterday's manifest is flipped. A late file of yesterday is built, which fails, and then a file of
today. The control leaves the late file out.
"""

from lib import CONTROL, DAY, TODAY, TODAY_S, last_line, main, need, packets, write


def case(bench):
    def build(name, rows):
        return bench.run("build", write(bench.dir / "east" / name, rows), "--out", "store", "--jobs", 1)

    need(not build("a.pcap", packets(1, 1000)).returncode, "the first build failed")
    (manifest,) = bench.dir.glob(f"store/blobs/{DAY}/*.manifest")
    data = bytearray(manifest.read_bytes())
    data[len(data) // 2] ^= 1
    manifest.write_bytes(data)
    if not CONTROL:
        build("late.pcap", packets(2, 1000))
    done = build("b.pcap", packets(3, 1000, TODAY_S))
    got = bench.matrix(TODAY, store="store").total()
    return got == 1000, f"exit {done.returncode}, {got} of today's 1000 packets: {last_line(done.stderr)}"


main(case)
