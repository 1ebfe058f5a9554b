"""Whether a tap has moved on from a day: one of its files ends in a later day, or it has long been quiet.

None of this outlasts a restart or a clock that is set back, since it may be a wrong clock's work.
Forgetting it only delays a sign-off, until the tap's next packet or by `IDLE_S`.
"""

from collections import Counter
from pathlib import Path

from hypersum.periods import start_s
from hypersum.tap.disk.facts import AHEAD_S, day_at

# A copier may bring the same files at each run. Once one has come so often in a day, a whole run has begun
# in that day and ended, so the next runs bring nothing of the days before.
COPIES_OF_NOTE = 2


def day_reached(last_s: int, written_s: float, now_s: float) -> str | None:
    """Return the day that a file shows its tap to have reached: its last packet's, if that time had come.

    Any other packet may be a stray with a wrong time. So is one that was written before its time.
    """
    has_come = day_at(last_s) <= day_at(min(written_s, now_s)) and last_s <= written_s + AHEAD_S
    return day_at(last_s) if has_come else None


class MovingOn:
    """What a watcher's taps have shown since it began."""

    def __init__(self, now_s: float) -> None:
        self.restart(now_s)

    def restart(self, now_s: float) -> None:
        self.began_s, self._today = now_s, day_at(now_s)
        self.noted_s = now_s  # The clock may be wrong for only a part of a step.
        self._reached: dict[str, str] = {}  # By tap: see `day_reached`.
        self._early_s: dict[tuple[str, str], int] = {}  # By tap and head, a file's end that was too early.
        self._arrived_s: dict[str, float] = {}  # By tap.
        self._copies = Counter[tuple[Path, str]]()  # Today's, by name and receipt.

    def reached(self, tap: str) -> str:
        """Return the tap's latest day, or ""."""
        return self._reached.get(tap, "")

    def active_s(self, tap: str) -> float:
        """Return when the tap's latest closed file came."""
        return max(self.began_s, self._arrived_s.get(tap, 0))

    def note_end(self, tap: str, head: str, last_s: int, written_s: float, now_s: float) -> None:
        """Note the day that a file's last packet shows its tap to have reached.

        If it ended earlier in that day before, that packet is no stray, but from a clock that is ahead.
        """
        day_s, self.noted_s = start_s(day_at(last_s)), max(now_s, self.noted_s)
        is_steady = day_s <= self._early_s.pop((tap, head), last_s) < last_s
        if day := day_reached(day_s if is_steady else last_s, written_s, now_s):
            self._reached[tap] = max(day, self.reached(tap))
        else:
            self._early_s[tap, head] = last_s

    def note_arrival(self, tap: str, path: Path, receipt: str, seen_s: float) -> None:
        """Note a closed file that has been acknowledged."""
        if (day := day_at(seen_s)) > self._today:
            self._today, self._copies = day, Counter()
        self._copies[path, receipt] += day == self._today
        if self._copies[path, receipt] <= COPIES_OF_NOTE:
            self._arrived_s[tap] = max(seen_s, self._arrived_s.get(tap, seen_s))
