"""After a deletion of its first day, a watcher sends no more of a sound open file from `tcpdump -i any`.

The file has 17 MB, in 12,000 packets, before midnight. With --control it has Ethernet headers.
"""

import calendar
import json
import os
import random
import struct
import subprocess
import time

from lib import CONTROL, Site, main, say, until

DAYS = "2026-03-02", "2026-03-03"
MIDNIGHT_S = calendar.timegm((2026, 3, 3, 0, 0, 0))
LINK, HEADER = (1, b"\2" * 12) if CONTROL else (113, b"\0\0\0\1\0\6" + b"\2" * 8)


def record(n):
    frame = HEADER + b"\x08\0" + struct.pack(">BBHHHBBH", 0x45, 0, 1428, n, 0, 64, 17, 0)
    frame += struct.pack(">HH4BHHHH", 10 << 8, n, 11, 0, 0, 1, 1, 53, 1408, 0) + random.randbytes(1400)
    time_us = MIDNIGHT_S * 10**6 + (n - 12000) * 10000
    return struct.pack("<4I", *divmod(time_us, 10**6), len(frame), len(frame)) + frame


def packets(site):
    for day in DAYS:
        site.run("publish", day)
    days = {one["day"]: one["packets"] for one in json.loads(site.must("days", "--json").stdout)}
    return [days.get(day, 0) for day in DAYS]


def case(root):
    os.environ["XDG_STATE_HOME"] = str(root)
    site = Site(root, 3).up()
    (folder := root / "east").mkdir()
    watcher = subprocess.Popen([site.program, "send", "--watch", folder, "--store", site.client])
    try:
        with (folder / "any.pcap").open("wb", buffering=0) as file:
            file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, LINK))
            for first, end in (0, 5000), (5000, 13000):
                file.write(b"".join(map(record, range(first, end))))
                until(lambda end=end: sum(packets(site)) == end, 60, "the append")
            site.must("delete", DAYS[0])
            for first in range(13000, 14000, 100):
                file.write(b"".join(map(record, range(first, first + 100))))
                time.sleep(3)
            until(lambda: packets(site) == [12000, 2000], 45, every=3)
            say("while it is open:", found := packets(site))
        until(lambda: packets(site) == [12000, 2000], 120, every=3)
        say("once it is closed:", packets(site))
    finally:
        watcher.terminate()
        watcher.wait()
    return found != [12000, 2000], f"the days have {found} of [12000, 2000] while the file is open"


main(case)
