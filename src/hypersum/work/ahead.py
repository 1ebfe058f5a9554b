"""Start a close's second level together with its first, so that no worker waits for the lead between them.

A gatherer holds its sum in memory, under a name that the lead has chosen. So the lead knows the first level's
results beforehand, and sends the orders that follow from them. Their reads wait at the gatherers.

In a large team its twin has the same order, and makes that sum under that name once an owner asks for it.

The schedule knows nothing of this. It later starts those attempts as ever, and one whose worker already has
that very order takes over the call. If another gatherer has won, the orders differ and are sent afresh.
journal/warm-rounds.md has the figures.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.errors import Unavailable
from hypersum.plan.bands import Band, twin_of
from hypersum.plan.cuts import Mark, marks_within
from hypersum.plan.manifest import TileEntry
from hypersum.plan.schedule import SLOW_S, Attempt, Schedule
from hypersum.plan.stored import Ref
from hypersum.plan.task import HELD, Order, Result
from hypersum.plan.tree import Task, levels

Dispatch = Callable[[str, Order], Awaitable[Result]]
LEAVING_S = 0.002  # The first level's calls leave before the second is planned.


def _suits(band: Band) -> bool:
    """Whether somebody waits for it, and its partials are too large to carry but small enough to hold."""
    is_close = band.kind is Kind.PACKETS and not (band.is_background or band.is_long or band.helpers)
    fits = len(band.samples) * band.shape.sample_stride <= band.gatherers * band.shape.most_task_weight
    return is_close and fits and any(band.pages.values()) and not (band.alone or band.is_light)


def _is_made(call: asyncio.Future[Result]) -> bool:
    return call.done() and not call.exception() and not call.result().lost


class Ahead:
    def __init__(self, band: Band, dispatch: Dispatch) -> None:
        self._band, self._dispatch = band, dispatch
        self._promised: dict[Attempt, Result] = {}
        self._sent: dict[tuple[str, int], tuple[Order, asyncio.Future[Result]]] = {}  # By worker and task.
        # Where the blocks of the partials that have been made begin. None lies across an old tile's edge.
        self._marks: dict[Ref, Sequence[Mark]] = {}
        self._calls: list[asyncio.Future[Result]] = []
        self._timer: asyncio.TimerHandle | None = None

    def begin(self, first: Sequence[Attempt], down: Collection[str]) -> None:
        """Given an attempt at each task of the first level, none of which has been dispatched."""
        if _suits(self._band) and all(attempt.task.period is None for attempt in first):
            self._promised = {attempt: self._promise(attempt, self._twin(attempt, down)) for attempt in first}
            self._timer = asyncio.get_running_loop().call_later(LEAVING_S, self._send_second, down)

    def _twin(self, attempt: Attempt, down: Collection[str]) -> tuple[str, ...]:
        is_gatherer = attempt.task.has_inputs_near and attempt.worker == attempt.task.near[0]
        twin = twin_of(attempt.worker, self._band.seats) if is_gatherer else None
        return (twin,) if twin and twin not in down and twin not in self._band.idle else ()

    def _promise(self, attempt: Attempt, twin: tuple[str, ...] = ()) -> Result:
        """Its marks are its leaves' samples, which count a cell once for each leaf."""
        band, (lo, hi, _) = self._band, attempt.task.stretch
        name = f"{band.day}/{band.round_id}{HELD}{os.urandom(6).hex()}"
        leaves = (band.leaves[one.covers[0] - 1] for one in attempt.task.stored)
        marks = sorted((key, band.shape.sample_stride) for leaf in leaves for key in leaf.samples)
        tile = TileEntry(lo, hi, Ref(name, (attempt.worker, *twin), 0, 0), 0)
        return Result((tile,), marks=tuple(marks_within(marks, lo, hi)))

    def _send_second(self, down: Collection[str]) -> None:
        band, schedule = self._band, Schedule(self._band.team, self._band.guests)
        next(tree := levels(band, schedule.results))
        schedule.results.update((attempt.task.id, result) for attempt, result in self._promised.items())
        schedule.add(next(tree, []), down)
        attempts = schedule.start(0, down)
        samples = sorted(mark for result in self._promised.values() for mark in result.marks)
        # Those that have only a scanner's old row may be hundreds, and will probably gain nothing.
        gaining = {one.worker for one in attempts if not self._is_idle(one.task, [samples])}
        for attempt in (one for one in attempts if one.worker in gaining):
            order = attempt.task.order(band, schedule.results)
            self._sent[attempt.worker, attempt.task.id] = (
                order,
                self._start(self._dispatch(attempt.worker, order)),
            )

    def _start(self, work: Awaitable[Result]) -> asyncio.Future[Result]:
        self._calls.append(call := asyncio.ensure_future(work))
        call.add_done_callback(lambda done: done.cancelled() or done.exception())  # Nobody may await it.
        return call

    async def _either(self, order: Order, worker: str, twin: str = "") -> Result:
        """Give both the order. If neither makes the partial, the outcome is the gatherer's."""

        async def spare() -> Result:
            await asyncio.sleep(2 * LEAVING_S)  # After the owners' orders.
            return await self._dispatch(twin, order)

        if not twin:
            return await self._dispatch(worker, order)
        own, other = self._start(self._dispatch(worker, order)), self._start(spare())
        await asyncio.wait([own, other], return_when=asyncio.FIRST_COMPLETED)
        if own.done() and not _is_made(own):
            await asyncio.wait([other], timeout=SLOW_S)
        return await (other if _is_made(other) else own)

    async def dispatch(self, attempt: Attempt, order: Order) -> Result:
        if self._promised and attempt.task.level == 1:
            promise = self._promised.get(attempt) or self._promise(attempt)
            held = replace(order, cuts=self._band.cuts_within(order.lo, order.hi), held=promise.tiles[0].ref)
            if (result := await self._either(held, *promise.tiles[0].ref.holders)).lost:
                return result
            self._marks[promise.tiles[0].ref] = result.marks
            first = (own for one, own in self._promised.items() if one.task is attempt.task)
            if any(own.tiles[0].ref not in self._marks for own in first):
                self._call_back()
            return promise
        if self._timer:
            self._timer.cancel()
            self._promised = {}  # A partial that is lost from here on is made again on a disk.
        sent, call = self._sent.pop((attempt.worker, attempt.task.id), (None, None))
        if call and sent == order:
            had_ended = call.done()
            with suppress(*[Unavailable] * had_ended):
                # If a gatherer has answered that it lacks its partial, it may have been asked too soon.
                if not (result := await call).lost or (result.silent and not had_ended):
                    return result
        marks = [self._marks[one.ref] for one in order.inputs if one.ref in self._marks]
        if marks and len(marks) == len(order.inputs) and self._is_idle(attempt.task, marks):
            return Result()
        return await self._dispatch(attempt.worker, order)

    def _call_back(self) -> None:
        """A second attempt has won. If the first ended too, the orders that wait for it would run in vain."""
        sent, self._sent = self._sent, {}
        for _, call in sent.values():
            call.cancel()

    def _is_idle(self, task: Task, marks: Sequence[Sequence[Mark]]) -> bool:
        """Whether it has none of these marks, and merges nothing. The page then keeps its tiles' outlines."""
        known = None if task.period is None else self._band.known.get(task.period)
        is_kept = bool(task.kept) and task.kept == tuple(len(tile.refs) for tile in task.old)
        is_marked = any(marks_within(own, task.stretch.lo, task.stretch.hi) for own in marks)
        return bool(known and known.outlines) and is_kept and not is_marked

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        for one in self._calls:
            one.cancel()
