"""A relay's part in a heartbeat: it calls each node of its team, and collects the echoes.

Being busy must not pass for being down, whether it is the node or the relay that is busy. So a call that is
late is left running, and its answer counts as a sign of life at the next heartbeat.
"""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.node.transport import Peers
from hypersum.protocol.api import Member
from hypersum.protocol.messages import Echo, HeartbeatTeam
from hypersum.store.waiting import wait_awake

ECHO_S = 1.0  # How long a relay waits for each node.


class TeamHeartbeats:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._late: dict[asyncio.Task[Echo | None], str] = {}  # The calls whose time is up, with their nodes.

    async def pass_on(self, call: HeartbeatTeam, me: Member) -> tuple[dict[str, Echo], dict[str, float]]:
        """Return the echoes that come in time, and the `sent_s` of those to earlier heartbeats."""

        async def echo_of(node: str, follows_s: float) -> Echo | None:
            with suppress(HypersumError):
                passed = replace(call.heartbeat, via=me.address, follows_s=follows_s)
                return await self._peers.call(call.team[node], passed)
            return None

        # In a backlog a node gets no second call, which would cost it a handshake.
        skipped = {
            me.id,
            *(node for task, node in self._late.items() if call.heartbeat.pause_s and not task.done()),
        }
        pairs = (pair for pair in zip(call.team, call.follows_s, strict=True) if pair[0] not in skipped)
        tasks = {asyncio.create_task(echo_of(node, follows_s)): node for node, follows_s in pairs}
        try:
            await wait_awake(tasks, ECHO_S)
        except asyncio.CancelledError:
            self._late |= tasks
            raise
        late = {node: echo.sent_s for node, echo in _answered(self._late).items() if node in call.team}
        self._late = {task: node for task, node in (self._late | tasks).items() if not task.done()}
        return _answered(tasks), late


def _answered(tasks: dict[asyncio.Task[Echo | None], str]) -> dict[str, Echo]:
    return {node: echo for task, node in tasks.items() if task.done() and (echo := task.result())}
