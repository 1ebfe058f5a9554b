"""Cells as an aligned table or as JSON, streamed, so that the first line doesn't wait for the last."""

from collections.abc import Iterable, Iterator

import numpy as np

from hypersum.analysis import export_text as text
from hypersum.analysis.selection import Rollup
from hypersum.matrix.cells import Cells, Words

_COUNT_WIDTH = 12


def as_table(chunks: Iterable[Cells], rollup: Rollup) -> Iterator[bytes]:
    """Columns are as wide as a family's longest prefix, since later cells are not known yet."""
    yield f"{'src':19} {'dst':19} {'packets':>{_COUNT_WIDTH}}\n".encode()
    for cells in chunks:
        width = 19 if cells.section.words == 1 else 44
        src, dst = (np.hstack([end, _spaces(end, width)]) for end in text.key_text(cells, rollup))
        counts = text.numbers(cells.counts)
        yield text.lines([src, dst, np.hstack([_spaces(counts, _COUNT_WIDTH), counts])], b" ").tobytes()


def as_json(chunks: Iterable[Cells], rollup: Rollup) -> Iterator[bytes]:
    """A list of `{src, dst, packets}`."""
    yield b"["
    for position, cells in enumerate(chunks):
        glue = [_repeated(part, len(cells)) for part in (b',{"src":"', b'","dst":"', b'","packets":', b"}")]
        src, dst = text.key_text(cells, rollup)
        table = np.hstack([glue[0], src, glue[1], dst, glue[2], text.numbers(cells.counts), glue[3]])
        yield text.squeeze(table)[0 if position else 1 :].tobytes()
    yield b"]\n"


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
