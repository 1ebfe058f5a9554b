"""A machine that has been shut out stays so while the catalog is lost, and after any restore."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.calls.admin import Admin
from hypersum.control.restore.restored_tokens import machines_shut_out
from hypersum.control.state.tables import FORMER_KEYS, MEMBERS, under
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.view import Grant
from hypersum.protocol.witness import Witness
from hypersum.store.blob_names import JOURNAL
from tests.simulation.loop import simulate
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import started
from tests.support.simulation.revoking import is_shut_out, revoke
from tests.support.simulation.side_histories import create, forked
from tests.support.simulation.witnesses import lose_catalog, override, start


async def record(admin, call):
    admin._make_token(api.Token.revoking(call.host, 7), bytes(32))
    return []


async def lose_it(cluster):
    await stop(cluster, cluster.members, 5)
    lose_catalog(cluster)
    await start(cluster, cluster.members)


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
    async def scenario():
        cluster = await started("abcabc")
        await create(cluster, "ana")
        if "lost" in cause:
            await lose_it(cluster)
        else:
            follower = cluster.host(cluster.members[-1]).node.follower
            follower.memory.disk = replace(follower.memory.disk, witness=Witness("made-up", 10**6))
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


@pytest.mark.parametrize("is_then_lost", [False, True])
def test_so_it_does_if_the_halt_ends_since_the_newer_disks_are_back(is_then_lost):
    async def scenario():
        cluster = await started("abcabc")
        controls = [member for member in cluster.members if member.control]
        go_back = image_of(cluster, *controls)
        await create(cluster, "ana")
        await asyncio.sleep(3)
        await stop(cluster, controls, 20)
        go_forward = image_of(cluster, *controls)
        go_back()
        await start(cluster, controls)
        await asyncio.wait_for(cluster.ask(api.RevokeMachine("stolen")), 30)
        assert await is_shut_out(cluster) and (await cluster.ask(api.GetStatus())).halted
        await stop(cluster, controls, 20)
        go_forward()
        await start(cluster, controls)
        assert await is_shut_out(cluster)
        if is_then_lost:
            await lose_it(cluster)
            await cluster.ask(api.Restore({}))
        assert not (await cluster.ask(api.GetStatus())).halted
        assert any("stolen" in key for key in await cluster.ask(api.Backup()))

    with patch.object(Admin, "revoke_machine", record):
        simulate(scenario(), 0)


@pytest.mark.parametrize(("is_in_halt", "until_s"), [(True, 9), (False, 7)])
def test_a_restore_extends_a_revocation_only_to_the_keys_that_it_could_not_know(is_in_halt, until_s):
    async def scenario():
        cluster = await started("abcabc")
        if not is_in_halt:
            await revoke(cluster)
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
        term.commits.stage({f"{FORMER_KEYS}stolen/9": 9})
        await create(cluster, "later")
        await lose_it(cluster)
        if is_in_halt:
            await asyncio.wait_for(cluster.ask(api.RevokeMachine("stolen")), 30)
        await asyncio.wait_for(cluster.ask(api.Restore({})), 120)
        await asyncio.sleep(3)
        assert cluster.host(await cluster.coordinator()).node.follower.revoked_s == {"stolen": until_s}

    with patch.object(Admin, "revoke_machine", record):
        simulate(scenario(), 0)


def test_those_include_the_present_keys_of_that_hosts_nodes():
    members = (
        api.Member(host, f"{host}:1", "a", 1, False, enrolled_s=s) for host, s in (("stolen", 9), ("b", 11))
    )
    lost = SimpleNamespace(
        is_present=False, entries={MEMBERS + one.id: records.encode(one) for one in members}
    )
    entries = machines_shut_out([Grant(api.Token.revoking("stolen", 7), bytes(32))], [lost])
    assert [grant.token.created_s for grant in under(entries, "", Grant)] == [7, 9]
