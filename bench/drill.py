"""Time the commands that read kept captures, on a store that already has a published day.

    python -m bench.drill STORE DAY [--runs 3] [--seconds 600] [--only NAME ...]

Each is the real command, with its start-up. Every answer is checked against the matrix. The nodes' CPU is
what they report in their heartbeats, so it includes whatever else they do meanwhile.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections import Counter
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

import hypersum
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses, packed
from hypersum.analysis.shared.notation import address_text
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.protocol import api

HEARTBEATS_S = 2.0
PORT, ROWS, LISTED = 33333, 1_600_000, 5000


def hosts(view):
    """Return a source with the median number of packets, and one that 1% of sources exceed."""
    rows = next(rows for rows in view.rows() if len(rows) > 2)
    order = np.argsort(rows.packets, kind="stable")
    return [address_text(packed(rows.addresses[order[int(share * len(order))]])) for share in (0.5, 0.99)]


def sample(view):
    """Return LISTED sources from all over the IPv4 addresses."""
    found = []
    for first in range(1, 190, 2):
        rows = next(view.where(filter=Filter(Addresses.parse([f"{first}.0.0.0/13"]))).rows(), [])
        found += (
            [address_text(packed(address)) for address in rows.addresses[:: len(rows) // 60 + 1]]
            if len(rows)
            else []
        )
    return found[:LISTED]


def cases(store, day, out):
    """Yield a name, a command, and a test of its standard output and error."""
    whole = hypersum.open(store).day(day)
    total, (scanner,) = whole.sum(), whole.top("fan-out", 1)
    median, active = hosts(View.open(open_source(store), Selection.parse(day)))

    def sums_to(packets):
        return lambda text, _: sum(row["packets"] for row in json.loads(text)) == packets

    def tops(expected):
        return lambda text, _: (
            [r["packets"] for r in json.loads(text) if r["src"] != "unaddressed"][:5] == expected
        )

    def writes(count):
        packets = cache(count)
        return lambda _, notes: notes.splitlines()[-1].startswith(f"{packets():,} packet")

    for name, host in ("host", median), ("active", active), ("scanner", scanner.address):
        count = whole.either(host).sum()
        print(f"{name}: {host}, in {count:,} packets", file=sys.stderr)
        yield f"drill-{name}", f"drill {day} --either {host} --by proto,dport --json", sums_to(count)
        if name != "scanner":
            line = f"packets {day} --either {host} --out {out}/{name}.pcapng"
            yield f"packets-{name}", line, writes(lambda count=count: count)
    yield "drill-ports", f"drill {day} --by proto,dport --json", sums_to(total)
    # No matrix has ports, so this reads every piece, and is checked against a drill.
    line = f"packets {day} --port {PORT} --out {out}/port.pcapng"
    yield "packets-port", line, writes(lambda: sum(row["packets"] for row in whole.drill("proto", port=PORT)))
    line = f"drill {day} --src {scanner.address} --by dst -n {ROWS}"
    yield "print-rows", line, lambda text, _: text.count("Z\n") == min(ROWS, scanner.value)
    for name, by, measure in ("sources", "src", "src-packets"), ("links", "src,dst", "links"):
        expected = [each.value for each in whole.top(measure, 5)]
        yield f"drill-{name}", f"drill {day} --by {by} -n 20 --json", tops(expected)

    listed = sample(View.open(open_source(store), Selection.parse(day)))
    print(f"{len(listed):,} addresses are listed", file=sys.stderr)
    Path(out, "list").write_text("\n".join(listed))
    yield (
        "seen",
        f"seen {day} --either @{out}/list --json",
        lambda text, _: all(
            row["first"] and row["packets"] == whole.either(row["address"]).sum()
            for row in json.loads(text)[::250]
        ),
    )

    taps = {tap: sum(seen.packets) for tap, seen in whole.manifest.taps.items()}

    def are_whole(text, _):
        rows = json.loads(text)
        left_out = (
            total - whole.manifest.periods[24].unaddressed - Counter(r["window"] for r in rows)[2**17] * 2**17
        )
        return all(row["n_packets"] == row["window"] for row in rows) and 0 <= left_out < len(taps) * 2**17

    yield "windows", f"stats {day} --window 2^17..2^27 --json", are_whole
    tap = max(taps, key=taps.get)
    yield (
        "tap",
        f"manifest {day} --tap {tap} --json",
        lambda text, _: json.loads(text)["packets"] == taps[tap],
    )


def nodes_use(source):
    """Return the nodes' CPU seconds so far, and the most memory that any has taken."""
    if not hasattr(source, "call"):
        return 0, 0
    time.sleep(HEARTBEATS_S)
    reports = source.call(api.GetStatus()).reports.values()
    return sum(report.cpu_s for report in reports), max(report.memory_bytes for report in reports)


def run(store, line, out):
    """Return the seconds, the command's resource usage, and what it printed."""
    paths, began_s = (out / "stdout", out / "stderr"), time.monotonic()
    with paths[0].open("w") as text, paths[1].open("w") as notes:
        command = [sys.executable, "-m", "hypersum", *line.split(), "--store", store]
        _, status, usage = os.wait4(subprocess.Popen(command, stdout=text, stderr=notes).pid, 0)
    if status:
        sys.exit(f"{line}: {paths[1].read_text()}")
    return time.monotonic() - began_s, usage, [path.read_text() for path in paths]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", type=Path)
    parser.add_argument("day")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=600, help="after which a case is not run again")
    parser.add_argument("--only", nargs="*", help="such as drill-host, drill-ports or windows")
    args = parser.parse_args()
    source, total = open_source(args.store), hypersum.open(args.store).day(args.day).sum()
    print(f"{total:,} packets")
    print("case            runs best s  worst s  client CPU s  client MB  nodes' ns a packet  node MiB")
    with TemporaryDirectory() as out:
        for name, line, is_right in cases(args.store, args.day, out):
            if args.only and name not in args.only:
                continue
            before_s, _ = nodes_use(source)
            runs = []
            while len(runs) < args.runs and sum(seconds for seconds, *_ in runs) < args.seconds:
                runs.append(run(args.store, line, Path(out)))
            after_s, node_bytes = nodes_use(source)
            each_ns = (after_s - before_s) / len(runs) / total * 1e9
            if not all(is_right(*printed) for *_, printed in runs):
                sys.exit(f"{line}: the answer is wrong")
            (best_s, *_), (worst_s, usage, _) = (end(runs, key=lambda one: one[0]) for end in (min, max))
            cpu_s, megabytes = usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024
            print(
                f"{name:16}{len(runs):4}{best_s:7.2f}{worst_s:9.2f}{cpu_s:14.2f}{megabytes:11.0f}{each_ns:20.0f}"
                f"{node_bytes >> 20:10}",
                flush=True,
            )


if __name__ == "__main__":
    main()
