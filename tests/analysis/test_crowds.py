"""A crowd's wide questions stand still during a close, in every role, and their work isn't repeated."""

import asyncio
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import Future
from contextlib import nullcontext
from itertools import count
from math import inf
from types import SimpleNamespace

import numpy as np
import pytest

from hypersum.analysis.jobs import scan_slices, sweep, teams
from hypersum.analysis.jobs.reductions import Tally
from hypersum.analysis.jobs.scan import Recipe, Scan
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.query.stats import stats
from hypersum.analysis.reader.sites import Here
from hypersum.client import reader
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JOBS_PER_CORE
from hypersum.server import jobs
from tests.analysis.stores import ipv4_cells
from tests.support.analysis.fleet import DAY, SCANNER, Fleet, opened
from tests.support.kept.jobs import QUERY, node_with

OTHER = "f" * 16


@pytest.mark.parametrize("wait", ["pause", "stand_back"])
def test_a_job_beside_another_reader_s_waits_for_as_long_as_the_cluster_stands_back(monkeypatch, wait):
    looks, release, ended = threading.Semaphore(0), threading.Event(), threading.Semaphore(0)
    monkeypatch.setattr(jobs, "CLOSE_S", 0)
    monkeypatch.setattr(jobs, "QUICK_S", -inf)
    monkeypatch.setattr(jobs, "sleep", lambda _: (looks.release(), release.wait(0.01)))

    def run(job, site):
        if not job:
            return release.wait(60)
        try:
            with site.turn("core"):
                return getattr(site, wait)()
        finally:
            ended.release()

    async def begin_to_wait(runner):
        job = asyncio.ensure_future(runner.run(QUERY, b"wide"))
        while looks.acquire(blocking=False):
            pass
        for _ in range(3):
            assert await asyncio.to_thread(looks.acquire, timeout=20)
        assert not job.done()
        return job

    async def scenario():
        runner = jobs.Jobs(node := node_with(run))
        node.storage.follower.stands_back = True
        await runner.run(QUERY, b"a lone question")
        assert ended.acquire(blocking=False) and not looks.acquire(blocking=False)
        other = asyncio.ensure_future(runner.run(OTHER, b""))
        (await begin_to_wait(runner)).cancel()
        assert await asyncio.to_thread(ended.acquire, timeout=20)  # Its reader has gone.
        job = await begin_to_wait(runner)
        node.storage.follower.stands_back = False
        await job
        release.set()
        await other

    try:
        asyncio.run(scenario())
    finally:
        release.set()


@pytest.mark.parametrize(
    ("work_s", "round_s", "turn_s", "equal_s", "ends_s"),
    [(0.5, 0, 0, 0, 0.5), (0.5, 3, 0, 0, 3.5), (0.5, 0, 3, 0, 3.5), (0.5, 0, 0, 3, 3.5), (1.5, 0, 0, 0, 15)],
)
def test_beside_another_reader_a_quick_job_waits_only_for_the_round(
    monkeypatch, work_s, round_s, turn_s, equal_s, ends_s
):
    """The cluster stands back for 15 s, as it does again and again beside ordinary uploads."""
    clock, release = SimpleNamespace(now_s=0), threading.Event()

    def spend(seconds):
        clock.now_s += seconds
        node.storage.follower.stands_back = clock.now_s < 15

    def run(job, site):
        if not job:
            return release.wait(60)
        spend(equal_s)  # For an equal job's answer, which turns out not to be kept.
        with site.turn("lead"):
            site.stand_back()
            spend(work_s)
            site.stand_back()

    async def scenario():
        runner = jobs.Jobs(node)
        runner.is_closing = lambda: clock.now_s < round_s
        runner.queues["lead"] = SimpleNamespace(taken=lambda *_: nullcontext(spend(turn_s)))
        other = asyncio.ensure_future(runner.run(OTHER, b""))
        await asyncio.sleep(0)
        try:
            await runner.run(QUERY, b"wide")
        finally:
            release.set()
        await other

    node = node_with(run)
    monkeypatch.setattr(jobs, "monotonic", lambda: clock.now_s)
    monkeypatch.setattr(jobs, "sleep", spend)
    asyncio.run(scenario())
    assert clock.now_s == pytest.approx(ends_s, abs=1.5 * jobs.LOOK_S)


def test_scans_that_stand_still_hand_their_core_to_a_quick_one_and_then_stand_still_again(monkeypatch):
    stood, scans = defaultdict(threading.Event), []
    monkeypatch.setattr(jobs, "sleep", lambda _: (stood[threading.get_ident()].set(), time.sleep(0.001)))

    def run(job, site):
        for _ in range(1 if job == b"quick" else 1000):
            with site.turn("core"):
                site.stand_back()
                scans.append(job)

    async def until_all_stand():
        stood.clear()
        while len(stood) < JOBS_PER_CORE:
            await asyncio.sleep(0.001)

    async def scenario():
        runner = jobs.Jobs(node := node_with(run))
        node.storage.follower.stands_back = True
        steady = asyncio.gather(*(runner.run(OTHER, b"steady", True) for _ in range(JOBS_PER_CORE)))
        try:
            async with asyncio.timeout(60):
                await until_all_stand()
                await runner.run(QUERY, b"quick")
                await until_all_stand()
            assert b"quick" in scans and not steady.done()
        finally:
            node.storage.follower.stands_back = False
            await steady

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("takes_s", "first_steady"), [([6, 0.1, 0.1, 0.1], None), ([0.4] * 12, 8), ([5] * 6, 4)]
)
def test_a_reader_is_steady_by_its_asking_and_not_by_one_long_wait(monkeypatch, takes_s, first_steady):
    clock, paths = SimpleNamespace(now_s=100), []
    monkeypatch.setattr(reader, "monotonic", lambda: clock.now_s)
    monkeypatch.setattr(reader.Requester, "__init__", lambda *_, **__: None)
    monkeypatch.setattr(
        reader, "Race", lambda _, ask, __: SimpleNamespace(run=lambda *_, **__: ask("a", print))
    )

    def post(*_):
        clock.now_s += takes_s[len(paths) - 1]

    client = reader.Reader("")
    vars(client).update(_asker=lambda path, *_: paths.append(path) or post, _suspects=None, _patience_s=0)
    for _ in takes_s:
        client.run_job(QUERY, b"", bool)
    assert next((at for at, path in enumerate(paths) if path.endswith("?steady")), None) == first_steady


@pytest.mark.parametrize("why", ["steady", "crowded", "neither"])
def test_a_job_that_gives_way_has_its_jobs_on_other_nodes_do_so(monkeypatch, why):
    monkeypatch.setattr(jobs, "QUICK_S", -inf)
    routes, release, part = [], threading.Event(), SimpleNamespace(encoded=lambda: b"part", decoded=bytes)

    async def exchange(_line, _method, route, _body):
        routes.append(route)
        yield records.encode((200, b""))

    def run(job, site):
        return site.ask("b", part) if job else release.wait(60)

    async def scenario():
        runner = jobs.Jobs(node := node_with(run))
        vars(node.storage.follower).update(
            layout=SimpleNamespace(members={"b": SimpleNamespace(endpoint="b")}),
            down=(),
            peers=SimpleNamespace(line=lambda *_, **__: nullcontext(), exchange=exchange),
        )
        other = asyncio.ensure_future(runner.run(OTHER if why == "crowded" else QUERY, b""))
        await asyncio.sleep(0)
        await runner.run(QUERY, b"lead", why == "steady")
        release.set()
        await other

    try:
        asyncio.run(scenario())
    finally:
        release.set()
    assert [route.endswith("steady") for route in routes] == [why != "neither"]


def test_a_scan_that_has_begun_looks_for_a_close_before_it_computes(monkeypatch):
    calls = []
    monkeypatch.setattr(scan_slices.ScanSlices, "layers", lambda _: calls.append("compute") or [])
    site = SimpleNamespace(
        turn=lambda _: nullcontext(),
        pause=lambda: calls.append("pause"),
        slices=lambda _: calls.append("fetch") or [encode([])],
        stand_back=lambda: calls.append("stand back"),
    )
    Scans(Recipe(Section.SRC4, Tally()), (Scan(((b"\x01", b"\x02"),), ((Ref("a", (), 0, 0),),)),)).run(site)
    assert calls == ["pause", "fetch", "stand back", "compute"]


@pytest.mark.parametrize(
    ("is_crowded", "close_s", "work_s", "nodes"),
    [(False, 30, 0, "ac"), (False, 0, 5, "abc"), (True, 0, 5, "ac"), (True, 0, 11, "abc")],
)
def test_a_job_is_not_late_for_a_close_or_for_its_turn(monkeypatch, is_crowded, close_s, work_s, nodes):
    clock, asked, looks = SimpleNamespace(s=0), {}, count()
    monkeypatch.setattr(teams, "monotonic", lambda: clock.s)
    monkeypatch.setattr(teams, "_LOOK_S", 0)

    def start(node, job, _):
        asked[node] = future = Future()
        if node == "c":
            future.set_result(job)
        return future

    def stand_back():
        look = next(looks)
        assert bool(asked) == bool(look)  # Nothing is started before the first.
        clock.s += close_s * (look == 1)
        if look == 5:
            asked["a"].set_result(1)

    def repeat_late(attempts, repeat=teams._Attempts._repeat_late):
        clock.s = close_s + work_s
        repeat(attempts)

    monkeypatch.setattr(teams._Attempts, "_repeat_late", repeat_late)
    site = SimpleNamespace(me="a", start=start, stand_back=stand_back, is_crowded=is_crowded)
    assert teams.run_errands(site, [teams.Errand(1, [*"ab"]), teams.Errand(2, ["c"])], is_wide=True) == [1, 2]
    assert sorted(asked) == [*nodes]


@pytest.fixture
def fleet():
    (fleet := Fleet(16, 500)).publish(DAY, {0: [ipv4_cells(np.arange(8000), 5, 1)]})
    return fleet


def test_only_a_wide_question_s_leads_wait_before_they_plan(fleet, monkeypatch):
    own, plans, plan_scans = threading.local(), [], sweep.plan_scans
    monkeypatch.setattr(Here, "stand_back", lambda _: setattr(own, "waited", True))
    monkeypatch.setattr(
        sweep, "read_lists", lambda *all_, read=sweep.read_lists: (read(*all_), vars(own).clear())[0]
    )
    monkeypatch.setattr(sweep, "plan_scans", lambda *all_: plans.append(bool(vars(own))) or plan_scans(*all_))
    stats(opened(fleet, exclude=["0.0.0.5"]))
    assert set(plans) == {True}
    plans.clear()
    list(opened(fleet, src=["0.0.0.5"]).cells())
    assert set(plans) == {False}


def test_a_crowd_s_questions_have_different_leads_at_one_root(fleet, monkeypatch):
    def leads(excluded):
        fleet.links.clear()
        stats(opened(fleet, exclude=[f"9.0.0.{excluded}"]))
        return frozenset(node for node, _ in fleet.links)

    monkeypatch.setattr(Here, "is_crowded", True)
    assert len(set(map(leads, range(12)))) > 1


def jobs_of(monkeypatch, question):
    """Return a question's cells, the queues of its jobs' turns, and how often they looked for a close."""
    queues, looks = [], []
    monkeypatch.setattr(Here, "turn", lambda _, queue: nullcontext(queues.append(queue)))
    monkeypatch.setattr(Here, "stand_back", lambda _: looks.append(None))
    cells = sum(map(len, question.cells()))
    return cells, Counter(queues), len(looks)


@pytest.mark.parametrize("before", [400, 1900])
def test_a_row_across_the_edge_of_a_tile_or_a_band_never_waits(monkeypatch, before):
    others = ipv4_cells(np.arange(before) % 70, np.arange(before), 1), ipv4_cells(np.arange(100, 8000), 5, 1)
    row = ipv4_cells(77, np.arange(300) << 12, 1)
    (fleet := Fleet(16, 500)).publish(DAY, {0: [*others, row]})
    cells, queues, looks = jobs_of(monkeypatch, opened(fleet, src=[SCANNER]))
    assert (cells, queues["rows"], looks) == (300, 2, 0)
    assert queues.keys() == {"root of rows", "lead of rows", "rows"}


def test_a_row_that_fills_tiles_is_wide_in_every_role(monkeypatch):
    row = ipv4_cells(77, np.arange(20_000) << 12, 1)
    (fleet := Fleet(16, 500)).publish(DAY, {0: [ipv4_cells(np.arange(100, 8000), 5, 1), row]})
    cells, queues, _ = jobs_of(monkeypatch, opened(fleet, src=[SCANNER]))
    assert cells == 20_000 and queues["root"] == 1 and queues["lead"] >= 2 and queues["core"] >= 40
    assert not queues["rows"]


def test_a_lead_whose_holders_are_silent_for_the_moment_still_answers(fleet, monkeypatch):
    def start(attempts, at, node, start=teams._Attempts._start):
        is_scan = isinstance(attempts._errands[at].job, Scans)
        fleet.dead = {node} - {attempts._site.me} if is_scan else set()
        start(attempts, at, node)

    monkeypatch.setattr(teams._Attempts, "_start", start)
    assert sum(map(len, opened(fleet).cells())) == 8000


def test_a_lone_reader_s_row_takes_only_links_that_are_kept_open(fleet):
    for source in "0.0.20.0", "0.0.30.0":
        assert sum(map(len, opened(fleet, src=[source]).cells())) == 1
    relays = {next(iter(team)): team for team in fleet.teams}
    assert fleet.links and all(to in relays if by == "n0" else to in relays[by] for by, to in fleet.links)


def test_a_row_calls_no_node_that_has_missed_a_heartbeat(fleet):
    row = opened(fleet, src=["0.0.20.0"])
    list(row.cells())
    fleet.quiet = {node for _, node in fleet.links}
    fleet.links.clear()
    assert sum(map(len, row.cells())) == 1
    assert fleet.links and not fleet.quiet & {node for _, node in fleet.links}
