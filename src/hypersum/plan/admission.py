"""The answer to an offered segment: what its uploader must still find out, or what each day takes of it.

Each day decides from its own ledger alone, once an append has shown its parent. Judging and recording
happen with nothing in between, so two versions of a growing file are compared even when they arrive
together.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import SHARED_START, TRUSTING_RULE, HourCount
from hypersum.capture.cutting import MAX_DAYS
from hypersum.errors import ChainEnded, Refused
from hypersum.periods import DAY_S
from hypersum.plan.dated_copies import find_clash, holds
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import UNTIMED_DAY, Ack, Parent, Receipt, Segment
from hypersum.plan.stored import Piece

_AFRESH = "send the file again from its beginning"
MAX_DIGEST_BYTES = 32
MAX_FRAMING_BYTES = 2**22  # Enough for as many interfaces as a pcapng file may have.


class Offer(Struct, frozen=True):
    segment: Segment
    whole: Mapping[str, bool] = {}  # By upload: whether an equal segment was seen with all its copies.
    old_start: tuple[bytes, int, tuple[bytes, ...]] | None = None  # If asked: see `old_digest.read_start`.
    restored: bool = False  # It was acknowledged once, so what has become of its other days is no matter.

    @property
    def chain_days(self) -> list[str]:
        """The days that must hold the packets before an append."""
        days = dict(self.segment.parent.days if self.segment.parent else ())
        return [day for day in self.segment.days if day in days] if self.restored else [*days]

    @property
    def copy_days(self) -> list[str]:
        """The further day in which a copy by `editcap` may have some of its packets."""
        is_original = self.segment.census.first_untimed and UNTIMED_DAY not in self.segment.days
        return [UNTIMED_DAY] if is_original and not self.restored else []


class Verdict(Struct, frozen=True):
    """The acknowledgement, or what to do before offering again."""

    ack: Ack | None = None
    relatives: tuple[Segment, ...] = ()  # Compare it with these.
    equals: tuple[Segment, ...] = ()  # See whether these are whole.
    recounts: tuple[tuple[int, int], ...] = ()  # Count these pieces with these skips.
    wants_old_start: bool = False
    matrices: dict[str, Part] = {}  # The manifests of the days' publications, if a relative has format 1.
    # By key, what the days have added of each relative. Nothing if some of them have this very capture.
    added: dict[str, tuple[HourCount, ...]] = {}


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
    # An append doesn't know its identities in another form, but the whole file does.
    unlike = {fact.other for fact in offer.segment.comparisons if not (fact.shared or offer.restored)}
    for ledger in (ledgers[name] for name in offer.chain_days if unlike):
        for other in (ledger.receipts[index].segment for index in ledger.going_on(parent)):
            if other.key in unlike:
                raise ChainEnded(f"{other.name} has this append's packets in another form: {_AFRESH}")
    if not offer.restored and (form := next(_other_forms(offer, ledgers), None)):
        raise ChainEnded(f"{form.name} may have this append's packets in another form: {_AFRESH}")


def _other_forms(offer: Offer, ledgers: Mapping[str, Ledger]) -> Iterator[Segment]:
    """Yield those that may have an append's packets, though no comparison would show it."""
    append, earlier = offer.segment, [ledgers[name] for name in offer.chain_days]
    own = {name: ledgers[name] for name in (*append.days, *offer.copy_days) if name in ledgers}
    for name, ledger in own.items():
        if name in offer.chain_days:
            yield from ledger.appends_of_copies(append, earlier)
        else:  # The capture's beginning has been judged only against the days that it is in.
            yield from ledger.unlike_forms(append, earlier)
    # A copy has dated an untimed packet anew, so it may have no day in common with its original.
    for ledger in (ledgers[name] for name in offer.chain_days if name not in own):
        for other in (ledger.receipts[index].segment for index in ledger.relatives(append)):
            is_dated = append.is_dated_1970 or other.has_untimed(append.end)
            if is_dated and not any(holds(one, other) for one in own.values()):
                yield other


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


def _meets_midnight(segment: Segment) -> bool:
    """The trusting rule didn't carry a fraction of one whole second into the second, which matters then."""
    return any(hour.first_s and hour.first_s % DAY_S == 0 for hour in segment.census.hours)


def _trusted_beginnings(segment: Segment, ledger: Ledger) -> Iterator[Segment]:
    """Yield its beginnings that a day has taken by the trusting rule."""
    shared = {fact.other: fact.shared for fact in segment.comparisons if not fact.rewritten}
    for key, packets in (shared | {segment.key: segment.end}).items():
        if (index := ledger.index_of(key)) is not None:
            one = ledger.receipts[index].segment
            if one.end == packets and one.census.rule <= TRUSTING_RULE and not one.old:
                yield one


def _require_only_new(
    segment: Segment, adding: Iterable[tuple[Day, Receipt]], ledgers: Mapping[str, Ledger]
) -> None:
    """A day without a receipt of its beginning would add a packet that was once dated in another.

    Only one that has been deleted rightly takes earlier packets again.
    """
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    olds = [ledger.receipts[index].segment for ledger in ledgers.values() for index in ledger.olds]
    if _meets_midnight(segment):
        olds += (one for ledger in ledgers.values() for one in _trusted_beginnings(segment, ledger))
    old = max((one for one in olds if shared.get(one.key) == one.end), key=lambda one: one.end, default=None)
    if not old or old.end < SHARED_START:
        return
    if (
        sum(one.packets for day, one in adding if one.first >= old.end or not day.deleted)
        > segment.end - old.end
    ):
        raise Refused(
            f"its first {old.end:,} packets are those of {old.name} (receipt {old.id}), and an earlier "
            f"release has dated some in another day. Send just the rest, from `editcap IN OUT 1-{old.end}`"
        )


def _packets(segment: Segment) -> int:
    return sum(hour.packets for hour in segment.census.hours)


def _is_redated(old: Segment, own: Segment, new: Receipt | None) -> bool:
    """Whether a day has another number of a whole file's packets than one that begins with it would give.

    `own` is the latter's part in this day, and `new` what the day is about to add of that.
    """
    if old.parent or own.parent or old.end != (new.first if new else own.end):
        return False
    return _packets(old) != _packets(own) - (new.packets if new else 0)


def _redated(own: Segment, new: Receipt | None, ledger: Ledger) -> Iterator[Segment]:
    """Yield the files that an upload's part in a day shows to be redated, or that a file before it has."""
    taken = (ledger.receipts[index] for index in ledger.family(own.head))
    later = [one for one in taken if one.segment.census.rule > TRUSTING_RULE and not one.segment.old]
    for file, added in (own, new), *((one.segment, one) for one in later):
        if not file.parent:
            yield from (old for old in _trusted_beginnings(file, ledger) if _is_redated(old, file, added))


def _require_same_dating(
    segment: Segment, first: int, ledger: Ledger, equal: int | None, redated: Iterable[Segment]
) -> None:
    """A day that has been deleted is about to take its packets from `first` on, as they are dated today.

    If this ledger keeps a misdated capture of them, a packet would then be in both days, or in neither.
    """
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    if equal is not None:  # It isn't compared with a day that has it.
        shared.update(ledger.shared_with(ledger.receipts[equal].segment.key))
    marked = [one for index in ledger.olds if (one := ledger.receipts[index].segment).is_misdated]
    for old in (*marked, *redated):
        if (segment.end if old.key == segment.key else shared.get(old.key, 0)) > first:
            raise Refused(
                f"it has the packets of {old.name} (receipt {old.id}), of which an earlier release has dated "
                f"some in another day, and one of its days has been deleted since. To count it again, first "
                f"delete {old.days[0]} too, if you have all the files to fill that again"
            )


def _uncompared(offer: Offer, ledger: Ledger) -> list[int]:
    """Return the indexes of the relatives that it has yet to be compared with."""
    compared = {fact.other for fact in offer.segment.comparisons}
    olds = ledger.old_relatives(offer.segment, *offer.old_start) if offer.old_start else []
    related = sorted(ledger.relatives(offer.segment) + olds)
    return [index for index in related if ledger.receipts[index].segment.key not in compared]


def _comparing(segment: Segment, unseen: Sequence[tuple[Day, int]], ledgers: Mapping[str, Ledger]) -> Verdict:
    """Ask for comparisons with these receipts, each as a day has it that still keeps its bytes."""
    found = [(ledgers[day.day].receipts[index], index >= day.expired) for day, index in unseen]
    relatives = {one.segment.key: one.segment.expired() for one, is_kept in found if not is_kept}
    relatives |= {one.segment.key: one.segment for one, is_kept in found if is_kept}
    is_in_some = any(holds(ledger, segment) for ledger in ledgers.values())
    added = dict[str, tuple[HourCount, ...]]()
    for one, _ in found:
        added[one.segment.key] = added.get(one.segment.key, ()) + one.hours
    return Verdict(
        relatives=tuple(relatives.values()),
        added={} if is_in_some else added,
    )


def _counted(own: Segment, first: int, recounts: set[tuple[int, int]]) -> list[Piece]:
    """Return the pieces with a day's packets from `first` on, and note those yet to be counted so."""
    pieces = {wanted: own.counted(*wanted) for wanted in own.added_from(first)}
    recounts.update(wanted for wanted, piece in pieces.items() if piece is None)
    return [piece for piece in pieces.values() if piece]


def judge(
    offer: Offer,
    days: Mapping[str, tuple[Day, Ledger, Segment]],
    epoch: int,
    copy_days: Sequence[tuple[Day, Ledger]] = (),
) -> Decision:
    """Decide on an offer, given each day that it has packets in, with the segment's part in that day."""
    segment, shared = offer.segment, {fact.other: fact.shared for fact in offer.segment.comparisons}
    if not (offer.old_start or segment.parent) and any(ledger.olds for _, ledger, _ in days.values()):
        return Decision(Verdict(wants_old_start=True))
    unseen, equals, recounts = list[tuple[Day, int]](), dict[str, Segment](), set[tuple[int, int]]()
    receipts, relocations, added = dict[str, Receipt](), dict[str, tuple[int, Segment]](), list[Receipt]()
    indexes = [_equal(offer, day, ledger, shared) for day, ledger, _ in days.values()]
    ledgers = {name: ledger for name, (_, ledger, _) in days.items()}
    is_counted = _is_counted(segment, list(ledgers.values()), indexes)
    all_ledgers = ledgers | {day.day: ledger for day, ledger in copy_days}
    clash = None if is_counted else find_clash(segment, all_ledgers)
    is_counted |= bool(clash and clash.is_all and clash.packets == segment.end)
    for day, ledger in copy_days:
        if not is_counted and ledger.in_other_form(segment) is None:
            unseen += [(day, index) for index in _uncompared(offer, ledger)]
    for (name, (day, ledger, own)), index in zip(days.items(), indexes, strict=True):
        if (twin := ledger.in_other_form(segment) if index is None else index) is not None:
            # The day gets no receipt for it, so the one that it has must remember what links its forms.
            kept = ledger.receipts[twin].segment
            if not (kept.old or segment.keys <= kept.keys) and twin >= day.expired:
                relocations[name] = twin, kept.known_as(segment.keys)
        if index is not None:
            equal = ledger.receipts[index].segment
            if equal.upload == segment.upload:
                # The answer to this very upload was lost.
                added += [] if ledger.receipts[index].resent else [ledger.receipts[index]]
            elif index < day.expired or (equal.old and not (equal.stored or equal.path)):
                pass  # Its bytes have been let go.
            elif equal.old and is_counted and (None in indexes or equal.is_misdated):
                pass  # Only its old leaves have the packets that are now dated in another day.
            elif not equal.old and equal.census.rule <= TRUSTING_RULE and _packets(equal) != _packets(own):
                pass  # Its bytes must go on being read by that rule, which has dated a packet otherwise.
            elif equal.upload not in offer.whole:
                equals[equal.upload] = equal
            elif not offer.whole[equal.upload]:
                relocations[name] = index, own if equal.old else own.known_as(equal.keys)
            continue
        if is_counted or twin is not None:
            continue
        if uncompared := _uncompared(offer, ledger):
            unseen += [(day, index) for index in uncompared]
            continue
        first = ledger.first_new(segment)
        other_days = tuple(other for other in days if other != name)
        receipt = Receipt(own, max(epoch, day.deleted), first, own.census.hours, own.packed.rules, other_days)
        if first > own.first or own.old:  # Otherwise it adds all, and its pieces stay packed.
            receipt = receipt.adding(first, _counted(own, first, recounts))
        added.append(receipts.setdefault(name, replace(receipt, overlaps=ledger.overlaps(receipt))))
    if unseen or equals or recounts:
        published = (day for day, ledger, _ in days.values() if ledger.olds)
        matrices = {day.day: day.publication.manifest for day in published if day.publication}
        verdict = replace(
            _comparing(segment, unseen, all_ledgers), equals=tuple(equals.values()), matrices=matrices
        )
        return Decision(replace(verdict, recounts=tuple(sorted(recounts))))
    if clash and not (is_counted or offer.restored):
        raise clash.refusal(segment)
    if not offer.restored:
        _require_only_new(segment, ((days[name][0], one) for name, one in receipts.items()), ledgers)
    refills = [one.first for name, one in receipts.items() if one.packets and days[name][0].deleted]
    if refills and not offer.restored:
        for (name, (_, ledger, own)), index in zip(days.items(), indexes, strict=True):
            redated = _redated(own, receipts.get(name), ledger) if _meets_midnight(segment) else ()
            _require_same_dating(segment, min(refills), ledger, index, redated)
    overlaps = dict.fromkeys(name for receipt in added for name in receipt.overlaps)
    lives = ((name, day.deleted) for name, (day, _, _) in days.items() if day.deleted)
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
