"""How long commits and batches of calls are held back, so that more uploads share each. No I/O.

A commit or a request costs the coordinator as much as a dozen offers. The pace goes by the number of taps
that are sending, and not by the rate of their uploads: a few taps that send one file after another would only
wait. See journal/coordinator-batches.md.
"""

from collections import OrderedDict

FEW_TAPS = 50  # So many are answered at once.
GAP_A_TAP_S, LONGEST_GAP_S = 0.0008, 0.25
SENDING_S = 4.0  # A tap counts for so long after an offer. One that is followed makes its next by then.
COMMITS_A_GAP = 2


class Pace:
    def __init__(self) -> None:
        self._offered_s = OrderedDict[str, float]()  # By tap, the oldest first.

    def on_offer(self, tap: str, now_s: float) -> None:
        self._offered_s[tap] = now_s
        self._offered_s.move_to_end(tap)

    def gap_s(self, now_s: float) -> float:
        """Return the least time between one node's batches for the coordinator."""
        while self._offered_s and next(iter(self._offered_s.values())) < now_s - SENDING_S:
            self._offered_s.popitem(last=False)
        return min(LONGEST_GAP_S, GAP_A_TAP_S * max(0, len(self._offered_s) - FEW_TAPS))
