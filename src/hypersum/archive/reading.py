"""An archive as a `Source`. It needs no cluster.

Blobs lie in it as on a node, each with its checksum. An *entry* names a version's manifest, and is written
only after all of that version's blobs have been read back. So every entry stands for a whole day.
"""

import os
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import permutations
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from hypersum import paths
from hypersum.archive import fences
from hypersum.archive.entries import Entry, Verdict, Word, cluster_of, may_replace, trunk_of
from hypersum.archive.objects import ArchiveFailure, BucketObjects, FolderObjects, is_url
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.forks import Lock
from hypersum.matrix.tile import slice_tile
from hypersum.plan import pages, records
from hypersum.plan.day import Snapshot
from hypersum.plan.deleted_files import file_key
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import DayInfo, Manifest, Measured, Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.retracted import Retracted
from hypersum.plan.retraction import counts, without
from hypersum.plan.stopped_taps import with_silent
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Version
from hypersum.store.payload import TRAILER_BYTES, trailer
from hypersum.store.source import Source

T = TypeVar("T")
K = TypeVar("K")

ENTRIES, BLOBS, MENDED, IDS, VERDICTS = "versions", "days", "mended", "id", "verdicts"
COMING = "coming"
LISTING_S = 2.0  # For so long, one list of the entries serves all who ask.
_WITHOUT_BYTES = (
    "it was archived without them. The next `archive --to` brings any that the cluster has. If it has none"
)


class Undecided(HypersumError):
    """Nothing that an archive has says which life of a day is the right one."""


def split_address(address: str | Path) -> tuple[str, str]:
    """Return the folder or URL, and the life or cluster that an ending such as `#3fa91c07d2e4-0` chooses."""
    found = re.fullmatch(r"(.*)#([0-9a-f]{12}(?:-[0-9.]+)?)", str(address))
    return (found[1], found[2]) if found else (str(address), "")


def is_archive(address: str | Path) -> bool:
    return is_url(address) or paths.is_dir(Path(split_address(address)[0], ENTRIES))


def has_entries(folder: Path) -> bool:
    return any(Entry.parse(path.name) for path in paths.listed(folder / ENTRIES))


def with_checksum(payload: bytes) -> bytes:
    return payload + trailer(records.digest(payload))


def checked_blob(name: str, data: bytes) -> bytes:
    if data[-TRAILER_BYTES:] != trailer(records.digest(memoryview(data)[:-TRAILER_BYTES])):  # type: ignore[arg-type]
        raise Corrupt(f"{name} fails its checksum")
    return data


def mapped(value: T, kind: type[K], change: Callable[[K], K]) -> T:
    """Return a record with every `kind` in it changed, at any depth."""

    def of(one: Any) -> Any:
        if isinstance(one, kind):
            return change(one)
        if isinstance(one, msgspec.Struct):
            return replace(one, **of(asdict(one)))
        if isinstance(one, dict):
            return {key: of(item) for key, item in one.items()}
        return tuple(map(of, one)) if isinstance(one, tuple) else one

    return of(value)  # type: ignore[no-any-return]


def roots_of(snapshot: Snapshot) -> list[Part]:
    """Return the manifests of all of a snapshot's matrices."""
    found: dict[Part, Part] = {}
    mapped(snapshot, Part, lambda part: found.setdefault(part, part))
    return list(found)


def refs_of(
    snapshot: Snapshot, read: Callable[[Part], bytes], each: Callable[..., Iterable[bytes]]
) -> Iterator[Ref]:
    """Yield every stretch of a blob that a snapshot names. `each` is a `map` that may use threads."""
    for root in roots_of(snapshot):
        manifest = records.decode_manifest(read(root), root.ref)
        for data in each(read, manifest.tile_lists()):
            yield from (ref for tile in pages.tiles_of(data) for ref in tile.refs)
        yield from (part.ref for part in (*manifest.parts(), root))


def receipts_of(snapshot: Snapshot, read: Callable[[Part], bytes]) -> Iterator[Receipt]:
    for run in records.decode_manifest(read(snapshot.manifest), snapshot.manifest.ref).lists:
        yield from records.each_listed(records.list_from(map(read, run.parts)))


def retractions_of(snapshot: Snapshot, read: Callable[[Part], bytes]) -> tuple[Retracted, ...]:
    return records.decode_manifest(read(snapshot.manifest), snapshot.manifest.ref).retracted


def goes_on_from(
    new: Snapshot, read_new: Callable[[Part], bytes], old: Snapshot, read_old: Callable[[Part], bytes]
) -> bool:
    """Whether `new` is no earlier version than `old`, and has each of its files at no less a length.

    That holds within a life of a day, unless the cluster has gone back, as to old disks or a backup.
    It may lack the files that it has retracted. It must lack those that `old` has, or know better.
    """

    def lengths(ledger: Ledger) -> dict[bytes, int]:
        return dict(sorted((file_key(one.segment), one.segment.end) for one in ledger.receipts))

    if new.manifest == old.manifest:
        return True
    ours, theirs = retractions_of(new, read_new), retractions_of(old, read_old)
    own, turns = Ledger(receipts_of(new, read_new)), {file.id: file.turn for file in ours}
    unknown = (file for file in theirs if not file.is_counted and turns.get(file.id, 0) <= file.turn)
    if any(counts(own, file) for file in unknown if file.stands):
        return False
    has, had = lengths(own), lengths(without(Ledger(receipts_of(old, read_old)), ours))
    return new.version >= old.version and all(has.get(file, 0) >= end for file, end in had.items())


def without_captures(data: bytes) -> list[Receipt | int]:
    """Return the items of a list of receipts, or of an amendment."""
    return [
        r if isinstance(r, int) else replace(r, segment=r.segment.expired()) for r in records.each_item(data)
    ]


class Archive(Source):
    def __init__(self, address: str | Path) -> None:
        place, self.life = split_address(address)
        self.objects = BucketObjects(place) if is_url(place) else FolderObjects(place)
        self.address = self.objects.address
        self._listing: tuple[float, dict[str, list[Entry]]] | None = None
        self._listing_lock = Lock()
        self._verdicts = defaultdict[str, set[Verdict]](set)  # By day. They are listed with the entries.
        self._fullest: dict[tuple[Entry, ...], Entry | None] = {}
        # Nothing is overwritten, so a damaged blob's successor has a name of its own. The latest stands.
        mended = sorted(self.objects.names(MENDED))
        self._mended = {name.rpartition("_")[0].replace("_", "/"): f"{MENDED}/{name}" for name in mended}

    def _key(self, blob: str) -> str:
        return self._mended.get(blob, f"{BLOBS}/{blob}")

    def _read(self, key: str, offset: int = 0, size: int | None = None) -> bytes:
        try:
            return self.objects.read(key, offset, size)
        except Unavailable:
            self.ids()  # If that fails too, it is the whole archive that does.
            raise

    def ids(self) -> list[str]:
        """Return what tells it from others. It has two if two runs began it at once, or none before 0.8.0."""
        return sorted({name.partition(".")[0] for name in self.objects.names(IDS)})

    def make_id(self) -> None:
        self.objects.create(f"{IDS}/{os.urandom(8).hex()}", b"")

    def renew_id(self, id_: str, today: str) -> None:
        """Give its id a young copy, so that a rule which removes old objects leaves one."""
        self.objects.add_beside(f"{IDS}/{id_}.{today}")

    def blob(self, blob: str) -> bytes:
        """Return a verified blob, with its checksum."""
        return checked_blob(f"{self.address}: {self._key(blob)}", self._read(self._key(blob)))

    def _viewed(self, blob: str) -> bytes:
        """Like `blob`, but from the disk itself, and as a view, which saves a copy."""
        try:
            return checked_blob(f"{self.address}: {(key := self._key(blob))}", self.objects.view(key))
        except Unavailable:
            self.ids()
            raise

    def size(self, blob: str) -> int:
        """Read a blob back, and return how many bytes have been checked."""
        return len(self._viewed(blob))

    def checksum(self, blob: str) -> bytes:
        return bytes(self._viewed(blob)[-TRAILER_BYTES:])

    def tiles(self, ref: Ref) -> bytes:
        return self.blob(ref.blob)

    def put_blob(self, blob: str, data: bytes, *, mends: bool) -> None:
        if mends or blob in self._mended:
            self._mended[blob] = f"{MENDED}/{blob.replace('/', '_')}_{time.time_ns()}"
        self.objects.create(self._key(blob), data)

    def put_entry(self, version: Version, life: str, seen: Iterable[Entry], at_ms: int = 0) -> Entry:
        """Write an entry that follows those `seen`. All its blobs must have been read back.

        It is dated when the cluster told of it, so a slow run hides nothing that a later one has written.
        """
        new = Entry.of(version)._replace(
            life=life, written_ms=max([at_ms, *(e.written_ms + 1 for e in seen)])
        )
        self.objects.create(f"{ENTRIES}/{new.name}", msgspec.json.encode(version))
        self.version(new)
        return new

    @contextmanager
    def announcing(self, version: Version, life: str) -> Iterator[Entry]:
        """Yield an entry that is about to be written, which a deletion can already find and set aside."""
        coming = Entry.of(version)._replace(life=life)
        self.objects.create(key := f"{COMING}/{coming.name}", msgspec.json.encode(version))
        yield coming
        with suppress(HypersumError):  # Not all keys can delete, and one that stays does no harm.
            self.objects.delete(key)

    def announced(self) -> list[Entry]:
        return sorted(filter(None, map(Entry.parse, self.objects.names(COMING))))

    def announced_version(self, entry: Entry) -> Version:
        return self._version_in(COMING, entry)

    def put_verdict(self, entry: Entry, word: Word, said_ms: int = 0) -> None:
        """Record the operator's word on an entry's matrix, in place of any earlier one.

        A word that a cluster passes on is numbered by its time, which shows later runs that it is here.
        """
        if word == Word.WITHDRAWN:  # Release 0.10.0 doesn't know that word, and would give the day.
            self.put_verdict(entry, Word.DELETED, said_ms)
        known = self._verdicts[entry.day]
        verdict = Verdict(max([1, said_ms, *(one.number + 1 for one in known)]), word, entry)
        fence, content = fences.fence_for(verdict)
        self.objects.create(f"{BLOBS}/{content.snapshot.manifest.ref.blob}", with_checksum(fences.MANIFEST))
        self.objects.create(f"{ENTRIES}/{fence.name}", msgspec.json.encode(content))
        self.objects.create(f"{VERDICTS}/{verdict.name}", b"")
        self._verdicts[entry.day] = known | {verdict}

    def verdicts_on(self, entry: Entry) -> list[Verdict]:
        """Return what has been said of an entry's matrix, oldest first. A later version needs a new word."""
        return [one for one in sorted(self._verdicts[entry.day]) if one.entry.has_matrix_of(entry)]

    def words_on(self, entry: Entry) -> list[Word]:
        return [one.word for one in self.verdicts_on(entry)]

    def may_be_refused(self, day: str) -> bool:
        """Whether a day has several lives or a verdict, which only its names have to show."""
        return len({one.life for one in self.all_entries().get(day, ())}) > 1 or bool(self._verdicts[day])

    def is_set_aside(self, entry: Entry) -> bool:
        """Whether it is given only to an address that names its life."""
        return self.words_on(entry)[-1:] not in ([], [Word.CHOSEN]) and entry.life != self.life

    def is_withdrawn(self, day: str) -> bool:
        """Whether no life of a day stands, and the operator's last word was a withdrawal."""
        entries = self.entries_of(day)  # That lists the verdicts too.
        last = max(self._verdicts[day], default=None)
        return bool(last and last.word == Word.WITHDRAWN) and not self.standing(entries)

    def sync(self, day: str) -> None:
        self.objects.sync([f"{BLOBS}/{day}", BLOBS, MENDED, ENTRIES, IDS, VERDICTS])

    def blobs_of(self, entry: Entry, each: Callable[..., Iterable[Any]]) -> set[str]:
        return {ref.blob for ref in refs_of(self.version(entry).snapshot, self.part, each)}

    def present(self, day: str) -> set[str]:
        """Return the blobs of a day that are there now, sound or not."""
        mended = (name.rpartition("_")[0].replace("_", "/") for name in self.objects.names(MENDED))
        own = {f"{day}/{name}" for name in self.objects.names(f"{BLOBS}/{day}")}
        return own.union(blob for blob in mended if blob.startswith(f"{day}/"))

    def has_blobs(self, entry: Entry, each: Callable[..., Iterable[Any]]) -> bool:
        """Whether no blob of an entry is seen to be gone. Only its lists are read."""
        try:
            return self.blobs_of(entry, each) <= self.present(entry.day)
        except (Corrupt, NotFound):
            return False
        except ArchiveFailure:
            raise
        except Unavailable:  # A list in cold storage can't be read, and isn't lost.
            return True

    def read_back(self, entry: Entry, each: Callable[..., Iterable[Any]]) -> int:
        """Check every byte that taking an entry back would need, and return how many those are."""
        return sum(each(self.size, sorted(self.blobs_of(entry, each))))

    def all_entries(self, *, fresh: bool = False) -> dict[str, list[Entry]]:
        """Return each day's, in order."""
        with self._listing_lock:
            return self._listed(fresh)

    def _listed(self, fresh: bool) -> dict[str, list[Entry]]:
        if fresh or not self._listing or time.monotonic() > self._listing[0] + LISTING_S:
            found = defaultdict(list)
            for entry in sorted(filter(None, map(Entry.parse, self.objects.names(ENTRIES)))):
                found[entry.day].append(entry)
            # Second, since a verdict is written before the entry that takes the deleted one's place.
            for verdict in filter(None, map(Verdict.parse, self.objects.names(VERDICTS))):
                self._verdicts[verdict.entry.day] = self._verdicts[verdict.entry.day] | {verdict}
            self._listing = time.monotonic(), dict(found)
        return self._listing[1]

    def entries_of(self, day: str) -> list[Entry]:
        """Return those that the address chooses."""
        own = self.all_entries().get(day, ())
        return [entry for entry in own if self.life in ("", entry.life, cluster_of(entry.life))]

    def entries(self) -> dict[str, list[Entry]]:
        return {day: own for day in self.all_entries() if (own := self.entries_of(day))}

    def version(self, entry: Entry) -> Version:
        return self._version_in(ENTRIES, entry)

    def _version_in(self, folder: str, entry: Entry) -> Version:
        if records.digest(data := self._read(f"{folder}/{entry.name}")).hex() != entry.digest:
            raise Corrupt(f"{self.address}: {folder}/{entry.name} fails its checksum")
        return msgspec.json.decode(data, type=Version)

    def origin(self, entry: Entry) -> Entry | None:
        """Return the entry that its life was taken back from. A damaged one names none, so it hides none."""
        with suppress(Corrupt, NotFound):
            return Entry.parse(self.version(entry).taken_from)
        return None

    def lives_after(self, start: Entry, entries: list[Entry]) -> set[str]:
        """Return the lives that have gone on from an entry's matrix, as before a site went back."""
        others = {entry.life: entry for entry in entries if entry.life != start.life}
        origins = {life: origin for life, entry in others.items() if (origin := self.origin(entry))}
        lives = {
            life for life, one in origins.items() if one.life == start.life and one.version >= start.version
        }
        while more := {life for life, one in origins.items() if one.life in lives} - lives:
            lives |= more
        return lives

    def standing(self, entries: Iterable[Entry]) -> list[Entry]:
        """Return the newest of each life of a day that is neither set aside nor gone on from."""
        newest = list({entry.life: entry for entry in sorted(entries)}.values())
        heirs = [entry for entry in newest if len(newest) > 1 and self.words_on(entry)[-1:] != [Word.PASSED]]
        origins = {entry.life: self.origin(entry) for entry in heirs}

        def is_hidden(entry: Entry) -> bool:
            return any(one and one.covers(entry) for life, one in origins.items() if life != entry.life)

        shown = [entry for entry in newest if not is_hidden(entry)] or newest  # Two may name each other.
        shown = [entry for entry in shown if not self.is_set_aside(entry)]
        return sorted(shown, key=lambda entry: (entry.packets, entry.written_ms), reverse=True)

    def _are_equal(self, entry: Entry, other: Entry) -> bool:
        """Whether two entries have the same files."""
        with suppress(Corrupt, NotFound):
            own, theirs = (replace(self.version(one).snapshot, version=0) for one in (entry, other))
            return all(goes_on_from(a, self.part, b, self.part) for a, b in permutations((own, theirs)))
        return entry.packets == other.packets  # Only their names are left to go by.

    def is_replaced(self, entry: Entry) -> bool:
        """Whether no life that stands has just the files of this entry, which is the newest of its own."""
        standing = self.standing(self.all_entries().get(entry.day, ()))
        return not any(one.life == entry.life or self._are_equal(entry, one) for one in standing)

    def preferred_to(self, entry: Entry, standing: list[Entry]) -> Entry | None:
        """Return the entry that readers get, if it has other files than this one. Raise if they get none."""
        given = self.for_readers(standing)
        return None if given.life == entry.life or self._are_equal(entry, given) else given

    def newest(self, day: str) -> list[Entry]:
        """Return the entries that stand for a day, of which there is at least one."""
        if not (own := self.entries_of(day)):
            raise NotFound(f"{self.address} has no version of {day}: `hypersum days` lists those that it has")
        if not (standing := self.standing(own)):
            lives = " or ".join(map(self.life_text, {entry.life: entry for entry in own}.values()))
            if self.is_withdrawn(day):
                raise Undecided(f"{day} has been withdrawn as wrong. To read it all the same, name {lives}")
            raise Undecided(
                f"{self.address} lacks the version of {day} that has replaced its own: read another archive, "
                f"or `archive --to` this one. To have what was set aside all the same, name {lives}"
            )
        return standing

    def life_text(self, entry: Entry) -> str:
        """Return the address of an entry's life, for an operator who must choose one."""
        return f"{self.address}#{entry.life} ({entry.packets:,} packets)"

    def for_readers(self, standing: list[Entry]) -> Entry:
        """Return the only life that stands, or the one that has every file of the rest. Size says nothing."""
        if (key := tuple(standing)) not in self._fullest:
            latest = sorted(standing, key=lambda entry: entry.written_ms, reverse=True)
            full = (one for one in latest if all(self._includes(one, other) for other in standing))
            self._fullest[key] = next(full, None)
        if entry := self._fullest[key]:
            return entry
        raise Undecided(
            f"{(day := standing[0].day)} has several lives, and nothing says which is right: read "
            f"{' or '.join(map(self.life_text, standing))}, or settle it for all readers with "
            f"`hypersum archive {day} --choose --store ADDRESS#LIFE`"
        )

    def _includes(self, entry: Entry, other: Entry) -> bool:
        """Whether it has each file of the other, which can't have left any of its own out on purpose."""
        if entry == other:
            return True
        with suppress(Corrupt, NotFound):
            own, theirs = (replace(self.version(one).snapshot, version=0) for one in (entry, other))
            return goes_on_from(own, self.part, theirs, self.part) and (
                not may_replace(other, self.origin(other), entry, self.origin(entry))
                or goes_on_from(theirs, self.part, own, self.part)
                or self._has_later_word(entry, other)
            )
        return False

    def _has_later_word(self, entry: Entry, other: Entry) -> bool:
        """Whether it knows of a retraction that was made in the other's life, after the other's version.

        Its files are then no older than that, since a cluster takes back no version from before one.
        """
        ours, theirs = (retractions_of(self.version(one).snapshot, self.part) for one in (entry, other))
        turns, cluster = {file.id: file.turn for file in theirs}, cluster_of(entry.life)
        later = (file for file in ours if file.turn > turns.get(file.id, 0))
        return any(trunk_of(other.life) == f"{cluster}-{file.life}" for file in later)

    def days(self) -> list[DayInfo]:
        """Return its days. One whose readers are refused has version 0, and no number of packets."""

        def info(day: str) -> DayInfo:
            with suppress(Undecided):
                return DayInfo(day, (entry := self.entry(day)).version, entry.packets)
            return DayInfo(day, 0, None)

        return [info(day) for day in self.entries()]

    def entry(self, day: str, version: int | None = None) -> Entry:
        """Return the one that a reader gets."""
        return self._numbered(self.for_readers(self.newest(day)), version)

    def _numbered(self, newest: Entry, version: int | None) -> Entry:
        day = newest.day
        own = {one.version: one for one in self.entries_of(day) if one.life == newest.life}
        if version is not None and version not in own:
            raise NotFound(f"{self.address} has no version {version} of {day}, but only {sorted(own)}")
        return newest if version is None else own[version]

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        newest = self.for_readers(standing := self.newest(day))
        entry = self._numbered(newest, version)
        snapshot = (found := self.version(entry)).snapshot
        manifest = records.decode_manifest(self.part(snapshot.manifest), snapshot.manifest.ref)
        manifest = manifest.without_sign_offs(snapshot.withdrawn).with_sign_offs(found.signed_off)
        last = found  # Only the newest version is given later caveats.
        with suppress(Corrupt, NotFound):
            last = found if entry == newest else self.version(newest)
        withdrawn, entries = last.withdrawn_since(found), self.all_entries()[day]
        for life in self.lives_after(entry, entries):
            if cluster_of(life) == cluster_of(entry.life):
                with suppress(Corrupt, NotFound):
                    withdrawn |= self.version(max(e for e in entries if e.life == life)).withdrawn_since(
                        found
                    )
        return replace(
            with_silent(manifest.without_sign_offs(withdrawn), snapshot.silent),
            version=snapshot.version,  # A day that was taken back may have got another.
            doubtful=last.doubtful or found.has_lasting_doubt,
            expired=manifest.cutoff,
            of_cluster=True,
            measured=snapshot.measured or (None if snapshot.table else Measured(lacks=_WITHOUT_BYTES)),
            table=snapshot.table,
            silences=last.silences,
            writers=last.writers,
            other_lives={f"{self.address}#{one.life}": one.packets for one in standing if one != newest},
        )

    def stretch(self, blob: str, offset: int, size: int) -> bytes:
        return self._read(self._key(blob), offset, size)

    def part(self, part: Part) -> bytes:
        return records.checked(part, self.stretch(part.ref.blob, part.ref.offset, part.ref.size))

    def tile_stretch(self, ref: Ref, at: int, size: int) -> bytes:
        return self.stretch(ref.blob, ref.offset + at, size)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        key = self._key(ref.blob)
        try:
            return slice_tile(partial(self.tile_stretch, ref), ref.size, lo, hi)
        except Corrupt as error:
            raise Corrupt(f"{key}: {error}") from error

    def receipts(self, day: str) -> list[Receipt]:
        lists = self.manifest(day).lists if self.entries_of(day) else ()
        each = (records.list_from(map(self.part, run.parts)) for run in lists)
        return [receipt for data in each for receipt in records.with_voids(without_captures(data))]

    def capture(self, receipt: Receipt) -> BinaryIO:
        raise NotFound(f"{receipt.tap}/{receipt.name}: an archive keeps no captures")
