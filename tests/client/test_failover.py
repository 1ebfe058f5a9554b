"""The commands carry on, with right answers, while the nodes that they are using fail."""

import os
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from hypersum.client.cluster import Cluster
from hypersum.periods import parse_day
from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, run, wait_for, write

TAPS, FILES = 3, 40


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.usefixtures("today")
def test_send_publish_and_read_without_the_coordinator_and_a_worker(start_cluster, tmp_path, fault):
    cluster, day, expected = start_cluster(7), parse_day("today"), Counter()
    client, store = Cluster(cluster.client_file), cluster.client_file
    for index in range(TAPS * FILES):
        expected += (traffic := Traffic(day, 100, seed=index)).cells()
        write(tmp_path / f"taps/{index % TAPS}/{index}.pcap", traffic.pcap())
    coordinator = client.call(api.GetStatus()).coordinator
    victims = [node for node in cluster.nodes if node.id in (coordinator, "4")]
    try:
        with ThreadPoolExecutor(TAPS) as pool:
            senders = [
                pool.submit(run, "send", tap, "--remove-sent", "--done", day, "--jobs", 2, "--store", store)
                for tap in (tmp_path / "taps").iterdir()
            ]
            wait_for(lambda: client.call(api.GetDay(day)).receipts > 5, "the first receipts")
            for node in victims:
                os.killpg(node.pid, fault)
            assert any(tmp_path.rglob("*.pcap")), "the faults came too late to test anything"
            for sender in senders:
                sender.result()
        assert not any(tmp_path.rglob("*.pcap"))
        run("publish", day, "--store", store)
        assert cells_of(store, day) == expected
        assert len(client.call(api.GetDay(day)).signed_off) == TAPS
    finally:
        for node in victims if fault == signal.SIGSTOP else ():
            os.killpg(node.pid, signal.SIGCONT)
