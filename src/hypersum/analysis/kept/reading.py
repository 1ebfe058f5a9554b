"""Read every kept packet of a selection once, and check their number against the matrix."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Self, TypeVar

from hypersum.analysis.kept.captures import Found, Kept
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import Collector, Outcome
from hypersum.analysis.kept.planning import ReadPlans
from hypersum.analysis.reader.sites import open_site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Filter, Rollup
from hypersum.analysis.shared.threads import each
from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import InvariantError, Unavailable

T = TypeVar("T")


class Reading(Kept):
    """One question about a view's packets."""

    def __init__(self, view: View, conditions: Conditions | None = None) -> None:
        view.require_all_links("the kept captures can't be read")
        view.require_packets()
        source, self._view = view.store, view
        super().__init__(source, open_site(source), view.selection, view.manifests, conditions)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.site.close()

    def read(self, collector: Collector) -> Found:
        """Each node reads its own pieces. What fails is tried piece by piece, wherever it is by then."""
        by, teams, pool = self._chosen.filter, self.site.teams, ThreadPoolExecutor(1)
        in_matrix = pool.submit(self._in_matrix)
        pool.shutdown(wait=False)
        runs = [run for plans in self.plan() for run in plans.runs]
        jobs = [
            ReadPlans(team, [r.part(*r.marks[at : at + 2]) for r in runs], by, self._conditions, collector)
            for at, team in enumerate(teams)
        ]
        outcome = Outcome.of_all(self.site.run_all(jobs, [next(iter(team)) for team in teams]))
        expected = in_matrix.result()
        # A capture that can't be read doesn't matter if the others have all of the matrix's packets.
        failed = [*outcome.failed, *(share for plans in self._plans for share in plans.strays)]
        again, missing = self.retry(sorted(failed) if outcome.selected != expected else [], collector)
        total = Outcome.of_all([outcome, again])
        if expected is None:  # No matrix says, and each piece was checked by its leaves or its identity.
            expected = 0 if missing else total.selected
        elif total.selected == expected:
            missing = {}
        elif total.selected > expected or not missing:
            raise InvariantError(
                f"the captures hold {total.selected:,} selected packets and the matrix {expected:,}: "
                "run `hypersum verify --deep`"
            )
        return Found(total.selected, total.chosen, expected, total.captures, total.runs, missing)

    def _in_matrix(self) -> int | None:
        if self._chosen.filter == Filter():
            return self.packets()
        # An earlier rule may have given some packets other keys than they get here.
        if self._chosen.taps or any(rule < COUNTING_RULE for m in self._manifests for rule in m.rules):
            return None
        cells, days = self._view.where(rollup=Rollup(), min_packets=1), self._view.manifests
        hours = (tuple(sorted(hour % 24 for hour in scope.hours)) for scope in self._scopes)
        parts = [cells.where(days=(day,), hours=own) for day, own in zip(days, hours, strict=True) if own]
        return sum(each(lambda part: part.totals().packets, parts))


def twice_if_need_be(work: Callable[[], T]) -> T:
    """Scratch has one copy, so a node that fails takes some with it."""
    try:
        return work()
    except Unavailable:
        return work()
