"""Tiny captures whose cells are known without the product's help.

Files of one stream are prefixes of each other, as when a file is sent while it is still growing.
A fork begins like another stream, as a copy does whose end a power cut has spoiled.
"""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import cached_property
from ipaddress import ip_address
from itertools import accumulate
from typing import NamedTuple

import xxhash

from hypersum import periods
from tests.faults.captures import FILE_HEADER, SCANNER, SERVER, UNADDRESSED, WRAPPERS, as_pcapng, record
from tests.simulation.loop import DAY

SHARED_START = 100
FORMS = (
    *[bytes] * 3,
    *map(WRAPPERS.get, (".gz", ".zst", ".xz")),
    as_pcapng,
    lambda data: WRAPPERS[".zst"](as_pcapng(data)),
)
SCANNER_ROW = b"\x01" + ip_address(SCANNER).packed
ARP_KEY = bytes([0, 0, 0, 0, 1, 0, 0, 8, 6])
_HOSTS = ["0.0.0.0", "255.255.255.255", *(f"10.0.0.{n}" for n in range(3))]
_HOSTS6 = ["::", "2001:db8::1", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"]


class Packet(NamedTuple):
    day: str
    hour: int
    keys: tuple  # In both orientations.
    record: bytes


@dataclass(frozen=True, eq=False)
class File:
    tap: str
    packets: tuple
    tail: bytes = b""  # A part of the next record.

    @cached_property
    def records(self):
        return b"".join(packet.record for packet in self.packets)

    @property
    def data(self):
        return FILE_HEADER + self.records + self.tail

    @cached_property
    def name(self):
        """It is sent under this name, by which the judge knows what a receipt holds."""
        return f"{len(self.packets)}-{xxhash.xxh32_hexdigest(self.records)}"

    @cached_property
    def by_identity(self):
        """A packet is the same in two files if they agree up to it, and up to the hundredth."""
        ends = list(accumulate(len(packet.record) for packet in self.packets))
        least = ends[:SHARED_START][-1]
        return {(end, self.records[: max(end, least)]): p for end, p in zip(ends, self.packets, strict=True)}

    @property
    def start_s(self):
        return int.from_bytes(self.records[:4], "little") - periods.start_s(DAY)

    @cached_property
    def days(self):
        return sorted({packet.day for packet in self.packets})

    def is_part_of(self, other):
        """Whether the other has all its packets, but not as a beginning. Those of `draw_parts` then cross."""
        return self.packets[0] != other.packets[0] and {*self.packets} <= {*other.packets}


def _pair(rng):
    pairs = [
        (SCANNER, f"172.16.0.{rng.randrange(200)}"),
        (f"192.168.0.{rng.randrange(200)}", SERVER),
        tuple(rng.choices(_HOSTS, k=2)),
        tuple(rng.choices(_HOSTS6, k=2)),
        UNADDRESSED,
    ]
    return rng.choices(pairs, (6, 3, 6, 1, 1))[0]


def _packet(second, stream, pair):
    when, keys = datetime.fromtimestamp(second, UTC), (ARP_KEY,)
    if pair != UNADDRESSED:
        source, destination = (ip_address(address).packed for address in pair)
        wide = len(source) > 4
        keys = bytes([1 + wide]) + source + destination, bytes([3 + wide]) + destination + source
    return Packet(when.date().isoformat(), when.hour, keys, record(second, stream, pair))


def file_of(stream, *, start_s, packets, cells=None):
    """Return a stream's first packets, one a second from `start_s` into the day."""
    rng, first_s = random.Random(f"{stream} {start_s}"), periods.start_s(DAY) + start_s
    pairs = [_pair(rng) for _ in range(cells or packets)]
    timed = (_packet(first_s + at, stream, pairs[at % len(pairs)]) for at in range(packets))
    return File(f"tap{stream % 3}", tuple(timed))


def spliced(beginning, shared, rest):
    """Return a file that starts with so many packets of one, and goes on as another."""
    return File(rest.tap, beginning.packets[:shared] + rest.packets[shared:])


def draw_files(streams, *, midnight):
    """Some streams run on into the next hour, and with `midnight` into the next day."""
    files = []
    for stream in range(streams):
        start_s = random.choice([23, 23, 22, 24][: 3 + midnight]) * 3600 - random.choice(
            [1, 3, 8, 20, 30, 40]
        )
        count = random.randint(1, 10)
        sizes = {count, *random.choices(range(1, count + 1), k=random.choice([0, 0, 1, 2]))}
        files += [file_of(stream, start_s=start_s, packets=size) for size in sorted(sizes)]
    return files


def draw_forks(count):
    """Return files that part from each other before, at and after the hundredth packet, around midnight."""
    start_s, lengths = 86400 - random.choice([1, 50, 99, 100, 101, 110, 200]), [1, 2, 60, 99, 100, 101, 115]
    tree = [file_of(100, start_s=start_s, packets=130, cells=5)]
    for stream in range(101, 101 + random.randint(1, 3)):
        other = file_of(stream, start_s=start_s, packets=130, cells=5)
        tree.append(spliced(random.choice(tree), random.choice(lengths), other))
    drawn = (random.choice(tree) for _ in range(count))
    files = (File(file.tap, file.packets[: random.choice([*lengths, 120, 130, 130])]) for file in drawn)
    return list({file.name: file for file in files}.values())


def draw_parts():
    """Return a file, which may pass midnight, and a long or a short part of it."""
    whole = file_of(200, start_s=86400 - random.choice([50, 200]), packets=130, cells=5)
    first, end = random.choice([(10, 120), (10, 120), (40, 60)])
    return [whole, File(whole.tap, whole.packets[first:end])]


def longest(files, day):
    """Return a day's files, without those that are the beginning of another."""
    own = {file.records: file for file in files if day in file.days}
    return [
        file for data, file in own.items() if not any(one != data and one.startswith(data) for one in own)
    ]


def distinct(files, day):
    """Return the day's packets that count, by the words of the counting rule."""
    added = {}
    for file in longest(files, day):
        added |= file.by_identity
    return {identity: packet for identity, packet in added.items() if packet.day == day}


def truth(files, day):
    """Return each period's matrix as a dictionary."""
    matrices = defaultdict(Counter)
    for packet in distinct(files, day).values():
        for period in packet.hour, periods.WHOLE_DAY:
            matrices[period].update(packet.keys)
    return matrices
