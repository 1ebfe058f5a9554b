"""A frame, and the outcome on which all ways of reading a file agree."""

from tests.capture.counting import outcome
from tests.capture.forms import V4, ethernet, ip

FRAME = ethernet(ip(*V4, b"\1\2\3\4"))


def agreed(data, step=29):
    whole = outcome(data)
    assert outcome(data, range(0, len(data) + 1, step)) == whole
    return whole
