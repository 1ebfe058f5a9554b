"""What the coordinator does in one turn of its loop, or for one heartbeat, doesn't grow with the cluster."""

import asyncio
import random
from itertools import groupby
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.state import clock
from hypersum.protocol import api
from hypersum.protocol.messages import Echo
from hypersum.store import pacing

REPORT = api.NodeReport("disk", "boot", 2**36 + 2**27, 2**40 + 2**31, False, (), 0, 0, 0, 0)


@pytest.mark.parametrize(("turns_an_item", "most"), [(0, pacing.STRIDE), (0.3, 4), (5, 1)])
def test_a_long_loop_lets_others_run_after_so_many_items_or_so_long(turns_an_item, most):
    now_s, order, rests = [0.0], [], []

    async def work():
        async for item in pacing.paced(range(1000), lambda: rests.append(len(order)) or 0):
            now_s[0] += turns_an_item * pacing.TURN_S
            order.append(item)

    async def scenario():
        working = asyncio.create_task(work())
        while not working.done():
            order.append(None)
            await asyncio.sleep(0)

    with patch.object(pacing, "monotonic", lambda: now_s[0]):
        asyncio.run(scenario())
    runs = [list(run) for is_other, run in groupby(order, lambda item: item is None) if not is_other]
    assert [item for run in runs for item in run] == list(range(1000))
    assert max(map(len, runs)) == most and len(rests) == 1000 // pacing.STRIDE


def test_a_baton_has_one_holder_and_nobody_overtakes_those_who_wait():
    async def scenario():
        baton, order = pacing.Baton(), []

        async def hold(name, times):
            for _ in range(times):
                async with baton:
                    order.append(name)
                    await asyncio.sleep(0)
                    assert order[-1] == name

        tasks = [asyncio.create_task(hold(*pair)) for pair in (("a", 2), ("gone", 1), ("b", 2), ("c", 1))]
        await asyncio.sleep(0)
        tasks.pop(1).cancel()
        await asyncio.gather(*tasks)
        assert order == [*"abcab"]

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("before", "after", "is_news"),
    [
        ({}, {"free_bytes": REPORT.free_bytes - 2**20, "used_bytes": REPORT.used_bytes + 2**20}, False),
        ({}, {"free_bytes": REPORT.free_bytes * 99 // 100}, True),
        ({"used_bytes": 0}, {"used_bytes": 1}, True),
        ({"spare_bytes": 2**20}, {"spare_bytes": 2**20 - 2**13}, True),
        ({"spare_bytes": 0}, {"spare_bytes": -1}, True),
        ({"quota_left_bytes": None}, {"quota_left_bytes": 0}, True),
        ({}, {"full": True}, True),
    ],
)
def test_a_report_is_news_once_its_room_has_changed_by_a_hundredth(before, after, is_news):
    digests = {Echo(replace(REPORT, **fields), 0).digest() for fields in (before, after)}
    assert (len(digests) == 2) == is_news


def test_clocks_are_compared_only_if_enough_are_apart_to_move_the_time():
    rng, voters, compared = random.Random(0), [[f"{at}a", f"{at}b"] for at in range(9)], 0
    own, always = clock.Clock(0, 0), clock.Clock(0, 0)
    for _ in range(2000):
        node, wall_s = rng.choice(rng.choice(voters)), own.now_s(0) + rng.choice([0, 0, 0, 1, 30, 30, 500])
        for one in own, always:
            one.heard(node, wall_s, 0)
        always._apart = set(map(str, range(99)))
        always.settle(voters)
        with patch.object(clock, "median_low", wraps=clock.median_low) as medians:
            own.settle(voters)
        compared += medians.called
        assert (own.now_s(0), own.agreed, own.doubt_s) == (always.now_s(0), always.agreed, always.doubt_s)
    assert own.now_s(0) and 0 < compared < 2000
