"""`send --done` signs a day off only when nothing in the spool may still add to it."""

import os
import shutil
import subprocess

import pytest

from hypersum.client import sending
from tests.client.commands import Traffic, wait_for, write
from tests.client.spools import NotingCluster, forbid, pretend_nfs

MONDAY, TUESDAY = "2027-01-04", "2027-01-05"
TRAFFIC = Traffic(MONDAY, 100)


@pytest.fixture
def spool(tmp_path):
    return write(tmp_path / "east/a.pcap", Traffic(MONDAY, 20, seed=1).pcap()).parent


def send(spool, days=(MONDAY,), on_file=lambda _: None):
    cluster = NotingCluster()
    result = sending.send(sending.Sender(cluster, on_file=on_file), [spool], done=days)
    return dict(cluster.sent), [day for _, day in cluster.signed], " ".join(map(str, result.failures))


def test_an_open_file_holds_its_day_back_until_it_is_closed(spool):
    with write(spool / "b.pcap", TRAFFIC.pcap(9)).open("ab") as file:
        sent, signed, failure = send(spool)
        assert (sent["b.pcap"], signed) == (9, []) and "b.pcap is still being written" in failure
        file.write(TRAFFIC.pcap()[len(TRAFFIC.pcap(9)) :])
    assert send(spool) == ({"a.pcap": 20, "b.pcap": 100}, [MONDAY], "")


def test_each_day_is_judged_by_itself(spool):
    with write(spool / "b.pcap", Traffic(TUESDAY).pcap()).open("ab"):
        assert send(spool, [TUESDAY, MONDAY])[1] == [MONDAY]
    assert send(spool, [TUESDAY, MONDAY])[1:] == ([MONDAY, TUESDAY], "")


def test_what_grows_or_arrives_during_the_send_is_sent_too(spool):
    write(spool / "b.pcap", TRAFFIC.pcap(9))
    copy = write(spool / ".c.pcap.Qx81Lm", Traffic(MONDAY, 7, seed=2).pcap())

    def finish(ack):
        if ack.packets == 9:
            write(spool / "b.pcap", TRAFFIC.pcap())
            copy.rename(spool / "c.pcap")

    assert send(spool, on_file=finish) == ({"a.pcap": 20, "b.pcap": 100, "c.pcap": 7}, [MONDAY], "")


@pytest.mark.skipif(not shutil.which("rsync"), reason="rsync is not installed")
@pytest.mark.parametrize("options", [[], ["--inplace"], ["--delay-updates"]], ids=str)
def test_a_running_rsync_holds_the_day_back(spool, tmp_path, options):
    source = write(tmp_path / "b.pcap", Traffic(MONDAY, 20_000).pcap())
    with subprocess.Popen(["rsync", "--bwlimit=5", *options, source, spool]) as rsync:
        try:
            wait_for(lambda: list(spool.glob("*b.pcap*")), "rsync's file")
            _, signed, failure = send(spool)
        finally:
            rsync.terminate()
    assert signed == [] and "is still being" in failure


def test_a_broken_off_copy_holds_only_the_days_that_it_may_have(spool):
    noon_s = TRAFFIC.packets[0][0]
    os.utime(write(spool / "b.pcap.part", TRAFFIC.pcap(9)), (noon_s, noon_s))
    _, signed, failure = send(spool, [MONDAY, TUESDAY])
    assert signed == [TUESDAY] and "b.pcap.part is an unfinished copy" in failure


def test_a_copy_beside_files_that_are_named_holds_the_day_back_too(spool):
    write(spool / ".history.sqlite", bytes(range(99)))
    cluster, copy = NotingCluster(), write(spool / ".b.Qx81Lm", TRAFFIC.pcap(9))
    sending.send(sending.Sender(cluster), [spool / "a.pcap"], done=[MONDAY])
    assert cluster.signed == []
    copy.unlink()
    sending.send(sending.Sender(cluster), [spool / "a.pcap"], done=[MONDAY])
    assert cluster.signed == [("east", MONDAY)]


def test_an_unreadable_folder_stops_the_sign_off_but_no_file(spool, monkeypatch):
    forbid(monkeypatch, write(spool.parent / "older/east/b.pcap", TRAFFIC.pcap()).parents[1])
    sent, signed, failure = send(spool.parent)
    assert (sent, signed) == ({"a.pcap": 20}, []) and "older is a folder that can't be read" in failure


def test_on_nfs_a_fresh_file_that_ends_inside_a_record_counts_as_open(spool, monkeypatch):
    pretend_nfs(monkeypatch, spool)
    write(spool / "b.pcap", TRAFFIC.pcap(50)[:-5])
    assert send(spool)[1] == []
    write(spool / "b.pcap", TRAFFIC.pcap())
    assert send(spool) == ({"a.pcap": 20, "b.pcap": 100}, [MONDAY], "")
