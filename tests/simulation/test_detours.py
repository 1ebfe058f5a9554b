"""What only one node has is read through another, while the link to it is bad."""

import asyncio

import pytest

from hypersum.errors import NotFound, Unavailable
from hypersum.matrix.keys import FIRST, LAST
from hypersum.node.detours import LOOK_S
from hypersum.node.ingest import COMMIT_PATIENCE_S
from hypersum.node.slices import Slices
from hypersum.node.transport import SILENCE_S, SUSPECT_S, peer_route
from hypersum.plan.bands import TEAM
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import PassOn, PushSlice
from tests.simulation.loop import DAY, simulate
from tests.support.cluster.readers import random_tile
from tests.support.simulation.links import coordinators, links, started

BLOB, DATA = f"{DAY}/1-{'0' * 16}.a", random_tile(9)


class Site:
    """Its workers share two or three machines."""

    async def start(self, nodes=3 + 2 * TEAM):
        self.cluster = cluster = await started(nodes, machine_of=lambda at: f"m{3 * at // nodes}" * (at > 2))
        workers = cluster.members[3:]
        self.reader, self.holder = workers[0], workers[-1]
        self.near, self.far = (
            [m for m in workers if m.machine == one.machine] for one in (workers[0], workers[-1])
        )
        self.ref, host = Ref(BLOB, (self.holder.id,), 0, len(DATA)), cluster.host(self.holder)
        await host.process.spawn(host.node.counting.save(BLOB, DATA))
        self.passed, request = 0, cluster.network.request

        def counted(sender, address, method, route, *rest):
            self.passed += route == peer_route(PassOn)
            return request(sender, address, method, route, *rest)

        cluster.network.request = counted
        return self

    def cut(self, some, others):
        self.cluster.dropped = links(some, others) | links(others, some)

    async def timed(self, work):
        """Return its result on the reader, and the simulated seconds that it took."""
        host, clock = self.cluster.host(self.reader), asyncio.get_running_loop().time
        began_s = clock()
        return await host.process.spawn(work(host.node)), clock() - began_s

    async def read(self, ref=None):
        return await self.timed(lambda node: Slices(node.storage).read(ref or self.ref, FIRST, LAST))


@pytest.mark.parametrize("nodes", [9, 3 + 2 * TEAM])
def test_a_leaf_is_read_across_a_bad_link_between_two_machines_and_then_without_a_wait(nodes):
    async def scenario():
        site = await Site().start(nodes)
        site.cut(site.near, site.far)
        (first, first_s), (second, second_s) = await site.read(), await site.read()
        assert first == second == DATA and site.passed == 2
        assert first_s < SUSPECT_S + 1 and second_s < 2 * LOOK_S
        with pytest.raises(NotFound):
            await site.read(Ref(f"{BLOB}b", (site.holder.id,), 0, 1))
        site.cut([], [])
        await asyncio.sleep(SILENCE_S)
        assert (await site.read())[0] == DATA and site.passed == 3

    simulate(scenario(), 0)


def test_so_is_a_sum_that_a_gatherer_holds():
    async def scenario():
        site = await Site().start()
        await site.cluster.host(site.holder).node.pushing.on_push_slice(
            PushSlice(site.ref, FIRST, LAST, DATA)
        )
        site.cut(site.near, site.far)
        wanted = site.ref, FIRST, LAST
        found, took_s = await site.timed(lambda node: node.pushing._ask_holder(site.holder.id, [wanted]))
        assert found == {wanted: DATA} and took_s < SUSPECT_S + 1

    simulate(scenario(), 0)


def test_a_worker_that_reaches_no_other_reads_through_a_control_node():
    async def scenario():
        site = await Site().start()
        site.cut([site.reader], site.cluster.members[4:])
        found, took_s = await site.read()
        assert found == DATA and took_s < SUSPECT_S + 2

    simulate(scenario(), 0)


def test_a_holder_that_nobody_reaches_is_given_no_more_reads_and_no_more_time():
    async def scenario():
        site, clock = await Site().start(), asyncio.get_running_loop().time
        site.cut(site.cluster.members, [site.holder])
        began_s = clock()
        with pytest.raises(Unavailable):
            await site.read()
        assert not site.passed and clock() - began_s < SILENCE_S + 1

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="E1302: it looks like a change of coordinator")
def test_an_upload_on_a_worker_that_has_lost_its_link_to_the_coordinator_ends_soon():
    async def scenario():
        cluster = await started(7)
        both = [cluster.members[-1]], list(coordinators(cluster))
        cluster.dropped, host = links(*both) | links(*both[::-1]), cluster.host(cluster.members[-1])
        asking = host.process.spawn(host.node.follower.ask(api.ListDays(), COMMIT_PATIENCE_S))
        done, _ = await asyncio.wait([asking], timeout=1.5 * SILENCE_S)  # An upload's last call waits alike.
        asking.cancel()
        assert done

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J1304: only reads have a way round")
def test_a_blob_is_saved_without_a_wait_once_its_writer_has_met_the_bad_link():
    async def scenario():
        cluster = await started(12, machine_of=lambda at: f"m{at // 4}")
        near, far = cluster.members[4:8], cluster.members[8:]
        cluster.dropped, host = links(near, far) | links(far, near), cluster.host(near[0])
        await host.process.spawn(host.node.storage.save(BLOB, DATA, durable=True))
        saving = host.process.spawn(host.node.storage.save(f"{BLOB}b", DATA, durable=True))
        done, _ = await asyncio.wait([saving], timeout=SUSPECT_S)
        saving.cancel()
        assert done

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J1305: most of the team answers its relay")
def test_nodes_that_only_their_relays_machine_cannot_reach_stay_up():
    async def scenario():
        cluster = await started(TEAM + 8, machine_of=lambda at: f"m{at // 4}")
        [coordinator], last = coordinators(cluster).values(), cluster.members[-4:]
        via = cluster.host(last[-1]).node.follower.heartbeat.via
        [relay] = (member for member in cluster.members if member.address == via)
        first = [member for member in cluster.members if member.machine == relay.machine]
        if relay in last:
            pytest.fail("the relay is on the machine that is to be cut off")
        cluster.dropped = links(first, last) | links(last, first)
        await asyncio.sleep(30)
        assert not coordinator.state.down

    simulate(scenario(), 0)
