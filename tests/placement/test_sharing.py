"""The nodes share the repair of a lost one."""

from collections import Counter
from itertools import count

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
