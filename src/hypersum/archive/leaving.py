"""What `delete` does in the home archive: it reads a day back before it goes, or withdraws a wrong one."""

from collections.abc import Collection

from hypersum.archive.choosing import set_aside_wrong
from hypersum.archive.copying import copy_days
from hypersum.archive.expiring import require_present
from hypersum.archive.objects import require_place
from hypersum.archive.reading import Archive
from hypersum.archive.runs import parse_range
from hypersum.client.cluster import Cluster
from hypersum.client.status import held_days
from hypersum.errors import HypersumError, NotFound
from hypersum.protocol import api


def _opened(home: api.Home) -> Archive:
    require_present(archive := Archive(require_place(home.place)), home)
    return archive


def expire_for_room(cluster: Cluster, home: api.Home, days: Collection[str]) -> None:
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
    if staying := [one for one in copy_days(cluster, "all", archive, for_room=days) if not one.expired]:
        first = staying[0]
        count = f"{len(staying):,} of {len(days):,} days stay. " * (len(days) > 1)
        reason = first.error or first.stays or "it has changed meanwhile"
        raise HypersumError(f"{count}{first.day} stays, since {reason}. {api.OTHER_DELETIONS}")


def days_to_withdraw(cluster: Cluster, text: str) -> list[str]:
    """Return the days of a range that have captures, or have expired."""
    first, last = parse_range(text)
    held = (day for day in held_days(cluster) if first <= day.day <= last)
    if not (days := [day.day for day in held if day.has_captures or day.off_site]):
        raise NotFound(f"no day from {first} to {last} has captures or has expired: see `hypersum days`")
    return days


def withdraw_wrong(cluster: Cluster, home: api.Home, days: Collection[str]) -> None:
    """Tell the home that these days have been deleted as wrong, as its next run would."""
    archive, names = _opened(home), set(days)
    held = {day.day: day for day in held_days(cluster) if day.day in names}
    # First, since a run drops its announcement once it has written the entry.
    for coming in (one for one in archive.announced() if one.day in held):
        if set_aside_wrong(archive, held[coming.day], archive.all_entries().get(coming.day, ()), coming):
            archive.sync(coming.day)
    entries = archive.all_entries(fresh=True)
    for day in held.values():
        if set_aside_wrong(archive, day, entries.get(day.day, ())):
            archive.sync(day.day)
