"""A member that leads etcd and can't commit gives way, and no other does."""

import asyncio
import contextlib
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from hypersum.deploy.local_processes import HOST
from hypersum.errors import Unavailable
from hypersum.etcd import joining, upkeep
from hypersum.etcd.members import Status
from hypersum.protocol.config import Control
from hypersum.store.etcd import EtcdCatalog, Gateway, Header
from tests.ops.etcd_rig import Rig, Writer, needs_etcd, until
from tests.simulation.loop import simulate

BEHIND = "127.0.0.2"  # Where the members listen for each other, behind the links.
LARGE = 8000  # More than a handshake has.


class Links:
    """The members' traffic. A connection ends at the first large packet that the `narrow` one sends."""

    narrow, has_lost = None, False

    async def carry(self, member, port, reader, writer):
        async def copy(source, target, from_member):
            stuck = False
            with contextlib.suppress(OSError), contextlib.closing(target):
                while data := await source.read(2**16):
                    # Any other member's caller may be that one.
                    suspect = self.narrow is not None and from_member == (member == self.narrow)
                    stuck |= suspect and len(data) > LARGE
                    self.has_lost |= stuck
                    target.write(b"" if stuck else data)

        with contextlib.suppress(OSError), contextlib.closing(writer):
            answers, requests = await asyncio.open_connection(BEHIND, port)
            await asyncio.gather(copy(reader, requests, False), copy(answers, writer, True))


class BadLink:
    """Two members that are `apart` take no calls. Each still calls the others, which serves both ways."""

    apart = frozenset()

    async def carry(self, member, port, reader, writer):
        async def copy(source, target):
            with contextlib.suppress(OSError), contextlib.closing(target):
                while (data := await source.read(2**16)) and member not in self.apart:
                    target.write(data)

        with contextlib.suppress(OSError), contextlib.closing(writer):
            answers, requests = await asyncio.open_connection(BEHIND, port)
            await asyncio.gather(copy(reader, requests), copy(answers, writer))


@contextlib.asynccontextmanager
async def writing_behind(links, rig):
    ports = [member.etcd_peer_port for member in rig.config.control]
    servers = [
        await asyncio.start_server(partial(links.carry, *pair), HOST, pair[1]) for pair in enumerate(ports)
    ]
    moved = f"$(echo $word | sed '/^--listen-peer/s/{HOST}/{BEHIND}/')"
    rig.wrap_etcd(f'for word; do shift; set -- "$@" "{moved}"; done')
    rig.start(*range(len(ports)))
    try:
        async with contextlib.aclosing(Writer(rig.catalog())) as writer:
            await writer.check(rig)
            yield writer
    finally:  # A call that is taken while the loop ends would leave a task, whose warning can break pytest.
        for server in servers:
            server.close()
        rig.kill(*rig.pids)
        await until(lambda: all(task.get_coro().__name__ != "carry" for task in asyncio.all_tasks()))


@needs_etcd
@pytest.mark.slow
@pytest.mark.parametrize("restarted", ["the leader", "a follower"])
def test_a_restarted_member_takes_the_place_of_one_that_a_bad_link_cuts_off(tmp_path, restarted):
    """H703. With a follower, one of the others lacks many commits, and must be the one that gives way."""

    async def scenario(rig):
        async with writing_behind(link := BadLink(), rig) as writer:
            third = (await rig.leader() + (restarted == "a follower")) % 3
            link.apart = {0, 1, 2} - {third}
            await writer.more(40)
            rig.kill(third)
            revisions = {member: rig.progress(member).revision for member in link.apart}
            rig.start(third)
            await writer.more(20)
            [gone] = (member for member in range(3) if "gives way to a member that" in rig.log(member))
            assert revisions[gone] < min(revisions.values()) + 20  # Each record may be a moment behind.
            # It votes again, so the loss of the other needs no partial start (J1302).
            await until(lambda: "starting etcd" in rig.log(gone).rpartition("gives way to a member")[2])
            assert "starting etcd, cold" in rig.log(gone).rpartition("gives way")[2]  # With no hand-over.
            rig.kill(*link.apart - {gone})
            await writer.more(20)
            assert not rig.progress(third).partial_starts
            rig.start(*link.apart - {gone})
            link.apart = set()
            await writer.check(rig)

    with Rig(tmp_path) as rig:
        asyncio.run(scenario(rig))


@pytest.mark.parametrize("term_after", [2, 3])
def test_after_a_hand_over_that_nobody_wins_a_member_joins_only_in_a_new_term(term_after):
    """J1303."""
    replies = [Header(raft_term=2), Unavailable("no answer to the hand-over"), Header(raft_term=term_after)]
    members = SimpleNamespace(
        post=AsyncMock(
            side_effect=[SimpleNamespace(header=r) if isinstance(r, Header) else r for r in replies]
        ),
        serving=AsyncMock(return_value={str(n): Status(Header(member_id=n), leader=1) for n in (1, 2)}),
        config=SimpleNamespace(etcd_members=[Control("0", "host:1", 2, 3)]),
        me=0,
    )
    refusal = (
        pytest.raises(Unavailable, match="hasn't changed") if term_after == 2 else contextlib.nullcontext()
    )
    with patch.object(joining, "_take_place", AsyncMock(return_value=[])), refusal:
        asyncio.run(joining.prepare(members, "via"))
    assert members.post.await_count == len(replies)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="J1302: no member hands over for another")
def test_a_restarted_member_that_reaches_only_a_follower_joins():
    members = SimpleNamespace(
        post=AsyncMock(
            side_effect=lambda *_: SimpleNamespace(header=Header(raft_term=members.post.await_count))
        ),
        serving=AsyncMock(return_value={"2": Status(Header(member_id=2), leader=1)}),
        config=SimpleNamespace(etcd_members=[Control("0", "host:1", 2, 3)]),
        me=0,
    )
    with patch.object(joining, "_take_place", AsyncMock(return_value=[])):
        assert asyncio.run(joining.prepare(members, "2"))


@needs_etcd
@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=TimeoutError, reason="J1303: elections may stall after the hand-over")
def test_members_join_though_no_follower_can_win_their_hand_over(tmp_path):
    async def scenario(rig):
        async with writing_behind(link := BadLink(), rig) as writer:
            await until(
                lambda: all(rig.progress(member).listed_at for member in range(5))
            )  # All have served.
            others = sorted({*range(5)} - {await rig.leader()})
            rig.kill(*others[2:])
            link.apart = set(others[:2])
            await writer.more(20)
            rig.start(*others[2:])
            for member in others[2:]:
                await rig.read(member, "n/")
            link.apart = set()
            await writer.check(rig)

    with Rig(tmp_path, 5) as rig:
        asyncio.run(scenario(rig))


@needs_etcd
@pytest.mark.slow
def test_a_leader_that_cannot_send_large_packets_gives_way(tmp_path):
    async def scenario(rig):
        async with writing_behind(links := Links(), rig) as writer:
            links.narrow = leader = await rig.leader()
            gateway, large = (
                Gateway(rig.identity.etcd_context),
                b'{"key":"eA==","value":"%s"}' % (b"A" * 10**5),
            )
            put = asyncio.create_task(gateway.post(rig.addresses[leader], "kv/put", large))
            await until(lambda: links.has_lost)
            await writer.more(20)
            links.narrow = None
            await writer.check(rig)
            await asyncio.gather(put, return_exceptions=True)
            await gateway.close()

    with Rig(tmp_path) as rig:
        asyncio.run(scenario(rig))


@pytest.mark.parametrize(
    ("leader", "probes_s", "spared", "gives_way"),
    [
        (1, [5] * 50, True, True),
        (2, [5] * 50, True, False),  # It only follows.
        (1, [5] * 50, False, False),  # The others are too few.
        (1, [5, None] * 25, True, False),  # It commits in between.
        (1, [60, None] * 2, True, False),  # The supervisor was paused.
    ],
)
def test_only_a_lasting_stall_of_a_leader_that_can_be_spared_counts(leader, probes_s, spared, gives_way):
    waits = iter(probes_s)

    async def status(_):
        return Status(Header(member_id=1), leader)

    async def post(*_):
        if wait_s := next(waits, None):
            await asyncio.sleep(wait_s)
            raise Unavailable("no answer")

    async def scenario():
        members = SimpleNamespace(status=status, post=post, own_address="own")
        stalled = asyncio.ensure_future(upkeep.until_stalled(members, lambda: spared))
        await asyncio.wait([stalled], timeout=15 if gives_way else 200)
        assert stalled.done() == gives_way
        stalled.cancel()

    simulate(scenario(), 0)


@needs_etcd
@pytest.mark.slow
def test_a_slow_leader_hands_over_to_a_member_that_is_not_and_no_commit_is_lost(tmp_path):
    async def scenario(rig):
        rig.start(0, 1, 2)
        async with contextlib.aclosing(Writer(rig.catalog())) as writer:
            await writer.check(rig)
            slow = await rig.leader()
            also_slow, sound = sorted({0, 1, 2} - {slow})
            for member in also_slow, slow:
                (tmp_path / f"{member}.slow").touch()
            async with asyncio.timeout(120):
                while await rig.leader() != sound:
                    await asyncio.sleep(0.1)
            await writer.check(rig)
            assert "is to lead etcd" in rig.log(slow) and "is to lead etcd" not in rig.log(sound)

    with Rig(tmp_path) as rig:
        asyncio.run(scenario(rig))


def test_commits_go_to_a_member_that_is_not_slow():
    catalog = EtcdCatalog(["slow", "sound"], None, "slow".__eq__)
    with patch.object(Gateway, "post", return_value=b'{"succeeded":true,"responses":[{}]}') as post:
        assert asyncio.run(catalog.commit(old_head=None, new_head=b"1", puts={}, deletes=()))
    assert [call.args[0] for call in post.call_args_list] == ["sound"]
