"""The kept captures behind a selection: which pieces to read, and how to read those that failed."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import TypeVar

from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import Collector, Outcome, ReadPieces, Run, Share
from hypersum.analysis.kept.order import Capture, files_of
from hypersum.analysis.kept.planning import Plan, Plans, Scope
from hypersum.analysis.reader.receipts import Receipts
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.forks import Lock
from hypersum.periods import start_s
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import Receipt
from hypersum.store.source import Source

T = TypeVar("T")

PLAN_BYTES = 400_000  # Of a list of receipts, in one job, which then takes about 30 ms.
MAX_RETRIES = 64  # At once.


@dataclass(frozen=True)
class Found:
    selected: int
    chosen: int
    expected: int  # What `selected` must be, or 0 if that is unknown.
    captures: set[int]
    runs: list[Run]
    missing: dict[int, str]  # Why each capture that matters can't be read.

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


class Kept:
    """The captures behind a selection, numbered by day and receipt."""

    def __init__(
        self,
        source: Source,
        site: Here,
        chosen: Selection,
        manifests: Mapping[str, Manifest],
        conditions: Conditions | None = None,
    ) -> None:
        self._source, self.site, self._chosen = source, site, chosen
        self._manifests, self._conditions = list(manifests.values()), conditions or Conditions()
        self._firsts = list(accumulate((manifest.cutoff for manifest in self._manifests), initial=0))
        known = {tap for manifest in self._manifests for tap in manifest.taps}
        self.taps = sorted(known & set(chosen.taps or known))
        numbers, self._scopes = {tap: number for number, tap in enumerate(self.taps)}, list[Scope]()
        for day in manifests:
            starts = (start_s(day) + 3600 * hour for hour in chosen.hours_of(day))
            hours = frozenset(at // 3600 for at in starts if self._conditions.overlaps(at, at + 3599))
            self._scopes.append(Scope(hours, numbers, self._conditions))
        self._plans: list[Plans] = []
        self._receipts: dict[int, Receipts] = {}
        self._listing, self._at_once = Lock(), min(sum(site.cores.values()), MAX_RETRIES)

    def plan(self, *, samples: bool = False) -> list[Plans]:
        """Have the nodes that hold the lists of receipts find the pieces."""
        site, jobs, nodes, load = self.site, list[Plan](), list[str | None](), Counter[str]()
        teams, by_leaves = list(map(list, site.teams)), not self._chosen.filter.keeps_unaddressed
        for manifest, scope, first in zip(self._manifests, self._scopes, self._firsts, strict=False):
            if (count := sum(listed.count for listed in manifest.lists)) != manifest.cutoff:
                raise Corrupt(f"{manifest.day}: its manifest lists {count} receipts, not {manifest.cutoff}")
            kept_from = first + manifest.expired
            left_out = frozenset(first + number - 1 for number in manifest.left_out)
            for listed in manifest.lists if scope.hours else ():
                holders = [n for n in map(site.node_of, listed.part.ref.holders) if n in site.cores]
                ways = min(-(-listed.part.ref.size // PLAN_BYTES), len(holders))
                for at in range(0, listed.count, step := -(-listed.count // (ways or 1)) or 1):
                    places = at, min(at + step, listed.count)
                    jobs.append(
                        Plan(listed, places, first, left_out, scope, teams, samples, by_leaves, kept_from)
                    )
                    nodes.append(min(holders, key=load.__getitem__, default=None))
                    load[nodes[-1] or ""] += 1
                first += listed.count
        found = site.try_all(list(zip(jobs, nodes, strict=True)), until_failure=True)
        if failure := next((plans for plans in found if isinstance(plans, HypersumError)), None):
            raise failure
        self._plans = [plans for plans in found if isinstance(plans, Plans)]
        return self._plans

    def packets(self) -> int:
        """Return how many the matrices have in the selected hours, whatever their addresses."""
        periods = (
            (m, hour % 24)
            for m, scope in zip(self._manifests, self._scopes, strict=True)
            for hour in scope.hours
        )
        if self._chosen.taps:
            return sum(m.taps[tap].packets[hour] for m, hour in periods for tap in self.taps if tap in m.taps)
        return sum(m.periods[hour].packets for m, hour in periods if hour in m.periods)

    def files(self, wanted: Container[int]) -> list[list[Capture]]:
        """Return the wanted captures of each file that has any, by tap and by the file's earliest second."""
        files = files_of(capture for plans in self._plans for capture in plans.captures)
        return [own for file in files if (own := [one for one in file if one.number in wanted])]

    def retry(self, shares: Sequence[Share], collector: Collector) -> tuple[Outcome, dict[int, str]]:
        """Read pieces one by one, as the catalog now has them. Also say why any capture is gone."""
        outcomes, missing = list[Outcome](), dict[int, str]()

        def read(share: Share) -> None:
            if share.capture not in missing:
                try:
                    outcomes.extend(self._read_alone(share, collector))
                except NotFound as error:
                    missing[share.capture] = str(error)

        each(read, shares, self._at_once)
        return Outcome.of_all(outcomes), dict(sorted(missing.items()))

    def _read_alone(self, share: Share, collector: Collector) -> list[Outcome]:
        def read(current: Receipt) -> list[Outcome]:
            outcomes, by, scope = [], self._chosen.filter, self._scopes[day]
            for piece in scope.pieces(share, receipt.tap, current.segment, self.site.node_of, alone=True):
                stretch = piece.stretch.uncounted()
                if stretch.share.end == own.end and not receipt.segment.old:  # Even in a stand-in.
                    stretch = replace(stretch, identity=own.identity)
                outcomes.append(
                    self._run(ReadPieces((stretch,), by, self._conditions, collector), piece.node)
                )
            return outcomes

        day, listed, receipt = self._receipt(share.capture)
        own = receipt.segment.pieces[receipt.segment.piece_reaching(share.end)].census
        try:
            return listed.or_in_a_copy(listed.use_or_compacted, receipt, read)
        except HypersumError as error:
            origin = receipt.segment.origin
            raise error if origin in str(error) else type(error)(f"{origin}: {error}") from None

    def _run(self, job: Job[T], node: str) -> T:
        (result,) = self.site.try_all([(job, node if node in self.site.cores else None)])
        if isinstance(result, HypersumError):
            raise result
        return result

    def _receipt(self, number: int) -> tuple[int, Receipts, Receipt]:
        """Return a capture's day among those selected, that day's receipts, and its own."""
        day = bisect_right(self._firsts, number) - 1
        with self._listing:
            if day not in self._receipts:
                self._receipts[day] = Receipts(self._source, self._manifests[day])
        return day, self._receipts[day], self._receipts[day].listed[number - self._firsts[day]]
