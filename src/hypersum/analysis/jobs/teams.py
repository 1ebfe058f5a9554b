"""Share jobs out among some nodes. The reader's node does so among the leads, and each lead in its team."""

import random
from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from itertools import chain, islice
from queue import Empty, SimpleQueue
from time import monotonic
from typing import Annotated, Any, ClassVar, NamedTuple, TypeVar

from msgspec import Meta

from hypersum.analysis.jobs.job import Job
from hypersum.client.net.threads import next_within
from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JOBS_PER_CORE, JobSite, Queue, Runnable

R = TypeVar("R")
Cores = Annotated[dict[str, Annotated[int, Meta(ge=1, le=4096)]], Meta(min_length=1)]  # Of each node.

MAX_REQUESTS = 2048  # That a reader may have shared out at once.
ANYWHERE = None  # In place of a node: whichever of the team is free first.
MAX_FULL = 2
MAX_FETCHED_BYTES = 32 << 20
MAX_TRIES = 4  # Nodes that are asked for one errand.
LATE_S, LATE_TIMES = 1.0, 3  # An attempt is late after so long, and so many times as long as the others take.
CROWDED_LATE_S = 10.0  # For a wide question beside others, whose jobs are late since they wait for turns.
_LOOK_S = 0.1


class Errand(NamedTuple):
    job: Runnable[Any]
    nodes: Sequence[str | None] = (ANYWHERE,)  # That may run it, best first.
    core: int | None = None  # The same number gives the same core of a node.
    among: int = 0  # So many of the first nodes are as good, and the one that first has room takes it.


def try_errands(
    site: JobSite,
    errands: Sequence[Errand],
    team: Mapping[str, int] = {},
    *,
    until_failure: bool = False,
    is_wide: bool = False,
) -> list[Any]:
    """Return each one's result or its error, or None if another's failure ended the work first.

    `team` has the cores of the nodes that may run any errand. They get a few at a time, and others get all
    of theirs at once. An errand goes to its next node if one fails, and also if one is late.
    If their question `is_wide`, none is started or repeated during a close.
    """
    if len(errands) == 1 and not site.me:  # A small question of a folder starts no thread.
        return [site.ask(site.me, errands[0].job)]
    return _Attempts(site, errands, team, is_wide).run(until_failure)


def run_errands(
    site: JobSite, errands: Sequence[Errand], team: Mapping[str, int] = {}, *, is_wide: bool = False
) -> list[Any]:
    """Like `try_errands`, but it raises the first error."""
    return list(map(unless_failed, try_errands(site, errands, team, until_failure=True, is_wide=is_wide)))


def unless_failed(result: R | HypersumError) -> R:
    if isinstance(result, HypersumError):
        raise result
    return result


def unless_lost(results: Sequence[R | HypersumError]) -> list[R]:
    """For jobs that read scratch. If a node restarted and lost some, the question can be asked again."""
    if lost := next((one for one in results if isinstance(one, NotFound | Corrupt)), None):
        raise Unavailable(f"{lost}: ask again")
    return [unless_failed(result) for result in results]


class _Attempts:
    """One call of `try_errands`. An errand goes by its position."""

    def __init__(
        self, site: JobSite, errands: Sequence[Errand], team: Mapping[str, int], is_wide: bool
    ) -> None:
        self._site, self._errands, self._team, self._is_wide = site, errands, team, is_wide
        self._stood_s = 0.0
        self._untried = [deque(errand.nodes[:MAX_TRIES]) for errand in errands]
        self._waiting = defaultdict[str | None, deque[int]](deque)  # By node.
        self._offers, self._untaken = defaultdict[str, deque[int]](deque), set[int]()  # See `Errand.among`.
        self._cores, self._core_load = dict[Future[Any], tuple[str, int]](), Counter[tuple[str, int]]()
        self._running = dict[Future[Any], tuple[int, str, float]]()  # The errand, its node and its start.
        self._ended, self._load = SimpleQueue[Future[Any]](), Counter[str]()
        self._passed_over = dict[str, Unavailable]()  # Nodes that are silent, or can't write scratch.
        self._results, self._took_s, self._late = dict[int, Any](), list[float](), set[Future[Any]]()
        self._has_failed = False

    def run(self, until_failure: bool) -> list[Any]:
        # Those that few nodes can take come first.
        for at, errand in sorted(enumerate(self._errands), key=lambda pair: pair[1].among):
            if not errand.among:
                self._waiting[self._untried[at].popleft()].append(at)
            for node in errand.nodes[: errand.among]:
                self._offers[node or ""].append(at)
                self._untaken.add(at)
        try:
            self._stand_back()
            self._start_waiting()
            while len(self._results) < len(self._errands) and not (until_failure and self._has_failed):
                try:
                    self._take(next_within(self._ended, _LOOK_S))
                except Empty:
                    self._repeat_late()
                self._stand_back()
                self._start_waiting()
        finally:
            for future in self._running:
                future.cancel()
        return [self._results.get(at) for at in range(len(self._errands))]

    def _stand_back(self) -> None:
        if self._is_wide:
            began_s = monotonic()
            self._site.stand_back()
            self._stood_s += monotonic() - began_s

    def _now_s(self) -> float:
        """This clock stops during a close, for which the other nodes wait too."""
        return monotonic() - self._stood_s

    def _start_waiting(self) -> None:
        """A node's own errands come first. No core gets a second free one while another has none."""

        def has_room(node: str) -> bool:
            return node not in self._team or self._load[node] < JOBS_PER_CORE * self._team[node]

        is_taking = bool(self._untaken)
        while is_taking:  # Each node takes one in its turn.
            able = [node for node, offers in self._offers.items() if offers and has_room(node)]
            is_taking = sum(map(self._take_offer, sorted(able, key=self._load.__getitem__))) > 0
        while node := next(filter(self._waiting.get, self._passed_over), None):
            self._move_on(self._waiting[node].popleft(), self._passed_over[node], is_passed_over=True)
        for node, queue in self._waiting.items():
            while queue and node is not None and has_room(node):
                self._start(queue.popleft(), node)
        queue = self._waiting[ANYWHERE]
        live = [node for node in self._team if node not in self._passed_over] if queue else []
        random.shuffle(live)
        while queue and not live:
            self._fail(queue.popleft(), next(iter(self._passed_over.values())))
        while queue and has_room(idlest := min(live, key=lambda n: self._load[n] / self._team[n])):
            self._start(queue.popleft(), idlest)

    def _take_offer(self, node: str) -> bool:
        """A node that is passed over takes only what no other is left to take, and so hands that on."""
        while self._offers[node]:
            if (at := self._offers[node].popleft()) not in self._untaken:
                continue
            errand = self._errands[at]
            if node in self._passed_over and not self._passed_over.keys() >= {*errand.nodes[: errand.among]}:
                continue
            self._untaken.remove(at)
            others = (other for other in errand.nodes if other != node and other not in self._passed_over)
            self._untried[at] = deque(islice(others, MAX_TRIES - 1))
            if node in self._passed_over:
                self._waiting[node].append(at)
            else:
                self._start(at, node)
            return True
        return False

    def _start(self, at: int, node: str) -> None:
        core, count = self._errands[at].core, self._team.get(node, 1)
        if self._errands[at].among and core is not None:  # The idlest, from that one on.
            core = min(range(core, core + count), key=lambda own: self._core_load[node, own % count])
        future = self._site.start(node, self._errands[at].job, core)
        self._cores[future] = node, (core or 0) % count
        self._core_load[self._cores[future]] += 1
        self._running[future] = at, node, self._now_s()
        self._load[node] += 1
        future.add_done_callback(self._ended.put)

    def _take(self, future: Future[Any]) -> None:
        at, node, began_s = self._running.pop(future)
        self._load[node] -= 1
        self._core_load[self._cores.pop(future)] -= 1
        try:
            result = future.result()
        except Unavailable as silence:
            result = self._passed_over[node] = silence
        # If many have no room, the result is too large, and more tries would only fill the others.
        full = sum(isinstance(error, DiskFull) for error in self._passed_over.values())
        if node and isinstance(result, DiskFull) and full < max(MAX_FULL, len(self._team) // 4):
            self._passed_over[node] = result
        if at in self._results:
            return
        if isinstance(result, Unavailable):
            self._move_on(at, result, is_passed_over=node in self._passed_over)
        else:
            self._results[at] = result
            self._has_failed |= isinstance(result, HypersumError)
            self._took_s.append(self._now_s() - began_s)

    def _move_on(self, at: int, error: Unavailable, *, is_passed_over: bool) -> None:
        may_roam = ANYWHERE in self._errands[at].nodes or isinstance(error, DiskFull)
        if self._untried[at]:
            self._waiting[self._untried[at].popleft()].append(at)
        elif is_passed_over and may_roam:
            self._waiting[ANYWHERE].append(at)
        else:
            self._fail(at, error)

    def _fail(self, at: int, error: Unavailable) -> None:
        if all(other != at for other, _, _ in self._running.values()):
            self._results[at], self._has_failed = error, True

    def _repeat_late(self) -> None:
        """Lateness is judged by the other nodes, so a cluster that is busy everywhere gets no work twice."""
        now_s, late_s = self._now_s(), CROWDED_LATE_S if self._is_wide and self._site.is_crowded else LATE_S
        for future, (at, node, began_s) in self._running.items():
            is_due = at not in self._results and future not in self._late and now_s - began_s >= late_s
            if not is_due or next(iter(self._untried[at]), ANYWHERE) is ANYWHERE:
                continue  # Any other node would have to fetch from the late one.
            others_s = [now_s - since_s for _, other, since_s in self._running.values() if other != node]
            usual_s = sorted([*self._took_s, *others_s]) or [0.0]
            if now_s - began_s > LATE_TIMES * usual_s[(len(usual_s) - 1) // 2]:
                self._late.add(future)
                self._waiting[self._untried[at].popleft()].append(at)


class _Encoded(NamedTuple):
    """A job that is only passed on."""

    job: bytes

    def encoded(self) -> bytes:
        return self.job

    def decoded(self, result: bytes) -> bytes:
        return result


Reply = bytes | tuple[int, str] | None  # A result, a status and a message, or nothing if it wasn't run.


class ShareOut(Job[list[Reply]], frozen=True):
    """`try_errands` for a reader, which then needs one link however many nodes there are."""

    queue: ClassVar[None] = None
    jobs: Annotated[list[tuple[bytes, str | None]], Meta(max_length=MAX_REQUESTS)]
    until_failure: bool
    team: Cores | None = None  # Or else all nodes. They get many jobs through their leads.

    def run(self, site: JobSite) -> list[Reply]:
        teams = [self.team] if self.team else random.sample(site.teams, len(site.teams))
        cores = {node: count for team in teams for node, count in team.items()} or {site.me: 1}
        if len(self.jobs) > 2 * len(teams) > 2:
            return self._through_leads(site, teams, cores)
        errands = [
            Errand(_Encoded(job), (node, ANYWHERE) if node else (ANYWHERE,)) for job, node in self.jobs
        ]
        results = try_errands(site, errands, cores, until_failure=self.until_failure)
        return [(one.status, str(one)) if isinstance(one, HypersumError) else one for one in results]

    def _through_leads(self, site: JobSite, teams: Sequence[Cores], cores: Cores) -> list[Reply]:
        numbers = {node: number for number, team in enumerate(teams) for node in team}
        places, errands = defaultdict[int, list[int]](list), []
        for at, (_, node) in enumerate(self.jobs):
            places[numbers.get(node or "", at % len(teams))].append(at)
        for number, own in places.items():
            share = ShareOut([self.jobs[at] for at in own], self.until_failure, teams[number])
            errands.append(Errand(share, (next(iter(teams[number])), ANYWHERE)))
        replies = dict(zip(chain(*places.values()), chain(*run_errands(site, errands, cores)), strict=True))
        return [replies[at] for at in range(len(self.jobs))]


class Fetch(Job[bytes], frozen=True):
    """Bring the reader some scratch."""

    queue: ClassVar[Queue] = "root of rows"
    ref: Ref

    def run(self, site: JobSite) -> bytes:
        _require_small(self.ref.size)
        return site.read(self.ref)


class ReadParts(Job[list[bytes]], frozen=True):
    """Bring the reader some stored records."""

    queue: ClassVar[Queue] = "root of rows"
    parts: Annotated[tuple[Part, ...], Meta(max_length=MAX_REQUESTS)]

    def run(self, site: JobSite) -> list[bytes]:
        _require_small(sum(abs(part.ref.size) for part in self.parts))
        return site.parts(self.parts)


def _require_small(size: int) -> None:
    if size > MAX_FETCHED_BYTES:
        raise HypersumError(f"a reader may fetch {MAX_FETCHED_BYTES >> 20} MiB at a time")


class _Notice(Job[None], frozen=True):
    """What a reader tells this node of its query, and these teams."""

    queue: ClassVar[None] = None
    # Or else all that are up now, since jobs also go to nodes that came up after the query began.
    teams: tuple[tuple[str, ...], ...] | None = None

    def _pass_on(self, site: JobSite) -> None:
        teams, kind = tuple(map(tuple, site.teams)) if self.teams is None else self.teams, type(self)
        try_errands(site, [Errand(kind(tuple(zip(team)) if len(team) > 1 else ()), team) for team in teams])


class Forget(_Notice, frozen=True):
    """End a query. A node that doesn't hear it deletes its scratch later."""

    def run(self, site: JobSite) -> None:
        site.forget()
        self._pass_on(site)


class Renew(_Notice, frozen=True):
    """Keep a query's scratch from being taken for abandoned, when another needs the room."""

    def run(self, site: JobSite) -> None:
        site.renew()
        self._pass_on(site)
