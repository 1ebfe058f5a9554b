"""Cuts JSON into rows of cells. A column is a path of keys, such as `prefixes.ip_prefix`.

Each object of an array is a row, which also has the single values of the objects around it.
An array of plain values is one cell, with a value on each line.
"""

import json
import re
from collections.abc import Iterator
from typing import Any

from hypersum.analysis.lists.cells import Grid, Row, holds_address
from hypersum.analysis.shared.notation import Unreadable

JSON = "JSON"
MAX_COLUMNS = 1000

Record = dict[str, str]

_BETWEEN = re.compile(r"(?:\s++|(?:#|//).*+)*+")  # Spaces and remarks, around documents.
_START = re.compile(r'\{|\[\s*[\]\["{]')
# An object becomes a tuple of pairs, so that a repeated key loses no value.
_DECODER = json.JSONDecoder(object_pairs_hook=tuple, parse_int=str, parse_float=str, parse_constant=str)


def is_json(text: str) -> bool:
    return bool(_START.match(text, _skip(text, 0)))


def grid_of_json(text: str) -> Grid:
    """Read one document, or several in a row."""
    try:
        records = [(line, record) for line, value in _documents(text) for record in _records(value, "", {})]
    except RecursionError:
        raise Unreadable("the JSON is nested too deeply") from None
    names = list(dict.fromkeys(name for _, record in records for name in record))
    if len(names) > MAX_COLUMNS:
        raise Unreadable(
            f"JSON may have {MAX_COLUMNS:,} different keys: list its addresses, one on each line"
        )

    def rows() -> Iterator[Row]:
        return (
            (line, [record.get(name, "") for name in names])
            for line, record in records
            if any(record.values())
        )

    return Grid(rows, JSON, names)


def _skip(text: str, at: int) -> int:
    between = _BETWEEN.match(text, at)
    return between.end() if between else at


def _documents(text: str) -> Iterator[tuple[int, Any]]:
    line, counted, end = 1, 0, 0
    while (start := _skip(text, end)) < len(text):
        line, counted = line + text.count("\n", counted, start), start
        try:
            value, end = _DECODER.raw_decode(text, start)
        except json.JSONDecodeError as error:
            raise Unreadable(f"the JSON is damaged ({error.msg})", error.lineno) from None
        yield line, value


def _records(value: Any, path: str, around: Record) -> Iterator[Record]:
    """Yield the value's own row, and then those of the arrays in it."""
    own: Record = {}
    inner: list[tuple[Any, str]] = []
    _gather(value, path, own, inner)
    yield around | own
    around = around | {name: cell for name, cell in own.items() if "\n" not in cell}
    for item, item_path in inner:
        yield from _records(item, item_path, around)


def _gather(value: Any, path: str, cells: Record, inner: list[tuple[Any, str]]) -> None:
    """Put plain values in `cells`, and whatever is a row of its own in `inner`."""
    if isinstance(value, tuple):
        for key, item in value:
            if holds_address(key):
                inner.append(((("key", key), ("value", item)), path))
            else:
                _gather(item, f"{path}.{key}" if path else key, cells, inner)
        return
    items = value if isinstance(value, list) else [value]
    for item in items:
        if isinstance(item, list):  # An array in an array is a row whose cells are numbered.
            inner.append((tuple((str(at), cell) for at, cell in enumerate(item, 1)), path))
        elif isinstance(item, tuple):
            inner.append((item, path))
    plain = [item.strip() for item in items if isinstance(item, str)]
    if plain or not items:
        cells[path] = "\n".join(filter(None, [cells.get(path), *plain]))
