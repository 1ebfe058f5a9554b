"""A tap's overlap counts once, even if another tap has sent a copy of one of the two files."""

import pytest

from tests.capture import wire
from tests.client.copies import with_days
from tests.client.test_overlaps import require
from tests.client.test_shared_packets import link

h604 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="H604: a duplicate's tap isn't recorded")


@pytest.mark.parametrize(
    "order",
    [
        "old new copy",
        "old copy new",
        pytest.param("copy old new", marks=h604),
        pytest.param("copy new old", marks=h604),
    ],
)
def test_another_taps_copy_hides_no_overlap(order):
    old, new = wire.pcap(link()[:600]), wire.pcap(link()[550:1200])
    uploads = {"old": ("east", old), "new": ("east", new), "copy": ("backup", old)}

    async def scenario(days):
        days.listed_taps = "east", "backup"
        for tap, data in map(uploads.get, order.split()):
            await days.send(data, tap=tap)
        await require(days, link()[:1200])

    with_days(scenario)
