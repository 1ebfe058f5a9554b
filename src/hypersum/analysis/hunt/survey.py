"""The one pass of a hunt, which runs beside the tiles and judges every row against all of its history.

A scan answers with its strongest events, and with the tables of its first and last rows, which may go on
in its neighbours. Whoever joins two answers merges and judges those.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Any

import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

from hypersum.analysis.addresses import Words
from hypersum.analysis.hunt import rules
from hypersum.analysis.hunt.beacons import beacons
from hypersum.analysis.hunt.events import Event, Frame, strongest, with_busiest_peer
from hypersum.analysis.hunt.tables import PERIODS, Layers, Table, stacked
from hypersum.analysis.job import pack, unpack
from hypersum.analysis.reductions import Reduction
from hypersum.analysis.rows import mask_of, run_starts
from hypersum.analysis.selection import Lengths
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS

TABLE_SIZE = 500_000  # Rows times layers, in one table: 20 MB.
HELD_EVENTS = 100_000  # So many more are gathered before the weakest are dropped.


class Sightings(Struct, frozen=True, array_like=True):
    events: list[Event]
    edges: list[Table]  # For each length of prefix.

    def compressed(self) -> bytes:
        """It is a fifth as large, so a lead can ask for all scans at once, and nodes can remember theirs."""
        return zstandard.compress(pack(self), 1)


def _expanded(data: bytes) -> Sightings:
    return unpack(zstandard.decompress(data), Sightings)


class Survey(Reduction[bytes], frozen=True):
    frame: Frame

    @property
    def answer_bytes(self) -> int:
        return max(1 << 16, 25 * self.frame.most_events)

    @property
    def is_bounded(self) -> bool:
        return True

    def apply(self, layers: Sequence[Cells]) -> bytes:
        frame, section = self.frame, layers[0].section
        if len(layers) != len(HOURS) * len(frame.days) or section is Section.UNADDRESSED:
            raise HypersumError("a survey needs addresses, and a layer for each hour of each of its days")
        cells, edges = Layers(layers, frame.inside), []

        def found() -> Iterator[Event]:
            for lengths in _levels(section):
                bits, step = lengths.bits(section.address_size), max(TABLE_SIZE // len(layers), 1)
                ends, large = _candidates(cells, frame, lengths)
                edges.append(cells.with_hours(cells.table(ends, bits), bits))
                for some in _batches(large, PERIODS * step):
                    days = cells.table(some, bits)
                    able = np.flatnonzero(rules.may_stand_out(days, frame, section, lengths))
                    for which in _batches(able, step):
                        table = cells.with_hours(days[which], bits)
                        for event in rules.events_of(table, frame, section, lengths):
                            yield from named(event)
            if section.by_destination:
                yield from beacons(cells, frame)

        def named(event: Event) -> list[Event]:
            if not event.lacks_peer:
                return [event]
            first = section.prefix + event.address
            last = first + b"\xff" * (len(event.address) + 1)
            row = add([cells.days[event.day][hour].between(first, last) for hour in event.span])
            return with_busiest_peer(event, row, frame)

        return Sightings(_strongest(found(), frame) if len(cells.rows) else [], edges).compressed()

    def merge(self, results: Iterable[bytes], section: Section) -> bytes:
        levels, step = _levels(section), max(TABLE_SIZE // (PERIODS * len(self.frame.days)), 2)
        held: list[list[Table]] = [[] for _ in levels]  # Single rows. The first and the last may go on.

        def judged(rows: list[Table], lengths: Lengths) -> Iterable[Event]:
            inner, rows[1:-1] = rows[1:-1], []
            return rules.events_of(stacked(inner), self.frame, section, lengths) if inner else ()

        def found() -> Iterator[Event]:
            for part in map(_expanded, results):
                yield from part.events
                divided: Table | None = None  # The host that this part and the last have in common.
                for lengths, rows, edges in zip(levels, held, part.edges, strict=False):
                    first, *others = (edges[np.array([at])] for at in range(len(edges)))
                    if rows and np.array_equal(rows[-1].addresses, first.addresses):
                        first = rows.pop() + first
                        divided = first if lengths == rules.HOST else divided
                        first = first.with_host(divided) if divided and lengths != rules.HOST else first
                    rows += first, *others
                    yield from judged(rows, lengths) if len(rows) > step else ()
            yield from chain(*map(judged, held, levels))

        events = _strongest(found(), self.frame)
        return Sightings(events, [stacked(rows) for rows in held if rows]).compressed()


def gathered(parts: Iterable[bytes], frame: Frame, section: Section) -> list[Event]:
    """Return the strongest events of a section, from its sweep's results in key order."""
    whole = _expanded(Survey(frame).merge(parts, section))
    ends = zip(whole.edges, _levels(section), strict=False)
    last = (rules.events_of(rows, frame, section, lengths) for rows, lengths in ends)
    return strongest(chain(whole.events, *last), frame)


def _levels(section: Section) -> list[Lengths]:
    return [rules.HOST, rules.SUBNET, *(rules.WIDER if section.by_destination else ())]


def _candidates(cells: Layers, frame: Frame, lengths: Lengths) -> tuple[Words, Words]:
    """Return the first prefix with the last, and those between that are large enough for some rule."""
    rows, bits = cells.rows, lengths.bits(cells.section.address_size)
    addresses, packets, peers = rows.addresses, rows.packets, rows.degree
    least_peers = np.array(rules.MIN_NEW_PEERS)
    if lengths == rules.HOST:
        least_peers = np.where(frame.inside.holds(addresses), rules.MIN_NEW_NEIGHBOURS, least_peers)
    else:
        addresses = addresses & mask_of(addresses.shape[1], bits)
        starts = run_starts(addresses)
        addresses, packets, peers = addresses[starts], *(np.add.reduceat(v, starts) for v in (packets, peers))
    is_large = (packets >= rules.SILENT_TOTAL) | (peers >= least_peers)
    return addresses[sorted({0, len(addresses) - 1})], addresses[1:-1][is_large[1:-1]]


def _batches(items: NDArray[Any], size: int) -> Iterator[NDArray[Any]]:
    return (items[start : start + size] for start in range(0, len(items), size))


def _strongest(events: Iterable[Event], frame: Frame) -> list[Event]:
    held, limit = list[Event](), HELD_EVENTS
    for event in events:
        held.append(event)
        if len(held) > limit:
            held = strongest(held, frame)
            limit = len(held) + HELD_EVENTS
    return strongest(held, frame)
