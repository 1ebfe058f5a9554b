"""Readers' jobs: work that runs beside the kept captures, and that only reads them.

    POST /v1/jobs/<query>    an encoded job -> padding, then its status and its answer

A job leaves any large result in its node's scratch folder, for a later job or the reader to fetch.
`<query>` is 16 hexadecimal digits, which name all the scratch of one question. A job may lead a team,
and then sends jobs of the same query to `/peer/jobs/<query>` on its nodes.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import BinaryIO, Protocol, TypeVar

from hypersum.errors import HypersumError, NotFound
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Ref, Stored
from hypersum.protocol.messages import PieceSource
from hypersum.protocol.uploads import unwrap

R = TypeVar("R")
R_co = TypeVar("R_co", covariant=True)

JOBS_PER_CORE = 2  # One computes while the other waits for the disk, a peer or the reader.


class Runnable(Protocol[R_co]):
    def perform(self, site: "JobSite") -> R_co: ...

    def result(self) -> type[R_co]: ...


class JobSite(Protocol):
    """What a job may do, on a node or in a folder. Every method blocks."""

    def core(self) -> AbstractContextManager[object]:
        """Wait for a turn to compute. A job that only waits for others takes none."""

    def open(self, source: PieceSource | bytes) -> AbstractContextManager[tuple[BinaryIO, bytes | None]]:
        """Open a piece, with its carry. A folder's file goes by its encoded segment."""

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """See `store.source.Slicer`."""

    def read(self, ref: Ref) -> bytes: ...

    def part(self, part: Part) -> bytes: ...

    def keep(self, data: bytes) -> Ref:
        """Write scratch, which has one copy and is never synced."""

    def forget(self) -> None:
        """End the query's other jobs, and delete its scratch."""

    def pause(self) -> None:
        """Give way to uploads and rounds. Raises if the reader has gone."""

    def node_of(self, holder: str) -> str: ...

    def ask(self, node: str, job: Runnable[R]) -> R | HypersumError:
        """Return a job's result or its error. Raises Unavailable if the node doesn't answer."""


JobRunner = Callable[[bytes, JobSite], bytes]


def result_of(job: Runnable[R], reply: bytes) -> R | HypersumError:
    """An error is returned, since another node would only repeat the work."""
    try:
        return records.decode(records.decode(unwrap(reply), bytes), job.result())
    except HypersumError as error:
        return error


def source_of(segment: Segment, index: int, *, with_earlier: bool = True) -> PieceSource:
    """Return what a node needs to read one piece. With the earlier ones, it can make a lost carry again."""
    if segment.stored is None:
        raise NotFound(f"{segment.origin} is no longer kept")
    every, final = segment.pieces, segment.stored.stripes[-1:]
    piece, last = every[index], index == len(every) - 1
    pieces = every[: index + 1] if with_earlier else (piece,)
    stripes, start, offset = [], 0, 0
    for stripe in segment.stored.stripes:
        if (end := offset + sum(stripe.sizes)) <= pieces[0].offset and stripe is not final[0]:
            start = end
        elif offset <= piece.offset + piece.size:
            stripes.append(stripe)
        else:
            break
        offset = end
    stretches = tuple((p.offset - start, p.size, p.carry) for p in pieces)
    from_start = with_earlier or not index
    return PieceSource(
        Stored(tuple(stripes)), stretches, from_start, last, segment.parent, segment.census.rule
    )
