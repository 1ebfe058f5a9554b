"""Slots come to rest on nearly full disks, so that the audits catch up and room can be made."""

import asyncio

import pytest

from hypersum.errors import Corrupt
from tests.placement.site import STRIPED, run
from tests.support.placement.rest import until_at_rest
from tests.support.placement.room import fill_to, stocked


def damage_captures(machine):
    for name, path in machine.blobs().items():
        if ".stripe-" in name:
            path.write_bytes(path.read_bytes()[::-1])
            with pytest.raises(Corrupt):
                machine.host.node.blobs.verify(name)


def test_slots_come_to_rest_after_two_disks_are_damaged(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "abc" * 4, [-1], [2 * STRIPED] * 32)
        for machine in machines:
            fill_to(0.73, [machine])
        await asyncio.sleep(5)
        damage_captures(machines[3])
        damage_captures(machines[4])
        await until_at_rest(site)

    run(scenario, tmp_path, seed=2)
