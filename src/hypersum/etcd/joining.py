"""Joining etcd members that have a leader, whatever this member's disk holds.

The others first commit without this member, so a majority holds every write whatever it has forgotten.
A member that is new to the cluster enters as a learner, and gets its vote once it has caught up.
"""

import asyncio
import random
from contextlib import suppress

from hypersum.errors import Unavailable
from hypersum.etcd.gate import Advert
from hypersum.etcd.members import WRITE_S, ListedMember, Members, Status
from hypersum.etcd.process import member_name, peer_url
from hypersum.store.etcd import BARRIER, EtcdReply, Json


async def prepare(members: Members, via: str) -> dict[str, str]:
    """Make it safe to start behind the member at `via`, and return every member's peer URL by name."""
    before = await members.post(via, *BARRIER, EtcdReply, WRITE_S)
    others = await _take_place(members, via)
    await _move_leadership(members, others)
    after = await members.post(via, *BARRIER, EtcdReply, WRITE_S)
    if after.header.raft_term <= before.header.raft_term:
        raise Unavailable("the leader hasn't changed")
    mine = {member_name(members.me): peer_url(members.config.etcd_members[members.me])}
    return mine | {str(member.id): member.peer_urls[0] for member in others}


async def promote(members: Members) -> None:
    """Give this learner its vote, if it has caught up. etcd's own test is content with 90% of the log."""
    for via, theirs in (await members.serving(members.other_addresses)).items():
        await asyncio.sleep(1)  # The leader is always a little ahead.
        ours = await members.post(members.own_address, "maintenance/status", {}, Status)
        if ours.header.revision >= theirs.header.revision:
            await members.post(via, "cluster/member/promote", {"ID": ours.header.member_id}, Json, WRITE_S)
        return


async def _take_place(members: Members, via: str) -> list[ListedMember]:
    """Become a member at this address, and return the others."""
    urls, listed = [peer_url(members.config.etcd_members[members.me])], await members.listed(via)
    mine = next((m for m in listed if m.name == member_name(members.me) or m.peer_urls == urls), None)
    others = [member for member in listed if member is not mine]
    if mine and mine.peer_urls != urls:  # This machine replaces one that had another address, or the reverse.
        if await members.answers(mine):
            raise Unavailable(f"the machine at {mine.peer_urls[0]} has taken its place, or hasn't left it")
        if mine.is_learner:  # With a new address, etcd would list it as a voter.
            await members.remove(via, mine)
            mine = None
        else:
            await members.post(via, "cluster/member/update", {"ID": mine.id, "peerURLs": urls}, Json, WRITE_S)
    if mine is None:
        for learner in [member for member in others if member.is_learner]:  # etcd allows only one.
            if not await _is_alive(members, learner):
                await members.remove(via, learner)
                others.remove(learner)
        await members.post(via, "cluster/member/add", {"peerURLs": urls, "isLearner": True}, Json, WRITE_S)
    return others


async def _is_alive(members: Members, learner: ListedMember) -> bool:
    """Its supervisor may be about to start it."""
    supervised = zip(members.config.etcd_members, await members.adverts(Advert()), strict=True)
    starting = any(advert and [peer_url(member)] == learner.peer_urls for member, advert in supervised)
    return starting or await members.answers(learner)


async def _move_leadership(members: Members, others: list[ListedMember]) -> None:
    """A new leader has no record of how far our log reached.

    That record is what makes etcd panic on a shorter log, or apply writes that were never committed.
    """
    serving = await members.serving([address for member in others for address in member.addresses])
    leaders = [address for address, status in serving.items() if status.leader == status.header.member_id]
    followers = [status.header.member_id for address, status in serving.items() if address not in leaders]
    if not leaders or not followers:
        raise Unavailable("too few members answer for the leader to hand over")
    target = {"targetID": random.choice(followers)}
    # Over a bad link the follower can't win. The old leader's new term then does as well.
    with suppress(Unavailable):
        await members.post(leaders[0], "maintenance/transfer-leadership", target, Json, WRITE_S)
