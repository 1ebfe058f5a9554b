"""A holder that has only a tile's recipe is as good as one that has the tile."""

import asyncio
import math

import pytest

from hypersum.cluster import api
from hypersum.cluster.config import Settings
from hypersum.cluster.messages import Inventory, Read, Remove
from hypersum.cluster.peer import deriving
from hypersum.cluster.peer.storage import Storage
from hypersum.periods import WHOLE_DAY
from hypersum.work.round import read_contents
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(0, start_s=0, packets=1000), file_of(1, start_s=0, packets=5)]


class Case:
    """A day's one tile, before and after a small file, and a node that holds a copy of both."""

    async def first_version(self):
        self.cluster = Cluster(FILES, "abc", Settings(audit_every_s=1000))
        await self.cluster.start_all()
        await asyncio.sleep(5)  # Until the audits that joining sets off are over.
        self.old = await self._add(FILES[0])
        return self

    async def second_version(self):
        self.new = await self._add(FILES[1])
        worker, self.holder = (self.cluster.members[int(node)] for node in self.new.holders[:2])
        self.bytes, self.disk = (
            self.cluster.disks[worker].blobs[self.new.blob][0],
            self.cluster.disks[self.holder],
        )
        return self

    async def _add(self, file):
        await self.cluster.send(file)
        await self.cluster.publish(api.Publish, DAY)
        host, root = self.cluster.host(self.cluster.members[0]), self.cluster.judge.day(DAY).newest.manifest
        [tile] = (await self.cluster.on(host, read_contents(host.node.storage, root))).pages[WHOLE_DAY].tiles
        return tile.ref

    async def call(self, call):
        host = self.cluster.host(self.holder)
        return await self.cluster.on(host, host.node.peers.call(self.holder.address, call))


async def owing():
    case = await (await Case().first_version()).second_version()
    assert case.new.blob not in case.disk.blobs
    return case


@pytest.fixture
def never_calm(monkeypatch):
    monkeypatch.setattr(deriving.Deriver, "run", lambda _: asyncio.sleep(math.inf))


def test_it_makes_the_tile_by_itself_after_the_round():
    async def scenario():
        case = await owing()
        await asyncio.sleep(2 * deriving.CALM_S)
        assert case.disk.blobs[case.new.blob][0] == case.bytes
        assert not [name for name in case.disk.blobs if deriving.OWED in name]

    simulate(scenario(), 0)


@pytest.mark.usefixtures("never_calm")
def test_it_alone_serves_the_tile_after_a_power_loss():
    async def scenario():
        case = await owing()
        for member in case.cluster.members:
            case.cluster.host(member).kill(silent=True)
        case.disk.lose_power()
        case.cluster.start(case.holder)
        assert await case.call(Read(case.new)) == case.bytes

    simulate(scenario(), 0)


@pytest.mark.usefixtures("never_calm")
def test_an_audit_sees_the_tile_and_not_its_recipe():
    async def scenario():
        case = await owing()
        listed = await case.call(Inventory(DAY))
        assert case.new.blob in listed and not [name for name in listed if deriving.OWED in name]

    simulate(scenario(), 0)


@pytest.mark.usefixtures("never_calm")
def test_the_old_tile_is_not_deleted_before_the_new_one_is_made():
    async def scenario():
        case = await owing()
        reign = case.cluster.host(case.holder).node.follower.disk.witness.reign
        await case.call(Remove(reign, (case.old.blob,)))
        assert case.old.blob not in case.disk.blobs and case.disk.blobs[case.new.blob][0] == case.bytes

    simulate(scenario(), 0)


@pytest.mark.usefixtures("never_calm")
@pytest.mark.parametrize("damaged", ["old tile", "recipe"])
def test_a_tile_that_can_no_longer_be_made_is_fetched(damaged):
    async def scenario():
        case = await owing()
        name = case.old.blob if damaged == "old tile" else case.new.blob.replace(deriving.TILE, deriving.OWED)
        data, checksum = case.disk.blobs[name]
        case.disk.blobs[name] = data[:-1] + bytes([data[-1] ^ 1]), checksum
        await case.cluster.crash(case.holder, 1)
        await asyncio.sleep(30)
        assert case.disk.blobs[case.new.blob][0] == case.bytes and not case.cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.usefixtures("never_calm")
@pytest.mark.parametrize("trouble", ["a damaged old tile", "little room"])
def test_a_holder_that_might_fail_to_make_the_tile_owes_nothing(trouble, monkeypatch):
    async def scenario():
        case = await Case().first_version()
        spoiled = case.cluster.disks[case.cluster.members[int(case.old.holders[1])]]
        if trouble == "little room":
            await case.cluster.send(FILES[1])
            monkeypatch.setattr(case.cluster, "send", lambda _: asyncio.sleep(0))
            monkeypatch.setattr(Storage, "room", lambda _: (2**20, True))
        else:
            data, checksum = spoiled.blobs[case.old.blob]
            spoiled.blobs[case.old.blob] = data[:-1] + bytes([data[-1] ^ 1]), checksum
        await case.second_version()
        assert spoiled.blobs[case.new.blob][0] == case.bytes

    simulate(scenario(), 0)
