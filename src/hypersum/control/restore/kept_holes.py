"""Which records a restored capture leaves out, if release 0.8.0 or 0.9.0 found them in another file too.

Such a release recorded each *run* that two files have in common, and made it a hole in the later one
(`plan/old_holes.py`). Two histories may have taken the two in opposite orders, or only one of them. So a
capture keeps its holes, unless its day's receipt of the other file leaves the whole run out as well. And it
gets a hole wherever the day adds the other file's records of a run. No file is read for this.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.holes import NO_END, Holes
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Common, Segment
from hypersum.plan.strays import number_of


class Runs:
    """All that the histories which lost have recorded of one day's runs and shared beginnings."""

    def __init__(self) -> None:
        # By a capture's key, and by its `sure_file`, since appends may have been compacted under a new key.
        self._runs = defaultdict[str | bytes, dict[Common, None]](dict)
        self._shared = defaultdict[str, dict[str, int]](dict)

    def note(self, segment: Segment) -> None:
        """Take in what one of their receipts knows."""
        for run in segment.commons:
            self._runs[segment.key][run] = None
            for name in run.other, run.file:
                self._runs[name][run.seen_from(segment)] = None
        for fact in segment.comparisons:
            self._shared[segment.key][fact.other] = self._shared[fact.other][segment.key] = fact.shared

    def of(self, segment: Segment, *, is_compacted: bool) -> list[Common]:
        """Return a capture's runs, with those of the copies whose beginning it shares."""
        ends = dict[str | bytes, int]([*self._shared[segment.key].items(), (segment.key, NO_END)])
        if is_compacted:
            ends[segment.sure_file] = NO_END
        runs = (_before(run, end) for name, end in ends.items() for run in self._runs.get(name, ()))
        return [run for run in dict.fromkeys(runs) if holes.within(run.ours, segment.first, segment.end)]

    def with_holes(self, own: Segment, runs: Sequence[Common], ledgers: Mapping[int, Ledger]) -> Segment:
        """Return one day's copy of a capture with the holes that it needs now. Days go by their numbers."""
        [day] = map(number_of, own.days)
        new, kept, dropped = (list[tuple[int, int]]() for _ in range(3))
        for run in runs:
            for ours, theirs, their_day in _parts(run, day):
                index = (ledger := ledgers[their_day]).index_of(run.other)
                is_left = index is not None and not holes.without(
                    theirs, ledger.receipts[index].segment.holes
                )
                (dropped if is_left else kept).extend(ours)
                new += _paired(ours, theirs, self._added(ledger, run.other))
        staying = holes.without(own.holes, holes.without(holes.joined(dropped), holes.joined(kept)))
        commons = tuple(dict.fromkeys((*own.commons, *runs)))
        return replace(own, holes=holes.joined((*staying, *new)), commons=commons)

    def _added(self, ledger: Ledger, key: str) -> Holes:
        """Return the records of a capture that a day adds, by its receipt or by those of its beginnings."""
        found = list[tuple[int, int]]()
        for copy, shared in {**self._shared[key], **dict(ledger.shared_with(key)), key: NO_END}.items():
            if (index := ledger.index_of(copy)) is not None:
                segment = (receipt := ledger.receipts[index]).segment
                found += holes.without(
                    holes.within(((receipt.first, segment.end),), 0, shared), segment.holes
                )
        return holes.joined(found)


def _before(run: Common, end: int) -> Common:
    begun = (one for one in run.crossings if one.ours < end)
    crossings = tuple(replace(one, packets=min(one.packets, end - one.ours)) for one in begun)
    return replace(run, ours=holes.within(run.ours, 0, end), crossings=crossings)


def _parts(run: Common, day: int) -> Iterator[tuple[Holes, Holes, int]]:
    """Yield a run's ranges in each file, with the day of the other's. A `Crossing` has another day."""
    ours = [(one.ours, one.ours + one.packets) for one in run.crossings]
    theirs = [(one.theirs, one.theirs + one.packets) for one in run.crossings]
    yield holes.without(run.ours, holes.joined(ours)), holes.without(run.theirs, holes.joined(theirs)), day
    for one, own, its in zip(run.crossings, ours, theirs, strict=True):
        if one.our_day == day:
            yield (own,), (its,), one.their_day


def _paired(ours: Holes, theirs: Holes, some: Holes) -> Iterator[tuple[int, int]]:
    """Yield the ranges of our records whose pairs are among some of theirs. The nth pairs with the nth."""
    for first, end in some:
        lo, hi = (holes.size(holes.within(theirs, 0, edge)) for edge in (first, end))
        for own_first, own_end in ours:
            yield from holes.within(((own_first + lo, own_first + hi),), own_first, own_end)
            lo, hi = lo - (own_end - own_first), hi - (own_end - own_first)
