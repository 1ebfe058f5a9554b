"""What a close costs for each cell of an old tile, in five ways: python -m experiments.core.rewriting

A tile's worker adds and summarizes, and its two other holders add again. With layers they would only
store the additions, the worker would only summarize, and every reader would add.
Times are the median CPU nanoseconds of alternated runs.
"""

import statistics
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import zstandard

from bench.matrix import INPUTS, OLD_CELLS, least_ns, packets
from hypersum.matrix import frames
from hypersum.matrix.add import Tile, add_tiles, sum_tiles
from hypersum.matrix.cells import add, count_keys, reuse_memory
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.tile import decode, encode
from hypersum.native import _loops

REPEATS = 31
WAYS = {  # The widest vectors, and the frames' compressor. A negative level has no Huffman coding.
    "as it is": (512, frames.zstd._packer),
    "AVX2": (256, frames.zstd._packer),
    "plain loops": (0, frames.zstd._packer),
    "raw frames": (512, zstandard.ZstdCompressor(level=-1000)),
    "layers": (512, frames.zstd._packer),
}


def rewrite(inputs: list[bytes], *, final: bool) -> Tile:
    return next(add_tiles(inputs, FIRST, LAST, max_cells=2 * OLD_CELLS, summarize=final))


def steps(way: str, inputs: list[bytes]) -> tuple[int, dict[str, Callable[[], object]]]:
    """The bytes that are stored, and each party's work."""
    if way == "layers":
        added = partial(sum_tiles, inputs, FIRST, LAST)
        return sum(map(len, inputs)), {
            "worker": lambda: summarize(added()),
            "reader": lambda: sum(map(len, added())),
        }
    tile = rewrite(inputs, final=False).data
    return len(tile), {
        "worker": lambda: rewrite(inputs, final=True).summary,
        "holder": partial(rewrite, inputs, final=False),
        "reader": lambda: sum(map(len, decode(tile))),
    }


def main() -> None:
    reuse_memory()
    new, *parts = (count_keys(Section.SRC4, packets("generated", number)) for number in range(INPUTS))
    old = add(parts)[:OLD_CELLS]
    new = new.between(FIRST, old.key(-1))
    expected, times, sizes = summarize([add([old, new])]), defaultdict(lambda: defaultdict(list)), {}
    for _ in range(REPEATS):
        for way, (vectors, frames.zstd._packer) in WAYS.items():
            _loops.use_vectors(vectors)
            sizes[way], work = steps(way, [encode([old]), encode([new])])
            if work["worker"]() != expected:
                raise SystemExit(f"{way}: the summary is wrong")
            for party, step in work.items():
                times[way][party].append(least_ns(step, len(old), repeats=1))
    print(f"{len(new) / len(old):.0%} added")
    for way, parties in times.items():
        costs = (f"{party} {statistics.median(runs):.1f}" for party, runs in parties.items())
        print(f"{way:12} {sizes[way] / len(old):.2f} bytes", *costs, sep=", ")


if __name__ == "__main__":
    main()
