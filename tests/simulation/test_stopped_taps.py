"""A stopped tap's gap that release 0.10.0 wrote only into a manifest outlasts the day's later versions."""

import dataclasses
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.rounds.runner import Runner
from hypersum.plan.stopped_taps import day_after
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


def test_a_tap_that_only_the_manifest_of_the_day_before_names_is_missed():
    files = [
        dataclasses.replace(file_of(stream, start_s=86_400 * stream, packets=5), tap=tap)
        for stream, tap in enumerate(("west", "east"))
    ]

    async def scenario():
        await (cluster := Cluster(files, "abc", Settings())).start_all()
        index = cluster.host(await cluster.coordinator()).node.election.coordinator.index
        await cluster.send(files[0])
        await cluster.publish(api.Publish, DAY)
        index.put(replace(index.day(DAY), unlisted_senders=(), equals_from=None))  # As 0.9.0 left it.
        await cluster.send(files[1])
        await cluster.publish(api.Publish, day_after(DAY))
        assert index.day(day_after(DAY)).publication.silent == ("west",)

    simulate(scenario(), 0)
