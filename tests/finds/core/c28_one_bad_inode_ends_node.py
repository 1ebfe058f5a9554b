"""C28: the inode of one blob is damaged on a node's ext4 disk. All its other blobs are sound.

The node must start and serve, and that copy must be made again. Needs root and debugfs.
--control   a byte of the blob is damaged, and not its inode.
"""

import signal
import subprocess
import time

from lib import CONTROL, Cluster, capture, need, own_disk, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2)
    own_disk(cluster, 2, 200)
    cluster.start_all()
    capture(path := folder / "east" / "a.pcap", DAY, 3000, seed=1)
    cluster.ok("send", path)
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    cluster.kill(2, how=signal.SIGTERM)
    disk, image = cluster.disk(2), cluster.dir / "2.img"
    blob = max(disk.glob("blobs/captures/*"), key=lambda blob: blob.stat().st_size)
    if CONTROL:
        blob.write_bytes(b"?" + blob.read_bytes()[1:])
    subprocess.run(["umount", disk], check=True)
    if not CONTROL:
        subprocess.run(["debugfs", "-w", "-R", f"clri /{blob.relative_to(disk)}", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    cluster.start(2)
    time.sleep(15)
    say("health:", cluster.health())
    ended = cluster.running[2].poll()
    need(ended != 0, "the node has stopped by itself")
    last = (cluster.dir / "2.log").read_text().splitlines()[-1][-200:]
    return ended, "the node to serve", f"it exits {ended}: {last}" if ended else "it serves"


run(case)
