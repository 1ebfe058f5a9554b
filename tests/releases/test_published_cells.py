"""A copy of an expired capture of format 1 is refused, as is any file of its time that can't be compared."""

import pytest

from hypersum.errors import Refused
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.capture import forms
from tests.client.commands import Traffic
from tests.releases.edges import AFTER, BEFORE
from tests.releases.simulated import OldCluster
from tests.simulation.loop import simulate
from tests.support.releases.edges import EDGES, folder, send  # noqa: F401


def from_before_midnight(count, seed=0, first=0):
    """The expired capture had the first 20 of these, from another tap. No first record is the same."""
    frames = [frame + b"pad" for _, frame in Traffic(AFTER, 20, seed).packets * 2]
    return forms.pcap([(start_s(AFTER) - 10 + at, frame) for at, frame in enumerate(frames[:count])][first:])


@pytest.mark.parametrize("count", [8, 15, 20, 30])
def test_a_copy_of_any_length_is_refused_but_other_packets_of_the_same_seconds_can_be_separate(count):
    async def scenario():
        cluster = OldCluster(EDGES, "abc")
        cluster.start_some(range(3))
        await cluster.migrated()
        with pytest.raises(Refused, match=r"no longer kept to compare with.*--separate"):
            await send(cluster, "copy.pcap", from_before_midnight(count))
        assert (
            await send(cluster, "late.pcap", from_before_midnight(count, seed=5), separate=True)
        ).new_packets == count
        assert (await cluster.reach(api.Publish(BEFORE))).included_packets == 10 + min(10, count)

    simulate(scenario(), 0)


def test_a_part_from_the_middle_is_refused_from_its_own_tap_but_other_packets_can_be_separate():
    async def scenario():
        cluster = OldCluster(EDGES, "abc")
        cluster.start_some(range(3))
        await cluster.migrated()
        with pytest.raises(Refused, match=r"no longer kept to compare with.*--separate"):
            await send(cluster, "copy.pcap", from_before_midnight(8, first=3), "b")
        await send(cluster, "late.pcap", from_before_midnight(8, seed=5, first=3), "b", separate=True)
        assert (await cluster.reach(api.Publish(BEFORE))).included_packets == 15

    simulate(scenario(), 0)


def test_another_taps_copy_that_lacks_the_earliest_packets_is_not_counted_again():
    async def scenario():
        cluster = OldCluster(EDGES, "abc")
        cluster.start_some(range(3))
        await cluster.migrated()
        with pytest.raises(Refused, match="--separate"):
            await send(cluster, "copy.pcap", from_before_midnight(8, first=3))
        assert (await cluster.reach(api.Publish(BEFORE))).included_packets == 10

    simulate(scenario(), 0)
