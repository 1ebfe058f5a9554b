"""How records are encoded for storage, and checked when they come back."""

from typing import TypeVar

import msgspec
import xxhash

from hypersum.errors import Corrupt, HypersumError
from hypersum.plan.manifest import FORMAT_VERSION, Manifest, Part

T = TypeVar("T")

encode = msgspec.msgpack.encode


def decode(data: bytes, kind: type[T]) -> T:
    return msgspec.msgpack.decode(data, type=kind)


class Versioned(msgspec.Struct):
    format: int


def decode_manifest(data: bytes) -> Manifest:
    if (found := decode(data, Versioned).format) > FORMAT_VERSION:
        raise HypersumError(f"the manifest has format {found}, from a newer hypersum: upgrade this one")
    return decode(data, Manifest)


def digest(data: bytes) -> bytes:
    return xxhash.xxh3_128_digest(data)


def checked(part: Part, data: bytes) -> bytes:
    if digest(data) != part.digest:
        raise Corrupt(f"{part.ref.blob}: the record at offset {part.ref.offset} fails its checksum")
    return data
