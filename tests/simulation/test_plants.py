"""Planted bugs that a drawn schedule meets only by luck. Each scenario passes, and fails with its plant."""

import asyncio
import re
from contextlib import ExitStack, suppress
from unittest.mock import patch

import pytest

from hypersum.control.audit.auditor import Auditor
from hypersum.control.rounds.runner import Runner
from hypersum.errors import HypersumError, Unavailable
from hypersum.protocol import api
from hypersum.store.journal import Journal
from tests.simulation.loop import DAY, simulate
from tests.simulation.plants import PLANTS
from tests.support.simulation import lost_data
from tests.support.simulation.lost_data import failing_rounds, lose
from tests.support.simulation.restores import FILES, publish, started


async def until(condition):
    while not condition():
        await asyncio.sleep(0.5)


async def lose_the_catalog_while_the_journal_is_stuck():
    await publish(cluster := await started(), FILES[:1], DAY)
    await asyncio.sleep(10)
    with patch.object(Journal, "_batch", side_effect=Unavailable("no node answers")) as writes:
        await cluster.send_once(FILES[1])
        with suppress(Unavailable):
            await cluster.ask_once(api.GetDay(DAY))
        await until(lambda: writes.called)
        assert len(cluster.judge.receipts(DAY)) == 2
        for member in cluster.members[:3]:
            cluster.host(member).kill(silent=False)
    await cluster.lose_the_catalog({})
    await cluster.restore()
    return cluster


async def roll_the_catalog_back_past_an_acknowledgement():
    await publish(cluster := await started(), FILES[:1], DAY)
    old = dict(cluster.stored.sealed)
    await cluster.send(FILES[1])
    await cluster.ask(api.GetDay(DAY))
    await asyncio.sleep(10)
    await cluster.lose_the_catalog(old)
    assert cluster.judge.restoring
    await cluster.restore()
    return cluster


async def lose_a_copy_between_two_orders_to_delete_a_surplus_one():
    await publish(cluster := await started("aaaa"), FILES[:1], DAY)
    await asyncio.sleep(40)
    blob, disks = cluster.judge.day(DAY).newest.manifest.ref.blob, cluster.disks.values()
    home, spare = (next(disk for disk in disks if disk.has_sound(blob) == has) for has in (True, False))
    spare.blobs[blob], remove, ordered = home.blobs[blob], Auditor._remove, []

    async def lose_the_first_order(auditor, removals):
        if ordered or blob not in removals.get(spare.node, ()):
            return await remove(auditor, removals)
        ordered.append(blob)
        home.lose(blob)

    with patch.object(Auditor, "_remove", lose_the_first_order):
        await until(lambda: blob not in spare.blobs)
    assert ordered
    return cluster


async def salvage_just_after_the_snapshot_was_out_of_reach():
    """That snapshot is the only place of a lost capture's packets."""
    cluster, files = await lost_data.started(), lost_data.FILES
    for file in files[:2]:
        await cluster.send(file)
    await until(lambda: cluster.judge.day(DAY).included == 2)
    with failing_rounds():
        await cluster.send(files[2])
        await lose(cluster, cluster.judge.receipts(DAY)[1].segment.upload)
    base, failed = Runner._base, []  # For each failure, whether the salvage had begun.

    async def fail_until_the_salvage_has_begun(runner, day):
        if any(failed):
            return await base(runner, day)
        failed.append(bool(runner._failures[DAY].salvage))
        raise Unavailable("no copy answers")

    with patch.object(Runner, "_base", fail_until_the_salvage_has_begun):
        await cluster.ask(api.Salvage(DAY))
    assert failed and cluster.judge.day(DAY).included == 3
    return cluster


@pytest.mark.parametrize("planted", [False, True])
@pytest.mark.parametrize(
    ("scenario", "plant", "complaint"),
    [
        (lose_the_catalog_while_the_journal_is_stuck, "answer-before-journal", "P1 .* has lost"),
        (roll_the_catalog_back_past_an_acknowledgement, "restore-takes-the-old-catalog", "P1 .* has lost"),
        (lose_a_copy_between_two_orders_to_delete_a_surplus_one, "stale-survey", "P3 .* is deleted"),
        (salvage_just_after_the_snapshot_was_out_of_reach, "unread-taken-for-lost", "P3 .* lost coverage"),
    ],
)
def test_a_scenario_breaks_a_promise_with_its_plant_alone(scenario, plant, complaint, planted):
    with ExitStack() as stack:
        for change in PLANTS[plant]() if planted else ():
            stack.enter_context(change)
        for seed in range(3):
            broken = simulate(scenario(), seed).judge.broken
            assert re.match(complaint, "".join(broken[:1])) if planted else not broken


def test_a_day_is_not_deleted_while_a_rebuild_is_owed_and_the_operator_waits_for_that():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        cluster.files = FILES[:1]
        with failing_rounds():
            await cluster.ask(api.Rebuild(DAY))
            with pytest.raises(HypersumError, match="not yet published"):
                await cluster.ask(api.Delete(DAY))
            with patch.object(cluster, "is_complete"):
                deleting = asyncio.ensure_future(cluster.send_all_and_delete())
                await asyncio.sleep(40)
            assert not deleting.done()
        await deleting
        day = cluster.judge.day(DAY)
        assert (day.receipts, day.last_version, cluster.judge.broken) == (0, 2, [])

    simulate(scenario(), 0)
