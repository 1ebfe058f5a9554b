"""A published day, and steps of its table that fail."""

from contextlib import contextmanager
from unittest.mock import patch

from hypersum.errors import Unavailable
from hypersum.node.recounting import NodePieces
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.table import Step
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY
from tests.simulation.whole_nodes import Cluster


def failing_steps():
    return patch.object(Step, "run", side_effect=Unavailable("no lead answers"))


@contextmanager
def recounts():
    """Yield a list that gains the kinds of each piece that is counted again."""
    counted, count = [], NodePieces.count

    def noted(self, jobs, prefix):
        counted.extend(job.kinds for job in jobs)
        return count(self, jobs, prefix)

    with patch.object(NodePieces, "count", noted):
        yield counted


async def published(late=None, **settings):
    file = file_of(1, start_s=0, packets=20)
    cluster = Cluster([file, late] if late else [file], "abca", Settings(audit_every_s=2, **settings))
    await cluster.start_all()
    await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    return cluster
