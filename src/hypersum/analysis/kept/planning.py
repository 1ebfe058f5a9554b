"""The jobs that find a selection's pieces and have them read, so that the reader never handles a piece.

lists of receipts -> `Plan`, beside each list -> `ReadPlans`, on each team's lead -> the pieces' nodes
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from typing import ClassVar, Generic

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.teams import Cores, Errand, try_errands
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import (
    MAX_PIECES,
    C,
    Outcome,
    Output,
    Probe,
    ReadPieces,
    Run,
    Share,
    Stretch,
    read_all,
)
from hypersum.analysis.kept.order import Capture
from hypersum.analysis.shared.selection import Count, Filter
from hypersum.capture.census import COUNTING_RULE
from hypersum.capture.holes import within
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.plan import records
from hypersum.plan.manifest import ReceiptList
from hypersum.plan.receipt import VOID, Receipt, Segment
from hypersum.plan.stored import LeafEntry
from hypersum.protocol.jobs import JOBS_PER_CORE, JobSite
from hypersum.protocol.messages import PieceSource
from hypersum.protocol.piece_sources import source_of

JOB_PACKETS = 1 << 22  # About a second's work, which is how long another reader's job may wait.


class Planned(Struct, frozen=True, array_like=True, gc=False):
    node: str  # Which has the piece.
    stretch: Stretch  # As if no address were selected.
    leaves: tuple[LeafEntry, ...]  # If there are any, they hold exactly its packets.
    timely: bool  # Whether it may have packets within the conditions' times.

    @property
    def leaves_node(self) -> str:
        """Leaves stay where they were made when their piece is moved."""
        return self.node and next((node for leaf in self.leaves for node in leaf.ref.holders), self.node)


class Scope(Struct, frozen=True, array_like=True):
    """What is wanted of one day."""

    hours: frozenset[int]  # Epoch hours.
    taps: dict[str, int]  # With the reader's number for each.
    conditions: Conditions

    def pieces(
        self, share: Share, tap: str, segment: Segment, node_of: Callable[[str], str], *, alone: bool = False
    ) -> Iterator[Planned]:
        """Nearly all can be read at once, so only a piece read `alone` has what a lost carry would need."""
        pieces = segment.pieces
        for index in range(segment.piece_reaching(share.skip + 1), len(pieces)):
            if (census := (piece := pieces[index]).census).first >= share.end:
                return
            if not (counts := [count for count in census.hours if count.epoch_hour in self.hours]):
                continue
            skip = share.skip if share.skip > census.first else 0
            first, end = skip or census.first, min(share.end, census.end)
            if (holes := within(share.holes, first, end)) == ((first, end),):
                continue
            counted = segment.counted(index, skip) if holes or piece.skip != skip else piece
            leaves, packets = tuple[LeafEntry, ...](), None
            if counted and census.end <= share.end and census.rule == COUNTING_RULE:
                leaves = tuple(leaf for leaf in counted.leaves if leaf.epoch_hour in self.hours)
                packets = sum(each.packets for each in counted.census.hours if each.epoch_hour in self.hours)
            source, holders = _located(segment, index, alone=alone)
            nodes = list(map(node_of, holders)) or [""]
            stretch = Stretch(
                Share(share.capture, first, end, holes),
                self.taps[tap],
                source,
                census.identity if census.end <= share.end and not segment.old else b"",
                tuple(count.epoch_hour for count in counts),
                packets,
            )
            # Of a piece's copies, the one beside its leaves is beside its carry too.
            node = next((node for leaf in leaves for node in leaf.ref.holders if node in nodes), nodes[0])
            timely = any(self.conditions.overlaps(count.first_s, count.last_s) for count in counts)
            yield Planned(node, stretch, leaves, timely)


def _located(segment: Segment, index: int, *, alone: bool) -> tuple[PieceSource | bytes, tuple[str, ...]]:
    """Return how a job names a piece, and the slots that have its first byte."""
    if not segment.stored or segment.refusal:
        return records.encode(segment) if segment.path else b"", ()
    source = source_of(segment, index, with_earlier=alone)
    stripe, shard, *_ = next(source.stored.spans(*source.stretches[-1][:2]), (source.stored.stripes[-1], 0))
    return source, stripe.ref(shard).holders


class Plans(Struct, frozen=True, array_like=True):
    captures: list[Capture]
    totals: dict[int, tuple[int, int]]  # The packets and the fingerprint of each epoch hour.
    runs: list[Run]  # One, with a list of `Planned` between each two marks: each team's, and then the rest.
    strays: list[Share]  # Those that no team has.
    old_hours: set[int] = set()  # An earlier rule counted some of these, so a new count may give other keys.


class Plan(Job[Plans], frozen=True):
    """Find the wanted pieces of some receipts, and deal them to the teams that have them."""

    listed: ReceiptList
    places: tuple[Count, Count]  # In the list, half-open.
    number: Count  # The reader's, for the list's first receipt.
    left_out: frozenset[int]  # By the same numbers.
    scope: Scope
    teams: list[list[str]]
    samples: bool = False  # Whether the leaves' are wanted.
    by_leaves: bool = False  # Whether most pieces need only be looked up in their leaves.
    kept_from: Count = 0  # The captures of lower numbers have expired, even if their bytes are still there.

    def run(self, site: JobSite) -> Plans:
        team_of = {node: at for at, team in enumerate(self.teams) for node in team}
        plans, dealt = Plans([], {}, [], []), [list[Planned]() for _ in range(len(self.teams) + 1)]
        for number, receipt in self._receipts(site):
            plans.captures.append(Capture.of(number, receipt))  # A file may begin in an unwanted hour.
            if not (hours := [count for count in receipt.hours if count.epoch_hour in self.scope.hours]):
                continue
            segment = receipt.segment
            if receipt.rules != (COUNTING_RULE,):
                plans.old_hours.update(count.epoch_hour for count in hours)
            for count in hours:
                packets, fingerprint = plans.totals.get(count.epoch_hour, (0, 0))
                plans.totals[count.epoch_hour] = (
                    packets + count.packets,
                    (fingerprint + count.fingerprint) % 2**64,
                )
            whole = Share(number, receipt.first, segment.end, segment.holes)
            for piece in self.scope.pieces(whole, receipt.tap, segment, site.node_of):
                if not self.samples:
                    piece = replace(piece, leaves=tuple(replace(leaf, samples=()) for leaf in piece.leaves))
                team = team_of.get(piece.node, -1) if segment.is_readable and number >= self.kept_from else -1
                dealt[team_of.get(piece.leaves_node, team) if self.by_leaves and team >= 0 else team].append(
                    piece
                )
        parts, output = list(map(records.encode, dealt)), Output(site)
        output.put(b"".join(parts), *accumulate(map(len, parts), initial=0))
        return replace(plans, runs=output.runs, strays=[piece.stretch.share for piece in dealt[-1]])

    def _receipts(self, site: JobSite) -> Iterator[tuple[int, Receipt]]:
        listed = records.listed_between(records.list_from(map(site.part, self.listed.parts)), *self.places)
        if len(listed) != self.places[1] - self.places[0]:
            raise Corrupt(f"{self.listed.part.ref.blob} lists fewer receipts than its manifest says")
        for number, receipt in enumerate(listed, self.number + self.places[0]):
            if receipt is not VOID and number not in self.left_out and receipt.tap in self.scope.taps:
                yield number, receipt


def fetch_plans(site: JobSite, parts: Sequence[Run]) -> list[Planned]:
    return [piece for data in read_all(site, parts) for piece in records.decode(data, list[Planned])]


class ReadPlans(Job[Outcome], Generic[C], frozen=True):
    """Have each node of a team read its own pieces."""

    queue: ClassVar[None] = None
    team: Cores
    plans: list[Run]
    filter: Filter
    conditions: Conditions
    collector: C

    def run(self, site: JobSite) -> Outcome:
        pieces = fetch_plans(site, self.plans)
        outsiders = {node: 1 for piece in pieces for node in (piece.node, piece.leaves_node)}
        team = outsiders | self.team
        if self.filter != Filter():
            pieces = self._probed(site, team, pieces)
        spared = [p.stretch.selected for p in pieces if not _must_read(p)]
        batches = _batches(team, [(p.node, p) for p in pieces if _must_read(p)], _packets_of, JOB_PACKETS)
        asked = self.filter, self.conditions, self.collector
        errands = [Errand(ReadPieces(tuple(p.stretch for p in own), *asked), [node]) for node, own in batches]
        outcomes = [Outcome(sum(filter(None, spared)), 0, set(), [])]
        for (_, own), outcome in zip(batches, try_errands(site, errands, team), strict=True):
            if isinstance(outcome, NotFound | Corrupt) or type(outcome) is Unavailable:
                outcome = Outcome(0, 0, set(), [], [piece.stretch.share for piece in own])
            elif isinstance(outcome, HypersumError):
                raise outcome
            outcomes.append(outcome)
        return Outcome.of_all(outcomes)

    def _probed(self, site: JobSite, team: Cores, pieces: list[Planned]) -> list[Planned]:
        """Ask the leaves how many packets are selected, which for one host is none in nearly all."""
        counts: dict[Share, int | None] = {}
        useful = [p for p in pieces if p.leaves and not (p.timely and self.filter.keeps_unaddressed)]
        batches = _batches(team, [(piece.leaves_node, piece) for piece in useful], lambda _: 1, MAX_PIECES)
        errands = [
            Errand(Probe([[leaf.ref for leaf in p.leaves] for p in own], self.filter), [node])
            for node, own in batches
        ]
        for (_, own), found in zip(batches, try_errands(site, errands, team), strict=True):
            if not isinstance(found, HypersumError):
                counts.update(zip((piece.stretch.share for piece in own), found, strict=True))
        return [replace(p, stretch=replace(p.stretch, selected=counts.get(p.stretch.share))) for p in pieces]


def _batches(
    team: Cores, pieces: Sequence[tuple[str, Planned]], size: Callable[[Planned], int], most: int
) -> list[tuple[str, list[Planned]]]:
    """Share out each node's pieces among its cores. A folder's are whole files, so they go one by one."""
    by_node = defaultdict[str, list[Planned]](list)
    batches = defaultdict[tuple[str, int], list[Planned]](list)
    for node, piece in pieces:
        by_node[node].append(piece)
    for node, own in by_node.items():
        sizes = list(map(size, own))
        step = min(-(-sum(sizes) // (JOBS_PER_CORE * team[node])), most) if node else 1
        for before, piece in zip(accumulate(sizes, initial=0), own, strict=False):
            batches[node, before // step].append(piece)
    return [(node, own) for (node, _), own in batches.items()]


def _must_read(piece: Planned) -> bool:
    return piece.stretch.selected is None or (piece.stretch.selected > 0 and piece.timely)


def _packets_of(piece: Planned) -> int:
    """A tiny piece counts for more, so that no job has too many."""
    return max(piece.stretch.share.end - piece.stretch.share.skip, JOB_PACKETS // MAX_PIECES)
