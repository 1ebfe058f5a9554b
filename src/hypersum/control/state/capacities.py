"""The most room that each disk has been known to have. Only a cluster that fills that room is short of it.

A disk that has lost its room looks like any small one. So the catalog remembers, and the journal too.
Nothing tells a loss from a mistake, until its operator agrees to keep captures for less time.
"""

from collections import Counter
from collections.abc import Mapping
from math import inf

from msgspec import Struct
from msgspec.structs import replace

from hypersum.control.state.fullness import LIKE_SIZE
from hypersum.control.state.machine import State
from hypersum.periods import DAY_S
from hypersum.plan import records
from hypersum.protocol import volumes
from hypersum.store.commits import Commits

ROOM = "room/"
DISKS, KEEPING = f"{ROOM}of/", f"{ROOM}keeping"
NOTED_GROWTH = 1.05  # Less isn't worth a commit.
LASTING_S = 10.0  # Neighbours report at different times, so what one deletes counts twice for a moment.
MEANT_S = DAY_S  # Time to start every node with its new quota.


class Room(Struct, frozen=True):
    disk: str  # Its label.
    ours: int  # All of its file system that other programs leave to the cluster's nodes.
    quota: float

    def share(self, nodes: int) -> float:
        """Return the room of one of so many nodes on the file system."""
        return min(self.ours / nodes, self.quota)


class Keeping(Struct, frozen=True):
    keep_s: float  # The last `keep_captures_s`.
    lowered_s: float = -inf  # When that was last lowered.
    is_fresh: bool = False  # The disks have not all been seen since.


class Capacities:
    def __init__(self, state: State, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self._state, self._commits = state, commits
        self._most = {
            key[len(DISKS) : -1]: records.decode(value, Room)
            for key, value in entries.items()
            if key.startswith(DISKS)
        }
        self._keeping = records.decode(entries[KEEPING], Keeping) if KEEPING in entries else None
        self._grown_s: dict[str, float] = {}  # Since when each has had more room than is noted.

    def _present(self) -> dict[str, Room]:
        state = self._state
        live = {node: report for node, report in state.reports.items() if node not in state.down}
        ours = volumes.left_to_nodes(live)
        return {
            m.id: Room(m.disk, ours[m.id], r.quota_bytes or inf)
            for m in state.layout.ring
            if (r := live.get(m.id)) and r.disk == m.disk
        }

    def _with_most(self, rooms: Mapping[str, Room]) -> dict[str, tuple[Room, Room]]:
        pairs = ((node, now, self._most.get(node)) for node, now in rooms.items())
        return {node: (now, most) for node, now, most in pairs if most and most.disk == now.disk}

    def _shares(self, pairs: Mapping[str, tuple[Room, Room]]) -> dict[str, tuple[float, float]]:
        """Return each node's room now, and at most."""
        names = {node: self._state.reports[node].volume or node for node in pairs}
        counts = Counter(names.values())
        return {
            n: (now.share(counts[names[n]]), most.share(counts[names[n]])) for n, (now, most) in pairs.items()
        }

    def _meant(self, now_s: float, *, has_all: bool) -> tuple[bool, bool]:
        """Return whether lower quotas may be meant, and whether the room that other files have taken may.

        Those files come by themselves, so a shorter retention speaks only for the ones that are there.
        """
        if not (self._state.settings_agreed and self._state.clock.agreed):
            return False, False
        keep_s = self._state.settings.keep_captures_s
        before = self._keeping or Keeping(keep_s)
        now = Keeping(keep_s, now_s, True) if keep_s < before.keep_s else replace(before, keep_s=keep_s)
        if (keeping := replace(now, is_fresh=now.is_fresh and not has_all)) != self._keeping:
            self._keeping = keeping
            self._commits.stage({KEEPING: keeping})
        is_recent = now_s < now.lowered_s + MEANT_S
        return not keep_s or is_recent, not keep_s or (is_recent and now.is_fresh)

    def _are_alike(self, pairs: Mapping[str, tuple[Room, Room]]) -> bool:
        """Whether none has both much less room than another, and lost much more."""
        shares = [(now, min(1, (now + 1) / (most + 1))) for now, most in self._shares(pairs).values()]
        best_size, best_kept = map(max, zip(*shares, strict=True))
        return all(LIKE_SIZE * size >= best_size or LIKE_SIZE * kept >= best_kept for size, kept in shares)

    def _put(self, node: str, room: Room) -> None:
        if room != self._most.get(node):
            self._most[node] = room
            self._commits.stage({f"{DISKS}{node}/": room})

    def note(self, now_s: float) -> None:
        """A node that is drained, or has another disk, starts afresh.

        So do all, if they have lost alike and it is meant. A smaller file system doesn't show that it is,
        since on ZFS the files of other datasets make it so.
        """
        state = self._state
        for node, most in list(self._most.items()):
            if node not in state.members:
                del self._most[node]
                self._commits.stage({}, [f"{DISKS}{node}/"])
            elif state.members[node].state == "draining":  # It stays known, and any room will be growth.
                self._put(node, Room(most.disk, 0, 0))
        pairs = self._with_most(rooms := self._present())
        for node in (node for node in rooms if node not in pairs):
            # A quota that is full when it is first seen, as at an upgrade, may have just been lowered.
            report = state.reports[node]
            is_doubtful = report.full and report.used_bytes and report.free_bytes == report.quota_left_bytes
            self._put(node, replace(rooms[node], quota=inf) if is_doubtful else rooms[node])
        has_all = 0 < len(pairs) == len(state.layout.ring)
        quotas_meant, files_meant = self._meant(now_s, has_all=has_all)
        is_meant = quotas_meant and has_all and self.why_short() and self._are_alike(pairs)
        grown = (node for node, (now, most) in pairs.items() if now.ours > NOTED_GROWTH * most.ours)
        self._grown_s = {node: self._grown_s.get(node, now_s) for node in grown}
        for node, (now, most) in pairs.items():
            is_new = (is_meant and files_meant) or now_s > self._grown_s.get(node, inf) + LASTING_S
            quota = now.quota if is_meant else max(now.quota, most.quota)
            self._put(node, replace(now if is_new else most, quota=quota))

    def why_short(self) -> str:
        """Return which disk lacks room that it has had, if one does. Other files may take a fifth of it."""
        pairs = self._with_most(self._present())
        remedy = "or, if all nodes are meant to have less, lower `keep_captures_s` too"
        for node, (now, most) in pairs.items():
            if now.quota < most.share(1):
                return f"`disk_bytes` of node {node} has been lowered, or may have: raise it again {remedy}"
        for node, (now_bytes, most_bytes) in self._shares(pairs).items():
            if LIKE_SIZE * now_bytes < most_bytes:
                return f"node {node} has lost much of its room to other files: remove them, drain it {remedy}"
        return ""
