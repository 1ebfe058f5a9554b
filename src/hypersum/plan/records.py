"""How records are encoded for storage, and checked when they come back."""

from typing import TypeVar

import msgspec
import xxhash

from hypersum.errors import Corrupt
from hypersum.plan.manifest import Part

T = TypeVar("T")

encode = msgspec.msgpack.encode


def decode(data: bytes, kind: type[T]) -> T:
    return msgspec.msgpack.decode(data, type=kind)


def digest(data: bytes) -> bytes:
    return xxhash.xxh3_128_digest(data)


def checked(part: Part, data: bytes) -> bytes:
    if digest(data) != part.digest:
        raise Corrupt(f"{part.ref.blob}: the record at offset {part.ref.offset} fails its checksum")
    return data
