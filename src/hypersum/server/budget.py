"""How large a user's request may be, and how much of a process those under way may take.

The nodes' own requests are outside the budget, or nodes that each pass on a whole file would stop each other.
"""

from collections import Counter
from collections.abc import Callable
from typing import Self

from hypersum.errors import Unavailable
from hypersum.plan.admission import MAX_FRAMING_BYTES
from hypersum.protocol import api, uploads
from hypersum.server.door import MAX_CLIENTS, share_of_descriptors

MIB = 2**20
BUDGET_BYTES = 384 * MIB
# A token may hold so many times what it leaves free. So one that is alone gets three quarters of the budget.
GREED = 3
# A few tokens leave next to nothing that way. So each may hold one file, from a reserve for so many taps.
RESERVED_FILES = 40
RESERVED_CONNECTIONS = 8  # One in so many.
LARGEST_BYTES = BUDGET_BYTES // 2  # No request counts for more, so that even a large restore gets its turn.
# What a stream takes in buffers. A whole file also has some for each shard that it sends on, here and there.
SHARD_BYTES, FILE_BYTES = 5 * MIB, 7 * MIB
DECODED, UNPACKED = 2, 4  # So many times its size is taken by a call, and by a receipt's list of pieces.

CALL_BYTES, PEER_CALL_BYTES = MIB // 4, 1024 * MIB
WITH_LISTS = ("/v1/jobs/{query}",)  # Of addresses.
LARGE_CALL_BYTES = {
    "/v1/whole-blobs/{day}/{name}": PEER_CALL_BYTES,
    uploads.CountPiece.route(): CALL_BYTES + MAX_FRAMING_BYTES,
    uploads.EndUpload.route(): 64 * MIB,  # Three times what the largest file needs.
    uploads.SendBundle.route(): uploads.BUNDLE_BYTES + MIB,
    api.AskForRoom.route(): 4 * MAX_FRAMING_BYTES,
    api.SetTap.route(): 4 * MIB,
    api.Retract.route(): 16 * MIB,  # The ids of 240,000 files.
    api.TakeTaps.route(): 4 * MIB,
    api.Recount.route(): 32 * MIB,  # No receipt has over 8 MiB in the catalog.
    api.Restore.route(): 1024 * MIB,
    api.SendBackup.route(): 384 * MIB,  # A part has about 8 MiB, or 128 of the largest receipts.
    "/v1/captures": 8 * MIB,
    **dict.fromkeys(WITH_LISTS, 64 * MIB),
}


def stream_bytes(size: int | None, most: int) -> int:
    """Return what the upload of a shard or a file takes. A small one fills no buffer."""
    return most if size is None else min(most, most // 16 + size * most // MIB)


class _Pool:
    """Something that all tokens draw on. One that holds at most `modest` may also draw on its reserve."""

    def __init__(self, what: str, modest: int, sizes: Callable[[], tuple[int, int]]) -> None:
        """`sizes` gives how much there is without the reserve, and in it."""
        self._what, self._modest, self._sizes = what, modest, sizes
        self._held, self._used = Counter[str](), 0
        self.on_change: Callable[[int], None] = lambda _: None  # It is told how much is used.

    def take(self, token: str, size: int) -> None:
        common, reserve = self._sizes()
        held, free = self._held[token] + size, common - self._used - size
        if held > GREED * free and (held > self._modest or free < -reserve):
            whose = f"of the token {token!r}" if self._held[token] else "of other tokens"
            raise Unavailable(
                f"this node holds as many requests {whose} as it has {self._what} for: try again"
            )
        self._held[token] += size
        self._used += size
        self.on_change(self._used)

    def give_back(self, token: str, size: int) -> None:
        self._used -= size
        self._held[token] -= size
        if not self._held[token]:
            del self._held[token]
        self.on_change(self._used)


def _connections() -> tuple[int, int]:
    reserve = (most := share_of_descriptors(MAX_CLIENTS)) // RESERVED_CONNECTIONS
    return most - reserve, reserve


class Budget:
    def __init__(self) -> None:
        self.memory = _Pool("memory", FILE_BYTES, lambda: (BUDGET_BYTES, RESERVED_FILES * FILE_BYTES))
        self.connections = _Pool("connections", 1, _connections)


class Share:
    """What one request holds, until it has been answered."""

    def __init__(self, budget: Budget | None, token: str) -> None:
        self._budget, self._token, self.size = budget, token, 0

    def cover(self, size: int) -> None:
        if self._budget and (more := min(size, LARGEST_BYTES) - self.size) > 0:
            self._budget.memory.take(self._token, more)
            self.size += more

    def __enter__(self) -> Self:
        if self._budget:
            self._budget.connections.take(self._token, 1)
        return self

    def __exit__(self, *_: object) -> None:
        if self._budget:
            self._budget.memory.give_back(self._token, self.size)
            self._budget.connections.give_back(self._token, 1)
