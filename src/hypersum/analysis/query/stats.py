"""The Graph Challenge's nine quantities, for a selection and between zones, and degree distributions."""

from collections.abc import Sequence
from functools import reduce
from itertools import product
from operator import or_
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary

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


class Distribution(Struct, frozen=True):
    """The likeliest law p(d) ~ (d + delta) ** -alpha, if there are three bins to fit it to."""

    bins: list[tuple[int, int, int]]  # Least degree, greatest degree, and how many rows.
    alpha: float | None
    delta: float | None


def stats(view: View) -> Stats:
    return describe(view, degrees=False)[0]


def degrees(view: View) -> dict[str, Distribution]:
    return describe(view, degrees=True)[1]


def describe(view: View, *, degrees: bool) -> tuple[Stats, dict[str, Distribution]]:
    """Return both from one pass."""
    summary = view.summary(_ADDRESSED)
    sides = {"fan_out": False, "fan_in": True} if degrees else {}
    return Stats(**summary.quantities()), {name: _distribution(summary, side) for name, side in sides.items()}


def parse_zones(items: Sequence[str], *, files: bool = False) -> dict[str, Addresses]:
    """Read `NAME=ADDRESSES`, `NAME=@FILE` or `@FILE`. A last zone holds every other address."""
    zones: dict[str, Addresses] = {}
    for item in items:
        name, named, addresses = item.partition("=")
        if item.startswith("@") or not named:
            name, addresses = Path(item[1:]).stem if item.startswith("@") else item, item
        if name in zones or name in (OTHER, ""):
            raise HypersumError(f"--zone {item!r}: give each zone a name of its own, and none {OTHER!r}")
        if len(zones) == MAX_ZONES:
            raise HypersumError(f"there may be {MAX_ZONES} zones at most: join some")
        zones[name] = Addresses.parse([addresses], files=files)
    return zones | {OTHER: ~reduce(or_, zones.values(), Addresses())}


def between(view: View, zones: dict[str, Addresses]) -> dict[tuple[str, str], Stats]:
    """Return the quantities from each zone to each. An address in two zones counts in both."""
    return {
        (src, dst): stats(view.where(filter=view.selection.filter.within(src=zones[src], dst=zones[dst])))
        for src, dst in product(zones, zones)
    }


def tsv(label: str, whole: Stats, pairs: dict[tuple[str, str], Stats]) -> str:
    """Return the Graph Challenge's `stats.tsv`, which numbers the zones from 1."""
    number = {zone: n for n, zone in enumerate(dict.fromkeys(src for src, _ in pairs), 1)}
    columns = asdict(whole)
    for (src, dst), part in pairs.items():
        columns |= {f"sub-{name}-{number[src]}_{number[dst]}": value for name, value in asdict(part).items()}
    return "\t".join(["", *columns]) + "\n" + "\t".join([label, *map(str, columns.values())]) + "\n"


def fit_zipf_mandelbrot(histogram: Sequence[int]) -> tuple[float, float]:
    """Return the likeliest alpha and delta for counts of degrees in [2**i, 2**(i + 1))."""
    # The first bins are summed term by term. Each later one is sampled at the middles of 64 parts.
    widths = 2.0 ** np.arange(len(histogram))
    parts = np.minimum(widths, 64).astype(int)
    steps = np.repeat(widths / parts, parts)
    points = np.cumsum(steps) - steps / 2 + 0.5
    starts = np.cumsum(parts) - parts
    # The likelihood has a long ridge, so search a grid of deltas, and give each its own best alpha.
    log_shifts = np.linspace(np.log(0.001), np.log(1000), 13)  # Of 1 + delta.
    for _ in range(5):
        logs = np.log((points - 1 + np.exp(log_shifts)[:, None]) / np.exp(log_shifts)[:, None])
        low, high = np.zeros(len(log_shifts)), np.full(len(log_shifts), 10.0)
        for _ in range(18):
            alphas = (low + high) / 2
            terms = steps * np.exp(-alphas[:, None] * logs)
            mass, moment = (np.add.reduceat(each, starts, axis=1) for each in (terms, terms * logs))
            steeper = (moment / mass) @ histogram < sum(histogram) * moment.sum(axis=1) / mass.sum(axis=1)
            low, high = np.where(steeper, alphas, low), np.where(steeper, high, alphas)
        at = int(np.argmax(np.log(mass / mass.sum(axis=1, keepdims=True)) @ histogram))
        found = round(float(alphas[at]), 3), round(float(np.expm1(log_shifts[at])), 3)
        log_shifts = np.linspace(log_shifts[max(at - 1, 0)], log_shifts[min(at + 1, 12)], 13)
    return found


def _distribution(summary: Summary, by_destination: bool) -> Distribution:
    histogram = summary.rows(by_destination).histogram
    bins = [(1 << i, (2 << i) - 1, rows) for i, rows in enumerate(histogram)]
    if sum(rows > 0 for rows in histogram) < 3:
        return Distribution(bins, None, None)
    return Distribution(bins, *fit_zipf_mandelbrot(histogram))
