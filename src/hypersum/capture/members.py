"""Decode the members that can't span pieces: lz4 frames, and bzip2 and xz streams.

A decoder that wants more input at the file's end has met a cut, or damage that has put it out of step.
A file that ends as a finished one does wasn't cut, so each format's end is looked for.
"""

import bz2
import lzma
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import lz4.block
import lz4.frame

from hypersum.capture.handover import NoHandOver
from hypersum.capture.streams import (
    CHUNK_BYTES,
    MAX_WINDOW_BYTES,
    READ_BYTES,
    Buffers,
    Chunk,
    CutShort,
    Input,
    not_cut,
    other_sizes,
    undecodable,
)
from hypersum.errors import Refused

_DECODER_ERRORS = (OSError, RuntimeError, lzma.LZMAError)  # bzip2, lz4, xz
_RECENT_BYTES = 1 << 20  # More than a block of bzip2, or a chunk of xz.
_BZIP2_END, _BZIP2_END_BITS, _BZIP2_MOST_ZEROS = 0x177245385090, 48, 5  # A checksum of 32 bits follows.
_XZ_FOOTER_BYTES = 12
_LZ4_WORD_BYTES, _LZ4_LEAST_HEADER_BYTES, _LZ4_STORED = 4, 7, 1 << 31
_LZ4_BLOCK_BYTES, _LZ4_WINDOW_BYTES, _LZ4_MOST_ZEROS = 4 << 20, 64 << 10, 16


class _Decoder:
    """For those with the interface of the standard library's `LZMADecompressor`."""

    def __init__(self, source: Input, library: Any) -> None:
        if not source.last:
            raise NoHandOver("only zstd and gzip can be decompressed in pieces")
        self._source, self.library = source, library

    def decode(self, data: Chunk) -> Iterator[bytes]:
        while not self.library.eof:
            try:
                chunk = self.library.decompress(data, CHUNK_BYTES)
            except _DECODER_ERRORS as error:
                raise undecodable(self._source, error) from None
            if chunk:
                yield chunk
            if self.library.needs_input and len(chunk) < CHUNK_BYTES:
                return
            data = b""


def _stream(source: Input, library: Any, is_finished: Callable[[bytes], bool], zeros: int) -> Iterator[Chunk]:
    """A member may end in so many `zeros`."""
    decoder, recent, kept, start = _Decoder(source, library), deque[Chunk](), 0, source.offset
    while not library.eof and (data := source.take(READ_BYTES)):
        recent.append(data)
        kept += len(data)
        while kept - len(recent[0]) >= _RECENT_BYTES:
            kept -= len(recent.popleft())
        yield from decoder.decode(data)
    if library.eof:
        source.unread(library.unused_data)
        return
    zeros = min(zeros, source.zeros)
    with suppress(Refused):  # Each block has been checked by itself, so the zeros must give no content.
        if zeros and not any(decoder.decode(bytes(zeros))) and library.eof:
            source.release(zeros - len(library.unused_data))
            source.take()
            return
    end = b"".join(recent)[-min(_RECENT_BYTES, source.offset - start - 1) :] if kept > 1 else b""
    if source.wary and is_finished(end + bytes(zeros)):
        raise not_cut(source)
    raise CutShort(end)


def bzip2_stream(source: Input, _: Buffers) -> Iterator[Chunk]:
    def is_finished(end: bytes) -> bool:
        bits = int.from_bytes(end[-16:])
        return any((bits >> shift) % 2**_BZIP2_END_BITS == _BZIP2_END for shift in range(32, 80))

    return _stream(source, bz2.BZ2Decompressor(), is_finished, _BZIP2_MOST_ZEROS)


def xz_stream(source: Input, _: Buffers) -> Iterator[Chunk]:
    def is_finished(end: bytes) -> bool:
        footer = end[-_XZ_FOOTER_BYTES:]
        return footer.endswith(b"YZ") and zlib.crc32(footer[4:10]) == int.from_bytes(footer[:4], "little")

    return _stream(source, lzma.LZMADecompressor(memlimit=MAX_WINDOW_BYTES + (1 << 20)), is_finished, 0)


def lz4_frame(source: Input, _: Buffers) -> Iterator[Chunk]:
    """The library keeps an unfinished block to itself, so it is given whole ones."""
    decoder = _Decoder(source, lz4.frame.LZ4FrameDecompressor())
    flags = bytes(source.peek(_LZ4_LEAST_HEADER_BYTES)[4:5]).ljust(1, b"\0")[0]
    size = _LZ4_LEAST_HEADER_BYTES + (flags & 8) + 4 * (flags & 1)
    # Each block may have a checksum, and so may the frame.
    check_bytes, trailer_bytes = _LZ4_WORD_BYTES * (flags >> 4 & 1), _LZ4_WORD_BYTES * (flags >> 2 & 1)
    if len(rest := source.peek(size)) < size - 1 or len(source.need(size)) < size:
        raise CutShort(rest[1:], len(rest))
    yield from decoder.decode(source.take(size))
    before: Chunk = b""  # Other bytes than its own may have filled it.
    while field := int.from_bytes(source.peek(_LZ4_WORD_BYTES)[:_LZ4_WORD_BYTES], "little"):
        if field % _LZ4_STORED > _LZ4_BLOCK_BYTES:
            raise undecodable(source, "an invalid block")
        size = _LZ4_WORD_BYTES + field % _LZ4_STORED + check_bytes
        if len(source.peek(size)) >= size:
            yield from decoder.decode(before := source.take(size))
            continue
        try:
            yield from _last_lz4_block(source, decoder, size, check_bytes, trailer_bytes)
        except CutShort as cut:
            raise CutShort(b"".join((before, cut.recent)), cut.undecoded) from None
    # The end mark is zeros. A checksum may end in zeros too, but one that is all zeros was never written.
    size = _LZ4_WORD_BYTES + trailer_bytes
    if len(rest := source.peek(size)) + source.zeros < size or (trailer_bytes and not rest):
        raise CutShort(b"", len(rest))
    source.need(size)
    yield from decoder.decode(source.take(size))


def _last_lz4_block(
    source: Input, decoder: _Decoder, size: int, check_bytes: int, trailer_bytes: int
) -> Iterator[Chunk]:
    """Decode a block that the input ends in, if zeros of its own complete it."""
    rest = bytes(source.peek(size))
    missing, is_stored = size - len(rest), len(rest) >= _LZ4_WORD_BYTES and bool(rest[3] >> 7)
    if missing <= source.zeros and len(rest) >= _LZ4_WORD_BYTES:
        block = rest[_LZ4_WORD_BYTES:].ljust(size - _LZ4_WORD_BYTES - check_bytes, b"\0")
        if check_bytes:
            is_own = missing < check_bytes
        else:  # A stored block's zeros are the reader's to judge, if it sees where they end.
            is_own = (
                source.zeros <= missing + _LZ4_WORD_BYTES if is_stored else _ends_in_literals(block, missing)
            )
        if is_own or (is_stored and not (check_bytes or trailer_bytes)):
            source.release(missing)
            yield from decoder.decode(source.take(size))
            return
    if (
        source.wary
        and not is_stored
        and _is_whole_but_for_its_size(rest, source.zeros, check_bytes, trailer_bytes)
    ):
        raise not_cut(source)
    if is_stored:  # It is content as far as it goes.
        yield from decoder.decode(rest + bytes(source.zeros if source.zeros < missing else 0))
    raise CutShort(rest, 0 if is_stored else len(rest))


def _is_block(block: bytes) -> bool:
    with suppress(lz4.block.LZ4BlockError):
        return bool(lz4.block.decompress(block, _LZ4_BLOCK_BYTES, dict=bytes(_LZ4_WINDOW_BYTES)))
    return False


def _ends_in_literals(block: bytes, count: int) -> bool:
    """Whether a block's last bytes are literals, so that any others in their place decode as themselves."""
    with suppress(lz4.block.LZ4BlockError):
        marked = block[:-count] + b"\1" * count
        return _is_block(block) and bytes(
            lz4.block.decompress(marked, _LZ4_BLOCK_BYTES, dict=bytes(_LZ4_WINDOW_BYTES))
        ).endswith(marked[-count:])
    return False


def _is_whole_but_for_its_size(rest: bytes, zeros: int, check_bytes: int, trailer_bytes: int) -> bool:
    """Whether a compressed block has a size after which the frame would end with the file."""
    stated, data = int.from_bytes(rest[:_LZ4_WORD_BYTES], "little"), rest + bytes(min(zeros, _LZ4_MOST_ZEROS))
    # Zeros could follow any cut. So only a checksum, or the very end of the file, places the end mark.
    totals = (
        range(len(rest), len(rest) + min(zeros + 1, trailer_bytes)) if trailer_bytes else [len(rest) + zeros]
    )
    for end in (total - trailer_bytes - _LZ4_WORD_BYTES for total in totals):
        if data[end : end + _LZ4_WORD_BYTES] != bytes(_LZ4_WORD_BYTES):
            continue
        for size in other_sizes(stated, end - _LZ4_WORD_BYTES - check_bytes):
            at = _LZ4_WORD_BYTES + size + check_bytes
            while at < end and (field := int.from_bytes(data[at : at + _LZ4_WORD_BYTES], "little")):
                at += _LZ4_WORD_BYTES + field % _LZ4_STORED + check_bytes
            if at == end and _is_block(data[_LZ4_WORD_BYTES : _LZ4_WORD_BYTES + size]):
                return True
    return False
