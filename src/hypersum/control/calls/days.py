"""The coordinator's answers about days: their progress, their publication, and who has signed them off."""

import asyncio
from collections.abc import Collection, Mapping
from contextlib import suppress

from msgspec.structs import replace

from hypersum.control.calls.readers import Readers, Steps, each, page
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.rounds.tabler import Tabler
from hypersum.control.state.incomplete_days import Doubts
from hypersum.control.state.term import Term
from hypersum.control.upkeep.early_expiry import RoomMaker
from hypersum.errors import HypersumError, NotFound, Stale
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.columns import Columns
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import DayInfo, Opening
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api
from hypersum.protocol.listing import Listed
from hypersum.store.blob_names import new_owner
from hypersum.store.index import DayIndex

GOAL_WAIT_S = 1.0
LATE_S = 600
CLOSES_SHOWN = 8  # Days, back from today. So a wrong clock's stray days raise no alert.
EARLY_S = 10  # A tap's clock may be this far ahead without delaying its sign-off.
RECEIPTS_PAGE = 2000


def _is_present(day: Day) -> bool:
    return bool(day.receipts or day.signed_off) and not day.off_site


def _receipts_page(call: api.ListReceipts, day: Day, ledger: Ledger) -> Steps[list[Listed]]:
    def listed(number: int, receipt: Receipt) -> Listed:
        kept = replace(receipt, segment=receipt.segment.expired()) if number <= day.expired else receipt
        return Listed.of(kept, number, day.deleted)

    places = ledger.real_from(call.after)[call.start : call.start + RECEIPTS_PAGE]
    return (yield from each([(at + 1, ledger.receipts[at]) for at in places], lambda pair: listed(*pair)))


def allowed_silences(day: Day, taps: Mapping[str, api.Tap]) -> dict[str, int]:
    """Return the seconds by tap. The cluster's own word goes before that of the day's archive."""
    own = {name: tap.silence_s for name, tap in taps.items() if tap.given_silence_s is not None}
    return dict(sorted((day.silences | own).items()))


class Days:
    def __init__(
        self,
        term: Term,
        index: DayIndex,
        rounds: Rounds,
        tabler: Tabler,
        doubts: Doubts,
        room: RoomMaker,
        readers: Readers,
    ) -> None:
        self._doubts, self._tabler, self._room, self._readers = doubts, tabler, room, readers
        self._term, self._state, self._index, self._rounds = term, term.state, index, rounds

    def present(self) -> list[Day]:
        return [day for _, day in sorted(self._index.days.items()) if _is_present(day)]

    def statuses(
        self, call: api.GetStatus, troubled: Collection[str]
    ) -> Steps[tuple[list[api.DayStatus], str]]:
        """Return a page of the days that the call asks for, and the day that follows it, if any."""

        def if_wanted(name: str) -> Day | None:
            if not _is_present(day := self._index.day(name)):
                return None
            return day if call.all_days or name in troubled or self.needs_attention(day) else None

        first, last = call.first or "", call.last or "~"
        names = () if not call.days else (first,) if first == last else self._index.days
        days = yield from each(sorted(name for name in names if first <= name <= last), if_wanted)
        found = yield from page(
            days,
            lambda day: self.status(day, call.tap_names),
            lambda status: len(status.signed_off) + len(status.unsigned_taps),
        )
        following = days[len(found)].day if len(found) < len(days) else ""
        if following and not call.paged:
            raise HypersumError(
                f"the status of {len(days):,} days is too long for one reply: ask for less with `first`, "
                '`last` or `tap_names`, or give `"paged": true` and follow `next` (docs/http-api.md)'
            )
        return found, following

    def needs_attention(self, day: Day) -> bool:
        """Whether its status says more than that all of it is published."""
        is_failing = day.day in self._rounds.failing or bool(
            day.fault or self._tabler.obstacle(day.day) or self._rounds.fault(day.day)
        )
        return day.day in self._index.open_days or is_failing or self._doubts.covers(day)

    def sign_off(self, call: api.SignOff, *, is_last: bool = True) -> None:
        """Unless it `is_last` of its tap's ledgers, it is only checked."""
        day = self._index.day(call.day)
        if (
            call.resent is not None
            and call.tap not in day.signed_off
            and day.lacks_files(call.tap, call.resent, call.resent_packets, call.resent_digest)
        ):
            raise NotFound(f"{call.day} has been deleted with files that {call.tap} hasn't sent again")
        if call.ended and call.tap in day.withdrawn_taps and call.tap not in day.resumed:
            raise NotFound(f"{call.tap}'s sign-off was withdrawn, and it has added no packets to {call.day}")
        now_s = self._term.now_s()
        day = day.signed(call.tap, now_s + self._state.clock.doubt_s)
        if call.ended and now_s + EARLY_S < start_s(call.day) + DAY_S:
            raise HypersumError(
                f"{call.day} hasn't ended, so {call.tap} can't sign it off: check the tap's clock"
            )
        if not is_last:
            return
        if call.tap not in self._index.day(call.day).signed_off:
            day = replace(day, signed_s=tuple((dict(day.signed_s) | {call.tap: int(now_s)}).items()))
        self._index.put(day)
        self._rounds.on_sign_off(call.day)

    async def withdraw_sign_off(self, call: api.WithdrawSignOff) -> None:
        day = self._index.day(call.day)  # It may have brought taps of its own from an archive.
        if call.tap not in (*self._state.taps, *day.own_taps):
            raise NotFound(f"there is no tap {call.tap!r}: see `hypersum tap list`")
        if call.tap in day.signed_off:
            self._rounds.cancel(call.day)  # Its manifest would name the tap.
        self._index.put(day.withdrawn(call.tap, new_owner(self._term.commits.head.commit)))

    async def publish(self, call: api.Publish) -> api.Goal:
        if (day := self._index.day(call.day)).published == day.receipts:  # No round would look at it.
            await self._rounds.require_copies(day)
        self._rounds.ask(day := self._index.day(call.day).request(self._term.now_s()))
        version = day.last_version * day.is_outnumbered + 1
        correction = day.rebuild if 0 < day.wrong_version == day.last_version < day.rebuild else 0
        return api.Goal(day.requested, version, day.deleted, correction, self._term.witness)

    async def rebuild(self, call: api.Rebuild) -> api.Goal:
        day = (before := self._index.day(call.day)).request_rebuild(self._term.now_s())
        if before.rebuild < day.rebuild:
            self._room.require_room_to_rebuild(before)
            self._rounds.forget(call.day)  # A round that is under way would take that number.
        self._rounds.ask(day)
        return api.Goal(day.requested, day.rebuild, day.deleted, day.rebuild, self._term.witness)

    def list_days(self, _: api.ListDays) -> Steps[list[DayInfo]]:
        return (yield from each(sorted(self._index.days), lambda name: self._index.day(name).info()))

    async def find_manifest(self, call: api.FindManifest) -> api.Found:
        whole = call.measured_from and await self._tabler.first_whole(call.day, call.measured_from)
        day = self._index.day(call.day)
        found = whole or day.find(version=call.version, so_far=call.so_far)
        silences = {tap: s for tap, s in allowed_silences(day, self._state.taps).items() if s}
        writers = {tap: n for tap, n in sorted((day.writers | self._state.writers).items()) if n > 1}
        ref, digest, doubtful = found.manifest.ref, found.manifest.digest, self._doubts.covers(day)
        written = () if call.known in (None, digest) else self._rounds.runner.openings
        opening = next((one for one in written if one.digest == digest), Opening())
        return api.Found(
            ref,
            digest,
            doubtful,
            found.withdrawn,
            day.expired,
            silences,
            found.measured,
            writers=writers,
            table=found.table,
            life=day.deleted,
            silent=found.silent,
            manifest=opening.manifest,
            summary=opening.summary,
        )

    async def list_receipts(self, call: api.ListReceipts) -> list[Listed]:
        has_more = call.start + call.after < self._index.day(call.day).receipts
        ledger = await self._index.ledger(call.day) if has_more else None
        if call.life not in (None, (day := self._index.day(call.day)).deleted):
            raise Stale(f"{call.day} has been deleted since the page before: list its receipts again")
        return await self._readers.run(type(call), _receipts_page(call, day, ledger)) if ledger else []

    async def get_day(self, call: api.GetDay) -> api.DayStatus:
        since = call.goal.since if call.goal else None
        if since and not self._state.lineage.follows(since, self._term.witness.term_id):
            raise HypersumError(
                f"the catalog has gone back or been restored since a version of {call.day} was asked for: "
                "ask for it again"
            )
        with suppress(TimeoutError):
            async with asyncio.timeout(GOAL_WAIT_S):
                while call.goal and not call.goal.is_reached(self.status(self._index.day(call.day), "none")):
                    await self._rounds.swapped.wait()
        day = self._index.day(call.day)
        signed_off = set(day.signed_off)
        signed_s = {tap: at_s for tap, at_s in day.signed_s if tap in signed_off}
        return replace(self.status(day), first_close=day.first_close, signed_s=signed_s)

    def closes(self) -> tuple[api.Close, ...]:
        now_s, listed, found = self._term.now_s(), set(self._state.listed_taps), []
        for back in reversed(range(CLOSES_SHOWN)):
            day = self._index.day(day_of(max(0, int(now_s) // 3600 - 24 * back)))
            if (close := day.first_close) and now_s - close.published_s < DAY_S:
                unsigned = listed.intersection(close.unsigned_taps).difference(day.signed_off)
                found.append(api.Close(day.day, close.seconds, close.asked, tuple(sorted(unsigned))))
        return tuple(found)

    def status(self, day: Day, tap_names: api.TapNames = "all") -> api.DayStatus:
        failure, fault = self._rounds.failure(day.day), day.fault or self._rounds.fault(day.day)
        is_named = tap_names == "all" or (tap_names == "open" and day.published < day.receipts)
        unsigned = day.expected_taps(self._state.listed_taps).difference(day.signed_off) if is_named else ()
        withdrawal = day.withdrawal_ids[-1][1] if day.withdrawal_ids else ""
        return api.DayStatus(
            day=day.day,
            receipts=day.receipts,
            packets=day.packets,
            included=day.included,
            included_packets=day.newest.packets if day.newest else 0,
            published=day.published,
            version=day.publication.version if day.publication else 0,
            requested=day.awaited,
            late=day.awaited and self._term.now_s() - day.requested_s > LATE_S,
            signed_off=day.signed_off if is_named else (),
            unsigned_taps=tuple(sorted(unsigned)),
            waiting_for=fault or failure.reason,
            alarm=bool(fault),
            left_out=day.newest.left_out if day.newest else (),
            doubtful=self._doubts.covers(day),
            life=day.deleted,
            rebuilt=day.rebuilt,
            called_off=day.called_off,
            measured=Columns.of(day.newest).cutoff if day.newest else 0,
            measuring_waits_for=self._tabler.obstacle(day.day),
            retracting=day.retracting,
            sign_off_mark=f"{len(day.signed_off)}/{withdrawal}",
        )
