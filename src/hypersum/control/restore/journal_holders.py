"""Stores the journal's blobs so that a restore can name the nodes that may hold its end.

A restore knows the members only from the journal. If a node's join and the journal's end were lost
together, it could not count that node among the absent. So a copy counts only on a node that the journal
already names as in service. Until it names a newcomer, earlier nodes get their own full number of copies.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from hypersum.control.state.tables import MEMBERS, under
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Unavailable
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Member
from hypersum.protocol.placement import COPIES, Layout
from hypersum.protocol.witness import journal_blob
from hypersum.store.journal import PENDING, Batch, Journal

NAMED = f"{PENDING}-names"  # A restore deletes it with the journal's other notes.


def _in_service(members: Iterable[Member]) -> frozenset[str]:
    return frozenset(member.id for member in members if member.state != "out" and not member.drained)


class JournalHolders:
    def __init__(self, term: Term, journal: Journal) -> None:
        self._term, self._state, self._journal = term, term.state, journal
        (self._noted,) = under(journal.notes, NAMED, frozenset[str]) or [frozenset[str]()]
        # The nodes that are in service according to what has been written.
        self._named = self._noted or _in_service(term.state.members.values())

    async def save(self, part: str, data: bytes) -> Ref:
        state = self._state
        if not state.is_trusted:  # A history that is known to be false leaves no trace.
            raise Busy(state.halted)
        data = self._term.follower.signing.journal_blob(data, self._term.witness)
        with self._term.owner() as owner:
            blob = journal_blob(owner, part, self._term.witness.term_id)
            layout = self._term.follower.layout
            ref = await self._term.storage.save(blob, data, durable=True)
            if not self._is_on_named_nodes(ref, layout):
                await self._copy_to_named_nodes(blob, data)
        # Only where two nodes that are down leave fewer than three may it have fewer copies.
        serving = (member for member in state.members.values() if member.state == "in")
        if len(ref.holders) < COPIES and sum(1 for _ in serving) >= COPIES + 2:
            state.require_all_copies([ref])
        if not self._term.follower.layout.were_solid([ref.holders], layout):
            self._journal.on_cramped()
        return ref

    def _is_on_named_nodes(self, ref: Ref, before: Layout) -> bool:
        """A slot that has moved since `before` the write doesn't say which node took the copy."""
        now = self._term.follower.layout
        holders = (before.member(slot) for slot in ref.holders if before.member(slot) == now.member(slot))
        count = sum(member is not None and member.id in self._named for member in holders)
        return count >= COPIES or self._named == _in_service(self._state.members.values())

    async def _copy_to_named_nodes(self, blob: str, data: bytes) -> None:
        """An audit deletes these copies later. An operator's drain counts at once, and giving up doesn't."""
        named = (member for member in self._state.members.values() if member.id in self._named)
        earlier = Layout(replace(member, state="in") for member in named if member.state != "draining")
        if earlier.ring and not await self._term.storage.copy_among(earlier, blob, data):
            raise Unavailable(
                "too few of the earlier nodes are up to record which nodes have come and gone since: "
                "start the absent ones, or replace or drain those that are gone for good"
            )

    def on_written(self, batch: Batch) -> Mapping[str, bytes]:
        """Return what the catalog must note together with the journal's new end."""
        if changed := under(batch.changes.puts, MEMBERS, Member):
            unchanged = self._named.difference(member.id for member in changed)
            self._named = unchanged | _in_service(changed)
        if self._named is self._noted:  # To compare thousands of names at every batch would be slow.
            return {}
        self._noted = self._named
        return {NAMED: records.encode(sorted(self._named))}
