"""The coordinator's pulses: who is alive, who has been gone too long, and whether the catalog is sound.

Being found down costs a node only its share of new work. Nothing is ever deleted because of it.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Container, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from time import monotonic

from msgspec.structs import replace

from hypersum.control.speeds import CRAWLING, slower_than
from hypersum.control.state import State
from hypersum.errors import Busy, Unavailable
from hypersum.node.follower import ECHO_S
from hypersum.node.relay import RELAY_TRIES
from hypersum.node.transport import first_answer
from hypersum.plan.bands import TEAM
from hypersum.protocol.messages import Echo, Join, Pulse, PulseTeam
from hypersum.protocol.placement import Layout
from hypersum.store.pacing import paced

log = logging.getLogger(__name__)

PULSE_S = 0.5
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


class Heartbeat:
    def __init__(self, state: State) -> None:
        self.ahead: dict[str, int] = {}  # Nodes that saw commits which the catalog lacks.
        self.unaware: set[str] = set()  # Those whose disks, as of their last echo, saw none.
        self.beats = 0
        self._state = state
        self._started_s = monotonic()
        self._heard_s: dict[str, float] = {}
        self._misses: Counter[str] = Counter()
        self._begun = 0
        self._teams = Teams()
        self._hurry, self._ended = asyncio.Event(), asyncio.Condition()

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
            with suppress(TimeoutError):
                await asyncio.wait_for(self._hurry.wait(), max(0.05, started_s + PULSE_S - monotonic()))

    async def _beat(self) -> None:
        state, me = self._state, self._state.follower.me
        bulletin, layout, halted = state.bulletin(), state.layout, bool(state.halted)
        await state.commits.flush()
        state.follower.offer_bulletin(bulletin)
        down, quiet = frozenset(state.down), frozenset(state.quiet | slower_than(CRAWLING, state.reports))
        pulse = Pulse(me.address, state.witness, bulletin.id, me.address, down, halted, quiet - down)
        self._on_echo(me.id, await state.follower.on_pulse(pulse))
        # A node that has been given up on says so itself when it is back.
        nodes = {m.id for m in bulletin.members if m.state == "in" or m.id not in state.down}
        teams = self._teams.arrange(layout, nodes, monotonic())
        await asyncio.gather(*(self._pulse_team(pulse, team, direct=len(teams) == 1) for team in teams))
        if self.ahead and not state.halted:
            node, commit = max(self.ahead.items(), key=lambda pair: pair[1])
            reason = (
                f"the catalog has gone backwards: node {node} saw commit {commit}, which it lacks. "
                "Start every node that can be started, then run `hypersum cluster restore`"
            )
            state.put_halted(reason, state.lineage)
            await state.commits.flush()
            log.error(reason)
        await self._give_up()

    async def _pulse_team(self, pulse: Pulse, team: Sequence[str], *, direct: bool) -> None:
        state = self._state
        call = PulseTeam(pulse, {node: state.members[node].address for node in team})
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
                state.quiet.add(node)
                if (
                    self._misses[node] >= DOWN_MISSES
                    and self._silence_s(node) > DOWN_S
                    and node not in state.down
                ):
                    log.warning("node %s is down", node)
                    state.down.add(node)
                    state.disturbances += 1

    def _silence_s(self, node: str) -> float:
        return monotonic() - self._heard_s.get(node, self._started_s)

    def is_long_gone(self, node: str) -> bool:
        return node in self._state.down and self._silence_s(node) > self._state.settings.give_up_node_s

    def _on_echo(self, node: str, echo: Echo) -> None:
        state, report = self._state, echo.report
        before, state.reports[node] = state.reports.get(node), report
        if before is None or (before.boot, before.damaged) != (report.boot, report.damaged):
            state.disturbances += 1
        if echo.ahead and echo.ahead > state.lineage.forgotten:
            self.ahead[node] = echo.ahead
            self.unaware.discard(node)
        else:
            self.unaware.add(node)
        self._is_up(node)
        if (member := state.members[node]).state == "out":
            state.put_member(replace(member, state="in"))

    def _is_up(self, node: str) -> None:
        self._heard_s[node], self._misses[node] = monotonic(), 0
        self._state.quiet.discard(node)
        if node in self._state.down:
            log.info("node %s is up", node)
            self._state.down.remove(node)
            self._state.disturbances += 1

    async def _give_up(self) -> None:
        state = self._state
        # With most of the cluster silent, the fault is more likely here, and the rest have no room.
        if state.halted or 2 * len(state.down) > len(state.members):
            return
        layout = state.layout  # Each change would otherwise have the whole ring sorted again.
        async for node in paced(list(state.down)):
            member = state.members[node]
            if member.state == "in" and self.is_long_gone(node):
                state.put_member(replace(member, state="out", heirs=layout.heirs(member, state.down)))

    def join(self, call: Join) -> None:
        member, before = call.member, self._state.members.get(call.member.id)
        if before:
            answers = member.id in self._state.reports and member.id not in self._state.quiet
            if answers and before.address != member.address:
                raise Busy(
                    f"the node at {before.address} has the id {member.id}: stop it, or give another --id"
                )
            # A drained node goes back into service when it is started again.
            draining = before.state == "draining" and not call.restarted
            member = before if draining else replace(member, heirs=before.heirs, state="in")
        self._state.put_member(member)
        if before is None or call.restarted or before.state != "in":
            self._is_up(member.id)
