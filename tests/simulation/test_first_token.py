"""An operator who has lost the catalog and the first admin token puts a new one in `cluster.toml`."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied
from hypersum.node.disk_memory import DiskMemory
from hypersum.node.label import read_label
from hypersum.protocol import api
from hypersum.protocol.tokens import token_digest
from tests.simulation.loop import simulate
from tests.support.simulation.old_catalogs import stop
from tests.support.simulation.restores import FILES, restored, started
from tests.support.simulation.side_histories import as_release_0_5, create, names, secret
from tests.support.simulation.witnesses import start


@pytest.mark.parametrize("halted_first", [False, True])
def test_the_new_token_restores_the_catalog_and_stays_until_it_is_revoked(halted_first):
    async def scenario():
        await (cluster := await started()).send(FILES[0])
        first = cluster.config.admin_token

        def role(token):
            return cluster.host(cluster.members[0]).node.follower.token(token).role

        if halted_first:
            await cluster.lose_the_catalog({})
        cluster.config = replace(cluster.config, admin_token=secret("new"))
        if halted_first:
            await stop(cluster, cluster.members, 5)
            await start(cluster, cluster.members)
        else:
            await cluster.lose_the_catalog({})
        await asyncio.sleep(2)
        assert role(secret("new")) == "admin"
        await restored(cluster)
        assert role(secret("new")) == role(first) == "admin"
        [name] = set(await names(cluster)) - {"admin"}
        await cluster.ask(api.RevokeToken(name))
        await cluster.lose_the_catalog({})
        await restored(cluster)
        with pytest.raises(Denied):
            role(secret("new"))

    simulate(scenario(), 0)


def test_every_label_has_lost_an_admins_token_once_its_revocation_returns():
    """A halted catalog takes the admins that the newest label names."""

    async def scenario():
        await create(cluster := await started(), "second", "admin")
        await asyncio.sleep(2)
        await cluster.ask(api.RevokeToken("second"))
        labels = [read_label(disk, None) for disk in cluster.disks.values()]
        assert {grant.token.name for label in labels for grant in label.tokens.admins} == {"admin"}

    async def lagging(memory):
        while True:
            await memory.save()
            await asyncio.sleep(1.9)

    with patch.object(DiskMemory, "keep_saving", lagging):
        simulate(scenario(), 0)


@pytest.mark.parametrize("without", [0, 9])
def test_a_revoked_first_token_runs_no_restore(without):
    async def scenario():
        await create(cluster := await started(), "second", "admin")
        await cluster.ask(api.RevokeToken("admin"))
        await cluster.lose_the_catalog({})
        call = api.Restore(without=without, grant=token_digest(cluster.config.admin_token))
        with pytest.raises(Denied, match="revoked before the catalog was lost"):
            await cluster.ask(call)
        assert (await cluster.ask(api.NODES_ONLY)).halted
        await restored(cluster)
        assert await names(cluster) == ["second"]

    simulate(scenario(), 0)


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_first_token_that_was_revoked_without_a_tombstone_is_not_taken_for_a_new_one(upgraded):
    async def scenario():
        with nullcontext() if upgraded else as_release_0_5():
            await create(cluster := await started(), "second", "admin")
        with pytest.MonkeyPatch.context() as patch:  # As earlier releases revoked it.
            patch.setattr("hypersum.control.state.tables.revoked_key", lambda _: "nothing")
            await cluster.ask(api.RevokeToken("admin"))
        await cluster.lose_the_catalog({})
        await restored(cluster)
        assert await names(cluster) == ["second"]

    simulate(scenario(), 0)


def test_the_new_token_outlasts_a_restore_from_the_journal_of_an_earlier_release():
    async def scenario():
        with as_release_0_5():
            await (cluster := await started()).send(FILES[0])
        cluster.config = replace(cluster.config, admin_token=(new := f"new-{secret('token')}"))
        await cluster.lose_the_catalog({})
        await asyncio.sleep(2)
        await restored(cluster)
        assert cluster.host(cluster.members[0]).node.follower.token(new).role == "admin"

    simulate(scenario(), 0)
