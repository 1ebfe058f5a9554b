"""Who may send, read and administer, and which taps must sign a day off."""

from msgspec.structs import replace

from hypersum.control.state import events
from hypersum.control.state.tables import TAPS_SET
from hypersum.control.state.term import Term
from hypersum.errors import Denied
from hypersum.node.follower import first_digest, token_digest
from hypersum.plan.receipt import Segment
from hypersum.protocol import api
from hypersum.protocol.view import Grant


class Admin:
    def __init__(self, term: Term, admin_token: str) -> None:
        self._term, self._state = term, term.state
        if not term.state.grants:
            self._make_token(api.Token("admin", "admin", None, term.now_s()), first_digest(admin_token))

    def _make_token(self, token: api.Token, digest: bytes) -> None:
        self._term.handle(events.TokenMade(Grant(token, digest)))

    def require_grant(self, digest: bytes) -> None:
        """The node that took the request checked its token, but that may be long ago."""
        if digest and all(grant.digest != digest for grant in self._state.honoured):
            raise Denied("the token was revoked while the request was under way")

    def heard(self, name: str, acknowledged: Segment | None = None) -> None:
        hours = acknowledged.census.hours if acknowledged else ()
        live = bool(acknowledged and acknowledged.parent)
        self._term.handle(events.TapHeard(name, [hour.last_s for hour in hours], live))

    async def set_tap(self, call: api.SetTap) -> None:
        self._term.handle(call)
        at = replace(now := self._term.witness, commit=now.commit + 1)
        self._term.commits.stage({TAPS_SET + name: at for name in (call.tap, *call.others)})

    async def list_taps(self, _: api.ListTaps) -> list[api.Tap]:
        return [tap for _, tap in sorted(self._state.taps.items())]

    async def create_token(self, call: api.CreateToken) -> None:
        token = api.Token(call.name, call.grants, call.tap, self._term.now_s())
        self._make_token(token, token_digest(call.secret))

    async def list_tokens(self, _: api.ListTokens) -> list[api.Token]:
        return [grant.token for _, grant in sorted(self._state.grants.items())]

    async def revoke_token(self, call: api.RevokeToken) -> None:
        self._term.handle(call)
