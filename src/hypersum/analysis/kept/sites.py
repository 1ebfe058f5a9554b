"""Where one question's jobs run: on a cluster's nodes, or on this machine's threads for a folder."""

import os
import random
import resource
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from time import monotonic
from typing import TYPE_CHECKING, BinaryIO, TypeVar

from msgspec.structs import replace

from hypersum.analysis.kept.jobs import Job
from hypersum.analysis.kept.teams import MAX_FULL, Forget, Team
from hypersum.analysis.sites import LOCAL_WORKERS, Clustered
from hypersum.analysis.spill import Spill
from hypersum.errors import DiskFull, HypersumError, Unavailable
from hypersum.forks import per_process
from hypersum.plan import records
from hypersum.plan.bands import teams_of
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import Runnable, result_of
from hypersum.protocol.messages import PieceSource
from hypersum.store.originals import open_original
from hypersum.store.source import Source
from hypersum.work.pieces import first_carry

if TYPE_CHECKING:
    from hypersum.client.cluster import Cluster

R = TypeVar("R")

TEAM_NODES = 12  # Or the square root of all, so that neither the reader nor a lead has many peers.
FEW_NODES = 32
STAND_INS = 3  # Nodes that are asked, one after another, when a job's own falls silent.
FORGET_S = 2.0


class Here:
    """A `JobSite` in the reader's process. All of a folder's jobs run here, on the node with no name."""

    def __init__(self, source: Source, cores: dict[str, int] | None = None) -> None:
        self._source, self._spill, self._closed = source, Spill(), False
        per_process(self, Here._free_cores)
        self.cores = cores or {"": LOCAL_WORKERS}
        nodes = random.sample(list(self.cores), len(self.cores))  # So that readers have different leads.
        self.teams = [{node: self.cores[node] for node in team} for team in teams_of(nodes, TEAM_NODES)]

    def _free_cores(self) -> None:
        self._cores = threading.Semaphore(LOCAL_WORKERS)

    def close(self) -> None:
        self._closed = True
        self.forget()

    @property
    def everyone(self) -> Team:
        return Team(self.cores, self.ask)

    def lead_all(self, jobs: Sequence[Job[R]]) -> list[R]:
        """Run jobs that have a `team`. Each gets that of the first lead that is free."""

        def ask(first: str, job: Job[R]) -> R | HypersumError:
            for lead in list(teams[first])[: MAX_FULL + 1]:  # A lead writes scratch too.
                if not isinstance(result := self.ask(lead, replace(job, team=teams[first])), DiskFull):
                    break
            return result

        teams = {next(iter(team)): team for team in self.teams}
        return Team(dict.fromkeys(teams, 1), ask).run_all(jobs)

    def core(self) -> threading.Semaphore:
        return self._cores

    @contextmanager
    def open(self, source: PieceSource | bytes) -> Iterator[tuple[BinaryIO, bytes | None]]:
        assert isinstance(source, bytes)
        with open_original(segment := records.decode(source, Segment)) as file:
            yield file, first_carry(segment.parent, segment.census.rule)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return (self._source if ref.blob else self._spill).slice(ref, lo, hi)

    def read(self, ref: Ref) -> bytes:
        return self._spill.read(ref.offset, ref.size)

    def part(self, part: Part) -> bytes:
        return self._source.part(part)

    def keep(self, data: bytes) -> Ref:
        return self._spill.put(data)

    def forget(self) -> None:
        self._spill.__exit__()

    def pause(self) -> None:
        if self._closed:
            raise HypersumError("the question was abandoned")

    def node_of(self, holder: str) -> str:
        return ""

    def ask(self, node: str, job: Runnable[R]) -> R | HypersumError:
        try:
            return job.perform(self)
        except HypersumError as error:
            return error


class Nodes(Here):
    def __init__(self, cluster: "Cluster") -> None:
        if not (cores := cluster.live_cores()):
            raise Unavailable("no node that keeps captures is up: see `hypersum health`")
        super().__init__(cluster, cores)
        self._cluster, self._query, self._pid = cluster, os.urandom(8).hex(), os.getpid()
        self._asked = False
        if len(self.cores) > FEW_NODES:  # Most systems start a process with room for 1,024 connections.
            resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def read(self, ref: Ref) -> bytes:
        return self._cluster.read(ref) if ref.blob else super().read(ref)

    def node_of(self, holder: str) -> str:
        return self._cluster.node_of(holder)

    def ask(self, node: str, job: Runnable[R]) -> R | HypersumError:
        def take(reply: bytes) -> R | HypersumError:
            if self._closed:  # It was overtaken, or the question was abandoned, and it may have left scratch.
                self.forget()
            return result_of(job, reply)

        self.pause()
        self._asked = True
        try:
            return self._send(node, job, take)
        except Unavailable as error:  # Others have been asked too, so this isn't one node's silence.
            return error

    def _send(self, node: str, job: object, take: Callable[[bytes], R]) -> R:
        nodes = node, *random.sample(list(self.cores), min(STAND_INS, len(self.cores)))
        return self._cluster.run_job(Ref("a job", nodes, 0, 0), self._query, records.encode(job), take)

    def forget(self) -> None:
        def tell(team: dict[str, int]) -> None:
            with suppress(HypersumError):
                self._send(next(iter(team)), Forget(tuple(team)), len)

        super().forget()
        if not self._asked or os.getpid() != self._pid:  # A forked child leaves the scratch to its owner.
            return
        threads = [threading.Thread(target=tell, args=[team], daemon=True) for team in self.teams]
        for thread in threads:
            thread.start()
        deadline_s = monotonic() + FORGET_S
        for thread in threads:
            thread.join(max(deadline_s - monotonic(), 0))


def open_site(source: Source) -> Here:
    """It must be closed."""
    return Nodes(source) if isinstance(source, Clustered) else Here(source)  # type: ignore[arg-type]
