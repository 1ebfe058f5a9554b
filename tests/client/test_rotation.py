"""A close waits for the slowest tap, so a watcher hurries at a day's last rotation."""

from types import SimpleNamespace

from hypersum.periods import DAY_S, start_s
from hypersum.tap import follow, watch
from tests.support.client.live import Capture, tap  # noqa: F401


def follow_the_last_file(tap):  # noqa: F811
    midnight_s = start_s(tap.day) + DAY_S
    tap.now_s = midnight_s - 10
    tap.follow(Capture(midnight_s - 100), [300])
    tap.now_s = midnight_s + 1
    return Capture(midnight_s, seed=1)


def test_a_rotation_after_midnight_ends_the_wait_for_the_next_scan(tap, monkeypatch):  # noqa: F811
    follow_the_last_file(tap)
    tap.watcher.step()
    tap.watcher.step()
    slept_s, scanned = [], tap.folder.stat().st_mtime_ns

    def rotate_meanwhile(seconds):
        slept_s.append(seconds)
        if len(slept_s) == 2:  # The first is the rest after any scan.
            tap.open("b.pcap")
            assert tap.folder.stat().st_mtime_ns != scanned

    with monkeypatch.context() as patch:
        patch.setattr(watch, "time", SimpleNamespace(monotonic=lambda: sum(slept_s), sleep=rotate_meanwhile))
        tap.watcher.rest()
    assert len(slept_s) == 2 and slept_s[1] <= watch.SCAN_S / 4


def test_the_next_files_first_append_lets_the_sign_off_go_first(tap, monkeypatch):  # noqa: F811
    after = follow_the_last_file(tap)
    monkeypatch.setattr(follow, "_next_turn_s", lambda _, now_s: now_s)
    tap.open("b.pcap")
    tap.grow(after.data(200))
    for _ in range(100):
        tap.watcher.step()
        tap.now_s += 0.05
        if tap.link.signed:
            break
    assert tap.link.signed == [tap.day] and "b.pcap" not in str(tap.link.sent)


def test_closing_a_followed_file_ends_the_wait_for_the_next_scan(tap, monkeypatch):  # noqa: F811
    follow_the_last_file(tap)
    tap.watcher.step()
    tap.watcher.step()
    slept_s = []

    def close_meanwhile(seconds):
        slept_s.append(seconds)
        if len(slept_s) == 2:
            tap.file.close()

    with monkeypatch.context() as patch:
        patch.setattr(watch, "time", SimpleNamespace(monotonic=lambda: sum(slept_s), sleep=close_meanwhile))
        tap.watcher.rest()
    assert len(slept_s) == 2
