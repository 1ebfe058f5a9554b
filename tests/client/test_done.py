"""`send --done` signs a day off only when nothing in the spool may still add to it."""

import os
import shutil
import subprocess
import time
from contextlib import ExitStack
from itertools import count

import pytest

from hypersum.client.cluster import Cluster
from hypersum.client.upload.exchange import Exchange
from hypersum.protocol import api
from hypersum.tap import sending
from hypersum.tap.disk import scanning
from tests.client.commands import Traffic, wait_for, write
from tests.client.spools import NotingCluster, forbid, pretend_nfs
from tests.support.permissions import unreadable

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


def test_a_copy_that_gets_its_name_beside_named_files_during_the_send_holds_the_day_back(spool):
    cluster, copy = NotingCluster(), write(spool / ".b.pcap.Qx81Lm", TRAFFIC.pcap())
    sender = sending.Sender(cluster, on_file=lambda _: copy.exists() and copy.rename(spool / "b.pcap"))
    result = sending.send(sender, [spool / "a.pcap"], done=[MONDAY])
    assert cluster.signed == [] and "b.pcap has arrived" in str(result.failures)
    sending.send(sender, [spool / "a.pcap"], done=[MONDAY])  # Now it is left out on purpose.
    assert cluster.signed == [("east", MONDAY)]


@pytest.mark.parametrize("listing", [2, 3])
def test_a_copy_that_gets_its_name_just_after_a_listing_is_sent_first(spool, monkeypatch, listing):
    copy, listings, find = write(spool / ".b.pcap.Qx81Lm", TRAFFIC.pcap()), count(1), sending.find_captures

    def list_and_then_rename(*given):
        found = find(*given)
        if next(listings) == listing:
            copy.rename(spool / "b.pcap")
        return found

    for module in sending, scanning:
        monkeypatch.setattr(module, "find_captures", list_and_then_rename)
    sent, signed, failure = send(spool)
    assert (sent.get("b.pcap"), signed) == (100, [MONDAY]) or (signed == [] and "b.pcap" in failure)


@pytest.mark.parametrize("name", [".b.pcap", ".b", ".incoming/b.pcap", ".incoming/east/b", "dump0"])
def test_an_open_capture_under_a_name_that_is_skipped_holds_the_day_back(spool, name):
    with write(spool / name, b"" if name == "dump0" else TRAFFIC.pcap()).open("ab"):
        _, signed, failure = send(spool)
    assert signed == [] and name in failure


def test_snapshots_logs_and_empty_files_hold_nothing_back(spool):
    for name in ".snapshot/hourly/a.pcap", ".Trash-1000/files/a.pcap":
        write(spool / name, TRAFFIC.pcap())
    write(spool / "._a.pcap", b"\0\5\x16\7\0\2\0\0Mac OS X".ljust(4096, b"\0"))
    write(spool / "READY", b"")
    with write(spool / "send.log", b"").open("ab"):
        assert send(spool)[1] == [MONDAY]


def test_a_tap_with_only_a_half_made_copy_is_named(spool):
    write(spool.parent / "west/.b.pcap.Qx81Lm", TRAFFIC.pcap(9))
    _, signed, failure = send(spool.parent)
    assert signed == [MONDAY] and "west has not signed off" in failure


def test_a_copy_holds_the_day_back_though_the_named_files_beside_it_have_been_removed(spool):
    cluster, _ = NotingCluster(), write(spool / "b.pcap.part", TRAFFIC.pcap(9))
    result = sending.send(sending.Sender(cluster), [spool / "a.pcap"], done=[MONDAY], remove_sent=True)
    assert cluster.signed == [] and "b.pcap.part" in str(result.failures)


@pytest.mark.parametrize("named", [False, True])
def test_links_to_what_is_sent_anyway_neither_name_a_tap_nor_hold_it_back(spool, named):
    (spool.parent / "current").symlink_to(spool)
    (spool / "latest.pcap").symlink_to("a.pcap")
    cluster, notes = NotingCluster(), []
    paths = sorted(spool.parent.iterdir()) if named else [spool.parent]
    sending.send(sending.Sender(cluster, on_note=notes.append), paths, done=[MONDAY])
    assert cluster.signed == [("east", MONDAY)] and "current: skipped: a link to a folder" in str(notes)


@pytest.mark.parametrize("name", ["._b.pcap.Qx81Lm", "._incoming/b.pcap", ".Trashcan.pcap.Qx81Lm"])
def test_a_copy_holds_the_day_back_whatever_its_name_begins_with(spool, name):
    with write(spool / name, TRAFFIC.pcap(9)).open("ab"):
        _, signed, failure = send(spool)
    assert signed == [] and name in failure


def test_files_leave_while_the_one_stamp_is_fetched_but_end_only_after_it(
    cluster, tmp_path, past_day, monkeypatch
):
    events, run, race = [], Exchange.run, Cluster._race

    def noting(self, method, path, *rest):
        events.append(path.split("/")[2])
        return run(self, method, path, *rest)

    def with_a_slow_stamp(self, call, *rest, **options):
        if isinstance(call, api.GetStamp):
            wait_for(lambda: "shards" in events, "the file has left")
            time.sleep(0.3)
            events.append("stamp")
        return race(self, call, *rest, **options)

    monkeypatch.setattr(Exchange, "run", noting)
    monkeypatch.setattr(Cluster, "_race", with_a_slow_stamp)
    path = write(tmp_path / "east/a.pcap", Traffic(past_day, 20).pcap())
    with Cluster(cluster.client_file) as client:
        sending.send(sending.Sender(client), [path], done=[past_day])
        assert "east" in client.call(api.GetDay(past_day)).signed_off
    assert [event for event in events if event != "shards"] == ["stamp", "end-upload"]


@pytest.mark.parametrize("day, is_held", [(MONDAY, True), (TUESDAY, False)])
def test_an_open_file_holds_its_day_when_it_is_standard_input(tmp_path, day, is_held):
    path, cluster, usual = write(tmp_path / "a.pcap", Traffic(day).pcap()), NotingCluster(), os.dup(0)
    with path.open("ab"), path.open("rb") as reader:
        os.dup2(reader.fileno(), 0)
        try:
            result = sending.send(sending.Sender(cluster, "east"), [sending.STDIN], done=[MONDAY])
        finally:
            os.dup2(usual, 0)
            os.close(usual)
    assert cluster.signed == [("east", MONDAY)] * (not is_held)
    assert ["still being written" in str(one) for one in result.failures] == [True] * is_held


@pytest.mark.parametrize("named", ["folder", "file"])
@pytest.mark.parametrize("closed", ["disk", "disk/east"])
def test_a_folder_that_can_no_longer_be_read_at_the_last_look_is_not_signed_off(tmp_path, closed, named):
    path, cluster = write(tmp_path / "disk/east/a.pcap", TRAFFIC.pcap()), NotingCluster()
    with ExitStack() as stack:
        sender = sending.Sender(
            cluster, "east", on_file=lambda _: stack.enter_context(unreadable(tmp_path / closed))
        )
        result = sending.send(sender, [path if named == "file" else path.parent], done=[MONDAY])
    assert cluster.sent and cluster.signed == [] and "can't be read" in str(result.failures)


def test_a_folder_that_has_gone_at_the_last_look_is_not_signed_off(spool):
    _, signed, failure = send(spool, on_file=lambda _: shutil.rmtree(spool, ignore_errors=True))
    assert signed == [] and "is missing" in failure
