"""Which captures make up each file, in order of day and place. `merging` orders the packets themselves.

A file that came in appends, or was sent again after it grew, has several receipts. Two files may begin with
the same packet, so receipts are joined by what each continues.
"""

from collections.abc import Iterable
from itertools import islice

from msgspec import Struct

from hypersum.plan.receipt import Receipt


class Capture(Struct, frozen=True, array_like=True, gc=False):
    """What puts a receipt in order among its tap's."""

    number: int
    tap: str
    name: str
    names: tuple[str, str]  # Its segment's key and id, by which another may follow it.
    follows: tuple[str, ...]  # `names` of receipts with its file's earlier packets, in any day.
    place: tuple[str, int]  # Its day, and its first packet, which counts within that day alone.
    least_s: int  # Receipts have only this, which a single stray packet can decide.

    @classmethod
    def of(cls, number: int, receipt: Receipt) -> "Capture":
        segment = receipt.segment
        shared = (fact.other for fact in segment.comparisons if 0 < receipt.first <= fact.shared)
        follows = tuple(islice(shared, 1))
        if parent := segment.parent:
            follows = parent.identity.hex(), *(identity.hex() for _, identity in parent.days)
        place = min(segment.days, default=""), receipt.first
        least_s = receipt.hours[0].first_s if receipt.hours else int(segment.received_s)
        return cls(number, receipt.tap, receipt.name, (segment.key, segment.id), follows, place, least_s)


def files_of(captures: Iterable[Capture]) -> list[list[Capture]]:
    """Return each file's receipts in order, and the files by tap and earliest second."""
    files, known = list[list[Capture]](), dict[tuple[str, str], list[Capture]]()
    for one in sorted(captures, key=lambda one: one.number):
        # The same segment has a receipt in each of its days.
        names = one.names[0], *one.follows
        parts = [known[one.tap, name] for name in names if (one.tap, name) in known]
        if not parts:
            files.append([])
        file = max(parts, key=len, default=files[-1])
        joining = [one]
        for part in parts:  # Parts in several days may only now turn out to be one file.
            if part is not file:
                joining += part
                part.clear()
        file += joining
        known.update({(own.tap, name): file for own in joining for name in own.names})
    files = [sorted(file, key=lambda one: (one.place, one.number)) for file in files if file]
    return sorted(files, key=lambda file: _rank(file[0]))


def _rank(first: Capture) -> tuple[object, ...]:
    return first.tap, first.least_s, first.place, first.name, first.names
