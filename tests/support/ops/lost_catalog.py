"""Losing the catalog of real nodes."""

import shutil

from hypersum.deploy import local

DAY = "2027-01-04"


def lose_catalog(cluster, *emptied):
    local.down(cluster.directory)
    for path in cluster.directory.glob("catalog.sqlite*"):
        path.unlink()
    for node in emptied:
        shutil.rmtree(node.dir)
    return local.up(cluster.directory)
