"""Take a zstd frame's whole blocks, feed them to the library, and tell a cut frame from a damaged one."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import Any

import zstandard

from hypersum.capture.recipes import BLOCK_BYTES, ENOUGH_BYTES, NO_TABLES, Status
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, not_cut, other_sizes, undecodable
from hypersum.native import _loops

HEAD_BYTES, CHECKSUM_BYTES = 3, 4
RAW, RLE, COMPRESSED = range(3)  # Of blocks, and of literals.
_EMPTY_BLOCK = bytes(HEAD_BYTES)
_HAS_CHECKSUM, _WINDOW_OF_32_MIB = 4, 15 << 3  # In a frame's header.


def head(kind: int, size: int) -> bytes:
    return (size << 3 | kind << 1).to_bytes(HEAD_BYTES, "little")


def _literals_end(block: Chunk) -> int:
    """Where the literals of a compressed block end."""
    fields = int.from_bytes(block[HEAD_BYTES : HEAD_BYTES + 5], "little")
    kind, form = fields & 3, fields >> 2 & 3
    if kind >= COMPRESSED:
        width, bits = ((3, 10), (3, 10), (4, 14), (5, 18))[form]
        return HEAD_BYTES + width + (fields >> 4 + bits) % (1 << bits)
    width, shift = ((1, 3), (2, 4), (1, 3), (3, 4))[form]
    return HEAD_BYTES + width + (1 if kind == RLE else fields % (1 << 8 * width) >> shift)


class _Starved(Exception):
    """Interrupts the library's reader, which would take an empty read for the end of all input."""


class _Supply:
    def __init__(self, parts: Iterable[Chunk]) -> None:
        self.parts = iter(parts)

    def read(self, _: int) -> Chunk:
        if (part := next(self.parts, None)) is None:
            raise _Starved
        return part


class _Library:
    """The library's decoder, on input that can be given more after it has run out."""

    def __init__(self, buffers: Buffers) -> None:
        self._buffers, self._supply = buffers, _Supply(())
        library: Any = buffers.zstd
        self._reader = library.stream_reader(self._supply, sys.maxsize, read_across_frames=True)

    def _readinto(self, buffer: memoryview) -> int:
        size = 0
        with suppress(_Starved):
            while size < len(buffer):
                size += self._reader.readinto1(buffer[size:])
        return size

    def content(self, parts: Iterable[Chunk]) -> Iterator[Chunk]:
        self._supply.parts = iter(parts)
        return self._buffers.fill(self._readinto)

    def takes(self, parts: Iterable[Chunk]) -> bool:
        """Whether these decode. Their content is dropped."""
        self._supply.parts, out = iter(parts), memoryview(bytearray(BLOCK_BYTES))
        with suppress(zstandard.ZstdError):
            while self._readinto(out):
                pass
            return True
        return False


class Blocks:
    """Takes a frame's whole blocks from the input. The library doesn't say where a frame ends, or whether."""

    def __init__(self, source: Input, checksum_bytes: int, header_bytes: int = 0) -> None:
        """With a header, the runs are the whole frame. Otherwise they are only its blocks."""
        self._source = source
        self._header_bytes, self._checksum_bytes = header_bytes, checksum_bytes
        self._trailer_bytes = checksum_bytes if header_bytes else 0  # Still to be taken.
        self.ended = False
        self._start, self._taken = source.offset, list[Chunk]()  # The runs, while they are short.

    def runs(self) -> Iterator[memoryview]:
        """As many blocks at a time as are at hand, since the decoder takes the GIL back for each call."""
        at = wanted = self._header_bytes
        while not self.ended and len(held := self._peek(wanted)) >= wanted:
            while not self.ended and at + (wanted := HEAD_BYTES) <= len(held):
                fields = int.from_bytes(held[at : at + HEAD_BYTES], "little")
                if fields >> 3 > BLOCK_BYTES or fields & 6 == 6:
                    raise undecodable(self._source, "an invalid block")
                wanted += 1 if fields >> 1 & 3 == RLE else fields >> 3
                if at + wanted > len(held):
                    break
                at, self.ended = at + wanted, bool(fields & 1)
            if self.ended and self._trailer_bytes and self.has_trailer(at):
                at, self._trailer_bytes = at + self._trailer_bytes, 0
            if at:
                run = self._source.take(at)
                if self._is_short():
                    self._taken.append(run)
                yield run
            at = 0

    def _is_short(self) -> bool:
        return self._source.offset - self._start <= BLOCK_BYTES

    def _peek(self, size: int) -> memoryview:
        """Zeros at the file's end are let into a block only where they can't stand for other content."""
        source = self._source
        if len(held := source.peek(size)) >= size or not (source.last and source.zeros and held):
            return held
        fields = int.from_bytes(held[:HEAD_BYTES], "little")
        kind, whole = fields >> 1 & 3, HEAD_BYTES + (1 if fields >> 1 & 3 == RLE else fields >> 3)
        missing = whole - len(held)
        if kind == COMPRESSED:  # Only one that has no sequences ends in a zero.
            fits = len(held) > HEAD_BYTES and _literals_end(held) + 1 == whole and missing <= source.zeros
        else:  # More zeros than it takes began who knows where, unless they pad a finished frame.
            fits = source.zeros <= missing or bool(fields & 1)
        if fits:
            source.release(missing)
        return source.peek(size)

    def has_trailer(self, at: int = 0) -> bool:
        """A checksum may end in zeros, but one that is all zeros was never written."""
        source, end = self._source, at + self._checksum_bytes
        if at < (have := len(source.peek(end))) and end - have <= source.zeros:
            source.release(end - have)
        return len(source.peek(end)) >= end

    @property
    def is_whole(self) -> bool:
        return self.ended and not self._trailer_bytes

    def by_library(self, buffers: Buffers, window_bytes: int) -> Iterator[Chunk]:
        """The content of a frame from its header on. At the file's end, it must be whole or plainly cut."""
        source, library, runs = self._source, _Library(buffers), self.runs()
        if source.wary and not self._checksum_bytes:
            runs = self._within(window_bytes, runs)
        # Up to 0.6.0, a piece's decoder was told of a larger window, and so let some damage pass.
        if source.was_in_pieces and window_bytes < 32 << 20:
            header = zstandard.FRAME_HEADER + bytes(
                [_HAS_CHECKSUM * bool(self._checksum_bytes), _WINDOW_OF_32_MIB]
            )
            runs = chain([memoryview(header + next(runs)[self._header_bytes :])], runs)
        yield from library.content(chain(runs, self._rest()))
        if self.is_whole or not source.last:
            return
        rest = bytes(source.peek(0))
        if as_run := self._as_run():
            if library.takes([as_run]):
                raise not_cut(source)
            if content := rest[HEAD_BYTES:]:
                yield content
        if source.wary and not self.ended:
            if self._is_short() and _is_whole_but_for_a_flag(b"".join((*self._taken, self._padded()))):
                raise not_cut(source)
            if (block := self._mended()) and library.takes([block, _EMPTY_BLOCK]):
                raise not_cut(source)
        raise self.cut_short()

    def _within(self, window_bytes: int, runs: Iterator[memoryview]) -> Iterator[memoryview]:
        """The library takes a match from beyond the window if its buffer happens to reach that far.

        A checksum would show whether it found the right bytes there. Without one, such a frame is refused.
        """
        at, tables, scratch = self._header_bytes, NO_TABLES, _loops.blank(ENOUGH_BYTES)
        for run in runs:
            status, _, _, tables = _loops.zstd_reach(run, at, tables, scratch, window_bytes)
            if status == Status.DECLINED:
                raise undecodable(self._source, "a match reaches beyond its frame's window")
            yield run
            at = 0

    def is_cut_in_doubt(self) -> bool:
        """Whether the file might end with a frame that is whole but for one field."""
        is_open = self._source.wary and not self.ended
        return is_open and bool(self._is_short() or self._as_run() or self._mended())

    def cut_short(self) -> CutShort:
        rest = bytes(self._source.peek(0))
        return CutShort(rest, 0 if rest and rest[0] >> 1 & 3 == RAW else len(rest))

    def cut_block(self) -> bytes:
        """A stored block that the file ends in, made whole, since it is content as far as it goes."""
        cut = self._source.peek(0) if self._source.last and not self.ended else b""
        if len(cut) > HEAD_BYTES and cut[0] >> 1 & 3 == RAW and not self._as_run():
            return head(RAW, len(cut) - HEAD_BYTES) + cut[HEAD_BYTES:]
        return b""

    def _padded(self) -> bytes:
        """What is left of the file, with as many of its last zeros as could be the frame's own."""
        return bytes(self._source.peek(0)) + bytes(min(self._source.zeros, CHECKSUM_BYTES + HEAD_BYTES))

    def _mended(self) -> bytes | None:
        """The compressed block that is cut, with a size after which the frame would end with the file."""
        rest, written = self._padded(), len(self._source.peek(0))
        fields = int.from_bytes(rest[:HEAD_BYTES], "little")
        for total in range(written, len(rest) + 1) if fields >> 1 & 3 == COMPRESSED else ():
            end = total - self._checksum_bytes
            for size in other_sizes(fields >> 3, end - HEAD_BYTES):
                at, ended = HEAD_BYTES + size, fields & 1
                while (
                    not ended
                    and at + HEAD_BYTES <= end
                    and (more := int.from_bytes(rest[at : at + 3], "little"))
                ):
                    at, ended = at + HEAD_BYTES + (1 if more >> 1 & 3 == RLE else more >> 3), more & 1
                if ended and at == end:
                    return head(COMPRESSED, size) + rest[HEAD_BYTES : HEAD_BYTES + size]
        return None

    def _as_run(self) -> bytes | None:
        """The blocks and the checksum that end the frame, if the stored block that is cut was a run."""
        source = self._source
        if self.ended or not (source.last and source.wary and self._checksum_bytes):
            return None
        if not (rest := bytes(source.peek(0))) or rest[0] >> 1 & 3 != RAW:
            return None
        rest = bytes([rest[0] | RLE << 1]) + rest[1:] + bytes(min(source.zeros, 2 * CHECKSUM_BYTES))
        run, at = list[bytes](), 0
        while not (run and run[-1][0] & 1) and (fields := int.from_bytes(rest[at:][:HEAD_BYTES], "little")):
            run.append(rest[at : (at := at + HEAD_BYTES + (1 if fields >> 1 & 3 == RLE else fields >> 3))])
        trailer = rest[at : at + CHECKSUM_BYTES]
        return b"".join((*run, trailer)) if run[-1][0] & 1 and len(trailer) == CHECKSUM_BYTES else None

    def _rest(self) -> Iterator[Chunk]:
        """The reader drains the decoder only while it has input, so an unfinished frame needs some more."""
        if not self.ended:
            yield self.cut_block() + _EMPTY_BLOCK
        elif self._trailer_bytes:
            yield b"\0"


def _is_whole_but_for_a_flag(frame: bytes) -> bool:
    """A header's flag may announce a field that isn't there, and so put the blocks out of step."""
    for bit in range(8):
        decoder = zstandard.ZstdDecompressor().decompressobj()
        mended = frame[:4] + bytes([frame[4] ^ 1 << bit]) + frame[5:]
        with suppress(zstandard.ZstdError):
            if (
                zstandard.get_frame_parameters(mended).window_size
                and decoder.decompress(mended)
                and decoder.eof
            ):
                return True
    return False
