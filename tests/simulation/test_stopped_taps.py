"""A stopped tap's gap that release 0.10.0 wrote only into a manifest outlasts the day's later versions."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.rounds.runner import Runner
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.pages import read_manifest
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(2)]


@pytest.mark.parametrize("kind", [api.Publish, api.Rebuild])
def test_a_gap_that_only_the_manifest_names_stays(kind):
    async def scenario():
        await (cluster := Cluster(FILES, "abc", Settings())).start_all()
        coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
        await cluster.send(FILES[0])
        with patch.object(Runner, "_silent_taps", return_value=("gone",)):
            await cluster.publish(api.Publish, DAY)
        day = (index := coordinator.index).day(DAY)
        index.put(replace(day, snapshots=tuple(replace(one, silent=()) for one in day.snapshots)))
        coordinator.rounds.forget(DAY)  # As a new term has.
        await cluster.send(FILES[1])
        await cluster.publish(kind, DAY)
        manifest = await read_manifest(coordinator.term.storage, index.day(DAY).publication.manifest)
        assert (manifest.cutoff, manifest.silent_taps) == (2, ("gone",))

    simulate(scenario(), 0)
