"""Where a sender may put a stripe's shards, against trying every loss."""

from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from hypersum.errors import Corrupt
from hypersum.node.assembly import lost_nodes, stored_as
from hypersum.node.seals import Kept
from hypersum.plan.stored import shard_name
from hypersum.protocol.api import Group, Member
from hypersum.protocol.placement import Layout

MEMBERS = [Member(str(n), f"n{n}:1", "abc"[n % 3], 1, control=False) for n in range(9)]
LAYOUT = Layout(MEMBERS, [Group("0", tuple(member.id for member in MEMBERS))])


def sent(places):
    """Shards of zeros, each given as its index and its node."""
    names = [shard_name(f"captures/1.stripe-0-{index}", b"sum") for index in range(6)]
    return [
        (
            f"@0.{node}",
            Kept(names[index], str(node), MEMBERS[node].disk, 1, b"sum", b"\0", 0),
        )
        for index, node in places
    ]


@given(st.permutations(range(9)), st.lists(st.tuples(st.integers(0, 5), st.integers(0, 8)), max_size=3))
def test_a_stripe_is_taken_just_if_it_outlasts_any_two_machines_and_any_zone(nodes, copies):
    places = [*enumerate(nodes[:6]), *copies]
    losses = [*combinations(range(9), 2), *(range(zone, 9, 3) for zone in range(3))]
    safe = all(len({index for index, node in places if node not in lost}) >= 4 for lost in losses)
    assert (not lost_nodes([sent(places)], LAYOUT, (), 3)) == safe


def test_a_second_copy_must_equal_its_shard():
    *own, (slot, copy) = sent([*enumerate(range(6)), (0, 1)])
    assert len(stored_as("1", [[*own, (slot, copy)]]).stripes[0].holders) == 6
    with pytest.raises(Corrupt, match="copies"):
        stored_as("1", [[*own, (slot, replace(copy, checksum=b"other"))]])


def test_a_stripe_may_not_name_a_slot_twice():
    """Audits go by the slots, and would put both shards on one node."""
    (slot, first), (_, second), *rest = sent(enumerate(range(6)))
    with pytest.raises(Corrupt, match="slot twice"):
        stored_as("1", [[(slot, first), (slot, second), *rest]])


def test_a_stripe_with_two_shards_on_one_machine_is_not_taken():
    layout = Layout([*MEMBERS, replace(MEMBERS[3], machine=MEMBERS[0].machine)], LAYOUT.groups.values())
    assert lost_nodes([sent(enumerate((0, 1, 2, 3, 4, 5)))], layout, (), 3)
    assert not lost_nodes([sent(enumerate((0, 1, 2, 6, 4, 5)))], layout, (), 3)
