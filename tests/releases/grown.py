"""A three-node cluster of release 0.4.0, in which files have grown since their day's captures expired.

`0.4.0-grown.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

import time
from pathlib import Path

from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

DAY, NODES = "2026-11-01", 3
EXPIRED, KEPT = Traffic(DAY, 1000), Traffic(DAY, 1000, seed=1)
PACKETS = 900 + 500


def write_archive(out):
    with start_old_cluster(NODES) as store:
        run("send", write(Path("captures/a/expired.pcap"), EXPIRED.pcap(600)), *store)
        run("publish", DAY, *store)
        run("delete", DAY, "--captures", *store)
        time.sleep(45)
        for name, data in ("expired", EXPIRED.pcap(900)), ("kept", KEPT.pcap(200)), ("kept", KEPT.pcap(500)):
            run("send", write(Path(f"captures/a/{name}.pcap"), data), *store)
        run("publish", DAY, *store)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
