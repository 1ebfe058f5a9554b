"""What a reader costs the coordinator follows what it asks for, and a crowd of them leaves it time."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hypersum.client.cluster import Cluster
from hypersum.client.requester import Requester
from hypersum.client.status import held_days
from hypersum.console import days as console_days
from hypersum.control.calls import readers
from hypersum.control.calls.days import Days
from hypersum.errors import Busy
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.server import metrics
from hypersum.server.routes import Routes
from hypersum.store import pacing
from tests.cluster.plain import reply_to
from tests.placement.site import capture, day_after, run
from tests.support.analysis import commands

TAPS = tuple(f"tap-{number:04}" for number in range(1000))
DAYS = [day_after(number) for number in range(-4000, -3740)]  # With those taps, a little over one page.


@pytest.fixture(scope="module")
def site(start_module_cluster):
    """Each day has one sign-off, and two have a capture. The last isn't published."""
    cluster = start_module_cluster(1, publish_after_s=10**9)
    with Cluster(cluster.client_file) as client, ThreadPoolExecutor(16) as pool:
        client.call(api.SetTap(TAPS[0], True, TAPS[1:], silence_s=60))
        for day in DAYS[-4], DAYS[-1]:
            client.upload(TAPS[0], f"{day}.pcap", capture(day, 0))
        client.publish(DAYS[-4])
        list(pool.map(lambda day: client.call(api.SignOff(TAPS[0], day), busy_s=60), DAYS))
    return cluster


@pytest.fixture
def listed(monkeypatch):
    """The days and the names of taps that the statuses of this process have had."""
    totals, call = [0, 0], Requester.call

    def counting(*given, **named):
        if isinstance(reply := call(*given, **named), api.ClusterStatus):
            totals[0] += len(reply.days)
            totals[1] += sum(len(day.signed_off) + len(day.unsigned_taps) for day in reply.days)
        return reply

    monkeypatch.setattr(Requester, "call", counting)
    return totals


@pytest.mark.parametrize(
    ("words", "days", "names"),
    [
        (["status", DAYS[7]], 1, 0),
        (["status", DAYS[7], "--json"], 1, len(TAPS)),
        (["status"], len(DAYS), len(TAPS)),
        (["usage"], len(DAYS), 0),
        (["publish", f"{DAYS[-5]}..{DAYS[-3]}"], 3, 0),
        (["cluster", "wait"], 0, 0),
        (["cluster", "backup", "backup"], 0, 0),
        (["discard"], 0, 0),
    ],
)
def test_a_command_asks_for_what_it_shows(site, listed, tmp_path, monkeypatch, words, days, names):
    monkeypatch.chdir(tmp_path)
    result = commands.run(site.client_file, " ".join(words))
    assert result.exit_code == 0, result.output
    assert listed == [days, names]


def test_those_that_poll_ask_for_no_names(site, listed):
    commands.run(site.client_file, "health")
    with Cluster(site.client_file) as client:
        assert [day.day for day in console_days.days(client)] == DAYS
    assert listed[0] > len(DAYS) and not listed[1]


def test_the_status_in_json_has_every_day_with_every_name(site):
    days = commands.read(site.client_file, "status")["days"]
    assert [day["day"] for day in days] == DAYS
    assert {(*day["signed_off"], *day["unsigned_taps"]) for day in days} == {TAPS}


def test_more_than_a_page_is_refused_to_a_program_that_would_take_a_page_for_all(site):
    def ask(**fields):
        status, body = reply_to(site, "POST", "/v1/get-status", json.dumps(fields))
        return status, json.loads(body)

    status, refusal = ask()
    assert status == 400 and "paged" in refusal["error"]
    first = ask(paged=True)[1]
    second = ask(paged=True, first=first["next"])[1]
    assert [day["day"] for day in first["days"] + second["days"]] == DAYS and not second["next"]
    assert [day["day"] for day in first["usage"] + second["usage"]] == DAYS


def test_the_days_for_an_archive_come_in_pages(site):
    with Cluster(site.client_file) as client:
        assert len(client.call(api.ListVersions())) < len(DAYS)
        assert [one.day for one in held_days(client)] == DAYS


def test_the_mark_changes_when_one_tap_takes_the_place_of_another(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        day, marks = day_after(-1), set()
        for call in api.SignOff("a", day), api.WithdrawSignOff("a", day), api.SignOff("b", day):
            await site.ask(call)
            marks.add((await site.ask(api.GetDay(day))).sign_off_mark)
        assert len(marks) == 3

    run(scenario, tmp_path)


def test_the_metrics_count_more_stray_days_than_a_page_has(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        host = (await site.coordinator()).host
        index = host.node.election.coordinator.index
        index.days |= {day: Day(day, receipts=1, requested=1, doubtful=True) for day in DAYS}
        with patch.object(readers, "PAGE_NAMES", 100 * readers.NAMES_A_DAY):
            page = await host.process.spawn(metrics.render(host.node))
        assert f"\nhypersum_late_days {len(DAYS)}.0\n" in page.decode()

    run(scenario, tmp_path)


@pytest.mark.parametrize("call", [api.GetStatus(), api.ListVersions()], ids=["status", "versions"])
def test_a_crowd_leaves_the_coordinator_time_for_uploads_and_other_readers(tmp_path, call):
    """Describing a day takes a millisecond here, in which nothing else runs on any node."""

    async def scenario(site):
        await site.found("aaa")
        host, loop = (await site.coordinator()).host, asyncio.get_running_loop()
        coordinator, described, counts = host.node.election.coordinator, count(), []
        coordinator.index.days |= {day: Day(day, signed_off=("tap",)) for day in DAYS}
        answers, covers = [], coordinator._days._doubts.covers

        def slowly(day):
            loop.now_s += 0.001
            next(described)
            return covers(day)

        async def read():
            while True:
                try:
                    answers.append(await coordinator.answer(call))
                except Busy:
                    await asyncio.sleep(0.1)

        def turn(run_once=loop._run_once):
            counts.append(next(described))
            run_once()

        with patch.object(coordinator._days._doubts, "covers", slowly), patch.object(loop, "_run_once", turn):
            crowd = [host.process.spawn(read()) for _ in range(30)]
            for stream in range(5):
                await site.send(capture(day_after(0), stream))
                assert (await site.ask(api.GetStatus(first=DAYS[0], last=DAYS[0]))).days
            for task in crowd:
                task.cancel()
        assert answers and host.node.election.coordinator is coordinator
        assert max(later - earlier for earlier, later in pairwise(counts)) <= 2 * 1000 * pacing.STINT_S + 5

    run(scenario, tmp_path)


def test_a_crowd_of_short_calls_starts_a_few_to_each_turn(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        host = (await site.coordinator()).host
        with patch.object(Days, "status", autospec=True, side_effect=Days.status) as status:
            answer, counts = host.node.election.coordinator.answer, [0]
            crowd = asyncio.gather(*(host.process.spawn(answer(api.GetDay(DAYS[0]))) for _ in range(500)))
            while counts[-1] < 500:
                await asyncio.sleep(0)
                counts.append(status.call_count)
            await crowd
        assert max(later - earlier for earlier, later in pairwise(counts)) <= readers.CALLS_A_TURN

    run(scenario, tmp_path)


def test_a_node_passes_on_one_call_for_the_readers_that_ask_it_the_same(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        host = (await site.coordinator()).host
        routes, ask = Routes(host.node), host.node.follower.ask
        request = SimpleNamespace(path="", get=lambda _: True)  # Its connection stays open.
        with patch.object(host.node.follower, "ask", side_effect=ask) as passed_on:
            replies = await asyncio.gather(
                *(host.process.spawn(routes._ask_in_convoy(request, api.ListDays())) for _ in range(200))
            )
        assert [call.args for call in passed_on.call_args_list].count((api.ListDays(),)) == 1
        assert [json.loads(reply.body) for reply in replies] == [[]] * 200

    run(scenario, tmp_path)
