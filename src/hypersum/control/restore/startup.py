"""What a term waits for before it answers anybody. The rules are in `control/state/catalog_proof.py`."""

import asyncio

from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore.old_keys import OLD
from hypersum.control.state import events
from hypersum.control.state.catalog_proof import UNFOUNDED, unheard_witnesses, waiting_text
from hypersum.control.state.incomplete_days import Doubts
from hypersum.control.state.tables import MEMBERS, under
from hypersum.control.state.term import Term
from hypersum.errors import Busy
from hypersum.protocol.api import Member
from hypersum.protocol.messages import FoundCatalog
from hypersum.store.waiting import wait_at_most

POLL_S = 0.02
PATIENCE_S = 1.0
FOUNDING_S = 3.0


class Opening:
    def __init__(self, term: Term, heartbeats: Heartbeats, doubts: Doubts) -> None:
        self._term, self._state, self._heartbeats, self._doubts = term, term.state, heartbeats, doubts
        self._open, self._given_up = asyncio.Event(), 0
        self._old_members: dict[str, Member] | None = None  # Those of a catalog that is yet to be migrated.

    def _members(self) -> list[Member]:
        return list({**(self._old_members or {}), **self._state.members}.values())

    def _unheard(self) -> list[str]:
        return unheard_witnesses(self._members(), self._state.reports)

    @property
    def obstacle(self) -> str:
        """Why it hasn't opened, if an operator must do something about that."""
        state = self._state
        if not state.unproven or not state.is_trusted:
            return ""
        if not state.founded:
            return UNFOUNDED
        unheard = [] if self._old_members is None else self._unheard()
        return waiting_text(unheard) if len(unheard) > self._given_up else ""

    async def run(self) -> None:
        """Return once the catalog is proven, or known to be an old one."""
        state = self._state
        await self._heartbeats.reach(1)
        await self._heartbeats.tell_of_misses()
        if state.unproven:
            stored = await self._term.commits.catalog.read(OLD + MEMBERS)
            self._old_members = {member.id: member for member in under(stored, OLD + MEMBERS, Member)}
            while True:
                while self.obstacle:
                    await asyncio.sleep(POLL_S)
                await self._heartbeats.fresh()
                if not self.obstacle:  # A node that has joined meanwhile hasn't been given up.
                    break
            if state.is_trusted and self._unheard():
                self._doubts.add(self._members())
            self._term.handle(events.Proven())
            await self._heartbeats.fresh()  # The nodes serve nothing until they have heard of that.
        self._open.set()

    async def lift_doubts(self) -> None:
        while self._doubts.may_be_lifted:
            await self._heartbeats.reach(self._heartbeats.beats + 1)
            self._doubts.lift()

    async def wait(self) -> None:
        while not self._open.is_set():
            await wait_at_most(self._open, PATIENCE_S)
            if obstacle := self.obstacle:
                raise Busy(obstacle)

    def give_up(self, nodes: int) -> None:
        self._given_up = max(self._given_up, nodes)

    async def found(self, _: FoundCatalog) -> None:
        self._term.handle(events.Founded())
        await wait_at_most(self._open, FOUNDING_S)
