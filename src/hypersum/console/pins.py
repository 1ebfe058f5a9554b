"""Opens a call's view on the versions that its link names, and on the snapshots that its page began with.

A pin lists every day that it reads, those of `new_since` too. A single day is a range of one.
A page with findings also pins their *baseline*: the earlier days that they are compared with.
"""

from collections import defaultdict
from collections.abc import Sequence, Set
from dataclasses import replace
from hashlib import sha256

from hypersum.analysis.hunt.search import days_before
from hypersum.analysis.query.diff import has_same_hours
from hypersum.analysis.reader.caveats import Caveat, is_unfinished
from hypersum.analysis.reader.view import Found, View, days_read
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.analysis.shared.times import days_text
from hypersum.console.query import (
    SO_FAR,
    Query,
    in_a_pages_words,
    is_set,
    list_notes,
    selection_of,
    versions_of,
)
from hypersum.console.recent import Recent
from hypersum.errors import NotFound
from hypersum.periods import HOURS
from hypersum.plan.manifest import Manifest
from hypersum.store.source import Source

KEPT_SNAPSHOTS = 32
HOURLY_DAYS = 3  # A longer range is charted by the day.
MISSING_SHOWN = 2  # More days that are left out share a line.


class Pins:
    def __init__(self) -> None:
        # A snapshot has no number to ask the store for, so a page's panels find theirs here.
        self._snapshots: Recent[dict[str, Manifest]] = Recent(KEPT_SNAPSHOTS)

    def open(self, source: Source, query: Query) -> View:
        return self._open(source, query, "", selection_of(query), {})

    def with_baseline(self, view: View, query: Query) -> View:
        """Look up the earlier days that the link names, so that a hunt takes those versions.

        Only findings do so, since the other panels outlive the version of an earlier day.
        """
        named = _named(view.source, query.get("version", ""), days_before(view.asked.days))
        return replace(view, found={**named, **view.found})

    def open_against(self, own: View, query: Query) -> View:
        """Open the other side of a comparison. It shares the first's days, unless it names their versions."""
        chosen = selection_of(query, "against_")
        ours, theirs = query.get("version", ""), query.get("against_version", "")
        if ours == theirs in ("", SO_FAR) or not (theirs or has_same_hours(own.asked, chosen)):
            return self._open(own.source, query, "against_", chosen, own.found)
        return self._open(own.source, query, "against_", chosen, {})

    def _open(self, source: Source, query: Query, side: str, chosen: Selection, shared: Found) -> View:
        named = _named(source, query.get(f"{side}version", ""), days_read(chosen))
        newest = View.open(source, chosen, {**named, **shared})
        pinned: dict[str, Manifest | NotFound] = {}
        for part, wanted in zip(_parts(newest), query.get(f"{side}snapshot", "").split("~"), strict=False):
            pinned |= self._pinned(part, wanted) if wanted else {}
        return View.open(source, chosen, {**newest.found, **pinned, **shared}) if pinned else newest

    def _pinned(self, newest: View, wanted: str) -> Found:
        """Return the days as a page first saw them, if they have changed."""

        def forgotten() -> dict[str, Manifest]:
            days = newest.selection.range_text
            raise NotFound(f"{days}: this page's snapshot has been replaced: reload the page")

        if wanted == view_id(newest):
            self._keep(newest)
            return {}  # The newest may have gained its bytes since.
        kept = self._snapshots.get(wanted, forgotten)
        days = (day for day in newest.asked.days if day in kept or day in newest.manifests)
        return {day: kept.get(day) or _missing_then(day) for day in days}

    def _keep(self, view: View) -> str:
        self._snapshots.get(name := view_id(view), lambda: view.manifests)
        return name

    def pin(self, view: View, query: Query) -> dict[str, object]:
        """Keep a view's snapshots for its page's panels, and describe it."""
        chosen, notes, of_lists = view.asked, view.notes(), list_notes(query)
        baseline = _baseline(view, query) if is_set(query, "with_baseline") and not chosen.so_far else {}
        # A page without findings passes their baseline on, for the reader who goes back to them.
        named = versions_of(query.get("version", ""))
        passed_on = {day: named[day] for day in days_before(chosen.days) & named.keys()}
        # The badge says "so far", which is no caveat of a day that is whole.
        snapshots = [note for note in notes if note.kind == "so_far" and is_unfinished(view.whole(note.day))]
        doubts = _lines([note for note in notes if note.kind != "so_far"]) + of_lists
        is_range = len(chosen.days) > 1 or chosen.cut
        versions = {day: getattr(found, "version", 0) for day, found in sorted(view.found.items())}
        return {
            "day": chosen.range_text,
            "version": None if is_range else versions[chosen.days[0]],
            "versions": versions,
            "baseline": baseline,
            "missing": [day for day, found in view.found.items() if isinstance(found, NotFound)],
            "is_filling": any(not one.version for part in _parts(view) for one in part.manifests.values()),
            "in_link": SO_FAR
            if chosen.so_far
            else _versions_text(dict(sorted((passed_on | baseline | versions).items()))),
            "made": _made(view, query),
            "snapshot": "~".join(map(self._keep, _parts(view))),
            "each": ("hour" if len(view.manifests) <= HOURLY_DAYS else "day") if is_range else None,
            "files": sum(manifest.files for manifest in view.manifests.values()),
            "skipped": [caveat.day for caveat in view.skipped],
            "caveats": doubts + _lines(snapshots),
            # Those that don't name the snapshot, and so hold for the day's earlier ones too.
            "doubts": doubts,
            "remarks": _lines([note for note in notes if not note.is_shortfall]),  # Nothing is missing.
            "other_hours": _lines([note for note in all_hours(view).notes() if note not in notes]),
        }


def all_hours(view: View) -> View:
    """Return its whole days, with the same versions and the same idea of which links are new."""
    return view.where(hours=tuple(HOURS), cut=())


def identity(view: View) -> object:
    """Return all that an answer depends on, beside the words of its question."""
    expired = [manifest.expired for manifest in view.manifests.values()]
    tables = [one.table for one in view.manifests.values()], view.lack_of_bytes  # They grow, and are thinned.
    return [(part.asked.range_text, view_id(part)) for part in _parts(view)], tables, expired


def view_id(view: View) -> str:
    """Name its own snapshots. A withdrawn sign-off or a doubt changes no cell, but caveats and findings."""
    marks = [
        (m.day, m.version, m.cutoff, m.created_s, m.unsigned_taps, m.doubtful, m.silences, m.other_lives)
        + (m.writers,) * bool(m.crowds)
        for m in view.manifests.values()
    ]
    return sha256(repr(marks).encode()).hexdigest()


def _made(view: View, query: Query) -> str | None:
    """Return when its last day's version was made, and refuse a link that has another time for that.

    A folder that is built again gives its versions the same numbers.
    """
    times = {
        f"{m.day}:{m.version}": str(int(1000 * m.created_s)) for m in view.manifests.values() if m.version
    }
    named, _, then = query.get("made", "").rpartition(":")
    if query.get("version") and times.get(named, then) != then:
        day, _, version = named.partition(":")
        raise NotFound(f"{day} has been built again, so its version {version} is not the one in this link")
    return ":".join(max(times.items())) if times and not view.asked.so_far else None


def _parts(view: View) -> list[View]:
    return [view, view.earlier] if view.earlier else [view]


def _baseline(view: View, query: Query) -> dict[str, int]:
    """Return the version of each earlier day: the link's, or else the newest. 0 is a missing day."""
    versions = {info.day: info.version for info in view.source.days()} | versions_of(query.get("version", ""))
    return {day: versions.get(day, 0) for day in sorted(days_before(view.asked.days) - view.found.keys())}


def _named(source: Source, text: str, days: Set[str]) -> Found:
    """Look up those of the days to which a link's `version` gives a number."""
    versions = versions_of(text)
    named = sorted(days & versions.keys())
    return dict(zip(named, each(lambda day: _version(source, day, versions[day]), named), strict=True))


def _version(source: Source, day: str, version: int) -> Manifest | NotFound:
    """One that has expired fails the call, since no `skip_missing` is meant to pass over it."""
    if version:
        return source.manifest(day, version=version)
    try:
        source.manifest(day)
    except NotFound as error:
        return error
    return _missing_then(day)


def _missing_then(day: str) -> NotFound:
    return NotFound(f"{day} was missing when this page was first opened")


def _versions_text(versions: dict[str, int]) -> str:
    """Write them as `versions_of` reads them, or a single day's as its number."""
    days = defaultdict[int, list[str]](list)
    for day, version in versions.items():
        days[version].append(day)
    if len(versions) == 1:
        return str(*days)
    return ",".join(sorted(f"{run}:{n}" for n, own in days.items() for run in days_text(own).split(",")))


def _lines(notes: Sequence[Caveat]) -> list[str]:
    missing = {note.day: note.text for note in notes if note.kind == "missing"}
    lines = [note.text for note in notes]
    if len(missing) > MISSING_SHOWN:
        joined = f"{len(missing):,} days are left out, {days_text(sorted(missing))}. Of those, "
        lines = [joined + missing[max(missing)], *(note.text for note in notes if note.kind != "missing")]
    return list(map(in_a_pages_words, lines))
