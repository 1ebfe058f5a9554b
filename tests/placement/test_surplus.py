"""Wherever a stripe's copies lie, an audit deletes all that it is safe without, and no other."""

import random
from itertools import combinations

import pytest

from hypersum.control.audit.blob_index import Holding
from hypersum.control.audit.compare import Audit
from hypersum.plan.stored import Stripe
from hypersum.protocol.api import Group, Member
from hypersum.protocol.placement import Layout, slot_name
from hypersum.protocol.repairs import Stock

NODES = tuple("012345678")
KEPT = Holding(Stripe("blob", tuple(slot_name("g", i) for i in range(6)), (9,) * 4, ()), "capture", ("day",))
AT_HOME = set(zip(NODES, KEPT.blobs, strict=False))


def audited(zones, copies, read):
    members = [Member(node, node, zone, 1, False) for node, zone in zip(NODES, zones, strict=True)]
    sizes = {node: {blob: 9 for own, blob in copies if own == node} for node in NODES}
    stocks = {n: Stock(sizes[n], frozenset(blob for own, blob in read if own == n)) for n in NODES}
    audit = Audit(Layout(members, [Group("g", NODES)]), stocks, ())
    for node in NODES:
        audit.take_stock(node)
    audit.add(KEPT)
    return audit.troubles["g"], {(node, blob) for node, blobs in audit.removals.items() for blob in blobs}


def is_safe(zones, copies):
    losses = *combinations(NODES, 2), *(NODES[n::3] for n in range(3) if len(set(zones)) > 1)
    return all(len({blob for node, blob in copies if node not in lost}) >= 4 for lost in losses)


def drawn():
    rng = random.Random(0)
    for _ in range(300):
        others = {(rng.choice(NODES), rng.choice(KEPT.blobs)) for _ in range(rng.randrange(16))}
        yield others | set(rng.sample(sorted(AT_HOME), rng.randint(4, 6)))


@pytest.mark.parametrize("zones", ["abc" * 3, "a" * 9])
def test_copies_are_called_missing_only_if_it_is_unsafe(zones):
    for copies in drawn():
        assert bool(audited(zones, copies, copies)[0].missing) != is_safe(zones, copies)


@pytest.mark.parametrize("zones", ["abc" * 3, "a" * 9])
def test_a_surplus_copy_goes_as_soon_as_those_that_were_read_are_safe(zones):
    for copies in drawn():
        staying = copies - (removed := audited(zones, copies, copies)[1])
        assert not removed & AT_HOME and (is_safe(zones, staying) or not removed)
        for node, blob in staying - AT_HOME:
            rest = staying - {(node, blob)}
            assert not is_safe(zones, rest) or blob not in {other for _, other in rest}
        for unread in staying if len(removed) > 1 else ():
            assert not audited(zones, copies, copies - {unread})[1]
