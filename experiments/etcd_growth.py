"""etcd's files and memory over many days of receipts. Run from the repository's root.

python -m experiments.etcd_growth --days 365 --history 2s   # compaction is sped up with the days
python -m experiments.etcd_growth --days 30                 # every flag as shipped

Each day is put in small commits, and deleted a day later with the prefixes that archiving uses.
Every tenth day a member is killed, misses that day, and must then fetch a snapshot.
"""

import argparse
import asyncio
import os
import sys
import tempfile
from pathlib import Path

from hypersum.errors import Unavailable
from hypersum.etcd import process
from hypersum.store import layout
from tests.ops.etcd_rig import Rig, supervise

RECEIPTS, RECEIPT_BYTES, DAY_BYTES = 60_000, 1500, 1000


def megabytes(rig, pattern):
    """Of the member that has most. etcd allocates a whole segment of its log ahead."""
    while True:
        try:
            return max(sum(p.stat().st_blocks for p in rig.disk(i).glob(pattern)) for i in range(3)) / 1953
        except FileNotFoundError:
            continue


def memory_megabytes(rig):
    """Less the database's mapped pages, which the kernel may take back."""
    pids = [
        p for pid in rig.pids.values() for p in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    ]
    states = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return max(int(state.partition("RssAnon:")[2].split()[0]) for state in states) / 977


async def run(rig, options):
    catalog, commits = rig.catalog(), 0

    async def commit(puts, deletes=()):
        nonlocal commits
        old, new = b"%d" % commits if commits else None, b"%d" % (commits + 1)
        while True:
            try:
                if not await catalog.commit(old_head=old, new_head=new, puts=puts, deletes=deletes):
                    raise SystemExit(f"commit {commits} was lost")
                break
            except Unavailable:
                continue
        commits += 1

    rig.start(0, 1, 2)
    await rig.all_serving()
    print("day  log MB  database MB  snapshots MB  memory MB")
    for number in range(1, options.days + 1):
        day, absent = f"{number:010}", number // 10 % 3 if number % 10 == 0 else None
        if absent is not None:
            await rig.all_serving()
            rig.kill(absent)
        for first in range(1, RECEIPTS + 1, options.group):
            keys = (layout.receipt_key(day, n) for n in range(first, first + options.group))
            puts = {key: os.urandom(RECEIPT_BYTES) for key in keys}
            await commit(puts | {layout.day_key(day): os.urandom(DAY_BYTES)})
        await commit({}, layout.prefixes_up_to(f"{number - 1:010}", RECEIPTS))
        sizes = (megabytes(rig, f"member/{part}") for part in ("wal/*", "snap/db", "snap/*snap*"))
        print(number, *(f"{size:.0f}" for size in (*sizes, memory_megabytes(rig))), flush=True)
        if absent is not None:
            rig.start(absent)
    await catalog.close()


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--group", type=int, default=10, help="receipts in a commit")
    parser.add_argument("--history", default="", help="in place of two minutes")
    parser.add_argument("member", nargs="*", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.member:
        flags, shorter = process.flags, {"auto-compaction-retention": options.history}
        process.flags = lambda *a, **k: flags(*a, **k) | (shorter if options.history else {})
        return asyncio.run(supervise(Path(options.member[0]), options.member[1]))
    with tempfile.TemporaryDirectory() as directory, Rig(Path(directory)) as rig:
        rig.program = ("-m", "experiments.etcd_growth", *sys.argv[1:])
        asyncio.run(run(rig, options))


if __name__ == "__main__":
    main()
