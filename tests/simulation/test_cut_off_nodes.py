"""A node that has lost the others honours no revoked token for long, and denies no new one."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied, Unavailable
from hypersum.node import follower as following
from hypersum.node.follower import TRUST_VIEW_S
from hypersum.protocol import api
from tests.simulation.loop import simulate
from tests.support.simulation.links import coordinators, links, started

SECRET = "a secret that is long enough for any token" * 2


async def make_token(cluster):
    await cluster.host(cluster.members[3]).node.follower.ask(api.CreateToken("ana", SECRET, "read"), 10)


def cut_off(cluster, member):
    cluster.dropped = links([member], cluster.members) | links(cluster.members, [member])


def test_a_heartbeat_that_waited_for_a_paused_node_makes_no_old_token_good():
    async def scenario():
        cluster = await started(5)
        await make_token(cluster)
        host = cluster.host(cluster.members[4])
        assert host.node.follower.token(SECRET).name == "ana"
        host.process.paused, heard_s = True, host.node.follower.heard_s
        await asyncio.sleep(0.7)
        cut_off(cluster, cluster.members[4])
        cluster.network.cut |= cluster.dropped  # Or it would hear that the heartbeat's sender has left.
        await cluster.host(cluster.members[3]).node.follower.ask(api.RevokeToken("ana"), 10)
        await asyncio.sleep(TRUST_VIEW_S)
        host.process.resume()
        await asyncio.sleep(2)
        assert host.node.follower.heard_s > heard_s + TRUST_VIEW_S
        with pytest.raises(Unavailable):
            host.node.follower.token(SECRET)

    simulate(scenario(), 0)


def test_a_revocation_waits_for_a_node_that_only_misses_a_heartbeat():
    async def scenario():
        cluster = await started(5)
        await make_token(cluster)
        late = cluster.members[4]
        cluster.dropped = links(coordinators(cluster), [late])
        asyncio.get_running_loop().call_later(1.4, setattr, cluster, "dropped", set())
        await cluster.host(cluster.members[3]).node.follower.ask(api.RevokeToken("ana"), 10)
        with pytest.raises(Denied):
            cluster.host(late).node.follower.token(SECRET)

    simulate(scenario(), 0)


def test_the_time_that_a_machine_is_suspended_counts_against_its_tokens():
    async def scenario():
        cluster = await started(5)
        await make_token(cluster)
        follower, now_s = cluster.host(cluster.members[4]).node.follower, following.monotonic()
        assert follower.token(SECRET).name == "ana"
        awake = patch(
            "time.clock_gettime", lambda clock: now_s + 3600 * (clock == following.time.CLOCK_BOOTTIME)
        )
        with awake, pytest.raises(Unavailable):
            follower.token(SECRET)

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="D10: only clocks tell of a pause")
def test_a_token_that_is_revoked_during_a_pause_that_no_clock_shows_is_refused():
    async def scenario():
        cluster = await started(5)
        await make_token(cluster)
        host, paused_s = cluster.host(cluster.members[4]), following.monotonic()
        host.process.paused = True
        await cluster.ask(api.RevokeToken("ana"))
        await asyncio.sleep(70)
        with (
            patch("time.clock_gettime", lambda _: paused_s),
            patch.object(following, "monotonic", lambda: paused_s),
            pytest.raises((Denied, Unavailable)),
        ):
            host.node.follower.token(SECRET)

    simulate(scenario(), 0)


def test_a_heartbeat_that_a_later_one_has_overtaken_brings_no_token_back():
    async def scenario():
        cluster = await started(5)
        await make_token(cluster)
        behind, follower = (cluster.host(member).node.follower for member in cluster.members[3:])
        late = replace(behind.heartbeat, via=behind.me.address)
        cluster.dropped = links(coordinators(cluster), [behind.me])
        await follower.ask(api.RevokeToken("ana"), 10)
        with pytest.raises(Unavailable):
            await follower.on_heartbeat(late)
        with pytest.raises(Denied):
            follower.token(SECRET)

    simulate(scenario(), 0)


def test_a_node_that_is_cut_off_does_not_call_a_new_token_unknown():
    async def scenario():
        cluster = await started(5)
        follower = cluster.host(cluster.members[4]).node.follower
        with pytest.raises(Denied):
            follower.token(SECRET)
        cut_off(cluster, cluster.members[4])
        await make_token(cluster)
        with pytest.raises(Unavailable):
            follower.token(SECRET)

    simulate(scenario(), 0)
