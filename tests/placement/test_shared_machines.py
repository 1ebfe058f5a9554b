"""Machines run several nodes each. What is on the disks outlasts as many machines as `status` says."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.audit.compare import Audit
from hypersum.control.uploads.stripe_placement import Slots
from hypersum.errors import Unavailable
from hypersum.node.captures import Captures
from hypersum.node.sending import Copier
from hypersum.node.storage import Storage
from hypersum.node.transport import Peers
from hypersum.protocol import api
from hypersum.protocol.uploads import OpenUpload
from hypersum.store.blob_names import new_owner
from tests.placement.disks import until_exact
from tests.placement.site import STRIPED, day_after, run
from tests.support.placement.holdings import held
from tests.support.placement.shared_machines import found, on_disks, stated, until_both_are

SIX = "aa bb cc aa bb cc"  # A word for each machine, with the zone of each of its nodes.


async def require_health(site):
    """After 15 s the disks may still be evening out. Nothing else may show, and that must end."""
    await asyncio.sleep(15)
    clean = 0
    async with asyncio.timeout(120):
        while clean < 3:
            reasons = await site.health()
            assert reasons.keys() <= {"moving"}, reasons
            clean = 0 if reasons else clean + 1
            await asyncio.sleep(site.settings.audit_every_s)


@pytest.mark.parametrize(
    ("shape", "expected", "is_coded"),
    [
        (SIX, 2, True),
        ("aaaa aa a a a a", 2, True),
        ("aaa aaa aaa aaa", 2, False),
        ("aaa bbb ccc", 2, False),
        ("aaaa aaaa", 1, False),
        ("abcabcabc", 0, True),
    ],
)
def test_what_is_written_is_spread_with_no_help_from_the_audits(tmp_path, shape, expected, is_coded):
    async def scenario(site):
        machines = await found(site, shape)
        await until_both_are(site, machines, expected)
        with patch.object(Audit, "_mend", lambda *given, **named: None):
            await site.fill(range(-4, 0), sizes=(STRIPED, STRIPED, 20))
            assert await on_disks(site, machines) == expected
        await until_exact(site, counts=({3}, {1} if is_coded else set()))
        await asyncio.sleep(15)
        assert (await stated(site), await site.health()) == (expected, {})

    run(scenario, tmp_path)


@pytest.mark.parametrize("shape", [SIX, pytest.param("aaa aaa aaa aaa", marks=pytest.mark.slow)])
def test_data_that_was_placed_by_node_moves_apart_and_the_truth_is_told_meanwhile(tmp_path, shape):
    async def scenario(site):
        machines = await found(site, shape, named=False)
        await site.fill(range(-4, 0), sizes=(STRIPED, STRIPED, 20))
        site.stop(*site.machines)
        for number, nodes in enumerate(machines):
            for node in nodes:
                node.runs_on = f"m{number}"
        go = asyncio.Event()
        with (
            patch.object(Storage, "fetch", held(Storage.fetch, go)),
            patch.object(Captures, "rebuild_shard", held(Captures.rebuild_shard, go)),
        ):
            await site.start(*site.machines)
            await asyncio.sleep(30)
            assert await stated(site) == await on_disks(site, machines) < 2
            assert "missing-copies" in await site.health()
            go.set()
        await until_both_are(site, machines, 2)
        await until_exact(site, counts=({3}, {1}) if shape == SIX else None)
        await require_health(site)
        site.destroy(*machines[-1], *machines[-2 if shape == SIX else 0])
        await site.publish(day_after(-1), api.Rebuild)

    run(scenario, tmp_path)


@pytest.mark.parametrize("give_up_node_s", [5, 600])
@pytest.mark.parametrize("after_s", [0, 10])
def test_a_file_waits_while_one_of_three_machines_is_off(tmp_path, give_up_node_s, after_s):
    async def scenario(site):
        machines = await found(site, "aaa bbb ccc")
        await site.fill([-2])
        site.stop(*machines[2])
        await asyncio.sleep(after_s)
        sending = asyncio.ensure_future(site.fill([-1]))
        await until_both_are(site, machines, 1)
        await asyncio.sleep(30)
        assert not (await site.ask(api.GetDay(day_after(-1)))).receipts
        assert "Uploads wait until three machines are up" in (await site.health())["lost-node"]
        await site.publish(day_after(-2), api.Rebuild)
        await site.start(*machines[2])
        await sending
        await until_both_are(site, machines, 2)

    run(scenario, tmp_path, give_up_node_s=give_up_node_s)


def test_repairs_and_drains_keep_copies_on_different_machines(tmp_path):
    async def scenario(site):
        machines = await found(site, f"{SIX} aa bb")
        await site.fill(range(-3, 0))
        site.destroy(*machines[7], machines[5][0])
        await site.fill([0])
        await asyncio.sleep(30)
        await until_both_are(site, machines, 2)
        for node in machines[6]:
            await site.drain(node)
            site.destroy(node)
            assert await on_disks(site, machines) == 2
        await until_exact(site)

    run(scenario, tmp_path)


def test_a_sender_is_offered_no_spare_on_a_machine_that_has_a_shard_or_another_spare(tmp_path):
    async def scenario(site):
        await found(site, f"{SIX} aa")
        coordinator, place, offers = await site.coordinator(), Slots._place, []

        def noting(*given):
            for placement in place(*given):
                offers.append(placement)
                yield placement

        with patch.object(Slots, "_place", noting):
            await site.fill([-1])
        members = coordinator.host.node.follower.layout.members
        assert {(len(offer.targets), len(offer.spares)) for offer in offers} == {(6, 1), (3, 4)}
        for offer in offers:
            assert len({members[target.node].machine for target in (*offer.targets, *offer.spares)}) == 7

    run(scenario, tmp_path)


def test_a_copy_that_fails_is_not_made_beside_another():
    slots = {name: api.Member(name, f"{name[0]}:1", "z", 1) for name in ("a1", "b1", "c1", "a2", "b2", "d1")}

    async def put(target):
        if target.id == "c1":
            raise Unavailable("it is off")
        return True

    copier = Copier(Peers("", "", None, {}))
    copying = copier.spread("blob", b"", slots, count=3, zone_limit=3, machine_limit=1, shortcut=put)
    assert asyncio.run(copying) == ["a1", "b1", "d1"]


def test_tiles_and_the_journal_stay_apart_when_nodes_refuse_them(tmp_path):
    async def scenario(site):
        machines = await found(site, "aaa aaa aaa a")
        writer, (refusing,) = machines[0][0], machines[3]
        storage, put = writer.host.node.storage, Copier._put

        async def refuse_some(copier, attempt, *given):
            if attempt.target.id == refusing.id:
                raise Unavailable("it is off")
            await put(copier, attempt, *given)

        with patch.object(Copier, "_put", refuse_some):
            for folder in *map(day_after, range(20)), "journal":
                ref = await site.on(
                    writer, storage.save(f"{folder}/{new_owner(10**9)}.x", b"x", durable=True)
                )
                assert len({storage.follower.layout.member(slot).machine for slot in ref.holders}) == 3

    run(scenario, tmp_path)


@pytest.mark.parametrize(("shape", "machines_used"), [("aaa aaa", 2), ("aaa bbb ccc", 3), ("aa bb cc aa", 3)])
def test_a_sender_is_spared_a_machine_that_it_cannot_reach_only_if_the_rest_will_do(
    tmp_path, shape, machines_used
):
    async def scenario(site):
        machines = await found(site, shape)
        avoid = frozenset(node.id for node in machines[-1])
        slots = (await site.coordinator()).host.node.election.coordinator.slots
        ((placement,),) = slots._place_runs(OpenUpload("tap", (1,), avoid=avoid))
        assert len(placement.targets) == 3
        assert len({slots._state.members[one.node].machine for one in placement.targets}) == machines_used
        assert avoid.isdisjoint(target.node for target in placement.targets) == (len(machines) > 3)

    run(scenario, tmp_path)
