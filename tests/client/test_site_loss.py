"""Taps keep their files until an archive has them, move to a new site as they run, and report themselves."""

import json
import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from hypersum.client.cluster import Cluster
from hypersum.control.state.archive_records import KEPT_FOR_TAPS_S, Versions
from hypersum.errors import Unavailable
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.config import ClientConfig, load
from hypersum.tap.reports import Reports
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher
from tests.client.commands import COMMAND, Traffic, cells_of, run, wait_for, write
from tests.client.spools import entries_of
from tests.site.archives import Site
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.rotations import bring, covering, spool  # noqa: F401

FIRST, SECOND, NOON_S = "2026-11-01", "2026-11-02", 1_793_534_400


def names(folder):
    return sorted(path.name for path in entries_of(folder))


@contextmanager
def watching(folder, store, *words):
    with (log := folder.with_name("log")).open("w") as file:
        command = [*COMMAND, "send", "--watch", folder, "--store", store, *words]
        with subprocess.Popen(command, stdout=file, stderr=file) as process:
            try:
                yield log
                assert process.poll() is None
            finally:
                process.kill()


def test_a_new_site_gets_every_packet_from_the_archive_or_the_tap(start_cluster, tmp_path):
    old, new, folder = Site(start_cluster), Site(start_cluster), tmp_path / "east"
    files = {"whole": Traffic(FIRST, seed=1), "late": Traffic(FIRST, seed=2), "open": Traffic(SECOND)}

    def send(site, *added):
        for name in added:
            write(folder / f"{name}.pcap", files[name].pcap())
        run("send", folder, "--remove-sent", "--until-archived", "--store", site.store)
        return names(folder)

    assert send(old, "whole") == ["whole.pcap"]
    old.publish(FIRST)
    assert send(old) == ["whole.pcap"]
    assert "--expire-here" in old.archive(FIRST, tmp_path / "archive").warning
    assert send(old) == ["whole.pcap"]
    assert not old.archive(FIRST, tmp_path / "archive", expire_here=True).warning
    assert send(old, "open") == ["open.pcap"]
    assert send(old, "late") == ["late.pcap", "open.pcap"]
    old.publish(FIRST)
    assert send(old) == ["late.pcap", "open.pcap"]
    new.take_back(FIRST, tmp_path / "archive")
    assert send(new) == ["late.pcap", "open.pcap"]
    for day, own in (FIRST, ["whole", "late"]), (SECOND, ["open"]):
        new.client.publish(day)
        assert cells_of(new.store, day) == sum(
            (files[name].cells() for name in own[1:]), files[own[0]].cells()
        )


def left_after_sending(site, folder):
    run("send", folder, "--remove-sent", "--until-archived", "--store", site.store)
    return names(folder)


def test_only_the_home_archive_frees_a_taps_files(start_cluster, tmp_path):
    site, folder, reader = Site(start_cluster), tmp_path / "east", tmp_path / "reader.toml"

    def read_into(place):
        run("archive", FIRST, "--to", tmp_path / place, "--store", reader)
        return left_after_sending(site, folder)

    run("token", "create", "analyst", "--role", "read", "--out", reader, "--store", site.store)
    write(folder / "a.pcap", Traffic(FIRST).pcap())
    left_after_sending(site, folder)
    site.publish(FIRST)
    assert read_into("laptop") == ["a.pcap"]
    site.send(SECOND, 1)
    site.archive(SECOND, tmp_path / "home", expire_here=True)
    site.archive(FIRST, tmp_path / "an admin's copy")
    assert read_into("laptop") == ["a.pcap"]
    assert read_into("home") == []
    assert site.call(api.CheckIn("east", (FIRST, SECOND))).archived == [FIRST, SECOND]
    site.archive(SECOND, tmp_path / "new home", expire_here=True)
    site.call(api.NoteArchived(FIRST, site.call(api.ListVersions())[0].version.snapshot.manifest.digest, "x"))
    assert site.call(api.CheckIn("east", (FIRST,))).archived == []


def test_a_day_does_not_expire_under_the_files_that_a_tap_keeps(start_cluster, tmp_path):
    site, folder = Site(start_cluster), tmp_path / "east"
    write(folder / "a.pcap", Traffic(FIRST).pcap())
    assert left_after_sending(site, folder) == ["a.pcap"]
    site.publish(FIRST)
    site.send(SECOND, 1)
    site.drop_captures(FIRST), site.drop_captures(SECOND)
    site.restart(lambda _: None)
    done = site.outcomes("all", tmp_path / "home", expire_here=True)
    assert left_after_sending(site, folder) == []
    assert done[SECOND].expired and not done[FIRST].error and "taps have kept" in done[FIRST].stays


def test_a_day_stays_for_taps_from_their_last_question_or_its_late_archiving():
    term = SimpleNamespace(now_s=lambda: now_s, commits=SimpleNamespace(stage=lambda _: None))
    snapshot = Snapshot(Part(Ref("", (), 0, 0), b"digest"), 1, 1, 1, 0.0)
    versions, day, now_s = Versions(term, {}), Day(FIRST, receipts=1, snapshots=(snapshot,)), NOON_S
    for event in (
        versions.note_asked,
        versions.note_asked,
        lambda _: versions.note_archived(day, b"digest", "x"),
    ):
        assert not versions.why_kept(day)
        event(day)
        now_s += KEPT_FOR_TAPS_S - 1
        assert versions.why_kept(day)
        now_s += 1
    assert not versions.why_kept(day)


@pytest.mark.parametrize("size", [20, 300])  # The cluster confirms a short file only by taking it again.
def test_a_watcher_removes_what_was_acknowledged_before_the_archive_had_its_day(
    start_cluster, tmp_path, size
):
    site, folder, now_s = Site(start_cluster), tmp_path / "east", time.time()

    def add(number, at_s):
        os.utime(write(folder / f"{number}.pcap", Capture(at_s, size, number).data()), (now_s, now_s))

    def steps():
        nonlocal now_s
        for _ in range(8):
            now_s += 1
            watcher.step()
        return names(folder)

    add(1, NOON_S), add(2, NOON_S + 86400)
    options = {"remove_sent": True, "until_archived": True, "clock": lambda: now_s}
    watcher = Watcher(Sender(Cluster(site.store)), [folder], **options)
    wait_for(lambda: steps() and not watcher.book("east").busy, "both are sent")
    site.publish(FIRST)
    watcher.check_in(watcher.book("east"))()
    assert steps() == ["1.pcap", "2.pcap"]
    site.archive(FIRST, tmp_path / "archive", expire_here=True)
    watcher.check_in(watcher.book("east"))()
    add(3, NOON_S + 600)
    wait_for(lambda: "1.pcap" not in steps() and not watcher.book("east").busy, "the archived one goes")
    assert steps() == ["2.pcap", "3.pcap"]
    watcher.close()


def test_the_oldest_files_give_way_loudly_and_leave_half_of_the_room(spool, monkeypatch):  # noqa: F811
    size, usage = (
        max(len(covering(300 * n, 300 * n + 300)) for n in range(1, 7)),
        shutil.disk_usage(spool.folder),
    )

    def room(_):
        return usage._replace(
            free=int(6.5 * size) - sum(path.stat().st_size for path in entries_of(spool.folder))
        )

    monkeypatch.setattr(shutil, "disk_usage", room)
    spool.restart(remove_sent=True, until_archived=True)
    for number in range(1, 7):
        bring(spool, f"{number}.pcap", 300 * number, 300 * number + 300)
    assert spool.names() == ["4.pcap", "5.pcap", "6.pcap"]
    assert sum("removed BEFORE" in note for note in spool.notes) == 3 and spool.watcher.gave_way_s["east"]


def test_a_running_watcher_takes_up_a_new_token_and_then_a_new_site(start_cluster, tmp_path):
    old, new, folder, store = (
        Site(start_cluster),
        Site(start_cluster),
        tmp_path / "east",
        tmp_path / "east.toml",
    )
    captures = [Capture(NOON_S + 100 * number, seed=number) for number in range(3)]

    def give(site, name, *words):
        run(
            "token",
            "create",
            name,
            "--role",
            "tap",
            "--tap",
            "east",
            *words,
            "--out",
            made := tmp_path / name,
            "--store",
            site.store,
        )
        assert load(made, ClientConfig).tap == "east"
        made.replace(store)

    def watchers(site):
        return next(one.watchers for one in site.call(api.ListTaps()) if one.name == "east")

    for site in old, new:
        site.call(api.SetTap("east", True))
    give(old, "first", "--expires", "2d")
    write(folder / "0.pcap", captures[0].data())
    unsent = write(folder / "bad.pcap", Traffic("2026-10-01").corrupt())
    with watching(folder, store, "--remove-sent") as log:
        [one] = wait_for(lambda: watchers(old), "a report")
        assert (
            one.unsent_bytes >= unsent.stat().st_size
            and 86400 < one.token_expires_s - time.time() <= 2 * 86400
        )
        unsent.unlink()
        assert (
            run("--version").out.split()[-1] == one.release
            and one.host in run("tap", "list", "--store", old.store).out
        )
        assert "tap-token" in {
            r["kind"]
            for r in json.loads(run("health", "--json", "--store", old.store, code=1).out)["reasons"]
        }
        assert b'hypersum_watcher_unsent_bytes{host="' in old.client.metrics(old.client.config.addresses[0])
        store.write_text("half a file")
        wait_for(lambda: "goes on with the earlier" in log.read_text(), "a note")
        give(old, "second")
        wait_for(lambda: watchers(old)[0].token_expires_s is None, "the new token")
        wait_for(lambda: old.call(api.GetDay(FIRST)).receipts, "the first file")
        old.client.publish(FIRST)
        assert "unsent bytes" in run("taps", FIRST, "--store", old.store).out
        give(new, "third")
        wait_for(lambda: watchers(new), "the new site")
        for number in 1, 2:
            write(folder / f"{number}.pcap", captures[number].data())
        wait_for(
            lambda: names(folder) == ["2.pcap"] and new.call(api.GetDay(FIRST)).receipts == 3, "all are sent"
        )
    new.client.publish(FIRST)
    assert cells_of(new.store, FIRST) == captures[0].cells() + captures[1].cells() + captures[2].cells()


def test_only_what_an_open_file_has_gained_since_its_last_append_is_unsent(tap):  # noqa: F811
    tap.follow(capture := Capture(tap.noon_s), [200])
    tap.grow(capture.data(500))
    tap.watcher.scan()
    tap.link.before = Unavailable("down")
    tap.wait()
    Reports(tap.watcher, "one").make()
    [one] = wait_for(lambda: tap.link.call(api.ListTaps())[0].watchers, "a report")
    assert one.unsent_bytes == len(capture.data(500)) - len(capture.data(200))
