"""Lists of addresses as they are typed, saved and published: plain text, tables and JSON.

Every word is either understood or refused with its line, except in a table's other columns.
"""

import csv
import json
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import chain, islice, pairwise
from operator import itemgetter
from pathlib import Path
from socket import AF_INET, inet_pton
from typing import Any

from hypersum.analysis.notation import (
    V4,
    Range,
    Unreadable,
    is_like_address,
    masked,
    meanings,
    parse_range,
    prefix_length,
    prefix_range,
)
from hypersum.errors import HypersumError

Row = tuple[int, list[str]]  # A line's number, and its cells.

MAX_LIST_BYTES = 128 << 20  # A feed of a million rows.
SAMPLE_ROWS = 1000  # They decide what each column is.

_BATCH = re.compile(r"(?s).{1,65536}[^\n]*\n?")
# A semicolon glued to a word separates cells, as in a spreadsheet. After a space it starts a remark.
_REMARK = re.compile(r"#|(?<!:)//|(?<=\s);")
_SEPARATORS = re.compile(r"""[\s,;|"']+""")
_DASH = re.compile(r"(?<=[0-9a-fA-F:])\s*[-\N{EN DASH}]\s*(?=[0-9a-fA-F:])")
_BARE = re.compile(r"[0-9a-fA-F.:/]+").fullmatch
_JSON = re.compile(r'\s*(?:\{|\[\s*[\]"{])')
_FIRST = re.compile(r"start|first|from|begin|low|min", re.IGNORECASE)
_LAST = re.compile(r"end|last|to|high|max", re.IGNORECASE)
_LENGTH = re.compile(r"prefix|cidr|mask|len|bits", re.IGNORECASE)


def entries(items: Iterable[str], *, files: bool = False) -> Iterator[Range]:
    """Read typed words. `@FILE` and `@FILE:COLUMN` need `files`, which a server must not pass."""
    for item in items:
        if files and item.startswith("@"):
            yield from read_list(item[1:])
        elif _BARE(item) or not _words(item):  # An unset shell variable must not quietly select nothing.
            yield from meanings(item)
        else:
            for part in re.split(r"[,;\r\n]", item):
                yield from _with_masks(_words(part))


def read_list(name: str) -> Iterator[Range]:
    path, column = Path(name).expanduser(), None
    if ":" in path.name and not path.exists():
        file_name, _, column = path.name.rpartition(":")
        path = path.with_name(file_name)
    return map(itemgetter(0), Table(path, column))


class Table:
    """A list file. Iterate once, for each entry and the cells of its row."""

    def __init__(self, path: Path, column: str | None = None) -> None:
        text = read_text(path)
        self._path, self._line = path, 1
        with self._naming_the_line():
            self._rows = _json_rows(text) if _JSON.match(text) else _text_rows(text)
            self.header, self.sample = _split_header(self._rows)
            self._line = self.sample[0][0] if self.sample else 1
            self._columns, self.others = _address_columns(self.sample, named=bool(self.header))
            if column is not None:
                self._columns = [_named(column, self.header)]
            elif self.sample and not self._columns:  # It may be a heading, or a failed download.
                raise Unreadable(
                    f"{self.sample[0][1][0][:80]!r} is not an address, and no line before it has one"
                )
            self._all_cells = column is None and not self.others
            self._as_ranges = self._has_ranges()
            self._length_at = None if column else _length_column(self.header, self.sample, *self._layout)
            self.others = [at for at in self.others if at != self._length_at]

    def __iter__(self) -> Iterator[tuple[Range, list[str]]]:
        length_at, columns = self._length_at, self._columns
        plain = columns[0] if len(columns) == 1 and length_at is None else None
        with self._naming_the_line():
            for number, cells in chain(self.sample, self._rows):
                if plain is not None and (len(cells) == 1 or not self._all_cells):
                    try:  # Most rows have one IPv4 address, and a list can have a million.
                        address = inet_pton(AF_INET, cells[plain])
                    except (OSError, ValueError, IndexError):
                        pass
                    else:
                        yield (address, address), cells
                        continue
                self._line = number
                words = cells if self._all_cells else [cells[at] for at in self._columns if at < len(cells)]
                if len(words) == 1 and words[0] and length_at is None:
                    found: Iterable[Range] = meanings(words[0])
                else:
                    words = [word for word in words if word]
                    if length_at is not None and words and _cell(cells, length_at):
                        words = [f"{words[0]}/{cells[length_at].removeprefix('/')}"]
                    found = _with_masks(["-".join(words)] if self._as_ranges and len(words) == 2 else words)
                for entry in found:
                    yield entry, cells

    @property
    def _layout(self) -> tuple[list[int], list[int]]:
        return self._columns, self.others

    def _has_ranges(self) -> bool:
        rows = ([word for at in self._columns if (word := _cell(cells, at))] for _, cells in self.sample)
        pairs = [words for words in rows if len(words) > 1]
        names = [_cell(self.header, at) for at in self._columns]
        if pairs and _are_ranges(pairs, len(self.sample), names):
            return True
        if self.others and not all(len(words) == 2 and _is_mask(words[1]) for words in pairs):
            listed = ", ".join(name or str(at + 1) for name, at in zip(names, self._columns, strict=True))
            raise Unreadable(f"the columns {listed} all hold addresses: choose one, as in @FILE:COLUMN")
        return False

    @contextmanager
    def _naming_the_line(self) -> Iterator[None]:
        try:
            yield
        except Unreadable as error:
            message, *line = error.args
            raise HypersumError(f"{self._path}, line {line[0] if line else self._line}: {message}") from None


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


def _text_rows(text: str) -> Iterator[Row]:
    """Yield the lines that hold more than a remark, cut at the separator that the file uses."""
    head = [_REMARK.split(line, 1)[0] for _, line in islice(_lines(text), SAMPLE_ROWS)]
    head = [line for line in head if any(map(is_like_address, _words(line)))]
    marks = (re.search(r"(?<=.)[\t;|,]", re.sub(r'"[^"]*"', '""', line.rstrip())) for line in head)
    ((separator, _),) = Counter(mark[0] for mark in marks if mark).most_common(1) or [(" ", 0)]
    width, place = 0, 0  # Of the last row that had one address, and text in every other cell.
    lines = _lines(text)
    for number, line in lines:
        if separator not in line and _BARE(line):
            yield number, [line]
            continue
        is_simple = separator != " " and '"' not in line
        cells = line.split(separator) if is_simple else _split(number, line, separator, lines)
        # A feed's rows are alike, and looking at each of their cells would take five times as long.
        if len(cells) == width and _BARE(cells[place]) and line[0] not in "#/; \tu":
            yield number, cells
            continue
        split, cells = len(cells), _cells(number, line, separator, cells)
        if any(cells) and cells[0] != "unaddressed":  # As we export.
            places = [at for at, cell in enumerate(cells) if is_like_address(cell)]
            width, place = (
                (split, places[0]) if len(places) == 1 and all(cells) and len(cells) == split else (0, 0)
            )
            yield number, cells


def _split(number: int, line: str, separator: str, later: Iterator[tuple[int, str]]) -> list[str]:
    if separator == " " or line.lstrip().startswith(("#", "//", "; ")):
        return [line] if separator == " " else line.split(separator)
    # A quoted cell may go on in the next lines, but a remark's stray quote must not swallow them.
    runs_on = line.count('"') % 2 == 1 and not _REMARK.search(line[: line.rindex('"')])
    parts = chain([line], (f" {more}" for _, more in later) if runs_on else ())
    try:
        return next(csv.reader(parts, delimiter=separator, skipinitialspace=True, strict=runs_on))
    except csv.Error as error:
        raise Unreadable(f"a quoted cell is not closed properly ({error})", number) from None


def _lines(text: str) -> Iterator[tuple[int, str]]:
    batches = (batch[0].replace("\r\n", "\n").replace("\r", "\n") for batch in _BATCH.finditer(text))
    return enumerate(chain.from_iterable(batch.removesuffix("\n").split("\n") for batch in batches), 1)


def _cells(number: int, line: str, separator: str, cells: list[str]) -> list[str]:
    if line.lstrip().startswith(("#", "//")):
        return []
    if line.startswith(";"):
        is_cell = is_like_address(_SEPARATORS.split(line.lstrip(';"'))[0])
        if is_cell and separator != ";":
            raise Unreadable("the semicolon may start a remark or a cell: write # or drop it", number)
        if separator != ";" or (line.startswith("; ") and ";" not in line[1:]):
            return []
    found: list[str] = []
    for cell in cells:
        if not cell or _BARE(cell):
            found.append(cell)
            continue
        kept, *remark = _REMARK.split(cell, 1)
        words = _words(kept)
        if separator != " " and words and not is_like_address(words[0]):
            found.append(cell.strip())  # Text, in which # is a character like any other.
            continue
        if words and remark and cell[len(kept)] == ";" and is_like_address(remark[0].strip()):
            raise Unreadable("the semicolon may start a remark or a cell: write # or a comma", number)
        found += words or [""]
        if remark:
            break
    return found


def _words(text: str) -> list[str]:
    return [word for word in _SEPARATORS.split(_DASH.sub("-", text)) if word]


def _json_rows(text: str) -> Iterator[Row]:
    """Make a table of the objects that hold an address, from one document or from one a line."""

    def records(value: Any) -> Iterator[dict[str, str]]:
        if isinstance(value, str) and is_like_address(value):
            yield {"address": value}
        elif isinstance(value, dict):
            record = {key: str(item) for key, item in value.items() if isinstance(item, str | int)}
            if any(map(is_like_address, record.values())):
                yield record
            value = [item for item in value.values() if isinstance(item, list | dict)]
        for item in value if isinstance(value, list) else ():
            yield from records(item)

    def documents() -> Iterator[tuple[int, dict[str, str]]]:
        decoder, word, at, number = json.JSONDecoder(), re.compile(r"\S"), 0, 1
        while start := word.search(text, at):
            number += text.count("\n", at, start.start())
            try:
                value, at = decoder.raw_decode(text, start.start())
            except json.JSONDecodeError as error:
                raise Unreadable(f"the JSON is damaged: {error.msg}", error.lineno) from None
            yield from ((number, record) for record in records(value))
            number += text.count("\n", start.start(), at)

    names = list(dict.fromkeys(name for _, record in documents() for name in record))
    if not names and text.strip() != "[]":
        raise Unreadable("this JSON holds no address")
    if names:
        yield 0, names
    for number, record in documents():
        yield number, [record.get(name, "") for name in names]


def _split_header(rows: Iterator[Row]) -> tuple[list[str], list[Row]]:
    """Pass over titles, and return the columns' names, if any, and the first rows."""
    before: list[Row] = []
    for row in rows:
        if any(map(is_like_address, row[1])):
            return before[-1][1] if before else [], [row, *islice(rows, SAMPLE_ROWS)]
        before.append(row)
        if len(before) > SAMPLE_ROWS or (len(row[1]) == 1 and row[1][0][:1].isdigit()):
            break
    return [], before[-1:]  # For the caller to refuse.


def _address_columns(sample: Sequence[Row], *, named: bool) -> tuple[list[int], list[int]]:
    """Return the columns of addresses, and the others. A named column of text may mention a few."""
    found: tuple[list[int], list[int]] = [], []
    for at in range(max((len(cells) for _, cells in sample), default=0)):
        if like := [is_like_address(row[at]) for _, row in sample if at < len(row) and row[at]]:
            found[sum(like) < (len(like) / 2 if named else 1)].append(at)
    return found


def _cell(cells: Sequence[str], at: int) -> str:
    return cells[at] if at < len(cells) else ""


def _named(column: str, header: Sequence[str]) -> int:
    if column in header:
        return header.index(column)
    if re.fullmatch("[1-9][0-9]{0,3}", column):
        return int(column) - 1
    raise Unreadable(f"there is no column {column!r}: give its heading, or its number from 1")


def _is_mask(word: str) -> bool:
    """No host has such an address."""
    return bool(re.fullmatch(r"(0+|255)(\.[0-9]+){3}", word))


def _with_masks(words: Sequence[str]) -> Iterator[Range]:
    """Read a line's words, each with the mask that follows it."""
    at = 0
    while at < len(words):
        word, mask = words[at], _cell(words, at + 1)
        first, last = parse_range(word)
        # Amid other addresses, these two are the hosts that DHCP talks of.
        is_host = mask in ("0.0.0.0", "255.255.255.255") and len(words) > 2
        if first == last and len(first) == V4 and _is_mask(mask) and not is_host:
            if not any(first):
                raise Unreadable(f"{word} with the mask {mask} may mean one address or all: write /32 or /0")
            yield masked(first, parse_range(mask)[0])
            at += 2
        elif len(words) == 2 and re.fullmatch(r"(128|192|224|240|248|252|254)\.0\.0\.0", mask):
            raise Unreadable(f"{mask} may be a mask or an address: write {word}/{mask}, or one on each line")
        else:
            yield from meanings(word)
            at += 1


def _are_ranges(pairs: Sequence[Sequence[str]], row_count: int, names: Sequence[str]) -> bool:
    """Whether two addresses on a line are the first and the last of a range."""
    if len(names) != 2 or any(_is_mask(second) and not any(parse_range(first)[0]) for first, second in pairs):
        return False
    if _FIRST.search(names[0]) and _LAST.search(names[1]):
        return True
    try:
        parsed = [
            (parse_range(first), parse_range(second)) for first, second in pairs if not _is_mask(second)
        ]
    except Unreadable:  # It is refused with its own line.
        return False
    if not parsed or any(a[0] != a[1] or b[0] != b[1] for a, b in parsed):
        return False
    ends = [(a[0], b[0]) for a, b in parsed]
    rising = [len(first) == len(last) and first <= last for first, last in ends]
    blocks = [
        rises
        and ((first[-1], last[-1]) == (0, 255) or (prefix_length(first, last) or 128) < 8 * len(first) - 1)
        for rises, (first, last) in zip(rising, ends, strict=True)
    ]
    if all(rising) and any(blocks):
        return True
    apart = all(a[1] < b[0] for a, b in pairwise(sorted(ends)))
    if any(blocks) or (all(rising) and apart and 1 < len(ends) == row_count):
        raise Unreadable("two addresses on a line may be a range: write FIRST-LAST, or one on each line")
    return False


def _length_column(
    header: Sequence[str], sample: Sequence[Row], columns: Sequence[int], others: Sequence[int]
) -> int | None:
    """Find a column of prefix lengths, without which each network would pass for one host."""
    if len(columns) != 1 or (at := columns[0] + 1) not in others:
        return None
    for _, cells in sample:
        length = _cell(cells, at).removeprefix("/")
        if not re.fullmatch("[0-9]{1,3}", length) or not is_like_address(_cell(cells, at - 1)):
            return None
        first, last = parse_range(cells[at - 1])
        if first != last or int(length) > 8 * len(first) or prefix_range(first, int(length))[0] != first:
            return None
    if _LENGTH.search(_cell(header, at)) or sample[0][1][at].startswith("/"):
        return at
    if not header:
        raise Unreadable("the numbers may be prefix lengths: write ADDRESS/LENGTH, or choose @FILE:COLUMN")
    return None
