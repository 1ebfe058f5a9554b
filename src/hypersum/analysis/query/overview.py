"""A manifest as people and scripts read it. It reads tiles only to count a bare page's cells."""

from datetime import UTC, datetime

from msgspec import Struct
from msgspec.structs import astuple

from hypersum.analysis.caveats import overlaps_of
from hypersum.analysis.view import View, pages_of
from hypersum.periods import HOURS, WHOLE_DAY


class HourTotals(Struct, frozen=True):
    hour: int
    packets: int
    cells: int
    unaddressed: int


class Overlap(Struct, frozen=True):
    """A stretch in which more of a tap's files cover one instant than it has writers."""

    tap: str
    start_s: int  # From midnight.
    end_s: int  # Half-open.
    files: int  # The most at once.


class Overview(Struct, frozen=True):
    day: str
    version: int  # 0 for a snapshot that isn't a publication.
    created: str
    files: int
    packets: int
    cells: int
    unaddressed: int
    hours: list[HourTotals]
    taps: dict[str, int]  # Packets.
    unsigned_taps: tuple[str, ...]
    timeline: dict[str, float]
    signed_off: tuple[str, ...]
    counting_rules: tuple[int, ...]
    overlaps: tuple[Overlap, ...]
    left_out: int  # Lost files that a salvage has left out.
    may_be_incomplete: bool  # For any reason.


def overview(view: View, day: str) -> Overview:
    manifest = view.manifests[day]
    views = {
        n: view.where(days=(day,), cut=(), hours=tuple(HOURS) if n == WHOLE_DAY else (n,))
        for n in manifest.periods
    }
    if view.selection.taps:  # Their hours are added up side by side.
        pages_of(list(views.values()))
    found = {n: one.totals() for n, one in views.items()}
    totals = {n: (one.packets, one.cells, one.unaddressed) for n, one in found.items()}
    crowds = overlaps_of(manifest, HOURS)
    return Overview(
        day,
        manifest.version,
        f"{datetime.fromtimestamp(manifest.created_s, UTC):%FT%TZ}",
        sum(tap.files for tap in manifest.taps.values()),
        *totals.get(WHOLE_DAY, (0, 0, 0)),
        hours=[HourTotals(hour, *totals.get(hour, (0, 0, 0))) for hour in HOURS],
        taps={name: sum(tap.packets) for name, tap in sorted(manifest.taps.items())},
        unsigned_taps=manifest.unsigned_taps,
        timeline=manifest.timeline,
        signed_off=manifest.signed_off,
        counting_rules=manifest.rules,
        overlaps=tuple(Overlap(tap, *astuple(one)) for tap, own in crowds.items() for one in own),
        left_out=len(manifest.left_out),
        may_be_incomplete=bool(view.where(days=(day,)).shortfalls()),
    )
