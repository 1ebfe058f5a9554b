"""Public captures with tshark's answers, from the folder that HYPERSUM_CAPTURES names."""

import json
import os
from collections import Counter
from pathlib import Path

from hypersum.periods import day_of

FOLDER = Path(os.environ.get("HYPERSUM_CAPTURES", ""))
ANSWERS = sorted(FOLDER.rglob("*.expected.json")) if FOLDER.name else []
CAPTURES = [path.with_name(path.name.removesuffix(".expected.json")) for path in ANSWERS]
REFUSED = {"usb.pcap": r"link type 288 \(USB", "wifi-radiotap.pcap": r"link type 127 \(802.11"}
READABLE = [path for path in CAPTURES if path.name not in REFUSED]


def check(path, cells):
    """`cells` maps (epoch hour, source, destination) to packets."""
    expected = json.loads(Path(f"{path}.expected.json").read_text())
    addressed, hours = Counter(), Counter()
    for (hour, src, dst), packets in cells.items():
        hours[f"{day_of(hour)}T{hour % 24:02}"] += packets
        if src != "unaddressed":
            addressed[src, dst] += packets
    assert addressed == {(src, dst): packets for src, dst, packets in expected["cells"]}
    assert hours.total() == expected["packets"] == addressed.total() + expected["unaddressed"]
    # Untimed packets join an hour that timed ones have.
    assert hours.keys() == expected["hours"].keys()
    assert hours >= Counter(expected["hours"])
    assert (hours - Counter(expected["hours"])).total() == expected["untimed"]
    return expected
