"""Finds scans, floods, beacons, changed subnets and quiet taps, and ranks them.

One pass over both orientations looks at every row of every hour, and at the latest earlier day.
Only what stands out is then looked up in the other earlier days. docs/hunting.md states each rule.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from datetime import date
from statistics import median_low

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses, packed
from hypersum.analysis.hunt.findings import Finding, Judge, quiet_taps
from hypersum.analysis.hunt.signals import MIN_PEERS, SUBNET, Rules, Sightings, Survey, steadiness
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import Rows, concatenate, find, joined, largest
from hypersum.analysis.selection import MAX_DAYS, Lengths, Rollup, Selection
from hypersum.analysis.view import View, each, pages_of
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.manifest import Manifest

MAX_CANDIDATES = 200  # Of hosts, of subnets and of beacons, in each section: the largest.
MIN_PACKETS = 2000  # In an hour, for a flood or a change,
MIN_SHARE = 0.0005  # and at least this much of an ordinary hour's traffic.
FULL_SHARE = 4  # An hour or an earlier day with under a quarter of the usual traffic is no baseline.


def parse_baseline(text: str) -> int:
    found = re.fullmatch(r"([0-9]{1,3})d?", text)
    if not found or int(found[1]) > MAX_DAYS:
        raise HypersumError(f"--baseline {text!r}: give a number of days up to {MAX_DAYS}, as in 7d")
    return int(found[1])


def hunt(
    view: View,
    baseline_days: int = 7,
    *,
    ignored: Sequence[str] = (),
    narrowed: Sequence[str] = (),
    on_note: Callable[[str], None] = lambda _: None,
) -> list[Finding]:
    """Return the findings that touch the view's hours, most notable first. All hours are the baseline.

    The findings' commands repeat the view's filter: the addresses in `ignored`, and the words in `narrowed`.
    """
    hours = set(view.selection.hours)
    narrowed = [*narrowed, *(word for item in ignored for word in ("--exclude", item))]
    view = view.where(hours=tuple(HOURS), rollup=Rollup(), min_packets=1)
    published = [info.day for info in view.source.days()] if baseline_days else []
    findings: list[Finding] = []
    for day in view.selection.days:
        earlier = [
            old
            for old in published
            if 0 < (date.fromisoformat(day) - date.fromisoformat(old)).days <= baseline_days
        ]
        opened = View.open(view.source, Selection(tuple(earlier), filter=view.selection.filter))
        for caveat in opened.caveats():
            on_note(caveat)
        findings += _hunt_day(view.where(days=(day,)), opened, narrowed, on_note)
    findings = [finding for finding in findings if hours.intersection(finding.hours)]
    return sorted(findings, key=lambda finding: (finding.recurring, -finding.score))


def _hunt_day(
    view: View, past: View, narrowed: Sequence[str], on_note: Callable[[str], None]
) -> Iterator[Finding]:
    ((day, manifest),) = view.manifests.items()
    usual_hour, full_hours = _ordinary(manifest)
    volumes = {
        old: hour * len(full) for old in past.manifests for hour, full in [_ordinary(past.manifests[old])]
    }
    volume = usual_hour * len(full_hours)
    comparable = [old for old in reversed(volumes) if volumes[old] * FULL_SHARE >= max(volume, 1)]
    on_note(f"{day}: compared hour with hour, and with {', '.join(sorted(comparable)) or 'no earlier day'}")
    if small := sorted(volumes.keys() - set(comparable)):
        on_note(
            f"{day}: {', '.join(small)} had under 1/{FULL_SHARE} of its traffic, too little for a baseline"
        )
    options = ["--so-far"] if view.selection.so_far else []
    if view.selection.version is not None:
        options = ["--version", str(view.selection.version)]
    yield from quiet_taps(
        manifest, [past.manifests[old] for old in comparable], options, so_far=view.selection.so_far
    )
    if not full_hours:
        return
    rules = Rules(
        full_hours,
        min_packets=max(MIN_PACKETS, int(MIN_SHARE * usual_hour)),
        # About one false alarm a day if every cell of an hour were a candidate. Few are.
        beacon_chance=1 / min(max(min(manifest.periods[hour].cells for hour in full_hours), 10**5), 10**8),
        growth=tuple(volume / volumes[old] for old in comparable),
    )
    judge = Judge(day, rules, [*options, *narrowed])
    earlier = [past.where(days=(old,)) for old in comparable]
    layers = [*(view.where(hours=(hour,)) for hour in HOURS), view, *earlier[:1]]
    pages_of([*layers, *earlier])
    first_look = replace(rules, growth=rules.growth[:1])

    def search(section: Section) -> list[Finding]:
        seen = list(view.reduce(section, Survey(first_look), layers))
        if not seen:
            return []
        hosts = concatenate(list(joined(part.hosts for part in seen)))
        hosts = hosts[first_look.odd_hosts(hosts, section.by_destination)]
        subnets = concatenate(list(joined(part.subnets for part in seen)))
        subnets = subnets[first_look.odd_subnets(subnets)]
        most = max(len(hosts), len(subnets), sum(len(part.beacon_keys) for part in seen))
        if most > MAX_CANDIDATES:
            on_note(
                f"{day}: {most:,} of a kind stand out, and {MAX_CANDIDATES} are listed: --ignore the known"
            )
        found = judge.hosts(section, _with_history(hosts, section, Lengths(), earlier[1:]))
        found += judge.subnets(section, _with_history(subnets, section, SUBNET, earlier[1:]), found)
        return found + _beacons(judge, seen, section, earlier)

    for findings in each(search, list(Section)[1:]):
        yield from findings


def _ordinary(manifest: Manifest) -> tuple[int, tuple[int, ...]]:
    """Return the packets of an ordinary hour, and the hours that have nearly as many or more."""
    packets = {hour: period.packets for hour, period in manifest.periods.items() if hour != WHOLE_DAY}
    usual = median_low(packets.values()) if packets else 0
    return usual, tuple(hour for hour in sorted(packets) if packets[hour] * FULL_SHARE >= usual)


def _with_history(rows: Rows, section: Section, rollup: Lengths, days: Sequence[View]) -> Rows:
    """Keep the largest rows, and give them a column for each of these days."""
    sizes = np.maximum(rows.packets // np.uint64(MIN_PACKETS // MIN_PEERS), rows.degree).max(axis=1)
    rows = rows[largest(sizes, MAX_CANDIDATES)]
    if not days or not rows:
        return rows
    wanted = Addresses.parse(rollup.text(packed(address)) for address in rows.addresses)
    view = days[0].where(
        filter=days[0].selection.filter.within(**{"dst" if section.by_destination else "src": wanted})
    )
    packets, degree = np.zeros((2, len(rows), len(days)), np.uint64)
    for part in joined(view.reduce(section, Tabulate(rollup), days)):
        at, found = find(rows.addresses, part.addresses)
        packets[at], degree[at] = part.packets[found], part.degree[found]
    return Rows(rows.addresses, np.hstack([rows.packets, packets]), np.hstack([rows.degree, degree]))


def _beacons(
    judge: Judge, seen: Sequence[Sightings], section: Section, days: Sequence[View]
) -> list[Finding]:
    keys = np.concatenate([part.beacon_keys for part in seen])
    packets = np.concatenate([part.beacon_packets for part in seen])
    if not len(keys):
        return []
    chances = steadiness(packets[:, judge.rules.full_hours])
    kept = np.argsort(chances, kind="stable")[:MAX_CANDIDATES]

    def finding(at: int) -> Finding:
        src, dst = Rollup().ends(keys[at].astype(">u8").tobytes())
        before = 0
        if days:
            pair = days[0].selection.filter.within(src=Addresses.parse([src]), dst=Addresses.parse([dst]))
            for row in days[0].where(filter=pair).reduce(section, Tabulate(), days):
                before = int(np.median(row.packets))
        return judge.beacon(src, dst, packets[at], float(chances[at]), before)

    return each(finding, kept.tolist())
