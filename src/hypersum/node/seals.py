"""What a node tells another by way of a sender, who can neither read nor alter it."""

import hmac
import os
from functools import lru_cache
from typing import TYPE_CHECKING, TypeVar

from msgspec import Struct

from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.stored import Piece

if TYPE_CHECKING:
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

S = TypeVar("S", bound=Struct)
NONCE_BYTES = 12


class Ticket(Struct, frozen=True, array_like=True):
    upload: str
    tap: str
    grant: bytes = b""  # The digest of the token that asked for it.
    began: int | None = None  # Where a node acts as the sender, the commit at which it took the file.
    mirror: bool = False  # All the upload's pieces are counted so.
    standing: bool = False  # It has no lease, and `mirror` is from an earlier one.


class Kept(Struct, frozen=True, array_like=True):
    """A shard is synced on this disk."""

    blob: str
    node: str
    disk: str
    size: int
    checksum: bytes
    sketch: bytes  # Empty for a copy.
    stored_s: float
    boot: str = ""  # A node that has restarted since may be on an older image of the disk.


class Counted(Struct, frozen=True, array_like=True):
    """Bytes with this checksum, counted from one carry, gave this piece and the next carry."""

    checksum: bytes
    carry_in: bytes  # Digests. A file's first piece and its last have an empty one.
    carry_out: bytes
    piece: Piece


def carry_digest(carry: bytes | None) -> bytes:
    return records.digest(carry) if carry else b""


class Seals:
    def __init__(self, secret: str) -> None:
        self._secret, self._cipher = secret.encode(), lru_cache(512)(self._make_cipher)

    def _key(self, purpose: str) -> bytes:
        return hmac.digest(self._secret, purpose.encode(), "sha256")

    def _make_cipher(self, upload: str) -> "AESGCM":
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM

        return AESGCM(self._key(f"seal {upload}"))

    def sketch_seed(self, upload: str) -> int:
        return int.from_bytes(self._key(f"sketch {upload}")[:8])

    def seal(self, value: Struct, upload: str = "") -> bytes:
        nonce = os.urandom(NONCE_BYTES)
        return nonce + self._cipher(upload).encrypt(
            nonce, records.encode(value), type(value).__name__.encode()
        )

    def open(self, sealed: bytes, kind: type[S], upload: str = "") -> S:
        from cryptography.exceptions import InvalidTag

        try:
            nonce, rest = sealed[:NONCE_BYTES], sealed[NONCE_BYTES:]
            return records.decode(self._cipher(upload).decrypt(nonce, rest, kind.__name__.encode()), kind)
        except (InvalidTag, ValueError):
            raise HypersumError("the request quotes a reply that no node gave to this upload") from None
