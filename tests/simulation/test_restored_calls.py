"""A call that spans the loss of a catalog. No record says what became of its tries, so it is refused."""

import asyncio

import pytest

from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.simulation.test_restores import FILES, publish, restored, started
from tests.simulation.test_side_histories import create, forked, names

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
