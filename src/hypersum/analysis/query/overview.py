"""A manifest as people and scripts read it. It reads tiles only to count a bare page's cells."""

from datetime import UTC, datetime

from msgspec import Struct
from msgspec.structs import astuple

from hypersum.analysis.reader.caveats import overlaps_of
from hypersum.analysis.reader.measured import lack_of
from hypersum.analysis.reader.view import View, totals_of
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.table import lacking, may_come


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


class Gone(Struct, frozen=True):
    """A file that has been retracted."""

    tap: str
    name: str
    receipt: str
    packets: int
    time: str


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
    lacks: list[str]  # The columns that it hasn't got, unless they are still to come.
    retracted: tuple[Gone, ...] = ()


def _time_text(at_s: float) -> str:
    return f"{datetime.fromtimestamp(at_s, UTC):%FT%TZ}"


def overview(view: View, day: str) -> Overview:
    manifest = view.manifests[day]
    views = {
        n: view.where(days=(day,), cut=(), hours=tuple(HOURS) if n == WHOLE_DAY else (n,))
        for n in manifest.periods
        if n == WHOLE_DAY or view.selection.taps or not lack_of(manifest, ["hours"])
    }
    found = dict(zip(views, totals_of(list(views.values())), strict=True))
    totals = {
        n: (one.packets, one.cells or 0, one.unaddressed)
        for n in manifest.periods
        if (one := found.get(n) or manifest.periods[n])
    }
    crowds = overlaps_of(manifest, HOURS)
    return Overview(
        day,
        manifest.version,
        _time_text(manifest.created_s),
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
        lacks=[] if may_come(manifest) else list(lacking(manifest)),
        retracted=tuple(
            Gone(one.tap, one.name, one.receipt, one.packets, _time_text(one.at_s))
            for one in manifest.retracted
            if not one.is_counted
        ),
    )
