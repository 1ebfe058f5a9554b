"""Which worker attempts which of a band's tasks, and when. Events in, attempts out.

One result is taken for each task, however many attempts finish. A slow task gets another attempt
on an idle worker, without waiting for anyone to be declared dead.
"""

from bisect import insort
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from hypersum.errors import Unavailable
from hypersum.matrix.summary import RisingFloors
from hypersum.plan.bands import Worker
from hypersum.plan.cuts import READ_SHARE, tile_weight
from hypersum.plan.stored import Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import Task

TASKS_PER_CORE = 4  # Some compute while others wait, and those that start together share their inputs.
# Of those places. A worker's pinned tasks are neighbours, and should all start together.
PINNED_SHARE, KEPT_SHARE = 1 / 2, 1 / 256
SLIGHT_SHARE = 1 / 8  # So those of all hours start together, and share their calls to each holder.
PLACE_WEIGHT = 2**22  # Additions that start together are all in memory, where so much takes about 50 MB.
SLOW_S = 0.35  # No attempt is slow before this, or twice this unless its level adds to tiles,
SLOW_FACTOR = 3  # nor before this many times the median of its level,
SLOW_S_EACH = 6e-7  # nor before this for each unit of its weight, unless its worker is down.
# A pinned task that writes tiles gets longer, since what another worker makes lies in the wrong place for
# later rounds. That is borne for the few that are written beside a close's additions.
PINNED_SLOWNESS = 2.8  # Times SLOW_S.
# A close's last tasks get this share of their limit, once so many others have ended for each of them.
LAST_SLOWNESS, LAST_SHARE = 2 / 3, 3
BACKGROUND_PATIENCE = 5  # Times its whole limit, if nobody waits.
LOOK_S = 0.05  # Between looks at all attempts, since one for each result would cost tasks times tasks.
MAX_ATTEMPTS_AT_ONCE = 3
MAX_FAILURES = 8
LONG_QUEUE = 6  # A task this far back is done sooner elsewhere, though its old tile must then travel.
REST_S = 1.0  # For a worker whose attempt failed, so that a dead one doesn't eat the queue.
SILENT_INPUT_S = 8.0  # A loaded machine may be called down for six, and giving up costs the whole round.
LONG_ROUND_S = 3.0


class InputLost(Unavailable):
    """No copy of a leaf or an old tile answers, so this plan can't be finished."""

    def __init__(self, ref: Ref) -> None:
        super().__init__(f"no copy of {ref.blob} answers on {', '.join(ref.holders)}")
        self.ref = ref


@dataclass(frozen=True, eq=False)
class Attempt:
    task: Task
    worker: str
    started_s: float


def _places(task: Task) -> float:
    """Return how much of a core's room it takes. A large partial holds both its inputs and its sum."""
    if task.is_slight:
        return SLIGHT_SHARE
    if not task.kept:
        return PINNED_SHARE if task.pinned else max(1, 2 * task.stretch.weight / PLACE_WEIGHT)
    added = task.stretch.weight - sum(tile_weight(tile) // READ_SHARE for tile in task.old)
    return max(KEPT_SHARE, added / PLACE_WEIGHT)


def _owned(result: Result, task: Task, worker: str) -> Result:
    """A worker owns the tiles that it writes, but none that it only adds to."""
    bases = {tile.ref for tile in task.old}
    tiles = (tile if tile.ref in bases else replace(tile, owner=worker) for tile in result.tiles)
    return replace(result, tiles=tuple(tiles))


class Schedule:
    def __init__(self, team: Sequence[Worker], guests: Sequence[Worker] = ()) -> None:
        """Guests only take tasks that are near them."""
        self._patience = 1
        self.results: dict[int, Result] = {}
        self._floors = defaultdict[int | None, RisingFloors](RisingFloors)  # By period.
        self.tasks: dict[int, Task] = {}
        self._team = [worker.id for worker in team]
        self._members, self._guests = frozenset(self._team), {worker.id for worker in guests}
        self._cores = {worker.id: worker.cores for worker in (*team, *guests)}
        self._free = {worker: float(TASKS_PER_CORE * cores) for worker, cores in self._cores.items()}
        self._queues: dict[str, deque[Task]] = {worker: deque() for worker in self._cores}
        self._down: Collection[str] = ()
        self._started_s, self._looked_s = inf, -inf
        self._blocked: list[Task] = []  # Waiting for a lost partial to be made again.
        self._running: dict[int, list[Attempt]] = defaultdict(list)
        self._took_s: dict[int, list[float]] = defaultdict(list)
        self._unfinished: Counter[int] = Counter()  # Tasks, by level.
        self._adding: set[int] = set()  # The levels in which some tasks only add to tiles.
        self._failures: Counter[int] = Counter()
        self._progressed_s: dict[str, float] = {}
        self._rests_until_s: dict[str, float] = {}
        self._silent_since_s: dict[int, float] = {}  # When each task first found a stored input silent.
        self._shares: dict[int, int] = {}  # The weight of the whole call in which a task goes to its owner.
        self._makers: dict[int, str] = {}  # The worker whose result was taken.
        self._producers: dict[str, int] = {}  # Of every new tile that was ever a result.

    @property
    def finished(self) -> bool:
        return len(self.results) == len(self.tasks)

    def weights(self, tasks: Sequence[Task]) -> Collection[int]:
        """Return how much of these finished tasks each worker did."""
        done = Counter[str]()
        for task in tasks:
            done[self._makers[task.id]] += task.stretch.weight
        return done.values()

    def add(self, tasks: Sequence[Task], absent: Collection[str] = ()) -> None:
        """Queue each task near its inputs, unless that would overload a worker or part a seat's tasks.

        The `absent` workers' tasks are shared out. From their queues, the first idle worker would take all.
        """
        present = [worker for worker in self._team if worker not in absent] or self._team
        load, seated, adopted = dict.fromkeys(self._cores, 0.0), dict[str, str](), Counter[str]()
        fair = sum(task.stretch.weight for task in tasks) / sum(map(self._cores.__getitem__, present))
        # Pinned tasks stay in key order, so that those which are stolen are neighbours too.
        for task in sorted(
            tasks, key=lambda task: (not task.pinned, 0 if task.pinned else -task.stretch.weight)
        ):
            stays = task.pinned or task.seat or task.has_inputs_near
            able = (w for w in task.near if self._may(w, task) and w not in absent)
            near = [w for w in able if stays or load[w] <= fair]
            worker = near[0] if near and stays else min(near or present, key=load.__getitem__)
            if task.kept and near and (owner := task.old[-1].owner) not in ("", worker):
                # Those that have its copies share an absent owner's tiles, since they must read them whole.
                worker, adopted[owner] = near[adopted[owner] % len(near)], adopted[owner] + 1
            worker = seated.setdefault(task.seat, worker) if task.seat else worker
            load[worker] += (task.stretch.weight + 1) / self._cores[worker]
            self.tasks[task.id] = task
            self._unfinished[task.level] += 1
            self._adding.update([task.level] if task.kept else ())
            self._queues[worker].append(task)
        for worker, queue in self._queues.items():
            kept = [task for task in queue if task.kept]
            share = sum(task.stretch.weight for task in kept) // self._cores[worker]
            self._shares |= {task.id: share for task in kept}

    def start(self, now_s: float, down: Collection[str], *, patient: bool = False) -> list[Attempt]:
        """Return the attempts to start now. A round can be `patient` while nobody awaits it."""
        self._patience = BACKGROUND_PATIENCE if patient else 1
        self._down, self._started_s = down, min(self._started_s, now_s)
        usable = [w for w in self._free if w not in down and self._rests_until_s.get(w, 0) <= now_s]
        if all(worker in down for worker in self._team):
            raise Unavailable(f"no worker of {', '.join(self._team)} answers")
        started = []
        for worker in usable:
            while self._free[worker] > 0 and (task := self._next(self._queues[worker])):
                started.append(self._begin(task, worker, now_s))
        for far in (False, True) if any(self._queues.values()) else ():
            for worker in self._thieves([w for w in usable if self._free[w] > 0], now_s, far=far):
                while self._free[worker] > 0 and (task := self._steal(worker, now_s, far=far)):
                    started.append(self._begin(task, worker, now_s))
        seconds = dict[frozenset[str], str]()  # Slight tasks that were together stay together.
        seats = defaultdict[tuple[str, frozenset[str]], list[Task]](list)
        slow = self._slow(now_s)
        behind = self._behind(now_s) if slow else set()
        for task in slow:
            busy = frozenset(attempt.worker for attempt in self._running[task.id])
            # A worker that is late itself may have stalled with it, and on a crowded team all are late.
            able = (
                usable
                if busy.issubset(down) and behind.issuperset(usable)
                else [w for w in usable if w not in behind]
            )
            if task.seat:
                seats[task.seat, busy].append(task)
            elif idle := [w for w in able if self._free[w] > 0 and w not in busy and self._may(w, task)]:
                near = [w for w in idle if w in task.near or (task.is_slight and w == seconds.get(busy))]
                seconds[busy] = max(near or idle, key=self._free.__getitem__)
                started.append(self._begin(task, seconds[busy], now_s))
        for (_, busy), tasks in seats.items():
            others = [w for w in usable if w in self._members and w not in busy]
            started += self._repeat_together(tasks, others, now_s)
        return started

    def _repeat_together(self, tasks: Sequence[Task], others: Sequence[str], now_s: float) -> list[Attempt]:
        """Begin a seat's slow tasks on one more worker, once one has room for all, or for a core's worth."""
        worker = max(others, key=self._free.__getitem__, default="")
        room = round(self._free[worker] / SLIGHT_SHARE) if worker else 0
        if room < min(len(tasks), TASKS_PER_CORE / SLIGHT_SHARE):
            return []
        return [self._begin(task, worker, now_s) for task in tasks[:room]]

    def on_result(self, attempt: Attempt, result: Result, now_s: float) -> None:
        task = attempt.task
        self._end(attempt)
        if task.id in self.results:
            return  # Another attempt has won.
        if result.lost is None:
            if task.id not in self._makers:  # The values of a task that runs again mustn't count twice.
                result = replace(
                    result, summaries=tuple(map(self._floors[task.period].trimmed, result.summaries))
                )
            if task.period is not None:
                result = _owned(result, task, attempt.worker)
            self.results[task.id], self._makers[task.id] = result, attempt.worker
            self._producers.update({tile.ref.blob: task.id for tile in result.tiles if not task.kept})
            self._unfinished[task.level] -= 1
            if result.tiles or task.period is None:  # Or else it had nothing to do.
                insort(self._took_s[task.level], now_s - attempt.started_s)
            blocked, self._blocked = self._blocked, []
            for waiting in blocked:
                self._unblock(waiting)
            return
        producer = self._producers.get(result.lost.blob)
        if producer is None:
            # One worker may be cut off from the holders, so a second must agree.
            self._rests_until_s[attempt.worker] = now_s + REST_S
            # A leaf has one copy, and in a short round is sooner counted again than waited for.
            hoped = result.silent and (len(result.lost.holders) > 1 or now_s > self._started_s + LONG_ROUND_S)
            hoped = hoped and now_s < self._silent_since_s.setdefault(task.id, now_s) + SILENT_INPUT_S
            self._retry(task, InputLost(result.lost), cost=0 if hoped else MAX_FAILURES // 2)
            return
        if producer in self.results and any(t.ref == result.lost for t in self.results[producer].tiles):
            del self.results[producer]
            self._unfinished[self.tasks[producer].level] += 1
            self._rests_until_s[self._makers[producer]] = now_s + REST_S
            self._requeue(self.tasks[producer])
        self._retry(task, Unavailable(f"the partial {result.lost.blob} keeps getting lost"))

    def on_failure(self, attempt: Attempt, error: Exception, now_s: float) -> None:
        self._end(attempt)
        self._rests_until_s[attempt.worker] = now_s + REST_S
        if attempt.task.id not in self.results:
            self._retry(attempt.task, error)

    def _retry(self, task: Task, error: Exception, cost: int = 1) -> None:
        self._failures[task.id] += cost
        if self._failures[task.id] >= MAX_FAILURES:
            raise error
        if not self._running.get(task.id):
            self._requeue(task)

    def _requeue(self, task: Task) -> None:
        min((self._queues[worker] for worker in self._team), key=len).appendleft(task)

    def _unblock(self, task: Task) -> None:
        """Its owner has its index, and was not at fault."""
        if task.kept and task.near and self._may(task.near[0], task) and task.near[0] not in self._down:
            self._queues[task.near[0]].append(task)
        else:
            self._requeue(task)

    def _may(self, worker: str, task: Task) -> bool:
        return worker in self._members or (worker in self._guests and worker in task.near)

    def _is_ready(self, task: Task) -> bool:
        return all(task_id in self.results for task_id, _ in task.computed)

    def _next(self, queue: deque[Task]) -> Task | None:
        while queue:
            if self._take(task := queue.popleft()):
                return task
        return None

    def _take(self, task: Task) -> bool:
        """Return whether a task that has left its queue should start now."""
        if task.id not in self.results and not self._is_ready(task):
            self._blocked.append(task)
            return False
        return task.id not in self.results

    def _takers(self, task: Task, owner: str, now_s: float, *, far: bool) -> Collection[str]:
        """Return who may take a task from its owner's queue: those near it, or with `far` the whole team.

        A pinned task leaves its owner only if kept waiting.
        """
        waited_s = now_s - self._progressed_s.get(owner, 0)
        if task.pinned and owner not in self._down:
            stuck = waited_s > self._limit_s(task) * (2 if far else 1)
        else:
            stuck = waited_s > 2 * SLOW_S
        stuck |= len(self._queues[owner]) > LONG_QUEUE and not task.pinned
        if far:
            return self._members if stuck or owner not in task.near or task.period is None else ()
        return task.near if stuck or not task.pinned or (owner,) != task.near[:1] else ()

    def _thieves(self, idle: Sequence[str], now_s: float, *, far: bool) -> list[str]:
        """Return those that may find a task to take, the idlest first. Hundreds would look in vain."""
        queued = ((task, owner) for owner, queue in self._queues.items() if idle for task in queue)
        takers = set[str]().union(*{self._takers(task, owner, now_s, far=far) for task, owner in queued})
        return sorted(filter(takers.__contains__, idle), key=self._free.__getitem__, reverse=True)

    def _steal(self, worker: str, now_s: float, *, far: bool) -> Task | None:
        """Take from the end of the longest queue."""
        for owner, queue in sorted(self._queues.items(), key=lambda pair: -len(pair[1])):
            for task in list(reversed(queue)):
                if worker in self._takers(task, owner, now_s, far=far):
                    queue.remove(task)
                    if self._take(task):
                        return task
        return None

    def _limit_s(self, task: Task) -> float:
        took = self._took_s.get(task.level)
        usual_s = SLOW_FACTOR * took[len(took) // 2] if took else 0
        if not took or len(took) < self._unfinished[task.level]:  # The quickest say little of the rest.
            usual_s = max(usual_s, 4 * SLOW_S)
        limit_s = max(usual_s, SLOW_S_EACH * max(task.stretch.weight, self._shares.get(task.id, 0)))
        if (task.level in self._adding or task.has_inputs_near) and self._patience == 1:
            is_last = took and len(took) >= LAST_SHARE * self._unfinished[task.level]
            return max(limit_s * (LAST_SLOWNESS if is_last else 1), SLOW_S)
        if task.pinned:
            return max(limit_s, PINNED_SLOWNESS * SLOW_S) * self._patience
        return max(limit_s, 2 * SLOW_S)

    def _is_slow(self, attempts: Sequence[Attempt], now_s: float) -> bool:
        limit_s = self._limit_s(attempts[0].task)
        absent = all(attempt.worker in self._down for attempt in attempts)
        return now_s - attempts[-1].started_s > (SLOW_S if absent else len(attempts) * limit_s)

    def _behind(self, now_s: float) -> set[str]:
        """Return the workers with an attempt that is past its limit, even one that has been overtaken."""
        running = (attempt for attempts in self._running.values() for attempt in attempts)
        return {one.worker for one in running if now_s - one.started_s > self._limit_s(one.task)}

    def _slow(self, now_s: float) -> list[Task]:
        if now_s < self._looked_s + LOOK_S:
            return []
        self._looked_s = now_s
        return [
            task
            for attempts in self._running.values()
            if 0 < len(attempts) < MAX_ATTEMPTS_AT_ONCE and (task := attempts[0].task).id not in self.results
            if self._is_slow(attempts, now_s) and self._is_ready(task)
        ]

    def _begin(self, task: Task, worker: str, now_s: float) -> Attempt:
        self._free[worker] -= _places(task)
        self._progressed_s[worker] = now_s
        self._running[task.id].append(attempt := Attempt(task, worker, now_s))
        return attempt

    def _end(self, attempt: Attempt) -> None:
        self._free[attempt.worker] += _places(attempt.task)
        self._running[attempt.task.id].remove(attempt)
        if not self._running[attempt.task.id]:
            del self._running[attempt.task.id]
