"""The nodes share the repair of a lost one."""

from collections import Counter
from itertools import count

import pytest

from hypersum.control.state import slot_plans
from hypersum.protocol.api import Member
from hypersum.protocol.placement import Layout


def test_an_empty_disk_gets_only_a_part_of_a_lost_nodes_slots():
    members, ids = [Member(str(n), f"n{n}:1", "abc"[n % 3], 1) for n in range(27)], map(str, count())
    layout = Layout(members, slot_plans.grown(Layout(members), ids.__next__))
    slots = layout.groups_of(lost := "0")
    others = [m.id for m in members[3::3]]
    empty = min(others, key=lambda node: len(set(slots) & set(layout.groups_of(node))))
    disks = {m.id: slot_plans.Space(0 if m.id == empty else 10**5, 10**6, 10**5) for m in members[1:]}
    sizes = {name: dict.fromkeys(layout.groups[name].nodes, 1000) for name in slots}
    mended = slot_plans.outcome(slot_plans.mended(layout, disks, sizes, disks.keys()))
    gains = Counter(node for group in mended for node in set(group.nodes) - {*layout.groups[group.id].nodes})
    assert gains.total() == len(slots) and lost not in gains
    assert gains[empty] == max(gains.values()) <= len(slots) / 3


@pytest.mark.parametrize(
    ("used", "is_pressing"),
    [
        pytest.param([58, 87, 87, 110], False, id="a backlog on half-empty disks"),
        pytest.param([30, 110, 110, 110], False, id="one slow machine"),
        pytest.param([87, 87, 87, 160], True, id="one will soon be full"),
        pytest.param([160, 160, 160, 185], True, id="all are nearly full"),
    ],
)
def test_slots_move_only_for_a_disk_that_would_fill_long_before_the_others(used, is_pressing):
    disks = {str(n): slot_plans.Space(size, 200, 190 - size) for n, size in enumerate(used)}
    assert slot_plans.is_pressing(disks) == is_pressing


def test_an_empty_disk_counts_as_new_only_if_it_lacks_slots_too():
    members = [Member(str(n), f"n{n}:1", "abc"[n % 3], 1) for n in range(10)]
    layout = Layout(members, slot_plans.grown(Layout(members[:9]), map(str, range(99)).__next__))
    for empty, is_new in ("0", False), ("9", True):
        disks = {m.id: slot_plans.Space(10 if m.id == empty else 100, 1000, 900) for m in members}
        assert slot_plans.has_new_disk(layout, disks) == is_new
