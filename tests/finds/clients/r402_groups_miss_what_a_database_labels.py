"""R402: `--group` puts a 6to4 address in `other`, though `--labels` names it from the same database.

MaxMind's databases lead 2002::/16 and ::ffff:0:0/96 to their IPv4 tree. This script writes a small one that
does so for the first. In the control, that prefix has a tree of its own.
"""

import json
import struct

from common import CONTROL, DAY, built, need, ok, run

RECORD = "record"


def text(word):
    return bytes([0x40 | len(word)]) + word.encode()


def database():
    """Return a database that gives 198.0.0.0/8 the AS number 64500."""
    nodes = [[None, None]]

    def lead(node, bits, target=None):
        for place, bit in enumerate(map(int, bits), 1):
            if target is not None and place == len(bits):
                nodes[node][bit] = target
            elif nodes[node][bit] is None:
                nodes[node][bit] = len(nodes)
                nodes.append([None, None])
            node = nodes[node][bit]
        return node

    lead(ipv4 := lead(0, "0" * 96), f"{198:08b}", RECORD)
    lead(0, f"{0x2002:016b}{198:08b}", RECORD) if CONTROL else lead(0, f"{0x2002:016b}", ipv4)
    numbers = {None: len(nodes), RECORD: len(nodes) + 16}
    tree = b"".join(numbers.get(child, child).to_bytes(3) for node in nodes for child in node)
    facts = {
        "node_count": b"\xc4" + struct.pack(">I", len(nodes)),
        "record_size": b"\xa1\x18",
        "ip_version": b"\xa1\x06",
        "database_type": text("ASN"),
        "languages": b"\x00\x04",
        "binary_format_major_version": b"\xa1\x02",
        "binary_format_minor_version": b"\xa0",
        "build_epoch": b"\x01\x02\x01",
        "description": b"\xe0",
    }
    data = b"\xe1" + text("autonomous_system_number") + b"\xc2" + struct.pack(">H", 64500)
    metadata = bytes([0xE0 | len(facts)]) + b"".join(text(name) + fact for name, fact in facts.items())
    return tree + bytes(16) + data + b"\xab\xcd\xefMaxMind.com" + metadata


def case(folder):
    store = built(folder, [(1, "198.51.100.7", "10.0.0.1"), (2, "2002:c633:6407::1", "2001:db8::1")])
    (names := folder / "asn.mmdb").write_bytes(database())
    question = "top", DAY, "--by", "src-packets", "--json", "--store", store
    labels = [row["label"] for row in json.loads(ok(*question, "--labels", names))]
    need(labels == ["AS64500"] * 2, f"the labels are {labels}")
    found = {row["address"]: row["value"] for row in json.loads(ok(*question, "--group-src", f"{names}:asn"))}
    return found != {"AS64500": 2}, "both packets under AS64500, as the labels have them", found


run(case)
