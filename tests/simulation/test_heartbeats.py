"""Heartbeats carry what has changed, and being busy is not taken for being down."""

import asyncio
import random
from unittest.mock import patch

import pytest

from hypersum.control.state.liveness import Liveness
from hypersum.protocol import api, messages
from hypersum.protocol.config import Control
from tests.placement.site import run


def test_a_report_is_passed_on_when_it_changes_and_otherwise_only_in_its_turn(tmp_path):
    async def scenario(site):
        last = (await site.found("aaaaa"))[-1]
        await asyncio.sleep(20)
        with patch.object(Liveness, "on_report", autospec=True, side_effect=Liveness.on_report) as reports:
            await asyncio.sleep(10)
        assert sum(call.args[1] == last.id for call in reports.call_args_list) == 4
        last.foreign_bytes = last.capacity
        await asyncio.sleep(0.6)
        status = await site.ask(api.GetStatus())
        assert status.reports[last.id].full and not status.roster.down

    with patch("hypersum.control.nodes.heartbeat.REPORTS_A_BEAT", 1):
        run(scenario, tmp_path)


def answer_after(machine, delay_s):
    handlers = machine.host.node.handlers

    async def slowly(heartbeat, answer=handlers[messages.Heartbeat]):
        await asyncio.sleep(delay_s)
        return await answer(heartbeat)

    handlers[messages.Heartbeat] = slowly


def test_nodes_that_answer_late_are_not_down_but_a_dead_one_among_them_is(tmp_path, caplog):
    async def scenario(site):
        machines = await site.found("a" * 8)
        for machine in machines[3:6]:
            answer_after(machine, 1.5)
        await asyncio.sleep(5)
        answer_after(machines[6], 6)
        site.stop(machines[7])
        await asyncio.sleep(20)
        assert [line for line in caplog.messages if line.endswith("is down")] == ["node 7 is down"]

    run(scenario, tmp_path)


async def starve(machine, gap_s):
    """Give it only one turn of its loop now and then, as a core does that has far too much to do."""
    process = machine.host.process
    try:
        while True:
            process.paused = True
            await asyncio.sleep(random.uniform(0, 2 * gap_s))
            process.resume()
            await asyncio.sleep(0)
    finally:
        process.resume()


@pytest.mark.parametrize(
    ("nodes", "coordinator_gap_s", "worker_gap_s"),
    [(9, 1.5, 0), (9, 0, 0.5), (36, 0, 0.5), (36, 0.5, 0.5)],
)
def test_no_node_is_down_because_it_or_the_coordinator_is_starved(
    tmp_path, caplog, nodes, coordinator_gap_s, worker_gap_s
):
    async def scenario(site):
        coordinator, *workers = (site.machine("a", control=not number) for number in range(nodes))
        site.controls = (Control(coordinator.id, coordinator.address),)  # So that nobody takes over.
        await site.start(coordinator, *workers)
        await site.ask(messages.FoundCatalog())
        await asyncio.sleep(8)
        gaps = [(coordinator, coordinator_gap_s), *((one, worker_gap_s) for one in workers)]
        starving = [asyncio.ensure_future(starve(machine, gap_s)) for machine, gap_s in gaps if gap_s]
        await asyncio.sleep(90)
        for task in starving:
            task.cancel()
        await asyncio.sleep(15)
        workers[4].host.process.paused = True
        await asyncio.sleep(5)
        assert [line for line in caplog.messages if "is down" in line] == ["node 5 is down"]

    run(scenario, tmp_path)


def test_a_node_that_has_been_late_may_be_later_still(tmp_path, caplog):
    async def scenario(site):
        busy = (await site.found("a" * 5))[-1]
        for delay_s in 1.5, 6:
            answer_after(busy, delay_s)
            await asyncio.sleep(15)
        assert not [line for line in caplog.messages if "is down" in line]

    run(scenario, tmp_path)
