"""The answer to an offered segment: what its uploader must still find out, or what each day takes of it.

Each day decides from its own ledger alone, once an append has shown its parent. Judging and recording
happen with nothing in between, so two files are compared even when they arrive together.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import TRUSTING_RULE
from hypersum.capture.cutting import MAX_DAYS
from hypersum.errors import ChainEnded, Refused
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Ack, Parent, Receipt, Segment
from hypersum.plan.scattered import Lookup, Sighting, Tracing, are_one_file
from hypersum.plan.screening import are_plainly_distinct
from hypersum.plan.sharing import Search, searches
from hypersum.plan.stored import Piece

_AFRESH = "send the file again from its beginning"
MAX_DIGEST_BYTES = 32
MAX_FRAMING_BYTES = 2**22  # Enough for as many interfaces as a pcapng file may have.

Around = Mapping[str, tuple[Day, Ledger]]  # The days that a decision looks at, by name.


class Offer(Struct, frozen=True):
    segment: Segment
    whole: Mapping[str, bool] = {}  # By upload: whether an equal segment was seen with all its copies.
    old_head: bytes | None = None  # If asked: see `old_digest.read_head`.
    restored: bool = False  # It was acknowledged once, so what has become of its other days is no matter.
    separate: bool = False  # Its sender says that any packets which it shares with others were seen twice.
    distinct: frozenset[str] = frozenset()  # The keys of those that a search has shown to have other packets.
    sightings: tuple[Sighting, ...] = ()

    @property
    def chain_days(self) -> list[str]:
        """The days that must hold the packets before an append."""
        days = dict(self.segment.parent.days if self.segment.parent else ())
        return [day for day in self.segment.days if day in days] if self.restored else [*days]


class Verdict(Struct, frozen=True):
    """The acknowledgement, or what to do before offering again."""

    ack: Ack | None = None
    relatives: tuple[Segment, ...] = ()  # Compare it with these.
    equals: tuple[Segment, ...] = ()  # See whether these are whole.
    recounts: tuple[tuple[int, int], ...] = ()  # Count these pieces with these skips.
    wants_old_head: bool = False
    searches: tuple[Search, ...] = ()  # Read whether it shares packets with these.
    lookups: tuple[Lookup, ...] = ()


class Decision(Struct, frozen=True):
    verdict: Verdict
    receipts: Mapping[str, Receipt] = {}  # New ones, by day.
    relocations: Mapping[str, tuple[int, Segment]] = {}  # By day: a receipt's index, and its new segment.


def require_modest(parent: Parent | None) -> None:
    """A parent is the sender's word, which the coordinator works through and the catalog keeps."""
    if not parent:
        return
    if len(parent.days) > MAX_DAYS:
        raise Refused(f"the file that this append continues has packets in over {MAX_DAYS} days")
    digests = parent.head, parent.start, parent.identity, *(digest for _, digest in parent.days)
    is_padded = max(map(len, digests)) > MAX_DIGEST_BYTES or len(parent.framing) > MAX_FRAMING_BYTES
    if is_padded or len({day for day, _ in parent.days if len(day) <= len("YYYY-MM-DD")}) < len(parent.days):
        raise Refused("the append's `parent` is malformed: it has a field that is too long, or a day twice")


def _may_be_within_run(segment: Segment, ledger: Ledger) -> bool:
    """Whether compacted appends go past its parent, as far as it has been compared with them yet."""
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    related = (ledger.receipts[index] for index in ledger.relatives(segment))
    runs = (one.segment for one in related if one.compacts_from and one.segment.head == segment.head)
    return any(run.first < segment.first <= shared.get(run.key, run.end) for run in runs)


def require_parent(offer: Offer, ledgers: Mapping[str, Ledger]) -> None:
    """A day takes an append as proof that it has the packets before it, and would skip them in any file."""
    if not (parent := offer.segment.parent):
        return
    proven, ends = offer.restored, dict(parent.days)
    for name in offer.chain_days:
        if offer.restored and _may_be_within_run(offer.segment, ledgers[name]):
            continue  # Another history took it. `judge` records nothing before it has been compared.
        receipt = ledgers[name].ending_with(parent.head, ends[name]) if name in ledgers else None
        if not receipt or receipt.segment.start != parent.start:
            raise ChainEnded(f"{name} doesn't hold the packets that this append continues: {_AFRESH}")
        own = receipt.segment
        if (own.identity, own.end) == (parent.identity, parent.packets):
            proven |= {*receipt.other_days, *dict(own.parent.days if own.parent else ())} <= ends.keys()
    if not (proven and parent.start):
        raise ChainEnded(f"this append continues nothing that has been acknowledged: {_AFRESH}")
    # No receipt in the file's earlier days would lead to such packets, which a copy may date otherwise.
    near = {start_s(day) // DAY_S + step for day in offer.chain_days for step in (-1, 0, 1)}
    days = {hour.epoch_hour // 24 for hour in offer.segment.census.hours}
    if days and near.isdisjoint(days) and not offer.restored:
        raise ChainEnded(f"all this append's packets are days away from those before it: {_AFRESH}")


def _equal(offer: Offer, day: Day, ledger: Ledger, shared: Mapping[str, int]) -> int | None:
    """Return the index of a receipt with the same packets. One of format 1 must have been compared."""
    if (index := ledger.index_of(offer.segment.key)) is not None:
        return index
    for index in ledger.olds:
        old = ledger.receipts[index].segment
        if shared.get(old.key) == old.end == offer.segment.end and (old.stored or index < day.published):
            return index
    return None


def _is_counted(segment: Segment, ledgers: Sequence[Ledger], equals: Sequence[int | None]) -> bool:
    """Whether some of its days have all its packets, from a rule that dated a few otherwise."""
    found = (ledger.receipts[at] for ledger, at in zip(ledgers, equals, strict=True) if at is not None)
    packets = sum(hour.packets for one in found for hour in one.segment.census.hours)
    return packets >= segment.end - segment.first


def _packets(segment: Segment) -> int:
    return sum(hour.packets for hour in segment.census.hours)


def _taken_by_old_rule(offer: Offer, ledger: Ledger, packets: int) -> Segment | None:
    """Return the longest that an earlier counting rule took with the upload's first so many packets."""
    segment, family = offer.segment, ledger.family(offer.segment.head)
    alike = (one for at in family if segment.begins_like(one := ledger.receipts[at].segment))
    olds = (ledger.receipts[at].segment for at in (ledger.family(offer.old_head) if offer.old_head else ()))
    found = (one for one in (*alike, *olds) if one.census.rule <= TRUSTING_RULE and one.end >= packets)
    return max(found, key=lambda one: one.end, default=None)


def _require_same_dating(offer: Offer, receipts: Mapping[str, Receipt], around: Around) -> None:
    """Refuse to fill one side of a midnight, if an earlier release may have put a packet on the other.

    Those releases dated 23:59:59 and a fraction of one whole second before midnight, and this one after.
    """
    segment = offer.segment
    number = segment.census.first_at_midnight
    for hour in (
        hour for hour in segment.census.hours if number and hour.first_s % DAY_S == 0 < hour.first_s
    ):
        sides = day_of(hour.epoch_hour - 1), day_of(hour.epoch_hour)
        for filled, kept in sides, sides[::-1]:
            if not ((new := receipts.get(filled)) and new.packets and new.first < number and kept in around):
                continue
            if not (old := _taken_by_old_rule(offer, around[kept][1], number)):
                continue
            is_whole = (old.first, old.end) == (0, segment.end)
            if is_whole and kept in segment.days and _packets(old) == _packets(segment.within(kept)):
                continue  # It has dated this very file as this release does.
            if filled == sides[0] and not around[filled][0].deleted:
                continue  # That day has all that was ever dated in it.
            remedy = (
                f"first delete {kept} too, if you have all the files to fill that again"
                if around[filled][0].deleted
                else f"send just the rest, from `editcap IN OUT 1-{old.end}`"
            )
            raise Refused(
                f"it has a packet at exactly midnight, which an earlier release may have dated in another "
                f"day when it took {old.name} (receipt {old.id}). To count it, {remedy}"
            )


def _may_begin_alike(offer: Offer, other: Receipt) -> bool:
    """Files may all begin with one filler. A short one shares that only if it lies wholly in the other."""
    own, theirs = offer.segment, other.segment
    if (own.start and theirs.start) or offer.restored or not (own.census.sample and theirs.census.sample):
        return True
    ours = own.end, own.census.sample.last_us, {*own.days}
    its = theirs.end, theirs.census.sample.last_us, {*theirs.days, *other.other_days}
    (_, last_us, days), (_, longer_us, longer_days) = (ours, its) if own.end < theirs.end else (its, ours)
    return last_us <= longer_us and days <= longer_days


def _uncompared(offer: Offer, ledger: Ledger) -> list[int]:
    """Return the indexes of the relatives that it has yet to be compared with."""
    compared = {fact.other for fact in offer.segment.comparisons}
    olds = ledger.family(offer.old_head) if offer.old_head else ()
    related = sorted((*ledger.relatives(offer.segment), *olds))
    alike = (index for index in related if _may_begin_alike(offer, ledger.receipts[index]))
    return [index for index in alike if ledger.receipts[index].segment.key not in compared]


def _as_kept(day: Day, ledger: Ledger, index: int) -> Segment:
    segment = ledger.receipts[index].segment
    return segment if index >= day.expired else segment.expired()


def _best_kept(segments: Iterable[Segment]) -> tuple[Segment, ...]:
    """Return each capture once, as a day has it that still keeps its bytes."""
    return tuple({one.key: one for one in sorted(segments, key=lambda one: one.is_readable)}.values())


def _others(segment: Segment, name: str, around: Around) -> Iterator[tuple[Day, Ledger, list[int]]]:
    """Yield the receipts elsewhere of files that a deletion took from a day, unless it is one of those files.

    Another form of such a file may date some packets otherwise, so it would not fit with what is left.
    """
    for day, ledger in (around[other] for other in around[name][0].neighbours if other in around):
        if ledger.index_of(segment.key) is None:
            yield day, ledger, [at for at in ledger.crossing if name in ledger.receipts[at].other_days]


def _other_observers(tap: str, listed_taps: Collection[str]) -> set[str]:
    """To list two taps is the operator's word that they are two observers."""
    return set(listed_taps) - {tap} if tap in listed_taps else set()


def _may_read(new: Receipt, other: Segment) -> bool:
    """Samples alone judge an append against other taps, or each second would cost a reading of every tap."""
    return not new.segment.parent or other.tap == new.tap


def _doubtful(offer: Offer, new: Receipt, ledger: Ledger, listed_taps: Collection[str]) -> list[int]:
    """Return the indexes of the receipts of a new one's time, less those that plainly have other packets."""
    indexes = ledger.at_same_time(new, _other_observers(new.tap, listed_taps))
    # More is known of these, and of those in `ledger.repeats`, than their samples show.
    known = {fact.other for fact in offer.segment.comparisons}
    known.update(one.sought for one in offer.sightings if one.found)

    def is_known(one: Receipt) -> bool:
        return bool(known or ledger.repeats) and ((key := one.segment.key) in known or key in ledger.repeats)

    if is_known(new):
        return indexes
    others = [ledger.receipts[index] for index in indexes]
    screened = zip(indexes, others, are_plainly_distinct(new, others), strict=True)
    return [index for index, other, is_plain in screened if not is_plain or is_known(other)]


def _lookups(
    tracing: Tracing,
    new: Receipt,
    doubtful: list[int],
    day: Day,
    ledger: Ledger,
    listed_taps: Collection[str],
) -> Iterator[Lookup]:
    """Yield the readings of kept captures that a tracing needs. Raises Refused as that does."""

    def other_files(one: Receipt, indexes: list[int]) -> list[Receipt]:
        return [
            other for at in indexes if not are_one_file(one.segment, (other := ledger.receipts[at]).segment)
        ]

    def beside_of(one: Receipt) -> list[Receipt]:
        return other_files(one, ledger.at_same_time(one, _other_observers(one.tap, listed_taps)))

    for lookup in tracing.lookups(beside, beside_of) if (beside := other_files(new, doubtful)) else ():
        index = ledger.index_of(lookup.holder.key)
        sought = new if (at := ledger.index_of(lookup.sought)) is None else ledger.receipts[at]
        is_allowed = _may_read(new, lookup.holder) and _may_read(new, sought.segment)
        if is_allowed and (index is None or _as_kept(day, ledger, index).is_readable):
            yield lookup


def _searches(
    offer: Offer, name: str, new: Receipt, doubtful: list[int], around: Around, listed_taps: Collection[str]
) -> Iterator[Search]:
    """Yield what must be read before a day adds a receipt. Raises Refused if it would count packets again."""
    own, shared = new.segment, {fact.other: fact.shared for fact in offer.segment.comparisons}
    observers = _other_observers(own.tap, listed_taps)
    for day, ledger, indexes in (*around[name], doubtful), *_others(own, name, around):
        for index in indexes:
            other = ledger.receipts[index]
            if (key := other.segment.key) not in offer.distinct and other.tap not in observers:
                for search in searches(new, other, shared.get(key, 0)):
                    if _may_read(new, other.segment):
                        yield replace(search, other=_as_kept(day, ledger, index))


def _counted(own: Segment, first: int, recounts: set[tuple[int, int]]) -> list[Piece]:
    """Return the pieces with a day's packets from `first` on, and note those yet to be counted so."""
    pieces = {wanted: own.counted(*wanted) for wanted in own.added_from(first)}
    recounts.update(wanted for wanted, piece in pieces.items() if piece is None)
    return [piece for piece in pieces.values() if piece]


def judge(
    offer: Offer,
    days: Mapping[str, tuple[Day, Ledger, Segment]],
    epoch: int,
    listed_taps: Collection[str] = (),
    around: Around | None = None,
) -> Decision:
    """Decide on an offer, given each day that it has packets in, with the segment's part in that day.

    `around` has the days of its parent too, and the `neighbours` of its own.
    """
    for day, _, _ in days.values():
        if day.off_site:  # Without its receipts, nothing could tell whether this has been counted.
            raise Refused(day.off_site_text)
    around = {**(around or {}), **{name: (day, ledger) for name, (day, ledger, _) in days.items()}}
    segment, shared = offer.segment, {fact.other: fact.shared for fact in offer.segment.comparisons}
    if offer.old_head is None and not segment.parent and any(one.olds for _, one, _ in days.values()):
        return Decision(Verdict(wants_old_head=True))
    unseen, equals, recounts = list[Segment](), dict[str, Segment](), set[tuple[int, int]]()
    receipts, relocations, added = dict[str, Receipt](), dict[str, tuple[int, Segment]](), list[Receipt]()
    indexes = [_equal(offer, day, ledger, shared) for day, ledger, _ in days.values()]
    ledgers = {name: ledger for name, (_, ledger, _) in days.items()}
    is_counted = _is_counted(segment, list(ledgers.values()), indexes)
    for (name, (day, ledger, own)), index in zip(days.items(), indexes, strict=True):
        if index is not None:
            equal = ledger.receipts[index].segment
            if equal.upload == segment.upload:
                # The answer to this very upload was lost.
                added += [] if ledger.receipts[index].resent else [ledger.receipts[index]]
            elif index < day.expired or (equal.old and not (equal.stored or equal.path)):
                pass  # Its bytes have been let go.
            elif (
                equal.old
                and is_counted
                and (None in indexes or (equal.refusal and segment.census.first_at_midnight))
            ):
                pass  # Only its old leaves have the packets that are now dated in another day.
            elif not equal.old and equal.census.rule <= TRUSTING_RULE and _packets(equal) != _packets(own):
                pass  # Its bytes must go on being read by that rule, which has dated a packet otherwise.
            elif equal.upload not in offer.whole:
                equals[equal.upload] = equal
            elif not offer.whole[equal.upload]:
                relocations[name] = index, own
            continue
        if is_counted:
            continue
        uncompared = [_as_kept(day, ledger, index) for index in _uncompared(offer, ledger)]
        for other_day, other, crossing in _others(segment, name, around):
            uncompared += (
                _as_kept(other_day, other, at) for at in _uncompared(offer, other) if at in crossing
            )
        if uncompared:
            unseen += uncompared
            continue
        first = ledger.first_new(segment)
        other_days = tuple(other for other in days if other != name)
        receipt = Receipt(own, max(epoch, day.deleted), first, own.census.hours, own.packed.rules, other_days)
        if first > own.first or own.old:  # Otherwise it adds all, and its pieces stay packed.
            receipt = receipt.adding(first, _counted(own, first, recounts))
        added.append(receipts.setdefault(name, replace(receipt, overlaps=ledger.overlaps(receipt))))
    to_search, lookups = list[Search](), list[Lookup]()
    if not (unseen or recounts or offer.separate or offer.restored):
        for name, receipt in receipts.items():
            doubtful = _doubtful(offer, receipt, ledgers[name], listed_taps)
            to_search += _searches(offer, name, receipt, doubtful, around, listed_taps)
            tracing = Tracing(receipt, ledgers[name].repeats, offer.sightings)
            lookups += _lookups(tracing, receipt, doubtful, *around[name], listed_taps)
            receipts[name] = replace(receipt, repeats=tracing.repeats)
    if unseen or equals or recounts or to_search or lookups:
        verdict = Verdict(None, _best_kept(unseen), tuple(equals.values()), tuple(sorted(recounts)))
        return Decision(replace(verdict, searches=tuple(to_search), lookups=tuple(lookups)))
    if not offer.restored:
        _require_same_dating(offer, receipts, around)
    overlaps = dict.fromkeys(name for receipt in added for name in receipt.overlaps)
    lives = ((name, day.last_deletion) for name, (day, _, _) in days.items() if day.last_deletion)
    ack = Ack.of(segment, sum(receipt.packets for receipt in added), overlaps, lives)
    uncredited = (
        name
        for (name, ledger), index in zip(ledgers.items(), indexes, strict=True)
        if name not in receipts and not _is_credited(segment, ledger, index)
    )
    return Decision(Verdict(replace(ack, uncredited=tuple(uncredited))), receipts, relocations)


def _is_credited(segment: Segment, ledger: Ledger, equal: int | None) -> bool:
    """Whether a deletion would count it among its tap's files. One of format 1 has another head."""
    indexes = ledger.family(segment.head) if equal is None else (equal, *ledger.family(segment.head))
    return any(ledger.receipts[index].tap == segment.tap for index in indexes)
