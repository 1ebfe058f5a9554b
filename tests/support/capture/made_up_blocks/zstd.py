"""Decode a zstd frame, which may span pieces, through the library's public calls.

By RFC 8878, a block takes from earlier ones only the window, three repeat offsets, a Huffman table and
three sequence tables. All of these are carried. Made-up blocks read the window and the offsets out of
one decoder, and set them in the next. The tables are copied from the blocks that last defined them.

A frame that is cut within its first window is carried as its own blocks, and decoded again. That is
smaller, and leaves no made-up content where a damaged block could take it for the frame's.
"""

import random
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import chain

import msgspec
import zstandard

from hypersum.capture.handover import NoHandOver, OpenMember, PieceEnd
from hypersum.capture.handover_checksum import Xxh64
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, undecodable
from hypersum.errors import Refused
from tests.support.capture.made_up_blocks import blocks
from tests.support.capture.made_up_blocks.blocks import BLOCK_BYTES, COMPRESSED, HEAD_BYTES, OLDEST_OFFSET
from tests.support.capture.made_up_blocks.feeding import CHECKSUM_BYTES, EMPTY_BLOCK, Blocks, Decoder
from tests.support.capture.made_up_blocks.reach import Reach

MAX_CARRIED_WINDOW = 8 << 20  # That of level 19.
WINDOW_LEVEL = -3  # The least time for packing, sending and unpacking together: see journal/hand-over.md.
_MAGIC = b"\x28\xb5\x2f\xfd"
_SKIPPABLE_HEAD_BYTES = 8  # No frame is shorter.
_MOST_SKIPPED_BYTES = 4096  # By a skippable frame that is cut. One that has more has a damaged length.
_PZSTD_NOTE_BYTES = 12  # The skippable frame that `pzstd` puts before each other one.
_PROBE_LENGTHS = (256, 512, 1024)
_LEAST_PATTERN_BYTES = 2048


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
        reader = Blocks(source, CHECKSUM_BYTES * frame.has_checksum, Reach(frame.window_size), len(header))
        decoder = Decoder(buffers, chain(reader.runs(), reader.rest()))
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


def _decodes(decoder: Decoder, buffers: Buffers, data: bytes) -> bool:
    decoder.feed([data])
    while decoder.readinto(_scratch(BLOCK_BYTES)):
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


def _piece_end(state: _State | int) -> PieceEnd:
    return PieceEnd(OpenMember("zstd", msgspec.msgpack.encode(state)))


class _SpanningFrame:
    """A frame that began in an earlier piece, or may end in a later one.

    The decoder sees a header of our own, so the frame's size and checksum are checked here.
    """

    def __init__(self, source: Input, buffers: Buffers, state: _State) -> None:
        self._source, self._buffers, self._state = source, buffers, state
        reach = Reach(state.window_bytes, state.tables)
        self._blocks = Blocks(source, CHECKSUM_BYTES if state.checksum else 0, reach)
        self._blocks.ended = state.ended
        self._decoder = Decoder(buffers)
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
        trailer_bytes = CHECKSUM_BYTES if state.checksum else 0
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
        self._decoder.feed([*map(self._unfinished, run), EMPTY_BLOCK])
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
            window = _scratch(min(state.size, state.window_bytes))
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
        window = self._decoder.run(copies, _scratch(len(copies) * BLOCK_BYTES))[:size]
        state.window = zstandard.compress(window, WINDOW_LEVEL)
        return state

    def _read_offsets(self) -> tuple[list[int], int]:
        """Cover the window with a pattern, and see which part of it each offset copies.

        Returns the offsets, and how much content that took. A copy's first occurrence is its source: no
        earlier copy is long enough to hold it, and distinct bytes before it show the period of an overlap.
        """
        size = max(self._state.window_bytes, _LEAST_PATTERN_BYTES)
        pattern, out = _pattern((size - 1).bit_length()), _scratch(BLOCK_BYTES)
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


@cache
def _room() -> memoryview:
    return memoryview(bytearray(MAX_CARRIED_WINDOW + BLOCK_BYTES))


def _scratch(size: int) -> memoryview:
    return _room()[:size]
