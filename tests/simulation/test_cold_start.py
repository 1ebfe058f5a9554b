"""A crowd of real followers must leave the control nodes time to start, and a few must not be held up."""

import asyncio
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.control.nodes.heartbeat import SETTLE_S, Heartbeats, Teams
from hypersum.control.state.incomplete_days import Doubts
from hypersum.errors import Unavailable
from hypersum.etcd import members as etcd_members
from hypersum.etcd.gate import Advert
from hypersum.etcd.member import GATE_POLL_S
from hypersum.node import disk_memory
from hypersum.node.follower import Follower
from hypersum.node.joining import Crowd
from hypersum.node.label import Disk
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, Control, Settings
from hypersum.protocol.messages import FoundCatalog, Join
from hypersum.protocol.placement import Layout
from tests.simulation.loop import Process, simulate
from tests.simulation.network import Host, MemoryPeers, Network
from tests.simulation.whole_nodes import Cluster

REQUEST_S = 0.002  # What a request costs a slow control node.
CONTROL = tuple(Control(str(n), f"control{n}:1", 2, 3) for n in range(3))
CONFIG = ClusterConfig("simulated", "secret", "token", CONTROL, "etcd")


def now_s():
    return asyncio.get_running_loop().time()


def worker(number):
    return api.Member(f"w{number}", f"w{number}:1", "abc"[number % 3], 1)


class Site:
    """Workers, and control nodes that take one request at a time. None of those sends heartbeats."""

    def __init__(self, count, *, remembered):
        self.network, self.asked, self.joined = Network(), Counter(), set()
        self.coordinator, self._free_s = None, Counter()
        for control in CONTROL:
            self.start(control.address)
        patches = asyncio.get_running_loop().patches
        patches.enter_context(patch.object(disk_memory.DiskMemory, "save", lambda _: asyncio.sleep(0)))
        label = Disk(CONFIG.name, "disk", in_service=count if remembered else 0)
        patches.enter_context(patch.object(disk_memory, "read_label", lambda *_: label))
        process = Process("workers")
        for number, me in enumerate(map(worker, range(count))):
            if number % 50 == 0:  # A watch for each worker's timeouts would be most of the test's time.
                peers = MemoryPeers(self.network, "workers", {})
                process.spawn(peers.watch())
            process.spawn(Follower(CONFIG, me, Path(), peers, None).run())

    def start(self, address):
        crowd = Crowd()

        async def join(call):
            self.asked[address] += 1
            self._free_s[address] = max(self._free_s[address], now_s()) + REQUEST_S
            await asyncio.sleep(self._free_s[address] - now_s())
            if address != self.coordinator:
                return crowd.refuse(call.member.id, "not the coordinator", now_s())
            self.joined.add(call.member.id)

        self.network.hosts[address] = Host(Process(address), {Join: join})

    async def busiest_share(self, seconds):
        """Return the most that a control node spends of its time on joins, over that many seconds."""
        self.asked.clear()
        await asyncio.sleep(seconds)
        return max(self.asked.values()) * REQUEST_S / seconds


@pytest.mark.parametrize("remembered", [False, True], ids=["founding", "restart"])
def test_two_thousand_workers_leave_the_control_nodes_half_their_time_and_then_all_join(remembered):
    async def scenario():
        site = Site(2000, remembered=remembered)
        await asyncio.sleep(5)  # Each asks once at its start, whatever the others do.
        assert await site.busiest_share(25) < 0.5
        site.coordinator = CONTROL[2].address
        assert await site.busiest_share(76) < 0.5
        assert len(site.joined) == 2000

    simulate(scenario(), 0)


@pytest.mark.parametrize("remembered", [False, True], ids=["founding", "restart"])
def test_a_few_workers_join_at_once_however_long_they_have_waited(remembered):
    async def scenario():
        site = Site(6, remembered=remembered)
        site.network.hosts[CONTROL[0].address].process.paused = True
        await asyncio.sleep(120)
        site.coordinator = CONTROL[2].address
        await asyncio.sleep(0.35)
        assert len(site.joined) == 6

    simulate(scenario(), 0)


@pytest.mark.parametrize(
    ("count", "remembered", "each"),
    [(6, False, 1), (1000, True, 1), (6, True, 4)],
    ids=["new", "many", "few"],
)
def test_a_worker_keeps_its_place_in_a_queue_unless_it_knows_that_there_are_few(count, remembered, each):
    async def scenario():
        site, sent = Site(count, remembered=remembered), Counter()
        site.network.note = lambda _, receiver, *__: sent.update([receiver])
        for host in site.network.hosts.values():
            host.process.paused = True
        await asyncio.sleep(40)
        assert sent == {control.address: count * each for control in CONTROL}

    simulate(scenario(), 0)


def test_a_restarted_node_that_the_roster_has_right_needs_no_join_but_a_changed_one_does():
    async def scenario():
        cluster = Cluster([], "abcabc", Settings())
        await cluster.start_all()
        same, moved = cluster.members[4], replace(cluster.members[5], zone="d")
        cluster.disks[moved], asking = cluster.disks[cluster.members[5]], set()

        async def refuse(call):
            asking.add(call.member.id)
            raise Unavailable("not now")

        for control in cluster.members[:3]:
            cluster.host(control).handlers[Join] = refuse
        for member in same, moved:
            cluster.host(member).kill(silent=False)
            cluster.start(member)
        await asyncio.sleep(2)
        asking.clear()
        await asyncio.sleep(5)
        assert asking == {moved.id}

    simulate(scenario(), 0)


def test_nodes_that_lose_the_catalog_ask_at_a_bounded_rate_and_stop_when_it_is_back():
    async def scenario():
        cluster, asked = Cluster([], "abc" * 50, Settings()), Counter()
        await cluster.start_all()
        cluster.network.note = lambda _, to, route, __: asked.update([to] * route.endswith("/join"))
        cluster.stored.process.paused = True
        await asyncio.sleep(30)
        assert 0 < asked[cluster.members[0].address] < 40 * 30
        cluster.stored.process.resume()
        await asyncio.sleep(8)
        status = await cluster.ask(api.GetStatus())
        assert len(status.reports) == 150
        assert not status.roster.down
        asked.clear()
        await asyncio.sleep(5)
        assert not asked

    simulate(scenario(), 0)


def test_joins_leave_the_relays_as_they_are_until_the_roster_has_settled():
    teams, members = Teams(), [worker(number) for number in range(2000, 0, -1)]
    before = teams.arrange(layout := Layout(members[:100]), layout.members, 0)
    for beat, count in enumerate(range(200, 2001, 100), 1):
        after = teams.arrange(layout := Layout(members[:count]), layout.members, beat)
        assert [team[: len(old)] for old, team in zip(before, after, strict=False)] == before
        assert sorted(node for team in after for node in team) == sorted(layout.members)
        assert max(map(len, after)) <= 32
        before = after
    present = layout.members.keys() - {"w7"}
    assert teams.arrange(layout, present, beat + SETTLE_S + 1) == layout.teams(present)


def test_the_gate_gets_through_a_long_queue_and_takes_no_late_advert():
    class Queued:
        """A new connection waits 20 s to be accepted, and is lost if its request is given up."""

        def __init__(self, _):
            self._pooled = Counter()

        async def fetch(self, _method, url, *_):
            asked_s = now_s()
            if self._pooled[url]:
                self._pooled[url] -= 1
            else:
                await asyncio.sleep(20)
            self._pooled[url] += 1
            return msgspec.json.encode(Advert("waiting", nonce=str(asked_s)))

    async def scenario():
        with patch.object(etcd_members, "Gateway", Queued):
            members = etcd_members.Members(CONFIG, 0, None, None)
        started_s = now_s()
        while now_s() < started_s + 22:
            asked_s, adverts = now_s(), (await members.adverts(Advert()))[1:]
            assert now_s() <= asked_s + etcd_members.ASK_S
            assert all(float(advert.nonce) >= asked_s for advert in adverts if advert)
            await asyncio.sleep(GATE_POLL_S)
        assert all(adverts)

    simulate(scenario(), 0)


def test_a_node_that_joins_just_as_the_catalog_is_proven_is_waited_for():
    async def scenario():
        cluster, fresh = Cluster([], "abc", Settings()), Heartbeats.fresh
        *first, last = cluster.members
        for member in first:
            cluster.start(member)
        while len((await cluster.ask(api.GetStatus())).reports) < len(first):
            await asyncio.sleep(0.5)

        async def join_after(heartbeats):
            await fresh(heartbeats)
            if last.id not in heartbeats._state.members:
                cluster.start(last)
                while last.id not in heartbeats._state.members:
                    await asyncio.sleep(0.001)

        with patch.object(Heartbeats, "fresh", join_after), patch.object(Doubts, "add") as doubt:
            await cluster.ask(FoundCatalog())
            await cluster.ask(api.ListDays())
        assert last.id in (await cluster.ask(api.GetStatus())).reports
        doubt.assert_not_called()

    simulate(scenario(), 0)


@pytest.mark.parametrize("silent", [False, True])
@pytest.mark.parametrize("restarted", [1, 2])
def test_with_a_node_off_a_quick_restart_halts_only_if_no_standby_ran_throughout(restarted, silent):
    async def scenario():
        cluster = Cluster([], "abc", Settings())
        await cluster.start_all()
        first = await cluster.coordinator()
        standby, off = (member for member in cluster.members if member != first)
        cluster.host(off).kill(silent=silent)
        await asyncio.sleep(5)
        for member in (first, standby)[:restarted]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(0.2)
        for member in (first, standby)[:restarted]:
            cluster.start(member)
        await asyncio.sleep(10)
        halted = (await cluster.ask(api.GetStatus())).halted
        assert "not been heard" in halted if restarted == 2 else not halted

    simulate(scenario(), 0)
