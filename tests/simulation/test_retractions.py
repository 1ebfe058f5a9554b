"""A retraction outlasts crashes, and stands in a restore whichever history has it."""

import asyncio
import random
from contextlib import closing
from unittest.mock import patch

import pytest

from hypersum.archive.entries import Entry
from hypersum.control.rounds.runner import Runner
from hypersum.control.rounds.sifter import sift_day
from hypersum.control.rounds.tabler import MOST_STILL_S
from hypersum.errors import Busy, Copy, HypersumError, Refused
from hypersum.plan import records
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import VOID
from hypersum.plan.retraction import files_of
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import owner_of
from tests.simulation.captures import File, file_of, spliced
from tests.simulation.judge import now_s
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored
from tests.support.simulation.days import is_sound
from tests.support.simulation.fork_judge import ForkJudge, JudgedFork, RetractingJudge
from tests.support.simulation.old_catalogs import stop
from tests.support.simulation.restores import FILES, publish, restored
from tests.support.simulation.side_histories import LONG, Fork, packets
from tests.support.simulation.witnesses import start

WRONG, FORK = LONG, spliced(LONG, 150, file_of(31, start_s=0, packets=200, cells=5))
MISNAMED = File("another", WRONG.packets)
SIBLING = File(WRONG.tap, file_of(32, start_s=1000, packets=120, cells=5).packets)


class RetractionJudge(RetractingJudge):
    """The wrong file alone may leave the day."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.retracted.add(WRONG.name)

    def on_refusal(self, file, error):
        self.require(file is WRONG and isinstance(error, Copy), "P2", error)


async def started(zones="abca", judge=RetractionJudge, **more):
    settings = Settings(audit_every_s=1, give_up_node_s=10**6, **more)
    cluster = Restored([*FILES, WRONG, FORK, SIBLING], zones, settings, piece_bytes=1024, judge=judge)
    await cluster.start_all()
    return cluster


async def ask_to_retract(cluster):
    ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(DAY)))
    return await cluster.ask(api.Retract(DAY, tuple(f.id for f in files_of(ledger) if f.name == WRONG.name)))


async def reach(cluster, goal):
    async with asyncio.timeout(120):
        while not goal.is_reached(status := await cluster.ask(api.GetDay(DAY, goal))):
            pass
    return status


@pytest.mark.parametrize("is_published", [False, True], ids=["open", "published"])
@pytest.mark.parametrize("seed", range(4))
def test_it_ends_though_coordinators_die_and_files_keep_coming(seed, is_published):
    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG, FORK, FILES[0]], *[DAY] * is_published)
        goal = await ask_to_retract(cluster)
        sending = asyncio.gather(*(cluster.send(file, random.uniform(0, 3)) for file in (WRONG, *FILES[1:4])))
        for _ in range(2):
            await asyncio.sleep(10 ** random.uniform(-3, 0))
            await cluster.crash(await cluster.coordinator(), 3)
        assert bool((await reach(cluster, goal)).version) == is_published
        assert WRONG not in cluster.judge.covered(DAY) and isinstance((await sending)[0], Copy)
        await is_sound(cluster, len(FORK.packets) + 20)
        assert not cluster.judge.broken

    simulate(scenario(), seed)


@pytest.mark.parametrize("seed", range(4))
def test_a_tap_goes_by_the_table_though_nodes_die_and_late_files_come(seed):
    async def scenario():
        cluster = await started()
        others = [file for file in FILES if file.tap != WRONG.tap]
        await publish(cluster, [WRONG, others[0]], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        goal = await ask_to_retract(cluster)
        sending = asyncio.ensure_future(cluster.send(others[1], random.uniform(0, 1)))
        for member in await cluster.coordinator(), random.choice(cluster.members):
            await asyncio.sleep(10 ** random.uniform(-3, -1))
            await cluster.crash(member, 3)
        await reach(cluster, goal)
        await sending
        await is_sound(cluster, 10)
        assert cluster.judge.day(DAY).newest.is_whole and not cluster.judge.broken

    simulate(scenario(), seed)


def test_no_file_is_acknowledged_for_packets_that_are_about_to_go():
    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG, FILES[0]], DAY)
        with patch.object(Runner, "run", side_effect=Busy("held up")):
            await ask_to_retract(cluster)
            sending = asyncio.ensure_future(cluster.send(MISNAMED))
            await asyncio.sleep(20)
            assert not sending.done()
        cluster.judge.on_ack = lambda *_: None  # It goes by names.
        assert (await sending).new_packets == 300 and await packets(cluster) == 305

    simulate(scenario(), 0)


def test_it_frees_a_day_that_waits_for_a_lost_capture():
    async def scenario():
        cluster = await started()
        with patch.object(Runner, "run", side_effect=Busy("held up")):
            await publish(cluster, [WRONG, FILES[0]])
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        goal = await cluster.ask(api.Publish(DAY))
        await asyncio.sleep(30)
        assert "no copy can be reached" in (await cluster.ask(api.GetDay(DAY))).waiting_for
        await ask_to_retract(cluster)
        await reach(cluster, goal)
        await is_sound(cluster, 5)

    simulate(scenario(), 0)


@pytest.mark.parametrize("has_ended", [False, True], ids=["under way", "ended"])
@pytest.mark.parametrize("old", ["nothing", "a backup", "an old catalog"])
@pytest.mark.parametrize("has_expired", [False, True], ids=["kept", "expired"])
def test_it_outlasts_the_loss_of_the_catalog(old, has_ended, has_expired):
    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG, FILES[0]], DAY)
        if has_expired:
            await cluster.ask(api.Delete(DAY, captures_only=True))
        backup = await cluster.ask(api.Backup()) if old == "a backup" else None
        left = dict(cluster.stored.sealed) if old == "an old catalog" else {}
        goal = await ask_to_retract(cluster)
        if has_ended:
            await reach(cluster, goal)
            await asyncio.sleep(30)
        await cluster.lose_the_catalog(left)
        await restored(cluster, backup)
        await asyncio.sleep(20)
        assert cluster.judge.covered(DAY) == [FILES[0]] and isinstance(await cluster.send(WRONG), Copy)
        await is_sound(cluster, 5)

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_shared", [False, True], ids=["each took it", "both had it"])
@pytest.mark.parametrize("retracts", ["true", "side"])
def test_it_stands_though_another_history_has_kept_the_file(retracts, is_shared):
    async def scenario():
        cluster = await started("abc" * 3)
        cluster.judge.require, fork = lambda *_: None, Fork(cluster)  # It knows of only one history.
        await fork.true_history([WRONG] * is_shared)
        for name, file in ("true", FILES[0]), ("side", FILES[1]):
            await publish(cluster, [WRONG, file], DAY)
            if name == retracts:
                await reach(cluster, await ask_to_retract(cluster))
            if name == "true":
                await fork.side_history()
        await fork.restore()
        await asyncio.sleep(20)
        assert await packets(cluster) == 10 and isinstance(await cluster.send(WRONG), Copy)

    simulate(scenario(), 0)


@pytest.mark.parametrize("retracts", ["true", "side"])
def test_a_sifting_stands_though_another_history_has_added_to_the_day(retracts):
    async def scenario():
        cluster = await started("abc" * 3)
        cluster.judge.require, fork = lambda *_: None, Fork(cluster)
        await fork.true_history([WRONG, FILES[0]], api.Delete(DAY, captures_only=True))
        for name in "true", "side":
            if name == retracts:
                await reach(cluster, await ask_to_retract(cluster))
            else:
                await publish(cluster, [FILES[1]], DAY)
            await asyncio.sleep(10)
            if name == "true":
                await fork.side_history()
        await fork.restore()
        await asyncio.sleep(30)
        assert await packets(cluster) == 10 and isinstance(await cluster.send(WRONG), Copy)

    simulate(scenario(), 0)


def test_a_file_that_is_not_there_is_refused():
    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG], DAY)
        with pytest.raises(HypersumError, match="have changed"):
            await cluster.ask(api.Retract(DAY, ("00-00",)))

    simulate(scenario(), 0)


@pytest.mark.parametrize("words", [("RU", "R"), ("RUR", "RU"), ("R", "RU"), ("RU", "")], ids="-".join)
def test_the_latest_word_stands_however_many_each_history_has_had(words):
    """`R` retracts the file, and `U` undoes that and sends it again. The side history is the later."""

    async def say(cluster, word):
        if word == "R":
            return await reach(cluster, await ask_to_retract(cluster))
        ids = tuple(file.id for file in await cluster.ask(api.ListRetracted(DAY)))
        await cluster.ask(api.Retract(DAY, ids, undo=True))
        await publish(cluster, [WRONG], DAY)

    async def scenario():
        cluster = await started("abc" * 3)
        cluster.judge.require, fork = lambda *_: None, Fork(cluster)
        await fork.true_history()
        for own, file, then in zip(words, FILES, (fork.side_history, fork.restore), strict=False):
            await publish(cluster, [WRONG, file], DAY)
            for word in own:
                await say(cluster, word)
            await then()
        await asyncio.sleep(20)
        is_retracted = "".join(words).endswith("R")
        assert await packets(cluster) == 10 + 300 * (not is_retracted)
        assert isinstance(await cluster.send(WRONG), Copy) == is_retracted

    simulate(scenario(), 0)


def test_a_sifting_does_not_stand_still_for_itself():
    async def after_a_heartbeat(*given):
        await asyncio.sleep(3)
        return await sift_day(*given)

    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG, FILES[0]], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        began_s = now_s()
        with patch("hypersum.control.rounds.runner.sift_day", after_a_heartbeat):
            await reach(cluster, await ask_to_retract(cluster))
        assert now_s() - began_s < MOST_STILL_S / 4  # On the simulated clock.
        await is_sound(cluster, 5)

    simulate(scenario(), 0)


def held_up():
    return patch.object(Runner, "run", side_effect=Busy("held up"))


async def undoing(cluster):
    ids = tuple(file.id for file in await cluster.ask(api.ListRetracted(DAY)) if file.name == WRONG.name)
    return api.Retract(DAY, ids, undo=True)


@pytest.mark.parametrize("way_out", ["undo", "salvage"])
def test_one_that_an_open_day_cannot_finish_can_be_called_off_and_its_caller_is_told(way_out):
    async def scenario():
        cluster = await started()
        await publish(cluster, [WRONG, FILES[0]])
        await asyncio.sleep(60)
        cluster.lose_everywhere(cluster.judge.receipts(DAY)[1].segment.upload)
        goal = await ask_to_retract(cluster)
        await asyncio.sleep(30)
        await (
            cluster.ask_once(await undoing(cluster)) if way_out == "undo" else cluster.ask(api.Salvage(DAY))
        )
        assert await packets(cluster) == 305
        status = await cluster.ask(api.GetDay(DAY))
        assert not goal.is_reached(status) and "has been called off" in goal.obstacle(status)

    simulate(scenario(), 0)


def test_an_undo_waits_while_what_stays_retracted_would_strand_its_append(tmp_path):
    async def scenario():
        cluster = Followed([WRONG], tmp_path, [WRONG], "abca", Settings())
        await cluster.start_all()
        cluster.judge.require, cluster.judge.on_ack = lambda *_: None, lambda *_: None  # They go by names.
        with closing((tap := cluster.taps[0]).chain):
            for label, count in ("wrong", 200), ("right", 300):
                tap.path.write_bytes((prefix := File(label, WRONG.packets[:count])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append(label, WRONG.name, append, prefix))
        await cluster.send(FILES[0])
        ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(DAY)))
        ids = {file.tap: file.id for file in files_of(ledger) if file.name == WRONG.name}
        with held_up():
            goal = await cluster.ask(api.Retract(DAY, tuple(ids.values())))
            with pytest.raises(Busy, match="undo them together"):
                await cluster.ask_once(api.Retract(DAY, (ids["right"],), undo=True))
        await reach(cluster, goal)
        await cluster.ask(api.Retract(DAY, (ids["right"],), undo=True))
        assert (await cluster.send(File("right", WRONG.packets))).new_packets == 300
        assert await packets(cluster) == 305

    simulate(scenario(), 0)


@pytest.mark.parametrize("then", ["restore", "rebuild and restore", "another retraction"])
def test_nothing_takes_an_equal_file_that_came_after_a_retraction_was_called_off(then):
    async def scenario():
        cluster = await started()
        cluster.judge.on_ack = lambda *_: None  # It goes by names.
        await publish(cluster, [WRONG, FILES[0]], DAY)
        ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(DAY)))
        with held_up():
            ids = tuple(file.id for file in files_of(ledger) if file.name == WRONG.name)
            await cluster.ask(api.Retract(DAY, ids, equal_too=True))
            index = cluster.host(await cluster.coordinator()).node.election.coordinator.index
            index.put(index.day(DAY).without_recount("the disks had no room"))
        assert (await cluster.send(MISNAMED)).duplicate
        if then == "another retraction":
            ids = tuple(file.id for file in files_of(ledger) if file.name != WRONG.name)
            cluster.judge.require = lambda *_: None  # It lets only the wrong file leave.
            status = await reach(cluster, await cluster.ask(api.Retract(DAY, ids, equal_too=True)))
            await asyncio.sleep(20)
            assert status.included_packets == await packets(cluster) == 300
            assert (await cluster.send(MISNAMED)).duplicate
            await cluster.publish(api.Rebuild, DAY)  # So its capture is there too.
            return
        await cluster.publish(api.Rebuild if "rebuild" in then else api.Publish, DAY)
        await cluster.lose_the_catalog({})
        await restored(cluster)
        await asyncio.sleep(20)
        await is_sound(cluster, 305)

    simulate(scenario(), 0)


async def retract(cluster, file):
    cluster.judge.retracted.add(file.name)
    ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(DAY)))
    ids = tuple(one.id for one in files_of(ledger) if one.name == file.name)
    await reach(cluster, await cluster.ask(api.Retract(DAY, ids)))


async def undo_all(cluster):
    await cluster.ask(
        api.Retract(DAY, tuple(one.id for one in await cluster.ask(api.ListRetracted(DAY))), True)
    )


async def expire(cluster):
    index = cluster.host(await cluster.coordinator()).node.election.coordinator.index
    index.expire(DAY, Entry(DAY, "ab-0", index.day(DAY).last_version, 1, 305, "cd").name)


async def drop_captures(cluster):
    await cluster.ask(api.Delete(DAY, captures_only=True))


async def parted(
    retracts, own, other, *, shared=(), is_pruned=False, files=FILES[:1], going=(WRONG,), last=None
):
    """One history retracts files that both had, and then does `own`. The other does `other`."""
    cluster = await started("abc" * 3, judge=ForkJudge, keep_versions_s=1 if is_pruned else 10**6)
    await (fork := JudgedFork(cluster)).true_history([WRONG, *files], *shared)
    for name, then in ("true", fork.side_history), ("side", fork.restore):
        for file in going if name == retracts else ():
            await retract(cluster, file)
        for step in own if name == retracts else other:
            await (step(cluster) if callable(step) else publish(cluster, [step], DAY))
        await asyncio.sleep(30)  # What the history no longer needs is deleted.
        if last and name == "side":
            last(cluster)
        await then()
    await asyncio.sleep(30)
    assert not cluster.judge.broken and cluster.judge.tally["restores"] == 2
    return cluster


def lose_the_wrong_capture(cluster):
    """As a fault would, or a release that had deleted it with its retraction."""
    uploads = cluster.judge.uploads[WRONG.name]
    for disk in cluster.disks.values():
        disk.swap({name: blob for name, blob in disk.blobs.items() if owner_of(name) not in uploads})


@pytest.mark.parametrize(
    ("retracts", "state", "takes_more"),
    [
        ("true", "kept", False),
        ("true", "pruned", True),
        ("true", "expired", True),
        ("side", "kept", False),
        ("side", "kept", True),
        ("side", "expired", False),
        ("side", "pruned", False),
        ("side", "pruned", True),
        ("side", "expired and pruned", False),
    ],
)
def test_nor_one_that_only_the_other_history_knew_of_once_the_retraction_has_ended(
    retracts, state, takes_more
):
    async def scenario():
        more = FILES[1:3] * takes_more
        shared = [api.Delete(DAY, captures_only=True)] * ("expired" in state)
        steps = more[:1], [MISNAMED, *more[1:]]
        cluster = await parted(retracts, *steps, shared=shared, is_pruned="pruned" in state)
        assert await packets(cluster) == 305 + 5 * len(more)
        assert "another file rests on" in cluster.judge.day(DAY).called_off

    simulate(scenario(), 0)


@pytest.mark.parametrize(("retracts", "late"), [("true", 3), ("side", 0), ("side", 3)])
@pytest.mark.parametrize("has_capture", [True, False])
def test_only_that_file_stays_and_readers_are_told_of_each_that_does(retracts, has_capture, late):
    def counted(cluster):
        ref = (newest := cluster.judge.day(DAY).publication).manifest.ref
        manifest = records.decode_manifest(cluster.judge._read(ref), ref)
        assert not any(file.held for file in manifest.retracted)
        return newest.packets, {file.name for file in manifest.retracted if file.is_counted}

    async def scenario():
        other, last = [*FILES[2 : 2 + late], MISNAMED], None if has_capture else lose_the_wrong_capture
        cluster = await parted(retracts, [], other, files=FILES[:2], going=[FILES[1], WRONG], last=last)
        if not has_capture:  # The day can't be added up again.
            assert counted(cluster) == (310 + 5 * late, {WRONG.name, FILES[1].name})
            await publish(cluster, [MISNAMED, FILES[0]], DAY)
            await retract(cluster, FILES[1])
        assert counted(cluster) == (305 + 5 * late, {WRONG.name}) and not cluster.judge.broken

    simulate(scenario(), 0)


def test_if_a_fault_has_taken_all_that_was_left_of_it_the_day_waits_and_names_it():
    async def scenario():
        cluster = await parted("side", [], [MISNAMED], is_pruned=True, last=lose_the_wrong_capture)
        status = await cluster.ask(api.GetDay(DAY))
        assert status.packets == 305 and WRONG.name in status.waiting_for
        await cluster.send(MISNAMED)
        assert await packets(cluster) == 305

    simulate(scenario(), 0)


@pytest.mark.parametrize("has_expired", [False, True], ids=["kept", "expired"])
@pytest.mark.parametrize("end", ["heard", "drained"])
def test_what_had_the_file_goes_once_no_node_can_know_another_history(end, has_expired):
    def is_kept():
        return any(owner_of(name) in owners for member in others for name in cluster.disks[member].blobs)

    async def scenario():
        nonlocal cluster, others, owners
        cluster = await started("abcabc", keep_versions_s=1)
        await publish(cluster, [WRONG, FILES[0]], DAY)
        owners = {cluster.judge.receipts(DAY)[0].segment.upload}
        if has_expired:
            await drop_captures(cluster)
            owners = {owner_of(cluster.judge.day(DAY).newest.manifest.ref.blob)}
        *others, absent = cluster.members
        await stop(cluster, cluster.members, 30)
        await start(cluster, others)
        await reach(cluster, await ask_to_retract(cluster))
        await cluster.crash(await cluster.coordinator(), 3)
        await asyncio.sleep(60)
        assert is_kept()
        await (start(cluster, [absent]) if end == "heard" else cluster.drain(absent))
        await asyncio.sleep(60)
        assert not is_kept() and not cluster.judge.broken

    cluster = others = owners = None
    simulate(scenario(), 0)


@pytest.mark.parametrize("is_sent_again", [False, True], ids=["not sent again", "sent again"])
@pytest.mark.parametrize("retracts", ["true", "side"])
@pytest.mark.parametrize("sibling", ["left alone", "repeated", "retracted and repeated"])
def test_after_an_undo_it_counts_only_if_some_history_has_had_it_again(retracts, is_sent_again, sibling):
    async def scenario():
        other = [WRONG] * is_sent_again + [SIBLING] * ("repeated" in sibling) + [FILES[1]]
        going, files = [WRONG] + [SIBLING] * ("retracted" in sibling), [FILES[0], SIBLING]
        cluster = await parted(
            retracts, [undo_all], other, is_pruned=retracts == "true", files=files, going=going
        )
        assert await packets(cluster) == 10 + 120 + 300 * is_sent_again
        assert (await cluster.send(WRONG)).new_packets == 300 * (not is_sent_again)

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_sent_again", [False, True], ids=["before they parted", "since"])
def test_a_days_notes_of_repeats_shrink_to_one_with_its_captures_and_still_tell_when(is_sent_again):
    async def repeat(cluster):
        await publish(cluster, [WRONG, SIBLING], DAY)
        assert len(list(cluster.stored.under("equal/"))) == 2

    async def scenario():
        cluster = await started("abc" * 3, judge=ForkJudge)
        await (fork := JudgedFork(cluster)).true_history([WRONG, SIBLING, FILES[0], WRONG, SIBLING])
        await retract(cluster, WRONG)
        await undo_all(cluster)
        await fork.side_history()
        if is_sent_again:
            await repeat(cluster)
        await drop_captures(cluster)
        assert len(list(cluster.stored.under("equal/"))) == 1
        await fork.restore()
        assert await packets(cluster) == 125 + 300 * is_sent_again and not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N1201: no matrix can be made without it")
def test_nor_if_the_other_history_has_let_later_captures_go():
    async def scenario():
        cluster = await parted("true", [undo_all], [FILES[1], drop_captures])
        assert await packets(cluster) == 10

    simulate(scenario(), 0)


@pytest.mark.parametrize("late", [0, 1], ids=["an older version", "one with a late file"])
@pytest.mark.parametrize("retracts", ["true", "side"])
def test_it_outlasts_the_other_historys_expiry_of_the_day_or_readers_are_told(retracts, late):
    async def scenario():
        cluster = await parted(retracts, [], [*FILES[1 : 1 + late], expire])
        day = cluster.judge.day(DAY)
        assert bool(day.off_site) == day.doubtful == bool(late)
        assert late or await packets(cluster) == 5

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="G1302: only the archive has the late file")
def test_it_also_outlasts_an_expiry_with_a_late_file():
    async def scenario():
        cluster = await parted("true", [], [FILES[1], expire])
        assert not cluster.judge.day(DAY).off_site and await packets(cluster) == 10

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="M1302: it still keeps what the expiry deleted")
def test_and_then_misses_no_capture_that_the_expiry_has_deleted():
    async def scenario():
        judge = (await parted("true", [], [expire])).judge
        assert not judge.lost([one for one in judge.kept(DAY) if one is not VOID])

    simulate(scenario(), 0)


def test_a_restore_takes_no_equal_file_that_only_the_other_history_knew_of():
    async def scenario():
        cluster = await started("abc" * 3)
        cluster.judge.require, fork = lambda *_: None, Fork(cluster)
        cluster.judge.on_ack = lambda *_: None
        await fork.true_history([WRONG, FILES[0]])
        assert (await cluster.send(MISNAMED)).duplicate
        await publish(cluster, [FILES[1]], DAY)
        await fork.side_history()
        with held_up():
            await ask_to_retract(cluster)
            await fork.restore()
        await asyncio.sleep(20)
        assert await packets(cluster) == 310

    simulate(scenario(), 0)


@pytest.mark.parametrize("days", [2, 1])
def test_a_file_that_was_followed_past_midnight_is_left_out_once_its_days_have_retracted_it(tmp_path, days):
    file = file_of(40, start_s=86400 - 150, packets=300, cells=5)

    async def scenario():
        cluster = Followed([file], tmp_path, [file], "abca", Settings())
        await cluster.start_all()
        cluster.judge.require, cluster.judge.on_ack = lambda *_: None, lambda *_: None
        with closing((tap := cluster.taps[0]).chain):
            for count in 200, 300:
                tap.path.write_bytes((prefix := File(file.tap, file.packets[:count])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append(file.tap, file.name, append, prefix))
        assert len(file.days) == 2
        for day in sorted(file.days)[:days]:
            ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(day)))
            await cluster.ask(api.Retract(day, tuple(one.id for one in files_of(ledger))))
        await asyncio.sleep(30)
        assert isinstance(await cluster.send(file), Copy)

    simulate(scenario(), 0)


def test_one_that_has_grown_in_its_second_day_since_is_refused_and_not_left_out(tmp_path):
    file = file_of(40, start_s=86400 - 150, packets=300, cells=5)

    async def scenario():
        cluster = Followed([file], tmp_path, [file], "abca", Settings())
        await cluster.start_all()
        cluster.judge.require, cluster.judge.on_ack = lambda *_: None, lambda *_: None
        with closing((tap := cluster.taps[0]).chain):
            tap.path.write_bytes((prefix := File(file.tap, file.packets[:200])).data)
            await cluster.append(file.tap, file.name, tap.chain.cut(closed=True), prefix)
        for day in file.days:
            ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(day)))
            await cluster.ask(api.Retract(day, tuple(one.id for one in files_of(ledger))))
        await asyncio.sleep(30)
        refusal = await cluster.send(file)
        assert isinstance(refusal, Refused) and not isinstance(refusal, Copy)
        assert f"retracted from {max(file.days)}" in str(refusal)

    simulate(scenario(), 0)


@pytest.mark.parametrize("has_gone", [True, False])
def test_an_undo_on_a_day_without_captures_calls_no_other_taps_retraction_off(has_gone):
    async def scenario():
        cluster = await started()
        cluster.judge.require = lambda *_: None  # It lets only one file go.
        await publish(cluster, FILES[:3], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        ledger = Ledger(one.record for one in await cluster.ask(api.ListReceipts(DAY)))
        first, second, _ = ((file.id,) for file in files_of(ledger))
        if has_gone:
            await reach(cluster, await cluster.ask(api.Retract(DAY, first)))
        with held_up():
            goal = await cluster.ask(api.Retract(DAY, second if has_gone else first + second))
            await asyncio.sleep(1)
            assert (await cluster.ask(api.GetDay(DAY))).retracting
            await cluster.ask(api.Retract(DAY, first, undo=True))
        await reach(cluster, goal)
        assert await packets(cluster) == (5 if has_gone else 10)

    simulate(scenario(), 0)
