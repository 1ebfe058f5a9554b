"""Finds scans, floods, beacons, changed subnets and quiet taps, and ranks them.

One pass over both orientations looks at every row of every hour, and at half of the earlier days.
Only what stands out is then looked up in the other days. docs/hunting.md states each rule.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import date
from functools import cache

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.carpets import Carpet, explained, find_carpets
from hypersum.analysis.hunt.findings import Finding, Judge, quiet_taps
from hypersum.analysis.hunt.history import History
from hypersum.analysis.hunt.ordinary import FULL_SHARE, day_growth, ordinary_hours
from hypersum.analysis.hunt.signals import (
    MAX_CANDIDATES,
    MIN_PEERS,
    SUBNET,
    WIDER,
    Rules,
    Sightings,
    Survey,
    never_twice,
    steadiness,
)
from hypersum.analysis.kept.tap import OfTaps
from hypersum.analysis.notation import range_text
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import Rows, concatenate, find, joined, largest
from hypersum.analysis.selection import MAX_DAYS, Filter, Lengths, Rollup, Selection
from hypersum.analysis.threads import each
from hypersum.analysis.view import View, pages_of
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY, start_s

MAX_FINDINGS = 200  # Of hosts, of subnets and of beacons, in each section.
MAX_WRITTEN = 200  # Ranges of a set that is written out in each command.
LOOK_UP_TABLE = 2_000_000  # Rows times days, in one look-up.
MIN_PACKETS = 2000  # In an hour, for a flood or a change,
MIN_SHARE = 0.0005  # and at least this much of an ordinary hour's traffic.
ARRIVAL_S = 900  # What an hour's last files get to arrive, before their absence means anything.

Note = Callable[[str], None]


def parse_baseline(text: str) -> int:
    found = re.fullmatch(r"([0-9]{1,3})d?", text)
    if not found or int(found[1]) > MAX_DAYS:
        raise HypersumError(f"--baseline {text!r}: give a number of days up to {MAX_DAYS}, as in 7d")
    return int(found[1])


def of_taps(view: View, taps: Sequence[str], baseline_days: int) -> View:
    """Narrow a view for `hunt`. A tap that only the baseline knows has been dead since."""
    if view.known_taps.issuperset(taps):
        return view.of_taps(taps)
    published = [info.day for info in view.source.days()]
    earlier = {old for day in view.selection.days for old in _baseline(day, published, baseline_days)}
    return view.of_taps(taps, expected=View.open(view.source, Selection(tuple(sorted(earlier)))).known_taps)


def _baseline(day: str, published: Iterable[str], days: int) -> list[str]:
    return [old for old in published if 0 < (date.fromisoformat(day) - date.fromisoformat(old)).days <= days]


def hunt(
    view: View,
    baseline_days: int = 7,
    *,
    most: int = MAX_FINDINGS,
    narrowed: Sequence[str] | None = None,
    on_note: Note = lambda _: None,
    on_baseline: Note = lambda _: None,
) -> list[Finding]:
    """Return the findings that touch the view's hours, most notable first. All hours are the baseline.

    The findings' commands repeat the view's taps and filter, for which `narrowed` may give the words.
    `on_note` is told why findings may be missing or wrong, and `on_baseline` which days were compared.
    """
    hours, on_note = set(view.selection.hours), cache(on_note)  # Each note once.
    narrowed = _options_of(view.selection.filter, on_note) if narrowed is None else narrowed
    view = view.where(hours=tuple(HOURS), rollup=Rollup(), min_packets=1)
    published = [info.day for info in view.source.days()] if baseline_days else []
    findings: list[Finding] = []
    for day in view.selection.days:
        earlier = _baseline(day, published, baseline_days)
        if isinstance(view.source, OfTaps) and (gone := [d for d in earlier if not view.source.is_kept(d)]):
            on_note(f"{day}: {', '.join(gone)} can't be a baseline for a tap, since captures have expired")
            earlier = [old for old in earlier if old not in gone]
        opened = View.open(view.source, Selection(tuple(earlier), filter=view.selection.filter))
        for caveat in opened.caveats():
            on_note(caveat)
        own = view.where(days=(day,))  # A command fails if it names a tap that its day lacks.
        taps = [word for tap in view.selection.taps if tap in own.known_taps for word in ("--tap", tap)]
        findings += _hunt_day(own, opened, [*narrowed, *taps], most, on_note, on_baseline)
    findings = [finding for finding in findings if hours.intersection(finding.hours)]
    return sorted(findings, key=_rank)


def _options_of(by: Filter, on_note: Note) -> list[str]:
    words: list[str] = []
    for name in "src", "dst", "either", "exclude":
        if (chosen := getattr(by, name)) is None or not chosen.count():
            continue
        if chosen.count() > MAX_WRITTEN:
            on_note(f"the set for --{name} is too long to write out: the commands need it as their FILE")
            words += f"--{name}", "@FILE"
        else:
            words += f"--{name}", ",".join(range_text(*ends) for ends in chosen.ranges())
    return words


def _rank(finding: Finding) -> tuple[bool, float]:
    return finding.recurring, -finding.score


def _hunt_day(
    view: View, past: View, narrowed: Sequence[str], most: int, on_note: Note, on_baseline: Note
) -> Iterator[Finding]:
    ((day, manifest),) = view.manifests.items()
    # Only the other taps show how far the day has come, and what a tap should have seen.
    whole = view.source.whole if isinstance(view.source, OfTaps) else lambda manifest: manifest
    newest, arrived = len(HOURS), len(HOURS)  # The hours before these are whole, and have had time to come.
    if view.is_unfinished(day):
        age_s = manifest.created_s - start_s(day)  # Packets from after that come from a clock that is wrong.
        newest = max((h for h in whole(manifest).periods if h != WHOLE_DAY and 3600 * h <= age_s), default=0)
        arrived = min(newest, max(int(age_s - ARRIVAL_S) // 3600, newest - 1, 0))
    usual_hour, full_hours = ordinary_hours(manifest, past.manifests.values(), before=newest)
    days = [manifest, *past.manifests.values()]
    volumes = {
        old: hour * len(full)
        for old in past.manifests
        for hour, full in [ordinary_hours(past.manifests[old], [own for own in days if own.day != old])]
    }
    volume = usual_hour * len(full_hours)
    growth = {
        old: day_growth(volume / volumes[old], manifest, past.manifests[old], full_hours)
        for old in reversed(volumes)
        if volumes[old]
    }
    comparable = [old for old in growth if growth[old] <= FULL_SHARE]
    on_baseline(
        f"{day}: compared hour with hour, and with {', '.join(sorted(comparable)) or 'no earlier day'}"
    )
    if small := sorted(volumes.keys() - set(comparable)):
        on_baseline(
            f"{day}: {', '.join(small)} had under 1/{FULL_SHARE} of its traffic, too little for a baseline"
        )
    options = ["--so-far"] if view.selection.so_far else []
    if view.selection.version is not None:
        options = ["--version", str(view.selection.version)]
    earlier = [whole(past.manifests[old]) for old in comparable]
    latest = whole(past.manifests[max(volumes)]) if volumes else None
    quiet = quiet_taps(whole(manifest), earlier, latest, options, arrived)
    yield from (found for found in quiet if not view.selection.taps or found.address in view.selection.taps)
    if not full_hours:
        return
    fewest_cells = min(manifest.periods[hour].cells or 10**8 for hour in full_hours)
    rules = Rules(
        full_hours,
        min_packets=max(MIN_PACKETS, int(MIN_SHARE * usual_hour)),
        # About one false alarm a day if every cell of an hour were a candidate. Few are.
        beacon_chance=1 / min(max(fewest_cells, 10**5), 10**8),
        growth=tuple(growth[old] for old in comparable),
        arrived=arrived,
    )
    history = History(view, [past.where(days=(old,)) for old in comparable])
    yield from _Search(history, Judge(day, rules, [*options, *narrowed]), most, on_note).findings()


class _Search:
    def __init__(self, history: History, judge: Judge, most: int, on_note: Note) -> None:
        self._history, self._judge, self._most, self._on_note = history, judge, most, on_note
        # The survey has the latest days and the oldest. Together they are half, so any majority has one.
        growth = judge.rules.growth
        self._latest = latest = max((len(growth) - 1) // 2, 1)
        self._first_look = replace(
            judge.rules, growth=(*growth[:latest], *growth[latest:][-1:]), first_look=True
        )

    def findings(self) -> Iterator[Finding]:
        history, sections = self._history, list(Section)[1:]
        layers = [*history.today, *history.earlier[: self._latest], *history.earlier[self._latest :][-1:]]
        pages_of([*layers, *history.earlier])
        surveys = each(lambda at: list(history.view.reduce(at, Survey(self._first_look), layers)), sections)
        seen = {section: parts for section, parts in zip(sections, surveys, strict=True) if parts}
        carpets = {
            section: self._carpets(section, seen[section]) for section in seen if section.by_destination
        }
        yield from (carpet.finding for found in carpets.values() for carpet in found)

        def judged(section: Section) -> list[Finding]:
            bombed = carpets.get(section if section.by_destination else section.transposed, [])
            return self._judged(section, seen[section], bombed)

        for findings in each(judged, list(seen)):
            yield from findings

    def _carpets(self, section: Section, seen: Sequence[Sightings]) -> list[Carpet]:
        levels = {lengths: _whole(part.wider[n] for part in seen) for n, lengths in enumerate(WIDER)}
        levels[SUBNET] = _whole(part.subnets for part in seen)
        risen = {
            lengths: self._with_history(rows[self._first_look.spread_rises(rows)], section, lengths)
            for lengths, rows in levels.items()
        }
        return find_carpets(self._history, self._judge, section, risen, self._allow)

    def _judged(
        self, section: Section, seen: Sequence[Sightings], carpets: Sequence[Carpet]
    ) -> list[Finding]:
        history, judge, first_look = self._history, self._judge, self._first_look
        hosts, subnets = _whole(part.hosts for part in seen), _whole(part.subnets for part in seen)
        hosts = hosts[first_look.odd_hosts(hosts, section.by_destination)]
        hosts = hosts[~explained(history, carpets, section, hosts, Lengths())]
        hosts = self._with_history(hosts, section, Lengths())
        found = judge.hosts(section, hosts)

        subnets = subnets[first_look.odd_subnets(subnets)]
        bombed = explained(history, carpets, section, subnets, SUBNET)
        judged = self._with_history(subnets[~bombed | first_look.falls(subnets.packets)], section, SUBNET)
        bombed = bombed[find(judged.addresses, subnets.addresses)[1]]
        changes = judge.subnets(section, judged, judge.explained(section, hosts, found), bombed)
        known = {finding.address for finding in found}
        found += (scan for scan in self._slow_scans(section, seen) if scan.address not in known)
        return [*self._first(found), *self._first(changes), *self._beacons(section, seen)]

    def _first(self, findings: list[Finding]) -> list[Finding]:
        return sorted(findings, key=_rank)[: self._allow(len(findings))]

    def _allow(self, count: int, most: int | None = None) -> int:
        """Return how many are kept, and say so if that isn't all."""
        if count > (most := most or self._most):
            day = self._judge.day
            self._on_note(
                f"{day}: over {most:,} of a kind stand out, and only so many are kept: --ignore the known"
            )
        return most

    def _with_history(self, rows: Rows, section: Section, lengths: Lengths) -> Rows:
        """Keep the largest rows, and give them a column for each earlier day that the survey left out."""
        sizes = np.maximum(rows.packets // np.uint64(MIN_PACKETS // MIN_PEERS), rows.degree).max(axis=1)
        rows = rows[largest(sizes, self._allow(len(rows), MAX_CANDIDATES))]
        unseen, at = self._history.earlier[self._latest : -1], WHOLE_DAY + 1 + self._latest
        more = self._history.look_up(section, rows.addresses, lengths, unseen)
        packets, degree = (
            np.hstack([known[:, :at], between, known[:, at:]])
            for known, between in ((rows.packets, more.packets), (rows.degree, more.degree))
        )
        return Rows(rows.addresses, packets, degree)

    def _slow_scans(self, section: Section, seen: Sequence[Sightings]) -> list[Finding]:
        history, parts = self._history, [part.roaming for part in seen if part.roaming is not None]
        if not parts:
            return []
        rows = _whole(parts)
        addresses, each_day = rows.addresses[never_twice(rows)], [history.view, *history.earlier]
        # Every source of a flood may be among them. Few are left for the days' sum, which costs far more.
        step, likely = LOOK_UP_TABLE // len(each_day), [addresses[:0]]
        for start in range(0, len(addresses), step):
            days = history.look_up(section, addresses[start : start + step], Lengths(), each_day)
            likely.append(days.addresses[self._judge.rules.may_scan_slowly(days.degree)])
        days = history.look_up(section, np.concatenate(likely), Lengths(), [*each_day, history.all])
        days = days[self._judge.rules.slow_scans(days)]
        return self._judge.slow_scans(
            days, history.look_up(section, days.addresses, Lengths(), history.today)
        )

    def _beacons(self, section: Section, seen: Sequence[Sightings]) -> list[Finding]:
        keys = np.concatenate([part.beacon_keys for part in seen])
        packets = np.concatenate([part.beacon_packets for part in seen])
        if not len(keys):
            return []
        judge, days = self._judge, self._history.earlier
        chances = steadiness(packets[:, judge.rules.full_hours])

        def finding(at: int) -> Finding:
            src, dst = Rollup().ends(keys[at].astype(">u8").tobytes())
            before = 0
            if days:
                pair = days[0].selection.filter.within(src=Addresses.parse([src]), dst=Addresses.parse([dst]))
                for row in days[0].where(filter=pair).reduce(section, Tabulate(), days):
                    before = int(np.median(row.packets))
            return judge.beacon(src, dst, packets[at], float(chances[at]), before)

        return each(finding, np.argsort(chances, kind="stable")[: self._allow(len(keys))].tolist())


def _whole(parts: Iterable[Rows]) -> Rows:
    """Join the scans' tables, and the halves of each row that a cut divided."""
    parts = list(parts)
    return concatenate([parts[0][:0], *joined(parts)])
