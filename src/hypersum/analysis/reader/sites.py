"""Where one question's jobs run: on a cluster's nodes, or on this machine's threads for a folder."""

import os
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from itertools import chain
from time import monotonic
from typing import TYPE_CHECKING, Any, BinaryIO, TypeGuard, TypeVar

from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.jobs.summaries import Check
from hypersum.analysis.jobs.sweep import Sweep
from hypersum.analysis.jobs.teams import (
    ANYWHERE,
    LATE_S,
    Errand,
    Fetch,
    Forget,
    ReadParts,
    Renew,
    ShareOut,
    try_errands,
    unless_failed,
    unless_lost,
)
from hypersum.analysis.reader.spill import Spill
from hypersum.analysis.shared.threads import cancel_check, each, helpers
from hypersum.errors import HypersumError, Unavailable, from_status
from hypersum.forks import per_process
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import RENEW_S, Queue, Runnable, result_of
from hypersum.store.source import Source

if TYPE_CHECKING:
    from hypersum.client.cluster import Cluster
    from hypersum.protocol.messages import PieceSource

R = TypeVar("R")
Placed = Sequence[tuple[Runnable[R], str | None]]  # Jobs, each with the node that had best run it.

FORGET_S = 2.0
SHARED_BYTES = 16 << 20  # Of the jobs in one request.
SHARED_JOBS = 512  # Each may answer with 64 KiB.
# Of one question. Each gives a core two jobs at most, so 30 analysts stay within a node's 1,024.
REQUESTS_AT_ONCE = 8
LOCAL_WORKERS = min(len(os.sched_getaffinity(0)), 16)  # On a folder, each takes up to 330 MB.
_MACHINE = os.urandom(8)  # Nodes take turns among queries, and each reader's sweeps are one.


def ask(source: Source, job: Job[R], *, patient: bool = True) -> R:
    """Run a job that keeps no scratch. If it is `patient`, it waits for nodes that have gone to come back."""

    def take(reply: bytes) -> R | HypersumError:
        return unless_failed(result_of(job, reply)) if patient else result_of(job, reply)

    if is_cluster(source):
        is_wide = isinstance(job, Sweep) and not job.is_small  # The others mustn't wait behind those.
        query = f"{hash((_MACHINE, os.getpid(), id(source), is_wide)) % 2**64:016x}"
        return unless_failed(source.run_job(query, job.encoded(), take, cancel_check(), LATE_S))
    result: R = source.perform(job) if source.perform else perform_here(source, job)
    return result


def perform_here(source: Source, job: Job[R]) -> R:
    with helpers(LOCAL_WORKERS) as pool:
        return job.perform(Here(source, pool=pool))


def is_cluster(source: Source) -> "TypeGuard[Cluster]":
    """Like `Source.is_cluster`, and it tells the type checker too."""
    return source.is_cluster


def core_count(source: Source) -> int:
    return max(source.roots().cores, 1) if is_cluster(source) else LOCAL_WORKERS


def read_parts(source: Source, parts: Sequence[Part]) -> list[bytes]:
    """A cluster's come through the reader's root, which needs no roster and no further link."""
    if not is_cluster(source):
        return list(map(source.part, parts))
    found = dict(source.at_hand)
    if missing := tuple(part for part in parts if part.digest not in found):
        found.update(zip((part.digest for part in missing), ask(source, ReadParts(missing)), strict=True))
    return [found[part.digest] for part in parts]


class Here:
    """A `JobSite` in the reader's process. All of a folder's jobs run here, on the node with no name."""

    me, is_crowded = "", False

    def __init__(
        self, source: Source, teams: list[dict[str, int]] | None = None, pool: Executor | None = None
    ) -> None:
        self._source, self._spill, self._closed, self._pool = source, Spill(), False, pool
        per_process(self, type(self)._free_cores)
        self.teams = self.prompt_teams = teams or [{self.me: LOCAL_WORKERS}]
        self.cores = {node: cores for team in self.teams for node, cores in team.items()}

    def _free_cores(self) -> None:
        self._cores = threading.Semaphore(LOCAL_WORKERS)

    def close(self) -> None:
        self._closed = True
        self.forget()

    def try_all(self, jobs: Placed[R], *, until_failure: bool = False) -> list[R | HypersumError]:
        """See `try_errands`."""
        return try_errands(self, [Errand(job) for job, _ in jobs], self.cores, until_failure=until_failure)

    def run_all(self, jobs: Sequence[Job[R]], nodes: Sequence[str | None] = ()) -> list[R]:
        """Run each on the node given for it, or anywhere."""
        placed = list(zip(jobs, nodes or [ANYWHERE] * len(jobs), strict=True))
        return unless_lost(self.try_all(placed, until_failure=True))

    def lead_all(self, jobs: Sequence[Job[R]]) -> list[R]:
        """Run jobs that have a `team`, one for each team at a time."""
        results = []
        for at in range(0, len(jobs), len(self.teams)):
            some = list(zip(jobs[at:], self.teams, strict=False))
            leads = [next(iter(team)) for _, team in some]
            results += self.run_all([replace(job, team=team) for job, team in some], leads)
        return results

    def turn(self, queue: Queue) -> AbstractContextManager[object]:
        return self._cores if queue == "core" else nullcontext()

    @contextmanager
    def open(self, source: "PieceSource | bytes") -> Iterator[tuple[BinaryIO, bytes | None]]:
        from hypersum.store.originals import open_original  # A sweep needn't wait for the decompressors.
        from hypersum.work.pieces import first_carry

        assert isinstance(source, bytes)
        with open_original(segment := records.decode(source, Segment)) as file:
            yield file, first_carry(segment.parent, segment.census.rule, segment.mirror)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return (self._source if ref.blob else self._spill).slice(ref, lo, hi)

    def slices(self, wanted: Sequence[tuple[Ref, bytes, bytes]]) -> list[bytes]:
        return [self._source.slice(*one) for one in wanted]

    def read(self, ref: Ref) -> bytes:
        return self._spill.read(ref.offset, ref.size)

    def part(self, part: Part) -> bytes:
        return self._source.part(part)

    def parts(self, parts: Sequence[Part]) -> list[bytes]:
        return list(map(self._source.part, parts))

    def keep(self, data: bytes) -> Ref:
        return self._spill.put(data)

    def forget(self) -> None:
        self._spill.__exit__()

    def renew(self) -> None:
        pass

    def stand_back(self) -> None:
        pass

    def pause(self) -> None:
        if self._closed:
            raise HypersumError("the question was abandoned")

    def node_of(self, holder: str) -> str:
        return ""

    def ask(self, node: str, job: Any) -> Any:
        cancel_check()()
        try:
            return ask(self._source, job) if type(job) in (Scans, Check) else job.perform(self)
        except HypersumError as error:
            return error

    def start(self, node: str, job: Runnable[R], core: int | None) -> Future[R | HypersumError]:
        """Without a pool each has a thread of its own, since it may wait for others."""
        return (self._pool or ThreadPoolExecutor(1)).submit(self.ask, node, job)


class Nodes(Here):
    """A reader's end of a question that keeps scratch on a cluster's nodes."""

    def __init__(self, cluster: "Cluster") -> None:
        if not (teams := cluster.live_teams()):
            raise Unavailable("no node that keeps captures is up: see `hypersum health`")
        super().__init__(cluster, teams)
        self._cluster, self._query, self._pid = cluster, os.urandom(8).hex(), os.getpid()
        self._asked, self._renewed_s = False, monotonic()

    def _free_cores(self) -> None:
        super()._free_cores()
        self._requests = threading.Semaphore(REQUESTS_AT_ONCE)

    def try_all(self, jobs: Placed[R], *, until_failure: bool = False) -> list[R | HypersumError]:
        def send(some: Placed[R]) -> list[Any]:
            replies = self.ask("", ShareOut([(job.encoded(), node) for job, node in some], until_failure))
            if isinstance(replies, HypersumError):
                return [replies] * len(some)
            return [
                job.decoded(reply) if isinstance(reply, bytes) else reply and from_status(*reply)
                for (job, _), reply in zip(some, replies, strict=True)
            ]

        largest = max((len(job.encoded()) for job, _ in jobs), default=1)
        step = min(SHARED_BYTES // largest + 1, SHARED_JOBS)
        return list(chain(*each(send, [jobs[at : at + step] for at in range(0, len(jobs), step)], workers=4)))

    def read(self, ref: Ref) -> bytes:
        return unless_failed(self.ask("", Fetch(ref))) if ref.blob else super().read(ref)

    def node_of(self, holder: str) -> str:
        return self._cluster.node_of(holder)

    def ask(self, node: str, job: Runnable[R]) -> R | HypersumError:
        """It goes to the reader's one node, whichever is named."""

        def take(reply: bytes) -> R | HypersumError:
            if self._closed:  # It was overtaken, or the question was abandoned, and it may have left scratch.
                self.forget()
            return result_of(job, reply)

        def check() -> None:
            require_caller()
            self.renew()

        require_caller = cancel_check()
        try:
            with self._requests:
                self.pause()
                self._asked = True
                return self._cluster.run_job(self._query, job.encoded(), take, check)
        except Unavailable as error:  # Others have been asked too, so this isn't one node's silence.
            return error

    def _tell(self, notice: Forget | Renew) -> threading.Thread:
        def tell() -> None:
            with suppress(HypersumError):
                self._cluster.run_job(self._query, notice.encoded(), len)

        (thread := threading.Thread(target=tell, daemon=True)).start()
        return thread

    def renew(self) -> None:
        """It is done only during a request, since a program may fork between its calls."""
        if monotonic() > self._renewed_s + RENEW_S:
            self._renewed_s = monotonic()
            self._tell(Renew())

    def forget(self) -> None:
        super().forget()
        if self._asked and os.getpid() == self._pid:  # A forked child leaves the scratch to its owner.
            self._tell(Forget()).join(FORGET_S)


def open_site(source: Source) -> Here:
    """It must be closed."""
    return Nodes(source) if is_cluster(source) else Here(source)
