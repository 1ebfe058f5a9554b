"""When a day's receipts are archived, and its captures let go. `archive.py` has how.

A capture expires only after an audit has seen its publication at full redundancy.
"""

import math
import time

from hypersum.control.archive import archive
from hypersum.control.deletion import is_crossing
from hypersum.control.redundancy import Redundancy
from hypersum.control.state import State
from hypersum.plan.day import Day

ARCHIVE_RECEIPTS = 2000  # Fewer may stay in the catalog until their captures expire.


class Expiry:
    def __init__(self, state: State, redundancy: Redundancy) -> None:
        self._state, self._redundancy = state, redundancy

    async def archive_if_due(self, day: Day) -> None:
        state, books = self._state, self._state.books
        # An archive that is lost can be written again while its receipts are in memory.
        if not (owed := self._redundancy.has_lost_archive(day)) and day.archived < day.receipts:
            # The coordinator that took such a capture may have ended before it had archived it.
            receipts = (await books.ledger(day.day)).receipts[day.archived :]
            owed = any(is_crossing(books, receipt) for receipt in receipts)
        if not owed and self.may_expire(day):
            await archive(state, day.day, expire=self._expirable)
        elif owed or (day.published - day.archived >= ARCHIVE_RECEIPTS and self._is_quiet(day)):
            await archive(state, day.day, expire=None)

    def _is_quiet(self, day: Day) -> bool:
        return time.time() - day.last_received_s > self._state.settings.keep_versions_s

    def _expirable(self, day: Day) -> int:
        """Return how many of the day's first receipts no longer need their captures."""
        usage, state = self._redundancy.usage(day), self._state
        if not usage.audited or usage.missing_copies or usage.lost or day.rebuild > day.last_version:
            return 0
        keep_s = state.settings.keep_captures_s
        if state.crowded:  # Give up the oldest day's captures, and see if that is enough.
            kept = [d.day for d in state.books.days.values() if d.expired < d.secured_before(math.inf)]
            keep_s = 0 if day.day <= min(kept, default="") else keep_s
        return day.secured_before(time.time() - keep_s)

    def may_expire(self, day: Day) -> bool:
        return day.expired < day.receipts and self._expirable(day) > 0
