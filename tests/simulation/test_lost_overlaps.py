"""A file is lost, and a sound one overlaps it."""

from dataclasses import replace

from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import failing_rounds, lose

LINK = file_of(0, start_s=0, packets=400)
LOST, SOUND = (replace(LINK, packets=LINK.packets[part]) for part in (slice(200), slice(100, 400)))


def test_a_salvage_has_all_the_packets_of_the_sound_file():
    async def scenario():
        cluster = Cluster([LOST, SOUND], "abcabc", Settings(audit_every_s=1))
        await cluster.start_all()
        with failing_rounds():
            for file in LOST, SOUND:
                await cluster.send(file)
            await lose(cluster, cluster.judge.receipts(DAY)[0].segment.upload)
        assert not (await cluster.ask(api.Salvage(DAY))).partial
        assert cluster.judge.day(DAY).newest.packets == 300
        await cluster.send(LOST)
        await cluster.publish(api.Publish, DAY)
        assert cluster.judge.day(DAY).publication.packets == 500

    simulate(scenario(), 0)
