"""The coordinator's frequent work follows the days that are open, and not all that are kept."""

import asyncio
import subprocess
import sys
from unittest.mock import patch

import pytest

from hypersum.control.rounds.scheduler import Rounds
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.store import layout
from tests.placement.site import capture, day_after, run


def test_an_upload_has_no_published_day_considered_for_a_round(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill(range(-5, 0), sizes=[20])
        with patch.object(Rounds, "_consider", autospec=True, side_effect=Rounds._consider) as considered:
            await site.send(capture(day_after(0), 0))
            await asyncio.sleep(5)
        assert {call.args[1].day for call in considered.call_args_list} == {day_after(0)}
        await site.send(capture(day_after(-3), 1))
        await asyncio.sleep(5)
        assert (await site.ask(api.GetDay(day_after(-3)))).published == 2

    run(scenario, tmp_path)


def test_the_short_status_has_the_days_that_are_open_or_damaged(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-3, -2, -1], sizes=[20])
        await site.send(capture(day_after(0), 0))
        await site.ask(api.Delete(damaged := day_after(-2), captures_only=True))
        for name, path in (pair for machine in site.running for pair in machine.blobs().items()):
            if name.startswith(damaged) and ".tile" in name:
                path.unlink()
        await asyncio.sleep(40)
        status = await site.ask(api.GetStatus(all_days=False))
        assert [day.day for day in status.days] == [damaged, day_after(0)]
        assert status.usage[0].lost and len((await site.ask(api.GetStatus())).days) == 4

    run(scenario, tmp_path)


def test_void_receipts_are_loaded_as_runs():
    day = Day("2026-01-05", receipts=11_000_000, archived=11_000_000)
    lists = [records.encode([10_000_000]), records.encode([2_000_000])]
    assert list(layout.receipts_and_voids(day, lists, {})) == [10_000_000, 1_000_000]


@pytest.mark.slow
def test_the_benchmark_of_the_control_plane_runs_to_its_end():
    command = [sys.executable, "-m", "bench.control_plane", "--nodes=40", "--files=8", "--taps=3", "--days=3"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "A full garbage collection" in result.stdout and not result.stderr


@pytest.mark.slow
@pytest.mark.timeout(3600)
@pytest.mark.xfail(run=False, reason="J19: it misses its target, by an amount that depends on the processor")
def test_a_backlog_on_2000_simulated_nodes_takes_under_a_third_of_the_coordinators_core():
    command = [sys.executable, "-m", "bench.control_plane", "--nodes=2000", "--files=2880", "--taps=400"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
        try:
            rows = ([cell.strip() for cell in line.split("|")] for line in bench.stdout)
            columns = next(rows)
            backlog = next(row for row in rows if "A day's files are placed and recorded" in row)
        finally:
            bench.kill()
    cost = dict(zip(columns, backlog, strict=True))
    assert float(cost["Loop s"]) / float(cost["Virtual s"]) <= 0.3
