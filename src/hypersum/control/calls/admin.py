"""Who may send, read and administer, and which taps must sign a day off."""

import os
from collections.abc import Callable

from msgspec.structs import replace

from hypersum.control.calls.readers import Steps, one_step
from hypersum.control.calls.signers import Signers
from hypersum.control.calls.watchers import Watchers
from hypersum.control.state import events
from hypersum.control.state.tables import FORMER_KEYS, TAPS_SET, under
from hypersum.control.state.term import Term
from hypersum.errors import Denied, HypersumError
from hypersum.node.follower import first_digest
from hypersum.periods import AGREE_S
from hypersum.plan.receipt import Segment
from hypersum.protocol import api
from hypersum.protocol.tls_names import BACKDATE_S, key_host, plain_host
from hypersum.protocol.tokens import token_digest
from hypersum.protocol.view import Grant


class Admin:
    def __init__(self, term: Term, admin_token: str) -> None:
        self._term, self._state, self._watchers = term, term.state, Watchers()
        if not term.state.grants:
            self._make_token(api.Token("admin", "admin", None, term.now_s()), first_digest(admin_token))

    def _make_token(self, token: api.Token, digest: bytes) -> None:
        self._term.handle(events.TokenMade(Grant(token, digest)))

    def require_grant(self, digest: bytes) -> None:
        """The node that took the request checked its token, but that may be long ago."""
        if digest and all(token.has_expired(self._term.now_s()) for token in self._state.tokens_with(digest)):
            raise Denied("the token was revoked or expired while the request was under way")

    def heard(self, name: str, acknowledged: Segment | None = None) -> None:
        hours = acknowledged.main_hours if acknowledged else ()
        live = bool(acknowledged and acknowledged.parent)
        self._term.handle(events.TapHeard(name, [hour.last_s for hour in hours], live))

    async def set_tap(self, call: api.SetTap) -> None:
        self._term.handle(call)
        at = replace(now := self._term.witness, commit=now.commit + 1)
        self._term.commits.stage({TAPS_SET + name: at for name in (call.tap, *call.others)})

    def list_taps(self, _: api.ListTaps) -> Steps[list[api.Tap]]:
        return one_step(self.taps)

    def taps(self) -> list[api.Tap]:
        """Return all taps, with their watchers."""
        return [self._watchers.added_to(tap) for _, tap in sorted(self._state.taps.items())]

    async def check_in(
        self, is_archived: Callable[[str], bool], signers: Signers, call: api.CheckIn
    ) -> api.CheckedIn:
        awaited, writers = [], 1
        if call.watcher and call.tap in self._state.taps:
            self._watchers.note(call.tap, call.watcher, self._term.now_s())
            awaited = signers.report(call.tap, call.watcher.signer)
            writers = self._state.taps[call.tap].writers or 1
        return api.CheckedIn(list(filter(is_archived, call.days)), awaited, writers)

    async def create_token(self, call: api.CreateToken) -> None:
        if call.lifetime_s and self._state.clock.doubt_s > AGREE_S:
            raise HypersumError(
                "the machines' clocks disagree, so no expiry can be set: see `hypersum health`"
            )
        now_s = self._term.now_s()
        token = api.Token(
            call.name, call.grants, call.tap, now_s, call.lifetime_s and now_s + call.lifetime_s
        )
        self._make_token(token, token_digest(call.secret))

    async def list_tokens(self, _: api.ListTokens) -> list[api.Token]:
        return [grant.token for _, grant in sorted(self._state.grants.items()) if not grant.is_revocation]

    async def revoke_machine(self, call: api.RevokeMachine) -> list[str]:
        """A key needs no node: its machine may have been replaced, or never have joined."""
        host, members = plain_host(call.host), self._state.members.values()
        await self._term.commits.flush()
        former_s = under(await self._term.commits.catalog.read(f"{FORMER_KEYS}{host}/"), FORMER_KEYS, int)
        own = [member for member in members if key_host(member.address) == host]
        control = (key_host(address) for address in self._term.follower.control_addresses)
        if host in control or any(member.control or not member.enrolled_s for member in own):
            raise HypersumError(
                f"{host} has a control machine's key or the authority's, so it can't be shut out alone: "
                "replace the authority, as docs/operations.md describes"
            )
        if unenrolled := [m.id for m in members if not (m.enrolled_s or m.drained)]:
            raise HypersumError(f"node {unenrolled[0]} isn't enrolled, so it checks no keys: enroll it first")
        now_s = self._term.now_s()
        known_s = *former_s, *(one.enrolled_s for one in own)
        issued_s = int(max(now_s, min(call.now_s, now_s + BACKDATE_S), *known_s))
        if (token := api.Token.revoking(host, issued_s)).name not in self._state.grants:
            self._make_token(token, os.urandom(32))
        return sorted(member.id for member in own)

    async def revoke_token(self, call: api.RevokeToken) -> None:
        self._term.handle(call)
