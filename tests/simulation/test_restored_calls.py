"""A call that spans the loss of a catalog. No record says what became of its tries, so it is refused."""

import asyncio
from contextlib import nullcontext

import pytest

from hypersum.errors import HypersumError, NotFound
from hypersum.protocol import api
from tests.simulation.captures import File
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.expiry import no_rounds
from tests.support.simulation.restores import FILES, publish, restored, started
from tests.support.simulation.side_histories import create, forked, names, packets

TAP = FILES[0].tap


async def stamped(cluster, call):
    return call.stamped(await cluster.ask(api.GetStamp()))


async def is_refused(cluster, call):
    with pytest.raises(HypersumError, match="restored since"):
        await cluster.ask(await stamped(cluster, call))


@pytest.mark.parametrize("signs", [True, False])
def test_a_call_whose_reply_was_lost_with_the_catalog_does_not_undo_a_later_one(signs):
    async def scenario():
        await publish(cluster := await started(), FILES[:1])
        calls = api.SignOff(TAP, DAY), api.WithdrawSignOff(TAP, DAY)
        first, later = calls if signs else reversed(calls)
        await cluster.ask(first := await stamped(cluster, first))
        await cluster.lose_the_catalog({})
        await restored(cluster)
        await cluster.ask(later)
        await is_refused(cluster, first)
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == (() if signs else (TAP,))

    simulate(scenario(), 0)


def test_a_sign_off_of_files_from_before_a_restore_is_taken():
    async def scenario():
        since = (await (cluster := await started()).ask(api.GetStamp())).commit
        await publish(cluster, FILES[:1])
        await cluster.lose_the_catalog({})
        await restored(cluster)
        await cluster.ask(api.SignOff(TAP, DAY, since=since))
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == (TAP,)

    simulate(scenario(), 0)


def test_a_delete_that_an_old_catalog_has_stamped_does_not_pass_for_done():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish(cluster, FILES[:1], DAY)
        await asyncio.sleep(100)  # So that the deletion's commit is above any of the old catalog's.
        await cluster.ask(api.Delete(DAY))
        await publish(cluster, FILES[1:2], DAY)
        await fork.side_history()
        call = await stamped(cluster, api.Delete(DAY))
        await fork.restore()
        await is_refused(cluster, call)

    simulate(scenario(), 0)


def test_an_old_catalog_does_not_carry_out_a_call_that_the_lost_one_has_stamped():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await create(cluster, "guest")
        await cluster.ask(call := await stamped(cluster, api.RevokeToken("guest")))
        await fork.side_history()
        await cluster.ask(api.CreateToken("guest", "another".ljust(32, "-"), "read"))
        await is_refused(cluster, call)
        assert "guest" in await names(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("asker", ["true", "side"])
def test_a_publish_does_not_take_the_other_historys_receipts_for_its_own(asker):
    async def ask(cluster):
        await cluster.send(FILES[0])
        return await cluster.ask(api.Publish(DAY))

    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        if asker == "true":
            with no_rounds():
                goal = await ask(cluster)
                await fork.side_history()
            await publish(cluster, FILES[1:2], DAY)
        else:
            await publish(cluster, FILES[1:2], DAY)
            await fork.side_history()
        with no_rounds():
            if asker == "side":
                goal = await ask(cluster)
                await fork.restore()
            with pytest.raises(HypersumError, match="restored since"):
                await cluster.ask(api.GetDay(DAY, goal))

    simulate(scenario(), 0)


@pytest.mark.parametrize("asker", ["true", "side"])
def test_a_publication_that_either_history_owed_is_made_after_the_restore(asker):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        with no_rounds():
            for history, file in zip(("true", "side"), FILES, strict=False):
                await cluster.send(file)
                if history == asker:
                    await cluster.ask(api.Publish(DAY))
                await (fork.side_history() if history == "true" else fork.halt())
        await cluster.ask(api.Restore(without=5))
        await asyncio.sleep(30)
        assert [day.packets for day in await cluster.ask(api.ListDays())] == [10]

    simulate(scenario(), 0)


async def deleted_in_both(first_tap="other"):
    """The side history deletes it twice, each time with a file of `TAP`. Returns the second one's life."""
    cluster, fork = await forked()
    await fork.true_history()
    await publish(cluster, [File(first_tap, FILES[0].packets)], DAY)
    await cluster.ask(api.Delete(DAY))
    await fork.side_history()
    await asyncio.sleep(100)  # So that its commits are above any of the true history's.
    for file in FILES[1:3]:
        ack = await cluster.send(File(TAP, file.packets))
        await packets(cluster)
        await cluster.ask(api.Delete(DAY))
    await fork.restore()
    return cluster, ack.lives.get(DAY, 0)


def test_a_watcher_signs_no_day_off_whose_file_the_old_catalog_has_deleted_if_both_deleted_the_day():
    async def scenario():
        cluster, life = await deleted_in_both()
        with pytest.raises(NotFound, match="deleted"):
            await cluster.ask(api.SignOff(TAP, DAY, since=life - 1, resent=1, resent_packets=5))
        with pytest.raises(NotFound, match="deleted"):  # It has lost its notes.
            await cluster.ask(api.SignOff(TAP, DAY, resent=0, resent_packets=0))
        for file in FILES[1:3]:
            again = (await cluster.send(File(TAP, file.packets))).lives[DAY]
        assert again > life
        await cluster.ask(api.SignOff(TAP, DAY, since=again - 1, resent=2, resent_packets=10))

    simulate(scenario(), 0)


def test_the_files_that_one_history_deleted_do_not_make_up_for_one_that_the_other_did():
    async def scenario():
        cluster, _ = await deleted_in_both(TAP)
        for file in FILES[1:3]:
            life = (await cluster.send(File(TAP, file.packets))).lives[DAY]
        with pytest.raises(NotFound, match="deleted"):
            await cluster.ask(api.SignOff(TAP, DAY, since=life - 1, resent=2, resent_packets=10))
        await cluster.send(File(TAP, FILES[0].packets))
        await cluster.ask(api.SignOff(TAP, DAY, since=life - 1, resent=3, resent_packets=15))

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_shared", [False, True], ids=["two files", "one from before they part"])
def test_equal_counts_of_deleted_files_are_the_same_files_only_if_both_histories_began_with_them(is_shared):
    async def scenario():
        cluster, fork = await forked()
        by_hand, watched = (File(TAP, file.packets) for file in FILES[:2])
        await fork.true_history([watched] * is_shared)
        if not is_shared:
            await publish(cluster, [by_hand], DAY)
        await cluster.ask(api.Delete(DAY))
        await fork.side_history()
        await publish(cluster, [watched], DAY)
        await cluster.ask(api.Delete(DAY))
        await sent_and_signed(cluster, watched)
        await fork.restore()
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == (TAP,) * is_shared
        await cluster.ask(api.WithdrawSignOff(TAP, DAY))
        with nullcontext() if is_shared else pytest.raises(NotFound, match="deleted"):
            await cluster.ask(api.SignOff(TAP, DAY, resent=1, resent_packets=5))

    simulate(scenario(), 0)


async def sent_and_signed(cluster, file=FILES[0]):
    await publish(cluster, [file], DAY)
    await cluster.ask(api.SignOff(TAP, DAY))


@pytest.mark.parametrize("withdraws", ["before they part", "after", "after its own deletion"])
def test_a_deletion_in_the_lost_history_undoes_only_the_withdrawals_that_it_has_seen(withdraws):
    async def scenario():
        cluster, fork = await forked()
        await sent_and_signed(cluster)
        if is_early := withdraws == "before they part":
            await cluster.ask(api.WithdrawSignOff(TAP, DAY))
        await fork.true_history()
        await cluster.ask(api.Delete(DAY))
        await sent_and_signed(cluster)
        await fork.side_history()
        await create(cluster, "guest")
        if withdraws == "after its own deletion":
            await cluster.ask(api.Delete(DAY))
            await sent_and_signed(cluster)
        if not is_early:
            await cluster.ask(api.WithdrawSignOff(TAP, DAY))
        await fork.restore()
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == (TAP,) * is_early

    simulate(scenario(), 0)


@pytest.mark.parametrize("takes_more", [False, True])
def test_a_day_that_both_deleted_and_the_old_catalog_filled_again_is_published_as_it_was(takes_more):
    async def scenario():
        cluster, fork = await forked()
        await sent_and_signed(cluster)
        await fork.true_history()
        if takes_more:  # The old catalog's sign-off may rest on this file too.
            await publish(cluster, [File(TAP, FILES[1].packets)], DAY)
        await cluster.ask(api.Delete(DAY))
        await fork.side_history()
        await cluster.ask(api.Delete(DAY))
        await sent_and_signed(cluster)
        await fork.restore()
        await asyncio.sleep(30)
        assert [day.packets for day in await cluster.ask(api.ListDays())] == [5]
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == (TAP,) * (not takes_more)

    simulate(scenario(), 0)
