"""Has a release's own watcher write the notes that `test_watcher_notes.py` takes over.

    python -m tests.releases.watcher_notes PATH/TO/ITS/hypersum FOLDER

The watcher sends a.pcap, and sees b.pcap and c.pcap during an outage. Then b.pcap is removed.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from hypersum.periods import start_s
from tests.client.commands import wait_for, write
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY

SENT, LOST, LEFT = (Capture(start_s(MONDAY) + 100 * seed, seed=seed).data() for seed in range(3))


def write_notes(program, root):
    """Leave the notes in `root`/state, the spool in `root`/east, and the client file in `root`/site."""
    environment, log = os.environ | {"XDG_STATE_HOME": str(root / "state")}, root / "log"
    write(root / "east/a.pcap", SENT)
    subprocess.run([program, "cluster", "up", "--dir", root / "site", "--nodes", "1", "--detach"], check=True)
    words = [program, "send", "--watch", root / "east", "--store", root / "site/client.toml"]
    with log.open("w") as out, subprocess.Popen(words, stdout=out, stderr=out, env=environment) as watcher:
        try:
            wait_for(lambda: "600 packets" in log.read_text(), "the first file")
        finally:
            subprocess.run([program, "cluster", "down", "--dir", root / "site"], check=True)
            write(root / "east/b.pcap", LOST)
            write(root / "east/c.pcap", LEFT)
            time.sleep(3)
            (root / "east/b.pcap").unlink()
            time.sleep(3)
            watcher.kill()


if __name__ == "__main__":
    write_notes(sys.argv[1], Path(sys.argv[2]))
