"""The coordinator of one term. Every answer it gives was true of the catalog during the call."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

from msgspec.structs import replace

from hypersum.control.admin import Admin
from hypersum.control.admission import Admission
from hypersum.control.deletion import Crossings
from hypersum.control.heartbeat import Heartbeat
from hypersum.control.janitor import Janitor
from hypersum.control.redundancy import Redundancy
from hypersum.control.rounds import Rounds
from hypersum.control.slots import Slots
from hypersum.control.state import State
from hypersum.errors import Busy, HypersumError
from hypersum.plan.day import Day
from hypersum.plan.manifest import DayInfo, Part
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api
from hypersum.protocol.messages import Join, Offer, Offered, ReserveFrom

T = TypeVar("T")

GOAL_WAIT_S = 1.0
LATE_S = 600
TAP_HEARD_S = 30  # A tap's liveness is written to the catalog at most this often.
RECEIPTS_PAGE = 2000
# These must work while the catalog is halted, or before the first heartbeat has shown that it isn't.
ALWAYS = (Join, api.GetStatus, api.Backup, api.Restore)
CALLS: tuple[type[api.Call[Any]], ...] = (
    *ALWAYS,
    *(Offer, ReserveFrom, api.SignOff, api.ListDays, api.GetDay, api.FindManifest, api.ListReceipts),
    *(api.ListTaps, api.Publish, api.Rebuild, api.SetTap, api.CreateToken, api.ListTokens, api.RevokeToken),
    *(api.Drain, api.Delete, api.Salvage),
)


class Coordinator:
    def __init__(self, state: State, admin_token: str) -> None:
        self.state, self.books = state, state.books
        self.heartbeat, self.rounds, self.slots = Heartbeat(state), Rounds(state), Slots(state)
        self._redundancy = Redundancy(state)
        self.janitor = Janitor(state, self.heartbeat, self.rounds, self._redundancy)
        self.admin = Admin(state, self.heartbeat, self.rounds, self._redundancy, admin_token)
        crossings = Crossings(state, self._redundancy.unreadable)
        self._admission = Admission(state, lambda: self.admin.recovery, crossings)
        self.heartbeat.join(Join(state.follower.me, restarted=False))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.heartbeat.run())
            await self.heartbeat.reach(1)
            group.create_task(self.rounds.run())
            group.create_task(self.janitor.run())
            group.create_task(self.admin.run())

    async def answer(self, call: api.Call[T]) -> T:
        """Handle a call on the method that bears its name."""
        if not isinstance(call, ALWAYS):
            await self.heartbeat.reach(1)
            if self.state.halted and not (isinstance(call, Offer) and call.recovering):
                raise Busy(self.state.halted)
        name = call.route().removeprefix("/v1/").replace("-", "_")
        method: Callable[[Any], Awaitable[T]] = getattr(self, name, None) or getattr(self.admin, name)
        try:
            return await method(call)
        finally:
            # Even a refusal may rest on memory that is stale or not yet committed.
            if not isinstance(call, ReserveFrom | Offer):
                await self.state.commits.flush()

    async def join(self, call: Join) -> None:
        self.heartbeat.join(call)

    async def reserve_from(self, call: ReserveFrom) -> str:
        return self.slots.reserve(call.ip, call.avoid)

    async def offer(self, call: Offer) -> Offered:
        if call.from_tap:
            self._heard(call.receipt.tap)
        verdict = await self._admission.judge(call)
        if verdict.ack:
            self.slots.release(call.node, call.upload)
        return Offered(verdict, self.state.witness)

    def _heard(self, name: str) -> None:
        tap = self.state.taps.get(name, api.Tap(name, listed=False, last_heard_s=0))
        if abs(time.time() - tap.last_heard_s) > TAP_HEARD_S:
            self.state.put_tap(replace(tap, last_heard_s=time.time()))

    async def sign_off(self, call: api.SignOff) -> None:
        await self.heartbeat.fresh()
        reports = (report for node, report in self.state.reports.items() if node not in self.state.down)
        if any(up.tap == call.tap and up.day <= call.day for report in reports for up in report.uploads):
            raise Busy(f"an upload from {call.tap} is still under way")
        self._heard(call.tap)
        day = self.books.day(call.day)
        self.books.put(replace(day, signed_off=tuple(sorted({*day.signed_off, call.tap}))))
        self.rounds.wake.set()

    async def publish(self, call: api.Publish) -> api.Goal:
        self.books.put(day := self.books.day(call.day).request(time.time()))
        self.rounds.wake.set()
        return api.Goal(day.requested, version=1)

    async def rebuild(self, call: api.Rebuild) -> api.Goal:
        day = self.books.day(call.day).request(time.time())
        if day.expired:
            raise HypersumError(
                f"{call.day} can't be rebuilt: {day.expired} of its captures are no longer kept"
            )
        version = day.last_version + 1
        if day.rebuild < version:
            self.rounds.forget(call.day)  # A round that is under way would take that number.
        self.books.put(replace(day, rebuild=version))
        self.rounds.wake.set()
        return api.Goal(day.requested, version)

    async def list_days(self, _: api.ListDays) -> list[DayInfo]:
        return [info for _, day in sorted(self.books.days.items()) if (info := day.info())]

    async def find_manifest(self, call: api.FindManifest) -> Part:
        return self.books.day(call.day).find(version=call.version, so_far=call.so_far)

    async def list_receipts(self, call: api.ListReceipts) -> list[Receipt]:
        if call.start >= self.books.day(call.day).receipts:
            return []
        page = (await self.books.ledger(call.day)).receipts[call.start : call.start + RECEIPTS_PAGE]
        return [replace(r, leaves=tuple(replace(leaf, samples=()) for leaf in r.leaves)) for r in page]

    async def list_taps(self, _: api.ListTaps) -> list[api.Tap]:
        return [tap for _, tap in sorted(self.state.taps.items())]

    async def get_day(self, call: api.GetDay) -> api.DayStatus:
        with suppress(TimeoutError):
            async with asyncio.timeout(GOAL_WAIT_S):
                while call.goal and not call.goal.is_reached(self._status(self.books.day(call.day))):
                    await self.rounds.swapped.wait()
        return self._status(self.books.day(call.day))

    def _status(self, day: Day) -> api.DayStatus:
        trouble = self.rounds.troubles.get(day.day)
        return api.DayStatus(
            day=day.day,
            receipts=day.receipts,
            packets=day.packets,
            included=day.included,
            included_packets=day.newest.packets if day.newest else 0,
            published=day.published,
            version=day.publication.version if day.publication else 0,
            requested=day.awaited,
            late=day.awaited and time.time() - day.requested_s > LATE_S,
            signed_off=day.signed_off,
            unsigned_taps=tuple(tap for tap in self.state.listed_taps if tap not in day.signed_off),
            waiting_for=trouble.reason if trouble else "",
        )

    def _days(self) -> list[Day]:
        return [day for _, day in sorted(self.books.days.items()) if day.receipts or day.signed_off]

    async def get_status(self, _: api.GetStatus) -> api.ClusterStatus:
        state, roster = self.state, self.state.present()
        return api.ClusterStatus(
            coordinator=state.follower.me.id,
            term=state.commits.head.term,
            roster=roster,
            reports={m.id: state.reports[m.id] for m in roster.members if m.id in state.reports},
            copies=state.layout.copies,
            days=tuple(map(self._status, self._days())),
            usage=tuple(map(self._redundancy.usage, self._days())),
            halted=state.halted,
        )

    async def restore(self, call: api.Restore) -> list[api.DayStatus]:
        await self.admin.recover(call)
        return list(map(self._status, self._days()))
