"""Cells that wait, compressed, in a temporary file, so that memory doesn't grow with them."""

import tempfile
import threading
from collections.abc import Iterable, Iterator
from itertools import chain, groupby, pairwise
from typing import Self

from hypersum.analysis.export.workers import on_all_cores
from hypersum.matrix.cells import Cells, add, sample_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import decode, encode, slice_tile
from hypersum.plan.receipt import Ref

HELD_BYTES = 8 << 20  # Less than this never reaches the disk.
RUN_WORDS = 1 << 22  # A sorted run is 4 million IPv4 cells, 64 MB. A full day makes 500 runs.
RANGE_WORDS = 1 << 19  # Of the keys that are merged at once, give or take one sample's stride from each run.
SAMPLE_STRIDE = 1 << 11
MAX_STREAMS = 4


class Spill:
    """Tiles in a file that has no name. Thread-safe."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(HELD_BYTES)  # noqa: SIM115
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def put(self, tile: bytes) -> Ref:
        with self._lock:
            return Ref("", (), self._file.seek(0, 2), self._file.write(tile))

    def read(self, offset: int, size: int) -> bytes:
        with self._lock:
            self._file.seek(offset)
            return self._file.read(size)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """A `Slicer`."""
        return slice_tile(lambda at, size: self.read(ref.offset + at, size), ref.size, lo, hi)

    def clear(self) -> None:
        self._file.truncate(0)


def summed(*streams: Iterable[Cells]) -> Iterator[Cells]:
    """Add up matrices whose keys interleave, and yield the sum in key order. A few streams run at once."""
    runs: list[Ref] = []
    samples: list[bytes] = []
    threads = max(min(len(streams), MAX_STREAMS), 1)
    with Spill() as spill:

        def drain(parts: Iterable[Cells]) -> None:
            for run in _runs(parts, RUN_WORDS // threads):
                samples.extend(sample_keys([run], SAMPLE_STRIDE, offset=0))
                runs.append(spill.put(encode([run])))

        if threads == 1:  # On this thread, where Ctrl-C can stop it.
            drain(chain(*streams))
        else:
            list(on_all_cores(drain, streams, most=threads))

        def merge(bounds: tuple[bytes, bytes]) -> list[Cells]:
            found = [cells for run in runs for cells in decode(spill.slice(run, *bounds), *bounds) if cells]
            return [add(found)] if found else []

        cuts = sorted(samples)[:: RANGE_WORDS // SAMPLE_STRIDE] + [section.prefix for section in Section]
        for merged in on_all_cores(merge, pairwise([FIRST, *sorted(cuts), LAST])):
            yield from merged


def _runs(parts: Iterable[Cells], run_words: int) -> Iterator[Cells]:
    for _, group in groupby(filter(len, parts), lambda cells: cells.section):
        held, words = list[Cells](), 0
        for cells in group:
            held.append(cells)
            if (words := words + cells.keys.size) >= run_words:
                yield add(held)
                held, words = [], 0
        if held:
            yield add(held)
