"""Passes over bytes and services, when appends are compacted, passes fail, or their results are lost.

The judge checks their cells and copies here, as it does under every other schedule.
"""

import asyncio
from collections import defaultdict
from contextlib import closing, contextmanager
from dataclasses import replace
from unittest.mock import PropertyMock, patch

import pytest

from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.loads import Saturation
from hypersum.errors import Unavailable
from hypersum.node.follower import Follower
from hypersum.node.precedence import Precedence
from hypersum.node.recounting import NodePieces
from hypersum.node.transport import peer_route
from hypersum.protocol import api, messages
from hypersum.protocol.config import Settings
from hypersum.work import adding
from hypersum.work.indexes import Indexes
from hypersum.work.measuring import Pass
from hypersum.work.round import Round
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.passes import failing_passes, published


@pytest.mark.parametrize("step", [1, 1500])
def test_a_compaction_across_the_last_pass_adds_nothing_twice(tmp_path, caplog, step):
    async def scenario():
        file = file_of(23, start_s=0, packets=160, cells=5)
        cluster = Followed([file], tmp_path, [file], "abca", Settings())
        await cluster.start_all()
        with closing((tap := cluster.taps[0]).chain):
            for number, packets in enumerate(range(100, 170, 10), 1):
                tap.path.write_bytes((prefix := File("live", file.packets[:packets])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append("live", file.name, append, prefix))
                while number == 2 and not any(s.is_measured for s in cluster.judge.day(DAY).snapshots):
                    await asyncio.sleep(5)
                    await cluster.ask(api.FindManifest(DAY, None, True, (0, 2)))
        await asyncio.sleep(50)
        assert cluster.judge.receipts(DAY)[-1].compacts_from == 1
        assert cluster.judge.day(DAY).newest.measured.cutoff == 2
        await asyncio.sleep(40)
        assert cluster.judge.day(DAY).newest.is_measured
        assert "bytes and services" not in caplog.text

    with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", step):
        simulate(scenario(), 0)


def test_captures_stay_until_their_bytes_are_stored():
    async def scenario():
        with failing_passes():
            cluster = await published(keep_captures_s=0)
            await asyncio.sleep(30)
            assert not cluster.judge.day(DAY).expired
            assert "no lead answers" in (await cluster.ask(api.GetDay(DAY))).measuring_waits_for
        await asyncio.sleep(30)
        assert cluster.judge.day(DAY).expired == cluster.judge.day(DAY).last_version == 1

    simulate(scenario(), 0)


def test_lost_bytes_are_counted_again():
    async def scenario():
        cluster = await published()
        await asyncio.sleep(10)
        lost = cluster.judge.day(DAY).newest.measured
        cluster.lose_everywhere(lost.roots[0].ref.blob.partition(".")[0] + ".tile")
        await asyncio.sleep(40)
        assert (newest := cluster.judge.day(DAY).newest).is_measured
        assert newest.measured != lost
        assert not cluster.judge.at_risk()

    simulate(scenario(), 0)


def test_a_day_says_so_if_a_capture_is_lost_before_its_pass():
    async def scenario():
        with failing_passes():
            cluster = await published()
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(40)
        receipt, status = cluster.judge.receipts(DAY)[0], await cluster.ask(api.GetDay(DAY))
        assert f"no copy can be reached of {receipt.tap}/{receipt.name}" in status.measuring_waits_for
        with pytest.raises(Unavailable, match=receipt.id):
            await cluster.ask_once(api.FindManifest(DAY, None, True, (0, 1)))

    simulate(scenario(), 0)


def test_a_late_file_gains_its_bytes_while_a_node_is_down_and_the_other_captures_have_expired():
    async def scenario():
        first, late = file_of(1, start_s=0, packets=20), file_of(2, start_s=7200, packets=20)
        cluster = Cluster([first, late], "abcab", Settings(audit_every_s=2, keep_captures_s=0))
        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(30)
        day = cluster.judge.day(DAY)
        assert day.expired == 1
        layout = cluster.host(cluster.members[0]).node.follower.layout
        cluster.host(layout.member(day.newest.measured.roots[0].ref.holders[0])).kill(silent=True)
        await asyncio.sleep(10)
        await cluster.send(late)
        await cluster.publish(api.Publish, DAY)
        with patch.object(Indexes, "summary", return_value=None) as looked_up:
            await asyncio.sleep(20)
        assert cluster.judge.day(DAY).newest.measured.cutoff == 2
        assert looked_up.call_count == 1  # The day's tile of bytes. That of services has no index.

    simulate(scenario(), 0)


def test_a_holder_that_falls_silent_costs_a_pass_only_its_own_pieces():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=20) for number in range(12)]
        cluster, counted, silent = Cluster(files, "abcabcab", Settings()), [], []
        count = NodePieces.count

        async def count_then_fail(self, jobs, prefix):
            pieces = await count(self, jobs, prefix)
            counted.append([piece.measures[0].ref.holders[0] for piece in pieces])
            if len(counted) == 1:
                silent.append(max(set(counted[0]) - {self._follower.me.id}))
                cluster.host(cluster.members[int(silent[0])]).kill(silent=True)
            return pieces

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        await cluster.publish(api.Publish, DAY)
        with patch.object(NodePieces, "count", count_then_fail):
            await asyncio.sleep(60)
        assert cluster.judge.day(DAY).newest.is_measured
        assert list(map(len, counted)) == [12, counted[0].count(silent[0])]

    simulate(scenario(), 0)


def test_a_pass_takes_two_steps_after_a_success_and_one_after_a_failure():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=20) for number in range(6)]
        cluster, sizes, run = Cluster(files, "abca", Settings()), [], Pass.run

        async def fail_the_third(self):
            sizes.append(len(self.step.receipts))
            if len(sizes) == 3:
                raise Unavailable("no lead answers")
            return await run(self)

        await cluster.start_all()
        with patch.object(Pass, "run", fail_the_third):
            await asyncio.gather(*map(cluster.send, files))
            await cluster.publish(api.Publish, DAY)
            await asyncio.sleep(30)
        assert cluster.judge.day(DAY).newest.is_measured
        assert sizes == [1, 2, 3, 1, 2]  # The third takes in a rest that is too small for a pass.

    with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", 1):
        simulate(scenario(), 0)


@pytest.mark.parametrize(("step_tiles", "waits"), [(0, True), (8, False)])
def test_a_pass_waits_while_rounds_have_over_a_step_to_add_unless_a_reader_asks(step_tiles, waits):
    async def scenario():
        first, later = file_of(1, start_s=0, packets=20), file_of(2, start_s=60, packets=20)
        cluster = Cluster([first, later], "abca", Settings())

        async def endless(*_):
            await asyncio.Event().wait()

        await cluster.start_all()
        await cluster.send(first)
        await asyncio.sleep(10)
        with patch.object(Runner, "run", endless):
            await cluster.send(later)
            await asyncio.sleep(60)
            assert cluster.judge.day(DAY).newest.is_measured != waits
            await cluster.ask(api.FindManifest(DAY, None, True, (0, 1)))
            await asyncio.sleep(5)
            assert cluster.judge.day(DAY).newest.measured.cutoff == 1

    with patch("hypersum.control.rounds.measurer.STEP_TILES", step_tiles):
        simulate(scenario(), 0)


def test_a_pass_that_has_begun_stands_still_for_a_close():
    async def scenario():
        cluster, begun, stored, write = await published(), [], [], adding._write

        async def write_as_a_close_begins(*given):
            stands_back.return_value |= not begun
            begun.append(given)
            stored.append(await write(*given))
            return stored[-1]

        with (
            patch.object(Follower, "stands_back", stands_back := PropertyMock(return_value=False)),
            patch.object(adding, "_write", write_as_a_close_begins),
        ):
            await asyncio.sleep(20)
            assert stands_back.return_value and not stored
            stands_back.return_value = False
            await asyncio.sleep(3)
        assert cluster.judge.day(DAY).newest.is_measured
        assert len(stored) == 3  # Bytes of the hour and of the day, and services. None was attempted twice.

    simulate(scenario(), 0)


async def wait_for_bytes(cluster):
    """Return how long a reader waits for those of the first receipt."""
    started_s = (clock := asyncio.get_running_loop().time)()
    while (await cluster.ask(api.FindManifest(DAY, None, True, (0, 1)))).measured.cutoff < 1:
        pass
    return clock() - started_s


@contextmanager
def endless(load):
    def stands_back(rounds):
        return rounds._standing_back.holds(asyncio.get_running_loop().time(), is_awaited=rounds.closing)

    with {
        "uploads": patch.object(Precedence, "is_working", True),
        "signs": patch.object(Rounds, "stands_back", stands_back),
        "backlog": patch.object(Saturation, "has_lasted", return_value=True),
        "closes": patch.object(Rounds, "closing", True),
    }[load]:
        yield


async def filling():
    file = file_of(1, start_s=0, packets=20)
    cluster = Cluster([file], "abca", Settings())
    await cluster.start_all()
    await cluster.send(file)
    await asyncio.sleep(35)
    return cluster


@pytest.mark.parametrize(("load", "least_s"), [("uploads", 0), ("signs", 0), ("backlog", 0), ("closes", 28)])
def test_a_pass_that_a_reader_waits_for_gives_way_only_to_a_close_and_not_for_ever(load, least_s):
    async def scenario():
        cluster = await filling()
        with endless(load):
            await asyncio.sleep(1)
            assert least_s <= await wait_for_bytes(cluster) < least_s + 5

    simulate(scenario(), 0)


def test_a_pass_gives_way_again_once_its_reader_has_gone():
    async def scenario():
        cluster, run = await filling(), Pass.run

        async def late(pass_):
            await asyncio.sleep(15)
            return await run(pass_)

        with endless("uploads"), patch.object(Pass, "run", late):
            await cluster.ask(api.FindManifest(DAY, None, True, (0, 1)))
            await asyncio.sleep(25)
            assert not cluster.judge.day(DAY).newest.is_measured
            assert await wait_for_bytes(cluster) < 5, "a pass that has begun is hurried too"

    simulate(scenario(), 0)


def test_a_node_that_is_never_idle_leaves_a_pass_half_of_the_time():
    async def scenario():
        precedence, loop, ended_s = Precedence(), asyncio.get_running_loop(), []
        started_s = loop.time()
        with precedence.working():
            for _ in range(100):
                await precedence.after_work(lambda: False)
                await asyncio.sleep(1)
                ended_s.append(loop.time() - started_s)
        assert (ended_s[0], ended_s[-1]) == pytest.approx((31, 229), abs=0.5)

    simulate(scenario(), 0)


def test_a_worker_drives_a_pass_and_each_node_first_sums_its_own_leaves():
    async def scenario():
        files = [file_of(number, start_s=number, packets=20) for number in range(12)]
        cluster, rounds, add = Cluster(files, "abca", Settings()), [], Round.add_leaves

        async def noted(self, old, leaves, *given, **named):
            rounds.append(len(leaves) - len({(leaf.ref.holders, leaf.epoch_hour) for leaf in leaves}))
            return await add(self, old, leaves, *given, **named)

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        await cluster.publish(api.Publish, DAY)
        senders = defaultdict(set)
        cluster.network.note = lambda sender, _, route, size: senders[route].add(sender)
        with patch("hypersum.plan.own_sums.MIN_LEAVES_A_NODE", 1), patch.object(Round, "add_leaves", noted):
            await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_measured
        assert rounds == [0, 0]
        assert "n3:1" in senders[peer_route(messages.Lead)]

    simulate(scenario(), 0)


@pytest.mark.parametrize("event", ["rebuild", "power loss"])
def test_a_pass_that_could_no_longer_count_is_dropped(event):
    async def scenario():
        running = []

        async def endless(_):
            running.append(asyncio.current_task())
            await asyncio.Event().wait()

        with patch.object(Pass, "run", endless):
            cluster = await published()
            await asyncio.sleep(10)
        assert [task.done() for task in running] == [False]
        if event == "rebuild":
            with patch.object(NodePieces, "count", side_effect=Unavailable("not yet")):
                await cluster.ask(api.Rebuild(DAY))
                await asyncio.sleep(1)
        else:
            cluster.host(await cluster.coordinator()).kill(silent=True)
        await asyncio.sleep(20)
        assert running[0].cancelled()
        assert cluster.judge.day(DAY).newest.is_measured

    simulate(scenario(), 0)


def test_a_pass_that_is_run_twice_uses_no_name_twice():
    async def scenario():
        outcomes, run = [], Pass.run

        async def twice(pass_):
            outcomes.extend([await run(replace(pass_, _jobs=[], _leaves={})) for _ in range(2)])
            return outcomes[0]

        with patch.object(Pass, "run", twice):
            await published()
            await asyncio.sleep(10)
        assert len({root.ref.blob for one in outcomes for root in one.measured.roots}) == 4

    simulate(scenario(), 0)
