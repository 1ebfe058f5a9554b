"""Version 1 of a capture's identity: XXH3-128 of its decompressed bytes.

Receipts of format 1 whose captures have expired have no other, so an upload is compared with them by this.
"""

import re
from collections.abc import Iterator

import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from hypersum.capture.compression import Chunk, Content, Stream
from hypersum.capture.records import DETAIL, USUAL_SNAP_LENGTH, Bookmark, Records
from hypersum.capture.window import Position, Window

_FILLER = re.compile(rb"(?:\xd4\xc3|\x4d\x3c)\xb2\xa1.{28}(?!\0{4})(....)\0{4}", re.DOTALL)  # No wire length.


class Head:
    """Finds the digest of the first packet's record, which a file shares with its longer self."""

    def __init__(self) -> None:
        self.digest = self._start = b""
        self._records, self._window = Records(Bookmark()), Window(Position())

    def feed(self, chunk: Chunk) -> None:
        """Take the next chunk. An empty one is the capture's end."""
        if self.digest:
            return
        self._start += chunk[: 40 + USUAL_SNAP_LENGTH - len(self._start)]
        if (filler := _FILLER.match(self._start)) and len(self._start) >= (
            end := 40 + int.from_bytes(filler[1], "little")
        ):
            self.digest = xxh3_128_digest(self._start[24:end])  # Counting rule 1 took it for a packet.
            return
        records, detail = self._records, np.empty(1, DETAIL)
        records.feed(chunk)
        while records.ready and not len(self._window):
            records.walk(self._window, 1, detail)
        if len(self._window):
            self.digest = xxh3_128_digest(records.data[detail["start"][0] : records.at])


def digest_head(stream: Stream) -> bytes:
    """A receipt's `head`. It is empty for a capture with no packets."""
    head = Head()
    for chunk in Content(stream):
        head.feed(chunk)
        if head.digest:
            break
    head.feed(b"")
    return head.digest


def read_prefix(stream: Stream, size: int) -> Iterator[Chunk]:
    """Yield at most the first `size` decompressed bytes. A chunk lasts only until the next is asked for."""
    chunks = iter(Content(stream))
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
    for chunk in Content(stream):
        digest.update(chunk)
        head.feed(chunk)
        size += len(chunk)
    head.feed(b"")
    return digest.digest(), size, head.digest
