"""Recover a lost or old catalog from the journal on the nodes' disks.

It takes two terms. The halted one reads the journal and works out the new catalog, and changes nothing.
The next one starts from that catalog, offers the receipts that only a side history has, and lifts the halt.
No count, version or deletion is decided again.
"""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic

from msgspec import Struct
from msgspec.structs import replace

from hypersum.control.heartbeat import Heartbeats
from hypersum.control.listing import list_blobs, list_folders
from hypersum.control.merging import ORPHANS, histories, merge
from hypersum.control.migration import OLD, old_catalog
from hypersum.control.proving import is_tolerated
from hypersum.control.state import HALTED, INTERIM, LINEAGE, WATERMARK
from hypersum.control.tables import MEMBERS, TOKENS
from hypersum.control.term import Term
from hypersum.errors import Corrupt, HypersumError, NotFound, Refused, Unavailable
from hypersum.periods import start_s
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt, Ref, Segment
from hypersum.protocol import api
from hypersum.protocol.messages import Read
from hypersum.protocol.placement import SPARE_CONTROL_FROM
from hypersum.protocol.watermark import Watermark
from hypersum.protocol.witness import Lineage
from hypersum.store import layout
from hypersum.store.blobs import JOURNAL, epoch_of
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits
from hypersum.store.index import DayIndex, read_lists
from hypersum.store.journal import PENDING, UNJOURNALLED, Batch
from hypersum.work.intake import admit
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

RESTORING = "the catalog is being restored"
DOUBT = "doubt"
COMMIT_MARGIN = 10**6  # Past any commit that only an absent node saw.
JOIN_S = 8.0  # For the nodes that have yet to find the new coordinator.
ORPHAN_TRIES = 10
READERS = 8


class Doubt(Struct, frozen=True):
    """A restore went on without proof that it had everything, so what was there then may be incomplete."""

    at_s: float = 0
    epoch: int = 0

    def covers(self, day: Day) -> bool:
        existed = start_s(day.day) <= self.at_s or 0 < day.first_received_s <= self.at_s
        return day.doubtful or (existed and day.deleted < self.epoch)


@dataclass
class Restored(Exception):
    """Ends the halted term. The next one starts by writing this catalog."""

    entries: dict[str, bytes]
    commit: int  # Above every commit of every history.

    async def write(self, commits: Commits) -> None:
        """If this is cut short the catalog stays halted, and the restore can be run again."""
        commits.jump_past(self.commit)
        old = await commits.catalog.read("")
        # What only the old catalog has goes in before anything of it is replaced.
        for key in sorted(self.entries, key=lambda key: not key.startswith(ORPHANS)):
            if old.get(key) != self.entries[key]:
                commits.stage_encoded({key: self.entries[key]})
        stale = [
            key
            for key in old.keys() - self.entries.keys()
            if key != HEAD and not key.startswith(UNJOURNALLED)
        ]
        for at in range(0, len(stale), 1000):
            commits.stage({}, stale[at : at + 1000])
        # A lost history may have aborted any earlier id, and deleted its blobs.
        forgotten = {LINEAGE: Lineage(forgotten=self.commit), WATERMARK: Watermark(floor=self.commit)}
        commits.stage({HALTED: RESTORING, **forgotten}, [PENDING])
        await commits.flush()


async def plan_restore(term: Term, heartbeats: Heartbeats, call: api.Restore) -> Restored:
    """Raises unless the journal is known to be whole, or the operator has given up what it lacks."""
    backups = [Batch.of_catalog(call.backup, call.backup[LINEAGE])] if HEAD in call.backup else []
    give_up_s, read = monotonic() + JOIN_S, dict[str, Batch]()
    while True:
        await heartbeats.fresh()
        listing = await list_blobs(term, JOURNAL)
        listed, answered = listing.found, listing.answered
        read |= await _read_journal(term, [ref for ref in listed.values() if ref.blob not in read])
        entries = await term.commits.catalog.read("")
        batches = [*read.values(), *backups]
        current = Batch.of_catalog(entries, entries[LINEAGE])
        found = await asyncio.to_thread(histories, current, batches)
        merged = await asyncio.to_thread(merge, found)
        try:
            merged |= (old := {} if batches else await old_catalog(term, call.backup))
        except Unavailable:
            if monotonic() > give_up_s:
                raise
            continue  # A node that has just joined is asked only once a heartbeat has named it.
        expected = _holders(merged)
        bad = [member for member in expected if member.id not in answered - term.state.unaware]
        last = max(term.state.ahead.values(), key=lambda echo: (echo.journalled, echo.ahead), default=None)
        reached = max((batch.through for batch in batches), default=0)
        gap = not found[0].whole or (not (batches or old) and bool((await list_folders(term)).found))
        gap |= reached < (last.journalled if last else 0)
        # Those that were down at the end have only lagged. If a batch of theirs is gone, that is a gap.
        lagged = answered & last.down if last else set()
        many = not is_tolerated([member for member in bad if member.id not in lagged], expected)
        if not (gap or many) or call.without >= max(1, len(bad)):
            break
        if monotonic() > give_up_s:
            lacks = "the journal on the others has a gap" if gap else "they may hold the journal's end"
            raise HypersumError(
                f"{len(bad)} of the cluster's {len(expected)} nodes are absent, or have new or old disks, "
                f"and {lacks}: start them, or give up for good whatever only they hold "
                f"with --without {max(1, len(bad))}"
            )
        await asyncio.sleep(0.5)
    commit = (
        max(reached, current.through, *(echo.ahead for echo in term.state.ahead.values())) + COMMIT_MARGIN
    )
    if gap or many:
        merged[DOUBT] = records.encode(Doubt(term.now_s(), commit))
    for grant in term.state.grants.values():
        if grant.token.role == "admin":
            name = INTERIM + grant.token.name.removeprefix(INTERIM)
            merged[f"{TOKENS}{name}/"] = records.encode(replace(grant, token=replace(grant.token, name=name)))
    return Restored(merged, commit)


def _holders(entries: Mapping[str, bytes]) -> list[api.Member]:
    """Return the nodes that a catalog would write its journal to."""
    prefix = OLD + MEMBERS if any(key.startswith(OLD + MEMBERS) for key in entries) else MEMBERS
    members = [records.decode(value, api.Member) for key, value in entries.items() if key.startswith(prefix)]
    members = [member for member in members if member.state != "out" and not member.drained]
    if len(members) >= SPARE_CONTROL_FROM:
        members = [member for member in members if not member.control]
    return members


async def _read_journal(term: Term, refs: Sequence[Ref]) -> dict[str, Batch]:
    """A blob that can't be read is left out, and shows as a gap if it mattered."""
    batches, waiting = dict[str, Batch](), iter(refs)

    async def read() -> None:
        for ref in waiting:
            for node in ref.holders:
                with suppress(NotFound, Corrupt, Unavailable):
                    data = await term.follower.peers.call(
                        term.state.members[node].endpoint, Read(ref, verified=True)
                    )
                    batches[ref.blob] = Batch.decode(data)
                    break

    await all_of(read() for _ in range(READERS))
    return batches


async def finish_restore(term: Term, index: DayIndex, pieces: Pieces, doubt: Doubt) -> Doubt:
    """Offer the receipts of side histories. Returns the doubt that is left."""
    left_out = []
    # In the order of their keys, an append comes after its parent, and a re-send after what it heals.
    for key, value in sorted((await term.commits.catalog.read(ORPHANS)).items()):
        try:
            segments = await _segments_in(term, index, key.removeprefix(ORPHANS), value)
            left_out += [one.origin for one in segments if not await _take_in(index, pieces, one)]
        except (NotFound, Corrupt, Unavailable):
            left_out.append(f"the receipts of {key.split('/')[2]}")
    if left_out:
        log.error("%d can't be compared or read, and are left out, such as %s", len(left_out), left_out[0])
        term.commits.stage({DOUBT: (doubt := Doubt(term.now_s(), term.commits.head.commit))})
    for day in list(index.days.values()):
        if day.publication and day.published < day.receipts:
            index.put(day.request(term.now_s()))
    term.commits.stage({}, [ORPHANS])
    return doubt


async def _segments_in(term: Term, index: DayIndex, key: str, value: bytes) -> list[Segment]:
    """Return those that one of a day's records holds or names, unless the day has been deleted since."""
    deleted, receipts = index.day(key.split("/")[1]).deleted, list[Receipt]()
    if key.startswith(layout.RESENT):
        return [copy] if epoch_of((copy := records.decode(value, Segment)).upload) >= deleted else []
    if key.startswith(layout.RECEIPTS):
        receipts.append(records.decode(value, Receipt))
    elif (day := records.decode(value, Day)).deleted == deleted:
        receipts += (
            r for data in await read_lists(day, term.storage.part) for r in records.each_listed(data)
        )
    # Void receipts have no day, nor have those of format 1 that added nothing.
    return [receipt.segment for receipt in receipts if receipt.epoch >= deleted and receipt.segment.days]


async def _take_in(index: DayIndex, pieces: Pieces, segment: Segment) -> bool:
    [day] = segment.days
    for _ in range(ORPHAN_TRIES):
        try:
            at = (ledger := await index.ledger(day)).index_of(segment.key)
            # One that the day has already may have healed a loss, so its bytes must not be dropped.
            other_bytes = at is not None and ledger.receipts[at].segment.upload != segment.upload
            if at is None or (other_bytes and await pieces.is_whole(segment)):
                await admit(segment, pieces, lambda offer: index.offer(replace(offer, restored=True)))
            return True
        except (Refused, NotFound, Corrupt):
            break
        except Unavailable:
            await asyncio.sleep(1)
    return False
