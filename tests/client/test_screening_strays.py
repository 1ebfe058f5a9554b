"""A stray time doesn't make a file dearer to judge beside other taps' files."""

from unittest.mock import patch

import numpy as np
import pytest

from hypersum.plan import inquiry
from tests.capture.forms import bulk
from tests.client.copies import with_days
from tests.client.test_shared_packets import NOON_US

UNSCREENED = pytest.mark.xfail(strict=True, reason="J471: a file with a packet in another day isn't screened")


@pytest.mark.parametrize("has_stray", [False, pytest.param(True, marks=UNSCREENED)])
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
