"""On days with the table too, one incident neither hides nor multiplies another."""

import numpy as np
import pytest

from hypersum.analysis.reader.store import open_source
from tests.support.analysis.hunts import DAYS, HOME, named, news
from tests.support.analysis.network import HOUR, RESET, UDP, Network, ip, times

SWEEPER, THIEF, VICTIM, PEER = "10.1.0.1", "10.1.0.2", "10.1.0.3", "66.0.0.1"


@pytest.fixture(scope="module")
def found(tmp_path_factory):
    net = Network()
    for net.day in DAYS[-2:]:
        net.calls(times(0, 24 * HOUR, 2880), "10.6.0.1", "10.6.0.2", 80, sent=9)
    for start in times(5 * HOUR, 10 * HOUR, 30):
        net.calls(times(start, 60, 50), SWEEPER, ip("10.4.0.1", 50, 256), 445, answer=RESET)
    net.calls(times(0, 24 * HOUR, 144), SWEEPER, "65.0.0.1", 443)
    net.calls(3 * HOUR, THIEF, PEER, 443, sent=20_000, got=40_000, sizes=(60, 1500))
    net.calls(4 * HOUR, THIEF, PEER, 443, sent=4000, got=500, sizes=(1500, 60))
    net.calls(times(20 * HOUR, 60, 50), VICTIM, ip("63.0.0.1", 50, 65537), 22, answer=None)
    reflectors = np.resize(ip("61.0.0.1", 600, 257), 20_000)
    net.packets(times(20 * HOUR, 600, 20_000), reflectors, VICTIM, 123, 40000, proto=UDP)
    return named(news(open_source(net.publish(tmp_path_factory.mktemp("days"))), site=HOME))


@pytest.mark.parametrize(
    ("host", "expected"),
    [
        (SWEEPER, [("beacon", SWEEPER, "65.0.0.1"), ("scan", SWEEPER)]),
        (THIEF, [("transfer", THIEF, PEER), ("transfer", PEER, THIEF)]),
        (VICTIM, [("flood", VICTIM), ("scan", VICTIM)]),
    ],
    ids=["a repeated sweep", "an upload after a download", "a flood during a scan"],
)
def test_each_is_listed_once(found, host, expected):
    assert [one for one in found if host in one] == expected
