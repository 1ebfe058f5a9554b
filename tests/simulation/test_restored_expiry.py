"""A restore of two histories, of a day whose captures one of them has let go, or both before they parted."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.restore.merge_histories import _Version
from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.days import is_sound
from tests.support.simulation.expiry import no_rounds, publish_and_expire
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import FILES, publish
from tests.support.simulation.side_histories import forked, packets
from tests.support.simulation.witnesses import override, start


async def parted_after_an_expiry():
    """The true history has then published a second file, which it keeps."""
    cluster, fork = await forked()
    await fork.true_history(FILES[:1], api.Delete(DAY, captures_only=True))
    for member in fork.old:  # So that the true history can read the matrix too.
        own = cluster.disks[member].blobs
        cluster.disks[fork.new[0]].blobs |= {name: own[name] for name in own if name.startswith(DAY)}
    await publish(cluster, FILES[1:2], DAY)
    return cluster, fork


def test_an_expiry_from_before_they_parted_makes_no_matrix_irreplaceable():
    async def scenario():
        cluster, fork = await parted_after_an_expiry()
        await fork.side_history()
        await publish_and_expire(cluster, FILES[2:3])
        await fork.restore()
        await is_sound(cluster, 15)

    simulate(scenario(), 0)


async def delete_and_send_another(cluster, fork):
    await fork.side_history()
    await cluster.ask(api.Delete(DAY))
    await asyncio.sleep(60)
    await publish(cluster, FILES[2:3], DAY)


def test_a_deletion_in_the_side_history_covers_the_captures_that_had_expired():
    async def scenario():
        cluster, fork = await parted_after_an_expiry()
        await delete_and_send_another(cluster, fork)
        await fork.restore()
        await is_sound(cluster, 10)

    simulate(scenario(), 0)


def test_a_capture_that_is_only_in_a_matrix_with_deleted_ones_is_named_and_marks_its_day():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        await publish_and_expire(cluster, FILES[1:2])
        await delete_and_send_another(cluster, fork)
        with pytest.raises(HypersumError, match=f"{FILES[1].name}.* has expired"):
            await fork.restore()
        await override(cluster)
        assert await packets(cluster) == 5 and (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)


def test_captures_that_the_side_history_has_let_go_are_not_taken_for_lost():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:2])
        await cluster.ask(api.SetTap("new", True))
        await fork.side_history()
        cluster.lose_everywhere(*await publish_and_expire(cluster, []))
        await fork.restore()
        await is_sound(cluster, 10)

    simulate(scenario(), 0)


def test_a_rebuild_of_captures_that_the_side_history_has_let_go_is_called_off():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:2])
        with no_rounds():
            goal = await cluster.ask(api.Rebuild(DAY))
            await fork.side_history()
        cluster.lose_everywhere(*await publish_and_expire(cluster, []))
        await fork.restore()
        assert "no longer kept" in goal.obstacle(await cluster.ask(api.GetDay(DAY)))
        await cluster.send(FILES[2])
        await is_sound(cluster, 15)

    simulate(scenario(), 0)


@pytest.mark.parametrize("publisher", ["true", "side"])
def test_a_day_that_either_history_has_published_is_published_after_the_restore(publisher):
    async def scenario():
        cluster, fork = await forked()
        await stop(cluster, fork.new, 10)
        await cluster.send(FILES[0])
        await stop(cluster, fork.old, 5)
        go_back = image_of(cluster, *fork.old)  # They part between two terms.
        await start(cluster, cluster.members)
        await fork.true_history()
        fork.go_back = go_back
        await publish(cluster, FILES[1:2], *[DAY] * (publisher == "true"))
        await fork.side_history()
        if publisher == "side":
            await packets(cluster)
        # The day that stands is the other one, as if the old catalog had replaced what they shared.
        with patch.object(_Version, "succeeds", return_value=publisher == "true"):
            await fork.restore()
        await asyncio.sleep(20)
        assert [(day.version, day.packets) for day in await cluster.ask(api.ListDays())] == [(2, 10)]

    simulate(scenario(), 0)


def test_deleted_captures_stay_so_though_the_old_catalogs_later_version_stands():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history(FILES[:1])
        index = cluster.host(fork.old[0]).node.election.coordinator.index
        index.put(replace(index.day(DAY), expired=1))  # As `delete --captures` does.
        await cluster.ask(api.SetTap("new", True))
        await fork.side_history()
        await publish(cluster, FILES[1:2], DAY)
        with patch.object(_Version, "succeeds", return_value=True):
            await fork.restore()
        await is_sound(cluster, 10)
        assert [bool(one.stored) for one in await cluster.ask(api.ListReceipts(DAY))] == [False, True]

    simulate(scenario(), 0)
