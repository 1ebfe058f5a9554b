"""The entries of a list. A word is understood or refused with its line, but for a table's other columns."""

import re
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, pairwise, takewhile
from operator import itemgetter
from pathlib import Path
from socket import AF_INET, inet_pton

from hypersum.analysis.lists import headings
from hypersum.analysis.lists.accounts import Accounts
from hypersum.analysis.lists.columns import Columns
from hypersum.analysis.lists.documents import Json
from hypersum.analysis.lists.grid import Grid, Text, cell_at
from hypersum.analysis.lists.layout import FIELD_CELLS, Alignment, Fields
from hypersum.analysis.lists.ranges import MAY_BE_RANGE
from hypersum.analysis.lists.words import (
    BARE,
    DHCP_HOSTS,
    LENGTH,
    LIKE_LENGTH,
    NOTHING,
    ODD_LENGTH,
    host_of,
    is_block,
    is_mask,
    is_near,
    starts_network,
    with_masks,
    words_in,
)
from hypersum.analysis.notation import V4, Range, Unreadable, is_like_address, meanings, parse_range
from hypersum.errors import HypersumError

MAX_LIST_BYTES = 128 << 20  # A feed of a million rows.

_JSON = re.compile(r'((?:\s*+(?:#|//)[^\r\n]*+)*+)\s*(?:\{|\[\s*[\]\["{])')
_INVISIBLE = re.compile("[\u200b-\u200f\u202a-\u202e\u2060\ufeff]")
_NUMBER = re.compile(r"\b[0-9]").search
_SURE_MASK = re.compile(r"255\.[0-9]+\.[0-9]+\.[0-9]+|0\.[0-9]+\.[0-9]+\.(?:3|7|15|31|63|127|255)").fullmatch


def entries(items: Iterable[str], *, files: bool = False) -> Iterator[Range]:
    """Read typed words, or pasted lines as a file's. `@FILE` needs `files`, which a server must not pass."""
    for item in items:
        if files and item.startswith("@"):
            yield from map(itemgetter(0), Table.open(item[1:]))
        elif re.search(r"[\t\r\n]", item) and item.strip():
            yield from map(itemgetter(0), Table(item, "the list"))
        elif BARE(item) or not words_in(item):  # An unset shell variable must not quietly select nothing.
            yield from meanings(item)
        else:
            parts = [words_in(part) for part in re.split(r"[,;]", item)]
            for before, words in pairwise(parts):
                if before and words and _is_mask_of(before[-1], words[0]):
                    raise Unreadable(
                        f"{words[0]} may be a mask: write {before[-1]}/{words[0]}, or add /32 for a host"
                    )
            if len(pair := [*chain(*parts)]) == 2 and not is_mask(pair[1]) and is_block(*map(host_of, pair)):
                raise Unreadable(
                    f"{item.strip()!r} may be a range: write {'-'.join(pair)}, or add /32 for a host"
                )
            for words in parts:
                yield from with_masks(words)


def _is_mask_of(word: str, mask: str) -> bool:
    return bool(_SURE_MASK(mask)) and mask not in DHCP_HOSTS and not (is_mask(word) or set(word) & set("/-:"))


class Table:
    """A list. Iterate for each entry and the cells of its row."""

    def __init__(
        self, text: str | Grid, name: str, column: str | None = None, of_text: Collection[str] = ()
    ) -> None:
        self._name, self._line, self._is_chosen = name, 1, column is not None
        self._column, self._of_text = column, of_text
        with self._naming_the_line():
            self.grid = text if isinstance(text, Grid) else _grid_of(text, column, has_labels=bool(of_text))
            self.columns = Columns(self.grid, column, of_text)
        self._accounts = Accounts(self.columns)
        self._means_hosts = {at: self.columns.means_hosts(at) for at in self.columns.lengths}

    @classmethod
    def open(cls, name: str, of_text: Collection[str] = ()) -> "Table":
        """Read `FILE` or `FILE:COLUMN`."""
        path, column = Path(name).expanduser(), None
        if ":" in path.name and not path.exists():
            file_name, _, column = path.name.rpartition(":")
            path = path.with_name(file_name)
        return cls(read_text(path), str(path), column, of_text)

    def __iter__(self) -> Iterator[tuple[Range, list[str]]]:
        columns = self.columns
        is_plain = len(columns.read) < 2 and not (columns.lengths or columns.lasts or self._is_chosen)
        place = max(columns.read, default=0)
        is_plain &= set(self._accounts.open) <= {place}
        is_plain &= not (self.grid.loose_extent or columns.has_extents(place))
        fields = Fields(self.grid.header) if place or self.grid.has_arrays else None
        with self._naming_the_line():
            for number, cells in self._alignment() or self.grid:
                self._line = number
                if fields and 1 < len(cells) <= FIELD_CELLS:
                    fields.require_entry(cells)
                if is_plain:
                    try:  # Most rows have one IPv4 address, and a list can have a million.
                        address = inet_pton(AF_INET, cells[place])
                    except (OSError, ValueError, IndexError):
                        pass
                    else:
                        if address[-1]:  # Or else it may lack its mask.
                            yield (address, address), cells
                            continue
                for entry in self._entries(cells):
                    if (key := self.grid.loose_extent) and entry[0] == entry[1]:
                        raise Unreadable(
                            f"{key[:40]!r} may say how far the entries reach: "
                            "put its value in one object with its address, or else rename it"
                        )
                    yield entry, cells
            self._accounts.settle_rest()
            self._require_one_reading()

    def _alignment(self) -> Alignment | None:
        if not isinstance(grid := self.grid, Text):
            return None
        chosen = self.columns.chosen if self._column in grid.header else None
        alignment = Alignment(grid, chosen, next(iter(self.label_column(grid)), None))
        return alignment if alignment.matters else None

    def _require_one_reading(self) -> None:
        """A remark that may be headings must make no difference."""
        tallies = self.columns.tallies.values()
        numeric = sum(bool(own.addresses or own.numbers or own.lengths) for own in tallies)
        # Between spaces any sentence has cells, so some other column must be able to give an extent.
        may_differ, has_label = numeric > self.grid.is_spaced, bool(self.label_column(self.grid))
        for line, rows in self.grid.other_readings() if may_differ or has_label else ():
            if (has_label and self._moves_label(rows)) or (may_differ and self._moves_entries(rows, numeric)):
                raise Unreadable(
                    "this remark may be headings, which would change how its rows are read: "
                    "write it without its mark at the top of a file of its own rows, or else drop it",
                    line,
                )

    def _moves_entries(self, rows: Grid, numeric: int) -> bool:
        own = {entry for _, cells in rows for entry in self._entries(cells)}
        try:
            return own != {entry for entry, _ in Table(rows, self._name, self._column, self._of_text)}
        except HypersumError:  # It says nothing if mere words stand beside addresses that start no network.
            texts = (cell_at(cells, at) for _, cells in rows for at in self.columns.others)
            has_number = numeric > 1 or any(map(_NUMBER, texts))
            return has_number or any(first == last and not first[-1] for first, last in own)

    def _moves_label(self, rows: Grid) -> bool:
        [own] = self.label_column(self.grid)
        if (name := self.grid.heading(own)) in rows.header:
            return rows.header.index(name) != own
        if named := self.label_column(rows):
            return named != [own]
        is_table = any(headings.is_of_addresses(rows.heading(at)) for at in self.columns.read)
        is_table &= len(rows.header) == len(next(iter(rows))[1])
        return is_table and len(self.columns.others) > 1 and not rows.is_spaced

    def label_column(self, grid: Grid) -> list[int]:
        """Return the one that the grid's headings name as that of labels, if any."""
        others = self.columns.others if self._of_text else []
        named = [at for at in others if grid.heading(at).lower() in self._of_text]
        return (named or [at for at in others if headings.is_label(grid.heading(at))])[:1]

    def _entries(self, cells: list[str]) -> Iterable[Range]:
        read = self.columns.read
        if len(cells) == 1 and not self._is_chosen:  # As when addresses are appended to a table.
            self._accounts.settle_row(cells, words := _address_words(cells[0]))
            if read and len(self.grid.header) > 1:
                self._require_extent(words, read[0])
            return _of_words(words)
        if not read or len(cells) <= read[0]:
            raise Unreadable(f"{' '.join(cells)[:80]!r} has no cell in the column of addresses")
        groups = [words for at in read if (words := self._words(cells, at))]
        self._accounts.settle_row(cells, [*chain(*groups)])
        if self.columns.is_named(read[-1]):
            return [entry for words in groups for entry in _of_words(words)]
        return _of_words([word for words in groups for word in words])

    def _words(self, cells: list[str], at: int) -> list[str]:
        """Return a cell's entries, each with its row's length or last address."""
        columns, cell, heading = self.columns, cell_at(cells, at), self.grid.heading(at)
        words = [] if self._is_chosen and NOTHING(cell) else _address_words(cell)
        if at in columns.lasts and (last := _address_words(cell_at(cells, columns.lasts[at]))):
            if len(words) != 1 or len(last) != 1:
                raise Unreadable("a range needs one first address and one last")
            words = [f"{words[0]}-{last[0]}"]
        for own in columns.lengths.get(at, ()) if words else ():
            if not NOTHING(length := cell_at(cells, own)):
                if self.grid.is_spaced and len(cells) < len(self.grid.header):
                    raise Unreadable("a cell is missing, so the length can't be told: write ADDRESS/LENGTH")
                words = [_with_length(word, length, self._means_hosts[at], heading) for word in words]
        if all(NOTHING(cell_at(cells, own)) for own in columns.lengths.get(at, ())) and not is_mask(
            cell_at(cells, at + 1)
        ):
            self._require_extent(words, at)
        if self._is_chosen and words and at not in columns.lengths:
            masks = (cell for own, cell in enumerate(cells) if own != at and not columns.is_named(own))
            mask = next((cell for cell in masks if is_mask(cell) and cell not in DHCP_HOSTS), None)
            if mask and mask == cell_at(cells, at + 1):
                words.append(mask)
            elif mask and not is_mask(cell_at(cells, cells.index(mask) - 1)) and cells.index(mask) > at:
                raise Unreadable(f"the mask {mask} may belong to {words[0]}: give the columns headings")
        return words

    def _require_extent(self, words: list[str], at: int) -> None:
        """Where other rows have an extent, an address without one must not be able to start a network."""
        if len(words) == 1 and self.columns.has_extents(at) and (host := host_of(words[0])):
            is_of_networks = headings.mentions_networks(self.grid.heading(at))
            if not host[-1] % (4 if is_of_networks else 256):
                raise Unreadable(
                    f"{words[0]} has no length, though it may start a network: write {words[0]}/LENGTH"
                )

    @contextmanager
    def _naming_the_line(self) -> Iterator[None]:
        try:
            yield
        except Unreadable as error:
            message, *line = error.args
            raise HypersumError(f"{self._name}, line {line[0] if line else self._line}: {message}") from None


def _grid_of(text: str, column: str | None, *, has_labels: bool) -> Grid:
    text = text if text.isascii() else _INVISIBLE.sub("", text)
    if not (before := _JSON.match(text)):
        return Text(text, column, has_labels)
    return Json("\n" * before[1].count("\n") + text[before.end(1) :] if before[1] else text, column)


def _address_words(cell: str) -> list[str]:
    """Leave out text after the addresses, as in `10.0.0.1 (spare)`, unless it may change their meaning."""
    if len(words := words_in(cell)) < 2:
        return words
    count = len(list(takewhile(is_like_address, words)))
    rest = words[count:]
    if not count or not rest or LENGTH(rest[0]):
        return words
    return [*words[:count], *(word for word in rest if _may_be_length(word, words[count - 1]))]


def _may_be_length(word: str, address: str) -> bool:
    number = None if word.isdigit() else LIKE_LENGTH(word)
    return bool(ODD_LENGTH(word) or (number and starts_network(host_of(address), int(number[1]))))


def _of_words(words: list[str]) -> Iterable[Range]:
    if len(words) == 1:
        return meanings(words[0])
    for ends in pairwise(b"" if is_mask(word) else host_of(word) for word in words):
        # Among many hosts, two that are far apart can look like a block by chance.
        if is_block(*ends) and (len(words) == 2 or is_near(ends)):
            raise Unreadable(MAY_BE_RANGE)
    return with_masks(words)


def _with_length(word: str, length: str, means_host: bool | None, heading: str) -> str:
    """Return the prefix, or an inventory's host. An entry that has a length of its own must agree."""
    bits = number[1] if (number := LENGTH(length)) else length.removeprefix("/")
    first, last = own = parse_range(word)
    prefix = f"{re.split('[-/]', word)[0]}/{bits}"
    if (first != last or "/" in word) and parse_range(prefix) != own:
        raise Unreadable(f"{word} doesn't agree with its row's length or mask, {length[:40]}")
    if bits in DHCP_HOSTS[1:] and not any(first):
        raise Unreadable(f"{word} with the mask {bits} may mean one address or all: write /32 or /0")
    if first != last or "/" in word:
        return prefix
    start, end = parse_range(prefix)
    is_link = int.from_bytes(end) - int.from_bytes(start) == 1
    if start == first and means_host and start != end:
        if headings.mentions_networks(heading) or (len(first) == V4 and not is_link):
            return prefix
        # A host may have the first address of a link or of an IPv6 network, so only its own heading tells.
        means_host = (
            headings.is_of_hosts(heading) or (is_link and headings.is_of_any_address(heading)) or None
        )
    elif start == first:
        return prefix
    if means_host is None:
        raise Unreadable(
            f"{word} with {length[:40]} may be one host or its network: "
            "head its column host or network, or write ADDRESS/LENGTH"
        )
    return word if means_host else prefix


def read_text(path: Path) -> str:
    text, rest, size = "", list[bytes](), 0
    with path.open("rb") as file:
        for chunk in iter(lambda: file.read(1 << 20), b""):
            if (size := size + len(chunk)) > MAX_LIST_BYTES:
                raise HypersumError(f"{path}: a list is limited to {MAX_LIST_BYTES >> 20} MiB: use prefixes")
            if rest or not chunk.isascii():
                rest.append(chunk)
            else:
                text += chunk.decode()  # It grows in place, so a long feed is in memory only once.
    if rest:
        from ftfy import guess_bytes

        try:
            text = guess_bytes(b"".join([text.encode(), *rest]))[0].removeprefix("\N{BYTE ORDER MARK}")
        except UnicodeDecodeError as error:
            raise HypersumError(f"{path}: {error}: save it as UTF-8") from None
    if "\0" in text:
        raise HypersumError(f"{path}: this is not text: unpack it, or save it as UTF-8")
    return text
