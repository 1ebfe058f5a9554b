"""The coordinator's calls to the leads, and when a deputy drives a band too.

A lead gives slow tasks second attempts itself, so only its silence calls for another. In a close that doesn't
wait for the heartbeats, once half of the bands have ended: on a crowded cluster all leads are late together.
journal/warm-rounds.md has the figures.
"""

import asyncio
from dataclasses import dataclass
from functools import partial
from weakref import WeakValueDictionary

from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.control.rounds.leads import leads
from hypersum.control.state.term import Term
from hypersum.node.transport import KEEPALIVE_S, first_answer
from hypersum.plan import records
from hypersum.plan.bands import Band
from hypersum.plan.snapshot import BandResult
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Lead

SILENT_S = KEEPALIVE_S + 0.15
LOOK_S = 0.05


@dataclass
class _Progress:
    led: int = 0
    ended: int = 0


class Leading:
    def __init__(self, term: Term) -> None:
        self._state, self._peers, self._turn = term.state, term.follower.peers, asyncio.Lock()
        self._rounds = WeakValueDictionary[str, _Progress]()

    async def lead(self, band: Band) -> BandResult:
        progress = self._rounds.setdefault(band.round_id, _Progress())
        progress.led += 1
        # One band to a turn of the loop: encoding a full day's all at once would hold up the commits
        # for so long that another coordinator would take over.
        async with self._turn:
            await asyncio.sleep(0)
        leading, was_silent = list[Member](), False

        async def run(member: Member) -> bytes:
            call = Lead(records.pack(self._without(band, leading, member)), is_short=not band.is_long)
            leading.append(member)
            try:
                return await self._peers.call(member.endpoint, call)
            finally:
                leading.remove(member)

        def is_late() -> bool:
            """It takes two looks, since after a stall of this node the leads' words are still unread."""
            nonlocal was_silent
            is_silent = all(self._peers.silence_s(member.address) > SILENT_S for member in leading)
            is_sure, was_silent = is_silent and was_silent, is_silent
            return is_sure and 2 * progress.ended >= progress.led

        attempts = (partial(run, one) for one in leads(band.team, self._state, self._peers.failing_since_s))
        if band.kind is Kind.PACKETS and not (band.is_background or band.is_long or band.alone):
            reply = await first_answer(attempts, LOOK_S, is_late)
        else:
            reply = await first_answer(attempts, patience_s=None)
        progress.ended += 1
        return records.unpack(reply, BandResult)

    def _machine(self, member: Member) -> str:
        return member.machine if len(self._state.layout.machines) > 1 else member.id

    def _without(self, band: Band, silent: list[Member], deputy: Member) -> Band:
        """A machine's nodes mostly stall together, so a deputy gives no work to a silent lead's."""
        if not (machines := set(map(self._machine, silent)) - {self._machine(deputy)}):
            return band
        members = (self._state.members.get(worker.id) for worker in band.team)
        idle = {member.id for member in members if member and self._machine(member) in machines}
        team = tuple(worker for worker in band.team if worker.id not in idle)
        return replace(band, team=team, idle=band.idle | idle) if len(team) >= len(idle) else band
