"""T146: a tap whose packets' clock is 90 s ahead doesn't sign off while the file from midnight is open.

tcpdump writes a file that began yesterday and keeps growing. With --control its packets are on time.
"""

import subprocess
import time

from lib import CONTROL, HEADER, TODAY, TODAY_S, main, packets


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    command = ["tcpdump", "-r", "-", "-U", "-w", "-"]
    with (spool / "a.pcap").open("wb") as file:
        tcpdump = bench.spawn(command, stdin=subprocess.PIPE, stdout=file, bufsize=0)
    tcpdump.stdin.write(HEADER + packets(1, 500, TODAY_S - 10).tobytes())
    watcher, end_s = bench.watch(spool), time.time() + 30
    while not (signed := bench.status()["signed_off"]) and time.time() < end_s:
        tcpdump.stdin.write(packets(2, 100, int(time.time()) + (0 if CONTROL else 90)).tobytes())
        time.sleep(1)
    return bool(signed), (
        f"with {bench.status(TODAY)['packets']} packets of the next day acknowledged, the day is signed off "
        f"by {signed}. The watcher said {watcher.said().splitlines()[1:]}"
    )


main(case)
