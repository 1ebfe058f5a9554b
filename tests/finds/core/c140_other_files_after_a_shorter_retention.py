"""C140: for a day after `keep_captures_s` has been lowered, another program's files cost published captures.

Three nodes share a disk that is a quarter full. Captures are to be kept for six days and not seven. Later,
another program takes over half of the disk. It needs root, to mount a disk.
--control   they are to be kept for eight days.
"""

import re
import signal
import time

from lib import CONTROL, MB, Cluster, leave_spare, need, put, run, say, shared_disk, sized_capture, until

DAYS = "2026-03-01", "2026-03-02"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2)
    shared_disk(cluster, 600)
    cluster.start_all()
    for seed in range(16):
        path = sized_capture(folder / "one.pcap", DAYS[seed % 2], 3 * MB, seed)
        need(put(cluster, seed % 3, f"tap{seed}", path)[0] == 200, "a file was not taken")
    cluster.ok("publish", "..".join(DAYS))
    cluster.wait_audited()
    cluster.kill(*cluster.running, how=signal.SIGTERM)
    settings, keep_s = cluster.dir / "cluster.toml", (8 if CONTROL else 6) * 86400
    settings.write_text(re.sub(r"keep_captures_s = .*", f"keep_captures_s = {keep_s}", settings.read_text()))
    cluster.start_all()
    cluster.wait_audited()
    time.sleep(5)
    say(cluster.health())
    leave_spare(cluster.dir / "nodes", -10 * MB)
    until(lambda: "go early" in cluster.logs(), 35)
    say(cluster.health())
    gone = [day for day in DAYS if cluster.expired(day)]
    return gone, "all captures to be kept", f"those of {gone or 'no day'} went"


run(case)
