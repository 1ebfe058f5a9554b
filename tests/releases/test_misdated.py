"""A capture of format 1 keeps its old counts if a packet is now dated in a day without its receipt."""

from pathlib import Path

from hypersum.protocol import api
from tests.releases.simulated import OldCluster
from tests.releases.spoiled import DAY, NODES
from tests.releases.test_edges import folder, send  # noqa: F401
from tests.simulation.loop import simulate


def test_a_resend_that_replaces_lost_bytes_loses_no_packet_in_a_rebuild():
    async def scenario():
        cluster = OldCluster("0.4.0-spoiled", "abc" * (NODES // 3))
        cluster.start_some(range(NODES))
        await cluster.migrated()
        before = (await cluster.reach(api.Rebuild(DAY))).included_packets
        data = Path("captures/a/rounded.pcap").read_bytes()
        for disk in cluster.disks.values():
            for name in [name for name, (blob, _) in disk.blobs.items() if data in blob]:
                del disk.blobs[name]
        assert (await send(cluster, "rounded.pcap", data)).duplicate
        assert (await cluster.reach(api.Rebuild(DAY))).included_packets == before

    simulate(scenario(), 0)
