"""Tiny captures whose cells are known without the product's help.

Files of one stream are prefixes of each other, as when a file is sent while it is still growing.
"""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime
from ipaddress import ip_address

import xxhash

from hypersum import periods
from tests.faults.captures import FILE_HEADER, SCANNER, SERVER, UNADDRESSED, record
from tests.simulation.loop import DAY

SCANNER_ROW = b"\x01" + ip_address(SCANNER).packed
ARP_KEY = bytes([0, 0, 0, 0, 1, 0, 0, 8, 6])
_HOSTS = ["0.0.0.0", "255.255.255.255", *(f"10.0.0.{n}" for n in range(3))]
_HOSTS6 = ["::", "2001:db8::1", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"]


@dataclass(frozen=True, eq=False)
class File:
    tap: str
    stream: int
    data: bytes
    packets: tuple  # Each one's day, hour, and keys in both orientations.

    @property
    def digest(self):
        return xxhash.xxh3_128_digest(self.data)

    @property
    def days(self):
        return sorted({day for day, _, _ in self.packets})


def _pair(rng):
    pairs = [
        (SCANNER, f"172.16.0.{rng.randrange(200)}"),
        (f"192.168.0.{rng.randrange(200)}", SERVER),
        tuple(rng.choices(_HOSTS, k=2)),
        tuple(rng.choices(_HOSTS6, k=2)),
        UNADDRESSED,
    ]
    return rng.choices(pairs, (6, 3, 6, 1, 1))[0]


def _packet(second, pair):
    when = datetime.fromtimestamp(second, UTC)
    if pair == UNADDRESSED:
        return when.date().isoformat(), when.hour, (ARP_KEY,)
    source, destination = (ip_address(address).packed for address in pair)
    wide = len(source) > 4
    keys = bytes([1 + wide]) + source + destination, bytes([3 + wide]) + destination + source
    return when.date().isoformat(), when.hour, keys


def file_of(stream, *, start_s, packets):
    """Return a stream's first packets, one a second from `start_s` into the day."""
    rng, first_s = random.Random(f"{stream} {start_s}"), periods.start_s(DAY) + start_s
    timed = [(first_s + number, _pair(rng)) for number in range(packets)]
    data = FILE_HEADER + b"".join(record(second, stream, pair) for second, pair in timed)
    return File(f"tap{stream % 3}", stream, data, tuple(_packet(*packet) for packet in timed))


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


def longest(files):
    return {file.stream: file for file in sorted(files, key=lambda file: len(file.packets))}.values()


def truth(files, day):
    """Return each period's matrix as a dictionary, with each packet of a stream counted once."""
    matrices = defaultdict(Counter)
    for file in longest(files):
        for packet_day, hour, keys in file.packets:
            for period in (hour, periods.WHOLE_DAY) if packet_day == day else ():
                matrices[period].update(keys)
    return matrices
