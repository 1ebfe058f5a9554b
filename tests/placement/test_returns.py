"""The copies that are made during an absence cost no capture, and go once every node is back.

For more: RETURN_SEEDS=0-200 pytest -n 4 <this file>.
"""

import asyncio
import os
import random
import shutil

import pytest

from hypersum.node.label import declare_new
from hypersum.protocol import api
from tests.placement.disks import at_risk, promised, until, until_exact
from tests.placement.site import STRIPED, capture, day_after, run
from tests.support.placement.rest import until_at_rest
from tests.support.placement.room import expired, fill_to, stocked

FIRST, LAST = map(int, os.environ.get("RETURN_SEEDS", "0-2").split("-"))
CLUSTERS = (
    "abcab",
    "abcabc",
    "aaaaaa",
    "abcabca",
    "aaaaaaa",
    "abcdabcd",
    "abcabcabc",
    "a" * 9,
    "abc" * 4,
    "a" * 12,
)


async def leave_and_return(site, zones, share, absence):
    machines = await stocked(site, zones, range(-2, 0), [2 * STRIPED] * len(zones))
    fill_to(share, machines)
    await asyncio.sleep(5)
    away = [m for m in machines if m.zone == zones[-1]] if absence == "zone" else machines[-1:]
    if absence == "read-only":
        away[0].read_only = True
        await asyncio.sleep(random.choice([15, 40]))
        away[0].read_only = False
    else:
        site.stop(*away)
        await asyncio.sleep(45)
        if absence == "disk":
            shutil.rmtree(away[0].folder)
            declare_new(away[0].folder)
        for machine in away:
            await site.start(machine)
            await asyncio.sleep(random.choice([0, 8]))

    async def unsettled():
        status = await site.ask(api.GetStatus())
        groups = (await site.coordinator()).host.node.follower.layout.groups
        vacant = [group.nodes for group in groups.values() if not all(group.nodes)]
        assert not await expired(site)
        return await site.health() or vacant or status.upkeep.moving_bytes

    await until(unsettled, 240)
    await until_at_rest(site, rest_s=15)
    await until_exact(site, counts=({3}, {1} if len(zones) > 5 else set()))
    await site.send(capture(day_after(0), 0))
    assert not await expired(site)
    assert not at_risk(await promised(site), machines)


@pytest.mark.parametrize(
    ("zones", "share", "absence"),
    [
        ("abcabcabc", 0.75, "zone"),
        ("abcabc", 0.75, "disk"),
        ("aaaaaa", 0.8, "node"),
        ("abc" * 4, 0.8, "disk"),
    ],
)
def test_a_cluster_finds_its_way_back_with_all_its_captures(tmp_path, zones, share, absence):
    run(lambda site: leave_and_return(site, zones, share, absence), tmp_path)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_so_does_any_cluster_whose_data_fitted(tmp_path, seed):
    rng = random.Random(seed)
    zones, share = rng.choice(CLUSTERS), rng.uniform(0.6, 0.82)
    absence = rng.choice(["node", "disk", "read-only", *["zone"] * 2 * (len(set(zones)) > 1)])
    print(zones, share, absence)
    run(lambda site: leave_and_return(site, zones, share, absence), tmp_path, seed)
