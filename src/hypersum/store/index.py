"""The days and their receipts, as the catalog's writer holds them in memory.

A `build` and a cluster's coordinator both use it. Each change is decided, applied and staged in `commits`
in one step with no waiting, so no caller has to check anything again. Nobody may be told of a change
before it is committed. Only an offer may be judged in several steps, and then afresh if its days change.
"""

import asyncio
from collections import ChainMap, Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import accumulate
from math import isinf

from msgspec import DecodeError
from msgspec.structs import replace

from hypersum.capture.census import TRUSTING_RULE
from hypersum.errors import Corrupt, InvariantError, NotFound, Refused, Unavailable
from hypersum.plan import records
from hypersum.plan.admission import Offer, Verdict, judge_by_day, require_parent
from hypersum.plan.appending import plain_receipts, recorded_before
from hypersum.plan.compaction import Compaction, renewed
from hypersum.plan.day import Day, Share, Snapshot
from hypersum.plan.deleted_files import digests_with, ends_with, lost_with
from hypersum.plan.files import days_in_doubt
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Part, ReceiptList
from hypersum.plan.offers import stray_days
from hypersum.plan.receipt import VOID, Receipt, Segment
from hypersum.plan.retraction import barring, identity_for_barring, left_out, require_not_grown
from hypersum.plan.stored import Stored
from hypersum.plan.tracks import notices
from hypersum.store import equals, layout, retractions, stated, undecodable
from hypersum.store.catalog import MAX_COMMIT_BYTES
from hypersum.store.commits import FULL_BYTES, Commits
from hypersum.store.kept import Capture, KeptCaptures, captures_of
from hypersum.store.pacing import STINT_S, Baton, Stints, paced

PartReader = Callable[[Part], Awaitable[bytes]]
_Files = tuple[dict[str, tuple[int, int]], dict[str, int]]  # As `Day.lost` and `Day.lost_digests`.

MAX_OFFER_BYTES = MAX_COMMIT_BYTES - 2**19  # The rest is for the keys, and the journal's own record.
FILES_A_TURN = 2000  # That a deletion counts.
DAYS_A_TURN = 4  # Of one file, each of which has all its pieces packed again.
ARCHIVE_RECEIPTS = 2000  # Fewer stay in the catalog as well as in a snapshot, until their captures expire.


async def read_list(read_part: PartReader, run: ReceiptList) -> bytes:
    return records.list_from([await read_part(part) for part in run.parts])


async def read_lists(day: Day, read_part: PartReader, needless: int = 0) -> list[bytes]:
    """Return the encoded lists of a day's archived receipts. The first `needless` may have been deleted."""

    async def read_run(run: ReceiptList, end: int) -> bytes:
        with suppress(*[NotFound] * (end <= needless)):
            return await read_list(read_part, run)
        return records.encode([run.count])

    async def read(snapshot: Snapshot) -> list[bytes]:
        with suppress(*[NotFound] * (day.archived <= needless)):
            runs = records.decode_manifest(await read_part(snapshot.manifest), snapshot.manifest.ref).lists
            return list(await asyncio.gather(*map(read_run, runs, accumulate(run.count for run in runs))))
        return []

    for snapshot in (listers := day.listers)[:-1]:
        with suppress(Unavailable, NotFound, Corrupt):
            return await read(snapshot)
    return await read(listers[-1]) if listers else []


class DayIndex:
    def __init__(self, commits: Commits, days: dict[str, Day], read_part: PartReader) -> None:
        self.commits, self._read_part = commits, read_part
        self.retractions = retractions.Retractions(commits)
        self.equals = equals.Equals()
        self.days: dict[str, Day] = {}
        # Years of days are kept, so whatever is done often looks only at one of these two parts of them.
        self.open_days: dict[str, Day] = {}  # Those that may be owed a round.
        self.unsettled_days: dict[str, Day] = {}  # Those too that have captures or snapshots to let go of.
        for day in days.values():
            self.remember(day)
        self.archives_many = True  # Otherwise receipts leave the catalog only if a round has changed one.
        self.shelves_versions = True  # Otherwise a day's record lists them all.
        self._shelved: dict[str, tuple[Snapshot, ...]] = {}  # As the catalog has them.
        self.edits: dict[str, int] = defaultdict(int)  # Changes to each day's receipts in this term.
        self._ledgers: dict[str, Ledger] = {}
        # Compacted appends, by day and with the time. Readers of the snapshot before may still need them.
        self._superseded: dict[str, list[tuple[float, list[Capture]]]] = {}
        self._kept: dict[str, KeptCaptures] = {}  # Of the loaded days that an audit has read.
        self._loading: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._counted_files: tuple[object, _Files] = None, ({}, {})  # With their day's `basis`.
        self._deciding = Baton()  # On an offer.
        self.reshared = Counter[str]()  # The rounds of each day that have changed what its receipts add.

    @classmethod
    async def load(cls, commits: Commits, read_part: PartReader) -> "DayIndex":
        read = [await commits.catalog.read(prefix) for prefix in undecodable.KINDS]
        stand_ins = undecodable.stand_ins(dict(ChainMap(*read)))
        entries, shelves, words, notes = (undecodable.without(some, stand_ins) for some in read)
        index = cls(commits, layout.days(entries | shelves) | stand_ins, read_part)
        index.retractions.load(words)
        index.equals = equals.Equals(notes)
        for name, bare in layout.days(entries).items():
            own = {snapshot.version for snapshot in bare.snapshots}
            index._shelved[name] = tuple(one for one in index.days[name].snapshots if one.version not in own)
        return index

    def day(self, day: str) -> Day:
        return self.days.get(day) or Day(day)

    def remember(self, day: Day) -> None:
        """Replace a day's record in memory only."""
        self.days[day.day] = day
        is_open = day.published < day.receipts or day.awaited or day.has_old_rule(TRUSTING_RULE)
        has_surplus = (
            day.expired < day.receipts or len(day.snapshots) > 1 or day.owes_table or day.may_be_thinned
        )
        is_unsettled = is_open or has_surplus or any(s.weak or isinf(s.committed_s) for s in day.snapshots)
        for some, belongs in (self.open_days, is_open), (self.unsettled_days, is_unsettled):
            if belongs and not day.undecodable:
                some[day.day] = day
            else:
                some.pop(day.day, None)

    def _split(self, day: Day) -> tuple[Day, tuple[Snapshot, ...]]:
        return layout.split(day) if self.shelves_versions else (day, ())

    def _stage(self, days: Sequence[Day], puts: dict[str, bytes], deletes: Sequence[str] = ()) -> None:
        """Stage these with the days' records, and those of their shelves that have changed."""
        shared = dict[str, Day]()
        for day in days:
            shared[layout.day_key(day.day)], versions = self._split(day)
            if versions != (before := self._shelved.get(day.day, ())):
                new, old = (layout.shelves(day.day, some) for some in (versions, before))
                puts |= {key: records.encode(shelf) for key, shelf in new.items() if shelf != old.get(key)}
                deletes, self._shelved[day.day] = (
                    [*deletes, *(key for key in old if key not in new)],
                    versions,
                )
        self.commits.stage_encoded(puts, deletes, shared)

    def put(self, day: Day, stale_keys: Sequence[str] = ()) -> None:
        """Replace a day's record. Receipts leave the catalog with their captures, if not before."""
        name, before = day.day, self.day(day.day).decoded()
        if day.rebuild <= day.last_version:
            day = replace(day, draft=None, step=0, retracting=day.retracting and not day.publication)
        if day.expired > before.expired:
            day = replace(day, expired_at=self.commits.head.commit + 1)
        if (day := replace(day, archived=max(day.archived, day.expired))) != before:
            self.remember(day)
            deletes = layout.prefixes_up_to(name, day.archived) if day.archived > before.archived else []
            # Also those of a round that was cut short before its record.
            deletes += [layout.shares_prefix(name)] * bool((deletes or before.shares) and not day.shares)
            if before.expired < day.expired == day.receipts:
                deletes.append(layout.resent_prefix(name))
                for change in self.equals.shrink(name):
                    self.commits.stage_encoded(*change)
            self._stage([day], {}, [*deletes, *stale_keys])

    def is_loaded(self, day: str) -> bool:
        return day in self._ledgers

    def loaded_days(self) -> list[str]:
        return list(self._ledgers)

    def loaded(self, day: str) -> Ledger | None:
        return self._ledgers.get(day)

    def evict(self, day: str) -> None:
        self._ledgers.pop(day, None)
        self._kept.pop(day, None)

    async def ledger(self, name: str) -> Ledger:
        """Return a day's ledger. It keeps its numbers, until the day is deleted or the ledger is evicted."""
        while name not in self._ledgers:
            async with self._loading[name]:
                if name not in self._ledgers:
                    await self._load(name)
        return self._ledgers[name]

    async def _load(self, name: str) -> None:
        def stamp() -> tuple[object, ...]:
            return self.edits[name], self.day(name).archived, self.day(name).shares

        ledger, before, day = Ledger(), stamp(), self.day(name).decoded()
        if day.receipts:
            await self.commits.flush()
            entries = await self.commits.catalog.read(layout.receipts_prefix(name))
            entries |= await self.commits.catalog.read(layout.resent_prefix(name))
            lists = await read_lists(day, self._read_part)
            if stamp() != before:
                return
            try:
                async for item in paced(layout.receipts_and_voids(day, lists, entries)):
                    if isinstance(item, int):
                        ledger.append_voids(item)
                    else:
                        ledger.append(item)
            except (DecodeError, UnicodeDecodeError) as error:
                raise InvariantError(f"{name} has a receipt that can't be decoded: {error}") from error
        if stamp() == before:
            self._ledgers[name] = ledger

    async def kept(self, name: str) -> KeptCaptures:
        """Return the captures that must stay on the nodes. Only one caller may ask at a time."""
        if self.day(name).expired == self.day(name).receipts:
            self._kept.pop(name, None)
            return KeptCaptures(Ledger(), 0)
        ledger, expired = await self.ledger(name), self.day(name).expired
        if not (kept := self._kept.get(name)) or kept.expired != expired:
            compacted = (one for _, run in self._superseded.get(name, ()) for one in run)
            kept = self._kept[name] = KeptCaptures(ledger, expired, compacted)
        await kept.catch_up()
        return kept

    @property
    def has_superseded(self) -> bool:
        return any(self._superseded.values())

    def release(self, *, before_s: float) -> None:
        """Let go of the appends that were compacted before a time."""
        for name, runs in self._superseded.items():
            while runs and runs[0][0] < before_s:
                _, run = runs.pop(0)
                if kept := self._kept.get(name):
                    kept.release(run)
                self.edits[name] += 1

    def _passed_over(self, offer: Offer, names: Sequence[str]) -> set[str]:
        """Return the days that can't judge a file's stray times. Its other days go on without them."""
        unable = {name for name in names if self.day(name).off_site}
        return unable.intersection(stray_days(offer.segment)) if unable and not offer.restored else set()

    def basis(self, names: Iterable[str]) -> object:
        """Return what stays equal for as long as these days would decide the same on an offer."""

        def of(day: Day, ledger: Ledger | None) -> object:
            published = day.published if ledger and ledger.olds else 0  # Only format 1 goes by that.
            return not ledger, self.edits.get(day.day, 0), self.reshared[day.day], day.expired, published

        return {name: of(self.day(name), self.loaded(name)) for name in names}

    async def offer(
        self,
        offer: Offer,
        check: Callable[[], None] = lambda: None,
        now_s: float = 0,
        listed_taps: Collection[str] = (),
        judging: Stints | None = None,
        *,
        writers: Mapping[str, int] = {},
        dry_run: bool = False,
    ) -> Verdict:
        """Record a segment if its days take it. `check` may refuse it at the moment of decision.

        Its days fall due by `now_s`, if that is given, and not by the clocks of the nodes that took it.
        Offers that share one `judging` leave time for other tasks, even if hundreds are ready at once.
        """
        if offer.copy_of:
            check()
            await self._take_statements(offer.segment, now_s, offer.copy_of, dry_run=dry_run)
            return Verdict(has_told=True)
        parts = {name: own async for name, own in paced(offer.segment.by_day(), stride=DAYS_A_TURN)}
        names, judging = list(parts), judging or Stints()

        in_doubt = () if offer.separate or offer.restored else days_in_doubt(offer.segment)

        def wanted() -> dict[str, None]:
            neighbours = (other for name in names for other in self.day(name).neighbours)
            others = *offer.chain_days, *neighbours, *in_doubt
            known = (name for name in others if name in self.days)  # A tap may name any.
            return dict.fromkeys((*names, *known))

        def still_holds() -> bool:
            check()
            return basis == self.basis(wanted())

        decision, stint_s = None, STINT_S
        while not decision:
            if missing := [name for name in wanted() if name not in self._ledgers]:
                await asyncio.gather(*map(self.ledger, missing))
            async with self._deciding:
                if not all(map(self.is_loaded, wanted())):
                    continue
                check()
                asked = () if offer.restored else (*names, *offer.chain_days)
                words = [(self.day(name), list(self.retractions.of(name))) for name in asked]
                if count := identity_for_barring(offer, words):
                    return Verdict(wants_identity=count)
                copy, barred = barring(offer, words)
                require_parent(offer, self._ledgers, words)
                away = self._passed_over(offer, names) | barred
                if copy and all(name in away or self.day(name).off_site for name in names):
                    raise copy
                if away:
                    offer = replace(offer, all_days=tuple(names))
                around = {name: (self.day(name), self._ledgers[name]) for name in wanted()}
                days = {name: (*around[name], own) for name, own in parts.items() if name not in away}
                steps = judge_by_day(offer, days, 0, listed_taps, around, writers.get(offer.segment.tap, 1))
                basis = self.basis(around)
                decision = await judging.run(steps, still_holds, stint_s)
            stint_s *= 4  # A day that is compacted all the time mustn't put it off for ever.
        if copy and decision.verdict.ack:
            adding = (name for name, new in decision.receipts.items() if new.packets)
            healing = decision.relocations if offer.segment.stored else ()  # A folder only notes the path.
            raise left_out(copy, sorted({*adding, *healing}))
        for name, new in () if offer.restored else decision.receipts.items():
            if question := require_not_grown(offer, name, new, self.retractions.of(name)):
                return question
        if decision.receipts:
            told = dict(notices(offer.segment, self._ledgers))
            decision = replace(decision, receipts={**decision.receipts, **told})
        epoch = self.commits.head.commit + 1
        receipts = {
            name: replace(new, epoch=max(new.epoch, epoch)) for name, new in decision.receipts.items()
        }
        puts = {
            layout.receipt_key(name, self.day(name).receipts + 1): records.encode(receipt)
            for name, receipt in receipts.items()
        }
        for name, (index, resent) in decision.relocations.items():
            puts[layout.resent_key(name, index + 1)] = records.encode(resent)
        size = sum(map(len, puts.values()))
        if (
            len(receipts) > 1 or size > FULL_BYTES
        ):  # Otherwise its day's record, however many taps it has, fits.
            size += sum(len(records.encode(self._split(self.day(name))[0])) for name in receipts)
        if size > MAX_OFFER_BYTES:
            raise Refused(f"it is too large to record in {len(names)} days: split it, as with `editcap -i`")
        if dry_run:
            return decision.verdict
        for name, receipt in receipts.items():
            self._ledgers[name].append(receipt)
            day = self.day(name).received(receipt.packets, now_s or offer.segment.received_s)
            # What a restore offers again may have come before a withdrawal.
            resumes = day.withdrawals and receipt.covered_hours and not offer.restored
            self.remember(day.resumed_by(receipt.tap) if resumes else day)
            self.edits[name] += 1
        for name, (index, resent) in decision.relocations.items():
            old = self._ledgers[name].receipts[index]
            self._ledgers[name].relocate(index, resent)
            if kept := self._kept.get(name):
                kept.on_relocated(index, old)
            self.edits[name] += 1
        for name in sorted(days) if decision.verdict.ack else ():
            puts |= self.equals.note(self.day(name), around[name][1], offer.segment)
        self._stage(list(map(self.day, decision.receipts)), puts)
        if decision.verdict.ack:
            await self._take_statements(offer.segment, now_s)
        return (
            replace(decision.verdict, lacking=(*sorted(away),)) if decision.verdict.ack else decision.verdict
        )

    async def _take_statements(
        self, segment: Segment, now_s: float, copy_of: Sequence[str] = (), *, dry_run: bool = False
    ) -> None:
        for name, new in () if dry_run else await stated.news_of(self, segment, copy_of):
            self.append_statements(name, new, now_s)

    def append_statements(self, name: str, segment: Segment, now_s: float = 0) -> None:
        """Give a day whose ledger is loaded a receipt of statements."""
        day = self.day(name)
        self._ledgers[name].append(
            new := Receipt(segment, max(day.deleted, self.commits.head.commit + 1), 0, (), ())
        )
        self.remember(day := day.received(0, now_s or segment.received_s))
        self.edits[name] += 1
        self._stage([day], {layout.receipt_key(name, day.receipts): records.encode(new)})

    async def take_appends(
        self,
        appends: Sequence[Segment],
        check: Callable[[], None],
        now_s: float,
        listed_taps: Collection[str] = (),
    ) -> list[int]:
        """Record a bundle's plain appends as one change, and return their places. The rest need `offer`.

        `check` may refuse them all at the moment of decision. They lie in the day of the first.
        """
        names = {name for one in appends if one.parent for name, _ in one.parent.days if name in self.days}
        if not (own := appends[0].days) or (name := own[0]) not in names:
            return []
        async with self._deciding:
            if not all(map(self.is_loaded, names)):
                return []
            check()
            retracted = [file for other in names for file in self.retractions.standing(other)]
            day, ledgers = self.day(name), {other: self._ledgers[other] for other in names}
            # A repeat comes just when the coordinator is slow, so it must cost less than the first try.
            if not retracted and (before := recorded_before(appends, name, ledgers)):
                return before
            epoch = self.commits.head.commit + 1
            taken = plain_receipts(_sharing(appends), day, ledgers, retracted, epoch, listed_taps)
            numbered = enumerate(taken.values(), day.receipts + 1)
            puts = {layout.receipt_key(name, number): records.encode(one) for number, one in numbered}
            if not taken or sum(map(len, puts.values())) > FULL_BYTES:
                return []
            for receipt in taken.values():
                ledgers[name].append(receipt)
            day = day.received(sum(one.packets for one in taken.values()), now_s, len(taken))
            self.remember(day := day.resumed_by(appends[0].tap))
            self.edits[name] += 1
            self._stage([day], puts)
        return list(taken)

    def archives(self, name: str, snapshot: Snapshot, added: Sequence[Receipt]) -> bool:
        """Whether pointing at a snapshot takes its receipts out of the catalog."""
        if snapshot.left_out:
            return False
        day, receipts = self.day(name), self._ledgers[name].receipts
        if day.retracting:
            return True
        changed = _changed(receipts, snapshot, added)
        if snapshot.weak:  # If it is lost, the day goes on from its footing, with the shares that that has.
            below = day.footing.cutoff if day.footing else 0
            return any(number <= below for number, _ in _new_shares(receipts, changed))
        many = self.archives_many and snapshot.cutoff - day.archived >= ARCHIVE_RECEIPTS
        return bool(many or changed or day.credits or day.shares)

    def point(
        self,
        name: str,
        snapshot: Snapshot,
        added: Sequence[Receipt],
        compactions: Sequence[Compaction] = (),
        now_s: float = 0,
    ) -> None:
        """Swap a day's pointer. `added` are the snapshot's last receipts, and the ledger must be loaded."""
        before, ledger = self.day(name), self._ledgers[name]
        if any(one != renewed(ledger, before, one) for one in compactions):
            raise Unavailable(
                "a capture has come that shares packets with appends which were being compacted"
            )
        day, receipts = before.pointed_at(snapshot), ledger.receipts
        changed = {} if snapshot.left_out else _changed(receipts, snapshot, added)
        more = sum(receipt.packets - receipts[index].packets for index, receipt in changed.items())
        if compactions or self.archives(name, snapshot, added):
            day = replace(day, archived=snapshot.cutoff, packets=day.packets + more, credits=(), shares=())
        elif changed:
            taps = {index + 1: new.tap for index, new in changed.items() if new.tap != receipts[index].tap}
            credits = (*(dict(day.credits) | taps).items(),)
            runs = layout.share_runs(name, snapshot, _new_shares(receipts, changed))
            for key, run in runs.items():  # One commit may be too small for them all.
                self.commits.stage({key: run})
            day = replace(day, packets=day.packets + more, credits=credits, shares=(*day.shares, *runs))
        self.reshared[name] += bool(changed)
        for index, receipt in changed.items():
            receipts[index] = receipt
        for one in compactions:
            run = captures_of(map(receipts.__getitem__, one.indexes), one.receipt.segment)
            self._superseded.setdefault(name, []).append((now_s or snapshot.committed_s, run))
            ledger.compact(one.indexes, one.receipt)
            if kept := self._kept.get(name):
                kept.on_compacted(one.indexes, run)
            self.edits[name] += 1
        if before.retracting and not snapshot.left_out:  # The ledger is read again from its lists.
            later = sum(receipt.packets for receipt in receipts[snapshot.cutoff :])
            day = replace(day, packets=snapshot.packets + later, retracting=False)
            day = replace(day, retractions=day.retractions + 1)
            self.retractions.save()
            self.edits[name] += 1
            self.evict(name)
        self.put(day, [layout.resent_key(name, one.indexes[-1] + 1) for one in compactions])

    async def count_files(self, name: str) -> None:
        """Do the longest part of a large day's deletion beforehand, while the loop turns."""
        if len(receipts := self._loaded_receipts(name)) > FILES_A_TURN:
            self._counted_files = (
                self.basis([name]),
                await asyncio.to_thread(_files, self.day(name), receipts),
            )

    def delete(self, name: str, now_s: float = 0) -> None:
        """Leave the tombstone, the last version's number and, if its ledger is loaded, what went with it."""
        day = (before := self.day(name)).after_deletion(self.tombstone(before), now_s)
        if self.loaded(name) and (before.lost is not None or not before.last_deletion):
            basis, counted = self._counted_files
            lost, digests = (
                counted if basis == self.basis([name]) else _files(before, self._loaded_receipts(name))
            )
            day = replace(day, lost=lost, lost_digests=digests)
        self._empty(replace(day, lost_ends=ends_with(before.lost_ends, name, self._loaded_receipts(name))))

    def expire(self, name: str, entry: str, files: bytes = b"") -> None:
        """Let go of a day that an archive has as this entry."""
        day = self.day(name)
        self._empty(day.after_expiry(self.tombstone(day), entry, files))

    def _loaded_receipts(self, name: str) -> list[Receipt]:
        return [ledger.receipts[at] for at in ledger.real_from(0)] if (ledger := self.loaded(name)) else []

    def tombstone(self, day: Day) -> int:
        """Return an epoch above that of each of its receipts."""
        return max(self.commits.head.commit + 1, day.deleted) + 1

    def _empty(self, day: Day) -> None:
        """Replace a day's record by one that has no receipts."""
        name = day.day
        unread = self.day(name).undecodable
        others = {other for receipt in self._loaded_receipts(name) for other in receipt.file_days} - {name}
        self.remember(day := replace(day, neighbours=tuple(sorted({*day.neighbours, *others}))))
        self.edits[name] += 1
        self.evict(name)
        self._superseded.pop(name, None)
        prefixes = [layout.receipts_prefix(name), layout.resent_prefix(name), *self.equals.forget(name)]
        if unread:
            prefixes += layout.shelves_prefix(name), *(key for key in unread if key != layout.day_key(name))
        self._stage([day], {}, prefixes)


def _files(day: Day, receipts: Sequence[Receipt]) -> _Files:
    return lost_with(day.lost or {}, receipts), digests_with(day.lost_digests, receipts)


def _sharing(appends: Sequence[Segment]) -> list[Segment]:
    """Return them with one object for what they have in common, which saves a quarter of their memory."""
    first, found = appends[0], []
    for one in appends:
        if (
            one.stored
            and first.stored
            and (one.batch, one.stored.stripes) == (first.batch, first.stored.stripes)
        ):
            stored = Stored(first.stored.stripes, one.stored.excerpt)
            one = replace(one, tap=first.tap, stored=stored, batch=first.batch)
        found.append(one)
    return found


def _share(receipt: Receipt) -> Share:
    return Share(receipt.first, receipt.hours, receipt.rules)


def _new_shares(receipts: Sequence[Receipt], changed: dict[int, Receipt]) -> list[tuple[int, Share]]:
    return [(at + 1, _share(new)) for at, new in changed.items() if _share(new) != _share(receipts[at])]


def _changed(receipts: Sequence[Receipt], snapshot: Snapshot, added: Sequence[Receipt]) -> dict[int, Receipt]:
    """Return the receipts that a round added otherwise than was foreseen, each with its newest bytes."""
    return {
        index: replace(new, segment=old.segment).credited_to(new.tap)
        for index, new in enumerate(added, snapshot.cutoff - len(added))
        if new is not VOID
        if _share(new) != _share(old := receipts[index]) or new.tap != old.tap
    }
