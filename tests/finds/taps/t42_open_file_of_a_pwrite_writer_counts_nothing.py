"""T42: `build` and `send` count none of an open file whose writer uses `pwrite`, and exit 0.

b.pcap has 5,000 packets, and its writer still has it open. `build` says nothing of it, and publishes the day
with a.pcap alone. In the control the writer uses `write`.
"""

import os

from lib import CONTROL, main, packets, pcap, write


def case(bench):
    write(bench.dir / "east/a.pcap", packets(1, 1000))
    descriptor, data = os.open(bench.dir / "east/b.pcap", os.O_WRONLY | os.O_CREAT), pcap(packets(2, 5000))
    bench.stack.callback(os.close, descriptor)
    os.write(descriptor, data) if CONTROL else os.pwrite(descriptor, data, 0)
    done = bench.run("build", "east", "--out", "store", "--jobs", 1)
    got, is_named = bench.matrix(store="store").total(), "b.pcap" in done.stderr
    return got == 6000 or is_named, f"exit {done.returncode}, {got} of 6000 packets: {done.stderr.strip()!r}"


main(case)
