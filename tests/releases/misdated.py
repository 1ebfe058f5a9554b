"""A three-node cluster of release 0.4.0, which has dated one packet of each file a day too early.

`0.4.0-misdated.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

import struct
from pathlib import Path

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

DAYS, NODES = ("2026-11-01", "2026-11-02"), 3
LENGTHS = {"short": (121,), "long": (200,), "two-lengths": (121, 200)}


def capture(name, length):
    """The 121st packet has the second 23:59:59, and 1,000,000 microseconds."""
    data, midnight_s = forms.pcap([]), start_s(DAYS[1])
    for n, (_, frame) in enumerate(Traffic(DAYS[1], 300, seed=len(name)).packets[:length]):
        time = (midnight_s - 1, 10**6) if n == 120 else (midnight_s - 120 + n, 0)
        data += struct.pack("<4I", *time, len(frame), len(frame)) + frame
    return data


def write_archive(out):
    with start_old_cluster(NODES) as store:
        for name, lengths in LENGTHS.items():
            for length in lengths:
                run("send", write(Path(f"captures/{name}/{length}.pcap"), capture(name, length)), *store)
        for day in DAYS:
            run("publish", day, *store)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
