"""Machines are replaced, moved, cloned and switched off, and the same losses are still tolerated."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.rounds.scheduler import Rounds
from hypersum.errors import Denied, HypersumError, Unavailable
from hypersum.node.captures import Captures
from hypersum.node.label import declare_new
from hypersum.node.storage import Storage
from hypersum.protocol import api
from tests.placement.disks import (
    at_risk,
    copy_counts,
    kept_captures,
    promised,
    until,
    until_exact,
    until_safe,
)
from tests.placement.site import capture, day_after, run
from tests.support.placement.holdings import held

NINE = "abc" * 3


async def filled(site, zones=NINE, days=3):
    machines = await site.found(zones)
    await site.fill(range(-days, 0))
    return machines


async def count_up(site):
    roster = (await site.ask(api.GetStatus())).roster
    return len(roster.members) - len(roster.down), len(roster.members)


@pytest.mark.parametrize("zones", ["a" * 9, NINE])
def test_a_machine_that_takes_a_dead_ones_address_counts_once(tmp_path, zones):
    async def scenario(site):
        dead = (await filled(site, zones))[5]
        site.destroy(dead)
        await site.add(dead.zone, address=dead.address)
        await site.fill([0])
        await until_exact(site)
        assert await count_up(site) == (9, 9)
        await asyncio.sleep(5)  # The nodes report the last copy, and an audit confirms it.
        assert await site.health() == {}
        await until_exact(site, patience_s=0)

    run(scenario, tmp_path, give_up_node_s=300)


def test_health_clears_as_soon_as_the_copies_are_made(tmp_path):
    async def scenario(site):
        dead = (await filled(site))[5]
        site.destroy(dead)
        go = asyncio.Event()
        with (
            patch.object(Storage, "fetch", held(Storage.fetch, go)),
            patch.object(Captures, "rebuild_shard", held(Captures.rebuild_shard, go)),
        ):
            await site.add(dead.zone, address=dead.address)
            await asyncio.sleep(5)
            site.stop(other := site.machines[7])  # This owes a second audit, which finds no progress.
            await site.start(other)
            await asyncio.sleep(5)
            go.set()
        await until_exact(site)
        await asyncio.sleep(5)
        assert await site.health() == {}

    run(scenario, tmp_path, audit_every_s=300)


def test_copies_follow_a_change_of_zone(tmp_path):
    async def scenario(site):
        machines = await filled(site, "abc" * 4, days=6)
        for machine in machines[4], machines[5], machines[7]:
            site.stop(machine)
            machine.zone = "a"
            await site.start(machine)
        await until_exact(site)
        site.destroy(*(machine for machine in machines[1:] if machine.zone == "a"))
        await site.publish(day_after(-1), api.Rebuild)

    run(scenario, tmp_path)


def test_a_dead_node_is_given_up_on_after_two_whole_turnovers(tmp_path):
    async def scenario(site):
        workers = (await filled(site))[3:]
        for _ in range(2):
            old, workers = workers, await site.add("abcabc")
            for machine in old:
                await site.drain(machine)
                site.destroy(machine)
                assert at_risk(await promised(site), site.running) == []
        site.destroy(workers[0])
        await until_exact(site)
        assert await count_up(site) == (8, 9)

    run(scenario, tmp_path)


def test_copies_that_were_made_for_an_absent_node_go_when_it_is_back(tmp_path):
    async def scenario(site):
        for machine in await filled(site):
            site.stop(machine)
            await asyncio.sleep(25)
            await until_safe(site)
            await site.start(machine)
        await until_exact(site)

    run(scenario, tmp_path)


def test_an_older_version_outlasts_three_disks_being_replaced(tmp_path):
    async def scenario(site):
        machines = await filled(site, "aaaa", days=1)
        await site.fill([-1], sizes=[30])
        things = await promised(site)
        for machine in machines[1:]:
            site.destroy(machine)
            await site.start(machine)
            await until_safe(site)
        assert at_risk([thing for thing in things if "journal" not in thing[0][0]], site.running) == []
        assert await site.ask(api.FindManifest(day_after(-1), version=1))

    run(scenario, tmp_path)


def test_a_disk_that_is_started_under_another_id_and_address_keeps_its_slots(tmp_path):
    async def scenario(site):
        workers = (await filled(site))[6:]
        await until_exact(site)  # A shard that an upload did without is surplus, and goes anyway.
        machine = max(workers, key=lambda one: sum(".stripe" in name for name in one.blobs()))
        before = {name: path.stat().st_ino for name, path in machine.blobs().items() if ".stripe" in name}
        site.stop(machine)
        machine.id, machine.address = "moved", "moved:1"
        await site.start(machine)
        await until_exact(site)
        assert await count_up(site) == (9, 9)
        assert before and before.items() <= {n: p.stat().st_ino for n, p in machine.blobs().items()}.items()

    run(scenario, tmp_path, give_up_node_s=300)


def test_a_cloned_disk_says_why_it_is_refused_and_never_takes_over(tmp_path):
    async def scenario(site):
        original = (await filled(site))[4]
        site.boot(clone := site.machine(original.zone, copy_of=original, id=original.id))
        await asyncio.sleep(10)
        (failure,) = [duty.exception() for duty in clone.host.duties if duty.done()]
        assert "is a copy of the disk of node 4" in str(failure)
        site.stop(clone, original)
        with pytest.raises(HypersumError, match="is a copy of the disk of node 4"):
            site.boot(clone)
        clone.id = "other"
        declare_new(clone.folder)
        await site.start(original)
        await site.start(clone)
        await until_exact(site)
        assert await count_up(site) == (10, 10)

    run(scenario, tmp_path)


def test_a_cluster_of_one_grows_to_three_copies_and_then_to_zones(tmp_path):
    async def scenario(site):
        await filled(site, "a")
        assert await copy_counts(site) == ({1}, set())
        await site.add("a")
        await until_safe(site, spare=1)
        for zones in "a", "aa", "b", "bcc":
            await site.add(zones)
            await until_exact(site, counts=({3}, set()))

    run(scenario, tmp_path)


@pytest.mark.parametrize("zones", ["aaaaaa", "abcabc"])
def test_stripes_get_whole_copies_while_too_few_machines_are_left(tmp_path, zones):
    async def scenario(site):
        machines = await filled(site, zones)
        assert await copy_counts(site) == ({3}, {1})
        site.destroy(machines[5])
        await until_safe(site)
        await site.add(zones[5])
        await until_exact(site)

    run(scenario, tmp_path)


def test_health_says_that_nothing_is_copied_until_a_node_is_given_up_on(tmp_path):
    async def scenario(site):
        site.destroy((await filled(site))[4])
        await asyncio.sleep(20)
        message = (await site.health())["missing-copies"]
        assert "they are made again in 5 minutes" in message and "being made" not in message

        async def wrong():
            return (await site.health()).keys() - {"lost-node"}

        await until(wrong, 330)
        assert at_risk(await promised(site), site.running) == []

    run(scenario, tmp_path, give_up_node_s=300)


def test_a_node_takes_over_an_id_only_once_its_holder_is_silent(tmp_path):
    async def scenario(site):
        holder = (await filled(site, "abca"))[3]
        site.boot(twin := site.machine("a", id=holder.id))
        await asyncio.sleep(10)
        (failure,) = [duty.exception() for duty in twin.host.duties if duty.done()]
        assert str(failure) == "the node at n3:1 has the id 3: stop it, or give another --id"
        site.stop(twin, holder)
        await site.start(twin)
        await until_exact(site, counts=({3}, set()))
        assert await count_up(site) == (4, 4)

    run(scenario, tmp_path)


def test_a_drain_waits_for_a_node_that_falls_silent_with_the_last_copy(tmp_path):
    async def scenario(site):
        workers = (await site.found("a" * 9))[3:]
        holders = []
        while len(holders) < 3:  # The control nodes must stay.
            before = kept_captures(site)
            await asyncio.sleep(3)
            await site.send(capture(day_after(0), len(before)))
            (name,) = kept_captures(site) - before
            holders = [machine for machine in workers if name in machine.blobs()]
        *dead, last = holders
        site.destroy(*dead)
        await site.ask(api.Drain(last.id))
        site.network.cut |= {(m.address, last.address) for m in site.machines}
        asyncio.get_running_loop().call_later(15, site.network.cut.clear)
        await site.drain(last)
        assert not site.network.cut
        assert sum(name in machine.blobs() for machine in site.running if machine is not last) == 3

    run(scenario, tmp_path)


def test_health_names_a_node_that_is_switched_off_before_its_drain_has_ended(tmp_path):
    async def scenario(site):
        leaving = (await filled(site, "abcab"))[4]
        things = [thing for thing in await promised(site) if "journal" not in thing[0][0]]
        while await site.health():  # The first audit may still be standing back.
            await asyncio.sleep(1)
        with patch.object(Rounds, "closing", True):  # A close holds up the audit that would miss the copies.
            await asyncio.sleep(1)
            assert not await site.ask(api.Drain(leaving.id))
            site.stop(leaving)
            await asyncio.sleep(15)
            assert at_risk(things, site.running)
            assert await site.health() == {
                "lost-node": "no heartbeat from 4: start again, or `cluster drain` for good",
                "unchecked": "a loss might not be known yet: "
                "the copies have not been counted since a node came or went",
            }
        await site.drain(leaving, patience_s=60)
        assert not at_risk(things, site.running) and not await site.health()

    run(scenario, tmp_path, give_up_node_s=300)


def test_a_tap_whose_token_went_with_the_catalog_is_told_to_wait(tmp_path):
    async def scenario(site):
        follower = (await site.found("abca"))[3].host.node.follower
        with pytest.raises(Denied):
            follower.token("unknown")
        follower.heartbeat = replace(follower.heartbeat, halted=True, trusted=False)
        with pytest.raises(Unavailable, match="lost with the catalog"):
            follower.token("unknown")

    run(scenario, tmp_path)


def test_days_stay_readable_while_one_of_two_zones_is_off(tmp_path):
    async def scenario(site):
        machines = await filled(site, "aaaabbbb")
        site.stop(*machines[4:], coordinator := await site.coordinator())
        await site.start(coordinator)
        assert len(await site.ask(api.ListDays(), patience_s=15)) == 3
        await site.publish(day_after(-1), api.Rebuild)
        await site.start(*machines[4:])
        await until_exact(site, counts=({3}, set()))

    run(scenario, tmp_path)


def test_nothing_is_acknowledged_while_the_journal_would_have_too_few_copies(tmp_path):
    async def scenario(site):
        machines = await filled(site, days=1)
        site.stop(*machines[2:])
        await asyncio.sleep(10)
        with pytest.raises(TimeoutError):
            await site.ask(api.SignOff("tap", day_after(-1)), patience_s=30)
        await site.start(*machines[2:])
        await site.ask(api.SignOff("tap", day_after(-1)))

    run(scenario, tmp_path)


def test_control_nodes_of_a_large_cluster_give_up_their_data(tmp_path):
    async def scenario(site):
        control = (await filled(site))[:3]
        await site.add("abc" * 8)

        async def wrong():
            return [
                name for machine in control for name in machine.blobs() if ".stripe" in name or name[0] == "2"
            ]

        await until(wrong, 90)
        await until_exact(site)

    run(scenario, tmp_path)


@pytest.mark.parametrize("term_s", [2, 8])
def test_a_dead_nodes_copies_are_made_again_though_no_coordinator_lasts(tmp_path, term_s):
    async def scenario(site):
        dead = (await filled(site, days=1))[5]
        data = [thing for thing in await promised(site) if not thing[0][0].startswith("journal/")]
        site.destroy(dead)
        assert at_risk(data, site.running)
        for term in range(40 // term_s + 4):
            coordinator = await site.coordinator()
            if term > 1:
                assert dead.id in (await site.health())["lost-node"]
            await asyncio.sleep(term_s)
            site.stop(coordinator)
            site.boot(coordinator)
        members = (await site.ask(api.GetStatus())).roster.members
        assert [member.id for member in members if member.state == "out"] == [dead.id]
        assert term_s < 8 or not at_risk(data, site.running)

    run(scenario, tmp_path)
