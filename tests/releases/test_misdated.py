"""A capture of format 1 keeps its old counts if a packet is now dated in another day."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.errors import Refused
from hypersum.protocol import api
from tests.releases import alike
from tests.releases.misdated import DAYS, capture
from tests.releases.redated import EXPIRED, REFILLED, UNORDERED, UNPUBLISHED
from tests.releases.simulated import OldCluster
from tests.releases.spoiled import DAY, NODES
from tests.simulation.loop import simulate
from tests.support.releases.edges import folder, send  # noqa: F401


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


async def upgraded(archive="misdated"):
    cluster = OldCluster(f"0.4.0-{archive}", "abc")
    cluster.start_some(range(3))
    await cluster.migrated()
    return cluster


async def packets(cluster, request, days=DAYS):
    return [(await cluster.reach(request(day))).included_packets for day in days]


async def delete(cluster, day):
    await cluster.ask(api.Delete(day))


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


@pytest.mark.parametrize("tombstone", [0, 2], ids=["never deleted", "deleted before the file came"])
def test_a_file_does_not_bring_such_a_packet_into_a_day_without_its_receipt(tombstone):
    async def scenario():
        cluster = await upgraded()
        for host in map(cluster.host, cluster.members):
            if coordinator := host.node.election.coordinator:
                coordinator.index.put(replace(coordinator.index.day(DAYS[0]), deleted=tombstone))
        with pytest.raises(Refused, match="OUT 1-121`"):
            await send(cluster, "grown.pcap", grown := capture("short", 300))
        await send(cluster, "rest.pcap", capture("short", 0) + grown[len(capture("short", 121)) :])
        assert await packets(cluster, api.Rebuild) == [3 * 121, 2 * 79 + 179]

    simulate(scenario(), 0)


@pytest.mark.parametrize("history", [UNORDERED, UNPUBLISHED], ids=["published", "unpublished"])
def test_a_day_adds_the_old_leaves_of_a_length_that_follows_one_without_a_receipt_there(history):
    async def scenario():
        cluster = await upgraded("redated")
        assert await packets(cluster, api.Publish, history.days) == [141, 59]
        assert (await send(cluster, "grown.pcap", history.capture(300))).new_packets == 100
        assert await packets(cluster, api.Rebuild, history.days) == [141, 159]

    simulate(scenario(), 0)


def test_such_a_packet_stays_out_of_a_day_that_had_been_deleted_before_its_file_came():
    async def scenario():
        cluster = await upgraded("redated")
        assert await packets(cluster, api.Rebuild, REFILLED.days) == [151, 49]

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(8))
def test_publish_waits_for_the_version_that_corrects_a_migrated_day(seed):
    async def scenario():
        assert await packets(await upgraded("alike"), api.Publish) == [120, 85]

    simulate(scenario(), seed)


def test_a_sound_file_is_not_taken_for_such_a_one_though_a_copy_came_between_its_lengths():
    async def scenario():
        cluster = await upgraded("alike")
        assert await packets(cluster, api.Publish) == [120, 85]
        await delete(cluster, DAYS[0])
        assert (await send(cluster, "again.pcap", alike.capture(200))).new_packets == 120

    simulate(scenario(), 0)


@pytest.mark.parametrize("deleted", [0, 1])
@pytest.mark.parametrize("lengths", [(200, 200), (200, 300), (300, 300)])
def test_such_a_file_fills_both_its_days_again_but_not_just_one(lengths, deleted):
    async def scenario():
        cluster, (before, after) = await upgraded("redated"), map(UNORDERED.capture, lengths)
        await send(cluster, "before.pcap", before)
        await packets(cluster, api.Publish, UNORDERED.days)
        await delete(cluster, UNORDERED.days[deleted])
        with pytest.raises(Refused, match=f"first delete {UNORDERED.days[1 - deleted]} too"):
            await send(cluster, "after.pcap", after)
        await delete(cluster, UNORDERED.days[1 - deleted])
        await send(cluster, "after.pcap", after)
        assert await packets(cluster, api.Publish, UNORDERED.days) == [140, lengths[1] - 140]

    simulate(scenario(), 0)


def test_such_a_packet_counts_once_after_a_deletion_if_its_file_expired_before_the_upgrade():
    async def scenario():
        cluster = await upgraded("redated")
        await delete(cluster, EXPIRED.days[1])
        with pytest.raises(Refused, match=f"first delete {EXPIRED.days[0]} too"):
            await send(cluster, "again.pcap", EXPIRED.capture(200))
        assert sum([(await cluster.ask(api.GetDay(day))).packets for day in EXPIRED.days]) <= 200

    simulate(scenario(), 0)
