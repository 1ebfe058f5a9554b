"""Where work goes that lasts: a tap's appends, and their compaction.

It goes by how busy the machines have lately been, since they differ in speed, and some run the catalog too.
A round waits for the busiest, and its tiles can't be moved so easily.
"""

from collections import defaultdict
from collections.abc import Callable
from math import exp, inf
from time import monotonic

from msgspec.structs import replace

from hypersum.control.state.machine import State
from hypersum.protocol.api import Member
from hypersum.protocol.uploads import Placement

COPY_SHARE = 0.02  # Of a core, that one copy of a usual tap's appends takes.
FULL_DISK = 0.5  # Counts as so much more busy, or the fastest machines' disks would fill first.
SHOWN_S = 10.0  # New work shows in a node's reports in about this time.
LAPSE_S = 30.0
MOVE_EVERY_S = 1.0
BUSY, UNEVEN = 0.6, 0.15  # A copy leaves a machine that is this busy, for one that is this much less so.


class Lasting:
    def __init__(self, state: State) -> None:
        self._state, self._moved_s = state, -inf
        self._taps: dict[str, tuple[float, Placement]] = {}  # In the order in which they lapse.
        self._given = defaultdict[str, tuple[float, float]](lambda: (0.0, 0.0))  # By node: work, and when.

    def forget(self) -> None:
        self._taps.clear()

    def end(self, tap: str) -> None:
        del self._taps[tap]

    def load(self, member: Member) -> float:
        report = self._state.reports[member.id]
        fullness = report.used_bytes / max(1, report.used_bytes + max(0, report.spare_bytes))
        return report.busy + self._unshown(member.id) / member.cores + FULL_DISK * fullness**6

    def _unshown(self, node: str) -> float:
        work, given_s = self._given[node]
        return work and work * exp((given_s - monotonic()) / SHOWN_S)

    def note(self, placement: Placement) -> None:
        """Those who count have twice as much to do."""
        for target in *placement.targets[: placement.pieces], *placement.targets:
            self._give(target.node, COPY_SHARE)

    def _give(self, node: str, work: float) -> None:
        self._given[node] = self._unshown(node) + work, monotonic()

    def place(
        self, tap: str, is_usable: Callable[[Member], bool], anew: Callable[[], Placement]
    ) -> Placement:
        """A tap's small files go to the same nodes, which saves handshakes and lets one of them compact."""
        members, now_s = self._state.members, monotonic()
        while self._taps and self._taps[oldest := next(iter(self._taps))][0] < now_s - LAPSE_S:
            del self._taps[oldest]
        since_s, known = self._taps.get(tap, (now_s, None))
        if not known or not all(is_usable(members[target.node]) for target in known.targets):
            self.note(known := anew())
        elif now_s > self._moved_s + MOVE_EVERY_S:
            known = self._evened(known, is_usable)
        self._taps[tap] = since_s, known
        return known

    def on_append(self, tap: str) -> None:
        """Only appends prolong the stay. Whole files are kept as they are, so they should move on."""
        if tap in self._taps:
            self._taps[tap] = monotonic(), self._taps.pop(tap)[1]

    def _evened(self, known: Placement, is_usable: Callable[[Member], bool]) -> Placement:
        members = self._state.members
        spares = [spare for spare in known.spares if is_usable(members[spare.node])]
        loads = {target: self.load(members[target.node]) for target in (*known.targets, *spares)}
        busiest = max(known.targets, key=loads.__getitem__)
        zones = [target.zone for target in known.targets if target != busiest]
        safe = (spare for spare in spares if zones.count(spare.zone) < known.most_in_zone)
        best = min(safe, key=loads.__getitem__, default=busiest)
        if loads[busiest] < max(BUSY, loads[best] + UNEVEN):
            return known
        self._moved_s, swap = monotonic(), {busiest: best, best: busiest}
        self._give(best.node, COPY_SHARE)
        self._give(busiest.node, -COPY_SHARE)
        targets, left = (tuple(swap.get(t, t) for t in some) for some in (known.targets, known.spares))
        return replace(known, targets=targets, spares=left)
