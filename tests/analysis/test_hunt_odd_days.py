"""`hunt` and its follower give a sound answer for any small store, however short or odd its days are.

`python -m tests.analysis.test_hunt_odd_days FIRST END` tries other seeds.
"""

import sys
import traceback
from collections import defaultdict
from contextlib import closing
from datetime import date, timedelta
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
import pytest

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import NotFound
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, start_s
from hypersum.plan.manifest import TapHours
from tests.analysis.stores import Memory, ipv4_cells

INSIDE, OUTSIDE = 10 << 24, 198 << 24
HOME = Addresses.parse(["10.0.0.0/8", "2001:db8:a00::/40"])
WATCH = Addresses.parse(["198.0.0.0/29", "10.0.0.1", "2001:db8:c600::/63"])
SIZES = (1, 1, 2, 5, 60, 400, 2500, 6000, 50_000, 2**33, 2**40)
WIDTHS = (1, 1, 1, 1, 3, 10, 20, 60, 130, 450, 1200)


class Store(Memory):
    def manifest(self, day, **_):
        if day not in self.published:
            raise NotFound(f"{day} has no data")
        return self.published[day]


def some_hours(random):
    first, last = sorted(random.choices(HOURS, k=2))
    scattered = random.sample(HOURS, random.randint(1, len(HOURS)))
    return random.choice(
        [
            HOURS,
            HOURS,
            [first],
            [0],
            [23],
            HOURS[first:],
            HOURS[: first + 1],
            HOURS[first : last + 1],
            scattered,
        ]
    )


class Talk:
    """A host or a subnet that sends to some peers, or gets packets from them, with or without replies."""

    def __init__(self, random, families):
        self.random, self.is_ipv6, self.tap = random, random.choice(families), random.choice("aab")
        self.width, self.size, self.hours = random.choice(WIDTHS), random.choice(SIZES), some_hours(random)
        hosts = np.arange(self.width) % random.choice([1, 1, 1, 40])
        self.hosts = random.choice([INSIDE, OUTSIDE]) + random.randrange(3) + hosts
        self.peers = random.choice([INSIDE, OUTSIDE]) + 3 + random.choice([1, 257]) * np.arange(self.width)
        self.ways = random.choice([(1, 0), (0, 1), (1, 1), (1, 0.5), (0.05, 1)])
        self.drift, self.jitter = random.choice([(0, 0), (0, 0), (1, 0), (24, 1)]), random.choice([0, 0.2, 3])

    def cells(self, day, hour):
        peers = self.peers + 7919 * (self.drift[0] * day + self.drift[1] * hour)
        size = self.size * (1 + self.jitter * self.random.random())
        for ends, share in zip([(self.hosts, peers), (peers, self.hosts)], self.ways, strict=True):
            if count := round(size * share):
                yield ipv6_cells(*ends, count) if self.is_ipv6 else ipv4_cells(*ends, count)


def ipv6_cells(src, dst, count):
    src, dst = (np.uint64(0x20010DB8 << 32) | end.astype(np.uint64) for end in (src, dst))
    return count_keys(Section.SRC6, np.column_stack([src, src & 1, dst, dst & 1]), np.full_like(src, count))


def odd_days(random):
    """Return some days, not all in a row. Each has the cells of its hours, by tap."""
    families = random.choice([[False], [False], [True], [False, True]])
    habits = [Talk(random, families) for _ in range(random.randint(1, 3))]
    first, days = date(2026, 1, 5) + timedelta(random.randrange(7)), {}
    for n in sorted(random.sample(range(10), random.choice([1, 2, 2, 3, 3, 4, 5, 8]))):
        captured, hours = random.choice([HOURS, some_hours(random)]), defaultdict(list)
        events = [Talk(random, families) for _ in range(random.choice([0, 0, 1, 2, 4]))]
        for talk in [habit for habit in habits if random.random() < 0.85] + events:
            for hour in sorted({*talk.hours} & {*captured}):
                hours[hour] += ((talk.tap, cells) for cells in talk.cells(n, hour))
        if not hours or random.random() < 0.15:  # Only a few packets were captured.
            few = [cells[:1] for cells in habits[0].cells(n, 0)]
            count = np.array([random.choice([1, 6])], np.uint64)
            hours = {captured[-1]: [("a", Cells(one.section, one.keys, count)) for one in few]}
        habits += events[: random.randrange(2)]
        days[str(first + timedelta(n))] = hours
    return days


def publish(store, day, hours, **more):
    taps = defaultdict(lambda: [0] * len(HOURS))
    for hour, parts in hours.items():
        for tap, cells in parts:
            taps[tap][hour] += int(cells.counts.sum())
    periods = {hour: [cells for _, cells in parts] for hour, parts in hours.items()}
    store.publish(day, periods, {tap: TapHours(tuple(own), 1) for tap, own in taps.items()}, **more)


def sound(findings):
    for one in findings:
        assert one.hours and one.hours == sorted({*one.hours} & {*HOURS}), one
        assert one.value >= 0 and one.baseline >= 0 and np.isfinite(one.score), one
        assert one.kind == "transfer" or one.direction not in ("inbound", "outbound"), one
    return msgspec.json.decode(msgspec.json.encode(findings))


def try_seed(seed, scratch):
    random = Random(seed)
    days, store = odd_days(random), Store(random.choice([700, 2_000_000]))
    for day, hours in days.items():
        publish(store, day, hours, unsigned=("b",) * (random.random() < 0.1))
    site = Site(random.choice([None, HOME]), watch=random.choice([None, WATCH]))
    options = {"site": site, "baseline_days": random.choice([0, 1, 2, 7, 7, 7, 30, 30])}
    options["recurring"] = random.random() < 0.5
    last, filters = max(days), [{}, {}, {}, {"hour": "0-5"}, {"exclude": ["10.0.0.0/30"]}]
    chosen = Selection.parse(",".join([*days][-random.choice([1, 1, 2]) :]), **random.choice(filters))
    found = sound(hunt(View.open(store, chosen), **options, lists_largest=True))
    assert found or len(days) > 1 or chosen != Selection((last,)), "a day without a baseline has a list"

    # The last day again, as it fills. The second snapshot gets a glance, and then a whole hunt.
    notes = []

    def search(view, is_glance):
        return sound(hunt(view, **options, is_glance=is_glance))

    chosen, state = Selection((last,), so_far=True), scratch / "state"
    told = {"on_finding": lambda _: None, "on_note": notes.append}
    with closing(Follower(store, chosen, search, state, webhook=None, **told)) as follower:
        for now in sorted(random.choices([*days[last]], k=2)):
            so_far = {hour: parts for hour, parts in days[last].items() if hour <= now}
            publish(store, last, so_far, made_s=start_s(last) + 3600 * now + random.randrange(1, 7200))
            search(View.open(store, chosen), is_glance=True)
            follower.turn()
    assert not [note for note in notes if "trying again" in note]


@pytest.mark.parametrize("seed", [*range(12), 216])  # The last once gave a stretch with no hours.
def test_any_small_store_can_be_hunted_and_followed(seed, tmp_path):
    try_seed(seed, tmp_path)


if __name__ == "__main__":
    failures = 0
    for seed in range(*map(int, sys.argv[1:])):
        with TemporaryDirectory() as scratch:
            try:
                try_seed(seed, Path(scratch))
            except Exception:
                failures += 1
                print(f"seed {seed}: {traceback.format_exc(-3)}", flush=True)
    sys.exit(failures > 0)
