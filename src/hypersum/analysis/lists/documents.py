"""JSON as a grid."""

import json
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from itertools import chain, combinations, filterfalse, product, starmap
from typing import Any

from hypersum.analysis.lists.grid import Document, Grid, Row
from hypersum.analysis.lists.headings import (
    are_from_and_to,
    is_extent,
    is_length,
    is_note,
    is_of_addresses,
    is_of_any_address,
    is_span,
    may_be_first,
    may_be_last,
    may_be_length,
    may_be_size,
    may_be_two_sides,
    may_head_entries,
)
from hypersum.analysis.lists.words import (
    DHCP_HOSTS,
    LIKE_LENGTH,
    NEAR_ADDRESS,
    SHORT_MASK,
    host_of,
    is_amid_text,
    is_block,
    is_mask,
    mentions_address,
    starts_with_address,
)
from hypersum.analysis.notation import Unreadable, is_like_address

Record = dict[str | int, str]  # A number is a place in an array.

MAX_ARRAY_NAMES = 256  # Each makes every row longer.
MAX_SIDES = 8  # More objects with the same key are a table's rows, by their names.
_OF_TYPE = re.compile(r"[vSN]|(?:\w*V|(?:\w+_)?v)alue").fullmatch
_OF_HEADINGS = re.compile(r"(?:column_?)?name|key|field|label|title|text", re.IGNORECASE).fullmatch
_OF_HOSTS = re.compile(r"ips|(?:ip_?)?addresses|hosts", re.IGNORECASE).fullmatch
_NUMBERS = re.compile(r"\W*[0-9](?:[\W0-9]|to)*").fullmatch
_OF_TIME = re.compile(
    r"[0-9](?:[smhdwy]|min|hr)\b|minute|hour|day|week|month|year|time|20[0-9]{2}-", re.IGNORECASE
).search
_PLACE = re.compile(r"[a-z_]*[0-9]+|[a-z]", re.IGNORECASE).fullmatch  # A key that only numbers a cell.
_TOO_DEEP = "the JSON is nested too deeply"
# It starts as an address does, and doesn't end as a host's name does.
_NEARLY = re.compile(
    r"(?![\w.-]*\.(?!x+$)[a-z]{2,}\.?$)(?:[0-9]{1,3}[.,][0-9]|\w*(?:\.[0-9]+){3}|[0-9a-f]{4}:\w*:)",
    re.IGNORECASE,
).match


class Json(Grid):
    """A table of the objects and arrays that hold an address, from one document or from one a line."""

    has_arrays = True

    def __init__(self, text: str, column: str | None) -> None:
        self._text, self._column, self._arrays = text, column, set[str]()
        self._extents = dict[str, None]()  # The keys and headings that mean one, wherever they stand.
        self._headings = dict[int, list[str]]()  # The same in arrays of mere words, by the array's width.
        names, self._of_addresses = dict[str | int, None](), set[str | int]()
        for record in chain.from_iterable(starmap(self._all_records, self._documents())):
            if own := [name for name, value in record.items() if _is_meant_as_address(name, value)]:
                self._of_addresses.update(own)
                names |= dict.fromkeys(record)
            else:
                self._extents |= {
                    str(key): None
                    for key, cell in record.items()
                    if LIKE_LENGTH(cell) and is_length(str(key))
                }
        rows = (row for _, document in self._documents() for row in _arrays_in(document))
        if self._headings and any(_is_row(row, self._headings) for row in rows):
            self._extents |= dict.fromkeys(chain(*self._headings.values()))
        self.loose_extent = next((name for name in self._extents if name not in names), "")
        if not names and "".join(text.split()) != "[]":
            raise Unreadable("this JSON holds no address")
        self._names = list(names)
        self.header = [name if isinstance(name, str) else "" for name in names]

    def __iter__(self) -> Iterator[Row]:
        return ((number, cells) for number, value in self._documents() for cells in self._rows(number, value))

    def documents(self) -> Iterator[Document]:
        for number, value in self._documents():
            yield number, _texts(value), self._rows(number, value)

    def _rows(self, number: int, document: Any) -> Iterator[list[str]]:
        for record in self._all_records(number, document):
            keys = self._of_addresses.intersection(record)
            others = [key for key in keys if not _is_entry(record[key])]
            if len(others) < len(keys):
                record |= {key: "" for key in others if not _may_be_extent(key, record[key])}
                yield [record.get(name, "") for name in self._names]

    def _documents(self) -> Iterator[tuple[int, Any]]:
        decoder, word, at, number = json.JSONDecoder(object_pairs_hook=_object), re.compile(r"\S"), 0, 1
        while start := word.search(self._text, at):
            number += self._text.count("\n", at, start.start())
            try:
                value, at = decoder.raw_decode(self._text, start.start())
            except json.JSONDecodeError as error:
                raise Unreadable(f"the JSON is damaged: {error.msg}", error.lineno) from None
            except RecursionError:
                raise Unreadable(_TOO_DEEP, number) from None
            yield number, value
            number += self._text.count("\n", start.start(), at)

    def _all_records(self, number: int, document: Any) -> Iterator[Record]:
        try:
            yield from self._records(document, "address", {})
        except Unreadable as error:
            raise Unreadable(error.args[0], number) from None
        except RecursionError:
            raise Unreadable(_TOO_DEEP, number) from None

    def _records(self, value: Any, name: str, around: Record) -> Iterator[Record]:
        """A string in an array goes by the array's name, and has the other values of the object around it."""
        if isinstance(value, dict):
            if self._column is not None:
                _require_one_place(value, self._column)
            value = _with_extents(value)
            record = _extents_in(around, name) | _scalars(value.items())
            for key, item in value.items():
                if starts_with_address(key):
                    record.pop(key, None)
                    own = _with_extents(item) if isinstance(item, dict) else {1: item}
                    entry: Record = {"key": key.strip()}
                    yield entry | _scalars(own.items()) | entry  # It comes first, as in a table.
            yield record
            nested = {key: item for key, item in value.items() if isinstance(item, list | dict)}
            others = {k: text for k, text in record.items() if nested and _may_hold_for_others(str(k), text)}
            for key, item in nested.items():
                if isinstance(item, dict) and starts_with_address(key):  # Its plain values came with its key.
                    item = {
                        k: v for k, v in item.items() if isinstance(v, list | dict) or starts_with_address(k)
                    }
                inherited = {k: text for k, text in others.items() if not _counts(str(k), text, key, item)}
                yield from self._records(item, key, inherited)
        elif isinstance(value, list):
            self._note_headings(value)
            if len(value) == 2 and isinstance(value[0], str) and starts_with_address(value[0]):
                value = _pair(name, *value)
            for item in map(_bare_row, value):
                if isinstance(item, list):
                    item = [*map(_bare_cell, item)]
                    if len(item) == 2:
                        _require_no_range(name, *item)
                    self._note_headings(item)
                    yield _scalars(enumerate(item)) | _extents_in(around, name)
                    item = [inner for inner in item if isinstance(inner, list | dict)]
                yield from self._records(item, name, around)
        elif type(value) in (str, int) and _is_entry(text := str(value).strip()):
            if len(self._arrays) < MAX_ARRAY_NAMES:
                self._arrays.add(name)
            yield {**around, name if name in self._arrays else "address": text}

    def _note_headings(self, items: list[Any]) -> None:
        if names := _headings_of_extents(items):
            if any(map(_is_numeric, items)):  # It has their values too.
                self._extents |= dict.fromkeys(names)
            else:
                self._headings[len(items)] = [*dict.fromkeys(self._headings.get(len(items), []) + names)]


def _require_one_place(value: dict[str, Any], key: str) -> None:
    """An object's inner objects may have the chosen key for other machines. Those in arrays are rows."""
    inner = {name: item[key] for name, item in value.items() if isinstance(item, dict) and key in item}
    inner = {name: text for name, text in inner.items() if _has_entry([text])}
    own = value[key] if _has_entry([value.get(key)]) else ""
    places = [
        name for name, text in inner.items() if own and (host_of(text) or text) != (host_of(own) or own)
    ]
    if len(inner) <= MAX_SIDES and not places:
        places = [name for pair in combinations(inner, 2) if may_be_two_sides(*pair) for name in pair]
    if places:
        raise Unreadable(
            f"{key[:40]!r} has another address under {places[0][:40]!r}: "
            "keep only the one that is meant, as with jq, or rename the other"
        )


def _bare_row(row: Any) -> Any:
    """BigQuery and Athena wrap a row of wrapped cells too. Under any other key, an array is no row."""
    if isinstance(row, dict) and len(row) == 1:
        cells = row.get("f", row.get("Data"))
        if isinstance(cells, list) and any(_bare_cell(cell) is not cell for cell in cells):
            return cells
    return row


def _bare_cell(cell: Any) -> Any:
    """A database may wrap each cell of a row in an object that only names its type."""
    if isinstance(cell, dict) and len(cell) == 1:
        [(key, value)] = cell.items()
        if _OF_TYPE(key) and type(value) in (str, int, float):
            return value
    return cell


def _arrays_in(document: Any) -> Iterator[list[Any]]:
    left = [document]
    while left:
        if isinstance(value := left.pop(), list | dict):
            items = [*value.values()] if isinstance(value, dict) else value
            if isinstance(value, list) or all(map(_PLACE, value)):
                yield items
            left += items


def _is_row(items: list[Any], headings: dict[int, list[str]]) -> bool:
    """Whether headings may be about it: it has an address, and their width or a cell that is a number."""
    cells = [item for item in items if not _has_entry(_leaves(item))]
    if not cells:  # A plain array of addresses, unless they are the ends of a range.
        return any(map(may_be_last, headings.get(len(items), ())))
    return len(cells) < len(items) and (len(items) in headings or any(map(_is_numeric, cells)))


def _is_numeric(value: Any) -> bool:
    texts = [*map(str, _leaves(value))]
    return not _has_entry(texts) and any(_NUMBERS(text) or LIKE_LENGTH(text) for text in texts)


def _texts(document: Any) -> Iterator[tuple[str, str]]:
    """Every key and string, under the name that its column would have."""
    left = [("address", document)]
    while left:
        name, value = left.pop()
        if isinstance(value, dict):
            yield from (("key", key) for key in value)
            has_entry = _has_entry(value.values())
            for key, item in value.items():
                is_text = has_entry and isinstance(item, list) and not is_of_addresses(key)  # As a column is.
                left.append((key, [*filterfalse(_is_remark, item)] if is_text else item))
        elif isinstance(value, list):
            left += ((name, item) for item in value)
        elif isinstance(value, str):
            yield name, value


def _is_remark(value: Any) -> bool:
    return isinstance(value, str) and is_amid_text(value)


def _is_meant_as_address(key: str | int, text: str) -> bool:
    """A version may have four numbers too, so a mistyped one needs a key that says so."""
    if starts_with_address(text) or (NEAR_ADDRESS(text) and is_of_addresses(str(key))):
        return True
    return is_of_any_address(str(key)) and _is_entry(text)


def _is_entry(text: str) -> bool:
    """Feeds put host names and hashes under the same key as addresses, but these are meant as addresses."""
    is_number = text.isdigit() and 8 <= len(text) <= 10
    return is_number or bool(_NEARLY(text)) or starts_with_address(text) or mentions_address(text)


def _may_be_extent(key: str | int, text: str) -> bool:
    """A key may have a mask in one object, and a length in the next."""
    return text.isdigit() or bool(LIKE_LENGTH(text)) or is_length(str(key))


@lru_cache(1024)
def _is_of_extent(key: str) -> bool:
    return is_extent(key) or is_span(key) or may_be_size(key)


def _extents_in(record: Record, name: str) -> Record:
    """Return those that hold for what is under the name. A page of `hosts` has a size and an end too."""
    is_wrapper = record and is_of_addresses(name) and not re.search("[^s]s$", name)
    holds = _is_of_extent if is_wrapper else is_length
    return {key: text for key, text in record.items() if holds(str(key))}


def _may_hold_for_others(key: str, text: str) -> bool:
    """An address doesn't, nor does a `range` of time, as in `24h`."""
    return not (starts_with_address(text) or (_OF_TIME(text) and is_span(key)))


def _counts(key: str, text: str, name: str, value: Any) -> bool:
    """Whether it says how many hosts an array has. An odd address shows that they start no networks."""
    if key.lower() not in ("size", "length") or not isinstance(value, list) or text != str(len(value)):
        return False
    hosts = (host_of(item) for item in value if isinstance(item, str))
    return bool(_OF_HOSTS(name)) and any(host[-1] % 2 for host in hosts if host)


def _headings_of_extents(items: list[Any]) -> list[str]:
    """An array may head the rows of others, or pair names with values."""
    if not 1 < len(items) <= MAX_ARRAY_NAMES or _has_entry(items):
        return []
    objects = (item for item in items if isinstance(item, dict) and not _has_entry(item.values()))
    named = (text for item in objects for key, text in item.items() if len(item) == 1 or _OF_HEADINGS(key))
    names = [name for name in chain(items, named) if isinstance(name, str)]
    extents = [*filter(_is_of_extent, names), *_ends_among(names)]
    is_table = extents and any(may_head_entries(name) and [name] != extents for name in names)
    if is_table or (any(map(may_be_length, extents)) and not any(map(_is_numeric, items))):
        return extents
    return [*filter(is_length, extents)]


def _ends_among(names: Collection[str]) -> list[str]:
    """Return each `from` and its `to`."""
    firsts = [name for name in names if "from" in name.lower()]
    return [end for pair in product(firsts, names) if are_from_and_to(*pair) for end in pair]


def _has_entry(values: Iterable[Any]) -> bool:
    return any(isinstance(text, str) and starts_with_address(text) and not is_mask(text) for text in values)


def _leaves(value: Any) -> Iterator[Any]:
    if isinstance(value, list | dict):
        if isinstance(value, dict):
            yield from filter(mentions_address, value)
        for item in value.values() if isinstance(value, dict) else value:
            yield from _leaves(item)
    elif type(value) in (str, int, float):
        yield value


def _with_extents(value: dict[str, Any]) -> dict[str, Any]:
    """Bring what stands under the key of an extent into its row, however it is wrapped."""
    wrapped = [key for key, item in value.items() if isinstance(item, list | dict)]
    own = _ends_among(wrapped)
    if any(_is_of_extent(key) and _is_numeric(value[key]) for key in wrapped):
        own += [key for key in wrapped if not mentions_address(key)]
    value = value | {key: _unwrapped(value[key]) for key in own} if own else value
    for key in [key for key in wrapped if isinstance(value[key], list | dict)]:
        if _is_of_extent(key):
            texts = [*dict.fromkeys(map(str, _leaves(value[key])))]
            if not any(_is_entry(text) and not is_mask(text) for text in texts):
                numbers = [text for text in texts if re.search("[0-9]", text)]  # The rest may name a type.
                value = value | {key: " ".join(numbers or texts)}
    nested = [key for key, item in value.items() if isinstance(item, dict)]
    firsts, lasts = list(filter(may_be_first, nested)), list(filter(may_be_last, nested))
    if not (firsts and lasts):
        return value
    raised = firsts + lasts
    ends = {f"{key}_{name}": item for key in raised for name, item in value[key].items()}
    return ends | {key: item for key, item in value.items() if key not in raised}


def _unwrapped(value: Any) -> Any:
    """Return the address that has no name of its own, and at most a type beside it. Or else all of it."""
    inner = value
    while isinstance(inner, list | dict) and 0 < len(inner) <= 1 + isinstance(inner, dict):
        if isinstance(inner, dict):
            if any(is_of_addresses(key) or mentions_address(key) or is_note(key) for key in inner):
                break
            inner = [item for key, item in inner.items() if key != "type"]
        if len(inner) == 1:
            inner = inner[0]
    return inner if _has_entry([inner]) else value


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
