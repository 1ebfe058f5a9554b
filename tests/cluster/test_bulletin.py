"""Nodes that pass on only what changed end up with just the coordinator's roster."""

import random

import pytest
from msgspec import Struct

from hypersum.node.transport import peer_route
from hypersum.plan import records
from hypersum.protocol.api import Member
from hypersum.protocol.bulletin import Bulletin, Grant
from hypersum.protocol.messages import GetBulletin, Pulse
from hypersum.protocol.witness import Lineage, Witness


class ReleasedBulletin(Struct):
    """As release 0.1.0 reads and writes it."""

    id: str
    members: tuple[Member, ...]
    grants: tuple[Grant, ...]
    lineage: Lineage


def history(draw, reign, length):
    """Members join, and change back and forth, so that equal ones may have differed in between."""
    members, stamps = {}, {}
    for number in range(length):
        for node in map(str, draw.sample(range(12), 2)):
            members[node] = Member(node, f"{node}:1", "a", 1, state=draw.choice(["in", "out"]))
            stamps[node] = number
        yield Bulletin(f"{reign}-{number}", tuple(members.values()), (), Lineage(), tuple(stamps.values()))


def through_a_released_node(bulletin):
    return records.decode(
        records.encode(records.decode(records.encode(bulletin), ReleasedBulletin)), Bulletin
    )


@pytest.mark.parametrize("seed", range(20))
def test_any_node_can_bring_any_other_to_its_own_roster(seed):
    draw = random.Random(seed)
    issued = {b.id: b for reign in ("first", "second") for b in history(draw, reign, 30)}
    nodes, partial = [issued["first-0"]] * 6, 0
    for newest in issued.values():
        for _ in range(6):
            at, source = draw.randrange(len(nodes)), draw.choice([newest, *nodes])
            news = through_a_released_node(source) if draw.random() < 0.2 else source.since(nodes[at].id)
            nodes[at], partial = news.completed(nodes[at]) if news.partial else news, partial + news.partial
            assert (nodes[at].id, nodes[at].members) == (source.id, issued[source.id].members)
    assert partial > 50


def test_only_the_changed_members_travel():
    *_, before, after = history(random.Random(0), "reign", 30)
    assert len(after.since(before.id).members) == 2 < len(after.members)
    assert after.since("") == after.since("another-3") == after


def test_the_wire_keeps_its_released_names():
    assert peer_route(GetBulletin) == "/peer/get-view"
    assert records.decode(records.encode({}), GetBulletin) == GetBulletin(known="")
    pulse = Pulse("a:1", Witness("reign", 1), "reign-0", "a:1", frozenset(), halted=False)
    assert records.decode(records.encode(pulse), dict)["view"] == "reign-0"
