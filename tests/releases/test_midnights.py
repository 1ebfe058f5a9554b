"""A capture of format 1 is still readable if some of its days have its packets from another sending."""

from hypersum.protocol import api
from tests.capture import forms
from tests.releases.midnights import LENGTHS, PACKETS, packets
from tests.releases.simulated import OldCluster
from tests.simulation.loop import simulate
from tests.support.releases.edges import folder, send  # noqa: F401


def test_files_that_were_sent_at_two_lengths_are_read_and_count_once_in_any_form():
    async def scenario():
        cluster = OldCluster("0.4.0-midnights", "abc")
        cluster.start_some(range(3))
        await cluster.migrated()
        for name in LENGTHS:
            for length in 200, 300, 400:
                plain = forms.pcap(packets(name)[:length])
                copy = plain[:16] + b"\0\0\1\0" + plain[20:]  # Another snap length.
                assert (await send(cluster, "copy.pcap", copy)).duplicate
        for day, count in PACKETS.items():
            assert (await cluster.reach(api.Publish(day))).included_packets == count

    simulate(scenario(), 0)
