"""Lists a day's widest and heaviest hosts, for a hunt that has no earlier day to compare it with."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import cast

from hypersum.analysis.hunt.days import Day
from hypersum.analysis.hunt.findings import Finding, finding_id
from hypersum.analysis.hunt.incidents import Traffic
from hypersum.analysis.hunt.traffic import Suspect
from hypersum.analysis.hunt.writing import Writer
from hypersum.analysis.query.top import Ranked, top
from hypersum.analysis.shared.notation import address_text, parse_range
from hypersum.analysis.shared.threads import each

PLACES = 1  # Of each top list.
LISTS = {"fan-in": "sources", "fan-out": "destinations", "dst-packets": "packets received"}
LISTS |= {"src-packets": "packets sent"}

Leaders = dict[Suspect, list[tuple[int, str, int]]]  # Each place that a host has, its list and its value.


def leaders_of(day: Day, hours: Collection[int]) -> Leaders:
    """Return the hosts that lead the top lists."""
    if not (own := tuple(sorted(day.manifest.periods.keys() & hours))):
        return {}
    view, places = day.view.where(hours=own), defaultdict[Suspect, list[tuple[int, str, int]]](list)
    lists = each(lambda by: cast(list[Ranked], top(view, by, PLACES)), [*LISTS])
    for place in range(PLACES):
        for by, hosts in zip(LISTS, lists, strict=True):
            for host in hosts[place : place + 1]:
                places[Suspect(*parse_range(host.address), own)].append((place + 1, by, host.value))
    return places


def largest(
    writer: Writer, leaders: Leaders, traffic: Mapping[Suspect, Traffic], named: Collection[object]
) -> Iterator[Finding]:
    """Yield each leader that isn't `named`. Its first place gives its value."""
    day = writer.day.name
    for suspect, own in leaders.items():
        if (address := address_text(suspect.first)) in named:
            continue
        hours = list(suspect.hours)
        ranks = ", ".join(f"number {place} by {LISTS[by]} ({value:,})" for place, by, value in own)
        _, by, value = own[0]
        is_received = by in ("fan-in", "dst-packets")
        finding = Finding(
            id=finding_id(day, "largest", address),
            kind="largest",
            address=address,
            hours=hours,
            value=value,
            baseline=0,
            why=f"is {ranks}; no earlier day says whether that is usual",
            command=writer.command(hours, address, None, is_received=is_received),
            day=day,
            score=0.0,
        )
        yield writer.described(finding, traffic[suspect], is_received=is_received)
