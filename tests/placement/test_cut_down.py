"""Thin stripes are normal only where an operator has drained the machines that they need."""

import asyncio

import pytest

from tests.placement.site import STRIPED, run
from tests.support.placement.room import expired, fill_to, stocked


@pytest.mark.parametrize("history", ["drained", "rebuilt"])
def test_a_wrong_zone_costs_no_capture_though_a_machine_has_been_replaced(tmp_path, history):
    async def scenario(site):
        zones = "abcabcc" if history == "drained" else "abcabc"
        *machines, old = await stocked(site, zones, range(-2, 0), [2 * STRIPED] * 6)
        if history == "drained":
            await site.drain(old)
        fill_to(0.75, [*machines, old])
        await asyncio.sleep(5)
        site.stop(old)
        if history == "drained":
            site.stop(machines[-1])
            machines[-1].zone = "a"
            await site.start(machines[-1])
        else:
            await site.add("a", address=old.address, capacity=machines[0].capacity)
        await asyncio.sleep(120)
        assert not await expired(site)
        assert "captures have extra copies" in (await site.health())["full-disk"]

    run(scenario, tmp_path)
