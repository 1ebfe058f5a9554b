"""`--remove-sent` removes a file only on the cluster's word, and only if it is closed and unchanged."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import mmap
import os
from collections import Counter
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.tap import removal, sending
from hypersum.tap.disk import facts
from tests.capture import forms
from tests.client.commands import Traffic, wait_for, write
from tests.client.spools import NotingCluster, pretend_mounted
from tests.support.client import watcher as stepped
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.removal import append_after_removal, delete_day
from tests.support.client.watcher import MONDAY


def copy_with_times(path, data):
    """As `cp -p` does from a file of the same size and age."""
    before = path.stat()

    def copy():
        os.utime(write(path, data), ns=(before.st_atime_ns, before.st_mtime_ns))
        return path.stat().st_ctime_ns != before.st_ctime_ns

    wait_for(copy, "the kernel's clock to tick")


@pytest.mark.parametrize("remove_sent", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_another_capture_with_a_sent_files_inode_size_and_time_is_sent(tmp_path, remove_sent):
    spool = stepped.Tap(tmp_path / "east")
    spool.restart(remove_sent=remove_sent)
    spool.add("next.pcap", Capture(spool.now_s, 20).data())
    os.link(spool.folder / "next.pcap", inode := tmp_path / "inode")
    while not spool.sent:
        spool.now_s += 1
        spool.watcher.step()
    copy_with_times(inode, Capture(spool.now_s + 60, 20).data())
    if remove_sent:
        os.link(inode, spool.folder / "next.pcap")
    spool.wait()
    assert spool.sent == [("next.pcap", 20)] * 2


def test_a_file_that_is_replaced_with_its_times_kept_after_it_was_read_is_not_removed(tmp_path):
    path = write(tmp_path / "east/a.pcap", Capture(10**9).data())
    sender = sending.Sender(
        NotingCluster(), on_file=lambda _: copy_with_times(path, Capture(11**9 // 2).data())
    )
    sending.send(sender, [path], remove_sent=True)
    assert path.exists()


@pytest.mark.parametrize("kind", ["fuse", "fuse.mergerfs", "virtiofs", "gpfs"])
def test_nothing_is_removed_where_a_lease_may_not_know_of_the_writer(tmp_path, monkeypatch, kind):
    os.utime(path := write(tmp_path / "east/a.pcap", Traffic(MONDAY).pcap()), (0, 0))
    pretend_mounted(monkeypatch, path.parent, kind)
    result = sending.send(sending.Sender(NotingCluster()), [path], remove_sent=True)
    assert path.exists() and "on a local file system" in str(result.failures)


@pytest.mark.parametrize("remove_sent", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_followed_file_that_is_spooled_again_after_its_day_was_deleted_is_sent(tap, remove_sent):
    tap.remove_sent, capture = remove_sent, Capture(tap.noon_s)
    tap.restart()
    tap.follow(capture, [200, 600])
    tap.close()
    tap.wait()
    delete_day(tap)
    write(tap.folder / "from-the-archive.pcap", capture.data())
    tap.wait()
    assert tap.cells() == capture.cells() and bool(tap.names()) != remove_sent


@pytest.mark.parametrize("codec", [None, "gzip"])
@pytest.mark.usefixtures("as_if_rotated")
def test_an_open_file_that_gains_nothing_after_its_day_was_deleted_is_sent_again(tap, codec):
    capture = Capture(tap.noon_s)
    tap.open("a.pcap")
    tap.grow(forms.COMPRESSORS[codec](capture.data()) if codec else capture.data())
    tap.wait(2 * facts.IDLE_S, steps=40)
    delete_day(tap)
    tap.close()
    tap.wait()
    assert (tap.names(), tap.cells()) == ([], capture.cells())


@pytest.mark.parametrize("followed", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_removal_that_had_to_wait_needs_the_clusters_word_again(tap, monkeypatch, followed):
    def refuse(*_, **__):
        raise HypersumError("read-only file system")

    capture = Capture(tap.noon_s)
    with monkeypatch.context() as patch:
        patch.setattr(removal, "remove_sent", refuse)
        tap.follow(capture, [600]) if followed else write(tap.folder / "a.pcap", capture.data())
        tap.close()
        tap.wait(10 * facts.RETRY_S)
    assert len(tap.link.sent) == 1
    delete_day(tap)
    tap.wait(10 * facts.RETRY_S)
    assert (tap.names(), tap.cells()) == ([], capture.cells())


def test_a_file_that_was_open_when_it_was_read_is_not_removed(tmp_path):
    """A store into a mapped page changes neither its size nor its times."""
    capture = Capture(10**9, 20)
    path = write(tmp_path / "east/a.pcap", bytes(len(capture.data())))
    with path.open("r+b") as file:
        mapped = mmap.mmap(file.fileno(), 0)
    mapped.write(capture.data(10))

    def finish(_):
        mapped.write(capture.data()[mapped.tell() :])
        mapped.close()

    sending.send(sending.Sender(NotingCluster(), on_file=finish), [path], remove_sent=True)
    assert path.read_bytes() == capture.data()


def test_a_descriptors_name_is_no_file_to_remove_even_in_a_bundle(cluster, past_day, tmp_path):
    first, second = (write(tmp_path / f"{n}.pcap", Traffic(past_day, 20, n).pcap()) for n in range(2))
    with first.open("rb") as file, Cluster(cluster.client_file) as link:
        paths = [Path(f"/dev/fd/{file.fileno()}"), second]
        outcomes = list(sending.Sender(link, "east").upload(paths))
    assert {one.path: (one.result.packets, bool(one.stamp)) for one in outcomes} == {
        paths[0]: (20, False),
        second: (20, True),
    }


def test_a_file_in_a_folder_that_is_reached_through_proc_is_a_file(cluster, past_day, tmp_path):
    path = write(tmp_path / "a.pcap", Traffic(past_day, 20, 7).pcap())
    with path.open("rb") as file, Cluster(cluster.client_file) as link:
        paths = [Path(f"/proc/{os.getpid()}/root{path}"), Path(f"/proc/self/fd/{file.fileno()}")]
        outcomes = list(sending.Sender(link, "east").upload(paths))
    assert {one.path: bool(one.stamp) for one in outcomes} == {paths[0]: True, paths[1]: False}


@pytest.mark.parametrize("name", ["a.pcap", "a.pcap.gz"])
@pytest.mark.parametrize("watches", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_that_a_removal_left_with_a_hole_gives_way_and_goes_only_with_its_whole_copy(
    tmp_path, watches, name, monkeypatch
):
    monkeypatch.setattr(removal, "READ_BYTES", 1000)
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(10**9)
    pack = bytes if name == "a.pcap" else forms.COMPRESSORS["gzip"]

    def names_after_sending():
        if watches:
            spool.restart(remove_sent=True)
            spool.wait()
        else:
            sending.send(sending.Sender(spool), [spool.folder], remove_sent=True)
        return spool.names()

    for noted, count in (100, 200), (200, 300):
        append_after_removal(spool.folder / "a.pcap", capture.data(count), len(capture.data(noted)))
        assert "a.pcap" not in names_after_sending()
    for other in capture.data(299), Capture(10**9, seed=1).data():
        write(spool.folder / name, pack(other))
        assert names_after_sending() == ["holed-1-a.pcap", "holed-2-a.pcap"]
    write(spool.folder / name, pack(capture.data()))
    assert (names_after_sending(), spool.sent[-1]) == ([], (name, 600))


def test_an_open_file_with_a_hole_and_a_file_with_other_damage_keep_their_names(tmp_path):
    folder = write(tmp_path / "east/a.pcap", Traffic(MONDAY).corrupt()).parent
    with write(folder / "b.pcap", bytes(100) + Capture(10**9).data()[100:]).open("ab"):
        result = sending.send(sending.Sender(NotingCluster()), [folder], remove_sent=True)
    assert len(result.failures) == 2
    assert sorted(path.name for path in folder.iterdir()) == ["a.pcap", "b.pcap"]


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_with_a_hole_goes_with_a_compressed_whole_copy_that_is_sent_first(tmp_path, is_whole):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(10**9)
    append_after_removal(spool.folder / "a.pcap", capture.data(300), len(capture.data(200)))
    write(spool.folder / "a.pcap.gz", forms.COMPRESSORS["gzip"](capture.data(300 if is_whole else 299)))
    spool.restart(remove_sent=True)
    spool.wait()
    assert spool.names() == ([] if is_whole else ["holed-1-a.pcap"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T81: nothing shows what the zeros stand for")
def test_what_rsync_appends_to_a_removed_file_is_sent_without_another_run(tap):
    write(tap.folder / "a.pcap", (capture := Capture(tap.noon_s)).data(200))
    tap.wait(10, steps=10)
    append_after_removal(tap.folder / "a.pcap", capture.data(), len(capture.data(200)))
    tap.wait(10, steps=10)
    assert tap.link.call(api.GetDay(tap.day)).packets == 600


def test_a_slow_watcher_sends_a_tiny_file_only_once_more_before_it_removes_it(tmp_path, monkeypatch):
    def slowly(*given, usual=removal.remove_sent, **options):
        spool.now_s += 0.05
        return usual(*given, **options)

    spool = stepped.Tap(tmp_path / "east")
    spool.restart(remove_sent=True)
    monkeypatch.setattr(removal, "remove_sent", slowly)
    for number in range(200):
        spool.add(f"{number}.pcap", Capture(int(spool.now_s) - 1000 + 3 * number, 2).data())
    while len(spool.names()) > 1:
        spool.wait()
    assert max(Counter(spool.sent).values()) == 2
