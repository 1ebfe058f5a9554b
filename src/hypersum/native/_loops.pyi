"""The native loops. Each checks its buffers' sizes, and a long one runs without the GIL.

`words` is the width of a key: 1 or 4. A loop that returns a number of cells or rows returns -1 if
a sum passes 64 bits.
"""

import numpy as np
import numpy.typing as npt

_Words = npt.NDArray[np.uint64]
_Bytes = bytes | memoryview
_Run = tuple[int, _Words, _Words]  # Words, keys, counts.
_Block = tuple[int, _Words, _Words, _Bytes, _Bytes, _Bytes]  # A run, then its tags, widths and bits.

def add(out: _Run, spare: _Run, /, *parts: _Run) -> int:
    """Add two or more sorted runs, none empty and best given by size. `out` and `spare` have room for all."""

def sort(words: int, keys: _Words, counts: _Words, spare: _Words, spare_counts: _Words, /) -> int:
    """Sort cells in place, and add those with equal keys."""

def thin(words: int, keys: _Words, counts: _Words, out: _Words, out_counts: _Words, slots: _Words, /) -> int:
    """Copy unsorted cells to `out`, adding most of those with equal keys. `slots` is scratch."""

def count_repeats(words: int, keys: _Words, counts: _Words, /) -> int:
    """Keep each of the sorted one-word keys once, in place, and write how often it came."""

def fetch_rows(words: int, keys: _Words, counts: _Words, out: _Words, out_counts: _Words, /) -> int:
    """Replace the low half of each word of `out`, a cell's position, by that cell's row."""

def position(words: int, bound: bytes, keys: _Words, /) -> int:
    """How many of the sorted keys, as big-endian bytes, are below `bound`."""

def fingerprint(words: int, keys: _Words, counts: _Words, /) -> int: ...
def fingerprint_transposed(words: int, keys: _Words, counts: _Words, /) -> int: ...
def fingerprint_keys(words: int, keys: _Words, /) -> int: ...
def fold_rows(words: int, keys: _Words, counts: _Words, ends: _Words, totals: _Words, /) -> int:
    """Write the running number of cells and of packets at the end of each row."""

def outline(words: int, keys: _Words, counts: _Words, out: npt.NDArray[np.void], /) -> int:
    """Fill in one `matrix.summarize.OUTLINE`, which is zero but for `transposed` and each `to_beat`."""

def pack(*blocks: _Block) -> list[int]:
    """Write each block's streams, and return how much of its bits they take."""

def unpack(*blocks: _Block) -> list[int]:
    """Read blocks from untrusted streams. 8 spare bytes end the bits. A malformed block gives 0."""

def keep_freed_memory(largest_bytes: int, kept_bytes: int, /) -> None:
    """Have glibc reuse freed buffers up to the first size, and keep up to the second in all."""

def walk(
    format: int,
    big_endian: bool,
    at: int,
    limit: int,
    data: memoryview,
    interfaces: bytearray,
    details: npt.NDArray[np.void] | bytearray,
    /,
    *window: memoryview,
) -> tuple[int, int, int, int]:
    """Append up to `limit` packets from `data[at:]`. Returns why and where it stopped, a size and a link."""

def sift(words: int, table: _Words, keys: _Words, out: _Words, /) -> int:
    """Count each key as a repeat in `table`, which starts as zeros, or copy it to `out`. Returns how many."""

def add_repeats(words: int, table: _Words, keys: _Words, counts: _Words, /) -> int:
    """Add the table's repeats to the counts of distinct keys. Returns their sum."""

def squeeze(padded: _Words, out: npt.NDArray[np.uint8], ends: npt.NDArray[np.int32], /) -> int:
    """Copy the bytes that aren't NUL, and note where each of the equal rows ends. Returns how many."""
