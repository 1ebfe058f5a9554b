"""A tap has a watcher for each of two interfaces. Both are stopped, and their open files are then gzipped.

They start again, and send everything. In the control the files stay as they are.
"""

import subprocess

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, spools = site(folder), {1: folder / "eth1", 2: folder / "eth2"}
    files, watchers = [], []
    for tag, spool in spools.items():
        spool.mkdir()
        watchers.append(Watcher(cluster, spool, "--tap", "east"))
        files.append((spool / "1.pcap").open("wb", buffering=0))
        files[-1].write(HEADER + packets(tag, 4000, DAY_S + tag / 10, 10))
    need(until(lambda: cluster.day(DAY).get("packets") == 8000, 60), "the open files were not sent")
    for tag, watcher, file in zip(spools, watchers, files, strict=True):
        watcher.stop()
        file.write(packets(tag + 2, 100, DAY_S + 40000 + tag / 10, 10))
        file.close()
        if not CONTROL:
            subprocess.run(["gzip", file.name], check=True)
    watchers = [Watcher(cluster, spool, "--tap", "east") for spool in spools.values()]
    need(until(lambda: cluster.day(DAY).get("packets") == 8200, 60), "their ends were not sent")
    for tag, spool in spools.items():
        write(spool / "2.pcap", packets(tag + 4, 4541, DAY_S + 41000 + tag / 10, 10))
    held = [watcher.said().splitlines()[-1] for watcher in watchers if not watcher.signs_off()]
    return bool(held), "no watcher that misses a file", held


run(case)
