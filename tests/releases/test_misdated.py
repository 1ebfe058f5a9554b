"""A capture of format 1 keeps its old counts if a packet is now dated in another day."""

from pathlib import Path

import pytest

from hypersum.errors import Refused
from hypersum.protocol import api
from tests.releases.misdated import DAYS, capture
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


async def upgraded():
    cluster = OldCluster("0.4.0-misdated", "abc")
    cluster.start_some(range(3))
    await cluster.migrated()
    return cluster


async def packets(cluster, request):
    return [(await cluster.reach(request(day))).included_packets for day in DAYS]


def test_a_packet_that_was_dated_before_midnight_stays_there_as_its_file_grows():
    async def scenario():
        cluster = await upgraded()
        assert await packets(cluster, api.Publish) == [3 * 121, 2 * 79]
        for name in "long", "two-lengths":
            assert (await send(cluster, "again.pcap", capture(name, 200))).duplicate
            assert (await send(cluster, "grown.pcap", capture(name, 300))).new_packets == 100
        assert await packets(cluster, api.Publish) == [3 * 121, 2 * 179]
        assert await packets(cluster, api.Rebuild) == [3 * 121, 2 * 179]

    simulate(scenario(), 0)


def test_a_file_does_not_bring_such_a_packet_into_a_day_without_its_receipt():
    async def scenario():
        cluster = await upgraded()
        with pytest.raises(Refused, match="OUT 1-121`"):
            await send(cluster, "grown.pcap", grown := capture("short", 300))
        await send(cluster, "rest.pcap", capture("short", 0) + grown[len(capture("short", 121)) :])
        assert await packets(cluster, api.Rebuild) == [3 * 121, 2 * 79 + 179]

    simulate(scenario(), 0)
