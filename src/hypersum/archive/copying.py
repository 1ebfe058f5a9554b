"""Copies a cluster's published days into an archive, and lets those go that `keep_days` no longer keeps."""

from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import Executor
from contextlib import suppress
from functools import partial
from threading import Lock

import msgspec
from msgspec.structs import replace

from hypersum.archive import aging
from hypersum.archive.choosing import require_right_origin, set_aside_wrong
from hypersum.archive.columns import fitting_columns
from hypersum.archive.deleting import confirmed, require_unmarked
from hypersum.archive.entries import Entry, cluster_of, entry_of
from hypersum.archive.expiring import Expiry, alike_by_name, entry_of_expired
from hypersum.archive.objects import is_url
from hypersum.archive.origins import with_latest_origin
from hypersum.archive.reading import (
    BLOBS,
    Archive,
    Undecided,
    checked_blob,
    goes_on_from,
    receipts_of,
    refs_of,
)
from hypersum.archive.runs import (
    NoSuchDay,
    Outcome,
    for_each_day,
    parse_range,
    with_archived_caveats,
)
from hypersum.archive.taps import copy_taps
from hypersum.client.cluster import Cluster
from hypersum.client.status import held_days
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.plan import records
from hypersum.plan.columns import Columns
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.store.folder import CATALOG_FILE
from hypersum.store.payload import TRAILER_BYTES


def all_sound(outcomes: Iterable[Outcome]) -> list[Outcome]:
    done = list(outcomes)
    if failed := [f"{outcome.day}: {outcome.error}" for outcome in done if outcome.error]:
        raise HypersumError("; ".join(failed))
    return done


def copy_days(
    cluster: Cluster,
    days: str,
    archive: Archive,
    *,
    check: bool = False,
    expire_here: bool = False,
    age_rule_days: int = 0,
    for_room: Collection[str] = (),
) -> Iterator[Outcome]:
    """Copy the newest versions of these days. With `check`, read back what the archive has, and mend that.

    Days that have expired or may are handled too, whatever their dates, if the archive has some version.
    `age_rule_days` is the operator's word that the archive removes objects of that age.
    With `for_room`, only those days are handled, and each may expire whatever its age.
    """
    first, last = parse_range(days)
    if archive.life:
        raise HypersumError(f"days are copied to an archive, and not to a life: leave out #{archive.life}")
    if not is_url(archive.address) and CATALOG_FILE in archive.objects.names(""):
        raise HypersumError(
            f"{archive.address} has the {CATALOG_FILE} of a `build` or a cluster, which hides an archive "
            "from its readers: give another folder, or move that store out of it"
        )
    held = {one.day: one for one in held_days(cluster, for_room=bool(for_room))}
    entries = archive.all_entries()  # Only now, so that it has each day that another run has let go.
    known = [day for day, one in held.items() if one.version or one.off_site]
    doubted = {day for day in entries if archive.may_be_refused(day) or (day in held and held[day].wrong)}
    known += entries if check else doubted
    asked = {day for day in for_room or known if first <= day <= last}
    if not (asked or (expire_here and days == "all")):  # A new cluster may be given its home.
        raise NoSuchDay(f"no published day matches {days}: see `hypersum days`")
    expiry = Expiry(cluster, archive, held.values(), here=expire_here, age_rule_days=age_rule_days)
    if last_known := max(filter(None, map(entry_of, held.values())), default=None):
        copy_taps(cluster, archive, cluster_of(last_known.life))
    # A version must be no older than the listing, or another run's entry would look like a roll-back.
    for now in held_days(cluster, for_room=bool(for_room)):
        if now.day in held and held[now.day].version:
            held[now.day] = now if now.version else api.HeldDay(now.day)

    thinning = Lock()  # One day takes all the memory that a run should.

    def work(outcome: Outcome, pool: Executor) -> None:
        day, own = held.get(outcome.day) or api.HeldDay(outcome.day), entries.get(outcome.day, [])
        entry, checks = None, check and day.day in asked
        # First, so that no reader gets what was deleted, even if this run ends here.
        outcome.set_aside = set_aside_wrong(archive, day, own)
        if day.day not in wanted:
            outcome.undecided = "" if expiry.has_aged_out(day) else _why_refused(archive, day.day, own)
            return
        outcome.aged_out = expiry.has_aged_out(day)
        if day.aging == "remove" and expiry.may_age and (gone := entry_of(day)):
            aging.remove(archive, day.day, cluster_of(gone.life), pool)
            expiry.note_aged(day)
            outcome.version, outcome.removed = day.last_version, True
        if outcome.aged_out:
            for other in archive.standing(own) if checks and not expiry.may_be_partly_gone(day) else ():
                outcome.version = outcome.version or other.version
                outcome.checked_bytes += archive.read_back(other, pool.map)
            return
        if day.version:
            outcome.version = day.version.snapshot.version
            outcome.stays = day.stays
            if day.may_expire:
                outcome.stays = expiry.obstacle(day.version.snapshot, for_room=bool(for_room))
            goes = day.may_expire and not outcome.stays
            entry = _copy(cluster, archive, day, own, outcome, pool, check=checks or goes)
            if outcome.copied_bytes and _is_overtaken(cluster, archive, day, sorted({*own, entry}), outcome):
                return
            if archive.is_set_aside(entry):
                outcome.outdated = (
                    f"the cluster has a version of {day.day} that {archive.address} has set aside: "
                    "`delete --wrong` the day and take it back, or `--choose` its life"
                )
            elif day.version.snapshot.is_whole and not day.is_archived:
                for_taps = expiry.free_taps(day.version)
                outcome.taps_wait = expiry.why_taps_wait(day)
                if goes and for_taps:
                    goes, outcome.stays = False, for_taps
            if goes:
                outcome.stays = expiry.let_go(day.version, entry, for_room=bool(for_room))
                outcome.expired = not outcome.stays
        elif day.off_site:
            outcome.version, outcome.expired = day.last_version, True
            if entry := entry_of_expired(archive, day):
                entry = _amend(archive, entry, day, outcome)
                outcome.checked_bytes = archive.read_back(entry, pool.map) if checks else 0
                if day.aging == "thin" and expiry.may_age:
                    with thinning:
                        outcome.thinned = aging.thin(archive, day, entry, pool)
                    expiry.note_aged(day)
                    return
            elif day.day in expiry.lost or (own and not alike_by_name(archive, day)) or first == last:
                raise NotFound(_lack_text(archive, day, is_lost=day.day in expiry.lost))
            outcome.elsewhere = not entry
        own = [*own, entry] if entry else own
        outcome.undecided = _why_refused(archive, day.day, own)
        standing = archive.standing(own)
        if entry in standing and not outcome.undecided and (given := archive.preferred_to(entry, standing)):
            outcome.passed_over = (
                f"the archive's readers get {day.day} from {archive.life_text(given)}, which has other files "
                "than the cluster's: `delete --wrong` the day and take it back, or `--choose` a life"
            )
        for other in standing if checks else ():
            if other != entry:
                outcome.version = outcome.version or other.version
                outcome.checked_bytes += archive.read_back(other, pool.map)

    due = {day for day, one in held.items() if one.may_expire and day in entries}
    expired = {day for day, one in held.items() if one.off_site and day in entries}.union(expiry.lost)
    expired |= {day for day, one in held.items() if one.aging == "remove"}
    wanted = asked if for_room else asked | due | expired
    outcomes = for_each_day(sorted(wanted if for_room else wanted | doubted), work)
    return (
        one
        for one in outcomes
        if one.day in asked
        or one.day in due
        or one.copied_bytes
        or one.error
        or one.set_aside
        or one.undecided
        or one.thinned
        or one.removed
    )


def _is_overtaken(
    cluster: Cluster,
    archive: Archive,
    day: api.HeldDay,
    entries: list[Entry],
    outcome: Outcome,
    coming: Entry | None = None,
) -> bool:
    """Return whether the day has been deleted as wrong during this run, and tell the archive if so."""
    [latest] = cluster.call(api.ListVersions(only=day.day), busy_s=120)
    if is_news := {one.said_ms for one in latest.wrong} != {one.said_ms for one in day.wrong}:
        # The deletion has written its own verdicts, and a choice may have come before it.
        entries = sorted({*entries, *archive.all_entries(fresh=True).get(day.day, ())})
    late = set_aside_wrong(archive, latest, entries, coming)
    outcome.set_aside += late
    return bool(late) or is_news


def _why_refused(archive: Archive, day: str, entries: list[Entry]) -> str:
    """Return why its readers are refused a day, unless that is because the operator has withdrawn it."""
    try:
        if (standing := archive.standing(entries)) or (entries and not archive.is_withdrawn(day)):
            archive.for_readers(standing or archive.newest(day))
    except Undecided as error:
        return str(error)
    return ""


def _lack_text(archive: Archive, day: api.HeldDay, *, is_lost: bool) -> str:
    if is_lost:
        return (
            f"it expired into {archive.address}, which has lost its entry {day.off_site}: put that back, "
            f"take the day back from another archive, or run `hypersum delete {day.day} --give-up`. "
            "If the archive has a rule that removes old objects, say so with --age-rule DAYS"
        )
    return (
        f"its version {day.last_version} has expired from the cluster, into another archive than "
        f"{archive.address}: to copy it here, first take it back from there"
    )


def _amend(archive: Archive, entry: Entry, day: api.HeldDay, outcome: Outcome) -> Entry:
    """Return an expired day's entry, once it has all that the cluster has been told since."""
    told = replace(day, version=(old := archive.version(entry)).joined(day.marks))
    if told.version == old:
        return entry
    new = with_archived_caveats(archive, told, archive.all_entries()[day.day])
    outcome.copied_bytes += len(msgspec.json.encode(new))
    return archive.put_entry(new, entry.life, [entry], day.at_ms)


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


def _signers(cluster: Cluster, version: api.Version) -> tuple[str, ...]:
    """While a late file is unpublished, only the manifest has those with which the day came back."""
    if not version.signed_off:
        with suppress(Corrupt, NotFound):
            manifest = records.decode_manifest(cluster.part(root := version.snapshot.manifest), root.ref)
            return tuple(sorted(manifest.without_sign_offs(version.snapshot.withdrawn).signed_off))
    return version.signed_off


def _as_taken(
    cluster: Cluster, archive: Archive, day: api.HeldDay, entries: list[Entry]
) -> tuple[Entry, api.Version] | None:
    """Return the entry that an unchanged matrix came from, and its version with that entry's blobs."""
    origin = Entry.parse(day.same_as)
    if not (day.version and origin and (found := [one for one in entries if one.digest == origin.digest])):
        return None
    own, old = day.version.snapshot, archive.version(found[-1]).snapshot
    columns, archived = Columns.of(own), Columns.of(old)
    if columns and (not archived or columns.form != archived.form):  # Another entry has given it those since.
        return None
    last = [entry for entry in entries if entry.life == day.version.life][-1:]
    if any(e.version > own.version or archive.version(e).snapshot.manifest != old.manifest for e in last):
        return None
    snapshot = archived.given_to(replace(own, manifest=old.manifest))
    return found[-1], replace(day.version, snapshot=snapshot, signed_off=_signers(cluster, day.version))


def _with_archived_columns(
    cluster: Cluster, archive: Archive, version: api.Version, entries: list[Entry]
) -> api.Version:
    """Return a version with the table that the cluster has lost, if an entry has it."""
    own = version.snapshot
    found = fitting_columns(archive, entries, receipts_of(own, cluster.part), least_cutoff=own.cutoff)
    return replace(version, snapshot=(Columns.of(own) or next(found, Columns())).given_to(own))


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

    def put_entry(version: api.Version, life: str) -> Entry:
        outcome.copied_bytes += len(msgspec.json.encode(version))
        # A deletion either comes before this question or sees the announcement, whenever the run is killed.
        with archive.announcing(version, life) as coming:
            _is_overtaken(cluster, archive, day, entries, outcome, coming)
            entry = archive.put_entry(version, life, entries, day.at_ms)
        return confirmed(archive, entry, pool)

    def require(entry: Entry) -> None:
        """Raise unless the archive has an entry's blobs. One that lacks any is read back, and mended."""
        nonlocal check
        if check := check or not archive.has_blobs(entry, pool.map):
            outcome.checked_bytes = archive.read_back(entry, pool.map)

    assert day.version
    require_unmarked(archive, day.day, day.version.life)
    day = with_latest_origin(cluster, archive, day, entries)
    require_right_origin(archive, day, entries)
    day = replace(day, version=with_archived_caveats(archive, day, entries))
    assert day.version
    with suppress(Corrupt, NotFound):
        if taken := _as_taken(cluster, archive, day, entries):
            origin, version = taken
            require(origin)
            last = [entry for entry in entries if entry.life == version.life][-1:]
            is_there = last and last[0].digest == Entry.of(version).digest
            return last[0] if is_there else put_entry(version, version.life)
    new = _entry_for(cluster, archive, day.version, entries)
    last = [entry for entry in entries if entry.life == new.life][-1:]
    whole = _with_archived_columns(cluster, archive, day.version, last)
    with suppress(Corrupt, NotFound):
        if last and last[0].digest == Entry.of(whole).digest:
            require(last[0])
            return last[0]
    present = {f"{day.day}/{name}" for name in archive.objects.names(f"{BLOBS}/{day.day}")}
    trusted = set[str]()  # They were read back for an earlier version. Any others are from a run that died.
    with suppress(Corrupt, NotFound):
        trusted = archive.blobs_of(last[0], pool.map) & present if last and not check else trusted

    def copy(ref: Ref) -> tuple[int, int]:
        """Return the bytes copied, and the bytes checked."""
        if ref.blob in present:
            with suppress(Corrupt, NotFound):
                return 0, archive.size(ref.blob)
        data = cluster.whole_blob(ref, partial(checked_blob, ref.blob))
        archive.put_blob(ref.blob, data, mends=ref.blob in present)
        if archive.checksum(ref.blob) != data[-TRAILER_BYTES:]:
            raise Corrupt(f"{archive.address} has other bytes under the name {ref.blob}")
        return len(data), 0

    refs = {ref.blob: ref for ref in refs_of(day.version.snapshot, cluster.part, pool.map)}
    for copied, checked in pool.map(copy, [ref for blob, ref in refs.items() if blob not in trusted]):
        outcome.copied_bytes += copied
        outcome.checked_bytes += checked
    if check and whole != day.version:
        try:
            rest = {ref.blob for ref in refs_of(whole.snapshot, archive.part, pool.map)} - refs.keys()
            outcome.checked_bytes += sum(pool.map(archive.size, rest))
        except (Corrupt, NotFound) as error:
            put_entry(day.version, new.life)
            raise Corrupt(
                f"it now lacks bytes and services, since their only copy is damaged: {error}"
            ) from error
    return put_entry(whole, new.life)
