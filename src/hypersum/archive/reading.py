"""An archive as a `Source`. It needs no cluster.

Blobs lie in it as on a node, each with its checksum. An *entry* names a version's manifest, and is written
only after all of that version's blobs have been read back. So every entry stands for a whole day.
"""

import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, Self, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from hypersum.archive.objects import BucketObjects, FolderObjects, is_url
from hypersum.errors import Corrupt, NotFound
from hypersum.matrix.tile import slice_tile
from hypersum.plan import pages, records
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Version
from hypersum.store.payload import TRAILER_BYTES, trailer

T = TypeVar("T")
K = TypeVar("K")

ENTRIES, BLOBS, MENDED = "versions", "days", "mended"
LISTING_S = 2.0  # For so long, one list of the entries serves all who ask.
_ENTRY = re.compile(
    r"([0-9]{4}-[0-9]{2}-[0-9]{2})_([0-9a-f]+-[0-9.]+)_v([0-9]+)_([0-9]+)_([0-9]+)_([0-9a-f]+)"
)


class Entry(NamedTuple):
    """What an entry's name says. Those of one life of a day sort from old to new."""

    day: str
    life: str
    version: int
    written_ms: int
    packets: int
    digest: str  # Of its content, which is a `Version` as JSON.

    @property
    def name(self) -> str:
        return "{}_{}_v{}_{}_{}_{}".format(*self)

    @classmethod
    def of(cls, version: Version) -> Self:
        snapshot, digest = version.snapshot, records.digest(msgspec.json.encode(version)).hex()
        return cls(
            version.day, version.life, snapshot.version, time.time_ns() // 10**6, snapshot.packets, digest
        )

    @classmethod
    def parse(cls, name: str) -> Self | None:
        m = _ENTRY.fullmatch(name)
        return cls(m[1], m[2], int(m[3]), int(m[4]), int(m[5]), m[6]) if m else None


def split_address(address: str | Path) -> tuple[str, str]:
    """Return the folder or URL, and the life or cluster that an ending such as `#3fa91c07d2e4-0` chooses."""
    found = re.fullmatch(r"(.*)#([0-9a-f]{12}(?:-[0-9.]+)?)", str(address))
    return (found[1], found[2]) if found else (str(address), "")


def is_archive(address: str | Path) -> bool:
    return is_url(address) or Path(split_address(address)[0], ENTRIES).is_dir()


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


def goes_on_from(
    new: Snapshot, read_new: Callable[[Part], bytes], old: Snapshot, read_old: Callable[[Part], bytes]
) -> bool:
    """Whether `new` is no earlier version than `old`, and has each of its files at no less a length.

    That holds within a life of a day, unless the cluster has gone back, as to old disks or a backup.
    """

    def lengths(snapshot: Snapshot, read: Callable[[Part], bytes]) -> dict[bytes, int]:
        lists = records.decode_manifest(read(snapshot.manifest), snapshot.manifest.ref).lists
        segments = (r.segment for run in lists for r in records.each_listed(read(run.part)))
        return dict(sorted((segment.head, segment.end) for segment in segments))

    if new.manifest == old.manifest:
        return True
    has, had = lengths(new, read_new), lengths(old, read_old)
    return new.version >= old.version and all(has.get(head, 0) >= end for head, end in had.items())


def without_captures(listed: bytes) -> list[Receipt]:
    return [r if r is VOID else replace(r, segment=r.segment.expired()) for r in records.each_listed(listed)]


class Archive:
    def __init__(self, address: str | Path) -> None:
        place, self._life = split_address(address)
        self.objects = BucketObjects(place) if is_url(place) else FolderObjects(place)
        self.address = self.objects.address
        self._listing: tuple[float, dict[str, list[Entry]]] | None = None
        # Nothing is overwritten, so a damaged blob's successor has a name of its own. The latest stands.
        mended = sorted(self.objects.names(MENDED))
        self._mended = {name.rpartition("_")[0].replace("_", "/"): f"{MENDED}/{name}" for name in mended}

    def _key(self, blob: str) -> str:
        return self._mended.get(blob, f"{BLOBS}/{blob}")

    def blob(self, blob: str) -> bytes:
        """Return a verified blob, with its checksum."""
        return checked_blob(f"{self.address}: {self._key(blob)}", self.objects.read(self._key(blob)))

    def put_blob(self, blob: str, data: bytes, *, mends: bool) -> None:
        if mends:
            self._mended[blob] = f"{MENDED}/{blob.replace('/', '_')}_{time.time_ns()}"
        self.objects.create(self._key(blob), data)

    def entries(self) -> dict[str, list[Entry]]:
        """Return each day's, in order."""
        if not self._listing or time.monotonic() > self._listing[0] + LISTING_S:
            found = defaultdict(list)
            for entry in sorted(filter(None, map(Entry.parse, self.objects.names(ENTRIES)))):
                if self._life in ("", entry.life, entry.life.partition("-")[0]):
                    found[entry.day].append(entry)
            self._listing = time.monotonic(), dict(found)
        return self._listing[1]

    def version(self, entry: Entry) -> Version:
        if records.digest(data := self.objects.read(f"{ENTRIES}/{entry.name}")).hex() != entry.digest:
            raise Corrupt(f"{self.address}: {ENTRIES}/{entry.name} fails its checksum")
        return msgspec.json.decode(data, type=Version)

    def newest(self, day: str) -> list[Entry]:
        """Return the newest entry of each life that no other has gone on from, the largest first."""
        if not (newest := {entry.life: entry for entry in self.entries().get(day, ())}):
            raise NotFound(f"{self.address} has no version of {day}: `hypersum days` lists those that it has")
        for entry in list(newest.values()) if len(newest) > 1 else ():
            origin = Entry.parse(self.version(entry).taken_from)
            if origin and origin.life in newest and newest[origin.life].version <= origin.version:
                del newest[origin.life]
        return sorted(newest.values(), key=lambda entry: (entry.packets, entry.written_ms), reverse=True)

    def days(self) -> list[DayInfo]:
        chosen = (self.newest(day)[0] for day in self.entries())
        return [DayInfo(entry.day, entry.version, entry.packets) for entry in chosen]

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        entry, *others = self.newest(day)
        if version is not None:
            own = {one.version: one for one in self.entries()[day] if one.life == entry.life}
            if version not in own:
                raise NotFound(f"{self.address} has no version {version} of {day}, but only {sorted(own)}")
            entry = own[version]
        snapshot = (found := self.version(entry)).snapshot
        manifest = records.decode_manifest(self.part(snapshot.manifest), snapshot.manifest.ref)
        return replace(
            manifest.without_sign_offs(snapshot.withdrawn),
            doubtful=found.doubtful,
            expired=manifest.cutoff,
            of_cluster=True,
            measured=snapshot.measured,
            silences=found.silences,
            other_lives={f"{self.address}#{other.life}": other.packets for other in others},
        )

    def part(self, part: Part) -> bytes:
        return records.checked(
            part, self.objects.read(self._key(part.ref.blob), part.ref.offset, part.ref.size)
        )

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        key = self._key(ref.blob)
        try:
            return slice_tile(
                lambda at, size: self.objects.read(key, ref.offset + at, size), ref.size, lo, hi
            )
        except Corrupt as error:
            raise Corrupt(f"{key}: {error}") from error

    def receipts(self, day: str) -> list[Receipt]:
        lists = self.manifest(day).lists if day in self.entries() else ()
        return [receipt for run in lists for receipt in without_captures(self.part(run.part))]

    def capture(self, receipt: Receipt) -> BinaryIO:
        raise NotFound(f"{receipt.tap}/{receipt.name}: an archive keeps no captures")
