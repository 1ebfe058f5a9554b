"""Keep open the connections that a close will use, so that it waits for no handshake.

They follow from the day's bands, and are about twice the square root of the cluster for each node.
journal/warm-rounds.md has the figures.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import reduce
from operator import or_
from time import monotonic

from hypersum.errors import HypersumError
from hypersum.node.pushing import Pushing
from hypersum.node.storage import Storage
from hypersum.plan.bands import GATHERERS, twin_of
from hypersum.protocol.api import Member
from hypersum.protocol.messages import HasBlobs
from hypersum.work.site import all_of

TURN_S = 2.0
EACH_TURN = 6  # When the bands change, all nodes have new peers at once.
AGAIN_S = 120.0, 240.0  # Idle connections last for 300.
AT_ONCE = 8  # In a close.
ANSWER_S = 3.0


class Greeter:
    """One for each process, since each has its own connections."""

    def __init__(self, storage: Storage, pushing: Pushing) -> None:
        self._storage, self._follower, self._pushing = storage, storage.follower, pushing
        self._due_s: dict[str, float] = {}  # By endpoint.
        self._was_closing = False

    def _of_round(self, day: str) -> Counter[Member]:
        """Count the calls that this node may have under way to each other in a round."""
        me, teams = self._follower.me, [team for *_, team in self._pushing.shares(day)]
        passed_over = self._follower.asked_last
        leads = [next((one for one in team if one.id not in passed_over), team[0]) for team in teams]
        calls = Counter(leads * 2 * me.control)  # Copies are shown beside the round, by the same nodes.
        for lead, team in zip(leads, teams, strict=True):
            if any(member.id == me.id for member in team):
                calls.update(gatherers := team[-GATHERERS:])
                calls.update([*team, *team, *gatherers] if lead.id == me.id else ())
                calls.update(gatherers if lead.id == me.id and twin_of(team[-1], team) is not None else ())
        return calls | Counter(self._storage.usual_holders(day))

    def due(self) -> dict[Member, int]:
        """Return whom to greet now, and on how many connections. In a close, all that its round lacks."""
        pushing, is_closing = self._pushing, self._follower.stands_back
        peers = reduce(or_, map(self._of_round, pushing.days), Counter[Member]())
        pushed = [member for day in pushing.days for *_, member in pushing.targets(day)]
        kept = {member.endpoint for member in (*peers, *pushed) if member.id not in self._follower.down}
        if is_closing and not self._was_closing:  # A table's step now stands still, with its calls open.
            kept -= {member.endpoint for member, calls in peers.items() if calls > 1}
        self._was_closing = is_closing
        self._due_s = {endpoint: at_s for endpoint, at_s in self._due_s.items() if endpoint in kept}
        due = [
            member
            for member in dict.fromkeys(peers if is_closing else (*peers, *pushed))
            if member.id != self._follower.me.id and pushing.answers(member.id)
            if member.endpoint not in self._due_s
            or (not is_closing and self._due_s[member.endpoint] <= monotonic())
        ]
        return {member: peers[member] or 1 for member in (due if is_closing else due[:EACH_TURN])}

    async def greet(self, member: Member, connections: int) -> None:
        self._due_s[member.endpoint] = monotonic() + random.uniform(*AGAIN_S)
        with suppress(HypersumError, TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                await all_of(
                    self._follower.peers.call(member.endpoint, HasBlobs(())) for _ in range(connections)
                )

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TURN_S)
            waiting = iter(self.due().items())
            await all_of(self._greet_each(waiting) for _ in range(AT_ONCE if self._was_closing else 1))

    async def _greet_each(self, waiting: Iterator[tuple[Member, int]]) -> None:
        for member, connections in waiting:
            if not self._storage.precedence.is_held:  # Or else that round has begun.
                await self.greet(member, connections)
