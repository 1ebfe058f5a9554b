"""*Sifting*: making a day again from its table, without some taps. It needs no capture. No I/O.

Each task turns one tile of the table into leaves of both matrices. Ordinary rounds add those from nothing,
and check both sums against the receipts that stay.
"""

from collections.abc import Collection, Iterable, Iterator
from itertools import groupby

import numpy as np
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from hypersum.capture.census import Kind, Leaf
from hypersum.matrix.cells import Cells, concatenate, sample_keys
from hypersum.matrix.table import fields, links_of
from hypersum.matrix.tile import encode
from hypersum.periods import start_s
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import TileEntry


class Sifting(Struct, frozen=True):
    """The task of making leaves of one tile, without some taps' rows."""

    day: str
    prefix: str  # Of its blob's name.
    tile: TileEntry
    taps: tuple[int, ...]
    sample_stride: int


def obstacle(day: Day, ledger: Ledger, gone: Collection[int]) -> str:
    """Return why a day's table can't stand in for its captures, if the receipts at these indexes go."""
    own = day.publication
    if not (own and own.table and own.table.root) or own.table.after or own.table.lacks:
        return "it has no table that tells its taps apart"
    if "hours" in own.table.without:
        return "its table has no hours"
    if not own.is_whole or max(gone, default=0) >= own.cutoff:
        return f"its table lacks its latest files, until `hypersum publish {day.day}` has added them"
    taps = {ledger.receipts[at].tap for at in gone}
    staying = (ledger.receipts[at] for at in ledger.real_from(0) if at < own.cutoff and at not in gone)
    if other := next((one for one in staying if one.hours and one.tap in taps), None):
        return f"its table can't tell the files of {other.tap} apart, so only that whole --tap can go"
    keys = (key for at in gone for key, _ in ledger.shared_with(ledger.receipts[at].segment.key))
    kin = (ledger.receipts[at] for at in map(ledger.index_of, keys) if at is not None and at not in gone)
    if other := next((one for one in kin if one.first > one.segment.first), None):
        return f"the first packets of {other.tap}/{other.name} were counted with a file that would go"
    return ""


def leaves_of(task: Sifting, chunks: Iterable[Cells]) -> Iterator[Leaf]:
    """Yield a leaf of the table with the rows that stay, and a leaf of their links for each hour."""
    staying = (cells[~np.isin(fields(cells).tap, task.taps)] for cells in chunks)
    by_section = groupby(filter(len, staying), lambda cells: cells.section)
    sections = [concatenate(list(some)) for _, some in by_section]
    hours = dict[int, list[Cells]]()
    for rows in (cells for cells in sections if not cells.section.has_minutes):
        times = fields(rows).time
        for hour in np.unique(times).tolist():
            hours.setdefault(hour, []).append(links_of(rows[times == hour], "packets"))

    def leaf(epoch_hour: int, own: list[Cells], kind: Kind) -> Leaf:
        samples = sample_keys(own, task.sample_stride, offset=xxh3_64_intdigest(data := encode(own)))
        return Leaf(epoch_hour, data, sum(map(len, own)), samples, kind)

    if sections:
        yield leaf(-1, sections, Kind.TABLE)
    for hour, links in sorted(hours.items()):
        yield leaf(start_s(task.day) // 3600 + hour, links, Kind.PACKETS)
