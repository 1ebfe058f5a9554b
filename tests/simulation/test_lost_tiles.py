"""A day has let its captures go, so its matrix alone has their packets. Then it loses a part of that."""

import asyncio

from hypersum.errors import Refused
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.few_copies import restart_all, stop_the_third
from tests.support.simulation.lost_data import FILES, failing_rounds


async def expired():
    cluster = Cluster(FILES, "abc", Settings())
    await cluster.start_all()
    await cluster.send(FILES[0])
    await cluster.publish(api.Publish, DAY)
    await cluster.ask(api.Delete(DAY, captures_only=True))
    return cluster


def test_an_expired_file_is_acknowledged_again_only_while_the_matrix_has_its_packets():
    async def scenario():
        cluster = await expired()
        assert (await cluster.send(FILES[0])).new_packets == 0
        cluster.lose_everywhere(".tile")
        answer = await asyncio.wait_for(cluster.send(FILES[0]), 30)
        assert isinstance(answer, Refused) and f"`hypersum archive {DAY} --from ARCHIVE`" in str(answer)

        assert (await cluster.send(FILES[1])).new_packets == 5
        await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(60)
        said = str(await cluster.ask(api.GetDay(DAY)))
        assert "--from" in said and "send them again" not in said

        await cluster.ask(api.Delete(DAY, give_up=True))
        assert (await cluster.send(FILES[0])).new_packets == 5

    simulate(scenario(), 0)


def test_a_matrix_that_has_been_made_again_is_not_called_lost():
    async def scenario():
        cluster = await expired()
        with failing_rounds():
            await cluster.send(FILES[1])
            await stop_the_third(cluster)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        restart_all(cluster, loses_both=True)
        async with asyncio.timeout(120):
            while cluster.judge.day(DAY).last_version < 3:
                await asyncio.sleep(0.01)
        async with asyncio.timeout(10):
            while True:
                (usage,) = (await cluster.ask(api.GetStatus())).usage
                assert not usage.lost and not usage.needs_archive
                if usage.audited:
                    break
                await asyncio.sleep(0.1)

    simulate(scenario(), 0)


def test_a_day_whose_tries_take_turns_at_tiles_and_captures_always_names_the_remedy():
    async def scenario():
        cluster, said = await expired(), []
        cluster.lose_everywhere(".tile")
        await cluster.send(FILES[1])
        await cluster.ask(api.Publish(DAY))
        for _ in range(120):
            await asyncio.sleep(0.5)
            said.append("--from" in str(await cluster.ask(api.GetDay(DAY))))
        assert all(said[said.index(True) :]) and said.index(True) < 20

    simulate(scenario(), 0)
