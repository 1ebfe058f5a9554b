"""A machine that has been shut out stays so while the catalog is lost, and after any restore."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.calls.admin import Admin
from hypersum.control.state import events
from hypersum.protocol import api
from hypersum.protocol.view import Grant
from hypersum.protocol.witness import Witness
from hypersum.store.blob_names import JOURNAL
from tests.simulation.loop import simulate
from tests.simulation.test_absent_witnesses import lose_catalog, override, start
from tests.simulation.test_old_catalogs import stop
from tests.simulation.test_restores import started
from tests.simulation.test_side_histories import create, forked


async def revoke(cluster):
    """Leave the record of `cluster revoke`, which itself needs enrolled nodes."""
    term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
    term.handle(events.TokenMade(Grant(api.Token.revoking("stolen", 7), bytes(32))))
    await create(cluster, "ana")  # It returns once both are in the journal.


async def is_shut_out(cluster):
    await asyncio.sleep(3)
    return all(cluster.host(one).node.follower.revoked_s == {"stolen": 7} for one in cluster.members)


def test_a_revocation_outlasts_the_catalog_and_its_own_record_in_the_journal():
    async def scenario():
        cluster = await started("abcabc")
        before = set(cluster.judge.copies.data)
        await revoke(cluster)
        batches = [blob for blob in cluster.judge.copies.data.keys() - before if blob.startswith(JOURNAL)]
        await create(cluster, "later")
        assert await is_shut_out(cluster)
        await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*batches)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        assert await is_shut_out(cluster)
        await override(cluster)
        await stop(cluster, cluster.members, 5)
        await start(cluster, cluster.members)
        await create(cluster, "last")
        assert await is_shut_out(cluster)

    simulate(scenario(), 0)


def test_an_old_catalogs_revocation_stands_though_its_tokens_are_dropped():
    async def scenario():
        cluster, fork = await forked()
        await create(cluster, "leaver", "admin")
        await fork.true_history()
        await cluster.ask(api.RevokeToken("leaver"))
        await fork.side_history()
        await revoke(cluster)
        await fork.restore()
        await asyncio.sleep(3)
        await create(cluster, "later")
        assert await is_shut_out(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("cause", ["a false claim", "a lost catalog", "a catalog that is lost twice"])
def test_a_machine_is_shut_out_during_a_halt_and_stays_so_after_the_restore(cause):
    async def record(admin, call):
        admin._make_token(api.Token.revoking(call.host, 7), bytes(32))
        return []

    async def lose_it(cluster):
        await stop(cluster, cluster.members, 5)
        lose_catalog(cluster)
        await start(cluster, cluster.members)

    async def scenario():
        cluster = await started("abcabc")
        await create(cluster, "ana")
        if "lost" in cause:
            await lose_it(cluster)
        else:
            follower = cluster.host(cluster.members[-1]).node.follower
            follower.disk = replace(follower.disk, witness=Witness("made-up", 10**6))
            await asyncio.sleep(3)
        await asyncio.wait_for(cluster.ask(api.RevokeMachine("stolen")), 30)
        assert await is_shut_out(cluster) and (await cluster.ask(api.GetStatus())).halted
        if "twice" in cause:
            await lose_it(cluster)
        await (cluster.ask(api.Restore({})) if "lost" in cause else override(cluster))
        await stop(cluster, cluster.members, 5)
        await start(cluster, cluster.members)
        assert "ana" in [token.name for token in await cluster.ask(api.ListTokens())]
        assert await is_shut_out(cluster) and any("stolen" in key for key in await cluster.ask(api.Backup()))

    with patch.object(Admin, "revoke_machine", record):
        simulate(scenario(), 0)
