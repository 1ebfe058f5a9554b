"""`cluster revoke` goes by the key, wherever its node is now and whichever clock dated it."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from hypersum.control.calls.admin import Admin
from hypersum.control.state import events
from hypersum.errors import Denied
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Join
from hypersum.protocol.tokens import new_secret
from tests.simulation.loop import simulate
from tests.simulation.whole_nodes import Cluster

FAST_S = 5 * 3600
UNDATED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="O313: the key has never joined")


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


@pytest.mark.parametrize(
    "since", [{"address": "elsewhere:1"}, {"enrolled_s": 1}], ids=["replaced", "enrolled"]
)
def test_so_is_a_key_that_its_node_no_longer_has(since):
    async def scenario():
        cluster, issued_s = Cluster([], "aaaa", Settings()), int(time.time()) + FAST_S
        await cluster.start_all()
        term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
        for member in list(term.state.members.values()):
            term.handle(events.Joined(Join(replace(member, enrolled_s=issued_s), False)))
        term.handle(events.Joined(Join(replace(term.state.members["3"], **since), False)))
        await Admin(term, "").revoke_machine(api.RevokeMachine("n3", int(time.time())))
        assert [g.token.created_s for g in term.state.view().grants if g.token.tap == "n3"] == [issued_s]

    simulate(scenario(), 0)


@pytest.mark.parametrize("skew_s", [-FAST_S, FAST_S])
@pytest.mark.parametrize("is_coordinator", [False, True])
def test_a_token_expires_on_time_on_a_node_whose_clock_is_wrong(is_coordinator, skew_s):
    async def scenario():
        await (cluster := Cluster([], "aaaaa", Settings())).start_all()
        host = cluster.host(await cluster.coordinator() if is_coordinator else cluster.members[-1])
        await cluster.ask(api.CreateToken("ana", secret := new_secret("read"), "read", lifetime_s=100))
        host.process.skew_s = skew_s
        await asyncio.sleep(95)
        assert host.process.context.run(host.node.follower.token, secret).name == "ana"
        await asyncio.sleep(10)
        with pytest.raises(Denied, match="has expired"):
            host.process.context.run(host.node.follower.token, secret)

    simulate(scenario(), 0)
