"""Time long address lists on a store that has a week: `seen`, a million entries, and a vector as an index.

    python -m bench.lists STORE DAY..DAY [--runs 3]

It prints the slowest run of each, and the most memory that one process took. It needs GNU time.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

import hypersum
from hypersum.analysis.shared.addresses import Addresses


def timed(name: str, runs: int, *words: object) -> object:
    seconds, sizes = [], []
    for _ in range(runs):
        with tempfile.NamedTemporaryFile("r") as usage:
            # GNU time, because a child's own figure starts from the size of this process.
            command = [
                "time",
                "-o",
                usage.name,
                "-f",
                "%e %M",
                sys.executable,
                "-m",
                "hypersum",
                *map(str, words),
            ]
            output = subprocess.check_output([*command, "--json"])
            elapsed, kilobytes = usage.read().split()
        seconds.append(float(elapsed))
        sizes.append(int(kilobytes) >> 10)
    print(f"{name:44} {max(seconds):6.2f} s {max(sizes):5} MiB")
    return json.loads(output)


def time_reading(lists: dict[str, object], runs: int) -> None:
    """Read the same addresses from each file in turn, and compare each with the first."""
    seconds: dict[str, list[float]] = {name: [] for name in lists}
    found = []
    for _ in range(runs):
        for name, path in lists.items():
            began = time.perf_counter()
            found.append(Addresses.parse([f"@{path}"], files=True))
            seconds[name].append(time.perf_counter() - began)
    assert all(each == found[0] for each in found)
    bare = max(next(iter(seconds.values())))
    for name, own in seconds.items():
        print(f"{f'reading a million rows of {name}':48} {max(own):6.2f} s {max(own) / bare:5.2f} times")


def wide_feed(addresses: list[str]) -> str:
    """Return six quoted columns, with times, serial numbers and ports that differ from row to row."""
    rows = (
        f'"2027-01-04 10:{n // 60 % 60:02}:{n % 60:02}", "{n}", "{address}:{n % 9000}", '
        '"bot, c2", "2027-01-05", "75"\n'
        for n, address in enumerate(addresses)
    )
    return '# "first_seen","id","ioc","tags","last_online","confidence"\n' + "".join(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("store")
    parser.add_argument("days")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    os.environ["HYPERSUM_STORE"], last = options.store, options.days[-10:]
    week, day = (hypersum.open(options.store).day(days) for days in (options.days, last))
    fan_out, random = day["0.0.0.0/0", :].logical().sum(axis=1), np.random.default_rng(1)
    present = random.choice(fan_out.to_scipy().coords[0], 5000, replace=False)
    few = [str(IPv4Address(int(n))) for n in present]
    many = few + [str(IPv4Address(int(n))) for n in random.integers(1 << 24, 190 << 24, 995_000)]
    with tempfile.TemporaryDirectory() as scratch:
        short, long, feed = (Path(scratch, name) for name in ("short", "long", "feed"))
        short.write_text("\n".join(few))
        long.write_text("\n".join(many))
        feed.write_text(
            "time,ip,port,tag\n" + "".join(f"2027-01-04 10:00:01,{each},443,a bot\n" for each in many)
        )
        notes = Path(scratch, "notes")
        notes.write_text(feed.read_text().replace(",443,", ",https,"))
        wide = Path(scratch, "wide")
        wide.write_text(wide_feed(many))
        tables = {
            "a CSV, column chosen": f"{feed}:ip",
            "a CSV, no choice": notes,
            "a wide CSV": f"{wide}:ioc",
        }
        time_reading({"bare addresses": long, **tables}, options.runs)
        rows = timed("seen, 5,000 addresses", options.runs, "seen", options.days, "--either", f"@{short}")
        for row in rows[::250]:
            assert row["packets"] == week.either(row["address"]).sum(), row
        for name, path in ("a list", long), ("a CSV feed", f"{feed}:ip"):
            found = timed(
                f"stats, a million entries in {name}", options.runs, "stats", last, "--either", f"@{path}"
            )
            assert found["n_packets"] == day.either(many).sum()
        rows = timed("seen, a million entries", options.runs, "seen", options.days, "--either", f"@{long}")
        assert len(rows) == len(set(many))
    seconds = []
    for _ in range(options.runs):
        began = time.perf_counter()
        count = day[fan_out == 1, :].nnz
        seconds.append(time.perf_counter() - began)
    assert count == (fan_out == 1).nnz
    print(f"{f'A[fan_out == 1, :].nnz, {count:,} keys':44} {max(seconds):6.2f} s")


if __name__ == "__main__":
    main()
