"""A tap has signed a day off only once each of its ledgers has, since none knows of the others' files.

A ledger becomes a `Signer` with its watcher's first report, and stays one while that is stopped. It ends only
by an operator's word, or when another has all its folders and it knows of no file that has left those.
"""

from collections.abc import Mapping
from typing import TypeVar

from msgspec.structs import replace

from hypersum.control.calls.days import Days
from hypersum.control.state.term import Term
from hypersum.errors import NotFound
from hypersum.plan.deleted_files import DIGESTS
from hypersum.protocol import api
from hypersum.store.index import DayIndex

MOST_SIGNERS = 64  # Of one tap.
KEPT_DAYS = 64  # That some of them have signed. An older one needs `send --done`.
Part = TypeVar("Part", api.PartlySigned, api.Refill)


def with_signer(signers: tuple[api.Signer, ...], new: api.Signer) -> tuple[api.Signer, ...]:
    """Two that both run with the same folders take turns. Either sends all that the other would."""
    # Only its first report ends a ledger that it has succeeded. One that reports again is a clone's original.
    is_first = all(one.id != new.id for one in signers)
    folders = *new.folders, *new.inner, *(new.succeeded if is_first else ())
    names = {name for folder in folders for name in folder.split("/")}  # A folder may have two.

    def is_covered(one: api.Signer) -> bool:
        knows_more = one.has_lost and not (one.home and one.home == new.home)
        has_all = all(names.intersection(folder.split("/")) for folder in one.folders)
        return bool(one.folders) and has_all and not knows_more

    others = [one for one in signers if one.id != new.id and not is_covered(one)]
    return signers if {*signers} == {*others, new} else (*others, new)[:MOST_SIGNERS]


class Signers:
    def __init__(self, term: Term, index: DayIndex, days: Days) -> None:
        self._term, self._taps, self._index, self._days = term, term.state.taps, index, days

    def report(self, name: str, signer: api.Signer | None) -> list[str]:
        """Take a watcher's word on its ledger, and return the days that wait for that."""
        if not (signer and (tap := self._taps.get(name))):
            return []
        tap = self._put(replace(tap, signers=with_signer(tap.signers, signer)))
        return tap.days_waiting_for(signer)

    def sign_off(self, call: api.SignOff) -> list[str] | None:
        """A call that names no ledger is an operator's word for all of them."""
        tap, day = self._current(self._taps[call.tap]), self._index.day(call.day)
        part = tap.partly_signed.get(call.day, api.PartlySigned(day.last_deletion))
        if part.signers:  # The first has shown that a deleted day's files are back.
            call = replace(call, resent=None)
        elif self._is_refilled_together(tap, call):
            call, tap = replace(call, resent=None), self._current(self._taps[call.tap])
        part = replace(part, signers=tuple(sorted({*part.signers, call.ledger})))
        awaited = tap.awaited_for(part) if call.ledger and call.tap not in day.signed_off else []
        self._days.sign_off(call, is_last=not awaited)
        self._put(replace(tap, partly_signed=tap.partly_signed | {call.day: part}) if awaited else tap)
        return [one.host for one in awaited] or None

    def _is_refilled_together(self, tap: api.Tap, call: api.SignOff) -> bool:
        """Note what a ledger has sent again, and return whether the ledgers' files are just the lost ones.

        Their digests add up. A file that two of them have sent is in the sum twice, so it can hide no lack.
        """
        day, ledgers = self._index.day(call.day), {one.id for one in tap.signers}
        if not (day.last_deletion and call.resent and call.resent_digest and {call.ledger} < ledgers):
            return False
        before = tap.refills.get(call.day, api.Refill(day.last_deletion)).files
        files = {name: own for name, own in before.items() if name in ledgers}
        files[call.ledger] = call.resent, call.resent_digest
        self._put(replace(tap, refills=tap.refills | {call.day: api.Refill(day.last_deletion, files)}))
        count, digest = map(sum, zip(*files.values(), strict=True))
        return not day.lacks_files(call.tap, count, 0, digest % DIGESTS)

    async def withdraw(self, call: api.WithdrawSignOff) -> None:
        await self._days.withdraw_sign_off(call)
        if tap := self._taps.get(call.tap):
            kept = {day: part for day, part in tap.partly_signed.items() if day != call.day}
            self._put(replace(tap, partly_signed=kept))

    async def retire(self, call: api.RetireWatcher) -> None:
        tap = self._taps.get(call.tap) or api.Tap(call.tap, False, 0)
        if (kept := tuple(one for one in tap.signers if one.id != call.ledger)) == tap.signers:
            raise NotFound(f"{call.tap} has no ledger {call.ledger!r}: see `hypersum tap list`")
        self._put(replace(tap, signers=kept))

    def _current(self, tap: api.Tap) -> api.Tap:
        """Return it without the days that have been signed off or deleted since."""

        def current(parts: Mapping[str, Part]) -> dict[str, Part]:
            days = ((self._index.day(name), part) for name, part in sorted(parts.items())[-KEPT_DAYS:])
            return {
                day.day: part
                for day, part in days
                if part.life == day.last_deletion and tap.name not in day.signed_off
            }

        return replace(tap, partly_signed=current(tap.partly_signed), refills=current(tap.refills))

    def _put(self, tap: api.Tap) -> api.Tap:
        """Store it, and sign off the days that wait for nobody any more."""
        for day, part in self._current(tap).partly_signed.items():
            if not tap.awaited_for(part):
                self._days.sign_off(api.SignOff(tap.name, day))
        if (tap := self._current(tap)) != self._taps[tap.name]:
            self._term.handle(api.TakeTaps((tap,)))
        return tap
