"""Passes over bytes and services that fail or publish."""

from unittest.mock import patch

from hypersum.errors import Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.measuring import Pass
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY
from tests.simulation.whole_nodes import Cluster


def failing_passes():
    return patch.object(Pass, "run", side_effect=Unavailable("no lead answers"))


async def published(**settings):
    file = file_of(1, start_s=0, packets=20)
    cluster = Cluster([file], "abca", Settings(audit_every_s=2, **settings))
    await cluster.start_all()
    await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    return cluster
