"""A three-node cluster of release 0.4.0, with the days that are hardest to migrate.

`0.4.0-edges.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

import struct
import time
from pathlib import Path

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

BEFORE, AFTER, EARLY, LARGE, LATE, AMBIGUOUS = (f"2026-12-0{number}" for number in range(1, 7))
NODES, FILES, PACKETS = 3, 12, 50
PADDING = bytes(range(1, 251)) * 8


def padded(day, number):
    """About 100 kB on the disks, and little in the archive."""
    traffic = Traffic(day, PACKETS, seed=number)
    return forms.pcap([(second + number, frame + PADDING) for second, frame in traffic.packets])


def ambiguous():
    """Its last packet ends with a capture, which 0.4.0 took for the packet's contents."""
    own, inner = Traffic(AMBIGUOUS, 1000), Traffic(AMBIGUOUS, 1000, seed=1).pcap(100)
    second, frame = own.packets[200]
    body = frame[:60].ljust(60, b"\1") + inner
    return own.pcap(200) + struct.pack("<4I", second, 0, len(body), len(body)) + body


def captures():
    """In the order of their acknowledgements."""
    midnight = [(start_s(AFTER) - 10 + at, frame) for at, (_, frame) in enumerate(Traffic(AFTER, 20).packets)]
    files = {"a/first.pcap": Traffic(AFTER).pcap(), "b/midnight.pcap": forms.pcap(midnight)}
    files |= {"a/last.pcap": Traffic(AFTER, seed=1).pcap(), "a/ambiguous.pcap": ambiguous()}
    return files | {f"a/{day}-{n}.pcap": padded(day, n) for day in (EARLY, LARGE, LATE) for n in range(FILES)}


def write_archive(out):
    with start_old_cluster(NODES) as store:
        for name, data in captures().items():
            run("send", write(Path("captures", name), data), *store)
        for day in BEFORE, AFTER, EARLY, LARGE:
            run("publish", day, *store)
        run("delete", BEFORE, "--captures", *store)
        time.sleep(45)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
