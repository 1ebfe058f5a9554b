"""The trial of a file that lacks room: an upload's counting and judging, with nothing stored or recorded.

Room is made only for a file that has passed one. The node may be unable to hold the file, so each reading
takes the next of several *rounds*, which are all the same bytes.
"""

import asyncio
import io
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, BinaryIO, TypeVar

from hypersum.capture.census import WITH_TABLE, PieceCensus
from hypersum.capture.holes import Holes
from hypersum.capture.pieces import count_piece, identities
from hypersum.capture.sample import Query
from hypersum.capture.searching import search
from hypersum.errors import HypersumError, Refused
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import Parent, Recount, Segment
from hypersum.plan.stored import Piece, pack
from hypersum.protocol.api import Call
from hypersum.protocol.messages import Foresee, WantNoRoom, WantRoom
from hypersum.protocol.stripes import Bytes
from hypersum.work.intake import admit
from hypersum.work.pieces import Pieces, first_carry
from hypersum.work.site import shielded

T = TypeVar("T")
Rounds = Iterator[Iterator[Bytes]]  # Taking the next round, or the next bytes of one, may block.

SAMPLE_STRIDE = 2**20  # The leaves' samples aren't used.
TRIAL = "trial"  # Stands for the upload's id, and for the place of its bytes.


class _Stream(io.RawIOBase):
    def __init__(self, chunks: Iterator[Bytes]) -> None:
        self._chunks, self._left, self.size = chunks, memoryview(b""), 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        data = self._take(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def _take(self, most: int) -> memoryview:
        self._left = self._left or memoryview(next(self._chunks, b""))
        data, self._left = self._left[:most], self._left[most:]
        self.size += len(data)
        return data

    def up_to(self, end: int) -> Iterator[Bytes]:
        while self.size < end:
            if not (data := self._take(end - self.size)):
                raise HypersumError("the request doesn't have the bytes that were announced")
            yield data


def parts_of(body: Iterator[Bytes], sizes: Sequence[int]) -> Rounds:
    """Cut a body into parts. What is left unread of one is skipped when the next is asked for."""
    stream, end = _Stream(body), 0
    for size in sizes:
        yield stream.up_to(end := end + size)
        for _ in stream.up_to(end):
            pass


def _census(
    file: BinaryIO, parent: Parent | None, skip: int = 0, holes: Holes = ()
) -> tuple[PieceCensus, int]:
    """Return it with the bytes of the leaves that an upload would store."""
    sizes = list[int]()
    census = count_piece(
        file,
        first_carry(parent),
        last=True,
        on_leaf=lambda leaf: sizes.append(len(leaf.data)),
        skip=skip,
        holes=holes,
        sample_stride=SAMPLE_STRIDE,
        kinds=WITH_TABLE,
    )
    return census, sum(sizes)


def request_for(tap: str, name: str, chunks: Iterator[Bytes], parent: Parent | None = None) -> WantRoom:
    """Count a file, which has yet to be compared with any. Raises `Refused` if it is damaged."""
    stream = io.BufferedReader(raw := _Stream(chunks))
    census, leaf_bytes = _census(stream, parent)
    while stream.read1():  # What follows the last packet is stored too.
        pass
    packed = pack([Piece(0, raw.size, census, ())])
    segment = Segment(TRIAL, tap, name, 0, packed, path=TRIAL.encode(), parent=parent)
    return WantRoom(Offer(segment), raw.size, leaf_bytes)


class _OutOfRounds(Exception):
    pass


class Trial:
    """It is also the `Pieces` by which its file is read, beside the `stored` ones."""

    def __init__(self, rounds: Rounds, stored: Pieces, ask: Callable[[Call[Any]], Awaitable[Any]]) -> None:
        """`ask` calls the coordinator."""
        self._rounds, self._stored, self._ask, self._turn = rounds, stored, ask, asyncio.Lock()
        self.has_passed = False

    async def run(self, tap: str, name: str, parent: Parent | None, *, separate: bool) -> WantRoom:
        """Return the request with all that the rounds sufficed to find out. Raises as an upload would."""
        counted = await self._read_round(lambda chunks: request_for(tap, name, chunks, parent))
        latest, compared = counted.offer, set[str]()

        async def judge(offer: Offer) -> Verdict:
            nonlocal latest
            verdict: Verdict = await self._ask(Foresee(latest := offer))
            compared.update(one.key for one in verdict.relatives)
            compared.update(verdict.suspicion.keys if verdict.suspicion else ())
            return verdict

        try:
            with suppress(_OutOfRounds):
                await admit(latest.segment, self, judge, separate=separate)
                self.has_passed = True
        except Refused:
            with suppress(HypersumError):  # An earlier trial's request would soon lapse anyway.
                await self._ask(WantNoRoom(tap, latest.segment.key))
            raise
        return WantRoom(latest, counted.size, counted.leaf_bytes, compared=frozenset(compared))

    async def _read_round(self, reader: Callable[[Iterator[Bytes]], T]) -> T:
        def read() -> T:
            if (chunks := next(self._rounds, None)) is None:
                raise _OutOfRounds
            return reader(chunks)

        async def in_turn() -> T:
            try:
                return await asyncio.to_thread(read)
            finally:
                self._turn.release()

        await self._turn.acquire()
        return await shielded(in_turn())  # A reading that is given up has its round until it ends.

    async def read(self, segment: Segment, reader: Callable[[BinaryIO], T]) -> T:
        if segment.upload != TRIAL:
            return await self._stored.read(segment, reader)
        return await self._read_round(lambda chunks: reader(io.BufferedReader(_Stream(chunks))))

    async def identities(self, segment: Segment, index: int, after: Sequence[int]) -> list[bytes]:
        if segment.upload != TRIAL:
            return await self._stored.identities(segment, index, after)
        carry = first_carry(segment.parent)
        return await self.read(segment, lambda file: identities(file, carry, last=True, after=after))

    async def search(self, segment: Segment, index: int, query: Query) -> bytes:
        if segment.upload != TRIAL:
            return await self._stored.search(segment, index, query)
        carry, sample = first_carry(segment.parent), segment.census.sample
        reader = partial(
            search, carry=carry, query=query, last=True, is_ordered=bool(sample and sample.is_ordered)
        )
        return await self.read(segment, reader)

    async def count(self, jobs: Sequence[Recount], prefix: str | None) -> list[Piece | None]:
        return [await self._count(job) for job in jobs]

    async def _count(self, job: Recount) -> Piece | None:
        if job.segment.upload != TRIAL:
            return (await self._stored.count([job], None))[0]

        def count(file: BinaryIO) -> Piece:
            census, _ = _census(file, job.segment.parent, job.skip, job.holes)
            return Piece(0, job.segment.pieces[0].size, census, (), skip=job.skip, holes=job.holes)

        return await self.read(job.segment, count)

    async def is_whole(self, segment: Segment) -> bool:
        """No room is made for a file that the cluster has, whatever has become of its copies."""
        return True
