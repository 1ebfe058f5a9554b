"""Stopping and restarting the nodes of a cluster of three."""

import asyncio

from tests.simulation.loop import DAY


async def stop_the_third(cluster):
    cluster.host(cluster.members[2]).kill(silent=False)
    await asyncio.sleep(10)


def restart_all(cluster, loses_both):
    """The two nodes that have been up may lose the day meanwhile."""
    for member in cluster.members[:2]:
        cluster.host(member).kill(silent=False)
        if loses_both:
            cluster.disks[member].lose(DAY, "captures")
    for member in cluster.members:
        cluster.start(member)
