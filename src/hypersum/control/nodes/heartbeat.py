"""Sends the coordinator's heartbeats through each team's relay, and takes nodes in.

What follows from an echo or a miss is decided in `control/state/machine.py`.
"""

import asyncio
import logging
import os
import random
from collections.abc import Container, Sequence
from functools import partial
from itertools import chain
from math import ceil, inf
from time import monotonic

from hypersum.control.state import events
from hypersum.control.state.liveness import DOWN_MISSES, DOWN_S
from hypersum.control.state.machine import MIGRATING
from hypersum.control.state.pace import COMMITS_A_GAP
from hypersum.control.state.term import Term
from hypersum.errors import Unavailable
from hypersum.node.follower import SURE_S, running_s
from hypersum.node.joining import FORGET_S
from hypersum.node.label import remedies
from hypersum.node.relay import RELAY_TRIES, answering_first, is_mostly_silent
from hypersum.node.seat import may_have_been, sharing_text, unmounted_text
from hypersum.node.team_heartbeats import ECHO_S
from hypersum.node.tenure import hidden_by, holder_of, may_hide, since_s
from hypersum.node.transport import first_answer
from hypersum.plan.bands import TEAM
from hypersum.protocol.api import Member
from hypersum.protocol.api.nodes import Title
from hypersum.protocol.messages import Heartbeat, HeartbeatTeam, Join, Refusal, TeamEchoes
from hypersum.protocol.placement import Layout
from hypersum.protocol.view import Grant
from hypersum.store.journal import Journal
from hypersum.store.pacing import Turns
from hypersum.store.waiting import wait_at_most, wait_awake
from hypersum.work.site import shielded

log = logging.getLogger(__name__)

HEARTBEAT_S = 0.5
# A cluster that would send more echoes has its heartbeats less often, down to one a second. Only one that
# would still send MOST_ECHOES_A_SECOND, which take a sixth of a core, has even fewer.
ECHOES_A_SECOND, SLOW_HEARTBEAT_S, MOST_ECHOES_A_SECOND = 1000, 1.0, 8000
REPORTS_A_BEAT = 200  # Of those that haven't changed, so many are passed on in turn, for their meters.
RELAY_S = ECHO_S + 0.3
TEAM_PATIENCE_S = 4.0
SETTLE_S = 5.0
JOINS_A_TURN = 4  # Thousands may come at once, and a coordinator that stands still is deposed.
KNOCK_S = 10.0  # For so long after its join, a node that has been given up on gets heartbeats.
SECOND_RELAY_EVERY = 10  # Beats, for a team that has long been mostly silent.
# In a backlog the coordinator takes only so many batches of each kind of call, and makes so many commits.
BATCHES_A_SECOND, COMMITS_A_SECOND = 60, 5
COLLECTORS = 8  # With more relays than this, their batches are joined while there are many calls.
BACKLOG_STRETCH = 3  # Of the waits for busy nodes. To try others instead would only make all busier.
LONGER_THAN_A_CLOSE_S = 10.0  # Nodes that have been saturated for so long are in a backlog, however few.


def interval_s(nodes: int) -> float:
    """Return the time from one heartbeat to the next, in a cluster of so many."""
    return max(HEARTBEAT_S, min(SLOW_HEARTBEAT_S, nodes / ECHOES_A_SECOND), nodes / MOST_ECHOES_A_SECOND)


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
        self._begun = self._left = 0
        self._teams = Teams()
        self._sent_s: dict[str, float] = {}  # Each node's last echo, by its own clock.
        self._echoed: dict[str, tuple[int, float]] = {}  # The last beat that each answered, and when.
        self._digests: dict[str, int] = {}  # Of the echoes that the state has taken in.
        self._digested: Layout | None = None
        self._began_s = monotonic()
        self._grants: tuple[Grant, ...] = ()
        self._regranted = 0, 0.0  # The first beat that had those, and its time.
        self._knocked_s: dict[str, float] = {}
        self._empty_s: dict[str, float] = {}  # By node, when another folder last asked for its place.
        self._poor_relays: set[str] = set()  # Each found most of its team silent, when it last relayed.
        self._failed_relays: set[str] = set()  # The last call to each ended without an answer.
        self._overdue: set[asyncio.Task[TeamEchoes]] = set()  # Calls to relays that a beat went on without.
        self._hurry, self._ended = asyncio.Event(), asyncio.Condition()
        self._joining = Turns(JOINS_A_TURN)
        term.handle(events.Joined(Join(term.follower.me, restarted=False)))

    async def fresh(self) -> None:
        """Return after a beat that began after this call: live nodes have then heard and reported."""
        wanted = self._begun + 1
        self.hurry()
        await self.reach(wanted)

    def hurry(self) -> None:
        """Begin the next beat as soon as possible."""
        self._hurry.set()

    async def tell_of_misses(self) -> None:
        """Return once the nodes that have been missed are named in a beat that has left.

        Until then even the coordinator's own node would call them, and wait for their silence to end.
        """
        wanted = self._begun + 1
        async with self._ended:
            await self._ended.wait_for(lambda: self._left >= wanted or not self._has_untold_misses())

    def _has_untold_misses(self) -> bool:
        follower = self._term.follower
        return not self._state.quiet <= {follower.me.id, *follower.asked_last}

    async def tell_all(self) -> None:
        """Return once every node has the present tokens, or can't be sure that it has."""
        await self.fresh()
        state, (beat, since_s) = self._state, self._regranted

        def may_be_behind(node: str) -> bool:
            answered, at_s = self._echoed.get(node, (0, self._began_s))
            return answered < beat and monotonic() - at_s <= SURE_S

        while monotonic() - since_s <= SURE_S and any(map(may_be_behind, state.members)):
            await self.reach(self.beats + 1)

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
            every_s = 0 if self._has_untold_misses() else interval_s(len(self._state.members))
            await wait_at_most(self._hurry, max(0.05, started_s + every_s - monotonic()))

    async def _beat(self) -> None:
        state, me = self._state, self._term.follower.me
        self._term.handle(events.BeatDue(os.urandom(16)))
        self._sent_s[me.id] = running_s()
        view, layout, halted = state.view(), state.layout, state.halted
        if view.grants is not self._grants and view.grants != self._grants:
            self._regranted = self._begun, monotonic()
        self._grants = view.grants
        trusted = state.is_trusted and not state.unproven
        backlog = self._term.leases.backlog
        self._term.leases.save()
        reports = (state.reports.get(member.id) for member in layout.ring)
        self._term.saturation.note([report.waiting for report in reports if report], monotonic())
        gap_s = self._term.pace.gap_s(monotonic())
        self._term.commits.pause_s = max(backlog / COMMITS_A_SECOND, gap_s / COMMITS_A_GAP)
        await self._term.commits.flush()
        self._term.follower.offer_view(view)
        liveness = view.pack(state.down, state.quiet - state.down, state.full, state.slow)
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
            pause_s=backlog * min(COLLECTORS, len(layout.members) / TEAM) / BATCHES_A_SECOND,
            gap_s=gap_s,
            collectors=self._collectors(layout) if backlog or gap_s else (),
            strained=backlog or state.adding_much,
            rebuilding=state.rebuilding,
            trusted=trusted,
            # A term looks for the signs of a close only once it has opened, which takes up to two beats.
            stands_back=state.stands_back or (self.beats < 2 and self._term.follower.stands_back),
            table_waits=self._term.table_waits(),
            clock_s=self._term.now_s(),
            repair_share=self._term.repair_share,
            owed_share=self._term.owed_share,
            hold=self._term.hold(),
            owes_audit=self._term.owes_audit,
            follows_s=self._sent_s[me.id],
        )
        beat = self._term.follower.signing.heartbeat(beat, view)
        self._on_echoes(TeamEchoes({me.id: (await self._term.follower.on_heartbeat(beat), 0)}))
        async with self._ended:
            self._left = self._begun
            self._ended.notify_all()
        # A node that has been given up on says so itself when it is back. But each term tries it first.
        self._knocked_s = {n: at_s for n, at_s in self._knocked_s.items() if monotonic() - at_s < KNOCK_S}
        tried = {node for node in state.down if state.misses.get(node, 0) >= DOWN_MISSES}
        nodes = {m.id for m in view.members if m.state == "in" or m.id not in tried} | {*self._knocked_s}
        teams = self._teams.arrange(layout, nodes, monotonic())
        if state.layout is not self._digested:  # The same echo may mean more, as from a node given up on.
            self._digests, self._digested = {}, state.layout
        turns, beat_team = ceil(len(nodes) / REPORTS_A_BEAT), partial(self._beat_team, direct=len(teams) == 1)
        await asyncio.gather(
            *(beat_team(beat, team, whole=turn % turns == 0) for turn, team in enumerate(teams, self._begun))
        )
        self._term.handle(events.BeatEnded(self._term.follower.control_count, self._is_busy(beat)))
        if state.halted != halted and not state.is_trusted:
            await self._term.commits.flush()  # A deposed coordinator sees nodes ahead too, and ends here.
            log.error(state.halted)

    def _collectors(self, layout: Layout) -> tuple[str, ...]:
        """Return a sound node from each of so many stretches of the ring, unless there are few relays."""
        if (step := len(ring := layout.ring) // COLLECTORS) <= TEAM:
            return ()
        stretches = (ring[at * step : (at + 1) * step] for at in range(COLLECTORS))
        last = (
            next((m for m in some[::-1] if not self._state.is_asked_last(m.id)), None) for some in stretches
        )
        return tuple(member.endpoint for member in last if member)

    def _is_busy(self, beat: Heartbeat) -> bool:
        return beat.strained or self._term.saturation.has_lasted(LONGER_THAN_A_CLOSE_S, monotonic())

    def _on_echoes(self, echoes: TeamEchoes) -> None:
        now_s = monotonic()
        for node, (echo, digest) in echoes.changed.items():
            self._sent_s[node], self._echoed[node] = echo.sent_s, (self._begun, now_s)
            # A stuck node, or another disk's, mustn't count as heard when it says the same again.
            is_sound = not echo.report.is_stuck and echo.report.disk == self._state.members[node].disk
            self._digests[node] = digest if is_sound else 0
            self._term.handle(events.Echoed(node, self._term.follower.signing.believed(echo)))
        self._sent_s |= echoes.same | echoes.late
        self._echoed |= dict.fromkeys(echoes.same, (self._begun, now_s))
        self._term.handle(events.EchoedAgain([node for node in echoes.same if self._digests.get(node)]))
        for node in echoes.late:
            self._echoed[node] = self._echoed.get(node, (0,))[0], now_s
            self._term.handle(events.Late(node))

    def _credible(self, call: HeartbeatTeam, echoes: TeamEchoes) -> TeamEchoes:
        """Leave out what the relay may have made up. Where all have the authority's key, nothing tells."""
        follower, members, beat = self._term.follower, self._state.members, call.heartbeat
        if not (follower.me.enrolled_s and beat.signature):
            return echoes
        changed = {
            node: pair
            for node, pair in echoes.changed.items()
            if node in call.team and follower.signing.has_sealed(members[node], pair[0], beat)
        }
        known = dict(zip(call.team, call.digests, strict=False))
        for node in call.team.keys() - known.keys() - changed.keys():
            self._digests.pop(node, None)  # Or a relay could call an old report unchanged for ever.
        same = {node: sent_s for node, sent_s in echoes.same.items() if known.get(node)}
        return TeamEchoes(changed, same, {n: sent_s for n, sent_s in echoes.late.items() if n in call.team})

    def _on_relayed(self, relay: str, asking: asyncio.Task[TeamEchoes]) -> None:
        has_failed = asking.cancelled() or asking.exception()
        (self._failed_relays.add if has_failed else self._failed_relays.discard)(relay)

    def _on_overdue(self, asking: asyncio.Task[TeamEchoes]) -> None:
        self._overdue.remove(asking)
        if not asking.cancelled() and not asking.exception():
            for node in sorted(asking.result().nodes() & self._state.quiet):
                self._term.handle(events.Late(node))

    async def _beat_team(self, beat: Heartbeat, team: Sequence[str], *, direct: bool, whole: bool) -> None:
        """With `whole`, the reports that haven't changed are passed on too."""
        state, follower = self._state, self._term.follower
        stretch = BACKLOG_STRETCH if beat.strained else 1
        endpoints = {node: state.members[node].endpoint for node in team}
        digests = () if whole else tuple([self._digests.get(node, 0) for node in team])
        call = HeartbeatTeam(beat, endpoints, tuple([self._sent_s.get(node, 0) for node in team]), digests)

        def rank(node: str) -> tuple[int, bool, bool]:
            # Control nodes come last: in a large cluster they are kept free for this side of the work.
            is_poor = node in self._poor_relays or node in state.slow
            return state.misses.get(node, 0), is_poor, state.members[node].control

        async def through(relay: str) -> TeamEchoes:
            address = follower.me.address if direct else endpoints[relay]
            asking = asyncio.create_task(follower.peers.call(address, call))
            asking.add_done_callback(partial(self._on_relayed, relay))
            try:
                told = await shielded(asking)
            except asyncio.CancelledError:  # It may only be busy, so its answer is still worth having.
                self._overdue.add(asking)
                asking.add_done_callback(self._on_overdue)
                raise
            echoes = told if direct else self._credible(call, told)
            is_poor = not direct and is_mostly_silent(team, [*{*team} - echoes.nodes()])
            is_poor |= echoes.nodes() != told.nodes()
            (self._poor_relays.add if is_poor else self._poor_relays.discard)(relay)
            return echoes

        async def through_any(relays: Sequence[str], patience_s: float) -> set[str]:
            attempts = (partial(through, relay) for relay in relays)
            asking = asyncio.create_task(first_answer(attempts, RELAY_S * stretch))
            try:
                await wait_awake([asking], patience_s * stretch)
                echoes = asking.result() if asking.done() else TeamEchoes()
            except Unavailable:
                return set()
            finally:
                asking.cancel()
            self._on_echoes(echoes)
            return echoes.nodes()

        relays = sorted(team, key=rank)[:RELAY_TRIES]
        if not (direct or self.beats):  # Every answer of the term waits for this beat.
            relays = await answering_first(follower.peers, {node: endpoints[node] for node in relays})
        echoes = await through_any([follower.me.id] if direct else relays, TEAM_PATIENCE_S)
        silent = [node for node in team if node not in echoes]
        missed = silent if echoes else relays
        if echoes and not direct and is_mostly_silent(team, silent):
            is_new = not beat.pause_s and not all(node in state.down for node in silent)
            if is_new or not self._begun % SECOND_RELAY_EVERY:
                echoes |= await through_any([random.choice(silent)], RELAY_S)
        if self._is_busy(beat):
            stretch = BACKLOG_STRETCH
        if not echoes:  # A relay that is only slow keeps its call open. One that is gone fails it in the end.
            self._term.handle(events.Unasked([node for node in team if node not in self._failed_relays]))
        for node in missed:
            if node not in echoes:
                self._term.handle(events.Missed(node, DOWN_S * stretch))

    async def join(self, call: Join) -> Refusal | None:
        """Admit a node, unless a running one has its id. One whose address or disk it has is retired.

        No other folder takes a known disk's place unasked, since that disk may only be unmounted.
        Nor does a folder count as a disk while another of its service has the same file system.
        """
        await self._joining.take(1)
        state, member = self._state, call.member
        before = state.members.get(member.id)
        if before and before.address != member.address and await self._answers(member.id):
            reason = f"the node at {before.address} has the id {member.id}: stop it, or give another --id"
            return Refusal(reason, rival=before)
        others = state.forerunners(member) if not before or before.endpoint != member.endpoint else ()
        if unmounted := await self._lacks_mount(member, [*filter(None, (before, *others))]):
            self._empty_s[unmounted] = monotonic()
            return Refusal(unmounted_text(member, unmounted), unmounted=True)
        if displaced := await self._displaced(call, [*filter(None, (before, *others))]):
            self._empty_s[displaced.id] = monotonic()
            return Refusal(f"its folder can't replace the disk of node {displaced.id}", displaced=displaced)
        if state.halted == MIGRATING and not before and call.title == Title(has_served=False):
            return Refusal(f"its folder is empty, and a migration has yet to find every disk: {remedies()}")
        replaced = [old.id for old in others if not await self._answers(old.id)]
        if sharing := sharing_text(member, (m for m in state.members.values() if m.id not in state.down)):
            self._empty_s[member.id] = monotonic()
            return Refusal(sharing, unmounted=True)
        # A join that was held up on its way may be older than the drain.
        now = state.members.get(member.id)
        if call.restarted and now and now.state == "draining" and call.drain != now.changed:
            return Refusal(f"node {member.id} is draining", drain=now.changed)
        self._term.handle(events.Joined(call, replaced))
        self._knocked_s[member.id] = monotonic()
        for node in replaced:
            self._empty_s.pop(node, None)
        return None

    async def _displaced(self, call: Join, claimed: Sequence[Member]) -> Member | None:
        """Return a node whose disk the folder may hide. A catalog that is lost or old doesn't know."""
        state, began_s = self._state, monotonic() - call.age_s
        if not (state.is_trusted and state.founded):
            return None

        def was_heard(node: str) -> bool:
            """Since the asker began, and so beside it."""
            _, echoed_s = self._echoed.get(node, (0, -inf))
            return echoed_s - ECHO_S >= began_s or self._knocked_s.get(node, -inf) >= began_s

        async def has_run(node: str) -> bool:
            return was_heard(node) or await self._answers(node)

        member, title = call.member, call.title
        for old in hidden_by(member, title, claimed):
            # After a swap the catalog lacks the second disk, so an empty folder may be in the place of that.
            holder = holder_of(old, state.members.values()) if title.has_served else None
            if not (holder and await has_run(holder.id)):
                return old
        unheard = (old for old in state.members.values() if not was_heard(old.id))
        unrelated = () if claimed else may_hide(member, title, unheard)
        for old in sorted(unrelated, key=since_s, reverse=True):
            if not await has_run(old.id):
                return old
        return None

    async def _lacks_mount(self, member: Member, known: Sequence[Member]) -> str:
        """Return the node whose mount it lacks, if any. One that isn't `known` may be any silent node."""
        state = self._state
        if known:
            return next((old.id for old in may_have_been(member, known)), "")
        if (alike := may_have_been(member, state.members.values())) and not any(
            old.id in state.down for old in alike
        ):
            await asyncio.gather(*(self._answers(old.id) for old in alike))
        return next((m.id for m in may_have_been(member, state.members.values()) if m.id in state.down), "")

    def empty_disks(self) -> tuple[str, ...]:
        """Return the nodes in whose place another folder has lately asked to join, and no disk answers."""
        oldest_s, heard_s = monotonic() - FORGET_S, self._state.heard_s
        asked = sorted(self._empty_s.items())
        return tuple(node for node, at_s in asked if at_s > max(oldest_s, heard_s.get(node, oldest_s)))

    async def _answers(self, node: str) -> bool:
        """Give it as long as any node gets before it is found down."""
        asked_s = monotonic()
        while node not in self._state.down and self._state.heard_s.get(node, 0) <= asked_s + ECHO_S:
            await self.fresh()
        return node not in self._state.down
