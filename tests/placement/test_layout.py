"""Whatever happens to the table, the homes of a blob outlast any two machines or one zone."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from hypersum.control.state.clock import Clock
from hypersum.protocol.api import Member
from hypersum.protocol.placement import Layout
from tests.support.placement.layouts import assert_survives, changed, settled, written

SHAPES = [
    "aaa",
    "aab",
    "abc",
    "aaaaaa",
    "ababab",
    "aaaaaaab",
    "abcabcabc",
    "aaaaabbbc",
    "a" * 20 + "bc",
    "abc" * 14,
]


def founded(zones, rng, step=1):
    layout, members = Layout([]), [Member(str(n), f"n{n}:1", zone, 1) for n, zone in enumerate(zones)]
    for at in range(0, len(members), step):
        layout = settled(changed(layout, members=members[at : at + step]), rng)
    return layout


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("zones", SHAPES)
def test_blobs_stay_safe_through_turnover_and_changes_of_zone(zones, seed):
    layout = founded(zones, rng := random.Random(f"{zones} {seed}"))
    stripes = list(written(layout, rng))
    for step in range(12):
        for stripe in stripes:
            assert_survives(layout, stripe)
        node, zone = rng.choice(layout.ring), rng.choice("abcd")
        changes = [replace(node, zone=zone), Member(f"new{step}", "", zone, 1)]
        changes += [replace(node, state="draining")] * 2 * (len(layout.ring) > 3)
        layout = settled(changed(layout, members=[rng.choice(changes)]), rng)
        for group in layout.groups.values():
            assert max(Counter(filter(None, group.nodes)).values()) == 1


def test_a_large_cluster_has_few_different_groups_and_like_numbers_of_slots():
    layout = founded("abc" * 333, random.Random(0), step=999)
    assert len({frozenset(group.nodes) for group in layout.groups.values()}) == 111
    assert {len(layout.groups_of(node)) for node in layout.members} == {10}
    for group in layout.groups:
        assert Counter(member.zone for member in layout.slots(group).values()) == dict.fromkeys("abc", 3)


def test_a_node_that_leaves_changes_only_its_own_groups():
    before = founded("abc" * 333, rng := random.Random(0), step=999)
    after = settled(changed(before, members=[replace(before.members["500"], state="out")]), rng)
    moved = {slot for slot, node in before.homes.items() if after.homes[slot] != node}
    assert moved == {slot for slot, node in before.homes.items() if node == "500"}
    assert len({after.homes[slot] for slot in moved}) == 10


def test_time_is_that_of_most_nodes_and_runs_on_without_them():
    clock = Clock(wall_s=9000, steady_s=0)
    clock.heard("a", 9000, 0)
    clock.settle("abc")
    assert not clock.agreed
    clock.heard("b", 1000, 0)
    clock.heard("c", 1001, 0)
    clock.settle("abc")
    assert (clock.agreed, clock.now_s(5), clock.errors_s("abc")) == (True, 1006, {"a": 7999})
    clock.heard("b", 5000, 10)
    clock.settle("abc")
    assert clock.now_s(20) == 1021
