"""A standby's watch on the coordinator's program. In a large cluster, heartbeats are too far apart for that.

A late answer alone shows nothing, since a busy coordinator gives those. It only has the standby look at the
catalog, and knock at the coordinator's machine. journal/faults-at-the-peak.md has the measurements.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf
from time import monotonic
from typing import Any, NoReturn

from hypersum.errors import HypersumError
from hypersum.node.follower import Follower
from hypersum.protocol.api import Call
from hypersum.protocol.messages import Heartbeat, Ping
from hypersum.work.site import all_of

EVERY_S = 0.25  # Also the time for an answer.
WORKERS_ASKED = 2  # Besides the other standbys.
# Until a standby finds another coordinator unfit. If that is late too, the load is the cause, and follows it.
SETTLING_S = 60.0


class FeelPulse(Call[None], frozen=True):
    """Only a coordinator answers it, and that waits for nothing."""


class Pulse:
    def __init__(self, follower: Follower, is_gone: Callable[[str], Awaitable[bool]]) -> None:
        """`is_gone` knocks at a control node: see `etcd/absence.py`."""
        self.missed = ""  # A term whose coordinator hasn't answered its last call in time.
        # By such a term, its coordinator, if that must go even though it commits, as on a link that is full.
        # Its machine has failed two knocks in a row, and others who answer at once find it late too.
        self.unfit: dict[str, str] = {}
        self.lagging: dict[str, str] = {}  # Likewise, if it answers late though its machine fails a knock.
        # Of etcd, from such a node. Or every commit would wait for it, and its own would always come first.
        self.take_lead_from: Callable[[str], Awaitable[None]] = lambda _: asyncio.sleep(0)
        self._follower, self._knock = follower, is_gone
        self._found_unfit = asyncio.Event()
        self._verdicts: dict[str, bool] = {}  # Of the last knock at that one, by its id.
        self._last_unfit = "", -inf  # A term, and when it was found so.

    async def is_gone(self, node: str) -> bool:
        return self._verdicts[node] if node in self._verdicts else await self._knock(node)

    async def run(self) -> None:
        await all_of([self._watch(), self._relieve()])

    async def _relieve(self) -> NoReturn:
        while True:
            await self._found_unfit.wait()
            for node in list(self.unfit.values()):
                await self.take_lead_from(node)
            self._found_unfit.clear()

    async def _watch(self) -> NoReturn:
        while True:
            beat = self._follower.heartbeat
            if not beat or beat.coordinator == self._follower.me.address or await self._is_prompt(beat):
                self.missed, self.unfit, self.lagging, self._verdicts = "", {}, {}, {}
            await asyncio.sleep(EVERY_S)

    async def _answers(self, address: str, call: Call[Any], within_s: float | None = None) -> bool:
        with suppress(HypersumError, TimeoutError):
            async with asyncio.timeout(within_s):
                await self._follower.peers.call(address, call)
                return True
        return False

    async def _is_prompt(self, beat: Heartbeat) -> bool:
        """Return whether it answered in time, or was replaced. A busy one gets no second call meanwhile."""
        asking = asyncio.ensure_future(self._answers(beat.coordinator, FeelPulse()))
        try:
            await asyncio.wait([asking], timeout=EVERY_S)
            if asking.done() and asking.result():
                return True
            while self._follower.term_id == beat.witness.term_id:
                await self._examine(beat)
                if asking.done():
                    [(node, has_failed)] = self._verdicts.items()
                    self.lagging |= {self.missed: node} if has_failed and asking.result() else {}
                    return False
                await asyncio.wait([asking], timeout=EVERY_S)
            return True
        finally:
            asking.cancel()

    async def _examine(self, beat: Heartbeat) -> None:
        follower, term = self._follower, beat.witness.term_id
        members = follower.layout.members.values()
        node = next((m.id for m in members if m.address == beat.coordinator and not m.drained), "")
        has_failed = self.missed == term and self._verdicts.get(node, False)
        self.missed, self._verdicts = term, {node: has_failed}
        # A successor would have more to do than one that is strained, and would begin a rebuild's step again.
        may_go = beat.trusted and not (beat.halted or beat.strained or beat.rebuilding)
        may_go &= term == self._last_unfit[0] or monotonic() > self._last_unfit[1] + SETTLING_S
        witnesses = self._witnesses(beat) if has_failed and may_go else []
        is_gone, *late = await asyncio.gather(
            self._knock(node), *(self._finds_late(witness, beat.coordinator) for witness in witnesses)
        )
        self._verdicts = {node: bool(is_gone)}
        self.unfit = {term: node} if is_gone and True in late and False not in late else {}
        if self.unfit:
            self._last_unfit = term, monotonic()
            self._found_unfit.set()

    def _witnesses(self, beat: Heartbeat) -> list[str]:
        follower = self._follower
        others = *follower.control_addresses, *(m.address for m in follower.some_workers(WORKERS_ASKED))
        return [address for address in others if address not in (follower.me.address, beat.coordinator)]

    async def _finds_late(self, witness: str, coordinator: str) -> bool | None:
        """Return None if the witness is late itself."""
        if not await self._answers(witness, Ping(padding=b""), EVERY_S):
            return None
        return not await self._answers(witness, Ping(coordinator, b""), EVERY_S)
