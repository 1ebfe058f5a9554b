"""A reader's calls don't grow with the cluster, and replies of any size add up to the same answers."""

import asyncio
import os
import signal
import threading
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import date, timedelta
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import astuple

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.jobs import requests, scan_plans, sweep, teams
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query.diff import largest_changes
from hypersum.analysis.query.distributions import distributions
from hypersum.analysis.query.host import host
from hypersum.analysis.query.seen import seen
from hypersum.analysis.query.series import series
from hypersum.analysis.query.stats import stats
from hypersum.analysis.query.top import top
from hypersum.analysis.reader import asking
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import ends_of
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import cancel_check, each
from hypersum.client.net.hedged_call import Race, Suspects
from hypersum.client.net.transport import Transport
from hypersum.errors import HypersumError, Unavailable
from hypersum.server.jobs import Jobs
from hypersum.server.turns import Turns
from tests.analysis import oracle
from tests.analysis.stores import Memory, ipv4_cells, write_captures
from tests.client.commands import wait_for
from tests.support.analysis.commands import read
from tests.support.analysis.fleet import DAY, SCANNER, Fleet, opened
from tests.support.kept.jobs import QUERY, node_with


def traffic(cells):
    rng = np.random.default_rng(cells)
    hours = {
        hour: [ipv4_cells(rng.integers(0, cells // 8, cells), rng.integers(0, cells // 2, cells), 9 + hour)]
        for hour in range(3)
    }
    hours[1].append(ipv4_cells(77, 2**24 + np.arange(cells), 1))
    return hours


def listed(view):
    return [b"".join(getattr(cells, own).tobytes() for cells in view.cells()) for own in ("keys", "counts")]


SMALL_ANSWERS = {
    "stats": lambda store: stats(opened(store, exclude=["0.0.0.5"])),
    "top": lambda store: top(opened(store, hour="0-1"), "fan-in", 150),
    "links": lambda store: top(opened(store, hour="0-1", rollup="28"), "links", 150),
    "degrees": lambda store: distributions(opened(store)),
    "diff": lambda store: largest_changes(opened(store, hour="0"), opened(store, hour="2"), 50),
    "host": lambda store: host(opened(store), SCANNER),
    "seen": lambda store: [
        *seen(opened(store), ends_of(entries([SCANNER, "0.0.0.9"])), ("src", "dst"), unseen=True)
    ],
    "a listed prefix": lambda store: [
        *seen(opened(store), ends_of(entries(["0.0.0.0/8"])), ("src", "dst"), unseen=True)
    ],
    "each hour": lambda store: series(opened(store, exclude=["0.0.0.5"]), "hour"),
    "hunt": lambda store: hunt(opened(store)),
}
LARGE_ANSWERS = {
    "export": lambda store: listed(opened(store)),
    "a list": lambda store: listed(opened(store, either=[SCANNER, "0.0.0.9"])),
    "wide rows": lambda store: listed(opened(store, rollup_src="22", min_packets=2)),
    "a prefix": lambda store: host(opened(store), "0.0.0.0/22"),
}


@pytest.fixture(autouse=True)
def forgetful(monkeypatch):
    """These stores' blobs share their names, and all their nodes one process."""
    monkeypatch.setattr(requests, "REMEMBER_CPU_S", 1e9)


@pytest.fixture(scope="module")
def stores():
    """A day in a folder and on 4 nodes, and one that is ten times as large on 100."""
    small = traffic(4000)
    return (
        Memory().publish(DAY, small),
        Fleet(4, 1000).publish(DAY, small),
        Fleet(100, 1000).publish(DAY, traffic(40_000)),
    )


@pytest.mark.parametrize("name", SMALL_ANSWERS)
def test_the_reader_does_no_more_for_a_larger_day_on_more_nodes(stores, name, monkeypatch):
    _, few, many = stores
    if name == "a listed prefix":  # These days are so small that the reader would turn all their cells round.
        monkeypatch.setattr(asking, "GATHER_CELLS", 0)
    for fleet in few, many:
        fleet.reader.clear()
        fleet.links.clear()
        assert SMALL_ANSWERS[name](fleet)
    assert many.reader["calls"] <= few.reader["calls"] + 2 * (name == "hunt") <= 12
    assert many.reader["bytes"] < 1.5 * few.reader["bytes"] + 2000
    ways = 2 if name == "a listed prefix" else 1  # Its scans run beside the tiles of either orientation.
    assert max(Counter(node for node, _ in many.links).values()) < 40 * ways


@pytest.mark.parametrize("room", [sweep.REPLY_BYTES, 3000, 1])
def test_answers_are_the_same_whatever_a_reply_has_room_for(stores, room, monkeypatch):
    questions, fleet = SMALL_ANSWERS | LARGE_ANSWERS, Fleet(30, 700).publish(DAY, traffic(4000))
    expected = {name: ask(stores[0]) for name, ask in questions.items()}
    fleet.dead = {"n5", "n12"}  # A lead and a holder.
    monkeypatch.setattr(sweep, "REPLY_BYTES", room)
    monkeypatch.setattr(sweep, "WAVE_BYTES", 4 * room)
    monkeypatch.setattr(asking, "LEAST_GATHER_CELLS", room)
    assert {name: ask(fleet) for name, ask in questions.items()} == expected


def test_a_reply_stays_within_its_room_and_a_reader_that_stops_costs_no_more(stores, monkeypatch):
    monkeypatch.setattr(sweep, "REPLY_BYTES", 20_000)
    (fleet := stores[2]).reader.clear()
    next(opened(fleet).cells())
    assert fleet.reader["calls"] == 1
    assert sum(map(len, opened(fleet).cells())) == opened(fleet).totals().cells
    assert fleet.reader["largest"] < 25_000 < fleet.reader["bytes"] / 5


def test_periods_with_more_cells_than_a_lead_may_plan_are_asked_for_in_parts(stores, monkeypatch):
    (fleet := stores[1]).reader.clear()
    expected, calls = SMALL_ANSWERS["host"](fleet), fleet.reader.pop("calls")
    monkeypatch.setattr(asking, "MAX_LED_CELLS", 1)
    assert SMALL_ANSWERS["host"](fleet) == expected
    assert fleet.reader["calls"] > calls


def test_a_sweep_plans_only_so_many_tiles_at_a_time(stores, monkeypatch):
    questions, planned, plan_scans = SMALL_ANSWERS | LARGE_ANSWERS, [], sweep.plan_scans

    def counted(layers, *rest):
        planned.append(sum(len(tiles) - 1 for layer in layers for tiles in layer))
        return plan_scans(layers, *rest)

    expected = {name: ask(stores[0]) for name, ask in questions.items()}
    monkeypatch.setattr(scan_plans, "MAX_TILES", 4)
    monkeypatch.setattr(sweep, "plan_scans", counted)
    for store in Fleet(4, 500), Fleet(8, 500):
        store.publish(DAY, traffic(4000))
        assert {name: ask(store) for name, ask in questions.items()} == expected
    assert max(planned) == 4


def test_a_crowded_root_spares_the_relays(stores, monkeypatch):
    (fleet := stores[2]).links.clear()
    expected, relays = SMALL_ANSWERS["stats"](fleet), {next(iter(team)) for team in fleet.teams}
    assert {node for node, _ in fleet.links} <= relays
    fleet.links.clear()
    monkeypatch.setattr(Here, "is_crowded", True)
    assert SMALL_ANSWERS["stats"](fleet) == expected
    assert {node for node, _ in fleet.links} & relays == {"n0"}  # The root itself.


def test_seen_counts_peers_over_more_days_than_a_scan_has_slices():
    store, days = Memory(), [str(date(2025, 1, 1) + timedelta(n)) for n in range(600)]
    for n, day in enumerate(days):
        store.publish(day, {n % 24: [ipv4_cells([77, 1000 + n // 2, 5], [1000 + n, 77, 6], 1)]})
    listed = ends_of(entries([SCANNER, "0.0.0.76/30"]))
    (found,) = seen(View.open(store, Selection(tuple(days))), listed, ("src", "dst"), unseen=True)
    assert [astuple(one)[1:] for one in found] == [
        (f"{days[0]}T00:00:00Z", f"{days[-1]}T23:00:00Z", 1200, 600)
    ] * 2


def test_a_root_that_only_says_that_it_is_at_work_is_overtaken():
    answered = threading.Event()

    def ask(address, signal):
        for _ in range(1000 if address == "slow" else 0):
            signal("working")
            answered.wait(0.01)
        return address

    race = Race("the question", ask, Suspects())
    assert (
        race.run(lambda _: ["slow", "sound"], silence_s=30, patience_s=30, handshake_s=30, late_s=0)
        == "sound"
    )
    answered.set()


def test_a_team_s_cores_get_a_few_errands_at_a_time_and_a_silent_node_s_go_to_others():
    running, most = Counter(), Counter()

    def run(node, job):
        running[node] -= 1
        if node == "silent":
            raise Unavailable("it is down")
        return job

    def start(node, job, _):
        running[node] += 1
        most[node] = max(most[node], running[node])
        return pool.submit(run, node, job)

    errands = [teams.Errand(-1, ["silent"]), *map(teams.Errand, range(200))]
    with ThreadPoolExecutor(1) as pool:
        pinned, *free = teams.try_errands(
            SimpleNamespace(start=start), errands, {"a": 1, "b": 3, "silent": 1}
        )
    assert isinstance(pinned, Unavailable) and free == list(range(200))
    assert most["a"] <= 2 and most["b"] <= 6


def test_only_a_late_node_s_errand_is_attempted_again(monkeypatch):
    monkeypatch.setattr(teams, "LATE_S", 0)
    asked = {}

    def start(node, job, _):
        asked[node, job] = future = Future()
        if node != "slow":
            future.set_result(job)
        return future

    errands = [teams.Errand(1, ["a", "b"], 0), teams.Errand(2, ["slow", "b", "c"], 0)]
    assert teams.run_errands(SimpleNamespace(me="a", start=start), errands) == [1, 2]
    assert list(asked) == [("a", 1), ("slow", 2), ("b", 2)] and asked["slow", 2].cancelled()


def test_turns_go_round_the_tokens_and_then_round_a_token_s_queries():
    turns, order = Turns(1), []
    queries = ["aaaa1"] * 3 + ["aaaa2", "aaaa3", "bbbb1", "bbbb1"]

    def take(query):
        with turns.taken(query, lambda: None):
            order.append(query)

    with ThreadPoolExecutor(len(queries)) as pool, turns.taken("aaaa1", lambda: None):
        for count, query in enumerate(queries, 1):
            pool.submit(take, query)
            wait_for(lambda count=count: len(turns._waiting) == count, "it queues")
    assert order == ["bbbb1", "aaaa2", "bbbb1", "aaaa3", "aaaa1", "aaaa1", "aaaa1"]


def test_ctrl_c_calls_off_the_requests_of_other_threads():
    began, ended = threading.Event(), []

    def request(_):
        check = cancel_check()
        began.set()
        with pytest.raises(HypersumError, match="abandoned"):
            wait_for(check, "it is called off")
        ended.append(True)

    def work(number):
        if number:
            return each(request, [1, 2])
        began.wait()
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        each(work, [0, 1])
    assert ended


def test_a_job_whose_reader_has_gone_ends_those_that_it_has_sent():
    began, ended = threading.Event(), threading.Event()

    def run(job, site):
        if job == b"lead":
            return site.ask("a", teams._Encoded(b"scan"))
        began.set()
        try:
            while True:
                site.pause()
        finally:
            ended.set()

    async def scenario():
        (node := node_with(run)).storage.follower.layout = SimpleNamespace(members={})
        lead = asyncio.ensure_future(Jobs(node).run(QUERY, b"lead"))
        assert await asyncio.to_thread(began.wait, 30)
        lead.cancel()
        assert await asyncio.to_thread(ended.wait, 30)

    asyncio.run(scenario())


@pytest.mark.slow
def test_real_readers_call_one_node_as_often_on_a_larger_cluster_and_pass_a_paused_one(
    start_cluster, tmp_path, monkeypatch
):
    day, stream, calls = oracle.DAYS[0], Transport.stream, []
    lines = [f"stats {day} --hour 0-10", f"seen {day} --either {oracle.SCANNER}", f"drill {day} --by proto"]
    files = [*write_captures(tmp_path, oracle.traffic()).glob(f"tap/{day}*")]
    monkeypatch.setattr(Transport, "stream", lambda *asked: calls.append(asked[1:3]) or stream(*asked))
    found = []
    for size, tile_cells in (3, 400), (9, 20):
        cluster = start_cluster(size, tile_cells=tile_cells)
        with open_source(cluster.client_file) as admin:
            for path in files:
                admin.upload("tap", path.name, path)
            admin.publish(day)
        for line in lines:
            calls.clear()
            answer = read(cluster.client_file, line)
            assert len({address for address, path in calls if "/jobs/" in path}) == 1
            found.append((answer, len(calls)))
    assert found[:3] == found[3:]
    os.kill(cluster.nodes[-1].pid, signal.SIGSTOP)
    try:
        assert read(cluster.client_file, lines[0]) == found[0][0]
    finally:
        os.kill(cluster.nodes[-1].pid, signal.SIGCONT)
