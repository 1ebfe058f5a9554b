"""The upgrade from 0.4.0 takes a sound file for a misdated one. $HYPERSUM_OLD is that release.

A plain pcap crosses midnight at its 121st packet. 0.4.0 takes it at 170 packets and at 200, and in between a
copy that parts from it after 135 and has 140. The upgrade should count their beginning once. With --twin the
copy parts after 5 packets, so 0.4.0 is right. With --control the copy comes first.
"""

import calendar
import struct
import sys

from lib import CONTROL, Site, main, say, until

DAYS = "2026-03-02", "2026-03-03"
MIDNIGHT_S = calendar.timegm((2026, 3, 3, 0, 0, 0))
FORK, RIGHT = (5, 340) if "--twin" in sys.argv else (135, 205)


def write(root, length, fork=200):
    data = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
    for n in range(length):
        frame = b"\2" * 12 + b"\x08\0" + struct.pack(">BBHHHBBH", 0x45, 0, 28, n, 0, 64, 17, 0)
        frame += struct.pack(">BBH4BHHHH", 10, n >= fork, n, 11, 0, 0, 1, 1, 53, 8, 0)
        data += struct.pack("<4I", MIDNIGHT_S - 120 + n, 0, len(frame), len(frame)) + frame
    (root / "east").mkdir(exist_ok=True)
    (path := root / "east" / f"{length}.pcap").write_bytes(data)
    return path


def total(site, command):
    for day in DAYS:
        site.must(command, day)
    return sum(site.cells(day)[0].total() for day in DAYS)


def case(root):
    site = Site(root, 3, old=True, settings=["audit_every_s=2"]).up()
    early, copy, whole = write(root, 170), write(root, 140, FORK), write(root, 200)
    for path in (copy, early, whole) if CONTROL else (early, copy, whole):
        site.must("send", path)
    say("0.4.0 has", total(site, "publish"))
    site.stop()
    site.upgrade()
    site.start()
    until(site.serving, 120, "the migration")
    totals = total(site, "publish"), total(site, "rebuild")
    drill = site.run("drill", DAYS[1], "--by", "tap")
    say("drill:", drill.returncode, drill.stdout.strip(), drill.stderr.strip())
    site.must("delete", DAYS[0])
    again = site.run("send", whole)
    say("sent again after a deletion of the first day:", again.returncode, again.stderr.strip())
    shown = totals != (RIGHT, RIGHT) or drill.returncode or again.returncode
    return shown, (
        f"{totals[0]} packets of {RIGHT} after the upgrade, and {totals[1]} after a rebuild; "
        f"`drill` exits {drill.returncode}, and `send` {again.returncode}"
    )


main(case)
