"""The notes that each release's watcher really wrote are taken over, once: see `watcher_notes.py`."""

import json
import shutil
import sqlite3
import tarfile
from base64 import b64decode
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.tap.disk.facts import IDLE_S, digest_of
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.run import take_over
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.state import digests_of, host_digest, state_folder
from tests.client.commands import write
from tests.releases.watcher_notes import LEFT, LOST, SENT
from tests.support.client.lost_files import capture_at
from tests.support.client.notes import damage
from tests.support.client.watcher import MONDAY, Tap

WITH_DEBTS = ["0.6.0", "0.7.0", "0.8.0", "0.9.0"]


@pytest.fixture
def tap(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "before"))
    (tap := Tap(tmp_path / "east")).watcher.close()
    shutil.rmtree(tap.folder / POSTS)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    tap.add("a.pcap", SENT)
    tap.add("c.pcap", LEFT)
    return tap


def unpack(release, tap, folder=None):
    """Only what names this machine, cluster and folder is changed, and the sent file's numbers."""
    folders, (authority, access) = [str(folder or tap.folder)], digests_of(tap.config)
    owner = {
        "folders": digest_of((None, folders)),
        "authority": authority,
        "access": access,
        "host": host_digest(),
    }
    identity = (
        (tap.config.ca_certificate, None, folders)
        if release < "0.7"
        else (owner["folders"], authority, owner["host"])
    )
    path = state_folder() / f"watch-{digest_of(identity)}.sqlite"
    with tarfile.open(Path(__file__).with_name("watcher-notes.tar.xz")) as tar:
        for member in (one for one in tar if one.name.startswith(release)):
            write(path.with_suffix(Path(member.name).suffix), tar.extractfile(member).read())
    with closing(sqlite3.connect(path)) as db, db:
        [(stamp,)], status = db.execute("SELECT stamp FROM sent"), (sent := tap.folder / "a.pcap").stat()
        names = (part.partition("=")[0] for part in stamp.split(", "))
        numbers = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
        stamp = ", ".join(f"{name}={number}" for name, number in zip(names, numbers, strict=False)) + ")"
        db.execute("UPDATE sent SET path = ?, stamp = ?", [bytes(Path(folders[0], sent.name)), stamp])
        if release >= "0.7":
            db.execute("UPDATE entries SET value = ? WHERE kind = 'owner'", [json.dumps(owner).encode()])
    return path


def signs_off(tap, /, **options):
    tap.signed = []
    tap.restart(**options)
    tap.wait()
    tap.wait(3 * IDLE_S)
    return tap.signed == [("east", MONDAY)]


def test_what_release_050_had_sent_is_not_sent_again_and_its_day_is_signed_off(tap):
    (tap.folder / "c.pcap").unlink()
    unpack("0.5.0", tap)
    assert signs_off(tap) and tap.sent == []


@pytest.mark.parametrize("release", WITH_DEBTS)
def test_a_lost_file_holds_its_day_until_it_is_back_and_never_again(tap, release):
    before = (path := unpack(release, tap)).read_bytes()
    assert not signs_off(tap) and "b.pcap was removed" in tap.notes[-1] and tap.sent == [("c.pcap", 600)]
    tap.add("found.pcap", LOST)
    assert signs_off(tap)
    (tap.folder / "found.pcap").unlink()
    tap.add("again.pcap", SENT)
    assert signs_off(tap, tap="east") and path.read_bytes() == before


@pytest.mark.parametrize("release", WITH_DEBTS)
def test_a_file_that_was_unsent_and_has_gone_since_holds_its_day(tap, release):
    unpack(release, tap)
    (tap.folder / "c.pcap").unlink()
    tap.add("found.pcap", LOST)
    assert not signs_off(tap) and "c.pcap" in tap.notes[-1]


@pytest.mark.parametrize("release", WITH_DEBTS[1:])
def test_another_folders_notes_give_the_tap_only_their_holds(tap, tmp_path, release):
    unpack(release, tap, tmp_path / "old/east")
    assert not signs_off(tap) and "b.pcap was removed" in tap.notes[-1] and len(tap.sent) == 2


@pytest.mark.parametrize("release", ["0.5.0", *WITH_DEBTS])
def test_nothing_is_removed_on_the_word_of_old_notes(tap, release):
    unpack(release, tap)
    signs_off(tap, remove_sent=True)
    assert ("a.pcap", 600) in tap.sent and tap.names() == ["c.pcap"]


@pytest.mark.parametrize("suffixes", [[".sqlite"], [".sqlite", ".holds"]])
def test_damaged_notes_lift_no_hold(tap, suffixes):
    path = unpack("0.9.0", tap)
    for suffix in suffixes:
        damage(path.with_suffix(suffix), 30)
    assert not signs_off(tap) and ("could not be read" if suffixes[1:] else "b.pcap") in tap.notes[-1]


@pytest.mark.parametrize("release", WITH_DEBTS)
def test_a_hold_outlasts_an_upgrade_that_comes_with_a_new_authority(tap, release):
    unpack(release, tap)
    tap.config = replace(tap.config, ca_certificate="a new authority")
    assert not signs_off(tap) and "b.pcap was removed" in tap.notes[-1]
    tap.add("found.pcap", LOST)
    assert signs_off(tap)


def unpack_with_relative_paths(tap):
    """Release 0.7.0 noted a debt's path as it was typed, here in the tap's folder."""
    (path := unpack("0.7.0", tap)).with_suffix(".holds").unlink()
    with closing(sqlite3.connect(path)) as db, db:
        for key, value in db.execute("SELECT key, value FROM entries WHERE kind = 'debts'").fetchall():
            for debt in (debts := json.loads(value)).values():
                debt["path"] = b64decode(debt["path"]).rpartition(b"/")[2]
            change = "UPDATE entries SET value = ? WHERE kind = 'debts' AND key = ?"
            db.execute(change, [msgspec.json.encode(debts), key])


def signed_from(tap, folder, seed, name=None):
    """Return the taps that a watcher of another folder signs off, once that has a new file."""
    tap.folder, home = folder, tap.folder
    tap.add(f"{'east/' * (folder == home.parent)}{seed}.pcap", capture_at(MONDAY, 100 * seed))
    signs_off(tap, tap=name)
    tap.folder = home
    return [signer for signer, _ in tap.signed]


@pytest.mark.parametrize("way", ["above", "link"])
def test_a_hold_with_a_relative_path_is_found_by_another_way_to_its_folder(tap, tmp_path, way):
    unpack_with_relative_paths(tap)
    (tmp_path / "north").symlink_to(tap.folder)
    folder = tmp_path if way == "above" else tmp_path / "north"
    assert not signed_from(tap, folder, 5) and any("b.pcap was removed" in note for note in tap.notes)
    tap.add("found.pcap", LOST)
    assert signed_from(tap, folder, 6)


def test_a_hold_with_a_relative_path_stays_with_its_own_tap(tap, tmp_path, monkeypatch):
    unpack_with_relative_paths(tap)
    (west := tmp_path / "west").mkdir()
    monkeypatch.chdir(west)
    assert signed_from(tap, west, 5) == ["west"]
    assert not signs_off(tap) and "b.pcap was removed" in tap.notes[-1]
    tap.add("found.pcap", LOST)
    assert signs_off(tap)


def test_a_hold_with_a_relative_path_is_paid_for_all_the_taps_watchers(tap, tmp_path, monkeypatch):
    unpack_with_relative_paths(tap)
    (west := tmp_path / "west").mkdir()
    monkeypatch.chdir(west)
    assert not signed_from(tap, west, 5, "east")
    tap.add("found.pcap", LOST)
    assert signs_off(tap) and signed_from(tap, west, 6, "east") == ["east"]


def test_files_that_are_sent_by_hand_before_the_first_start_hold_nothing(tap):
    unpack("0.9.0", tap)
    tap.add("b.pcap", LOST)
    assert not send(Sender(tap), [tap.folder], remove_sent=True).failures and not tap.names()
    assert signs_off(tap)


@pytest.mark.parametrize("ending", ["it is upgraded", "--take-over"])
@pytest.mark.parametrize("release", ["0.5.0", *WITH_DEBTS])
def test_files_stay_for_another_clusters_watcher_that_has_not_been_upgraded(tap, release, ending):
    unpack(release, tap)
    other, remover = tap.config, replace(tap.config, ca_certificate="second", token="second")
    tap.config = remover
    tap.add("d.pcap", capture_at(MONDAY, 3000))
    assert not send(Sender(tap), [tap.folder], remove_sent=True).failures
    signs_off(tap, remove_sent=True)
    assert tap.names() == ["a.pcap", "c.pcap", "d.pcap"] and any("--take-over" in one for one in tap.notes)
    if ending == "--take-over":
        take_over(Sender(tap), [tap.folder])
    else:
        tap.config = other
        signs_off(tap, remove_sent=True)  # It sends all again, and so has its own word for them.
        tap.config = remover
    signs_off(tap, remove_sent=True)
    assert len(tap.names()) == 1


def test_old_notes_are_not_taken_again_after_damage_to_the_ledger(tap):
    unpack("0.9.0", tap)
    tap.add("found.pcap", LOST)
    assert signs_off(tap)
    tap.watcher.close()
    (tap.folder / "found.pcap").unlink()
    damage(*state_folder().glob("ledger-*.sqlite"), 100)
    assert signs_off(tap)
