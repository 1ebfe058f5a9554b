"""The addressed cells that differ between two selections of periods.

If the sides differ in length, the second is scaled to the first, so that a steady link shows no change.
"""

from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.query.top import best, check_length
from hypersum.analysis.reductions import Changes, Compare
from hypersum.analysis.selection import Selection
from hypersum.analysis.times import days_text, hours_text, parse_hours, parse_time
from hypersum.analysis.view import View
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.periods import DAY_S, start_s

_CHUNK_CELLS = 1 << 16


class Change(Struct, frozen=True):
    src: str
    dst: str
    packets: int
    against: int
    change: int


def open_against(
    view: View, days: str | None, hours: str | None, version: int | None, announce: Callable[[View], View]
) -> View:
    """Return what to compare a view with. `7d` ends before its days. `announce` gets it first.

    The sides may share hours only as two versions of the same ones, since no link of those could be new.
    """
    own = view.selection
    theirs = own if hours is None else replace(own, hours=parse_hours(hours))
    if days is not None:
        theirs = replace(theirs, version=None).during(parse_time(days, before=view.asked.start))
    elif hours is not None:
        theirs = replace(theirs, cut=())  # They are hours of the same days, however the view's were written.
    is_same = has_same_hours(own, theirs)
    if not (is_same and (own.so_far or own.version is not None or version is not None)):
        require_apart(own, theirs)
    is_open = days is None or (set(theirs.days) <= view.manifests.keys() and own.version is None)
    if is_open and version is None and not is_same:
        return announce(view.where(days=theirs.days, hours=theirs.hours, cut=theirs.cut))
    chosen = replace(theirs, so_far=False, version=version)
    try:
        return announce(View.open(view.source, chosen))
    except NotFound as error:
        if is_same and version is None and set(own.days) - {info.day for info in view.source.days()}:
            raise NotFound(
                f"{days_text(own.days)} has no publication to compare its snapshot with: "
                "give another day, or --against-hour"
            ) from error
        raise


def has_same_hours(own: Selection, theirs: Selection) -> bool:
    return (theirs.days, theirs.hours, theirs.cut) == (own.days, own.hours, own.cut)


def require_apart(own: Selection, theirs: Selection) -> None:
    shared = {day: {*own.hours_of(day)} & {*theirs.hours_of(day)} for day in own.days if day in theirs.days}
    if shared_days := [day for day in shared if shared[day]]:
        raise HypersumError(
            f"both sides have hours {hours_text(sorted(set().union(*shared.values())))} of "
            f"{days_text(shared_days)}, so no link of those could be new: "
            "compare with other days or hours, such as `7d` for the week before"
        )


def scaling_note(view: View, against: View) -> str | None:
    wanted, had = (f"{minutes / 60:,.1f}".removesuffix(".0") for minutes in _lengths(view, against))
    if wanted == had:
        return None
    days = against.selection.range_text
    return f"`against` is scaled from the {had} hours of {days} to the {wanted} selected"


def _lengths(view: View, against: View) -> tuple[int, int]:
    """Return the minutes of each side. Sides that select as many hours are compared as they are."""
    ours, theirs = (
        sum(len(side.selection.hours_of(day)) for day in side.manifests) for side in (view, against)
    )
    return (1, 1) if ours == theirs else (_minutes(view), _minutes(against))


def _minutes(view: View) -> int:
    """Return the selected minutes, without those that were still to come when a day's snapshot was made."""
    minutes = 0
    for day in view.selection.days:
        passed = int(view.manifests[day].created_s - start_s(day)) // 60
        passed = passed if passed > 0 else DAY_S // 60  # Captures from the future have no clock to go by.
        minutes += sum(min(60, max(0, passed - 60 * hour)) for hour in view.selection.hours_of(day))
    return max(minutes, 1)


def changes(
    view: View, against: View, *, new: bool = False, gone: bool = False
) -> Iterator[tuple[Cells, Words]]:
    """Stream them all in key order: cells, whose counts may here be 0, and their counts in `against`."""
    for found in _compare(view, against, new, gone, None):
        section = Section.SRC4 if found.keys.shape[1] == 1 else Section.SRC6
        for start in range(0, len(found.keys), _CHUNK_CELLS):
            part = slice(start, start + _CHUNK_CELLS)
            yield Cells(section, found.keys[part], found.now[part]), found.before[part]


def largest_changes(
    view: View, against: View, n: int, *, new: bool = False, gone: bool = False
) -> tuple[list[Change], int]:
    """Return the `n` largest, up or down, and how many there are in all."""
    check_length(n)
    ranking: list[tuple[tuple[bytes, int, int], int]] = []
    matched = 0
    for found in _compare(view, against, new, gone, n):
        ranking = best(ranking, ((entry, abs(entry[1] - entry[2])) for entry in _entries(found)), n)
        matched += found.matched
    ends = view.selection.rollup.ends
    return [Change(*ends(key), now, before, now - before) for (key, now, before), _ in ranking], matched


def _compare(view: View, against: View, new: bool, gone: bool, top: int | None) -> Iterator[Changes]:
    view.require_all_links("two days can't be compared")
    # A threshold on each side alone would make a cell that merely grew past it look new.
    reduction = Compare(new, gone, view.selection.min_packets, top, _lengths(view, against))
    for section in addressed_sections(False):
        yield from view.where(min_packets=1).reduce(section, reduction, [view, against])


def _entries(found: Changes) -> Iterator[tuple[bytes, int, int]]:
    keys = found.keys.astype(">u8").view(np.dtype((np.void, 8 * found.keys.shape[1])))[:, 0]
    return zip(keys.tolist(), found.now.tolist(), found.before.tolist(), strict=True)
