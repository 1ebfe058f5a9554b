"""What kinds of cell each column of a list has. Every row has a say."""

import re
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

from hypersum.analysis.lists.grid import Grid
from hypersum.analysis.lists.headings import is_of_bytes
from hypersum.analysis.lists.words import (
    DHCP_HOSTS,
    ENDINGS,
    LIKE_LENGTH,
    NEAR_ADDRESS,
    NOTHING,
    ODD_LENGTH,
    SHORT_MASK,
    is_mask,
    mentions_address,
    starts_with_address,
    words_in,
)
from hypersum.analysis.notation import Unreadable, parse_range

LISTED_COLUMNS = 8
_PLAIN = re.compile(r"(?!0|255)[0-9]{1,3}(?:\.[0-9]{1,3}){3}(?<!\.0)").fullmatch  # No mask.
_BYTES = re.compile(r"[0-9a-fA-F]{2}(?::[0-9a-fA-F]{2}){6,}").fullmatch  # Long enough to look like IPv6.


@dataclass
class Tally:
    filled: int = 0
    addresses: int = 0  # Those that start with one, masks too.
    masks: int = 0
    sure_masks: int = 0  # Which can't be addresses.
    numbers: int = 0  # Those that start as one does.
    lengths: int = 0
    slashes: int = 0
    odd_lengths: int = 0
    blanks: int = 0  # Those that say that they are empty.
    has_mention: bool = False  # Of an address amid text, or of part of one.
    line: int = 0  # Of the first that holds addresses and nothing else.

    def add(self, cell: str, line: int) -> None:
        self.filled += 1
        if self.line and _PLAIN(cell):  # Most are, and a list can have a million.
            self.addresses += 1
        elif starts_with_address(cell) or NEAR_ADDRESS(cell):
            self.addresses += 1
            self.masks += bool(is_mask(cell) or SHORT_MASK(cell))
            self.sure_masks += is_mask(cell) and cell not in DHCP_HOSTS
            if not self.line:
                with suppress(Unreadable):
                    self.line = line * all(map(parse_range, words_in(cell)))
        elif NOTHING(cell):
            self.blanks += 1
        elif ODD_LENGTH(cell):
            self.odd_lengths += 1
        else:
            self.numbers += cell.lstrip("/+-. ")[:1].isdigit()
            self.has_mention = self.has_mention or mentions_address(cell) or bool(ENDINGS(cell))
            if LIKE_LENGTH(cell):
                self.lengths += 1
                self.slashes += cell.startswith("/")


class Tallied:
    """A grid with its columns' tallies."""

    def __init__(self, grid: Grid) -> None:
        self.grid, self.heading = grid, grid.heading
        self.tallies = defaultdict[int, Tally](Tally)
        self.line = self.width = 0  # Of the first row, and of the widest.
        of_bytes = {at for at, name in enumerate(grid.header) if is_of_bytes(name)}
        for number, cells in grid:
            self.line, self.width = self.line or number, max(self.width, len(cells))
            for at, cell in enumerate(cells) if len(cells) > 1 else ():  # A lone cell is read as it is.
                if at in of_bytes and _BYTES(cell):
                    self.tallies[at].filled += 1
                elif cell:
                    self.tallies[at].add(cell, number)

    def names(self, *columns: int) -> str:
        """For a message."""
        names = (self.heading(at)[:40] or str(at + 1) for at in columns[:LISTED_COLUMNS])
        return ", ".join(names) + ", ..." * (len(columns) > LISTED_COLUMNS)
