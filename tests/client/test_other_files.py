"""Trouble with one file, or with reporting it, stops no other from being sent."""

import errno
from contextlib import closing

import pytest

from hypersum.errors import Denied
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.watch import DENIED_S
from tests.client.commands import run, write
from tests.client.spools import NotingCluster
from tests.support.client.live import Capture, Link, Tap
from tests.support.client.watcher import MONDAY, pcap


def test_send_goes_on_when_its_output_fails_and_then_fails_itself(tmp_path):
    def broken(_):
        raise OSError(errno.EPIPE, "Broken pipe")

    paths = [write(tmp_path / f"{tap}/a.pcap", pcap(MONDAY)) for tap in ("east", "west")]
    sender = Sender(cluster := NotingCluster(), jobs=1, on_file=broken, on_note=broken)
    with pytest.raises(BrokenPipeError):
        send(sender, paths, remove_sent=True)
    assert len(cluster.sent) == 2 and not any(path.exists() for path in paths)


def test_a_subfolder_that_names_another_tap_than_the_tokens_ends_no_watcher(tmp_path, cluster, past_day):
    words = "token", "create", f"east-{past_day}", "--role", "tap", "--tap", "east"
    run(*words, "--out", tmp_path / "east.toml", "--store", cluster.client_file)
    tap = Tap(tmp_path / "east", cluster, past_day)
    tap.link = Link(tmp_path / "east.toml")
    tap.restart()
    for name in "ab":
        write(tap.folder / f"keep/{name}.pcap", Capture(tap.noon_s, 20).data())
    tap.wait(3 * DENIED_S, steps=10)
    write(tap.folder / "c.pcap", Capture(tap.noon_s + 60).data())
    tap.wait()
    tap.watcher.close()
    assert tap.link.sent == [("c.pcap", 0, 600)] and sum("--tap east" in str(one) for one in tap.lines) == 2
    tap.folder /= "keep"
    tap.restart()
    with closing(tap.watcher), pytest.raises(Denied):
        tap.wait(3 * DENIED_S, steps=10)


@pytest.mark.parametrize("is_touched", [False, True])
def test_a_followed_file_of_a_subfolders_tap_ends_no_watcher_that_gets_a_token_for_one_tap(
    tmp_path, cluster, past_day, is_touched
):
    words = "token", "create", f"only-{past_day}", "--role", "tap", "--tap", "east"
    run(*words, "--out", tmp_path / "east.toml", "--store", cluster.client_file)
    tap = Tap(tmp_path / "east", cluster, past_day)
    with write(tap.folder / "lab/a.pcap", Capture(tap.noon_s, seed=1).data()).open("ab"):
        tap.wait(10, steps=10)
    tap.wait(10, steps=10)
    tap.link = Link(tmp_path / "east.toml")
    if is_touched:
        (tap.folder / "lab/a.pcap").touch()  # So that the cluster is asked about it again.
    tap.restart()
    with closing(tap.watcher):
        write(tap.folder / "b.pcap", Capture(tap.noon_s + 60).data())
        tap.wait(3 * DENIED_S, steps=10)
    assert tap.link.sent == [("b.pcap", 0, 600)] and (tap.folder / "lab/a.pcap").exists()
    assert sum("--tap east" in str(one) for one in tap.lines) == is_touched
