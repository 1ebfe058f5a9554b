"""What the days would say to a file that isn't stored yet, as far as its census tells. No I/O.

It asks the same `judge` as the upload will. Whatever that would have read is taken to pass, unless the other
capture is gone, or the two samples give a sign of common packets.
"""

from collections.abc import Collection

from msgspec import DecodeError
from msgspec.structs import replace

from hypersum.capture.census import PieceCensus
from hypersum.capture.cutting import MAX_DAYS
from hypersum.capture.sample import MARK, SAMPLE_MARKS
from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.admission import Around, Offer, judge, require_modest
from hypersum.plan.overlaps import Collated
from hypersum.plan.receipt import Comparison, Parent, Segment
from hypersum.plan.sharing import SEPARATE, MayRepeat, share_ranks, uncomparable
from hypersum.plan.stored import Piece, pack
from hypersum.protocol.api import AskForRoom


def _marks(segment: Segment) -> bytes:
    return (segment.census.sample and segment.census.sample.marks) or b""


def described(file: AskForRoom) -> Segment:
    """Return the file as one piece. Its census is the sender's word."""
    try:
        census, parent = records.decode(file.census, tuple[PieceCensus, Parent | None])
        segment = Segment("", file.tap, file.name, 0, pack([Piece(0, file.size, census, ())]), parent=parent)
        marks, rest = divmod(len(_marks(segment)), MARK.size)
        if len(segment.days) > MAX_DAYS or marks > SAMPLE_MARKS or rest:
            raise ValueError("it has too many days or marks")
    except (DecodeError, OverflowError, ValueError) as error:
        raise HypersumError(f"the request's `census` is malformed: {error}") from None
    require_modest(parent)
    return segment


def _seeming(other: Segment) -> MayRepeat:
    return MayRepeat(f"it seems to share packets with {other.origin} (receipt {other.id}). {SEPARATE}")


def days_to_keep(offer: Offer, around: Around, listed_taps: Collection[str]) -> frozenset[str]:
    """Return those whose captures it must be read against. Raises Refused if it would be, or well might."""
    segment, others = offer.segment, list[Segment]()
    while True:
        days = {name: (*around[name], own) for name, own in segment.by_day()}
        verdict = judge(replace(offer, segment=segment), days, 0, listed_taps, around).verdict
        others += (*verdict.relatives, *(lookup.holder for lookup in verdict.lookups))
        if not (verdict.relatives or verdict.recounts or verdict.collations):
            break
        for job in verdict.collations:
            if job.sign_us is not None and not job.shifts:
                raise _seeming(job.other)
            others.append(job.other)
            found = Collated(job.other.upload, job.shifts, is_apart=bool(job.shifts))
            offer = replace(offer, collated=(*offer.collated, found))
        grown = (Comparison(other.key, min(segment.end, other.end)) for other in verdict.relatives)
        rests = (replace(segment.pieces[0], skip=skip, holes=holes) for _, skip, holes in verdict.recounts)
        segment = replace(
            segment, comparisons=(*segment.comparisons, *grown), trimmed=(*segment.trimmed, *rests)
        )
    for other in (search.other for search in verdict.searches):
        if not other.is_readable:
            raise uncomparable(other, "covers the same time as")
        if share_ranks(_marks(segment), _marks(other)):
            raise _seeming(other)
        others.append(other)
    keys = {other.key for other in others}
    return frozenset(
        name for name, (_, ledger) in around.items() if any(ledger.index_of(key) is not None for key in keys)
    )
