"""A three-node cluster of release 0.4.0, which has taken files of several days at two lengths each.

That release gave the later sending no receipt in a day to which it added nothing, but for its first.
`0.4.0-midnights.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

from pathlib import Path

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

BOOT, BEFORE, AFTER, NODES = "1970-01-01", "2026-11-01", "2026-11-02", 3
PACKETS = {BOOT: 2 * 30, BEFORE: 2 * 150, AFTER: 2 * 220}
LENGTHS = {"grown": (200, 400), "shortened": (400, 200)}


def packets(name):
    """The tap's clock is set after 30 of them, and midnight comes after 180."""
    frames = (frame for _, frame in Traffic(AFTER, 400, seed=len(name)).packets)
    return [(20 + n if n < 30 else start_s(AFTER) - 180 + n, frame) for n, frame in enumerate(frames)]


def write_archive(out):
    with start_old_cluster(NODES) as store:
        for name, lengths in LENGTHS.items():
            for length in lengths:
                path = Path(f"captures/{name}/{length}.pcap")
                run("send", write(path, forms.pcap(packets(name)[:length])), *store)
        for day in PACKETS:
            run("publish", day, *store)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
