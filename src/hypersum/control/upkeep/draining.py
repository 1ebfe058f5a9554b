"""Taking a node out of service. It only marks the node: the janitor moves its slots like any others."""

from collections.abc import Iterable
from math import inf
from time import monotonic

from hypersum.control.audit.auditor import Auditor
from hypersum.control.audit.findings import Redundancy
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.state import events
from hypersum.control.state.term import Term
from hypersum.errors import Busy, HypersumError, NotFound
from hypersum.protocol import api
from hypersum.store.index import DayIndex

SETTLE_S = 15.0  # In this time the audits let go of a node whose copies have all moved.
UPLOADS_S = 180.0  # A pipe may never end. Then the uploads that a drain still waits for start afresh.


class Draining:
    def __init__(
        self, term: Term, index: DayIndex, heartbeats: Heartbeats, redundancy: Redundancy, auditor: Auditor
    ) -> None:
        self._term, self._state, self._heartbeats, self._redundancy = term, term.state, heartbeats, redundancy
        self._index, self._auditor = index, auditor
        self._dead: set[str] = set()  # Silent ever since their drains began.
        self._waits: dict[str, float] = {}  # Since when each has had nothing but a lost day to wait for.
        # By node and drain: when its copies had all moved, and a commit of that time.
        self._moved: dict[tuple[str, int], tuple[float, int]] = {}

    def _require_spare_vote(self, node: str) -> None:
        """A control node that is on may be switched off only if the catalog serves without it."""
        state = self._state
        live = {n: r for n, r in state.reports.items() if state.members[n].control and n not in state.down}
        live = {n: r for n, r in live.items() if r.etcd_members} or live
        if node not in live:
            return
        members = max(report.etcd_members for report in live.values())
        needed, voters = members // 2 + 1, members or len(live)  # Any one control node can serve from SQLite.
        others = [report for n, report in live.items() if n != node and state.members[n].state == "in"]
        if (serving := sum(not report.etcd_waiting for report in others)) < needed:
            raise (Busy if len(others) >= needed else HypersumError)(
                f"without node {node}, {serving} of {voters} control nodes would serve the catalog, which "
                "would stop the cluster: first start or replace the others that are off or drained"
            )

    def _is_empty(self, node: str) -> bool:
        state, redundancy = self._state, self._redundancy
        if state.members[node].state != "draining" or state.layout.groups_of(node):
            return False
        is_leaving = any(node in group.leaving for group in state.groups.values())
        is_unsearched = node in redundancy.nodes_to_audit or node in self._term.disturbed_nodes
        return redundancy.has_seen_all and not (is_leaving or is_unsearched)

    def _note_emptied(self, node: str) -> None:
        self._term.handle(events.Emptied(node))
        self._redundancy.holders.discard(node)

    def finish(self) -> None:
        """A dead node's drain may have returned while copies were missing, so nobody may ask again."""
        for node in sorted(self._state.down):
            if not self._state.members[node].drained and self._is_empty(node):
                self._note_emptied(node)

    async def drain(self, call: api.Drain) -> bool:
        state, redundancy, node = self._state, self._redundancy, call.node
        if not (member := state.members.get(node)):
            raise NotFound(f"there is no node {node!r}: see `hypersum status`")
        self._require_spare_vote(node)
        # One that was replaced, or given up by a migration, may be back with copies that nobody else has.
        if member.drained and node in state.down:
            return True
        if member.state != "draining":
            self._term.handle(events.DrainAsked(node))
            await self._heartbeats.fresh()
            self._dead.add(node)
        if node not in state.down | state.quiet:
            self._dead.discard(node)
        member = state.members[node]
        if member.state != "draining" or state.layout.groups_of(node) or not redundancy.has_seen_all:
            return False
        groups = {group.id for group in state.groups.values() if node in group.leaving}
        unexplained = await self._unexplained_on(node)
        if not unexplained and self._is_empty(node):
            self._note_emptied(node)
            return True
        # A dead node gives nothing, so waiting won't bring what others can't. One that fell silent
        # during its drain may only be rebooting, with the last copy. Neither is called drained.
        if node in self._dead & state.down or state.is_long_gone(node):
            troubles = [redundancy.troubles[group] for group in groups if group in redundancy.troubles]
            hopeless = redundancy.has_unread or any(trouble.absent for trouble in troubles)
            return redundancy.is_current and hopeless and not any(trouble.inflow for trouble in troubles)
        is_moving = any(trouble.orders for trouble in redundancy.troubles.values())
        if not is_moving:
            self._outwait_uploads(member)
        if is_moving or node in state.down or not (obstacle := unexplained or self._obstacle(node, groups)):
            self._waits.pop(node, None)
        elif monotonic() > self._waits.setdefault(node, monotonic()) + SETTLE_S:
            del self._waits[node]
            raise HypersumError(obstacle)
        return False

    def _outwait_uploads(self, member: api.Member) -> None:
        """Only once in a drain, or one that waits for something else would let no long upload end."""
        drain, commit = (member.id, member.changed), self._term.commits.head.commit
        since_s, up_to = self._moved.setdefault(drain, (monotonic(), commit))
        if monotonic() < since_s + SETTLE_S:  # Those that begin just after the moves count as older too.
            self._moved[drain] = since_s, commit
        elif monotonic() > since_s + UPLOADS_S:
            self._moved[drain] = inf, commit
            self._term.leases.end_files(up_to)

    def _remedy(self, name: str) -> str:
        """Name the step that gives up the least."""
        day = self._index.day(name)
        if day.published < day.receipts:
            return f"heal the day or see what `hypersum salvage {name}` can save"
        if (usage := self._redundancy.usage(day)).needs_archive and not usage.only_bytes:
            return f"heal the day, mend it from an archive or run `hypersum delete {name} --unarchived`"
        return f"heal the day or run `hypersum delete {name} --captures`, which keeps the packets' matrix"

    def _obstacle(self, node: str, groups: Iterable[str]) -> str:
        """Return why no waiting will empty a running node, if that is so."""
        redundancy = self._redundancy
        if days := redundancy.unlistable_days():
            return (
                f"node {node} may hold parts of {days[0]}, whose list of them is lost: leave it on, "
                f"{self._remedy(days[0])}, and drain it again"
            )
        if days := sorted(filter(None, (redundancy.last_holders.get(g, {}).get(node) for g in groups))):
            return (
                f"node {node} holds part of {days[0]}, of which too few copies can be read to make more: "
                f"leave it on, check its disk, {self._remedy(days[0])}, and drain it again"
            )
        return ""

    async def _unexplained_on(self, node: str) -> str:
        """Return why a running node must stay on, though it has nothing left that a day names."""
        if node in self._state.down or not self._is_empty(node):
            return ""
        if (holds := await self._auditor.holds_unexplained(node)) is False:
            return ""
        fact = "holds" if holds else "can't list its disk, and may hold"
        return (
            f"node {node} {fact} data that no day names, which is never moved: leave it on, save what "
            "you need (see `hypersum health`), run `hypersum discard`, and drain it again"
        )
