"""The test for more than usual, and how a row's rise is cut into its episodes."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.hunt.events import (
    MIN_PACKETS,
    Floats,
    Frame,
    Marks,
    Rule,
    apart,
    episodes,
    hours_of,
    near,
)
from hypersum.analysis.hunt.tables import PROBE_PACKETS, Measure
from hypersum.periods import HOURS, WHOLE_DAY

Counts = NDArray[np.int64]

MIN_TRANSFER = 5000  # On one link, unless the host is steady.
DAY_TIMES = 4  # A whole day needs so many times an hour's least.
RANGES = 3  # A rise is twice the highest before it, and tops that by so many times their range.
AS_WIDE = 0.9  # With this share of an hour's peers, the next may have the same crowd.

MEASURES = {"packets": (Measure.PACKETS, Measure.TOP_PACKETS), "peers": (Measure.PEERS, Measure.TOP_PEERS)}


class Rise(NamedTuple):
    """Where values rise above their usual. Each array is [period, n]."""

    marks: Marks
    usual: Floats
    score: Floats
    low: Floats


class Stretch(NamedTuple):
    hours: tuple[int, ...]
    peak: int
    counts: Counts  # Each measure in the peak,
    lowest: Counts  # and the least that it was before.
    score: float


def rise(values: Floats, high: Floats, low: Floats, least: Floats | float) -> Rise:
    """The one test for more than usual. A steady address needs twice its highest, an erratic one 4 times."""
    spread, excess = np.maximum(high - low, np.sqrt(high)), values - high
    marks = (values >= least) & (excess >= high) & (excess >= RANGES * spread)
    return Rise(marks, high, np.where(marks, excess / np.maximum(spread, least), 0), low)


def is_rise(value: float, high: float, low: float, least: float) -> bool:
    values, highs, lows = np.array([[value], [high], [low]], float)
    return bool(rise(values, highs, lows, least).marks[0])


def _by_weight(
    hours: tuple[int, ...], peers: Counts, packets: Counts
) -> Iterator[tuple[tuple[int, ...], int]]:
    """Set apart the hours with far more packets than the widest, which can't speak for them.

    Each part comes with its peak. An hour beside a far heavier one of its width is only that one's edge.
    """

    def most(hour: int) -> float:
        return float(max(2 * packets[hour], PROBE_PACKETS * peers[hour], MIN_PACKETS))

    while hours:
        widest = max(hours, key=lambda hour: peers[hour])
        beside = [h for h in hours if abs(h - widest) == 1 and peers[h] >= AS_WIDE * peers[widest]]
        peak = max((h for h in beside if packets[h] > most(widest)), key=lambda h: packets[h], default=widest)
        yield tuple(hour for hour in hours if packets[hour] <= most(peak)), peak
        hours = tuple(hour for hour in hours if packets[hour] > most(peak))


def stretches_of(
    rule: Rule, counts: Counts, found: Rise, frame: Frame, day: int, *, is_host: bool, is_steady: bool
) -> Iterator[Stretch]:
    """Yield each episode of one row. The hours of a host's transfers are apart from its others."""
    (measure, top), own, others = MEASURES[rule], counts[:, day], frame.others(day)
    marks, usual, scores, _ = found
    # Its part that is largest now may be all that was there before.
    lowest = (counts[:, others] if others else own[:, :WHOLE_DAY, None]).min(axis=1)
    lowest = np.broadcast_to(lowest, own.shape)
    sizes = own[measure] - own[top] * (not is_host)
    is_link = 2 * (own - lowest)[top] > own[measure] - usual.astype(np.int64)
    is_link &= rule == "packets" and is_host
    parts = [run for sort in (is_link, ~is_link) for run in episodes(hours_of(marks & sort))]
    if not is_steady:  # Smaller transfers count only if they add up.
        parts = [
            hours for hours in parts if not is_link[hours[0]] or sizes[list(hours)].max() >= MIN_TRANSFER
        ]
    peaks = {hours: hours[sizes[list(hours)].argmax()] for hours in parts}
    if rule == "peers" and is_host:
        spread = np.maximum(counts[Measure.PACKETS] - counts[Measure.TOP_PACKETS], 0)[:, :WHOLE_DAY]
        packets = spread[day] - (spread[others] if others else spread[0, ~marks[:WHOLE_DAY]]).max(initial=0)
        peaks = dict(part for hours in parts for part in _by_weight(hours, sizes, packets))
    for hours, peak in peaks.items():
        score = scores[list(hours)].max()
        if score == scores[:WHOLE_DAY].max():
            score = scores.max()  # The whole day's goes to its strongest episode.
        yield Stretch(hours, peak, own[:, peak], lowest[:, peak], score)
    if not marks[WHOLE_DAY] or (day and parts):
        return

    # The other hours may add up to more. The busy ones have some of their share of that.
    high, taken = usual[WHOLE_DAY], near(hour for hours in parts for hour in hours)
    unit, free = (sizes[WHOLE_DAY] - high) / scores[WHOLE_DAY], [h for h in HOURS if h not in taken]
    more = own[measure] - np.median(counts[measure, others], axis=0)
    ordinary = np.clip(sizes - more, 0, sizes)
    least = max((sizes[free].sum() - high) / len(HOURS) / 2, 1)
    busy = tuple(hour for hour in free if more[hour] >= least)

    def with_ordinary(hours: tuple[int, ...]) -> float:
        """Return the day's packets if all its other hours had been ordinary."""
        return float(np.where(np.isin(HOURS, hours), sizes[:WHOLE_DAY], ordinary[:WHOLE_DAY]).sum())

    def stands_out(hours: tuple[int, ...]) -> bool:
        low = found.low[WHOLE_DAY]
        return not day and is_rise(with_ordinary(hours), high, low, DAY_TIMES * MIN_PACKETS)

    alone, rest = apart(episodes(busy), free, stands_out)
    if not (parts or alone):
        hours = busy or hours_of(sizes > 0)
        yield Stretch(hours, WHOLE_DAY, own[:, WHOLE_DAY], lowest[:, WHOLE_DAY], scores[WHOLE_DAY])
        return
    # The ordinary hours alone may top a short earlier day, so `rest` can stand out with no packet in it.
    for hours in [*alone, rest] if sizes[list(rest)].any() and stands_out(rest) else alone:
        now, before = (np.minimum(c[:, WHOLE_DAY], c[:, list(hours)].sum(axis=1)) for c in (own, lowest))
        score = (with_ordinary(hours) - high) / unit
        yield Stretch(tuple(hour for hour in hours if hour in busy) or hours, WHOLE_DAY, now, before, score)
