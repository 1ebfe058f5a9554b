"""Decode a zstd frame, which may span pieces.

By RFC 8878, a block takes from earlier ones only the window, three recent offsets, a Huffman table and three
sequence tables. Our own decoder has these as plain data, so they can be carried. It never refuses a file.
It only declines one, which the library then reads from its start.
"""

from collections.abc import Iterator
from itertools import chain

import msgspec
import zstandard

from hypersum.capture.handover import NoHandOver, OpenMember, PieceEnd
from hypersum.capture.handover_blocks import CHECKSUM_BYTES, COMPRESSED, HEAD_BYTES, Blocks
from hypersum.capture.handover_checksum import Xxh64
from hypersum.capture.recipes import FIRST_OFFSETS, Declined, History, Recipe, Tables, zstd_recipe
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, undecodable
from hypersum.errors import Refused

MAX_CARRIED_WINDOW = 8 << 20  # That of level 19.
WINDOW_LEVEL = -3  # The least time for packing, sending and unpacking together: see journal/hand-over.md.
_MAGIC = b"\x28\xb5\x2f\xfd"
_SKIPPABLE_HEAD_BYTES = 8  # No frame is shorter.
_MOST_SKIPPED_BYTES = 4096  # By a skippable frame that is cut. One that has more has a damaged length.
_PZSTD_NOTE_BYTES = 12  # The skippable frame that `pzstd` puts before each other one.
_LITERALS_HEAD_BYTES = (3, 3, 4, 5)  # By the form that bits 2 and 3 of its first byte name.
_MOST_HUFFMAN_BYTES = 128
_LARGE_BLOCK_BYTES = 3000  # A compressor that splits blocks gives them at least 8 KiB of content.


class _State(msgspec.Struct, array_like=True):
    """Stored carries have these fields, so their order and their meaning must stay."""

    window_bytes: int
    stated_size: int | None
    checksum: Xxh64 | None
    size: int = 0
    given: int = 0  # Content that is decoded again. Up to 0.6.0, a first window was carried as its blocks.
    ended: bool = False  # Only the checksum is left.
    window: bytes = b""  # Compressed.
    offsets: tuple[int, ...] = ()  # Oldest first.
    literals: bytes = b""  # A section of literals, at least up to the end of its Huffman table.
    sequence_tables: tuple[tuple[int, bytes] | None, ...] = (None,) * 3  # Each one's mode and description.

    def tables(self) -> Tables:
        huffman = self.literals and self.literals[_LITERALS_HEAD_BYTES[self.literals[0] >> 2 & 3] :]
        others = (bytes(table[:1]) + table[1] if table else b"" for table in self.sequence_tables)
        return *others, huffman[:_MOST_HUFFMAN_BYTES]

    def keep_tables(self, tables: Tables) -> None:
        self.literals = tables[-1] and bytes(_LITERALS_HEAD_BYTES[0]) + tables[-1]
        self.sequence_tables = tuple((table[0], table[1:]) if table else None for table in tables[:-1])


def zstd_frame(source: Input, buffers: Buffers, state: bytes | None = None) -> Iterator[Chunk]:
    """The content of the frame that comes next, or of the rest of the one that left `state`."""
    try:
        if state is not None:
            saved = msgspec.msgpack.decode(state, type=_State | int | None)
            if saved is None:  # The library has read the piece before, and its state can't be carried.
                raise Declined
            if isinstance(saved, int):
                _skip(source, saved, is_long=True)
            else:
                yield from _Frame(source, buffers, saved).content()
        elif (start := _need(source, _SKIPPABLE_HEAD_BYTES))[:4] != _MAGIC:
            _skippable_frame(source, _SKIPPABLE_HEAD_BYTES + int.from_bytes(start[4:], "little"))
        else:
            yield from _new_frame(source, buffers, _need(source, zstandard.frame_header_size(start)))
    except zstandard.ZstdError as error:
        raise (Declined if source.may_decline else undecodable(source, error)) from None


def _new_frame(source: Input, buffers: Buffers, header: Chunk) -> Iterator[Chunk]:
    frame = zstandard.get_frame_parameters(header)
    if frame.dict_id:
        raise Refused(
            f"offset {source.offset}: it was compressed with zstd dictionary {frame.dict_id}: "
            "decompress it with that dictionary, or compress it without one"
        )
    is_carriable = frame.window_size <= MAX_CARRIED_WINDOW
    if not (is_carriable or source.last):
        raise NoHandOver(f"a zstd window over {MAX_CARRIED_WINDOW >> 20} MiB is too large to hand over")
    if is_carriable and source.may_decline and (not source.last or _is_quicker(source, len(header))):
        source.take(len(header))
        size = None if frame.content_size == zstandard.CONTENTSIZE_UNKNOWN else frame.content_size
        state = _State(frame.window_size, size, Xxh64() if frame.has_checksum else None)
        yield from _Frame(source, buffers, state).content()
    else:
        blocks = Blocks(source, CHECKSUM_BYTES * frame.has_checksum, len(header))
        yield from blocks.by_library(buffers, frame.window_size)
        if not blocks.is_whole:
            raise _piece_end(None)


def _is_quicker(source: Input, header_bytes: int) -> bool:
    """Whether our own decoder suits the next frame. The library is quicker with small or stored blocks."""
    head = int.from_bytes(source.peek(header_bytes + HEAD_BYTES)[header_bytes:][:HEAD_BYTES], "little")
    is_large = head >> 1 & 3 == COMPRESSED and head >> 3 >= _LARGE_BLOCK_BYTES
    return is_large or bool(source.next_recipe("zstd", source.offset - source.piece_start))


def _need(source: Input, size: int) -> memoryview:
    if len(data := source.need(size)) < size:
        raise CutShort(data[1:], len(data)) if source.last else PieceEnd
    return data[:size]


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


def _piece_end(state: _State | int | None) -> PieceEnd:
    return PieceEnd(OpenMember("zstd", msgspec.msgpack.encode(state)))


class _Frame:
    """A frame in our own decoder, from its first block or from a carry."""

    def __init__(self, source: Input, buffers: Buffers, state: _State) -> None:
        self._source, self._buffers, self._state, self._tables = source, buffers, state, state.tables()
        self._blocks = Blocks(source, CHECKSUM_BYTES if state.checksum else 0)
        self._blocks.ended = state.ended
        self._history = History(state.window_bytes, state.offsets[::-1] or FIRST_OFFSETS)
        if state.window:
            window = self._history.begin_with(min(state.size, state.window_bytes))
            if window and zstandard.ZstdDecompressor().stream_reader(state.window).readinto(window) < len(
                window
            ):
                raise NoHandOver("the decoder's carry is damaged")

    def content(self) -> Iterator[Chunk]:
        source, state, blocks = self._source, self._state, self._blocks
        for chunk in self._buffers.adopt(chain.from_iterable(map(self._history.follow, self._recipes()))):
            state.size += len(chunk)
            if state.stated_size is not None and state.size > state.stated_size:
                raise Declined
            if state.checksum:
                state.checksum.update(chunk)
            if (new := state.size - state.given) > 0:
                yield chunk[-new:]
        if blocks.ended and state.stated_size not in (None, state.size):
            raise Declined
        if not (blocks.ended and blocks.has_trailer()):
            if not source.last:
                raise _piece_end(self._saved())
            raise Declined if blocks.is_cut_in_doubt() else blocks.cut_short()
        if state.checksum:
            stated = int.from_bytes(source.take(CHECKSUM_BYTES), "little")
            if stated != state.checksum.digest() % 2**32:
                raise Declined(is_content_wrong=True)

    def _recipes(self) -> Iterator[Recipe]:
        """The recipes of the frame's blocks in this piece. Those that weren't made ahead are made now."""
        source, done = self._source, self._source.offset
        for run in self._blocks.runs():
            start, end = source.offset - len(run), source.offset
            while done < end:  # One that was made ahead may reach into the next runs.
                ready = source.next_recipe("zstd", done - source.piece_start)
                if ready and ready.start + source.piece_start == done and self._suits(ready):
                    recipe = ready
                else:
                    ready = source.next_recipe("zstd", done - source.piece_start + 1)
                    recipe = self._made(
                        run[done - start :], ready and ready.start + source.piece_start - done
                    )
                done += recipe.end - recipe.start
                self._tables = tuple(new or old for new, old in zip(recipe.tables, self._tables, strict=True))
                yield recipe
        if block := self._blocks.cut_block():
            yield self._made(block)

    def _suits(self, recipe: Recipe) -> bool:
        """A wrong guess may have led to a real block, with tables that it took from a false one."""
        return all(assumed in (b"", real) for assumed, real in zip(recipe.assumed, self._tables, strict=True))

    def _made(self, blocks: Chunk, stop: int | None = None) -> Recipe:
        """A recipe of the first blocks. It ends by `stop`, unless that is a wrong guess within a block."""
        for data in blocks[:stop], blocks:
            if (recipe := zstd_recipe(data, 0, self._tables, self._buffers.recipe_room)).data:
                return recipe
        raise Declined

    def _saved(self) -> _State:
        state = self._state
        if self._blocks.ended:
            return _State(state.window_bytes, state.stated_size, state.checksum, state.size, ended=True)
        state.keep_tables(self._tables)
        state.offsets = self._history.offsets[::-1]
        state.window = zstandard.compress(self._history.window(), WINDOW_LEVEL)
        return state
