"""A catalog that went backwards has served for a while. A restore has all that either history answered."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.restore.histories import FoundBatch, histories
from hypersum.control.restore.restored_tokens import made_by
from hypersum.control.state.machine import HALTED
from hypersum.control.state.tables import token_key
from hypersum.errors import Busy, Denied, Unavailable
from hypersum.node.storage import Storage
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import KEPT_WITHDRAWALS
from hypersum.protocol import api
from hypersum.protocol.view import Grant, Tokens
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.blob_names import JOURNAL
from hypersum.store.journal import Batch
from tests.simulation.captures import file_of, spliced
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.old_catalogs import ask_at, stop
from tests.support.simulation.restores import FILES, publish, restored, started
from tests.support.simulation.side_histories import (
    LONG,
    as_release_0_5,
    create,
    forked,
    names,
    packets,
    secret,
)
from tests.support.simulation.witnesses import holding, lose_catalog, override, refusal, start

FORK = spliced(LONG, 150, file_of(31, start_s=0, packets=200, cells=5))
SIGN, WITHDRAW = api.SignOff(FILES[0].tap, DAY), api.WithdrawSignOff(FILES[0].tap, DAY)


async def withdrawn_and_signed_again(*withdrawals):
    """They part after a withdrawal. The true history then takes more, and a sign-off."""
    cluster, fork = await forked()
    await cluster.send(FILES[0])
    for call in SIGN, WITHDRAW:
        await cluster.ask(call)
    await fork.true_history()
    for call in *withdrawals, SIGN:
        await cluster.ask(call)
    return cluster, fork


async def upgrade(fork):
    await stop(fork.cluster, fork.old, 5)
    await start(fork.cluster, fork.old)


async def is_signed(cluster):
    return (await cluster.ask(api.GetDay(DAY))).signed_off == (SIGN.tap,)


@pytest.mark.parametrize("unreadable_s", [15, 60])
def test_a_restore_waits_for_receipts_that_it_cannot_read_now(unreadable_s):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish(cluster, FILES[:1], DAY)
        await fork.side_history()
        with patch("hypersum.store.index.ARCHIVE_RECEIPTS", 1):
            await publish(cluster, FILES[1:4], DAY)
        await fork.halt()
        with patch.object(Storage, "part", side_effect=Unavailable("its holders are paused")):
            restoring = asyncio.ensure_future(cluster.ask(api.Restore(without=5)))
            await asyncio.sleep(unreadable_s)
            assert "being restored" in (await cluster.ask(api.GetStatus())).halted
        if restoring.done():
            assert "its holders are paused" in str(restoring.exception())
            await asyncio.sleep(5)
        await cluster.ask(api.Restore())
        assert await packets(cluster) == 20

    simulate(scenario(), 0)


def test_a_capture_that_cannot_be_compared_is_named_and_is_kept_even_if_it_is_given_up():
    async def scenario():
        cluster, fork = await forked([LONG, FORK])
        await fork.true_history()
        await publish(cluster, [LONG], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await fork.side_history()
        await cluster.send(FORK)
        [listed] = await cluster.ask(api.ListReceipts(DAY))
        await fork.halt()
        assert FORK.name in await refusal(cluster, api.Restore(without=5))
        await cluster.ask(api.Restore(without=1))
        await asyncio.sleep(120)
        assert holding(cluster, listed.record.segment.upload)
        assert await packets(cluster) == 300

    simulate(scenario(), 0)


@pytest.mark.parametrize("founded", [False, True])
@pytest.mark.parametrize("deleter", ["true", "side"])
def test_a_deletion_covers_only_the_files_that_its_own_history_had(deleter, founded):
    async def scenario():
        cluster, fork = await forked()
        await publish(cluster, FILES[:1], DAY)
        await fork.true_history()
        await asyncio.sleep(100 * (deleter == "true"))  # Its commits get the higher numbers.
        await (cluster.ask(api.Delete(DAY)) if deleter == "true" else cluster.send(FILES[1]))
        await fork.side_history(founded=founded)
        if deleter == "side":
            await asyncio.sleep(100)
            await publish(cluster, FILES[2:3], DAY)
            await cluster.ask(api.Delete(DAY))
        await publish(cluster, FILES[3:5])
        await fork.restore(**{"prefer": "disks"} if founded else {})
        kept = [3, 4] if deleter == "true" else [0, 1, 3, 4] if founded else [1, 3, 4]
        listed = await cluster.ask(api.ListReceipts(DAY))
        assert {one.name for one in listed} == {FILES[at].name for at in kept}

    simulate(scenario(), 0)


def test_a_matrix_whose_captures_are_gone_is_not_replaced_by_one_with_more_versions():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish(cluster, FILES[:4], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        await fork.side_history()
        for file in FILES[4:6]:
            await publish(cluster, [file], DAY)
        await fork.restore()
        assert await packets(cluster) == 30
        assert (await cluster.ask(api.GetDay(DAY))).version > 2

    simulate(scenario(), 0)


def test_a_withdrawal_of_the_side_history_stands():
    async def scenario():
        cluster, fork = await forked()
        await cluster.send(FILES[0])
        await cluster.ask(api.SignOff(FILES[0].tap, DAY))
        await fork.true_history()
        await cluster.send(FILES[1])
        await fork.side_history()
        await cluster.ask(api.WithdrawSignOff(FILES[0].tap, DAY))
        await fork.restore()
        assert not (await cluster.ask(api.GetDay(DAY))).signed_off

    simulate(scenario(), 0)


@pytest.mark.parametrize("unaware", [False, True])
def test_revocations_of_both_histories_stand_and_new_tokens_unless_a_revoked_admin_could_make_them(unaware):
    async def scenario():
        cluster, fork = await forked()
        for name in "leaver", "rogue":
            await create(cluster, name, "admin")
        await fork.true_history()
        await (cluster.ask(api.RevokeToken("rogue")) if unaware else cluster.send(FILES[0]))
        await fork.side_history()
        await create(cluster, "joiner")
        for name in "leaver", "rogue":
            await cluster.ask(api.RevokeToken(name))
        await fork.restore()
        assert await names(cluster) == ["admin", *["joiner"] * (not unaware)]

    simulate(scenario(), 0)


def test_the_operator_says_which_of_two_foundings_stands():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await create(cluster, "trial", "admin")
        await cluster.send(FILES[0])
        await fork.side_history(founded=True)
        await create(cluster, "ana")
        await publish(cluster, FILES[1:3], DAY)
        await fork.halt()
        assert "founded twice" in await refusal(cluster, api.Restore(without=9))
        [status] = await cluster.ask(api.Restore(prefer="catalog"))
        assert (status.packets, status.doubtful, await names(cluster)) == (10, False, ["admin", "ana"])

    simulate(scenario(), 0)


def test_a_halted_catalog_gives_no_backup_and_a_restore_takes_none_that_an_earlier_release_gave():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        backup = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        with pytest.raises(Busy, match="gone backwards"):
            await ask_at(cluster, cluster.members[3], api.Backup())
        halted = backup | {HALTED: records.encode("the catalog has gone backwards")}
        assert "was halted" in await refusal(cluster, api.Restore(halted))
        await restored(cluster, backup)

    simulate(scenario(), 0)


def test_a_catalog_that_went_backwards_takes_the_admins_that_the_nodes_remember():
    async def scenario():
        await create(cluster := await started(), "leaver", "admin")
        old = dict(cluster.stored.sealed)
        await create(cluster, "joiner", "admin")
        await cluster.ask(api.RevokeToken("leaver"))
        await asyncio.sleep(2)
        await cluster.lose_the_catalog(old)
        await asyncio.sleep(2)
        for member in cluster.members:
            follower = cluster.host(member).node.follower
            assert follower.token(secret("joiner")).role == "admin"
            with pytest.raises(Unavailable):
                follower.token(secret("leaver"))
        await restored(cluster)
        with pytest.raises(Denied):
            follower.token(secret("leaver"))

    simulate(scenario(), 0)


@pytest.mark.parametrize("lost", ["oldest", "revocations"])
def test_a_restore_over_a_gap_keeps_the_admins_and_revives_no_token(lost):
    async def scenario():
        cluster = await started("abcabc")
        for name, role in ("second", "admin"), ("gone", "read"):
            await create(cluster, name, role)
        before = set(cluster.judge.copies.data)
        for name in ("admin", "gone") if lost == "revocations" else ("second", "gone"):
            await cluster.ask(api.RevokeToken(name))
        batches = [blob for blob in cluster.judge.copies.data.keys() - before if blob.startswith(JOURNAL)]
        await create(cluster, "ana")
        await asyncio.sleep(2)
        await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*(batches if lost == "revocations" else before))
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await override(cluster)
        assert await names(cluster) == (["ana", "second"] if lost == "revocations" else ["admin", "ana"])

    simulate(scenario(), 0)


def test_a_gap_revives_no_token_though_the_disks_of_an_earlier_release_remember_none():
    async def scenario():
        with patch.object(Tokens, "of", return_value=None):
            await create(cluster := await started("abcabc"), "leaked", "admin")
            before = set(cluster.judge.copies.data)
            await cluster.ask(api.RevokeToken("leaked"))
            batches = [blob for blob in cluster.judge.copies.data.keys() - before if blob.startswith(JOURNAL)]
            await cluster.ask(api.SetTap("new", True))
            await asyncio.sleep(2)
            await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*batches)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await override(cluster)
        assert await names(cluster) == ["admin"]

    simulate(scenario(), 0)


@pytest.mark.parametrize("expired", [False, True])
@pytest.mark.parametrize("side_versions", [1, 2])
def test_the_matrix_that_stands_gets_a_number_above_those_of_the_side_history(side_versions, expired):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await publish(cluster, FILES[:2], DAY)
        if expired:
            await cluster.ask(api.Delete(DAY, captures_only=True))
        await fork.side_history()
        await cluster.send(FILES[0])
        assert await packets(cluster) == 5
        if side_versions == 2:
            await cluster.ask(api.Rebuild(DAY))
            await asyncio.sleep(10)
        assert (await cluster.ask(api.GetDay(DAY))).version == side_versions
        await fork.restore()
        assert await packets(cluster) == 10
        assert (await cluster.ask(api.GetDay(DAY))).version > side_versions
        await asyncio.sleep(10)
        assert not (await cluster.ask(api.GetDay(DAY))).requested

    simulate(scenario(), 0)


@pytest.mark.parametrize("more", [0, KEPT_WITHDRAWALS])
@pytest.mark.parametrize("again", [False, True])
def test_a_withdrawal_outweighs_only_a_sign_off_that_did_not_follow_it(again, more):
    async def scenario():
        cluster, fork = await withdrawn_and_signed_again(*[WITHDRAW] * more)
        await fork.side_history()
        await (cluster.ask(WITHDRAW) if again else cluster.send(FILES[1]))
        await fork.restore()
        assert await is_signed(cluster) != again

    simulate(scenario(), 0)


@pytest.mark.parametrize("again", [False, True])
def test_a_withdrawal_of_an_earlier_release_outweighs_only_a_sign_off_that_did_not_follow_it(again):
    async def scenario():
        with as_release_0_5():
            cluster, fork = await withdrawn_and_signed_again()
            if again:
                await fork.side_history()
                await cluster.ask(SIGN)
                await cluster.ask(WITHDRAW)
        if again:
            await upgrade(fork)
        else:
            await fork.side_history()
        await cluster.send(FILES[1])
        await fork.restore()
        assert await is_signed(cluster) != again

    simulate(scenario(), 0)


def test_a_second_withdrawal_leaves_no_trace_in_an_earlier_release():
    """So no restore can pass the next test, and let such a withdrawal stand: see journal/bugs/O48.md."""

    async def scenario():
        with as_release_0_5():
            cluster, fork = await withdrawn_and_signed_again()
            await fork.side_history()
            before = await cluster.ask(api.Backup())
            await cluster.ask(WITHDRAW)
            after = await cluster.ask(api.Backup())
        assert Batch.of_catalog(before, b"").changes == Batch.of_catalog(after, b"").changes

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O48: 0.5.0 doesn't say when it withdrew")
def test_a_sign_off_outlasts_the_withdrawal_before_it_if_an_earlier_release_ran_both_histories():
    async def scenario():
        with as_release_0_5():
            cluster, fork = await withdrawn_and_signed_again()
            await fork.side_history()
            await cluster.send(FILES[1])
        await upgrade(fork)
        await fork.restore()
        assert await is_signed(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("revoked", ["leaver", "admin"])
def test_a_token_that_an_earlier_release_revoked_in_the_side_history_stays_revoked(revoked):
    def with_no_term(record, **changes):
        return record if isinstance(record, Grant) else replace(record, **changes)

    async def scenario():
        no_traces = patch.multiple(
            "hypersum.control.state.tables", replace=with_no_term, revoked_key=lambda _: "no"
        )
        with as_release_0_5(), no_traces:
            cluster, fork = await forked()
            await create(cluster, "leaver", "admin")
            await fork.true_history()
            await create(cluster, "joiner")
            await fork.side_history()
            await cluster.ask(api.RevokeToken(revoked))
        await upgrade(fork)
        await fork.restore()
        assert set(await names(cluster)) == {"admin", "leaver", "joiner"} - {revoked}

    simulate(scenario(), 0)


@pytest.mark.parametrize("after", [20, 25], ids=["whole", "gap"])
def test_a_token_that_a_terms_first_batch_repeats_is_not_taken_for_one_made_then(after):
    old, new = ({token_key(name): b"a grant"} for name in ("old", "new"))
    lineage = records.encode(Lineage((Witness("first", 25),)))
    batches = [
        FoundBatch("first", 0, 20, records.encode(Lineage()), Changes(old if after == 20 else {})),
        FoundBatch("second", after, 30, lineage, Changes(old)),
        FoundBatch("second", 30, 40, lineage, Changes(new)),
    ]
    lost, _ = histories(FoundBatch("side", 0, 50, lineage, Changes()), batches, [Witness("second", 40)])
    assert made_by(lost) == {token_key("new"): 40}


@pytest.mark.parametrize("revokes", ["both", "the older"])
def test_a_token_that_both_histories_made_keeps_both_secrets_until_its_name_is_revoked(revokes):
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await create(cluster, "east")
        await fork.side_history()
        await cluster.ask(api.CreateToken("east", secret("again"), "read"))
        await fork.restore()
        follower = cluster.host(cluster.members[0]).node.follower
        older, newer = (follower.token(secret(one)).name for one in ("east", "again"))
        assert newer == "east" and older.startswith("east~")
        await cluster.ask(api.RevokeToken("east" if revokes == "both" else older))
        assert await names(cluster) == ["admin", *["east"] * (revokes != "both")]
        with pytest.raises(Denied):
            follower.token(secret("east"))

    simulate(scenario(), 0)
