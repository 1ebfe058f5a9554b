"""What questions over many full days cost one core, and one lead, of a cluster of 1,000.

    python -m experiments.many_days [DAYS]

A core's share of a day is two million cells, both ways. Half of each day's links recur, and half are new.
The tiles are in this process, so the network's part is only counted. See journal/question-tree.md.
"""

import sys
import time
from collections import Counter
from datetime import date, timedelta
from ipaddress import IPv4Address
from itertools import pairwise

import numpy as np

from hypersum.analysis.jobs.reductions import Summarize
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.jobs.scan_plans import plan_scans
from hypersum.analysis.jobs.sharing import Sharing
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query.seen import seen
from hypersum.analysis.query.stats import stats
from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import ends_of
from hypersum.analysis.shared.selection import Selection
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.keys import Section
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref
from tests.analysis.stores import Memory, ipv4_cells

SHARE, HOSTS, TEAM = 2_000_000, 20_000, 32


def one_core(count: int) -> None:
    random, store, read = np.random.default_rng(0), Memory(), []
    hosts = random.integers(0, 2**32, HOSTS)
    days, usual = (
        [str(date(2027, 1, 1) + timedelta(n)) for n in range(count)],
        random.choice(hosts, (2, SHARE // 2)),
    )
    for day in days:
        src, dst = np.hstack([usual, random.choice(hosts, (2, SHARE // 2))])
        store.publish(day, {0: [ipv4_cells(src, dst, random.integers(1, 60, SHARE))]})
    local = store.slice
    store.slice = lambda *wanted: read.append(len(data := local(*wanted))) or data
    month, whole = (View.open(store, Selection(tuple(own))) for own in (days[:30], days))
    listed = ends_of(entries([str(IPv4Address(int(host))) for host in hosts[:5]]))
    for name, ask in {
        "top of 30 days": lambda: top(month, "fan-out"),
        "stats of 30 days": lambda: stats(month),
        f"seen of 5 in {count} days": lambda: list(seen(whole, listed, ("src", "dst"), unseen=True)),
    }.items():
        read.clear()
        began_s = time.process_time()
        ask()
        print(
            f"{name}: {time.process_time() - began_s:.2f} CPU s, {len(read)} slices, {sum(read) / 1e6:.0f} MB"
        )


def one_lead() -> None:
    """Each day cuts the band elsewhere. A tile is on the node of its place, and on two others of the team."""
    random, days = np.random.default_rng(0), []
    for day in range(30):
        cuts = (b"\1" + int((at + random.random() - 0.5) * 2**32 / TEAM).to_bytes(4) for at in range(1, TEAM))
        holders = [tuple(map(str, {at, *random.integers(0, TEAM, 2).tolist()})) for at in range(TEAM)]
        bounds = enumerate(pairwise([b"\1", *cuts, b"\2"]))
        days.append(
            [TileEntry(*ends, Ref(f"{day}/{at}", holders[at], 0, 8 << 20), SHARE) for at, ends in bounds]
        )
    began_s, team = time.process_time(), dict.fromkeys(map(str, range(TEAM)), 1)
    scans = plan_scans([days], Recipe(Section.SRC4, Summarize()), [(b"\1", b"\2")])
    load = Counter(run.nodes[0] for _, run in Sharing(str, team, team).runs([scans], is_bounded=True))
    print(
        f"a lead: {time.process_time() - began_s:.2f} CPU s, {len(scans)} scans, {max(load.values())} a node"
    )


if __name__ == "__main__":
    reuse_memory()
    one_lead()
    one_core(int(sys.argv[1]) if sys.argv[1:] else 90)
