"""The 4+2 Reed-Solomon code of a stripe, and the sketches by which a sender's parity is checked.

Shards 0 to 3 are runs of the file as it is. Shard 4 is their sum in GF(256), and shard 5 weighs them by
1, 2, 4 and 8, as in RAID 6. Any four give the rest. A short shard counts as padded with zeros.
"""

from collections.abc import Iterable, Sequence
from functools import cache

from hypersum.native import _loops

DATA_SHARDS, SHARDS = 4, 6
ROWS: list[tuple[int, ...]] = [
    (1, 0, 0, 0),
    (0, 1, 0, 0),
    (0, 0, 1, 0),
    (0, 0, 0, 1),
    (1, 1, 1, 1),
    (1, 2, 4, 8),
]
BLOCK_BYTES, TABLES = 64, 5  # As in parity.c.

Bytes = bytes | bytearray | memoryview


def shard_size(sizes: Sequence[int], index: int) -> int:
    """Return the size of any shard, given those of the data shards."""
    return sizes[index] if index < len(sizes) else max(sizes)


def combine(factors: Iterable[int], chunks: Iterable[Bytes], size: int) -> bytearray:
    """Return the weighted sum of chunks, which are padded or cut to `size`."""
    total = bytearray(size)
    for factor, chunk in zip(factors, chunks, strict=True):
        _loops.add_scaled(total, memoryview(chunk)[:size], factor)
    return total


@cache
def factors(wanted: int, known: tuple[int, ...]) -> tuple[int, ...]:
    """Return the weights with which four known shards add up to the wanted one."""
    # Gauss-Jordan elimination. Each line says which sum of data shards equals which sum of known ones.
    lines = [bytearray(ROWS[shard] + ROWS[at]) for at, shard in enumerate(known)]
    width = 2 * DATA_SHARDS
    for column in range(DATA_SHARDS):
        pivot = lines.pop(next(at for at in range(column, DATA_SHARDS) if lines[at][column]))
        pivot = next(line for f in range(256) if (line := combine([f], [pivot], width))[column] == 1)
        lines = [combine([1, line[column]], [line, pivot], width) for line in lines]
        lines.insert(column, pivot)
    return tuple(combine(ROWS[wanted], lines, width)[DATA_SHARDS:])


class Sketch:
    """Forty sums of a shard's blocks, each over a random half of them.

    The sums are linear, so the sketches of a true stripe form a stripe themselves. Those of a false one do
    so once in 2^40, provided that its maker knows neither the seed nor any sketch.
    """

    def __init__(self, seed: int) -> None:
        self._seed, self._blocks, self._rest = seed, 0, b""
        self._buckets = bytearray((TABLES * 256 + 1) * BLOCK_BYTES)

    def update(self, chunk: Bytes) -> None:
        view = memoryview(self._rest + chunk if self._rest else chunk)  # On a node, no chunk follows a rest.
        blocks = len(view) // BLOCK_BYTES
        _loops.scatter(self._buckets, view[: blocks * BLOCK_BYTES], self._seed, self._blocks)
        self._blocks, self._rest = self._blocks + blocks, bytes(view[blocks * BLOCK_BYTES :])

    def finish(self) -> bytes:
        self.update(bytes(-len(self._rest) % BLOCK_BYTES))
        return _loops.fold_buckets(self._buckets)


def is_true(sketches: Sequence[bytes]) -> bool:
    """Whether the six shards that have these sketches form a stripe."""
    data = sketches[:DATA_SHARDS]
    return all(combine(ROWS[at], data, len(data[0])) == sketches[at] for at in range(DATA_SHARDS, SHARDS))
