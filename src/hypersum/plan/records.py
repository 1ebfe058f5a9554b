"""How records are encoded for storage, and checked when they come back."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import TypeVar

import msgspec
import xxhash
import zstandard
from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError
from hypersum.plan.archived import archived_manifest, is_archived
from hypersum.plan.manifest import FORMAT_VERSION, OLDEST_FORMAT, Manifest, Part
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import Ref

T = TypeVar("T")

encode = msgspec.msgpack.encode
_decode_item = msgspec.msgpack.Decoder(Receipt | int).decode
PLAIN_BYTES = 2**8
_INT_BYTES = 9  # The most that a number takes, and far less than any receipt.
_VOID, _AS_LISTED = 1, -1


def decode(data: bytes, kind: type[T]) -> T:
    return msgspec.msgpack.decode(data, type=kind)


def pack(record: object) -> bytes:
    """Encode a record that may list thousands of tiles, whose names mostly repeat."""
    data = encode(record)
    return zstandard.compress(data, 1) if len(data) > PLAIN_BYTES else data


def unpack(data: bytes, kind: type[T]) -> T:
    return decode(zstandard.decompress(data) if data[:4] == zstandard.FRAME_HEADER else data, kind)


class Versioned(msgspec.Struct):
    format: int
    packed: bytes = b""  # The manifest, unless its fields lie beside `format`.


def encode_manifest(manifest: Manifest) -> bytes:
    """Its format stays outside the compression, so that an older release can say why it refuses it."""
    return encode(Versioned(manifest.format, pack(manifest)))


def decode_manifest(data: bytes, ref: Ref) -> Manifest:
    """Decode the one that was read from `ref`."""
    if (found := (outer := unpack(data, Versioned)).format) > FORMAT_VERSION:
        raise HypersumError(f"the manifest has format {found}, from a newer hypersum: upgrade this one")
    if found < OLDEST_FORMAT:
        raise HypersumError(f"the manifest has format {found}, from an older hypersum: upgrade its cluster")
    manifest = unpack(outer.packed or data, Manifest)
    return archived_manifest(manifest) if is_archived(ref) else placed(manifest, ref)


def placed(manifest: Manifest, ref: Ref) -> Manifest:
    """Give the summaries in a manifest's own blob their holders, which weren't known when it was written."""
    periods = {
        number: replace(period, summary=replace(part, ref=replace(part.ref, holders=ref.holders)))
        for number, period in manifest.periods.items()
        if (part := period.summary) and part.ref.blob == ref.blob
    }
    return replace(manifest, periods=manifest.periods | periods)


def _encode_places(places: Iterable[Receipt | msgspec.Raw | int]) -> bytes:
    """A number takes one place, and a run of equal ones is stored as their sum."""
    groups = groupby(places, lambda place: place if isinstance(place, int) else None)
    return encode(
        [item for n, some in groups for item in ([n * len(list(some))] if isinstance(n, int) else some)]
    )


def _places(data: bytes) -> list[msgspec.Raw | int]:
    places: list[msgspec.Raw | int] = []
    for raw in decode(data, list[msgspec.Raw]):
        number = decode(bytes(raw), int) if len(raw) <= _INT_BYTES else None
        places += [raw] if number is None else [_VOID if number > 0 else _AS_LISTED] * abs(number)
    return places


def encode_receipts(receipts: Iterable[Receipt]) -> bytes:
    """A number in the list stands for so many void receipts."""
    return _encode_places([_VOID if receipt is VOID else receipt for receipt in receipts])


def encode_amendment(receipts: Iterable[Receipt]) -> bytes:
    """Encode what compactions make of a list. A negative number stands for so many that stay as listed."""
    return _encode_places([_VOID if r is VOID else r if r.compacts_from else _AS_LISTED for r in receipts])


def list_from(parts: Iterable[bytes]) -> bytes:
    """Return a list with its amendment, if it has one, in the form that the functions below take."""
    data, *amendments = parts
    for amendment in amendments:
        if len(listed := _places(data)) != len(amended := _places(amendment)):
            raise Corrupt("a list of receipts and its amendment differ in length")
        data = _encode_places(
            old if new == _AS_LISTED else new for old, new in zip(listed, amended, strict=True)
        )
    return data


def each_item(data: bytes) -> Iterator[Receipt | int]:
    """Decode a list one by one, and leave each run of void receipts as its length."""
    return map(_decode_item, decode(data, list[msgspec.Raw]))


def with_voids(items: Iterable[Receipt | int]) -> Iterator[Receipt]:
    for item in items:
        yield from [VOID] * item if isinstance(item, int) else [item]


def each_listed(data: bytes) -> Iterator[Receipt]:
    return with_voids(each_item(data))


def listed_between(data: bytes, start: int, end: int) -> list[Receipt]:
    """Return a slice of a list, without decoding the rest."""
    own = _places(data)[start:end]
    return [VOID if isinstance(raw, int) else decode(bytes(raw), Receipt) for raw in own]


def digest(data: bytes) -> bytes:
    return xxhash.xxh3_128_digest(data)


def checked(part: Part, data: bytes) -> bytes:
    if digest(data) != part.digest:
        raise Corrupt(f"{part.ref.blob}: the record at offset {part.ref.offset} fails its checksum")
    return data
