"""Cells of the generator's traffic, drawn without its packets, so that a large day takes seconds to make.

Links, hosts, bursts, IPv6, the server, the scanner and the flood follow `hypersum.generate`.
"""

import struct
from collections.abc import Iterator, Sequence

import numpy as np
import zstandard

from hypersum.generate import flows, laws
from hypersum.generate.traffic import Traffic
from hypersum.matrix.cells import Cells, Words, count_keys
from hypersum.matrix.keys import Section
from hypersum.periods import start_s

DAY = "2027-01-04"
NETWORK = flows.Network(Traffic(DAY, 10**6))
SALTS, CHUNK = NETWORK._salts, 1 << 16
SERVER_SHARE, IPV6_SHARE = 0.08, 0.05
MOST_PACKETS = 3  # For a cell in one capture, which keeps the captures small.
IP_HEADS = {Section.SRC4: "450000140000000040fd0000", Section.SRC6: "600000000000fd40"}


def packets_for(cells: float) -> float:
    """Return the packets of a day with so many cells, of which a scanner has a quarter."""
    packets = cells * 20
    for _ in range(20):
        packets *= cells * 0.75 / 1.1 / laws.expected_cells(packets * (1 - SERVER_SHARE))
    return packets


def _drawn(law: laws.PowerLaw, packets: float, random: np.random.Generator) -> Iterator[tuple[Words, Words]]:
    """Yield ranks and their packets. Likely ranks get a Poisson count, and the others are drawn singly."""
    bursts, whole = packets / laws.MEAN_BURST, 1 - law._tail(law.size)
    head = law.rank_with(1 / bursts)
    for start in range(0, head, CHUNK):
        ranks = np.arange(start, min(head, start + CHUNK) + 1)
        found = random.poisson(-np.diff(law._tail(ranks)) / whole * bursts)
        single = laws.BURSTS[random.integers(1024, size=len(found))]
        counts = np.where(found == 1, single, found * laws.MEAN_BURST)
        yield ranks[:-1][found > 0].astype(np.uint64), counts[found > 0].astype(np.uint64)
    edge = float((1 - law._tail(head)) / whole)
    for left in range(int(bursts * (1 - edge)), 0, -CHUNK):
        size = min(left, CHUNK)
        counts = laws.BURSTS[random.integers(1024, size=size)].astype(np.uint64)
        yield law.ranks(random.uniform(edge, 1, size)), counts


def traffic(
    packets: float,
    seed: Sequence[int],
    day_packets: float,
    *,
    ipv6: bool,
    scan: range = range(0),
    flood: range = range(0),
) -> list[Cells]:
    """Return the cells of so many packets, by family. `scan` and `flood` number the planted hosts' peers."""
    random, found = np.random.default_rng(seed), []
    shares = {Section.SRC4: 1 - IPV6_SHARE, Section.SRC6: IPV6_SHARE} if ipv6 else {Section.SRC4: 1}
    for section, share in shares.items():
        parts, is_wide = [], section.words > 1
        for links, counts in _drawn(laws.LINKS, packets * share * (1 - SERVER_SHARE), random):
            draws = ((laws.scramble(links + salt) >> 11).view(np.int64) / 2**53 for salt in SALTS)
            sides = enumerate((laws.SOURCES, laws.DESTINATIONS))
            src, dst = (NETWORK.hosts(law.ranks(next(draws)), side, ipv6=is_wide) for side, law in sides)
            parts.append((np.hstack([src, dst]) if is_wide else src << 32 | dst, counts))
        if not is_wide:
            size = 0.1 * laws.expected_cells(day_packets * (1 - SERVER_SHARE))
            clients = laws.PowerLaw(size=size, slope=1.1, offset=20)
            for ranks, counts in _drawn(clients, packets * SERVER_SHARE, random):
                parts.append((flows._distinct_addresses(ranks, SALTS[7]) << 32 | int(flows.SERVER), counts))
            targets, bots = (
                flows._distinct_addresses(np.arange(numbers.start, numbers.stop, dtype=np.uint64), salt)
                for numbers, salt in ((scan, SALTS[5]), (flood, SALTS[6]))
            )
            for keys in int(flows.SCANNER) << 32 | targets, bots << 32 | int(flows.VICTIM):
                parts.append((keys, np.ones(len(keys), np.uint64)))
        cells = count_keys(section, *map(np.concatenate, zip(*parts, strict=True)))
        found.append(Cells(section, cells.keys, np.minimum(cells.counts, MOST_PACKETS)))
    return found


def hour(cells: float, number: int, *, ipv6: bool) -> list[Cells]:
    """Return an hour of a day of about so many cells. The scanner runs in hours 12 to 15."""
    packets, scanned = packets_for(cells), int(cells / 16) * (12 <= number < 16)
    scan = range(number * scanned, (number + 1) * scanned)
    return traffic(packets / 24, [0, number], packets, ipv6=ipv6, scan=scan)


def capture(parts: Sequence[Cells], hour: int, number: int) -> bytes:
    """Return a file of bare IP headers. Its `number` sets it apart from the others of its hour."""
    data = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 40, 101)]
    for cells in parts:
        head, words = bytes.fromhex(IP_HEADS[cells.section]), cells.section.words
        keys = np.repeat(cells.keys, cells.counts.astype(np.int64), axis=0)
        fields = [("time", "<u4", 2), ("sizes", "<u4", 2), ("ip", f"S{len(head)}"), ("key", ">u8", (words,))]
        records = np.zeros(len(keys), fields)
        records["time"], records["sizes"] = (start_s(DAY) + 3600 * hour, number), len(head) + 8 * words
        records["ip"], records["key"] = head, keys
        data.append(records.tobytes())
    return zstandard.compress(b"".join(data), 1)
