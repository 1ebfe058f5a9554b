"""Copies and merges of a file over midnight, while one of its days is being filled again."""

import asyncio

from hypersum.errors import Refused
from hypersum.periods import DAY_S
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import File, file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored


def test_a_source_with_few_packets_in_the_day_still_meets_another_taps_slice():
    async def scenario():
        source = file_of(200, start_s=DAY_S - 50, packets=130, cells=5)
        part = File("relay", source.packets[10:120])
        await (cluster := Restored([source, part], "abca", Settings(), piece_bytes=1024)).start_all()
        await cluster.send(source)
        for day in sorted(source.days):  # The slice can then no longer be shown to be one.
            await cluster.publish(api.Publish, day)
            await asyncio.sleep(5)
            await cluster.ask(api.Delete(day, captures_only=day != DAY))
        assert (await cluster.send(part)).new_packets == 110
        assert isinstance(await cluster.send(source), Refused)
        assert (await cluster.ask(api.GetDay(DAY))).packets == 40

    simulate(scenario(), 0)


def _after_a_beginning_came_again(source, later):
    """Return the answer to a later file, once the source's second day has only its beginning again."""

    async def scenario():
        beginning = File(source.tap, source.packets[:60])
        cluster = Restored([source, beginning, later], "abca", Settings(), piece_bytes=1024)
        await cluster.start_all()
        await cluster.send(source)
        await cluster.publish(api.Publish, source.days[1])
        await cluster.ask(api.Delete(source.days[1]))
        assert (await cluster.send(beginning)).new_packets == 10
        answers.append(await cluster.send(later))
        assert (await cluster.send(source)).new_packets == 140

    answers = []
    simulate(scenario(), 0)
    return answers[0]


def test_a_file_with_all_that_is_left_of_another_is_no_merge():
    source = file_of(200, start_s=DAY_S - 50, packets=200, cells=5)
    other = file_of(203, start_s=DAY_S - 60, packets=210, cells=5)
    later = File(source.tap, other.packets[:10] + source.packets[:70] + other.packets[80:])
    assert _after_a_beginning_came_again(source, later).new_packets == 210


def test_a_slice_is_refused_until_the_day_has_all_of_its_source_again():
    source = file_of(200, start_s=DAY_S - 50, packets=200, cells=5)
    answer = _after_a_beginning_came_again(source, File(source.tap, source.packets[10:120]))
    assert isinstance(answer, Refused)
    assert f"a copy outside {source.days[1]}" in str(answer)
