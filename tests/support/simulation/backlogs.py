"""A simulated site of three teams, with a backlog."""

import asyncio
import os
from unittest.mock import PropertyMock, patch

from hypersum.control.state.leases import BACKLOG_LEASES, Leases
from hypersum.protocol.config import Settings
from hypersum.protocol.uploads import OpenUpload
from tests.simulation.captures import file_of
from tests.simulation.whole_nodes import Cluster


class Site:
    async def start(self, zones="abc" * 24):
        self.cluster = cluster = Cluster([], zones, Settings())
        await cluster.start_all()
        await asyncio.sleep(12)
        self.leader = cluster.host(await cluster.coordinator())
        self.workers = [cluster.host(member) for member in cluster.members if not member.control]
        self.relays = {host.node.follower.heartbeat.via for host in self.workers} - {
            self.leader.node.me.address
        }
        self.others = [host for host in self.workers if host.node.me.address not in self.relays]
        return self

    def lease(self, host):
        return host.process.spawn(
            host.node.ingest.open_or_refer(OpenUpload("tap", (4,), nonce=os.urandom(16)), b"")
        )

    async def crowd(self):
        hosts = self.workers * (1 + BACKLOG_LEASES // len(self.workers))
        leases = await asyncio.gather(*map(self.lease, hosts))
        assert len({lease.upload for lease in leases}) == len(hosts)
        await asyncio.sleep(2)


def in_backlog(backlog=True):
    return patch.object(Leases, "backlog", PropertyMock(return_value=backlog))


async def with_one_file():
    cluster = Cluster([file := file_of(23, start_s=0, packets=9)], "abc", Settings(), piece_bytes=200)
    await cluster.start_all()
    await asyncio.sleep(12)
    await cluster.send(file)
    return cluster
