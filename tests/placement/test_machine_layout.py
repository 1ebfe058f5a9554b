"""However nodes share machines, the homes of a blob outlast as many machines as the cluster allows."""

import random
from collections import Counter
from itertools import combinations

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.control.audit.blob_index import Holding
from hypersum.control.audit.compare import Audit
from hypersum.control.state import slot_plans
from hypersum.control.state.slot_plans import Space
from hypersum.plan.stored import Stripe
from hypersum.protocol.api import Group, Member
from hypersum.protocol.machines import catalog_survived, survived
from hypersum.protocol.placement import Layout
from hypersum.protocol.repairs import Stock
from tests.support.placement.layouts import assert_survives, changed, settled, written

# A word for each machine, with the zone of each of its nodes.
SHAPES = [
    "abcabcabc",
    "aaaa aaaa",
    "aaaaaaaaaa b",
    "aaa bbb ccc",
    "aaaaa a a",
    "aa aa aa aa",
    "aa bb cc aa bb",
    "aa bb cc aa bb cc",
    "aaaaa a a a a a",
    "aaaaa aaaaa bbbbb bbbbb c c",
    "aaa aaa aaa bbb bbb bbb",
    "aaaa a aa bbb b bb c ccccc d dd",
    "ab ca bc ab ca bc",
    "abc abc abc",
    "aaa bbb ccc " * 5,
]


def members_of(shape):
    machines = enumerate(shape.split())
    return [Member(f"m{m}:{n}", f"m{m}:{n}", z, 1) for m, zones in machines for n, z in enumerate(zones)]


def founded(members, rng, step=1):
    layout = Layout([])
    for at in range(0, len(members), step):
        layout = settled(changed(layout, members=members[at : at + step]), rng)
    return layout


def blind(members):
    """Return them as a release saw them that took each node for a machine."""
    return [replace(member, machine=member.id) for member in members]


def outlasted(layout, places, needed):
    """Try every loss of one machine, and then of two."""
    shards = [{layout.members[node].machine for node in nodes} for nodes in places]
    machines = {"", "spare"}.union(*shards)

    def is_outlasted(count):
        losses = map(set, combinations(machines, count))
        return all(sum(bool(shard - lost) for shard in shards) >= needed for lost in losses)

    return is_outlasted(1) + is_outlasted(2)


def assert_spread(layout, stripes):
    best = min(2, len({member.machine for member in layout.ring}) - 1)
    for stripe in stripes:
        assert_survives(layout, stripe)
        assert outlasted(layout, layout.shard_homes(stripe), len(stripe.sizes)) == best, stripe


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("shape", SHAPES)
def test_new_blobs_are_spread_and_stay_so_through_turnover(shape, seed):
    members, rng = members_of(shape), random.Random(f"{shape} {seed}")
    layout = founded(rng.sample(members, len(members)) if seed else members, rng)
    stripes = list(written(layout, rng))
    assert any(len(stripe.sizes) > 1 for stripe in stripes) == layout.can_code(layout.ring)
    for stripe in stripes:  # A writer's own choice needs no repair.
        assert {node for home in layout.shard_homes(stripe) for node in home} == {
            layout.homes[slot] for slot in stripe.holders
        }
    for step in range(8):
        assert_spread(layout, stripes)
        node, name = rng.choice(layout.ring), f"new{step}"
        changes = [
            [Member(name, "", rng.choice("abc"), 1)],
            [Member(name, "", node.zone, 1, machine=node.machine)],
            [replace(node, state="draining")],
            [replace(other, state="draining") for other in layout.ring if other.machine == node.machine],
        ]
        if len((after := changed(layout, members=rng.choice(changes))).ring) >= 3:
            layout = settled(after, rng)


@pytest.mark.parametrize("shape", SHAPES)
def test_blobs_that_were_placed_by_node_get_homes_on_different_machines(shape):
    members, rng = members_of(shape), random.Random(shape)
    before = founded(blind(members), rng)
    after = settled(changed(before, members=members), rng)
    stripes = list(written(before, rng))
    assert_spread(after, stripes)
    if after.can_code(after.ring):  # Then no stripe needs full copies.
        assert {len(home) for s in stripes if len(s.sizes) > 1 for home in after.shard_homes(s)} <= {1}
    assert settled(after, rng).groups == after.groups


@pytest.mark.slow
def test_a_large_cluster_of_uneven_machines_gives_each_slot_of_a_group_its_own():
    rng = random.Random(0)
    members = members_of(" ".join("abc"[n % 3] * rng.randint(1, 5) for n in range(670)))
    fresh = founded(members, rng, step=len(members))
    upgraded = settled(changed(founded(blind(members), rng, step=len(members)), members=members), rng)
    for layout in fresh, upgraded:
        for group in layout.groups:
            slots = layout.slots(group).values()
            assert len({member.machine for member in slots}) == 9
            assert Counter(member.zone for member in slots) == dict.fromkeys("abc", 3)
        assert {len(layout.groups_of(node)) for node in layout.members} <= {9, 10, 11}


def test_neither_evening_out_nor_a_full_disk_takes_a_machine_from_a_group():
    layout = founded(members_of("aaaaaaaa a a a a a"), random.Random(0))
    sizes = {group.id: dict.fromkeys(group.nodes, 100) for group in layout.groups.values()}
    disks = {n: Space(100 * len(layout.groups_of(n)), 10**5, 10**5, 10**5) for n in layout.members}
    stuck = {(group, "m5:0") for group in layout.groups}
    for plan in (
        slot_plans.evened(layout, disks, sizes),
        slot_plans.mended(layout, disks, sizes, disks, stuck, vacated=stuck),
    ):
        after = changed(layout, slot_plans.outcome(plan))
        assert {len({m.machine for m in after.slots(group).values()}) for group in after.groups} == {6}


def test_the_number_of_machines_survived_is_that_found_by_trying_every_loss():
    layout, rng, seen = Layout(members_of("aaa aa aa a a a a a")), random.Random(0), set()
    for _ in range(2000):
        (shards, needed), most = rng.choice([(1, 1), (6, 4)]), rng.randint(1, 3)
        counts = [rng.choice([0, 1, 1, 1, 1, most, most]) for _ in range(shards)]
        places = [rng.sample(list(layout.members), count) for count in counts]
        expected = outlasted(layout, places, needed)
        assert survived(layout, places, needed) == expected
        seen.add((needed, expected))
    assert len(seen) == 6


@pytest.mark.parametrize(
    ("machines", "expected"), [("a", 0), ("abc", 1), ("aab", 0), ("abcde", 2), ("aabcd", 1), ("aaabc", 0)]
)
def test_the_catalog_needs_the_machines_of_most_control_nodes(machines, expected):
    assert catalog_survived(Member("", f"{name}:1", "a", 1) for name in machines) == expected


@pytest.mark.parametrize(
    ("address", "machine"), [("10.0.0.1:7400", "10.0.0.1"), ("Big:7410", "big"), ("[::1]:7400", "[::1]")]
)
def test_a_member_recorded_without_a_machine_is_on_its_host(address, machine):
    record = msgspec.msgpack.encode({"id": "n", "address": address, "zone": "a", "cores": 1})
    assert msgspec.msgpack.decode(record, type=Member).machine == machine


def test_a_surplus_copy_stays_while_it_is_the_only_one_on_its_machine():
    """The blob is moving from m2 to m3, and has a stray copy on m0. Three nodes would be left without m2."""
    layout = Layout(members_of("aa a a a"), [Group("g", ("m0:0", "m1:0", "m3:0"), ("m0:1", "m2:0"))])
    stocks = {n: Stock({} if n == "m3:0" else {"blob": 9}, frozenset(["blob"])) for n in layout.members}
    audit = Audit(layout, stocks, ())
    for node in sorted(stocks, reverse=True):
        audit.take_stock(node)
    audit.add(Holding(Stripe("blob", ("@g.0", "@g.1", "@g.2"), (9,), ()), "matrix", ("2027-01-04",)))
    assert audit.removals == {"m0:1": ["blob"]}
