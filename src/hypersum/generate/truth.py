"""What a day's matrices must hold, counted from the flows before they become packets.

`Truth` takes a few kilobytes at any size, and the truths of a day's parts add up. `every_cell`
draws the flows again, for days whose cells fit in memory.
"""

from collections.abc import Iterable, Iterator
from functools import cache
from ipaddress import ip_address
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field

from hypersum.generate.flows import Counts, Flows, Network, planted_host
from hypersum.generate.laws import DESTINATIONS, SOURCES, Words, expected_links, scramble
from hypersum.generate.traffic import File, Kind, Stretch, Traffic
from hypersum.periods import HOURS, WHOLE_DAY

ARP = ("unaddressed", "ethertype-0x0806")
SAMPLE_LINKS = (1000, 20_000, 30)  # A row and a column of about each size are kept whole.
Peers = dict[str, int]  # Packets by the other end's address.


def by_hour() -> list[int]:
    return [0] * len(HOURS)


class Truth(Struct):
    traffic: Traffic
    files: int = 0
    packets: list[int] = field(default_factory=by_hour)
    unaddressed: list[int] = field(default_factory=by_hour)
    checksums: list[int] = field(default_factory=by_hour)  # See `checksum`.
    # The planted hosts' distinct peers. The server's are exact once all of the day's parts are added.
    fan_out: dict[str, int] = {}
    fan_in: dict[str, int] = {}
    rows: dict[str, Peers] = {}  # Every cell of the sampled sources over the day.
    columns: dict[str, Peers] = {}

    def add(self, other: "Truth") -> None:
        """Include the truth about other files of the same day."""
        if other.traffic != self.traffic:
            raise ValueError("these truths are about different days")
        self.files += other.files
        for hour in HOURS:
            self.packets[hour] += other.packets[hour]
            self.unaddressed[hour] += other.unaddressed[hour]
            self.checksums[hour] = (self.checksums[hour] + other.checksums[hour]) % 2**64
        _add_counts(self.fan_out, other.fan_out.items())
        _add_counts(self.fan_in, other.fan_in.items())
        for mine, theirs in (self.rows, other.rows), (self.columns, other.columns):
            for host, peers in theirs.items():
                _add_counts(mine.setdefault(host, {}), peers.items())

    def period(self, period: int) -> tuple[int, int, int]:
        """Return the packets, unaddressed packets and checksum of an hour or of `WHOLE_DAY`."""
        hours = slice(None) if period == WHOLE_DAY else slice(period, period + 1)
        return sum(self.packets[hours]), sum(self.unaddressed[hours]), sum(self.checksums[hours]) % 2**64


def _add_counts(counts: dict[str, int], more: Iterable[tuple[str, int]]) -> None:
    for name, count in more:
        counts[name] = counts.get(name, 0) + count


def checksum(keys: Words, packets: Counts | Words) -> int:
    """Return the sum of packets * hash(source, destination) over addressed cells, modulo 2**64."""
    hashes = np.full(len(keys), keys.shape[1], np.uint64)
    for words in keys.T:
        hashes = scramble(hashes + words)
    # With an odd hash, no error in a single count can cancel.
    return int(((hashes | 1) * packets.view(np.uint64)).sum())


def addresses(key: Words) -> tuple[str, str]:
    """Return a key's source and destination as text."""
    packed = key.astype(">u8").tobytes()
    return str(ip_address(packed[: len(packed) // 2])), str(ip_address(packed[len(packed) // 2 :]))


@cache
def sampled_hosts(traffic: Traffic) -> tuple[tuple[str, ...], ...]:
    """Return the sources whose rows the truth keeps, and the destinations whose columns it keeps."""
    network, links, sides = Network(traffic), expected_links(traffic.packets), []
    for side, law in enumerate((SOURCES, DESTINATIONS)):
        ranks = np.array([law.rank_with(size / links) for size in SAMPLE_LINKS], np.uint64)
        v4, v6 = network.hosts(ranks, side, ipv6=False), network.hosts(ranks[:1], side, ipv6=True)
        packed = [host.tobytes() for host in (*v4.astype(">u4"), *v6.astype(">u8"))]
        sides.append(tuple(str(ip_address(host)) for host in dict.fromkeys(packed)))
    return tuple(sides)


class Tally:
    """Builds a `Truth` from the batches that it is shown."""

    def __init__(self, traffic: Traffic) -> None:
        sides = sampled_hosts(traffic)
        self.truth = Truth(traffic)
        for side, hosts in enumerate(sides):
            self._lines(side).update({host: {} for host in hosts})
        # An address's last 32 bits pick out the few flows that deserve a closer look.
        self._endings = [np.array([int(ip_address(h)) % 2**32 for h in hosts], np.uint32) for hosts in sides]

    def _lines(self, side: int) -> dict[str, Peers]:
        return self.truth.columns if side else self.truth.rows

    def count(self, batch: Stretch, drawn: list[Flows]) -> None:
        truth, hour = self.truth, batch.hour
        for kind, keys, packets in drawn:
            truth.packets[hour] += int(packets.sum())
            if kind == Kind.ARP:
                truth.unaddressed[hour] += int(packets.sum())
                continue
            truth.checksums[hour] = (truth.checksums[hour] + checksum(keys, packets)) % 2**64
            if kind in (Kind.SCAN, Kind.FLOOD, Kind.NEW_CLIENT):
                host = planted_host(kind, batch)
                _add_counts(truth.fan_out if kind == Kind.SCAN else truth.fan_in, [(str(host), len(keys))])
            self._sample(keys, packets)

    def _sample(self, keys: Words, packets: Counts) -> None:
        last_words = (keys[:, 0] >> 32, keys[:, 0]) if keys.shape[1] == 1 else (keys[:, 1], keys[:, 3])
        for side, column in enumerate(last_words):
            for index in np.flatnonzero(
                (column.astype(np.uint32) == self._endings[side][:, None]).any(axis=0)
            ):
                ends = addresses(keys[index])
                if (peers := self._lines(side).get(ends[side])) is not None:
                    _add_counts(peers, [(ends[1 - side], int(packets[index]))])


def truth_of(network: Network, files: Iterable[File]) -> Truth:
    """Return the truth about files without making them, which is ten times faster."""
    tally = Tally(network.traffic)
    for file in files:
        tally.truth.files += 1
        for batch in file.batches():
            tally.count(batch, network.draw(batch))
    return tally.truth


class Matrix(NamedTuple):
    """Keys are as in `Flows`, sorted and distinct."""

    keys: Words
    packets: Counts


def sum_by_key(parts: Iterable[Matrix], words: int) -> Matrix:
    nothing = Matrix(np.empty((0, words), np.uint64), np.empty(0, np.int64))
    keys, packets = (np.concatenate(column) for column in zip(nothing, *parts, strict=True))
    order = np.argsort(keys[:, 0]) if words == 1 else np.lexsort(keys.T[::-1])
    keys, starts = keys[order], np.ones(len(keys), np.bool_)
    starts[1:] = (keys[1:] != keys[:-1]).any(axis=1)
    return Matrix(keys[starts], np.add.reduceat(packets[order], np.flatnonzero(starts)))


def every_cell(network: Network, files: Iterable[File]) -> Iterator[tuple[int, dict[int, Matrix]]]:
    """Yield the addressed cells of each hour and then of `WHOLE_DAY`, by the words in their keys."""
    batches = [batch for file in files for batch in file.batches()]
    hours = []
    for hour in HOURS:
        drawn = [flows for batch in batches if batch.hour == hour for flows in network.draw(batch)]
        hours.append(
            {
                words: sum_by_key(
                    (Matrix(*flows[1:]) for flows in drawn if flows.keys.shape[1] == words), words
                )
                for words in (1, 4)
            }
        )
        yield hour, hours[-1]
    yield WHOLE_DAY, {words: sum_by_key((hour[words] for hour in hours), words) for words in (1, 4)}
