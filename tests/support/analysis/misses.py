"""Marks for the incidents that `hunt` is known to miss or to merge. Each names the rule that causes it."""

import pytest


def _missed(reason):
    return pytest.mark.xfail(strict=True, raises=(AssertionError, ValueError), reason=reason)


THIN_CARPET = _missed("a carpet needs 1,800 packets in an hour, or 1,200 in a minute, on one /24")
SHORT_BEACON = _missed("a beacon needs six hours in one day")
NO_SUBNETS = _missed("what a subnet sends is judged host by host")
MOSTLY_OTHERS = _missed("a load is put down to the few links or hosts that have half of it")
STEADY_AT_FIRST = _missed("without opens or an earlier day, a steady scan of the internet is its own usual")
DAY_BY_DAY = _missed("a profile has no list of a host's peers, so new ones can't be added up over days")
WHOLE_WEEK = _missed("the usual is that of the week's busiest hours, also on a weekend")
NEWCOMER = _missed("a host with no history may call as many inside hosts as others do, up to 17")
ONE_SUM = _missed("a count of the day's peers can't be parted between two incidents")
