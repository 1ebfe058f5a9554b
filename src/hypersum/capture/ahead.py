"""Decode a piece before its records can be walked, so that the next piece's decoder needn't wait for that.

A carry has two *halves*: the decoder's state, and the rest. The first depends on no record. So a file's
pieces form two chains that run side by side, and each is about half as long as the one that they replace.
"""

from collections import deque
from collections.abc import Iterator

from msgspec.structs import replace

from hypersum.capture.carry import open_carry
from hypersum.capture.compression import Chunk, Content
from hypersum.errors import HypersumError


def halves(carry: bytes) -> tuple[bytes, bytes]:
    """The decoder's half and the rest, of a carry that a piece has handed over."""
    whole = open_carry(carry)
    return whole.decoder or b"", replace(whole, decoder=None).to_bytes()


def joined(decoder: bytes, rest: bytes) -> bytes:
    return replace(open_carry(rest), decoder=decoder).to_bytes()


class DecodedAhead(Content):
    """The same chunks and the same errors, in the same order, as if nothing had been decoded early."""

    def decode(self, room_bytes: int) -> bytes | None:
        """Keep about so much content. If that is all of it, return the decoder's half of the next carry."""
        self._ready, self._rest = deque[bytes](), super().__iter__()
        self._error: HypersumError | None = None
        try:
            for chunk in self._rest:
                self._ready.append(bytes(chunk))
                if (room_bytes := room_bytes - len(chunk)) < 0:
                    return None
        except HypersumError as error:  # An earlier record may be refused, and must be the one that is named.
            self._error = error
        return None if self._error or self.source.last else self.hand_over()

    def __iter__(self) -> Iterator[Chunk]:
        while self._ready:
            yield memoryview(self._ready.popleft())
        if self._error:
            raise self._error
        yield from self._rest
