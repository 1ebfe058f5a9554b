"""A hunt lists the same, word for word, wherever a day's tiles and scans are cut."""

import numpy as np
import pytest

from hypersum.analysis.hunt import days
from hypersum.analysis.jobs import scan
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.shared.recent import Recent
from hypersum.plan.bands import Shape
from tests.support.analysis.hunts import DAYS, HOME, named, news
from tests.support.analysis.network import HOUR, RESET, UDP, Network, ip, times

CLIENT, SCANNER, TARPIT, VICTIM = "10.1.0.1", "10.1.0.2", "10.1.0.3", "10.1.0.4"
CUTS = [(2_000_000, 4_000_000), (3000, 3000), (400, 900)]  # The most cells in a tile, and in a scan.


def network():
    net = Network()
    for net.day in DAYS[-2:]:
        net.calls(times(0, 24 * HOUR, 2880), "10.6.0.1", "10.6.0.2", 80, sent=9)
    # A client of 400 services gets what it asked for, which is no flood.
    servers, ports, when = ip("60.0.0.1", 400, 257), 2000 + np.arange(400), times(3 * HOUR, 60, 400)
    net.packets(when, CLIENT, servers, 50000, ports, proto=UDP)
    net.packets(when, servers, CLIENT, ports, 50000, proto=UDP, count=20)
    # The busiest service of a scan is the rarest in each part of it.
    for part in range(4):
        targets, when = ip(f"{61 + part}.0.0.1", 600, 257), times(6 * HOUR, 600, 600)
        net.packets(when, SCANNER, targets, 50000, 1000 * (part + 1) + np.arange(600) // 6, proto=UDP)
    net.packets(when[:300], SCANNER, ip("61.0.0.2", 300, 223_000), 50000, 53, proto=UDP)
    # A host serves more ports than a profile keeps of one, the highest to its first callers.
    callers, ports = ip("70.0.0.1", 1500, 257), 9000 - np.arange(1500)
    net.calls(times(9 * HOUR, 10 * HOUR, 1500), callers, TARPIT, ports, sent=1, got=1)
    net.calls(20 * HOUR, "71.0.0.1", TARPIT, np.array([80, 9000]), got=20)
    sources = ip("72.0.0.1", 3000, 257)
    net.packets(times(22 * HOUR, 120, 3000), sources, VICTIM, 123, 40000, proto=UDP)
    net.packets(times(23 * HOUR, 120, 3000), sources, np.resize(ip("10.3.0.0", 256), 3000), 80, 1, RESET)
    return net


@pytest.fixture(scope="module", params=["table", "links"])
def hunts(request, tmp_path_factory):
    found = []
    with pytest.MonkeyPatch.context() as patch:
        if request.param == "links":
            patch.setattr(days.Day, "has_table", False)
        for tile_cells, scan_cells in CUTS:
            store = network().publish(tmp_path_factory.mktemp("tiles"), shape=Shape(tile_cells=tile_cells))
            patch.setattr(scan, "SCAN_CELLS", scan_cells)
            patch.setattr(days, "_recent", Recent(1 << 20))
            found.append(news(open_source(store), site=HOME, recurring=True))
    return request.param, found


def test_the_findings_are_the_same_for_any_tiles(hunts):
    kind, (whole, *others) = hunts
    assert {("scan", SCANNER), ("flood", VICTIM)} <= {*named(whole)}
    assert others == [whole] * len(others)
    if kind == "table":
        assert ("flood", CLIENT) not in named(whole)
        assert [one.services for one in whole if one.address == SCANNER] == [["udp/53"]]
        assert [one.services for one in whole if one.kind == "service"] == [["tcp/80"]]


@pytest.mark.parametrize("victim", [VICTIM, "80.0.0.1"])
def test_a_link_with_more_rows_than_a_scan_holds_is_judged_whole(victim, tmp_path, monkeypatch):
    net, found = Network(), []
    for net.day in DAYS[-2:]:
        net.calls(times(0, 24 * HOUR, 2880), "10.6.0.1", "10.6.0.2", 80, sent=9)
    net.packets(times(5 * HOUR, 600, 60_000), CLIENT, victim, 3000 + np.arange(60_000), 2000, proto=UDP)
    net.packets(5 * HOUR, CLIENT, "10.1.0.3", 3000, 2000, proto=UDP)
    store = net.publish(tmp_path)
    for scan_cells in 4_000_000, 20_000, 3000:
        monkeypatch.setattr(scan, "SCAN_CELLS", scan_cells)
        monkeypatch.setattr(days, "_recent", Recent(1 << 20))
        found.append(news(open_source(store), site=HOME))
    assert [(one.kind, one.address, one.peer, one.value) for one in found[0]] == [
        ("flood", victim, CLIENT, 60_000)
    ]
    assert found[1:] == found[:1] * 2
