"""Readers' jobs: work that runs beside the tiles or the kept captures, and that only reads them.

    POST /v1/jobs/<query>    an encoded job -> padding, then its status and its answer

A reader sends its jobs to one node. A job may share work out, and then sends jobs of the same query to
`/peer/jobs/<query>` on other nodes. It may leave a large result in its node's scratch folder, for a later job
to fetch. `<query>` is 16 hexadecimal digits, which name all the scratch of one question.

A reader that has been asking for some seconds adds `?steady`. Its wide sweeps then wait from a close's first
signs, as other work that can wait does. So do wide jobs that have worked for a second, on a node that has
several readers' jobs. Either kind adds `?steady` to the jobs that it sends on. A lone or quick question waits
only for the close's round.
"""

import re
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, BinaryIO, Literal, Protocol, TypeVar

from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.uploads import unwrap

if TYPE_CHECKING:  # It brings the decompressors, which are a tenth of a command's start.
    from hypersum.protocol.messages import PieceSource

R = TypeVar("R")
R_co = TypeVar("R_co", covariant=True)

JOBS_PER_CORE = 2  # One computes while the other waits for the disk, a peer or the reader.
TOKEN_DIGITS = 4  # A node replaces so many of a query's first digits by a hash of the reader's token.
RENEW_S = 30.0  # How often a reader that is asking tells all nodes that it still needs its scratch.
_NOTICE = re.compile(rb"\x82\xa4type.(Forget|Renew)-[0-9]+\xa5teams\xc0")  # As MessagePack encodes it.

# A job that waits in one queue may wait for jobs in those before it, and never for one in its own.
Queue = Literal["core", "rows", "lead", "lead of rows", "root", "root of rows"]
# Returns, for each tile, a tile of just its blocks that may hold keys in [lo, hi), checksums verified.
Slices = Callable[[Sequence[tuple[Ref, bytes, bytes]]], list[bytes]]


class Runnable(Protocol[R_co]):
    def encoded(self) -> bytes: ...

    def decoded(self, result: bytes) -> R_co: ...


class JobSite(Protocol):
    """What a job may do, on a node or in a folder. Every method blocks, but for `start`."""

    me: str  # The node. In the reader's own process, where all of a folder's jobs run, it is empty.

    @property
    def teams(self) -> list[dict[str, int]]:
        """The cores of the nodes that are up and do bulk work. A team's first keeps links to its others."""

    @property
    def prompt_teams(self) -> list[dict[str, int]]:
        """The same without those that missed a heartbeat, for which a small question shouldn't wait."""

    @property
    def is_crowded(self) -> bool:
        """Whether other readers have jobs on this node too."""

    def turn(self, queue: Queue) -> AbstractContextManager[object]:
        """Wait for a turn. A job that only waits for others, and holds little, takes none."""

    def open(self, source: "PieceSource | bytes") -> AbstractContextManager[tuple[BinaryIO, bytes | None]]:
        """Open a piece, with its carry. A folder's file goes by its encoded segment."""

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """See `Source.slice`."""

    def slices(self, wanted: Sequence[tuple[Ref, bytes, bytes]]) -> list[bytes]:
        """The same for several, of which those on other nodes are fetched at once."""

    def read(self, ref: Ref) -> bytes: ...

    def part(self, part: Part) -> bytes: ...

    def parts(self, parts: Sequence[Part]) -> list[bytes]: ...

    def keep(self, data: bytes) -> Ref:
        """Write scratch, which has one copy and is never synced."""

    def forget(self) -> None:
        """End the query's other jobs, and delete its scratch."""

    def renew(self) -> None:
        """Note that the query's scratch is still needed."""

    def stand_back(self) -> None:
        """Wait for a close to end. A wide question does so before each step, in every role."""

    def pause(self) -> None:
        """Give way to uploads and rounds. Raises if the reader has gone."""

    def node_of(self, holder: str) -> str: ...

    def ask(self, node: str, job: Runnable[R]) -> R | HypersumError:
        """Return a job's result or its error. Raises Unavailable if the node doesn't answer."""

    def start(self, node: str, job: Runnable[R], core: int | None) -> "Future[R | HypersumError]":
        """Begin to `ask`. The same number gives the same core, and cancelling the future ends the job."""


JobRunner = Callable[[bytes, JobSite], bytes]


def is_notice(job: bytes) -> bool:
    """Whether it is a reader's `Forget` or `Renew`, which must never wait behind its jobs."""
    return bool(_NOTICE.fullmatch(job))


def result_of(job: Runnable[R], reply: bytes) -> R | HypersumError:
    """An error is returned, since another node would only repeat the work."""
    try:
        return job.decoded(records.decode(unwrap(reply), bytes))
    except HypersumError as error:
        return error
