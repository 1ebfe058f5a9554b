"""T251: a restart lets an early copy that `send` had removed stand for a longer file that was refused.

It needs rsync. With --control, the watcher isn't started again.
"""

import os
import subprocess
import time

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, main, need, packets, pcap, until, write


def case(bench):
    bench.cluster("east")
    spool, ring = bench.folder("east"), bench.folder("ring")
    rows, rsync = packets(1, 2000, YESTERDAY_S + 7200), ("rsync", "-a", f"{ring}/", spool)

    def stop(watcher):
        time.sleep(2)
        watcher.terminate()
        watcher.wait(30)

    def await_refusal(watcher):
        need(until(lambda: "2.pcap" in watcher.said(), 20), "it wasn't refused")
        time.sleep(2)

    stop(bench.watch(spool))
    write(ring / "2.pcap", rows[:1000])
    subprocess.run(rsync, check=True)
    bench.run("send", "--remove-sent", spool, check=True)

    watcher = bench.watch(spool)
    (ring / "2.pcap").write_bytes(pcap(rows[:1500]) + b"\xff" * 100 + rows[1500:].tobytes())
    write(ring / "1.pcap", packets(2, 100))
    for path in ring.iterdir():
        os.utime(path, (YESTERDAY_S + 7300,) * 2)
    subprocess.run(rsync, check=True)
    await_refusal(watcher)
    if not CONTROL:
        stop(watcher)
        await_refusal(watcher := bench.watch(spool))
    (spool / "2.pcap").unlink()
    write(spool / "3.pcap", packets(3, 200, TODAY_S))
    signed = until(lambda: bench.status()["signed_off"], 15, 0.3)
    count = bench.status()["packets"]
    return not signed, f"{DAY} has {count} of 2100 packets, and is signed off by {signed}."


main(case)
