"""Read and make up the parts of a zstd frame (RFC 8878) that a hand-over needs. These are pure functions."""

from collections.abc import Iterator

from hypersum.capture.streams import Chunk

BLOCK_BYTES = 128 << 10
HEAD_BYTES = 3
RAW, RLE, COMPRESSED = range(3)  # Of blocks, and of literals.
OLDEST_OFFSET = 3  # An offset value. One above this stands for a distance of that much less.

PREDEFINED, ONE_SYMBOL, DESCRIBED, REPEATED = range(4)  # Modes of a sequence table.
_MODE_SHIFTS = (6, 4, 2)  # Literal lengths, offsets and match lengths, in the order of their tables.

Table = tuple[int, bytes]  # A sequence table's mode and description.


def frame_header(window_bytes: int) -> bytes:
    """A header with no size or checksum, and the least window that is large enough."""
    code = next(code for code in range(256) if (8 + code % 8) << (7 + code // 8) >= window_bytes)
    return b"\x28\xb5\x2f\xfd\0" + bytes([code])


def head(kind: int, size: int, last: int = 0) -> bytes:
    return (size << 3 | kind << 1 | last).to_bytes(HEAD_BYTES, "little")


def sizes(total: int) -> Iterator[int]:
    return (min(BLOCK_BYTES, total - at) for at in range(0, total, BLOCK_BYTES))


def raw(content: Chunk) -> Iterator[Chunk]:
    for at in range(0, len(content), BLOCK_BYTES):
        part = memoryview(content)[at : at + BLOCK_BYTES]
        yield from (head(RAW, len(part)), part)


def zeros(total: int) -> bytes:
    return b"".join(head(RLE, size) + b"\0" for size in sizes(total))


def compressed(body: bytes, last: int = 0) -> bytes:
    return head(COMPRESSED, len(body), last) + body


def match(offset_value: int, length: int, *, after_zero: bool = False) -> bytes:
    """A block that copies `length` bytes, 131 or more. An offset is the oldest only after a literal."""
    offset_bits, length_bits = offset_value.bit_length() - 1, (length - 3).bit_length() - 1
    # The stream is read from its highest bit, which only marks the start and so may be the offset's own.
    stream = offset_value << length_bits | length - 3 - (1 << length_bits)
    literals = b"\x08\0" if after_zero else b"\0"
    modes = sum(ONE_SYMBOL << shift for shift in _MODE_SHIFTS)
    sequences = bytes([1, modes, after_zero, offset_bits, length_bits + 36])
    return compressed(literals + sequences + stream.to_bytes((stream.bit_length() + 7) // 8, "little"))


def literals_end(block: Chunk) -> int:
    """Where the literals of a compressed block end."""
    fields = int.from_bytes(block[HEAD_BYTES : HEAD_BYTES + 5], "little")
    kind, form = fields & 3, fields >> 2 & 3
    if kind >= COMPRESSED:
        width, bits = ((3, 10), (3, 10), (4, 14), (5, 18))[form]
        return HEAD_BYTES + width + (fields >> 4 + bits) % (1 << bits)
    width, shift = ((1, 3), (2, 4), (1, 3), (3, 4))[form]
    return HEAD_BYTES + width + (1 if kind == RLE else fields % (1 << 8 * width) >> shift)


def modes_at(block: Chunk) -> int | None:
    """Where a compressed block has the modes of its sequence tables. It has none without sequences."""
    at = literals_end(block)
    count = bytes(block[at : at + 2])
    if not count or not count[0] or count == b"\x80\0":
        return None
    at += 1 if count[0] < 128 else 2 if count[0] < 255 else 3
    return at if at < len(block) else None


def defined_tables(modes: int) -> list[int]:
    return [index for index, shift in enumerate(_MODE_SHIFTS) if modes >> shift & 3 != REPEATED]


def tables(section: Chunk) -> list[Table]:
    """The three tables of a section that starts with their modes."""
    found, at = [], 1
    for shift in _MODE_SHIFTS:
        mode = section[0] >> shift & 3
        size = described(section[at:])[1] if mode == DESCRIBED else int(mode == ONE_SYMBOL)
        found.append((mode, bytes(section[at : at + size])))
        at += size
    return found


def with_tables(block: Chunk, at: int, earlier: list[Table | None]) -> bytes:
    """The same block, with each table that it repeats spelled out. Its modes are at `at`."""
    own = tables(block[at:])
    end = at + 1 + sum(len(description) for _, description in own)
    new = [old if old and table[0] == REPEATED else table for table, old in zip(own, earlier, strict=True)]
    modes = sum(mode << shift for (mode, _), shift in zip(new, _MODE_SHIFTS, strict=True)) | block[at] & 3
    parts = block[HEAD_BYTES:at], bytes([modes]), *(description for _, description in new), block[end:]
    return compressed(b"".join(parts), block[0] & 1)


def described(data: Chunk) -> tuple[list[int], int]:
    """An FSE table's probabilities, which follow each other until they fill it, and their size."""
    bits = int.from_bytes(data[:256], "little")  # At most 53 symbols, of 12 bits.
    at, left, shares = 4, 1 << (bits & 15) + 5, []
    while left > 0:
        width = (left + 1).bit_length()
        spare = (1 << width) - left - 2  # So many of the lowest values take one bit less.
        if (value := (bits >> at) % (1 << width - 1)) < spare:
            width -= 1
        elif bits >> at + width - 1 & 1:
            value += (1 << width - 1) - spare
        at += width
        left -= abs(value - 1)
        shares.append(value - 1)
        if value == 1:  # A probability of zero is followed by how many more there are.
            while bits >> at & 3 == 3:
                at, shares = at + 2, [*shares, 0, 0, 0]
            at, shares = at + 2, shares + [0] * (bits >> at & 3)
    return shares, (at + 7) // 8
