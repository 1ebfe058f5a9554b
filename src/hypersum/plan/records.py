"""How records are encoded for storage, and checked when they come back."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import TypeVar

import msgspec
import xxhash
import zstandard
from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError
from hypersum.plan.manifest import FORMAT_VERSION, OLDEST_FORMAT, Manifest, Part
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.stored import Ref

T = TypeVar("T")

encode = msgspec.msgpack.encode
_decode_item = msgspec.msgpack.Decoder(Receipt | int).decode
PLAIN_BYTES = 2**8
_INT_BYTES = 9  # The most that a number takes, and far less than any receipt.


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
    return placed(unpack(outer.packed or data, Manifest), ref)


def placed(manifest: Manifest, ref: Ref) -> Manifest:
    """Give the summaries in a manifest's own blob their holders, which weren't known when it was written."""
    periods = {
        number: replace(period, summary=replace(part, ref=replace(part.ref, holders=ref.holders)))
        for number, period in manifest.periods.items()
        if (part := period.summary) and part.ref.blob == ref.blob
    }
    return replace(manifest, periods=manifest.periods | periods)


def encode_receipts(receipts: Iterable[Receipt]) -> bytes:
    """A number in the list stands for so many void receipts."""
    groups = groupby(receipts, lambda receipt: receipt is VOID)
    return encode([item for void, some in groups for item in ([len(list(some))] if void else some)])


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
    items: list[msgspec.Raw | None] = []
    for raw in decode(data, list[msgspec.Raw]):
        items += [None] * decode(bytes(raw), int) if len(raw) <= _INT_BYTES else [raw]
    return [VOID if raw is None else decode(bytes(raw), Receipt) for raw in items[start:end]]


def digest(data: bytes) -> bytes:
    return xxhash.xxh3_128_digest(data)


def checked(part: Part, data: bytes) -> bytes:
    if digest(data) != part.digest:
        raise Corrupt(f"{part.ref.blob}: the record at offset {part.ref.offset} fails its checksum")
    return data
