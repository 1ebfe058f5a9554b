"""Copies survive the loss of any two machines or one zone, as first placed and as inherited."""

import asyncio
import random
from collections import Counter
from contextlib import ExitStack
from itertools import combinations

import pytest
from msgspec.structs import replace

from hypersum.node.captures import _cut_stripe, _join_stripes
from hypersum.node.sending import Copier
from hypersum.plan.receipt import Ref, Stored
from hypersum.protocol import stripes
from hypersum.protocol.api import Member
from hypersum.protocol.placement import GROUP, Layout, stripe_name
from hypersum.store.blobs import Blobs

BLOB = "2027-01-04/1-0123456789abcdef.capture"
ROSTERS = ["aaa", "aab", "abc", "aaaaaa", "ababab", "aaaaaaab", "abcabcabc", "aaaaabbbc", "abc" * 14]


class InstantCopier(Copier):
    async def _put(self, *_):
        pass


def layout_of(zones):
    return Layout([Member(str(number), f"n{number}:1", zone, 1) for number, zone in enumerate(zones)])


def send(layout, node, data_stripes):
    count = data_stripes + 1 if data_stripes > 1 and layout.can_place(node, data_stripes + 1, ()) else 2
    copies = InstantCopier(None).spread(
        [(BLOB, None)] * count, layout.partners(node), layout.allowance(node, count)
    )
    holders = tuple(asyncio.run(copies))
    whole, striped = (holders, ()) if count == 2 else ((), holders)
    return Stored(Ref(BLOB, (node.id, *whole), 0, 1), b"", striped)


def assert_survives(layout, stored):
    homes = layout.capture_homes(stored)
    assert all(layout.members[node].state == "in" for _, node in homes)
    losses = list(combinations([node for _, node in homes], 2))
    zones = {member.zone for member in layout.ring}
    losses += [[m.id for m in layout.ring if m.zone == zone] for zone in zones if len(zones) > 1]
    for lost in losses:
        left = {blob for blob, node in homes if node not in lost}
        assert BLOB in left or len(left) >= len(stored.stripe_holders) - 1 > 0, (homes, lost)


def without(layout, leaver):
    gone = replace(leaver, state="out", heirs=layout.heirs(leaver, ()))
    return Layout([gone if member.id == leaver.id else member for member in layout.members.values()])


@pytest.mark.parametrize("data_stripes", [1, 2, 4])
@pytest.mark.parametrize("zones", ROSTERS)
def test_a_capture_survives_any_two_machines_or_one_zone(zones, data_stripes):
    layout = layout_of(zones)
    for node in layout.ring:
        assert_survives(layout, send(layout, node, data_stripes))


@pytest.mark.parametrize(
    ("zones", "down", "placed"),
    [("aaaa", "", 3), ("abababab", "", 3), ("abababab", "a", 2), ("abababab", "b", 2)],
)
def test_a_node_that_keeps_no_copy_never_gives_them_all_to_one_of_several_zones(zones, down, placed):
    layout = layout_of(zones)
    node = layout.ring[0]
    partners = [member for member in layout.partners(node) if member.zone != down]
    copies = InstantCopier(None).spread(
        [(BLOB, None)] * 3, partners, layout.allowance(node, 3, keeps_one=False)
    )
    holders = list(filter(None, asyncio.run(copies)))
    assert len(holders) == placed
    assert placed < 3 or {layout.members[holder].zone for holder in holders} == set(zones)


@pytest.mark.parametrize("data_stripes", [1, 4])
@pytest.mark.parametrize("zones", ["aaaaaa", "ababab", "abcabcabc", "aaaaabbbc", "abc" * 14])
def test_heirs_keep_that_promise_and_readers_find_them(zones, data_stripes):
    rng, first = random.Random(zones), layout_of(zones)
    for node in first.ring:
        layout, stored = first, send(first, node, data_stripes)
        everyone = replace(stored.whole, holders=stored.whole.holders + stored.stripe_holders)
        for _ in range(3):
            layout = without(layout, layout.members[rng.choice(layout.capture_homes(stored))[1]])
            assert_survives(layout, stored)
            candidates = {member.id for member in layout.candidates(everyone, ())}
            assert candidates >= {*everyone.holders, *(home for _, home in layout.capture_homes(stored))}


def test_copies_stay_within_fixed_groups():
    layout = layout_of("abc" * 14)
    sets = {
        frozenset(home for _, home in layout.capture_homes(send(layout, node, 4))) for node in layout.ring
    }
    assert len(sets) == len(layout.ring) // GROUP


def test_a_node_of_a_large_cluster_has_a_few_partners_in_every_zone():
    layout = layout_of("ab" * 1000 + "c")
    for node in layout.ring[:: GROUP * 20]:
        assert Counter(member.zone for member in layout.partners(node)) == {"a": 24, "b": 24, "c": 1}


@pytest.mark.parametrize("data_stripes", [2, 4])
@pytest.mark.parametrize("size", [1, 15, 16, 17, 63, 64, 65, 128, 201])
def test_stripes_rebuild_the_file_with_any_one_missing(tmp_path, monkeypatch, size, data_stripes):
    monkeypatch.setattr(stripes, "UNIT_BYTES", 16)
    (blobs := Blobs(tmp_path)).prepare()
    data, stored = (
        random.Random(size).randbytes(size),
        Stored(Ref(BLOB, (), 0, size), b"", ("",) * (data_stripes + 1)),
    )
    with ExitStack() as stack:
        whole, *parts = (stack.enter_context(blobs.draft()) for _ in range(data_stripes + 2))
        whole.write(data)
        for index, part in enumerate(parts):
            _cut_stripe(whole, stored, stripe_name(BLOB, index), part)
        for missing in parts:
            with blobs.draft() as rebuilt:
                _join_stripes([None if part is missing else part for part in parts], size, rebuilt)
                assert rebuilt.read(0, 2 * size) == data
