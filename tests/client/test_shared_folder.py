"""Two writers share one tap's folder."""

from dataclasses import replace

import pytest

from hypersum.client.tapfiles import IDLE_S
from hypersum.periods import DAY_S
from tests.client.commands import Traffic
from tests.client.spools import pretend_nfs
from tests.client.test_watch import MONDAY, TUESDAY, WEDNESDAY, Tap, pcap

NEAR_NAMES = [
    ("mon0", "mon1"),
    ("mona", "monb"),
    ("team0", "team1"),
    ("enp59s0f0", "enp94s0f0"),
    ("eth0.100", "eth0.200"),
    ("port-10-01", "port-10-02"),
    ("0000:03:00.0", "0000:04:00.0"),
]
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="T190: a number looks like an hour")


@pytest.fixture
def tap(tmp_path, monkeypatch):
    tap = Tap(tmp_path / "east")
    pretend_nfs(monkeypatch, tap.folder)
    return tap


@pytest.mark.parametrize("on_nfs", [False, True])
def test_a_quiet_writers_open_file_holds_its_day_beside_a_newer_one(tmp_path, monkeypatch, on_nfs):
    tap = Tap(tmp_path / "east")
    if on_nfs:
        pretend_nfs(monkeypatch, tap.folder)
    with tap.open("eth0.pcap", Traffic(MONDAY, 20).pcap(8)), tap.open("eth1.pcap", pcap(TUESDAY)):
        tap.wait(10)
        assert tap.signed == []


@pytest.mark.parametrize(
    ("quiet", "busy", "rotated"),
    [
        ("eth0-20270104-235500.pcap", "eth1-20270105-000000.pcap", "eth0-20270105-000007.pcap"),
        ("2027-01-04T23.ens1f0.pcap", "2027-01-05T00.ens1f1.pcap", "2027-01-05T00.ens1f0.pcap"),
        ("a_1_00009_20270104235500.pcap", "a_2_00010_20270105000000.pcap", "a_1_00010_20270105000007.pcap"),
        ("log.pcap.1.1799106900", "log.pcap.2.1799107200", "log.pcap.1.1799107207"),
        ("vlan10-20270104.pcap", "vlan20-20270105.pcap", "vlan10-20270105.pcap"),
        ("lan.pcap", "wan.pcap7", "lan.pcap1"),
        ("port-1.pcap", "port-2.pcap", "port-1.pcap1"),
        ("1.pcap", "2.pcap", "1.pcap1"),
        *(
            tuple(f"{writer}{time}.pcap" for writer, time in zip((one, other, one), times, strict=True))
            for one, other in NEAR_NAMES
            for times in [("-2027-01-04-2355", "-2027-01-05-0000", "-2027-01-05-0001")]
        ),
        ("eth10_00009_20270104235500", "eth11_00010_20270105000000", "eth10_00010_20270105000007"),
        ("10.0.0.1.pcap", "10.0.0.2.pcap", "10.0.0.1.pcap1"),
        ("vlan-1001-20270104.pcap", "vlan-1002-20270105.pcap", "vlan-1001-20270105.pcap"),
        ("20270104-1.pcap", "20270105-2.pcap", "20270105-1.pcap"),
        ("20270104-235500-01.pcap", "20270105-000000-02.pcap", "20270105-000007-01.pcap"),
        pytest.param("20270104-01.pcap", "20270105-02.pcap", "20270105-01.pcap", marks=UNSEEN),
    ],
)
def test_on_nfs_a_day_waits_until_each_writer_has_rotated(tap, quiet, busy, rotated):
    tap.add(quiet, pcap(MONDAY))
    tap.add(busy, pcap(TUESDAY))
    tap.wait(2 * IDLE_S)
    assert tap.signed == []
    tap.add(rotated, pcap(TUESDAY, 30))
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


@pytest.mark.parametrize(
    "names",
    [
        ["eth0-20270104-235500.pcap.gz", "eth0-20270105-000000.pcap"],
        ["east_00009_20270104235500.pcapng", "east_00010_20270105000000.pcapng"],
        ["2027-01-04T23h55m00s.pcap", "2027-01-05T00h00m00s.pcap"],
        ["Thu-31Dec2026-11PM.pcap", "Fri-01Jan2027-12AM.pcap"],
        ["east-04-01-2027_23-55-00.pcap", "east-05-01-2027_00-00-00.pcap"],
        ["dump23:55.pcap", "dump00:00.pcap"],
        ["235500.pcap", "000000.pcap"],
        ["20270104-2355.pcap", "20270105-0000.pcap"],
        ["20270104T235500Z.pcap", "20270105T000000Z.pcap"],
        ["snort.log.1799106900", "snort.log.1799107200"],
        ["east.pcap", "east.pcap1"],
    ],
    ids=lambda names: names[0],
)
def test_on_nfs_one_writers_day_is_signed_off_once_it_has_rotated(tap, names):
    for seed, name in enumerate(names[:-1]):
        tap.add(name, Traffic(MONDAY, 20, seed=seed).pcap())
    tap.add(names[-1], pcap(TUESDAY))
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


def test_on_nfs_many_writers_with_a_file_each_are_not_taken_for_one(tap):
    for number in range(12):
        tap.add(f"eth{number}.pcap", Traffic(MONDAY, 20, seed=number).pcap())
    tap.add("eth12.pcap", pcap(TUESDAY))
    tap.wait(2 * IDLE_S)
    assert tap.signed == []


def test_on_nfs_a_writer_that_may_have_stopped_is_named_and_holds_each_day_until_its_file_is_gone(tap):
    notes = []
    tap.watcher._sender = replace(tap.watcher._sender, on_note=notes.append)
    tap.now_s -= 60
    tap.add("trial.pcap", pcap(MONDAY))
    tap.now_s += 60
    tap.add("a.pcap", pcap(TUESDAY))
    tap.wait(DAY_S)
    tap.add("a.pcap1", pcap(WEDNESDAY))
    tap.wait()
    assert tap.signed == []
    (note,) = (note for note in notes if "trial.pcap, which may be open" in note)
    assert "move it out" in note
    (tap.folder / "trial.pcap").unlink()
    tap.wait()
    assert tap.signed == [("east", MONDAY), ("east", TUESDAY)]


def test_on_nfs_a_file_that_is_taken_for_closed_is_not_removed(tap):
    tap.restart(remove_sent=True)
    with tap.open("1.pcap", pcap(MONDAY)), tap.open("2.pcap", pcap(TUESDAY)):
        tap.wait(2 * IDLE_S)
        assert ("1.pcap", 20) in tap.sent
        assert tap.names() == ["1.pcap", "2.pcap"]
