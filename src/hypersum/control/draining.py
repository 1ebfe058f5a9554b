"""Taking a node out of service. It only marks the node: the janitor moves its slots like any others."""

from msgspec.structs import replace

from hypersum.control.heartbeat import Heartbeats
from hypersum.control.redundancy import Redundancy
from hypersum.control.state import State
from hypersum.errors import HypersumError, NotFound
from hypersum.protocol import api


class Draining:
    def __init__(self, state: State, heartbeats: Heartbeats, redundancy: Redundancy) -> None:
        self._state, self._heartbeats, self._redundancy = state, heartbeats, redundancy
        self._dead: set[str] = set()  # Silent ever since their drains began.

    async def drain(self, call: api.Drain) -> bool:
        state, redundancy, node = self._state, self._redundancy, call.node
        if not (member := state.members.get(node)):
            raise NotFound(f"there is no node {node!r}: see `hypersum status`")
        if member.drained:
            return True
        if member.state != "draining":
            staying = [m for m in state.members.values() if m.state == "in" and m.id != node]
            if len(staying) < state.layout.copies:
                raise HypersumError(
                    f"without node {node} too few are left for {state.layout.copies} copies: add one"
                )
            state.put_member(replace(member, state="draining"))
            await self._heartbeats.fresh()
            self._dead.add(node)
        if node not in state.down | state.quiet:
            self._dead.discard(node)
        member = state.members[node]
        if member.state != "draining" or state.layout.groups_of(node) or not redundancy.has_seen_all:
            return False
        groups = {group.id for group in state.groups.values() if node in group.leaving}
        if not groups and node not in redundancy.owed_nodes:
            state.put_member(replace(member, drained=True))
            return True
        # A dead node gives nothing, so waiting won't bring what others can't. One that fell silent
        # during its drain may only be rebooting, with the last copy. Neither is called drained.
        if node in self._dead & state.down or self._heartbeats.is_long_gone(node):
            troubles = [redundancy.troubles[group] for group in groups if group in redundancy.troubles]
            hopeless = redundancy.has_unread or any(trouble.absent for trouble in troubles)
            return redundancy.is_current and hopeless and not any(trouble.inflow for trouble in troubles)
        return False
