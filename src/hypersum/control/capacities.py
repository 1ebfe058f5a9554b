"""How much each disk has been able to hold, so that one which has lost its room is known.

Its copies move to the others, and after that it looks like any small disk. So the catalog remembers.
Nothing tells a lowered quota from a mistyped one, until its operator agrees to keep captures for less time.
"""

from collections.abc import Mapping
from heapq import nlargest
from math import inf
from statistics import median

from hypersum.control.fullness import LIKE_SIZE
from hypersum.control.state import State
from hypersum.periods import DAY_S
from hypersum.plan import records
from hypersum.protocol import volumes
from hypersum.store.commits import Commits

CAPACITIES, KEEPING = "state/capacity/", "state/keeping"
NOTED_GROWTH = 1.05  # Less isn't worth a commit.
MEANT_S = DAY_S  # Time to start every node with its new quota.


class Capacities:
    def __init__(self, state: State, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self._state, self._commits = state, commits
        self._most = {  # By node, its disk's label and the most bytes.
            key[len(CAPACITIES) : -1]: records.decode(value, tuple[str, int])
            for key, value in entries.items()
            if key.startswith(CAPACITIES)
        }
        # The last `keep_captures_s`, and when that was last lowered.
        self._keeping = records.decode(entries[KEEPING], tuple[float, float]) if KEEPING in entries else None

    def _present(self) -> dict[str, int]:
        state, wholes = self._state, volumes.wholes(self._state.reports)
        reports = ((m, wholes.get(m.id)) for m in state.layout.ring)
        return {
            m.id: int(min(r.used_bytes + r.free_bytes, r.quota_bytes or inf))
            for m, r in reports
            if r and r.disk == m.disk
        }

    def _before(self, node: str) -> int:
        disk, most = self._most.get(node, ("", 0))
        return most if disk == self._state.members[node].disk else 0

    def _are_quotas_meant(self, now_s: float) -> bool:
        if not (self._state.settings_agreed and self._state.clock.agreed):
            return False
        keep_s = self._state.settings.keep_captures_s
        before_s, lowered_s = self._keeping or (keep_s, -inf)
        if (keeping := (keep_s, now_s if keep_s < before_s else lowered_s)) != self._keeping:
            self._keeping = keeping
            self._commits.stage({KEEPING: keeping})
        return not keep_s or now_s < keeping[1] + MEANT_S

    def note(self, now_s: float) -> None:
        """A node that is drained, or has another disk, starts afresh.

        So do all, if all have shrunk alike, or their quotas are meant to be lower.
        """
        members = self._state.members
        for node in [node for node in self._most if members[node].state == "draining"]:
            del self._most[node]
            self._commits.stage({}, [f"{CAPACITIES}{node}/"])
        sizes = self._present()
        all_shrank = all(LIKE_SIZE * size < self._before(node) for node, size in sizes.items())
        is_meant = self._are_quotas_meant(now_s)
        is_even = (
            len(sizes) == len(self._state.layout.ring)
            and (is_meant if self.lowered() else all_shrank)
            and not self.shrunk()
        )
        for node, size in sizes.items():
            if is_even or size > NOTED_GROWTH * self._before(node):
                self._most[node] = members[node].disk, size
                self._commits.stage({f"{CAPACITIES}{node}/": self._most[node]})

    def lowered(self) -> list[str]:
        """Return those whose quota is below what they have been able to hold."""
        reports = ((m.id, self._state.reports.get(m.id)) for m in self._state.layout.ring)
        return [node for node, report in reports if report and 0 < report.quota_bytes < self._before(node)]

    def shrunk(self) -> list[str]:
        """Return those that have lost much more and have much less than most, or than a few to take over.

        One that its quota limits is compared with the best, since a quota that is meant is set on all.
        So is one that shares its file system, since one machine's nodes may be most.
        """
        sizes, copies = self._present(), self._state.layout.copies
        if not sizes:
            return []
        kept = {node: min(1, (size + 1) / (self._before(node) + 1)) for node, size in sizes.items()}
        sharing = volumes.sharing(self._state.reports)
        best = max(sizes.values()), max(kept.values())
        usual = [
            max(median(some.values()), nlargest(copies, some.values())[-1]) if len(sizes) > copies else 0
            for some in (sizes, kept)
        ]

        def has_shrunk(node: str) -> bool:
            report = self._state.reports[node]
            is_limited = report.free_bytes == report.quota_left_bytes
            other_size, other_kept = best if is_limited or node in sharing else usual
            return LIKE_SIZE * sizes[node] < other_size and LIKE_SIZE * kept[node] < other_kept

        return list(filter(has_shrunk, sizes))
