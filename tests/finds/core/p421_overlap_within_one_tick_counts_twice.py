"""P421: two files of a tap that overlap by one tick of a coarse clock count that tick's packets twice.

The clock has whole milliseconds, and 250 different packets end one file and begin the next.
--control   the files overlap by two ticks.
"""

import json
import struct

from lib import CONTROL, capture, command, last_line, need, run

PACKETS, EACH_TICK, RECORD = 12_000, 250, 50


def case(folder):
    capture(whole := folder / "whole.pcap", "2026-03-01", PACKETS, seed=1)
    data = whole.read_bytes()
    records = [
        data[24:28] + struct.pack("<I", number // EACH_TICK * 1000) + data[at + 8 : at + RECORD]
        for number, at in enumerate(range(24, len(data), RECORD))
    ]
    (tap := folder / "east").mkdir()
    for name, own in ("1.pcap", records[:6000]), ("2.pcap", records[6000 - EACH_TICK * (1 + CONTROL) :]):
        (tap / name).write_bytes(data[:24] + b"".join(own))
    built = command("build", tap, "--out", folder / "store")
    need(built.returncode == 0, last_line(built))
    (day,) = json.loads(command("--store", folder / "store", "days", "--json").stdout)
    return day["packets"] != PACKETS, f"{PACKETS:,} packets", f"{day['packets']:,}"


run(case)
