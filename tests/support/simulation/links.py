"""A simulated cluster whose links can be cut one way."""

import asyncio

from msgspec.structs import replace

from hypersum.protocol.config import Settings
from tests.simulation.whole_nodes import Cluster


async def started(nodes, files=(), machine_of=lambda _: "", **settings):
    """Its network drops the calls in `dropped`, as a firewall does, and passes the replies to others."""
    cluster = Cluster(list(files), ("abc" * nodes)[:nodes], Settings(**settings))
    for at, member in enumerate(cluster.members):
        cluster.members[at] = moved = replace(member, machine=machine_of(at))
        cluster.disks[moved] = cluster.disks.pop(member)
    cluster.dropped, request = set(), cluster.network.request

    def filtered(sender, address, *rest):
        if (sender, address) in cluster.dropped:
            return asyncio.Queue(), lambda: None
        return request(sender, address, *rest)

    cluster.network.request = filtered
    await cluster.start_all()
    await asyncio.sleep(8)
    return cluster


def links(callers, called):
    return {(caller.address, other.address) for caller in callers for other in called}


def coordinators(cluster):
    elections = {member: cluster.host(member).node.election for member in cluster.members[:3]}
    return {member: election.coordinator for member, election in elections.items() if election.coordinator}


async def until(condition, within_s):
    async with asyncio.timeout(within_s):
        while not condition():
            await asyncio.sleep(0.1)
