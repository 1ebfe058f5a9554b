"""A node that sends slowly holds up no fetch, even if its probes don't show it."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.node.fetching import TIMED
from tests.placement.disks import until_safe
from tests.placement.site import STRIPED, run
from tests.simulation.loop import DAY
from tests.simulation.network import MemoryPeers


def trickling(addresses, seconds, asked=None):
    async def exchange(peers, line, method, route, body=None, exchange=MemoryPeers.exchange):
        async for chunk in exchange(peers, line, method, route, body):
            if method == "GET" and chunk and line.address in addresses:
                asked is None or asked.append(line.address)
                for _ in range(seconds):
                    await asyncio.sleep(1)
                    line.heard()
            yield chunk

    return patch.object(MemoryPeers, "exchange", exchange)


@pytest.mark.parametrize("packets", [20, STRIPED], ids=["copies", "stripes"])
def test_a_repair_goes_round_a_node_that_takes_minutes_to_send_a_blob(tmp_path, packets):
    async def scenario(site):
        *_, slow, lost = await site.found("a" * 7)
        await site.fill(range(-4, 0), sizes=[packets] * 2)
        with trickling([slow.address], 200):
            site.destroy(lost)
            await site.drain(lost, patience_s=30)
        await until_safe(site)

    run(scenario, tmp_path)


def test_a_lost_nodes_slots_go_to_no_slow_node(tmp_path):
    async def scenario(site):
        first, *_, slow, lost = machines = await site.found("a" * 14)
        await site.fill(range(-2, 0), sizes=[20] * 2)
        for machine in machines:
            machine.host.node.probes.times_s = {"link": 1 if machine is slow else 0.025}
        await asyncio.sleep(5)
        before = set(first.host.node.follower.layout.groups_of(slow.id))
        site.destroy(lost)
        await site.drain(lost, patience_s=30)
        assert set(first.host.node.follower.layout.groups_of(slow.id)) <= before

    run(scenario, tmp_path)


def test_where_all_fetches_are_slow_no_second_node_is_asked(tmp_path):
    async def scenario(site):
        machines, asked, blob = await site.found("abc"), [], f"{DAY}/999999-{0:016}.tile"
        storage, sources = machines[0].host.node.storage, [machine.id for machine in machines[1:]]
        with trickling([machine.address for machine in machines], 3, asked):
            for _ in range(TIMED):
                for machine in machines[1:]:
                    machine.host.node.blobs.put(blob, b"cells")
                await storage.fetch(blob, 5, sources, "repair")
        assert TIMED < len(asked) <= TIMED + 2

    run(scenario, tmp_path)
