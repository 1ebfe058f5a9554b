"""`cluster revoke` goes by the key, wherever its node is now and whichever clock dated it."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from hypersum.control.calls.admin import Admin
from hypersum.control.state import events
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Join
from hypersum.protocol.witness import Witness
from tests.simulation.loop import simulate
from tests.simulation.whole_nodes import Cluster

FAST_S = 5 * 3600
UNDATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="O313: nothing records the key's date")


@pytest.mark.parametrize(
    ("host", "key_ahead_s", "caller_ahead_s", "nodes"),
    [
        ("gone", 0, 0, []),
        ("gone", FAST_S, FAST_S, []),
        ("n3", FAST_S, 0, ["3"]),
        pytest.param("gone", FAST_S, 0, [], marks=UNDATED),
    ],
)
def test_every_key_so_far_is_refused(host, key_ahead_s, caller_ahead_s, nodes):
    async def scenario():
        cluster, issued_s = Cluster([], "aaaa", Settings()), int(time.time()) + key_ahead_s
        await cluster.start_all()
        coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
        for member in list(coordinator.state.members.values()):  # Simulated nodes have no keys of their own.
            coordinator.term.handle(events.Joined(Join(replace(member, enrolled_s=issued_s), False)))
        call = api.RevokeMachine(host, int(time.time()) + caller_ahead_s)
        assert await Admin(coordinator.term, "").revoke_machine(call) == nodes
        tokens = [grant.token for grant in coordinator.state.view().grants]
        assert [token.created_s >= issued_s for token in tokens if token.tap == host] == [True]

    simulate(scenario(), 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="J309: a worker's claim of a commit is believed"
)
def test_a_worker_that_claims_a_commit_which_nobody_made_halts_nothing():
    async def scenario():
        await (cluster := Cluster([], "aaaa", Settings())).start_all()
        follower = cluster.host(cluster.members[3]).node.follower
        follower.disk = replace(follower.disk, witness=Witness("made-up", 10**6))
        await asyncio.sleep(5)
        assert not (await cluster.ask(api.GetStatus())).halted

    simulate(scenario(), 0)
