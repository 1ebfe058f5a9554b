"""Read every kept packet of a selection once, and check their number against the matrix."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, groupby
from typing import TYPE_CHECKING, NamedTuple, TypeVar

from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import (
    MAX_PIECES,
    Collector,
    Outcome,
    Probe,
    ReadPieces,
    Run,
    Stretch,
)
from hypersum.analysis.kept.sites import Here, open_site
from hypersum.analysis.receipts import NotKept, Receipts
from hypersum.analysis.selection import Filter, Rollup, Selection
from hypersum.analysis.threads import each
from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import Corrupt, HypersumError, InvariantError, NotFound, Unavailable
from hypersum.periods import start_s
from hypersum.plan.receipt import Receipt, Ref, Segment
from hypersum.store.source import Source

if TYPE_CHECKING:
    from hypersum.analysis.view import View

T = TypeVar("T")

JOB_PACKETS = 1 << 21  # Under a second's work, so that idle nodes can take over a slow one's last jobs.
MAX_JOBS = 6000  # Each costs the reader a millisecond or two, so a larger day gets larger jobs.


class Capture(NamedTuple):
    receipt: Receipt
    listed: Receipts
    hours: tuple[int, ...]  # The selected epoch hours that it adds to.


class Share(NamedTuple):
    """A capture's packets from `skip` up to `end`. Its pieces may change meanwhile, but these don't."""

    capture: int
    skip: int
    end: int


@dataclass
class Found:
    selected: int = 0
    chosen: int = 0
    expected: int = 0  # What `selected` must be.
    captures: set[int] = field(default_factory=set)
    runs: list[Run] = field(default_factory=list)
    missing: dict[int, str] = field(default_factory=dict)  # Why each capture that matters can't be read.

    def take(self, outcome: Outcome) -> None:
        self.selected += outcome.selected
        self.chosen += outcome.chosen
        self.captures |= outcome.captures
        self.runs += outcome.runs

    def require_all(self) -> None:
        if self.missing:
            lost = f"{self.expected - self.selected:,} of the {self.expected:,}" if self.expected else "some"
            raise NotFound(
                f"{lost} selected packets are in captures that have expired or can't be read: "
                f"{self.cause}: select other hours, or read the matrices with `host` or `query`"
            )

    @property
    def cause(self) -> str:
        return f"{next(iter(self.missing.values()))} (1 of {len(self.missing):,} such captures)"


class Reading:
    """The captures behind a selection, numbered tap by tap in order of time."""

    def __init__(self, days: Mapping[str, Receipts], chosen: Selection, conditions: Conditions) -> None:
        self._filter, self._conditions = chosen.filter, conditions
        self.captures: list[Capture] = []
        self.hours: dict[str, tuple[int, ...]] = {}
        for day, listed in days.items():
            starts = {hour: start_s(day) + 3600 * hour for hour in chosen.hours}
            self.hours[day] = tuple(h for h, at in starts.items() if conditions.overlaps(at, at + 3599))
            wanted = {starts[hour] // 3600 for hour in self.hours[day]}
            for receipt in listed.included:
                hours = tuple(count.epoch_hour for count in receipt.hours if count.epoch_hour in wanted)
                if hours and (not chosen.taps or receipt.tap in chosen.taps):
                    self.captures.append(Capture(receipt, listed, hours))
        self.captures.sort(key=_order(self.captures))
        self.taps = sorted({capture.receipt.tap for capture in self.captures})

    def packets(self) -> int:
        """Return how many the receipts have in the selected hours."""
        counts = ((count, capture.hours) for capture in self.captures for count in capture.receipt.hours)
        return sum(count.packets for count, hours in counts if count.epoch_hour in hours)

    def leaves(self) -> Iterator[tuple[Share, list[Ref]]]:
        """Yield each piece's share and leaves. Packets that have no leaves must be counted again."""
        for number, (receipt, _, _) in enumerate(self.captures):
            whole = Share(number, receipt.first, receipt.segment.end)
            yield from ((share, leaves) for _, share, leaves in self._pieces(whole, receipt.segment))

    def _pieces(self, share: Share, segment: Segment) -> Iterator[tuple[int, Share, list[Ref]]]:
        """Yield the index, share and leaves of each piece that has selected hours. A day has 100,000."""
        (capture, first, end), hours = share, self.captures[share.capture].hours
        for index in range(segment.piece_reaching(first + 1), len(segment.pieces)):
            if (census := segment.pieces[index].census).first >= end:
                return
            if not [count for count in census.hours if count.epoch_hour in hours]:
                continue
            skip, piece = first if first > census.first else 0, segment.pieces[index]
            counted = piece if piece.skip == skip else segment.counted(index, skip)
            exact = counted.leaves if counted and census.end <= end and census.rule == COUNTING_RULE else ()
            leaves = [leaf.ref for leaf in exact if leaf.epoch_hour in hours]
            yield index, Share(capture, skip or census.first, min(end, census.end)), leaves

    def _stretches(
        self, site: Here, share: Share, segment: Segment, *, alone: bool = False
    ) -> Iterator[tuple[Stretch, Ref | None]]:
        receipt, _, hours = self.captures[share.capture]
        for index, (capture, skip, end), leaves in self._pieces(share, segment):
            census = segment.pieces[index].census
            counts = [count for count in census.hours if count.epoch_hour in hours]
            source, near = site.locate(segment, index, alone=alone)
            stretch = Stretch(
                capture,
                self.taps.index(receipt.tap),
                source,
                skip,
                end,
                census.identity if end == census.end and not segment.old else b"",
                tuple(count.epoch_hour for count in counts),
                tuple(leaves),
                any(self._conditions.overlaps(count.first_s, count.last_s) for count in counts),
            )
            yield stretch, near

    def _worth_reading(self, site: Here) -> list[Share]:
        """Leave out the pieces whose leaves have no selected cell, which for one host is nearly all."""
        if self._filter.keeps_unaddressed:
            return [share for share, _ in self.leaves()]
        worth, by_holder = list[Share](), defaultdict[tuple[str, ...], list[tuple[Share, list[Ref]]]](list)
        for share, leaves in self.leaves():
            if leaves:
                by_holder[leaves[0].holders].append((share, leaves))
            else:
                worth.append(share)
        batches = list[list[tuple[Share, list[Ref]]]]()
        for own in by_holder.values():
            batches += _batches(site, site.node_of(own[0][1][0]), own, [1] * len(own), MAX_PIECES)
        jobs = [(Probe([leaves for _, leaves in batch], self._filter), batch[0][1][0]) for batch in batches]
        for batch, marks in zip(batches, site.try_all(jobs), strict=True):
            worth += (
                share for at, (share, _) in enumerate(batch) if isinstance(marks, HypersumError) or marks[at]
            )
        return sorted(worth)

    def read(self, site: Here, collector: Collector, shares: Sequence[Share] | None = None) -> Found:
        """Each node reads its own pieces. What fails is tried piece by piece, wherever it is by then."""
        found, again = Found(), list[Share]()
        by_node = defaultdict[str, list[tuple[Stretch, Ref | None]]](list)
        for share in self._worth_reading(site) if shares is None else shares:
            segment = self.captures[share.capture].receipt.segment
            if not (segment.stored or segment.path):
                again.append(share)
                continue
            for stretch, near in self._stretches(site, share, segment):
                by_node[site.node_of(near)].append((stretch, near))
        batches = list[list[tuple[Stretch, Ref | None]]]()
        most = max(JOB_PACKETS, sum(s.end - s.skip for own in by_node.values() for s, _ in own) // MAX_JOBS)
        for node, own in by_node.items():
            sizes = [max(stretch.end - stretch.skip, -(-most // MAX_PIECES)) for stretch, _ in own]
            batches += _batches(site, node, own, sizes, most)
        jobs = [(self._job([stretch for stretch, _ in batch], collector), batch[0][1]) for batch in batches]
        for (job, _), outcome in zip(jobs, site.try_all(jobs), strict=True):
            if isinstance(outcome, Outcome):
                found.take(outcome)
            elif isinstance(outcome, NotFound | Corrupt) or type(outcome) is Unavailable:
                again += (Share(stretch.capture, stretch.skip, stretch.end) for stretch in job.stretches)
            else:
                raise outcome
        retried = each(
            lambda share: self._retry(site, share, collector), again, min(sum(site.cores.values()), 64)
        )
        for share, outcomes in zip(again, retried, strict=True):
            if isinstance(outcomes, str):
                found.missing[share.capture] = outcomes
            else:
                for one in outcomes:
                    found.take(one)
        return found

    def _job(self, stretches: Sequence[Stretch], collector: Collector) -> ReadPieces[Collector]:
        return ReadPieces(tuple(stretches), self._filter, self._conditions, collector)

    def _retry(self, site: Here, share: Share, collector: Collector) -> list[Outcome] | str:
        def read(current: Receipt) -> list[Outcome]:
            pieces = self._stretches(site, share, current.segment, alone=True)
            return [site.run(self._job([stretch], collector), near) for stretch, near in pieces]

        receipt, listed, _ = self.captures[share.capture]
        origin = receipt.segment.origin
        try:
            try:
                return listed.use(receipt, read)
            except NotKept:
                if not (compacted := listed.compacted(receipt)):
                    raise
                return listed.use(compacted, read)
        except NotFound as error:
            return str(error) if origin in str(error) else f"{origin}: {error}"
        except HypersumError as error:
            raise type(error)(f"{origin}: {error}") from error

    def check(self, view: "View", found: Found) -> Found:
        """A capture that is gone doesn't matter if the others have all of the matrix's packets."""
        if view.selection.filter == Filter():
            found.expected = self.packets()
        elif view.selection.taps:  # No matrix is stored for a tap, and each piece was checked by its leaves.
            found.expected = 0 if found.missing else found.selected
            return found
        else:
            cells = view.where(rollup=Rollup(), min_packets=1)
            parts = [cells.where(days=(day,), hours=hours) for day, hours in self.hours.items() if hours]
            found.expected = sum(each(lambda part: part.totals().packets, parts))
        if found.selected == found.expected:
            found.missing.clear()
        elif found.selected > found.expected or not found.missing:
            raise InvariantError(
                f"the captures hold {found.selected:,} selected packets and the matrix {found.expected:,}: "
                "run `hypersum verify --deep`"
            )
        return found


def all_taps(view: "View") -> Source:
    """Return the store itself, where a view of some taps has only a stand-in."""
    return getattr(view.source, "all_taps", view.source)


def start(view: "View", conditions: Conditions) -> tuple[Reading, Here]:
    """The site must be closed."""
    source = all_taps(view)
    listed = each(lambda manifest: Receipts(source, manifest), list(view.manifests.values()))
    return Reading(dict(zip(view.manifests, listed, strict=True)), view.selection, conditions), open_site(
        source
    )


def twice_if_need_be(work: Callable[[], T]) -> T:
    """Scratch has one copy, so a node that fails takes some with it."""
    try:
        return work()
    except Unavailable:
        return work()


def _batches(site: Here, node: str, items: Sequence[T], sizes: Sequence[int], most: int) -> Iterator[list[T]]:
    """Share out one node's pieces among its cores. A folder's are whole files, so they go one by one."""
    step = min(-(-sum(sizes) // site.cores.get(node, 1)), most) if node else 1
    placed = zip(accumulate(sizes, initial=0), items, strict=False)
    return ([item for _, item in own] for _, own in groupby(placed, lambda pair: pair[0] // step))


def _order(captures: Sequence[Capture]) -> Callable[[Capture], tuple[object, ...]]:
    """The appends of one file stay together and in order, whatever its clock did."""

    def file_of(capture: Capture) -> tuple[int, str, bytes]:
        return capture.hours[0] // 24, capture.receipt.tap, capture.receipt.segment.head

    began: dict[tuple[int, str, bytes], tuple[int, str]] = {}
    for capture in captures:
        own = capture.receipt.hours[0].first_s, capture.receipt.name
        began[file_of(capture)] = min(own, began.get(file_of(capture), own))
    return lambda c: (c.receipt.tap, began[file_of(c)], file_of(c), c.receipt.first, c.receipt.name)
