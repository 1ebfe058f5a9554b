"""Sends the coordinator's heartbeats through each team's relay, and takes nodes in.

What follows from an echo or a miss is decided in `state.py`.
"""

import asyncio
import logging
import os
from collections.abc import Container, Sequence
from functools import partial
from itertools import chain
from time import monotonic

from hypersum.control import events
from hypersum.control.liveness import DOWN_S
from hypersum.control.speeds import STALLING, slower_than
from hypersum.control.term import Term
from hypersum.errors import Unavailable
from hypersum.node.follower import ECHO_S
from hypersum.node.relay import RELAY_TRIES
from hypersum.node.transport import first_answer
from hypersum.plan.bands import TEAM
from hypersum.protocol.messages import Heartbeat, HeartbeatTeam, Join, Refusal
from hypersum.protocol.placement import Layout
from hypersum.store.journal import Journal
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

HEARTBEAT_S = 0.5
ECHOES_A_SECOND = 8000  # A sixth of a core. A cluster that would send more has its heartbeats less often.
TEAM_PATIENCE_S = 4.0
SETTLE_S = 5.0
# In a backlog the coordinator takes only so many batches of each kind of call, and makes so many commits.
BATCHES_A_SECOND, COMMITS_A_SECOND = 60, 5
MAX_PAUSE_S = 0.5  # A sender soon asks another node too.
BACKLOG_STRETCH = 3  # Of the waits for busy nodes. To try others instead would only make all busier.
LONGER_THAN_A_CLOSE_S = 10.0  # Nodes that have been saturated for so long are in a backlog, however few.


class Teams:
    """The layout's teams, once the roster has settled. Until then newcomers form teams at the end.

    Each join shifts the layout's teams. Following it would cost the coordinator a new connection to nearly
    every relay at every beat, just when thousands of nodes are connecting to it.
    """

    def __init__(self) -> None:
        self._teams: list[list[str]] = []
        self._layout: Layout | None = None
        self._arranged: Layout | None = None
        self._changed_s = 0.0

    def arrange(self, layout: Layout, nodes: Container[str], now_s: float) -> list[list[str]]:
        if layout is not self._layout:
            self._layout, self._changed_s = layout, now_s
        if len(self._teams) <= 1 or now_s - self._changed_s > SETTLE_S:
            if self._arranged is not layout:
                self._teams, self._arranged = layout.teams(layout.members), layout
        else:
            placed = set(chain(*self._teams))
            for node in (node for node in layout.members if node not in placed):
                if len(self._teams[-1]) >= TEAM:
                    self._teams.append([])
                self._teams[-1].append(node)
        return [some for team in self._teams if (some := [node for node in team if node in nodes])]


class Heartbeats:
    def __init__(self, term: Term, journal: Journal) -> None:
        self.beats = 0
        self._term, self._state, self._journal = term, term.state, journal
        self._begun = 0
        self._teams = Teams()
        self._hurry, self._ended = asyncio.Event(), asyncio.Condition()
        term.handle(events.Joined(Join(term.follower.me, restarted=False)))

    async def fresh(self) -> None:
        """Return after a beat that began after this call: live nodes have then heard and reported."""
        wanted = self._begun + 1
        self._hurry.set()
        await self.reach(wanted)

    async def reach(self, beats: int) -> None:
        if self.beats < beats:
            async with self._ended:
                await self._ended.wait_for(lambda: self.beats >= beats)

    async def run(self) -> None:
        while True:
            self._hurry.clear()
            self._begun += 1
            started_s = monotonic()
            await self._beat()
            async with self._ended:
                self.beats += 1
                self._ended.notify_all()
            every_s = max(HEARTBEAT_S, len(self._state.members) / ECHOES_A_SECOND)
            await wait_at_most(self._hurry, max(0.05, started_s + every_s - monotonic()))

    async def _beat(self) -> None:
        state, me = self._state, self._term.follower.me
        self._term.handle(events.BeatDue(os.urandom(16)))
        view, layout, halted = state.view(), state.layout, state.halted
        trusted = state.is_trusted and not state.unproven
        backlog = self._term.leases.backlog
        self._term.leases.save()
        reports = (state.reports.get(member.id) for member in layout.ring)
        self._term.saturation.note([report.waiting for report in reports if report], monotonic())
        self._term.commits.pause_s = backlog / COMMITS_A_SECOND
        await self._term.commits.flush()
        self._term.follower.offer_view(view)
        quiet = (state.quiet | slower_than(STALLING, state.reports)) - state.down
        liveness = view.pack(state.down, quiet, state.full)
        beat = Heartbeat(
            me.address,
            self._term.witness,
            view.number,
            me.address,
            liveness,
            bool(halted),
            state.closing,
            self._journal.written,
            state.bands,
            backlog * min(MAX_PAUSE_S, len(layout.members) / TEAM / BATCHES_A_SECOND),
            backlog or state.rebuilding_much,
            state.rebuilding,
            trusted=trusted,
        )
        self._term.handle(events.Echoed(me.id, await self._term.follower.on_heartbeat(beat)))
        # A node that has been given up on says so itself when it is back.
        nodes = {m.id for m in view.members if m.state == "in" or m.id not in state.down}
        teams = self._teams.arrange(layout, nodes, monotonic())
        await asyncio.gather(*(self._beat_team(beat, team, direct=len(teams) == 1) for team in teams))
        self._term.handle(events.BeatEnded(self._term.follower.control_count))
        if state.halted != halted and not state.is_trusted:
            await self._term.commits.flush()  # A deposed coordinator sees nodes ahead too, and ends here.
            log.error(state.halted)

    async def _beat_team(self, beat: Heartbeat, team: Sequence[str], *, direct: bool) -> None:
        state = self._state
        stretch = BACKLOG_STRETCH if beat.pause_s else 1
        call = HeartbeatTeam(beat, {node: state.members[node].endpoint for node in team})
        # Control nodes come last: in a large cluster they are kept free for this side of the work.
        relays = sorted(team, key=lambda node: (state.misses.get(node, 0), state.members[node].control))[
            :RELAY_TRIES
        ]
        addresses = [self._term.follower.me.address] if direct else [call.team[node] for node in relays]
        try:
            async with asyncio.timeout(TEAM_PATIENCE_S * stretch):
                attempts = (partial(self._term.follower.peers.call, address, call) for address in addresses)
                echoes, missed = await first_answer(attempts, (ECHO_S + 0.3) * stretch), team
        except (Unavailable, TimeoutError):
            echoes, missed = {}, relays
        for node, echo in echoes.items():
            self._term.handle(events.Echoed(node, echo) if echo else events.Late(node))
        if self._term.saturation.has_lasted(LONGER_THAN_A_CLOSE_S, monotonic()):
            stretch = BACKLOG_STRETCH
        for node in missed:
            if node not in echoes:
                self._term.handle(events.Missed(node, DOWN_S * stretch))

    async def join(self, call: Join) -> Refusal | None:
        """Admit a node, unless a running one has its id. One whose address or disk it has is retired."""
        state, member = self._state, call.member
        before = state.members.get(member.id)
        if before and before.address != member.address and await self._answers(member.id):
            reason = f"the node at {before.address} has the id {member.id}: stop it, or give another --id"
            return Refusal(reason, rival=before)
        others = state.forerunners(member) if not before or before.endpoint != member.endpoint else ()
        self._term.handle(events.Joined(call, [old.id for old in others if not await self._answers(old.id)]))
        return None

    async def _answers(self, node: str) -> bool:
        """Give it as long as any node gets before it is found down."""
        asked_s = monotonic()
        while node not in self._state.down and self._state.heard_s.get(node, 0) <= asked_s + ECHO_S:
            await self.fresh()
        return node not in self._state.down
