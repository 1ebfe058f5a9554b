"""A piece is prepared for its count while it arrives, so that the chain of carries needn't wait for that.

It is only a head start. The piece stays in one process's memory for a few seconds, and a count that doesn't
find it there loads it from the disk.
"""

import asyncio
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from hypersum.capture.loaded import ArrivingPiece, prepared_bytes
from hypersum.node.memory import Loans

HOLD_S = 5.0  # From its first byte. A sender that takes longer is its file's limit, and the chain is not.


class Arrival:
    def __init__(self) -> None:
        self.piece: ArrivingPiece | None = None  # Until it is given up or taken.
        self.blob = ""  # Once all of it is stored.
        self.loan = ExitStack()

    def extend(self, block: memoryview) -> None:
        """It blocks, and is called from one thread at a time."""
        if piece := self.piece:
            piece.extend(block)


class Arrivals:
    def __init__(self, loans: Loans) -> None:
        self._loans = loans
        self._held: dict[Arrival, asyncio.TimerHandle] = {}

    @contextmanager
    def of(self, size: int, *, is_wanted: bool) -> Iterator[Arrival]:
        """Yield what takes a piece's bytes. It is kept only if it has been told its `blob` by the end."""
        arrival = Arrival()
        if is_wanted and arrival.loan.enter_context(self._loans.of(prepared_bytes(size))):
            arrival.piece = ArrivingPiece(size)
            self._held[arrival] = asyncio.get_running_loop().call_later(HOLD_S, self._give_up, arrival)
        try:
            yield arrival
        finally:
            if not (arrival.blob and arrival.piece):
                self._give_up(arrival)

    def _give_up(self, arrival: Arrival) -> None:
        if timer := self._held.pop(arrival, None):
            timer.cancel()
        arrival.piece = None
        arrival.loan.close()

    def take(self, blob: str) -> ArrivingPiece | None:
        """Return the piece, if it is here. Its loan ends, so that the caller can have it."""
        for arrival in self._held:
            if arrival.blob == blob:
                piece = arrival.piece
                self._give_up(arrival)
                return piece
        return None
