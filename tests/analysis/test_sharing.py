"""A lead's scans go to whichever of their holders has room, and come back merged."""

from collections import Counter
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from hypersum.analysis.jobs import requests, sharing, sweep, teams
from hypersum.analysis.jobs.scan import Scan
from hypersum.analysis.query.stats import stats
from hypersum.errors import Unavailable
from hypersum.plan.stored import Ref
from tests.analysis.stores import Memory, ipv4_cells
from tests.support.analysis.fleet import DAY, Fleet, opened

NODES = dict.fromkeys("abcdefghijklmnopqrstuvwxyz", 1)


def site_where(answer):
    """`answer(node, job)` may raise, or return None for a node that never answers."""

    def start(node, job, core):
        asked.append((node, job, core))
        future = Future()
        try:
            if (result := answer(node, job)) is not None:
                future.set_result(result)
        except Unavailable as error:
            future.set_exception(error)
        return future

    return SimpleNamespace(me="a", start=start, asked=(asked := []))


def test_a_holder_that_stands_still_keeps_only_the_jobs_that_it_has(monkeypatch):
    monkeypatch.setattr(teams, "LATE_S", 0)
    site = site_where(lambda node, job: None if node == "a" else job)
    errands = [teams.Errand(job, [*"abc"], among=3) for job in range(30)]
    assert teams.run_errands(site, errands, NODES) == list(range(30))
    assert Counter(node for node, *_ in site.asked)["a"] == 2
    assert len(site.asked) == 32


@pytest.mark.parametrize("dead", ["a", "ab", "abc", "abcd"])
def test_jobs_pass_over_dead_holders_and_fail_when_no_node_is_left(dead):
    def answer(node, job):
        if node in dead:
            raise Unavailable("it is down")
        return job

    errands = [teams.Errand(job, [*"abcd"], among=3) for job in range(30)]
    found = teams.try_errands(site := site_where(answer), errands, NODES)
    assert all(isinstance(one, Unavailable) for one in found) if "d" in dead else found == list(range(30))
    assert any(node == "d" for node, *_ in site.asked) == ("c" in dead)


def test_each_core_of_a_node_gets_a_job_before_any_gets_two():
    site = site_where(lambda _, job: job)
    teams.run_errands(site, [teams.Errand(job, ["a"], core=8, among=1) for job in range(4)], {"a": 4})
    assert {core % 4 for *_, core in site.asked} == {0, 1, 2, 3}


@pytest.mark.parametrize(
    ("cell_bytes", "is_costly", "takers"), [(5, False, 3), (1, False, 12), (5, True, 12)]
)
def test_only_tiles_of_few_bytes_a_cell_are_worth_fetching(cell_bytes, is_costly, takers):
    cells, span = sharing.LEAST_CELLS, ((b"\1", b"\2"),)
    refs = [Ref(str(n), ("a", "b", "c"), 0, cells * cell_bytes) for n in range(40)]
    plan = sharing.Sharing(str, NODES, "abc", is_costly=is_costly)
    runs = plan.runs([[Scan(span, ((ref,),), cells=cells, size=ref.size) for ref in refs]], is_bounded=True)
    shares = plan.shares([run for _, run in runs])
    assert len(shares) >= 3 * sharing.JOBS_EACH
    assert all(takers <= share.among <= takers * 5 // 4 for share in shares)


def test_a_lead_merges_a_result_for_each_holder_and_not_for_each_tile(monkeypatch):
    monkeypatch.setattr(requests, "REMEMBER_CPU_S", 1e9)
    hours, merging, real = {0: [ipv4_cells(range(3000), 5, 2)]}, [], sweep.merged
    expected = stats(opened(Memory().publish(DAY, hours), exclude=["0.0.0.9"]))
    monkeypatch.setattr(sweep, "merged", lambda own, parts: real(own, merging.append(p := [*parts]) or p))
    fleet = Fleet(2, 100).publish(DAY, hours)
    fleet.teams = [{"n0": 1}]
    assert stats(opened(fleet, exclude=["0.0.0.9"])) == expected
    assert max(map(len, merging)) == 1
