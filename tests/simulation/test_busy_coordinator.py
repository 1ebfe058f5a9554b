"""No crowd of offers, large rebuild or stuck journal keeps the coordinator from its other work."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.restore import startup
from hypersum.control.state.machine import State
from hypersum.control.uploads.offers import OFFERS_A_TURN, Offers
from hypersum.errors import Unavailable
from hypersum.node import recounting
from hypersum.node.sending import Copier
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import VOID, Recount
from hypersum.protocol import api
from hypersum.protocol.messages import Admit, AskAll, Join
from hypersum.store.blob_names import JOURNAL, new_owner
from hypersum.store.commits import Commits
from hypersum.store.journal import Journal
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.restores import FILES, publish, started


@pytest.mark.parametrize("calls", [1, 4])
def test_a_crowd_has_at_most_two_hundred_offers_before_the_next_heartbeat(calls):
    async def scenario():
        cluster, staged, peaks = await started(), set(), []
        host = cluster.host(await cluster.coordinator())

        async def record(own, call):
            staged.add(key := f"state/{call.offer.segment.upload}/")
            peaks.append(len(staged))
            own.term.commits.stage_encoded({key: bytes(13_107)})  # A full-size file's.
            return Verdict()

        async def commit_slowly(commits, puts, *others):
            await asyncio.sleep(0.5)
            staged.difference_update(puts)
            await commit(commits, puts, *others)

        offers = [Admit("0", Offer(replace(VOID.segment, upload=str(n)))) for n in range(1000)]
        crowds = [
            AskAll(Admit.__name__, tuple(map(records.encode, offers[at::calls]))) for at in range(calls)
        ]
        answer, commit = host.node.election.coordinator._answer_all, Commits._commit
        with patch.object(Offers, "_admit", record), patch.object(Commits, "_commit", commit_slowly):
            await asyncio.gather(*(host.process.spawn(answer(crowd)) for crowd in crowds))
        assert len(peaks) == 1000 and max(peaks) <= 200

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_held_up", [False, True])
def test_many_calls_of_one_offer_share_the_turns_of_the_loop(is_held_up):
    """A busy coordinator has ten turns in a second, or a hundred."""

    async def scenario():
        cluster, decided = await started(), []
        host = cluster.host(await cluster.coordinator())
        coordinator, turn = host.node.election.coordinator, 0

        async def record(own, call):
            async with own.index._deciding:
                for _ in range(20 * (is_held_up and not decided)):  # As by a long judgement.
                    await asyncio.sleep(0)
                decided.append(turn)
            return Verdict()

        async def crowd():
            nonlocal turn
            offer = records.encode(Admit("0", Offer(VOID.segment)))
            calls = [coordinator._answer_all(AskAll(Admit.__name__, (offer,))) for _ in range(160)]
            answering = asyncio.gather(*calls)
            while not answering.done():
                turn += 1
                await asyncio.sleep(0)

        with patch.object(Offers, "_admit", record):
            await host.process.spawn(crowd())
        assert len(decided) == 160 and decided[-1] - decided[0] <= 160 // OFFERS_A_TURN
        assert is_held_up or max(map(decided.count, decided)) == OFFERS_A_TURN

    simulate(scenario(), 0)


def test_thousands_that_join_at_once_are_taken_in_a_few_to_a_turn():
    async def scenario():
        cluster, joined, turn = await started(), [], 0
        host = cluster.host(await cluster.coordinator())
        heartbeats, model = host.node.election.coordinator.heartbeats, cluster.members[-1]

        async def crowd():
            nonlocal turn
            new = (api.Member(f"new{n}", f"new{n}:1", model.zone, 1) for n in range(100))
            joining = asyncio.gather(*(heartbeats.join(Join(member, True)) for member in new))
            while not joining.done():
                turn += 1
                await asyncio.sleep(0)

        with patch.object(State, "_on_join", lambda *_: joined.append(turn) or ()):
            await host.process.spawn(crowd())
        assert len(joined) == 100 and max(map(joined.count, joined)) <= 4

    simulate(scenario(), 0)


def test_the_loop_turns_while_the_results_of_a_large_rebuild_are_taken_in():
    async def scenario():
        await publish(cluster := await started(), FILES[:1])
        host, segment, turns = cluster.host(cluster.members[0]), cluster.judge.receipts(DAY)[0].segment, [0]

        async def answer_at_once(_, calls):
            return {node: [segment.pieces[0]] * len(call.jobs) for node, call in calls.items()}

        def take_in(*_):
            turns[-1] += 1
            return True

        with patch.multiple(recounting, ask_each=answer_at_once, _same_packets=take_in):
            jobs = [Recount(segment, 0, 0)] * 5000
            counting = host.process.spawn(host.node.ingest._pieces.count(jobs, None))
            while not counting.done():
                turns.append(0)
                await asyncio.sleep(0)
        assert all(counting.result()) and sum(turns) == 5000 and max(turns) <= 500

    simulate(scenario(), 0)


def test_copies_are_restored_while_the_journal_cannot_be_written_and_nothing_is_deleted():
    async def scenario():
        await publish(cluster := await started("aaaa"), FILES[:1], DAY)
        await asyncio.sleep(40)
        judge, disks = cluster.judge, cluster.disks.values()
        lost, garbage = judge.day(DAY).newest.manifest.ref.blob, f"{DAY}/{new_owner(0)}.tile"
        home = next(disk for disk in disks if disk.has_sound(lost))
        with patch.object(Journal, "secure", side_effect=Unavailable("no node answers")) as securing:
            home.blobs[garbage] = home.blobs[lost]
            await asyncio.sleep(20)
            assert securing.called
            home.lose(lost)
            await asyncio.sleep(20)
            assert home.has_sound(lost) and home.has_sound(garbage)
        await asyncio.sleep(20)
        assert not home.has_sound(garbage) and not judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("busy", [1, 2])
def test_no_answer_waits_for_the_journals_usual_holders_while_their_disks_are_busy(busy):
    async def scenario():
        cluster, waits_s, tried = await started("abc" * 3), [], []
        await asyncio.sleep(20)
        own, now_s = cluster.host(await cluster.coordinator()).node, asyncio.get_running_loop().time
        victims, put = own.storage.usual_holders(JOURNAL)[-busy:], Copier._put

        async def put_slowly(copier, attempt, *rest):
            await put(copier, attempt, *rest)  # So a copy is left that no record names.
            if attempt.target in victims:
                tried.append(attempt.target)
                await asyncio.sleep(0.9)

        with patch.object(Copier, "_put", put_slowly):
            for number in range(5):
                began_s = now_s()
                await cluster.ask(api.SetTap(f"tap{number}", True))
                waits_s.append(now_s() - began_s)
        assert waits_s[0] < 0.45 and max(waits_s[1:]) < 0.1 and len(tried) == busy  # In virtual time.
        assert all(len(ref.holders) == 3 for ref in own.election.coordinator.journal.refs()[-5:])
        await asyncio.sleep(20)
        assert not own.election.coordinator.janitor.redundancy.troubles and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_cluster_is_not_called_halted_once_its_last_control_node_has_reported():
    """`cluster up` asks just then, and would advise a restore."""

    async def scenario():
        cluster = await started("abc")
        for member in cluster.members:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(5)
        for member in cluster.members[:2]:
            cluster.start(member)
        with patch.object(startup, "POLL_S", 100):
            await asyncio.sleep(20)
            assert (await cluster.ask(api.GetStatus())).halted
            cluster.start(cluster.members[2])
            while len((status := await cluster.ask(api.GetStatus())).reports) < 3:
                await asyncio.sleep(0.01)
        assert not status.halted

    simulate(scenario(), 0)
