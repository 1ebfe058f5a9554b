"""Recover a lost or old catalog from the journal on the nodes' disks.

It takes two terms. The halted one reads the journal and works out the new catalog, and changes nothing.
The next one starts from that catalog, offers the receipts that only a side history has, and lifts the halt.
No count, version or deletion is decided again.
"""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import aclosing
from dataclasses import dataclass, replace
from time import monotonic

from msgspec import structs

from hypersum.control.nodes.disk_listing import list_blobs, list_folders
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore.absent_nodes import Absence, absence, falls_short
from hypersum.control.restore.folders import require_mounts, require_no_empty_folder
from hypersum.control.restore.found_journal import FoundJournal
from hypersum.control.restore.histories import FoundBatch, History, histories
from hypersum.control.restore.merge_histories import Merged, joined, merge
from hypersum.control.restore.old_keys import OLD, old_catalog
from hypersum.control.restore.restored import Restored
from hypersum.control.restore.restored_tokens import (
    interim_tokens,
    machines_shut_out,
    remembered_tokens,
    restored_tokens,
)
from hypersum.control.restore.spill import Layer, Spill, all_in, days_in
from hypersum.control.state.catalog_proof import names_text, newest
from hypersum.control.state.incomplete_days import DOUBT, Doubt
from hypersum.control.state.machine import LINEAGE, speaks_truly
from hypersum.control.state.tables import MEMBERS, TAPS, TOKENS, under
from hypersum.control.state.term import Term
from hypersum.control.state.unexplained_blobs import unexplained_entries
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.joining import ASKS_A_SECOND
from hypersum.node.vouching import ask_holders
from hypersum.periods import ranges_text
from hypersum.plan import records
from hypersum.plan.changes import in_turn
from hypersum.protocol import api
from hypersum.protocol.messages import Echo
from hypersum.protocol.repairs import ListQuarantine
from hypersum.protocol.view import Grant
from hypersum.protocol.witness import Lineage, Witness, witness_of
from hypersum.store import layout
from hypersum.store.blob_names import JOURNAL
from hypersum.store.catalog import HEAD
from hypersum.store.journal import Batch
from hypersum.store.parts import read_parts

COMMIT_MARGIN = 10**6  # Past any commit that only an absent node saw.
JOIN_S = 8.0  # For the nodes that have yet to find the new coordinator. A crowd of them gets longer.
POLL_S = 0.5


class _Unlisted(Unavailable):
    """A node didn't say what its disk has of format 1."""


@dataclass(frozen=True)
class _Findings:
    """What the nodes that answer have, and what it would make."""

    found: Sequence[History]  # The one that stands comes first.
    merged: Merged
    present: Sequence[Layer]
    commit: int
    reached: int  # A node that knows more of the journal than this will object.
    last: Echo | None
    absence: Absence
    gap: bool
    unrecorded: Sequence[str]  # Days that have blobs, and would have no record.
    unsigned: Sequence[str]  # The holders of journal blobs that were left out for lack of a signature.
    unreadable: Mapping[str, str]  # Journal blobs that the nodes have listed, and why they weren't read.

    @property
    def is_whole(self) -> bool:
        return not self.gap and self.absence.tolerated


async def plan_restore(
    term: Term, heartbeats: Heartbeats, call: api.Restore, backup: Sequence[Layer], admin_token: str
) -> Restored:
    """Raises unless the journal is known to be whole, or the operator has given up what it lacks."""
    call = structs.replace(call, backup=dict(in_turn(layer.rest for layer in backup).puts))
    if not speaks_truly(call.backup):
        raise HypersumError("the backup is of a catalog that was halted: give an earlier one, or none")
    began_s, journal = monotonic(), FoundJournal(term, trust_unsigned=call.trust_unsigned)
    while True:
        await heartbeats.fresh()
        require_no_empty_folder(term.state)
        try:
            findings = await _survey(term, call, backup, journal)
        except _Unlisted:  # A node that has just joined is asked only once a heartbeat has named it.
            if monotonic() > began_s + JOIN_S:
                raise
        else:
            absent = findings.absence
            # A running node waits for up to two turns of the whole crowd before it asks to join again.
            late = monotonic() > began_s + JOIN_S + 2 * len(absent.holders) / ASKS_A_SECOND
            given_up = call.without >= max(1, len(absent.bad))
            is_sure = findings.is_whole and not absent.undated
            if is_sure or (given_up and (late or (findings.last and not absent.silent))):
                return _restored(term, findings, admin_token)
            if late:
                raise HypersumError(_refusal(findings))
        await asyncio.sleep(POLL_S)


def _as_batch(layers: Sequence[Layer]) -> FoundBatch:
    """Take a catalog's records for a checkpoint."""
    entries = in_turn(layer.rest for layer in layers).puts
    batch = Batch.of_catalog(entries, entries[LINEAGE])
    return structs.replace(FoundBatch.of(batch, layers), changes=batch.changes)


async def _present(term: Term) -> FoundBatch:
    spill = Spill(term.storage.blobs.root)
    async with aclosing(read_parts(term.commits)) as parts:
        return _as_batch([await asyncio.to_thread(spill.layer, part) async for part, _ in parts])


async def _survey(term: Term, call: api.Restore, backup: Sequence[Layer], journal: FoundJournal) -> _Findings:
    """`call.backup` lacks the receipts, which are in `backup`."""
    state, listing, folders = term.state, await list_blobs(term, JOURNAL), await list_folders(term)
    await journal.catch_up(list(listing.found.values()))
    backups = [_as_batch(backup)] if HEAD in call.backup else []
    current, batches, ahead = await _present(term), [*journal.batches(), *backups], {**state.ahead}
    seen = [echo.witness for echo in ahead.values()]
    found = await asyncio.to_thread(histories, current, batches, seen)
    reached = max((batch.through for batch in batches), default=0)
    commit = max(reached, current.through, *(one.commit for one in seen)) + COMMIT_MARGIN
    entries = dict[str, bytes]()
    if rivals := _rivals(found, call.prefer):
        found = [history for history in found if not any(history is rival for rival in rivals)]
        foreign = {term_id for rival in rivals for term_id in rival.past.ends}
        ahead = {node: echo for node, echo in ahead.items() if echo.term_id not in foreign}
        entries |= unexplained_entries("the data of another founding of the cluster", below=commit)
    require_mounts(state, found)
    # A disk of format 1 has seen no journal, so neither a backup nor a catalog can vouch for what it holds.
    unjournalled = [echo.witness for echo in ahead.values() if not echo.journalled]
    is_old = any(not any(history.past.includes(one) for history in found) for one in unjournalled)
    try:
        old = await old_catalog(term, {} if backups else all_in(backup)) if is_old or not batches else {}
    except Unavailable as error:
        raise _Unlisted(str(error)) from error
    has_backup = call.backup or days_in(backup)
    if old and not (call.no_backup or (has_backup and not backups)):
        raise HypersumError(
            "the disks are of 0.4.0 or earlier, and hold no taps, sign-offs, tokens or revocations: give the "
            "newest backup of that release, or add --no-backup, and then check `tap list` and `token list`"
        )
    gap = falls_short(found, reached, ahead.values())
    gap |= not (batches or old) and bool(folders.found)
    gap |= not (ahead or rivals or state.halted)  # No node knows of any catalog but this empty one.
    merged = await asyncio.to_thread(merge, found := joined(found), commit)
    entries |= merged.entries
    gap |= bool(old and layout.days(entries))  # The migration would pass over what the disks have of those.
    if any(key.startswith(TOKENS) for key in old):  # That release left no tombstones, so they stand alone.
        found = [replace(found[0], entries=old), *found[1:]]
    entries |= {key: value for key, value in old.items() if not key.startswith(TOKENS)}
    # One that can't give a blob which is newer than all the others is no better than an absent one.
    unread = (ref for blob, ref in listing.found.items() if blob not in journal.read)
    mute = {node for ref in unread if witness_of(ref.blob).commit > reached for node in ref.holders}
    spoiled = await ask_holders(term.follower, dict.fromkeys(state.members, ListQuarantine(JOURNAL)))
    mute |= listing.answered - spoiled.keys()
    mute |= {
        node
        for node, own in spoiled.items()
        if any(witness_of(blob).commit > reached for blob in own if blob not in journal.read)
    }
    recorded = {m.id: m for kind in (OLD + MEMBERS, MEMBERS) for m in under(entries, kind, api.Member)}
    answered = (listing.answered & folders.answered) - mute
    if not (gap or old or found[0].is_present):
        # The lost journal never relied on a node that it doesn't name: see `journal_holders.py`.
        lost = {m.id for one in found if not one.is_present for m in under(one.entries, MEMBERS, api.Member)}
        strangers = answered - ahead.keys() - lost
        recorded = {node: member for node, member in recorded.items() if node not in strangers}
    absent = absence(
        () if rivals and not ahead else ({**state.members, **recorded} if gap or old else recorded).values(),
        all_recorded=not (gap or old),
        joined=state.members,
        answered=answered,
        ahead=ahead,
        unaware=state.unaware,
        quorum=term.follower.quorum,
    )
    if old:  # The migration then waits for the nodes that are here now, and for no others.
        entries = {key: value for key, value in entries.items() if not key.startswith(OLD + MEMBERS)}
        entries |= {OLD + MEMBERS + node: records.encode(state.members[node]) for node in folders.answered}
    days = () if old else (name for name in folders.found if name[:1].isdigit())
    unrecorded = sorted(name for name in days if layout.day_key(name) not in entries)
    reached = commit if rivals else max([reached, *(echo.journalled for echo in ahead.values())])
    last = newest(ahead.values())
    merged, unread_ones = merged._replace(entries=entries), (sorted(journal.unsigned), journal.unreadable)
    return _Findings(
        found, merged, current.layers, commit, reached, last, absent, gap, unrecorded, *unread_ones
    )


def _rivals(found: Sequence[History], prefer: str | None) -> list[History]:
    """Return the histories to leave out. No evidence says which of two foundings is the real one."""
    *lost, live = found
    foreign = [history for history in lost if history.is_foreign_to(live)]
    used = any(key.startswith((layout.DAYS, TAPS)) for key in live.entries)
    if not foreign or not live.told or not (used or len(under(live.entries, TOKENS, Grant)) > 1):
        return []
    if not prefer:
        sizes = [len(layout.days(history.entries)) for history in (live, foreign[0])]
        raise HypersumError(
            f"the cluster has been founded twice. The present catalog has {sizes[0]} days, and the one on "
            f"the objecting nodes' disks {sizes[1]}. With `--prefer catalog` the other is left out, and its "
            "data is kept uncounted. With `--prefer disks` the other stands, and takes in the present one's "
            "captures but not its tokens"
        )
    return foreign if prefer == "catalog" else []


def _refusal(findings: _Findings) -> str:
    absent, days = findings.absence, findings.unrecorded
    if findings.is_whole:
        return (
            f"node {names_text(sorted(absent.silent))} can't be heard, and the others have all restarted, "
            "so nothing shows that their disks aren't old ones: start the absent nodes. If they are gone for "
            f"good, and the others' disks have not been rolled back, add --without {max(1, len(absent.bad))}"
        )
    if not findings.last:
        cause = "no node that remembers the lost catalog has been heard: start them"
    elif findings.gap:
        cause = f"{absent}, and the journal on the others has a gap: start them, or give a newer backup"
    else:
        cause = f"{absent}, and they may hold the journal's end: start them"
    if findings.unreadable:
        blobs = sorted(findings.unreadable)
        cause = (
            f"the nodes have {names_text(blobs)} of the journal, but can't give it "
            f"({findings.unreadable[blobs[0]]}): mend that, and run this again. Without it, {cause}"
        )
    if findings.unsigned:
        cause = (
            f"node {names_text(findings.unsigned)} has parts of the journal that no control node has signed: "
            "if they are from before the site got its present keys, and no worker has been stolen, "
            f"add --trust-unsigned. Without them, {cause}"
        )
    cost = "That gives up the changes that only they hold, and marks every day as possibly incomplete"
    if days:
        cost += (
            f". It also leaves {ranges_text(days)} with no record: "
            "their data stays on the disks, but they must be sent again to be read"
        )
    if short := findings.merged.shortened:
        cost += f". It drops receipts of {ranges_text(short)}, whose files must be sent again"
    return f"{cause}. If they are gone for good, add --without {max(1, len(absent.bad))}. {cost}"


def _restored(term: Term, findings: _Findings, admin_token: str) -> Restored:
    entries, commit, found = findings.merged.entries, findings.commit, findings.found
    remembered = None
    if not findings.is_whole:
        entries[DOUBT] = records.encode(Doubt(term.now_s(), commit))
        unread = 0 if findings.gap else found[0].past.head.commit
        entries |= unexplained_entries(
            "data whose records a restore went on without", below=commit, unread=unread
        )
        remembered = remembered_tokens(found[0], findings.last, gap=findings.gap)
    entries |= restored_tokens(found, remembered, admin_token, term.now_s())
    of_halts = [one for echo in term.state.ahead.values() for one in (*echo.of_halts, echo.tokens) if one]
    of_halts += term.follower.memory.disk.of_halts
    revocations = sorted((grant for one in of_halts for grant in one.revocations), key=lambda one: one.digest)
    revocations += (grant for grant in term.state.grants.values() if grant.is_revocation)
    served = {one for echo in term.state.ahead.values() if echo.tokens for one in echo.tokens.revocations}
    entries |= machines_shut_out(revocations, found, served)
    entries |= interim_tokens(term.state.honoured)
    ends = (Witness(*end) for history in reversed(found) for end in history.past.ends.items())
    reached = findings.reached if findings.is_whole else commit
    unnamed = commit if reached == commit else max(history.past.lineage.horizon for history in found)
    lineage = Lineage(tuple(ends), commit, (reached, commit), unnamed).trimmed()
    return Restored(entries, commit, lineage, findings.merged.receipts, findings.present)
