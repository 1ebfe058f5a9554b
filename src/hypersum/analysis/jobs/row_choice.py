"""What a scan takes from a day's table: the rows of some taps, hours and a service, and which of their sums.

A scan of links gets one column, added up by link. A scan of rows gets all four, added up by the fields that
it keeps. Days number their taps differently, so each day's tiles come with a choice of their own.
"""

from collections.abc import Iterator, Sequence
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from hypersum.analysis.jobs.reductions import batched
from hypersum.analysis.shared.rows import filtered, prefix_keys, taken
from hypersum.analysis.shared.selection import COLUMNS, Column, Filter, Rollup
from hypersum.errors import InvariantError
from hypersum.matrix.cells import Cells, Words, add, concatenate, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.services import PORT_BITS, links_with, service_word
from hypersum.matrix.sieve import Sieve
from hypersum.matrix.table import MAX_TAP, NO_HOUR, Fields, column_of, folded, last_words, links_of
from hypersum.matrix.tile import decode, decode_links

# `ports` is the service as it is stored, with both ports, and `service` has only the lower of them.
Kept = Literal["ports", "service", "proto", "tap", "time"]
Form = Literal["rows", "tap minutes", "services"]
_Tap = Annotated[int, Meta(ge=1, le=MAX_TAP)]


class RowChoice(Struct, frozen=True, array_like=True):
    """How one stored matrix is read."""

    form: Form = "rows"  # What is read. `services` is the matrix of releases 0.7.0 to 0.10.0.
    columns: tuple[Column, ...] = COLUMNS  # Those that are needed. A scan of links has just one.
    service: Annotated[int, Meta(ge=0, lt=1 << 9 + PORT_BITS)] | None = None
    # The stored number of each tap that is taken, and its number in the answer. None takes all.
    taps: tuple[tuple[_Tap, _Tap], ...] | None = None
    hours: tuple[Annotated[int, Meta(ge=0, lt=NO_HOUR)], ...] = ()  # None of them takes all.
    keep: tuple[Kept, ...] = ()

    @property
    def sieve(self) -> Sieve:
        taps = None if self.taps is None else tuple(own for own, _ in self.taps)
        return Sieve(self.service, taps, self.hours or None)

    @property
    def takes_all(self) -> bool:
        """Whether it leaves a table's rows and minutes as they are stored."""
        has_all = {"ports", "tap", "time"} <= {*self.keep} and {*self.columns} == {*COLUMNS}
        return has_all and self.form == "rows" and self.sieve == Sieve()

    def section(self, wanted: Section) -> Section:
        """Return the stored section that has the cells of the wanted one."""
        if self.form == "rows":
            return wanted if wanted.in_table else wanted.rows
        if self.form == "tap minutes":
            return Section.TAP_MINUTES
        return wanted.links.with_service


def service_numbers(cells: Cells) -> Words:
    """Return the services of rows that keep `service` or `proto`, as `services.service_text` reads them."""
    own = Fields(cells)
    return (own.protocol + 1 << PORT_BITS | own.destination_port + 1).astype(np.uint64)


def chosen_links(tile: bytes, lo: bytes, hi: bytes, choices: Sequence[RowChoice]) -> list[list[Cells]]:
    """Return each choice's column by link, in chunks that follow one another.

    The choices differ only in their hours, so the tile is decoded once.
    """
    choice, found = choices[0], [list[Cells]() for _ in choices]
    (column,) = choice.columns
    if choice.form == "rows" and len(set(choices)) == 1:
        return [list(decode_links(tile, lo, hi, column, choice.sieve))] * len(choices)
    chunks = decode(tile, lo, hi, columns=[column])
    if choice.form == "services":
        word = service_word(choice.service or 0, of_bytes=column == "bytes")
        return [list(filter(len, (links_with(cells, word) for cells in chunks)))] * len(choices)
    alone = (
        Cells(cells.section, cells.keys, np.ascontiguousarray(column_of(cells, column))) for cells in chunks
    )
    for rows in batched(_narrowed(cells, choice) for cells in alone):
        for own, part in zip(found, _by_hours(rows, choices), strict=True):
            if links := links_of(part, "packets"):
                _append(own, links)
    return found


def chosen_totals(
    tile: bytes, lo: bytes, hi: bytes, choices: Sequence[RowChoice], by: Filter
) -> list[Cells | None]:
    """Return each choice's total over the links that pass the filter, as the count of one of those.

    The choices differ only in their hours.
    """
    (column,), totals, link = choices[0].columns, np.zeros(NO_HOUR + 1, object), None
    for rows in filter(
        len, (_narrowed(filtered(one, by), choices[0]) for one in decode(tile, lo, hi, columns=[column]))
    ):
        hours, link = Fields(rows).time.astype(np.intp), link or links_of(rows[:1], "packets")
        halves = np.ascontiguousarray(column_of(rows, column)).view(np.uint32)
        for at in range(2):  # A chunk's sums of 32 bits are exact as floats.
            if halves[at::2].any():
                sums = np.bincount(hours, halves[at::2], len(totals))[: len(totals)]
                totals += sums.astype(np.uint64).astype(object) << 32 * at
    found = (sum(totals[list(choice.hours) or slice(None)]) for choice in choices)
    return [as_one(link, total) if link and total else None for total in found]


def as_one(cells: Cells, total: int) -> Cells:
    """Return the first of these links, with a total for its count."""
    if total >> 64:
        raise InvariantError("a matrix's total does not fit in 64 bits")
    return Cells(cells.section, cells.keys[:1].copy(), np.array([total], np.uint64))


def _append(chunks: list[Cells], links: Cells) -> None:
    """A link whose rows lie in two chunks gets its whole sum in the later."""
    if chunks and chunks[-1].key(-1) == links.key(0):
        last = chunks.pop()
        links.counts[0] += last.counts[-1]
        chunks += [last[:-1]] * (len(last) > 1)
    chunks.append(links)


def chosen_rows(
    tile: bytes,
    stored: tuple[bytes, bytes],
    span: tuple[bytes, bytes],
    choices: Sequence[RowChoice],
    by: Filter,
    rollup: Rollup,
) -> list[Cells | None]:
    """Return each choice's rows within a span of the table's keys, filtered and rolled up.

    `stored` is that span in the tile's own keys. The choices differ only in their hours.
    """
    choice, found = choices[0], [list[Cells]() for _ in choices]
    chunks = (filtered(cells, by) for cells in decode(tile, *stored, columns=choice.columns))
    if choice.form == "services":  # Its rows have one value each, and must be added.
        chunks = (_as_rows(cells).between(*span) for cells in chunks)
    for rows in batched(_narrowed(cells, choice) for cells in chunks):
        for own, part in zip(found, _by_hours(rows, choices), strict=True):
            own += [_folded(part, choice, rollup)] if part else []
    return [_added(own) if own else None for own in found]


def _added(chunks: Sequence[Cells]) -> Cells:
    """Add chunks whose links follow one another, or that a roll-up has made alike."""
    parts = [chunks[0]]
    for cells in chunks[1:]:
        overlap, end = [], cells.position(parts[-1].key(-1) + b"\0")
        while end and parts and (at := parts[-1].position(cells.key(0))) < len(parts[-1]):
            overlap.append((last := parts.pop())[at:])
            parts += [last[:at]] * bool(at)
        parts += filter(len, [add([*overlap, cells[:end]]), cells[end:]])
    return concatenate(parts)


def _narrowed(rows: Cells, choice: RowChoice) -> Cells:
    """Keep the rows of a choice's taps and service."""
    return rows if (choice.taps, choice.service) == (None, None) else taken(rows, choice.sieve.marks(rows))


def _by_hours(rows: Cells, choices: Sequence[RowChoice]) -> Iterator[Cells]:
    """Yield the rows of each choice's hours."""
    if any(choice.hours for choice in choices):
        hours = (Fields(rows).time // (60 if rows.section.has_minutes else 1)).astype(np.uint8)
    for choice in choices:
        if len(choice.hours) == 1:
            yield taken(rows, hours == choice.hours[0])
        else:
            yield taken(rows, np.isin(np.arange(256), choice.hours).take(hours)) if choice.hours else rows


def _of_taps(rows: Cells, taps: Sequence[tuple[int, int]]) -> NDArray[np.uint16]:
    """Return each row's tap as the answer numbers it, or 0 if that tap isn't taken."""
    numbers = np.zeros(max((own for own, _ in taps), default=0) + 2, np.uint16)
    for own, new in taps:
        numbers[own] = new
    return numbers.take(Fields(rows).tap, mode="clip")


def _as_rows(cells: Cells) -> Cells:
    """Present an earlier release's services as rows. Each has one value, and `_folded` adds them up."""
    section, values = cells.section.rows, np.zeros((len(cells), len(COLUMNS)), np.uint64)
    services, is_bytes = np.divmod(cells.keys[:, -1].astype(np.int64), 2)
    (protocols, ports), keys = np.divmod(services, 1 << PORT_BITS), cells.keys.copy()
    keys[:, -1] = last_words(section, protocol=protocols - 1, destination_port=ports - 1, time=NO_HOUR)
    values[np.arange(len(cells)), is_bytes] = cells.counts
    return Cells(section, keys, values[:, 0].copy(), values[:, 1:].copy())


def _folded(rows: Cells, choice: RowChoice, rollup: Rollup) -> Cells:
    """Give the rows the keys of the answer, and add up those that then match."""
    section, own, fields = rows.section, Fields(rows), dict[str, NDArray[np.integer] | int]()
    is_renumbered = any(stored != new for stored, new in choice.taps or ())
    if (
        {"ports", "tap", "time"} <= {*choice.keep}
        and not (is_renumbered or rollup.changes(section))
        and choice.form != "services"
    ):
        return rows
    if not ({"ports", "service", "proto", "tap"} & {*choice.keep} or rollup.changes(section)):
        return folded(rows, choice.keep)
    if not section.has_minutes:
        fields["time"] = NO_HOUR
        if {"ports", "service", "proto"} & {*choice.keep}:
            fields["protocol"] = own.protocol
        if "ports" in choice.keep:
            fields |= {"source_port": own.source_port, "destination_port": own.destination_port}
        elif "service" in choice.keep and choice.service is not None:
            fields["destination_port"] = choice.service % (1 << PORT_BITS) - 1
        elif "service" in choice.keep:  # As unsigned, NONE is above every port.
            ports = (end.view(np.uint32) for end in (own.source_port, own.destination_port))
            fields["destination_port"] = np.minimum(*ports).view(np.int32)
    if "time" in choice.keep:
        fields["time"] = own.time
    if "tap" in choice.keep:
        fields["tap"] = own.tap if choice.taps is None else _of_taps(rows, choice.taps)
    keys = prefix_keys(rows, *rollup.bits(section)) if rollup.changes(section) else rows.keys.copy()
    keys[:, -1] = last_words(section, **fields)
    return count_keys(section, keys, rows.counts, rows.more)
