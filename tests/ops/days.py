"""A small generated day, sent and checked as clients do."""

import os
import signal

from hypersum.client.cluster import Cluster
from hypersum.deploy.local_processes import has_ended
from hypersum.generate.check import compare_cells
from hypersum.generate.flows import Network
from hypersum.generate.records import stream
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.generate.truth import truth_of
from hypersum.protocol import api
from tests.client.commands import wait_for


class Day:
    def __init__(self, day, files=24):
        self.day, traffic = day, Traffic(day, 500 * files, taps=2, file_packets=500)
        self.network, self.files = Network(traffic), plan_files(traffic)
        self.sent = []

    def send(self, client, count=1):
        for _ in range(count):
            file = self.files[len(self.sent)]
            client.upload(file.tap, file.stem, b"".join(stream(self.network, file)))
            self.sent.append(file)

    def check(self, client):
        """The published day and its hours equal what was sent, cell for cell."""
        assert compare_cells(client, client.manifest(self.day), truth_of(self.network, self.sent), self.sent)


def connect(cluster):
    return Cluster(cluster.client_file)


def end(*nodes, how=signal.SIGKILL):
    for node in nodes:
        os.kill(node.pid, how)
    wait_for(lambda: all(has_ended(node.pid) for node in nodes), "the nodes end")


def wait_for_all_copies(client):
    def whole():
        return all(day.audited and not day.missing_copies for day in client.call(api.GetStatus()).usage)

    wait_for(whole, "every copy is there")
