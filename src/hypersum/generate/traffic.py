"""The plan of a day: how many packets of each kind every tap sees, when, and in which file.

It is a pure function of `Traffic`, and cheap, so each machine can work out its own part alone.
"""

import heapq
import re
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.generate.laws import Floats, expected_cells, expected_pairs

DAY_MINUTES = 1440
FILE_PACKETS = 5_200_000  # Five minutes of an average tap, on a day of 60 billion packets.
BATCH_PACKETS = 32_768  # Keeps a batch's records, 2.6 MB, near the processor's cache.
MAX_PACKETS = 2 * 10**11  # Beyond it, a flood would run out of IPv4 addresses.
MAX_TAPS = 1000
SERVER_SHARE = 0.08
CLIENT_CELLS = 0.1  # The server's clients, for each ordinary cell. No ordinary host has a tenth as many.


class Kind(IntEnum):
    SCAN = 0  # Each goes to an address that no other does.
    FLOOD = 1  # Each comes from an address that no other does.
    NEW_CLIENT = 2  # One for each of the server's clients.
    SERVER = 3
    TCP = 4
    UDP = 5
    IPV6 = 6
    ARP = 7


ORDINARY_SHARES = {Kind.UDP: 0.12, Kind.IPV6: 0.05, Kind.ARP: 0.001}  # TCP has the rest.

Minutes = tuple[int, int]  # A half-open stretch of the day.


class Traffic(Struct, frozen=True):
    day: str
    packets: int
    taps: int = 40
    seed: int = 0
    scanner: Minutes | None = (14 * 60, 15 * 60)
    flood: Minutes | None = None
    file_packets: int = FILE_PACKETS

    def __post_init__(self) -> None:
        limits = {"packets": (1, MAX_PACKETS), "taps": (1, MAX_TAPS), "seed": (0, 2**63 - 1)}
        limits["file_packets"] = (max(1, self.packets // 10**6), MAX_PACKETS)
        for name, (least, most) in limits.items():
            if not least <= getattr(self, name) <= most:
                raise HypersumError(f"{name.replace('_', ' ')} must be from {least:,} to {most:,}")
        if not "1970" <= self.day < "2106":
            raise HypersumError(f"{self.day} doesn't fit a pcap timestamp: choose a day from 1970 to 2105")


class Stretch(NamedTuple):
    """Packets that one tap sees within one hour, with the kinds evenly mixed."""

    start_us: int  # From midnight.
    end_us: int
    kinds: tuple[range, ...]  # Each kind's packets are numbered through the day.
    second_scanner: bool = False  # Its scan comes from an address that the rest of the day doesn't have.
    sparse: bool = False  # Its hosts are others, and pair up anew for each packet, so most are new cells.

    @property
    def packets(self) -> int:
        return sum(map(len, self.kinds))

    @property
    def hour(self) -> int:
        return self.start_us // 3_600_000_000

    def cut(self, start: int, stop: int) -> "Stretch":
        """Return packets [start, stop). Neighbouring cuts share no packet and lose none."""
        left, span_us = self.packets, self.end_us - self.start_us
        start_us, end_us = (self.start_us + span_us * edge // left for edge in (start, stop))
        kinds = []
        for numbers in self.kinds:
            first, last = (len(numbers) * edge // max(left, 1) for edge in (start, stop))
            kinds.append(numbers[first:last])
            start, stop, left = start - first, stop - last, left - len(numbers)
        return self._replace(start_us=start_us, end_us=end_us, kinds=tuple(kinds))


class File(NamedTuple):
    tap: str
    stem: str
    stretches: tuple[Stretch, ...]

    @property
    def packets(self) -> int:
        return sum(stretch.packets for stretch in self.stretches)

    def batches(self) -> Iterator[Stretch]:
        for stretch in self.stretches:
            for start in range(0, stretch.packets, BATCH_PACKETS):
                yield stretch.cut(start, min(start + BATCH_PACKETS, stretch.packets))


def parse_minutes(text: str) -> Minutes | None:
    """Read an hour (`14`), hours with both ends included (`9-14`), times (`23:55-24:00`) or `none`."""
    if text == "none":
        return None
    start = stop = 0
    if hours := re.fullmatch(r"(\d\d?)(?:-(\d\d?))?", text):
        start, stop = int(hours[1]) * 60, int(hours[2] or hours[1]) * 60 + 60
    elif times := re.fullmatch(r"(\d\d?):([0-5]\d)-(\d\d?):([0-5]\d)", text):
        start, stop = int(times[1]) * 60 + int(times[2]), int(times[3]) * 60 + int(times[4])
    if not start < stop <= DAY_MINUTES:
        raise HypersumError(f"{text!r} is not a part of a day: write 14, 9-14, 23:55-24:00 or none")
    return start, stop


def totals(traffic: Traffic) -> list[int]:
    """Return the day's packets of each kind.

    The scanner gets a quarter of the cells. A flood then gets as many cells as all the rest.
    """
    counts = [0] * len(Kind)
    server = round(traffic.packets * SERVER_SHARE)
    ordinary = traffic.packets - server
    for _ in range(4):  # The scanner and the flood take their packets from the ordinary ones.
        cells = expected_cells(ordinary)
        counts[Kind.NEW_CLIENT] = min(server, int(cells * CLIENT_CELLS) + 1)
        cells += counts[Kind.NEW_CLIENT]
        counts[Kind.SCAN] = int(cells / 3) if traffic.scanner else 0
        counts[Kind.FLOOD] = int(cells + counts[Kind.SCAN]) if traffic.flood else 0
        ordinary = traffic.packets - server - counts[Kind.SCAN] - counts[Kind.FLOOD]
    counts[Kind.SERVER] = server - counts[Kind.NEW_CLIENT]
    for kind, share in ORDINARY_SHARES.items():
        counts[kind] = int(ordinary * share)
    counts[Kind.TCP] = traffic.packets - sum(counts)
    return counts


def _rates(traffic: Traffic) -> Floats:
    """Return the share of each kind's packets that falls in each minute."""
    minute = np.arange(DAY_MINUTES)
    rates = np.tile(1 + 0.3 * np.cos((minute // 60 - 17) * np.pi / 12), (len(Kind), 1))
    for kind, minutes in (Kind.SCAN, traffic.scanner), (Kind.FLOOD, traffic.flood):
        if minutes:
            rates[kind] = (minutes[0] <= minute) & (minute < minutes[1])
    return np.asarray(rates / rates.sum(axis=1, keepdims=True))


def _deal(total: int, weights: Floats) -> list[range]:
    """Cut `total` consecutive numbers into runs in proportion to the weights."""
    running = np.cumsum(weights)
    ends = (running / running[-1] * total).round().astype(np.int64)
    return [range(start, stop) for start, stop in pairwise([0, *ends.tolist()])]


def tap_name(index: int) -> str:
    return f"tap{index + 1:02}"


def _rotate(traffic: Traffic, tap: str, stretches: Sequence[Stretch]) -> Iterator[File]:
    """Cut a tap's day into equal files, as a tap that rotates by size does."""
    edges = [0, *accumulate(stretch.packets for stretch in stretches)]
    count = min(edges[-1], max(1, round(edges[-1] / traffic.file_packets)))
    for index in range(count):
        start, stop = edges[-1] * index // count, edges[-1] * (index + 1) // count
        pieces = (
            stretch.cut(max(start, first) - first, min(stop, last) - first)
            for stretch, (first, last) in zip(stretches, pairwise(edges), strict=True)
            if max(start, first) < min(stop, last)
        )
        yield File(tap, f"{traffic.day}-{index:04}", tuple(pieces))


def plan_files(traffic: Traffic, part: int = 0, parts: int = 1) -> list[File]:
    """Return the files of one of `parts` nearly equal parts of the day, in the order that they end."""
    edges = sorted({*range(0, DAY_MINUTES + 1, 60), *(traffic.scanner or ()), *(traffic.flood or ())})
    tap_sizes = 1 / (np.arange(traffic.taps) + 8)  # Of 40, the busiest sees six times the quietest.
    dealt = [
        _deal(total, np.outer(np.add.reduceat(rates, edges[:-1]), tap_sizes).ravel())
        for total, rates in zip(totals(traffic), _rates(traffic), strict=True)
    ]
    files: list[File] = []
    for tap in range(traffic.taps):
        stretches = [
            Stretch(start * 60_000_000, stop * 60_000_000, tuple(k[at * traffic.taps + tap] for k in dealt))
            for at, (start, stop) in enumerate(pairwise(edges))
        ]
        files += _rotate(traffic, tap_name(tap), stretches)

    loads, mine = [(0, index) for index in range(min(parts, len(files)))], []
    for file in sorted(files, key=lambda file: -file.packets):
        load, index = loads[0]
        heapq.heapreplace(loads, (load + file.packets, index))
        if index == part:
            mine.append(file)
    return sorted(mine, key=lambda file: file.stretches[-1].end_us)


class Late(NamedTuple):
    """The shape of a file that comes after the day's own."""

    packets: int
    minutes: int  # The last of the last hour.
    scan: int = 0  # So many of its packets are a second scanner's.
    flood: int = 0


def late_files(traffic: Traffic, shapes: Iterable[Late]) -> Iterator[File]:
    """Yield a further file for each shape."""
    day_totals, rates = totals(traffic), _rates(traffic)
    firsts = day_totals
    for number, (packets, minutes, scan, flood) in enumerate(shapes):
        mix = list(map(len, _deal(packets - scan - flood, rates[:, -minutes:].sum(axis=1) * day_totals)))
        mix[Kind.SCAN] += scan
        mix[Kind.FLOOD] += flood
        kinds = tuple(range(first, first + share) for first, share in zip(firsts, mix, strict=True))
        firsts = [numbers.stop for numbers in kinds]
        stretch = Stretch((DAY_MINUTES - minutes) * 60_000_000, DAY_MINUTES * 60_000_000, kinds, scan > 0)
        yield File(tap_name(number % traffic.taps), f"{traffic.day}-late{number:04}", (stretch,))


def sparse_files(traffic: Traffic, factor: float, parts: int) -> list[File]:
    """Return further files, as many for each part, that make the day's cells `factor` times as many."""
    counts = totals(traffic)
    planted = counts[Kind.SCAN] + counts[Kind.FLOOD] + counts[Kind.NEW_CLIENT]
    packets = wanted = (factor - 1) * (planted + expected_cells(sum(counts[Kind.TCP :])))
    for _ in range(8):  # Some pairs come again.
        packets *= wanted / expected_pairs(packets)
    count, files = max(1, round(packets / traffic.file_packets / parts)) * parts, []
    for number, numbers in enumerate(_deal(round(packets), np.ones(count))):
        kinds = tuple(numbers if kind == Kind.TCP else range(0) for kind in Kind)
        start_us = number * 24 // count * 3_600_000_000
        stretch = Stretch(start_us, start_us + 3_600_000_000, kinds, sparse=True)
        files.append(File(tap_name(number % traffic.taps), f"{traffic.day}-sparse{number:04}", (stretch,)))
    return files
