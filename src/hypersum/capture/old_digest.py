"""Version 1 of a capture's identity: XXH3-128 of its decompressed bytes.

Receipts of format 1 whose captures have expired have no other, so an upload is compared with them by this.
"""

import re
import struct
from collections.abc import Iterator
from itertools import chain, product

import numpy as np
from xxhash import xxh3_128, xxh3_128_digest

from hypersum.capture.census import TRUSTING_RULE
from hypersum.capture.compression import Chunk, Content, Stream
from hypersum.capture.records import DETAIL, USUAL_SNAP_LENGTH, Bookmark, Records
from hypersum.capture.window import UNTIMED, Position, Window

_INTERFACES = 4
_FILLER = re.compile(rb"(?:\xd4\xc3|\x4d\x3c)\xb2\xa1.{28}(?!\0{4})(....)\0{4}", re.DOTALL)  # No wire length.


class Head:
    """Finds the first packet, and the digest of its record, which a file shares with its longer self."""

    def __init__(self) -> None:
        self.digest = self.frame = self._start = b""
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
            start, frame, captured = self.detail[["start", "frame", "captured"]].item()
            self.digest = self.digest or xxh3_128_digest(records.data[start : records.at])
            self.frame = bytes(records.data[frame : frame + captured])


def _head_of(stream: Stream) -> Head:
    head = Head()
    for chunk in chain(Content(stream, rule=TRUSTING_RULE), [b""]):
        head.feed(chunk)
        if head.found:
            break
    return head


def _untimed_heads(head: Head) -> tuple[bytes, ...]:
    """The first packet's as a simple packet block, if it has no time or the zero that a copy gives it."""
    second, ticks, wire = head.detail[["second", "ticks", "wire"]].item()
    if not head.found or not (second == UNTIMED or second == ticks == 0):
        return ()
    size = 16 + len(body := head.frame + bytes(-len(head.frame) % 4))
    return tuple(xxh3_128_digest(struct.pack(f"{o}3I{len(body)}sI", 3, size, wire, body, size)) for o in "<>")


def read_start(stream: Stream) -> tuple[bytes, int, tuple[bytes, ...]]:
    """A receipt's `head`, the first packet's second, and the heads that it may have had without a time.

    An untimed packet has second 0, as in a conversion. All are empty or 0 if there is no packet.
    """
    return (head := _head_of(stream)).digest, max(0, head.detail["second"].item()), _untimed_heads(head)


def converted_heads(stream: Stream) -> set[bytes]:
    """The `head` of each pcap or pcapng file that a capture may have been converted from.

    A conversion may have dropped the nanoseconds, the interface's number and the flags, so each is tried.
    It dates an untimed packet at zero, so each of those may have been the other.
    """
    frame = (head := _head_of(stream)).frame
    second, ticks, ticks_per_s, wire = head.detail[["second", "ticks", "ticks_per_s", "wire"]].item()
    if second == UNTIMED:
        second = ticks = 0
    if not head.found or not 0 <= second < 2**32:
        return set()
    micros, lengths, heads = ticks * 10**6 // ticks_per_s, (len(frame), wire), {*_untimed_heads(head)}
    times = [(micros, 10**6), *((1000 * micros + nanos, 10**9) for nanos in range(1000))]
    for order in "<>":
        options = [b"", *(struct.pack(order + "HHII", 2, 4, flags, 0) for flags in range(3))]
        padded = [frame + bytes(-len(frame) % 4) + option for option in options]
        ends = [(32 + len(body), body + struct.pack(order + "I", 32 + len(body))) for body in padded]
        for fraction, per_s in times:
            heads.add(xxh3_128_digest(struct.pack(order + "4I", second, fraction, *lengths) + frame))
            stamp = divmod(second * per_s + fraction, 2**32)
            for interface, (size, end) in product(range(_INTERFACES), ends):
                heads.add(
                    xxh3_128_digest(struct.pack(order + "7I", 6, size, interface, *stamp, *lengths) + end)
                )
    return heads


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
