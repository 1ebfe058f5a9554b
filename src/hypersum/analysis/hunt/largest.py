"""Lists a day's widest and heaviest hosts, for a hunt that has no earlier day to compare it with."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from typing import cast

from hypersum.analysis.hunt.findings import Finding, Writer, finding_id
from hypersum.analysis.query.top import Ranked, top
from hypersum.analysis.threads import each

PLACES = 3  # Of each top list.
LISTS = {"fan-in": "sources", "fan-out": "destinations", "dst-packets": "packets received"}
LISTS |= {"src-packets": "packets sent"}


def largest(writer: Writer, hours: Collection[int]) -> Iterator[Finding]:
    """Yield each host that leads a top list of these hours. Its first place gives its `value` and command."""
    day = writer.history.name()
    if not (hours := sorted(writer.history.views[0].manifests[day].periods.keys() & hours)):
        return
    view, places = writer.history.during(hours), defaultdict[str, list[tuple[int, str, int]]](list)
    lists = each(lambda by: cast(list[Ranked], top(view, by, PLACES)), [*LISTS])
    for place in range(PLACES):
        for by, hosts in zip(LISTS, lists, strict=True):
            for host in hosts[place : place + 1]:
                places[host.address].append((place + 1, by, host.value))
    for address, own in places.items():
        ranks = ", ".join(f"number {place} by {LISTS[by]} ({value:,})" for place, by, value in own)
        _, by, value = own[0]
        end = "dst" if by in ("fan-in", "dst-packets") else "src"
        yield Finding(
            id=finding_id(day, "largest", address),
            kind="largest",
            address=address,
            hours=hours,
            value=value,
            baseline=0,
            why=f"is {ranks}; no earlier day says whether that is usual",
            command=writer.drill(hours, **{end: address}),
            day=day,
            score=0.0,
        )
