"""A leaf has one copy, so a close must go on without the node that counted it."""

import os
import signal

import pytest

from tests.ops.days import Day, connect


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_a_close_counts_again_what_a_silent_node_had_counted(start_cluster, how):
    cluster, day = start_cluster(6), Day("2027-01-04", files=60)
    workers, victim = {node.id: node for node in cluster.nodes if not node.control}, None
    with connect(cluster) as client:
        while victim is None:
            day.send(client)
            client.publish(day.day)
            day.send(client)
            [piece] = client.receipts(day.day)[-1].segment.pieces
            victim = workers.get(piece.leaves[0].ref.holders[0])
        os.kill(victim.pid, how)
        try:
            client.publish(day.day)
            day.check(client)
        finally:
            os.kill(victim.pid, signal.SIGKILL)
