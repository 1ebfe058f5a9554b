"""Where an upload's bytes and leaves lie, the pieces in which it was counted, and how those are packed.

All are immutable, and hidden from the garbage collector, as the receipts that hold them are.
"""

import zlib
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated

from msgspec import DecodeError, Meta, Raw, Struct, msgpack
from msgspec.structs import replace

from hypersum.capture import tunnels
from hypersum.capture.census import WITH_TABLE, HourCount, Kind, PieceCensus
from hypersum.capture.holes import Holes
from hypersum.capture.sample import Sample, joined
from hypersum.capture.statements import bounded
from hypersum.errors import Corrupt, HypersumError
from hypersum.periods import DAY_S, WHOLE_DAY, start_s

CAPTURES = "captures"  # The folder of every blob of an upload, since those belong to no one day.
MAX_UNPACKED_BYTES = 2**27
MAX_QUOTED_BYTES = 2**26  # As much as the call that ends an upload can bring.
MAX_QUOTED_PIECES = 2**16  # Eight times those of the largest file.
UNPACKED_KEPT, UNPACKED_KEPT_BYTES = 16, 2**26
_NO_COLUMNS = {"opens": 0, "accepts": 0, "rows_print": None, "taps_print": None, "destinations_print": None}


class Ref(Struct, frozen=True, array_like=True, gc=False):
    """A stretch of an immutable blob, and where its copies are."""

    blob: str  # `<folder>/<owner>.<part>`. The owner is the id of an upload or a round.
    holders: tuple[str, ...]  # Slots of one placement group, or the one node of a blob that can be remade.
    offset: int
    size: int


class LeafEntry(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    epoch_hour: int
    ref: Ref
    cells: int
    samples: tuple[bytes, ...]
    kind: Kind = Kind.PACKETS
    tap: int = 0  # The number with which a leaf of the table is stamped. A round fills it in.

    @property
    def period(self) -> int:
        """Its hour of the day. A leaf with a negative hour goes only into the whole day."""
        return WHOLE_DAY if self.epoch_hour < 0 else self.epoch_hour % 24


def shard_name(stem: str, checksum: bytes) -> str:
    """A sender chooses the stem, and audits go by names. So other bytes must get another name."""
    return f"{stem}-{checksum[:8].hex()}"


class Stripe(Struct, frozen=True, array_like=True, gc=False):
    """A run of a file's bytes, as data shards and their parity. With one data shard, the rest are copies."""

    blob: str
    holders: tuple[str, ...]  # The slot of each shard, data first. Any `len(sizes)` of them give the bytes.
    sizes: tuple[int, ...]  # Of the data shards.
    checksums: tuple[bytes, ...]  # Of every shard.

    def shard(self, index: int) -> str:
        stem, at = (f"{self.blob}-{index}", index) if len(self.sizes) > 1 else (self.blob, 0)
        return shard_name(stem, self.checksums[at]) if self.checksums else stem

    def ref(self, index: int) -> Ref:
        """Return one shard, with the slots that it was written to."""
        holders = self.holders[index : index + 1] if len(self.sizes) > 1 else self.holders
        return Ref(
            self.shard(index), holders, 0, self.sizes[index] if index < len(self.sizes) else max(self.sizes)
        )


class Excerpt(Struct, frozen=True, array_like=True, gc=False):
    """An append's bytes, within the one stripe that all the appends of its bundle share."""

    owner: str  # Of the bundle's blobs.
    offset: int
    size: int
    checksum: bytes


class Stored(Struct, frozen=True, gc=False, omit_defaults=True):
    """A capture as it was sent."""

    stripes: tuple[Stripe, ...]
    excerpt: Excerpt | None = None  # Without it, the capture is all of the stripes.

    @property
    def size(self) -> int:
        return self.excerpt.size if self.excerpt else sum(sum(stripe.sizes) for stripe in self.stripes)

    def spans(self, offset: int, size: int) -> Iterator[tuple[Stripe, int, int, int]]:
        """Yield each data shard that a run of the file lies in, with an offset and a size within it."""
        if excerpt := self.excerpt:
            start, end = max(offset, 0), min(offset + size, excerpt.size)
            offset, size = excerpt.offset + start, end - start
        for stripe in self.stripes:
            for index, shard_size in enumerate(stripe.sizes):
                if (start := max(offset, 0)) < (end := min(offset + size, shard_size)):
                    yield stripe, index, start, end - start
                offset -= shard_size


class Piece(Struct, frozen=True, array_like=True, gc=False):
    """A run of a file's bytes that is counted by itself: a data shard, or a file that can't be cut."""

    offset: int
    size: int
    census: PieceCensus
    leaves: tuple[LeafEntry, ...]
    carry: Ref | None = None  # What it starts from. If that is lost, the pieces before it give it again.
    skip: int = 0  # Its hours and leaves leave out the capture's packets before this one.
    unused: tuple[LeafEntry, ...] = ()  # Where releases 0.7.0 to 0.10.0 had leaves of bytes and services.
    holes: Holes = ()  # Its hours and leaves leave these out too.
    table: tuple[LeafEntry, ...] = ()  # Its leaves of the table. They have blobs of their own.

    def with_leaves(self, leaves: Sequence[LeafEntry]) -> "Piece":
        """Return it with these, which may be of any kinds."""
        packets, table = (tuple(leaf for leaf in leaves if leaf.kind is kind) for kind in WITH_TABLE)
        return replace(self, leaves=packets, unused=(), table=table)

    def leaves_of(self, kind: Kind) -> tuple[LeafEntry, ...]:
        """Return those of the links, or those of the table."""
        return self.table if kind is Kind.TABLE else self.leaves

    @property
    def all_leaves(self) -> tuple[LeafEntry, ...]:
        """Its leaves of every kind."""
        return (*self.leaves, *self.table)

    def within(self, day: str) -> "Piece":
        number = start_s(day) // DAY_S
        hours = tuple(hour for hour in self.census.hours if hour.epoch_hour // 24 == number)
        if len(hours) == len(self.census.hours):  # Only those have leaves.
            return self
        leaves = [leaf for leaf in self.all_leaves if leaf.epoch_hour // 24 == number]
        census = replace(self.census, hours=hours)
        if any(hour.tunnelled for hour in self.census.hours):
            tunnelled, fragments = tunnels.tunnelled_in(hours)
            census = replace(census, tunnelled=tunnelled, fragments=fragments)
        return replace(self, census=census).with_leaves(leaves)


class PackedPieces(Struct, frozen=True, array_like=True, gc=False):
    """A segment's pieces, compressed, beside their sum.

    The node that ends an upload packs them. The coordinator judges by the sum, and copies the rest as bytes,
    so that its time and memory for a file hardly depend on the number of pieces.
    """

    census: PieceCensus  # As if they were one piece.
    rules: tuple[int, ...]  # The counting rules of those that have hours.
    data: bytes


def pack(pieces: Sequence[Piece], sample: Sample | None = None) -> PackedPieces:
    """Only the sum keeps marks, so pieces that have been packed before need its `sample`."""
    each = [piece.census for piece in pieces]
    census = PieceCensus(
        first=each[0].first,
        end=each[-1].end,
        identity=each[-1].identity,
        head=b"".join(one.head for one in each),
        start=b"".join(one.start for one in each),
        hours=join_hours(hour for one in each for hour in one.hours),
        unaddressed=dict(sum((Counter(one.unaddressed) for one in each), Counter())),
        cut_short=each[-1].cut_short,
        tunnelled=dict(sum((Counter(one.tunnelled) for one in each), Counter())),
        fragments=sum(one.fragments for one in each),
        stated=bounded(statement for one in each for statement in one.stated),
        misread_form=max(one.misread_form for one in each),
        rule=each[-1].rule,
        mirror=each[-1].mirror,
        left_over=each[-1].left_over,
        sure=each[-1].sure,
        before_last=each[-1].before_last,
        sample=sample or joined([one.sample for one in each]),
        first_at_midnight=next((one.first_at_midnight for one in each if one.first_at_midnight), 0),
    )
    rules = tuple(sorted({one.rule for one in each if one.hours}))
    return PackedPieces(census, rules, zlib.compress(msgpack.encode(list(map(_unmarked, pieces))), 1))


def _unmarked(piece: Piece) -> Piece:
    if not (sample := piece.census.sample):
        return piece
    return replace(piece, census=replace(piece.census, sample=replace(sample, marks=None)))


def _inflate(data: bytes, most: int) -> bytes:
    try:
        return zlib.decompressobj().decompress(data, most)
    except zlib.error as error:
        raise Corrupt(f"a receipt's pieces can't be read: {error}") from None


# The lists that were unpacked last, oldest first, with their sizes. Each step on it is safe between threads.
_unpacked: dict[bytes, tuple[tuple[Piece, ...], int]] = {}


def unpack(data: bytes) -> tuple[Piece, ...]:
    if found := _unpacked.pop(data, None):
        _unpacked[data] = found
        return found[0]
    total = len(plain := _inflate(data, MAX_UNPACKED_BYTES))
    for count, (other, (_, size)) in enumerate(reversed(_unpacked.copy().items()), 1):
        if (total := total + size) > UNPACKED_KEPT_BYTES or count >= UNPACKED_KEPT:
            _unpacked.pop(other, None)
    try:
        _unpacked[data] = (pieces := msgpack.decode(plain, type=tuple[Piece, ...])), len(plain)
    except DecodeError as error:
        raise Corrupt(f"a receipt's pieces can't be read: {error}") from None
    return pieces


def quoted_bytes(packed: PackedPieces) -> int:
    """Return the unpacked size of the pieces of a segment that a client quotes, which can be anything."""
    plain = _inflate(packed.data, MAX_QUOTED_BYTES + 1)
    if len(plain) > MAX_QUOTED_BYTES:
        raise HypersumError(f"the receipt is malformed: its pieces have over {MAX_QUOTED_BYTES} bytes")
    msgpack.decode(plain, type=Annotated[list[Raw], Meta(max_length=MAX_QUOTED_PIECES)])
    return len(plain)


def join_hours(hours: Iterable[HourCount]) -> tuple[HourCount, ...]:
    """Add up the counts of neighbouring pieces, which come in the capture's order."""
    sums: dict[int, HourCount] = {}
    for hour in hours:
        if before := sums.get(hour.epoch_hour):
            *earlier, (lo, hi) = before.windows
            (next_lo, next_hi), *later = hour.windows
            middle = [(lo, next_hi)] if next_lo <= hi else [(lo, hi), (next_lo, next_hi)]
            size = None if before.bytes is None or hour.bytes is None else before.bytes + hour.bytes
            hour = HourCount(
                hour.epoch_hour,
                before.packets + hour.packets,
                (before.fingerprint + hour.fingerprint) % 2**64,
                (*earlier, *middle, *later),
                min(before.first_s, hour.first_s),
                max(before.last_s, hour.last_s),
                size,
                0 if size is None else (before.bytes_fingerprint + hour.bytes_fingerprint) % 2**64,
                before.span and hour.span and before.span.then(hour.span),
                before.dropped + hour.dropped,
                before.merged + hour.merged,
                tunnelled=tunnels.added((before.tunnelled, hour.tunnelled)),
                **_joined_columns(before, hour),
            )
        sums[hour.epoch_hour] = hour
    return tuple(hour for _, hour in sorted(sums.items()))


def _joined_columns(one: HourCount, other: HourCount) -> dict[str, int]:
    """Return the sums of the table's five fields, or nothing unless both have them."""
    if not (one.has_prints and other.has_prints):
        return {}
    return {name: (getattr(one, name) + getattr(other, name)) % 2**64 for name in _NO_COLUMNS}


def as_of_old(hour: HourCount) -> HourCount:
    """Return it without what a rebuild adds to a receipt of release 0.9.0."""
    return replace(hour, span=None, dropped=0, merged=0, tunnelled=(), **_NO_COLUMNS)


def agree(recorded: Sequence[HourCount], again: Sequence[HourCount]) -> bool:
    """Whether a new count is as a recorded one, which may be from before bytes, spans or prints.

    Remarks aren't compared: earlier releases made none, and another form of a capture may lack its drops.
    """

    def is_same(old: HourCount, new: HourCount) -> bool:
        new = replace(new, bytes=None, bytes_fingerprint=0) if old.bytes is None else new
        if not (old.has_prints and new.has_prints):
            old, new = replace(old, **_NO_COLUMNS), replace(new, **_NO_COLUMNS)
        new = replace(new, dropped=old.dropped, merged=old.merged, tunnelled=old.tunnelled)
        return old == (new if old.span else replace(new, span=None))

    return len(recorded) == len(again) and all(map(is_same, recorded, again))
