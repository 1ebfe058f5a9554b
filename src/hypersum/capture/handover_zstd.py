"""Decode a zstd frame, which may span pieces, through the library's public calls.

By RFC 8878, a block takes from earlier ones only the window, three repeat offsets, a Huffman table and
three sequence tables. All of these are carried. Made-up blocks read the window and the offsets out of
one decoder, and set them in the next. The tables are copied from the blocks that last defined them.

A frame that is cut within its first window is carried as its own blocks, and decoded again. That is
smaller, and leaves no made-up content where a damaged block could take it for the frame's.
"""

import random
import sys
from collections.abc import Callable, Iterable, Iterator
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
from hypersum.capture.handover_reach import Reach
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, not_cut, other_sizes, undecodable
from hypersum.errors import Refused

MAX_CARRIED_WINDOW = 8 << 20  # That of level 19.
WINDOW_LEVEL = -3  # The least time for packing, sending and unpacking together: see journal/hand-over.md.
_MAGIC = b"\x28\xb5\x2f\xfd"
_SKIPPABLE_HEAD_BYTES = 8  # No frame is shorter.
_CHECKSUM_BYTES = 4
_MOST_SKIPPED_BYTES = 4096  # By a skippable frame that is cut. One that has more has a damaged length.
_PZSTD_NOTE_BYTES = 12  # The skippable frame that `pzstd` puts before each other one.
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
    header: bytes = b""


def zstd_frame(source: Input, buffers: Buffers, state: bytes | None = None) -> Iterator[Chunk]:
    """The content of the frame that comes next, or of the rest of the one that left `state`."""
    try:
        if state is not None:
            saved = msgspec.msgpack.decode(state, type=_State | int)
            if isinstance(saved, int):
                _skip(source, saved, is_long=True)
            else:
                yield from _SpanningFrame(source, buffers, saved).content()
        elif (start := _need(source, _SKIPPABLE_HEAD_BYTES))[:4] != _MAGIC:
            _skippable_frame(source, _skippable_size(start))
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
        reader = _Blocks(source, _CHECKSUM_BYTES * frame.has_checksum, Reach(frame.window_size), len(header))
        decoder = _Decoder(buffers, chain(reader.runs(), reader.rest()))
        yield from buffers.fill(decoder.readinto)
        yield from reader.withheld(lambda run, trailer: _decodes(decoder, buffers, b"".join((*run, trailer))))
        if not reader.ended or reader.trailer_bytes:
            raise reader.cut_short(decoder, bytes(header), lambda block: block)
        return
    if frame.window_size > MAX_CARRIED_WINDOW:
        raise NoHandOver(f"a zstd window over {MAX_CARRIED_WINDOW >> 20} MiB is too large to hand over")
    source.take(len(header))
    size = None if frame.content_size == zstandard.CONTENTSIZE_UNKNOWN else frame.content_size
    state = _State(frame.window_size, size, Xxh64() if frame.has_checksum else None, header=bytes(header))
    yield from _SpanningFrame(source, buffers, state).content()


def _decodes(decoder: "_Decoder", buffers: Buffers, data: bytes) -> bool:
    decoder.feed([data])
    while decoder.readinto(buffers.scratch(BLOCK_BYTES)):
        pass
    return True


def _need(source: Input, size: int) -> memoryview:
    if len(data := source.need(size)) < size:
        raise CutShort(data[1:], len(data)) if source.last else PieceEnd
    return data[:size]


def _skippable_size(start: Chunk) -> int:
    return _SKIPPABLE_HEAD_BYTES + int.from_bytes(start[4:_SKIPPABLE_HEAD_BYTES], "little")


def _skippable_frame(source: Input, size: int) -> None:
    ahead = min(size, _MOST_SKIPPED_BYTES + 1)
    if source.wary and source.ends_before(ahead):
        raise PieceEnd
    start = source.peek(ahead)[:ahead]
    if source.wary and start[_PZSTD_NOTE_BYTES:][: len(_MAGIC)] == _MAGIC:
        raise undecodable(source, "a skippable frame has swallowed the frame that it announces")
    _skip(source, size, is_long=len(start) > _MOST_SKIPPED_BYTES)


def _skip(source: Input, size: int, *, is_long: bool) -> None:
    skipped = b"" if is_long else bytes(source.peek(min(size, _MOST_SKIPPED_BYTES))[:size])
    while size and (data := source.take(size)):
        size -= len(data)
    if size and not source.last:
        raise _piece_end(size)
    if size > source.zeros:
        if is_long and source.wary:
            raise undecodable(source, "a skippable frame runs past the end")
        raise CutShort(skipped, len(skipped))
    source.zeros, source.offset = source.zeros - size, source.offset + size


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

    def cut_short(self, decoder: _Decoder, header: bytes, prepared: Callable[[bytes], bytes]) -> CutShort:
        """Raise instead if the frame is whole but for one field. With its `header`, all of it is here."""
        source = self._source
        rest = bytes(source.peek(0))
        if source.wary and not self.ended:
            padded = rest + bytes(min(source.zeros, _CHECKSUM_BYTES + HEAD_BYTES))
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
        rest = bytes([rest[0] | RLE << 1]) + rest[1:] + bytes(min(source.zeros, 2 * _CHECKSUM_BYTES))
        run, at = list[bytes](), 0
        while not (run and run[-1][0] & 1) and (fields := int.from_bytes(rest[at:][:HEAD_BYTES], "little")):
            run.append(rest[at : (at := at + HEAD_BYTES + (1 if fields >> 1 & 3 == RLE else fields >> 3))])
        trailer = rest[at : at + _CHECKSUM_BYTES]
        return (run, trailer) if run[-1][0] & 1 and len(trailer) == _CHECKSUM_BYTES else None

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
            yield _EMPTY_BLOCK
        elif self.trailer_bytes:
            yield b"\0"


class _SpanningFrame:
    """A frame that began in an earlier piece, or may end in a later one.

    The decoder sees a header of our own, so the frame's size and checksum are checked here.
    """

    def __init__(self, source: Input, buffers: Buffers, state: _State) -> None:
        self._source, self._buffers, self._state = source, buffers, state
        reach = Reach(state.window_bytes, state.tables)
        self._blocks = _Blocks(source, _CHECKSUM_BYTES if state.checksum else 0, reach)
        self._blocks.ended = state.ended
        self._decoder = _Decoder(buffers)
        self._literals: Chunk | None = None  # The last block to define a Huffman table.
        self._sections: dict[int, Chunk] = {}  # For each sequence table, the last section to define it.
        self._start = None if state.offsets or source.last else source.offset  # Of the frame's first block.
        self._first_runs: list[Chunk] = []
        self._lacks_tables = any(state.tables)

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
            yield from self._blocks.withheld(self._ends_with)
            state.ended = self._blocks.ended
        missing = 0 if state.stated_size is None else state.stated_size - state.size
        if missing < 0 or (missing and state.ended):
            raise undecodable(source, "the frame is not of its stated size")
        trailer_bytes = _CHECKSUM_BYTES if state.checksum else 0
        if not state.ended or not self._blocks.has_trailer():
            if not source.last:
                raise _piece_end(self._saved())
            raise self._blocks.cut_short(
                self._decoder, b"" if state.offsets else state.header, self._with_tables
            )
        trailer = int.from_bytes(source.take(trailer_bytes) if trailer_bytes else b"", "little")
        if state.checksum and trailer != state.checksum.digest() % 2**32:
            raise undecodable(source, "a wrong checksum")

    def _ends_with(self, run: list[bytes], trailer: bytes) -> bool:
        checksum = self._state.checksum or Xxh64()
        self._decoder.feed([*map(self._unfinished, run), _EMPTY_BLOCK])
        for chunk in self._buffers.fill(self._decoder.readinto):
            checksum.update(chunk)
        return int.from_bytes(trailer, "little") == checksum.digest() % 2**32

    def _unfinished(self, block: bytes) -> bytes:
        is_compressed = block[0] >> 1 & 3 == COMPRESSED
        block = bytes([block[0] & ~1]) + block[1:]
        if is_compressed and blocks.modes_at(block):
            block, self._lacks_tables = self._with_tables(block), False
        return block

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
            for start, end in spans if self._lacks_tables else ():
                if at := blocks.modes_at(run[start:end]):
                    block = blocks.with_tables(run[start:end], at, self._state.tables)
                    if len(block) > HEAD_BYTES + BLOCK_BYTES:
                        raise NoHandOver("a zstd block has no room for the tables that it repeats")
                    yield b"".join((run[:start], block))
                    run, self._lacks_tables = run[end:], False
                    break
            if run:
                yield run

    def _with_tables(self, block: bytes) -> bytes:
        at = blocks.modes_at(block) if self._lacks_tables else None
        return blocks.with_tables(block, at, self._state.tables) if at else block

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
            checksum = state.checksum and Xxh64()
            return _State(
                state.window_bytes, state.stated_size, checksum, given=state.size, header=state.header
            )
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
