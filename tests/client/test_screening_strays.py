"""A stray time doesn't make a file dearer to judge beside other taps' files."""

from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.errors import Refused
from hypersum.periods import day_of
from hypersum.plan import inquiry
from hypersum.plan.overlaps import Collated
from tests.capture.forms import bulk
from tests.client.copies import with_days
from tests.support.client.links import NOON_US


@pytest.mark.parametrize("has_stray", [False, True])
def test_files_that_are_plainly_distinct_are_not_compared_one_by_one(has_stray):
    async def scenario(days):
        for tap in "bcdefghij":
            await days.send(bulk(seconds, random.integers(2**32, size=600)), tap=tap)
        if has_stray:
            seconds[300] = 0
        with patch.object(inquiry, "searches", wraps=inquiry.searches) as compared:
            await days.send(bulk(seconds, random.integers(2**32, size=600)))
        assert not compared.call_count

    seconds, random = NOON_US // 10**6 + np.arange(600), np.random.default_rng(0)
    with_days(scenario)


@pytest.mark.parametrize("taps", ["", "bcdefghij"])
def test_a_file_that_a_reading_shows_to_share_packets_is_refused_beside_any_number_of_taps(taps):
    async def scenario(days):
        for tap in taps:
            await days.send(
                bulk(seconds, np.random.default_rng(ord(tap)).integers(2**32, size=6000)), tap=tap
            )
        ours, theirs = np.random.default_rng(0).integers(2**32, size=(2, 6000))
        await days.send(bulk(seconds, ours))
        other = days.index.loaded(day_of(int(seconds[0]) // 3600)).receipts[-1].segment
        offer, shown = days.index.offer, (Collated(other.upload, was_known=False, is_shared=True),)
        days.index.offer = lambda one, **options: offer(replace(one, collated=shown), **options)
        with pytest.raises(Refused, match="shares packets"):
            await days.send(bulk(seconds, theirs))

    seconds = NOON_US // 10**6 + np.arange(6000) // 10
    with_days(scenario)
