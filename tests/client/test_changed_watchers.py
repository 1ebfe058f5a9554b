"""What holds a sign-off outlasts any change of a watcher's folders or `--tap`, until its file is back."""

import gzip
import os
import shutil
import sqlite3
import threading
from contextlib import closing, contextmanager
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hypersum.periods import DAY_S, start_s
from hypersum.tap import book, ledger, neighbours
from hypersum.tap.disk import mounts
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.state import state_folder
from hypersum.tap.watch import Watcher
from tests.client.commands import Traffic
from tests.client.spools import NotingCluster
from tests.support.client.lost_files import capture_at
from tests.support.client.notes import LOST, damage
from tests.support.client.watcher import MONDAY, TUESDAY, WEDNESDAY, Tap


class Site(Tap):
    def __init__(self, folder):
        super().__init__(folder)
        self.second, self.home = 600, "east"
        for name in "east", "west":
            self.add(f"{name}/a.pcap", capture_at(MONDAY, len(name) + ord(name[0])))

    def watch(self, *names, tap=None):
        if self.watcher:
            self.watcher.close()
        sender = Sender(self, tap, on_note=self.notes.append)
        self.watcher = Watcher(sender, [self.folder / name for name in names], clock=lambda: self.now_s)
        self.wait()

    def lose_a_file(self):
        self.up = False
        self.add("east/b.pcap", LOST)
        self.wait()
        (self.folder / "east/b.pcap").unlink()
        self.up = True
        self.wait()

    def move(self, home, *, to_another_disk=False):
        old, new, self.home = self.folder / self.home, self.folder / home, home
        new.parent.mkdir(parents=True, exist_ok=True)
        if to_another_disk:
            shutil.copytree(old, new)
            shutil.rmtree(old)
        else:
            old.rename(new)

    def signs_off(self, tap="east"):
        self.signed, self.second = [], self.second + 60
        self.add(f"{self.home}/{self.second}.pcap", capture_at(MONDAY, self.second))
        self.wait(3 * IDLE_S)
        self.wait()
        return (tap, MONDAY) in self.signed

    def require_held_until_it_is_back(self, tap="east"):
        assert not self.signs_off(tap) and any("b.pcap was removed" in note for note in self.notes)
        self.add(f"{self.home}/found.pcap", LOST)
        assert self.signs_off(tap)
        (self.folder / f"{self.home}/found.pcap").unlink()
        self.wait()


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(book, "KEPT_REMOVED", 0)  # As after weeks.
    site = Site(tmp_path / "spool")
    yield site
    site.watcher.close()


@pytest.mark.parametrize(
    "before, during, after",
    [("west", "east", "east west"), ("east", "east west", "east"), ("east west", "east", "east west")],
)
def test_a_hold_follows_its_folder_and_does_not_return_once_it_is_lifted(site, before, during, after):
    site.watch(*before.split())
    site.watch(*during.split())
    site.lose_a_file()
    site.watch("west")
    site.watch(*after.split())
    site.require_held_until_it_is_back()
    for names in after, during, after, during, ".":
        site.watch(*names.split())
        assert site.signs_off()


def test_a_hold_outlasts_going_to_and_fro(site):
    site.watch("east")
    site.lose_a_file()
    for names in "east west", "east", "east", "east west", ".", "east west", "east":
        site.watch(*names.split())
        assert not site.signs_off()
    site.require_held_until_it_is_back()


def test_a_hold_outlasts_a_new_name_of_the_tap(site):
    site.watch("east")
    site.lose_a_file()
    site.watch("east", tap="north")
    site.require_held_until_it_is_back("north")


def test_a_file_that_one_cluster_has_got_is_still_owed_to_another(site):
    site.watch("east")
    site.lose_a_file()
    first, site.config = site.config, replace(site.config, ca_certificate="another", token="another")
    site.watch("east")
    site.require_held_until_it_is_back()
    site.watch("east")
    assert site.signs_off()
    site.config = first
    site.watch("east")
    site.require_held_until_it_is_back()


def test_a_watcher_that_starts_before_the_old_one_has_ended_gets_its_holds(site):
    site.watch("east")
    site.lose_a_file()
    with closing(site.watcher):
        site.watcher = None
        site.watch("east", "west")
    site.require_held_until_it_is_back()


@pytest.mark.parametrize("pattern", ["*.sqlite", "*"])
def test_damage_to_the_old_notes_lifts_no_hold(site, pattern):
    site.watch("east")
    site.lose_a_file()
    site.watcher.close()
    for path in list(state_folder().glob(pattern)):
        damage(path, 30)
    site.watch("east", "west")
    assert not site.signs_off()
    if pattern != "*":
        site.require_held_until_it_is_back()


@pytest.mark.parametrize("spelling", ["../spool/east", "link/east", "current"])
def test_a_hold_outlasts_another_spelling_of_its_folder(site, spelling):
    links = {site.folder / "link": site.folder, site.folder / "current": site.folder / "east"}
    for link, target in links.items():
        link.symlink_to(target)
    site.watch(spelling)
    site.lose_a_file()
    for link in links:
        link.unlink()
    site.watch("east", "west")
    site.require_held_until_it_is_back()


@pytest.mark.parametrize("to_another_disk", [False, True])
@pytest.mark.parametrize("tap", ["east", "north"])
@pytest.mark.parametrize("watched", ["new", "new/{}"])
def test_a_hold_goes_with_a_folder_that_is_moved(site, watched, tap, to_another_disk):
    site.watch("east")
    site.lose_a_file()
    site.move(f"new/{tap}", to_another_disk=to_another_disk)
    site.watch(watched.format(tap))
    site.watch(watched.format(tap))
    site.require_held_until_it_is_back(tap)
    site.watch("new", "west")
    assert site.signs_off(tap)


def test_a_subfolder_that_has_gone_holds_each_tap_that_it_may_have_become(site):
    site.watch(".")
    site.lose_a_file()
    site.move("north", to_another_disk=True)
    site.watch(".")
    site.require_held_until_it_is_back("north")


def test_a_hold_is_found_through_a_link_in_a_watched_folder(site):
    site.watch("west")
    site.watch("east")
    site.lose_a_file()
    (site.folder / "west/north").symlink_to(site.folder / "east")
    (site.folder / "east/loop").symlink_to(site.folder / "west")
    site.watch("west")
    assert not site.signs_off("north") and site.signed == [("west", MONDAY)]
    site.require_held_until_it_is_back("north")


def test_a_link_of_another_name_holds_the_day_under_both_names(site):
    site.watch("east")
    site.lose_a_file()
    (site.folder / "north").symlink_to(site.folder / "east")
    site.watch("north")
    assert not site.signs_off("north") and not site.signed
    site.require_held_until_it_is_back("north")


def test_a_subfolder_that_is_renamed_under_a_running_watcher_keeps_its_hold(site):
    site.watch(".")
    site.lose_a_file()
    site.move("north")
    assert not site.signs_off("north") and site.signed == [("west", MONDAY)]
    site.require_held_until_it_is_back("north")


def test_a_folder_that_is_away_holds_no_watcher_that_has_run_beside_it(site):
    site.watch("west")
    site.watch("east")
    site.lose_a_file()
    site.move("away")
    site.watch("west")
    assert site.signs_off("west")


def test_a_missing_disk_holds_its_folder_under_any_name(site, monkeypatch):
    monkeypatch.setattr(mounts, "is_mounted", (site.folder / "east").__eq__)
    site.watch("east")
    with monkeypatch.context() as patch:
        patch.setattr(mounts, "is_mounted", lambda _: False)
        site.watch("east", tap="north")
        assert not site.signs_off("north") and "mounted again" in site.notes[-1]
    assert site.signs_off("north")


def test_a_file_that_is_back_holds_no_other_watcher_of_its_tap(site, monkeypatch):
    def watch_from(name):
        monkeypatch.chdir(site.folder / name)
        site.watch(name, tap="both")

    (site.folder / "east/a.pcap").unlink()
    watch_from("east")
    site.lose_a_file()
    watch_from("west")
    watch_from("east")
    site.require_held_until_it_is_back("both")
    watch_from("west")
    site.home = "west"
    assert site.signs_off("both"), site.notes[-1]


def test_a_subfolder_that_is_replaced_under_a_running_watcher_keeps_its_hold(site):
    site.watch(".")
    site.lose_a_file()
    site.move("north", to_another_disk=True)
    site.require_held_until_it_is_back("north")


@pytest.mark.parametrize("is_new", [True, False])
@pytest.mark.parametrize(("home", "tap"), [("new/east", None), ("new", "east")])
def test_a_hold_stays_with_its_tap_when_the_files_leave_their_folder(site, home, tap, is_new):
    (site.folder / home).mkdir(parents=True)
    if not is_new:
        site.watch(home, tap=tap)
    site.watch("east")
    site.lose_a_file()
    (site.folder / "east/a.pcap").rename(site.folder / home / "a.pcap")
    site.home = home
    site.watch(home, tap=tap)
    site.require_held_until_it_is_back()
    site.watch(home, tap=tap)
    assert site.signs_off()


def leave_unsent(site):
    site.watch("east", tap="both")
    site.up = False
    site.add("east/b.pcap", LOST)
    site.wait()
    site.watcher.close()
    site.up, site.home = True, "west"


def test_an_unsent_file_in_an_abandoned_folder_holds_its_taps_next_watcher(site):
    leave_unsent(site)
    site.watch("west", tap="both")
    assert not site.signs_off("both") and "b.pcap is unsent in a folder that is not" in site.notes[-1]
    (site.folder / "east/b.pcap").rename(site.folder / "west/b.pcap")
    assert site.signs_off("both")


def other_watcher_steps(site):
    other = Watcher(Sender(site, "both"), [site.folder / "east"], clock=lambda: site.now_s)
    for _ in range(4):
        other.step()
        site.now_s += 1
    return closing(other)


def test_after_a_reboot_a_watcher_waits_for_another_of_its_tap_only_until_that_has_sent_its_files(site):
    site.watch("west", tap="both")
    leave_unsent(site)
    site.add("west/late.pcap", capture_at(TUESDAY, 1))
    site.now_s += 3600
    site.watch("west", tap="both")
    assert not site.signs_off("both")
    with other_watcher_steps(site):
        assert site.signs_off("both")


def test_a_running_watchers_unsent_file_holds_its_taps_other_watcher(site):
    site.watch("west", tap="both")
    site.home, site.up = "west", False
    site.add("east/b.pcap", LOST)
    with other_watcher_steps(site):
        site.up = True
        assert not site.signs_off("both") and ".pcap, which is another watcher's" in site.notes[-1]


@pytest.mark.parametrize("seen", [24, 20_000])
def test_an_early_copy_does_not_pay_for_a_file_that_grew_after_its_watcher_stopped(site, seen):
    site.watch("east", tap="both")
    with site.open("east/b.pcap", LOST[:seen]) as file:
        site.wait()
        site.watch("west", tap="both")
        site.home = "west"
        assert not site.signs_off("both")
        file.write(LOST[seen:])
    assert not site.signs_off("both")
    site.add("west/early.pcap", LOST[:30_000])
    assert not site.signs_off("both") and "b.pcap is unsent in a folder that is not" in site.notes[-1]
    assert not send(Sender(site, "both"), [site.folder / "east/b.pcap"]).failures
    assert site.signs_off("both")


def test_a_stopped_watchers_folder_that_hangs_holds_the_day_but_no_file(site, monkeypatch):
    def hanging(path, **options):
        if str(path).startswith(str(site.folder / "east")):
            answers.wait()
        return stat(path, **options)

    leave_unsent(site)
    answers, stat = threading.Event(), os.stat
    monkeypatch.setattr(neighbours, "LOOK_S", 0.01)
    monkeypatch.setattr(os, "stat", hanging)
    site.watch("west", tap="both")
    assert not site.signs_off("both") and site.sent[-1] == (f"{site.second}.pcap", 600)
    answers.set()


def test_a_tap_that_goes_back_to_its_earlier_folder_is_held_by_the_others_unsent_file(site):
    site.watch("west", tap="both")
    leave_unsent(site)
    site.watch("west", tap="both")
    assert not site.signs_off("both") and "b.pcap is unsent in a folder that is not" in site.notes[-1]
    (site.folder / "east/b.pcap").rename(site.folder / "west/b.pcap")
    assert site.signs_off("both")


@pytest.mark.parametrize("restarts", [False, True])
def test_an_abandoned_file_holds_its_tap_in_a_subfolder_that_is_made_late(site, restarts):
    site.watch("east")
    site.up = False
    site.add("east/b.pcap", LOST)
    site.wait()
    (site.folder / "new").mkdir()
    site.watch("new")
    site.up, site.home = True, "new/east"
    (site.folder / site.home).mkdir()
    if restarts:
        site.watch("new")
    assert not site.signs_off() and "b.pcap is unsent in a folder that is not" in site.notes[-1]
    (site.folder / "east/b.pcap").rename(site.folder / "new/east/b.pcap")
    assert site.signs_off()


def test_so_it_is_if_those_were_compressed_while_both_were_stopped(site):
    site.watch("west", tap="both")
    leave_unsent(site)
    (site.folder / "east/b.pcap").unlink()
    site.add("east/b.pcap.gz", gzip.compress(LOST))
    site.watch("west", tap="both")
    assert not site.signs_off("both")
    with other_watcher_steps(site):
        assert site.signs_off("both")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("to_another_disk", [False, True])
def test_a_folder_that_is_moved_to_a_running_watcher_brings_its_holds(site, to_another_disk, restarts):
    site.watch("west")
    site.watch("east")
    site.lose_a_file()
    site.watch("west")
    site.move("west/east", to_another_disk=to_another_disk)
    if restarts:
        site.watch("west")
    site.require_held_until_it_is_back()
    site.watch("west")
    assert site.signs_off()


@pytest.mark.parametrize("other_stops", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_another_clusters_watcher_of_an_open_file_holds_no_day(site, other_stops, restarts):
    site.watch("east")
    other = NotingCluster()
    other.config = replace(site.config, ca_certificate="another", token="another")
    monday, tuesday = Traffic(MONDAY, 200), Traffic(TUESDAY, 200)
    with (
        site.open("east/b.pcap", monday.pcap()) as file,
        closing(Watcher(Sender(other, None), [site.folder / "east"], clock=lambda: site.now_s)) as watcher,
    ):
        site.wait()
        watcher.step()
        if other_stops:
            watcher.close()
        file.write(tuesday.pcap()[24:])
        os.utime(file.fileno(), (moment := start_s(TUESDAY) + 20 * 3600, moment))
        site.now_s = moment
        if restarts:
            site.watcher.step()
            site.watch("east")
        site.wait(3 * IDLE_S)
        assert site.signed == [("east", MONDAY)], site.notes


@pytest.mark.parametrize("is_new", [False, True])
def test_a_retired_watchers_file_holds_no_day_after_it_was_closed(site, is_new):
    if not is_new:
        site.watch("west", tap="both")
    leave_unsent(site)
    site.now_s = start_s(WEDNESDAY) + 600
    site.add("west/later.pcap", capture_at(WEDNESDAY, 2))
    site.now_s += DAY_S
    site.watch("west", tap="both")
    site.wait(3 * IDLE_S)
    assert ("both", WEDNESDAY) in site.signed


@contextmanager
def west_with_an_open_file(site):
    with (
        site.open("west/b.pcap", capture_at(MONDAY, 1)),
        closing(
            Watcher(Sender(NotingCluster(), None), [site.folder / "west"], clock=lambda: site.now_s)
        ) as other,
    ):
        other.step()
        yield


@pytest.mark.parametrize("restarts", [False, True])
def test_a_watcher_touches_no_other_taps_folder_since_that_may_hang(site, monkeypatch, restarts):
    def noting(call, path, *more, **options):
        touched.append(str(path))
        return call(path, *more, **options)

    site.watch("east")
    touched = []
    with west_with_an_open_file(site):
        for name in "stat", "lstat", "open":
            monkeypatch.setattr(os, name, partial(noting, getattr(os, name)))
        if restarts:
            site.watch("east")
        assert site.signs_off() and not [one for one in touched if one.startswith(str(site.folder / "west"))]


@pytest.mark.parametrize("restarts", [False, True])
def test_the_roots_of_two_file_servers_are_two_folders(site, monkeypatch, restarts):
    numbers_of, roots = mounts.numbers_of, (site.folder / "east", site.folder / "west")
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_fsid=0, f_blocks=0))
    monkeypatch.setattr(mounts, "numbers_of", lambda path: "0:1" if path in roots else numbers_of(path))
    site.watch("east")
    with west_with_an_open_file(site):
        if restarts:
            site.watch("east")
        assert site.signs_off()


@pytest.mark.parametrize("statement", ["BEGIN", "BEGIN EXCLUSIVE"])
def test_a_stopped_watchers_file_holds_its_tap_while_another_process_uses_the_ledger(
    site, monkeypatch, statement
):
    monkeypatch.setattr(ledger, "LOCK_WAIT_S", 0)
    leave_unsent(site)
    with closing(sqlite3.connect(site.watcher.ledgers["both"].path, isolation_level=None)) as reader:
        reader.execute(statement)
        reader.execute("SELECT * FROM rows").fetchall()
        site.watch("west", tap="both")
        assert not site.signs_off("both") and site.sent[-1] == (f"{site.second}.pcap", 600)
    assert not site.signs_off("both") and any("b.pcap is unsent" in note for note in site.notes)
