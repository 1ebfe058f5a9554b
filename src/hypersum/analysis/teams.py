"""Share jobs out among some nodes. The reader's node does so among the leads, and each lead in its team."""

import random
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from queue import Empty, SimpleQueue
from statistics import median_low
from time import monotonic
from typing import Annotated, Any, ClassVar, NamedTuple, TypeVar

from msgspec import Meta

from hypersum.analysis.job import Job
from hypersum.analysis.threads import each
from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JOBS_PER_CORE, JobSite, Queue, Runnable

R = TypeVar("R")
Cores = Annotated[dict[str, Annotated[int, Meta(ge=1, le=4096)]], Meta(min_length=1)]  # Of each node.
Ask = Callable[[str, Any], Any]  # As `JobSite.ask`.

MAX_REQUESTS = 2048  # At once. Each has a thread and a connection.
ANYWHERE = None
MAX_FULL = 2
MAX_FETCHED_BYTES = 32 << 20
MAX_TRIES = 4  # Nodes that are asked, one after another, when a job's own falls silent.
LATE_S, LATE_TIMES = 1.0, 3  # An attempt is late after so long, and so many times as long as the others take.
_LOOK_S = 0.1


class Errand(NamedTuple):
    job: Job[Any]
    nodes: Sequence[str]  # That may run it, best first.
    core: int


def run_errands(site: JobSite, errands: Sequence[Errand]) -> list[Any]:
    """Run them all at once. One whose node fails or is late is attempted again, so none may keep scratch.

    Lateness is judged by the other nodes, so a cluster that is busy everywhere isn't given its work twice.
    """
    if len(errands) == 1 and not site.me:  # A small question of a folder starts no thread.
        return [unless_failed(site.ask(site.me, errands[0].job))]
    untried = [deque(errand.nodes[:MAX_TRIES]) for errand in errands]
    running, ended = dict[Future[Any], tuple[int, str, float]](), SimpleQueue[Future[Any]]()
    results, took_s, late = dict[int, Any](), list[float](), set[Future[Any]]()

    def attempt(at: int) -> None:
        future = site.start(node := untried[at].popleft(), errands[at].job, errands[at].core)
        running[future] = at, node, monotonic()
        future.add_done_callback(ended.put)

    def is_late(node: str, began_s: float) -> bool:
        if (age_s := (now_s := monotonic()) - began_s) < LATE_S:
            return False
        others_s = [now_s - since_s for _, other, since_s in running.values() if other != node]
        return age_s > LATE_TIMES * median_low([*took_s, *others_s] or [0.0])

    try:
        for at in range(len(errands)):
            attempt(at)
        while len(results) < len(errands):
            try:
                at, _, began_s = running.pop(future := ended.get(timeout=_LOOK_S))
            except Empty:
                for future, (at, node, began_s) in list(running.items()):
                    if untried[at] and at not in results and future not in late and is_late(node, began_s):
                        late.add(future)
                        attempt(at)
                continue
            if at in results:
                continue
            try:
                results[at] = unless_failed(future.result())
                took_s.append(monotonic() - began_s)
            except Unavailable:
                if untried[at]:
                    attempt(at)
                elif all(other != at for other, _, _ in running.values()):
                    raise
    finally:
        for future in running:
            future.cancel()
    return [results[at] for at in range(len(errands))]


def unless_failed(result: R | HypersumError) -> R:
    if isinstance(result, HypersumError):
        raise result
    return result


class Team:
    def __init__(self, cores: Mapping[str, int], ask: Ask) -> None:
        self.cores, self._ask = cores, ask
        self._silent: dict[str, Unavailable] = {}
        self._full: dict[str, DiskFull] = {}  # They can't write scratch, so others do their jobs.

    def try_all(
        self, jobs: Sequence[tuple[Runnable[R], str | None]], *, until_failure: bool = False
    ) -> list[R | HypersumError]:
        """Keep every core busy, each with its own node's jobs first and then with those for any node.

        No node takes over another's: sending a piece costs its holder more than reading it.
        """
        results: list[Any] = [None] * len(jobs)
        queues, ended = defaultdict[str | None, deque[int]](deque), False
        for at, (_, node) in enumerate(jobs):
            queues[node].append(at)
        anywhere = queues.pop(ANYWHERE, deque())

        def drain(node: str) -> None:
            nonlocal ended
            for queue in queues.get(node, deque()), anywhere:
                with suppress(IndexError):
                    while not ended and node not in self._silent and node not in self._full:
                        at = queue.popleft()
                        try:
                            results[at] = self._ask(node, jobs[at][0])
                            if isinstance(results[at], DiskFull) and self._passes_over(node, results[at]):
                                anywhere.append(at)
                                return
                            ended |= until_failure and isinstance(results[at], HypersumError)
                        except Unavailable as error:
                            self._silent[node] = error
                            queue.appendleft(at)

        pool = ThreadPoolExecutor(MAX_REQUESTS)
        try:
            while not ended and (drains := self._drains(queues, len(anywhere))):
                list(pool.map(drain, drains))
                for node in self._full:
                    anywhere.extend(queues.pop(node, ()))
        finally:
            ended = True
            pool.shutdown(wait=False, cancel_futures=True)  # After Ctrl-C, closing ends those that run.
        for node, queue in (*queues.items(), (ANYWHERE, anywhere)):
            error = self._silent.get(node) if node else next(iter((self._full | self._silent).values()), None)
            for at in queue:
                results[at] = error
        return results

    def _passes_over(self, node: str, error: DiskFull) -> bool:
        """If many have no room, the result is too large, and more tries would only fill the others."""
        if len(self._full) < max(MAX_FULL, len(self.cores) // 4):
            self._full[node] = error
        return node in self._full

    def _drains(self, queues: Mapping[Any, deque[int]], free_jobs: int) -> list[str]:
        """Name a node for each request at once. No core gets a second free job while another has none."""
        live = {n: cores for n, cores in self.cores.items() if n not in self._silent and n not in self._full}
        turns = [node for node, cores in live.items() for _ in range(cores)]
        own = ([node] * min(JOBS_PER_CORE * cores, len(queues.get(node, ()))) for node, cores in live.items())
        return sum(own, (random.sample(turns, len(turns)) * JOBS_PER_CORE)[:free_jobs])

    def run_all(self, jobs: Sequence[Job[R]], nodes: Sequence[str | None] = ()) -> list[R]:
        """Run each on the node given for it, or anywhere."""
        results = self.try_all(
            list(zip(jobs, nodes or [ANYWHERE] * len(jobs), strict=True)), until_failure=True
        )
        if failure := next((result for result in results if isinstance(result, HypersumError)), None):
            lost = isinstance(failure, NotFound | Corrupt)  # Scratch, with a node that restarted.
            raise Unavailable(f"{failure}: ask again") if lost else failure
        return results  # type: ignore[return-value]


class _Encoded(NamedTuple):
    """A job that is only passed on."""

    job: bytes

    def encoded(self) -> bytes:
        return self.job

    def decoded(self, result: bytes) -> bytes:
        return result


Reply = bytes | tuple[int, str] | None  # A result, a status and a message, or nothing if it wasn't run.


class ShareOut(Job[list[Reply]], frozen=True):
    """`Team.try_all` for a reader, which then needs one link however many nodes there are."""

    queue: ClassVar[None] = None
    jobs: Annotated[list[tuple[bytes, str | None]], Meta(max_length=MAX_REQUESTS)]
    until_failure: bool
    team: Cores | None = None  # Or else all nodes. They get many jobs through their leads.

    def run(self, site: JobSite) -> list[Reply]:
        teams = [self.team] if self.team else random.sample(site.teams, len(site.teams))
        if len(self.jobs) > 2 * len(teams) > 2:
            return self._through_leads(site, teams)
        cores = {node: count for team in teams for node, count in team.items()} or {site.me: 1}

        def ask(node: str, job: _Encoded) -> bytes | HypersumError:
            return _ask_any(site, [node, *random.sample(list(cores), min(MAX_TRIES, len(cores)))], job)

        everyone = Team({node: 1 for _, node in self.jobs if node} | cores, ask)
        jobs = [(_Encoded(job), node) for job, node in self.jobs]
        results = everyone.try_all(jobs, until_failure=self.until_failure)
        return [(one.status, str(one)) if isinstance(one, HypersumError) else one for one in results]

    def _through_leads(self, site: JobSite, teams: Sequence[dict[str, int]]) -> list[Reply]:
        numbers = {node: number for number, team in enumerate(teams) for node in team}
        places, replies = defaultdict[int, list[int]](list), dict[int, Reply]()
        for at, (_, node) in enumerate(self.jobs):
            places[numbers.get(node or "", at % len(teams))].append(at)

        def lead(number: int) -> None:
            share = ShareOut([self.jobs[at] for at in places[number]], self.until_failure, teams[number])
            own = unless_failed(_ask_any(site, list(teams[number]), share))
            replies.update(zip(places[number], own, strict=True))

        each(lead, list(places), workers=len(places))
        return [replies[at] for at in range(len(self.jobs))]


def _ask_any(site: JobSite, nodes: Sequence[str], job: Runnable[R]) -> R | HypersumError:
    *firsts, last = nodes[:MAX_TRIES]
    for node in firsts:
        with suppress(Unavailable):
            return site.ask(node, job)
    return site.ask(last, job)


class Fetch(Job[bytes], frozen=True):
    """Bring the reader some scratch."""

    queue: ClassVar[Queue] = "root of rows"
    ref: Ref

    def run(self, site: JobSite) -> bytes:
        if self.ref.size > MAX_FETCHED_BYTES:
            raise HypersumError(f"a reader may fetch {MAX_FETCHED_BYTES >> 20} MiB at a time")
        return site.read(self.ref)


class Forget(Job[None], frozen=True):
    """End a query on this node, and in these teams. A node that doesn't hear it deletes its scratch later."""

    queue: ClassVar[None] = None
    # Or else all that are up now, since jobs also go to nodes that came up after the query began.
    teams: tuple[tuple[str, ...], ...] | None = None

    def run(self, site: JobSite) -> None:
        def tell(team: Sequence[str]) -> None:
            with suppress(Unavailable):
                _ask_any(site, team, Forget(tuple(zip(team)) if len(team) > 1 else ()))

        site.forget()
        teams = tuple(map(tuple, site.teams)) if self.teams is None else self.teams
        each(tell, teams, workers=min(len(teams), MAX_REQUESTS))
