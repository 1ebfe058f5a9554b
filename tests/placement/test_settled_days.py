"""Workers list and count the days that can no longer change, and no one worker's word deletes anything."""

import asyncio
import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.audit import index_loader
from hypersum.control.audit.settled_lists import Count, CountCopies, ListBlobs
from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.stored import Stripe
from hypersum.protocol import api
from hypersum.protocol.placement import group_of, index_of, slot_name
from tests.placement.disks import kept_captures, sound_copies, until, until_exact
from tests.placement.site import day_after, run

AGES = -80, -41, -40
SETTINGS = {"keep_captures_s": 10, "keep_snapshots_s": 5, "keep_versions_s": 5}


async def settle(site):
    """Return the workers of a site whose days are all settled."""
    machines = await site.found("abc" * 3)
    await site.fill(AGES, sizes=[20])

    async def wrong():
        reader = (await site.coordinator()).host.node.election.coordinator.janitor._reader
        return kept_captures(site) or site.sent.keys() - reader.settled.keys()

    await until(wrong, 120)
    return machines[3:]


def copies_of_days(site):
    return {blob: nodes for blob, nodes in sound_copies(site.running).items() if blob[:10] in site.sent}


def test_a_new_coordinator_counts_and_repairs_settled_days_without_reading_them(tmp_path):
    async def scenario(site):
        workers, coordinator = await settle(site), await site.coordinator()
        before = (await site.ask(api.GetStatus())).usage
        with patch.object(index_loader, "read_manifest", wraps=index_loader.read_manifest) as reads:
            site.destroy(max(workers, key=lambda one: sum(blob[:10] in site.sent for blob in one.blobs())))
            site.stop(coordinator)
            await site.start(coordinator)
            await until_exact(site, counts=({3}, set()))
            await asyncio.sleep(30)
            assert (await site.ask(api.GetStatus())).usage == before and all(day.audited for day in before)
        assert not reads.called

    run(scenario, tmp_path, **SETTINGS)


def test_the_counts_find_a_missing_copy_garbage_and_a_loss(tmp_path):
    async def scenario(site):
        await settle(site)
        copies = copies_of_days(site)
        missing, littered, lost = (
            min(blob for blob in copies if blob.startswith(day_after(age)) and ".tile" in blob)
            for age in AGES
        )
        next(iter(copies[missing])).blobs()[missing].unlink()
        source = next(iter(copies[littered])).blobs()[littered]
        shutil.copy(source, garbage := source.with_suffix(".tile-999"))
        for machine in copies[lost]:
            machine.blobs()[lost].unlink()
        await asyncio.sleep(30)
        assert not garbage.exists() and copies_of_days(site) | {lost: copies[lost]} == copies
        assert [day.lost for day in (await site.ask(api.GetStatus())).usage] == [(), (), (lost,)]

    run(scenario, tmp_path, **SETTINGS)


def elsewhere(stripe):
    slots = (slot_name(group_of(stripe.holders), (index_of(slot) + 3) % 9) for slot in stripe.holders)
    return [replace(stripe, holders=tuple(slots))]


@pytest.mark.parametrize("lie", [elsewhere, lambda _: []], ids=["other holders", "no blobs"])
def test_one_workers_false_lists_move_nothing_and_strand_nothing(tmp_path, lie):
    async def scenario(site):
        workers = await settle(site)
        coordinator = (leader := await site.coordinator()).host.node.election.coordinator
        listers = coordinator.janitor._auditor.settled._workers(day_after(AGES[0])[:7])
        liar = next(m for at in listers for m in site.running if at.endswith(m.address) and m is not leader)
        handlers, lies = liar.host.node.handlers, []

        async def list_falsely(call, answer=handlers[ListBlobs]):
            lists = {day: records.decode(data, list[Stripe]) for day, data in (await answer(call)).items()}
            lies.extend(filter(None, lists.values()))
            return {day: records.encode([one for s in own for one in lie(s)]) for day, own in lists.items()}

        async def count_falsely(call):
            return Count(dict.fromkeys(call.days, 1), dict.fromkeys(coordinator.state.groups, True))

        handlers |= {ListBlobs: list_falsely, CountCopies: count_falsely}
        before = copies_of_days(site)
        await asyncio.sleep(60)
        assert lies and copies_of_days(site) == before
        others = (one for one in workers if one is not liar)
        drained = max(
            others, key=lambda one: sum(blob.startswith(day_after(AGES[0])) for blob in one.blobs())
        )
        await site.drain(drained)
        site.destroy(drained)
        assert {blob: len(nodes) for blob, nodes in copies_of_days(site).items()} == dict.fromkeys(before, 3)

    run(scenario, tmp_path, **SETTINGS)


@pytest.mark.slow
def test_a_settled_day_whose_manifest_is_lost_keeps_its_blobs_and_their_nodes(tmp_path):
    async def scenario(site):
        workers, day = await settle(site), day_after(AGES[0])
        for blob, machines in copies_of_days(site).items():
            for machine in machines if blob.startswith(day) and ".manifest" in blob else ():
                machine.blobs()[blob].unlink()
        before = copies_of_days(site)
        site.stop(*site.machines)
        await site.start(*site.machines)
        with pytest.raises(HypersumError, match=f"may hold parts of {day}"):
            await site.drain(max(workers, key=lambda one: sum(blob.startswith(day) for blob in one.blobs())))
        assert {blob: len(nodes) for blob, nodes in copies_of_days(site).items()} == dict.fromkeys(before, 3)

    run(scenario, tmp_path, **SETTINGS)


def test_no_repair_waits_for_a_slow_workers_lists(tmp_path):
    async def scenario(site):
        workers = await settle(site)
        coordinator = (leader := await site.coordinator()).host.node.election.coordinator
        listers = coordinator.janitor._auditor.settled._workers(day_after(AGES[0])[:7])
        slow = next(m for at in listers for m in site.running if at.endswith(m.address) and m is not leader)
        slow.host.node.handlers[ListBlobs] = lambda _: asyncio.sleep(50, {})
        with patch.object(type(coordinator.state), "slow", {slow.id}):
            site.destroy(max((one for one in workers if one is not slow), key=lambda one: len(one.blobs())))
            await until_exact(site, 40, counts=({3}, set()))

    run(scenario, tmp_path, **SETTINGS)
