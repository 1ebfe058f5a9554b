"""The order of a tap's captures: files by the time of their first packet, and a file's receipts by place.

A file that came in appends, or was sent again after it grew, has several receipts. Two files may begin with
the same packet, so receipts are joined by what each continues.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct

from hypersum.plan.receipt import Receipt


class Capture(Struct, frozen=True, array_like=True, gc=False):
    """What puts a receipt in order among its tap's."""

    number: int
    tap: str
    name: str
    names: tuple[str, str]  # Its segment's key and id, by which another may follow it.
    follows: str  # One of the `names` of a receipt with its file's earlier packets, or nothing.
    first: int
    least_s: int  # Receipts have only this, which a single stray packet can decide.

    @classmethod
    def of(cls, number: int, receipt: Receipt) -> "Capture":
        segment = receipt.segment
        shared = (fact.other for fact in segment.comparisons if 0 < receipt.first <= fact.shared)
        follows = segment.parent.identity.hex() if segment.parent else next(shared, "")
        least_s = receipt.hours[0].first_s if receipt.hours else int(segment.received_s)
        return cls(
            number, receipt.tap, receipt.name, (segment.key, segment.id), follows, receipt.first, least_s
        )


def files_of(captures: Iterable[Capture]) -> list[list[Capture]]:
    """Return each file's receipts in order. A receipt comes after the one that it follows."""
    files, known = list[list[Capture]](), dict[tuple[str, str], list[Capture]]()
    for one in sorted(captures, key=lambda one: one.number):
        # The same segment has a receipt in each of its days.
        file = known.get((one.tap, one.names[0])) or known.get((one.tap, one.follows))
        if file is None:
            files.append(file := [])
        file.append(one)
        known.update({(one.tap, name): file for name in one.names})
    return [sorted(file, key=lambda one: one.first) for file in files]


def in_order(
    files: Sequence[list[Capture]], first_times: Callable[[list[Capture]], list[int | None]] | None
) -> list[Capture]:
    """`first_times` reads the microsecond at which each one's file began. Without it, the order is rough."""
    by_tap = defaultdict[str, list[Capture]](list)
    for first, *_ in files:
        by_tap[first.tap].append(first)
    rivals = [first for own in by_tap.values() if len(own) > 1 for first in own]
    times_us = dict(zip(rivals, first_times(rivals), strict=True)) if first_times else {}

    def place(file: list[Capture]) -> tuple[object, ...]:
        first = file[0]
        return first.tap, times_us.get(first) or first.least_s * 10**6, first.name, first.names

    return [one for file in sorted(files, key=place) for one in file]
