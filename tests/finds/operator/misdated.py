"""A file that crosses midnight, which release 0.4.0 takes at several lengths. $HYPERSUM_OLD is that release.

Each packet has a source of its own. The 121st has the second 23:59:59 and 1,000,000 microseconds, or with
--control one microsecond less.
"""

import calendar
import struct
from collections import Counter

from lib import CONTROL, Captures, Site, until

DAYS = "2026-03-02", "2026-03-03"
MIDNIGHT_S = calendar.timegm((2026, 3, 3, 0, 0, 0))


def write(root, length, early=()):
    """The packets numbered in `early` are out of order, and have a time after midnight."""
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
    for n in range(length):
        time = (MIDNIGHT_S + 5, n) if n in early else (MIDNIGHT_S - 120 + n, 0)
        time = (MIDNIGHT_S - 1, 10**6 - CONTROL) if n == 120 else time
        frame = b"\2" * 12 + b"\x08\0" + struct.pack(">BBHHHBBH", 0x45, 0, 28, n, 0, 64, 17, 0)
        frame += struct.pack(">HH4BHHHH", 10 << 8, n, 11, 0, 0, 1, 1, 53, 8, 0)
        data += struct.pack("<4I", *time, len(frame), len(frame)) + frame
    (root / "east").mkdir(exist_ok=True)
    (path := root / "east" / f"{length}.pcap").write_bytes(data)
    return path


def begin(root, deleted=None):
    """With `deleted`, that day has had another file, and has been deleted."""
    site = Site(root, 3, old=True, settings=["audit_every_s=2"]).up()
    if deleted:
        site.must("send", Captures(root / "other").make(deleted))
        site.must("publish", deleted)
        site.must("delete", deleted)
    return site


def upgrade(site):
    site.stop()
    site.upgrade()
    site.start()
    until(site.serving, 120, "the migration")


def published(site):
    """Return the cells of both days together."""
    cells = Counter()
    for day in DAYS:
        site.must("publish", day)
        cells += site.cells(day)[0]
    return cells
