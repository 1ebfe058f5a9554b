"""Incidents to plant in a day. Their hosts, times and sizes differ with the seed and the day."""

import math
from collections.abc import Callable
from ipaddress import IPv4Address
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.generate.laws import Floats
from hypersum.generate.lifelike.routine import HTTPS, SMB, SSH, bulk, listens
from hypersum.generate.lifelike.site import (
    FILE_SERVER,
    SLOT_S,
    WEB_SERVER,
    WORKSTATIONS,
    Ints,
    Site,
    is_always_on,
)
from hypersum.generate.lifelike.talks import FULL, SMALL, TCP, UDP, Talks, talks
from hypersum.periods import DAY_S

HOUR_S = 3600


class Incident(Struct, frozen=True):
    """The truth about one. A finding that names one of its `addresses` in one of its hours has found it."""

    kind: str
    addresses: tuple[str, ...]  # The culprit or the victim, or both if there is one of each.
    hours: tuple[int, int]  # The first and the last.
    packets: int  # With the replies.


class Planted(NamedTuple):
    truth: Incident
    tap: int
    talks: Talks


class _Scene:
    """Where one incident happens, and its chances. Each method below returns its addresses and traffic."""

    def __init__(self, site: Site, kind: str) -> None:
        self.random = random = site.random(kind)
        by_tap = site.offices_by_tap()
        self.tap = int(random.integers(len(by_tap)))
        self.office = int(random.choice(by_tap[self.tap]))
        # Each kind has workstations of its own, so that no two incidents share one.
        self.host = self.office + int(random.choice(WORKSTATIONS[list(KINDS).index(kind) :: len(KINDS)]))
        self.stranger = int(self._strangers(1)[0])

    def _between(self, least: float, most: float) -> int:
        """Return a size, with each order of magnitude as likely as the others."""
        return round(least * math.pow(most / least, self.random.random()))

    def _times(self, count: int, lasts_s: int) -> Floats:
        return self.random.uniform(0, DAY_S - lasts_s) + np.sort(self.random.uniform(0, lasts_s, count))

    def _strangers(self, count: int) -> Ints:
        """Return addresses that no routine traffic has."""
        return self.random.integers(128 << 24, 169 << 24, count)

    def _probes(self, hosts: Ints, service: tuple[int, int], lasts_s: int) -> tuple[list[str], Talks]:
        hosts = hosts[hosts != self.host]
        replied = is_always_on(hosts) & (hosts >> 8 == self.office >> 8)
        at_s = self._times(len(hosts), lasts_s)
        return _named(self.host), talks(
            self.host, hosts, service, at_s, replied=replied, refused=~listens(hosts, service[1])
        )

    def sweep(self) -> tuple[list[str], Talks]:
        """A workstation tries every address of its office, or of many more, within minutes."""
        hosts = (self.office & ~0xFFF) + (self.office + np.arange(self._between(254, 4096))) % 4096
        return self._probes(hosts, SMB, self._between(60, 900))

    def slow_scan(self) -> tuple[list[str], Talks]:
        """A workstation tries 10 to 40 inside addresses an hour, for most of the day."""
        hours = self._between(12, 22)
        hosts = (self.office & ~0x7FF) + self.random.permutation(2048)[: hours * self._between(10, 40)]
        return self._probes(hosts, SSH, hours * HOUR_S)

    def beacon(self) -> tuple[list[str], Talks]:
        """A workstation calls a new address every 1 to 15 minutes, give or take 30%, until the day ends."""
        gaps_s = self._between(60, 900) * self.random.uniform(0.7, 1.3, DAY_S // 40)
        at_s = self.random.uniform(0, 12 * HOUR_S) + np.cumsum(gaps_s)
        sent, replied = self.random.integers(4, 7, (2, len(at_s := at_s[at_s < DAY_S])))
        return _named(self.host, self.stranger), talks(
            self.host, self.stranger, HTTPS, at_s, sent=sent, replied=replied, sizes=(240, 180), lasts_s=1
        )

    def flood(self) -> tuple[list[str], Talks]:
        """Forged sources send SYNs to a web server, which answers most of them."""
        count, victim = self._between(20_000, 150_000), self.office + WEB_SERVER
        at_s, replied = self._times(count, self._between(180, 1800)), self.random.random(count) < 0.8
        return _named(victim), talks(self._strangers(count), victim, HTTPS, at_s, replied=replied)

    def upload(self) -> tuple[list[str], Talks]:
        """A workstation sends 30 to 300 MB to a new address."""
        slots = self._between(2, 18)
        at_s = SLOT_S * (self.random.integers(DAY_S // SLOT_S - slots) + np.arange(slots))
        sent = np.full(slots, self._between(20_000, 200_000) // slots)
        return _named(self.host, self.stranger), bulk(self.host, self.stranger, HTTPS, at_s, sent)

    def port_scan(self) -> tuple[list[str], Talks]:
        """A workstation tries thousands of its file server's ports."""
        ports, victim = np.arange(1, self._between(10_000, 65_536)), self.office + FILE_SERVER
        at_s = self._times(len(ports), self._between(120, 1800))
        return _named(self.host, victim), talks(
            self.host, victim, (TCP, ports), at_s, refused=~listens(victim, ports)
        )

    def spread(self) -> tuple[list[str], Talks]:
        """A workstation copies a file to 12 to 30 of its neighbours, to which it has never spoken."""
        hosts = self.office + self.random.permutation(WORKSTATIONS)
        hosts = hosts[hosts != self.host][: self._between(12, 30)]
        at_s, sent = self._times(len(hosts), self._between(600, 7200)), self._between(40, 400)
        return _named(self.host), talks(
            self.host, hosts, SMB, at_s, sent=sent, replied=sent // 2, sizes=(FULL, SMALL), lasts_s=20
        )

    def carpet(self) -> tuple[list[str], Talks]:
        """Reflectors flood all of an office's addresses, so that none of them gets much."""
        count = self._between(15_000, 60_000)
        sources = self.random.choice(self._strangers(count // 10), count)
        hosts, at_s = self.office + self.random.integers(256, size=count), self._times(count, 1200)
        table = talks(hosts, sources, (UDP, 123), at_s, sent=0, replied=4, sizes=(SMALL, 482), lasts_s=1)
        return [f"{IPv4Address(self.office)}/24"], table


KINDS: dict[str, Callable[[_Scene], tuple[list[str], Talks]]] = {
    "sweep": _Scene.sweep,
    "slow-scan": _Scene.slow_scan,
    "beacon": _Scene.beacon,
    "flood": _Scene.flood,
    "upload": _Scene.upload,
    "port-scan": _Scene.port_scan,
    "spread": _Scene.spread,
    "carpet": _Scene.carpet,
}


def parse_kinds(text: str) -> tuple[str, ...]:
    """Read `all`, `none`, or kinds with commas between them."""
    wanted = {"all": list(KINDS), "none": []}.get(text, [kind.strip() for kind in text.split(",")])
    if unknown := [kind for kind in wanted if kind not in KINDS]:
        raise HypersumError(f"{unknown[0]!r} is not an incident: choose all, none, or of {', '.join(KINDS)}")
    return tuple(kind for kind in KINDS if kind in wanted)


def plant(site: Site) -> list[Planted]:
    """Return the day's incidents. Each is the same whichever others are planted with it."""
    planted = []
    for kind in site.incidents:
        addresses, table = KINDS[kind](scene := _Scene(site, kind))
        first, last = (int(pick(table["start_s"]) // HOUR_S) for pick in (np.min, np.max))
        truth = Incident(kind, tuple(addresses), (first, last), int((table["sent"] + table["replied"]).sum()))
        planted.append(Planted(truth, scene.tap, table))
    return planted


def _named(*addresses: int) -> list[str]:
    return [str(IPv4Address(address)) for address in addresses]
