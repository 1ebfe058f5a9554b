"""Decode a gzip member, which may span pieces, by ISA-L's C interface: its state is one flat structure.

The decoder is given input up to fixed offsets of the file, however that was read or cut. How much of a
last symbol it yields depends on those offsets, so this is what makes pieces equal one pass.
"""

import ctypes
import platform
import struct
from collections.abc import Iterator

import zstandard
from isal import ISAL_VERSION, igzip_lib

from hypersum.capture.handover import NoHandOver, OpenMember, PieceEnd
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, undecodable
from hypersum.native import _loops

STEP_BYTES = 128 << 10
HEADER_BYTES = 72 << 10  # An extra field of 64 KiB, a name and a comment. ISA-L needs it in one call.

_ISAL = ctypes.CDLL(igzip_lib.__file__)
_INFLATE = ctypes.cast(_ISAL.isal_inflate, ctypes.c_void_p).value or 0
_TAG = f"ISA-L {ISAL_VERSION} {platform.machine()}\n".encode()
_STATE_BYTES = igzip_lib.IgzipDecompressor.__basicsize__  # That object contains the structure.

# Offsets in `struct inflate_state` of igzip_lib.h.
_READ_IN, _BLOCK_STATE, _CRC_FLAG, _TMP_IN_SIZE, _TMP_IN, _TMP_OUT = 24, 21160, 21172, 21206, 21216, 21544
_BITS, _SIZES = struct.Struct("=Q4xi"), struct.Struct("=hii")
_FINISHED = 5
_HISTORY_BYTES = 32 << 10
_FAULTS = {-1: "an invalid block", -2: "an invalid symbol", -3: "an invalid distance", -6: "a wrong checksum"}


def gzip_member(source: Input, buffers: Buffers, state: bytes | None = None) -> Iterator[Chunk]:
    """The content of the member that comes next, or of the rest of the one that left `state`."""
    if state is None and source.ends_before(_step(source, HEADER_BYTES)):
        raise PieceEnd
    inflater = _Inflater(source, state)
    yield from buffers.fill(inflater.readinto)
    if inflater.status:
        raise undecodable(source, _FAULTS.get(inflater.status, "an invalid header"))
    if not inflater.finished:
        raise CutShort if source.last else PieceEnd(OpenMember("gzip", inflater.save()))
    source.unread(inflater.data)


def is_own_state(saved: bytes) -> bool:
    return saved.startswith(_TAG)


def _step(source: Input, least: int = 1) -> int:
    """The distance to the first multiple of STEP_BYTES that is `least` or more away."""
    return least + -(source.offset + least) % STEP_BYTES


class _Inflater:
    def __init__(self, source: Input, saved: bytes | None) -> None:
        self._source = source
        self._state = bytearray(_STATE_BYTES)
        self._least = 1 if saved else HEADER_BYTES
        self._drained = True
        self.data = memoryview(b"")
        self.status = 0
        if saved is None:
            _ISAL.isal_inflate_init(ctypes.byref(ctypes.c_char.from_buffer(self._state)))
            self._state[_CRC_FLAG] = igzip_lib.DECOMP_GZIP
        elif is_own_state(saved):
            state = zstandard.decompress(saved[len(_TAG) :])
            self._state[: len(state)] = state
        else:
            raise NoHandOver(f"the decoder's carry is not of this machine's {_TAG.decode().strip()}")

    @property
    def finished(self) -> bool:
        return self._state[_BLOCK_STATE] == _FINISHED

    def readinto(self, buffer: memoryview) -> int:
        size = 0
        while size < len(buffer) and not self.status and not self.finished and self._supplied():
            self.status, read, written = _loops.inflate(_INFLATE, self._state, self.data, buffer[size:])
            self.data, size = self.data[read:], size + written
            self._drained = not self.data and size < len(buffer)
        return size

    def _supplied(self) -> bool:
        if not self._drained:
            return True
        if not self._source.ends_before(step := _step(self._source, self._least)):
            self.data, self._least = self._source.take(step), 1
        return bool(self.data)

    def save(self) -> bytes:
        """The drained state, without the stale bytes that would tell how large the buffers were."""
        state = self._state[:_TMP_OUT]
        bits, bit_count = _BITS.unpack_from(state, _READ_IN)
        _BITS.pack_into(state, _READ_IN, bits % 2**bit_count, bit_count)
        held, valid, _ = _SIZES.unpack_from(state, _TMP_IN_SIZE)
        history = self._state[_TMP_OUT : _TMP_OUT + valid][-_HISTORY_BYTES:]
        _SIZES.pack_into(state, _TMP_IN_SIZE, held, len(history), len(history))
        state[_TMP_IN + held :] = bytes(_TMP_OUT - _TMP_IN - held)
        return _TAG + zstandard.compress(state + history, 1)
