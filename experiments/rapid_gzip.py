"""Count one large gzip capture through ISA-L and through rapidgzip, in turn. See journal/hand-over.md.

pip install rapidgzip
python -m experiments.rapid_gzip FILE [THREADS]
"""

import sys
import time
from functools import partial

import rapidgzip

from hypersum.capture.pieces import count_piece


def main(path: str, threads: str = "8") -> None:
    ways = {
        "ISA-L": partial(open, mode="rb"),
        "rapidgzip": partial(rapidgzip.open, parallelization=int(threads)),
    }
    for _ in range(3):
        results = []
        for way, opened in ways.items():
            wall_s, cpu_s = time.perf_counter(), time.process_time()
            with opened(path) as file:
                results.append(
                    count_piece(file, None, last=True, on_leaf=id, sample_stride=4096, threads=int(threads))
                )
            print(f"{way}: {time.perf_counter() - wall_s:.2f} s, CPU {time.process_time() - cpu_s:.2f} s")
        if results[0].hours != results[1].hours:
            raise SystemExit("the counts differ")


if __name__ == "__main__":
    main(*sys.argv[1:])
