"""T221: a file without a readable packet that is refused while it is open holds nothing once it is removed.

It takes six minutes, since an open file waits for five. With --control, it is closed before it is refused.
"""

import time

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, main, need, packets, pcap, until, write


def case(bench):
    bench.cluster("east")
    watcher = bench.watch(spool := bench.folder("east"))
    write(spool / "1.pcap", packets(1, 1000))
    data = bytearray(pcap(packets(2, 1000, YESTERDAY_S + 7200)))
    data[0] ^= 0x40
    with (spoiled := spool / "2.pcap").open("wb", buffering=0) as file:
        file.write(data)
        time.sleep(5)
        if CONTROL:
            file.close()
        need(until(lambda: f"{spoiled}: offset" in watcher.said(), 330), "it wasn't refused")
    write(spool / "3.pcap", packets(3, 1000, TODAY_S))
    need(not until(lambda: bench.status()["signed_off"], 8, 0.3), "it is signed off beside a refused file")
    spoiled.unlink()
    signed = until(lambda: bench.status()["signed_off"], 12, 0.3)
    return not signed, f"{DAY} has {bench.status()['packets']} of 2000 packets, and is signed off by {signed}"


main(case)
