"""Six taps of one host have left a spare spool, in which each has an unsent file. All rotate at once.

A watcher that finds the spare's notes locked by another reader signs off. In the control they rotate in turn.
"""

import time
from contextlib import ExitStack

from common import CONTROL, DAY, DAY_S, HEADER, TODAY_S, Watcher, need, packets, run, site, until, write

TAPS = {f"tap{tag}": tag for tag in range(1, 7)}


def case(folder):
    cluster, spare = site(folder), folder / "spare"
    for tap in TAPS:
        (folder / tap).mkdir()
        (spare / tap).mkdir(parents=True)
    watchers, begun_s = {tap: Watcher(cluster, folder / tap) for tap in TAPS}, time.monotonic()
    for number in range(2000):  # As of a week's rotations. Its notes then take a moment to read.
        write(spare / "tap1" / f"old-{number}.pcap", packets(50, 3, DAY_S - 86400 + 10 * number))
    stopping = Watcher(cluster, spare)
    until(lambda: stopping.said().count("old-") == 2000, 120)
    with ExitStack() as stack:
        files = {tap: stack.enter_context((spare / tap / "1.pcap").open("wb", buffering=0)) for tap in TAPS}
        for tap, file in files.items():
            file.write(HEADER + packets(TAPS[tap], 500, DAY_S))
        need(until(lambda: cluster.day(DAY).get("packets") == 3000, 60), "the spare files were not sent")
        stopping.stop()
        for tap, file in files.items():
            file.write(packets(TAPS[tap], 500, DAY_S + 500))
    for tap, tag in TAPS.items():
        write(folder / tap / "2.pcap", packets(tag, 8540, DAY_S + 1000, 10))
    time.sleep(max(3, begun_s + 30 - time.monotonic()))  # Until then, a watcher waits for others to start.
    for tap, tag in TAPS.items():
        write(folder / tap / "3.pcap", packets(tag, 500, TODAY_S))
        time.sleep(2 * CONTROL)
    for watcher in watchers.values():
        watcher.wait_for(DAY)
    signed = [tap for tap, watcher in watchers.items() if f"signed off {DAY}" in watcher.said()]
    cluster.ok("publish", DAY)
    came = f"{signed} signed off, with {cluster.day(DAY)['packets']:,} of {6 * 9540:,} packets"
    return signed, "no sign-off", f"{came} and the caveats {cluster.ok('top', DAY).stderr.strip()!r}"


run(case)
