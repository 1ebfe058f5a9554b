"""Count what `hunt` misses among planted events, and its false alarms on quiet days.

    python -m bench.hunt [--packets 2e7] [--seeds 5] [--only steady|offices|campus] [--sizes 1,4,16]

steady: each seed gives a one-way network with seven quiet days. The last is hunted as it is, and again
with events of many sizes, each time with and without the days before it. What recurs counts as found.

offices, campus: each seed and size gives two weeks of a two-way network. Each day of the second is hunted
as it is, and three of them again with an incident of each kind. Only news counts.
"""

import argparse
import os
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from ipaddress import ip_network
from itertools import count
from statistics import mean

import numpy as np

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from hypersum.periods import HOURS
from tests.analysis import lifelike, planted
from tests.analysis.stores import Memory

*EARLIER, DAY = (f"2027-01-0{n}" for n in range(1, 8))
PEERS = (30, 100, 300, 1000, 10_000)
PACKETS = (1000, 3000, 10_000, 30_000, 100_000)
SOURCES = (100, 1000, 3000, 6000, 30_000)
EACH = (2, 5, 10, 50, 200)
WEEK_LONG = "scan all week, destinations a day"
KINDS = {
    "scan in one hour, destinations": (PEERS, planted.scan),
    "scan all day, destinations an hour": (PEERS, lambda at, n: planted.scan(at, n, HOURS)),
    "scan all day with 3 tries each": (PEERS, lambda at, n: planted.scan(at, n, HOURS, tries=3)),
    "flood in one hour, sources": (PEERS, planted.flood),
    "flood from 10 sources, packets": (PACKETS, lambda at, n: planted.flood(at, 10, each=n // 10)),
    "beacon, packets an hour": ((1, 2, 6, 60, 600), planted.beacon),
    "beacon off by up to 1, absent twice": (
        (2, 4, 12, 60, 600),
        lambda at, n: planted.beacon(at, n, 1, (2, 7)),
    ),
    "subnet wakes at 18:00, packets an hour": (PACKETS, lambda at, n: planted.subnet(at, n, range(18, 24))),
    "subnet stops at 20:00": (PACKETS, lambda at, n: planted.subnet(at, n, range(20))),
    "subnet new all day": (PACKETS, lambda at, n: planted.subnet(at, n, HOURS)),
    "reflection in one hour, sources": (SOURCES, planted.reflection),
    "reflection all day, sources": (SOURCES, lambda at, n: planted.reflection(at, n, HOURS)),
    "carpet on a /24, packets a host": (EACH, lambda at, n: planted.carpet(wide(at, 24), n)),
    "carpet on a /20": (EACH, lambda at, n: planted.carpet(wide(at, 20), n)),
    WEEK_LONG: ((20, 50, 100, 300, 1000), lambda at, n: planted.slow_scan(at, n, DAY)),
}


def wide(address: str, bits: int) -> str:
    """Give each carpet a /16 of its own."""
    return f"200.{address.split('.')[2]}.0.0/{bits}"


def lifelike_week(
    name: str, size: int, seed: int
) -> tuple[list[int], list[int], list[tuple[str, list[int]]]]:
    """Return the findings of each quiet day, the same without `--home`, and each incident's places."""
    (make, home), store = lifelike.NETWORKS[name], Memory()
    quiet, homeless, places = [], [], []
    for n, day in enumerate(lifelike.days_from("2027-01-04", 14)):
        if n in (7, 9, 12):  # A Monday, a Wednesday and a Saturday.
            *traffic, incidents = make(day, seed, size, planted=True)
            places += lifelike.ranks(
                lifelike.news(store.publish(day, *traffic), day, home), incidents
            ).items()
        store.publish(day, *make(day, seed, size, planted=False)[:2])
        if n >= 7:
            quiet.append(len(lifelike.news(store, day, home)))
            homeless.append(len(lifelike.news(store, day, None)))
    return quiet, homeless, places


def two_way(name: str, size: int, seeds: range, jobs: int) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        weeks = list(pool.map(partial(lifelike_week, name, size), seeds))
    quiet, homeless, places = ([each for week in weeks for each in week[n]] for n in range(3))
    print(f"{name}, size {size}: {len(quiet)} quiet days have {mean(quiet):.2f} findings", end=" ")
    print(f"(at most {max(quiet)}), and {mean(homeless):.2f} without --home")
    first = sum(bool(own) and own[0] <= 10 for _, own in places)
    print(f"  of {len(places)} incidents, {first} are in the first ten")
    print("  later:", dict(Counter(kind for kind, own in places if own and own[0] > 10)), end="; ")
    print("missed:", dict(Counter(kind for kind, own in places if not own)), end="; ")
    print("listed twice:", dict(Counter(kind for kind, own in places if len(own) > 1)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--packets", type=lambda text: int(float(text)), default=20_000_000)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=0, help="Of the two-way networks.")
    parser.add_argument("--only", choices=["steady", *lifelike.NETWORKS])
    parser.add_argument("--sizes", default="1,4,16", help="Offices, or hundreds of people.")
    options = parser.parse_args()
    if options.only in (None, "steady"):
        steady(options)
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    for name in lifelike.NETWORKS:
        for size in options.sizes.split(",") if options.only in (None, name) else ():
            two_way(name, int(size), seeds, len(os.sched_getaffinity(0)))


def steady(options: argparse.Namespace) -> None:
    found: Counter[tuple[str, int, int]] = Counter()
    alarms: dict[tuple[str, int], list[str]] = defaultdict(list)
    for seed in range(options.seeds):
        addresses = (f"198.18.{n}.0" for n in count(seed * 40 % 160))
        events = {(name, n): make(next(addresses), n) for name, (sizes, make) in KINDS.items() for n in sizes}
        keys = np.concatenate(
            [cells.keys[:, 0] for event in events.values() for cells in event.cells.values()]
        )
        counts = np.concatenate([cells.counts for event in events.values() for cells in event.cells.values()])
        # The other end of a heavy planted link did change, so a finding about it is no false alarm.
        subnets = {*(keys[counts >= 1000] >> 40).tolist()}
        subnets |= {int(ip_network(event.address)[0]) >> 8 for event in events.values()}
        quiet = {day: planted.quiet_day(day, options.packets, seed) for day in (*EARLIER, DAY)}
        slow = [(event.address, n) for (name, n), event in events.items() if name == WEEK_LONG]
        for label, present in ("quiet", {}), ("planted", events):
            store = Memory().publish(DAY, planted.with_events(quiet[DAY], present.values()))
            for day in EARLIER:
                scans = [planted.slow_scan(*scan, day) for scan in slow if present]
                store.publish(day, planted.with_events(quiet[day], scans))
            for baseline in 0, 7:
                reported = {(f.kind, f.address) for f in hunt(View.open(store, Selection((DAY,))), baseline)}
                found.update((*case, baseline) for case, event in present.items() if event[:2] in reported)
                others = {
                    each for each in reported if not (present and int(ip_network(each[1])[0]) >> 8 in subnets)
                }
                alarms[label, baseline] += sorted(f"{kind} {address}" for kind, address in others)
    print(f"Found, of {options.seeds}: without earlier days / with them")
    for name, (sizes, _) in KINDS.items():
        print(f"{name:40}", *(f"{n:>8,}: {found[name, n, 0]}/{found[name, n, 7]}" for n in sizes))
    for (label, baseline), others in alarms.items():
        days = f"{options.seeds} {label} days, {'with' if baseline else 'without'} earlier days"
        print(f"False alarms on {days}: {len(others)}", *others[:4], sep="  ")


if __name__ == "__main__":
    main()
