"""Turns what stands out into findings: why each fired, how it ranks, and the command that shows it."""

import shlex
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from hashlib import sha256
from math import log, log10
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.addresses import Words, packed
from hypersum.analysis.hunt.ordinary import (
    PROVING_HOURS,
    STRAY_SHARE,
    TRICKLE_PACKETS,
    tap_days,
    tap_hour,
    tap_profile,
    tap_usual,
    without_strays,
)
from hypersum.analysis.hunt.signals import DAY_RATIO, MIN_PEERS, SLOW_DAYS, SUBNET, Floats, Marks, Rules
from hypersum.analysis.rows import Rows
from hypersum.analysis.selection import Lengths, hours_text
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.manifest import Manifest

Kind = Literal["scan", "flood", "beacon", "change", "quiet-tap"]

RECURRING_RATIO = 2  # An event recurs if the earlier days' totals are within this factor.
SCAN_PACKETS = 10  # For each destination. What a scanner sends beyond that may be a transfer.
QUIET_RATIO = 4
DEAD_SHARE = 0.01  # A tap with less of its usual hour says nothing of how busy the network is.
QUIET_PACKETS = 100  # Expected in an hour. With fewer, a silence may be chance.


class Finding(Struct, frozen=True, kw_only=True):
    id: str  # The same whenever this day is hunted again, though the finding grows.
    kind: Kind
    address: str  # Or a prefix, or a tap's name.
    hours: list[int]
    value: int
    baseline: int  # In the same unit, which `why` names.
    why: str
    command: str
    day: str
    score: float  # Orders of magnitude: of the event over its baseline, plus over the least that fires.
    recurring: bool = False  # Earlier days had it too, so it ranks below all that are new.
    peer: str | None = None  # A beacon's destination.


@dataclass(frozen=True)
class Judge:
    day: str
    rules: Rules
    options: Sequence[str]  # What each command needs in order to read the same cells.

    def _drill(self, hours: Sequence[int], **ends: str) -> str:
        """Return the command that lists the hosts, ports and bytes at these ends."""
        words = list(self.options)
        for end, address in ends.items():
            # A repeated option would widen the selection. A single host lies within what it selected before.
            while "/" not in address and f"--{end}" in words:
                del words[(at := words.index(f"--{end}")) : at + 2]
            free = [option for option in (f"--{end}", "--either") if option not in words]
            words = [*free[:1], *[address][: len(free)], *words]
        when = ["--hour", hours_text(hours)] if 0 < len(hours) < len(HOURS) else []
        by = ",".join([*ends, "proto", "dport"])
        return _command("drill", self.day, *words, *when, "--by", by, "-n", "20")

    def hosts(self, section: Section, rows: Rows) -> list[Finding]:
        findings = []
        for at in range(len(rows)):
            row, address = rows[at : at + 1], Lengths().text(packed(rows.addresses[at]))
            kind: Kind = "flood" if section.by_destination else "scan"
            did = "heard from {:,} sources" if section.by_destination else "reached {:,} destinations"
            found = self._rise(kind, address, row.degree, MIN_PEERS, did)
            # A flood has a rate: a trickle that only adds up over the day is a change of its subnet.
            if section.by_destination and row.packets[0, :WHOLE_DAY].max() >= (
                least := self.rules.min_packets
            ):
                found = found or self._rise(kind, address, row.packets, least, "received {:,} packets")
            found = found or self._thin(kind, address, row, did)
            if section.by_destination and not found and (hours := _hours(self.rules.crowded(row)[0])):
                found = self._surge(kind, address, row.degree, hours, MIN_PEERS, did)
            findings += [found] if found else []
        return findings

    def explained(self, section: Section, rows: Rows, hosts: Sequence[Finding]) -> dict[str, Words]:
        """Return the packets of each subnet that the findings of its hosts, among `rows`, account for."""
        hours = {host.address: host.hours for host in hosts}
        packets = rows.packets.copy()
        if not section.by_destination:
            packets = np.minimum(packets, SCAN_PACKETS * rows.degree)
        sums: dict[str, Words] = {}
        for address, own, usual in zip(
            map(packed, rows.addresses), packets, self.rules.usual(packets), strict=True
        ):
            if during := hours.get(Lengths().text(address)):
                # Its usual traffic goes too, so that what is left is compared with its like.
                others = np.setdiff1d(HOURS, during)
                own[others] = np.minimum(own[others], usual)
                own[WHOLE_DAY] = own[:WHOLE_DAY].sum()
                prefix = SUBNET.text(address)
                sums[prefix] = sums[prefix] + own if prefix in sums else own
        return sums

    def subnets(
        self, section: Section, rows: Rows, explained: Mapping[str, Words], bombed: Marks
    ) -> list[Finding]:
        """A rise is reported if it is still one without the `explained` packets, and is no carpet's."""
        did = "received {:,} packets" if section.by_destination else "sent {:,} packets"
        findings = []
        for at in range(len(rows)):
            packets, prefix = rows.packets[at : at + 1], SUBNET.text(packed(rows.addresses[at]))
            left = packets - explained[prefix] if prefix in explained else packets
            found = (
                None
                if bombed[at]
                else self._rise("change", prefix, packets, self.rules.min_packets, did, left)
            )
            if found := found or self._fall(prefix, packets, did):
                side = "to" if section.by_destination else "from"
                # A fall has few packets to show in its own hours.
                hours = found.hours if found.value > found.baseline else ()
                command = self._drill(hours, **{"dst" if section.by_destination else "src": prefix})
                findings.append(replace(found, id=_id(self.day, "change", side, prefix), command=command))
        return findings

    def carpet(self, prefix: str, packets: Words, hours: list[int]) -> Finding:
        did, least = "received {:,} packets, spread over its hosts,", self.rules.min_packets
        found = self._rise("flood", prefix, packets, least, did)
        return found or self._surge("flood", prefix, packets, hours, least, did)

    def slow_scans(self, days: Rows, today: Rows) -> list[Finding]:
        """`days` has a column for the day, for each earlier day, and for their sum."""
        findings = []
        for at, (*each, value) in enumerate(days.degree.tolist()):
            address, active = Lengths().text(packed(days.addresses[at])), sum(map(bool, each))
            why = f"reached {value:,} destinations over {active} days, {each[0]:,} of them on this one, "
            why += "and hardly any on two"
            hours = _hours(today.packets[at, :WHOLE_DAY] > 0)
            found = self._finding("scan", address, hours, value, 0, why, DAY_RATIO * MIN_PEERS, None)
            # It is new on the day when it first adds up to enough.
            again = active > SLOW_DAYS and value - each[0] >= DAY_RATIO * MIN_PEERS
            findings.append(replace(found, recurring=again))
        return findings

    def beacon(self, src: str, dst: str, packets: Words, log_chance: float, before: int) -> Finding:
        """`before` is the pair's packets on an ordinary earlier day."""
        hours, value = _hours(packets > 0), int(self.rules.median(packets[None])[0])
        why = f"sent {dst} a steady {value:,} packet{'s' * (value != 1)} an hour, in {len(hours)} hours"
        if self.rules.growth:
            why += f"; {before:,} in all on an earlier day" if before else "; new since the earlier days"
        return Finding(
            id=_id(self.day, "beacon", src, dst),
            kind="beacon",
            address=src,
            peer=dst,
            hours=hours,
            value=value,
            baseline=round(before / len(HOURS)),
            why=why,
            command=self._drill((), src=src, dst=dst),
            day=self.day,
            score=round(log10(1 + (log(self.rules.beacon_chance) - log_chance) / log(10)) + 1, 2),
            recurring=RECURRING_RATIO * before >= int(packets.sum()),
        )

    def _rise(
        self, kind: Kind, address: str, values: Words, least: int, did: str, left: Words | None = None
    ) -> Finding | None:
        """`left` is a part of the values, which must rise too."""
        rules, both = self.rules, values if left is None else np.vstack([values, left])
        if hours := _hours(np.asarray(rules.surges(both, least).all(axis=0))):
            return self._surge(kind, address, values, hours, least, did)
        if rules.rose(both, least).all():
            return self._by_day(kind, address, values, rules.lower_days(values, least)[0], least, did)
        return None

    def _surge(
        self, kind: Kind, address: str, values: Words, hours: list[int], least: int, did: str
    ) -> Finding:
        peak = max(hours, key=lambda hour: int(values[0, hour]))
        value, usual = int(values[0, peak]), int(self.rules.usual(values)[0])
        why = f"{did.format(value)} in hour {peak}, against {usual:,} in its quiet hours"
        return self._finding(kind, address, hours, value, usual, why, least, values)

    def _fall(self, prefix: str, values: Words, did: str) -> Finding | None:
        rules = self.rules
        if hours := _hours(rules.slumps(values)[0]):
            low = min(hours, key=lambda hour: int(values[0, hour]))
            value, usual = int(values[0, low]), int(rules.median(values)[0])
            why = f"{did.format(value)} in hour {low}, against {usual:,} in its median hour"
            return self._finding("change", prefix, hours, value, usual, why, rules.min_packets, None)
        if rules.fell(values)[0]:
            return self._by_day(
                "change", prefix, values, rules.higher_days(values)[0], rules.min_packets, did
            )
        return None

    def _thin(self, kind: Kind, address: str, row: Rows, did: str) -> Finding | None:
        fresh = _hours(self.rules.fresh(row)[0])
        if not (hours := fresh or _hours(self.rules.thin(row)[0])):
            return None
        hourly = [hour for hour in hours if hour != WHOLE_DAY]
        peak = max(hourly or hours, key=lambda hour: int(row.degree[0, hour]))
        value, usual = int(row.degree[0, peak]), int(self.rules.usual(row.degree)[0])
        if not hourly:
            hourly, usual = (
                _hours(row.degree[0, :WHOLE_DAY] > 0),
                _before(row.degree) if self.rules.growth else 0,
            )
        when = "the day" if peak == WHOLE_DAY else f"hour {peak}"
        why = f"{did.format(value)} in {when}, with only {row.packets[0, peak] / value:.1f} packets for each"
        why += ", and new ones every hour" if fresh else ""
        return self._finding(kind, address, hourly, value, usual, why, MIN_PEERS, row.degree)

    def _by_day(
        self, kind: Kind, address: str, values: Words, unlike: Marks, least: int, did: str
    ) -> Finding:
        """`unlike` marks the earlier days from which this one differs."""
        value, before = int(values[0, WHOLE_DAY]), int(np.median(values[0, WHOLE_DAY + 1 :][unlike]))
        hours = _hours(values[0, :WHOLE_DAY] > 0) if value > before else list(self.rules.full_hours)
        why = f"{did.format(value)} in the day, against {before:,} on an earlier day"
        if lasted := int(unlike.argmax()):
            why += f"; it has been so for {lasted + 1} days"
        return replace(
            self._finding(kind, address, hours, value, before, why, least, None), recurring=lasted > 0
        )

    def _finding(
        self,
        kind: Kind,
        address: str,
        hours: list[int],
        value: int,
        baseline: int,
        why: str,
        least: int,
        history: Words | None,
    ) -> Finding:
        recurring = False
        if history is not None and self.rules.growth:
            # A busy host's whole day may hide the event, so ask whether the earlier days lack its excess.
            today, before = int(history[0, WHOLE_DAY]), _before(history)
            recurring = RECURRING_RATIO * (today - before) < value - min(baseline, value // RECURRING_RATIO)
            why += f"; {today:,} in the day, against {before:,} on an earlier day"
        low, high = sorted([value, baseline])
        return Finding(
            id=_id(self.day, kind, address),
            kind=kind,
            address=address,
            hours=hours,
            value=value,
            baseline=baseline,
            why=why,
            command=self._drill(hours, **{"dst" if kind == "flood" else "src": address}),
            day=self.day,
            score=_score(high, low, least),
            recurring=recurring,
        )


def quiet_taps(
    manifest: Manifest,
    earlier: Sequence[Manifest],
    latest: Manifest | None,
    options: Sequence[str],
    arrived: int,
) -> Iterator[Finding]:
    """Find the hours in which a tap saw far less than it usually does, given what the others saw.

    `earlier` are the baseline's days, and `latest` is the last earlier day, even if it is too small for that.
    """
    known = {tap for old in earlier for tap in old.taps}
    gone = {*known, *latest.unsigned_taps} - {*latest.taps} if latest else set()
    names = sorted({*known, *manifest.taps, *manifest.unsigned_taps})
    busy = sorted(hour for hour in manifest.periods if hour != WHOLE_DAY)
    if not busy or not names:
        return
    seen = np.array(
        [manifest.taps[tap].packets if tap in manifest.taps else [0] * len(HOURS) for tap in names]
    )
    pasts = [tap_days(tap, earlier) for tap in names]
    if latest:  # It was dead then too, but for strays.
        gone |= {
            tap
            for tap, past in zip(names, pasts, strict=True)
            if tap in latest.taps
            and max(latest.taps[tap].packets) < TRICKLE_PACKETS <= max(map(max, past), default=0)
        }
    rates = np.array(list(map(tap_profile, seen.tolist(), pasts)))
    usual = np.array(list(map(tap_usual, pasts)))
    # The median tap that was heard sets each hour's level, so a flood on one can't make the rest look quiet.
    fallen = np.array(list(map(_fallen, seen, usual)))
    telling = np.where(fallen | (rates < QUIET_PACKETS), 0, seen / np.maximum(rates, 1))
    heard = [hour[hour > DEAD_SHARE] for hour in telling.T]
    expected = rates * [min(np.median(shares), 1) if len(shares) else 1 for shares in heard]
    # Where no tap was heard, nothing speaks for a guess against a tap's earlier days.
    expected = np.where(np.outer(list(map(bool, pasts)), [not len(own) for own in heard]), usual, expected)
    # Without earlier days, a day that has ended may simply be short, and a few strays don't make it longer.
    real = _hours(np.array(without_strays(seen.sum(axis=0).tolist())) > 0)
    is_short = arrived == len(HOURS) and len(busy) - len(real) < PROVING_HOURS
    # Nor does a night like the one with which it began.
    if real and (is_short or sum(hour < real[0] for hour in busy) >= PROVING_HOURS):
        busy = real
    first, last = (0, HOURS[-1]) if earlier else (busy[0], busy[-1])
    watched = np.isin(HOURS, range(first, min(arrived, last + 1)))
    quiet = (QUIET_RATIO * seen < expected) & (np.maximum(expected, usual) >= QUIET_PACKETS) & watched
    for tap, packets, due, marks in zip(names, seen, expected, quiet, strict=True):
        if not packets.any() and (tap in manifest.unsigned_taps or arrived == len(HOURS)):
            marks = watched
        if hours := _hours(marks):
            value, baseline = int(packets[hours].sum()), round(due[hours].sum())
            why = f"saw {value:,} packets in hours {hours_text(hours)}, "
            unexpected = "and has not signed off" if tap in manifest.unsigned_taps else "and is absent"
            yield Finding(
                id=_id(manifest.day, "quiet-tap", tap),
                kind="quiet-tap",
                address=tap,
                hours=hours,
                value=value,
                baseline=baseline,
                why=why + (f"where {baseline:,} were expected" if baseline else unexpected),
                command=_command("taps", manifest.day, *options),
                day=manifest.day,
                score=_score(max(baseline, QUIET_PACKETS), value, QUIET_PACKETS),
                recurring=tap in gone,
            )


def _fallen(packets: Words, usual: Floats) -> Marks:
    """Mark the hours far below both a tap's other hours and the same hours of its earlier days.

    A quiet night is like the nights before, and a holiday's hours are like each other.
    """
    if not usual.any():
        return np.asarray(STRAY_SHARE * packets < tap_hour(packets.tolist()))
    matched = np.sort(np.minimum(packets, usual))[-PROVING_HOURS]
    return np.asarray(QUIET_RATIO * packets < np.minimum(usual, matched))


def _before(values: Words) -> int:
    return int(np.median(values[0, WHOLE_DAY + 1 :]))


def _score(high: int, low: int, least: int) -> float:
    # A baseline far below the least that fires is as good as none.
    return round(log10(high / max(low, least / 10)) + log10(high / least), 2)


def _hours(marks: Marks) -> list[int]:
    return [int(hour) for hour in np.flatnonzero(marks)]


def _id(*names: str) -> str:
    return sha256("\0".join(names).encode(errors="replace")).hexdigest()[:16]


def _command(*words: str) -> str:
    return shlex.join(["hypersum", *words])
