"""A node that is given a whole file, and can't reach a node that it needs, says so."""

import asyncio

import pytest

from hypersum.errors import Unavailable
from tests.placement.site import capture, day_after, run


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
