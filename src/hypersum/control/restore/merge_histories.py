"""The days and other records that a restore makes of its histories. No I/O.

The first history stands. Another adds the deletions, sign-offs, withdrawals, revocations and taps that it
made since they parted, and its receipts are offered again by the ordinary rules (`reoffer.py`).
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from hypersum.control.restore.archive_words import joined_words
from hypersum.control.restore.histories import History, common_past
from hypersum.control.restore.old_keys import OLD
from hypersum.control.restore.reoffer import NEEDED, PUBLISHED, orphan_key
from hypersum.control.restore.spill import Layer, days_in, receipts_in
from hypersum.control.restore.unheard_words import OF_WORDS, Words
from hypersum.control.state.archive_records import calls_wrong
from hypersum.control.state.incomplete_days import DOUBT, ENDED, UNHEARD, Doubt
from hypersum.control.state.tables import GROUPS, TAPS, TAPS_SET, TOKENS, under
from hypersum.control.state.unexplained_blobs import unexplained_entries
from hypersum.plan import records
from hypersum.plan.columns import Columns
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.deleted_files import lost_with
from hypersum.plan.receipt import Receipt, Segment
from hypersum.protocol.api import Group, Tap
from hypersum.protocol.witness import Witness
from hypersum.store import layout, retractions, undecodable
from hypersum.store.blob_names import epoch_of, owner_of

OF_DAYS = (layout.DAYS, layout.RECEIPTS, layout.RESENT, layout.SHELVES)
OUTDATED = (OLD, UNHEARD)  # What another history has of these, a whole first one has done with.


@dataclass(frozen=True)
class _Version:
    """One history's records of a day."""

    name: str
    history: History
    entries: Mapping[str, bytes]
    common: Mapping[str, bytes]  # Those that all the histories once had.
    words: Words

    @cached_property
    def day(self) -> Day:
        return _day_in(self.entries, self.name)

    @cached_property
    def common_receipts(self) -> int:
        """All the histories have had its first so many receipts."""
        common = _day_in(self.common, self.name)
        return common.receipts if common.deleted == self.day.deleted else 0

    @cached_property
    def common_loss(self) -> Mapping[str, tuple[int, int]]:
        """By tap, the files and packets that each history's deletion of the day is known to have taken."""
        common = _day_in(self.common, self.name)
        keys = (layout.receipt_key(self.name, at + 1) for at in range(common.archived, common.receipts))
        receipts = [records.decode(self.common[key], Receipt) for key in keys if key in self.common]
        return lost_with(common.lost or {}, receipts)

    @cached_property
    def is_unchanged(self) -> bool:
        """Whether its captures and its matrix are as the others once had them."""

        def essence(day: Day) -> tuple[object, ...]:
            matrix = day.newest and day.newest.manifest
            return day.deleted, day.receipts, day.expired, day.requested, day.rebuild, matrix

        return bool(self.common_receipts) and essence(self.day) == essence(_day_in(self.common, self.name))

    @cached_property
    def sound(self) -> bool:
        """A history with a gap may have a day without some of its receipts, which then can't be numbered."""
        numbers = range(self.day.archived + 1, self.day.receipts + 1)
        keys = layout.day_key(self.name), *(layout.receipt_key(self.name, number) for number in numbers)
        return all(key in self.entries for key in (*keys, *self.day.shares))

    def parted_from(self, other: "_Version") -> int | None:
        return self.history.parted_from(other.history)

    def has_deleted(self, other: "_Version") -> bool:
        """Whether it has deleted the day since they parted."""
        parted = self.parted_from(other)
        return self.day.deleted != other.day.deleted and self.day.deleted > (
            other.day.deleted if parted is None else parted
        )

    def has_erased(self, other: "_Version") -> bool:
        """The same, but an expiry into an archive doesn't count, until that archive is given up."""
        if self.shares_deletion(other):
            return self.day.last_deletion > other.day.last_deletion
        parted = self.parted_from(other)
        since = other.day.deleted if parted is None else parted
        return self.has_deleted(other) and since < self.day.last_deletion != other.day.last_deletion

    def shares_deletion(self, other: "_Version") -> bool:
        """Whether the last deletion or expiry of both is the same one, from before they parted."""
        parted = self.parted_from(other)
        is_since = parted is not None and self.day.was_deleted_after(parted)
        return self.day.deleted == other.day.deleted and not is_since

    def has_reopened(self, other: "_Version") -> bool:
        """Whether it has taken the day back from the archive in which the other has it, or given that up."""
        is_open = self.sound and self.history.told and not self.day.off_site
        return is_open and bool(other.day.off_site) and self.shares_deletion(other)

    def has_seen_expiry(self, other: "_Version") -> bool:
        """Whether the other's expiry into an archive is in its own past, and it has gone on from there."""
        return self.has_reopened(other) or (self.has_deleted(other) and not other.has_deleted(self))

    def has_added_up(self, other: "_Version") -> bool:
        """Whether its newest snapshot is from after they parted."""
        newest = self.day.newest
        return bool(newest and _epoch(newest) > (self.parted_from(other) or 0))

    def has_let_go(self, other: "_Version") -> bool:
        """Whether it may have let captures go since they parted. Earlier ones are in the other's matrix."""
        # What both have taken back from one entry is in both matrices.
        is_as_taken = (
            self.day.taken_from == other.day.taken_from and self.day.expired == self.day.taken_cutoff
        )
        if self.day.keeps_all or (self.day.taken_from and is_as_taken):
            return False
        if not self.day.expired_at:
            return not self.history.was_upgraded_within(other.history)
        return self.day.expired_at > (self.parted_from(other) or 0)

    def is_unique(self, other: "_Version") -> bool:
        """Whether it has a matrix that the other lacks, and can't make from its own and kept captures."""
        made = self.has_added_up(other) and all(
            one.manifest != self.day.snapshots[-1].manifest for one in other.day.snapshots
        )
        return made and self.has_let_go(other)

    def has_recounted(self, other: "_Version") -> bool:
        """Whether it owes or has made a rebuild, and the other's last is earlier, or by an older rule."""
        own, theirs = (max(day.rebuild, day.rebuilt) for day in (self.day, other.day))
        rule, their_rule = (min(d.newest.rules, default=0) if d.newest else 0 for d in (self.day, other.day))
        return own > theirs or (own > 0 and rule > their_rule > 0)

    def outweighs(self, other: "_Version") -> bool:
        """Whether only its own matrix may have some capture, while the other's can all be added to that."""
        # The clocks can only mislead it into a restore that names a capture and waits (`reoffer.py`).
        has_more = self.day.last_received_s > other.day.last_received_s
        is_covered = other.day.published >= self.day.expired and not (has_more or self.has_recounted(other))
        is_alone = self.sound and self.history.told and self.is_unique(other) and not is_covered
        return is_alone and not other.is_unique(self)

    def succeeds(self, other: "_Version") -> bool:
        """Whether it may have deleted blobs that the other needs, and can take all that the other adds."""
        if not (self.sound and self.history.told and self.has_added_up(other)):
            return False
        # A snapshot names parts of the one before, so the other's may rest on the last that they shared.
        # And it archives its receipts when it compacts appends, which the other may still name.
        rests = (other.day.archived or self.day.archived or other.day.unkept) and not other.is_unique(self)
        is_same_life = self.day.first_received_s == other.day.first_received_s
        has_pruned = self.has_pruned(other)
        return other.is_unchanged or bool(rests and is_same_life and has_pruned and self.history.is_present)

    def has_pruned(self, other: "_Version") -> bool:
        """Whether it has let go of every snapshot from before they parted."""
        return min(map(_epoch, self.day.snapshots), default=0) > (self.parted_from(other) or 0)

    def has_right_files(self, other: "_Version") -> bool:
        """Whether only it has, or only it lacks, a file as the operator's words on it require.

        The other's receipts from before they parted aren't offered again, so it had better be the base.
        """
        is_alike = self.shares_deletion(other) and not (self.day.off_site or other.day.off_site)
        if not (is_alike and self.sound and self.history.told) or other.is_unique(self):
            return False
        if other.words.needed_of(self.words):  # Those can be offered again, if their captures are kept.
            return self.has_undone(other) and other.day.keeps_all
        if self.words.needed_of(other.words):  # Its matrix has the file even if the capture has gone.
            return not (other.has_pruned(self) or (other.has_undone(self) and self.day.keeps_all))
        return self.has_undone(other)

    def has_undone(self, other: "_Version") -> bool:
        """Whether it has taken a file out and undone that, so that the other may have it by no right."""
        return self.words.undone_beside(other.words) and self.day.retractions > other.day.retractions

    def has_corrected(self, other: "_Version") -> bool:
        """Whether it has retracted a file since they parted, which the other has yet to hear of."""
        return self.history.told and any(word.stands for word in self.words.unheard_by(other.words))

    def has_withdrawn_expiry(self, other: "_Version") -> bool:
        """Whether it has deleted as wrong what the other has let expire, which archives will then refuse."""
        is_erased = other.day.off_site and self.has_erased(other) and not other.has_erased(self)
        return bool(is_erased and self.history.told) and calls_wrong(self.history.entries, other.day)

    def outlasts(self, other: "_Version") -> bool:
        """Whether it has corrected or refilled the day, and the other has only let the old one expire."""
        if self.sound and self.has_withdrawn_expiry(other):
            return True
        common, is_expiry = _day_in(self.common, self.name), other.day.off_site and not other.has_erased(self)
        is_older = other.has_deleted(self) and other.day.last_version <= common.last_version
        if not (is_expiry and is_older and self.sound and self.history.told):
            return False
        if self.has_deleted(other):
            return self.has_erased(other) and self.day.receipts > 0
        return self.day.retractions > common.retractions and self.has_corrected(other)

    def has_withdrawn(self, tap: str, signer: "_Version") -> bool:
        """Whether its last word on a tap is a withdrawal that the other's sign-off may not have followed."""
        own, known = ({id_ for of, id_ in one.day.withdrawal_ids if of == tap} for one in (self, signer))
        has_forgotten, parted = signer.has_deleted(self), self.parted_from(signer) or 0
        if own:  # The signer may have dropped the id of one that they shared, to note later ones.
            shared = parted if has_forgotten else min(parted, max(map(epoch_of, known), default=0))
            is_known = all(id_ in known or epoch_of(id_) <= shared for id_ in own)
        else:  # Release 0.5.0 gave them no ids.
            was_noted = has_forgotten or tap in signer.day.withdrawals
            is_known = was_noted and self.history.was_upgraded_within(signer.history)
        return tap in self.day.withdrawals and tap not in self.day.signed_off and not is_known

    def has_started_anew(self, other: "_Version") -> bool:
        """Whether both have deleted the day since they parted, so that neither took what it has now."""
        return self.history.told and self.has_deleted(other) and other.has_deleted(self)

    def may_vouch(self, tap: str, base: "_Version") -> bool:
        """Whether its sign-off rests on no file that only the base has deleted."""
        if not base.has_erased(self):
            return True
        losses, shared = (self.day.lost, base.day.lost), self.common_loss.get(tap)
        is_alike = all(lost is not None and lost.get(tap) == shared for lost in losses)
        return is_alike and self.has_started_anew(base)

    def expired_of(self, publication: Snapshot, other: "_Version") -> int:
        """Return how many of the first captures in the other's matrix it has let go."""
        if self.day.newest and self.day.newest.manifest.digest == publication.manifest.digest:
            return self.day.expired
        shared = min(self.common_receipts, other.common_receipts, publication.cutoff)
        return 0 if publication.weak else min(self.day.expired, shared)

    def has_reached(self, publication: Snapshot) -> bool:
        """Whether it has used that number, and hasn't ended with that matrix."""
        own = self.day.publication
        is_same = own and own.manifest.digest == publication.manifest.digest
        return self.day.last_version >= publication.version and not is_same


def _epoch(snapshot: Snapshot) -> int:
    return epoch_of(owner_of(snapshot.manifest.ref.blob))


def _day_in(entries: Mapping[str, bytes], name: str) -> Day:
    return layout.days(entries).get(name) or Day(name)


def joined(found: Sequence[History]) -> list[History]:
    """Leave out a catalog that has only gone backwards, unless it may fill a gap."""
    return [found[0], *(other for other in found[1:] if other.told or not found[0].whole)]


class Merged(NamedTuple):
    entries: dict[str, bytes]  # All but the tokens, and these:
    receipts: dict[str, Sequence[Layer]]  # By day, where its receipts are.
    shortened: list[str]  # The days of which no history has both the record and every receipt.


def merge(found: Sequence[History], commit: int) -> Merged:
    """`commit` is above every commit of every history."""
    first, merged = found[0], dict[str, bytes]()
    for history in reversed(found):
        left_out = (*OF_DAYS, TOKENS, *(OUTDATED if history is not first and first.whole else ()))
        merged |= {key: value for key, value in history.entries.items() if not key.startswith(left_out)}
    doubts = [records.decode(history.entries[DOUBT], Doubt) for history in found if DOUBT in history.entries]
    if doubts and (latest := max(doubts, key=lambda doubt: doubt.at_s)) is not doubts[0]:
        merged[DOUBT] = records.encode(replace(latest, epoch=commit))
    for doubt in (one for other in found[1:] if first.whole for one in under(other.entries, UNHEARD, Doubt)):
        merged[ENDED + doubt.id] = records.encode(Doubt())
    for group in (group for other in found[1:] for group in under(other.entries, GROUPS, Group)):
        # The other's lists are read before any audit has looked for copies that are out of place.
        own = records.decode(merged[GROUPS + group.id], Group)
        more = sorted({*group.nodes, *group.leaving} - {*own.nodes, *own.leaving, ""})
        merged[GROUPS + own.id] = records.encode(replace(own, leaving=(*own.leaving, *more)))
    shared = (common := common_past(found)).entries
    for name, listed in sorted(_taps_set(found, shared)):  # If they disagree, to wait for it is the safer.
        merged[TAPS + name] = records.encode(replace(records.decode(merged[TAPS + name], Tap), listed=listed))
    for name, silence_s in sorted(_silences_set(found, shared), reverse=True):  # Then the shorter is.
        tap = replace(records.decode(merged[TAPS + name], Tap), silence_s=silence_s, silence_set=True)
        merged[TAPS + name] = records.encode(tap)
    for name, writers in sorted(_writers_set(found, shared), reverse=True):  # And the fewer.
        tap = replace(records.decode(merged[TAPS + name], Tap), writers=writers)
        merged[TAPS + name] = records.encode(tap)
    told = (tap for history in found for tap in under(history.entries, TAPS, Tap) if tap.mirror is not None)
    for word in sorted(told, key=lambda tap: tap.set_s):  # Neither is the safer, so the latest word stands.
        tap = replace(records.decode(merged[TAPS + word.name], Tap), mirror=word.mirror)
        merged[TAPS + word.name] = records.encode(tap)
    stand_ins = [undecodable.stand_ins(history.entries) for history in found]
    words = retractions.reconciled([*map(undecodable.without, (one.entries for one in found), stand_ins)])
    merged |= {key: records.encode(word) for key, word in words.items()}
    shared = undecodable.without(shared, undecodable.stand_ins(shared))
    result, common_days = Merged(merged, {}, []), _by_day(shared)
    said = {key: value for key, value in merged.items() if key.startswith(retractions.PREFIX)}
    last_words = retractions.by_day(undecodable.without(said, undecodable.stand_ins(said)))
    common_words, *own_words = (_by_day(one, OF_WORDS) for one in (shared, *(one.entries for one in found)))
    own_days = [
        {name: dict[str, bytes]() for name in days_in(one.layers)} | _by_day(one.entries) for one in found
    ]
    for name in dict.fromkeys(name for days in own_days for name in days):
        if stuck := [at for at, own in enumerate(stand_ins) if name in own]:  # It stays just as it is.
            merged |= own_days[stuck[0]].get(name, {})
            result.receipts[name] = found[stuck[0]].layers
            continue
        once = {**common_days.get(name, {}), **receipts_in(common.layers, name)}
        known = common_words.get(name, {}), last_words.get(name, {})
        versions = [
            _Version(name, history, entries, once, Words(its.get(name, {}), *known))
            for history, days, its in zip(found, own_days, own_words, strict=True)
            if (entries := {**days.get(name, {}), **receipts_in(history.layers, name)})
        ]
        if versions:
            if (base := _base(versions)).sound:
                result.receipts[name] = base.history.layers
            elif not any(version.sound and version.day.receipts >= base.day.receipts for version in versions):
                result.shortened.append(name)
            merged |= _merge_day(base, versions, commit)
    merged |= joined_words([one.entries for one in found], shared, merged)
    return result


def _taps_set(found: Sequence[History], common: Mapping[str, bytes]) -> Iterator[tuple[str, bool]]:
    """Yield each tap that a history has listed or retired since they parted, with which of the two."""
    before = {tap.name: tap.listed for tap in under(common, TAPS, Tap)}
    for history in found:
        for tap in under(history.entries, TAPS, Tap):
            is_new = tap.listed != before.get(tap.name, tap.listed)  # Release 0.5.0 left no other trace.
            if mark := history.entries.get(key := TAPS_SET + tap.name):
                at = records.decode(mark, Witness)
                is_new = not all(one.past.includes(at) or one.entries.get(key) == mark for one in found)
            if is_new:
                yield tap.name, tap.listed


def _silences_set(found: Sequence[History], common: Mapping[str, bytes]) -> Iterator[tuple[str, int]]:
    """Yield each tap's silences, but for the one that all histories are known to have begun with."""
    before = {tap.name: tap.given_silence_s for tap in under(common, TAPS, Tap)}
    for tap in (tap for history in found for tap in under(history.entries, TAPS, Tap)):
        if tap.given_silence_s not in (None, before.get(tap.name)):
            yield tap.name, tap.silence_s


def _writers_set(found: Sequence[History], common: Mapping[str, bytes]) -> Iterator[tuple[str, int]]:
    """The same for each tap's writers."""
    before = {tap.name: tap.writers for tap in under(common, TAPS, Tap)}
    for tap in (tap for history in found for tap in under(history.entries, TAPS, Tap)):
        if tap.writers not in (0, before.get(tap.name)):
            yield tap.name, tap.writers


def _by_day(entries: Mapping[str, bytes], prefixes: tuple[str, ...] = OF_DAYS) -> dict[str, dict[str, bytes]]:
    days: dict[str, dict[str, bytes]] = {}
    for key, value in entries.items():
        if key.startswith(prefixes):
            days.setdefault(key.split("/")[1], {})[key] = value
    return days


def _base(versions: Sequence[_Version]) -> _Version:
    """Return the first that is sound or published, unless another has deleted it or is ahead of it."""
    base, *others = versions
    for other in others:
        ends_it = other.has_deleted(base) and other.parted_from(base) != 0
        is_better = other.sound and not base.sound and not base.day.publication
        is_ahead = other.outweighs(base) or other.succeeds(base) or other.has_reopened(base)
        is_ahead = other.has_right_files(base) or (is_ahead and not base.has_right_files(other))
        gives_way = (ends_it or is_better or is_ahead) and not (
            base.has_deleted(other) or base.outlasts(other)
        )
        if gives_way or other.outlasts(base):
            base = other
    return base


def _merge_day(base: _Version, versions: Sequence[_Version], commit: int) -> dict[str, bytes]:
    day, merged = _start_of(base.day), dict[str, bytes]()
    if base.sound:
        day = base.day
        merged = {key: value for key, value in base.entries.items() if key in base.history.entries}
    alive = [version for version in versions if not base.has_deleted(version)]
    unerased = [version for version in versions if not base.has_erased(version)]
    for number, version in enumerate(versions):
        if version is not base or not base.sound:
            merged |= _orphans(version, base, number)
        if version is not base and not base.has_deleted(version):
            merged |= _needed(version, base, number)
        # The first one's matrix too may be all that is left of a capture, if that has been lost.
        gave_way = version is versions[0] and version.has_added_up(base) and not base.has_deleted(version)
        if version is not base and (version.is_unique(base) or gave_way) and version.history.told:
            merged |= unexplained_entries(f"a matrix of {day.day} that a restore has replaced", below=commit)
    # After they parted, which came last can't be told. A day that waits for a tap is the safer.
    told = [version for version in versions if version.history.told or version is base]
    signed = {
        tap
        for signer in versions
        for tap in signer.day.signed_off
        if signer.may_vouch(tap, base) and not any(version.has_withdrawn(tap, signer) for version in told)
    }
    resumed = {
        tap
        for sender in unerased
        for tap in sender.day.resumed
        if not any(version.has_withdrawn(tap, sender) for version in told if version is not sender)
    }
    heard = [version for version in told if not base.has_deleted(version)]
    anew = [version for version in versions if version.has_started_anew(base)]
    for tap in set(day.signed_off) - signed:
        day = day.without_sign_off(tap)
    last_version, others = max(v.day.last_version for v in versions), (v for v in versions if v is not base)
    if day.publication and any(other.has_reached(day.publication) for other in others):
        last_version = max(last_version, day.publication.version + 1)  # See `Day.is_outnumbered`.
    if day.publication:
        expired = max((version.expired_of(day.publication, base) for version in alive), default=0)
        if expired > day.expired:
            day = replace(day, expired=expired, expired_at=commit, archived=max(day.archived, expired))
        if expired:
            day = _with_columns(day, [v.day.newest for v in alive if v.day.newest])
    elif any(v.day.publication or (v.day.requested and not v.day.unasked) for v in heard + anew):
        merged[PUBLISHED + day.day] = b""
    # The rebuild of a retraction that doesn't stand would need the capture that it has let go.
    heeded = [version for version in heard if not base.words.needed_of(version.words)]
    recounted = [version.day for version in heeded if version.has_recounted(base)]
    if day.receipts and (
        recounted or any(v.day.rebuild > max(v.day.last_version, day.rebuilt) for v in heeded)
    ):
        if day.keeps_all and all(other.keeps_all for other in recounted):
            day = replace(day, rebuild=last_version + 1)
        else:
            day = replace(day, rebuild=0, called_off="a restore found that its captures are no longer kept")
    day = replace(
        day,
        last_version=last_version,
        draft=None,
        signed_off=tuple(sorted(signed)),
        withdrawals=tuple(sorted({tap for version in alive + told for tap in version.day.withdrawals})),
        withdrawal_ids=tuple(dict.fromkeys(pair for v in alive + told for pair in v.day.withdrawal_ids)),
        resumed=tuple(sorted(resumed)),
        doubted_s=max(version.day.doubted_s for version in versions),
        own_taps=tuple(sorted({*day.own_taps, *(tap for v in unerased for tap in v.day.own_taps)})),
        missed=tuple(sorted({*day.missed, *(tap for v in unerased for tap in v.day.missed)})),
        doubtful=any(version.day.doubtful for version in unerased + anew),
        silences={tap: s for version in (*alive, base) for tap, s in version.day.silences.items()},
        writers={tap: n for version in (*alive, base) for tap, n in version.day.writers.items()},
        neighbours=tuple(sorted({other for version in versions for other in version.day.neighbours})),
        lost_ends=dict(sorted(pair for version in versions for pair in version.day.lost_ends.items())),
        signed_s=tuple(dict(pair for version in (*versions, base) for pair in version.day.signed_s).items()),
        first_close=next((v.day.first_close for v in (base, *alive, *anew) if v.day.first_close), None),
    )
    if expiries := [v for v in versions if v.day.off_site and not base.has_seen_expiry(v)]:
        day = _with_expiries(day, expiries, base)
    expired_by = [version for version in versions if day.off_site and version.day.off_site == day.off_site]
    if expired_by and all(any(v.has_corrected(one) for v in unerased) for one in expired_by):
        day = replace(day, doubtful=True)  # The archive's version may have a retracted file.
    if rivals := [v for v in versions if v.has_deleted(base) and base.has_deleted(v)]:
        day = _with_deletions(day, base, rivals)
    record, old = layout.split(day)
    written = {layout.day_key(day.day): record, **layout.shelves(day.day, old)}
    merged = {key: value for key, value in merged.items() if not key.startswith(layout.SHELVES)}
    return merged | {key: records.encode(value) for key, value in written.items()}


def _with_columns(day: Day, snapshots: Sequence[Snapshot]) -> Day:
    """The history that let the captures go has first added them to its table, which can't be done again.

    If it has thinned that, the blobs of the fuller one may be gone.
    """
    *earlier, own = day.snapshots
    found = (Columns.of(one) for one in (own, *snapshots) if one.manifest.digest == own.manifest.digest)
    columns = max(found, key=lambda one: (one.cutoff, len(one.table.without) if one.table else 0))
    return replace(day, snapshots=(*earlier, columns.given_to(own)))


def _with_expiries(day: Day, expiries: Sequence[_Version], base: _Version) -> Day:
    """The day stays in the archive, unless the base has captures of it that no such expiry has covered."""
    if not base.day.receipts and (right := [v.day for v in expiries if not base.has_withdrawn_expiry(v)]):
        last = max(right, key=lambda one: one.last_version)
        day = replace(day, off_site=last.off_site, off_site_files=last.off_site_files)
    # A version from after they parted may have captures that are in no other, and its receipts are gone.
    shared = _day_in(base.common, day.day).last_version
    passed_over = (v.day for v in expiries if v.day.off_site not in (day.off_site, day.taken_from))
    return replace(day, doubtful=day.doubtful or any(one.last_version > shared for one in passed_over))


def _with_deletions(day: Day, base: _Version, rivals: Sequence[_Version]) -> Day:
    """All have emptied it since they parted. No tap may sign it off without files that a deletion took."""
    days = [day] * any(map(base.has_erased, rivals)) + [one.day for one in rivals if one.has_erased(base)]
    lost, shared = None if days else day.lost, base.common_loss
    if days and len(known := [one.lost for one in days if one.lost is not None]) == len(days):
        # Which files they took isn't known, so only counts of just the `shared` ones are of the same.
        lost = {}
        for tap in sorted(set().union(*known)):
            counts = [one[tap] for one in known if tap in one]
            counts = [one for one in counts if one != shared.get(tap)] or counts[:1]
            lost[tap] = sum(files for files, _ in counts), sum(packets for _, packets in counts)
    deleted, erased = max(v.day.deleted for v in (base, *rivals)), max(d.last_deletion for d in (day, *days))
    later = replace(day, deleted=deleted, erased=erased if erased < deleted else None, lost=lost)
    later = replace(later, lost_digests={}) if days else later  # They are of one history's files.
    doubts = under(base.history.entries, DOUBT, Doubt)
    is_lifted = any(doubt.covers(day) and not doubt.covers(later) for doubt in doubts)
    return replace(later, doubtful=day.doubtful or is_lifted)


def _orphans(loser: _Version, base: _Version, number: int) -> Iterator[tuple[str, bytes]]:
    """Yield the records that may have receipts which the base neither has nor has deleted."""
    parted, deleted = loser.parted_from(base), base.has_deleted(loser)
    knows_past = base.sound and loser.history.left_first(base.history)
    since = base.day.deleted * deleted if parted is None else (parted + 1) * (deleted or knows_past)
    had = loser.common_receipts if base.sound else 0
    if base.has_erased(loser) and loser.day.erased is not None and not loser.has_deleted(base):
        had = max(had, loser.day.taken_cutoff)  # They are of the expired day that the base has deleted.
    for key, value in loser.entries.items():
        is_settled = base.sound and value in (base.entries.get(key), loser.common.get(key))
        if is_settled or key.startswith((layout.SHELVES, layout.shares_prefix(loser.name))):
            continue
        if key.startswith(layout.RESENT):  # An upload may have begun before they parted, and ended after.
            wanted = not deleted or epoch_of(records.decode(value, Segment).upload) >= since
        elif key.startswith(layout.DAYS) and since:
            # Its lists may have gone with the day, and aren't needed if all in them came before the parting.
            lists_own = loser.day.archived > loser.day.expired or loser.has_let_go(base)
            wanted = not deleted if parted is None else loser.has_added_up(base) and lists_own
        else:
            wanted = True
        if wanted:
            yield orphan_key(key, value, since, had, number), value


def _needed(loser: _Version, base: _Version, number: int) -> Iterator[tuple[str, bytes]]:
    """Yield the records that may have receipts which the base has retracted, and an upload rests on."""
    if not (files := loser.words.needed_of(base.words)):
        return
    for key, value in loser.entries.items():
        if key.startswith(layout.DAYS) or (
            key.startswith(layout.RECEIPTS)
            and not key.startswith(layout.shares_prefix(loser.name))
            and any(file.includes(records.decode(value, Receipt).segment) for file in files)
        ):
            yield orphan_key(key, value, 0, 0, number) + NEEDED, value


def _start_of(day: Day) -> Day:
    """Return as much of a day as needs none of the catalog's receipts."""
    if (day.archived or day.publication) and day.newest:  # A snapshot lists its receipts.
        cutoff = day.newest.cutoff
        packets = day.newest.packets
        return replace(day, receipts=cutoff, archived=cutoff, packets=packets, requested=0, shares=())
    day = replace(day, receipts=0, packets=0, archived=0, expired=0, unkept=0, credits=(), shares=())
    return replace(day, snapshots=(), secured=(), requested=0, rebuild=0)
