"""The addressed cells that differ between two selections of periods.

If the sides differ in length, the second is scaled to the first, so that a steady link shows no change.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.reductions import Changes, Compare
from hypersum.analysis.query.top import best, check_length
from hypersum.analysis.reader.caveats import Caveat
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.times import days_text, hours_text, parse_hours, parse_time, time_text
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.periods import HOURS, start_s

_CHUNK_CELLS = 1 << 16
_HOUR_S = 3600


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
    theirs = replace(own, version=None, hours=own.hours if hours is None else parse_hours(hours))
    if days is not None:
        taken = parse_time(days, before=view.asked.start)
        if not any(set(theirs.hours).intersection(each) for each in taken.values()):
            raise HypersumError(
                f"{time_text(taken)} has no hour {hours_text(theirs.hours)}: --against-hour 0-23 takes all"
            )
        theirs = theirs.during(taken)
    elif hours is not None:
        theirs = replace(theirs, cut=())  # They are hours of the same days, however the view's were written.
    is_same = has_same_hours(own, theirs)
    if not (is_same and (own.so_far or own.version is not None or version is not None)):
        require_apart(own, theirs)
    if version is not None or (is_same and not own.so_far):
        against = View.open(view.source, replace(theirs, so_far=False, version=version))
    else:
        against = _publications(view) if is_same else view.beside(theirs)
    return announce(against)


def unlike_sides(view: View, against: View) -> Iterator[Caveat]:
    """Say in what ways the other side is no like for the view."""
    sides = (
        (against, "`against`", "passes for new, or a rise"),
        (view, "the selection", "may pass for a fall"),
    )
    for side, name, effect in sides:
        lacks = {day: set(view.selection.taps) - side.where(days=(day,)).known_taps for day in side.manifests}
        if days := [day for day in lacks if lacks[day]]:
            taps = sorted(set[str]().union(*lacks.values()))
            some = "some of " * any(len(lacks[day]) < len(taps) for day in days)
            text = f"{name} has nothing from {some}{', '.join(taps)} on {days_text(days)}"
            yield Caveat(days[0], "no_tap", f"{text}, so steady traffic there {effect}", tuple(taps))
    if scaled := scaling_note(view, against):
        yield Caveat(against.selection.days[0], "scaled", scaled)


def _publications(view: View) -> View:
    """Return the publications behind a view's snapshots. Only a salvage makes a snapshot that has one."""
    days = days_text(view.selection.days)
    published = {day: view.whole(day) for day, manifest in view.manifests.items() if manifest.version}
    if len(published) == len(view.manifests):
        raise HypersumError(
            f"the newest snapshot of {days} is its publication, since late files make new versions: "
            "--against-version N shows what has arrived since version N"
        )
    try:
        return View.open(view.source, replace(view.selection, so_far=False, skip_missing=False), published)
    except NotFound as error:
        raise NotFound(
            f"{days} has no publication to compare its snapshot with: give another day, or --against-hour"
        ) from error


def has_same_hours(own: Selection, theirs: Selection) -> bool:
    return own.days == theirs.days and all(own.hours_of(day) == theirs.hours_of(day) for day in own.days)


def require_apart(own: Selection, theirs: Selection) -> None:
    shared = {day: {*own.hours_of(day)} & {*theirs.hours_of(day)} for day in own.days if day in theirs.days}
    if shared_days := [day for day in shared if shared[day]]:
        raise HypersumError(
            f"both sides have hours {hours_text(sorted(set().union(*shared.values())))} of "
            f"{days_text(shared_days)}, so no link of those could be new: "
            "compare with other days or hours, such as `7d` for the week before"
        )


def scaling_note(view: View, against: View) -> str | None:
    wanted, had = _lengths(view, against)
    if wanted == had:
        return None
    days, hours = against.selection.range_text, against.selection.hours
    days += f" (hours {hours_text(hours)} of each day)" * (len(hours) < len(HOURS))
    if wanted % _HOUR_S or had % _HOUR_S:
        ours, theirs = _length_text(wanted), _length_text(had)
    else:
        ours, theirs = f"{wanted // _HOUR_S:,}", f"{had // _HOUR_S:,} hour{'s' * (had > _HOUR_S)}"
    return f"`against` is scaled from the {theirs} of {days} to the {ours} selected"


def _length_text(seconds: int) -> str:
    parts = {"h": seconds // _HOUR_S, "min": seconds // 60 % 60, "s": seconds % 60}
    return " ".join(f"{count:,} {unit}" for unit, count in parts.items() if count)


def _lengths(view: View, against: View) -> tuple[int, int]:
    """Return the seconds of each side. Two versions of the same hours are compared as they are."""
    return (
        (1, 1) if has_same_hours(view.selection, against.selection) else (_seconds(view), _seconds(against))
    )


def _seconds(view: View) -> int:
    """Return the selected seconds, without those that were still to come when a day's snapshot was made."""
    seconds = 0
    for day, manifest in view.manifests.items():
        hours, age_s = view.selection.hours_of(day), math.ceil(manifest.created_s - start_s(day))
        passed_s = sum(min(_HOUR_S, max(0, age_s - _HOUR_S * hour)) for hour in hours)
        # Captures from the future have no clock to go by.
        is_ahead = not passed_s and (age_s <= 0 or any(hour in manifest.periods for hour in hours))
        seconds += _HOUR_S * len(hours) if is_ahead else passed_s
    return max(seconds, 1)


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
