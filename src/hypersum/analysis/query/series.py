"""A selection's totals in each of its hours or days."""

from msgspec import Struct
from msgspec.structs import astuple

from hypersum.analysis.reader.view import Each, View, totals_of


class Point(Struct, frozen=True):
    day: str
    hour: int | None
    packets: int  # With the unaddressed.
    links: int
    unaddressed: int


def series(view: View, each: Each) -> list[Point]:
    """Periods without a packet are there too."""
    parts = view.split(each)
    totals = totals_of(list(parts.values()))
    return [Point(*when, *astuple(own)) for when, own in zip(parts, totals, strict=True)]
