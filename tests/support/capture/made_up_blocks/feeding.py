"""Feed the library's zstd decoder a frame's whole blocks, and tell a frame that is cut from a damaged one."""

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import Any

import zstandard

from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, not_cut, other_sizes, undecodable
from tests.support.capture.made_up_blocks import blocks
from tests.support.capture.made_up_blocks.blocks import BLOCK_BYTES, COMPRESSED, HEAD_BYTES, RAW, RLE
from tests.support.capture.made_up_blocks.reach import Reach

CHECKSUM_BYTES = 4
EMPTY_BLOCK = bytes(HEAD_BYTES)


class _Starved(Exception):
    """Interrupts the library's reader, which would take an empty read for the end of all input."""


class _Supply:
    def __init__(self, parts: Iterable[Chunk]) -> None:
        self.parts = iter(parts)

    def read(self, _: int) -> Chunk:
        if (part := next(self.parts, None)) is None:
            raise _Starved
        return part


class Decoder:
    """The library's decoder, on input that can be given more after it has run out."""

    def __init__(self, buffers: Buffers, parts: Iterable[Chunk] = ()) -> None:
        self._supply = _Supply(parts)
        library: Any = buffers.zstd
        self._reader = library.stream_reader(self._supply, sys.maxsize, read_across_frames=True)

    def feed(self, parts: Iterable[Chunk]) -> None:
        self._supply.parts = iter(parts)

    def readinto(self, buffer: memoryview) -> int:
        size = 0
        with suppress(_Starved):
            while size < len(buffer):
                size += self._reader.readinto1(buffer[size:])
        return size

    def run(self, parts: Iterable[Chunk], out: memoryview) -> memoryview:
        """Decode whole blocks into `out`, over and over. Returns their content, if it fits."""
        self.feed(chain(parts, [EMPTY_BLOCK]))
        return out[: sum(iter(lambda: self.readinto(out), 0))]


class Blocks:
    """Takes a frame's whole blocks from the input. The library doesn't say where a frame ends, or whether."""

    def __init__(self, source: Input, checksum_bytes: int, reach: Reach, header_bytes: int = 0) -> None:
        """With a header, the runs are the whole frame. Otherwise they are only its blocks."""
        self._source = source
        self._header_bytes, self._checksum_bytes = header_bytes, checksum_bytes
        self.trailer_bytes = checksum_bytes if header_bytes else 0  # Still to be taken.
        self.starts: list[int] = []  # Of the blocks in the last run.
        self.ended = False
        self._reach = reach if source.wary and not checksum_bytes else None
        self._start, self._taken = source.offset, list[Chunk]()  # The runs, while they are short.

    def runs(self) -> Iterator[memoryview]:
        """As many blocks at a time as are at hand, since the decoder takes the GIL back for each call."""
        at = wanted = self._header_bytes
        while not self.ended and len(held := self._peek(wanted)) >= wanted:
            self.starts = []
            while not self.ended and at + (wanted := HEAD_BYTES) <= len(held):
                fields = int.from_bytes(held[at : at + HEAD_BYTES], "little")
                if fields >> 3 > BLOCK_BYTES or fields & 6 == 6:
                    raise undecodable(self._source, "an invalid block")
                wanted += 1 if fields >> 1 & 3 == RLE else fields >> 3
                if at + wanted > len(held):
                    break
                if (
                    self._reach
                    and fields >> 1 & 3 == COMPRESSED
                    and self._reach.is_exceeded_by(held[at : at + wanted])
                ):
                    raise undecodable(self._source, "a match reaches beyond its frame's window")
                self.starts.append(at)
                at, self.ended = at + wanted, bool(fields & 1)
            if self.ended and self.trailer_bytes and self.has_trailer(at):
                at, self.trailer_bytes = at + self.trailer_bytes, 0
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
            fits = (
                len(held) > HEAD_BYTES and blocks.literals_end(held) + 1 == whole and missing <= source.zeros
            )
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

    def cut_short(self, decoder: Decoder, header: bytes, prepared: Callable[[bytes], bytes]) -> CutShort:
        """Raise instead if the frame is whole but for one field. With its `header`, all of it is here."""
        source = self._source
        rest = bytes(source.peek(0))
        if source.wary and not self.ended:
            padded = rest + bytes(min(source.zeros, CHECKSUM_BYTES + HEAD_BYTES))
            taken = b"".join(self._taken)[self._header_bytes :]
            if header and self._is_short() and _is_whole_but_for_a_flag(header + taken + padded):
                raise not_cut(source)
            if block := self._mended(padded, len(rest)):
                with suppress(zstandard.ZstdError, IndexError):
                    decoder.run([prepared(block)], memoryview(bytearray(BLOCK_BYTES)))
                    raise not_cut(source)
        return CutShort(rest, 0 if rest and rest[0] >> 1 & 3 == RAW else len(rest))

    def _mended(self, rest: bytes, written: int) -> bytes | None:
        """The compressed block that is cut, with a size after which the frame would end with the file."""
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
                    return blocks.compressed(rest[HEAD_BYTES : HEAD_BYTES + size])
        return None

    def _as_run(self) -> tuple[list[bytes], bytes] | None:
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
        return (run, trailer) if run[-1][0] & 1 and len(trailer) == CHECKSUM_BYTES else None

    def withheld(self, is_right: Callable[[list[bytes], bytes], bool]) -> Iterator[Chunk]:
        """The content of such a block. Raise instead if the checksum `is_right` with the run in its place."""
        if ending := self._as_run():
            with suppress(zstandard.ZstdError, IndexError):
                if is_right(*ending):
                    raise not_cut(self._source)
            if content := self._source.peek(0)[HEAD_BYTES:]:
                yield content

    def rest(self) -> Iterator[Chunk]:
        """The reader drains the decoder only while it has input, so an unfinished frame needs some more."""
        if not self.ended:
            cut = self._source.peek(0) if self._source.last else b""
            if cut and cut[0] >> 1 & 3 == RAW and not self._as_run():  # It is content as far as it goes.
                yield from blocks.raw(cut[HEAD_BYTES:])
            yield EMPTY_BLOCK
        elif self.trailer_bytes:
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
