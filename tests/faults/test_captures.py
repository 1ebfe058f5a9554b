"""What the checks send as corrupt is so, wherever its sound part was cut."""

import pytest

from tests.capture.counting import outcome
from tests.faults import captures

SECOND = 1_541_718_000
PAIRS = ("10.0.0.1", "192.0.2.1"), ("2001:db8::1", "2001:db8:1::1"), captures.UNADDRESSED


@pytest.mark.parametrize("pair", PAIRS, ids=["ipv4", "ipv6", "arp"])
def test_a_spoiled_capture_is_refused_wherever_it_was_cut(pair):
    whole = captures.FILE_HEADER + b"".join(captures.record(SECOND, n, PAIRS[n % 3]) for n in range(12))
    last = captures.record(SECOND + 1, 0, pair)
    for kept in range(len(last)):
        answer = outcome(captures.spoil(captures.Capture("", "", (), whole + last[:kept])))
        assert isinstance(answer, str), kept
