"""A coordinator whose disk hangs resigns at its next look, and answers nothing until then."""

import pytest

from hypersum.errors import Unavailable
from hypersum.protocol import api
from tests.simulation.captures import draw_files
from tests.simulation.loop import simulate
from tests.support.simulation.links import coordinators, started


def test_it_answers_no_call_once_its_disk_hangs(monkeypatch):
    async def scenario():
        cluster = await started(7, draw_files(1, midnight=False))
        [member] = coordinators(cluster)
        node = cluster.host(member).node
        assert (await node.election.answer(api.GetStatus())).coordinator == member.id
        monkeypatch.setattr(type(node.blobs), "is_hung", property(lambda blobs: blobs is node.blobs))
        with pytest.raises(Unavailable, match="not the coordinator"):
            await node.election.answer(api.GetStatus())

    simulate(scenario(), 0)
