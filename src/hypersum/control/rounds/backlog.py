"""Whether the cluster is in a backlog, as rounds and the table's steps see it. See journal/table-steps.md.

A backlog's last senders go on for a while after the queues have gone, and a close may come straight after.
"""

from math import inf
from time import monotonic

from hypersum.control.state.term import Term

LEAST_S = 10.0  # Senders also queue in a close, but not for so long.
TAIL_S = 60.0


class Backlog:
    def __init__(self, term: Term) -> None:
        self._term, self._seen_s, self._has_paused = term, -inf, True

    def watch(self) -> None:
        """Call it several times a second."""
        term, now_s = self._term, monotonic()
        if term.leases.backlog or term.saturation.has_lasted(LEAST_S, now_s):
            self._seen_s, self._has_paused = now_s, False
        elif not term.leases.has_large_file:
            self._has_paused = True

    @property
    def is_recent(self) -> bool:
        return monotonic() < self._seen_s + TAIL_S

    @property
    def goes_on(self) -> bool:
        """Whether the large uploads that are under way are still its own, and so no sign of a close."""
        return self.is_recent and not self._has_paused

    def allows_merging(self, had: int, new: int) -> bool:
        """Whether a background round that adds `new` receipts to those it `had` may merge and move tiles.

        Each of a backlog's would write most of the day again. One that doubles the day does so anyway.
        """
        return not self.is_recent or new >= had
