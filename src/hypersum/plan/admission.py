"""The answer to an offered segment: what its uploader must still find out, or what each day takes of it.

Each day decides from its own ledger alone, once an append has shown its parent. Judging and recording
happen with nothing in between, so two versions of a growing file are compared even when they arrive
together.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.cutting import MAX_DAYS
from hypersum.errors import ChainEnded, Refused
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Ack, Parent, Receipt, Segment

UNTIMED_DAY = "1970-01-01"  # Where `editcap` dates the packets that have no time.
MAX_DIGEST_BYTES = 32
MAX_FRAMING_BYTES = 2**22  # Enough for as many interfaces as a pcapng file may have.


class Offer(Struct, frozen=True):
    segment: Segment
    whole: Mapping[str, bool] = {}  # By upload: whether an equal segment was seen with all its copies.
    old_start: tuple[bytes, int] | None = None  # If a day has asked: see `old_digest.read_start`.
    restored: bool = False  # It was acknowledged once, so what has become of its other days is no matter.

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
    wants_old_start: bool = False
    matrices: dict[str, Part] = {}  # The manifests of the days' publications, if a relative has format 1.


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


def require_parent(offer: Offer, ledgers: Mapping[str, Ledger]) -> None:
    """A day takes an append as proof that it has the packets before it, and would skip them in any file."""
    if not (parent := offer.segment.parent):
        return
    ended = "send the file again from its beginning"
    proven, ends = offer.restored, dict(parent.days)
    for name in offer.chain_days:
        receipt = ledgers[name].ending_with(parent.head, ends[name]) if name in ledgers else None
        if not receipt or receipt.segment.start != parent.start:
            raise ChainEnded(f"{name} doesn't hold the packets that this append continues: {ended}")
        own = receipt.segment
        if (own.identity, own.end) == (parent.identity, parent.packets):
            proven |= {*receipt.other_days, *dict(own.parent.days if own.parent else ())} <= ends.keys()
    if not (proven and parent.start):
        raise ChainEnded(f"this append continues nothing that has been acknowledged: {ended}")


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
    """Whether some of its days have all its packets, from a copy or a rule that dated a few otherwise."""
    packets = 0
    for ledger, index in zip(ledgers, equals, strict=True):
        if (index := ledger.in_other_form(segment) if index is None else index) is not None:
            packets += sum(hour.packets for hour in ledger.receipts[index].segment.census.hours)
    return packets >= segment.end - segment.first


def _has_only_untimed(segment: Segment, ledgers: Mapping[str, Ledger]) -> bool:
    """Whether its packets in UNTIMED_DAY are a copy's, of an original that has added them in its own days."""
    end, compared = segment.first, {fact.other: fact.shared for fact in segment.comparisons}
    for ledger in (ledger for name, ledger in ledgers.items() if name != UNTIMED_DAY and not segment.parent):
        facts = dict(ledger.shared_with(segment.key)) | compared
        known = ((ledger.index_of(key), packets) for key, packets in facts.items())
        for index, packets in sorted((at, packets) for at, packets in known if at is not None):
            one = ledger.receipts[index]
            if one.segment.has_rewritten_copy and UNTIMED_DAY not in one.other_days and one.first <= end:
                end = max(end, packets)
    return end == segment.end


def judge(offer: Offer, days: Mapping[str, tuple[Day, Ledger, Segment]], epoch: int) -> Decision:
    """Decide on an offer, given each day that it has packets in, with the segment's part in that day."""
    segment, shared = offer.segment, {fact.other: fact.shared for fact in offer.segment.comparisons}
    if not (offer.old_start or segment.parent) and any(ledger.olds for _, ledger, _ in days.values()):
        return Decision(Verdict(wants_old_start=True))
    relatives, equals, recounts = dict[str, Segment](), dict[str, Segment](), set[tuple[int, int]]()
    receipts, relocations, added = dict[str, Receipt](), dict[str, tuple[int, Segment]](), list[Receipt]()
    indexes = [_equal(offer, day, ledger, shared) for day, ledger, _ in days.values()]
    ledgers = {name: ledger for name, (_, ledger, _) in days.items()}
    is_counted = _is_counted(segment, list(ledgers.values()), indexes)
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
            elif index < day.expired or (equal.old and not equal.stored):
                pass  # Its bytes have been let go.
            elif equal.upload not in offer.whole:
                equals[equal.upload] = equal
            elif not offer.whole[equal.upload]:
                relocations[name] = index, own if equal.old else own.known_as(equal.keys)
            continue
        if is_counted or twin is not None:
            continue
        if name == UNTIMED_DAY and _has_only_untimed(segment, ledgers):
            continue
        related = ledger.relatives(segment) + (
            ledger.old_relatives(*offer.old_start) if offer.old_start else []
        )
        others = [(index, ledger.receipts[index].segment) for index in sorted(related)]
        if unseen := [(index, other) for index, other in others if other.key not in shared]:
            relatives |= {other.key: other for index, other in unseen if index >= day.expired}
            relatives = {other.key: other.expired() for _, other in unseen} | relatives
            continue
        first = ledger.first_new(segment)
        other_days = tuple(other for other in days if other != name)
        receipt = Receipt(own, max(epoch, day.deleted), first, own.census.hours, own.packed.rules, other_days)
        if first > own.first or own.old:  # Otherwise it adds all, and its pieces stay packed.
            pieces = {wanted: own.counted(*wanted) for wanted in own.added_from(first)}
            recounts.update(wanted for wanted, piece in pieces.items() if piece is None)
            receipt = receipt.adding(first, [piece for piece in pieces.values() if piece])
        added.append(receipts.setdefault(name, replace(receipt, overlaps=ledger.overlaps(receipt))))
    if relatives or equals or recounts:
        published = (day for day, ledger, _ in days.values() if ledger.olds)
        matrices = {day.day: day.publication.manifest for day in published if day.publication}
        wanted = tuple(relatives.values()), tuple(equals.values()), tuple(sorted(recounts))
        return Decision(Verdict(None, *wanted, matrices=matrices))
    overlaps = dict.fromkeys(name for receipt in added for name in receipt.overlaps)
    lives = ((name, day.deleted) for name, (day, _, _) in days.items() if day.deleted)
    ack = Ack.of(segment, sum(receipt.packets for receipt in added), overlaps, lives)
    return Decision(Verdict(ack), receipts, relocations)
