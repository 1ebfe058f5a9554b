"""A pushed slice reaches the task that wants it, and stands in for nothing else."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import slice_tile
from hypersum.node import pushing
from hypersum.periods import day_of
from hypersum.plan.tree import levels
from hypersum.protocol.messages import PushSlice, ReadPushed
from tests.rounds.memory import SHAPE, Day, Site, read


class Cluster:
    """The six workers of a `Day` that has two bands, which note each slice that they have to fetch."""

    def __init__(self):
        self.day, self.fetched = Day(), []
        self.day.add(40_000, merge=False)
        ring = [SimpleNamespace(id=name, address=name, endpoint=name) for name in "abcdef"]
        self.nodes = {me.id: pushing.Pushing(self._storage(me, ring), SHAPE) for me in ring}

    def _storage(self, me, ring):
        def read_local(call):
            data = read(self.day.blobs, call.ref)
            return slice_tile(lambda at, size: data[at : at + size], len(data), *call.keys)

        async def fetch(ref, lo, hi):
            self.fetched.append((me.id, *ref.holders))
            return await Site(self.day.blobs, me.id).slice(ref, lo, hi)

        heartbeat = SimpleNamespace(bands=[(day_of(0), self.day.starts)], strained=False)
        follower = SimpleNamespace(me=me, heartbeat=heartbeat, layout=SimpleNamespace(ring=ring), peers=self)
        follower.down = follower.quiet = follower.stands_back = ()
        return SimpleNamespace(follower=follower, read_local=read_local, slice=fetch, part=None)

    def call(self, address, call):
        node = self.nodes[address]
        return {PushSlice: node.on_push_slice, ReadPushed: node.on_read_pushed}[type(call)](call)

    def leaf(self, holder, packets=300):
        leaf = self.day.leaf(packets, holder=holder)
        self.day.blobs[blob := f"captures/{leaf.ref.blob}"] = self.day.blobs[leaf.ref.blob]
        return replace(leaf, ref=replace(leaf.ref, blob=blob))

    async def push(self, leaf):
        self.nodes[leaf.ref.holders[0]].push([leaf])
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.gather(*tasks)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(pushing, "MIN_LEAF_BYTES", 0)
    return Cluster()


@pytest.mark.parametrize(("gatherers", "packets"), [(3, 300), (2, 100)])
def test_the_first_level_fetches_only_what_lies_on_its_own_node(cluster, monkeypatch, gatherers, packets):
    for module in "plan.bands", "node.pushing":
        monkeypatch.setattr(f"hypersum.{module}.GATHERERS", gatherers)

    async def scenario():
        for leaf in (leaves := [cluster.leaf(holder, packets) for holder in "abcdef" * 2]):
            await cluster.push(leaf)
        bands = cluster.day.plan(leaves)
        teams = [{task.near[0] for task in next(levels(band, {}))} for band in bands]
        assert teams == [set(team[-gatherers:]) for team in ("abc", "def")]
        for task in (task for band in bands for task in next(levels(band, {}))):
            for one in task.stored:
                wanted = one.ref, task.stretch.lo, task.stretch.hi
                found = await cluster.nodes[task.near[0]].slice(*wanted)
                assert found == await Site(cluster.day.blobs, "").slice(*wanted)

    asyncio.run(scenario())
    assert all(node == holder for node, holder in cluster.fetched)


@pytest.mark.parametrize("is_backlog", [False, True])
def test_nothing_is_pushed_in_a_backlog(cluster, is_backlog):
    cluster.nodes["f"]._follower.heartbeat.strained = is_backlog
    asyncio.run(cluster.push(cluster.leaf("f")))
    assert any(node._held for node in cluster.nodes.values()) != is_backlog


@pytest.mark.parametrize("fault", ["wider range", "other leaf", "damaged", "too old", "no room"])
def test_anything_else_is_fetched(cluster, monkeypatch, fault):
    async def scenario():
        ref, node, hi = cluster.leaf("f").ref, cluster.nodes["a"], cluster.day.starts[1]
        data = await Site(cluster.day.blobs, "").slice(ref, FIRST, hi)
        if limit := {"too old": "HELD_S", "no room": "HELD_BYTES"}.get(fault):
            monkeypatch.setattr(pushing, limit, 0)
        await node.on_push_slice(PushSlice(ref, FIRST, hi, data[:-1] + b"?" if fault == "damaged" else data))
        wanted = (
            cluster.leaf("f").ref if fault == "other leaf" else ref,
            FIRST,
            LAST if fault == "wider range" else hi,
        )
        assert await node.slice(*wanted) == await Site(cluster.day.blobs, "").slice(*wanted)

    asyncio.run(scenario())
    assert cluster.fetched == [("a", "f")]
