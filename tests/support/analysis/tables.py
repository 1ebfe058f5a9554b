"""Days with made-up tables on a fleet of stand-in nodes, and the same sums in plain Python."""

import random
from collections import Counter, defaultdict
from ipaddress import ip_address
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hypersum.matrix.cells import count_keys, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.table import last_words
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.manifest import Manifest, Measured, Table, TapHours
from tests.analysis.stores import ARP
from tests.support.analysis.fleet import Fleet

COLUMNS = "packets", "bytes", "opens", "accepts"
HOSTS = [[f"10.0.{n % 3}.{n}" for n in range(12)], [f"2001:db8:{n % 2 + 1}::{n + 1}" for n in range(5)]]
HEAVY = "10.0.1.4", "10.0.2.5"  # A link with a row for each of many ports.
NAMES = {-1: "none", 1: "icmp", 6: "tcp", 17: "udp"}


class Fact(NamedTuple):
    """Some packets of one minute, with the ports that the table keeps. -1 is none."""

    day: str
    minute: int
    tap: str
    src: str
    dst: str
    protocol: int
    ports: tuple[int, int]
    packets: int
    bytes: int
    opens: int
    accepts: int

    @property
    def hour(self):
        return self.minute // 60

    @property
    def proto(self):
        return NAMES[self.protocol]

    @property
    def lower_port(self):
        return min((port for port in self.ports if port >= 0), default=-1)

    @property
    def service(self):
        return self.proto + f"/{self.lower_port}".replace("-1", "none") * (self.protocol > 1)

    def has(self, service):
        ports = {port for port in self.ports if port >= 0} or {"none"}
        return service in ([f"{self.proto}/{port}" for port in ports] if self.protocol > 1 else [self.proto])


def facts(day, taps, count, seed=0):
    rng, found = random.Random(f"{day}{seed}"), []
    for n in range(count):
        ends, protocol = tuple(rng.choices(rng.choice(HOSTS), k=2)), rng.choice([6, 6, 6, 17, 1])
        client = rng.randrange(30000, 30006)
        ports = rng.choice(
            [(-1, 443), (443, -1), (-1, 30003), (client, 30003), (30003, client), (-1, -1), (0, -1)]
        )
        if n % 3 == 0:
            ends, protocol, ports = HEAVY, 6, (-1, rng.randrange(2000))
        if n % 41 == 1:
            ends, protocol = ARP, -1
        packets = rng.choice([1, 2, 7, 2**33])
        sums = packets, rng.choice([0, 60, 1500]) * packets, rng.choice([0, 0, 1]), rng.choice([0, 0, 0, 1])
        minute = 60 * rng.choice([0, 5, 6, 23]) + rng.choice([0, 1, 59])
        found.append(
            Fact(day, minute, rng.choice(taps), *ends, protocol, ports if protocol > 1 else (-1, -1), *sums)
        )
    return found


def sums(found, key, columns=COLUMNS):
    """Return the sums for each `key(fact)`."""
    totals = defaultdict(Counter)
    for fact in found:
        totals[key(fact)].update({name: getattr(fact, name) for name in columns})
    return {at: tuple(own[name] for name in columns) for at, own in totals.items()}


def _link(src, dst):
    if (src, dst) == ARP:
        return Section.UNADDRESSED, (1 << 32 | 0x0806,)
    words = np.frombuffer(ip_address(src).packed + ip_address(dst).packed, ">u8").tolist()
    return Section.SRC4 if len(words) == 1 else Section.SRC6, tuple(words)


def _tiles(entries):
    """Encode (section, key, values) in both orientations."""
    by_section, tiles = defaultdict(list), []
    for section, key, values in entries:
        by_section[section] += [(key, values)] * bool(values[0])
    for section, own in by_section.items():
        keys, values = (np.array([one[at] for one in own], np.uint64) for at in (0, 1))
        if own:
            cells = count_keys(
                section, keys, values[:, 0].copy(), values[:, 1:].copy() if section.in_table else None
            )
            is_turned = section.links and not section.has_minutes
            tiles += [encode([cells, transpose(cells)] if is_turned else [cells])]
    return tiles


class Tables(Fleet):
    """`read` counts the bytes that are read of each blob, and `of_tables` names those that no link is in."""

    def __init__(self, nodes=8, tile_cells=60):
        super().__init__(nodes, tile_cells)
        self.read, self.of_tables = Counter(), set()

    def part(self, part):
        self.read[part.ref.blob] += len(data := super().part(part))
        return data

    def slice(self, ref, lo, hi):
        self.read[ref.blob] += len(data := super().slice(ref, lo, hi))
        return data

    def add(self, new, older=(), without=(), has_minutes=lambda fact: True):
        """Publish a day whose table has the `new` facts. An earlier release counted the `older` ones."""
        (day,), found = {fact.day for fact in (*new, *older)}, [*new, *older]
        hours = sums(found, lambda fact: (fact.tap, fact.hour), ["packets"])
        taps = {
            tap: TapHours(tuple(hours.get((tap, hour), [0])[0] for hour in range(24)), 1) for tap, _ in hours
        }
        manifest, first = replace(self._matrix(day, found, "packets"), taps=taps), len(self.blobs)
        if older:
            roots = self._matrix(day, older, "bytes"), self._services(day, older)
            manifest = replace(manifest, measured=Measured(2 - bool(new), tuple(map(self._root, roots))))
        if new:
            table = Table(self._root(self._table(day, new, has_minutes)), int(bool(older)), 2, tuple(without))
            manifest = replace(manifest, table=table)
        self.published[day] = manifest
        self.of_tables |= {*map(str, range(first, len(self.blobs)))}
        self.read.clear()
        return self

    def _root(self, manifest):
        return self._part(records.encode(manifest))

    def _manifest(self, day, periods, **more):
        stored = {number: self._period(_tiles(entries)) for number, entries in periods.items()}
        return Manifest(day, 1, 2, 2.0**40, stored, (), {}, (), {}, gaps={}, **more)

    def _matrix(self, day, found, column):
        periods = defaultdict(list)
        for fact in found:
            for number in (fact.hour, WHOLE_DAY) * bool(getattr(fact, column)):
                periods[number].append((*_link(fact.src, fact.dst), [getattr(fact, column)]))
        return self._manifest(day, periods)

    def _services(self, day, found):
        entries = []
        for fact in found:
            (section, key), service = _link(fact.src, fact.dst), fact.protocol + 1 << 17 | fact.lower_port + 1
            for odd, value in enumerate((fact.packets, fact.bytes)):
                entries.append((section.with_service, (*key, 2 * service + odd) if section else key, [value]))
        return self._manifest(day, {WHOLE_DAY: entries})

    def _table(self, day, found, has_minutes):
        names, entries = tuple(dict.fromkeys(fact.tap for fact in found)), []
        for fact in found:
            (section, key), tap = _link(fact.src, fact.dst), names.index(fact.tap) + 1
            service = {
                "protocol": fact.protocol,
                "source_port": fact.ports[0],
                "destination_port": fact.ports[1],
            }
            row = int(last_words(section.rows, **service, tap=tap, time=fact.hour))
            minute = int(last_words(Section.TAP_MINUTES, tap=tap, time=fact.minute))
            entries += [(section.rows, (*key, row), fact[-4:]), (Section.TAP_MINUTES, (0, minute), fact[-4:])]
            if section and has_minutes(fact):
                _, key = _link(fact.dst, "0.0.0.0" if section is Section.SRC4 else "::")
                entries.append((section.minutes, (*key, minute), fact[-4:]))
        return self._manifest(day, {WHOLE_DAY: entries}, tap_names=names)
