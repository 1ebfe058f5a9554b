"""The rules by which rows and cells stand out, and the reduction that applies them beside the tiles.

A table has a column for each of the 24 hours, one for the whole day, and one for each earlier day.
The same rules pick candidates on the nodes and judge them afterwards.
"""

from collections.abc import Sequence
from math import comb, lgamma
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from hypersum.analysis.addresses import Words
from hypersum.analysis.reductions import Reduction
from hypersum.analysis.rows import Rows, find, look_up, prefixes_of, row_of, rows_of, table
from hypersum.analysis.selection import Count, Lengths
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, add
from hypersum.periods import HOURS, WHOLE_DAY

Floats = NDArray[np.float64]
Marks = NDArray[np.bool_]

SUBNET = Lengths(24, 48)
WIDER = (Lengths(16, 32), Lengths(20, 40))  # Destinations too, since a flood may be spread over one.
HOUR_RATIO = 8  # A day's ordinary swing between night and afternoon is 2 to 4 times.
DAY_RATIO = 4
MIN_PEERS = 100
THIN_PEERS = 1000  # So many peers in an hour stand out by their shape alone,
THIN_PACKETS = 1.6  # if each gets fewer packets than this. At 2, busy servers with short exchanges stand out.
FRESH_SHARE = 0.98  # So does a host with this share of each hour's peers seen in no other hour,
FRESH_HOURS = 8  # for this many hours,
FRESH_PACKETS = 5  # and at most a few tries for each.
CROWD_RATIO = 2  # A busy host's sources, over those of its busy hours.
SLOW_PEERS = 20  # On each day of a scan that only adds up over
SLOW_DAYS = 3  # at least so many,
SLOW_PACKETS = 3  # with at most this many tries for each.
BEACON_HOURS = 8  # With fewer hours of traffic, steadiness proves nothing.
BEACON_SLIPS = 2  # Hours in which a beacon may be absent or off its count.
BEACON_PACKETS = 3600  # An hour. More than one a second is a stream.
MAX_CANDIDATES = 2000  # Of each kind, that are looked up in the earlier days: the largest.
MAX_BEACONS = MAX_CANDIDATES + 1  # From one scan. The one more shows that there was a cut.


class Rules(Struct, frozen=True):
    """What the rules need to know of the day as a whole."""

    # The hours with an ordinary amount of traffic. Only they can say what is usual.
    full_hours: Annotated[tuple[Annotated[int, Meta(ge=0, lt=24)], ...], Meta(min_length=1, max_length=24)]
    min_packets: Count  # In an hour, for a flood or a change.
    beacon_chance: float
    growth: tuple[float, ...] = ()  # The day's traffic over each earlier day's, the latest first.
    arrived: int = len(HOURS)  # From this hour on, what is missing may still come.
    first_look: bool = False  # With only some of the earlier days, a difference from any is enough.

    def usual(self, values: Words) -> Words:
        """The lower quartile of the hours, so that an event of up to 17 hours is not its own baseline."""
        return np.sort(values[:, self.full_hours], axis=1)[:, len(self.full_hours) // 4]

    def median(self, values: Words) -> Words:
        return np.sort(values[:, self.full_hours], axis=1)[:, len(self.full_hours) // 2]

    def surges(self, values: Words, least: int) -> Marks:
        return np.asarray(
            values[:, :WHOLE_DAY] >= np.maximum(HOUR_RATIO * self.usual(values), least)[:, None]
        )

    def slumps(self, values: Words) -> Marks:
        median = self.median(values)[:, None]
        low = (HOUR_RATIO * values[:, :WHOLE_DAY] <= median) & (median >= self.min_packets)
        return np.asarray(low & np.isin(HOURS, self.full_hours) & (np.array(HOURS) < self.arrived))

    def thin(self, rows: Rows) -> Marks:
        """The last column is the whole day."""
        peers, packets = rows.degree[:, : WHOLE_DAY + 1], rows.packets[:, : WHOLE_DAY + 1]
        least = [THIN_PEERS] * len(HOURS) + [DAY_RATIO * THIN_PEERS]
        return np.asarray((peers >= least) & (packets < THIN_PACKETS * peers))

    def crowded(self, rows: Rows) -> Marks:
        """The hours in which a crowd of light senders joins a host's usual ones, as in a reflection."""
        peers, packets = rows.degree[:, :WHOLE_DAY], rows.packets[:, :WHOLE_DAY]
        busy = np.sort(peers[:, self.full_hours], axis=1)[:, 3 * len(self.full_hours) // 4, None]
        each = packets / np.maximum(peers, 1)
        lighter = each < np.median(each[:, self.full_hours], axis=1, keepdims=True)
        return np.asarray((peers >= np.maximum(CROWD_RATIO * busy, busy + THIN_PEERS)) & lighter)

    def fresh(self, rows: Rows) -> Marks:
        peers, all_day = rows.degree[:, :WHOLE_DAY], rows.degree[:, WHOLE_DAY]
        busy = peers >= MIN_PEERS
        never_twice = (all_day >= FRESH_SHARE * peers.sum(axis=1)) & (busy.sum(axis=1) >= FRESH_HOURS)
        return np.asarray(
            busy & (never_twice & (rows.packets[:, WHOLE_DAY] <= FRESH_PACKETS * all_day))[:, None]
        )

    def rose(self, values: Words, least: int) -> Marks:
        """Say which rows' whole day is far above the earlier days'. `least` is for an hour."""
        return self._differs(self.lower_days(values, least))

    def fell(self, values: Words) -> Marks:
        return self._differs(self.higher_days(values) & (self.arrived == len(HOURS)))

    def lower_days(self, values: Words, least: int) -> Marks:
        before = values[:, WHOLE_DAY + 1 :] * np.maximum(self.growth, 1)
        return np.asarray(values[:, WHOLE_DAY, None] >= DAY_RATIO * np.maximum(before, least))

    def higher_days(self, values: Words) -> Marks:
        before = values[:, WHOLE_DAY + 1 :] * np.minimum(self.growth, 1)
        return np.asarray(before >= DAY_RATIO * np.maximum(values[:, WHOLE_DAY, None], self.min_packets))

    def _differs(self, days: Marks) -> Marks:
        """From most of the earlier days, or from all those before a change that has lasted since."""
        if self.first_look:
            return np.asarray(days.any(axis=1))
        lasting = days.any(axis=1) & (days[:, 1:] >= days[:, :-1]).all(axis=1)
        return np.asarray(lasting | (2 * days.sum(axis=1) > len(self.growth)))

    def may_scan_slowly(self, days: Words) -> Marks:
        """Judge by the destinations of each day. A slow scan also meets `never_twice`."""
        steady = (days >= SLOW_PEERS).sum(axis=1) >= SLOW_DAYS
        return np.asarray(steady & (days.sum(axis=1) >= DAY_RATIO * MIN_PEERS))

    def slow_scans(self, days: Rows) -> Marks:
        """The columns are the day, each earlier day, and their sum."""
        enough = days.degree[:, -1] >= DAY_RATIO * MIN_PEERS
        return np.asarray(never_twice(days) & self.may_scan_slowly(days.degree[:, :-1]) & enough)

    def odd_hosts(self, rows: Rows, by_destination: bool) -> Marks:
        odd = self._rises(rows.degree, MIN_PEERS) | self.thin(rows).any(axis=1) | self.fresh(rows).any(axis=1)
        if by_destination:
            odd |= self._rises(rows.packets, self.min_packets) | self.crowded(rows).any(axis=1)
        return np.asarray(odd)

    def spread_rises(self, rows: Rows) -> Marks:
        """Say which prefixes have both more packets and more links."""
        return self._rises(rows.packets, self.min_packets) & self._rises(rows.degree, MIN_PEERS)

    def _rises(self, values: Words, least: int) -> Marks:
        return np.asarray(self.surges(values, least).any(axis=1) | self.rose(values, least))

    def falls(self, values: Words) -> Marks:
        return np.asarray(self.slumps(values).any(axis=1) | self.fell(values))

    def odd_subnets(self, rows: Rows) -> Marks:
        return np.asarray(self._rises(rows.packets, self.min_packets) | self.falls(rows.packets))


def never_twice(days: Rows) -> Marks:
    """Say which rows reach other peers on each day, with few tries. The last column is the days' sum."""
    peers, packets = days.degree[:, -1], days.packets[:, -1]
    apart = peers >= FRESH_SHARE * days.degree[:, :-1].sum(axis=1)
    return np.asarray(apart & (days.degree[:, 0] >= SLOW_PEERS) & (packets <= SLOW_PACKETS * peers))


class Sightings(Struct, frozen=True, array_like=True):
    hosts: Rows
    subnets: Rows
    wider: tuple[Rows, ...]  # For each of WIDER, among destinations.
    roaming: Rows | None  # Sources on the day, on the one before, and on both.
    beacon_keys: Words
    beacon_packets: Words  # [n, 24]


class Survey(Reduction[Sightings], frozen=True):
    """The hosts, subnets and cells that stand out, and the first and last host and subnet."""

    rules: Rules

    def apply(self, layers: Sequence[Cells]) -> Sightings:
        rules, section = self.rules, layers[0].section
        if len(layers) != len(HOURS) + 1 + len(rules.growth):
            raise HypersumError("a survey needs a layer for each hour, and for each day that it compares")
        samples = [_samples(day, rules.min_packets) for day in layers[WHOLE_DAY:]]
        hosts, subnets, *wider = (
            _table(layers, samples, lengths.bits(section.address_size), rules.min_packets)
            for lengths in (Lengths(), SUBNET, *(WIDER if section.by_destination else ()))
        )
        return Sightings(
            hosts[_with_ends(rules.odd_hosts(hosts, section.by_destination))],
            subnets[_with_ends(rules.odd_subnets(subnets))],
            tuple(rows[_with_ends(rules.spread_rises(rows))] for rows in wider),
            _roaming(*layers[WHOLE_DAY:][:2]) if rules.growth and not section.by_destination else None,
            *_beacons(
                [layer[:0] if section.by_destination else layer for layer in layers[:WHOLE_DAY]], rules
            ),
        )


def steadiness(packets: Words) -> Floats:
    """Return the log of the chance that random arrivals would give each row such even counts.

    The counts' index of dispersion is then chi-squared, and this is the leading term of its lower
    tail. Real traffic is burstier than random, so it errs towards silence.
    """
    counts = packets.astype(np.float64)
    deviation = np.abs(counts - np.median(counts, axis=1, keepdims=True))
    counts = np.take_along_axis(counts, np.argsort(deviation, axis=1), axis=1)
    chances = []
    for slips in range(BEACON_SLIPS + 1):
        hours = counts.shape[1] - slips
        kept = counts[:, :hours]
        dispersion = hours * (kept.var(axis=1) + 1 / 12) / kept.mean(axis=1)  # 1/12: counts are whole.
        shape = (hours - 1) / 2
        chances.append(
            shape * np.log(dispersion / 2) - lgamma(shape + 1) + np.log(comb(hours + slips, slips))
        )
    return np.asarray(np.min(chances, axis=0))


def _beacons(layers: Sequence[Cells], rules: Rules) -> tuple[Words, Words]:
    full = sorted((layers[hour] for hour in rules.full_hours), key=len)
    keys = layers[0].keys[:0]
    if len(full) >= BEACON_HOURS:
        # A beacon is in two of any four hours, and few other cells are.
        first = [
            Cells(hour.section, hour.keys, np.ones_like(hour.counts)) for hour in full[: BEACON_SLIPS + 2]
        ]
        seen = add(first)
        keys = seen.keys[np.flatnonzero(seen.counts >= 2)]
        misses = np.zeros(len(keys), np.int8)
        for layer in full:
            misses += 1
            misses[find(keys, layer.keys)[0]] -= 1
            keys, misses = keys[misses <= BEACON_SLIPS], misses[misses <= BEACON_SLIPS]
    packets = np.zeros((len(keys), len(layers)), np.uint64)
    if not len(keys):
        return keys, packets
    for hour, layer in enumerate(layers):
        wanted, found = find(keys, layer.keys)
        packets[wanted, hour] = layer.counts[found]
    chance = steadiness(packets[:, rules.full_hours])
    steady = np.flatnonzero(
        (chance < np.log(rules.beacon_chance)) & (rules.median(packets) <= BEACON_PACKETS)
    )
    kept = np.sort(steady[np.argsort(chance[steady], kind="stable")[:MAX_BEACONS]])
    return keys[kept], packets[kept]


def _roaming(day: Cells, before: Cells) -> Rows:
    """Tabulate the sources that may be scanning slowly, and the first and the last."""
    both, rows = add([day, before]), rows_of(day)
    light = rows.addresses[(rows.degree >= SLOW_PEERS) & (rows.packets <= SLOW_PACKETS * rows.degree)]
    ends = row_of(np.concatenate([both.keys[:1], both.keys[-1:]]))
    found = table([light, ends], 8 * day.section.address_size, [day, before, both])
    return found[_with_ends(never_twice(found))]


def _samples(day: Cells, packets: int) -> tuple[Words, Words]:
    """Return a key from every run of so many packets, and then also from every run of MIN_PEERS cells."""
    steps = np.cumsum(day.counts) // np.uint64(max(packets, 1))
    marks = _with_ends(np.diff(steps, prepend=steps[:1]) != 0)
    heavy = day.keys[np.flatnonzero(marks)]
    marks[::MIN_PEERS] = True
    return heavy, day.keys[np.flatnonzero(marks)]


def _table(layers: Sequence[Cells], samples: Sequence[tuple[Words, Words]], bits: int, packets: int) -> Rows:
    """Tabulate the prefixes with so many packets on some day, hosts with MIN_PEERS, and the two ends."""
    # What is large in an hour is large in its day.
    large, are_hosts = [], bits == 8 * layers[0].section.address_size
    for day, keys in zip(layers[WHOLE_DAY:], samples, strict=True):
        rows = look_up(prefixes_of(keys[are_hosts], bits), bits, [day])
        marks = (rows.packets >= packets) | (are_hosts & (rows.degree >= MIN_PEERS))
        large.append(rows.addresses[_with_ends(marks[:, 0])])
    return table(large, bits, layers)


def _with_ends(marks: Marks) -> Marks:
    marks[:1] = marks[-1:] = True
    return marks
