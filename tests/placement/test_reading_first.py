"""A day's captures go only after its matrix has been read, since a tile may have rotted unseen."""

import asyncio

import pytest

from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.placement.disks import sound_copies, until_safe
from tests.placement.site import STRIPED, run
from tests.support.placement.room import DAY, expired, fill_to, stocked
from tests.support.placement.rot import rot_a_tile


@pytest.mark.parametrize(("why", "matrix"), [("age", 0), ("age", 1), ("delete", 0), ("room", 0)])
def test_a_matrix_that_has_rotted_unread_is_made_again_before_its_captures_go(tmp_path, why, matrix):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-1], [STRIPED if why == "room" else 20])
        await rot_a_tile(site, matrix)
        if why == "delete":
            with pytest.raises(HypersumError, match="matrix of"):
                deleting = machines[0].host.node.follower.ask(api.Delete(DAY, captures_only=True), 5)
                await site.on(machines[0], deleting)
            await asyncio.sleep(20)
            await site.ask(api.Delete(DAY, captures_only=True))
        elif why == "room":
            fill_to(0.93, machines)
            await asyncio.sleep(60)
            assert not await expired(site)
            fill_to(0.5, machines)  # Such small disks had no room for the new matrix.
            await asyncio.sleep(90)
            fill_to(0.93, machines)
        await asyncio.sleep(90)
        assert not [name for name in sound_copies(machines) if name.startswith("captures/")]
        assert (await site.ask(api.GetDay(DAY))).version == 2
        await until_safe(site)

    keep_s = 40 if why == "age" else 10**6
    run(scenario, tmp_path, keep_captures_s=keep_s, keep_versions_s=5, scrub_bytes_per_s=1)


def test_health_names_the_archive_for_a_lost_tile_whose_captures_have_gone(tmp_path):
    async def scenario(site):
        await stocked(site, "aaa", [-1], [20])
        await site.ask(api.Delete(DAY, captures_only=True))
        await rot_a_tile(site, 0)
        await asyncio.sleep(60)
        advice = (await site.health())["lost-data"]
        assert f"run `hypersum archive {DAY} --from" in advice
        await site.ask(api.Delete(DAY))
        await asyncio.sleep(30)
        assert "lost-data" not in await site.health()

    run(scenario, tmp_path, scrub_bytes_per_s=1e9)
