"""A standby's watch on the coordinator's links. One that commits may still be out of most nodes' reach."""

import asyncio
import itertools
from collections.abc import Sequence
from contextlib import suppress
from time import monotonic
from typing import NoReturn

from hypersum.errors import HypersumError
from hypersum.node.follower import Follower
from hypersum.node.joining import ACCEPTS_A_SECOND
from hypersum.node.reach import PING_S
from hypersum.protocol.messages import Canvass

EVERY_S = 2.0
VOTERS = 9
LASTING_S = 10.0


class Canvassing:
    def __init__(self, follower: Follower) -> None:
        self.incumbent: tuple[str, str] | None = None  # Another node's term, and where that node is.
        self.outvoted = ""  # A term whose coordinator most nodes can't work with, as they can with this one.
        self._follower, self._turns = follower, itertools.count()

    async def run(self) -> NoReturn:
        doubted, since_s = "", 0.0
        while True:
            await asyncio.sleep(EVERY_S)
            term, coordinator = self.incumbent or ("", "")
            if not coordinator or not await self._most_prefer_me(coordinator, at_once=term == doubted):
                doubted = self.outvoted = ""
            elif term != doubted:
                doubted, since_s = term, monotonic()
            # After a power cut, a sound coordinator has every node in its queue.
            elif monotonic() - since_s > LASTING_S + self._follower.cluster_size() / ACCEPTS_A_SECOND:
                self.outvoted = term

    def _voters(self) -> Sequence[str]:
        """Always the same few, so that their connections last."""
        if not (view := self._follower.view):
            return self._follower.control_addresses
        serving = sorted(member.address for member in view.members if member.state == "in")
        count = min(VOTERS, len(serving))
        return [serving[number * len(serving) // count] for number in range(count)]

    async def _most_prefer_me(self, coordinator: str, *, at_once: bool) -> bool:
        """Unless `at_once`, only one is asked at first."""
        call, voters = Canvass(coordinator, self._follower.me.endpoint), self._voters()

        async def vote(voter: str) -> bool:
            with suppress(HypersumError, TimeoutError):
                async with asyncio.timeout(3 * PING_S):
                    return await self._follower.peers.call(voter, call)
            return False

        if not voters or not (at_once or await vote(voters[next(self._turns) % len(voters)])):
            return False
        return 2 * sum(await asyncio.gather(*map(vote, voters))) > len(voters)
