"""The catalog's interface: a small map whose every change is a compare-and-swap on one key.

`HEAD` holds a value that is unique to each commit. That one comparison fences a deposed
coordinator, orders all commits, and lets a retry recognise its own write.
"""

from collections.abc import Mapping, Sequence
from typing import Protocol

import xxhash

from hypersum.errors import Corrupt, InvariantError

HEAD = "head"
MAX_COMMIT_KEYS = 4096
KEYS_A_CHANGE = 1000  # A list that may be longer is staged in several changes.
MAX_COMMIT_BYTES = 9 * 2**20  # etcd 3.4 accepts an entry of over 10 MiB, and then can't read its own log.
SEAL_BYTES = 8


class Catalog(Protocol):
    async def read(self, prefix: str) -> dict[str, bytes]:
        """Return the keys that start with `prefix`, in order, as of one moment during the call."""

    async def read_from(self, start: str, enough_bytes: int) -> dict[str, bytes]:
        """The same for the keys from `start` on. It may stop once they and their values have enough bytes."""

    async def commit(
        self, *, old_head: bytes | None, new_head: bytes, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> bool:
        """Durably apply all the changes if `HEAD` is `old_head` (None: absent), or else none.

        `deletes` are prefixes, and match none of `puts`. Returns whether `HEAD` is now `new_head`,
        by this call or an earlier one. Raises Unavailable if the outcome is unknown. A repeat that
        returns False leaves it unknown: the first call may have won, and been followed by another.
        """

    def pass_over(self) -> None:
        """Prefer another copy from now on, if there is one, since the last to be read was damaged."""

    async def close(self) -> None: ...


def seal(key: str, value: bytes) -> bytes:
    """Prefix a checksum, since neither SQLite's nor etcd's database file has any."""
    return xxhash.xxh3_64_digest(key.encode() + b"\0" + value) + value


def unseal(raw_key: bytes, sealed: bytes) -> tuple[str, bytes]:
    key, value = raw_key.decode(errors="replace"), sealed[SEAL_BYTES:]
    if seal(key, value) != sealed:
        raise Corrupt(f"the catalog's record {key!r} fails its checksum")
    return key, value


def key_range(prefix: str) -> tuple[bytes, bytes]:
    """Return the half-open range of the keys with this prefix. UTF-8 never holds the byte 0xff."""
    return prefix.encode(), prefix.encode() + b"\xff"


def sealed_puts(
    new_head: bytes, puts: Mapping[str, bytes], deletes: Sequence[str]
) -> list[tuple[bytes, bytes]]:
    """Return all that a commit writes, after the checks that make both backends refuse alike."""
    size = sum(len(key.encode()) + len(value) for key, value in puts.items())
    if len(puts) + len(deletes) > MAX_COMMIT_KEYS or size > MAX_COMMIT_BYTES:
        raise InvariantError(f"a commit of {len(puts) + len(deletes)} keys and {size} bytes is too large")
    prefixes = tuple(deletes)
    if HEAD in puts or any(key.startswith(prefixes) for key in (HEAD, *puts)):
        raise InvariantError("a commit changes one key twice")
    return [(key.encode(), seal(key, value)) for key, value in {**puts, HEAD: new_head}.items()]
