"""The catalog's interface: a small map whose every change is a compare-and-swap on one key.

`HEAD` holds a value that is unique to each commit. That one comparison fences a deposed
coordinator, orders all commits, and lets a retry recognise its own write.
"""

from collections.abc import Mapping, Sequence
from typing import Protocol

HEAD = "head"
MAX_COMMIT_KEYS = 4096
MAX_COMMIT_BYTES = 16 * 2**20


class Catalog(Protocol):
    async def read(self, prefix: str) -> dict[str, bytes]:
        """Return the keys that start with `prefix`, as of one moment during the call."""

    async def commit(
        self, *, old_head: bytes | None, new_head: bytes, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> bool:
        """Durably apply all the changes if `HEAD` is `old_head` (None: absent), or else none.

        `deletes` are prefixes, and match none of `puts`. Returns whether `HEAD` became `new_head`,
        by this call or an earlier attempt. Raises Unavailable if the outcome is unknown.
        """

    async def close(self) -> None: ...
