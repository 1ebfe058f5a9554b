"""T123: a holed file holds its day's sign-off for good if its whole copy comes compressed.

`rsync --append` notes a file's length while another is on the link, and the watcher removes it meanwhile.
With --control the source isn't compressed.
"""

import signal
import subprocess
from os import killpg

from lib import CONTROL, TODAY_S, YESTERDAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    source, spool, rows = bench.folder("source"), bench.folder("east"), packets(2, 3000, YESTERDAY_S + 7200)
    rsync = ["rsync", "-a", "--append", f"{source}/", spool]
    write(source / "b.pcap", rows[:1000])
    subprocess.run(rsync, check=True)
    write(source / "a.pcap", packets(1, 10_000))
    write(source / "b.pcap", rows)
    slow = bench.spawn([*rsync, "--bwlimit=200"])
    need(until(lambda: (spool / "a.pcap").exists() and (spool / "a.pcap").stat().st_size, 30), "no copy")
    killpg(slow.pid, signal.SIGSTOP)  # The link stalls.
    watcher = bench.watch("--remove-sent", spool)
    need(until(lambda: not (spool / "b.pcap").exists(), 30), "the early copy wasn't removed")
    killpg(slow.pid, signal.SIGCONT)
    need(slow.wait(30) == 0, slow.said())
    need(until((spool / "holed-1-b.pcap").exists, 30), f"no hole: {watcher.said()}")
    if not CONTROL:
        subprocess.run(["gzip", source / "b.pcap"], check=True)
    write(source / "c.pcap", packets(3, 100, TODAY_S))
    subprocess.run(rsync, check=True)
    bench.await_packets(13_000)
    until(lambda: bench.status()["signed_off"], 20, 0.5)
    signed, left = bench.status()["signed_off"], [path.name for path in spool.iterdir()]
    return bool(signed), f"with every packet acknowledged, it is signed off by {signed}, and {left} is left"


main(case)
