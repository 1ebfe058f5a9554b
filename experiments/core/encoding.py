"""Size and time block codecs: python -m experiments.core.encoding

Times are the least CPU time of alternated runs, in nanoseconds to encode and to decode a cell.
Each block is read back.
"""

import numpy as np
import zstandard

from bench.matrix import SHAPES, least_ns, packets
from experiments.core import load
from hypersum.matrix.block import BLOCK_CELLS, Addends, encode_blocks
from hypersum.matrix.cells import Cells, add, count_keys, reuse_memory
from hypersum.matrix.keys import FIRST, LAST

native = load("field_lengths.c")
settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6, window_log=16)
huffman = zstandard.ZstdCompressor(compression_params=settings).compress
compress, decompress = zstandard.ZstdCompressor(level=1).compress, zstandard.ZstdDecompressor().decompress


class Package:
    def encode(self, cells: Cells) -> list[bytes]:
        [(self.entry, data)] = encode_blocks(cells, [len(cells)])
        return [bytes(data)]

    def decode(self, parts: list[bytes], out: Cells) -> None:
        cells = Addends([[(self.entry, memoryview(parts[0]))]]).sum(FIRST, LAST)
        out.keys[:], out.counts[:] = cells.keys, cells.counts


class FieldLengths:
    def encode(self, cells: Cells) -> list[bytes]:
        tags, lengths, bits = (np.empty(len(cells) * size + 8, np.uint8) for size in (1, 8, 40))
        sizes = native(
            "pack_block", cells.section.words, cells.keys, cells.counts, len(cells), tags, lengths, bits
        )
        return [
            huffman(tags[: len(cells)]),
            huffman(lengths[: sizes >> 32]),
            bits[: sizes % 2**32 + 8].tobytes(),
        ]

    def decode(self, parts: list[bytes], out: Cells) -> None:
        streams = [np.frombuffer(data, np.uint8) for data in (*map(decompress, parts[:2]), parts[2])]
        sizes = len(streams[1]), len(streams[2]) - 8
        native("unpack_block", out.section.words, out.keys, out.counts, len(out), *streams, *sizes)


class BytePlanes:
    """Each word less the one above it, a byte position at a time, through zstd. No native code."""

    def encode(self, cells: Cells) -> list[bytes]:
        changes = np.diff(cells.keys, axis=0, prepend=np.zeros_like(cells.keys[:1]))
        planes = np.hstack([changes, cells.counts[:, None]]).view(np.uint8).T.copy()
        return [compress(plane) if plane.any() else b"" for plane in planes]

    def decode(self, parts: list[bytes], out: Cells) -> None:
        planes = b"".join(decompress(part) if part else bytes(len(out)) for part in parts)
        words = np.frombuffer(planes, np.uint8).reshape(len(parts), -1).T.copy().view(np.uint64)
        np.cumsum(words[:, :-1], axis=0, out=out.keys)
        out.counts[:] = words[:, -1]


def measure(kind: type, blocks: list[Cells]) -> tuple[float, float, float]:
    codecs, cells = [kind() for _ in blocks], sum(map(len, blocks))
    encoded = [codec.encode(block) for codec, block in zip(codecs, blocks, strict=True)]
    outs = [Cells.allocate(block.section, len(block)) for block in blocks]
    encode_ns = least_ns(lambda: list(map(kind.encode, codecs, blocks)), cells, repeats=2)
    decode_ns = least_ns(lambda: list(map(kind.decode, codecs, encoded, outs)), cells, repeats=2)
    for block, out in zip(blocks, outs, strict=True):
        if not (np.array_equal(block.keys, out.keys) and np.array_equal(block.counts, out.counts)):
            raise SystemExit(f"{kind.__name__} doesn't read back")
    return sum(len(part) for parts in encoded for part in parts) / cells, encode_ns, decode_ns


def main() -> None:
    reuse_memory()
    kinds = Package, FieldLengths, BytePlanes
    for shape, section in SHAPES.items():
        total = add([count_keys(section, packets(shape, number)) for number in range(32)])
        blocks = [total[start : start + BLOCK_CELLS] for start in range(0, len(total), len(total) // 100)]
        rounds = [[measure(kind, blocks) for kind in kinds] for _ in range(8)]
        for kind, (size, encode_ns, decode_ns) in zip(kinds, np.min(rounds, axis=0), strict=True):
            print(f"{shape:10} {kind.__name__:13} {size:5.2f} B, {encode_ns:.1f} and {decode_ns:.1f} ns")


if __name__ == "__main__":
    main()
