"""Time the decoder's hand-over: one pass over a capture, beside the same file in pieces.

    python bench/handover.py FILE... [--piece-mib 16] [--runs 5]

The two alternate, and their contents are compared. Times are CPU time, as the median and the worst.
"""

import argparse
import io
import statistics
import time
from pathlib import Path

from xxhash import xxh3_128

from hypersum.capture.compression import Buffers, Content


def decode(pieces, buffers, consume=len):
    """The seconds that it took, and the size of each carry."""
    began, carry, sizes = time.process_time(), None, []
    for number, piece in enumerate(pieces, 1):
        content = Content(io.BytesIO(piece), buffers, carry=carry, last=number == len(pieces))
        for chunk in content:
            consume(chunk)
        if number < len(pieces):
            sizes.append(len(carry := content.hand_over()))
    return time.process_time() - began, sizes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--piece-mib", type=float, default=16)
    parser.add_argument("--runs", type=int, default=5)
    args = parser.parse_args()
    for path in args.files:
        data, step = path.read_bytes(), int(args.piece_mib * 2**20)
        pieces, buffers = [data[at : at + step] for at in range(0, len(data), step)], Buffers()
        whole, joined = xxh3_128(), xxh3_128()
        decode([data], buffers, whole.update)
        sizes = decode(pieces, buffers, joined.update)[1]
        if whole.digest() != joined.digest():
            raise SystemExit(f"{path}: the pieces differ from one pass")
        runs = [(decode([data], buffers)[0], decode(pieces, buffers)[0]) for _ in range(args.runs)]
        extra_ms = [(cut_s - whole_s) / len(sizes) * 1e3 for whole_s, cut_s in runs]
        print(
            f"{path.name}: one pass {statistics.median(run[0] for run in runs):.3f} s; "
            f"{len(sizes)} hand-overs of {statistics.median(extra_ms):.2f} ms ({max(extra_ms):.2f}) "
            f"and {statistics.mean(sizes) / 1e3:.0f} kB"
        )


if __name__ == "__main__":
    main()
