"""The histories that the journal, a backup and what is left of a catalog are states of. No I/O.

Usually one history holds all the others. If a catalog went backwards and was used before anyone noticed,
there are two. Their commits' numbers can be compared only up to where they parted.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from hypersum.control.restore.spill import Layer
from hypersum.control.state.tables import GROUPS
from hypersum.plan import records
from hypersum.plan.changes import in_turn
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.journal import Batch

UPGRADED = "upgraded"  # The last commit before this release first ran the catalog.


class FoundBatch(Batch, frozen=True):
    """One with its parts. Its `changes` lack the receipts that its `layers` have put aside."""

    layers: Sequence[Layer] = ()
    lacks_parts: bool = False

    @classmethod
    def of(cls, batch: Batch, layers: Sequence[Layer], *, lacks_parts: bool = False) -> "FoundBatch":
        changes = in_turn(layer.rest for layer in layers)
        return cls(batch.term_id, batch.after, batch.through, batch.lineage, changes, (), layers, lacks_parts)


@dataclass(frozen=True)
class Past:
    """The commits that lead up to a batch."""

    lineage: Lineage
    head: Witness

    @classmethod
    def of(cls, batch: Batch) -> "Past":
        return cls(records.decode(batch.lineage, Lineage), _end(batch))

    @cached_property
    def ends(self) -> Mapping[str, int]:
        """The last commit of each term that it can name."""
        return {end.term_id: end.commit for end in (*self.lineage.ends, self.head)}

    def names(self, seen: Witness) -> bool:
        return seen.commit <= self.ends.get(seen.term_id, -1)

    def includes(self, seen: Witness) -> bool:
        """Whether it has that commit, or can't tell any more."""
        return self.names(seen) or seen.commit <= self.lineage.forgotten


@dataclass(frozen=True)
class History:
    entries: Mapping[str, bytes]
    past: Past
    gap: int = 0  # The last commit of which the batch is missing, if no later checkpoint has been found.
    told: bool = True  # It has batches of its own, and so may have answered somebody since it parted.
    batches: Sequence[FoundBatch] = ()  # All that were found of its past.
    is_present: bool = False  # It is the catalog's own, and so was the last to delete anything.
    layers: Sequence[Layer] = ()  # They have its receipts.

    @property
    def whole(self) -> bool:
        return not self.gap

    @cached_property
    def _groups(self) -> set[str]:
        return {key for key in self.entries if key.startswith(GROUPS)}

    def is_foreign_to(self, other: "History") -> bool:
        """Whether they were founded apart. Groups' ids are drawn at random, and never dropped."""
        if not (self.past.lineage.forgotten or other.past.lineage.forgotten):
            return self.past.ends.keys().isdisjoint(other.past.ends)
        known = self.whole and other.whole and self._groups and other._groups
        return bool(known) and self._groups.isdisjoint(other._groups)

    def parted_from(self, other: "History") -> int | None:
        """Return the last commit that both have, or None if that is too long ago to tell."""
        ours, theirs = self.past.ends, other.past.ends
        shared = (min(ours[term], theirs[term]) for term in ours.keys() & theirs.keys())
        return max(shared, default=0 if self.is_foreign_to(other) else None)

    def was_upgraded_within(self, other: "History") -> bool:
        """Whether the other has every commit that an earlier release made in this one."""
        if not (last := self.entries.get(UPGRADED)):
            return False
        return last == other.entries.get(UPGRADED) or other.past.names(records.decode(last, Witness))

    def left_first(self, other: "History") -> bool:
        """Whether the other has every commit that this one made in the terms that they share."""
        return all(end <= other.past.ends.get(term, end) for term, end in self.past.ends.items())


def _end(batch: Batch) -> Witness:
    return Witness(batch.term_id, batch.through)


def histories(
    current: FoundBatch, batches: Sequence[FoundBatch], witnesses: Collection[Witness]
) -> list[History]:
    """Return first the one that most of the objecting nodes saw, and the present catalog last."""
    own, pasts = Past.of(current), list[Past]()
    if any(seen.commit <= own.lineage.forgotten for seen in witnesses):  # See `Lineage.has_skipped`.
        own = Past(replace(own.lineage, forgotten=min(own.lineage.skipped[0], own.lineage.horizon)), own.head)
    for batch in sorted(batches, key=lambda batch: -batch.through):
        if not any(past.includes(_end(batch)) for past in (own, *pasts)):
            pasts.append(Past.of(batch))
    pasts.sort(key=lambda past: -sum(seen.term_id in past.ends for seen in witnesses))
    lost = [_replay(past, [batch for batch in batches if past.includes(_end(batch))]) for past in pasts]
    told = any(own.names(end) and not any(past.names(end) for past in pasts) for end in map(_end, batches))
    return [*lost, History(current.changes.puts, own, told=told, is_present=True, layers=current.layers)]


def common_past(found: Sequence[History]) -> History:
    """Return records that all of several histories once had. The journal may not show the last of those."""
    pasts, batches = [one.past for one in found], (batch for one in found for batch in one.batches)
    since = max(past.lineage.forgotten for past in pasts)  # A restore may have numbered receipts anew.
    shared = [b for b in batches if b.through > since and all(past.names(_end(b)) for past in pasts)]
    return _replay(pasts[0], shared if len(found) > 1 else ())


def replayed(batches: Sequence[FoundBatch]) -> list[FoundBatch]:
    """Return the last checkpoint, if there is one, and the batches that go further, in order.

    A checkpoint that lacks a part serves only where nothing whole goes on from the batches before it.
    """
    checkpoints = (batch for batch in batches if not batch.after)
    run = sorted(checkpoints, key=lambda batch: (batch.lacks_parts, -batch.through))[:1]
    for batch in sorted(batches, key=lambda batch: (batch.through, batch.after)):
        reached = run[-1].through if run else -1
        has_better = batch.lacks_parts and any(
            one.after <= reached < one.through and not one.lacks_parts for one in batches
        )
        if batch.through > reached and not has_better:
            run.append(batch)
    return run


def _replay(past: Past, batches: Sequence[FoundBatch]) -> History:
    run, reached, gap = replayed(batches), 0, 0
    for batch in run:
        gap = batch.through if batch.lacks_parts else batch.after if batch.after > reached else gap
        reached = batch.through
    gap = max([gap, *(batch.through for batch in batches if batch.through > reached)])
    entries = in_turn(batch.changes for batch in run).puts
    return History(entries, past, gap, batches=batches, layers=[one for b in run for one in b.layers])
