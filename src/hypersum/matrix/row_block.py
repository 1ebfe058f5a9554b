"""The symbols of the table's blocks, to and from zstd. The native loops read and write all the rest.

A block is its head, its bits, and eight streams of symbols. Each stream is a zstd frame, or its symbols
as they are, or nothing if they are all 0. Its size in the head tells which. docs/formats.md defines it.
"""

import struct
from collections.abc import Collection, Iterator, Sequence

import zstandard

from hypersum.matrix.frames import zstd
from hypersum.matrix.table import COLUMNS

LEAST_FRAME = 96  # Symbols. With fewer, a frame would save a few bytes at most.
LAST_WORD = "services", "places"
STREAMS = "packets", *LAST_WORD, *COLUMNS[1:]  # Those that follow the two of the links.

_HEAD = struct.Struct("<9H")  # The number of links, and each stream's size.
_FIRST_STRIP = 3
_NO_SYMBOLS = memoryview(b"")

Written = Sequence[tuple[int, memoryview]]  # Blocks, each with its number of rows.


def compressed(blocks: Written, *, only_strips: bool = False) -> Iterator[bytes]:
    """Yield the blocks that the native loop wrote, with frames for the streams that those make smaller.

    That loop has framed most strips already. Such a one has fewer bytes than its block has rows.
    """
    parted, plain = [_parted(data) for _, data in blocks], []
    for (rows, _), (_, _, streams) in zip(blocks, parted, strict=True):
        for at in range(_FIRST_STRIP * only_strips, len(streams)):
            if len(streams[at]) >= (LEAST_FRAME if at < _FIRST_STRIP else max(LEAST_FRAME, rows)):
                plain.append((streams, at))
    frames = zstd.compress([streams[at] for streams, at in plain])
    for number, (streams, at) in enumerate(plain):
        if len(frames[number]) < len(streams[at]):
            streams[at] = frames[number]
    for links, front, streams in parted:
        yield b"".join((_HEAD.pack(links, *map(len, streams)), front[_HEAD.size :], *streams))


def expanded(blocks: Written, words: int, wanted: Collection[str]) -> list[list[memoryview]]:
    """Return each untrusted block's head with its bits, and then its symbols: none for unwanted STREAMS."""
    skipped = [at for at, name in enumerate(STREAMS, 2) if name not in wanted]
    found, frames, places = [], [], []
    for rows, data in blocks:
        links, front, streams = _parted(data)
        for at in skipped:
            streams[at] = _NO_SYMBOLS
        found.append(own := [front, *streams])
        counts = (links - 1) * (words - 1), (links + 1) // 2, (rows + 1) // 2, rows, rows, rows, rows, rows
        for at, count in enumerate(counts, 1):
            if 0 < len(stream := own[at]) < count:
                # The library allocates whatever size a frame claims, and refuses content of another size.
                if zstandard.frame_content_size(stream) != count:
                    raise ValueError("a frame has the wrong size")
                frames.append(stream)
                places.append((own, at))
    symbols = zstd.decompress(frames)
    for number, (own, at) in enumerate(places):
        own[at] = symbols[number]
    return found


def _parted(data: memoryview) -> tuple[int, memoryview, list[memoryview]]:
    """A block's number of links, its head with its bits, and its streams as they are stored."""
    links, *sizes = _HEAD.unpack_from(data)
    if (start := len(data) - sum(sizes)) < _HEAD.size:
        raise ValueError("the streams are larger than their block")
    return links, data[:start], [data[start : (start := start + size)] for size in sizes]
