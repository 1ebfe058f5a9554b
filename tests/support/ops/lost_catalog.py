"""Losing the catalog of real nodes."""

import shutil
from pathlib import Path

from hypersum.deploy import local
from hypersum.node.label import declare_new

DAY = "2027-01-04"


def lose_catalog(cluster, *emptied):
    local.down(cluster.directory)
    for path in cluster.directory.glob("catalog.sqlite*"):
        path.unlink()
    for node in emptied:
        shutil.rmtree(node.dir)
        declare_new(Path(node.dir))
    return local.up(cluster.directory)
