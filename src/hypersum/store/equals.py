"""The files that were acknowledged as equal to another tap's. Those get no receipt, and their bytes go.

Their taps may remove them, so the other's capture is their only copy. A retraction must not take that
unless the operator says so. See journal/retractions.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec import Struct

from hypersum.plan import records
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment

PREFIX = "equal/"


class Equal(Struct, frozen=True, gc=False):
    """One such file in one day, however many appends it has."""

    tap: str
    name: str
    first_tap: str  # Which had sent it already.
    file: bytes  # Its `sure_file`.

    @property
    def origin(self) -> str:
        return f"{self.tap}/{self.name}"


class Equals:
    """All days' notes, by day and by their keys in the catalog."""

    def __init__(self, entries: Mapping[str, bytes] = {}) -> None:
        self._days = defaultdict[str, dict[str, Equal]](dict)
        for key in sorted(entries):
            self._days[key.split("/")[1]][key] = records.decode(entries[key], Equal)

    def note(self, day: str, ledger: Ledger, segment: Segment) -> dict[str, bytes]:
        """Note an acknowledged segment, if another tap has its receipt. Return what the catalog lacks."""
        if (at := ledger.index_of(segment.key)) is None or ledger.receipts[at].sender == segment.tap:
            return {}
        one = Equal(segment.tap, segment.name, ledger.receipts[at].sender, segment.sure_file)
        key = f"{PREFIX}{day}/{records.digest(records.encode((one.tap, one.first_tap, one.file))).hex()}"
        return {key: records.encode(one)} if self._days[day].setdefault(key, one) is one else {}

    def resting_on(self, day: str, receipts: Iterable[Receipt]) -> list[Equal]:
        """Return the files that would go with some of a day's receipts."""
        files = {(one.sender, one.segment.sure_file) for one in receipts}
        return [one for one in self._days.get(day, {}).values() if (one.first_tap, one.file) in files]

    def has_any(self, day: str) -> bool:
        return bool(self._days.get(day))

    def forget(self, day: str) -> list[str]:
        """Drop a day's notes, and return the prefixes that the catalog is to delete."""
        return [f"{PREFIX}{day}/"] if self._days.pop(day, None) else []
