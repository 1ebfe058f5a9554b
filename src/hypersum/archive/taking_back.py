"""Gives a cluster days from an archive, with their receipts, so that their files count no second time.

A blob's name is never used twice, and its holders are new. So the records that name blobs are written anew,
from the tiles up. One commit then makes the day appear, and what a failed try has stored is swept away.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from itertools import chain, count

from msgspec.structs import replace

from hypersum.archive.choosing import is_wrong
from hypersum.archive.columns import fitting_columns
from hypersum.archive.entries import Entry
from hypersum.archive.expiring import alike_by_name, entry_of_expired
from hypersum.archive.lives import branches_beside, own_lives
from hypersum.archive.originals import NotLeft, Originals, copy_name
from hypersum.archive.origins import with_latest_origin
from hypersum.archive.reading import (
    Archive,
    Undecided,
    goes_on_from,
    mapped,
    receipts_of,
    refs_of,
    with_checksum,
    without_captures,
)
from hypersum.archive.room import Room, stored_bytes
from hypersum.archive.runs import (
    Outcome,
    for_each_day,
    parse_range,
    with_archived_caveats,
)
from hypersum.archive.thinning import is_thinned
from hypersum.client.cluster import Cluster
from hypersum.client.status import held_days
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.plan import pages, records
from hypersum.plan.columns import Columns
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Page, Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.uploads import RESUMABLE_LEASE_S
from hypersum.store.blob_names import epoch_of


def take_days_back(cluster: Cluster, days: str, archive: Archive) -> Iterator[Outcome]:
    (first, last), entries = parse_range(days), archive.entries()
    if not (asked := [day for day in entries if first <= day <= last]):
        raise NotFound(
            f"no day in {archive.address} matches {days}: check the address, and see `hypersum days`"
        )
    held, room = {one.day: one for one in held_days(cluster)}, Room(cluster)

    def work(outcome: Outcome, pool: Executor) -> None:
        day = held.get(outcome.day) or api.HeldDay(outcome.day)
        if first != last and not (day.version or day.off_site) and archive.is_withdrawn(day.day):
            outcome.undecided = f"{day.day} has been withdrawn as wrong, so it is left out"
            return
        known = day.version and with_archived_caveats(archive, day, archive.all_entries()[day.day])
        if known and known != day.version:
            cluster.call(api.TakeCaveats(day.day, known), busy_s=120)
            outcome.took_caveats = True
        if day.version and (day.is_lost or _gains_columns(cluster, archive, day)):
            with room.taking(_mending_bytes(archive, pool, day)):
                _mend(cluster, archive, pool, day, outcome)
        else:
            _take_back(cluster, archive, pool, room, day, outcome)

    return for_each_day(asked, work)


def _take_back(
    cluster: Cluster, archive: Archive, pool: Executor, room: Room, day: api.HeldDay, outcome: Outcome
) -> None:
    entry, is_as_it_left = _chosen(archive, day)
    version = archive.version(entry)
    if day.version and _has_already(cluster, archive, day, entry):
        cluster.call(api.RequireMatrix(day.day), busy_s=120)
        outcome.version = day.last_version
        return
    if day.has_captures:
        raise HypersumError(api.NOT_EMPTY)
    if entry.life != archive.life and is_wrong(archive, day, entry):
        raise HypersumError(
            "this version was deleted as wrong: take the day from an archive that has its replacement. "
            f"To have it all the same, name {archive.life_text(entry)}"
        )
    if is_thinned(version.snapshot):
        raise HypersumError(
            "`keep_hours_days` has thinned it, so no cluster could add a file to it: "
            "read it where it is, or take it back from an archive that has its hours"
        )
    if day.off_site:
        version = with_archived_caveats(
            archive, replace(day, version=version), archive.all_entries()[day.day]
        )
    # No number may name two matrices.
    number = day.last_version if is_as_it_left else max(entry.version, day.last_version + 1)
    with (
        room.taking(stored_bytes(refs_of(version.snapshot, archive.part, pool.map))),
        _leased(cluster) as owner,
    ):
        writer = _Writer(cluster, archive, pool, day.day, owner)
        signers = version.joined(day.marks).signed_off
        source = version.snapshot.manifest.digest
        snapshot = writer.snapshot(replace(version.snapshot, version=number), signers)
        version = replace(version, snapshot=snapshot, taken_from=entry.name)
        call = api.TakeBack(day.day, version, day.last_version, day.off_site)
        cluster.call(replace(call, source=source, is_named=entry.life == archive.life), busy_s=120)
    outcome.version, outcome.copied_bytes = number, sum(writer.sizes)


def _has_already(cluster: Cluster, archive: Archive, day: api.HeldDay, entry: Entry) -> bool:
    own = with_latest_origin(cluster, archive, day, archive.all_entries()[day.day]).version
    assert own
    if (origin := Entry.parse(own.taken_from)) and origin.covers(entry):
        return True
    if entry.life not in own_lives(archive, own.life, archive.all_entries()[own.day]):
        return False
    old = archive.version(entry)
    snapshot = old.snapshot if old.life == own.life else replace(old.snapshot, version=0)
    return goes_on_from(own.snapshot, cluster.part, snapshot, archive.part)


def _equal_of(archive: Archive, day: api.HeldDay) -> tuple[Snapshot, bool]:
    """Return an entry's copy of a day's matrix, or else the cluster's, and whether it has its receipts."""
    assert day.version
    own, origin = day.version.snapshot, Entry.parse(day.same_as)
    for entry in (one for one in reversed(archive.entries_of(day.day)) if one.packets == own.packets):
        with suppress(Corrupt, NotFound):
            snapshot = archive.version(entry).snapshot
            if origin and origin.digest == entry.digest:
                return snapshot, False
            if snapshot.manifest.digest in day.equal_manifests:
                return snapshot, True
    return own, True


def _archived_columns(archive: Archive, day: api.HeldDay, receipts: Iterable[Receipt]) -> Iterator[Columns]:
    """Yield those from which the cluster can go on, with the captures that it has."""
    return fitting_columns(archive, archive.entries_of(day.day)[::-1], receipts, least_cutoff=day.last_gone)


def _gains_columns(cluster: Cluster, archive: Archive, day: api.HeldDay) -> bool:
    """Whether the archive has columns that the cluster lacks, and can't count again."""
    assert day.version
    is_stuck = day.columns.cutoff < day.last_gone
    return is_stuck and any(_archived_columns(archive, day, receipts_of(day.version.snapshot, cluster.part)))


def _mended_columns(writer: "_Writer", day: api.HeldDay, archived: Iterable[Columns]) -> Columns:
    """Store the first that are whole: the day's own, unless those need a capture that is gone, or others."""
    own, failures = [day.columns] if day.columns else [], list[Exception]()
    is_enough = day.columns and day.columns.cutoff >= day.last_gone
    for columns in chain(own, archived) if is_enough else chain(archived, own * day.is_lost):
        try:
            return writer.columns(columns)
        except NotLeft as error:
            failures.append(error)
    if failures and not _has_lost_packets(day):  # Otherwise those come first.
        text = f"its packets are whole, but it has lost part of its bytes and services, {failures[0]}"
        remedy = f". `hypersum delete {day.day} --captures` does without them, and keeps the packets' matrix"
        raise NotFound(text + remedy * day.is_lost) from failures[0]
    return Columns()


def _has_lost_packets(day: api.HeldDay) -> bool:
    return day.is_lost and not day.lost_only_bytes


def _replacing_text(archive: Archive, pool: Executor, day: api.HeldDay) -> str:
    """A deletion takes all that is left, so it is named only if a whole entry can replace lost packets."""
    for entry in archive.standing(archive.entries_of(day.day)) if _has_lost_packets(day) else ():
        with suppress(Corrupt, NotFound):
            archive.read_back(entry, pool.map)
            return (
                f". To have this archive's version {entry.version} instead, first run `hypersum delete "
                f"{day.day} --unarchived`. That deletes any later files too, so first see that the taps "
                "still have them"
            )
    return ""


def _mending_bytes(archive: Archive, pool: Executor, day: api.HeldDay) -> int:
    """A mending writes the whole day anew. Its own lists may be lost, so go by the nearest entry's."""
    assert day.version
    smaller = [
        entry for entry in archive.entries_of(day.day) if entry.packets <= day.version.snapshot.packets
    ]
    with suppress(Corrupt, NotFound):
        if entry := max(smaller, key=lambda one: (one.packets, one.written_ms), default=None):
            return stored_bytes(refs_of(archive.version(entry).snapshot, archive.part, pool.map))
    return 0


def _mend(cluster: Cluster, archive: Archive, pool: Executor, day: api.HeldDay, outcome: Outcome) -> None:
    """Put back a matrix that has lost some blobs. The day keeps its record, and so its later captures."""
    assert day.version
    own, (snapshot, is_own) = day.version.snapshot, _equal_of(archive, day)
    with _leased(cluster) as owner:
        source = Originals(cluster, archive, day.version)
        writer = _Writer(cluster, source, pool, day.day, owner, is_own=is_own)
        snapshot = Columns().given_to(
            replace(snapshot, version=day.last_version + 1, withdrawn=own.withdrawn)
        )
        try:
            snapshot = writer.snapshot(snapshot, day.version.signed_off)
        except NotLeft as error:
            fate = "has lost" if _has_lost_packets(day) else "can't read"
            text = f"the cluster {fate} part of its version {own.version}, {error}"
            raise NotFound(text + _replacing_text(archive, pool, day)) from error
        archived = _archived_columns(archive, day, receipts_of(snapshot, cluster.part))
        snapshot = _mended_columns(writer, day, archived).given_to(snapshot)
        call = api.TakeBack(day.day, replace(day.version, snapshot=snapshot), day.last_version, "")
        cluster.call(replace(call, mends=own.manifest.digest), busy_s=120)
    outcome.version, outcome.copied_bytes = snapshot.version, sum(writer.sizes)


def _chosen(archive: Archive, day: api.HeldDay) -> tuple[Entry, bool]:
    """Return the entry to take, and whether it has the very matrix that expired."""
    if not (gone := Entry.parse(day.off_site)):
        return _only(archive, archive.newest(day.day)), False
    entries = archive.all_entries()[day.day]
    own = entry_of_expired(archive, day)
    if own and (not day.lacks_marks or any(entry.digest == gone.digest for entry in entries)):
        heirs = archive.lives_after(gone._replace(life=own.life), entries)
        branches = branches_beside(archive, own.life, entries) - heirs
        offered = archive.entries_of(day.day)
        choices = [own] * (own in offered and not archive.is_set_aside(own))
        if choices := choices + [one for one in archive.standing(offered) if one.life in heirs | branches]:
            entry = _only(archive, choices)
            if entry.life in branches:
                _require_files(archive, entry, own)
            is_proven = day.off_site_files or any(one.digest == gone.digest for one in entries)
            return entry, bool(is_proven) and (entry.life, entry.version) == (own.life, gone.version)
    if not (own or day.lacks_marks) and (alike := alike_by_name(archive, day)):
        raise Undecided(
            f"it has expired as {day.off_site}, and nothing shows that this archive's version has the same "
            f"files. Take it from the home, or, if the site has not gone back to old disks or a backup since "
            f"that day, from {archive.life_text(alike)}"
        )
    raise NotFound(
        f"it has expired into an archive as {day.off_site}, which this address lacks or has set aside. "
        f"To take another copy instead, first run `hypersum delete {day.day} --give-up`"
    )


def _require_files(archive: Archive, entry: Entry, own: Entry) -> None:
    """Sign-offs rest on the files that expired, so to drop any of those is a deletion."""
    new, old = (replace(archive.version(one).snapshot, version=0) for one in (entry, own))
    if not goes_on_from(new, archive.part, old, archive.part):
        raise HypersumError(
            f"that life lacks some files of {own.life}, as which the day expired. "
            f"To do without those, first run `hypersum delete {own.day} --give-up`"
        )


def _only(archive: Archive, entries: list[Entry]) -> Entry:
    if len(entries) > 1:
        choices = " or ".join(map(archive.life_text, entries))
        raise HypersumError(f"the archive has it from several clusters or lives: take it from {choices}")
    return entries[0]


@contextmanager
def _leased(cluster: Cluster) -> Iterator[str]:
    """Yield an id under which blobs are kept, though no day names them yet."""

    def renew() -> None:
        while not ended.wait(RESUMABLE_LEASE_S / 6):
            with suppress(HypersumError):  # If the lease runs out, the commit is refused.
                cluster.call(api.HoldBlobs(owner))

    owner, ended = cluster.call(api.HoldBlobs(), busy_s=120), threading.Event()
    threading.Thread(target=renew, daemon=True).start()
    try:
        yield owner
    except HypersumError:
        ended.set()
        with suppress(HypersumError):  # They may be filling the disks.
            cluster.call(api.HoldBlobs(owner, ends=True))
        raise
    finally:
        ended.set()


class _Writer:
    """Stores one day's blobs in the cluster, under new names."""

    def __init__(
        self,
        cluster: Cluster,
        source: Archive | Originals,
        pool: Executor,
        day: str,
        owner: str,
        *,
        is_own: bool = False,
    ) -> None:
        """If the receipts are the day's own present ones, they go on naming their captures."""
        self._is_own = is_own
        self._cluster, self._source, self._pool, self._day, self._owner = cluster, source, pool, day, owner
        self._numbers, self.sizes = count(), list[int]()

    def _put(self, old: Ref, data: bytes) -> Ref:
        """Blobs that one node wrote go to one node again, so that a tile's additions lie beside it."""
        blob = f"{self._day}/{self._owner}.{copy_name(old.blob, next(self._numbers))}"
        self.sizes.append(len(data))
        return self._cluster.put_blob(blob, data, place=hash((self._day, old.holders[:1])))

    def _put_records(self, contents: dict[Part, bytes]) -> dict[Part, Part]:
        ref, offset, parts = (
            self._put(next(iter(contents)).ref, with_checksum(b"".join(contents.values()))),
            0,
            {},
        )
        for old, data in contents.items():
            parts[old] = Part(replace(ref, offset=offset, size=len(data)), records.digest(data))
            offset += len(data)
        return parts

    def snapshot(self, snapshot: Snapshot, signers: Collection[str] = ()) -> Snapshot:
        """The `signers` vouch for it, whatever they had said when its manifest was written."""
        new = mapped(snapshot, Part, lambda root: self._manifest(root, snapshot, signers))
        return replace(new, withdrawn=tuple(tap for tap in new.withdrawn if tap not in signers))

    def columns(self, columns: Columns) -> Columns:
        return Columns(*mapped(columns, Part, self._manifest))

    def _manifest(self, root: Part, snapshot: Snapshot | None = None, signers: Collection[str] = ()) -> Part:
        """Store all that a manifest names and then itself, and return where it now is."""
        source, each = self._source, self._pool.map
        manifest = records.decode_manifest(source.part(root), root.ref)
        read = source.reader_of(manifest) if isinstance(source, Originals) else source.part
        contents = dict(zip(manifest.parts(), each(read, manifest.parts()), strict=True))
        move = self._copy_tiles([contents[part] for part in manifest.tile_lists()])
        whole_pages = {period.page for period in manifest.periods.values()}
        whole_pages |= {
            b.tiles for period in manifest.periods.values() for b in period.bands if not b.summary
        }
        for part in set(manifest.tile_lists()):
            page = records.unpack(contents[part], Page if part in whole_pages else pages.TileList)
            contents[part] = records.pack(mapped(page, Ref, move))
        epoch = epoch_of(self._owner) + 1  # No earlier deletion of the day ends a receipt with this one.
        for part in (part for run in manifest.lists for part in run.parts):
            if self._is_own and records.digest(contents[part]) == part.digest:
                continue
            items = without_captures(contents[part])
            contents[part] = records.encode(
                [r if isinstance(r, int) else replace(r, epoch=epoch) for r in items]
            )
        by_blob = defaultdict[str, dict[Part, bytes]](dict)
        for part in sorted(contents, key=lambda part: part.ref.offset):
            by_blob[part.ref.blob][part] = contents[part]
        parts = {old: new for some in each(self._put_records, by_blob.values()) for old, new in some.items()}
        if snapshot and root == snapshot.manifest:
            manifest = manifest.without_sign_offs(snapshot.withdrawn).with_sign_offs(signers)
            manifest = replace(manifest, version=snapshot.version)
        return self._put_records({root: records.encode_manifest(mapped(manifest, Part, parts.__getitem__))})[
            root
        ]

    def _copy_tiles(self, lists: list[bytes]) -> Callable[[Ref], Ref]:
        """Copy the blobs of the tiles in these lists, and return what turns an old `Ref` into the new."""
        old = {ref.blob: ref for data in lists for tile in pages.tiles_of(data) for ref in tile.refs}
        copies = self._pool.map(lambda ref: self._put(ref, self._source.tiles(ref)), old.values())
        new = dict(zip(old, copies, strict=True))
        return lambda ref: replace(new[ref.blob], offset=ref.offset, size=ref.size)
