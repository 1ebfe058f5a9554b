"""Readers of a published day that has lost every copy of something which they can do without."""

import json
import re
from contextlib import closing

import pytest

from hypersum.analysis.reader import measured
from hypersum.client import health
from hypersum.plan import pages
from hypersum.protocol import api
from tests.client.commands import json_lines, run, wait_for
from tests.support.client.live import Capture, Tap


@pytest.fixture
def tap(start_cluster, tmp_path, past_day):
    tap = Tap(tmp_path / "east", cluster := start_cluster(1), past_day)
    tap.disks = cluster.directory
    yield tap
    tap.close()
    tap.watcher.close()


def publish(tap):
    tap.link.publish(tap.day)
    return measured.wait_for(tap.link, tap.link.manifest(tap.day), may_move=True)


def lose(tap, name):
    assert [path.unlink() for path in tap.disks.glob(f"nodes/*/**/{name}*")]


def ask(tap, command, *words, code=0):
    return run(command, tap.day, *words, "--store", tap.store, code=code)


@pytest.mark.parametrize("lost", [0, 1, 2], ids=["first", "middle", "last"])
def test_a_file_that_is_sent_again_stands_in_for_its_lost_append(tap, tmp_path, lost):
    def answers():
        ask(tap, "packets", "--out", out := tmp_path / "out.pcapng")
        return out.read_bytes(), ask(tap, "drill", "--by", "sport,dport", "--json").out

    capture = Capture(tap.noon_s + 3585, 300)
    tap.open("a.pcap")
    for count in 120, 200, 300:
        tap.grow(capture.data(count))
        tap.wait()
        # These are too short to stand in. And they part the appends, which are then never compacted.
        tap.link.upload("east", "early.pcap", capture.data(100 + count // 100))
    publish(tap)
    before = answers()
    lose(tap, tap.link.receipts(tap.day)[2 * lost].segment.owner)
    assert "can't be read" in ask(tap, "drill", "--by", "sport", code=1).err
    ask(tap, "verify", "--deep", code=1)
    tap.link.upload("east", "a.pcap", capture.data())
    assert answers() == before
    [report] = json_lines(ask(tap, "verify", "--deep", "--json"))
    assert report["ok"] and report["recounted"] == report["receipts"]


def test_the_links_are_read_though_the_table_is_lost(tap):
    def answers():
        return [run(*words, "--json", "--store", tap.store) for words in questions]

    questions = ("stats", tap.day), ("host", "10.0.0.0/8", tap.day)
    tap.link.upload("east", "a.pcap", Capture(tap.noon_s, 300).data())
    table = measured.table_of(tap.link, publish(tap))
    tap.link.call(api.Delete(tap.day, captures_only=True), busy_s=60)  # So that it isn't made again.
    before = answers()
    [tile] = pages.tiles_of(tap.link.part(next(iter(table.tile_lists()))))
    lose(tap, tile.ref.blob.partition("/")[2])
    for words, old, new in zip(questions, before, answers(), strict=True):
        assert "part of the table is lost" in new.err
        assert new.out == re.sub(r'_bytes":[0-9]+', '_bytes":null', old.out) != old.out
        refusal = run(*words, "--bytes", "--store", tap.store, code=1)
        assert "hypersum health" in refusal.err and not refusal.out


@pytest.mark.parametrize("is_followed", [False, True])
def test_a_file_that_the_cluster_has_lost_is_sent_again_before_it_is_removed(
    start_cluster, tmp_path, past_day, is_followed
):
    tap = Tap(tmp_path / "east", cluster := start_cluster(1, audit_every_s=1), past_day)
    tap.disks, captures = cluster.directory, [Capture(tap.noon_s + 100 * at, 300, seed=at) for at in range(2)]
    with closing(tap.watcher), closing(tap):
        tap.follow(captures[0], [150, 300] * is_followed)
        tap.grow(captures[0].data())
        tap.close()
        tap.wait(steps=9)
        lose(tap, tap.link.receipts(tap.day)[0].segment.owner)

        def is_told():
            return "a.pcap" in json.dumps([one.message for one in health.examine(lambda: tap.link)[0]])

        wait_for(is_told, "the loss is found")
        (tap.folder / "b.pcap").write_bytes(captures[1].data())
        wait_for(lambda: tap.wait() or tap.names() == ["b.pcap"], "the removal")
    tap.link.rebuild(tap.day, 60)
    assert tap.cells() == captures[0].cells() + captures[1].cells()
