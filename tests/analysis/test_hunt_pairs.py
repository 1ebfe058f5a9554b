"""Two incidents of one host or subnet, many hours apart, give the findings that each gives alone."""

import os
import random
from contextlib import closing
from functools import cache
from itertools import product

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.shared.selection import Selection
from hypersum.periods import HOURS, start_s
from tests.analysis.stores import Memory
from tests.support.analysis.hunts import DAYS, HOME, cells, news
from tests.support.analysis.incidents import DAY, HOST, SUBNET, answered, inside, outside
from tests.support.analysis.misses import NO_SUBNETS, ONE_SUM

STARTS = 1, 15
SEED, PAIRS = 1, int(os.environ.get("HUNT_PAIRS", "12"))  # A large number tries all.


def hosts(count, among):
    return SUBNET + np.arange(count) % among


# How many hours each lasts, and the cells of one of them. `at` is its first hour.
INCIDENTS = {
    "scan": (1, lambda h, at: [cells(HOST, outside(3000, h), 1)]),
    "answered scan": (1, lambda h, at: [cells(HOST, outside(3000, h), 1), cells(outside(900, h), HOST, 1)]),
    "small scan": (1, lambda h, at: [cells(HOST, outside(90, h), 1)]),
    "same small scan": (1, lambda h, at: [cells(HOST, outside(70, 30), 1)]),
    "slow scan": (7, lambda h, at: [cells(HOST, outside(12, h), 1)]),
    "sweep": (1, lambda h, at: [cells(HOST, inside(199, h), 1)]),
    "answered sweep": (1, lambda h, at: answered(HOST, inside(1200, h))),
    "small sweep": (2, lambda h, at: [cells(HOST, inside(14, h), 1)]),
    "slow sweep": (4, lambda h, at: answered(HOST, inside(40, h))),
    "flood": (1, lambda h, at: [cells(outside(300, h), HOST, 1)]),
    "answered flood": (1, lambda h, at: answered(outside(3000, h), HOST)),
    "slow flood": (7, lambda h, at: [cells(outside(86, h), HOST, 1)]),
    "answered slow flood": (7, lambda h, at: answered(outside(86, h), HOST)),
    "heavy flood": (1, lambda h, at: [cells(outside(20, h), HOST, 500)]),
    "long replies": (1, lambda h, at: answered(outside(10, h), HOST, 3000, 4000)),
    "burst": (1, lambda h, at: [cells(HOST, outside(20, h), 500)]),
    "trickle": (7, lambda h, at: [cells(HOST, outside(5, h), 300)]),
    "upload": (1, lambda h, at: answered(HOST, "198.51.100.7", 30_000, 6000)),
    "download": (1, lambda h, at: answered("198.51.100.7", HOST, 20_000, 3000)),
    "slow upload": (5, lambda h, at: [cells(HOST, outside(1, at), 1900)]),
    "beacon": (7, lambda h, at: [cells(HOST, outside(1, 100 + at), 12)]),
    "shared scan": (1, lambda h, at: [cells(hosts(3000, 100), outside(3000, h), 1)]),
    "shared sweep": (1, lambda h, at: [cells(hosts(500, 100), inside(500, h), 1)]),
    "small shared scan": (2, lambda h, at: [cells(hosts(80, 40), outside(80, h), 1)]),
    "carpet": (1, lambda h, at: [cells(outside(3000, h), hosts(3000, 200), 1)]),
    "answered carpet": (1, lambda h, at: answered(outside(3000, h), hosts(3000, 200))),
    "slow carpet": (7, lambda h, at: [cells(outside(1500, h), hosts(1500, 200), 1)]),
    "subnet's burst": (1, lambda h, at: [cells(hosts(30, 30), outside(30, h), 500)]),
    "subnet's trickle": (7, lambda h, at: [cells(hosts(30, 30), outside(30, h), 60)]),
    "scanned": (1, lambda h, at: answered(outside(1, h), hosts(250, 250))),
    "inside flood": (
        1,
        lambda h, at: answered(inside(20, h) + 65536 * 50 * np.arange(20) % 2**22, HOST, 900),
    ),
    "lopsided flood": (
        1,
        lambda h, at: [cells(outside(10, h), HOST, 3000), cells(outside(1, h), HOST, 30_000)],
    ),
    "slow download": (4, lambda h, at: answered(outside(1, at), HOST, 4000, 1000)),
    "outage": (3, lambda h, at: []),
}
SETTINGS = list(product(["idle", "server", "browsing"], [0, 1, 3]))  # The host's routine, and earlier days.


def traffic(routine, day, hour, incidents=()):
    rng = np.random.default_rng([DAYS.index(day), hour])
    due = [(name, at) for name, at in incidents if at <= hour < at + INCIDENTS[name][0]]
    found = [cells("10.9.0.1", "10.8.0.1", rng.integers(30_000, 60_000))]
    if routine != "idle" and "outage" not in dict(due):
        found += answered(HOST, "10.0.0.5", *rng.integers(400, 500, 2))
        found += answered(HOST, outside(1, 150 + DAYS.index(day)) + 256 * hour) * (routine == "browsing")
    return found + [own for name, at in due for own in INCIDENTS[name][1](hour, at)]


def store_with(routine, earlier, incidents):
    store = Memory(tile_cells=2000)
    for day in DAYS[-2 - earlier : -1]:
        store.publish(day, {h: traffic(routine, day, h, incidents * (day == DAY)) for h in HOURS})
    return store


def described(findings):
    """A figure for the whole day counts the peers of both incidents, and says so."""
    keys = "kind", "address", "hours", "peer", "direction"
    return sorted(
        str([*map(found.get, keys), "in the day" in found["why"] or found["value"]])
        for found in to_builtins(findings)
    )


@cache
def hunted(routine, earlier, *incidents):
    found = news(store_with(routine, earlier, incidents), DAY, site=HOME)
    assert len({one.id for one in found}) == len(found)
    return described(found)


def followed(state, routine, earlier, *incidents):
    """Follow the day as it fills. Each snapshot gets a glance, and then a whole hunt."""
    store, told = store_with(routine, earlier, ()), []

    def search(view, _):
        options = {"site": HOME, "recurring": False}
        return to_builtins([*hunt(view, is_glance=True, **options), *hunt(view, **options)])

    for end in 2, 10, 16, 24:
        store.publish(DAY, {h: traffic(routine, DAY, h, incidents) for h in range(end)})
        store.published[DAY] = replace(store.published[DAY], created_s=start_s(DAY) + 3600 * end - 1)
        options = {"webhook": None, "on_finding": told.append, "on_note": lambda _: None}
        with closing(Follower(store, Selection((DAY,)), search, state, **options)) as follower:
            follower.turn()
            follower._collect(600)
    assert len({one["id"] for one in told}) == len(told)
    return described(told)


def check(together, alone):
    expected = sorted({*alone[0], *alone[1]})
    # What is too small for a finding by itself may add up to one with the other.
    assert (together if all(alone) else [own for own in together if own in expected]) == expected


KNOWN = [
    (first, second, ("server", 1))
    for first, second in [
        ("sweep", "answered flood"),
        ("scan", "answered flood"),
        ("small scan", "answered flood"),
        ("small sweep", "burst"),
        ("slow flood", "heavy flood"),
        ("slow flood", "download"),
    ]
]
TWICE = [(name, name, ("server", 1)) for name in ("outage", "small sweep", "same small scan")]
ALL = list(product(INCIDENTS, INCIDENTS, SETTINGS))
DRAWN = random.Random(SEED).sample(ALL, min(PAIRS, len(ALL)))
MERGED = ("same small scan", "answered slow flood", ("browsing", 1))
PAIRED = [pytest.param(*own, marks=[ONE_SUM] * (own == MERGED)) for own in (*KNOWN, *TWICE, *DRAWN)]


@pytest.mark.parametrize(("first", "second", "setting"), PAIRED, ids=str)
def test_a_hunt_lists_both_as_it_lists_each(first, second, setting):
    both = list(zip((first, second), STARTS, strict=True))
    alone = [hunted(*setting, one) for one in both]
    assert all(alone) or (first, second, setting) not in KNOWN + TWICE
    check(hunted(*setting, *both), alone)


@pytest.mark.parametrize(("first", "second", "setting"), [*TWICE, *DRAWN[: PAIRS // 6]], ids=str)
def test_a_follower_tells_of_both_as_it_tells_of_each(tmp_path, first, second, setting):
    both, setting = list(zip((first, second), STARTS, strict=True)), (setting[0], setting[1] or 1)
    alone = [followed(tmp_path / str(one), *setting, one) for one in both]
    assert all(alone) or (first, second, setting) not in TWICE
    check(followed(tmp_path / "both", *setting, *both), alone)


@NO_SUBNETS
def test_a_scan_that_is_small_for_each_host_that_shares_it_is_found():
    assert hunted("server", 1, ("shared scan", 1))
