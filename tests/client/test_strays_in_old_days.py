"""A few wrong times may fall amid a file that is no longer kept."""

import pytest
from msgspec.structs import replace

from tests.capture import wire
from tests.client.copies import with_days
from tests.support.client.links import HOUR_US, NOON_US, link


async def send_beside_a_gone_file(days, old, strays):
    await days.send(wire.pcap(old))
    [day] = days.index.days.values()
    days.index.put(replace(day, expired=1))
    today = link(start_us=NOON_US + 240 * HOUR_US, seed=2)
    await days.send(wire.pcap([*today[:500], *strays, *today[500:]]))
    assert days.total == len(old) + len(strays) + len(today)


@pytest.mark.parametrize("first", range(1000, 9000, 2000))
@pytest.mark.parametrize("step", [1, 10], ids=["within a second", "seconds apart"])
def test_strays_get_no_file_refused(first, step):
    old, strays = link(span_s=3000), link(span_s=3000, seed=1)[first : first + 3 * step : step]
    with_days(lambda days: send_beside_a_gone_file(days, old, strays))


def test_only_a_real_part_of_a_file_lets_a_watcher_end_a_withdrawal():
    async def scenario(days):
        await days.send(wire.pcap(link(300)))
        [day] = days.index.days.values()
        days.index.put(day.withdrawn("a", "1-0"))
        late = link(300, start_us=NOON_US + HOUR_US, seed=1)
        await days.send(wire.pcap([*link(300, start_us=NOON_US + 240 * HOUR_US, seed=2), late[0]]))
        parent = await days.send(wire.pcap(link(300, start_us=NOON_US + 24 * HOUR_US, seed=3)))
        await days.send(wire.pcap(late[50:51]), parent)
        assert not days.index.day(day.day).resumed
        await days.send(wire.pcap(late[100:]))
        assert days.index.day(day.day).resumed == ("a",)

    with_days(scenario)
