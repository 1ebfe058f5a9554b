"""A cluster whose catalog goes back with two of its seven disks, serves for a while, and is restored."""

import shutil
import signal

from lib import Cluster, need, until


def _restart(cluster, nodes, meanwhile):
    cluster.kill(*cluster.running, how=signal.SIGTERM)
    meanwhile()
    for node in nodes:
        cluster.start(node)
    cluster.wait_up()
    cluster.wait_down(set(range(cluster.count)) - set(nodes))


def _copy(source, target):
    """Copy the catalog, and the disks of nodes 0 and 1."""
    for disk in "nodes/0", "nodes/1":
        shutil.rmtree(target / disk, ignore_errors=True)
        shutil.copytree(source / disk, target / disk)
    for path in target.glob("catalog.sqlite*"):
        path.unlink()
    for path in source.glob("catalog.sqlite*"):
        shutil.copy(path, target)


def restored(folder, in_lost_history, on_old_catalog):
    """Call each function with the cluster. Return it, and the result of `cluster restore`."""
    cluster = Cluster(folder, 7, data_stripes=1, audit_every_s=1)
    _restart(cluster, (0, 1, 5, 6), lambda: _copy(cluster.dir, folder / "old"))
    in_lost_history(cluster)
    _restart(cluster, range(5), lambda: _copy(folder / "old", cluster.dir))
    on_old_catalog(cluster)
    cluster.start(5)
    cluster.start(6)
    need(until(lambda: "cluster restore" in cluster.health()[1], 60), "the cluster did not halt")
    cluster.wait_up()
    return cluster, cluster("cluster", "restore")
