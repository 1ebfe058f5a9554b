"""One Parquet file whose row groups are encoded on several cores.

PyArrow's writer compresses on one core, at under half of the speed wanted. So each row group is
written by PyArrow as a file of its own, in memory, and the files are joined: their pages are
position-independent, and only the offsets in the footer move. The footer is Thrift's compact
protocol, and the field numbers are those of parquet.thrift.
"""

import io
from collections.abc import Iterable
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

_MAGIC = b"PAR1"
_TRUE, _FALSE, _BYTE, _I16, _I32, _I64, _BINARY, _LIST, _STRUCT = 1, 2, 3, 4, 5, 6, 8, 9, 12
_FILE_ROWS, _FILE_GROUPS = 3, 4
_GROUP_COLUMNS, _GROUP_OFFSET, _GROUP_ORDINAL = 1, 5, 7
_COLUMN_OFFSET, _COLUMN_META = 2, 3
_META_DATA_OFFSET, _META_DICTIONARY_OFFSET = 9, 11

# Field number -> [type, value]. A list's value is [its items' type, its items].
Fields = dict[int, list[Any]]


def encode_group(rows: pa.Table | pa.RecordBatch) -> memoryview:
    """Return a whole Parquet file of one row group."""
    table, sink = pa.table(rows), pa.BufferOutputStream()
    others = [name for name in table.column_names if name not in ("src", "dst")]
    pq.write_table(
        table,
        sink,
        row_group_size=max(len(table), 1),
        compression="snappy",
        use_dictionary=others,
        # Text order isn't address order, so bounds on the address columns would prune little.
        write_statistics=others,
    )
    return memoryview(sink.getvalue()).cast("B")


def join(files: Iterable[memoryview], schema: pa.Schema, out: BinaryIO) -> None:
    """Write the row groups of `files`, which all have `schema`, as one file. Never seeks."""
    position = out.write(_MAGIC)
    groups: list[Fields] = []
    rows = 0
    for file in files:
        pages, footer = _split(file)
        for group in footer[_FILE_GROUPS][1][1]:
            groups.append(_moved(group, by=position - len(_MAGIC)))
        rows += footer[_FILE_ROWS][1]
        out.write(pages)
        position += len(pages)
    _, footer = _split(encode_group(schema.empty_table()))
    footer[_FILE_ROWS][1] = rows
    footer[_FILE_GROUPS][1] = [_STRUCT, groups]
    encoded = _encode(_STRUCT, footer)
    out.write(encoded + len(encoded).to_bytes(4, "little") + _MAGIC)


def _split(file: memoryview) -> tuple[memoryview, Fields]:
    start = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    return file[len(_MAGIC) : start], _decode(_STRUCT, io.BytesIO(file[start:-8]))


def _moved(group: Fields, *, by: int) -> Fields:
    offsets = [group.get(_GROUP_OFFSET)]
    for column in group[_GROUP_COLUMNS][1][1]:
        meta = column[_COLUMN_META][1]
        offsets += [column[_COLUMN_OFFSET], meta[_META_DATA_OFFSET], meta.get(_META_DICTIONARY_OFFSET)]
    for offset in offsets:
        if offset and offset[1]:  # Zero means "not set".
            offset[1] += by
    group.pop(_GROUP_ORDINAL, None)  # Optional, and only 16 bits wide.
    return group


def _decode(kind: int, data: BinaryIO) -> Any:
    if kind in (_TRUE, _FALSE):
        return b""
    if kind == _BYTE:
        return data.read(1)
    if kind in (_I16, _I32, _I64):
        zigzag = _read_varint(data)
        return (zigzag >> 1) ^ -(zigzag & 1)
    if kind == _BINARY:
        return data.read(_read_varint(data))
    if kind == _LIST:
        size, item = divmod(data.read(1)[0], 16)
        return [item, [_decode(item, data) for _ in range(_read_varint(data) if size == 15 else size)]]
    if kind != _STRUCT:
        raise ValueError(f"PyArrow wrote a Parquet footer with the unexpected Thrift type {kind}")
    fields: Fields = {}
    number = 0
    while header := data.read(1)[0]:
        step, item = divmod(header, 16)
        number = number + step if step else _decode(_I16, data)
        fields[number] = [item, _decode(item, data)]
    return fields


def _encode(kind: int, value: Any) -> bytes:
    if kind in (_TRUE, _FALSE, _BYTE):
        return bytes(value)
    if kind in (_I16, _I32, _I64):
        return _varint((value << 1) ^ (value >> 63))
    if kind == _BINARY:
        return _varint(len(value)) + bytes(value)
    if kind == _LIST:
        item, items = value
        size = len(items)
        header = bytes([size << 4 | item]) if size < 15 else bytes([0xF0 | item]) + _varint(size)
        return header + b"".join(_encode(item, each) for each in items)
    parts = []
    last = 0
    for number, (item, field) in value.items():
        step, last = number - last, number
        header = bytes([step << 4 | item]) if 0 < step < 16 else bytes([item]) + _encode(_I16, number)
        parts += [header, _encode(item, field)]
    return b"".join(parts) + b"\0"


def _read_varint(data: BinaryIO) -> int:
    byte = data.read(1)[0]
    return byte if byte < 128 else byte - 128 | _read_varint(data) << 7


def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)
