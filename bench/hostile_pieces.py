"""Count captures in which no key repeats, and give the peak memory and the CPU time. Every sum is checked.

    python -m bench.hostile_pieces [--packets 5e7] [KIND ...]

Each kind runs in a fresh process, as one piece that makes both kinds of leaves. The capture is made as it is
read. Times leave that out, and the checking too.
"""

import argparse
import resource
import subprocess
import sys
import time
from collections import Counter

from hypersum.capture.census import WITH_TABLE, Kind
from hypersum.capture.pieces import count_piece
from hypersum.matrix.cells import fingerprint, reuse_memory
from hypersum.matrix.keys import Section
from hypersum.matrix.table import factor
from hypersum.matrix.tile import decode
from tests.support.capture.columns import START_S, SYN, TCP, UDP, packet
from tests.support.capture.endless import Endless

V4, V6 = ("10.0.0.1", "10.0.0.2"), ("2001:db8::1", "2001:db8::2")
# The link, the protocol, and where in the frame each packet has another number.
KINDS = {"scanner": (V4, TCP, 30), "scanner6": (V6, TCP, 50), "ports": (V4, TCP, 34), "flood": (V4, UDP, 34)}


def measure(kind, count):
    reuse_memory()
    (pair, protocol, field), sums = KINDS[kind], Counter()
    stream = Endless(packet(START_S * 10**6, pair, protocol, (5000, 6000), SYN), field, count)

    def untimed(function):
        def run(argument):
            sums["aside_s"] -= time.process_time()
            result = function(argument)
            sums["aside_s"] += time.process_time()
            return result

        return run

    def check(leaf):
        sums["bytes"] += len(leaf.data)
        for cells in decode(leaf.data):
            if cells.section.links in (Section.SRC4, Section.SRC6):
                sums[leaf.kind] += fingerprint(cells)

    stream.readinto, start_s = untimed(stream.readinto), time.process_time()
    census = count_piece(
        stream, None, last=True, on_leaf=untimed(check), sample_stride=31250, kinds=WITH_TABLE
    )
    spent_ns, [hour] = (time.process_time() - start_s - sums["aside_s"]) * 1e9, census.hours
    assert hour.packets >= count and sums[Kind.PACKETS] % 2**64 == hour.fingerprint
    assert (sums[Kind.TABLE] - hour.rows_print * factor(0, 0)) % 2**64 == 0
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000
    each = f"{spent_ns / hour.packets:.0f} ns and {sums['bytes'] / hour.packets:.1f} bytes of leaves each"
    print(f"{kind}: {hour.packets:,} packets, {each}, {peak_mb} MB at most")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=KINDS)
    parser.add_argument("--packets", default="5e7")
    options = parser.parse_args()
    if len(options.kinds) == 1:
        measure(options.kinds[0], int(float(options.packets)))
    for kind in options.kinds if len(options.kinds) > 1 else ():
        subprocess.run([sys.executable, "-m", __spec__.name, kind, "--packets", options.packets], check=True)
