"""A replaced version lists only what the next one dropped, and must still keep all of its blobs."""

import asyncio

from msgspec.structs import replace

from hypersum.protocol import api
from tests.placement.disks import at_risk, promised, sound_copies
from tests.placement.site import day_after, run


def test_each_kept_version_stays_whole_even_when_the_one_after_it_goes(tmp_path):
    async def scenario(site):
        await site.found("abcabc")
        day = day_after(0)
        for _ in range(2):
            await site.fill([0], sizes=[20])
            await site.fill([0], sizes=[20])  # This version shares its predecessor's tiles.
            await site.publish(day, api.Rebuild)  # And this one doesn't.
        index = (await site.coordinator()).host.node.election.coordinator.index
        assert [snapshot.version for snapshot in index.day(day).snapshots] == [1, 2, 3, 4, 5, 6]

        for gone in (), (2, 5):
            kept = tuple(one for one in index.day(day).snapshots if one.version not in gone)
            index.put(replace(index.day(day), snapshots=kept))
            await asyncio.sleep(40)
            things = await promised(site)
            assert not at_risk(things, site.running)
            named = {blob for blobs, _ in things for blob in blobs if blob.startswith(day)}
            assert {blob for blob in sound_copies(site.running) if blob.startswith(day)} == named

    run(scenario, tmp_path, keep_versions_s=10**4)
