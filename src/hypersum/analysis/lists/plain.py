"""The quick way through a long list. Rows that are plainly right skip the checks, to the same result."""

import re
from collections.abc import Callable, Iterator, Sequence
from itertools import repeat
from socket import AF_INET, AF_INET6, inet_pton

from hypersum.analysis.lists.cells import (
    Grid,
    addresses_in,
    holds_address,
    is_mask,
    is_number,
    mentions_address,
)
from hypersum.analysis.lists.choice import HOST, Choice, extent_headings
from hypersum.analysis.shared.notation import MAPPED, Range

# These search cells that each follow a NUL. They miss nothing that the checks refuse, and pass mere words.
_VALUE_START = (
    r"\0(?:[0-9](?![0-9]{0,3}[-/][0-9]{1,2}[-/][0-9])|[^\w\0]|[a-fA-F][0-9a-fA-F]{0,3}[\[({]?:|ipv[46]-)"
)
_MAY_BE_VALUE = re.compile(_VALUE_START).search
_MAY_MENTION_VALUE = re.compile(_VALUE_START + r"|[0-9][./\[({]|::|:\w*:\w*:|\w{3}:\w{3}").search
_MAY_BE_MASK = re.compile(r"\0\s*(?:0+\.[0-9]+\.|255\.|[0-9]{3}\.0\.0\.0)").search

_IS_NAME = re.compile(r"(?:[\w.-]+\.[a-zA-Z]{2,}|\w+|https?://[^\s,;]+)").fullmatch
_PORT = re.compile(r"[0-9]{1,5}").fullmatch
# The host bits of each length of prefix, by the address's size in bytes.
_HOST_BITS = {size: {str(n): (1 << 8 * size - n) - 1 for n in range(8 * size + 1)} for size in (4, 16)}


class PlainRows:
    """Reads the rows of one table, many at a time."""

    def __init__(self, grid: Grid, choice: Choice, width: int, *, is_chosen: bool) -> None:
        self._is_usable = len(choice.places) == 1 and not choice.joint and choice.meaning != HOST
        self._choice, self._width, self._is_chosen = choice, width, is_chosen
        self._place = max(choice.places, default=0)
        self._has_headings, self._extents = bool(grid.headings), extent_headings(grid)

    def read(self, rows: list[list[str]]) -> Iterator[tuple[Range | None, Sequence[str]]]:
        """Return each row's entry and other cells. The entry is None if the row needs every check."""
        if self._is_usable and set(map(len, rows)) == {self._width}:
            columns = [*zip(*rows, strict=True)]
            own, columns[self._place] = columns[self._place], ("",) * len(rows)
            if not self._is_in_doubt(columns):
                return zip(map(plain_entry, own), zip(*columns, strict=True), strict=True)
        return repeat((None, ()))

    def is_skipped(self, cells: list[str]) -> bool:
        """Whether `=skip` passes the row over, since it plainly has a name, a hash or a URL for an entry."""
        if not (self._choice.skips and self._is_usable and len(cells) == self._width):
            return False
        return bool(_IS_NAME(own := cells[self._place])) and not addresses_in(own)

    def _is_in_doubt(self, others: list[tuple[str, ...]]) -> bool:
        """Whether one of the other cells may get its row refused."""
        if self._choice.meaning:
            return False
        if self._is_chosen:
            headed = [others[at] for at in self._extents if at < len(others)]
            return _any(others, _MAY_BE_MASK, is_mask) or _any(headed, _MAY_BE_VALUE, _is_value)
        if self._has_headings:
            return _any(others, _MAY_BE_VALUE, _is_value)
        return _any(others, _MAY_MENTION_VALUE, lambda cell: _is_value(cell) or mentions_address(cell))


def _is_value(cell: str) -> bool:
    return bool(is_number(cell)) or holds_address(cell)


def _any(
    columns: list[tuple[str, ...]], may_pass: Callable[[str], object], passes: Callable[[str], bool]
) -> bool:
    """Whether any cell passes a slow test. One search of a whole column rules most columns out."""
    return any(
        may_pass("\0".join(["", *cells]).replace("\n", "\0")) and any(map(passes, map(str.strip, cells)))
        for cells in map(set, columns)
    )


def plain_entry(cell: str) -> Range | None:
    """Return the entry of a cell that is just an address, one with a port, or a prefix without host bits."""
    try:
        if "/" not in cell and ":" not in cell:
            address = inet_pton(AF_INET, cell.strip())
            return address, address
        text, slash, length = cell.strip().partition("/")
        host, colon, port = text.partition(":")
        if not colon or ("." in host and not slash and _PORT(port)):
            address = inet_pton(AF_INET, host)
        elif (address := inet_pton(AF_INET6, text)).startswith(MAPPED):
            return None
        if not slash:
            return address, address
        number, host_bits = int.from_bytes(address), _HOST_BITS[len(address)][length]
    except (OSError, ValueError, KeyError):
        return None
    return None if number & host_bits else (address, (number | host_bits).to_bytes(len(address)))
