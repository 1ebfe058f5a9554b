"""A round that has done much is not thrown away lightly."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.control.rounds import scheduler
from hypersum.errors import NotFound, Unavailable
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.schedule import LONG_ROUND_S, SILENT_INPUT_S, InputLost
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Add
from hypersum.work.adding import perform
from hypersum.work.band import lead
from hypersum.work.round import Contents, Round
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.rounds import Site, World
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(2)]


async def add_while_a_leaf_fails(error, lasting_s, holders=("a", "b", "c"), noticed_s=0):
    world, clock = World(), asyncio.get_running_loop().time
    new = await world.gathered(FILES[:1])
    new.leaves[:] = [replace(leaf, ref=replace(leaf.ref, holders=holders)) for leaf in new.leaves]
    back_s = clock() + lasting_s

    class Failing(Site):
        async def slice(self, ref, lo, hi):
            if clock() < back_s:
                if noticed_s:
                    await asyncio.sleep(noticed_s)
                raise error("no answer")
            return await super().slice(ref, lo, hi)

    site = Failing(world, "a")
    round_ = Round(site, day=DAY, round_id="1", shape=Shape())
    return await round_.add(
        Contents(),
        [],
        new,
        [Worker(name, 1) for name in "abc"],
        lambda band: lead(site, band, lambda _, order: perform(site, order), frozenset),
    )


def test_a_round_outlasts_the_silence_of_a_leafs_holders():
    assert simulate(add_while_a_leaf_fails(Unavailable, SILENT_INPUT_S - 1), 0).cutoff == 1


def test_a_leaf_with_one_copy_is_waited_for_only_in_a_long_round():
    lasting_s = SILENT_INPUT_S - 1
    assert simulate(add_while_a_leaf_fails(Unavailable, lasting_s, ("a",), LONG_ROUND_S + 1), 0).cutoff == 1
    with pytest.raises(InputLost):
        simulate(add_while_a_leaf_fails(Unavailable, lasting_s, ("a",)), 0)


@pytest.mark.parametrize(("error", "lasting_s"), [(Unavailable, SILENT_INPUT_S + 5), (NotFound, 3)])
def test_it_ends_if_that_goes_on_or_if_they_all_lack_it(error, lasting_s):
    with pytest.raises(InputLost):
        simulate(add_while_a_leaf_fails(error, lasting_s), 0)


@pytest.mark.parametrize(("age_s", "cutoffs"), [(1, [2]), (scheduler.KEEP_AFTER_S + 1, [1, 2])])
def test_a_publication_builds_on_a_background_round_only_if_that_is_far_along(age_s, cutoffs):
    async def scenario():
        cluster, begun, go_on = Cluster(FILES, "abc", Settings()), asyncio.Event(), asyncio.Event()
        await cluster.start_all()
        for host in cluster.network.hosts.values():

            async def held_up(call, add=host.node.handlers[Add]):
                begun.set()
                await go_on.wait()
                return await add(call)

            host.node.handlers[Add] = held_up
        await cluster.send(FILES[0])
        await begun.wait()
        await asyncio.gather(cluster.send(FILES[1]), asyncio.sleep(age_s))
        asyncio.get_running_loop().call_later(2, go_on.set)
        publishing = asyncio.create_task(cluster.publish(api.Publish, DAY))
        await asyncio.sleep(1.9)
        beats = [host.node.follower.heartbeat for host in cluster.network.hosts.values()]
        assert all(beat.closing and beat.table_waits for beat in beats), "whichever round it waits for"
        await publishing
        snapshots = cluster.judge.day(DAY).snapshots
        assert [snapshot.cutoff for snapshot in snapshots] == cutoffs
        assert [snapshot.cutoff for snapshot in snapshots if snapshot.version] == [2]
        assert not cluster.judge.broken

    simulate(scenario(), 0)
