"""Versions, deletions and `health` rest on what the nodes have now, and not on an earlier finding."""

import asyncio
from itertools import cycle, islice
from unittest.mock import patch

import pytest

from hypersum.client import health
from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.scheduler import Rounds
from hypersum.errors import Busy, HypersumError, Unavailable
from hypersum.node.captures import Captures
from hypersum.node.transport import peer_route
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Inventory
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.days import is_readable
from tests.support.simulation.lost_data import FILES, failing_rounds, lose


async def added_up(zones="abc", audit_every_s=1, **settings):
    cluster = Cluster(FILES, zones, Settings(audit_every_s=audit_every_s, **settings))
    await cluster.start_all()
    for file in FILES:
        await cluster.send(file)
    while cluster.judge.day(DAY).included < len(FILES):
        await asyncio.sleep(1)
    return cluster


async def published(**settings):
    cluster = await added_up(**settings)
    await cluster.publish(api.Publish, DAY)
    await asyncio.sleep(40)
    return cluster


def last_upload(cluster):
    return cluster.judge.receipts(DAY)[-1].segment.upload


async def striping(files):
    await (cluster := Cluster(files, "abcabc", Settings(audit_every_s=1), piece_bytes=512)).start_all()
    return cluster


async def send_and_lose(cluster, file):
    """Only its leaves stay."""
    await cluster.send(file, form=bytes)
    await lose(cluster, f"{last_upload(cluster)}.stripe")


async def is_refused(cluster, call, text):
    """Ask each living node in turn. A dead one's silence would pass for a refusal, and hide the reason."""
    living = [member for member in cluster.members if not cluster.host(member).process.dead]
    for count, member in enumerate(islice(cycle(living), 15), 1):
        with pytest.raises(HypersumError) as refusal:
            await cluster.ask_once(call, through=member)
        await asyncio.sleep(1)
        # The tenth may come while an audit is owed, which is then the only reason that it gives.
        if count >= 10 and "have not been counted" not in str(refusal.value):
            break
    refusal.match(text)


@pytest.mark.parametrize("lost", [".tile", ".pages", ".receipts"])
def test_a_version_names_no_lost_blob(lost):
    async def scenario():
        cluster = await added_up(audit_every_s=3600)
        cluster.lose_everywhere(lost)
        await cluster.publish(api.Publish, DAY)
        assert is_readable(cluster) and cluster.judge.day(DAY).last_version == 1

    simulate(scenario(), 0)


def test_publish_of_a_published_day_returns_only_when_it_can_be_read():
    async def scenario():
        cluster = await published(audit_every_s=20)
        cluster.lose_everywhere(".tile")
        with pytest.raises(Busy, match="has no copy of"):
            await cluster.ask_once(api.Publish(DAY))
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 60)
        assert is_readable(cluster)

    simulate(scenario(), 0)


def test_a_day_that_cannot_be_mended_gains_no_version_until_it_can():
    async def scenario():
        cluster = await published(audit_every_s=5)
        cluster.lose_everywhere(".tile", last_upload(cluster))
        await asyncio.sleep(60)
        assert cluster.judge.day(DAY).last_version == 1
        await cluster.send(FILES[-1])
        await asyncio.sleep(60)
        assert cluster.judge.day(DAY).last_version == 2 and is_readable(cluster)

    simulate(scenario(), 0)


def test_a_day_is_not_given_up_while_a_resend_is_healing_it():
    lead = Runner.lead

    async def slow(runner, band):
        await asyncio.sleep(15)
        return await lead(runner, band)

    async def scenario():
        cluster = await added_up()
        with failing_rounds():
            cluster.lose_everywhere(".tile")
            await lose(cluster, last_upload(cluster))
            await cluster.ask(api.Publish(DAY))
            await asyncio.sleep(10)
        await cluster.ask(api.Delete(DAY, dry_run=True, give_up=True))
        with patch.object(Runner, "lead", slow):
            await cluster.send(FILES[-1])
            await is_refused(cluster, api.Delete(DAY, give_up=True), "may yet be published")
            await cluster.publish(api.Publish, DAY)
        assert is_readable(cluster)

    simulate(scenario(), 0)


def test_a_day_is_not_given_up_if_a_resend_heals_it_while_the_nodes_are_asked_for_its_leaves():
    may_count = Rounds.may_count

    async def scenario():
        async def overtaken(*arguments):
            answer = await may_count(*arguments)
            await cluster.send(files[0])
            return answer

        cluster = await striping(files := [file_of(0, start_s=0, packets=60, cells=5)])
        with failing_rounds():
            await send_and_lose(cluster, files[0])
            cluster.lose_everywhere(".leaves-")
        await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(40)
        await cluster.ask(api.Delete(DAY, dry_run=True, give_up=True))
        with failing_rounds(), patch.object(Rounds, "may_count", overtaken):
            await is_refused(cluster, api.Delete(DAY, give_up=True), "nothing of .* is known to be lost")
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert is_readable(cluster)

    simulate(scenario(), 0)


def test_a_day_with_lost_tiles_is_not_given_up_for_captures_that_are_only_out_of_reach():
    async def scenario():
        cluster = await added_up()
        with patch.object(Captures, "open_shard", side_effect=Unavailable("no holder answers")):
            cluster.lose_everywhere(".leaves-")
            await lose(cluster, ".tile")
            await cluster.ask(api.Publish(DAY))
            await asyncio.sleep(5)
            await is_refused(cluster, api.Delete(DAY, give_up=True), "may yet be published")
        await cluster.publish(api.Publish, DAY)
        assert is_readable(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("returns", [True, False])
def test_a_day_is_not_given_up_while_a_silent_node_has_the_leaves_of_its_lost_capture(returns):
    async def scenario():
        cluster = await striping(files := [file_of(0, start_s=0, packets=60, cells=5)])
        with failing_rounds():
            await send_and_lose(cluster, files[0])
            *_, holder = (m for m in cluster.members if any(".leaves-" in b for b in cluster.disks[m].blobs))
            cluster.host(holder).kill(silent=False)
            await asyncio.sleep(20)
        await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(40)
        await is_refused(cluster, api.Delete(DAY, give_up=True), f"node {holder.id}")
        if returns:
            cluster.start(holder)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
            assert is_readable(cluster)
        else:
            await asyncio.sleep(Settings().give_up_node_s)
            await asyncio.wait_for(cluster.ask(api.Delete(DAY, dry_run=True, give_up=True)), 60)

    simulate(scenario(), 0)


def test_the_leaves_of_a_lost_capture_are_trusted_again_once_they_are_back():
    async def scenario():
        cluster = await striping(files := [file_of(0, start_s=0, packets=60, cells=5)])
        with failing_rounds():
            await send_and_lose(cluster, files[0])
            *_, disk = (d for d in cluster.disks.values() if any(".leaves-" in blob for blob in d.blobs))
            away = {blob: disk.blobs.pop(blob) for blob in list(disk.blobs) if ".leaves-" in blob}
        await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(40)
        await cluster.ask(api.Delete(DAY, dry_run=True, give_up=True))
        disk.blobs.update(away)
        with pytest.raises(Busy):
            await cluster.ask_once(api.Delete(DAY, give_up=True))
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert is_readable(cluster)

    simulate(scenario(), 0)


def test_a_salvage_adds_a_lost_capture_by_its_leaves_though_another_has_lost_those_too():
    async def scenario():
        files = [file_of(n, start_s=100 * n, packets=60, cells=5) for n in range(3)]
        cluster = await striping(files)
        with failing_rounds():
            await cluster.send(files[0], form=bytes)
            for file in files[1:]:
                await send_and_lose(cluster, file)
            cluster.lose_everywhere(f"{last_upload(cluster)}.leaves-")
        await asyncio.sleep(40)
        salvaged = await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 90)
        assert (salvaged.included, len(salvaged.left_out)) == (2, 1)

    simulate(scenario(), 0)


@pytest.mark.parametrize("audit_every_s", [1, 30])
def test_the_captures_of_a_lost_matrix_are_not_deleted(audit_every_s):
    async def scenario():
        cluster = await published(audit_every_s=audit_every_s)
        cluster.lose_everywhere(".tile", last_upload(cluster))
        await is_refused(cluster, api.Delete(DAY, captures_only=True), "matrix of")
        await cluster.send(FILES[-1])
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert is_readable(cluster)

    simulate(scenario(), 0)


def test_captures_are_not_deleted_for_what_an_audit_saw_of_the_version_before():
    async def scenario():
        cluster = await published()
        cluster.host(off := cluster.members[2]).kill(silent=False)
        await asyncio.sleep(10)
        await cluster.publish(api.Rebuild, DAY)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.ask(api.Delete(DAY, captures_only=True)), 30)
        cluster.start(off)
        await asyncio.wait_for(cluster.ask(api.Delete(DAY, captures_only=True)), 60)

    simulate(scenario(), 0)


def test_health_is_never_ok_with_lost_data_after_a_change_of_coordinator():
    async def scenario():
        cluster = await published()
        await lose(cluster, CAPTURES)
        await cluster.blackout(None, 1)
        for _ in range(500):
            status = await cluster.ask(api.GetStatus())
            assert {"lost-data", "unchecked"} & {reason.kind for reason in health.judge(status, [], 0)}
            await asyncio.sleep(0.02)
        assert not status.upkeep.unchecked

    simulate(scenario(), 0)


def test_one_slow_clock_does_not_shorten_the_time_of_a_replaced_version():
    async def scenario():
        cluster = await published(keep_versions_s=100)
        cluster.host(leader := await cluster.coordinator()).kill(silent=False)
        cluster.host(next(member for member in cluster.members if member != leader)).process.skew_s = -7200
        await cluster.publish(api.Rebuild, DAY)
        cluster.start(leader)
        await asyncio.sleep(30)
        await cluster.ask(api.FindManifest(DAY, version=1))
        await asyncio.sleep(120)
        with pytest.raises(HypersumError, match="has expired"):
            await cluster.ask(api.FindManifest(DAY, version=1))

    simulate(scenario(), 0)


def test_a_large_clusters_coordinator_asks_for_a_versions_blobs_through_relays():
    async def scenario():
        file = file_of(0, start_s=0, packets=200)
        await (cluster := Cluster([file], "abc" * 22, Settings(tile_cells=16))).start_all()
        await cluster.send(file)
        with patch.object(cluster.network, "request", wraps=cluster.network.request) as request:
            await cluster.publish(api.Publish, DAY)
        asked = {call.args[:2] for call in request.call_args_list if call.args[3] == peer_route(Inventory)}
        coordinator = (await cluster.coordinator()).address
        assert len(asked) > 10 and not cluster.judge.broken
        assert not {to for by, to in asked if by == coordinator}

    simulate(scenario(), 0)
