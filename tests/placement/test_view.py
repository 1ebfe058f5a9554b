"""Nodes that pass on only what has changed end up with just the coordinator's view."""

import random

import pytest
from msgspec.structs import replace

from hypersum.protocol.api import Group, Member
from hypersum.protocol.view import View
from hypersum.protocol.witness import Lineage


def history(draw, length):
    """Members join, and change back and forth, so that equal ones may have differed in between."""
    members, groups = {}, {}
    for number in range(1, length + 1):
        for node in map(str, draw.sample(range(12), 2)):
            members[node] = Member(
                node, f"{node}:1", "a", 1, state=draw.choice(["in", "out"]), changed=number
            )
        name = str(draw.randrange(5))
        groups[name] = Group(name, tuple(draw.sample(list(members), 2)), changed=number)
        yield View(
            f"term{number // 10}", number, (*members.values(),), (*groups.values(),), (), Lineage()
        ).sealed()


@pytest.mark.parametrize("seed", range(20))
def test_a_node_gets_the_right_view_or_knows_to_ask_for_all_of_it(seed):
    draw = random.Random(seed)
    views, others = list(history(draw, 30)), list(history(draw, 30))
    for index, newest in enumerate(views):
        for known in views[: index + 1]:
            assert newest.since(known.number).completed(known) == newest
        for known in *others, *views[index:]:
            assert newest.since(known.number).completed(known) in (newest, None)


def test_only_what_changed_travels_even_to_a_new_term():
    *_, before, after = history(random.Random(0), 30)
    news = after.since(before.number)
    assert before.term_id != after.term_id and (len(news.members), len(news.groups)) == (2, 1)
    assert after.since(0) == after


def test_a_zone_that_is_down_takes_few_bytes_in_a_heartbeat():
    members = [Member(f"{n:05}", "", "abc"[n % 3], 1) for n in range(20_000)]
    view = replace(next(history(random.Random(0), 1)), members=tuple(members))
    sets = [frozenset(m.id for m in members if m.zone == "b"), frozenset({"00001", "19999"}), frozenset()]
    assert view.unpack(packed := view.pack(*sets), 3) == sets and len(packed) < 100
