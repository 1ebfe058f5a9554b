"""A cell is never read by a name that may be another's, nor without the name that its line gives it."""

import re
from collections.abc import Iterator

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import Row, Text, cell_at
from hypersum.analysis.lists.words import host_of, is_mask, starts_with_address, words_in
from hypersum.analysis.notation import Unreadable

FIELD_CELLS = 4  # A line that is one field of a record has no more, as in `Start Address : 192.0.2.5`.
_OF_START = re.compile(r"start|first|begin|ip|addr", re.IGNORECASE).search  # A bare `low` is a severity.
_HAS_LETTER = re.compile(r"[^\W\d]").search
_EVENT = re.compile(r"start|stop|begin|end", re.IGNORECASE).fullmatch
_OF_HOSTS = re.compile(r"addr|ip$", re.IGNORECASE).search  # Glued to any word, as in `clientip`.


class Alignment:
    """A table's rows. Where headings decide what is read, its cells must be under their own."""

    def __init__(self, grid: Text, chosen: int | None, label: int | None) -> None:
        """`chosen` and `label` are the columns that were found by their headings."""
        self._grid, self._chosen, self._label = grid, chosen, label
        self._named = [at for at, name in enumerate(grid.header) if name] or [0]
        self._picked = [at for at in (chosen, label) if at is not None]
        self._has_extents = headings.may_have_extents(grid.header)
        # Moved addresses may stand under the heading of labels, which then picks nothing.
        names_labels = grid.has_labels and any(map(headings.is_label, grid.header))
        self.matters = bool(self._picked) or self._has_extents or names_labels

    def __iter__(self) -> Iterator[Row]:
        for number, line, cells in self._grid.rows_with_text():
            if not self._is_sure(line, cells):
                raise Unreadable(
                    "the cells of this row may not be under their headings: "
                    "give each column one heading, and put one comma or tab between the cells",
                    number,
                )
            yield number, cells

    def _is_sure(self, line: str, cells: list[str]) -> bool:
        if len(cells) == 1:  # It is read as it is, unless an empty cell of the chosen column came before it.
            if self._chosen != 0 or len(self._grid.header) == 1:
                return True
            if line.startswith((",", ";", "|", "\t")):
                return False
        places = self._grid.places
        first = next((at for at, cell in enumerate(cells) if starts_with_address(cell)), 0)
        if places and self._picked and (texts := places.texts(line, max(first, *self._picked) + 1)):
            # Counting and looking must agree on where the first address starts, and on each picked cell.
            edges = {first, *self._picked, *(at + 1 for at in self._picked if at < len(texts))}
            return all(words_in(" ".join(texts[:at])) == words_in(" ".join(cells[:at])) for at in edges)
        filled = [at for at, cell in enumerate(cells) if cell]
        extra = filled[-1] + 1 - len(self._grid.header)
        return not (self._is_padded(filled) or (extra and self._may_have_moved(cells, extra)))

    def _is_padded(self, filled: list[int]) -> bool:
        """Tabs that only line the headings up leave empty ones over the cells."""
        named = self._named
        if not (self._picked and self._grid.is_tabbed and len(filled) <= len(named)):
            return False
        if not self._has_extents and all(self._grid.header[: max(self._picked)]):  # They come later.
            return False
        return any(named[0] < at < named[-1] and at not in named for at in filled)

    def _may_have_moved(self, cells: list[str], extra: int) -> bool:
        grid, chosen, label = self._grid, self._chosen or 0, self._label
        found = [at for at, cell in enumerate(cells) if starts_with_address(cell)]
        if extra < 0:  # Between spaces, an empty cell leaves no trace.
            before = (at for at in found if chosen + extra <= at < chosen)
            return grid.is_spaced and not all(headings.may_head_entries(grid.heading(at)) for at in before)
        if chosen and any(chosen < at <= chosen + extra for at in found):
            return True
        for at in found[:1]:  # As when a row's number has no heading.
            own, earlier = grid.heading(at), grid.header[max(at - extra, 0) : at]
            is_placed = headings.may_head_entries(own) and not headings.is_extent(own)
            if not is_placed and any(map(headings.may_head_entries, earlier)):
                return True
        if label is None:
            return False
        own, others = cell_at(cells, label), [cells[at] for at in range(label) if at not in found]
        may_be_another_s = not own or any(map(_HAS_LETTER, others)) or bool(others and not _HAS_LETTER(own))
        return may_be_another_s or (grid.is_spaced and label < len(grid.header) - 1)


class Fields:
    """Rows that are the fields of one record, as `first = ...` above `last = ...`, are no separate hosts."""

    def __init__(self, header: list[str]) -> None:
        self._first = self._last = b""
        self._of_hosts = {
            at for at, name in enumerate(header) if headings.is_of_addresses(name) or _OF_HOSTS(name)
        }

    def require_entry(self, cells: list[str]) -> None:
        first, last, self._first, self._last = self._first, self._last, b"", b""
        found = [at for at, cell in enumerate(cells) if starts_with_address(cell)]
        if len(found) != 1:
            return
        address = cells[at := found[0]]
        names = [" ".join(cells[:at]), *cells[at + 1 :]]
        if at in self._of_hosts:  # A record's values have no such heading, but a log's hosts do.
            names = [name for name in names if not _EVENT(name)]
        if any(_OF_START(name) and headings.is_first(name) for name in names):
            self._first = host_of(address)
        if any(map(headings.is_last, names)):
            self._last = host_of(address)
        is_range = b"" < first < self._last or b"" < self._first < last
        if is_range or (is_mask(address) and any(map(headings.is_length, names))):
            raise Unreadable(
                f"{address[:80]} may say how far another row's address reaches: "
                "write FIRST-LAST or ADDRESS/MASK on one line"
            )
