"""Addresses and counts as text, whole arrays at a time.

A column of text is a two-dimensional array of 64-bit words, one row a value, filled from tables.
NUL bytes are padding, wherever they stand, and `squeeze` drops them. Addresses read as `address_text`
writes them, or at `fixed_width` with leading zeros, so that text order is address order.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.reader.columns import Sized
from hypersum.analysis.shared.notation import address_text
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.analysis.shared.selection import Rollup
from hypersum.analysis.shared.services import service_text
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section, reason_text
from hypersum.native import _loops

_DIGITS = 10**4  # One table look-up writes four digits.
_GROUP = 1 << 16


def key_text(cells: Cells, rollup: Rollup, *, fixed_width: bool = False) -> tuple[Words, Words]:
    """Return the rows and the columns."""
    if cells.section == Section.UNADDRESSED:
        reasons = [reason_text(code) for code in cells.keys[:, 0].tolist()]
        return strings(["unaddressed"] * len(cells)), strings(reasons)
    row_bits, column_bits = rollup.bits(cells.section)
    return (
        prefix_text(row_of(cells.keys), row_bits, fixed_width=fixed_width),
        prefix_text(column_of(cells.keys), column_bits, fixed_width=fixed_width),
    )


def value_text(rows: Sized) -> list[Words]:
    """Return the columns that follow the addresses."""
    counts = [numbers(column) for column in (rows.cells.counts, rows.bytes) if column is not None]
    return counts if rows.services is None else [*counts, services(rows.services)]


def services(values: Words) -> Words:
    different, places = np.unique(values, return_inverse=True)
    return strings(list(map(service_text, different.tolist())))[places]


def prefix_text(addresses: Words, bits: int, *, fixed_width: bool = False) -> Words:
    spell, whole = (_ipv4, 32) if addresses.shape[1] == 1 else (_ipv6, 128)
    text = spell(addresses, fixed_width)
    return text if bits >= whole else np.hstack([text, repeated(f"/{bits}", len(text))])


def repeated(value: str, rows: int) -> Words:
    return np.repeat(strings([value]), rows, axis=0)


def with_offsets(column: Words) -> tuple[NDArray[np.uint8], NDArray[np.int32]]:
    """Return all the values' bytes, joined, and where each starts and the last ends."""
    text, offsets = np.empty(column.nbytes, np.uint8), np.zeros(len(column) + 1, np.int32)
    return text[: _loops.squeeze(np.ascontiguousarray(column), text, offsets[1:])], offsets


def squeeze(column: Words) -> NDArray[np.uint8]:
    return with_offsets(column)[0]


def lengths(column: Words) -> NDArray[np.int32]:
    return np.diff(with_offsets(column)[1])


def lines(columns: Sequence[Words], separator: bytes) -> NDArray[np.uint8]:
    """Join columns into lines. Every column's last byte must be padding, as it is in those made here."""
    table = np.hstack(columns)
    ends = np.cumsum([column.shape[1] * 8 for column in columns]) - 1
    for end, byte in zip(ends, separator * (len(columns) - 1) + b"\n", strict=True):
        table.view(np.uint8)[:, end] = byte
    return squeeze(table)


def to_list(column: Words) -> list[str]:
    return lines([column], b"").tobytes().decode().splitlines()


def strings(values: Sequence[str]) -> Words:
    encoded = [value.encode() for value in values]
    words = max(map(len, encoded), default=0) // 8 + 1
    return np.array(encoded, f"S{8 * words}").view(np.uint64).reshape(len(values), words)


def numbers(values: Words) -> Words:
    table = _number_table()
    groups = -(-len(str(values.max(initial=0))) // 4)
    text = np.zeros((len(values), groups // 2 * 2 + 2), np.uint32)
    for place in reversed(range(groups)):
        higher = values // np.uint64(_DIGITS)
        index = (values - higher * np.uint64(_DIGITS)).astype(np.intp) + (higher > 0) * _DIGITS
        text[:, place] = table[index]
        values = higher
    # Only a number that is itself zero keeps its leading zero.
    text[text[:, groups - 1] == 0, groups - 1] = table[_DIGITS] & 0xFF
    return text.view(np.uint64)


def _ipv4(addresses: Words, fixed_width: bool) -> Words:
    high, low = _ipv4_tables(fixed_width)
    signed = addresses[:, 0].view(np.int64)
    text = np.empty((len(addresses), 2), np.uint64)
    text[:, 0] = high[signed >> 16]
    text[:, 1] = low[signed & 0xFFFF]
    return text


def _ipv6(addresses: Words, fixed_width: bool) -> Words:
    packed = addresses.astype(">u8", order="C")
    groups = packed.view(">u2")
    table, shifts = _ipv6_tables(fixed_width)
    zeros = 0 if fixed_width else np.packbits(groups == 0, axis=1)[:, 0]
    text: Words = table[groups + shifts[zeros]]
    # Mapped IPv4 addresses end in dotted form.
    rare = np.flatnonzero((addresses[:, 0] == 0) & (addresses[:, 1] >> 32 == 0xFFFF))
    if len(rare) and not fixed_width:
        spelled = [address_text(packed[i].tobytes()) for i in rare]
        text[rare] = np.array(spelled, "S64").view(np.uint64).reshape(-1, 8)
    return text


def _pairs(first: list[bytes], second: list[bytes]) -> NDArray[np.bytes_]:
    return np.strings.add(np.array(first)[:, None], np.array(second)).reshape(-1)


@cache
def _number_table() -> NDArray[np.uint32]:
    """A number's leading group, then from `_DIGITS` on the groups that follow it."""
    two = [b"%02d" % i for i in range(100)]
    full = _pairs(two, two)
    return np.concatenate([np.strings.lstrip(full, b"0"), full]).astype("S4").view(np.uint32)


@cache
def _ipv4_tables(fixed_width: bool) -> tuple[Words, Words]:
    bare = [(b"%03d" if fixed_width else b"%d") % i for i in range(256)]
    dotted = [octet + b"." for octet in bare]
    high, low = (_pairs(dotted, second).astype("S8").view(np.uint64) for second in (dotted, bare))
    return high, low


@cache
def _ipv6_tables(fixed_width: bool) -> tuple[Words, NDArray[np.intp]]:
    """Return groups' text, and for each pattern of zero groups, where in it each group looks."""
    two = [b"%02x" % i for i in range(256)]
    bare = _pairs(two, two)
    if not fixed_width:
        bare = np.strings.lstrip(bare, b"0")
        bare[0] = b"0"
    table = np.concatenate([np.strings.add(bare, b":"), bare, [b"", b":", b"::"]]).astype("S8")
    blank, colon, two_colons = range(2 * _GROUP, 2 * _GROUP + 3)
    shifts = np.zeros((256, 8), np.intp)
    shifts[:, 7] = _GROUP
    for pattern in range(256):
        zeros = f"{pattern:08b}"
        if len(longest := max(zeros.split("0"), key=len)) >= 2:
            start = zeros.index(longest)
            shifts[pattern, start : start + len(longest)] = blank
            shifts[pattern, start] = colon if start else two_colons
    return table.view(np.uint64), shifts
