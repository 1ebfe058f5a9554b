"""Runs audits: it surveys the nodes, and sends them the repairs and deletions that follow.

A blob is garbage only if nothing in the catalog names it and its owner's id is aborted there. Then
nothing can ever name it again. So the watermark must be read before the holdings are brought up to date,
and those before the nodes are surveyed.
"""

import logging
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import chain

from hypersum.control.audit.blob_index import Holdings
from hypersum.control.audit.compare import Audit, Trouble
from hypersum.control.audit.findings import Days, Redundancy
from hypersum.control.audit.index_loader import CatalogReader
from hypersum.control.audit.room_estimates import ring_reports
from hypersum.control.audit.settled_days import SettledDays
from hypersum.control.audit.settled_lists import CountCopies
from hypersum.control.state import events
from hypersum.control.state.spreading import SpreadingRoom
from hypersum.control.state.term import Term
from hypersum.errors import Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.vouching import ask_holders
from hypersum.plan.stored import CAPTURES
from hypersum.protocol.repairs import Remove, Repair, Stock, Survey
from hypersum.protocol.watermark import Watermark
from hypersum.store.blob_names import JOURNAL, epoch_of, folder_of, owner_of, section_of
from hypersum.store.journal import Journal
from hypersum.store.pacing import paced

log = logging.getLogger(__name__)

REST_S = 0.02  # Between the stretches of an audit, while a close or an upload is under way.
MAX_WANTS = 20_000  # For one node at a time.


def _may_have(stock: Stock, blob: str) -> bool:
    """Return False only if the node has looked, and found no file of that name."""
    return blob in stock.sizes or blob in stock.stuck or folder_of(blob) in stock.stuck


def _with_unreadable_last_copies(
    asked: Mapping[str, Stock], blobs: Iterable[str], everywhere: Collection[Stock]
) -> set[str]:
    """Return the `asked` nodes that may have a blob which no node can read. Their copy may yet be sound."""
    return {
        node
        for blob in blobs
        for node, stock in asked.items()
        if not stock.sizes.get(blob) and _may_have(stock, blob)
        if not any(other.sizes.get(blob) for other in everywhere)
    }


class Auditor:
    def __init__(
        self,
        term: Term,
        journal: Journal,
        holdings: Holdings,
        reader: CatalogReader,
        redundancy: Redundancy,
        needs_room: Callable[[], bool],
        held: Collection[str],
    ) -> None:
        """`needs_room` says whether captures would have to go early if nothing else did."""
        self._term, self._state, self._journal, self._holdings = term, term.state, journal, holdings
        self._reader, self._redundancy, self._needs_room = reader, redundancy, needs_room
        self._held = held  # As in `Retracted`.
        self.settled = SettledDays(term, reader, redundancy)
        self._ticket, self._serials = "", dict[str, str]()  # Of the last survey.

    async def count_settled_days(self) -> None:
        term_id = self._term.commits.head.term_id
        await self.settled.run(lambda days: CountCopies(days, term_id, self._failing(), self._room()))

    def _rest_s(self) -> float:
        return REST_S if self._state.closing or len(self._term.leases) else 0

    def _failing(self) -> set[str]:
        return {node for node in self._state.full if self._state.reports[node].failing}

    def _room(self, groups: Collection[str] = ()) -> SpreadingRoom | None:
        """Return the room for keeping machines apart, in an audit that gives these groups new orders."""
        if self._state.layout.by_node is self._state.layout:
            return None  # No blob has two sets of homes to choose from.
        inflow = Counter[str]()
        for group, trouble in self._redundancy.troubles.items():
            inflow.update(() if group in groups else trouble.inflow)
        return SpreadingRoom.of(ring_reports(self._state), inflow, lends=not self._needs_room())

    async def _survey(
        self, nodes: Collection[str], sections: Sequence[str] | None, to_read: dict[str, bool] | None = None
    ) -> dict[str, Stock]:
        state, self._ticket = self._state, os.urandom(8).hex()
        wanted = None if sections is None else tuple(sections)
        call = Survey(self._term.commits.head.term_id, self._ticket, wanted, to_read or {})
        stocks = await ask_holders(self._term.follower, dict.fromkeys(sorted(set(nodes) - state.down), call))
        self._serials = {node: stock.serial for node, stock in stocks.items()}
        return stocks

    async def _remove(self, removals: Mapping[str, Sequence[str]]) -> None:
        """Whatever made these blobs needless must outlast a loss of the catalog first."""
        state = self._state
        try:
            if removals:
                await self._journal.secure()
        except Unavailable as error:
            log.warning("nothing is deleted for now: %s", error)
            return
        if not state.halted:
            term_id = self._term.commits.head.term_id
            calls = {
                node: Remove(term_id, self._ticket, tuple(blobs), self._serials[node])
                for node, blobs in removals.items()
            }
            await ask_each(self._term.follower, calls)

    async def audit_sections(
        self, sections: Sequence[str], watermark: Watermark
    ) -> tuple[int, dict[str, Counter[str]]]:
        """Delete garbage, and owe an audit of each group that has something wrong.

        Returns how many blobs there were, and by section and node the bytes that were or may yet be garbage.
        """
        state, holdings, redundancy = self._state, self._holdings, self._redundancy
        to_read = {day: redundancy.to_read[day] for day in sections if day in redundancy.to_read}
        read = to_read.keys() - self._reader.unread_matrices
        stocks = await self._survey(state.members, sections, to_read)
        audit = Audit(state.layout, stocks, self._failing(), room=self._room())
        sizes = defaultdict[str, Counter[Days]](Counter)
        async for node in paced(stocks, self._rest_s, 10):
            audit.take_stock(node)
        count, unexplained = len(audit.unclaimed), self._term.unexplained
        unexplained_sizes = defaultdict[str, Counter[str]](Counter)
        for section in sections:
            async for kept in paced(holdings.kept([section], None), self._rest_s):
                sizes[section][kept.days] += audit.add(kept)
                unexplained.note_named(kept.stripe.blob)
                if section in read and kept.kind == "matrix" and not audit.is_safe_as_read(kept):
                    read.remove(section)
        garbage, litter = defaultdict[str, list[str]](list), defaultdict[str, Counter[str]](Counter)
        unlisted = self._reader.unread_snapshots.keys() | self._reader.settled.keys()
        unlisted.update([CAPTURES] if self._reader.unread_ledgers else ())
        forkable = state.forkable
        owners = dict[str, tuple[tuple[str, ...], str]]()  # A large file has dozens of leaves and carries.
        async for blob, nodes in paced(audit.unclaimed.items(), self._rest_s):
            size = sum([stocks[node].sizes[blob] for node in nodes])
            if (stem := blob.partition(".")[0]) not in owners:
                owners[stem] = holdings.days_keeping(blob), section_of(blob)
            days, section = owners[stem]
            if days and not holdings.is_spent(blob, days):
                sizes[section][days] += size
            elif not days and (record := unexplained.keeping(blob)):
                unexplained_sizes[section][record] += size
            elif folder_of(blob) in unlisted or (
                (folder_of(blob) == JOURNAL or owner_of(blob) in self._held)
                and epoch_of(owner_of(blob)) < forkable
            ):
                litter[section].update(())  # It is looked at again, but can't be counted on.
            else:
                litter[section].update({node: stocks[node].sizes[blob] for node in nodes})
                for node in nodes if watermark.is_aborted(owner_of(blob)) else ():
                    garbage[node].append(blob)
        await self._remove(garbage)
        self._term.handle(events.StraysFound(audit.strays))
        redundancy.note_troubles(audit.troubles)
        redundancy.thin_groups |= audit.thin_groups
        redundancy.note_survived(audit.survived)
        redundancy.note_read(read)
        for section in sections:
            redundancy.record_section(section, sizes[section])
            redundancy.lacking_bytes[section] = audit.lacking_bytes[section]
            unexplained.record_section(section, unexplained_sizes[section])
        return count, litter

    async def holds_unexplained(self, node: str) -> bool | None:
        """Ask the node, since audits may have missed it. An old journal has no packets, and doesn't count.

        Returns None if it doesn't answer.
        """
        if not (unexplained := self._term.unexplained).may_exist:
            return False
        call = Survey(self._term.commits.head.term_id, "", None, {})  # With no ticket, it disturbs no audit.
        if not (stock := (await ask_holders(self._term.follower, {node: call})).get(node)):
            return None
        blobs = (blob for blob in stock.sizes if folder_of(blob) != JOURNAL)
        return any(unexplained.keeping(blob) and not self._holdings.days_keeping(blob) for blob in blobs)

    async def find_strays(self, nodes: Collection[str]) -> None:
        """Look on some nodes for copies that belong to groups in which they have no slot."""
        stocks, layout = await self._survey(nodes, None), self._state.layout
        others = defaultdict[str, list[str]](list)
        for node, stock in stocks.items():
            for blob in stock.sizes if node not in self._failing() else ():
                others[blob].append(node)
        groups = {group for node in stocks for group in layout.groups_of(node)}
        strays = defaultdict[str, set[str]](set)
        settled, _ = await self.settled.kept(groups if others else ())
        async for kept in paced(
            chain(settled, self._holdings.kept(None, groups)) if others else (), self._rest_s
        ):
            strays[kept.group].update(node for blob in kept.blobs for node in others.pop(blob, ()))
        settled, _ = await self.settled.kept(blobs=others)
        async for kept in paced(chain(settled, self._holdings.near(list(others))), self._rest_s):
            strays[kept.group].update(node for blob in kept.blobs for node in others.get(blob, ()))
        self._term.handle(events.StraysFound(strays))

    async def audit_groups(self, names: Collection[str], settled: Collection[str]) -> dict[str, Trouble]:
        """Have copies made and deleted. No writer knows an older placement of the groups in `settled`."""
        state, layout, failing = self._state, self._state.layout, self._failing()
        groups = [layout.groups[name] for name in names if name in layout.groups]
        nodes = {node for group in groups for node in (*group.nodes, *group.leaving) if node}
        kept, unlisted = await self.settled.kept(names)
        kept += [one async for one in paced(self._holdings.kept(None, set(names)), self._rest_s)]
        unlisted |= self._reader.unread_matrices | ({CAPTURES} if self._reader.unread_ledgers else set())
        stocks = await self._survey(nodes if kept or unlisted else (), None)
        spare_bytes = {node: state.reports[node].spare_bytes for node in stocks if node in state.reports}
        next_matrix, room = self._redundancy.next_matrix(), self._room(names)
        audit = Audit(layout, stocks, failing, next_matrix, room, spare_bytes, self._needs_room())
        blobs = {blob async for one in paced(kept, self._rest_s) for blob in one.blobs}
        async for node in paced(stocks, self._rest_s, 1):
            audit.take_stock(node, blobs)
        async for one in paced(kept, self._rest_s):
            audit.add(one)
        self._redundancy.thin_groups = self._redundancy.thin_groups.difference(names) | audit.thin_groups
        self._redundancy.note_survived(audit.survived, whole=names)
        # A slot that has moved meanwhile may have come back to a node whose copies seemed surplus.
        if any(state.groups[group.id].nodes != group.nodes for group in groups) or state.halted:
            audit.removals.clear()
        await self._remove(audit.removals)
        repairs = {
            node: Repair(tuple(sorted(wants, key=lambda want: not want.urgent)[:MAX_WANTS]))
            for node, wants in audit.wants.items()
        }
        await ask_each(self._term.follower, repairs)
        self._term.handle(events.StraysFound(audit.strays))
        # Nothing says in which group the blobs of those folders belong, so they can't be moved.
        unsure = {
            node
            for node in (nodes if unlisted else ())
            if node not in stocks or not unlisted.isdisjoint(map(folder_of, stocks[node].sizes))
        }
        for group in groups:
            trouble = audit.troubles.get(group.id) or Trouble()
            # One that can't say or delete what it has is needed only while some copy isn't in its place.
            needed = {n for n in group.leaving if trouble.absent and (n not in stocks or n in failing)}
            if trouble.absent and (asked := {n: stocks[n] for n in group.leaving if n in stocks}):
                own = (blob for one in kept if one.group == group.id for blob in one.blobs)
                needed |= _with_unreadable_last_copies(asked, own, stocks.values())
            self._redundancy.last_holders[group.id] = {
                node: min(lost.days)
                for lost in trouble.lost
                for node in group.leaving
                if lost.days and node in stocks and any(_may_have(stocks[node], blob) for blob in lost.blobs)
            }
            leaving = tuple(
                node for node in group.leaving if trouble.surplus[node] or node in needed | unsure
            )
            if group.id not in settled:  # An older upload may yet put a copy on any that isn't gone for good.
                gone = {n for n in group.leaving if n in state.down and state.members[n].state == "draining"}
                leaving = tuple(node for node in group.leaving if node in leaving or node not in gone)
            self._term.handle(events.GroupAudited(group, leaving))
        return dict(audit.troubles)
