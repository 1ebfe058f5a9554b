"""The carry: what the decoder of one piece of a file leaves for the decoder of the next."""

from typing import Self

import msgspec
from xxhash import xxh3_64_digest

from hypersum.errors import HypersumError

_VERSION = b"\1"
_CHECK_BYTES = 8


class NoHandOver(HypersumError):
    """The file can't be decoded in pieces, or not from this carry. Count it whole."""


class OpenMember(msgspec.Struct, array_like=True, frozen=True):
    """A member that a piece ended in, and the state of its decoder."""

    codec: str
    state: bytes


class PieceEnd(Exception):
    """Nothing more can be decoded without the next piece, and the input holds what is left."""

    def __init__(self, member: OpenMember | None = None) -> None:
        self.member = member


class DecoderCarry(msgspec.Struct, array_like=True):
    offset: int = 0  # Of `held`, in the file.
    held: bytes = b""  # Input that hasn't been decoded.
    compressed: bool | None = None  # Unknown until the magic is whole.
    size: int = 0  # Content decompressed so far.
    member: OpenMember | None = None
    zeros_from: int | None = None  # Where the last member ended, if padding has begun.
    zeros: int = 0  # Held back, after `held`.

    def encode(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return b"".join((_VERSION, xxh3_64_digest(body), body))

    @classmethod
    def decode(cls, carry: bytes) -> Self:
        """It is checked, since native code will trust the state in it."""
        body = memoryview(carry)[len(_VERSION) + _CHECK_BYTES :]
        if not carry.startswith(_VERSION + xxh3_64_digest(body)):
            raise NoHandOver("the decoder's carry is damaged, or of another version")
        return msgspec.msgpack.decode(body, type=cls)
