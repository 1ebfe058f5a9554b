"""Version 1 of a capture's identity: XXH3-128 of its decompressed bytes.

Receipts of format 1 whose captures have expired have no other, so an upload is compared with them by this.
"""

import re
from collections.abc import Iterator
from itertools import chain

import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from hypersum.capture.census import TRUSTING_RULE
from hypersum.capture.compression import Chunk, Content, Stream
from hypersum.capture.records import DETAIL, USUAL_SNAP_LENGTH, Bookmark, Records
from hypersum.capture.window import Position, Window

_FILLER = re.compile(rb"(?:\xd4\xc3|\x4d\x3c)\xb2\xa1.{28}(?!\0{4})(....)\0{4}", re.DOTALL)  # No wire length.


class Head:
    """Finds the first packet, and the digest of its record, which a file shares with its longer self."""

    def __init__(self) -> None:
        self.digest = self._start = b""
        self.detail = np.zeros(1, DETAIL)
        self._records, self._window = Records(Bookmark(), TRUSTING_RULE), Window(Position())

    @property
    def found(self) -> bool:
        return bool(len(self._window))

    def feed(self, chunk: Chunk) -> None:
        """Take the next chunk. An empty one is the capture's end."""
        if self.found:
            return
        self._start += chunk[: 40 + USUAL_SNAP_LENGTH - len(self._start)]
        if (filler := _FILLER.match(self._start)) and len(self._start) >= (
            end := 40 + int.from_bytes(filler[1], "little")
        ):
            self.digest = xxh3_128_digest(self._start[24:end])  # Counting rule 1 took it for a packet.
        records = self._records
        records.feed(chunk)
        while records.ready and not self.found:
            records.walk(self._window, 1, self.detail)
        if self.found:
            start = self.detail["start"].item()
            self.digest = self.digest or xxh3_128_digest(records.data[start : records.at])


def read_head(stream: Stream) -> bytes:
    """A receipt's `head`, which is empty if there is no packet."""
    head = Head()
    for chunk in chain(Content(stream, rule=TRUSTING_RULE), [b""]):
        head.feed(chunk)
        if head.found:
            break
    return head.digest


def read_prefix(stream: Stream, size: int) -> Iterator[Chunk]:
    """Yield at most the first `size` decompressed bytes. A chunk lasts only until the next is asked for."""
    chunks = iter(Content(stream, rule=TRUSTING_RULE))
    while size and (chunk := next(chunks, b"")[:size]):
        size -= len(chunk)
        yield chunk


def digest_prefix(stream: Stream, size: int) -> bytes | None:
    """The digest of a capture that holds the first `size` decompressed bytes, or None if there are fewer."""
    digest = xxh3_128()
    for chunk in read_prefix(stream, size):
        digest.update(chunk)
        size -= len(chunk)
    return None if size else digest.digest()


def digest_all(stream: Stream) -> tuple[bytes, int, bytes]:
    """A receipt's `digest`, `size` and `head`."""
    digest, size, head = xxh3_128(), 0, Head()
    for chunk in Content(stream, rule=TRUSTING_RULE):
        digest.update(chunk)
        head.feed(chunk)
        size += len(chunk)
    head.feed(b"")
    return digest.digest(), size, head.digest
