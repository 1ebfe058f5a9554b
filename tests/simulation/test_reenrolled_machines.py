"""A restore doesn't shut out the key that a revoked machine has come back with."""

import asyncio

from hypersum.control.state.tables import FORMER_KEYS
from hypersum.store.blob_names import JOURNAL
from tests.simulation.loop import simulate
from tests.support.simulation.old_catalogs import stop
from tests.support.simulation.restores import started
from tests.support.simulation.revoking import is_shut_out, revoke
from tests.support.simulation.side_histories import create
from tests.support.simulation.witnesses import lose_catalog, override, start


def test_a_revocation_whose_record_is_lost_does_not_reach_a_later_key():
    async def scenario():
        cluster = await started("abcabc")
        before = set(cluster.judge.copies.data)
        await revoke(cluster)
        batches = [blob for blob in cluster.judge.copies.data.keys() - before if blob.startswith(JOURNAL)]
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
        term.commits.stage({f"{FORMER_KEYS}stolen/9": 9})
        await create(cluster, "later")
        await asyncio.sleep(3)
        await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*batches)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await override(cluster)
        assert await is_shut_out(cluster)  # Until 7, and no further.

    simulate(scenario(), 0)
