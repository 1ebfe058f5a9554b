"""Remarks that may be headings.

One that no sentence looks like gives the headings. Any other stays a remark, but if it hints at headings,
the reader checks that its rows would select the same under them.
"""

import csv
import re
from contextlib import suppress

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.words import mentions_address, starts_with_address

_MARK = re.compile(r"(?:#fields\b|#+|//+|;+)\s*(?:\w+:\s+)?")


class Remark:
    """A remark, cut into cells as if it headed a row."""

    def __init__(self, line: str, separator: str, row: list[str]) -> None:
        line = "" if mentions_address(line) else line.strip()
        self._at = next((at for at, cell in enumerate(row) if starts_with_address(cell)), 0)
        # A spreadsheet heads its rows' numbers `#`.
        is_cell = separator != " " and line.partition(separator)[0].rstrip() == "#" != line
        self._is_marked = is_cell or line.startswith("#fields\t")
        text, names = line if is_cell else _MARK.sub("", line, 1), list[str]()
        with suppress(csv.Error):
            names = next(csv.reader([text], delimiter=separator)) if separator != " " else []
        self._is_tight = len(names) > 1 and f"{separator} " not in text
        if len(names) < 2:
            names = re.split(r"\s*[,;|\t]\s*|\s\s+", text)
        self._is_worded = len(names) < 2
        self.names = [name.strip(' "') for name in (text.split() if self._is_worded else names)]
        is_numbered = separator == " " and len(self.names) == len(row) - 1 and row[0].isdigit()
        if is_numbered and not any(map(headings.may_head_entries, self.names[self._at : self._at + 1])):
            self.names, self._is_tight = ["#", *self.names], not self._is_worded
        self._fits = len(self.names) == len(row) > 1
        self._own = "".join(self.names[self._at : self._at + 1])
        self._others = self.names[: self._at] + self.names[self._at + 1 :]

    def is_headings(self, column: str | None, *, has_others: bool) -> bool:
        """Its mark may show it, or the choice of a column, the lack of spaces, or every one of its words."""
        if self._is_marked:
            return bool(self._own)
        if has_others or not self._fits:
            return False
        is_known = headings.is_only_of_addresses(self._own) and all(map(headings.is_known, self._others))
        is_chosen = column in self.names and not column.isdigit()
        return is_chosen or (headings.may_head_entries(self._own) and (self._is_tight or is_known))

    def may_be_headings(self) -> bool:
        if self._is_worded and not headings.may_head_entries(self._own):  # Its words may be out of place.
            lengths = [
                name for name in self._others if headings.is_length(name) or headings.may_be_length(name)
            ]
            return bool(lengths) and any(headings.is_of_addresses(n) for n in self.names if n not in lengths)
        if self._is_marked or any(map(headings.is_extent, self._others)):
            return True
        if not headings.may_head_entries(self._own) or (self._is_worded and not self._fits):
            return False
        is_plain = self._is_tight or (headings.is_only_of_addresses(self._own) and not self._is_worded)
        return is_plain or any(map(headings.may_be_extent, self._others))
