"""Two writers share one tap's folder."""

import pytest

from tests.client.commands import Traffic
from tests.client.spools import pretend_nfs
from tests.client.test_watch import MONDAY, TUESDAY, Tap, pcap

UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="T190: it is taken for closed")


@pytest.mark.parametrize("on_nfs", [False, pytest.param(True, marks=UNSEEN)])
def test_a_quiet_writers_open_file_holds_its_day_beside_a_newer_one(tmp_path, monkeypatch, on_nfs):
    tap = Tap(tmp_path / "east")
    if on_nfs:
        pretend_nfs(monkeypatch, tap.folder)
    with tap.open("eth0.pcap", Traffic(MONDAY, 20).pcap(8)), tap.open("eth1.pcap", pcap(TUESDAY)):
        tap.wait(10)
        assert tap.signed == []
