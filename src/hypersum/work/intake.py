"""From a stored and counted capture to its acknowledgement."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hypersum.capture.old_digest import read_start
from hypersum.errors import Refused, Unavailable
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.stored import CAPTURES
from hypersum.work.comparing import compare
from hypersum.work.pieces import Pieces, Recount
from hypersum.work.rewritten_copies import require_distinct
from hypersum.work.site import all_of


async def admit(
    segment: Segment,
    pieces: Pieces,
    offer: Callable[[Offer], Awaitable[Verdict]],
    is_kept: Callable[[], Awaitable[bool]] | None = None,
    *,
    restored: bool = False,
) -> Ack:
    """Offer a segment, and find out whatever its days ask, until they have taken it.

    `is_kept` asks the nodes that took a new upload. With a zone away, those aren't its shards' homes.
    One that is `restored` has been acknowledged already, so it isn't refused for looking like a copy.
    """
    whole, old_start = dict[str, bool](), None
    compared: dict[str, Segment] = {}
    unreadable: tuple[Segment, ...] = ()
    lost = Unavailable("the upload has lost some of its pieces: send it again")
    while not (verdict := await offer(Offer(segment, whole, old_start, restored))).ack:
        if verdict.wants_old_start:
            old_start = await pieces.read(segment, read_start)
        found = await all_of(map(pieces.is_whole, verdict.equals))
        whole = whole | dict(zip((equal.upload for equal in verdict.equals), found, strict=True))
        # Its bytes will stand in for theirs, and an upload that was held up may have lost its own.
        if not all(found) and not await (is_kept() if is_kept else pieces.is_whole(segment)):
            raise lost
        try:
            facts = await compare(pieces, segment, verdict.relatives, verdict.matrices)
            informed = replace(segment, comparisons=(*segment.comparisons, *facts))
            relatives = compared | {other.key: other for other in verdict.relatives}
            if not restored:
                await require_distinct(pieces, informed, verdict, relatives.values())
        except Refused:
            # A relative's bytes also go when a re-send replaces them, it is compacted, or its day is deleted.
            if verdict.relatives == unreadable:
                raise
            unreadable = verdict.relatives
            continue
        jobs = [Recount(segment, index, skip) for index, skip in verdict.recounts]
        trimmed = await pieces.count(jobs, f"{CAPTURES}/{segment.upload}") if jobs else []
        if None in trimmed:
            raise lost
        segment, compared = replace(informed, trimmed=(*segment.trimmed, *filter(None, trimmed))), relatives
    return verdict.ack
