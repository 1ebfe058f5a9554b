"""Groups have the names that labels give: those of the narrowest entry, or of the database."""

import random
import struct
from ipaddress import ip_address

import pytest

from hypersum.analysis.query.groups import Groups
from hypersum.analysis.reader.labels import Labels
from hypersum.analysis.shared.addresses import words_of


def names(path, addresses):
    """Return the labels of addresses of one family, which must be their groups too."""
    labels, groups, packed = Labels([path]), Groups(str(path)), [ip_address(one).packed for one in addresses]
    numbers = groups.tables[width := len(packed[0])].numbers(words_of(b"".join(packed), width))[:, -1]
    found = [labels.of(one) or "other" for one in addresses]
    assert [groups.names[number] for number in numbers] == found
    return found


@pytest.mark.parametrize("seed", range(8))
def test_the_narrowest_entry_wins_however_it_is_written(tmp_path, seed):
    rng = random.Random(seed)
    spans = [sorted(rng.sample(range(256), 2)) for _ in range(6)] + [[0, 15], [1, 254], [0, 191], [128, 191]]
    spans += [[100, 109], [105, 114]]
    rng.shuffle(spans)
    rows = [f"10.0.0.{lo}-10.0.0.{hi},site{n}\n" for n, (lo, hi) in enumerate(spans)]
    (path := tmp_path / "sites.csv").write_text("".join(["net,name\n", *rows]))
    for host, name in enumerate(names(path, [f"10.0.0.{host}" for host in range(256)])):
        sizes = {f"site{n}": hi - lo for n, (lo, hi) in enumerate(spans) if lo <= host <= hi} or {"other": 0}
        assert set(name.split("; ")) == {own for own in sizes if sizes[own] == min(sizes.values())}


def database(aliases):
    """Give 198.0.0.0/8 the AS number 64500, and lead these IPv6 prefixes, as bits, to the IPv4 tree."""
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

    def text(word):
        return bytes([0x40 | len(word)]) + word.encode()

    lead(ipv4 := lead(0, "0" * 96), f"{198:08b}", "record")
    for bits in aliases:
        lead(0, bits, ipv4)
    numbers = {None: len(nodes), "record": len(nodes) + 16}
    tree = b"".join(numbers.get(child, child).to_bytes(3) for node in nodes for child in node)
    facts = {"node_count": b"\xc4" + struct.pack(">I", len(nodes)), "record_size": b"\xa1\x18"}
    facts |= {"ip_version": b"\xa1\x06", "database_type": text("ASN"), "languages": b"\x00\x04"}
    facts |= {"binary_format_major_version": b"\xa1\x02", "binary_format_minor_version": b"\xa0"}
    facts |= {"build_epoch": b"\x01\x02\x01", "description": b"\xe0"}
    data = b"\xe1" + text("autonomous_system_number") + b"\xc2" + struct.pack(">H", 64500)
    metadata = bytes([0xE0 | len(facts)]) + b"".join(text(name) + fact for name, fact in facts.items())
    return tree + bytes(16) + data + b"\xab\xcd\xefMaxMind.com" + metadata


ALIASES = {
    "2002:c633:6407::1": f"{0x2002:016b}",
    "2001:0:c633:6407::1": f"{0x20010000:032b}",
    "::ffff:c633:6407": f"{0xFFFF:096b}",
}


@pytest.mark.parametrize("count", range(4))
def test_a_database_names_an_ipv4_address_inside_an_ipv6_one(tmp_path, count):
    (path := tmp_path / "asn.mmdb").write_bytes(database([*ALIASES.values()][:count]))
    found = names(path, ["::c633:6407", *ALIASES, "2002:a00:1::1", "2001:db8:c633:6407::1"])
    assert found == ["AS64500"] * (1 + count) + ["other"] * (5 - count)


@pytest.mark.parametrize("bits", [3, 31, 32, 33, 48, 63, 64, 65, 95, 96])
def test_a_database_may_lead_any_prefix_to_its_ipv4_addresses(tmp_path, bits):
    alias = ("110" * 32)[:bits]
    (path := tmp_path / "asn.mmdb").write_bytes(database([f"{0x64FF9B << 64:096b}", alias]))
    inside = [f"{alias}{ipv4:032b}".ljust(128, "1") for ipv4 in (0xC6000000, 0xC6FFFFFF, 0xC7000000, 0)]
    addresses = [
        "64:ff9b::c633:6407",
        *(str(ip_address(int(one, 2))) for one in inside),
        "64:ff9c::c633:6407",
    ]
    assert names(path, addresses) == ["AS64500"] * 3 + ["other"] * 3
