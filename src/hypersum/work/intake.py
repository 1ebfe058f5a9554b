"""From a stored and counted capture to its acknowledgement."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hypersum.capture.census import WITH_TABLE, Kind
from hypersum.capture.old_digest import read_head
from hypersum.errors import Copy, Refused, Unavailable
from hypersum.plan.admission import Offer, Verdict
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.stored import CAPTURES
from hypersum.plan.suspicion import Findings
from hypersum.work.comparing import compare, identity_after
from hypersum.work.pieces import Pieces, Recount
from hypersum.work.proving import Inquiry
from hypersum.work.site import all_of


async def admit(
    segment: Segment,
    pieces: Pieces,
    offer: Callable[[Offer], Awaitable[Verdict]],
    is_kept: Callable[[], Awaitable[bool]] | None = None,
    *,
    restored: bool = False,
    separate: bool = False,
    growing: bool = False,
    insists: bool = False,
    kinds: tuple[Kind, ...] = WITH_TABLE,
) -> Ack:
    """Offer a segment, and find out whatever its days ask, until they have taken it.

    `is_kept` asks the nodes that took a new upload. With a zone away, those aren't its shards' homes.
    One that is `restored` has been acknowledged already, in a history that a restore joins with this one.
    One whose sender says that it is a `separate` observation isn't taken for a copy or a merge.
    One that is still `growing` is turned away for as long as it may yet prove to be either.
    A caller that can try again later `insists` on reading each file that it may be a copy of.
    A piece that is counted again with a skip gets leaves of these `kinds`.
    """
    if segment.census.misread_form and not restored:
        raise Refused(f"offset 0: it is {segment.census.misread_form}")
    whole, old_head, findings = dict[str, bool](), None, Findings()
    unreadable: object = None
    segment = segment if restored else replace(segment, separate=separate)
    lost = Unavailable("the upload has lost some of its pieces: send it again")
    identities, inquiry = dict[int, bytes](), Inquiry(pieces, insists=insists)
    while True:
        known = whole, old_head, restored, separate, findings, (), identities
        verdict = await offer(Offer(segment, *known, growing=growing))
        if verdict.ack:
            return verdict.ack
        if count := verdict.wants_identity:
            identities = identities | {count: await identity_after(pieces, segment, count)}
        if verdict.wants_old_head:
            old_head = await pieces.read(segment, read_head)
        found = await all_of(map(pieces.is_whole, verdict.equals))
        whole = whole | dict(zip((equal.upload for equal in verdict.equals), found, strict=True))
        # Its bytes will stand in for theirs, and an upload that was held up may have lost its own.
        if not all(found) and not await (is_kept() if is_kept else pieces.is_whole(segment)):
            raise lost
        try:
            facts = await compare(pieces, segment, verdict.relatives, separate=separate)
        except Refused as error:
            # A relative's bytes also go when a re-send replaces them, it is compacted, or its day is deleted.
            if not error.__cause__ or verdict.relatives == unreadable:
                raise
            unreadable = verdict.relatives
            continue
        if verdict.suspicion:
            try:
                findings = await inquiry.answer(segment, verdict.suspicion)
            except Copy:
                if any(one.packets for one in segment.census.stated):  # A merge of it may have none.
                    await offer(Offer(segment, copy_of=inquiry.source_taps))
                raise
        jobs = [
            Recount(replace(segment, holes=holes), index, skip, kinds)
            for index, skip, holes in verdict.recounts
        ]
        trimmed = await pieces.count(jobs, f"{CAPTURES}/{segment.owner}") if jobs else []
        if None in trimmed:
            raise lost
        comparisons, recounted = (*segment.comparisons, *facts), (*segment.trimmed, *filter(None, trimmed))
        segment = replace(segment, comparisons=comparisons, trimmed=recounted)
