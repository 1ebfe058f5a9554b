"""Turn a stream, compressed or not, into chunks of its content, in bounded memory.

A compressed file is a series of members (frames, streams), each of which can be decoded alone.
If it ends inside a member, all that can be decoded is yielded and `cut_short` is set. Any other
fault is refused. The content depends only on the file's bytes, never on how they were read.
"""

import bz2
import lzma
import re
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import lz4.frame
import zstandard
from isal import igzip_lib

from hypersum.capture.handover import Carry, NoHandOver, PieceEnd
from hypersum.capture.streams import (
    CHUNK_BYTES,
    MAX_WINDOW_BYTES,
    READ_BYTES,
    Buffers,
    Chunk,
    CutShort,
    Input,
    Reader,
    Stream,
    undecodable,
)
from hypersum.errors import InvariantError, Refused

__all__ = ["Buffers", "Chunk", "Content", "NoHandOver", "Reader", "Stream", "can_hand_over", "codec_of"]

MAX_RATIO = 500  # Header captures compress about 2 to 10 times.
FREE_BYTES = 1 << 30  # Content that doesn't count against the ratio.

MAGIC_BYTES = 6
_GZIP_HEADER_BYTES = 72 << 10  # An extra field of 64 KiB, a name and a comment.

_DECODER_ERRORS: Any = (OSError, RuntimeError, lzma.LZMAError, igzip_lib.IsalError)  # bzip2, lz4, xz, gzip


class _ZstdFrame:
    """Reads one zstd frame out of the input, by following its block headers (RFC 8878).

    The library's bounded reader doesn't say where a frame ended, or whether it did.
    """

    def __init__(self, source: Input) -> None:
        self._source = source
        head = source.peek(8)[:8]
        if len(head) < 8:
            raise CutShort
        self._last = head[0] != 0x28  # A skippable frame is one stretch of a stated size.
        self._left = (
            8 + int.from_bytes(head[4:], "little") if self._last else zstandard.frame_header_size(head)
        )
        self._checksum_size = head[4] & 4
        self.cut_short = False

    def read(self, size: int) -> Chunk:
        """All the frame's bytes that are at hand, since the decoder takes the GIL back for each call."""
        if self._last and not self._left:
            return b""
        held = self._source.peek(1 if self._left else 3)
        while not self._last and self._left + 3 <= len(held):
            fields = int.from_bytes(held[self._left : self._left + 3], "little")
            self._last, repeated = bool(fields & 1), fields & 6 == 2
            self._left += 3 + (1 if repeated else fields >> 3) + self._last * self._checksum_size
        if not self._left:
            # The reader drains the decoder only while it has input. One byte can't start a block.
            filler, self.cut_short = b"" if self.cut_short else b"\0", True
            return filler
        data = self._source.take(min(size, self._left))
        self._left -= len(data)
        self.cut_short = not data
        return data


def _zstd_members(buffers: Buffers) -> Callable[[Input], Iterator[Chunk]]:
    decoder: Any = zstandard.ZstdDecompressor(max_window_size=MAX_WINDOW_BYTES)

    def member(source: Input) -> Iterator[Chunk]:
        try:
            frame = _ZstdFrame(source)
            yield from buffers.fill(
                decoder.stream_reader(frame, sys.maxsize, read_across_frames=True).readinto
            )
        except zstandard.ZstdError as error:
            raise undecodable(source, error) from None
        if frame.cut_short:
            raise CutShort

    return member


def _standard_members(start: Callable[[], Any], _: Buffers) -> Callable[[Input], Iterator[Chunk]]:
    """For decoders with the interface of the standard library's `LZMADecompressor`."""

    def member(source: Input) -> Iterator[Chunk]:
        decoder, drained = start(), True
        source.peek(_GZIP_HEADER_BYTES)  # ISA-L misreads a header that comes in two calls.
        while not decoder.eof:
            data = source.take(READ_BYTES) if drained else b""
            if drained and not data:
                raise CutShort
            try:
                chunk = decoder.decompress(data, CHUNK_BYTES)
            except _DECODER_ERRORS as error:
                raise undecodable(source, error) from None
            drained = decoder.needs_input and len(chunk) < CHUNK_BYTES
            if chunk:
                yield chunk
        source.unread(decoder.unused_data or b"")

    return member


@dataclass(frozen=True)
class Codec:
    name: str
    magics: tuple[bytes, ...]
    member_start: re.Pattern[bytes]  # Strict enough to be rare inside a member.
    members: Callable[[Buffers], Callable[[Input], Iterator[Chunk]]]


_SKIPPABLE = tuple(bytes([first]) + b"\x2a\x4d\x18" for first in range(0x50, 0x60))
CODECS = (
    Codec("zstd", (b"\x28\xb5\x2f\xfd", *_SKIPPABLE), re.compile(b"\\\x28\xb5\x2f\xfd"), _zstd_members),
    Codec(
        "gzip",
        (b"\x1f\x8b\x08",),
        re.compile(b"\x1f\x8b\x08[\0-\x1f]....[\0\2\4][\0-\x13\xff]", re.DOTALL),
        partial(_standard_members, partial(igzip_lib.IgzipDecompressor, flag=igzip_lib.DECOMP_GZIP)),
    ),
    Codec(
        "lz4",
        (b"\x04\x22\x4d\x18",),
        re.compile(b"\x04\x22\x4d\x18[\x40-\x7f]"),
        partial(_standard_members, lz4.frame.LZ4FrameDecompressor),
    ),
    Codec(
        "bzip2",
        tuple(b"BZh%d" % level for level in range(1, 10)),
        re.compile(b"BZh[1-9]1AY&SY"),
        partial(_standard_members, bz2.BZ2Decompressor),
    ),
    Codec(
        "xz",
        (b"\xfd7zXZ\0",),
        re.compile(b"\xfd7zXZ\0"),
        partial(_standard_members, partial(lzma.LZMADecompressor, memlimit=MAX_WINDOW_BYTES + (1 << 20))),
    ),
)


def codec_of(head: Chunk) -> Codec | None:
    """The codec whose magic starts `head`, which is shorter than MAGIC_BYTES only if the file is."""
    for codec in CODECS:
        if head and any(head[: len(magic)] == magic[: len(head)] for magic in codec.magics):
            return codec
    return None


def can_hand_over(head: bytes) -> bool:
    """Whether a file that begins with these 64 KiB can be decoded in pieces, as far as they show."""
    return not codec_of(head)


class Content:
    """The content of a file, or of one piece of it, to be iterated once. Its chunks may lie in `buffers`.

    A file may be cut at any bytes. Each piece but the first needs the `carry` that the one before it
    handed over. Content near a cut may come with a later piece, and joined it equals that of one pass.
    Any step may raise `NoHandOver`.
    """

    def __init__(
        self, stream: Stream, buffers: Buffers | None = None, *, carry: bytes | None = None, last: bool = True
    ) -> None:
        self._state = Carry() if carry is None else Carry.decode(carry)
        self.source = Input(stream, held=self._state.held, offset=self._state.offset, last=last)
        self.buffers = buffers or Buffers()
        self.cut_short = False
        self._decoders: dict[str, Callable[[Input], Iterator[Chunk]]] = {}
        self._carry: bytes | None = None

    def __iter__(self) -> Iterator[Chunk]:
        source, state = self.source, self._state
        try:
            if state.compressed is None:
                state.compressed = self._next_codec() is not None
            yield from self._compressed() if state.compressed else self._plain()
        except PieceEnd as end:
            state.member = end.member
        if not source.last:
            state.offset, state.held = source.offset, bytes(source.peek(0))
            self._carry = state.encode()

    def hand_over(self) -> bytes:
        """The next piece's carry. It depends only on this piece's bytes and carry."""
        if self._carry is None:
            raise InvariantError("only a piece that was read to its end, and isn't the last, has a carry")
        return self._carry

    def _plain(self) -> Iterator[Chunk]:
        if first := self.source.take():
            yield first
            for chunk in self.buffers.fill(self.source.stream.readinto):
                self.source.offset += len(chunk)
                yield chunk

    def _compressed(self) -> Iterator[Chunk]:
        source, state = self.source, self._state
        if state.zeros_from is None:
            yield from self.decoded()
            state.zeros_from = source.offset
        source.skip_zeros()  # Tapes pad a file with zeros. Zeros before more data are a lost member.
        if source.peek(1):
            end = state.zeros_from
            what = "zeros stand" if source.offset > end else "something else stands"
            raise Refused(f"offset {end}: {what} where compressed data should: the file is damaged")

    def _next_codec(self) -> Codec | None:
        if self.source.ends_before(MAGIC_BYTES):
            raise PieceEnd
        return codec_of(self.source.peek(MAGIC_BYTES))

    def decoded(self) -> Iterator[Chunk]:
        """The content of as many members as come next."""
        state = self._state
        try:
            for member in self._members():
                for chunk in member:
                    state.size += len(chunk)
                    if state.size > FREE_BYTES + MAX_RATIO * self.source.offset:
                        raise Refused(
                            f"offset {self.source.offset}: it expands more than {MAX_RATIO} times, "
                            "which no real capture does"
                        )
                    yield chunk
        except CutShort:
            self.source.take()
            self.cut_short = True

    def _members(self) -> Iterator[Iterator[Chunk]]:
        while codec := self._next_codec():
            if not self.source.last:
                raise NoHandOver(f"{codec.name} can't be decoded in pieces")
            yield self.members(codec)
            if codec.name == "xz":
                self.source.skip_zeros()  # The format's own padding between streams.

    def members(self, codec: Codec) -> Iterator[Chunk]:
        """The content of the member that comes next."""
        if codec.name not in self._decoders:
            self._decoders[codec.name] = codec.members(self.buffers)
        return self._decoders[codec.name](self.source)
