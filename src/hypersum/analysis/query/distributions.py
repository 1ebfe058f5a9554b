"""The five distributions of a traffic matrix, in bins of powers of two, and the law that fits each best."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple
from numpy.typing import NDArray

from hypersum.analysis.jobs.reductions import Bin, Histogram
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.threads import each
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary

NAMES = ("link_packets", "source_packets", "fan_out", "destination_packets", "fan_in")


class Distribution(Struct, frozen=True):
    """With three bins to fit it to, the likeliest law p(d) ~ (d + delta) ** -alpha."""

    bins: list[tuple[int, int, int]]  # Least value, greatest value, and how many links or addresses.
    alpha: float | None = None
    delta: float | None = None
    truncated_at: int | None = None  # The largest value seen. The law gives nothing beyond it.
    expected: list[float] = []  # What the law puts in each bin.
    ks: float | None = None  # The widest gap between the two cumulative shares, at the bins' edges.
    log_error: float | None = None  # Root mean square of log10(seen / expected), so the tail counts too.


def distributions(view: View) -> dict[str, Distribution]:
    """Return all five. Those of packets take a pass over the tiles, since no summary has them."""

    def count(section: Section) -> tuple[Histogram, Histogram, Histogram]:
        if not (parts := list(view.reduce(section, Bin()))):
            return Histogram(), Histogram(), Histogram()
        cells, packets, degrees, ends = astuple(Bin().merge(parts, section))
        return cells, packets + Histogram.of(ends.packets), degrees + Histogram.of(ends.degree)

    view.pages()  # Fetched once, before the threads start.
    src4, src6, dst4, dst6 = each(count, list(Section)[1:])
    pairs = zip([*src4, *dst4[1:]], [*src6, *dst6[1:]], strict=True)
    return {name: fitted(v4 + v6) for name, (v4, v6) in zip(NAMES, pairs, strict=True)}


def fans(summary: Summary) -> dict[str, Distribution]:
    """Return the two that a summary has."""
    sides = {"fan_out": summary.rows(by_destination=False), "fan_in": summary.rows(by_destination=True)}
    return {
        name: fitted(Histogram(rows.histogram, rows.by_degree[0][1] if rows.by_degree else 0))
        for name, rows in sides.items()
    }


def fitted(histogram: Histogram) -> Distribution:
    counts = histogram.counts
    bins = [(1 << i, (2 << i) - 1, count) for i, count in enumerate(counts)]
    if sum(map(bool, counts)) < 3:
        return Distribution(bins)
    alpha, delta, shares = fit_zipf_mandelbrot(counts, histogram.largest)
    seen = np.array(counts) / sum(counts)
    errors = np.log10(seen[seen > 0] / shares[seen > 0])
    return Distribution(
        bins,
        alpha,
        delta,
        truncated_at=histogram.largest,
        expected=[float(f"{share * sum(counts):.4g}") for share in shares],
        ks=round(float(np.abs(np.cumsum(seen - shares)).max()), 4),
        log_error=round(float(np.sqrt(np.mean(errors**2))), 3),
    )


def fit_zipf_mandelbrot(histogram: Sequence[int], largest: int) -> tuple[float, float, NDArray[np.float64]]:
    """Return the likeliest alpha and delta, and the share that they give to each bin."""
    # The first bins are summed term by term. Each later one is sampled at the middles of 64 parts.
    widths = 2.0 ** np.arange(len(histogram))
    widths[-1] = largest + 1 - (1 << len(histogram) - 1)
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
            mass, moment = (np.add.reduceat(part, starts, axis=1) for part in (terms, terms * logs))
            steeper = (moment / mass) @ histogram < sum(histogram) * moment.sum(axis=1) / mass.sum(axis=1)
            low, high = np.where(steeper, alphas, low), np.where(steeper, high, alphas)
        shares = mass / mass.sum(axis=1, keepdims=True)
        at = int(np.argmax(np.log(shares) @ histogram))
        found = round(float(alphas[at]), 3), round(float(np.expm1(log_shifts[at])), 3), shares[at]
        log_shifts = np.linspace(log_shifts[max(at - 1, 0)], log_shifts[min(at + 1, 12)], 13)
    return found
