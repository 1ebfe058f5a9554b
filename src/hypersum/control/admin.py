"""Who may send, read and administer, and which taps must sign a day off."""

from msgspec.structs import replace

from hypersum.control.heartbeat import Heartbeats
from hypersum.control.state import State
from hypersum.errors import HypersumError, NotFound
from hypersum.node.follower import token_digest
from hypersum.plan.day import CLOCK_ALLOWANCE_S
from hypersum.plan.receipt import Segment
from hypersum.protocol import api
from hypersum.protocol.view import Grant

TAP_HEARD_S = 30  # A tap's liveness is written to the catalog at most this often.


class Admin:
    def __init__(self, state: State, heartbeats: Heartbeats, admin_token: str) -> None:
        self._state, self._heartbeats = state, heartbeats
        if not state.grants:
            token = api.Token("admin", "admin", None, state.now_s())
            state.put_grant("admin", Grant(token, token_digest(admin_token)))

    def heard(self, name: str, acknowledged: Segment | None = None) -> None:
        tap, now_s = (
            self._state.taps.get(name, api.Tap(name, listed=False, last_heard_s=0)),
            self._state.now_s(),
        )
        if acknowledged:
            times_s = (hour.last_s for hour in acknowledged.census.hours)
            # A packet from a wrong clock's future would hide any lag until then.
            newest_s = max((at_s for at_s in times_s if at_s < now_s + CLOCK_ALLOWANCE_S), default=0)
            if newest_s and newest_s >= tap.newest_packet_s:
                tap = replace(tap, newest_packet_s=min(newest_s, now_s), live=bool(acknowledged.parent))
                self._state.taps[name] = tap
        if abs(now_s - tap.last_heard_s) > TAP_HEARD_S:
            self._state.put_tap(replace(tap, last_heard_s=now_s))

    async def set_tap(self, call: api.SetTap) -> None:
        if not (tap := self._state.taps.get(call.tap)) and not call.listed:
            raise NotFound(f"there is no tap {call.tap!r}: see `hypersum tap list`")
        self._state.put_tap(replace(tap or api.Tap(call.tap, False, 0), listed=call.listed))

    async def list_taps(self, _: api.ListTaps) -> list[api.Tap]:
        return [tap for _, tap in sorted(self._state.taps.items())]

    async def create_token(self, call: api.CreateToken) -> None:
        digest = token_digest(call.secret)
        if (before := self._state.grants.get(call.name)) and before.digest != digest:
            raise HypersumError(f"there is already a token {call.name!r}: revoke it, or choose another name")
        token = api.Token(call.name, call.grants, call.tap, self._state.now_s())
        self._state.put_grant(call.name, Grant(token, digest))
        await self._heartbeats.fresh()

    async def list_tokens(self, _: api.ListTokens) -> list[api.Token]:
        return [grant.token for _, grant in sorted(self._state.grants.items())]

    async def revoke_token(self, call: api.RevokeToken) -> None:
        grants = self._state.grants
        if call.name not in grants:
            raise NotFound(f"there is no token {call.name!r}: see `hypersum token list`")
        if [name for name, grant in grants.items() if grant.token.role == "admin"] == [call.name]:
            raise HypersumError(f"{call.name!r} is the last admin token: create another before revoking it")
        self._state.put_grant(call.name, None)
        await self._heartbeats.fresh()
