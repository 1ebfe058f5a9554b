"""Cells as an aligned table or as JSON, streamed, so that the first line doesn't wait for the last."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain

import numpy as np

from hypersum.analysis.export import text
from hypersum.analysis.selection import Rollup
from hypersum.matrix.cells import Cells, Words

Batch = tuple[Cells, list[Words]]  # Cells, and the text of each value that follows their addresses.

_COUNT_WIDTH = 12


def as_table(batches: Iterable[Batch], rollup: Rollup, names: Sequence[str]) -> Iterator[bytes]:
    """Columns are as wide as a family's longest prefix, since later cells are not known yet."""
    yield " ".join([f"{'src':19} {'dst':19}", *(name.rjust(_COUNT_WIDTH) for name in names)]).encode() + b"\n"
    for cells, values in batches:
        width = 19 if cells.section.words == 1 else 44
        columns = [np.hstack([end, _spaces(end, width)]) for end in text.key_text(cells, rollup)]
        columns += (np.hstack([_spaces(value, _COUNT_WIDTH), value]) for value in values)
        yield text.lines(columns, b" ").tobytes()


def as_json(batches: Iterable[Batch], rollup: Rollup, names: Sequence[str]) -> Iterator[bytes]:
    """A list of objects with `src`, `dst` and the names."""
    glue = [',{"src":"', '","dst":"', f'","{names[0]}":', *(f',"{name}":' for name in names[1:]), "}"]
    yield b"["
    for position, (cells, values) in enumerate(batches):
        *befores, end = (_repeated(part.encode(), len(cells)) for part in glue)
        pairs = zip(befores, [*text.key_text(cells, rollup), *values], strict=True)
        yield text.squeeze(np.hstack([*chain(*pairs), end]))[0 if position else 1 :].tobytes()
    yield b"]\n"


def counted(chunks: Iterable[Cells]) -> Iterator[Batch]:
    return ((cells, [text.numbers(cells.counts)]) for cells in chunks)


def compared(chunks: Iterable[tuple[Cells, Words]]) -> Iterator[Batch]:
    """Give each cell its packets, those of before, and the change."""
    for cells, before in chunks:
        now = cells.counts
        sign = (now < before)[:, None] * np.uint64(ord("-"))
        change = np.hstack([sign, text.numbers(np.maximum(now, before) - np.minimum(now, before))])
        yield cells, [text.numbers(now), text.numbers(before), change]


def first(chunks: Iterable[Cells], count: int) -> Iterator[Cells]:
    for cells in chunks:
        yield cells[:count]
        if (count := count - len(cells)) <= 0:
            return


def _spaces(column: Words, width: int) -> Words:
    missing = width - text.lengths(column)
    return ((np.arange(width // 8 * 8 + 8) < missing[:, None]) * np.uint8(ord(" "))).view(np.uint64)


def _repeated(part: bytes, rows: int) -> Words:
    return np.tile(np.frombuffer(part.ljust(16, b"\0"), np.uint64), (rows, 1))
