"""Each `api.Change` takes effect at most once, soon after it was stamped, and never after a later one.

The network may hold a request up for minutes, and its caller has then long repeated it elsewhere. So what
was decided is kept in the catalog for a while, and a repeat gets the same outcome from any coordinator.
Those records are lost with the catalog, so a call is carried out only in the history in which it began.
"""

import asyncio
import os
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from time import monotonic
from typing import TypeVar
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from hypersum.control.state.tables import under
from hypersum.control.state.term import Term
from hypersum.errors import Denied, HypersumError, Stale, Unavailable, from_status
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.store.blob_names import new_owner

T = TypeVar("T")

DECIDED = "state/decided/"  # The journal leaves them out, since a restore ends every call that is under way.
KEEP_S = 3600  # Several times as long as a command goes on repeating itself.
MAX_KEPT = 4096


class Decided(Struct, frozen=True, array_like=True, gc=False):
    id: str
    commit: int  # Above that of every stamp that was given before it, and of none that was asked for after.
    at_s: float
    caller: bytes  # The id of its stamp.
    digest: bytes  # Of its kind and fields, which may hold a secret.
    subject: tuple[str, ...]
    status: int
    outcome: bytes  # The reply, or the refusal's message.


def _stamp_of(call: api.Change[T]) -> api.Stamp:
    if not call.stamp:
        raise Stale("the call has no stamp")
    return call.stamp


class Decisions:
    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term = term
        self._kept, self._by_digest = deque[Decided](), dict[bytes, list[Decided]]()
        self._latest: dict[tuple[str, ...], Decided] = {}  # By subject.
        for one in sorted(under(entries, DECIDED, Decided), key=lambda one: one.commit):
            self._note(one)
        self._forgotten = 0  # The last commit of which a decision is no longer kept.
        self._grown: dict[str, int] = {}  # By day, the commit of its last receipt in this term.
        self._turns = WeakValueDictionary[tuple[str, ...], asyncio.Lock]()

    async def stamp(self, _: api.GetStamp) -> api.Stamp:
        await self._term.commits.flush()  # A coordinator that has been replaced would give an old one.
        now = self._term.witness
        return api.Stamp(now.term_id, now.commit, monotonic(), os.urandom(16), now)

    async def once(self, call: api.Change[T], handler: Callable[[], Awaitable[T]]) -> T:
        """A handler that waits after making its change may be run again, if the term ends meanwhile."""
        stamp = _stamp_of(call)
        meant = replace(call, sender="") if isinstance(call, api.SignOff) else call
        digest = records.digest(records.encode((call.route(), replace(meant, stamp=None, grant=b""))))
        async with self._turns.setdefault(call.subject[:2], asyncio.Lock()):
            # Another caller's equal call serves as well, if it was decided while this one was under way.
            for one in self._by_digest.get(digest, ()):
                if one.caller == stamp.id or one.commit > stamp.commit:
                    if one.status != 200:
                        raise from_status(one.status, one.outcome.decode())
                    return records.decode(one.outcome, call.reply())
            self.require_current(call)
            if stamp.since and not self._term.state.lineage.follows(stamp.since, stamp.term_id):
                raise HypersumError(
                    "the catalog has gone back or been restored since this command began, so it "
                    f"{api.UNDECIDED}: run it again if need be"
                )
            try:
                reply = await handler()
            except HypersumError as error:
                if not isinstance(error, Unavailable | Denied):  # Those say nothing of the call itself.
                    self._keep(stamp, digest, call.subject, error.status, str(error).encode())
                raise
            self._keep(stamp, digest, call.subject, 200, records.encode(reply))
            return reply

    def on_receipts(self, days: Iterable[str]) -> None:
        self._grown |= dict.fromkeys(days, self._term.commits.head.commit + 1)

    def require_current(self, call: api.Change[T]) -> None:
        stamp, subject = _stamp_of(call), call.subject
        is_old = monotonic() - stamp.at_s > api.STAMP_S or stamp.commit < self._forgotten
        if stamp.term_id != self._term.witness.term_id or is_old:
            raise Stale("the call's stamp is too old: repeat it with a new one")
        related = (*(subject[:end] for end in range(len(subject) + 1)), (*subject, ""))
        decided = (self._latest[other] for other in related if other in self._latest)
        # A deletion gives way to what its caller can't have seen, but not to any tap's sign-offs.
        has_grown = isinstance(call, api.Delete) and self._grown.get(call.day, 0) > stamp.commit
        if has_grown or any(one.commit > stamp.commit for one in decided):
            raise Stale(
                "another call has changed the same thing since this one's stamp: repeat it with a new one"
            )

    def _keep(
        self, stamp: api.Stamp, digest: bytes, subject: tuple[str, ...], status: int, outcome: bytes
    ) -> None:
        commits, now_s = self._term.commits, self._term.now_s()
        commit = commits.head.commit + 1
        new = Decided(new_owner(commit), commit, now_s, stamp.id, digest, subject, status, outcome)
        self._note(new)
        commits.stage({f"{DECIDED}{new.id}/": new})
        while len(self._kept) > MAX_KEPT or self._kept[0].at_s < now_s - KEEP_S:
            self._forgotten = (old := self._kept.popleft()).commit
            commits.stage({}, [f"{DECIDED}{old.id}/"])
            del self._by_digest[old.digest][0]
            if not self._by_digest[old.digest]:
                del self._by_digest[old.digest]
            if self._latest[old.subject] is old:
                del self._latest[old.subject]

    def _note(self, decided: Decided) -> None:
        self._kept.append(decided)
        self._by_digest.setdefault(decided.digest, []).append(decided)
        self._latest[decided.subject] = decided
