"""Mistakes that an operator or a tap makes, on simulated nodes."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.control.rounds import Rounds
from hypersum.errors import Busy, Denied, Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Join
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


async def started():
    await (cluster := Cluster([], "abca", Settings())).start_all()
    return cluster


def test_a_node_takes_over_an_id_only_once_its_holder_is_silent():
    async def scenario():
        cluster = await started()
        twin = replace(cluster.members[3], address="elsewhere:1")
        follower = cluster.host(cluster.members[0]).node.follower
        with pytest.raises(Busy, match="another --id"):
            await follower.ask(Join(twin, restarted=True), 1)
        cluster.host(cluster.members[3]).kill(silent=True)
        await asyncio.sleep(2)
        await follower.ask(Join(twin, restarted=True), 1)
        assert twin in (await follower.ask(api.GetStatus(), 1)).roster.members

    simulate(scenario(), 0)


def test_a_tap_whose_token_went_with_the_catalog_is_told_to_wait():
    async def scenario():
        cluster = await started()
        follower = cluster.host(cluster.members[3]).node.follower
        with pytest.raises(Denied):
            follower.token("unknown", "tap")
        follower.pulse = replace(follower.pulse, halted=True)
        with pytest.raises(Unavailable, match="restore"):
            follower.token("unknown", "tap")

    simulate(scenario(), 0)


def test_a_drain_waits_for_a_node_that_falls_silent_with_the_last_copy():
    async def scenario():
        file = file_of(0, start_s=0, packets=5)
        cluster = Cluster([file], "abcabca", Settings(audit_every_s=1, data_stripes=1))
        await cluster.start_all()
        holders = ["0", "1"]
        while sum(int(node) < 3 for node in holders) > 1:  # Two control nodes must stay.
            await cluster.send(file)
            whole = cluster.judge.receipts(DAY)[0].stored.whole
            holders = sorted(whole.holders)
        *dead, last = (cluster.members[int(node)] for node in holders)
        await asyncio.sleep(3)
        for member in dead:
            cluster.host(member).kill(silent=True)
            cluster.disks[member].blobs = {}
        await cluster.ask(api.Drain(last.id))
        pause = asyncio.ensure_future(cluster.pause(last, 20))
        async with asyncio.timeout(600):
            while not await cluster.ask(api.Drain(last.id)):
                await asyncio.sleep(0.5)
        assert pause.done()
        assert sum(whole.blob in disk.blobs for disk in cluster.disks.values()) > 1

    simulate(scenario(), 0)


def test_health_names_a_node_that_is_switched_off_before_its_drain_has_ended():
    async def scenario():
        files = [file_of(stream, start_s=0, packets=5) for stream in range(4)]
        await (cluster := Cluster(files, "abcab", Settings())).start_all()
        for file in files:
            await cluster.send(file)
        await cluster.all_copies_are_back()
        leaving = cluster.members[4]
        held, staying = list(cluster.disks[leaving].blobs), [cluster.disks[m] for m in cluster.members[:4]]

        def fewest_copies():
            return min(sum(blob in disk.blobs for disk in staying) for blob in held)

        async def troubles():
            reasons = health.judge(await cluster.ask(api.GetStatus()), [], now_s=0)
            return [(reason.kind, reason.message) for reason in reasons if reason.kind != "certificate"]

        with patch.object(Rounds, "closing", True):  # A close holds up the audit that would miss the copies.
            assert not await cluster.ask(api.Drain(leaving.id))
            cluster.host(leaving).kill(silent=True)
            await asyncio.sleep(15)
            assert fewest_copies() == 2
            assert await troubles() == [
                ("lost-node", "no heartbeat from 4: start again, or `cluster drain` for good")
            ]
        async with asyncio.timeout(60):
            while not await cluster.ask(api.Drain(leaving.id)):
                await asyncio.sleep(0.5)
        assert fewest_copies() == 3 and not await troubles()

    simulate(scenario(), 0)
