"""Compares a published day with the generator's truth, reading it as any client would.

Three depths: `ask` reads a few answers, `sum_tiles` reads every tile in shares that any number of
machines can take, and `compare_cells` compares every cell of a day that fits in memory.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import astuple

from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.errors import InvariantError
from hypersum.generate.flows import Network
from hypersum.generate.laws import Words
from hypersum.generate.traffic import File, Traffic
from hypersum.generate.truth import (
    Matrix,
    Peers,
    Truth,
    addresses,
    checksum,
    every_cell,
    sampled_hosts,
    sum_by_key,
)
from hypersum.matrix import add
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.manifest import Manifest, TileEntry
from hypersum.plan.pages import read_tiles
from hypersum.store.source import Source


class Answers(Struct, frozen=True):
    """What an analyst asks first. Rows and columns are given as digests."""

    packets: int
    last_hour_packets: int
    rows: tuple[str, ...]
    columns: tuple[str, ...]
    top_fan_out: tuple[str, int]
    top_fan_in: tuple[str, int]


def _digest(host: str, peers: Peers) -> str:
    digest = xxhash.xxh3_64_hexdigest(repr(sorted(peers.items())).encode())
    return f"{host}: {len(peers)} cells, {sum(peers.values())} packets, {digest}"


def expected(truth: Truth, samples: int | None = None) -> Answers:
    """Return the right answers for a whole day with a scanner, and its first `samples` rows and columns."""
    rows, columns = (
        tuple(_digest(*line) for line in list(lines.items())[:samples])
        for lines in (truth.rows, truth.columns)
    )
    fan_out, fan_in = (max(peers.items(), key=lambda top: top[1]) for peers in (truth.fan_out, truth.fan_in))
    return Answers(sum(truth.packets), truth.packets[-1], rows, columns, fan_out, fan_in)


def ask(view: View, traffic: Traffic, samples: int | None = None) -> Answers:
    """Read the answers that `expected` gives."""
    (day,) = view.selection.days

    def line(wanted: tuple[bool, str]) -> str:
        column, host = wanted
        chosen = Selection.parse(day, dst=[host]) if column else Selection.parse(day, src=[host])
        peers: Peers = {}
        for cells in view.where(filter=chosen.filter).cells(by_destination=column):
            peers |= {addresses(key)[1]: int(n) for key, n in zip(cells.keys, cells.counts, strict=True)}
        return _digest(host, peers)

    fan_out, fan_in = (astuple(top(view, by, 1)[0]) for by in ("fan-out", "fan-in"))
    rows, columns = (list(hosts)[:samples] for hosts in sampled_hosts(traffic))
    lines = tuple(each(line, [(False, host) for host in rows] + [(True, host) for host in columns]))
    last_hour = view.where(hours=(HOURS[-1],)).totals().packets
    return Answers(view.totals().packets, last_hour, lines[: len(rows)], lines[len(rows) :], fan_out, fan_in)


class Sums(Struct, frozen=True, array_like=True):
    """Over some cells of one period, in one orientation. The unaddressed go with the sources."""

    period: int
    by_destination: bool
    packets: int
    cells: int
    checksum: int


def _tiles(source: Source, manifest: Manifest, period: int) -> Sequence[TileEntry]:
    held = manifest.periods.get(period)
    return read_tiles(source.part, held) if held else ()


def _read(source: Source, tiles: Iterable[TileEntry]) -> Iterator[Cells]:
    for tile in tiles:
        yield from add.sum_tiles([source.slice(ref, tile.lo, tile.hi) for ref in tile.refs], tile.lo, tile.hi)


def _swapped(keys: Words) -> Words:
    return keys[:, [2, 3, 0, 1]] if keys.shape[1] == 4 else np.asarray(keys >> 32 | keys << 32, np.uint64)


def sum_tiles(source: Source, manifest: Manifest, part: int = 0, parts: int = 1) -> list[Sums]:
    """Read one of `parts` shares of all the tiles. A share lies in few periods, so it needs few pages."""
    sizes = {period: (held.cells or 0) + 1 for period, held in sorted(manifest.periods.items())}
    total, start, found = sum(sizes.values()), 0, []
    for period, size in sizes.items():
        if start * parts // total <= part <= (start + size) * parts // total:
            tiles = _tiles(source, manifest, period)
            shares = ((start + size * index // len(tiles)) * parts // total for index in range(len(tiles)))
            mine = [tile for tile, share in zip(tiles, shares, strict=True) if share == part]
            for cells in _read(source, mine):
                flipped, packets = cells.section.by_destination, int(cells.counts.sum())
                if cells.section == Section.UNADDRESSED:
                    found.append(Sums(period, False, packets, 0, 0))
                else:
                    keys = _swapped(cells.keys) if flipped else cells.keys
                    found.append(Sums(period, flipped, packets, len(cells), checksum(keys, cells.counts)))
        start += size
    return list(_add_sums(found).values())


def _add_sums(found: Iterable[Sums]) -> dict[tuple[int, bool], Sums]:
    added: dict[tuple[int, bool], Sums] = {}
    for new in found:
        place = new.period, new.by_destination
        old = added.get(place, Sums(*place, 0, 0, 0))
        total = (old.checksum + new.checksum) % 2**64
        added[place] = Sums(*place, old.packets + new.packets, old.cells + new.cells, total)
    return added


def compare_sums(truth: Truth, found: Iterable[Sums]) -> int:
    """Raise unless the sums of all shares are right for every period. Returns the day's cells."""
    added, cells = _add_sums(found), 0
    for period in (*HOURS, WHOLE_DAY):
        packets, unaddressed, total = truth.period(period)
        got = [added.get((period, flipped), Sums(period, flipped, 0, 0, 0)) for flipped in (False, True)]
        cells = got[0].cells
        right = [
            Sums(period, False, packets, cells, total),
            Sums(period, True, packets - unaddressed, cells, total),
        ]
        if got != right:
            raise InvariantError(f"{_name(truth, period)}: the tiles hold {got}, but the truth is {right}")
    return cells


def compare_cells(source: Source, manifest: Manifest, truth: Truth, files: Sequence[File]) -> int:
    """Raise unless the day and each hour are right, both ways. Returns how many cells were compared."""
    compared = 0
    for period, matrices in every_cell(Network(truth.traffic), files):
        chunks = list(_read(source, _tiles(source, manifest, period)))
        for flipped in (False, True):
            for section in addressed_sections(flipped):
                right = matrices[section.words]
                if flipped:
                    right = sum_by_key([Matrix(_swapped(right.keys), right.packets)], section.words)
                held = [Cells.allocate(section, 0), *(cells for cells in chunks if cells.section == section)]
                keys, counts = (
                    np.concatenate([c.keys for c in held]),
                    np.concatenate([c.counts for c in held]),
                )
                if not (
                    np.array_equal(keys, right.keys) and np.array_equal(counts.view(np.int64), right.packets)
                ):
                    raise InvariantError(
                        f"{_name(truth, period)}: the {section.name} cells differ from the truth"
                    )
                compared += len(keys)
        unaddressed = [
            int(n) for cells in chunks if cells.section == Section.UNADDRESSED for n in cells.counts
        ]
        if (unaddressed or [0]) != [truth.period(period)[1]]:
            raise InvariantError(f"{_name(truth, period)}: the unaddressed packets differ from the truth")
    return compared


def _name(truth: Truth, period: int) -> str:
    return truth.traffic.day + ("" if period == WHOLE_DAY else f" hour {period}")
