"""A year of a large cluster's placement: a machine dies each day, and every machine is replaced once.

    python -m bench.placement_year --nodes 2000

The slots are moved by the product's own planning. No byte is: disks are sums of their slots, and times
to copy are calculated from `repair_bytes_per_s`. Memory and CPU are measured, on the real holdings and audit.
"""

import argparse
import gc
import random
import statistics
import time
import tracemalloc
from collections import Counter, deque

import numpy as np
from msgspec.structs import replace

from hypersum.control.audit.blob_index import Holdings, Packed
from hypersum.control.audit.compare import Audit
from hypersum.control.state import slot_plans
from hypersum.control.state.slot_plans import UNEVEN, Space
from hypersum.plan import records
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.api import Member
from hypersum.protocol.config import Settings
from hypersum.protocol.placement import GROUP_SLOTS, Layout, slot_name
from hypersum.protocol.repairs import Stock
from hypersum.protocol.view import View
from hypersum.protocol.witness import Lineage

CAPACITY = 200e9
KEPT_DAYS = 7
# For each machine and day. At 2,000 that is 3 TB of captures, and 60 GB of tiles.
STRIPES, SHARD_BYTES = 22, 2**24
TILES, TILE_BYTES = 4, 7_500_000


class Year:
    def __init__(self, nodes: int, rng: random.Random) -> None:
        self.rng, self.nodes, self.joined = rng, nodes, 0
        self.layout = Layout([])
        self.add("abc"[number % 3] for number in range(nodes))
        self.apply(slot_plans.grown(self.layout, lambda: rng.randbytes(5).hex()))
        self.apply(slot_plans.outcome(slot_plans.evened_by_count(self.layout, self.layout.members)))
        self.rows = {group: row for row, group in enumerate(self.layout.groups)}
        self.tiles = np.zeros((len(self.rows), GROUP_SLOTS))
        self.shards = deque(maxlen=KEPT_DAYS)
        self.moved_bytes = self.planning_s = 0.0

    def apply(self, groups=(), members=()) -> None:
        self.layout = Layout(
            [*self.layout.members.values(), *members], [*self.layout.groups.values(), *groups]
        )

    def add(self, zones) -> None:
        members = [Member(f"w{self.joined + n}", "", zone, 1) for n, zone in enumerate(zones)]
        self.joined += len(members)
        self.apply(members=members)

    def slots_in_zones(self, group: str, each: int) -> list[int]:
        nodes, members = self.layout.groups[group].nodes, self.layout.members
        zones = [[i for i, node in enumerate(nodes) if members[node].zone == zone] for zone in "abc"]
        return [index for zone in zones for index in self.rng.sample(zone, each)]

    def write_day(self) -> None:
        shards, draw = np.zeros_like(self.tiles), np.random.default_rng(self.rng.getrandbits(32))
        stripes = draw.multinomial(STRIPES * self.nodes, [1 / len(self.rows)] * len(self.rows))
        self.shards.append(shards + draw.binomial(stripes[:, None], 2 / 3, shards.shape) * SHARD_BYTES)
        for member in self.layout.ring:  # A node's tiles of one day go to one set of slots.
            if groups := self.layout.groups_of(member.id):
                group = self.rng.choice(groups)
                self.tiles[self.rows[group], self.slots_in_zones(group, 1)] += TILES * TILE_BYTES

    def sizes(self) -> dict[str, dict[str, int]]:
        rows = (self.tiles + sum(self.shards)).astype(int).tolist()
        return {
            g.id: dict(zip(g.nodes, rows[self.rows[g.id]], strict=True)) for g in self.layout.groups.values()
        }

    def disks(self, sizes) -> dict[str, Space]:
        used = {m.id: sum(sizes[g][m.id] for g in self.layout.groups_of(m.id)) for m in self.layout.ring}
        return {node: Space(size, int(CAPACITY), int(CAPACITY) - size) for node, size in used.items()}

    def move(self, plan) -> Counter:
        """Apply a plan, and return what each node has to read and write for it."""
        sizes, cost, shards = self.sizes(), Counter(), sum(self.shards)
        disks, started_s = self.disks(sizes), time.process_time()
        groups = [
            g for g in slot_plans.outcome(plan(disks, sizes)) if g.nodes != self.layout.groups[g.id].nodes
        ]
        self.planning_s = max(self.planning_s, time.process_time() - started_s)
        for group in groups:
            for index, (old, new) in enumerate(
                zip(self.layout.groups[group.id].nodes, group.nodes, strict=True)
            ):
                if old != new:
                    self.moved_bytes += sizes[group.id][old]
                    cost[new] += sizes[group.id][old] + 3 * shards[self.rows[group.id], index]
        self.apply([replace(group, leaving=()) for group in groups])
        return cost

    def remove(self, members) -> Counter:
        self.apply(members=[replace(member, state="draining") for member in members])
        names = {group for member in members for group in self.layout.groups_of(member.id)}
        return self.move(
            lambda disks, sizes: slot_plans.mended(self.layout, disks, {g: sizes[g] for g in names}, disks)
        )

    def even_out(self) -> None:
        def plan(disks, sizes):
            if max(map(abs, (deviations := slot_plans.deviations(disks)).values())) < UNEVEN:
                return []
            names = slot_plans.worth_sizing(self.layout, deviations)
            return slot_plans.evened(self.layout, disks, {group: sizes[group] for group in names})

        while self.move(plan):
            pass

    def spread(self) -> float:
        return max(map(abs, slot_plans.deviations(self.disks(self.sizes())).values()))

    def risk(self, lost: int, trials: int = 20_000) -> float:
        """Return how often losing so many machines at once takes three of one group."""
        nodes, groups_of = [member.id for member in self.layout.ring], self.layout.groups_of
        draws = (
            Counter(g for node in self.rng.sample(nodes, lost) for g in groups_of(node))
            for _ in range(trials)
        )
        return sum(max(draw.values()) >= 3 for draw in draws) / trials


def live(year: Year, days: int) -> None:
    settings, spreads, repairs_s = Settings(), [], []
    old = deque(year.rng.sample(list(year.layout.members), year.nodes))
    print(
        "| Day | Fullest or emptiest disk | Different groups | Ten lost machines lose data |\n"
        + "| --- " * 4
        + "|"
    )
    for day in range(1, days + 1):
        year.write_day()
        dead = year.rng.choice(year.layout.ring)
        repairs_s.append(max(year.remove([dead]).values()) / settings.repair_bytes_per_s)
        year.add([dead.zone])
        year.even_out()
        due = [old.popleft() for _ in range(len(old) - year.nodes * (days - day) // days)]
        retired = [member for node in due if (member := year.layout.members[node]).state == "in"]
        year.add(member.zone for member in retired)
        year.remove(retired)
        year.even_out()
        spreads.append(year.spread())
        if day in (1, 7, 30, 90, 180, days):
            different = len({frozenset(group.nodes) for group in year.layout.groups.values()})
            print(f"| {day} | {spreads[-1]:.1%} | {different:,} | {year.risk(10):.2%} |", flush=True)
    stored = sum(disk.used for disk in year.disks(year.sizes()).values())
    print(f"\nWorst spread of any day: {max(spreads):.1%}. Longest planning: {year.planning_s:.2f} s of CPU.")
    print(f"Moved {year.moved_bytes / 1e12:.0f} TB for {year.joined - year.nodes:,} new machines.")
    print(f"At the end {stored / 1e12:.0f} TB are stored.")
    print("From giving a machine up to full redundancy (calculated):", end=" ")
    print(f"median {statistics.median(repairs_s):.0f} s, worst {max(repairs_s):.0f} s.")


def hold(year: Year, days: int) -> None:
    """Fill the coordinator's holdings with the year's tiles and a week's captures, and audit one machine."""
    rng, layout, names = year.rng, year.layout, list(year.layout.groups)
    choices = {group: [tuple(year.slots_in_zones(group, each)) for each in (1, 1, 1, 2)] for group in names}

    def slots(choice: int) -> tuple[str, ...]:
        group = rng.choice(names)
        return tuple(slot_name(group, index) for index in choices[group][choice])

    def owner(day: int) -> str:
        return f"{day * 200_000 + rng.randrange(200_000)}-{rng.randbytes(8).hex()}"

    holdings, blobs = Holdings(), 0
    tracemalloc.start()
    for day in range(days):
        name, round_id = f"day{day}", owner(day)
        refs = (
            Ref(f"{name}/{round_id}.tile-{rng.randbytes(6).hex()}-0", slots(rng.randrange(3)), 0, TILE_BYTES)
            for _ in range(TILES * year.nodes)
        )
        holdings.put_snapshots(name, {name: Packed(refs)})
        blobs += TILES * year.nodes
    gc.collect()
    tile_bytes = tracemalloc.get_traced_memory()[0]
    for day in range(days - KEPT_DAYS, days):
        for _ in range(STRIPES * year.nodes // 4):
            upload, checksums = owner(day), tuple(rng.randbytes(16) for _ in range(6))
            stripes = [
                Stripe(f"captures/{upload}.stripe-{n}", slots(3), (SHARD_BYTES,) * 4, checksums)
                for n in range(4)
            ]
            holdings.keep_capture(f"day{day}", upload, stripes, rng.randbytes(16).hex(), "tap/file.pcap.zst")
    gc.collect()
    capture_bytes = tracemalloc.get_traced_memory()[0] - tile_bytes
    tracemalloc.stop()
    view = View("", 1, tuple(layout.members.values()), tuple(layout.groups.values()), (), Lineage())
    print(f"\nHoldings: {tile_bytes / 1e6:.0f} MB for {blobs:,} tiles,", end=" ")
    print(f"and {capture_bytes / 1e6:.0f} MB for a week's stripes.")
    print(f"The cluster view: {len(records.encode(view)) / 1e3:.0f} kB.")

    groups = set(layout.groups_of(dead := layout.ring[0].id))
    stocks = {node: Stock({}) for group in groups for node in layout.groups[group].nodes}
    for kept in holdings.kept(None, groups):
        for blob, nodes in zip(kept.blobs, layout.shard_homes(kept.stripe), strict=True):
            for node in nodes:
                stocks[node].sizes[blob] = 1
    stocks[dead].sizes.clear()
    started_s, audit = time.process_time(), Audit(layout, stocks, ())
    for node in stocks:
        audit.take_stock(node)
    count = len(list(map(audit.add, holdings.kept(None, groups))))
    print(f"The audit after one machine comes back empty: {count:,} records,", end=" ")
    print(f"{len(audit.wants[dead]):,} repairs, {time.process_time() - started_s:.2f} s of CPU.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-memory", action="store_true", help="leave out the coordinator's memory")
    args = parser.parse_args()
    live(year := Year(args.nodes, random.Random(args.seed)), args.days)
    if not args.no_memory:
        hold(year, args.days)


if __name__ == "__main__":
    main()
