"""Days of which only the matrix is left."""

import asyncio
from unittest.mock import patch

from hypersum.control.rounds.runner import Runner
from hypersum.errors import Unavailable
from hypersum.protocol import api
from tests.simulation.loop import DAY
from tests.support.simulation.side_histories import packets


def no_rounds():
    return patch.object(Runner, "run", side_effect=Unavailable("its nodes are busy"))


def give_the_running_nodes_the_matrix(cluster):
    """Captures go only once their matrix has its copies, and no stopped node is given up on here."""
    running = [cluster.disks[m] for m in cluster.members if not cluster.host(m).process.dead]
    blobs = {name: data for disk in running for name, data in disk.blobs.items() if name.startswith(DAY)}
    for disk in running:
        disk.swap(blobs | disk.blobs)


async def publish_and_expire(cluster, files):
    for file in files:
        await cluster.send(file)
    await packets(cluster)
    uploads = [one.record.segment.upload for one in await cluster.ask(api.ListReceipts(DAY)) if one.stored]
    give_the_running_nodes_the_matrix(cluster)
    await cluster.ask(api.Delete(DAY, captures_only=True))
    await asyncio.sleep(60)
    return uploads
