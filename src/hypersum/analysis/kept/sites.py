"""Where one question's jobs run: on a cluster's nodes, or on this machine's threads for a folder."""

import os
import random
import resource
import threading
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import cycle, islice
from time import monotonic
from typing import TYPE_CHECKING, Any, BinaryIO, Self, TypeVar

from hypersum.analysis.kept.jobs import Forget, Job
from hypersum.analysis.sites import LOCAL_WORKERS, Clustered
from hypersum.analysis.spill import Spill
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import slice_tile
from hypersum.plan import records
from hypersum.plan.receipt import Ref, Segment
from hypersum.protocol.jobs import JOBS_PER_CORE, source_of
from hypersum.protocol.messages import PieceSource
from hypersum.protocol.uploads import unwrap
from hypersum.store.originals import open_original
from hypersum.store.source import Source
from hypersum.work.pieces import first_carry

if TYPE_CHECKING:
    from hypersum.client.cluster import Cluster

R = TypeVar("R")

MAX_REQUESTS = 4096  # At once. Each has a thread and a connection.
FEW_NODES = 32
HELP_AFTER_S = FORGET_S = LEAF_PATIENCE_S = 2.0


class Here:
    """A `JobSite` in the reader's process. All of a folder's jobs run here."""

    jobs_per_core = 1

    def __init__(self, source: Source) -> None:
        self._source, self._spill, self._closed = source, Spill(), False
        self._files: dict[int, Segment] = {}
        self.cores = {"": LOCAL_WORKERS}  # Of each node.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._closed = True
        self.forget()

    def locate(self, segment: Segment, index: int, *, alone: bool) -> tuple[PieceSource | int, Ref | None]:
        """Return how a job names a piece, and a blob that the job should run beside."""
        self._files[id(segment)] = segment
        return id(segment), None

    @contextmanager
    def open(self, source: PieceSource | int) -> Iterator[tuple[BinaryIO, bytes | None]]:
        assert isinstance(source, int)
        with open_original(segment := self._files[source]) as file:
            yield file, first_carry(segment.parent)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return (self._source if ref.blob else self._spill).slice(ref, lo, hi)

    def read(self, ref: Ref) -> bytes:
        return self._spill.read(ref.offset, ref.size)

    def leaf(self, ref: Ref) -> bytes:
        return self.slice(ref, FIRST, LAST)

    def keep(self, data: bytes) -> Ref:
        return self._spill.put(data)

    def forget(self) -> None:
        self._spill.__exit__()

    def pause(self) -> None:
        if self._closed:
            raise HypersumError("the question was abandoned")

    def node_of(self, near: Ref | None) -> str:
        return ""

    def run(self, job: Job[R], near: Ref | None) -> R:
        return job.run(self)

    def try_all(self, jobs: Sequence[tuple[Job[R], Ref | None]]) -> list[R | HypersumError]:
        """Keep every core busy. A job with no blob to run beside goes to the first that is free."""
        results: list[Any] = [None] * len(jobs)
        queues, began_s = defaultdict[str, deque[int]](deque), monotonic()
        for at, (_, near) in enumerate(jobs):
            queues[self.node_of(near)].append(at)
        homes, anywhere = list(queues), queues[""]

        def take(node: str) -> tuple[int, Ref | None]:
            """Raises IndexError when there is nothing left for this node."""
            with suppress(IndexError):
                at = queues.get(node, anywhere).popleft()
                return at, jobs[at][1] or Ref("a job", (node,), 0, 0)
            # Fetching its pieces makes a job twice as long, so only a long wait is worth cutting short.
            spare = [queue for home, queue in queues.items() if len(queue) >= 2 * self.cores.get(home, 1)]
            longest = max(spare if monotonic() > began_s + HELP_AFTER_S else [], key=len, default=anywhere)
            return anywhere.popleft() if anywhere else longest.pop(), Ref("a job", (node,), 0, 0)

        def drain(node: str) -> None:
            while not self._closed:
                try:
                    at, near = take(node)
                except IndexError:
                    return
                try:
                    results[at] = self.run(jobs[at][0], near)
                except HypersumError as error:
                    results[at] = error

        cores = [node for node, count in self.cores.items() for _ in range(count * self.jobs_per_core)]
        drains = random.sample(cores, min(len(cores), len(anywhere)))
        if len(anywhere) < len(cores):  # No core gets a second job while another has none.
            drains = list(islice(cycle(random.sample(list(self.cores), len(self.cores))), len(anywhere)))
        for home in filter(None, homes):
            drains += [home] * min(self.cores.get(home, 1) * self.jobs_per_core, len(queues[home]))
        pool = ThreadPoolExecutor(MAX_REQUESTS)
        try:
            list(pool.map(drain, drains))
        finally:
            pool.shutdown(wait=False, cancel_futures=True)  # After Ctrl-C, closing ends those that run.
        return results

    def run_all(self, jobs: Sequence[Job[R]]) -> list[R]:
        results = self.try_all([(job, None) for job in jobs])
        if failure := next((result for result in results if isinstance(result, HypersumError)), None):
            lost = isinstance(failure, NotFound | Corrupt)  # Scratch, with a node that restarted.
            raise Unavailable(f"{failure}: ask again") if lost else failure
        return results  # type: ignore[return-value]


class Nodes(Here):
    jobs_per_core = JOBS_PER_CORE

    def __init__(self, cluster: "Cluster") -> None:
        super().__init__(cluster)
        self._cluster, self._query, self.cores = cluster, os.urandom(8).hex(), cluster.live_cores()
        self._holders: set[str] = set()  # Of scratch.
        self._silent: set[str] = set()
        if len(self.cores) > FEW_NODES:  # Most systems start a process with room for 1,024 connections.
            resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def locate(self, segment: Segment, index: int, *, alone: bool) -> tuple[PieceSource | int, Ref | None]:
        """Nearly all pieces can be read at once, so only a job of one has what a lost carry would need."""
        source = source_of(segment, index, with_earlier=alone)
        stripe, shard, *_ = next(
            source.stored.spans(*source.stretches[-1][:2]), (source.stored.stripes[-1], 0)
        )
        return source, stripe.ref(shard)

    def read(self, ref: Ref) -> bytes:
        return self._cluster.read(ref) if ref.blob else super().read(ref)

    def leaf(self, ref: Ref) -> bytes:
        """It has one copy, and counting its piece again is quicker than waiting for its node."""
        if (node := self.node_of(ref)) not in self.cores or node in self._silent:
            raise Unavailable(f"node {node} doesn't answer")
        try:
            tile = self._cluster.read(ref, patience_s=LEAF_PATIENCE_S)
        except Unavailable:
            self._silent.add(node)
            raise
        return slice_tile(lambda at, size: tile[at : at + size], len(tile), FIRST, LAST)  # Which checks it.

    def node_of(self, near: Ref | None) -> str:
        return self._cluster.node_of(near.holders[0]) if near and near.holders else ""

    def run(self, job: Job[R], near: Ref | None) -> R:
        def take(reply: bytes) -> R | HypersumError:
            try:
                result = records.decode(records.decode(unwrap(reply), bytes), job.result())
            except HypersumError as error:  # Returned, since another node would only repeat the work.
                return error
            for run in getattr(result, "runs", ()):
                self._holders.update(run.data.holders if isinstance(run.data, Ref) else ())
            if self._closed:
                self.forget()
            return result

        assert near
        if isinstance(
            result := self._cluster.run_job(near, self._query, records.encode(job), take), HypersumError
        ):
            raise result
        return result

    def forget(self) -> None:
        """A node that doesn't hear this in time deletes its scratch by itself, later."""

        def tell(node: str) -> None:
            with suppress(HypersumError):
                near, job = Ref("scratch", (node,), 0, 0), records.encode(Forget())
                self._cluster.run_job(near, self._query, job, unwrap, any_node=False)

        super().forget()
        threads = [threading.Thread(target=tell, args=[node], daemon=True) for node in [*self._holders]]
        for thread in threads:
            thread.start()
        deadline_s = monotonic() + FORGET_S
        for thread in threads:
            thread.join(max(deadline_s - monotonic(), 0))


def open_site(source: Source) -> Here:
    return Nodes(source) if isinstance(source, Clustered) else Here(source)  # type: ignore[arg-type]
