"""Slots come to rest on nearly full disks, so that the audits catch up and room can be made."""

import asyncio
from collections import Counter

import pytest

from hypersum.errors import Corrupt
from tests.placement.site import STRIPED, run
from tests.placement.test_room import fill_to, stocked

MOST_MOVES = 4  # Of one slot.


class Restless(Exception):
    pass


def slots(coordinator):
    groups = coordinator.host.node.follower.layout.groups.values()
    return {(group.id, index, node) for group in groups for index, node in enumerate(group.nodes)}


async def until_at_rest(site, patience_s=90, rest_s=25):
    """Wait until no slot moves any more. Meanwhile none may go round and round."""
    now_s, coordinator = asyncio.get_running_loop().time, await site.coordinator()
    began_s = moved_s = now_s()
    before, moves = slots(coordinator), Counter()
    while now_s() < moved_s + rest_s:
        await asyncio.sleep(0.1)
        if moved := (now := slots(coordinator)) - before:
            before, moved_s = now, now_s()
            moves.update(slot[:2] for slot in moved)
            if max(moves.values()) > MOST_MOVES or moved_s > began_s + patience_s:
                raise Restless(moves.most_common(3))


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
