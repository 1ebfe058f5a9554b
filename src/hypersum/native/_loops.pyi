"""The native loops. Each checks its buffers' sizes, and a long one runs without the GIL.

`words` is the width of a key: 1, 2, 4 or 5. The table's further values, `Cells.more`, come last.
A loop that returns a number of cells or rows returns a negative `matrix.cells.Stop` if it can't finish.
"""

import numpy as np
import numpy.typing as npt

_Words = npt.NDArray[np.uint64]
_Bytes = bytes | memoryview
_Run = tuple[int, *tuple[_Words, ...]]  # Words, keys, counts, and in the table `more`.
_Tables = tuple[bytes, ...]
_Map = tuple[memoryview, int, int]  # A `matrix.index.Map`.
_Room = npt.NDArray[np.uint8]
_Records = npt.NDArray[np.void]

def add(out: _Run, spare: _Run, /, *parts: _Run) -> int:
    """Add two or more sorted runs, none empty and best given by size. `out` and `spare` have room for all."""

def sort(words: int, keys: _Words, counts: _Words, ranked: _Words, /, *out: _Words) -> int:
    """Sort and add cells. `out` is keys, counts, and scratch as large as both. No counts stand for 1 each.

    For the table, `more` and the output's `more` follow, and the scratch has room for those too.
    `ranked` rises. Its low bits are positions, and its high bits never contradict the keys' order.
    """

def sort_transposed(words: int, keys: _Words, counts: _Words, ranked: _Words, /, *out: _Words) -> int: ...
def rank_words(words: int, keys: _Words, out: _Words, /) -> int:
    """Write a word for each key of two words. Sorted, they are what `sort` takes as `ranked`."""

def count_repeats(words: int, keys: _Words, counts: _Words, /) -> int:
    """Keep each of the sorted one-word keys once, in place, and write how often it came."""

def number_columns(words: int, keys: _Words, counts: _Words, columns: _Words, rows: _Words, /) -> int:
    """Write each cell's column above its position, and its row above its count, capped at 32 bits."""

def fetch_rows(words: int, rows: _Words, counts: _Words, out: _Words, out_counts: _Words, /) -> int:
    """Replace the low half of each word of `out`, a cell's position, by that cell's row."""

def position(words: int, bound: bytes, keys: _Words, /) -> int:
    """How many of the sorted keys, as big-endian bytes, are below `bound`."""

def fold_keys(words: int, keys: _Words, counts: _Words, change: _Words, /, *out: _Words) -> int:
    """Set the first of two words and clear the second in each last word, and add neighbours with one key.

    `out` is the output's keys and counts, `more`, and the output's `more`.
    """

def sum_links(words: int, keys: _Words, values: _Words, links: _Words, sums: _Words, /) -> int:
    """Add the values of each link, leaving out zeros. With more values than keys, every third is taken."""

def fingerprint(words: int, keys: _Words, counts: _Words, hashing: bytes, /, *more: _Words) -> int:
    """`hashing` is one byte, a `matrix.cells.Hashing`."""

def fingerprint_keys(words: int, keys: _Words, /) -> int: ...
def fold_rows(words: int, keys: _Words, counts: _Words, ends: _Words, totals: _Words, /) -> int:
    """Write the running number of cells and of packets at the end of each row."""

def sum_cells(words: int, keys: _Words, counts: _Words, ends: _Words, out: _Words, /) -> None:
    """Write a column for each pair of a first and a last key: its packets, cells and largest count."""

def sum_way(
    words: int,
    keys: _Words,
    counts: _Words,
    more: _Words,
    inside: _Words,
    sums: _Words,
    taps: _Words,
    uses: _Words,
    hours: int,
    port: int,
    side: int,
    /,
) -> None: ...
def survey(
    words: int,
    keys: _Words,
    counts: _Words,
    more: _Words,
    inside: _Words,
    units: _Words,
    records: _Words,
    heaps: _Words,
    cuts: _Words,
    by_destination: bool,
    by_minute: bool,
    /,
) -> int:
    """Write a `hunt.measures.Profile`'s records and cuts, and return how many records there are.

    `heaps` is room for two words for each record that a measure and a pair of sides may keep.
    """

def outline(words: int, keys: _Words, counts: _Words, out: _Records, /, *more: _Words) -> int:
    """Take cells into one `matrix.summarize.OUTLINE`, after those that it has."""

def map_room(words: int, entries: int, /) -> int:
    """The most bytes that a map of so many entries can take."""

def grow_index(
    words: int,
    keys: _Words,
    counts: _Words,
    changes: _Records,
    runs: tuple[tuple[_Map, _Map], ...],
    seed: int,
    /,
    *rooms: _Room,
) -> tuple[int, tuple[int, int], tuple[int, int]]:
    """Write the maps of the new totals of these cells and of their rows, and outline what that changes.

    Return 0 or a `Stop`, and each map's bytes and entries.
    """

def overlay_maps(words: int, old: _Map, new: _Map, seed: int, room: _Room, /) -> tuple[int, tuple[int, int]]:
    """Write a map with the keys of both, in which the newer values win. Return as `grow_index` does."""

def pack(words: int, keys: _Words, counts: _Words, plan: _Records, room: _Room, /, *more: _Words) -> int:
    """Write each planned block's streams to `room`, and fill in its `matrix.block.PLAN`.

    The plan ends with a block of no cells. If it or the room runs out, the result is `Stop.MORE`,
    and the next entry has the next key.
    """

def sum_blocks(
    windows: _Run,
    out: _Run,
    spare: _Run,
    bounds: tuple[int, bytes, bytes],
    outputs: tuple[int, _Records, npt.NDArray[np.uint8], _Records],
    /,
    *blocks: tuple[int, *tuple[_Bytes, ...]],
) -> int:
    """Add untrusted blocks between the bounds. Each is its first key, last key, tags, widths and bits.

    In the table, `matrix.row_block.expanded` says what follows the keys.
    8 spare bytes end the bits. Blocks in key order form one input, and `windows` and `spare` hold a
    block of each input. `outputs` are a plan, room and an outline, as for `pack` and `outline`. With an
    empty plan and an empty outline, the sum is left in `out` and its size returned. Otherwise `out`
    needs only a block more than `windows`.
    """

def use_vectors(most_bits: int, /) -> int:
    """Use the widest vectors that there are up to that size, and return theirs: 0, 256 or 512."""

def keep_freed_memory(largest_bytes: int, kept_bytes: int, /) -> None:
    """Have glibc reuse freed buffers up to the first size, and keep up to the second in all."""

def release_freed_memory() -> None:
    """Have glibc return the pages of all freed buffers."""

def walk(
    format: int,
    big_endian: bool,
    at: int,
    limit: int,
    data: memoryview,
    interfaces: bytearray,
    details: npt.NDArray[np.void] | bytearray,
    /,
    *window_and_trust: memoryview | int,
) -> tuple[int, int, int, int]:
    """Append up to `limit` packets from `data[at:]`. Returns why and where it stopped, a size and a link."""

def find(data: memoryview, wanted: bytes, at: int, /) -> int:
    """Where `wanted`, which is not empty, first stands in `data` from `at` on, or -1."""

def sift(words: int, table: _Words, keys: _Words, out: _Words, /) -> int:
    """Count each key as a repeat in `table`, which starts as zeros, or copy it to `out`. Returns how many."""

def table_prints(section: int, packets: _Words, /) -> tuple[int, int, int, int, int]:
    """The last five fields of an `HourCount`, from noted keys."""

def sift_tallies(section: int, table: _Words, packets: _Words, out: _Words, /) -> int:
    """Add noted keys into `table`, which starts as zeros. Returns how many entries they pushed to `out`."""

def gather_entries(words: int, entries: _Words, out: _Words, /) -> int:
    """Copy the entries that aren't empty. Returns how many."""

def sort_entries(words: int, entries: _Words, out: _Words, /) -> int:
    """Put the entries into `out` in order, and overwrite them where they were. Returns how many."""

def transpose_entries(words: int, entries: _Words, spare: _Words, /) -> int:
    """Put sorted entries into the other orientation, in place. Returns how many are left."""

def fold_entries(
    words: int, into: int, hour: int, entries: _Words, keys: _Words, counts: _Words, more: _Words = ..., /
) -> tuple[int, int]:
    """Add sorted entries up into a `capture.piles.Fold`, until room runs out. Returns entries and cells."""

def add_repeats(words: int, table: _Words, keys: _Words, counts: _Words, /) -> int:
    """Add the table's repeats to the counts of distinct keys. Returns their sum."""

def squeeze(padded: _Words, out: npt.NDArray[np.uint8], ends: npt.NDArray[np.int32], /) -> int:
    """Copy the bytes that aren't NUL, and note where each of the equal rows ends. Returns how many."""

def inflate(address: int, state: bytearray, data: memoryview, out: memoryview, /) -> tuple[int, int, int]:
    """Call ISA-L's `isal_inflate` at `address`. Returns its status, and the bytes read and written."""

def xxh64_stripes(sums: tuple[int, ...], data: bytes | memoryview, /) -> tuple[int, ...]:
    """XXH64's four accumulators after the whole 32-byte stripes of `data`."""

def fold_buckets(buckets: bytearray, /) -> bytes:
    """Return a sketch's forty sums, from the buckets that `scatter` has filled."""

def blank(size: int, /) -> bytearray:
    """Memory that hasn't been cleared, so that pages which are never used cost nothing."""

def zstd_guess(data: _Bytes, at: int, end: int, /) -> int:
    """The first offset from `at` to `end` where a compressed block seems to start, or -1."""

def zstd_recipe(
    data: _Bytes, at: int, tables: _Tables, out: bytearray, enough: int, /
) -> tuple[int, int, int, _Tables]:
    """Write the recipe of the whole blocks from `at` on, until it has `enough` bytes or `out` may lack room.

    Returns a `capture.recipes.Status`, where the blocks end, the recipe's size, and the tables after it.
    A first block that repeats an unknown table is passed over, and the recipe is then empty.
    """

def zstd_reach(
    data: _Bytes, at: int, tables: _Tables, scratch: bytearray, window: int, /
) -> tuple[int, int, int, _Tables]:
    """The same, but it makes no recipe, and declines only a match from beyond the window."""

def gzip_guess(data: _Bytes, at: int, end: int, /) -> int:
    """The first bit from `at` to about `end` where a deflate block seems to start, or -1."""

def gzip_recipe(data: _Bytes, at: int, out: bytearray, enough: int, /) -> tuple[int, int, int]:
    """Like `zstd_recipe`, from bit `at`. It stops before a final block, and before one that it declines."""

def follow_recipe(
    recipe: memoryview,
    done: int,
    ring: memoryview,
    window: int,
    at: int,
    lap: int,
    recent: tuple[int, ...],
    /,
) -> tuple[int, int, tuple[int, ...]]:
    """Write content at `at`, until the recipe ends or the ring is full. It trusts the recipe.

    Returns the new `done`, `at` and `recent`. `done` is -1 after a match or a block that exceeds the window.
    """

def add_scaled(out: bytearray | memoryview, data: _Bytes, factor: int, /) -> None:
    """Add `factor` times `data` to the start of `out`, bytewise in GF(256)."""

def scatter(buckets: bytearray, blocks: _Bytes, seed: int, first: int, /) -> None:
    """Add each block of 64 bytes to one bucket of each table, chosen by the seed and the block's number."""

def describe(at: int, data: _Bytes | bytearray, details: _Records, columns: _Words, /) -> int:
    """Write each of `capture.cursor.Column` for each packet, from `at` on."""

def tabulate(section: int, *columns: _Words) -> int:
    """Make a row for `group` of each packet of a section, and return how many. See packets.c."""

def group(words: int, rows: _Words, table: _Words, slots: npt.NDArray[np.uint32], /) -> int:
    """Add rows of a key, two sums, a least and a greatest value to a hash table, and return its size.

    The table's first row holds its size and a seed. `slots` starts as zeros, and outnumbers the table's rows.
    """

def gather(count: int, data: _Bytes | bytearray, copies: npt.NDArray[np.int64], out: bytearray, /) -> int:
    """Make each copy, which is an offset in `data`, an offset in `out` and a size."""
