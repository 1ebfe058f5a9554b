"""Two writers share one tap's folder."""

import pytest

from hypersum.tap.disk.facts import IDLE_S
from tests.client.commands import Traffic
from tests.client.spools import pretend_nfs
from tests.support.client.rotations import covering
from tests.support.client.watcher import MONDAY, TUESDAY, Tap, pcap


@pytest.fixture
def tap(tmp_path, monkeypatch):
    tap = Tap(tmp_path / "east")
    pretend_nfs(monkeypatch, tap.folder)
    return tap


def test_a_quiet_writers_open_file_holds_its_day_beside_a_newer_one(tmp_path):
    tap = Tap(tmp_path / "east")
    with tap.open("eth0.pcap", Traffic(MONDAY, 20).pcap(8)), tap.open("eth1.pcap", pcap(TUESDAY)):
        tap.wait(10)
        assert tap.signed == []


@pytest.mark.parametrize(
    "name",
    ["eth{0}-2027010{1}-235500.pcap", "log.pcap.{0}.179910690{1}", "2027010{1}-0{0}.pcap", "{0}.pcap{1}"],
)
def test_on_nfs_a_day_waits_until_each_writer_has_rotated_whatever_its_names(tap, name):
    for writer in 1, 2:
        tap.add(name.format(writer, 4), covering(writer - 1800, -100 * writer))
    tap.add(name.format(1, 5), covering(0, 5))
    tap.wait(IDLE_S / 2)
    assert tap.signed == []
    tap.add(name.format(2, 5), covering(1, 9))
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


@pytest.mark.parametrize(
    "names", [["a.pcap", "b.pcap"], ["235500.pcap", "000000.pcap"], ["23.pcap", "00.pcap"]]
)
def test_on_nfs_one_writers_day_is_signed_off_once_it_has_rotated(tap, names):
    tap.add(names[0], pcap(MONDAY))
    tap.add(names[1], pcap(TUESDAY))
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


def test_on_nfs_a_folders_newest_file_is_named_and_holds_its_day_until_it_is_gone(tap):
    tap.add("last.pcap", pcap(MONDAY))
    tap.wait(10 * IDLE_S)
    assert tap.signed == [] and sum("last.pcap, which may be open" in note for note in tap.notes) == 1
    (tap.folder / "last.pcap").unlink()
    tap.wait(2 * IDLE_S)
    assert tap.signed == [("east", MONDAY)]


def test_on_nfs_a_file_that_is_taken_for_closed_is_not_removed(tap):
    tap.restart(remove_sent=True)
    with tap.open("1.pcap", pcap(MONDAY)), tap.open("2.pcap", pcap(TUESDAY)):
        tap.wait(2 * IDLE_S)
        assert ("1.pcap", 20) in tap.sent
        assert tap.names() == ["1.pcap", "2.pcap"]
