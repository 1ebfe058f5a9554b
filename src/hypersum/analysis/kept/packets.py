"""The packets behind a selection, as pcapng in order of time.

The result is checked against the matrix, so a capture that is gone is never passed over in silence.
"""

from bisect import bisect_left
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby, pairwise
from typing import BinaryIO, ClassVar

import numpy as np
from msgspec.structs import astuple, replace

from hypersum.analysis.kept.captures import Found
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import Chosen, Collector, Output, Run, packed, unpacked
from hypersum.analysis.kept.reading import Reading, twice_if_need_be
from hypersum.analysis.kept.resuming import resumed
from hypersum.analysis.reader.view import View
from hypersum.capture.evidence import CAPTURE, COLUMNS, INDEX, SIZE, Copies, PcapngWriter
from hypersum.capture.threads import in_order
from hypersum.errors import InvariantError, NotFound, Unavailable
from hypersum.protocol.jobs import JobSite

SORTED_BYTES = 16 << 20  # A node sorts so much at once,
FETCHED_RUNS = 8  # At once.
RUN_BYTES = 1 << 20  # and cuts it into runs. The reader holds one of each capture that covers the same time.


class Copy(Collector, frozen=True):
    """A run's marks are the columns that order its first packet."""

    needs_frames: ClassVar[bool] = True

    def collect(self, batches: Chosen, output: Output) -> None:
        for capture, own in groupby(batches, lambda chosen: chosen[0].share.capture):
            held, size = list[Copies](), 0
            for frames in (batch.frames for _, batch in own if batch.frames):
                held.append(Copies.of(frames.data, frames.details, capture, frames.indexes))
                if (size := size + len(held[-1].frames) + held[-1].table.nbytes) > SORTED_BYTES:
                    _put(held, output)
                    held, size = [], 0
            if held:
                _put(held, output)


def _put(parts: list[Copies], output: Output) -> None:
    copies = Copies.in_order(parts)
    runs = np.cumsum(copies.table[:, SIZE] + 8 * COLUMNS) // RUN_BYTES
    for first, end in pairwise([*np.flatnonzero(np.diff(runs, prepend=-1)).tolist(), len(copies)]):
        output.put(packed(copies[first:end].to_bytes()), *copies.table[first, : INDEX + 1].tolist())


def write_packets(view: View, file: BinaryIO, conditions: Conditions | None = None) -> Found:
    """Write all that are still kept. Raises NotFound if there were some, and none is."""

    def again() -> Found:
        anew = twice_if_need_be(lambda: reading.read(Copy()))
        if (anew.chosen, anew.missing.keys()) != (found.chosen, found.missing.keys()):
            raise Unavailable("a node lost some of the result, and the kept captures have changed: ask again")
        return anew

    with Reading(view, conditions) as reading:
        found, written = twice_if_need_be(lambda: reading.read(Copy())), 0
        if found.missing and not found.selected:
            count = f" {found.expected:,}" if found.expected else ""
            raise NotFound(f"none of the{count} selected packets is still kept: {found.cause}")
        captures = [one for file in reading.files({run.marks[CAPTURE] for run in found.runs}) for one in file]
        writer = PcapngWriter(file, [f"{capture.tap}/{capture.name}" for capture in captures])
        places = {capture.number: place for place, capture in enumerate(captures)}
        for copies in resumed(found, again, lambda own: _merged(reading.site, own.runs, places)):
            writer.write(copies)
            written += len(copies)
    if written != found.chosen:
        raise InvariantError(f"{found.chosen:,} packets were read, and {written:,} written")
    return found


def _merged(site: JobSite, runs: list[Run], places: dict[int, int]) -> Iterator[Copies]:
    """`places` orders the captures, for packets of the same time."""

    def placed(run: Run) -> Run:
        return replace(run, marks=(*run.marks[:CAPTURE], places[run.marks[CAPTURE]], run.marks[INDEX]))

    runs, held = sorted(map(placed, runs), key=lambda run: run.marks), list[Copies]()
    fetched_bytes = left_bytes = 0
    with ThreadPoolExecutor(FETCHED_RUNS) as pool:
        fetched = in_order(pool, FETCHED_RUNS, lambda run: unpacked(run.read(site)), runs)
        for number, data in enumerate(fetched, 1):
            table, frames = astuple(Copies.from_bytes(data))
            held.append(Copies(table.copy(), frames))
            held[-1].table[:, CAPTURE] = runs[number - 1].marks[CAPTURE]
            fetched_bytes += len(data)
            # Sorting waits until most of what it sorts is new, so that many taps cost no more than two.
            if number < len(runs) and fetched_bytes < max(left_bytes, RUN_BYTES):
                continue
            copies = Copies.in_order(held)
            ready = len(copies)
            if number < len(runs):  # No later run has a packet before the next one's first.
                ready = bisect_left(copies.table, runs[number].marks, key=lambda row: (*row[: INDEX + 1],))
            yield Copies(copies.table[:ready], copies.frames)
            held = [left := copies[ready:]]
            fetched_bytes, left_bytes = 0, len(left.frames) + left.table.nbytes
