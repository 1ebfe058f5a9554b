"""The steps of a day's table, when appends are compacted, steps fail, or leaves or results are lost.

The judge checks their cells and copies here, as it does under every other schedule.
"""

import asyncio
from contextlib import closing, contextmanager
from math import inf
from unittest.mock import PropertyMock, patch

import pytest

from hypersum.capture.census import ONLY_PACKETS, ONLY_TABLE
from hypersum.control.nodes.heartbeat import HEARTBEAT_S
from hypersum.control.rounds.backlog import TAIL_S
from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.rounds.tabler import GATHER_S, MOST_STILL_S, Tabler
from hypersum.control.state.loads import Saturation
from hypersum.errors import InvariantError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.precedence import Precedence
from hypersum.node.recounting import NodePieces
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Hold
from hypersum.protocol.uploads import OpenUpload
from hypersum.work import adding
from hypersum.work.indexes import Indexes
from hypersum.work.round import Round
from hypersum.work.table import Step
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.tables import failing_steps, published, recounts

LARGE = OpenUpload("tap", (4,))


async def appended(tmp_path):
    """Return a cluster with seven appends of one file, of which its table has the first two."""
    file = file_of(23, start_s=0, packets=160, cells=5)
    cluster = Followed([file], tmp_path, [file], "abca", Settings())
    await cluster.start_all()
    with closing((tap := cluster.taps[0]).chain):
        for number, packets in enumerate(range(100, 170, 10), 1):
            tap.path.write_bytes((prefix := File("live", file.packets[:packets])).data)
            append = tap.chain.cut(closed=True)
            tap.chain.advance(append, await cluster.append("live", file.name, append, prefix))
            while number == 2 and not any(s.is_whole for s in cluster.judge.day(DAY).snapshots):
                await asyncio.sleep(5)
                await cluster.ask(api.FindManifest(DAY, None, True, (0, 2)))
    return cluster


@pytest.mark.parametrize("step", [1, 1500])
def test_appends_are_compacted_only_once_the_table_has_them_all(tmp_path, caplog, step):
    async def scenario():
        cluster = await appended(tmp_path)
        with patch.object(Tabler, "_is_due", return_value=False):
            await asyncio.sleep(70)
        assert not cluster.judge.receipts(DAY)[-1].compacts_from
        assert (cluster.judge.day(DAY).included, cluster.judge.day(DAY).newest.table.cutoff) == (7, 2)
        await asyncio.sleep(60)
        assert cluster.judge.receipts(DAY)[-1].compacts_from == 1
        assert cluster.judge.day(DAY).newest.is_whole
        assert "the table of" not in caplog.text

    with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", step):
        simulate(scenario(), 0)


def test_a_table_reads_no_capture_again_until_its_day_is_rebuilt():
    async def scenario():
        with recounts() as counted:
            cluster = await published()
            await asyncio.sleep(5)
            assert (first := cluster.judge.day(DAY).newest).is_whole and not counted
            await cluster.publish(api.Rebuild, DAY)
            await asyncio.sleep(5)
        assert (newest := cluster.judge.day(DAY).newest).is_whole and newest.table.root != first.table.root
        assert counted == [ONLY_PACKETS, ONLY_TABLE]

    simulate(scenario(), 0)


def test_a_table_that_is_never_made_holds_back_no_version():
    async def scenario():
        with patch.object(Step, "run", side_effect=InvariantError("it doesn't add up")):
            cluster = await published(late=(late := file_of(2, start_s=7200, packets=20)))
            await asyncio.sleep(30)
            await cluster.send(late)
            await asyncio.wait_for(cluster.publish(api.Publish, DAY), 5)
            assert (newest := cluster.judge.day(DAY).newest).version == 2 and not newest.is_whole

    simulate(scenario(), 0)


def test_captures_stay_until_their_bytes_are_stored():
    async def scenario():
        with failing_steps():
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
        lost = cluster.judge.day(DAY).newest.table
        cluster.lose_everywhere(lost.root.ref.blob.partition(".")[0] + ".tile")
        await asyncio.sleep(40)
        assert (newest := cluster.judge.day(DAY).newest).is_whole
        assert newest.table.root != lost.root
        assert not cluster.judge.at_risk()

    simulate(scenario(), 0)


def test_a_day_says_so_if_a_capture_and_its_leaves_are_lost_before_their_step():
    async def scenario():
        with failing_steps():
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
        cluster.host(layout.member(day.newest.table.root.ref.holders[0])).kill(silent=True)
        await asyncio.sleep(10)
        await cluster.send(late)
        await cluster.publish(api.Publish, DAY)
        with patch.object(Indexes, "summary", return_value=None) as looked_up:
            await asyncio.sleep(20)
        assert cluster.judge.day(DAY).newest.table.cutoff == 2
        assert not looked_up.called  # The table has no indexes.

    simulate(scenario(), 0)


@pytest.mark.parametrize("fault", ["silence", "loss"])
def test_a_holder_that_fails_costs_a_step_only_its_own_pieces(fault):
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=20) for number in range(12)]
        cluster = Cluster(files, "abcabcab", Settings())
        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        await cluster.publish(api.Publish, DAY)
        leaves = [receipt.segment.pieces[0].table[0].ref for receipt in cluster.judge.receipts(DAY)]
        holder = max({ref.holders[0] for ref in leaves} - {(await cluster.coordinator()).id})
        own = [ref.blob for ref in leaves if ref.holders == (holder,)]
        with recounts() as counted:
            if fault == "silence":
                cluster.host(cluster.members[int(holder)]).kill(silent=True)
            else:
                cluster.lose_everywhere(own[0])
            await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_whole
        assert counted == [ONLY_TABLE] * len(own)

    simulate(scenario(), 0)


def test_a_holder_that_falls_silent_amid_a_second_reading_costs_only_its_own_pieces():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=20) for number in range(12)]
        cluster, counted, silent = Cluster(files, "abcabcab", Settings()), [], []
        count = NodePieces.count

        async def count_then_fail(self, jobs, prefix):
            pieces = await count(self, jobs, prefix)
            if jobs[0].kinds == ONLY_TABLE:
                counted.extend(piece.table[0].ref.holders[0] for piece in pieces)
                if not silent:
                    silent.append(max(set(counted) - {self._follower.me.id}))
                    cluster.host(cluster.members[int(silent[0])]).kill(silent=True)
            return pieces

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(10)
        with patch.object(NodePieces, "count", count_then_fail):
            await cluster.publish(api.Rebuild, DAY)
            await asyncio.sleep(60)
        assert cluster.judge.day(DAY).newest.is_whole
        assert len(counted) == 12 + counted[:12].count(silent[0])

    simulate(scenario(), 0)


def test_a_step_adds_several_of_the_rounds_steps_but_only_one_after_a_failure():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=20) for number in range(12)]
        cluster, sizes, run = Cluster(files, "abca", Settings()), [], Step.run

        async def fail_the_second(self):
            sizes.append(self.start + len(self.receipts) - self.base.cutoff)
            if len(sizes) == 2:
                raise Unavailable("no lead answers")
            return await run(self)

        await cluster.start_all()
        with patch.object(Step, "run", fail_the_second):
            await asyncio.gather(*map(cluster.send, files))
            await cluster.publish(api.Publish, DAY)
            await asyncio.sleep(30)
        assert cluster.judge.day(DAY).newest.is_whole
        assert sizes == [4, 4, 1, 4, 3]

    with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", 1):
        simulate(scenario(), 0)


def test_a_step_that_has_begun_stands_still_for_a_close():
    async def scenario():
        cluster, begun, stored, write = await filling(), [], [], adding._write

        async def write_as_a_close_begins(*given):
            stands_back.return_value |= not begun
            begun.append(given)
            stored.append(await write(*given))
            return stored[-1]

        with (
            patch.object(Follower, "table_waits", stands_back := PropertyMock(return_value=False)),
            patch.object(adding, "_write", write_as_a_close_begins),
        ):
            await asyncio.sleep(GATHER_S + 20)
            assert stands_back.return_value and not stored
            stands_back.return_value = False
            await asyncio.sleep(3)
        assert cluster.judge.day(DAY).newest.is_whole
        assert len(stored) == 1  # It wasn't attempted twice.

    simulate(scenario(), 0)


def test_a_step_does_not_go_through_its_receipts_on_the_coordinator_during_a_close():
    async def scenario():
        cluster, fit = await filling(), Step._fit

        def fit_as_a_close_begins(*given):
            waits.return_value = True
            fit(*given)

        with (
            patch.object(Follower, "table_waits", waits := PropertyMock(return_value=False)),
            patch.object(Step, "_fit", fit_as_a_close_begins),
            patch.object(Step, "_count", autospec=True, side_effect=Step._count) as counted,
        ):
            await asyncio.sleep(GATHER_S + 5)
            assert waits.return_value and not counted.called
            waits.return_value = False
            await asyncio.sleep(3)
        assert cluster.judge.day(DAY).newest.is_whole

    simulate(scenario(), 0)


async def wait_for_bytes(cluster):
    """Return how long a reader waits for those of the first receipt."""
    started_s = (clock := asyncio.get_running_loop().time)()
    while (await cluster.ask(api.FindManifest(DAY, None, True, (0, 1)))).table.cutoff < 1:
        pass
    return clock() - started_s


@contextmanager
def endless(load):
    with {
        "uploads": patch.object(Precedence, "is_working", True),
        "signs": patch.object(Rounds, "sign_s", inf),
        "backlog": patch.object(Saturation, "has_lasted", return_value=True),
        "closes": patch.object(Rounds, "closing", True),
    }[load]:
        yield


async def filling():
    file = file_of(1, start_s=0, packets=20)
    cluster = Cluster([file], "abca", Settings())
    await cluster.start_all()
    await asyncio.sleep(30)  # It earns its credit for standing back.
    await cluster.send(file)
    await asyncio.sleep(5)
    return cluster


@pytest.mark.parametrize(
    ("load", "least_s"), [("uploads", 0), ("signs", 0), ("backlog", 0), ("closes", MOST_STILL_S - 2)]
)
def test_a_step_that_a_reader_waits_for_gives_way_only_to_a_close_and_not_for_ever(load, least_s):
    async def scenario():
        cluster = await filling()
        with endless(load):
            await asyncio.sleep(1)
            assert least_s <= await wait_for_bytes(cluster) < least_s + 5

    simulate(scenario(), 0)


def test_a_step_gives_way_again_once_its_reader_has_gone():
    async def scenario():
        cluster, run = await filling(), Step.run

        async def late(step):
            await asyncio.sleep(15)
            return await run(step)

        with endless("signs"), patch.object(Step, "run", late):
            await cluster.ask(api.FindManifest(DAY, None, True, (0, 1)))
            await asyncio.sleep(25)
            assert not cluster.judge.day(DAY).newest.is_whole
            assert await wait_for_bytes(cluster) < 5, "a step that has begun is hurried too"

    simulate(scenario(), 0)


@pytest.mark.parametrize("cause", ["close", "round"])
def test_a_table_that_lags_in_a_backlog_stands_still_for_the_links(cause):
    async def scenario():
        cluster, begun, go, write = await filling(), asyncio.Event(), asyncio.Event(), adding._write
        attempts, term = [], cluster.host(await cluster.coordinator()).node.election.coordinator.term

        async def held(*given):
            begun.set()
            attempts.append(given)
            while not go.is_set():
                await asyncio.sleep(0.01)
            return await write(*given)

        with endless("backlog"), patch.object(adding, "_write", held):
            await begun.wait()
            with endless("closes") if cause == "close" else patch.object(term, "hold", lambda: Hold.ALL):
                await asyncio.sleep(1)
                go.set()
                await asyncio.sleep(45)
                assert not cluster.judge.day(DAY).newest.is_whole
            await asyncio.sleep(4)
        assert cluster.judge.day(DAY).newest.is_whole
        assert len(attempts) == 1  # It didn't pass for slow meanwhile.

    simulate(scenario(), 0)


def test_a_step_goes_through_only_its_new_receipts_once_one_has_checked_the_rest():
    async def scenario():
        files, given, run = [file_of(number, start_s=number, packets=20) for number in range(3)], [], Step.run
        await (cluster := Cluster(files, "abca", Settings())).start_all()
        term = cluster.host(await cluster.coordinator()).node.election.coordinator

        def noted(step):
            given.append(len(step.receipts))
            return run(step)

        with patch.object(Step, "run", noted):
            for file in files:
                term.index.reshared[DAY] += file is files[-1]  # As if a round had changed a receipt.
                await cluster.send(file)
                await asyncio.sleep(GATHER_S + 10)
        assert cluster.judge.day(DAY).newest.is_whole
        assert given == [1, 1, 3]

    simulate(scenario(), 0)


def test_in_a_backlog_only_a_round_or_step_that_doubles_the_day_merges():
    async def scenario():
        files = [file_of(number, start_s=number, packets=20) for number in range(5)]
        cluster, bands, lead = Cluster(files, "abca", Settings()), [], Runner.lead

        def noted(runner, band):
            bands.append(band)
            return lead(runner, band)

        async def add(file):
            bands.clear()
            await cluster.send(file)
            await asyncio.sleep(GATHER_S + 8)
            assert len({band.kind for band in bands}) == 2 and all(band.is_background for band in bands)
            return {band.merge for band in bands}

        await cluster.start_all()
        with patch.object(Runner, "lead", noted):
            with endless("backlog"):
                assert [await add(file) for file in files[:3]] == [{True}, {True}, {False}]
            assert await add(files[3]) == {False}, "a close may be about to come"
            await asyncio.sleep(TAIL_S)
            assert await add(files[4]) == {True}

    simulate(scenario(), 0)


def test_the_table_goes_on_beside_a_backlogs_last_files_but_not_beside_later_ones():
    async def scenario():
        cluster = await filling()
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
        term.leases.renew(last := term.leases.begin(LARGE), LARGE)
        for _ in range(24):
            term.leases.renew(last, LARGE)
            term.saturation.note([1], asyncio.get_running_loop().time())
            await asyncio.sleep(0.5)
        for _ in range(int(2 * TAIL_S)):
            term.leases.renew(last, LARGE)
            await asyncio.sleep(1)
            assert not term.table_waits() and not term.state.stands_back
        term.leases.end(last)
        await asyncio.sleep(0.001)
        term.leases.renew(term.leases.begin(LARGE), LARGE)
        assert term.table_waits()

    simulate(scenario(), 0)


def test_a_close_straight_after_a_backlog_is_not_taken_for_it_though_its_senders_queue_too():
    async def scenario():
        cluster = await filling()
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
        for beats in 60, 16:
            upload = term.leases.begin(LARGE)
            for _ in range(beats):
                term.leases.renew(upload, LARGE)
                term.saturation.note([1], asyncio.get_running_loop().time())
                await asyncio.sleep(0.5)
                assert beats == 60 or (term.table_waits() and term.state.stands_back)
            assert term.table_waits() == term.state.stands_back == (beats == 16)
            term.leases.end(upload)

    simulate(scenario(), 0)


def test_every_node_hears_of_a_close_at_once_though_a_published_day_lacks_its_table():
    async def scenario():
        with patch.object(Step, "run", lambda _: asyncio.Event().wait()):
            cluster = await published()
            await asyncio.sleep(40)
            coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
            followers = [cluster.host(member).node.follower for member in cluster.members]
            await coordinator.heartbeats.fresh()
            assert not any(one.table_waits or one.stands_back for one in followers)
            coordinator.term.leases.renew(coordinator.term.leases.begin(LARGE), LARGE)
            await asyncio.sleep(HEARTBEAT_S / 2)
            assert all(one.table_waits and one.stands_back for one in followers)

    simulate(scenario(), 0)


def test_each_node_first_sums_its_own_leaves():
    async def scenario():
        files = [file_of(number, start_s=number, packets=20) for number in range(12)]
        cluster, rounds, add = Cluster(files, "abca", Settings()), [], Round.add_leaves

        async def noted(self, old, leaves, *given, **named):
            rounds.append(len(leaves) - len({(leaf.ref.holders, leaf.epoch_hour) for leaf in leaves}))
            return await add(self, old, leaves, *given, **named)

        await cluster.start_all()
        await asyncio.gather(*map(cluster.send, files))
        await cluster.publish(api.Publish, DAY)
        with patch("hypersum.plan.own_sums.MIN_LEAVES_A_NODE", 1), patch.object(Round, "add_leaves", noted):
            await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_whole
        assert rounds == [0]

    simulate(scenario(), 0)


@pytest.mark.parametrize("event", ["rebuild", "power loss"])
def test_a_step_that_could_no_longer_count_is_dropped(event):
    async def scenario():
        running = []

        async def endless(_):
            running.append(asyncio.current_task())
            await asyncio.Event().wait()

        with patch.object(Step, "run", endless):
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
        assert running[0].cancelled() or event == "power loss"  # It ran on that machine.
        assert cluster.judge.day(DAY).newest.is_whole

    simulate(scenario(), 0)
