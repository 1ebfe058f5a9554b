"""Cells as an aligned table or as JSON, streamed, so that the first line doesn't wait for the last."""

import json
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain

import numpy as np

from hypersum.analysis.export import text
from hypersum.analysis.jobs.row_choice import service_numbers
from hypersum.analysis.reader.columns import as_links
from hypersum.analysis.shared.addresses import packed
from hypersum.analysis.shared.rows import column_of, distinct, find, row_of
from hypersum.analysis.shared.selection import Rollup
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section
from hypersum.matrix.table import Fields
from hypersum.matrix.table import column_of as values_of

Batch = tuple[Cells, list[Words]]  # Cells, and the text of each value that follows their addresses.
Label = Callable[[bytes, int], str | None]  # Of a prefix: its first address and its length.

_COUNT_WIDTH = 12
_LABEL_WIDTH = 24


def as_table(
    batches: Iterable[Batch], rollup: Rollup, names: Sequence[str], label: Label | None = None
) -> Iterator[bytes]:
    """Columns are as wide as a family's longest prefix, since later cells are not known yet."""
    headers = [f"{'src':19} {'dst':19}", *(name.rjust(_COUNT_WIDTH) for name in names)]
    headers += [f"{'src_label':{_LABEL_WIDTH}} dst_label"] if label else []
    yield " ".join(headers).encode() + b"\n"
    spellings = [lambda name: (name or "-").ljust(_LABEL_WIDTH), lambda name: name or "-"]
    for cells, values in batches:
        width = 19 if cells.section.words == 1 else 44
        columns = [np.hstack([end, _spaces(end, width)]) for end in text.key_text(cells, rollup)]
        columns += (np.hstack([_spaces(value, _COUNT_WIDTH), value]) for value in values)
        columns += _labels(cells, rollup, label, spellings) if label else []
        yield text.lines(columns, b" ").tobytes()


def as_json(
    batches: Iterable[Batch], rollup: Rollup, names: Sequence[str], label: Label | None = None
) -> Iterator[bytes]:
    """A list of objects with `src`, `dst` and the names."""
    names = [*names, "src_label", "dst_label"] if label else names
    glue = [',{"src":"', '","dst":"', f'","{names[0]}":', *(f',"{name}":' for name in names[1:]), "}"]
    if "service" in names:  # It is text.
        at = 2 + names.index("service")
        glue[at : at + 2] = glue[at] + '"', '"' + glue[at + 1]
    yield b"["
    for position, (cells, values) in enumerate(batches):
        *befores, end = (text.repeated(part, len(cells)) for part in glue)
        labels = _labels(cells, rollup, label, [json.dumps] * 2) if label else []
        pairs = zip(befores, [*text.key_text(cells, rollup), *values, *labels], strict=True)
        yield text.squeeze(np.hstack([*chain(*pairs), end]))[0 if position else 1 :].tobytes()
    yield b"]\n"


def counted(chunks: Iterable[Cells], names: Sequence[str], taps: Sequence[str] = ()) -> Iterator[Batch]:
    """Give `columns.listed` cells the text of those columns. `taps` has the names to show."""
    shown = text.strings(["", *taps])

    def column(cells: Cells, name: str) -> Words:
        if name == "service":
            return text.services(service_numbers(cells))
        if name == "tap":
            return shown[Fields(cells).tap]
        return text.numbers(cells.counts if cells.section.has_links else values_of(cells, name).copy())

    return ((as_links(cells, "packets"), [column(cells, name) for name in names]) for cells in chunks)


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


def _labels(
    cells: Cells, rollup: Rollup, label: Label, spellings: Sequence[Callable[[str | None], str]]
) -> Iterator[Words]:
    """Yield the rows' labels and the columns'. Each address is looked up once."""
    for end, bits, spell in zip((row_of, column_of), rollup.bits(cells.section), spellings, strict=True):
        if cells.section is Section.UNADDRESSED:
            yield text.repeated(spell(None), len(cells))
            continue
        different = distinct([end(cells.keys)])
        names = text.strings([spell(label(packed(address), bits)) for address in different])
        yield names[find(end(cells.keys), different)[1]]
