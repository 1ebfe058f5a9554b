"""Work that can wait stands back from a close's first signs, and is never starved."""

import asyncio
from itertools import groupby
from unittest.mock import patch

import pytest

from hypersum.control.audit import index_loader
from hypersum.node import standing_back
from hypersum.node.repair import Repairer
from hypersum.protocol import api
from hypersum.protocol.messages import Place
from hypersum.protocol.repairs import Repair, Want
from hypersum.protocol.uploads import OpenUpload
from tests.placement.site import day_after, run


def ticks(is_awaited):
    """Return the rule's answer for each quarter second of signs that never stop."""
    now_s, answers = 0, []
    with patch.object(standing_back, "monotonic", lambda: now_s):
        rule = standing_back.StandingBack()
        while (now_s := now_s + 0.25) < 1000:
            answers.append(rule.holds(now_s, is_awaited=is_awaited(now_s)))
    return answers


@pytest.mark.parametrize("is_awaited", [lambda _: False, lambda _: True, lambda at_s: at_s % 3 < 1])
def test_other_work_keeps_half_of_the_time_and_waits_half_a_minute_at_most(is_awaited):
    answers = ticks(is_awaited)
    assert 0.48 < sum(answers) / len(answers) < 0.52
    assert max(sum(own) for _, own in groupby(answers)) <= 4 * 30


def test_signs_leave_enough_for_a_publication_that_somebody_awaits():
    for start_s in range(100, 140):
        answers = ticks(lambda at_s, start_s=start_s: at_s > start_s)
        assert all(answers[4 * start_s : 4 * (start_s + 14)])


@pytest.mark.parametrize("close_s", [4, 8, 12])
def test_each_of_many_closes_finds_credit_and_other_work_keeps_a_fifth(close_s):
    now_s, sign_s, answers = 0, 0, []
    with patch.object(standing_back, "monotonic", lambda: now_s):
        rule = standing_back.StandingBack()
        while (now_s := now_s + 0.25) < 1000:
            sign_s = now_s if now_s % (close_s + 5.5) < close_s else sign_s
            answers.append(rule.holds(sign_s, is_awaited=False))
            assert answers[-1] or sign_s < now_s
    assert sum(answers) / len(answers) < 0.8


@pytest.mark.parametrize(
    ("request_", "moves_meanwhile"),
    [
        (OpenUpload("tap", (4,)), False),
        (OpenUpload("tap", (1,)), True),
        (OpenUpload("tap", (4,), is_append=True), True),
    ],
)
def test_nothing_moves_while_a_large_file_comes(tmp_path, request_, moves_meanwhile):
    async def scenario(site):
        [machine, *_] = await site.found("aaa")
        wants = tuple(Want(blob=str(number), size=1000, sources=(), urgent=False) for number in range(100))
        with patch.object(Repairer, "_provide", autospec=True, return_value=1000) as moves:
            await site.on(machine, machine.host.node.repairer.on_repair(Repair(wants)))
            await site.ask(Place(request=request_, upload=""))
            await asyncio.sleep(1)
            moves.reset_mock()
            await asyncio.sleep(9)
            assert moves.called == moves_meanwhile
            await asyncio.sleep(10)  # Its sender has fallen silent.
            assert moves.called

    run(scenario, tmp_path, repair_bytes_per_s=4000)


def test_a_new_coordinator_reads_no_pages_while_the_close_that_it_inherits_goes_on(tmp_path):
    async def scenario(site):
        await site.found("a" * 5)
        await site.fill([-2], sizes=[20])
        await asyncio.sleep(10)
        await site.ask(Place(request=OpenUpload("tap", (4,)), upload=""))
        site.stop(await site.coordinator())
        with patch.object(index_loader, "tiles_of", wraps=index_loader.tiles_of) as reads:
            await site.coordinator()
            await asyncio.sleep(3)  # The files are recorded, and then their taps sign off.
            for number in range(10):
                await site.ask(api.SignOff(f"tap{number}", day_after(-1)))
                await asyncio.sleep(0.3)
            assert not reads.called
            await asyncio.sleep(5)
            assert reads.called

    run(scenario, tmp_path)
