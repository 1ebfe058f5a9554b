"""Time counting on one core: whole, in pieces, and in another installed release.

    python bench/piece_cost.py --baseline OTHER/bin/python [--runs 5] [CAPTURE ...]

Without captures it writes its own. The ways take turns, each in a fresh process, and must give the same
packets and fingerprints. Figures are CPU ns a packet: the best run, and the worst in brackets.
"Until the carry" is the part of counting in pieces for which the next piece waits.
"""

import argparse
import io
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
PIECE_BYTES = 16 << 20
OPTIONS = {"on_leaf": id, "sample_stride": 4096}


def count(way, parts):
    """The censuses, and the CPU seconds until each carry. Imports are late, since releases differ."""
    if way == "baseline":
        from hypersum.capture.count import count_capture

        return [count_capture(io.BytesIO(parts[0]), **OPTIONS)], 0
    from hypersum.capture.pieces import count_piece

    censuses, carries, waited = [], [None], []

    def on_carry(carry):
        carries.append(carry)
        waited[-1] += time.process_time()

    for part in parts:
        stream, last = io.BytesIO(part), part is parts[-1]
        waited.append(0 if last else -time.process_time())
        censuses.append(count_piece(stream, carries[-1], last=last, on_carry=on_carry, **OPTIONS))
    return censuses, sum(waited) * sum(map(len, parts)) / max(sum(map(len, parts[:-1])), 1)


def measure(way, path):
    from hypersum.matrix.cells import reuse_memory

    reuse_memory()
    with Path(path).open("rb") as file:
        parts = list(iter(lambda: file.read(PIECE_BYTES if way == "pieces" else -1), b""))
    count(way, parts)
    start = time.process_time()
    censuses, until_carry = count(way, parts)
    spent, packets, fingerprint = time.process_time() - start, Counter(), 0
    for hour in (hour for census in censuses for hour in census.hours):
        packets[hour.epoch_hour] += hour.packets
        fingerprint = (fingerprint + hour.fingerprint) % 2**64
    print(json.dumps([[packets, fingerprint], *(s * 1e9 / packets.total() for s in (spent, until_carry))]))


def own_captures(folder):
    sys.path.insert(0, str(Path(__file__).parents[1]))
    import numpy as np

    from bench import formats
    from tests.capture import forms

    rng = np.random.default_rng(0)
    src, dst = formats.draw_pairs(rng)
    makers = {name: make for name, _, make in formats.cases((src << np.uint64(32) | dst)[:2_000_000])}
    makers["full-size packets"] = lambda: forms.pcap(
        (forms.NOON, forms.ethernet(forms.ip(*forms.V4, rng.bytes(1480)))) for _ in range(100_000)
    )
    for name in "pcap", "pcapng", "erf", "sll", "IPv6", "varied lengths and tags", "full-size packets":
        (path := Path(folder, name)).write_bytes(makers[name]())
        yield path


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("captures", nargs="*", type=Path)
    parser.add_argument("--baseline", required=True, help="the Python of an installed 0.4.0")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    pythons = {"baseline": options.baseline, "whole": sys.executable, "pieces": sys.executable}
    print("| Capture | Baseline | Whole | In pieces | Until the carry |\n| --- | ---: | ---: | ---: | ---: |")
    with tempfile.TemporaryDirectory() as folder:
        for path in options.captures or own_captures(folder):
            runs = {way: [] for way in pythons}
            for way in list(pythons) * options.runs:
                runs[way].append(
                    json.loads(subprocess.check_output([pythons[way], __file__, "-", way, path]))
                )
            if any(run[0] != runs["baseline"][0][0] for each in runs.values() for run in each):
                sys.exit(f"{path}: the counts differ")
            columns = [[run[1] for run in each] for each in runs.values()] + [[r[2] for r in runs["pieces"]]]
            print(f"| {path.name} |", *(f"{min(ns):.1f} ({max(ns):.1f}) |" for ns in columns), flush=True)


if __name__ == "__main__":
    measure(*sys.argv[2:]) if sys.argv[1:2] == ["-"] else main()
