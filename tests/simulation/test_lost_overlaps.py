"""A file is lost, and a sound one has left their common packets to it."""

from dataclasses import replace

import pytest

from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import failing_rounds, lose

WHOLE = file_of(0, start_s=0, packets=300)
PART = replace(WHOLE, packets=WHOLE.packets[50:250])


async def salvage():
    cluster = Cluster([PART, WHOLE], "abcabc", Settings(audit_every_s=1))
    await cluster.start_all()
    with failing_rounds():
        for file in PART, WHOLE:
            await cluster.send(file)
        await lose(cluster, cluster.judge.receipts(DAY)[0].segment.upload)
    return cluster, await cluster.ask(api.Salvage(DAY))


def test_a_salvage_names_the_sound_file_whose_packets_it_lacks():
    async def scenario():
        cluster, salvaged = await salvage()
        assert [(one.file, one.packets) for one in salvaged.partial] == [(WHOLE.name, 200)]
        await cluster.send(PART)
        await cluster.publish(api.Publish, DAY)
        assert cluster.judge.day(DAY).publication.packets == 300

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H701: a receipt's holes never change")
def test_a_salvage_has_all_the_packets_of_a_sound_file():
    async def scenario():
        cluster, _ = await salvage()
        assert cluster.judge.day(DAY).newest.packets == 300

    simulate(scenario(), 0)
