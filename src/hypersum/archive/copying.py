"""Copies a cluster's published days into an archive, and lets those go that `keep_days` no longer keeps."""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.archive.objects import ArchiveFailure
from hypersum.archive.reading import BLOBS, ENTRIES, Archive, Entry, checked_blob, goes_on_from, refs_of
from hypersum.client.cluster import Cluster
from hypersum.errors import Corrupt, Denied, HypersumError, NotFound
from hypersum.periods import parse_day
from hypersum.plan.stored import Ref
from hypersum.protocol import api

BLOBS_AT_ONCE, DAYS_AT_ONCE = 16, 4


class Outcome(Struct):
    """What was done with one day."""

    day: str
    version: int = 0
    copied_bytes: int = 0
    checked_bytes: int = 0  # Of what the archive had already.
    expired: bool = False  # The cluster has let it go.
    stays: str = ""  # Why the cluster keeps it, though it is older than `keep_days`.
    error: str = ""


def parse_range(days: str) -> tuple[str, str]:
    """Return the first and the last day of `DAY`, `DAY..DAY` or `all`."""
    first, dots, last = days.partition("..")
    return ("0", "A") if days == "all" else (parse_day(first), parse_day(last if dots else first))


def for_each_day(days: Iterable[str], work: Callable[[Outcome, Executor], None]) -> Iterator[Outcome]:
    """Yield each day's outcome in turn. One that fails holds up no other, unless the archive itself fails."""

    def attempt(day: str) -> Outcome:
        try:
            work(outcome := Outcome(day), blobs)
        except ArchiveFailure:
            raise
        except HypersumError as error:
            outcome.error = str(error)
        return outcome

    blobs, pool = ThreadPoolExecutor(BLOBS_AT_ONCE), ThreadPoolExecutor(DAYS_AT_ONCE)
    try:
        yield from pool.map(attempt, days)
    finally:
        for one in pool, blobs:
            one.shutdown(wait=False, cancel_futures=True)


def all_sound(outcomes: Iterable[Outcome]) -> list[Outcome]:
    done = list(outcomes)
    if failed := [f"{outcome.day}: {outcome.error}" for outcome in done if outcome.error]:
        raise HypersumError("; ".join(failed))
    return done


def copy_days(cluster: Cluster, days: str, archive: Archive, *, check: bool = False) -> Iterator[Outcome]:
    """Copy the newest versions of these days. With `check`, read back what the archive has, and mend that.

    Days that `keep_days` lets go are handled too, whatever their dates, if the archive has some version.
    """
    (first, last), entries = parse_range(days), archive.entries()
    held = {one.day: one for one in _held_days(cluster)}
    if not (
        asked := {day for day, one in held.items() if first <= day <= last and (one.version or one.off_site)}
    ):
        raise NotFound(f"no published day matches {days}: see `hypersum days`")

    def work(outcome: Outcome, pool: Executor) -> None:
        day, own = held[outcome.day], entries.get(outcome.day, [])
        if not day.version:
            if day.off_site not in (entry.name for entry in own):
                raise NotFound(
                    f"it has expired from the cluster, into another archive than {archive.address}"
                )
            outcome.version, outcome.expired = day.last_version, True
            return
        outcome.version, outcome.stays = day.version.snapshot.version, day.stays
        entry = _copy(cluster, archive, day, own, outcome, pool, check=check or day.may_expire)
        if day.may_expire:
            cluster.call(api.Expire(day.day, day.version, entry.name), busy_s=120)
            outcome.expired = True

    due = {day for day, one in held.items() if one.may_expire and day in entries}
    # A range passes over days that have gone to another archive.
    wanted = (day for day in asked | due if held[day].version or day in entries or first == last)
    return for_each_day(sorted(wanted), work)


def _held_days(cluster: Cluster) -> list[api.HeldDay]:
    """Return the cluster's days, of which none may expire unless the caller is an admin."""
    days = cluster.call(api.ListVersions())
    try:
        if any(day.may_expire for day in days):
            cluster.call(api.ListTokens())
    except Denied:
        why = "only an admin's token removes it"
        return [replace(day, may_expire=False, stays=why) if day.may_expire else day for day in days]
    return days


def _entry_for(cluster: Cluster, archive: Archive, version: api.Version, entries: list[Entry]) -> Entry:
    """Return a version's entry. If it would hide files of its life, it is in `LIFE.1`, `LIFE.2` and so on."""
    new, newest, branch = Entry.of(version), {entry.life: entry for entry in entries}, 0
    while (last := newest.get(new.life)) and last.digest != new.digest:
        try:
            follows = goes_on_from(
                version.snapshot, cluster.part, archive.version(last).snapshot, archive.part
            )
        except (Corrupt, NotFound):  # Only its name is left to go by.
            follows = new.version >= last.version and new.packets >= last.packets
        if follows:
            break
        new = new._replace(life=f"{version.life}.{(branch := branch + 1)}")
    return new


def _copy(
    cluster: Cluster,
    archive: Archive,
    day: api.HeldDay,
    entries: list[Entry],
    outcome: Outcome,
    pool: Executor,
    *,
    check: bool,
) -> Entry:
    """Return the version's entry, once the archive has it. With `check`, all has just been read back."""
    assert day.version
    new = _entry_for(cluster, archive, day.version, entries)

    def blobs_of(entry: Entry) -> set[str]:
        return {ref.blob for ref in refs_of(archive.version(entry).snapshot, archive.part, pool.map)}

    last = [entry for entry in entries if entry.life == new.life][-1:]
    same = [entry for entry in last if entry.digest == new.digest]
    for entry in same or [entry for entry in entries if entry.name == day.same_as]:
        with suppress(Corrupt, NotFound):
            sizes = pool.map(lambda blob: len(archive.blob(blob)), blobs_of(entry) if check else ())
            outcome.checked_bytes = sum(sizes)
            return entry
    present = {f"{day.day}/{name}" for name in archive.objects.names(f"{BLOBS}/{day.day}")}
    trusted = set[str]()  # They were read back for an earlier version. Any others are from a run that died.
    with suppress(Corrupt, NotFound):
        trusted = blobs_of(last[0]) & present if last and not check else trusted

    def copy(ref: Ref) -> tuple[int, int]:
        """Return the bytes copied, and the bytes checked."""
        if ref.blob in present:
            with suppress(Corrupt, NotFound):
                return 0, len(archive.blob(ref.blob))
        data = cluster.whole_blob(ref, partial(checked_blob, ref.blob))
        archive.put_blob(ref.blob, data, mends=ref.blob in present)
        if archive.blob(ref.blob) != data:
            raise Corrupt(f"{archive.address} has other bytes under the name {ref.blob}")
        return len(data), 0

    refs = {ref.blob: ref for ref in refs_of(day.version.snapshot, cluster.part, pool.map)}
    for copied, checked in pool.map(copy, [ref for blob, ref in refs.items() if blob not in trusted]):
        outcome.copied_bytes += copied
        outcome.checked_bytes += checked
    # It must sort after the last one, whatever this machine's clock says.
    new = new._replace(written_ms=max([new.written_ms, *(entry.written_ms + 1 for entry in last)]))
    archive.objects.create(f"{ENTRIES}/{new.name}", data := msgspec.json.encode(day.version))
    archive.version(new)
    outcome.copied_bytes += len(data)
    return new
