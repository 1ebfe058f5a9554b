"""The one rule by which work that can wait gives way to a close. See journal/standing-back.md.

A close's round may be over before the nodes could hear of it. So they stand back from its first signs, which
are large uploads and sign-offs. Those may never stop, and nor may closes. So the time spent standing back
comes out of a credit, which is earned by not standing back. Other work thus keeps half of the time if the
signs never stop, and a fifth at the least. Whoever waits needs no limit of their own: see `State.stands_back`
and `Follower.stands_back`.
"""

from time import monotonic

MOST_S = 30.0  # Of credit, and so the longest wait.
RESERVED_S = 15.0  # Mere signs leave this much of it, for a publication that somebody awaits.
LEAST_S = 10.0  # About a close. With less to spend, it doesn't begin.
SIGN_S = 1.5  # A sign counts for so long. That bridges the gaps between a close's steps.
QUIET_GAIN = 4  # What a second without signs earns, so that a close finds credit soon after another.


class StandingBack:
    def __init__(self, most_s: float = MOST_S) -> None:
        self._most_s, self._credit_s, self._asked_s, self._holds = most_s, most_s, monotonic(), False
        self._gain = 0  # Of each second since it was asked.

    def holds(self, sign_s: float, *, is_awaited: bool) -> bool:
        """Return whether to stand back now, given the time of the last sign. Ask several times a second."""
        passed_s, self._asked_s = (now_s := monotonic()) - self._asked_s, now_s
        self._credit_s = min(self._most_s, self._credit_s + self._gain * passed_s)
        needed_s = (0 if is_awaited else RESERVED_S) + (0 if self._holds else LEAST_S)
        has_sign = is_awaited or now_s < sign_s + SIGN_S
        self._holds = has_sign and self._credit_s > needed_s
        self._gain = -1 if self._holds else 1 if has_sign else QUIET_GAIN
        return self._holds
