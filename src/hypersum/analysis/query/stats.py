"""The Graph Challenge's nine quantities, for a selection and between zones."""

from collections.abc import Sequence
from functools import reduce
from itertools import product
from operator import or_
from pathlib import Path

from msgspec import Struct
from msgspec.structs import asdict

from hypersum.analysis.lists.reader import split_choice
from hypersum.analysis.query.distributions import Distribution, distributions, fans
from hypersum.analysis.reader.table import addressed_sums
from hypersum.analysis.reader.view import View, summaries_of
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.threads import each, helpers
from hypersum.errors import HypersumError, NotFound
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

    @property
    def has_bytes(self) -> bool:
        return all(one.n_bytes is not None for one in (self, *self.zones.values()))

    def quantities(self) -> dict[str, object]:
        return asdict(self.stats) | {"n_bytes": self.n_bytes}

    def as_json(self) -> dict[str, object]:
        zones = [{"src": src, "dst": dst, **part.as_json()} for (src, dst), part in self.zones.items()]
        extras = {"zones": zones, "degrees": self.degrees}
        return self.quantities() | {name: value for name, value in extras.items() if value}


def stats(view: View) -> Stats:
    return Stats(**view.summary(_ADDRESSED).quantities())


def sizes_of(views: Sequence[View]) -> list[int | None]:
    """Return the wire bytes of each view's addressed packets, if they can be had at once."""
    sized = [view.in_bytes() for view in views if not view.lack_of_bytes]
    try:
        sizes = iter(addressed_sums(sized))
    except NotFound:  # The links don't need the table.
        return [None] * len(views)
    return [None if view.lack_of_bytes else next(sizes) for view in views]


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


def reports(
    views: Sequence[View], zones: dict[str, Addresses], *, degrees: bool, with_bytes: bool = True
) -> list[Report]:
    """Report on views that differ only in their periods."""
    zoned = [between(view, zones) for view in views]
    parts = {
        pair: reports([own[pair] for own in zoned], {}, degrees=degrees, with_bytes=with_bytes)
        for pair in zoned[0]
    }
    with helpers(1) as pool:
        sizing = pool.submit(sizes_of, views) if with_bytes else None
        summaries = summaries_of(views, _ADDRESSED)
        laws = each(distributions, views) if degrees else [{} for _ in views]
        sizes = sizing.result() if sizing else [None] * len(views)
    return [
        Report(
            Stats(**summary.quantities()), laws[at], {pair: own[at] for pair, own in parts.items()}, sizes[at]
        )
        for at, summary in enumerate(summaries)
    ]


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
