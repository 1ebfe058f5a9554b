"""Cells that wait, compressed, in a temporary file, so that memory doesn't grow with them."""

import os
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from typing import BinaryIO, Self

from hypersum.analysis.export.workers import on_all_cores
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError
from hypersum.forks import Lock
from hypersum.matrix.cells import Cells, add, sample_keys
from hypersum.matrix.keys import ALL_SECTIONS, FIRST, LAST
from hypersum.matrix.tile import decode, encode, slice_tile
from hypersum.plan.stored import Ref

HELD_BYTES = 8 << 20  # Less than this never reaches the disk.
RUN_WORDS = 1 << 22  # A sorted run is 4 million IPv4 cells, 64 MB. A full day makes 500 runs.
RANGE_WORDS = 1 << 19  # Of the keys that are merged at once, give or take one sample's stride from each run.
SAMPLE_STRIDE = 1 << 11
MAX_STREAMS = 4


class Spill:
    """Tiles in files that have no name. Thread-safe.

    A forked child reads what was put before the fork, and has a file of its own for the rest. So no
    descriptor's offset is used, and no file is changed but by adding to it.
    """

    def __init__(self) -> None:
        self._lock, self._closed = Lock(), False
        self._held, self._size, self._writer = bytearray(), 0, 0  # The process that made the last file.
        self._files: list[tuple[int, BinaryIO]] = []  # Each with the offset of its first byte.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._closed = True
        self.clear()

    def put(self, tile: bytes) -> Ref:
        with self._lock:
            self._require_open()
            offset = self._size
            if not self._files and offset + len(tile) <= HELD_BYTES:
                self._held[offset:] = tile
            else:
                if not self._files or self._writer != os.getpid():
                    self._files.append((offset, tempfile.TemporaryFile(buffering=0)))  # noqa: SIM115
                    self._writer = os.getpid()
                (start, file), done = self._files[-1], 0
                while done < len(tile):
                    done += os.pwrite(file.fileno(), memoryview(tile)[done:], offset - start + done)
            self._size = offset + len(tile)
            return Ref("", (), offset, len(tile))

    def read(self, offset: int, size: int) -> bytes:
        with self._lock:
            self._require_open()
            for start, file in reversed(self._files):
                if start <= offset:
                    return os.pread(file.fileno(), size, offset - start)
            return bytes(self._held[offset : offset + size])

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return slice_tile(lambda at, size: self.read(ref.offset + at, size), ref.size, lo, hi)

    def slices(self, wanted: Sequence[tuple[Ref, bytes, bytes]]) -> list[bytes]:
        return [self.slice(*one) for one in wanted]

    def clear(self) -> None:
        with self._lock:
            files, self._files, self._held, self._size = self._files, [], bytearray(), 0
            for _, file in files:
                file.close()

    def _require_open(self) -> None:
        if self._closed:
            raise HypersumError("the question was abandoned")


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

        each(drain, streams, threads)

        def merge(bounds: tuple[bytes, bytes]) -> list[Cells]:
            found = [cells for run in runs for cells in decode(spill.slice(run, *bounds), *bounds) if cells]
            return [add(found)] if found else []

        cuts = sorted(samples)[:: RANGE_WORDS // SAMPLE_STRIDE] + [section.prefix for section in ALL_SECTIONS]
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
