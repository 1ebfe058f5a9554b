"""A three-node cluster of release 0.4.0, with further histories of a packet that it dated a day too early.

`0.4.0-redated.tar.xz` was written by running this file at commit ded6683, and is never written again.
"""

import struct
import time
from pathlib import Path
from typing import NamedTuple

from hypersum.periods import start_s
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.releases.archives import write_from_new_folder
from tests.releases.history import archive_cluster, start_old_cluster

NODES = 3


class History(NamedTuple):
    """One file, which was sent at each of `lengths`."""

    days: tuple[str, str]
    lengths: tuple[int, ...]
    early: range = range(0)  # The packets of the second day that come before the last of the first.

    def capture(self, length):
        """The 151st packet has the second 23:59:59, and 1,000,000 microseconds."""
        data, midnight_s = forms.pcap([]), start_s(self.days[1])
        for n, (_, frame) in enumerate(Traffic(self.days[1], 300).packets[:length]):
            second = midnight_s + n if n in self.early else midnight_s - 150 + n
            stamp = (midnight_s - 1, 10**6) if n == 150 else (second, 0)
            data += struct.pack("<4I", *stamp, len(frame), len(frame)) + frame
        return data

    def send(self, store):
        for length in self.lengths:
            path = Path(f"captures/{self.days[0]}/{length}.pcap")
            run("send", write(path, self.capture(length)), *store)

    def publish(self, store):
        for day in self.days:
            run("publish", day, *store)


# The second length of these adds nothing to the second day, so that has no receipt of it.
UNORDERED = History(("2026-11-01", "2026-11-02"), (130, 151, 200), range(120, 130))
UNPUBLISHED = History(("2026-11-04", "2026-11-05"), (130, 140, 200), range(120, 130))
REFILLED = History(("2026-11-07", "2026-11-08"), (110, 200))  # Its second day had been deleted before.
EXPIRED = History(("2026-11-10", "2026-11-11"), (200,))


def write_archive(out):
    with start_old_cluster(NODES) as store:
        run("send", write(Path("captures/a/deleted.pcap"), Traffic(REFILLED.days[1]).pcap()), *store)
        run("publish", REFILLED.days[1], *store)
        run("delete", REFILLED.days[1], *store)
        for history in UNORDERED, REFILLED, EXPIRED:
            history.send(store)
            history.publish(store)
        UNPUBLISHED.send(store)
        for day in EXPIRED.days:
            run("delete", day, "--captures", *store)
        time.sleep(45)
    archive_cluster(out, NODES)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
