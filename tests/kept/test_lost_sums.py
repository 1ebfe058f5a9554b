"""A tap's sums have one copy, and are made again in less time than a dead node is waited for."""

import os
import signal
from functools import partial
from time import monotonic

import pytest

import hypersum
from hypersum.analysis.reader.store import open_source
from hypersum.protocol import api
from tests.analysis.stores import pcap
from tests.client.commands import wait_for

DAY = "2020-02-03"


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.usefixtures("older_days")
def test_a_reader_does_not_wait_for_scratch_on_a_node_that_is_down(start_cluster, fault):
    cluster = start_cluster(3)
    with open_source(cluster.client_file) as admin:
        for tap, packets in ("east", 3), ("west", 5):
            admin.upload(tap, "a.pcap", pcap([(1580688000, f"10.0.0.{packets}", "10.9.9.9", packets)]))
        admin.publish(DAY)
        west = hypersum.open(cluster.client_file).day(DAY, tap="west")
        assert west["10.0.0.5", :].sum() == 5
        holder = admin.node_of(west._view.pages()[0].tiles[0].ref.holders[0])
        (node,) = (node for node in cluster.nodes if node.id == holder)
        os.killpg(node.pid, fault)
        try:
            # The reader may ask either of them. A node that is only quiet is still waited for.
            for other in (other for other in cluster.nodes if other is not node):
                roster = partial(admin.call, api.GetRoster(), via=[other.address])
                wait_for(lambda roster=roster: holder in roster().down, "the node being called down")
            began_s = monotonic()
            assert west["10.0.0.0/24", :].sum() == 5
            assert monotonic() - began_s < 30  # One wait for the node would take as long.
        finally:
            if fault == signal.SIGSTOP:
                os.killpg(node.pid, signal.SIGCONT)
