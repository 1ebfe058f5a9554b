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
        self._term, self._seen_s = term, -inf
        self._own_s = -inf  # The large uploads that were under way at this time were a backlog's.

    def watch(self) -> None:
        """Call it several times a second."""
        term, now_s = self._term, monotonic()
        if term.leases.backlog or term.saturation.has_lasted(LEAST_S, now_s):
            self._seen_s = now_s
        # The nodes' reports of queues outlast a backlog by seconds, and a close makes queues too.
        if term.leases.backlog or term.saturation.has_lasted(LEAST_S, now_s, term.leases.large_began_s):
            self._own_s = now_s

    @property
    def is_recent(self) -> bool:
        return monotonic() < self._seen_s + TAIL_S

    @property
    def goes_on(self) -> bool:
        """Whether the large uploads that are under way are still its own, and so no sign of a close.

        Its last sender may go on for minutes, in which the table can catch up.
        """
        return self._term.leases.backlog or self._term.leases.large_began_s < self._own_s

    def allows_merging(self, had: int, new: int) -> bool:
        """Whether a background round that adds `new` receipts to those it `had` may merge and move tiles.

        Each of a backlog's would write most of the day again. One that doubles the day does so anyway.
        """
        return not self.is_recent or new >= had
