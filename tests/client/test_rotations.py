"""A watcher keeps each writer's latest file, and waits for each of a tap's writers before it signs off."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import gzip
import os
import random

import pytest

from hypersum.periods import DAY_S
from hypersum.protocol import api
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.rotations import Span, may_be_latest
from tests.client.commands import write
from tests.client.spools import pretend_nfs
from tests.support.client import watcher as stepped
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.removal import delete_day
from tests.support.client.rotations import MIDNIGHT_S, bring, covering, spool  # noqa: F401
from tests.support.client.watcher import MONDAY

SIGNED = [("east", MONDAY)]


def test_a_file_goes_only_once_its_writer_has_begun_another(spool):
    bring(spool, "a.pcap", 0, 300)
    spool.wait(DAY_S)
    with spool.open("b.pcap", b"") as file:
        spool.wait()
        assert spool.names() == ["a.pcap", "b.pcap"]
        file.write(covering(300, 600)[:500])
        spool.wait()
        assert spool.names() == ["b.pcap"]


@pytest.mark.parametrize("event", ["compressed copy", "renamed copy", "older file", "chmod", "empty file"])
def test_nothing_else_passes_for_a_new_beginning(spool, event):
    bring(spool, "b.pcap", 300, 600)
    if event == "chmod":
        bring(spool, "a.pcap", 0, 299)
        (spool.folder / "a.pcap").chmod(0o600)
    else:
        data = {"older file": covering(0, 299), "empty file": covering(0, 1)[:24]}.get(
            event, covering(300, 600)
        )
        spool.add("c.pcap", gzip.compress(data) if event == "compressed copy" else data)
    spool.wait(1000)
    spool.restart(remove_sent=True)
    spool.wait(1000)
    assert "b.pcap" in spool.names()


def test_the_file_that_came_last_is_kept_after_the_clock_was_set_back(spool):
    bring(spool, "a.pcap", 3000, 3300)
    for name, first_s in ("b.pcap", 0), ("c.pcap", 300):
        spool.add(name, covering(first_s, first_s + 299))
        os.utime(spool.folder / name, (MIDNIGHT_S + first_s + 299,) * 2)
        spool.wait()
    assert spool.names() == ["a.pcap", "c.pcap"]


def test_a_full_spool_empties_at_a_start_and_no_file_is_sent_twice(spool):
    spool.now_s += 10_000
    for number in random.Random(0).sample(range(20), 19):
        spool.add(f"{number:02}.pcap", covering(300 * number, 300 * number + 299))
    spool.add("last.pcap", covering(9000, 9300))
    spool.restart(remove_sent=True)
    spool.wait()
    assert (spool.names(), len(spool.sent)) == (["last.pcap"], 20)


def test_a_file_that_cannot_be_sent_keeps_no_later_one(spool, monkeypatch):
    def upload(tap, name, *others, **options):
        if name == "a.pcap":
            raise OSError(5, "Input/output error")
        return stepped.Tap.upload(spool, tap, name, *others, **options)

    monkeypatch.setattr(spool, "upload", upload)
    for number, name in enumerate("abc"):
        spool.add(f"{name}.pcap", covering(300 * number - 900, 300 * number - 601))
    spool.wait()
    assert spool.names() == ["a.pcap", "c.pcap"]


@pytest.mark.parametrize("quiet_end_s", [100, 301])
def test_a_quiet_threads_file_stays_while_another_thread_rotates(spool, quiet_end_s):
    spool.now_s += 300
    spool.add("quiet", covering(1, quiet_end_s))
    for number in range(4):
        bring(spool, f"busy-{number}", 303 * number, 303 * number + 298)
        assert "quiet" in spool.names()
    assert len(spool.names()) <= 3
    bring(spool, "quiet-1", 1000, 1300)
    assert spool.names() == ["busy-3", "quiet-1"]


def bring_to(spool, folder, first_s, last_s):
    (spool.folder / folder).mkdir(exist_ok=True)
    bring(spool, f"{folder}/{first_s}", first_s, last_s)


def left_in_folders(spool):
    return {
        str(path.relative_to(spool.folder)) for path in spool.folder.glob("*/*") if POSTS not in path.parts
    }


@pytest.mark.parametrize("threads", [1, 3])
def test_dated_folders_empty_a_day_after_their_last_change(spool, threads):
    spool.restart(tap="east", remove_sent=True)
    for hour in range(4):
        for thread in range(threads):
            bring_to(spool, f"hour-{hour}", 3600 * hour + thread, 3600 * (hour + 1) + thread)
    spool.wait(DAY_S - 4 * 3600)
    assert len(left_in_folders(spool)) == 4 * threads
    spool.wait(DAY_S)
    assert left_in_folders(spool) == {f"hour-3/{3 * 3600 + thread}" for thread in range(threads)}


@pytest.mark.parametrize("quiet_end_s", [100, 3600, 3700])
def test_a_silent_writers_file_stays_for_days_while_another_folder_rotates(spool, quiet_end_s):
    spool.restart(tap="east", remove_sent=True)
    bring_to(spool, "quiet", 1, quiet_end_s)
    for first_s in range(0, 3 * DAY_S, 3600):
        bring_to(spool, "busy", first_s, first_s + 3600)
        if first_s == DAY_S:
            spool.restart(tap="east", remove_sent=True)
    assert "quiet/1" in left_in_folders(spool) and len(left_in_folders(spool)) <= 4


def test_a_file_without_a_packet_goes_once_another_has_begun(spool):
    bring(spool, "a", -300, 0)
    for name in "b", "c":
        spool.add(name, covering(0, 1)[:24])
        spool.wait(100)
        assert spool.names() == ["a", name]
    bring(spool, "d", 300, 600)
    assert spool.names() == ["d"]


@pytest.mark.parametrize("seed", range(20))
def test_the_latest_files_of_busy_threads_are_among_few_that_are_kept(seed):
    rng, spans, latest = random.Random(seed), [], set()
    for thread in range(16):
        first_s = rng.randrange(5)
        while (last_s := first_s + rng.randrange(200, 400)) < 5000:
            spans.append(Span(first_s * 10**6 + thread, last_s))
            first_s = last_s + rng.randrange(3)
        latest.add(spans[-1])
    kept = may_be_latest(spans)
    assert latest <= kept and len(kept) <= 3 * 16


@pytest.mark.parametrize("size", [20, 600])
@pytest.mark.parametrize("followed", [False, True])
@pytest.mark.parametrize("deleted", [False, True])
def test_a_kept_file_goes_on_the_clusters_word_and_is_sent_again_only_if_need_be(
    tap, size, followed, deleted
):
    capture = Capture(tap.noon_s, size)
    tap.follow(capture, [size]) if followed else write(tap.folder / "a.pcap", capture.data())
    tap.close()
    tap.wait(100)
    if deleted:
        delete_day(tap)
    tap.link.sent.clear()
    tap.link.upload_tiny = lambda _, files, __: [None] * len(files)  # The link notes no bundle.
    write(tap.folder / "b.pcap", Capture(tap.noon_s + 100, seed=1).data())
    tap.wait(10, steps=10)
    assert (tap.names(), tap.link.call(api.GetDay(tap.day)).packets) == (["b.pcap"], size + 600)
    assert (("a.pcap", 0, size) in tap.link.sent) == (deleted or size < 100)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("threads", [2, 16])
def test_a_day_waits_for_the_file_of_each_thread(spool, restarts, threads):
    for thread in range(threads):
        bring(spool, f"{thread}-a", thread - 3000, thread - 1200)
    for thread in range(threads):
        assert spool.signed == []
        bring(spool, f"{thread}-b", thread - 1200, 600 + 30 * thread)
        if restarts:
            spool.restart(remove_sent=True)
            spool.wait()
    assert set(spool.signed) == set(SIGNED)


def test_threads_that_begin_in_the_same_microsecond_are_two(spool):
    for seed in 1, 2:
        spool.add(f"{seed}-a", covering(-600, -300, seed))
    bring(spool, "1-b", -300, 10)
    assert spool.signed == [] and "2-a" in spool.names()
    spool.add("2-b", covering(-300, 10, 3))
    spool.wait()
    assert (spool.signed, spool.names()) == (SIGNED, ["1-b", "2-b"])


def test_a_file_that_goes_unsent_is_not_made_up_for_by_one_that_began_in_its_microsecond(spool):
    spool.up = False
    spool.add("1-a", Capture(MIDNIGHT_S - 600, 600, seed=1).data())
    spool.add("2-a", lost := Capture(MIDNIGHT_S - 600, 300, seed=2).data())
    spool.wait()
    (spool.folder / "2-a").unlink()
    spool.up = True
    for is_back in False, True:
        spool.wait()
        spool.wait(3 * IDLE_S)
        assert spool.signed == SIGNED * is_back
        spool.add("found", lost)


def test_one_threads_later_files_do_not_stand_for_another_thread(spool):
    spool.now_s = MIDNIGHT_S - 100
    bring(spool, "1-a", -400, -100)
    bring(spool, "2-a", -399, -100)
    spool.now_s += DAY_S // 2  # The copier was down, and now brings one thread's files after the other's.
    for number in range(5):
        bring(spool, f"1-{number}", 300 * number - 100, 300 * number + 199)
    assert spool.signed == []
    bring(spool, "2-b", -99, 200)
    assert spool.signed == SIGNED


@pytest.mark.parametrize("on_nfs", [False, True])
def test_open_files_of_all_threads_let_the_day_go_at_once(spool, monkeypatch, on_nfs):
    if on_nfs:
        pretend_nfs(monkeypatch, spool.folder)
    bring(spool, "1-a", -300, -1)
    bring(spool, "2-a", -299, -1)
    with spool.open("1-b", covering(0, 9)):
        spool.wait()
        assert spool.signed == []
        with spool.open("2-b", covering(1, 9)):
            spool.wait()
            assert spool.signed == SIGNED


@pytest.mark.parametrize("ended_s", [-7200, -100])
def test_a_thread_that_ends_for_good_holds_a_day_for_two_rotations_and_five_minutes(spool, ended_s):
    spool.now_s = MIDNIGHT_S + ended_s - 300
    bring(spool, "2-last", ended_s - 299, ended_s)
    for first_s in range(ended_s - 300, 1500, 300):
        bring(spool, f"1-{first_s}", first_s, first_s + 300)
        if first_s + 300 >= max(1, ended_s + 900 + IDLE_S + 300):
            assert spool.signed == SIGNED
        elif first_s + 300 < max(0, ended_s + 600):
            assert spool.signed == []
    assert "2-last" in spool.names()


@pytest.mark.parametrize(("last_s", "signs_by_s"), [(-1200, 2400), (-1, IDLE_S)])
def test_a_folder_that_is_still_between_two_long_files_is_not_taken_for_a_quiet_tap(
    spool, last_s, signs_by_s
):
    spool.now_s = MIDNIGHT_S + last_s - 10
    spool.restart()
    bring(spool, "a", last_s - 1800, last_s)
    spool.wait(MIDNIGHT_S + signs_by_s - 20 - spool.now_s)
    assert spool.signed == []
    spool.wait(200)
    assert spool.signed == SIGNED
