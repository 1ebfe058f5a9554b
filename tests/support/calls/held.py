"""A simulated cluster for calls that a partition holds back."""

from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.whole_nodes import Cluster

FIRST, SECOND = file_of(0, start_s=0, packets=5), file_of(1, start_s=100, packets=7)


async def started():
    cluster = Cluster([FIRST, SECOND], "abcabc", Settings())
    await cluster.start_all()
    await cluster.send(FIRST)
    return cluster
