"""A node that is given a whole file, and can't reach a node that it needs, says so."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hypersum.errors import Unavailable
from hypersum.node.reach import Voice
from hypersum.protocol.messages import ListFolders
from tests.placement.site import capture, day_after, run
from tests.simulation.loop import simulate


@pytest.mark.parametrize("packets", [20, 6000])
def test_a_whole_file_gets_an_answer_though_its_node_cannot_reach_one_of_three(tmp_path, packets):
    async def scenario(site):
        machines, coordinator = await site.found("aaa"), await site.coordinator()
        entry, other = (machine for machine in machines if machine is not coordinator)
        site.network.cut.add((entry.address, other.address))
        await asyncio.sleep(5)
        chunks = [b"", data := capture(day_after(0), 0, packets)]

        async def read():
            return chunks.pop()

        upload = entry.host.process.spawn(entry.host.node.ingest.upload("tap", "file", read, len(data)))
        await asyncio.wait([upload], timeout=45)
        assert upload.done() and isinstance(upload.exception(), Unavailable | None)

    run(scenario, tmp_path)


@pytest.mark.parametrize("zones", ["aaa", "abcabc"])
def test_health_names_a_bad_link_between_two_nodes_until_it_works(tmp_path, zones):
    async def scenario(site):
        machines, coordinator = await site.found(zones), await site.coordinator()
        *_, one, other = (machine for machine in machines if machine is not coordinator)
        site.network.cut.add((one.address, other.address))
        with pytest.raises(Unavailable):
            await site.on(one, one.host.node.peers.call(other.address, ListFolders()))
        await asyncio.sleep(30)
        assert (found := await site.health()).keys() == {"bad-link"}
        assert f"from {one.id} to {other.id}" in found["bad-link"]
        site.network.cut.clear()
        await asyncio.sleep(10)
        assert not await site.health()

    run(scenario, tmp_path)


def test_a_node_that_was_off_is_not_taken_for_a_bad_link(tmp_path):
    async def scenario(site):
        one, *_, other = await site.found("aaaa")
        site.stop(other)
        with pytest.raises(Unavailable):
            await site.on(one, one.host.node.peers.call(other.address, ListFolders()))
        await asyncio.sleep(30)
        site.boot(other)
        for _ in range(40):
            await asyncio.sleep(0.5)
            assert "bad-link" not in await site.health()

    run(scenario, tmp_path)


def test_a_node_with_one_bad_link_never_takes_itself_for_mute():
    async def scenario():
        async def call(endpoint, _):
            await asyncio.sleep(1000 * (endpoint == "cut"))

        voice = Voice(peers := SimpleNamespace(call=call), lambda: ["cut", "sound"])
        for _ in range(60):
            peers.has_failed = True
            voice.on_heartbeat()
            assert not voice.is_mute
            await asyncio.sleep(0.5)

    with patch("random.choice", min):  # The worst luck.
        simulate(scenario(), 0)
