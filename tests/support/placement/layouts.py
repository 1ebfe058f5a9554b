"""Changing a table of homes, and checking that blobs outlast machines."""

from itertools import combinations

from hypersum.control.state import slot_plans
from hypersum.control.state.slot_plans import Space
from hypersum.plan.stored import Ref, Stripe
from hypersum.protocol.placement import Layout


def changed(layout, groups=(), members=()):
    return Layout([*layout.members.values(), *members], [*layout.groups.values(), *groups])


def settled(layout, rng):
    layout = changed(layout, slot_plans.grown(layout, lambda: rng.randbytes(5).hex()))
    disks = {member.id: Space(0, 1, 0) for member in layout.ring}
    unsound = filter(slot_plans.unsound(layout, disks, disks), layout.groups.values())
    sizes = {group.id: {} for group in unsound}
    layout = changed(layout, slot_plans.outcome(slot_plans.mended(layout, disks, sizes, disks)))
    return changed(layout, slot_plans.outcome(slot_plans.evened_by_count(layout, disks)))


def written(layout, rng):
    for group in layout.groups:
        for count, sizes in (3, (1,)), (6, (1,) * 4):
            slots = rng.sample(list(slots := layout.slots(group)), len(slots))
            if holders := layout.choose(slots, count, striped=count > 3):
                yield Stripe("blob", tuple(holders), sizes, ())
            else:
                assert count > 3


def assert_survives(layout, stripe):
    homes = layout.shard_homes(stripe)
    nodes = {node for some in homes for node in some}
    assert nodes <= {member.id for member in layout.ring}
    assert nodes <= {member.id for member in layout.candidates(Ref("blob", stripe.holders[:1], 0, 0), ())}
    zones = {member.zone for member in layout.ring}
    losses = [{m.id for m in layout.ring if m.zone == zone} for zone in zones if len(zones) > 1]
    for lost in *losses, *combinations(nodes, 2):
        assert sum(bool(set(some).difference(lost)) for some in homes) >= len(stripe.sizes), (homes, lost)
