"""A console that runs beside a cluster which the test changes."""

import pytest

from hypersum.client.cluster import Cluster
from hypersum.periods import start_s
from tests.analysis.stores import pcap
from tests.console.browsing import console

MONDAY, TUESDAY = "2020-02-03", "2020-02-04"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


@pytest.fixture
def admin(cluster):
    with Cluster(cluster.client_file) as admin:
        yield admin


@pytest.fixture
def running(cluster):
    with console(cluster.client_file) as running:
        yield running


def send(admin, day, packets, tap="east"):
    admin.upload(tap, f"{packets}.pcap", pcap([(start_s(day) + packets, "10.0.0.1", "10.0.0.2", packets)]))
