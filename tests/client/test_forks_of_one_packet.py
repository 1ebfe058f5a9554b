"""Files that have one real packet in common are judged as the fault runs judge their forks."""

import pytest

from hypersum.errors import Refused
from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import link


@pytest.mark.parametrize("tap", "ab")
def test_a_common_first_packet_with_addresses_does_not_count_twice(tap):
    async def scenario(days):
        packets = [packet for packet in link() if packet.pair[0] != "unaddressed"]
        await days.send(wire.pcap(packets[:3000]))
        with pytest.raises(Refused, match="shares packets"):
            await days.send(wire.pcap(packets[:1] + packets[3000:4000]), tap=tap)

    with_days(scenario)
