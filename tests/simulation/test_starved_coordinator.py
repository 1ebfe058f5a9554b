"""A coordinator that is only busy keeps its term, since a successor would have more to do."""

import asyncio
import random
from contextvars import Context
from unittest.mock import patch

import pytest

from hypersum.control.election import STALE_S
from hypersum.protocol import api
from hypersum.protocol.messages import Ping
from hypersum.store.etcd import EtcdCatalog, Gateway
from hypersum.store.index import DayIndex
from tests.placement.site import capture, run
from tests.simulation.loop import DAY, running_process, simulate
from tests.simulation.network import MemoryCatalog
from tests.support.simulation.links import coordinators, started


def slow_commits():
    async def slowly(self, *, commit=MemoryCatalog.commit, **change):
        await asyncio.sleep(random.uniform(1, 4) * (self is writers[-1]))
        if is_made := await commit(self, **change):
            writers.append(self)
        return is_made

    writers = [None]  # A standby is idle, so its first commit is quick.
    return patch.object(MemoryCatalog, "commit", slowly)


def test_terms_last_however_busy_each_coordinator_is_and_a_dead_one_is_still_replaced(tmp_path, caplog):
    def terms():
        return sum(line.startswith("coordinating term") for line in caplog.messages)

    async def scenario(site):
        await site.found("abcabc")
        with slow_commits():
            await asyncio.sleep(300)
            assert 1 <= terms() <= 3
            site.stop(dead := await site.coordinator())
        assert await site.coordinator() is not dead

    caplog.set_level("INFO")
    run(scenario, tmp_path)


@pytest.mark.parametrize("zones", ["abc", "abcabc"])
def test_an_offer_that_holds_up_every_coordinator_is_given_the_time_in_the_end(tmp_path, zones):
    async def slowly(self, *given, offer=DayIndex.offer, **named):
        if not self.day(DAY).receipts:
            (process := running_process()).paused = True
            asyncio.get_running_loop().call_later(7, process.resume, context=Context())
            await asyncio.sleep(0)
        return await offer(self, *given, **named)

    async def scenario(site):
        await site.found(zones)
        with patch.object(DayIndex, "offer", slowly):
            await site.send(capture(DAY, 1))
        assert (await site.ask(api.GetDay(DAY))).receipts == 1

    run(scenario, tmp_path)


@pytest.mark.parametrize("silent", [False, True])
def test_a_standby_that_has_learnt_patience_takes_over_at_once_from_a_coordinator_that_is_gone(
    tmp_path, silent
):
    async def scenario(site):
        await site.found("abcabc")
        await asyncio.sleep(10)
        with patch("hypersum.store.gaps.Gaps.patience_s", return_value=60):
            (await site.coordinator()).host.kill(silent=silent)
            await asyncio.sleep(STALE_S)  # Of simulated time.
            assert [m for m in site.running if m.control and m.host.node.election.coordinator]

    run(scenario, tmp_path)


def test_a_cluster_of_three_never_waits_so_long_that_it_needs_its_dead_coordinator(tmp_path):
    async def scenario(site):
        await site.found("abc")
        await asyncio.sleep(10)
        with patch("hypersum.store.gaps.Gaps.patience_s", return_value=60):
            site.stop(await site.coordinator())
            await asyncio.sleep(30)
            assert not await site.ask(api.ListDays())

    run(scenario, tmp_path)


def test_a_patient_standby_needs_none_of_the_nodes_that_died_with_the_coordinator(tmp_path):
    async def scenario(site):
        machines = await site.found("abcabc")
        await asyncio.sleep(10)
        with patch("hypersum.store.gaps.Gaps.patience_s", return_value=60):
            site.stop(await site.coordinator(), *machines[-2:])
            await asyncio.sleep(30)
            assert not await site.ask(api.ListDays())

    run(scenario, tmp_path, give_up_node_s=10**6)


def test_a_busy_etcd_is_not_sent_each_commit_several_times():
    async def post(*_):
        await asyncio.sleep(random.uniform(0.6, 1))
        return b'{"succeeded": true, "responses": [{}]}'

    async def scenario():
        catalog = EtcdCatalog(["a", "b", "c"], None)
        for _ in range(50):
            assert await catalog.commit(old_head=None, new_head=b"", puts={}, deletes=())

    with patch.object(Gateway, "post", side_effect=post) as posted:
        simulate(scenario(), 0)
    assert posted.call_count < 60


def test_a_coordinator_that_answers_pings_late_is_not_voted_out():
    async def scenario():
        cluster = await started(7)
        [busy] = before = coordinators(cluster)
        cluster.host(busy).handlers[Ping] = lambda call: asyncio.sleep(5, call.padding)
        await asyncio.sleep(120)
        assert coordinators(cluster) == before

    simulate(scenario(), 0)


def test_etcd_is_not_blamed_for_the_time_in_which_its_caller_stood_still():
    async def post(*_):
        for _ in range(20):  # Turns of a loop that has little of a core.
            asyncio.get_running_loop().now_s += 1
            await asyncio.sleep(0)
        return b'{"succeeded": true, "responses": [{}]}'

    async def scenario():
        assert await EtcdCatalog(["a"], None).commit(old_head=None, new_head=b"", puts={}, deletes=())

    with patch.object(Gateway, "post", side_effect=post):
        simulate(scenario(), 0)
