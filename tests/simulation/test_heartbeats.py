"""Heartbeats carry what has changed, and being busy is not taken for being down."""

import asyncio
from unittest.mock import patch

from hypersum.control.state.liveness import Liveness
from hypersum.protocol import api, messages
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
