"""Where the time of a question goes on hundreds of machines, projected from one process.

    python -m bench.fleet_questions PLAIN SHRUNK [--workers 214] [--shrunk 150] [--only WORD] [--explain]

SHRUNK comes from `bench.fleet_day`, and PLAIN is an ordinary `build` of the same captures. The real reader,
root, leads and scans run one after another, and each one's CPU is booked on its own machine's calendar.
What follows the number of tiles is thus measured. What follows their size is added: each scan is charged for
the cells that it would decode at full size, at the cost that the same kind of scan had on PLAIN.
Calls, bytes and the machines' speeds are modelled by the constants below.
"""

import argparse
import cProfile
import pstats
import random
import time
from bisect import bisect_right, insort
from collections import Counter, defaultdict
from concurrent.futures import Future
from contextlib import contextmanager
from functools import cache
from ipaddress import IPv4Address
from pathlib import Path
from types import SimpleNamespace
from typing import ClassVar

import numpy as np

from bench.day.analysts import LISTED_RANKS
from hypersum.analysis.hunt import days
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.jobs import (
    requests,
    scan,
    scan_plans,
    scan_slices,
    scanning,
    sharing,
    teams,
)
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query.host import host
from hypersum.analysis.query.seen import seen
from hypersum.analysis.query.stats import reports
from hypersum.analysis.query.top import top
from hypersum.analysis.reader import asking
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared import threads
from hypersum.analysis.shared.addresses import Addresses, ends_of
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.generate.flows import SCANNER, Network
from hypersum.generate.traffic import Traffic
from hypersum.matrix.block import BLOCK_CELLS
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.tile import block_index, decode
from hypersum.plan import records
from hypersum.plan.bands import teams_of
from hypersum.store.folder import Folder

DAY = "2027-01-04"
SLOWER = 1.7, 3.4  # Than this machine's core. The machines of journal/cpu-of-a-packet.md were.
CALL_S, BYTE_S, WAY_S = 0.0005, 2e-9, 0.001  # The CPU at each end, and the time on the way.


@cache
def slowness(node: str) -> float:
    return random.Random(node).uniform(*SLOWER)


class Clock:
    """The time of whatever is running, and each machine's calendar."""

    profiles: ClassVar[dict[str, cProfile.Profile]] = {}  # By role.

    def __init__(self) -> None:
        self.node, self.now_s, self._cpu_s = "reader", 0.0, time.thread_time()
        self._booked = defaultdict[str, list[tuple[float, float]]](list)
        self.used = defaultdict[str, Counter[str]](Counter)  # By role, and then by node.
        self.role, self.counts = "reader", Counter[str]()

    def spend(self, cpu_s: float) -> None:
        left_s, booked = cpu_s * slowness(self.node), self._booked[self.node]
        self.used[self.role][self.node] += left_s
        while left_s > 1e-9:
            at = bisect_right(booked, (self.now_s, float("inf")))
            if at and booked[at - 1][1] > self.now_s:
                self.now_s = booked[at - 1][1]
                continue
            end_s = min(self.now_s + left_s, booked[at][0] if at < len(booked) else float("inf"))
            start_s = booked.pop(at - 1)[0] if at and booked[at - 1][1] == self.now_s else self.now_s
            insort(booked, (start_s, end_s))
            left_s, self.now_s = left_s - (end_s - self.now_s), end_s

    def settle(self) -> None:
        self.spend(time.thread_time() - self._cpu_s)
        self._cpu_s = time.thread_time()

    @contextmanager
    def free(self):
        self.settle()
        yield
        self._cpu_s = time.thread_time()

    def fork(self, work, node=None, role=None, from_s=0.0) -> Future:
        """Run it at once, as if beside the caller, whose time moves on when it takes the result."""
        self.settle()
        before, future = (self.node, self.role, self.now_s), Joining()
        self.node, self.role, self.now_s = node or self.node, role or self.role, max(self.now_s, from_s)
        self._switch(before[1], self.role)
        future.set_result(work())
        self.settle()
        self._switch(self.role, before[1])
        future.ended_s, (self.node, self.role, self.now_s) = self.now_s, before
        return future

    def _switch(self, old: str, new: str) -> None:
        if old in self.profiles:
            self.profiles[old].disable()
        if new in self.profiles:
            self.profiles[new].enable()

    def call(self, node: str, role: str, work, sent: int, scale: int = 1) -> Future:
        def there():
            self.now_s += WAY_S * is_far
            reply = work()
            self.spend(is_far * (CALL_S + BYTE_S * (sent + len(reply) * scale)))
            self.now_s += WAY_S * is_far
            return reply

        is_far = node != self.node
        self.spend(is_far * (CALL_S + BYTE_S * sent))
        future = self.fork(there, node, role)
        self.spend(is_far * BYTE_S * len(Future.result(future)) * scale)
        return future


class Joining(Future):
    def result(self, timeout=None):
        clock.settle()
        clock.now_s = max(clock.now_s, self.ended_s)
        return super().result()


class Endings(list):
    """The queue from which a lead takes its jobs as they end."""

    put = list.append

    def get_nowait(self):
        self.remove(first := min(self, key=lambda future: future.ended_s))
        return first


class Pool:
    def __init__(self, count, **_):
        self._free_s = [0.0] * count

    def submit(self, function, *arguments):
        self._free_s.sort()
        future = clock.fork(lambda: function(*arguments), from_s=self._free_s[0])
        self._free_s[0] = future.ended_s
        return future

    def map(self, function, items):
        return [future.result() for future in [self.submit(function, item) for item in items]]

    def shutdown(self, **_):
        pass


class Fleet(Folder):
    """Without `costs`, it finds them: the CPU and the cells of each kind of scan."""

    is_cluster, at_hand = True, ()

    def __init__(self, path: Path, workers: int, shrunk: int = 1, costs=None) -> None:
        super().__init__(path)
        self.answers = dict[bytes, Future]()
        self.teams = [dict.fromkeys(team, 1) for team in teams_of([f"n{n}" for n in range(workers)])]
        self.shrunk, self.costs, self.asked = shrunk, costs or defaultdict(lambda: np.zeros(2)), []

    def roots(self):
        return SimpleNamespace(cores=sum(map(len, self.teams)))

    def run_job(self, _, job, on_reply, *_more):
        began_s, root = clock.now_s, list(self.teams[0])[-1]
        if job not in self.answers:  # Equal jobs are worked out once.
            self.answers[job] = clock.call(root, "root", lambda: self._run(root, job), len(job))
        reply = self.answers[job].result()
        with clock.free():
            recipe = getattr(requests._REQUESTS.decode(job), "recipe", None)
            self.asked.append((began_s, clock.now_s, len(reply), recipe and kind_of(recipe)))
        return on_reply(records.encode((200, reply)))

    def _run(self, node: str, request: bytes) -> bytes:
        def start(other, job, _):
            role, sent = "scans" if isinstance(job, scanning.Scans) else "lead", job.encoded()
            clock.counts[role] += 1
            future = clock.call(other, role, lambda: self._run(other, sent), len(sent))
            future._result = job.decoded(Future.result(future))
            return future

        def slices(wanted):
            found, far = [self.slice(*one) for one in wanted], defaultdict(list)
            with clock.free():
                holders = Counter(holder for ref, _, _ in wanted for holder in ref.holders)
                for one, tile in zip(wanted, found, strict=True):
                    cells, size = self._full_size(*one, tile, site.scan)
                    site.cells += cells
                    if self.shrunk > 1 and node not in one[0].holders:
                        far[max(one[0].holders, key=holders.get)].append(size)
                clock.counts.update(slices=len(wanted), far=sum(map(len, far.values())))
            calls = [clock.call(other, "serving", lambda: b".", 0, sum(own)) for other, own in far.items()]
            for call in calls:
                call.result()
            return found

        site = Here(self, self.teams)
        site.me, site.node_of, site.start, site.slices, site.fleet = node, str, start, slices, self
        scan_plans._lists = lists_of(node)
        return requests.pack(requests._REQUESTS.decode(request).perform(site))

    def _full_size(self, ref, lo, hi, tile, one) -> tuple[int, int]:
        """Return the cells and the bytes that a slice would have."""
        blocks = block_index(tile)
        if not (held := sum(block.cells for block in blocks)):
            return 0, 0
        width = 4 if len(blocks[0].first) < 20 else 16
        is_listed = one.rows is not None and len(one.spans) == 1 and not one.is_narrow
        if self.shrunk == 1:
            kept = (
                block_index(scan_slices._blocks_with(one.rows, tile, lo, hi))
                if one.rows is not None
                else blocks
            )
            return sum(block.cells for block in kept), len(tile)
        is_whole = lo <= blocks[0].first and blocks[-1].last < hi
        inside = held if is_whole else sum(map(len, decode(tile, lo, hi, columns=())))
        cells = min(held * self.shrunk, inside * self.shrunk + BLOCK_CELLS)
        size = cells * len(tile) // held
        if one.rows is not None and (is_listed or (len(one.spans) > 1 and (lo, hi) not in one.spans)):
            cells = min(cells, one.rows.count(width) * BLOCK_CELLS) if one.rows.share(width) < 1e-4 else cells
        return cells, size


def kind_of(recipe) -> str:
    choice = recipe.choices[0] if recipe.choices else None
    table = choice and f" of {choice.form} {','.join(choice.columns)}" + " service" * bool(choice.service)
    return f"{type(recipe.reduction).__name__} {recipe.section.name}{table or ''}"


def work_out(job, one, site, real=scanning.Scans._work_out):
    site.scan, site.cells, fleet = one, 0, site.fleet
    before_s = clock.used["scans"][site.me]
    answer = real(job, one, site)
    clock.settle()
    clock.counts.update(scanned=1, cut=bool(answer.cuts))
    cost = fleet.costs[kind_of(job.recipe)]
    if fleet.shrunk == 1:
        slower = slowness(site.me)
        cost += (clock.used["scans"][site.me] - before_s) / slower, site.cells
    elif not answer.cuts:
        cpu_s, cells = cost if cost[1] else sum(fleet.costs.values())
        clock.counts["cells"] += site.cells
        clock.spend(site.cells * cpu_s / cells)
    return answer


@cache
def lists_of(node: str):
    return scan_plans.Recent(48 << 20)


def questions(seed: int):
    network, ranks = Network(Traffic(DAY, 10**6, seed=seed)), np.array(LISTED_RANKS, np.uint64)
    hosts = np.unique([network.hosts(ranks, side, ipv6=False) for side in (0, 1)])
    listed = [str(IPv4Address(int(one))) for one in hosts]
    either, ends = Filter(either=Addresses.parse(listed)), ends_of(entries(listed, files=False))

    def stats(view):
        return reports([view], {}, degrees=False)

    return {
        "stats of a service": ({"service": "udp/443"}, stats),
        "top by bytes": ({}, lambda view: top(view, "src-bytes")),
        "stats of 5,000": ({}, lambda view: stats(view.where(filter=either))),
        "seen of 5,000": ({}, lambda view: list(seen(view, ends, ["src", "dst"], unseen=True))),
        "scanner's host": ({}, lambda view: host(view, str(SCANNER))),
        "host": ({}, lambda view: host(view, listed[0])),
        "hunt": ({}, lambda view: hunt(view, recurring=False, lists_largest=True)),  # As the command asks.
    }


def shrink(times: float) -> None:
    for (module, name), usual in SIZES.items():
        setattr(module, name, usual / times if name.startswith("_") else int(usual / times))


def report(name: str, fleet: Fleet, explain: bool) -> None:
    clock.settle()
    nodes = sum((own for role, own in clock.used.items() if role != "reader"), Counter())
    busiest = ", ".join(f"{role} {max(own.values()):.2f}" for role, own in clock.used.items())
    print(
        f"{name}: {clock.now_s:.2f} s. Mean node {nodes.total() / fleet.roots().cores:.2f}, busiest", end=" "
    )
    print(f"{max(nodes.values(), default=0):.2f}; by role: {busiest}")
    print("   ", ", ".join(f"{count:,} {what}" for what, count in clock.counts.items()), flush=True)
    for began_s, ended_s, size, kind in fleet.asked[:40] if explain else ():
        cpu_s, cells = fleet.costs.get(kind, (0, 1))
        cost = f"{cpu_s / cells * 1e9:.0f} ns a cell" if cells else ""
        print(f"      {began_s:6.2f} to {ended_s:6.2f} {size:9,} B  {kind} {cost}")


SIZES = {
    (module, name): getattr(module, name)
    for module, names in (
        (scan, "SCAN_CELLS"),
        (scan_slices, "SLICE_BYTES"),
        (scan_plans, "SLICE_CELLS"),
        (sharing, "LEAST_CELLS MOST_CELLS"),
        (asking, "GATHER_CELLS LEAST_GATHER_CELLS _LIKELY_CELLS SLICE_CELLS MAX_LED_CELLS"),
    )
    for name in names.split()
}
clock = Clock()


def main() -> None:
    global clock
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("plain", type=Path)
    parser.add_argument("folder", type=Path)
    for name, default in ("workers", 214), ("shrunk", 150), ("seed", 12):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--only", default="")
    parser.add_argument("--explain", action="store_true", help="List each request of the reader.")
    parser.add_argument(
        "--profile", metavar="ROLE", help="Of reader, root, lead or scans. It spoils the times."
    )
    options = parser.parse_args()
    reuse_memory()
    days.LEAST_KEPT_CELLS = 2**63
    teams.SimpleQueue = Endings
    threads.ThreadPoolExecutor, scanning.Scans._work_out = Pool, work_out
    for name, (selected, ask) in questions(options.seed).items():
        if not any(word in name for word in options.only.split(",")):
            continue
        shrink(1)
        expected = ask(View.open(plain := Fleet(options.plain, 1), Selection.parse(DAY, **selected)))
        shrink(options.shrunk)
        lists_of.cache_clear()
        fleet, clock = Fleet(options.folder, options.workers, options.shrunk, plain.costs), Clock()
        Clock.profiles.update({options.profile: cProfile.Profile()} if options.profile else {})
        found = ask(View.open(fleet, Selection.parse(DAY, **selected)))
        report(name + " (WRONG)" * (found != expected), fleet, options.explain)
        if options.profile:
            pstats.Stats(Clock.profiles.pop(options.profile)).sort_stats("cumtime").print_stats(40)
            Clock.profiles.clear()


if __name__ == "__main__":
    main()
