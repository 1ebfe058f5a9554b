"""The two ways to count files: through `build`, and through a cluster."""

import pytest

from hypersum.client.cluster import Cluster
from tests.client.commands import cells_of, run


class ByBuild:
    def __init__(self, folder):
        self.store = folder / "store"

    def deliver(self, *words, **options):
        return run("build", *words, "--out", self.store, "--jobs", 2, **options)

    def deliver_despite_refusals(self, *words):
        return self.deliver(*words, "--skip-refused", code=1)

    def cells(self, day):
        return cells_of(self.store, day)


class ByCluster:
    def __init__(self, cluster):
        self.store = cluster.client_file

    def deliver(self, *words, **options):
        return run("send", *words, "--store", self.store, **options)

    def deliver_despite_refusals(self, *words):
        return self.deliver(*words, code=1)

    def cells(self, day):
        Cluster(self.store).publish(day, 60)
        return cells_of(self.store, day)


@pytest.fixture(params=["build", "cluster"])
def way(request, tmp_path):
    return ByBuild(tmp_path) if request.param == "build" else ByCluster(request.getfixturevalue("cluster"))
