"""Readers' jobs: work that runs beside the kept captures, and that only reads them.

    POST /v1/jobs/<query>    an encoded job -> padding, then its status and its answer

A job leaves any large result in its node's scratch folder, for a later job or the reader to fetch.
`<query>` is 16 hexadecimal digits, which name all the scratch of one question.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import BinaryIO, Protocol

from hypersum.errors import NotFound
from hypersum.plan.receipt import Ref, Segment, Stored
from hypersum.protocol.messages import PieceSource

JOBS_PER_CORE = 2  # One computes while the other waits for the disk, a peer or the reader.


class JobSite(Protocol):
    """What a job may do, on a node or in a folder. Every method blocks."""

    def open(self, source: PieceSource | int) -> AbstractContextManager[tuple[BinaryIO, bytes | None]]:
        """Open a piece, with its carry. A folder's files go by number."""

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """See `store.source.Slicer`."""

    def read(self, ref: Ref) -> bytes: ...

    def keep(self, data: bytes) -> Ref:
        """Write scratch, which has one copy and is never synced."""

    def forget(self) -> None:
        """Delete the query's scratch."""

    def pause(self) -> None:
        """Give way to uploads and rounds. Raises if the reader has gone."""


JobRunner = Callable[[bytes, JobSite], bytes]


def source_of(segment: Segment, index: int, *, with_earlier: bool = True) -> PieceSource:
    """Return what a node needs to read one piece. With the earlier ones, it can make a lost carry again."""
    if segment.stored is None:
        raise NotFound(f"{segment.origin} is no longer kept")
    piece, last = segment.pieces[index], index == len(segment.pieces) - 1
    pieces = segment.pieces[: index + 1] if with_earlier else (piece,)
    stripes, start, offset = [], 0, 0
    for stripe in segment.stored.stripes:
        if (end := offset + sum(stripe.sizes)) <= pieces[0].offset and end < segment.stored.size:
            start = end
        elif offset <= piece.offset + piece.size:
            stripes.append(stripe)
        offset = end
    stretches = tuple((p.offset - start, p.size, p.carry) for p in pieces)
    return PieceSource(Stored(tuple(stripes)), stretches, with_earlier or not index, last, segment.parent)
