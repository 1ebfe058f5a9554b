"""Decode a gzip member, which may span pieces, by ISA-L's C interface: its state is one flat structure.

The decoder is given input up to fixed offsets of the file, however that was read or cut. How much of a
last symbol it yields depends on those offsets, so this is what makes pieces equal one pass.

Where it arrives at the start of a recipe, that is followed instead, and the library goes on after it.
So the library still reads each header, each end and every block that our own decoder has declined.
"""

import platform
import re
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress

import zstandard
from isal import ISAL_VERSION, isal_zlib

from hypersum.capture.handover import NoHandOver, OpenMember, PieceEnd
from hypersum.capture.isal_state import (
    BEFORE_HEADER,
    BITS,
    BLOCK_STATE,
    CRC,
    FINISHED,
    IN_HEADER,
    IN_STORED_BLOCK,
    READ_IN,
    SIZES,
    STATE_BYTES,
    TMP_IN,
    TMP_IN_SIZE,
    TMP_OUT,
    TOTAL_OUT,
    WRONG_CHECKSUM,
    inflate,
    new_state,
)
from hypersum.capture.recipes import Declined, History, Recipe
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, not_cut, undecodable
from hypersum.native import _loops

STEP_BYTES = 128 << 10
HEADER_BYTES = 72 << 10  # An extra field of 64 KiB, a name and a comment. ISA-L needs it in one call.

_TAG = f"ISA-L {ISAL_VERSION} {platform.machine()}\n".encode()
_FIXED_HEADER_BYTES, _SIZE_BYTES = 10, 4
_MOST_OWN_ZEROS = 16  # An empty member ends in nine.
_MOST_ASTRAY_BYTES = 128 << 10  # By chance, one cut in 16,000 ends with a size as near as this.
_LEAST_SIZE = 256
_MOST_TRIED_BYTES = 16 << 20
_END_BYTES = 16
_FOREIGN_END = re.compile(rb"\xff{16}|(?=.* )[ -~\r\n]{15}\n", re.DOTALL)
_HISTORY_BYTES = 32 << 10
_FAULTS = {-1: "an invalid block", -2: "an invalid symbol", -3: "an invalid distance", -6: "a wrong checksum"}


def gzip_member(source: Input, buffers: Buffers, state: bytes | None = None) -> Iterator[Chunk]:
    """The content of the member that comes next, or of the rest of the one that left `state`."""
    if state is None and source.ends_before(_step(source, HEADER_BYTES) + _END_BYTES * source.wary):
        raise PieceEnd
    start = b"" if state else bytes(source.peek(_FIXED_HEADER_BYTES)[:_FIXED_HEADER_BYTES])
    inflater = _Inflater(source, state)
    yield from buffers.fill(inflater.readinto)
    while inflater.recipe:
        yield from buffers.adopt(inflater.follow_recipes())
        yield from buffers.fill(inflater.readinto)
    if inflater.status:
        raise undecodable(source, _FAULTS.get(inflater.status, "an invalid header"))
    if inflater.finished:
        source.unread(inflater.data)
    elif not source.last:
        raise PieceEnd(OpenMember("gzip", inflater.save()))
    elif not source.wary:
        raise CutShort
    else:
        yield _last_content(source, inflater, start)


def _last_content(source: Input, inflater: "_Inflater", start: bytes) -> bytes:
    """What the zeros at the file's end give, if they finish the member. Otherwise it is cut or damaged."""
    recent, size, stored, content = bytes(inflater.recent), inflater.size, inflater.is_in_stored_block, b""
    zeros = source.zeros
    for count in range(1, min(zeros, _MOST_OWN_ZEROS) + 1):
        content += inflater.take_zero()
        if inflater.finished and not inflater.status:
            source.release(count)
            source.take()
            return content
        if inflater.status == WRONG_CHECKSUM and count < _SIZE_BYTES:  # The zeros have spared the checksum.
            raise undecodable(source, _FAULTS[WRONG_CHECKSUM])
        if inflater.status:
            break
    if zeros < _SIZE_BYTES and not stored:
        # A decoder that damage has put out of step takes the trailer for data. That ends with the true size.
        stated = int.from_bytes((recent + bytes(zeros))[-_SIZE_BYTES:], "little")
        if size > _LEAST_SIZE and abs(stated - size) <= min(size // 2, _MOST_ASTRAY_BYTES):
            raise not_cut(source)
    if start and not size and _is_whole_but_for_a_flag(recent + bytes(min(zeros, _MOST_OWN_ZEROS))):
        raise not_cut(source)
    if not stored and _FOREIGN_END.search(recent[-_END_BYTES:]):
        raise undecodable(source, "text or erased bytes follow a cut, and would decode as packets")
    raise CutShort(recent[bool(start) and recent.startswith(start) :], 0 if size else len(recent))


def _is_whole_but_for_a_flag(member: bytes) -> bool:
    """A header's flag may announce a field that swallows the rest."""
    for flag in (2, 4, 8, 16) if len(member) > _FIXED_HEADER_BYTES else ():
        decoder = zlib.decompressobj(31)
        with suppress(zlib.error):
            decoder.decompress(member[:3] + bytes([member[3] ^ flag]) + member[4:], _MOST_TRIED_BYTES)
            if decoder.eof:
                return True
    return False


def is_own_state(saved: bytes) -> bool:
    return saved.startswith(_TAG)


def _step(source: Input, least: int = 1) -> int:
    """The distance to the first multiple of STEP_BYTES that is `least` or more away."""
    return least + -(source.offset + least) % STEP_BYTES


class _Inflater:
    def __init__(self, source: Input, saved: bytes | None) -> None:
        self._source = source
        self._least = 1 if saved else HEADER_BYTES
        self._drained = True
        self.data = self.recent = memoryview(b"")  # What is left of the latest step's input, and all of it.
        self.status = 0
        self.recipe: Recipe | None = None  # The one that starts where `data` ends.
        if saved is None:
            self._state = new_state()
        elif is_own_state(saved):
            self._state = bytearray(zstandard.decompress(saved[len(_TAG) :]).ljust(STATE_BYTES, b"\0"))
        else:
            raise NoHandOver(f"the decoder's carry is not of this machine's {_TAG.decode().strip()}")

    @property
    def finished(self) -> bool:
        return self._state[BLOCK_STATE] == FINISHED

    @property
    def is_in_stored_block(self) -> bool:
        return self._state[BLOCK_STATE] == IN_STORED_BLOCK

    @property
    def size(self) -> int:
        """Of the content so far, modulo 2^32."""
        return int(struct.unpack_from("=I", self._state, TOTAL_OUT)[0])

    def take_zero(self) -> bytes:
        out = memoryview(bytearray(_HISTORY_BYTES))
        self.status, _, written = inflate(self._state, memoryview(b"\0"), out)
        return bytes(out[:written])

    def readinto(self, buffer: memoryview) -> int:
        size = 0
        while size < len(buffer) and not self.status and not self.finished and self._supplied():
            self.status, read, written = inflate(self._state, self.data, buffer[size:])
            self.data, size = self.data[read:], size + written
            self._drained = not self.data and size < len(buffer)
        return size

    def _supplied(self) -> bool:
        if not self._drained:
            return True
        # The file's last step has enough bytes to judge its end by, and is in the last piece.
        source, step = self._source, _step(self._source, self._least)
        if not self.recipe and not source.ends_before(wanted := step + _END_BYTES * source.wary):
            self.data, self._least = source.take(step if len(source.peek(wanted)) >= wanted else wanted), 1
            self.recent = self.data or self.recent
            self._stop_at_recipe()
        return bool(self.data)

    def _stop_at_recipe(self) -> None:
        """End this step's input where a recipe starts, if a trial shows that a block really starts there."""
        source = self._source
        position = 8 * (source.offset - len(self.data) - source.piece_start)
        if not (recipe := source.next_recipe("gzip", position)) or recipe.start > position + 8 * len(
            self.data
        ):
            return
        size, trial, out = (
            -((position - recipe.start) // 8),
            self._state[:],
            memoryview(_loops.blank(STEP_BYTES)),
        )
        data, status, written = self.data[:size], 0, len(out)
        while written == len(out) and not status:
            status, read, written = inflate(trial, data, out)
            data = data[read:]
        unused_bits = 8 * SIZES.unpack_from(trial, TMP_IN_SIZE)[0] + BITS.unpack_from(trial, READ_IN)[1]
        is_between_blocks = trial[BLOCK_STATE] in (BEFORE_HEADER, IN_HEADER) and not (status or data)
        if is_between_blocks and unused_bits == -recipe.start % 8:
            source.unread(self.data[size:])
            self.data, self._least, self.recipe = self.data[:size], len(self.data) - size, recipe

    def follow_recipes(self) -> Iterator[memoryview]:
        """The content of as many recipes as adjoin. The library's state is then that of their end."""
        source, state, start, end = self._source, self._state, self._source.offset, 0
        history, size, (checksum,) = History(_HISTORY_BYTES), self.size, struct.unpack_from("=I", state, CRC)
        window: bytes | bytearray = self._window()
        history.begin_with(len(window))[:] = window
        while recipe := self.recipe:
            try:
                for chunk in history.follow(recipe):
                    size, checksum = size + len(chunk), isal_zlib.crc32(chunk, checksum)
                    yield chunk
            except Declined:
                raise NoHandOver("a match seems to reach before its member's start") from None
            following = source.next_recipe("gzip", end := recipe.end)
            self.recipe = following if following and following.start == end else None
        last_byte = 0
        while wanted := source.piece_start - (-end // 8) - source.offset:
            last_byte = source.take(wanted)[-1]
        self._least, window = max(1, start + self._least - source.offset), history.window()
        state[BLOCK_STATE], state[TMP_OUT : TMP_OUT + len(window)] = BEFORE_HEADER, window
        BITS.pack_into(state, READ_IN, last_byte >> (end % 8 or 8), -end % 8)
        SIZES.pack_into(state, TMP_IN_SIZE, 0, len(window), len(window))
        struct.pack_into("=I", state, TOTAL_OUT, size % 2**32)
        struct.pack_into("=I", state, CRC, checksum)

    def _window(self) -> bytearray:
        valid = SIZES.unpack_from(self._state, TMP_IN_SIZE)[1]
        return self._state[TMP_OUT : TMP_OUT + valid][-_HISTORY_BYTES:]

    def save(self) -> bytes:
        """The drained state, without the stale bytes that would tell how large the buffers were."""
        state = self._state[:TMP_OUT]
        bits, bit_count = BITS.unpack_from(state, READ_IN)
        BITS.pack_into(state, READ_IN, bits % 2**bit_count, bit_count)
        held, history = SIZES.unpack_from(state, TMP_IN_SIZE)[0], self._window()
        SIZES.pack_into(state, TMP_IN_SIZE, held, len(history), len(history))
        state[TMP_IN + held :] = bytes(TMP_OUT - TMP_IN - held)
        return _TAG + zstandard.compress(state + history, 1)
