"""Decode a zstd frame, which may span pieces, through the library's public calls.

By RFC 8878, a block takes from earlier ones only the window, three repeat offsets, a Huffman table and
three sequence tables. All of these are carried. Made-up blocks read the window and the offsets out of
one decoder, and set them in the next. The tables are copied from the blocks that last defined them.

A frame that is cut within its first window is carried as its own blocks, and decoded again. That is
smaller, and leaves no made-up content where a damaged block could take it for the frame's.
"""

import random
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from itertools import chain
from typing import Any

import msgspec
import zstandard

from hypersum.capture import handover_blocks as blocks
from hypersum.capture.handover import NoHandOver, OpenMember, PieceEnd
from hypersum.capture.handover_blocks import BLOCK_BYTES, COMPRESSED, HEAD_BYTES, OLDEST_OFFSET, RAW, RLE
from hypersum.capture.handover_checksum import Xxh64
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, undecodable
from hypersum.errors import Refused

MAX_CARRIED_WINDOW = 8 << 20  # That of level 19.
WINDOW_LEVEL = -3  # The least time for packing, sending and unpacking together: see journal/hand-over.md.
_MAGIC = b"\x28\xb5\x2f\xfd"
_SKIPPABLE_HEAD_BYTES = 8  # No frame is shorter.
_CHECKSUM_BYTES = 4
_PROBE_LENGTHS = (256, 512, 1024)
_LEAST_PATTERN_BYTES = 2048
_EMPTY_BLOCK = bytes(HEAD_BYTES)


class _State(msgspec.Struct, array_like=True):
    window_bytes: int
    stated_size: int | None
    checksum: Xxh64 | None
    size: int = 0
    given: int = 0  # Content that earlier pieces have yielded, and that is decoded again.
    ended: bool = False  # Only the checksum is left.
    window: bytes = b""  # Compressed.
    offsets: list[int] = []  # Oldest first.
    literals: bytes = b""  # The last section of literals that defined a Huffman table.
    tables: list[blocks.Table | None] = msgspec.field(default_factory=lambda: [None] * 3)


def zstd_frame(source: Input, buffers: Buffers, state: bytes | None = None) -> Iterator[Chunk]:
    """The content of the frame that comes next, or of the rest of the one that left `state`."""
    try:
        if state is not None:
            saved = msgspec.msgpack.decode(state, type=_State | int)
            if isinstance(saved, int):
                _skip(source, saved)
            else:
                yield from _SpanningFrame(source, buffers, saved).content()
        elif (start := _need(source, _SKIPPABLE_HEAD_BYTES))[:4] != _MAGIC:
            _skip(source, _skippable_size(start))
        else:
            yield from _new_frame(source, buffers, _need(source, zstandard.frame_header_size(start)))
    except zstandard.ZstdError as error:
        raise undecodable(source, error) from None


def window_can_be_carried(head: bytes) -> bool:
    """Whether that of the first frame in `head` can."""
    while len(head) >= _SKIPPABLE_HEAD_BYTES and head[1:4] == b"\x2a\x4d\x18":
        head = head[_skippable_size(head) :]
    try:
        return zstandard.get_frame_parameters(head).window_size <= MAX_CARRIED_WINDOW
    except zstandard.ZstdError:
        return False


def _new_frame(source: Input, buffers: Buffers, header: Chunk) -> Iterator[Chunk]:
    frame = zstandard.get_frame_parameters(header)
    if frame.dict_id:
        raise Refused(
            f"offset {source.offset}: it was compressed with zstd dictionary {frame.dict_id}: "
            "decompress it with that dictionary, or compress it without one"
        )
    if source.last:  # The library checks this frame itself, and decodes a small one without a copy.
        reader = _Blocks(source, len(header), _CHECKSUM_BYTES * frame.has_checksum)
        yield from buffers.fill(_Decoder(buffers, chain(reader.runs(), reader.rest())).readinto)
        if not reader.ended or reader.trailer_bytes:
            raise CutShort
        return
    if frame.window_size > MAX_CARRIED_WINDOW:
        raise NoHandOver(f"a zstd window over {MAX_CARRIED_WINDOW >> 20} MiB is too large to hand over")
    source.take(len(header))
    size = None if frame.content_size == zstandard.CONTENTSIZE_UNKNOWN else frame.content_size
    state = _State(frame.window_size, size, Xxh64() if frame.has_checksum else None)
    yield from _SpanningFrame(source, buffers, state).content()


def _need(source: Input, size: int) -> memoryview:
    if len(data := source.peek(size)) < size:
        raise CutShort if source.last else PieceEnd
    return data[:size]


def _skippable_size(start: Chunk) -> int:
    return _SKIPPABLE_HEAD_BYTES + int.from_bytes(start[4:_SKIPPABLE_HEAD_BYTES], "little")


def _skip(source: Input, size: int) -> None:
    while size and (data := source.take(size)):
        size -= len(data)
    if size:
        raise CutShort if source.last else _piece_end(size)


def _piece_end(state: _State | int) -> PieceEnd:
    return PieceEnd(OpenMember("zstd", msgspec.msgpack.encode(state)))


class _Starved(Exception):
    """Interrupts the library's reader, which would take an empty read for the end of all input."""


class _Supply:
    def __init__(self, parts: Iterable[Chunk]) -> None:
        self.parts = iter(parts)

    def read(self, _: int) -> Chunk:
        if (part := next(self.parts, None)) is None:
            raise _Starved
        return part


class _Decoder:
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
        self.feed(chain(parts, [_EMPTY_BLOCK]))
        return out[: sum(iter(lambda: self.readinto(out), 0))]


class _Blocks:
    """Takes a frame's whole blocks from the input. The library doesn't say where a frame ends, or whether."""

    def __init__(self, source: Input, header_bytes: int = 0, trailer_bytes: int = 0) -> None:
        self._source = source
        self._header_bytes = header_bytes
        self.trailer_bytes = trailer_bytes  # Still to be taken.
        self.starts: list[int] = []  # Of the blocks in the last run.
        self.ended = False

    def runs(self) -> Iterator[memoryview]:
        """As many blocks at a time as are at hand, since the decoder takes the GIL back for each call."""
        at = wanted = self._header_bytes
        while not self.ended and len(held := self._source.peek(wanted)) >= wanted:
            self.starts = []
            while not self.ended and at + (wanted := HEAD_BYTES) <= len(held):
                fields = int.from_bytes(held[at : at + HEAD_BYTES], "little")
                if fields >> 3 > BLOCK_BYTES or fields & 6 == 6:
                    raise undecodable(self._source, "an invalid block")
                wanted += 1 if fields >> 1 & 3 == RLE else fields >> 3
                if at + wanted > len(held):
                    break
                self.starts.append(at)
                at, self.ended = at + wanted, bool(fields & 1)
            if self.ended and len(self._source.peek(whole := at + self.trailer_bytes)) >= whole:
                at, self.trailer_bytes = whole, 0
            if at:
                yield self._source.take(at)
            at = 0

    def rest(self) -> Iterator[Chunk]:
        """The reader drains the decoder only while it has input, so an unfinished frame needs some more."""
        if not self.ended:
            cut = self._source.peek(0) if self._source.last else b""
            if cut and cut[0] >> 1 & 3 == RAW:  # It is content as far as it goes.
                yield from blocks.raw(cut[HEAD_BYTES:])
            yield _EMPTY_BLOCK
        elif self.trailer_bytes:
            yield b"\0"


class _SpanningFrame:
    """A frame that began in an earlier piece, or may end in a later one.

    The decoder sees a header of our own, so the frame's size and checksum are checked here.
    """

    def __init__(self, source: Input, buffers: Buffers, state: _State) -> None:
        self._source, self._buffers, self._state = source, buffers, state
        self._blocks = _Blocks(source)
        self._blocks.ended = state.ended
        self._decoder = _Decoder(buffers)
        self._literals: Chunk | None = None  # The last block to define a Huffman table.
        self._sections: dict[int, Chunk] = {}  # For each sequence table, the last section to define it.
        self._start = None if state.offsets or source.last else source.offset  # Of the frame's first block.
        self._first_runs: list[Chunk] = []

    def content(self) -> Iterator[Chunk]:
        source, state = self._source, self._state
        if not state.ended:
            self._restore()
            self._decoder.feed(chain(self._input(), self._blocks.rest()))
            try:
                for chunk in self._buffers.fill(self._decoder.readinto):
                    state.size += len(chunk)
                    if state.checksum:
                        state.checksum.update(chunk)
                    if (new := state.size - state.given) > 0:
                        yield chunk[-new:]
            finally:  # Input that is left refers back to this, in a cycle that the library hides from `gc`.
                self._decoder.feed(())
            state.ended = self._blocks.ended
        missing = 0 if state.stated_size is None else state.stated_size - state.size
        if missing < 0 or (missing and state.ended):
            raise undecodable(source, "the frame is not of its stated size")
        trailer_bytes = _CHECKSUM_BYTES if state.checksum else 0
        if not state.ended or len(source.peek(trailer_bytes)) < trailer_bytes:
            raise CutShort if source.last else _piece_end(self._saved())
        trailer = int.from_bytes(source.take(trailer_bytes) if trailer_bytes else b"", "little")
        if state.checksum and trailer != state.checksum.digest() % 2**32:
            raise undecodable(source, "a wrong checksum")

    def _restore(self) -> None:
        state = self._state
        # Reading the offsets out pushes the window back by as much again, and less than a block.
        reach = state.window_bytes if self._source.last else 2 * state.window_bytes
        parts: list[Chunk] = [blocks.frame_header(reach + BLOCK_BYTES)]
        if state.literals:
            parts.append(blocks.compressed(state.literals + b"\0"))
        if state.offsets:
            parts.append(blocks.zeros(max(state.offsets)))
            parts += (blocks.match(offset + OLDEST_OFFSET, _PROBE_LENGTHS[0]) for offset in state.offsets)
            window = self._buffers.scratch(min(state.size, state.window_bytes))
            if window:
                zstandard.ZstdDecompressor().stream_reader(state.window).readinto(window)
            parts += blocks.raw(window)
        self._decoder.run(parts, self._buffers.free)

    def _input(self) -> Iterator[Chunk]:
        """Runs of blocks. The first block with sequences gets the tables that this decoder hasn't seen."""
        lacks_tables = any(self._state.tables)
        for run in self._blocks.runs():
            if self._is_in_first_window():
                self._first_runs.append(run)
            starts = self._blocks.starts
            spans = [
                (start, end)
                for start, end in zip(starts, [*starts[1:], len(run)], strict=True)
                if run[start] >> 1 & 3 == COMPRESSED and end > start + HEAD_BYTES
            ]
            if not self._source.last:
                self._note_tables(run[start:end] for start, end in reversed(spans))
            for start, end in spans if lacks_tables else ():
                if at := blocks.modes_at(run[start:end]):
                    block = blocks.with_tables(run[start:end], at, self._state.tables)
                    if len(block) > HEAD_BYTES + BLOCK_BYTES:
                        raise NoHandOver("a zstd block has no room for the tables that it repeats")
                    yield b"".join((run[:start], block))
                    run, lacks_tables = run[end:], False
                    break
            if run:
                yield run

    def _is_in_first_window(self) -> bool:
        if self._start is None:
            return False
        return max(self._state.size, self._source.offset - self._start) <= self._state.window_bytes

    def _note_tables(self, newest_first: Iterable[Chunk]) -> None:
        literals: Chunk | None = None
        sections: dict[int, Chunk] = {}
        for block in newest_first:
            if literals is None and block[HEAD_BYTES] & 3 == COMPRESSED:
                literals = self._literals = block
            if len(sections) < 3 and (at := blocks.modes_at(block)):
                sections = dict.fromkeys(blocks.defined_tables(block[at]), block[at:]) | sections
        self._sections |= sections

    def _saved(self) -> _State:
        state = self._state
        if state.ended:
            return _State(state.window_bytes, state.stated_size, state.checksum, state.size, ended=True)
        if self._is_in_first_window():
            self._source.unread(b"".join(self._first_runs))
            return _State(state.window_bytes, state.stated_size, state.checksum and Xxh64(), given=state.size)
        if self._literals:
            state.literals = bytes(self._literals[HEAD_BYTES : blocks.literals_end(self._literals)])
        for index, section in self._sections.items():
            state.tables[index] = blocks.tables(section)[index]
        state.offsets, added = self._read_offsets()
        size = min(state.size, state.window_bytes)
        copies = [blocks.match(added + size + OLDEST_OFFSET, BLOCK_BYTES)] * -(-size // BLOCK_BYTES)
        window = self._decoder.run(copies, self._buffers.scratch(len(copies) * BLOCK_BYTES))[:size]
        state.window = zstandard.compress(window, WINDOW_LEVEL)
        return state

    def _read_offsets(self) -> tuple[list[int], int]:
        """Cover the window with a pattern, and see which part of it each offset copies.

        Returns the offsets, and how much content that took. A copy's first occurrence is its source: no
        earlier copy is long enough to hold it, and distinct bytes before it show the period of an overlap.
        """
        size = max(self._state.window_bytes, _LEAST_PATTERN_BYTES)
        pattern, out = _pattern((size - 1).bit_length()), self._buffers.scratch(BLOCK_BYTES)
        self._decoder.run(blocks.raw(memoryview(pattern)[:size]), out)
        recent_at = size - _LEAST_PATTERN_BYTES
        recent, offsets = pattern[recent_at:size], []
        for length in _PROBE_LENGTHS:  # Using the oldest offset makes it the newest.
            probe = [*blocks.raw(_distinct(length)), blocks.match(OLDEST_OFFSET, length, after_zero=True)]
            recent += self._decoder.run(probe, out)
            copy_at = recent_at + len(recent) - length
            if (found := pattern.find(recent[-length:], 0, size)) < 0:
                found = recent_at + recent.find(recent[-length:])
            if not 0 < copy_at - found <= size:
                raise NoHandOver("a zstd block reaches beyond its frame's window")
            offsets.append(copy_at - found)
        return offsets, recent_at + len(recent)


@cache
def _pattern(bits: int) -> bytes:
    return random.Random(0).randbytes(1 << bits)


@cache
def _distinct(seed: int) -> bytes:
    return bytes(random.Random(seed).sample(range(1, 256), 255))
