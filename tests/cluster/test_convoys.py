"""Readers who ask a node the same thing share its calls to the coordinator."""

import asyncio
from itertools import count

import pytest

from hypersum.errors import NotFound
from hypersum.server.convoys import Convoys


class Coordinator:
    """Answers each call with its number, when it is let."""

    def __init__(self):
        self.numbers, self.asked, self.may_answer = count(), asyncio.Event(), asyncio.Event()

    async def trip(self):
        number = next(self.numbers)
        self.asked.set()
        await self.may_answer.wait()
        return b"%d" % number


def test_a_crowd_makes_one_call_and_nobody_gets_an_answer_from_before_asking():
    async def scenario():
        convoys, coordinator = Convoys(), Coordinator()
        first = asyncio.create_task(convoys.join("day", coordinator.trip))
        await coordinator.asked.wait()
        crowd = [asyncio.create_task(convoys.join("day", coordinator.trip)) for _ in range(500)]
        other = asyncio.create_task(convoys.join("another day", coordinator.trip))
        await asyncio.sleep(0)
        crowd.pop(0).cancel()  # The convoy was to make this one's trip.
        coordinator.may_answer.set()
        assert (await first, await other, set(await asyncio.gather(*crowd))) == (b"0", b"1", {b"2"})
        assert await convoys.join("day", coordinator.trip) == b"3"

    asyncio.run(scenario())


def test_a_failure_reaches_its_own_convoy_only():
    async def scenario():
        convoys, coordinator = Convoys(), Coordinator()

        async def fail():
            await coordinator.trip()
            raise NotFound("not yet")

        first = asyncio.create_task(convoys.join("day", fail))
        await coordinator.asked.wait()
        second = asyncio.create_task(convoys.join("day", coordinator.trip))
        coordinator.may_answer.set()
        with pytest.raises(NotFound):
            await first
        assert await second == b"1"

    asyncio.run(scenario())
