"""One flipped bit in a zstd frame with no checksum: python -m experiments.zstd_damage LOG COUNT

LOG is the window's size as a power of two. Each damaged file is decoded in five pieces, by `zstd -d`,
and by the library's call for a whole frame.
"""

import random
import subprocess
import sys
from collections import Counter

import zstandard

from tests.support.capture.decoding import every, outcome, traffic, zstd


def in_pieces(packed):
    found = outcome(packed, every(len(packed) // 5 + 1, packed))
    return None if isinstance(found, str) or found[1] else found[0]


def by_command(packed):
    done = subprocess.run(["zstd", "-dc"], input=packed, capture_output=True, check=False)
    return None if done.returncode else done.stdout


def by_library(packed, size):
    try:
        return zstandard.ZstdDecompressor().decompress(packed, max_output_size=2 * size)
    except zstandard.ZstdError:
        return None


def main():
    window_log, count = map(int, sys.argv[1:])
    data, tally, chance = traffic("ordinary", 10 << window_log), Counter(), random.Random(0)
    packed = zstd(data, checksum=False, window_log=window_log)
    for _ in range(count):
        damaged = bytearray(packed)
        damaged[chance.randrange(6, len(packed))] ^= 1 << chance.randrange(8)
        found = in_pieces(bytes(damaged)), by_command(damaged), by_library(damaged, len(data))
        tally[tuple("refused" if one is None else "right" if one == data else "wrong" for one in found)] += 1
    for outcomes, files in tally.most_common():
        print(files, "pieces: {}, command: {}, library: {}".format(*outcomes))


if __name__ == "__main__":
    main()
