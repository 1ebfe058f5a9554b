"""A simulated cluster that loses a file's data."""

import asyncio
from unittest.mock import patch

from hypersum.control.rounds.runner import Runner
from hypersum.errors import Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(3)]


async def started(**settings):
    cluster = Cluster(FILES, "abc", Settings(audit_every_s=1, **settings))
    await cluster.start_all()
    return cluster


def failing_rounds():
    return patch.object(Runner, "lead", side_effect=Unavailable("no lead answers"))


async def lose(cluster, part):
    cluster.lose_everywhere(part)
    while not any(usage.lost for usage in (await cluster.ask(api.GetStatus())).usage):
        await asyncio.sleep(1)


async def lose_the_last_file(cluster):
    await lose(cluster, cluster.judge.receipts(DAY)[-1].segment.upload)
