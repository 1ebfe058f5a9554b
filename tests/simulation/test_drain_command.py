"""`cluster drain` frees only the nodes that hold nothing when it says so."""

import asyncio
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import nullcontext
from queue import SimpleQueue
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hypersum.cli import cluster as command
from hypersum.node.storage import Storage
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.disks import Disk
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import FILES

FREED = "can be switched off"


async def run_drain(cluster, nodes, ask=None):
    """Return all that the command says, and its error. The simulation stands still while that runs."""
    calls, said = SimpleQueue(), []

    def call(asked, **_):
        calls.put((asked, reply := Future()))
        return reply.result(timeout=120)

    with (
        patch.object(command, "connect", lambda _: nullcontext(SimpleNamespace(call=call))),
        patch.object(command, "note", said.append),
        patch("time.sleep"),
        ThreadPoolExecutor() as thread,
    ):
        (ended := thread.submit(command.drain, nodes, None, 200)).add_done_callback(lambda _: calls.put(None))
        while pair := calls.get():
            await asyncio.sleep(0.2)
            try:
                pair[1].set_result(await (ask or cluster.ask)(pair[0]))
            except Exception as error:
                pair[1].set_exception(error)
    return "\n".join(said), ended.exception()


async def with_last_copy_on_a_worker():
    """Return the cluster and that worker, whose copy never arrives anywhere else."""
    cluster = Cluster(FILES, "aaaaa", Settings(audit_every_s=1, give_up_node_s=10, data_stripes=1))
    await cluster.start_all()
    for file in FILES:
        await cluster.send(file)
    blobs = [receipt.segment.stored.stripes[0].shard(0) for receipt in cluster.judge.receipts(DAY)]
    holder, blob = next((m, b) for m in cluster.members[3:] for b in blobs if b in cluster.disks[m].blobs)
    for member in set(cluster.members) - {holder}:
        cluster.disks[member].lose(blob)
    fetch = Storage.fetch

    async def fetch_others(storage, name, *rest):
        await (asyncio.sleep(1) if name == blob else fetch(storage, name, *rest))

    asyncio.get_running_loop().patches.enter_context(patch.object(Storage, "fetch", fetch_others))
    return cluster, holder


def test_a_node_that_restarts_into_service_while_another_drains_is_drained_again():
    async def scenario():
        cluster, restarted = Cluster(FILES, "aaaaa", Settings(audit_every_s=1)), []
        await cluster.start_all()

        async def ask(call):
            reply = await cluster.ask(call)
            if call == api.Drain("3") and reply and not restarted:
                await cluster.crash(cluster.members[3], 1)
                await asyncio.sleep(5)
                restarted.extend([await cluster.send(file) for file in FILES])
            return reply

        said, error = await run_drain(cluster, ["3", "4"], ask)
        assert restarted and not error and said.count(FREED) == 2
        members = (await cluster.ask(api.GetStatus())).roster.members
        assert {member.id for member in members if member.drained} == {"3", "4"}

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_silent_node_with_a_last_copy_is_never_freed(is_dead):
    async def scenario():
        cluster, holder = await with_last_copy_on_a_worker()
        if is_dead:
            cluster.host(holder).kill(silent=True)
        else:
            asyncio.get_running_loop().call_later(5, lambda: cluster.host(holder).kill(silent=True))
        said, error = await run_drain(cluster, [holder.id])
        assert FREED not in said and bool(error) != is_dead
        assert "last copies" in (told := said if is_dead else str(error)) and DAY in told
        said, error = await run_drain(cluster, [holder.id])
        assert not error and FREED not in said

    simulate(scenario(), 0)


def test_a_node_whose_place_another_has_taken_is_not_freed():
    async def scenario():
        cluster, holder = await with_last_copy_on_a_worker()
        cluster.host(holder).kill(silent=False)
        new = api.Member("5", holder.address, holder.zone, 1)
        cluster.members.append(new)
        cluster.disks[new], cluster.judge.copies.zones[new.id] = Disk(new.id, cluster.judge), new.zone
        cluster.start(new)
        await asyncio.sleep(20)
        said, error = await run_drain(cluster, [holder.id])
        assert not error and FREED not in said and "last copies" in said

    simulate(scenario(), 0)
