"""A cell is never read by a name that may be another's, nor without the name that its line gives it."""

import re

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.grid import Text, cell_at
from hypersum.analysis.lists.words import host_of, is_mask, starts_with_address
from hypersum.analysis.notation import Unreadable

FIELD_CELLS = 4  # A line that is one field of a record has no more, as in `Start Address : 192.0.2.5`.
_OF_START = re.compile(r"start|first|begin|ip|addr", re.IGNORECASE).search  # A bare `low` is a severity.


class Alignment:
    """Whether a row's cells are under their own headings, where those decide what is read."""

    def __init__(self, grid: Text, chosen: int | None, label: int | None) -> None:
        """`chosen` and `label` are the columns that were found by their headings."""
        self._grid, self._chosen, self._label = grid, chosen, label
        self._named = [at for at, name in enumerate(grid.header) if name] or [0]
        self._is_picked = chosen is not None or label is not None
        self.matters = self._is_picked or any(map(headings.may_be_extent, grid.header))

    def require(self, cells: list[str]) -> None:
        filled = [at for at, cell in enumerate(cells) if cell]
        extra = filled[-1] + 1 - len(self._grid.header)
        if len(cells) > 1 and (self._is_padded(filled) or (extra and self._may_have_moved(cells, extra))):
            raise Unreadable(
                "the cells of this row may not be under their headings: "
                "give each column one heading, and put one comma or tab between the cells"
            )

    def _is_padded(self, filled: list[int]) -> bool:
        """Tabs that only line the headings up leave empty ones over the cells."""
        named = self._named
        is_unheaded = (named[0] < at < named[-1] and at not in named for at in filled)
        return self._is_picked and self._grid.is_tabbed and len(filled) <= len(named) and any(is_unheaded)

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
        has_text = any(re.search(r"[^\W\d]", cells[at]) for at in range(label) if at not in found)
        return has_text or not cell_at(cells, label) or (grid.is_spaced and label < len(grid.header) - 1)


class Fields:
    """Rows that are the fields of one record, as `first = ...` above `last = ...`, are no separate hosts."""

    def __init__(self) -> None:
        self._first = b""

    def require_entry(self, cells: list[str]) -> None:
        first, self._first = self._first, b""
        found = [at for at, cell in enumerate(cells) if starts_with_address(cell)]
        if len(found) != 1:
            return
        address = cells[found[0]]
        names = [" ".join(cells[: found[0]]), *cells[found[0] + 1 :]]
        is_last = first and first < host_of(address) and any(map(headings.is_last, names))
        if is_last or (is_mask(address) and any(map(headings.is_length, names))):
            raise Unreadable(
                f"{address[:80]} may say how far another row's address reaches: "
                "write FIRST-LAST or ADDRESS/MASK on one line"
            )
        if any(_OF_START(name) and headings.is_first(name) for name in names):
            self._first = host_of(address)
