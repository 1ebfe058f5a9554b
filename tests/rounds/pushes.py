"""The workers of a day in memory, with their pushes."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from hypersum.node import pushing
from hypersum.periods import day_of
from hypersum.plan.task import Input, Order
from hypersum.protocol.api import Member
from hypersum.protocol.messages import PushSlice, ReadAll, ReadPushed
from hypersum.work.adding import perform_together
from tests.rounds.memory import SHAPE, Day, Site, read


class Cluster:
    """The six workers of a `Day` that has two bands, which note each slice that they have to fetch."""

    def __init__(self):
        self.day, self.fetched, self.calls, self.slow = Day(), [], [], set()
        self.day.add(40_000, merge=False)
        ring = [Member(name, name, "zone", 1) for name in "abcdef"]
        self.nodes = {me.id: pushing.Pushing(self._storage(me, ring), SHAPE) for me in ring}

    def _storage(self, me, ring):
        def read_local(call):
            return read(self.day.blobs, call.ref)

        async def fetch(ref, lo, hi):
            self.fetched += [(me.id, *ref.holders)] * ref.blob.startswith("captures/")
            return await Site(self.day.blobs, me.id).slice(ref, lo, hi)

        async def call(address, call):
            if isinstance(call, ReadAll):
                return [await fetch(one.ref, *one.keys) for one in call.reads]
            self.calls.append((me.id, address, type(call)))
            node = self.nodes[address]
            handlers = {PushSlice: node.on_push_slice, ReadPushed: node.on_read_pushed}
            return await handlers.get(type(call), lambda _: asyncio.sleep(0))(call)

        heartbeat = SimpleNamespace(bands=[(day_of(0), self.day.starts)], strained=False)
        layout = SimpleNamespace(ring=ring, members={member.id: member for member in ring})
        layout.member, peers = layout.members.get, SimpleNamespace(call=call, failing_since_s={})
        follower = SimpleNamespace(me=me, heartbeat=heartbeat, layout=layout, peers=peers)
        follower.down = follower.stands_back = ()
        follower.quiet = follower.slow = follower.asked_last = self.slow
        own = Site(self.day.blobs, me.id)
        storage = SimpleNamespace(follower=follower, read_local=read_local, slice=fetch, part=own.part)
        storage.save, storage.compute = own.save, own.compute
        storage.sources, storage.usual_holders = lambda _: [me], lambda _: []
        storage.patience_s = lambda _: None
        return storage

    def add(self, leaves):
        """Run a round whose workers read as nodes do, and return the leaves that they fetched."""

        async def send(worker, orders):
            if orders[0].final:
                return await perform_together(Site(self.day.blobs, worker), orders)
            with self.nodes[worker].site_for(orders) as site:
                return await perform_together(site, orders)

        self.day.send = send
        assert not self.day.run(self.day.plan(leaves, down=self.slow))
        self.day.check()
        return self.fetched

    async def slice(self, node, ref, lo, hi, beside=()):
        inputs = tuple(Input(lo, hi, one, (1, 2), pushed_to=node) for one in (ref, *beside))
        with self.nodes[node].site_for([Order("day", "1", lo, hi, inputs, 1, 1, final=False)]) as site:
            return await site.slice(ref, lo, hi)

    def leaf(self, holder, packets=300, row=None):
        leaf = self.day.leaf(packets, row=row, holder=holder)
        self.day.blobs[blob := f"captures/{leaf.ref.blob}"] = self.day.blobs[leaf.ref.blob]
        return replace(leaf, ref=replace(leaf.ref, blob=blob))

    async def push(self, leaf, is_cut=False):
        self.nodes[leaf.ref.holders[0]].push([leaf], is_cut)
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.gather(*tasks)
