"""Neither a silent leaf, nor a merge, nor short terms hold a publication up."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest

from hypersum.control.rounds import runner
from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.stand_ins import StandIns
from hypersum.control.upkeep.janitor import Janitor
from hypersum.errors import Unavailable
from hypersum.node.pushing import Pushing
from hypersum.node.recounting import NodePieces
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.gathering import RUNS
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


@pytest.fixture(autouse=True)
def no_background_rounds(monkeypatch):
    monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 1e9)


async def with_files(count, zones, pause_s=0, unsent=0, **settings):
    files = [file_of(stream, start_s=0, packets=10) for stream in range(count + unsent)]
    await (cluster := Cluster(files, zones, Settings(**settings))).start_all()
    for file in files[:count]:
        await cluster.send(file)
        await asyncio.sleep(pause_s)
    return cluster


@pytest.mark.parametrize("own_sums", [False, True])
@pytest.mark.parametrize("how", ["paused", "killed"])
def test_holders_that_fail_as_a_round_begins_cost_only_their_own_pieces(how, own_sums, monkeypatch):
    monkeypatch.setattr("hypersum.plan.own_sums.MIN_LEAVES_A_NODE", 1 if own_sums else 16)
    lead, count, rounds, counted = Runner.lead, NodePieces._count_here, set(), []

    async def scenario():
        cluster, clock = await with_files(30, "abc" * 3), asyncio.get_running_loop().time
        held = [r.segment.pieces[0].leaves[0].ref.holders[0] for r in cluster.judge.receipts(DAY)]
        victims = sorted((m for m in cluster.members if not m.control), key=lambda m: held.count(m.id))[-2:]

        def failing(runner, band):
            for host in () if rounds else map(cluster.host, victims):
                host.kill(silent=False) if how == "killed" else setattr(host.process, "paused", True)
            rounds.add(band.round_id)
            return lead(runner, band)

        def counting(pieces, job):
            counted.append(job)
            return count(pieces, job)

        began_s = clock()
        with patch.object(Runner, "lead", failing), patch.object(NodePieces, "_count_here", counting):
            await cluster.ask_once(api.Publish(DAY), through=cluster.members[0])
            while not cluster.judge.day(DAY).publication and clock() < began_s + 5:  # In virtual time.
                await asyncio.sleep(0.1)
        assert cluster.judge.day(DAY).published == 30 and not cluster.judge.broken
        assert (len(rounds), len(counted)) == (1, sum(held.count(victim.id) for victim in victims))

    simulate(scenario(), 0)


def test_a_background_round_waits_for_a_busy_holder(monkeypatch):
    fetch, refused = Pushing.fetch, []

    async def scenario():
        cluster, clock = await with_files(6, "abc"), asyncio.get_running_loop().time
        until_s = clock() + 12

        async def busy(site, ref, *keys):
            if ".leaves-" in ref.blob and clock() < until_s:
                refused.append(ref)
                raise Unavailable("no answer")
            return await fetch(site, ref, *keys)

        with patch.object(Pushing, "fetch", busy), patch.object(StandIns, "_make") as remade:
            monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 0)
            cluster.host(await cluster.coordinator()).node.election.coordinator.rounds._due_s.clear()
            await asyncio.sleep(15)
        assert refused and not remade.called and cluster.judge.day(DAY).included == 6

    simulate(scenario(), 0)


def test_a_close_calls_its_leads_while_a_dead_nodes_pieces_are_counted_again():
    lead, count, led, counted = Runner.lead, NodePieces._count_here, asyncio.Event(), []

    async def leading(runner, band):
        await asyncio.sleep(1)
        assert counted, "the recount waits for a task to miss the leaf"
        led.set()
        return await lead(runner, band)

    async def counting(pieces, job):
        counted.append(job)
        await led.wait()
        return await count(pieces, job)

    async def scenario():
        cluster = await with_files(30, "abc" * 3)
        held = [r.segment.pieces[0].leaves[0].ref.holders[0] for r in cluster.judge.receipts(DAY)]
        victim = max((m for m in cluster.members if not m.control), key=lambda m: held.count(m.id))
        cluster.host(victim).kill(silent=False)
        await asyncio.sleep(6)
        with patch.object(Runner, "lead", leading), patch.object(NodePieces, "_count_here", counting):
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 10)
        assert len(counted) == held.count(victim.id) and not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize(("when", "shows"), [("before", 1), ("during", 2)])
def test_copies_are_shown_again_only_if_a_node_has_restarted_since(when, shows):
    lead = Runner.lead

    async def scenario():
        cluster = await with_files(1, "abcabc", unsent=1)
        await cluster.publish(api.Publish, DAY)
        await cluster.send(cluster.files[1])

        async def restart(now):
            if now == when:
                cluster.host(cluster.members[5]).kill(silent=False)
                cluster.start(cluster.members[5])
            await asyncio.sleep(5)

        async def leading(runner, band):
            await asyncio.sleep(1)
            await restart("during")
            return await lead(runner, band)

        with patch.object(Janitor, "_pass"), patch.object(Runner, "lead", leading):
            await restart("before")
            with patch.multiple(runner, require_whole=(show := AsyncMock()), SHOWN_S=60):
                await cluster.publish(api.Publish, DAY)
        assert show.call_count == shows

    simulate(scenario(), 0)


def test_a_rebuilds_batches_are_counted_side_by_side():
    count, sizes, together = NodePieces.count, [], asyncio.Barrier(RUNS)

    async def counting(pieces, jobs, prefix):
        sizes.append(len(jobs))
        await together.wait()
        return await count(pieces, jobs, prefix)

    async def scenario():
        cluster = await with_files(3 * RUNS - 1, "abc")
        with patch("hypersum.work.gathering.LEAST_RUN", 1), patch.object(NodePieces, "count", counting):
            await asyncio.wait_for(cluster.publish(api.Rebuild, DAY), 60)
        assert sizes[:RUNS] == [3] * (RUNS - 1) + [2] and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_publication_does_not_wait_for_the_merges_of_a_small_round(monkeypatch):
    monkeypatch.undo()
    lead, merging = Runner.lead, []

    async def merging_for_ever(runner, band):
        if band.merge and any(band.pages.values()):
            merging.append(band)
            await asyncio.Future()
        return await lead(runner, band)

    async def scenario():
        with patch.object(Runner, "lead", merging_for_ever):
            cluster = await with_files(2, "abc", pause_s=10)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 10)
        assert merging and not cluster.judge.broken

    simulate(scenario(), 0)


def test_steps_halve_until_one_fits_a_term():
    lead = Runner.lead

    async def slowly(runner, band):
        await asyncio.sleep(2 * len(band.leaves))
        return await lead(runner, band)

    async def scenario():
        cluster = await with_files(8, "abc", tile_cells=8)
        with patch.object(Runner, "lead", slowly):
            await cluster.ask(api.Publish(DAY))
            for _ in range(8):
                await cluster.ask(api.GetDay(DAY))
                await asyncio.sleep(6)
                await cluster.crash(await cluster.coordinator(), 1)
        day = cluster.judge.day(DAY)
        assert day.published == 8 and not day.halvings and not cluster.judge.broken

    simulate(scenario(), 0)
