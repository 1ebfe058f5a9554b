"""The last rule of a list: whatever looks like an address is read, is ruled out, or stops the command.

Only a remark, a heading or the choice of a column rules one out. The rule compares what was written with
what was read, so it holds however a table's layout was judged.
"""

import re
from collections import Counter
from collections.abc import Iterable
from functools import cache
from typing import Literal

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.columns import Columns
from hypersum.analysis.lists.words import (
    ENDINGS,
    SHORT_MASK,
    is_amid_text,
    is_mask,
    mentions_address,
    sightings,
)
from hypersum.analysis.notation import Unreadable, parse_range

_DIGITS = re.compile("[0-9][0-9.,]{6,}").fullmatch
_FRACTION = re.compile(r"[0-9]+(?:\.[0-9]+)?/[0-9]+").fullmatch


class Accounts:
    def __init__(self, columns: Columns) -> None:
        self._columns, self._masks = columns, {at for own in columns.lengths.values() for at in own}
        self._scopes = {at: self._rules_out(at) for at in columns.tallies}
        # The columns that a row with an entry may still lose something in. Most tables have none.
        self.open = [
            at
            for at, tally in columns.tallies.items()
            if (tally.has_mention or tally.addresses) and self._scopes[at] != "all"
        ]

    def settle_row(self, cells: list[str], words: list[str]) -> None:
        """`words` are those that were read from the cells."""
        if cells == words:
            return
        is_alone = len(cells) == 1 or not (words or self._columns.chosen is not None)  # No note is about it.
        places = range(len(cells)) if is_alone else (at for at in self.open if at < len(cells))
        left = [
            cells[at]
            for at in places
            if cells[at] not in words and not self._is_ruled_out(at, cells[at], is_alone)
        ]
        for at in places if is_alone and not words else ():
            if _DIGITS(cells[at]) and headings.is_of_any_address(self._columns.heading(at)):
                parse_range(cells[at])  # It is headed as an address, though none in its column is one.
        if left:
            read = (word for word in words if word not in cells)
            _settle(left, read, of_endings=bool(words))

    def settle_rest(self) -> None:
        """Do the same for the text that is in no row."""
        chosen, grid = self._columns.chosen, self._columns.grid

        @cache
        def counts(name: str) -> bool:
            return not headings.is_note(name) if chosen is None else name == grid.heading(chosen)

        places = [at for at, name in enumerate(grid.header) if counts(name)]
        for line, written, rows in grid.documents():
            try:
                texts = (text for name, text in written if mentions_address(text) and counts(name))
                _settle(texts, (row[at] for row in rows for at in places))
            except Unreadable as error:
                raise Unreadable(error.args[0], line) from None

    def _is_ruled_out(self, at: int, cell: str, is_alone: bool) -> bool:
        if at in self._masks and (is_mask(mask := cell.removeprefix("/")) or SHORT_MASK(mask)):
            return True
        if is_alone or self._scopes[at] != "amid text":
            return False
        return is_amid_text(cell) or bool(
            _FRACTION(cell) and headings.is_of_fractions(self._columns.heading(at))
        )

    def _rules_out(self, at: int) -> Literal["all", "amid text", "none"]:
        """Return which of a column's addresses are known to be no entries: all, those amid text, or none."""
        columns, heading = self._columns, self._columns.heading(at)
        if at in columns.read or at in map(columns.lasts.get, columns.read):
            return "none"
        is_label = columns.has_labels and (heading or at > min(columns.read, default=0))
        if columns.chosen is not None or is_label:
            return "all"
        is_headed = columns.is_named(at) or any(map(columns.heading, columns.lasts))
        # Between spaces, the words of a title look like headings.
        is_sure = heading and (columns.grid.has_arrays or (is_headed and not columns.grid.is_spaced))
        if is_sure and headings.is_note(heading):
            return "all"
        return "amid text" if is_sure and not headings.is_of_addresses(heading) else "none"


def _settle(written: Iterable[str], read: Iterable[str], *, of_endings: bool = False) -> None:
    credit = Counter(found for text in read for found in sightings(text))
    for text in written:
        for found in sightings(text) + (ENDINGS(text) if of_endings else []):
            credit[found] -= 1
            if credit[found] < 0:
                raise Unreadable(
                    f"{text[:80]!r} has an address amid text, or only part of one: write {found} whole and "
                    "by itself if it is an entry, or else drop it or choose a column, as in @FILE:COLUMN"
                )
