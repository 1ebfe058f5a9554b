"""Every day gets its bytes, whatever other days' readers ask, and whichever link is cut."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from hypersum.control.rounds.tabler import Tabler
from hypersum.periods import DAY_S
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.table import Step
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.tables import published


@pytest.mark.parametrize(("packets", "is_read"), [(150, True), (150, False), (5, False)])
def test_a_day_that_is_always_wanted_leaves_a_smaller_one_its_turn(packets, is_read):
    async def scenario():
        large, small = file_of(1, start_s=0, packets=200), file_of(2, start_s=-DAY_S, packets=packets)
        cluster, steps, real = Cluster([large, small], "abc", Settings()), Counter(), Tabler._add
        (other,) = small.days

        async def never_catch_up(tabler, name, owed):
            steps[name] += 1
            return await (asyncio.sleep(3, False) if name == DAY else real(tabler, name, owed))

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, cluster.files))
        with patch.object(Tabler, "_add", never_catch_up):
            for day in DAY, other:
                await cluster.publish(api.Publish, day)
                if day == DAY or is_read:
                    await cluster.ask(api.FindManifest(day, None, True, (0, 1)))
            await asyncio.sleep(8 if is_read else 35)
        assert cluster.judge.day(other).newest.is_whole and steps[DAY] > steps[other] == 1

    simulate(scenario(), 0)


def test_stray_days_that_have_waited_longer_do_not_hold_up_a_real_one():
    async def scenario():
        strays = [file_of(number, start_s=-number * DAY_S, packets=2) for number in range(1, 7)]
        cluster = Cluster([*strays, file_of(0, start_s=0, packets=200)], "abc", Settings())
        order, real = [], Tabler._add

        async def slowly(tabler, name, owed):
            order.append(name)
            await asyncio.sleep(15)
            return await real(tabler, name, owed)

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, cluster.files))
        with patch.object(Tabler, "_add", slowly):
            await asyncio.gather(*(cluster.publish(api.Publish, day) for file in strays for day in file.days))
            await cluster.publish(api.Publish, DAY, after_s=20)
            await asyncio.sleep(20)
        assert order.index(DAY) == 2

    with patch("hypersum.control.rounds.tabler.TINY_DAYS_AT_ONCE", 1):
        simulate(scenario(), 0)


@pytest.mark.parametrize("zones", ["abc", "abca"])
def test_a_cut_link_between_two_other_nodes_holds_no_bytes_for_long(zones):
    async def scenario():
        files = [file_of(number, start_s=3600 * number, packets=20) for number in range(8)]
        cluster = Cluster(files, zones, Settings())
        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        coordinator = await cluster.coordinator()
        await cluster.publish(api.Publish, DAY)
        *_, one, other = (member.address for member in cluster.members if member != coordinator)
        cluster.network.cut |= {(one, other), (other, one)}
        await asyncio.sleep(60)
        assert cluster.judge.day(DAY).newest.is_whole and not cluster.judge.broken

    with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", 1):
        simulate(scenario(), 0)


def test_bytes_that_are_long_in_coming_are_told_of_though_no_step_has_failed():
    async def scenario():
        with patch.object(Step, "run", lambda _: asyncio.Event().wait()):
            cluster = await published()
            await asyncio.sleep(310)
            (status,) = (await cluster.ask(api.GetStatus(all_days=False))).days
            assert "minutes" in status.measuring_waits_for
            assert await cluster.ask_once(api.FindManifest(DAY, None, True, (0, 1)))  # A reader waits on.

    simulate(scenario(), 0)
