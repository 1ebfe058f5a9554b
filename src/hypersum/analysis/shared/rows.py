"""Array operations on the rows and ends of cells, for every key width and either orientation."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from hypersum.analysis.shared.addresses import Addresses, Ends, Words, comparable
from hypersum.analysis.shared.notation import V4, V6
from hypersum.analysis.shared.selection import Filter, Lengths
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, add, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import fold_rows
from hypersum.native import _loops

Indexes = NDArray[np.intp]

_FEW_KEYS = 4096
MAX_TABLE = 8_000_000  # Rows times layers: 128 MB.


class Rows(Struct, frozen=True, array_like=True):
    """Rows of one family, in order. `packets` and `degree` are [n], or [n, layers] in a table."""

    addresses: Words
    packets: Words
    degree: Words

    def __len__(self) -> int:
        return len(self.addresses)

    def __getitem__(self, which: slice | Indexes | NDArray[np.bool_]) -> "Rows":
        return Rows(self.addresses[which], self.packets[which], self.degree[which])


def row_of(keys: Words) -> Words:
    return keys >> np.uint64(32) if keys.shape[1] == 1 else keys[:, :2]


def column_of(keys: Words) -> Words:
    return keys & np.uint64(0xFFFFFFFF) if keys.shape[1] == 1 else keys[:, 2:]


def join(rows: Words, columns: Words) -> Words:
    """Make keys of rows and columns."""
    return rows << np.uint64(32) | columns if rows.shape[1] == 1 else np.hstack([rows, columns])


def rows_of(cells: Cells) -> Rows:
    last_cells, packets, degree = fold_rows(cells)
    return Rows(row_of(cells.keys.take(last_cells.view(np.int64), axis=0)), packets, degree)


def prefix_ends(firsts: Words, lengths: Lengths) -> Ends:
    return firsts, firsts | host_bits(firsts, lengths)


def host_bits(addresses: Words, lengths: Lengths) -> Words:
    words, width = addresses.shape[1], V4 if addresses.shape[1] == 1 else V6
    return np.asarray(mask_of(words, 8 * width) ^ mask_of(words, lengths.bits(width)))


def key_ranges(prefixes: Words, bits: int) -> Words:
    """Return the first and the last key of each prefix of rows."""
    lasts, zeros = prefixes | host_bits(prefixes, Lengths(min(bits, 32), bits)), np.zeros_like(prefixes)
    return np.hstack([join(prefixes, zeros), join(lasts, zeros | host_bits(prefixes, Lengths(0, 0)))])


def range_sums(ranges: Words, layers: Sequence[Cells]) -> Words:
    """Return [layer, measure, range] for disjoint, sorted ranges of keys. See `_loops.sum_cells`."""
    sums = np.empty((len(layers), 3, len(ranges)), np.uint64)
    for layer, out in zip(layers, sums, strict=True):
        _loops.sum_cells(layer.section.words, layer.keys, layer.counts, ranges, out)
    return sums


def look_up(prefixes: Words, bits: int, layers: Sequence[Cells]) -> Rows:
    """Tabulate distinct, sorted prefixes of rows. The degree of a shorter prefix counts its cells."""
    packets, degree, _ = range_sums(key_ranges(prefixes, bits), layers).transpose(1, 2, 0)
    return Rows(prefixes, packets, degree)


def table(prefixes: Sequence[Words], bits: int, layers: Sequence[Cells]) -> Rows:
    """Look up the union of these prefixes."""
    wanted = distinct(prefixes)
    if len(wanted) * len(layers) > MAX_TABLE:
        raise HypersumError("too many addresses for a table by period: select fewer")
    return look_up(wanted, bits, layers)


def joined(pieces: Iterable[Rows]) -> Iterator[Rows]:
    """Add up the parts of each row that was cut, so that every row comes out once and whole."""
    last: Rows | None = None
    for piece in filter(len, pieces):
        if last is not None and np.array_equal(last.addresses[0], piece.addresses[0]):
            piece = _add_runs(concatenate([last, piece]))
        elif last is not None:
            yield last
        if len(piece) > 1:
            yield piece[:-1]
        last = piece[-1:]
    if last is not None:
        yield last


def concatenate(parts: Sequence[Rows]) -> Rows:
    return Rows(
        np.concatenate([part.addresses for part in parts]),
        np.concatenate([part.packets for part in parts]),
        np.concatenate([part.degree for part in parts]),
    )


def distinct(parts: Sequence[Words]) -> Words:
    """Return the union of arrays of addresses or keys, in order."""
    words = np.concatenate(parts)
    words = words[np.argsort(comparable(words))]
    return words[run_starts(words)]


def find(wanted: Words, among: Words) -> tuple[Indexes, Indexes]:
    """Return where each common value is in `wanted`, and where in the sorted `among`."""
    needles, haystack = comparable(wanted), comparable(among)
    if not len(haystack):
        return np.empty(0, np.intp), np.empty(0, np.intp)
    at = np.minimum(np.searchsorted(haystack, needles), len(haystack) - 1)
    found = np.flatnonzero(haystack[at] == needles)
    return found, at[found]


def largest(values: Words, count: int) -> Indexes:
    """Return the positions of the largest values, in order of position. The earlier wins a tie."""
    if len(values) <= count:
        return np.arange(len(values))
    # Partitioning is slow when most values are equal, as a scanner's are. The first few rule most others out.
    least = np.partition(values[: count + _FEW_KEYS], -count)[-count]
    if len(above := np.flatnonzero(values > least)) >= count:
        least = np.partition(values[above], -count)[-count]
        above = above[values[above] > least]
    return np.sort(np.concatenate([above, np.flatnonzero(values == least)[: count - len(above)]]))


def filtered(cells: Cells, by: Filter) -> Cells:
    if by == Filter():
        return cells
    return taken(cells, passing(cells.section, link_keys(cells), by, are_sorted=True))


def link_keys(cells: Cells) -> Words:
    """Return their keys without any last word."""
    return np.ascontiguousarray(cells.keys[:, : cells.section.links.words])


def taken(cells: Cells, marks: NDArray[np.bool_]) -> Cells:
    if marks.all():
        return cells
    at = np.flatnonzero(marks)  # Several times faster than indexing with the marks.
    more = None if cells.more is None else cells.more.take(at, axis=0)
    return Cells(cells.section, cells.keys.take(at, axis=0), cells.counts.take(at), more)


def passing(section: Section, keys: Words, by: Filter, *, are_sorted: bool = False) -> NDArray[np.bool_]:
    """Say which keys meet the filter."""
    if section.links is Section.UNADDRESSED:
        return np.full(len(keys), by.keeps_unaddressed)

    def in_rows(chosen: Addresses) -> NDArray[np.bool_]:
        is_quick = are_sorted and keys.shape[1] == 1 and len(keys) > _FEW_KEYS
        return chosen.holds_rows(keys) if is_quick else chosen.holds(row_of(keys))

    def in_columns(chosen: Addresses) -> NDArray[np.bool_]:
        return chosen.holds(keys.astype(np.uint32) if keys.shape[1] == 1 else column_of(keys))

    own, keep = by.transposed if section.by_destination else by, np.ones(len(keys), bool)
    if own.src is not None:
        keep &= in_rows(own.src)
    if own.dst is not None:
        keep &= in_columns(own.dst)
    if own.either is not None:
        keep &= in_rows(own.either) | in_columns(own.either)
    if own.exclude is not None:
        keep &= ~(in_rows(own.exclude) | in_columns(own.exclude))
    return keep


def of_links_with(rows: Cells, packets: int) -> Cells:
    """Keep all the rows of each link whose rows have so many packets together."""
    if not rows:
        return rows
    starts = run_starts(link_keys(rows))
    passes = np.add.reduceat(rows.counts, starts) >= packets
    return taken(rows, np.repeat(passes, np.diff(starts, append=len(rows))))


def lacked_by(cells: Cells, others: Cells) -> Cells:
    """Keep the cells whose keys the others don't have."""
    keep = np.ones(len(cells), bool)
    keep[find(cells.keys, others.keys)[0]] = False
    return taken(cells, keep)


def both_ways(sent: Cells, received: Cells) -> Cells:
    """Add a matrix's rows to those of its transpose. A packet from an address to itself counts once."""
    return add([sent, received[(row_of(received.keys) != column_of(received.keys)).any(axis=1)]])


def prefix_keys(cells: Cells, row_bits: int, column_bits: int) -> Words:
    """Return the keys of addressed cells, with each end replaced by its prefix."""
    words = 1 if cells.section.address_size == V4 else 2
    mask = join(mask_of(words, row_bits)[None], mask_of(words, column_bits)[None])
    return cells.keys & (mask if cells.section.has_links else np.append(mask, ~np.uint64(0)))


def rolled_up(cells: Cells, row_bits: int, column_bits: int) -> Cells:
    return rekeyed(cells, prefix_keys(cells, row_bits, column_bits))


def rekeyed(cells: Cells, keys: Words) -> Cells:
    """Add the cells up under other keys."""
    if cells.more is not None:
        return count_keys(cells.section, keys, cells.counts, cells.more)
    # Neighbours often fall together, and adding them first leaves less to sort.
    starts = run_starts(keys)
    return count_keys(cells.section, keys[starts], np.add.reduceat(cells.counts, starts))


def mask_of(words: int, bits: int) -> Words:
    width = 32 if words == 1 else 128
    mask = (1 << width) - (1 << width - bits)
    return np.array(divmod(mask, 1 << 64)[-words:], np.uint64)


def _add_runs(rows: Rows) -> Rows:
    starts = run_starts(rows.addresses)

    def add(values: Words) -> Words:
        # Several times faster than `add.reduceat` when most runs are short.
        totals = np.zeros((len(values) + 1, *values.shape[1:]), np.uint64)
        np.cumsum(values, axis=0, out=totals[1:])
        return np.diff(totals.take(np.append(starts, len(values)), axis=0), axis=0)

    return Rows(rows.addresses.take(starts, axis=0), add(rows.packets), add(rows.degree))


def sightings_added(parts: Sequence[Words]) -> Words:
    """Join tables whose rows are a key, two counts, and a first and a last time. The result is sorted."""
    rows = np.concatenate(parts)
    rows = rows[np.lexsort(rows[:, :-4].T[::-1])]
    starts, folds = run_starts(rows[:, :-4]), (np.add, np.add, np.minimum, np.maximum)
    values = (fold.reduceat(column, starts) for fold, column in zip(folds, rows[:, -4:].T, strict=True))
    return np.column_stack([rows[starts, :-4], *values])


def run_starts(words: Words) -> Indexes:
    changed = np.ones(len(words), bool)
    np.not_equal(words[1:, 0], words[:-1, 0], out=changed[1:])
    for n in range(1, words.shape[1]):
        changed[1:] |= words[1:, n] != words[:-1, n]
    return np.flatnonzero(changed)
