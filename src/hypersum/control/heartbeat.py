"""The coordinator's heartbeats: who is alive, who has been gone too long, and whether the catalog is sound.

Being found down costs a node only its share of new work. Nothing is ever deleted because of it.
"""

import asyncio
import logging
import os
from collections import Counter
from collections.abc import Container, Sequence
from functools import partial
from itertools import chain
from time import monotonic

from msgspec.structs import replace

from hypersum.control.balance import grown
from hypersum.control.speeds import STALLING, slower_than
from hypersum.control.state import MIGRATING, State
from hypersum.errors import Unavailable
from hypersum.node.follower import ECHO_S
from hypersum.node.relay import RELAY_TRIES
from hypersum.node.transport import first_answer
from hypersum.plan.bands import TEAM
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Echo, Heartbeat, HeartbeatTeam, Join, Refusal
from hypersum.protocol.placement import Layout
from hypersum.store.journal import Journal
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

HEARTBEAT_S = 0.5
DOWN_MISSES, DOWN_S = 2, 2.5  # Both must be passed, so that one slow relay condemns nobody.
TEAM_PATIENCE_S = 4.0
SETTLE_S = 5.0


class Teams:
    """The layout's teams, once the roster has settled. Until then newcomers form teams at the end.

    Each join shifts the layout's teams. Following it would cost the coordinator a new connection to nearly
    every relay at every beat, just when thousands of nodes are connecting to it.
    """

    def __init__(self) -> None:
        self._teams: list[list[str]] = []
        self._layout: Layout | None = None
        self._changed_s = 0.0

    def arrange(self, layout: Layout, nodes: Container[str], now_s: float) -> list[list[str]]:
        if layout is not self._layout:
            self._layout, self._changed_s = layout, now_s
        if len(self._teams) <= 1 or now_s - self._changed_s > SETTLE_S:
            self._teams = layout.teams(layout.members)
        else:
            placed = set(chain(*self._teams))
            for node in (node for node in layout.members if node not in placed):
                if len(self._teams[-1]) >= TEAM:
                    self._teams.append([])
                self._teams[-1].append(node)
        return [some for team in self._teams if (some := [node for node in team if node in nodes])]


class Heartbeats:
    def __init__(self, state: State, journal: Journal) -> None:
        self.ahead: dict[str, Echo] = {}  # Of the nodes that saw commits which the catalog lacks.
        self.unaware: set[str] = set()  # Those whose disks, as of their last echo, saw none.
        self.beats = 0
        self._state, self._journal = state, journal
        self._started_s = monotonic()
        self._heard_s: dict[str, float] = {}
        self._misses: Counter[str] = Counter()
        self._begun = 0
        self._teams = Teams()
        self._grown: Layout | None = None
        self._hurry, self._ended = asyncio.Event(), asyncio.Condition()
        self._admit(Join(state.follower.me, restarted=False))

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
            await wait_at_most(self._hurry, max(0.05, started_s + HEARTBEAT_S - monotonic()))

    async def _beat(self) -> None:
        state, me = self._state, self._state.follower.me
        if state.layout is not self._grown and state.halted in ("", MIGRATING):
            # Here, so that a node which has had a heartbeat has somewhere to write.
            for group in grown(state.layout, lambda: os.urandom(5).hex()):
                state.put_group(group)
            self._grown = state.layout
        view, layout, halted = state.view(), state.layout, bool(state.halted)
        await state.commits.flush()
        state.follower.offer_view(view)
        quiet = (state.quiet | slower_than(STALLING, state.reports)) - state.down
        liveness = view.pack(state.down, quiet, state.full)
        beat = Heartbeat(
            me.address,
            state.witness,
            view.number,
            me.address,
            liveness,
            halted,
            state.closing,
            self._journal.written,
            state.bands,
        )
        self._on_echo(me.id, await state.follower.on_heartbeat(beat))
        # A node that has been given up on says so itself when it is back.
        nodes = {m.id for m in view.members if m.state == "in" or m.id not in state.down}
        teams = self._teams.arrange(layout, nodes, monotonic())
        await asyncio.gather(*(self._beat_team(beat, team, direct=len(teams) == 1) for team in teams))
        if self.ahead and state.halted in ("", MIGRATING):
            commit, node = max((echo.ahead, node) for node, echo in self.ahead.items())
            reason = (
                f"the catalog has gone backwards: node {node} saw commit {commit}, which it lacks. "
                "Start every node that can be started, then run `hypersum cluster restore`"
            )
            state.put_halted(reason, state.lineage)
            await state.commits.flush()
            log.error(reason)
        state.weigh_reports()
        self._give_up()

    async def _beat_team(self, beat: Heartbeat, team: Sequence[str], *, direct: bool) -> None:
        state = self._state
        call = HeartbeatTeam(beat, {node: state.members[node].endpoint for node in team})
        # Control nodes come last: in a large cluster they are kept free for this side of the work.
        relays = sorted(team, key=lambda node: (self._misses[node], state.members[node].control))[
            :RELAY_TRIES
        ]
        addresses = [state.follower.me.address] if direct else [call.team[node] for node in relays]
        try:
            async with asyncio.timeout(TEAM_PATIENCE_S):
                attempts = (partial(state.follower.peers.call, address, call) for address in addresses)
                echoes, missed = await first_answer(attempts, ECHO_S + 0.3), team
        except (Unavailable, TimeoutError):
            echoes, missed = {}, relays
        for node, echo in echoes.items():
            self._on_echo(node, echo)
        for node in missed:
            if node not in echoes:
                self._misses[node] += 1
                state.note_quiet(node)
                overdue = self._misses[node] >= DOWN_MISSES and self.silence_s(node) > DOWN_S
                if overdue and node not in state.down:
                    log.warning("node %s is down", node)
                    state.note_down(node)

    def silence_s(self, node: str) -> float:
        return monotonic() - self._heard_s.get(node, self._started_s)

    def is_long_gone(self, node: str) -> bool:
        return node in self._state.down and self.silence_s(node) > self._state.settings.give_up_node_s

    def _on_echo(self, node: str, echo: Echo) -> None:
        state = self._state
        if echo.report.disk != (member := state.members[node]).disk:
            return  # Another disk has taken its id since this heartbeat left.
        if echo.ahead > state.lineage.forgotten:
            self.ahead[node] = echo
            self.unaware.discard(node)
        else:
            self.unaware.add(node)
        self._heard_s[node], self._misses[node] = monotonic(), 0
        state.note_report(node, echo.report)
        if member.state == "out":
            state.put_member(replace(member, state="in"))

    @property
    def mostly_silent(self) -> bool:
        """Then the fault is more likely here, and the rest have no room. Retired nodes don't count."""
        serving = [node for node, member in self._state.members.items() if member.state == "in"]
        return 2 * len(self._state.down.intersection(serving)) > len(serving)

    def _give_up(self) -> None:
        state = self._state
        gone = [node for node in state.down if state.members[node].state == "in" and self.is_long_gone(node)]
        if gone and not state.halted and not self.mostly_silent:
            for node in sorted(gone):
                state.put_member(replace(state.members[node], state="out"))

    async def join(self, call: Join) -> Refusal | None:
        """Admit a node, unless a running one has its id. One whose address or disk it has is retired."""
        state, member = self._state, call.member
        before = state.members.get(member.id)
        if before and before.address != member.address and await self._answers(member.id):
            reason = f"the node at {before.address} has the id {member.id}: stop it, or give another --id"
            return Refusal(reason, rival=before)
        if not before or before.endpoint != member.endpoint:
            for other in state.forerunners(member):
                if not await self._answers(other.id):
                    self._replace(state.members[other.id], member)
        self._admit(call)
        return None

    async def _answers(self, node: str) -> bool:
        """Give it as long as any node gets before it is found down."""
        asked_s = monotonic()
        while node not in self._state.down and self._heard_s.get(node, 0) <= asked_s + ECHO_S:
            await self.fresh()
        return node not in self._state.down

    def _replace(self, old: Member, new: Member) -> None:
        """The new node takes the old one's slots. If it has the old disk, then nothing has to move."""
        state = self._state
        log.info("node %s replaces node %s", new.id, old.id)
        self._admit(Join(new, restarted=True))
        for group in [state.groups[name] for name in state.layout.groups_of(old.id)]:
            if new.id not in group.nodes:
                state.put_group(
                    replace(group, nodes=tuple(new.id if n == old.id else n for n in group.nodes))
                )
        state.put_member(replace(old, state="draining", drained=True))

    def _admit(self, call: Join) -> None:
        member, before = call.member, self._state.members.get(call.member.id)
        # A drained node goes back into service when it is started again.
        if not before or before.state != "draining" or call.restarted:
            self._state.put_member(member)
        if before is None or call.restarted or before.state != "in" or before.disk != member.disk:
            self._heard_s[member.id], self._misses[member.id] = monotonic(), 0
            self._state.note_up(member.id)
