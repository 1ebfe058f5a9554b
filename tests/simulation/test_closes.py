"""What the round of a close reads and waits for, on a day of several bands."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from hypersum.control.rounds import runner
from hypersum.node.sending import Copier
from hypersum.node.storage import Storage
from hypersum.periods import WHOLE_DAY
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.server import node
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


@pytest.fixture(autouse=True)
def no_background_rounds(monkeypatch):
    monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 1e9)


async def before_a_close(packets):
    """Return a cluster that has published eight files, and has been sent six more of so many packets."""
    files = [file_of(stream, start_s=0, packets=100 if stream < 8 else packets) for stream in range(14)]
    await (cluster := Cluster(files, "abc" * 3, Settings(tile_cells=64, fan_in=3))).start_all()
    for file in files[:8]:
        await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    rounds = cluster.host(await cluster.coordinator()).node.election.coordinator.rounds
    assert len(rounds.runner._contents[DAY][1].periods[WHOLE_DAY].bands) > 1
    for file in files[8:]:
        await cluster.send(file)
    asyncio.get_running_loop().thread_delay_s = lambda: (
        0.003
    )  # A stalled thread would cause a second attempt.
    return cluster


async def close(cluster):
    async with asyncio.timeout(30):  # In virtual time.
        await cluster.publish(api.Publish, DAY)
    assert cluster.judge.day(DAY).published == 14 and not cluster.judge.broken


def strike(cluster, victim, fault):
    if fault == "killed":
        cluster.host(victim).kill(silent=False)
    cluster.host(victim).process.paused = fault == "paused"


@pytest.mark.parametrize("fault", ["", "killed", "paused", "damaged"])
def test_each_small_leaf_is_read_once_and_one_that_does_not_come_is_added_as_usual(fault):
    read_local, reads = Storage.read_local, Counter()

    async def scenario():
        cluster = await before_a_close(packets=2)
        refs = [r.segment.pieces[0].leaves[0].ref for r in cluster.judge.receipts(DAY)[8:]]
        victim = next(m for ref in refs if not (m := cluster.members[int(ref.holders[0])]).control)
        strike(cluster, victim, fault)

        def counted(storage, call):
            reads[call.ref] += 1
            data = read_local(storage, call)
            is_spoiled = fault == "damaged" and call.ref == refs[0] and reads[call.ref] == 1
            return data[:-1] + bytes([data[-1] ^ 1]) if is_spoiled else data

        with patch.object(Storage, "read_local", counted):
            await close(cluster)
        assert fault == "damaged" or {reads[ref] for ref in refs if ref.holders != (victim.id,)} == {1}

    simulate(scenario(), 0)


@pytest.mark.parametrize("fault", ["", "slow", "forgetful", "killed", "paused"])
def test_owners_have_their_orders_before_the_gatherers_are_done(fault):
    """A gatherer's fault comes as it has added its leaves, when its owners are waiting for it."""
    perform, steps, struck = node.perform_together, [], []

    async def scenario():
        cluster = await before_a_close(packets=12)

        async def noted(site, orders, *rest):
            first = orders[0]
            steps.extend(("owner", one.lo, one.old) for one in orders if one.final and rest)
            results = await perform(site, orders, *rest)
            if first.held:
                await asyncio.sleep(0.1)
                if not struck and not (victim := cluster.members[int(first.held.holders[0])]).control:
                    struck.append(victim)
                    strike(cluster, victim, fault)
                    await asyncio.sleep(2 * (fault == "slow"))
                    if fault == "forgetful":
                        cluster.host(victim).node.pushing._held = _Forgetful()
                steps.append(("gatherer",))
            return results

        with patch.object(node, "perform_together", noted):
            await close(cluster)
        assert struck
        if not fault:
            kinds = [step[0] for step in steps]
            assert kinds == sorted(kinds, reverse=True) and kinds[0] == "owner"
            assert len(set(steps)) == kinds.count("owner") + 1

    simulate(scenario(), 0)


def test_the_first_sign_off_has_the_copies_shown_once():
    async def scenario():
        cluster = await before_a_close(packets=2)
        for tap in "never", (taps := [file.tap for file in cluster.files[:2]])[0], taps[1]:
            await cluster.ask(api.SetTap(tap, True))
        with patch.object(runner, "require_whole", show := AsyncMock()):
            for tap in taps:
                await cluster.ask(api.SignOff(day=DAY, tap=tap))
                await asyncio.sleep(0.3)
        assert show.call_count == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize(
    ("is_closing", "others_s", "holders"), [(1, 0.01, "abd"), (0, 0.01, "abc"), (1, 0.4, "abc")]
)
def test_a_last_copy_that_lags_far_behind_is_also_made_elsewhere(is_closing, others_s, holders):
    async def put(member):
        return await asyncio.sleep(0.7 if member.id == "c" else others_s, True)

    async def scenario():
        slots = {name: api.Member(name, name, name, 1, machine=name) for name in "abcd"}
        copier = Copier(SimpleNamespace(doubts=lambda _: False), lambda: is_closing)
        done = await copier.spread("blob", bytes(2**20), slots, count=3, zone_limit=1, shortcut=put)
        assert "".join(done) == holders

    simulate(scenario(), 0)


class _Forgetful(dict):
    def __setitem__(self, *_):
        pass
