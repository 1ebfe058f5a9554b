"""Receipts as `list-receipts` gives them."""

from msgspec import Struct

from hypersum.capture.census import HourCount
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Stored


class Census(Struct, frozen=True):
    digest: bytes  # The capture's identity.
    packets: int  # In the file.
    cut_short: bool
    skipped: int  # Its first so many packets are added by other receipts.
    hours: tuple[HourCount, ...]  # Of those that it adds to this day.


class Listed(Struct, frozen=True):
    """A receipt for scripts. Its `record` has all of it, in a form that may change between releases."""

    tap: str
    name: str
    received_s: float
    census: Census
    stored: Stored | None
    days: tuple[str, ...]
    record: Receipt
    number: int = 0
    life: int = 0  # As in `api.DayStatus`.

    @classmethod
    def of(cls, receipt: Receipt, number: int = 0, life: int = 0) -> "Listed":
        segment = receipt.segment
        census = Census(segment.identity, segment.end, segment.cut_short, receipt.first, receipt.hours)
        days = tuple(sorted((*segment.days, *receipt.other_days)))
        return cls(
            segment.tap, segment.name, segment.received_s, census, segment.stored, days, receipt, number, life
        )
