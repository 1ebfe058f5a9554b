"""Neither a silent leaf, nor a merge, nor short terms hold a publication up."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.runner import Runner
from hypersum.node.recounting import NodePieces
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


@pytest.fixture(autouse=True)
def no_background_rounds(monkeypatch):
    monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 1e9)


async def with_files(count, zones, pause_s=0, **settings):
    files = [file_of(stream, start_s=0, packets=10) for stream in range(count)]
    await (cluster := Cluster(files, zones, Settings(**settings))).start_all()
    for file in files:
        await cluster.send(file)
        await asyncio.sleep(pause_s)
    return cluster


@pytest.mark.parametrize("own_sums", [False, True])
@pytest.mark.parametrize("how", ["paused", "killed"])
def test_holders_that_fail_as_a_round_begins_cost_only_their_own_pieces(how, own_sums, monkeypatch):
    monkeypatch.setattr("hypersum.plan.own_sums.MIN_LEAVES_A_NODE", 1 if own_sums else 16)
    lead, count, rounds, counted = Runner._lead, NodePieces._count_here, set(), []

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
        with patch.object(Runner, "_lead", failing), patch.object(NodePieces, "_count_here", counting):
            await cluster.ask_once(api.Publish(DAY), through=cluster.members[0])
            while not cluster.judge.day(DAY).publication and clock() < began_s + 5:  # In virtual time.
                await asyncio.sleep(0.1)
        assert cluster.judge.day(DAY).published == 30 and not cluster.judge.broken
        assert (len(rounds), len(counted)) == (1, sum(held.count(victim.id) for victim in victims))

    simulate(scenario(), 0)


def test_a_publication_does_not_wait_for_the_merges_of_a_small_round(monkeypatch):
    monkeypatch.undo()
    lead, merging = Runner._lead, []

    async def merging_for_ever(runner, band):
        if band.merge and any(band.pages.values()):
            merging.append(band)
            await asyncio.Future()
        return await lead(runner, band)

    async def scenario():
        with patch.object(Runner, "_lead", merging_for_ever):
            cluster = await with_files(2, "abc", pause_s=10)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 10)
        assert merging and not cluster.judge.broken

    simulate(scenario(), 0)


def test_steps_halve_until_one_fits_a_term():
    lead = Runner._lead

    async def slowly(runner, band):
        await asyncio.sleep(2 * len(band.leaves))
        return await lead(runner, band)

    async def scenario():
        cluster = await with_files(8, "abc", tile_cells=8)
        with patch.object(Runner, "_lead", slowly):
            await cluster.ask(api.Publish(DAY))
            for _ in range(8):
                await cluster.ask(api.GetDay(DAY))
                await asyncio.sleep(6)
                await cluster.crash(await cluster.coordinator(), 1)
        day = cluster.judge.day(DAY)
        assert day.published == 8 and not day.halvings and not cluster.judge.broken

    simulate(scenario(), 0)
