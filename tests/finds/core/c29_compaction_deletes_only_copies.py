"""C29: a file's appends are compacted, and the copies of the new upload are lost before a round lists it.

The appends are still whole on three disks, so the cluster must not delete them.
--control   no copy is lost.
"""

import os
import subprocess
import time

from lib import CLEANUP, CONTROL, HYPERSUM, Cluster, capture, last_line, need, run, say, until

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 4, zones="", audit_every_s=2, keep_snapshots_s=8)
    keys = [capture(folder / "whole.pcap", DAY, 3000, seed=1)]
    data = (folder / "whole.pcap").read_bytes()
    (spool := folder / "east").mkdir()
    words = [HYPERSUM, "--store", cluster.dir / "client.toml", "send", "--watch", spool]
    watcher = subprocess.Popen(words, env=os.environ | {"XDG_STATE_HOME": str(folder / "state")})
    CLEANUP.callback(watcher.kill)
    with (spool / "a.pcap").open("wb", buffering=0) as file:
        for packets in 1000, 2000, 3000:
            file.write(data[file.tell() : 24 + 50 * packets])
            need(until(lambda n=packets: cluster.day(DAY).get("packets") == n, 20), "no append came")
        watcher.kill()
    cluster.wait_included(DAY)
    appends = cluster.copies("captures/*.piece-*")

    def compacted():
        found = cluster.copies("captures/*.piece-*")
        return [(blob, nodes) for blob, nodes in found.items() if blob not in appends and len(nodes) == 3]

    [(blob, nodes)] = need(until(compacted, 45, every=0.05), "the appends were not compacted")
    need(until(lambda: cluster.copies(blob.partition(".")[0] + ".leaves-*"), 5, every=0.02), "no count")
    for node in () if CONTROL else nodes:
        (cluster.disk(node) / "blobs" / blob).unlink()
    time.sleep(18)
    say(len(appends.keys() & cluster.copies().keys()), "of", len(appends), "appends are left")
    rebuilt = cluster("rebuild", DAY, "--timeout", 6)
    wrong = last_line(rebuilt) if rebuilt.returncode else cluster.wrong(DAY, keys)
    return wrong, "the day, from the appends", wrong or "the day"


run(case)
