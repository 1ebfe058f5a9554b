"""A tap's declared writers show that one may be silent, even behind a file server that leaves no sign."""

# ruff: noqa: F811 (the fixtures are imported)

import shutil
from contextlib import closing

import pytest

from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap import keeping, reports, watch
from hypersum.tap.disk import room
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from tests.client.commands import write
from tests.support.client.live import Capture, Link, tap  # noqa: F401
from tests.support.client.rotations import bring, covering, spool  # noqa: F401


@pytest.fixture
def two(spool):
    spool.watcher.writers["east"] = 2
    bring(spool, "silent.pcap", 0, 300)
    return spool


@pytest.mark.parametrize("pause_s", [0, 10, 30 * DAY_S])
@pytest.mark.parametrize("folder", ["", "inner/"])
def test_a_silent_writers_file_stays_until_both_writers_have_been_seen_since(two, pause_s, folder):
    two.restart("east", remove_sent=True)
    two.watcher.writers["east"], first_s = 2, 300 + pause_s
    for number in range(3):
        bring(two, f"{folder}busy-{number}.pcap", first_s + 300 * number, first_s + 300 * number + 300)
    two.wait(2 * DAY_S)
    assert "silent.pcap" in two.names() and sum("silent" in note for note in two.notes) == 1
    bring(two, f"{folder}back.pcap", first_s + 700, first_s + 900)
    assert sorted(path.name for path in two.folder.rglob("*.pcap")) == ["back.pcap", "busy-2.pcap"]


def test_a_writer_that_holds_its_new_file_open_is_not_silent(two):
    with two.open("idle.pcap", b""):
        bring(two, "busy-0.pcap", 300, 600)
        assert "silent.pcap" in two.names()
        bring(two, "busy-1.pcap", 600, 900)
        assert two.names() == ["busy-1.pcap", "idle.pcap"]


def test_a_writers_empty_file_shows_no_second_writer_beside_its_own_earlier_one(two):
    bring(two, "busy-0.pcap", 310, 600)
    with two.open("busy-1.pcap", covering(0, 1)[:24]):
        two.wait(3 * IDLE_S)
        assert "silent.pcap" in two.names()


def test_a_server_that_still_holds_one_writers_last_file_open_shows_no_second(two):
    with two.open("busy-0.pcap", covering(310, 600)), two.open("busy-1.pcap", covering(600, 700)):
        two.wait(IDLE_S / 2)
        assert "silent.pcap" in two.names()


@pytest.mark.parametrize("lack", ["room", "files"])
def test_the_files_that_another_follows_at_once_give_way_first(two, monkeypatch, lack):
    size, usage = len(covering(0, 300)), shutil.disk_usage(two.folder)
    if lack == "room":
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=22 * size))
    else:
        monkeypatch.setattr(keeping, "MOST_FILES", 2)
    for number in range(1, 6):
        bring(two, f"{number}.pcap", 10 + 300 * number, 310 + 300 * number)
    assert two.names() == ["4.pcap", "5.pcap", "silent.pcap"]


def test_a_file_whose_next_one_has_given_way_does_not_take_its_place(two, monkeypatch):
    monkeypatch.setattr(keeping, "MOST_FILES", 1)
    two.watcher.writers["east"], two.now_s = 3, two.now_s + 300
    with two.open("1.pcap", covering(310, 610)):
        for number in 2, 3, 4:
            bring(two, f"{number}.pcap", 10 + 300 * number, 310 + 300 * number)
    two.wait()
    assert two.names() == ["4.pcap", "silent.pcap"]


def test_a_spool_that_an_outage_has_filled_gets_its_room_back_and_keeps_that_file(two, monkeypatch):
    def usage(_, real=shutil.disk_usage(two.folder)):  # noqa: B008
        return real._replace(free=max(0, size - sum(one.stat().st_size for one in two.folder.glob("*.pcap"))))

    size, two.up = 15 * len(covering(0, 300)), False
    monkeypatch.setattr(shutil, "disk_usage", usage)
    for number in range(1, 15):
        bring(two, f"{number}.pcap", 10 + 300 * number, 310 + 300 * number)
    two.up = True
    two.wait()
    assert two.names() == ["14.pcap", "silent.pcap"]


def test_a_full_disk_takes_no_kept_file_while_unsent_ones_are_to_make_room(two, monkeypatch):
    def is_full(_):
        return len(two.names()) > 4

    two.up = False
    for number in range(1, 5):
        bring(two, f"{number}.pcap", 10 + 300 * number, 310 + 300 * number)
    two.add("empty.pcap", b"")
    monkeypatch.setattr(room, "is_full", is_full)
    monkeypatch.setattr(keeping, "MOST_FILES", 1)
    monkeypatch.setattr(watch, "_as_parent", lambda _: "parent")
    monkeypatch.setattr(two.watcher._following.confirming, "is_held", lambda *_: two.up)
    monkeypatch.setattr(two.watcher._following.confirming, "held_together", lambda _: set())
    two.up = True
    two.wait()
    assert "silent.pcap" in two.names() and not is_full(None)


@pytest.mark.parametrize("has_a_writer", [False, True])
def test_another_watcher_of_the_ledger_shows_a_writer_only_by_its_files(two, tmp_path, has_a_writer):
    (tmp_path / "beside").mkdir()
    with closing(
        watch.Watcher(Sender(two, "east"), [tmp_path / "beside"], clock=lambda: two.now_s)
    ) as fellow:
        fellow.scan()
        bring(two, "next.pcap", 300, 600)
        if has_a_writer:
            two.add("../beside/other.pcap", covering(301, 600))
        while fellow.step() or fellow.book("east").busy:
            two.now_s += 1
        two.wait()
    assert ("silent.pcap" in two.names()) != has_a_writer


@pytest.mark.parametrize(("writers", "ledgers", "stays"), [(1, 0, False), (2, 0, True), (2, 1, True)])
def test_a_watcher_removes_nothing_until_the_cluster_has_told_it_the_writers(
    tmp_path, cluster, past_day, monkeypatch, writers, ledgers, stays
):
    def is_over():
        nonlocal now_s, idle_steps
        now_s += 0.5
        idle_steps += not watcher.book(name).busy and (is_muted or name in watcher.writers)
        return idle_steps > 10

    link, name, now_s = Link(cluster.client_file), f"writers-{past_day}", start_s(past_day) + 200
    link.call(api.SetTap(name, listed=True, writers=writers))
    link.call(api.SetTap(name, listed=False))  # The shared cluster's days mustn't wait for it.
    for _ in range(ledgers):
        other = api.Watcher("other", "host", "", 0, signer=api.Signer("other", "host", ("folder",)))
        link.call(api.CheckIn(name, watcher=other))
    for number in 0, 1:
        write(tmp_path / name / f"{number}.pcap", Capture(now_s - 200 + 70 * number, seed=number).data())
    for is_muted in True, False:
        with monkeypatch.context() as patch:
            patch.setattr(watch.Watcher, "rest", lambda _: None)
            is_muted and patch.setattr(reports.Reports, "make", lambda _: None)
            watcher = watch.Watcher(Sender(link), [tmp_path / name], remove_sent=True, clock=lambda: now_s)
            idle_steps = 0
            watcher.run("", is_over)
        assert (tmp_path / name / "0.pcap").exists() == (is_muted or stays)


@pytest.mark.parametrize(("other", "stays"), [("an early stray", True), ("a second writer", False)])
def test_an_open_file_shows_a_writer_only_for_its_real_times(tap, other, stays):
    tap.watcher.writers["east"], first_s = 2, tap.noon_s - 1000
    for name, after_s in ("silent", 0), ("busy-0", 100):
        write(tap.folder / f"{name}.pcap", Capture(first_s + after_s, seed=after_s).data())
    capture = Capture(first_s + (160 if stays else 130), seed=1)
    if stays:
        capture.packets[0] = (first_s - 5 * 3600, capture.packets[0][1])
    tap.follow(capture, [600], "open.pcap")
    tap.wait(20, steps=20)
    assert tap.cells().total() == 1800 and ("silent.pcap" in tap.names()) == stays
