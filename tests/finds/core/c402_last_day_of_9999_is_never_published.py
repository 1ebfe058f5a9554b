"""C402: a packet dated 9999-12-31 makes a day that can be neither published nor deleted.

A file with one such stray packet is sent, and the stray day is then removed as docs/recovery.md says.
--control   the packet is dated a day earlier.
"""

import struct
from datetime import UTC, datetime

from lib import CONTROL, Cluster, command, last_line, run, say

DAY, STRAY = "2026-03-01", "9999-12-30" if CONTROL else "9999-12-31"
PACKET = bytes.fromhex("4500 0014 0000 0000 40fd 0000 c0000201 c0000202")


def block(kind, body):
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def packet(day, second):
    microseconds = (int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp()) + second) * 10**6
    return block(6, struct.pack("<5I", 0, *divmod(microseconds, 2**32), len(PACKET), len(PACKET)) + PACKET)


def case(folder):
    head = block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
    head += block(1, struct.pack("<HHI", 101, 0, 65535))
    packets = [*(packet(DAY, second) for second in range(200)), packet(STRAY, 43200)]
    (path := folder / "one.pcapng").write_bytes(head + b"".join(packets))
    built = command("build", path, "--out", folder / "built")
    say(f"`build` exits {built.returncode}: {last_line(built)}")
    say("its folder has", command("days", "--store", folder / "built", "--json").stdout.strip())
    cluster = Cluster(folder, 3)
    cluster.ok("send", path, "--tap", "east")
    results = cluster("publish", STRAY, "--timeout", 15), cluster("delete", STRAY)
    failures = [last_line(done) for done in results if done.returncode]
    return failures, "the stray day to be published and deleted", failures or "that"


run(case)
