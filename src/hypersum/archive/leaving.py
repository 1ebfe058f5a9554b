"""What `delete` does in archives: it reads a day back from the home, or withdraws a wrong one from all."""

import os
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from hypersum.archive.choosing import set_aside_wrong
from hypersum.archive.copying import copy_days
from hypersum.archive.entries import Entry
from hypersum.archive.expiring import require_present, why_outdone, why_stray
from hypersum.archive.objects import is_url, require_place
from hypersum.archive.reading import Archive
from hypersum.archive.runs import parse_range
from hypersum.client.cluster import Cluster
from hypersum.client.status import held_days
from hypersum.errors import HypersumError, NotFound
from hypersum.protocol import api


def _opened(home: api.Home) -> Archive:
    require_present(archive := Archive(require_place(home.place)), home)
    return archive


def expire_for_room(cluster: Cluster, home: api.Home, days: Collection[str], *, dry_run: bool) -> None:
    """Let these days expire now. Raise if any stays, as all do if the home has nothing of one."""
    try:
        entries = (archive := _opened(home)).all_entries()
    except HypersumError as error:
        raise HypersumError(
            f"nothing was deleted, since this machine can't read the home archive: {error}. "
            f"{api.OTHER_DELETIONS}"
        ) from error
    # To copy it unasked would keep for good what the operator may want to be rid of.
    if lacking := sorted(day for day in days if day not in entries):
        raise HypersumError(
            f"nothing was deleted, since {archive.address} lacks {lacking[0]}: run `hypersum archive` to it "
            f"first. {api.OTHER_DELETIONS}"
        )
    if dry_run:
        held = (one for one in held_days(cluster, for_room=True) if one.day in days)
        staying = {one.day: reason for one in held if (reason := _foreseen(cluster, archive, one))}
    else:
        left = (one for one in copy_days(cluster, "all", archive, for_room=days) if not one.expired)
        staying = {one.day: one.error or one.stays or "it has changed meanwhile" for one in left}
    if staying:
        count = f"{len(staying):,} of {len(days):,} days stay. " * (len(days) > 1)
        raise HypersumError(
            f"{count}{min(staying)} stays, since {staying[min(staying)]}. {api.OTHER_DELETIONS}"
        )


def _foreseen(cluster: Cluster, archive: Archive, day: api.HeldDay) -> str:
    """Return why a day would stay, as far as that shows without copying it and reading it back."""
    if day.stays or not day.version:
        return day.stays
    own = Entry.of(day.version)
    copied = max((one for one in archive.entries_of(day.day) if one.has_matrix_of(own)), default=None)
    return why_stray(cluster, day.version.snapshot) or (why_outdone(archive, copied) if copied else "")


def days_to_withdraw(cluster: Cluster, text: str) -> list[str]:
    """Return the days of a range that have captures, or have expired."""
    first, last = parse_range(text)
    held = (day for day in held_days(cluster) if first <= day.day <= last)
    if not (days := [day.day for day in held if day.has_captures or day.off_site]):
        raise NotFound(f"no day from {first} to {last} has captures or has expired: see `hypersum days`")
    return days


class Withdrawal(NamedTuple):
    failures: dict[str, HypersumError]  # By place.
    standing: list[tuple[str, str]]  # Each day, with a life of it that is no version of the deleted one.
    found: set[str]  # The days that some archive which was told has.


def withdraw_wrong(cluster: Cluster, home: api.Home | None, days: Collection[str]) -> Withdrawal:
    """Tell each archive that these days were wrong, as its next run would."""
    others, names, done = cluster.call(api.ListArchives(), busy_s=120), set(days), Withdrawal({}, [], set())
    places = [home.place, *others] if home else others
    held = {day.day: day for day in held_days(cluster) if day.day in names} if places else {}
    for place in places:
        try:
            _withdraw(archive := _opened(home) if home and place == home.place else _other(place), held)
            done.found.update(filter(archive.entries_of, held))
            left = (one for day in held for one in archive.standing(archive.entries_of(day)))
            done.standing.extend((one.day, archive.life_text(one)) for one in left)
        except HypersumError as error:
            done.failures[place] = error
    return done


def _other(place: str) -> Archive:
    address = require_place(place)
    # Any reader can name a folder. And one that another user has written in may be closed to its own runs.
    if not is_url(address) and Path(address).stat().st_uid != os.geteuid():
        raise HypersumError("it belongs to another user")
    if not (archive := Archive(address)).ids():
        raise NotFound("no archive is there, so check that it is mounted")
    return archive


def _withdraw(archive: Archive, held: dict[str, api.HeldDay]) -> None:
    # First, since a run drops its announcement once it has written the entry.
    for coming in (one for one in archive.announced() if one.day in held):
        if set_aside_wrong(archive, held[coming.day], archive.all_entries().get(coming.day, ()), coming):
            archive.sync(coming.day)
    entries = archive.all_entries(fresh=True)
    for day in held.values():
        if set_aside_wrong(archive, day, entries.get(day.day, ())):
            archive.sync(day.day)
