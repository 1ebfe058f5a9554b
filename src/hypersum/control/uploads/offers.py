"""The coordinator's answers to *offers*, in which nodes ask it to record uploads that they have stored.

`store/index.py` judges each by its packets. Here it is checked that nothing has overtaken it, and its answer
is held back until it is safe.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from hypersum.control.state.term import Term
from hypersum.errors import Busy, HypersumError, Refused, Stale, Unavailable
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import Segment
from hypersum.protocol.messages import Admit, AdmitAppends, Admitted
from hypersum.protocol.witness import Witness
from hypersum.store.blob_names import epoch_of
from hypersum.store.index import DayIndex
from hypersum.store.journal import Journal
from hypersum.store.pacing import Stints, Turns

OFFERS_A_TURN = 16  # A commit or a handshake takes several turns of the loop, so those must be short.


class _Restarted(Exception):
    """Carries `Admitted.restarted`."""


class _Taken(NamedTuple):
    """As in `Admitted`."""

    places: tuple[int, ...]
    lives: dict[str, int]


_Decided = Verdict | _Taken | Admitted | Exception


def _frees_tap(answer: _Decided) -> bool:
    if isinstance(answer, Verdict):
        return bool(answer.ack)
    return isinstance(answer, _Taken) and bool(answer.places)


def _rests_on_catalog(answer: _Decided) -> bool:
    """What a refusal says of the counted files must be current, and must last. A suspicion may end in one."""
    if isinstance(answer, Verdict):
        return bool(answer.ack or answer.suspicion or answer.has_told)
    return bool(answer.places) if isinstance(answer, _Taken) else isinstance(answer, Refused)


class Imports(Protocol):
    """Takes the captures that a migration uploads again, under the name `tap`."""

    tap: str

    def on_offer(self, offer: Offer) -> Verdict: ...


class Taps(Protocol):
    """What offers need of `calls/admin.py`, which is in a layer above them."""

    def require_grant(self, digest: bytes) -> None: ...

    def heard(self, name: str, acknowledged: Segment | None = None) -> None: ...


class Offers:
    def __init__(
        self,
        term: Term,
        index: DayIndex,
        journal: Journal,
        taps: Taps,
        *,
        imports: Callable[[], Imports | None],
        require_open: Callable[[Admit | AdmitAppends], Awaitable[None]],
        require_packets: Callable[[Segment], Awaitable[None]],
        on_acks: Callable[[Sequence[Segment], Sequence[str]], None],
    ) -> None:
        """The two that `require` may refuse an offer. `on_acks` hears of recorded uploads and their days."""
        self.term, self.state, self.index, self.journal = term, term.state, index, journal
        self._taps, self._imports, self._on_acks = taps, imports, on_acks
        self._require_open, self._require_packets = require_open, require_packets
        self._turns, self._catching_up = Turns(OFFERS_A_TURN), asyncio.Lock()
        self._judging = Stints()

    async def admit_one(self, call: Admit) -> Admitted:
        [answer] = await self.admit_all([records.encode(call)])
        if isinstance(answer, Exception):
            raise answer
        return answer

    async def admit_all(
        self, bodies: Sequence[bytes], kind: type[Admit | AdmitAppends] = Admit
    ) -> list[Admitted | Exception]:
        """Decide on offers one by one, and then wait once until all that the answers rest on is safe."""
        found, commits = list[_Decided](), self.term.commits
        for at, body in enumerate(bodies):
            if at % OFFERS_A_TURN == 0:
                await self._turns.take(min(OFFERS_A_TURN, len(bodies) - at))
                if commits.is_behind:
                    async with self._catching_up:
                        await (commits.flush() if commits.is_behind else asyncio.sleep(0))
            try:
                await self._require_open(call := records.decode(body, kind))
                found.append(await (self._admit(call) if isinstance(call, Admit) else self._take(call)))
            except Exception as error:
                found.append(error)
        if resting := [at for at, one in enumerate(found) if _rests_on_catalog(one)]:
            try:
                await self.journal.secure(patiently=True)
                if resting := [at for at in resting if _frees_tap(found[at])]:
                    await self.journal.spread()
            except Unavailable as error:
                for at in resting:
                    found[at] = error
        witness, reach = self.term.witness, self.journal.written
        written = Witness(self.state.lineage.term_of(reach, witness.term_id), reach)
        proof = self.term.follower.signing.proof(witness, written)
        safe = Admitted(Verdict(), witness, proof=proof, written=written)

        def told(one: _Decided) -> Admitted | Exception:
            if isinstance(one, _Taken):
                return replace(safe, taken=one.places, lives=one.lives)
            return replace(safe, verdict=one) if isinstance(one, Verdict) else one

        return list(map(told, found))

    def _require_current(self, call: Admit | AdmitAppends, segment: Segment, days: Iterable[str]) -> None:
        """Raise if something has overtaken an upload with packets in these days."""
        if self.state.halted:
            raise Busy(self.state.halted)
        if self.state.watermark.is_aborted(segment.owner) and not self._is_recorded(segment):
            raise Busy("the upload was given up on while its nodes were silent: send the file again")
        self._taps.require_grant(call.grant)
        if call.standing and segment.mirror != self.state.is_mirror(segment.tap):
            raise Busy("its tap's --mirror has changed since its last lease: send the file again")
        # A sender that is still there starts afresh. One that has gone may have been long overtaken.
        began, refusal = (epoch_of(segment.owner), Busy) if call.began is None else (call.began, Stale)
        if any(self.index.day(day).was_deleted_after(began) for day in days):
            raise refusal("one of its days was deleted during the upload: send the file again")
        if any((member := self.state.members.get(node)) and member.drained for node, _ in call.boots):
            raise Busy("one of its nodes has been drained during the upload: send the file again")
        # The audit that a later restart causes will know of the receipt.
        boots = ((node, old, self.state.reports.get(node)) for node, old in call.boots)
        if restarted := frozenset((node, r.boot) for node, old, r in boots if r and r.boot != old):
            raise _Restarted(restarted)

    async def _take(self, call: AdmitAppends) -> _Taken:
        """It refuses nothing. Those that it leaves are offered one by one, and then learn why."""
        first = call.appends[0]

        def check() -> None:
            if self.state.watermark.is_aborted(first.owner):  # That the first is recorded excuses no other.
                raise Busy("the bundle was given up on")
            self._require_current(call, first, days)

        self.term.pace.on_offer(first.tap, monotonic())
        places, days = list[int](), first.days[:1]
        with suppress(HypersumError, _Restarted):
            places = await self.index.take_appends(
                call.appends, check, self.term.now_s(), self.state.listed_taps
            )
        if not places:
            return _Taken((), {})
        newest = max((call.appends[at] for at in places), key=lambda one: one.census.hours[-1].last_s)
        self._taps.heard(first.tap, newest)
        self._on_acks([call.appends[at] for at in places], days)
        lives = {day: life for day in days if (life := self.index.day(day).last_deletion)}
        return _Taken(tuple(places), lives)

    def _is_recorded(self, segment: Segment) -> bool:
        """Whether all its days have this very upload, so that to end it again changes nothing."""
        if not segment.days or epoch_of(segment.upload) < self.state.lineage.skipped[1]:
            return False  # A history that a restore has given up may have deleted its blobs.
        return all(
            (ledger := self.index.loaded(day))
            and (at := ledger.index_of(segment.key)) is not None
            and ledger.receipts[at].segment.upload == segment.upload
            for day in segment.days
        )

    async def _admit(self, call: Admit) -> Verdict | Admitted:
        """Return a verdict, which may not be told before it is safe, or an answer that promises nothing."""
        segment = call.offer.segment
        if (disks := self._imports()) and segment.tap == disks.tap:
            self.term.leases.end(segment.upload)
            return Admitted(disks.on_offer(call.offer), self.term.witness)

        self.term.pace.on_offer(segment.tap, monotonic())
        verdict = None
        try:
            await self._require_packets(segment)
            verdict = await self.index.offer(
                call.offer,
                partial(self._require_current, call, segment, segment.days),
                self.term.now_s(),
                self.state.listed_taps,
                self._judging,
                writers=self.state.writers,
            )
        except _Restarted as found:
            return Admitted(Verdict(), self.term.witness, *found.args)
        finally:
            self._taps.heard(segment.tap, segment if verdict and verdict.ack else None)
        if verdict.ack or verdict.has_told:
            self._on_acks([segment], segment.days)
        return verdict
