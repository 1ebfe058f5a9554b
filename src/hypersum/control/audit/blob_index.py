"""Every blob that the catalog keeps, by placement group and by section. No I/O.

A year of tiles is millions of blobs, so each snapshot's are packed, in the order of their groups,
and so are each upload's.
"""

import sys
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Set
from itertools import accumulate
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.plan.manifest import Part
from hypersum.plan.stored import CAPTURES, Ref, Stripe
from hypersum.protocol.placement import group_of, index_of, slot_name
from hypersum.store.blob_names import JOURNAL, TABLE_LEAVES, capture_section, epoch_of, folder_of, owner_of
from hypersum.store.kept import CaptureKey

BATCH_BLOBS, BATCH_SECTIONS = 50_000, 64  # At most about so many share one survey of all nodes.

_decode_rows = msgspec.msgpack.Decoder(list[tuple[str, bytes, int]]).decode
_decode_upload = msgspec.msgpack.Decoder(tuple[list[Stripe], str, str]).decode

Roots = tuple[Part, ...]  # Those of a `Snapshot`.


class Holding(Struct, frozen=True, gc=False):
    """A stripe, or a blob with copies, which is a stripe of one shard."""

    stripe: Stripe
    kind: Literal["capture", "matrix", "replaced", "journal"]  # A replaced snapshot is kept for a while.
    days: tuple[str, ...] = ()
    receipt: str = ""
    origin: str = ""
    shared: tuple[str, ...] = ()  # Shards that another file of its ticket names too, perhaps in other slots.

    @property
    def group(self) -> str:
        return group_of(self.stripe.holders)

    @property
    def blobs(self) -> list[str]:
        stripe = self.stripe
        return [stripe.shard(index) for index in range(len(stripe.holders) if len(stripe.sizes) > 1 else 1)]


class Packed:
    """The blobs of one folder that some references name."""

    def __init__(self, refs: Iterable[Ref]) -> None:
        rows: dict[str, dict[str, tuple[bytes, int]]] = defaultdict(dict)
        places: dict[tuple[str, ...], tuple[dict[str, tuple[bytes, int]], bytes]] = {}  # By holders.
        for ref in refs:
            if not (place := places.get(ref.holders)):
                place = places[ref.holders] = rows[group_of(ref.holders)], bytes(map(index_of, ref.holders))
            (blobs, slots), name, size = place, ref.blob.partition("/")[2], ref.offset + ref.size
            if name not in blobs or blobs[name][1] < size:
                blobs[name] = slots, size
        self._groups = tuple(sorted(map(sys.intern, rows)))
        runs = [msgspec.msgpack.encode([(n, *row) for n, row in rows[g].items()]) for g in self._groups]
        self._data, self._starts = b"".join(runs), array("I", accumulate(map(len, runs), initial=0))

    def stripes(self, folder: str, groups: Collection[str] | None) -> Iterator[Stripe]:
        for group in self._groups if groups is None else sorted(groups):
            at = bisect_left(self._groups, group)
            if at < len(self._groups) and self._groups[at] == group:
                for name, slots, size in _decode_rows(self._data[self._starts[at] : self._starts[at + 1]]):
                    yield Stripe(f"{folder}/{name}", tuple([slot_name(group, i) for i in slots]), (size,), ())


class _Upload(Struct, gc=False):
    stripes_hash: int
    packed: bytes  # Its stripes, its receipt's id, and where it came from.
    groups: tuple[str, ...]
    days: tuple[str, ...] = ()  # Those that keep it.

    def kept(self) -> Iterator[Holding]:
        stripes, receipt, origin = _decode_upload(self.packed)
        return (Holding(stripe, "capture", self.days, receipt, origin) for stripe in stripes)


def _kept_of(uploads: Sequence[_Upload]) -> Iterable[Holding]:
    if len(uploads) == 1:
        return uploads[0].kept()
    found = [kept for upload in uploads for kept in upload.kept()]
    counts = Counter(blob for kept in found for blob in kept.blobs)
    return [replace(kept, shared=tuple(blob for blob in kept.blobs if counts[blob] > 1)) for kept in found]


class Holdings:
    """Each `put` returns the sections whose contents it has changed."""

    def __init__(self) -> None:
        self._snapshots: dict[str, dict[Roots, Packed]] = {}  # By day, the newest first.
        self._uploads: dict[str, dict[str, list[_Upload]]] = defaultdict(dict)  # By section and owner.
        self._captures: dict[str, set[CaptureKey]] = {}  # By day.
        self._needed: dict[str, set[str]] = {}  # By day, the owners of the leaves that its table still needs.
        self._journal: list[Ref] = []

    def snapshots(self, day: str) -> Mapping[Roots, Packed]:
        return self._snapshots.get(day, {})

    def put_snapshots(self, day: str, snapshots: dict[Roots, Packed]) -> set[str]:
        changed = list(snapshots.items()) != list(self.snapshots(day).items())
        self._snapshots[day] = snapshots
        if not snapshots:
            del self._snapshots[day]
        return {day} if changed else set()

    def put_journal(self, refs: list[Ref]) -> set[str]:
        changed, self._journal = refs != self._journal, refs
        return {JOURNAL} if changed else set()

    def keeps(self, day: str, key: CaptureKey) -> bool:
        return key in self._captures.get(day, ())

    def keep_capture(
        self, day: str, key: CaptureKey, stripes: tuple[Stripe, ...], receipt: str, origin: str
    ) -> set[str]:
        self._captures.setdefault(day, set()).add(key)
        owner, stripes_hash = key
        section = capture_section(epoch_of(owner))
        uploads = self._uploads[section].setdefault(owner, [])
        if not (upload := next((one for one in uploads if one.stripes_hash == stripes_hash), None)):
            groups = tuple(sorted({sys.intern(group_of(stripe.holders)) for stripe in stripes}))
            uploads.append(
                upload := _Upload(stripes_hash, msgspec.msgpack.encode((stripes, receipt, origin)), groups)
            )
        upload.days += (day,)
        return {section}

    def let_go(self, day: str, key: CaptureKey) -> set[str]:
        if not self.keeps(day, key):
            return set()
        owner, stripes_hash = key
        uploads = self._uploads[section := capture_section(epoch_of(owner))][owner]
        upload = next(one for one in uploads if one.stripes_hash == stripes_hash)
        upload.days = tuple(other for other in upload.days if other != day)
        if not upload.days:
            uploads.remove(upload)
        if not uploads:
            del self._uploads[section][owner]
        if not self._uploads[section]:
            del self._uploads[section]
        self._captures[day].remove(key)
        if not self._captures[day]:
            del self._captures[day]
        return {section}

    def keep_only(self, day: str, keys: Set[CaptureKey]) -> set[str]:
        """Let go of a day's other captures."""
        others = [key for key in self._captures.get(day, ()) if key not in keys]
        return {section for key in others for section in self.let_go(day, key)}

    def put_needed(self, day: str, owners: set[str]) -> set[str]:
        """Call this before the day's new captures are put, whose leaves would otherwise pass for spent."""
        changed = {capture_section(epoch_of(owner)) for owner in self._needed.pop(day, set()) - owners}
        if owners:
            self._needed[day] = owners
        return changed

    def is_spent(self, blob: str, days: Iterable[str]) -> bool:
        """Whether it has an upload's leaves of the table, and none of these days needs them."""
        return f".{TABLE_LEAVES}-" in blob and not any(
            owner_of(blob) in self._needed.get(day, ()) for day in days
        )

    def sections(self) -> list[str]:
        return [JOURNAL, *self._uploads, *self._snapshots]

    def capture_sections(self, day: str) -> set[str]:
        return {capture_section(epoch_of(owner)) for owner, _ in self._captures.get(day, ())}

    def days_keeping(self, blob: str) -> tuple[str, ...]:
        """Return the days that keep the upload which made a blob. Its links' leaves last as long."""
        return tuple(day for upload in self._uploads_of(blob) for day in upload.days)

    def _uploads_of(self, blob: str) -> Sequence[_Upload]:
        owner = owner_of(blob)
        uploads = self._uploads.get(capture_section(epoch_of(owner)), {})
        return uploads.get(owner, ()) if folder_of(blob) == CAPTURES else ()

    def kept(self, sections: Sequence[str] | None, groups: Set[str] | None) -> Iterator[Holding]:
        """Yield what is in some sections and groups, where None means all. Nothing may be put meanwhile."""
        for section in self.sections() if sections is None else sections:
            if section == JOURNAL:
                yield from (Holding(s, "journal") for s in Packed(self._journal).stripes(JOURNAL, groups))
            for uploads in self._uploads.get(section, {}).values():
                if groups is None or any(not groups.isdisjoint(upload.groups) for upload in uploads):
                    yield from (kept for kept in _kept_of(uploads) if groups is None or kept.group in groups)
            seen, days = set[str](), (section,)
            for age, packed in enumerate(self.snapshots(section).values()):
                for stripe in packed.stripes(section, groups):
                    if stripe.blob not in seen:
                        seen.add(stripe.blob)
                        yield Holding(stripe, "replaced" if age else "matrix", days)

    def near(self, blobs: Collection[str]) -> Iterator[Holding]:
        """Yield at least those that have these blobs."""
        for uploads in {id(some): some for blob in blobs if (some := self._uploads_of(blob))}.values():
            yield from _kept_of(uploads)
        yield from self.kept(sorted(set(map(folder_of, blobs)) - {CAPTURES}), None)
