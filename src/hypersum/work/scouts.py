"""Seeks the marks of all the files that wait in a `build` in one reading of a counted file.

A large file's sample can't speak for a small file's records, and a folder reads each file from its start.
"""

from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from itertools import islice

from hypersum.capture.sample import MARK, Mark, Query, packed_marks, read_marks
from hypersum.plan import records
from hypersum.plan.guard import TRIED_MARKS
from hypersum.plan.receipt import Segment

_Answers = dict[tuple[object, ...], bytes]  # By what was searched, and the record that was sought.


class Scouts:
    def __init__(self, search: Callable[[Segment, int, Query], Awaitable[bytes]]) -> None:
        self._search, self._waiting = search, dict[str, tuple[Segment, _Answers]]()

    @contextmanager
    def waiting(self, upload: Segment) -> Iterator[None]:
        """Its marks are sought along with others' from now on, and the answers kept until the end."""
        self._waiting[upload.upload] = upload, {}
        try:
            yield
        finally:
            del self._waiting[upload.upload]

    async def search(self, upload: Segment, segment: Segment, index: int, query: Query) -> bytes:
        """Answer as `Pieces.search` does, for a waiting upload."""
        if len(query.probes) != MARK.size or segment.upload == upload.upload:
            return await self._search(segment, index, query)
        [scout], own = read_marks(query.probes), self._waiting[upload.upload][1]
        where = segment.upload, index, records.encode(query.ranges)
        if (*where, scout.record) not in own:
            sought = [(scout, own), *self._likely_scouts(segment)]
            times_us, probes = [mark.time_us for mark, _ in sought], packed_marks(mark for mark, _ in sought)
            data = await self._search(
                segment, index, Query(((min(times_us), max(times_us) + 1),), query.ranges, probes)
            )
            found = {mark.record: packed_marks([mark]) for mark in read_marks(data)}
            for mark, answers in sought:
                answers[*where, mark.record] = found.get(mark.record, b"")
        return own[*where, scout.record]

    def _likely_scouts(self, counted: Segment) -> Iterator[tuple[Mark, _Answers]]:
        """Yield the waiting files' lowest marks, of which a counted file's sample can't tell."""
        if not (theirs := counted.census.sample):
            return
        for upload, answers in self._waiting.values():
            if (
                (ours := upload.census.sample)
                and ours.first_us <= theirs.last_us
                and theirs.first_us <= ours.last_us
            ):
                marks = islice(read_marks(upload.marks), TRIED_MARKS)
                yield from ((mark, answers) for mark in marks if theirs.has(mark) is None)
