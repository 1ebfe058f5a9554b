"""Time the chain of carries: what each piece does before its carry comes, and what the next one waits for.

    python -m bench.handover FILE... [--piece-mib 20] [--runs 5]

Figures are CPU ns a packet, as the median and the worst. The first and the last piece are left out of them.
The two ways alternate, and must give the identity of one pass. "0.6.0's way" has the libraries do it all.
"""

import argparse
import statistics
import time
from contextlib import nullcontext
from pathlib import Path

from hypersum.capture.loaded import LoadedPiece
from hypersum.capture.pieces import count_piece
from hypersum.capture.streams import StoredPiece
from hypersum.matrix.cells import reuse_memory
from tests.support.capture import made_up_blocks

OPTIONS = {"on_leaf": id, "sample_stride": 4096}


def count(data, carry, *, ahead):
    """The next carry, the packets, and the seconds before and after the piece's own carry."""
    piece, made, began_s = LoadedPiece(lambda: data), [], time.thread_time()
    if ahead:
        piece.prepare()
    stream, ready_s = piece if ahead else StoredPiece(piece, None), time.thread_time()
    census = count_piece(
        stream, carry, last=False, on_carry=lambda new: made.extend((new, time.thread_time())), **OPTIONS
    )
    return made[0], census.end - census.first, ready_s - began_s, made[1] - ready_s


def chain(pieces, identity, *, ahead):
    rows = [(None,)]
    with nullcontext() if ahead else made_up_blocks.in_use():
        for data in pieces[:-1]:
            rows.append(count(data, rows[-1][0], ahead=ahead))
    if count_piece(LoadedPiece(lambda: pieces[-1]), rows[-1][0], last=True, **OPTIONS).identity != identity:
        raise SystemExit("the pieces differ from one pass")
    carries, packets, before_s, after_s = zip(*rows[2:], strict=True)
    return sum(before_s) * 1e9 / sum(packets), sum(after_s) * 1e9 / sum(packets), max(map(len, carries)) / 1e3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--piece-mib", type=float, default=20)
    parser.add_argument("--runs", type=int, default=5)
    args = parser.parse_args()
    reuse_memory()
    for path in args.files:
        data, step = memoryview(path.read_bytes()), int(args.piece_mib * 2**20)
        pieces = [data[at : at + step] for at in range(0, len(data), step)]
        with path.open("rb") as file:
            identity = count_piece(file, None, last=True, **OPTIONS).identity
        runs = [chain(pieces, identity, ahead=ahead) for _ in range(args.runs) for ahead in (False, True)]
        for name, own in ("0.6.0's way", runs[::2]), ("recipes", runs[1::2]):
            figures = (f"{statistics.median(one):.0f} ({max(one):.0f})" for one in zip(*own, strict=True))
            print(f"{path.name}, {name}:", "{} before the carry, {} after it, and {} kB".format(*figures))


if __name__ == "__main__":
    main()
