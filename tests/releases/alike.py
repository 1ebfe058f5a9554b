"""A three-node cluster of release 0.4.0, which took a sound file over midnight at two lengths.

A copy that parts from it came between them. `0.4.0-alike.tar.xz` was written by running this file at commit
ded6683, and is never written again.
"""

import struct
from pathlib import Path

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

DAYS, NODES = ("2026-11-01", "2026-11-02"), 3


def capture(length, fork=200):
    """The 121st packet is at midnight. From `fork` on, it has other frames."""
    data, packets = forms.pcap([]), Traffic(DAYS[1], 400).packets
    for n, (_, frame) in enumerate([*packets[:fork], *packets[200:]][:length]):
        data += struct.pack("<4I", start_s(DAYS[1]) - 120 + n, 0, len(frame), len(frame)) + frame
    return data


def write_archive(out):
    with start_old_cluster(NODES) as store:
        for name, data in ("early", capture(170)), ("copy", capture(140, fork=135)), ("whole", capture(200)):
            run("send", write(Path(f"captures/a/{name}.pcap"), data), *store)
        for day in DAYS:
            run("publish", day, *store)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
