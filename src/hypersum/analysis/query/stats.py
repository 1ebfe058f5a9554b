"""The Graph Challenge's nine quantities, for a selection and between zones."""

from collections.abc import Callable, Sequence
from functools import reduce
from itertools import product
from operator import or_
from pathlib import Path
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.lists.reader import split_choice
from hypersum.analysis.query.distributions import Distribution, distributions, fans
from hypersum.analysis.threads import each
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section

MAX_ZONES = 16  # Each zone's rows are read once for every zone.
OTHER = "other"
_ADDRESSED = tuple(Section)[1:]


class Stats(Struct, frozen=True):
    """Over addressed packets."""

    n_packets: int
    n_links: int
    max_packets: int
    n_sources: int
    max_source_packets: int
    max_fan_out: int
    n_destinations: int
    max_destination_packets: int
    max_fan_in: int


class Report(Struct, frozen=True):
    stats: Stats
    degrees: dict[str, Distribution]
    zones: dict[tuple[str, str], "Report"]
    n_bytes: int | None = None

    def quantities(self) -> dict[str, object]:
        return asdict(self.stats) | {"n_bytes": self.n_bytes}

    def as_json(self) -> dict[str, object]:
        zones = [{"src": src, "dst": dst, **part.as_json()} for (src, dst), part in self.zones.items()]
        extras = {"zones": zones, "degrees": self.degrees}
        return self.quantities() | {name: value for name, value in extras.items() if value}


def stats(view: View) -> Stats:
    return Stats(**view.summary(_ADDRESSED).quantities())


def n_bytes(view: View) -> int | None:
    """Return the wire bytes of the addressed packets, if they can be had at once."""
    return None if view.lack_of_bytes else (totals := view.in_bytes().totals()).packets - totals.unaddressed


def degrees(view: View) -> dict[str, Distribution]:
    """Return the distributions of fan-out and fan-in, which need no more than `stats` does."""
    return fans(view.summary(_ADDRESSED))


def parse_zones(items: Sequence[str], *, files: bool = False) -> dict[str, Addresses]:
    """Read `NAME=ADDRESSES`, `NAME=@FILE` or `@FILE`. A last zone holds every other address."""
    zones: dict[str, Addresses] = {}
    for item in items:
        name, named, addresses = item.partition("=")
        if item.startswith("@") or not named:
            name, addresses = Path(split_choice(item[1:])[0]).stem if item.startswith("@") else item, item
        if name in zones or name in (OTHER, ""):
            raise HypersumError(f"--zone {item!r}: give each zone a name of its own, and none {OTHER!r}")
        if len(zones) == MAX_ZONES:
            raise HypersumError(f"there may be {MAX_ZONES} zones at most: join some")
        zones[name] = Addresses.parse([addresses], files=files)
    return zones | {OTHER: ~reduce(or_, zones.values(), Addresses())}


def between(view: View, zones: dict[str, Addresses]) -> dict[tuple[str, str], View]:
    """Return the traffic from each zone to each. An address in two zones counts in both."""
    return {
        (src, dst): view.where(filter=view.selection.filter.within(src=zones[src], dst=zones[dst]))
        for src, dst in product(zones, zones)
    }


def report(view: View, zones: dict[str, Addresses], *, degrees: bool, with_bytes: bool = True) -> Report:
    parts = {
        pair: report(part, {}, degrees=degrees, with_bytes=with_bytes)
        for pair, part in between(view, zones).items()
    }
    counts: list[Callable[[View], Any]] = [stats, n_bytes]
    nine, *size = each(lambda count: count(view), counts[: 1 + with_bytes])
    return Report(nine, distributions(view) if degrees else {}, parts, *size)


def tsv(reports: dict[str, Report]) -> str:
    """Return the Graph Challenge's `stats.tsv`, with a row for each label. It numbers the zones from 1."""
    lines = []
    for label, found in reports.items():
        number = {zone: n for n, zone in enumerate(dict.fromkeys(src for src, _ in found.zones), 1)}
        columns = asdict(found.stats)
        for (src, dst), part in found.zones.items():
            pair = f"{number[src]}_{number[dst]}"
            columns |= {f"sub-{name}-{pair}": value for name, value in asdict(part.stats).items()}
        lines.append("\t".join([label, *map(str, columns.values())]))
    return "\n".join(["\t".join(["", *columns]), *lines, ""])
