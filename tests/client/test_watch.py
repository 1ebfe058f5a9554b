"""The watcher's decisions, a step at a time, on a clock that the test turns."""

import gzip
import shutil
import threading

import pytest

from hypersum.errors import HypersumError
from hypersum.periods import start_s
from hypersum.protocol.config import ClientConfig
from hypersum.tap import removal
from hypersum.tap.disk import facts, writers
from hypersum.tap.disk.facts import IDLE_S, Stamp
from tests.capture import forms
from tests.client.commands import Traffic, write
from tests.client.spools import forbid, pretend_nfs
from tests.support.client.watcher import MONDAY, TUESDAY, WEDNESDAY, at_dawn, pcap, tap  # noqa: F401


def test_an_open_file_is_not_removed_until_it_is_closed(tap):  # noqa: F811
    tap.restart(remove_sent=True)
    with tap.open("a.pcap", pcap(TUESDAY)):
        tap.add("newer.pcap", pcap(WEDNESDAY, 5))
        tap.wait(100)
        assert (tap.sent, tap.names()) == ([("a.pcap", 20), ("newer.pcap", 5)], ["a.pcap", "newer.pcap"])
    tap.wait()
    assert (tap.sent[2:], tap.names()) == ([("a.pcap", 20)], ["newer.pcap"])


def test_a_quiet_taps_open_file_is_sent_but_neither_removed_nor_signed_off(tap):  # noqa: F811
    tap.restart(remove_sent=True)
    traffic = Traffic(MONDAY, 20)
    with tap.open("a.pcap", traffic.pcap(8)) as file:
        tap.wait(10 * IDLE_S)
        assert (tap.sent, tap.names(), tap.signed) == ([("a.pcap", 8)], ["a.pcap"], [])
        file.write(traffic.pcap()[len(traffic.pcap(8)) :])
    tap.wait()
    assert (tap.sent[1:], tap.names()) == ([("a.pcap", 20)], ["a.pcap"])


def test_nothing_is_removed_or_signed_off_during_hours_of_outage(tap):  # noqa: F811
    tap.restart(remove_sent=True)
    tap.up = False
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.wait(6 * 3600)
    assert (tap.names(), tap.signed) == (["a.pcap", "b.pcap"], [])
    tap.up = True
    tap.wait()
    assert (tap.names(), tap.signed) == (["b.pcap"], [("east", MONDAY)])


def test_a_restart_sends_only_what_changed_and_still_signs_off(tap):  # noqa: F811
    tap.add("a.pcap", at_dawn(MONDAY))
    tap.add("reused.pcap", pcap(MONDAY, 5))
    tap.wait()
    tap.add("reused.pcap", pcap(TUESDAY, 5))
    tap.sent.clear()
    tap.restart()
    tap.wait()
    assert (tap.sent, tap.signed) == ([("reused.pcap", 5)], [("east", MONDAY)])
    tap.config = ClientConfig((), "another token", "another cluster")
    tap.restart()
    tap.wait()
    assert len(tap.sent) == 3


def test_a_day_is_signed_off_as_soon_as_the_open_file_starts_in_the_next(tap):  # noqa: F811
    tap.add("a.pcap", pcap(MONDAY))
    with tap.open("b.pcap", b"") as file:
        tap.wait()
        assert tap.signed == []
        file.write(pcap(TUESDAY)[:-9])
        tap.wait()
        assert tap.signed == [("east", MONDAY)]


def test_a_day_is_not_signed_off_before_it_ends_nor_on_a_wrong_clocks_word(tap):  # noqa: F811
    tap.add("a.pcap", pcap(TUESDAY))
    tap.add("stray.pcap", pcap("2040-01-01"))
    tap.wait(3600)
    tap.now_s = start_s(WEDNESDAY)
    tap.wait(IDLE_S - 10)
    assert tap.signed == []
    tap.wait(100)
    assert tap.signed == [("east", TUESDAY)]


def test_a_refused_file_is_kept_and_holds_back_only_its_own_days(tap):  # noqa: F811
    tap.restart(remove_sent=True)
    tap.now_s = start_s(TUESDAY) - 100
    tap.add("bad.pcap", Traffic(MONDAY).corrupt())
    tap.now_s = start_s(WEDNESDAY) + 100
    for day in (MONDAY, TUESDAY, WEDNESDAY):
        tap.add(f"{day}.pcap", pcap(day))
    tap.wait(1000)
    assert "bad.pcap" in tap.names() and (len(tap.errors), tap.signed) == (1, [("east", TUESDAY)])


def test_only_the_compressed_file_is_sent(tap):  # noqa: F811
    tap.add("a.pcap", pcap(TUESDAY))
    with tap.open("a.pcap.gz", b"") as file:
        tap.wait(60)
        file.write(gzip.compress(pcap(TUESDAY)))
    (tap.folder / "a.pcap").unlink()
    tap.wait()
    assert tap.sent == [("a.pcap.gz", 20)]


def test_another_users_files_are_sent_by_rotation_but_never_removed(tap, monkeypatch):  # noqa: F811
    monkeypatch.setattr(writers, "is_local", lambda _: False)
    tap.restart(remove_sent=True)
    tap.add("a.pcap", at_dawn(TUESDAY))
    tap.add("b.pcap", pcap(TUESDAY, 5))
    tap.wait()
    assert (tap.sent, tap.names()) == ([("a.pcap", 20), ("b.pcap", 5)], ["a.pcap", "b.pcap"])
    (error,) = tap.errors
    assert isinstance(error, HypersumError) and "run as the file's owner" in str(error)


def test_a_name_reused_at_the_moment_of_removal_loses_nothing(tmp_path, monkeypatch):
    path = write(tmp_path / "east/a.pcap", b"sent")
    stamp, rename = Stamp.of(path.stat()), type(path).rename

    def reuse_then_rename(self, target):
        path.write_bytes(b"new packets")
        return rename(self, target)

    monkeypatch.setattr(type(path), "rename", reuse_then_rename)
    assert not removal.remove_sent(path, stamp)
    assert [kept.read_bytes() for kept in path.parent.glob("*.pcap")] == [b"new packets"]


def test_a_watcher_that_cannot_keep_notes_still_works(tap, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setenv("XDG_STATE_HOME", str(write(tmp_path / "not a folder", b"")))
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.wait()
    assert (tap.names(), tap.signed) == (["b.pcap"], [("east", MONDAY)])


def test_a_folder_that_goes_missing_is_waited_for(tap):  # noqa: F811
    shutil.rmtree(tap.folder)
    tap.wait()
    tap.add("a.pcap", pcap(TUESDAY))
    tap.wait()
    assert tap.sent == [("a.pcap", 20)]


@pytest.mark.parametrize(
    "temporary", [".b.pcap.Qx81Lm", "b.pcap.part", ".~tmp~/b.pcap", ".syncthing.b.pcap.tmp"]
)
@pytest.mark.parametrize("copied", [0, 500])
def test_a_day_waits_for_a_file_that_is_being_copied(tap, temporary, copied):  # noqa: F811
    tap.add("a.pcap", at_dawn(MONDAY))
    tap.add("c.pcap", pcap(TUESDAY))
    with tap.open(temporary, pcap(MONDAY, 30)[:copied]) as file:
        tap.wait(3600)
        file.write(pcap(MONDAY, 30)[copied:])
    tap.wait()
    assert (len(tap.sent), tap.signed) == (2, [])
    (tap.folder / temporary).rename(tap.folder / "b.pcap")
    tap.wait()
    assert (tap.sent[2:], tap.signed) == ([("b.pcap", 30)], [("east", MONDAY)])


def test_other_hidden_files_and_later_days_copies_hold_nothing_back(tap):  # noqa: F811
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.add("a.pcap~", pcap(MONDAY))
    tap.add("._a.pcap.backup", b"\0\5\x16\7")
    with tap.open(".c.pcap.Qx81Lm", pcap(TUESDAY)), tap.open(".notes.txt.Zr55aa", b"rack 9\n"):
        tap.wait()
    assert tap.signed == [("east", MONDAY)]


def test_an_unreadable_folder_stops_no_file_and_only_delays_the_sign_off(tap, monkeypatch):  # noqa: F811
    tap.add("private/hidden.pcap", pcap(MONDAY, 7))
    with monkeypatch.context() as patch:
        forbid(patch, tap.folder / "private")
        tap.add("a.pcap", pcap(MONDAY))
        tap.add("b.pcap", pcap(TUESDAY))
        tap.wait(3600)
    assert (sorted(tap.sent), tap.signed) == ([("a.pcap", 20), ("b.pcap", 20)], [])
    tap.wait()
    assert (tap.sent[2:], tap.signed) == ([("hidden.pcap", 7)], [("east", MONDAY)])


@pytest.mark.parametrize("remove_sent", [False, True])
@pytest.mark.parametrize("outage_s", [0, 3600])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_compressor_that_keeps_its_input_costs_one_upload(tap, remove_sent, outage_s):  # noqa: F811
    tap.restart(remove_sent=remove_sent)
    tap.up = False
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("a.pcap.zst", forms.COMPRESSORS["zstd"](pcap(MONDAY)))
    tap.wait(outage_s)
    tap.up = True
    tap.wait()
    tap.restart(remove_sent=remove_sent)
    tap.wait(3600)
    assert (tap.sent, tap.signed) == ([("a.pcap.zst", 20)], [("east", MONDAY)])
    assert tap.names() == ([] if remove_sent else ["a.pcap", "a.pcap.zst"])


@pytest.mark.parametrize(
    "other", [Traffic(MONDAY, 20).pcap(8), Traffic(MONDAY, 20, seed=1).pcap()], ids=["start", "other"]
)
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_is_sent_if_its_compressed_namesake_differs(tap, other):  # noqa: F811
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("a.pcap.gz", gzip.compress(other))
    tap.wait()
    assert (tap.sent[1:], tap.names()) == ([("a.pcap", 20)], [])


def test_a_day_is_signed_off_on_nfs_where_every_lease_is_refused(tap, monkeypatch):  # noqa: F811
    pretend_nfs(monkeypatch, tap.folder)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("a.pcap1", pcap(TUESDAY))
    tap.wait()
    assert (tap.sent, tap.signed) == ([("a.pcap", 20)], [("east", MONDAY)])


@pytest.mark.parametrize("goes", [False, True])
def test_appends_go_on_while_a_closed_file_is_being_sent(tap, goes):  # noqa: F811
    appended, upload = threading.Event(), tap.upload

    def over_a_slow_link(own, name, body, **options):
        if name == "closed.pcap":
            if goes:
                (tap.folder / name).unlink()
            for wait_s in [0.02] * 40 + [1] * 60:
                tap.now_s += not appended.wait(wait_s)
        ack = upload(own, name, body, **options)
        appended.set()
        return ack

    tap.upload, traffic = over_a_slow_link, Traffic(TUESDAY, 300)
    with tap.open("open.pcap", traffic.pcap(200)) as file:
        tap.wait()
        appended.clear()
        tap.add("closed.pcap", pcap(MONDAY))
        tap.watcher.step()
        tap.now_s += facts.SETTLE_S
        threading.Timer(0.1, file.write, [traffic.pcap()[len(traffic.pcap(200)) :]]).start()
        while len(tap.sent) < 3:
            tap.watcher.step()
        tap.wait(60)
    assert tap.sent == [("open.pcap", 200), ("open.pcap", 300), ("closed.pcap", 20)]
    assert tap.signed == [("east", MONDAY)]
