"""Keeps the receipts that a restore has read in a temporary file, and gives them back a day at a time.

Receipts are nearly all of a large catalog. So a restore's memory follows its largest day, and not their sum.
"""

import threading
import weakref
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from tempfile import SpooledTemporaryFile

from hypersum.errors import DiskFull
from hypersum.plan import records
from hypersum.plan.changes import Changes, in_turn
from hypersum.store import layout

IN_MEMORY_BYTES = 2**26


class Spill:
    """Thread-safe. Its file has no name, and goes with the last of its layers."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._lock = folder, threading.Lock()
        self._file = SpooledTemporaryFile(IN_MEMORY_BYTES, dir=str(folder))  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def layer(self, changes: Changes) -> "Layer":
        by_day = defaultdict[str, dict[str, bytes]](dict)
        for key, value in changes.puts.items():
            if key.startswith(layout.RECEIPTS):
                by_day[key.split("/")[1]][key] = value
        places = {day: self._write(records.encode(puts)) for day, puts in by_day.items()}
        return Layer(layout.without_receipts(changes), places, self)

    def _write(self, data: bytes) -> tuple[int, int]:
        try:
            with self._lock:
                offset = self._file.seek(0, 2)
                self._file.write(data)
                self._file.flush()
        except OSError as error:
            raise DiskFull(f"{self._folder} needs room for a copy of the catalog: {error}") from error
        return offset, len(data)

    def read(self, offset: int, size: int) -> dict[str, bytes]:
        with self._lock:
            self._file.seek(offset)
            data = self._file.read(size)
        return records.decode(data, dict[str, bytes])


@dataclass(frozen=True)
class Layer:
    rest: Changes  # All that it deletes, and what it puts besides receipts.
    places: Mapping[str, tuple[int, int]]  # By day.
    spill: Spill

    def of_day(self, day: str) -> Changes:
        own = layout.receipts_prefix(day)
        deletes = tuple(one for one in self.rest.deletes if one.startswith(own) or own.startswith(one))
        return Changes(self.spill.read(*self.places[day]) if day in self.places else {}, deletes)


def days_in(layers: Iterable[Layer]) -> list[str]:
    return sorted({day for layer in layers for day in layer.places})


def receipts_in(layers: Sequence[Layer], day: str) -> Mapping[str, bytes]:
    """Return a day's records under `layout.RECEIPTS`, as these layers in turn leave them."""
    return in_turn(layer.of_day(day) for layer in layers).puts


def all_in(layers: Sequence[Layer]) -> dict[str, bytes]:
    found = dict(in_turn(layer.rest for layer in layers).puts)
    for day in days_in(layers):
        found.update(receipts_in(layers, day))
    return found
