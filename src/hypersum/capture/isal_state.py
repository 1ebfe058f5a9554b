"""ISA-L's `struct inflate_state`, whose fields we read, change and hand to other machines.

No version number fixes its layout, since a build of `isal` may load another ISA-L than it reports. So
importing this module decodes a small sample, and refuses a library that leaves any field elsewhere.
"""

import ctypes
import struct
import zlib

from isal import ISAL_VERSION, igzip_lib

from hypersum.errors import HypersumError
from hypersum.native import _loops

_ISAL = ctypes.CDLL(igzip_lib.__file__)
_INFLATE = ctypes.cast(_ISAL.isal_inflate, ctypes.c_void_p).value or 0
STATE_BYTES = igzip_lib.IgzipDecompressor.__basicsize__  # That object contains the structure.

# The fields' offsets, by igzip_lib.h.
TOTAL_OUT, READ_IN, _TABLES, BLOCK_STATE, _CRC_FLAG, CRC = 12, 24, 40, 21160, 21172, 21176
TMP_IN_SIZE, TMP_IN, TMP_OUT = 21206, 21216, 21544
BITS = struct.Struct("=Q4xi")  # At READ_IN: the bits that are read but unused, and their number.
SIZES = struct.Struct("=hii")  # At TMP_IN_SIZE: the bytes at TMP_IN, those at TMP_OUT, and those given out.
BEFORE_HEADER, IN_HEADER, IN_STORED_BLOCK, FINISHED = 0, 1, 2, 5  # At BLOCK_STATE. The headers are blocks'.
WRONG_CHECKSUM = -6  # A status.

# A gzip member's header, a block with its own Huffman codes, and an empty stored block.
_SAMPLE = bytes.fromhex(
    "1f8b08000000000002032489411100000c82b282fd3b4c6f7e14044c549ad845188bffb4ab06b3070000ffff"
)
_SAMPLE_TABLES_CRC = 0x59AAEBFA  # Of the tables for those codes, which other machines go on with.


def new_state() -> bytearray:
    """Return the state before a gzip member."""
    state = bytearray(STATE_BYTES)
    _ISAL.isal_inflate_init(ctypes.byref(ctypes.c_char.from_buffer(state)))
    state[_CRC_FLAG] = igzip_lib.DECOMP_GZIP
    return state


def inflate(state: bytearray, data: memoryview, out: memoryview) -> tuple[int, int, int]:
    """Decode some of the data. Return the library's status, and the bytes read and written."""
    return _loops.inflate(_INFLATE, state, data, out)


def has_known_layout() -> bool:
    """Stop the decoder in each kind of place, and look for what each field must then hold."""

    def after(data: bytes) -> bytearray:
        inflate(state := new_state(), memoryview(data), memoryview(bytearray(1024)))
        return state

    content = zlib.decompressobj(31).decompress(_SAMPLE)
    size, trailer = len(content), struct.pack("<II", zlib.crc32(content), len(content))
    in_header, in_codes, between = after(_SAMPLE[:14]), after(_SAMPLE[:-8]), after(_SAMPLE)
    bits, count = BITS.unpack_from(in_codes, READ_IN)
    last_block = b"\1\0\0\xff\xff"  # It is stored, and empty.
    return (
        in_header[BLOCK_STATE] == IN_HEADER
        and in_header[TMP_IN : TMP_IN + 4] == _SAMPLE[10:14]
        and SIZES.unpack_from(in_header, TMP_IN_SIZE) == (4, 0, 0)
        and zlib.crc32(in_codes[_TABLES:BLOCK_STATE]) == _SAMPLE_TABLES_CRC
        and 0 < count <= 64
        and bits % 2**count == int.from_bytes(_SAMPLE[-16:-8], "little") >> (64 - count)
        and between[BLOCK_STATE] in (BEFORE_HEADER, IN_HEADER)
        and SIZES.unpack_from(between, TMP_IN_SIZE) == (0, size, size)
        and between[TMP_OUT : TMP_OUT + size] == content
        and between[CRC : CRC + 4] + between[TOTAL_OUT : TOTAL_OUT + 4] == trailer
        and after(_SAMPLE + b"\1\1\0\xfe\xff")[BLOCK_STATE] == IN_STORED_BLOCK
        and after(_SAMPLE + last_block + trailer)[BLOCK_STATE] == FINISHED
    )


if not has_known_layout():
    raise HypersumError(
        f"{igzip_lib.__file__}: its ISA-L (said to be {ISAL_VERSION}) keeps its state in a layout that "
        "hypersum doesn't know: install the isal package's own wheel from PyPI, version 1.9.1"
    )
