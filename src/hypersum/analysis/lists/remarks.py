"""Remarks that may be headings.

One that no sentence looks like gives the headings. Any other stays a remark, but if it hints at headings,
the reader checks that its rows would select the same under them.
"""

import csv
import re
from contextlib import suppress

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.headings import LABELS
from hypersum.analysis.lists.words import LIKE_LENGTH, mentions_address, starts_with_address

_MARK = re.compile(r"(?:#fields\b|#+|//+|;+)\s*(?:\w+:\s+)?")
_EXAMPLE = re.compile(r"\s*\([^()]*\)|[\s,]\b(?:e\.g\.|such as|as in),? [^\s,;|]+")
_AMID = re.compile(r"(?<=\w)(?<!\bup) (?:from|to)(?= \w)")


class Remark:
    """A remark, cut into cells as if it headed a row."""

    def __init__(self, line: str, separator: str, row: list[str]) -> None:
        line = _EXAMPLE.sub(lambda found: "" if mentions_address(found[0]) else found[0], line)
        line = "" if mentions_address(line) else line.strip()  # A row that was struck out.
        self._at = next((at for at, cell in enumerate(row) if starts_with_address(cell)), 0)
        self._follows_number = any(map(LIKE_LENGTH, row[: self._at]))  # Only headings get it weighed.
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

    def is_headings(self, column: str | None, *, has_others: bool, has_labels: bool) -> bool:
        """Its mark may show it, or the choice of a column, the lack of spaces, or every one of its words."""
        if self._is_marked:
            return bool(self._own)
        if has_others or not self._fits:
            return False
        has_label = has_labels and not self._is_worded and any(n.lower() in LABELS for n in self._others)
        is_known = has_label or all(map(headings.is_known, self._others))
        is_known &= headings.is_only_of_addresses(self._own)
        is_chosen = column in self.names and not column.isdigit()
        return is_chosen or (headings.may_head_entries(self._own) and (self._is_tight or is_known))

    def doubted_names(self) -> tuple[str, ...]:
        """Return the headings that it may be. Amid a phrase, `from` and `to` count only as a pair."""
        is_pair = any(headings.are_from_and_to(self._own, name) for name in self._others)
        names = tuple(name if is_pair or self._is_tight else _AMID.sub("", name) for name in self.names)
        return names if self._may_be_headings(names[: self._at] + names[self._at + 1 :]) else ()

    def _may_be_headings(self, others: tuple[str, ...]) -> bool:
        is_choice = not self._at and len(self.names) > 2 and self.names[-1].startswith("or ")
        if is_choice and not (headings.is_of_networks(self._own) or headings.may_be_first(self._own)):
            return False  # As in `IP, CIDR, or range`.
        if self._is_worded and not headings.may_head_entries(self._own):  # Its words may be out of place.
            lengths = [
                name for name in self._others if headings.is_length(name) or headings.may_be_length(name)
            ]
            return bool(lengths) and any(headings.is_of_addresses(n) for n in self.names if n not in lengths)
        if self._is_marked or any(map(headings.is_extent, self._others)):
            return True
        if not headings.may_head_entries(self._own):  # Its words may be unknown, so only its form can tell.
            is_terse = self._is_tight or (self._follows_number and " " not in "".join(self.names))
            return self._fits and is_terse and not re.search(r"\b[0-9]", " ".join(self.names))
        if self._is_worded and not self._fits:
            return False
        is_plain = self._is_tight or (headings.is_only_of_addresses(self._own) and not self._is_worded)
        return is_plain or any(map(headings.may_be_extent, others))
