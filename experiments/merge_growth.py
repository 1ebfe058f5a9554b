"""The largest task at each level as the day grows tenfold, beside one unpartitioned tree.

    python -m experiments.merge_growth [JOBS [PACKETS...]]

The whole day is added in one round, with a machine for each 60 million packets. The naive tree runs
the same streaming task with the same fan-in, but over the whole key space, and makes only the day.
Memory is what Python and NumPy allocate, inputs included, when the task is run again alone.
"""

import sys
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from experiments.memory_rounds import SHAPE, Contents, Done, Memory, by_level, ingest, run_round, run_task
from hypersum.cli.common import print_table
from hypersum.errors import InvariantError
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.summary import merge
from hypersum.periods import WHOLE_DAY
from hypersum.plan.stored import Ref
from hypersum.plan.task import Input, Order


def one_tree(site: Memory, leaves: list[Ref], jobs: int) -> list[Done]:
    pieces = [Input(FIRST, LAST, ref, (number, number + 1)) for number, ref in enumerate(leaves, 1)]
    done: list[Done] = []
    while len(pieces) > 1:
        count = -(-len(pieces) // SHAPE.fan_in)
        groups = [pieces[len(pieces) * n // count : len(pieces) * (n + 1) // count] for n in range(count)]
        orders = [
            Order("day", "naive", FIRST, LAST, tuple(g), 2**62, 2**62, final=count == 1) for g in groups
        ]
        with ThreadPoolExecutor(jobs) as pool:
            ran = list(pool.map(partial(run_task, site, done[-1].level + 1 if done else 1), orders))
        done += ran
        pieces = [
            Input(FIRST, LAST, one.result.tiles[0].ref, (group[0].covers[0], group[-1].covers[1]))
            for one, group in zip(ran, groups, strict=True)
        ]
    return done


def largest(site: Memory, tasks: list[Done]) -> list[object]:
    task = max(tasks, key=lambda task: task.input_cells)
    tracemalloc.start()
    run_task(site, task.level, task.order)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    slowest_s, total_s = max(task.cpu_s for task in tasks), sum(task.cpu_s for task in tasks)
    return [task.level, len(tasks), task.input_cells, peak_bytes // 10**6, slowest_s, total_s]


def measure(packets: int, jobs: int) -> list[list[object]]:
    site, traffic = Memory(), Traffic("2027-01-04", packets)
    receipts = ingest(site, traffic, plan_files(traffic), jobs)
    leaves = dict(site.blobs)
    contents, done = run_round(site, Contents(), receipts, machines=-(-packets // 60_000_000), jobs=jobs)
    rows = [[packets, "ranges", *largest(site, tasks)] for tasks in by_level(done).values()]
    site.blobs = leaves
    entries = sorted(
        (leaf for receipt in receipts for leaf in receipt.leaves), key=lambda leaf: leaf.epoch_hour
    )
    done = one_tree(site, [leaf.ref for leaf in entries], jobs)
    if merge(done[-1].result.summaries) != contents.pages[WHOLE_DAY].summary:
        raise InvariantError("the two trees disagree")
    return rows + [[packets, "one tree", *largest(site, tasks)] for tasks in by_level(done).values()]


if __name__ == "__main__":
    jobs, *sizes = [int(float(word)) for word in sys.argv[1:]] or [4]
    table = [row for packets in sizes or (3 * 10**8, 3 * 10**9) for row in measure(packets, jobs)]
    print_table(
        ["packets", "tree", "level", "tasks", "largest input", "its MB", "slowest CPU s", "all CPU s"], table
    )
