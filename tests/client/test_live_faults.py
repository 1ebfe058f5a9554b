"""What an acknowledged append outlasts: its watcher's death at any step, its tap's, and that of two nodes."""

import shutil
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from unittest.mock import patch

import pytest

from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.tap.book import Book
from hypersum.tap.ledger import Ledger
from tests.capture import forms
from tests.client.commands import json_lines, run, write
from tests.ops.days import end
from tests.support.client.live import Capture, Killed, Link, Tap

# Everything that a watcher does which outlasts it.
EFFECTS = {
    Link: ["upload", "call"],
    Book: ["acknowledge", "prove"],
    Ledger: ["_changed_rows", "_copy_holds"],  # Just before and after a transaction.
    Path: ["rename", "unlink"],
}


def wait_or_die(tap, effects, fatal):
    """Let the watcher work, but kill it just before its effect number `fatal`, and start another."""

    def counted(function):
        def effect(*arguments, **options):
            if next(effects) == fatal:
                tap.watcher.save = lambda **_: None  # The dead store nothing more.
                raise Killed
            return function(*arguments, **options)

        return effect

    with ExitStack() as stack:
        for owner, name in ((owner, name) for owner, names in EFFECTS.items() for name in names):
            stack.enter_context(patch.object(owner, name, counted(getattr(owner, name))))
        try:
            tap.wait()
        except Killed:
            tap.restart()


@pytest.mark.parametrize("compressed", [False, True])
def test_a_watcher_killed_at_any_step_of_a_files_life_counts_each_packet_once(cluster, tmp_path, compressed):
    for fatal in count():
        day, effects = day_of(24 * (15000 + 1000 * compressed + 3 * fatal)), count()
        tap = Tap(tmp_path / f"tap{fatal}", cluster, day)
        tap.now_s = start_s(day) + DAY_S + 60
        capture, later = Capture(tap.now_s - 100), Capture(tap.now_s, 1, seed=1)
        tap.open("a.pcap")
        for packets in 200, 400:
            tap.grow(capture.data(packets))
            wait_or_die(tap, effects, fatal)
        tap.grow(capture.data())
        tap.open("b.pcap")
        tap.grow(later.data())
        if compressed:
            write(tap.folder / "a.pcap.gz", forms.COMPRESSORS["gzip"](capture.data()))
            (tap.folder / "a.pcap").unlink()
        for _ in range(3):
            wait_or_die(tap, effects, fatal)
        tap.wait(20, steps=10)
        tap.close()
        tap.watcher.close()
        assert all(isinstance(line, Ack) for line in tap.lines), fatal
        assert (tap.names(), set(tap.link.signed)) == (["b.pcap"], {day}), fatal
        assert tap.cells() == capture.cells() + later.cells(), fatal
        if next(effects) <= fatal:
            break
    assert fatal > 12


def test_acknowledged_appends_outlast_their_tap_and_two_of_their_nodes(start_cluster, tmp_path, day):
    cluster = start_cluster(6)
    tap = Tap(tmp_path / "east", cluster, day)
    tap.follow(capture := Capture(tap.noon_s), [200, 400, 600])
    tap.close()
    tap.watcher.close()
    shutil.rmtree(tap.folder)
    upload = tap.link.receipts(day)[1].segment.upload
    holders = [node for node in cluster.nodes if any(Path(node.dir).glob(f"**/{upload}.piece-*"))]
    assert len(holders) == 3
    coordinator = tap.link.call(api.GetStatus()).coordinator
    end(*(lost := sorted(holders, key=lambda node: node.id == coordinator)[:2]))
    for node in lost:
        shutil.rmtree(node.dir)
    tap.link.rebuild(day)
    assert tap.cells() == capture.cells()


def test_status_gives_the_exact_packets_of_each_append(cluster, tmp_path, day):
    tap = Tap(tmp_path / "east", cluster, day)
    tap.follow(Capture(tap.noon_s), [200, 400, 600])
    tap.close()
    tap.watcher.close()
    tap.link.publish(day)
    [report] = json_lines(run("status", day, "--windows", "--json", "--store", tap.store))
    assert (report["included_packets"], report["pending_packets"]) == (600, 0)
    assert [receipt["packet_range"] for receipt in report["receipts"]] == [[0, 200], [200, 400], [400, 600]]
