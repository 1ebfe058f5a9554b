"""Who talks to whom: the bursts of packets in a batch, with their addresses.

The planted hosts lie above every drawn address, and their peers are numbered one to one. So the
scanners' fan-outs and the two fan-ins are known exactly, however large the day.
"""

from ipaddress import IPv4Address
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from hypersum.errors import HypersumError
from hypersum.generate.laws import (
    BURSTS,
    DESTINATIONS,
    LINKS,
    MEAN_BURST,
    SOURCES,
    PowerLaw,
    Words,
    scramble,
)
from hypersum.generate.traffic import Kind, Stretch, Traffic, totals
from hypersum.periods import start_s

SCANNER = IPv4Address("203.0.113.9")
SECOND_SCANNER = IPv4Address("203.0.113.77")
SERVER = IPv4Address("198.51.100.7")
VICTIM = IPv4Address("192.0.2.80")
_FIRST_ADDRESS, _ADDRESSES = 1 << 24, 191 << 24  # 1.0.0.0 to 191.255.255.255

Counts = npt.NDArray[np.int64]


class Flows(NamedTuple):
    kind: Kind
    # A row for each flow, source then destination: one word for IPv4, four for IPv6, none for ARP.
    keys: Words
    packets: Counts


class Network:
    """The hosts and links of a seed, which are the same on every day."""

    def __init__(self, traffic: Traffic) -> None:
        self.traffic = traffic
        self._salts = np.random.default_rng(traffic.seed).bit_generator.random_raw(8)
        self._clients = PowerLaw(size=totals(traffic)[Kind.NEW_CLIENT], slope=1.1, offset=20)

    def random(self, batch: Stretch, purpose: int) -> np.random.Generator:
        """Return numbers that depend on nothing but the batch, so batches can be made in any order."""
        place = [start_s(self.traffic.day), *(numbers.start for numbers in batch.kinds)]
        return np.random.default_rng(np.array([self.traffic.seed, purpose, *place], np.uint64))

    def draw(self, batch: Stretch) -> list[Flows]:
        random = self.random(batch, purpose=0)
        return [self._draw(kind, batch, random) for kind in Kind if batch.kinds[kind]]

    def _draw(self, kind: Kind, batch: Stretch, random: np.random.Generator) -> Flows:
        numbers = batch.kinds[kind]
        if batch.sparse:
            src, dst = (
                self.hosts(law.ranks(random.random(len(numbers))) + int(law.size), side, ipv6=False)
                for side, law in enumerate((SOURCES, DESTINATIONS))
            )
            return Flows(kind, _pair(src, dst), np.ones(len(numbers), np.int64))
        if kind == Kind.ARP:
            return Flows(kind, np.empty((len(numbers), 0), np.uint64), np.ones(len(numbers), np.int64))
        if kind in (Kind.SCAN, Kind.FLOOD, Kind.NEW_CLIENT):
            if numbers.stop > _ADDRESSES:
                raise HypersumError("the scan or flood has used up the IPv4 addresses: make fewer packets")
            ranks = np.arange(numbers.start, numbers.stop, dtype=np.uint64)
            return Flows(kind, self._planted(kind, batch, ranks), np.ones(len(ranks), np.int64))
        packets = _bursts(len(numbers), random)
        uniform = random.random(len(packets))
        if kind == Kind.SERVER:
            return Flows(kind, self._planted(kind, batch, self._clients.ranks(uniform)), packets)
        links = LINKS.ranks(uniform)
        ipv6 = kind == Kind.IPV6
        src, dst = (
            self.hosts(law.ranks((scramble(links + salt) >> 11).view(np.int64) / 2**53), side, ipv6=ipv6)
            for side, (law, salt) in enumerate(zip((SOURCES, DESTINATIONS), self._salts, strict=False))
        )
        return Flows(kind, np.hstack([src, dst]) if ipv6 else _pair(src, dst), packets)

    def hosts(self, ranks: Words, side: int, *, ipv6: bool) -> Words:
        """Return the addresses of sources (side 0) or destinations (1), one word or two in a row.

        Runs of 16 ranks share an IPv4 /20 or an IPv6 /48, so that prefixes are skewed too.
        """
        network, host = scramble((ranks >> 4) + self._salts[2 + side]), scramble(ranks + self._salts[4])
        if ipv6:
            return np.column_stack([0x2 << 60 | network >> 20 << 16 | host >> 60, host])
        prefix = (network >> 32) * (_ADDRESSES >> 12) >> 32 << 12
        return np.asarray(prefix + (host >> 52) + _FIRST_ADDRESS, np.uint64)[:, None]

    def _planted(self, kind: Kind, batch: Stretch, ranks: Words) -> Words:
        host = int(planted_host(kind, batch))
        if kind == Kind.SCAN:
            return _pair(host, _distinct_addresses(ranks, self._salts[5]))
        return _pair(_distinct_addresses(ranks, self._salts[6 if kind == Kind.FLOOD else 7]), host)


def planted_host(kind: Kind, batch: Stretch) -> IPv4Address:
    if kind == Kind.SCAN:
        return SECOND_SCANNER if batch.second_scanner else SCANNER
    return VICTIM if kind == Kind.FLOOD else SERVER


def _pair(src: Words | int, dst: Words | int) -> Words:
    return np.asarray(src << 32 | dst, np.uint64)


def _bursts(packets: int, random: np.random.Generator) -> Counts:
    """Return burst lengths that add up to `packets`."""
    ends = np.cumsum(BURSTS[random.integers(len(BURSTS), size=int(packets / MEAN_BURST * 1.1) + 16)])
    return np.diff(ends[: np.searchsorted(ends, packets)], prepend=0, append=packets)


def _distinct_addresses(ranks: Words, salt: np.uint64) -> Words:
    """Map ranks to scattered addresses one to one, by repeating a permutation until it lands in range."""
    addresses = ranks.astype(np.uint32)
    pending = np.arange(len(ranks))
    while len(pending):
        x = (addresses[pending] + np.uint32(salt >> 32)) * 0x9E3779B1
        x = (x ^ x >> 15) * 0x2C1B3C6D
        addresses[pending] = x = x ^ x >> 14
        pending = pending[x >= _ADDRESSES]
    return (addresses.astype(np.uint64) + _FIRST_ADDRESS)[:, None]
