"""A list's text as headings and rows of cells. The rows can be read any number of times."""

import csv
import json
import re
from collections import Counter, deque
from collections.abc import Iterator
from itertools import chain, islice
from typing import Any

from hypersum.analysis.lists.headings import (
    is_first,
    is_from,
    is_length,
    is_of_addresses,
    may_be_first,
    may_be_last,
)
from hypersum.analysis.lists.words import (
    BARE,
    DHCP_HOSTS,
    NEAR_ADDRESS,
    NOTHING,
    SHORT_MASK,
    first_word,
    host_of,
    is_block,
    is_mask,
    mentions_address,
    starts_with_address,
    words_in,
)
from hypersum.analysis.notation import Unreadable, is_like_address

Row = tuple[int, list[str]]  # A line's number, and its cells.
Title = tuple[int, str, list[str]]  # A line before the first address: its number, text and cells.
Record = dict[str | int, str]  # A number is a place in an array.

MAX_TITLES = 1000
VOTING_LINES = 1000  # They choose the separator. A later line that has another is read whole, or refused.
MAX_ARRAY_NAMES = 256  # Each makes every row longer.

_BATCH = re.compile(r"(?s).{1,65536}[^\n]*\n?")
# A semicolon glued to a word separates cells, as in a spreadsheet. After a space it starts a remark.
_REMARK = re.compile(r"#|(?<!:)//|(?<=\s);")
_FAILED_FORMULA = re.compile(r"#(?:N/?[AV]|[A-Z/0]+[!?])\s*").fullmatch
_RULE = re.compile(r"[\s|+:,;]*[-=]{3}[-=\s|+:,;]*").fullmatch
_JSON = re.compile(r'((?:\s*+(?:#|//)[^\r\n]*+)*+)\s*(?:\{|\[\s*[\]\["{])')
_INVISIBLE = re.compile("[\u200b-\u200f\u202a-\u202e\u2060\ufeff]")
_DATE = re.compile(r"[0-9]{1,2}\.[0-9]{1,2}\.[0-9]{4}").fullmatch
_MISTYPED = re.compile(r"[0-9]{1,3}(?:\.[0-9a-zA-Z.*/]+|/[0-9]{1,2})|\w*(?:\.[0-9]+){3}").fullmatch
# It starts as an address does, and doesn't end as a host's name does.
_NEARLY = re.compile(
    r"(?![\w.-]*\.(?!x+$)[a-z]{2,}\.?$)(?:[0-9]{1,3}[.,][0-9]|\w*(?:\.[0-9]+){3}|[0-9a-f]{4}:\w*:)",
    re.IGNORECASE,
).match
_HOST_NAME = re.compile(r"(?:[\w-]+\.)+([a-zA-Z]{2,})").fullmatch


class Grid:
    header: list[str]
    is_spaced = False  # Then a cell is a word, and an empty one leaves no trace.
    has_arrays = False  # Then two addresses in a row were put together on purpose.

    def __iter__(self) -> Iterator[Row]:
        raise NotImplementedError

    def heading(self, at: int) -> str:
        return cell_at(self.header, at)


def grid_of(text: str, *, has_labels: bool = False) -> Grid:
    text = text if text.isascii() else _INVISIBLE.sub("", text)
    if not (before := _JSON.match(text)):
        return _Text(text, has_labels)
    return _Json("\n" * before[1].count("\n") + text[before.end(1) :] if before[1] else text)


def cell_at(cells: list[str], at: int) -> str:
    return cells[at] if at < len(cells) else ""


class _Text(Grid):
    def __init__(self, text: str, has_labels: bool) -> None:
        self._text, self._separator, self._has_labels = text, _separator_of(text), has_labels
        self.is_spaced, self.header, self._start = self._separator == " ", [], 0
        titles = list[Title]()
        for number, line, cells in self._rows():
            if any(map(starts_with_address, cells)):
                self._start = number
                self._take_header(titles, cells)
                return
            if mentions_address(line) or _is_mistyped(cells):
                raise Unreadable(
                    f"{line.strip()[:80]!r} is not an address: correct it, or put # before it", number
                )
            titles.append((number, line, cells))
            if len(titles) > MAX_TITLES:
                break
        if titles:  # It may be a heading, or a failed download.
            number, _, cells = titles[-1]
            word = next(filter(None, cells))[:80]
            raise Unreadable(f"{word!r} is not an address, and no line before it has one", number)

    def __iter__(self) -> Iterator[Row]:
        return ((number, cells) for number, _, cells in self._rows())

    def _take_header(self, titles: list[Title], first: list[str]) -> None:
        at = next(at for at, cell in enumerate(first) if starts_with_address(cell))
        for number, _, cells in titles:
            host = _HOST_NAME(cell_at(cells, at))
            if host and not is_of_addresses(host[1]) and not (self.is_spaced and len(cells) > len(first)):
                raise Unreadable(
                    f"{host[0][:80]!r} is not an address: correct it, or put # before it", number
                )
        titles = self._with_marked_headings(titles, first, at)
        # Rows without an address may stand between the headings and the first row that has one.
        wide = [title for title in titles if len(title[2]) >= len(first)] or titles
        if named := [title for title in wide if is_of_addresses(cell_at(title[2], at))] or wide:
            _, line, self.header = named[-1]
            self._require_no_entry(titles[titles.index(named[-1]) :], first)
            if self.is_spaced and len(aligned := re.split(r"\s\s+", line.strip())) >= max(len(first), 2):
                self.header = aligned
        else:  # Feeds write their headings as a remark. Any remark may stand there, so it must say much.
            _, line = next(islice(_lines(self._text), max(self._start - 2, 0), None))
            names = line.lstrip("#").split(None if self.is_spaced else self._separator)
            has_extent = is_of_addresses(line) and any(is_length(n) or is_first(n) for n in names)
            has_ends = any(is_from(n) or may_be_first(n) for n in names) and any(map(may_be_last, names))
            if len(names) == len(first) and (has_extent or (has_ends and len(names) > 1)):
                self.header = [name.strip(' "') for name in names]

    def _with_marked_headings(self, titles: list[Title], first: list[str], at: int) -> list[Title]:
        """Headings may look like a remark: Zeek's follow `#fields`, and a spreadsheet's first may be `#`."""
        end = next((number for number, _, cells in titles if len(cells) >= len(first)), self._start)
        for number, line in reversed(deque(islice(_lines(self._text), end - 1), MAX_TITLES)):
            if not line.startswith("#") or len(first) < 2 or mentions_address(line):
                continue
            names = [name.strip(' "') for name in line.split(None if self.is_spaced else self._separator)]
            if is_sure := names[0] == "#fields":
                del names[0]
            elif self.is_spaced:  # Any sentence has cells there.
                is_sure = names[0] == "#" and first[0].isdigit() and is_of_addresses(cell_at(names, at))
            elif not (is_sure := names[0] == "#"):
                names[0] = names[0].lstrip('# "')
                is_sure = end == self._start and is_of_addresses(cell_at(names, at))
            if is_sure and len(names) == len(first):
                return [(number, "  ".join(names), names), *(title for title in titles if title[0] > number)]
        return titles

    def _require_no_entry(self, rows: list[Title], first: list[str]) -> None:
        """Judge the headings, and the rows between them and the first address, as later rows are."""
        for at in (at for at, cell in enumerate(first) if starts_with_address(cell)):
            for number, _, cells in rows:
                cell = cell_at(cells, at)
                is_row = number > rows[0][0] and len(cells) == len(first) > 1 and not self.is_spaced
                if (is_row and not NOTHING(cell)) or (_MISTYPED(cell) and not _DATE(cell)):
                    raise Unreadable(
                        f"{cell[:80]!r} is not an address: correct it, or put # before it", number
                    )

    def _rows(self) -> Iterator[tuple[int, str, list[str]]]:
        separator, lines = self._separator, islice(_lines(self._text), max(self._start - 1, 0), None)
        for number, line in lines:
            if BARE(line) and not line.startswith("//"):  # Most lines are, and a list can have a million.
                yield number, line, [line]
                continue
            try:
                if _is_remark(line, separator) or _RULE(line):
                    continue
                cells = self._words(line) if self.is_spaced else self._cells(line, lines)
            except Unreadable as error:
                raise Unreadable(error.args[0], number) from None
            is_exported = cells[:1] == ["unaddressed"] and not any(map(starts_with_address, cells))
            if any(cells) and not is_exported:
                yield number, line, cells

    def _words(self, line: str) -> list[str]:
        words = words_in(kept := _before_remark(line))
        if len(words) < len(self.header) == len(kept.split()) and re.search(r"\s\s-\s\s", kept):
            raise Unreadable("the dash may join a range or be an empty cell: write FIRST-LAST, or use commas")
        return words

    def _cells(self, line: str, later: Iterator[tuple[int, str]]) -> list[str]:
        cells = [
            _in_one_line(cell) if "\n" in cell else cell.strip()
            for cell in _split(line, self._separator, later)
        ]
        if not _REMARK.search(line):
            return cells
        is_whole = len(cells) == len(self.header) > 1  # Then no remark has swallowed a separator.
        has_address = False
        for at, cell in enumerate(cells):
            kept = _REMARK.split(cell, 1)[0].strip()
            is_address = starts_with_address(kept)
            has_address |= is_address
            # In any other text, and before the address, # is a character like any other.
            begins = not kept and (at == len(cells) - 1 or (not is_whole and re.match(r"#\s|//", cell)))
            if self._has_labels and (is_whole or (at == 1 and not self.header and re.match(r"#\S", cell))):
                begins = False
            if kept != cell and has_address and (is_address or begins) and not _FAILED_FORMULA(cell):
                cells[at] = _before_remark(cell).strip()
                if not is_whole:
                    return cells[: at + 1]
            elif is_address and self._separator == ";" and not is_whole and f"{cell} ;" in line:
                _before_remark(line[line.index(f"{cell} ;") :])
        return cells


def _is_mistyped(cells: list[str]) -> bool:
    if len(cells) == 1 and " " not in cells[0] and cells[0][:1].isdigit() and not _DATE(cells[0]):
        return not re.fullmatch(r"[0-9]{4}-[0-9]{2}-[0-9]{2}.*", cells[0])
    return bool(_MISTYPED(cells[0])) and not _DATE(cells[0])


def _separator_of(text: str) -> str:
    lines = (_REMARK.split(line, 1)[0] if line[:1] in "#/" else line for _, line in _lines(text))
    votes = Counter[str]()
    for line in islice(filter(re.compile(r"[.:]").search, lines), VOTING_LINES):
        words = [first_word(part) for part in re.split(r"[\s,;|]", line)]
        if not (address := next(filter(is_like_address, (word.partition("#")[0] for word in words)), "")):
            continue
        before, _, after = line.partition(address)
        kept = re.sub(r'"[^"]*"', '""', before + address + _REMARK.split(after, 1)[0].rstrip())
        if mark := re.search(r"(?<=.)[\t;|,]", kept):
            first = kept[: mark.start()].split()
            is_named = first[1:] and is_like_address(first[0]) and first[1][:1].isalpha()
            votes[" " if is_named else mark[0]] += 1
    return votes.most_common(1)[0][0] if votes else " "


def _is_remark(line: str, separator: str) -> bool:
    if (bare := line.lstrip()).startswith(("#", "//")):
        first, *rest = re.split(r"[\s,;|]" if separator == " " else re.escape(separator), bare)
        if separator != " " and _FAILED_FORMULA(first):
            return False
        # Between spaces, a row can't be told from a sentence, so only a number or a path counts.
        is_cell = re.match(r"#[0-9]|//\S+/" if separator == " " else r"(?:#|//)[^\s#/]", first)
        has_entry = any(starts_with_address(cell.strip(' "')) for cell in rest)
        if is_cell and has_entry and not mentions_address(first):
            raise Unreadable(
                f"{first[:80]} may be a cell or start a remark: quote it, or write # and a space before it"
            )
        return True
    if line.startswith(";"):
        is_remark = separator != ";" or (line.startswith("; ") and ";" not in line[1:])
        after = line.lstrip('; "' if separator == ";" else ';"')
        if is_remark and is_like_address(re.split(r"""[\s,;|"']""", after)[0]):
            raise Unreadable("the semicolon may start a remark or a cell: write # or drop it")
        return is_remark
    return False


def _before_remark(text: str) -> str:
    kept, *remark = _REMARK.split(text, 1)
    if kept.strip() and remark and text[len(kept)] == ";" and starts_with_address(remark[0].strip()):
        raise Unreadable("the semicolon may start a remark or a cell: write # or a comma")
    return kept


def _in_one_line(cell: str) -> str:
    """A remark among addresses ends with its line."""
    lines = cell.split("\n")
    if starts_with_address(" ".join(_REMARK.split(line, 1)[0] for line in lines).strip()):
        lines = list(map(_before_remark, lines))
    return " ".join(lines).strip()


def _split(line: str, separator: str, later: Iterator[tuple[int, str]]) -> list[str]:
    if '"' not in line:
        return line.split(separator)
    # A quoted cell may go on in the next lines, but a remark's stray quote must not swallow them.
    runs_on = line.count('"') % 2 == 1 and not re.search(r"(?:#|//)\s|\s[#;]", line[: line.rindex('"')])
    parts = chain([line], (f"\n{more}" for _, more in later) if runs_on else ())
    try:
        return next(csv.reader(parts, delimiter=separator, skipinitialspace=True, strict=runs_on))
    except csv.Error as error:
        raise Unreadable(f"a quoted cell is not closed properly ({error})") from None


def _lines(text: str) -> Iterator[tuple[int, str]]:
    batches = (batch[0].replace("\r\n", "\n").replace("\r", "\n") for batch in _BATCH.finditer(text))
    return enumerate(chain.from_iterable(batch.removesuffix("\n").split("\n") for batch in batches), 1)


class _Json(Grid):
    """A table of the objects and arrays that hold an address, from one document or from one a line."""

    has_arrays = True

    def __init__(self, text: str) -> None:
        self._text, self._arrays = text, set[str]()
        names, self._of_addresses = dict[str | int, None](), set[str | int]()
        for _, record in self._documents():
            if own := [name for name, value in record.items() if _is_meant_as_address(name, value)]:
                self._of_addresses.update(own)
                names |= dict.fromkeys(record)
        if not names and "".join(text.split()) != "[]":
            raise Unreadable("this JSON holds no address")
        self._names = list(names)
        self.header = [name if isinstance(name, str) else "" for name in names]

    def __iter__(self) -> Iterator[Row]:
        for number, record in self._documents():
            keys = self._of_addresses.intersection(record)
            others = [key for key in keys if not _is_entry(record[key])]
            if len(others) < len(keys):
                record |= {key: "" for key in others if not record[key].isdigit()}
                yield number, [record.get(name, "") for name in self._names]

    def _documents(self) -> Iterator[tuple[int, Record]]:
        decoder, word, at, number = json.JSONDecoder(object_pairs_hook=_object), re.compile(r"\S"), 0, 1
        while start := word.search(self._text, at):
            number += self._text.count("\n", at, start.start())
            try:
                value, at = decoder.raw_decode(self._text, start.start())
                yield from ((number, record) for record in self._records(value, "address", {}))
            except json.JSONDecodeError as error:
                raise Unreadable(f"the JSON is damaged: {error.msg}", error.lineno) from None
            except Unreadable as error:
                raise Unreadable(error.args[0], number) from None
            except RecursionError:
                raise Unreadable("the JSON is nested too deeply", number) from None
            number += self._text.count("\n", start.start(), at)

    def _records(self, value: Any, name: str, around: Record) -> Iterator[Record]:
        """A string in an array goes by the array's name, and has the other values of the object around it."""
        if isinstance(value, dict):
            value = _with_ends(value)
            record = {key: text for key, text in around.items() if is_length(str(key))} | _scalars(
                value.items()
            )
            for key, item in value.items():
                if starts_with_address(key):
                    record.pop(key, None)
                    own = item if isinstance(item, dict) else {1: item}
                    entry: Record = {"key": key.strip()}
                    yield entry | _scalars(own.items()) | entry  # It comes first, as in a table.
                elif _NEARLY(key):
                    yield {"key": key}
            yield record
            nested = {key: item for key, item in value.items() if isinstance(item, list | dict)}
            others = {k: text for k, text in record.items() if nested and not starts_with_address(text)}
            for key, item in nested.items():
                if isinstance(item, dict) and starts_with_address(key):  # Its plain values came with its key.
                    item = {
                        k: v for k, v in item.items() if isinstance(v, list | dict) or starts_with_address(k)
                    }
                yield from self._records(item, key, others)
        elif isinstance(value, list):
            if len(value) == 2 and isinstance(value[0], str) and starts_with_address(value[0]):
                value = _pair(name, *value)
            for item in value:
                if isinstance(item, list):
                    if len(item) == 2:
                        _require_no_range(name, *item)
                    yield _scalars(enumerate(item))
                    item = [inner for inner in item if isinstance(inner, list | dict)]
                yield from self._records(item, name, around)
        elif type(value) in (str, int) and _is_entry(text := str(value).strip()):
            if len(self._arrays) < MAX_ARRAY_NAMES:
                self._arrays.add(name)
            yield {**around, name if name in self._arrays else "address": text}


def _is_meant_as_address(key: str | int, text: str) -> bool:
    """A version may have four numbers too, so a mistyped one needs a key that says so, or an `x`."""
    if NEAR_ADDRESS(text) and (is_of_addresses(str(key)) or not text.replace(".", "").isdigit()):
        return True
    return starts_with_address(text)


def _is_entry(text: str) -> bool:
    """Feeds put host names and hashes under the same key as addresses, but these are meant as addresses."""
    is_number = text.isdigit() and 8 <= len(text) <= 10
    return is_number or bool(_NEARLY(text)) or starts_with_address(text) or mentions_address(text)


def _with_ends(value: dict[str, Any]) -> dict[str, Any]:
    """Bring a length or the ends of a range, where each is an object, into their row."""
    nested = [key for key, item in value.items() if isinstance(item, dict)]
    firsts, lasts = list(filter(may_be_first, nested)), list(filter(may_be_last, nested))
    lengths = [key for key in nested if is_length(key) and all(type(n) is int for n in value[key].values())]
    if not (raised := lengths + (firsts + lasts if firsts and lasts else [])):
        return value
    ends = {f"{key}_{name}": item for key in raised for name, item in value[key].items()}
    return ends | {key: item for key, item in value.items() if key not in raised}


def _pair(name: str, address: str, other: Any) -> list[Any]:
    """An array of two may be one entry, so it gets the checks of a line."""
    if type(other) in (int, str) and str(other).removeprefix("/").isdigit():
        return [[address, other]]
    if not isinstance(other, str) or not starts_with_address(other) or other in DHCP_HOSTS or "/" in address:
        return [address, other]
    if is_mask(other) or SHORT_MASK(other) or is_block(host_of(address), host_of(other)):
        return [f"{address} {other}"]
    _require_no_range(name, address, other)
    return [address, other]


def _require_no_range(name: str, *ends: Any) -> None:
    are_hosts = all(
        isinstance(end, str) and is_like_address(end) and not set(end) & set("/-") for end in ends
    )
    if are_hosts and re.search("range|pool|scope", name, re.IGNORECASE):
        raise Unreadable(
            f"the two addresses of {name[:40]!r} may be a range: write FIRST-LAST, or each with /32 or /128"
        )


def _scalars(items: Any) -> Record:
    return {key: str(item).strip() for key, item in items if type(item) in (str, int, float)}


def _object(pairs: list[tuple[str, Any]]) -> dict[str, Any] | list[dict[str, Any]]:
    """A parser keeps only the last value of a repeated key."""
    if len(whole := dict(pairs)) == len(pairs):
        return whole
    counts = Counter(key for key, _ in pairs)
    once = {key: value for key, value in pairs if counts[key] == 1}
    return [{**once, key: value} for key, value in pairs if counts[key] > 1]
