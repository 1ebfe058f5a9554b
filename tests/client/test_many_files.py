"""A new file's cost doesn't grow with the sent files beside it, and a watcher loads only what it uses."""

import os
import subprocess
import sys
from collections import Counter
from functools import partial

import pytest

from hypersum.periods import start_s
from hypersum.tap import spool
from hypersum.tap.disk import scanning
from tests.client.commands import write
from tests.support.client.live import Capture
from tests.support.client.watcher import TUESDAY, Tap, pcap

FILES, CHECKED = 400, 10


@pytest.fixture
def tap(tmp_path, monkeypatch):
    monkeypatch.setattr(scanning, "CHECKED_FILES", CHECKED)
    monkeypatch.setattr(scanning, "SAME_TIME_S", 0)
    tap = Tap(tmp_path / "east")
    for number in range(FILES):
        tap.add(f"{number}.pcap", Capture(start_s(TUESDAY) + number, 2).data())
    while len(tap.sent) < FILES or tap.watcher.book("east").busy:
        tap.wait()
    tap.wait()
    return tap


def calls_in(monkeypatch, work):
    def counted(name, usual, *given, **options):
        if name not in ("scandir", "listdir"):
            calls[name] += 1
        elif str(given[0]).endswith("east"):  # Other folders don't grow with the files.
            calls["list"] += 1
        return usual(*given, **options)

    calls = Counter()
    with monkeypatch.context() as patch:
        for owner, name in (os, "stat"), (os, "scandir"), (os, "listdir"), (spool, "sight_of"):
            patch.setattr(owner, name, partial(counted, name, getattr(owner, name)))
        work()
    return calls


def test_an_idle_step_lists_nothing_and_a_new_file_costs_few_calls(tap, monkeypatch):
    idle = calls_in(monkeypatch, tap.watcher.step)
    assert idle["stat"] <= CHECKED + 30 and not idle["list"]
    tap.add("new.pcap", pcap(TUESDAY))
    seen = calls_in(monkeypatch, tap.watcher.step)
    assert seen["stat"] <= CHECKED + 100 and (seen["list"], seen["sight_of"]) == (1, 1)
    tap.now_s += 1
    tap.watcher.step()
    assert tap.sent[FILES:] == [("new.pcap", 20)]


def test_a_restart_reads_and_sends_no_file_again(tap, monkeypatch):
    tap.restart()
    assert not calls_in(monkeypatch, tap.wait)["sight_of"] and len(tap.sent) == FILES


def test_a_file_that_changes_in_place_is_found_in_its_turn(tap):
    tap.add("200.pcap", pcap(TUESDAY))
    for _ in range(FILES // CHECKED):
        tap.watcher.step()
    tap.wait()
    assert tap.sent[FILES:] == [("200.pcap", 20)]


def test_and_before_any_sign_off(tap):
    tap.add("200.pcap", pcap(TUESDAY))
    tap.now_s += 2 * 86400
    tap.up = False
    tap.wait(0)
    assert tap.signed == [] and tap.watcher.book("east").busy


def test_a_thorough_scan_tells_of_just_the_sent_file_that_is_open_again(tap):
    with (tap.folder / "200.pcap").open("ab"):
        assert list(tap.watcher.scanner.scan(is_thorough=True).stamps) == [tap.folder / "200.pcap"]


PROGRAM = """
import sys
from pathlib import Path
from hypersum.client.cluster import Cluster
from hypersum.tap.sender import Sender
sender, folders = Sender(Cluster(sys.argv[1])), [Path(sys.argv[2])]
{}
print(*{{"numpy", "asyncio", "sqlite3", "hypersum.capture.compression"}} & set(sys.modules))
"""


@pytest.mark.parametrize(
    ("work", "loaded"),
    [
        ("from hypersum.tap.watch import Watcher; assert not Watcher(sender, folders).step()", ["sqlite3"]),
        ("from hypersum.tap.sending import send; assert send(sender, folders).acks", []),
    ],
    ids=["idle watcher", "lone send"],
)
def test_no_decoder_is_loaded_until_it_is_needed(cluster, tmp_path, past_day, work, loaded):
    (folder := tmp_path / "east").mkdir()
    if not loaded:
        write(folder / "a.pcap", pcap(past_day))
    words = [sys.executable, "-c", PROGRAM.format(work), cluster.client_file, folder]
    assert subprocess.run(words, capture_output=True, text=True, check=True).stdout.split() == loaded
