"""R145: after `cd /proc/PID/root/cases`, `packets --out NAME` replaces the host's capture of that name.

Needs root, for a mount namespace. `--control` gives the whole path.
"""

import os
import sys
from pathlib import Path

from lib import CONTROL, DAY, at, background, cluster, main, wait_until, write


def case(folder):
    if os.geteuid():
        print("Not tried: this needs root")
        sys.exit(0)
    own = write(folder / "cases" / "incident.pcap", [(at(DAY, 2), "10.9.9.9", "192.0.2.9")])
    before = own.read_bytes()
    script = 'mount -t tmpfs none "$0" && touch "$0/ready" && exec sleep 600'
    with cluster(folder, nodes=1) as site, background("unshare", "-m", "sh", "-c", script, own.parent) as box:
        site.run("send", write(folder / "a.pcap", [(at(DAY), "10.0.0.1", "192.0.2.1")]), "--tap", "east")
        site.run("publish", DAY)
        inside = Path(f"/proc/{box.pid}/root{own.parent}")
        wait_until((inside / "ready").exists, 30, "the container didn't start")
        out = inside / own.name if CONTROL else own.name
        done = site.run("packets", DAY, "--out", out, cwd=inside, check=False)
        is_made = (inside / own.name).exists()
    is_kept = own.read_bytes() == before
    return is_kept, f"exit {done.returncode}, output made: {is_made}, the host's capture is kept: {is_kept}"


main(case)
