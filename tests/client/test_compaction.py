"""Runs of appends on real nodes: they become one receipt and one upload's blobs, whatever fails meanwhile."""

import shutil
from functools import cache

import pytest

from hypersum.analysis.kept.groups import Group
from hypersum.analysis.kept.reading import Reading
from hypersum.analysis.reader.receipts import NotKept, Receipts
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.progress import progress
from hypersum.deploy import local
from hypersum.errors import Refused
from hypersum.plan.compaction import RUN_APPENDS
from hypersum.plan.receipt import VOID
from hypersum.protocol import api
from tests.client.commands import cells_of, json_lines, run, wait_for
from tests.kept.stale import plan_in_this_process
from tests.ops.days import end
from tests.support.client.live import Capture, Tap

COUNTS = [100 + 10 * at for at in range(RUN_APPENDS + 2)]


@pytest.fixture
def begin(start_cluster, tmp_path, day):
    taps = []

    def begin(nodes, form="pcap"):
        cluster = start_cluster(nodes, keep_snapshots_s=2, audit_every_s=1)
        taps.append(tap := Tap(tmp_path / "east", cluster, day))
        return cluster, tap, Capture(tap.noon_s + 3500, COUNTS[-1] + 10, form=form)

    yield begin
    for tap in taps:
        tap.close()
        tap.watcher.close()


def go_on(tap, capture, counts):
    for count in counts:
        tap.grow(capture.data(count))
        tap.wait()


def ranges(tap):
    return [(r.first, r.segment.end) for r in tap.link.receipts(tap.day) if r is not VOID]


def wait_for_compaction(tap):
    wait_for(lambda: ranges(tap)[0][1] >= COUNTS[RUN_APPENDS - 1], "a run's compaction")


def uploads_on_disk(cluster):
    return {path.name.partition(".")[0] for path in cluster.directory.glob("nodes/*/**/captures/**/*.*")}


def wait_for_deletion(cluster, tap, most):
    """The appends after the run may be compacted too, once they have lain for a while."""

    def only_kept_are_left():
        kept = {receipt.segment.upload for receipt in tap.link.receipts(tap.day) if receipt is not VOID}
        return len(kept) <= most and uploads_on_disk(cluster) == kept

    wait_for(only_kept_are_left, "the deletion of every other upload's blobs")


def test_a_full_run_becomes_one_receipt_that_serves_every_reader(begin, tmp_path, monkeypatch):
    cluster, tap, capture = begin(3, "pcapng")
    tap.follow(capture, COUNTS[:50])
    wait_for(lambda: tap.link.call(api.GetDay(tap.day)).included == 50, "a snapshot")
    snapshot, first_page = tap.link.manifest(tap.day, so_far=True), tap.link.receipts(tap.day)
    monkeypatch.setattr(tap.link, "part", cache(tap.link.part))  # As if it had been read before it went.
    pinned = Receipts(tap.link, snapshot)
    go_on(tap, capture, COUNTS[50:])
    wait_for_compaction(tap)
    go_on(tap, capture, [None])
    wait_for_deletion(cluster, tap, 4)
    local.down(cluster.directory)
    local.up(cluster.directory)
    assert tap.cells() == capture.cells()
    report = progress(tap.link, tap.day)
    assert (report.included_packets, report.included_windows) == (len(capture.packets), 1)
    numbers = [receipt.number for receipt in report.receipts]  # A published day at rest stays as it is.
    assert numbers == list(range(numbers[0], len(COUNTS) + 2)) and numbers[0] >= RUN_APPENDS
    assert [listed.number for listed in tap.link.call(api.ListReceipts(tap.day, 1))] == numbers[1:]
    assert tap.link._more_receipts(tap.day, first_page) == tap.link.receipts(tap.day)
    with pytest.raises(NotKept, match="have since been compacted"):
        pinned.use(pinned.included[7], lambda receipt: tap.link.capture(receipt).read())
    plan_in_this_process(monkeypatch)
    view = View(tap.link, Selection((tap.day,)), {tap.day: snapshot})
    with Reading(view) as reading:  # A drill finds those packets in the compacted segment.
        found = reading.read(Group(("src",)))
    assert (found.chosen, found.missing) == (COUNTS[49], {})
    assert tap.link.upload("west", "early", capture.data(555)).duplicate
    tap.link.rebuild(tap.day)
    assert cells_of(tap.store, tap.day) == capture.cells()
    [verified] = json_lines(run("verify", tap.day, "--deep", "--json", "--store", tap.store))
    assert (verified["ok"], verified["recounted"]) == (True, len(numbers) + 1)
    run("packets", tap.day, "--src", "10.0.0.0/8", "--out", tmp_path / "x.pcapng", "--store", tap.store)


def test_a_coordinator_that_dies_between_storing_a_run_and_listing_it_leaves_no_trace(begin):
    cluster, tap, capture = begin(6)
    tap.follow(capture, COUNTS)
    coordinator = tap.link.call(api.GetStatus()).coordinator
    wait_for(lambda: len(uploads_on_disk(cluster)) > len(COUNTS) or len(ranges(tap)) < 9, "a stored run")
    end(*(node for node in cluster.nodes if node.id == coordinator))
    local.up(cluster.directory)
    wait_for_compaction(tap)
    wait_for_deletion(cluster, tap, 3)
    tap.link.rebuild(tap.day)
    assert cells_of(tap.store, tap.day) == capture.cells(COUNTS[-1])


def test_a_catalog_from_before_a_compaction_is_restored_without_doubt(begin, tmp_path):
    cluster, tap, capture = begin(6)
    catalog = cluster.directory / "catalog.sqlite"
    tap.follow(capture, COUNTS[:50])
    local.down(cluster.directory)
    shutil.copy(catalog, tmp_path / "old")
    local.up(cluster.directory)
    go_on(tap, capture, COUNTS[50:])
    wait_for_compaction(tap)
    wait_for_deletion(cluster, tap, 3)
    local.down(cluster.directory)
    shutil.copy(tmp_path / "old", catalog)
    local.up(cluster.directory)
    run("cluster", "restore", "--store", tap.store)
    go_on(tap, capture, [None])
    assert len(ranges(tap)) <= 4 and not tap.link.call(api.GetDay(tap.day)).doubtful
    assert tap.cells() == capture.cells()


def test_two_open_files_with_one_filler_are_both_compacted_and_still_told_apart(begin, monkeypatch):
    cluster, tap, first = begin(3)
    second = Capture(tap.noon_s + 3500, len(first.packets), seed=1)
    second.packets[0], second.keys[0] = first.packets[0], first.keys[0]
    tap.open("a.pcap")
    with (tap.folder / "b.pcap").open("wb", buffering=0) as file:
        for count in COUNTS:
            file.write(second.data(count)[file.tell() :])
            go_on(tap, first, [count])
            if count == COUNTS[49]:
                wait_for(lambda: tap.link.call(api.GetDay(tap.day)).included == 100, "a snapshot")
                snapshot, first_page = tap.link.manifest(tap.day, so_far=True), tap.link.receipts(tap.day)
                monkeypatch.setattr(tap.link, "part", cache(tap.link.part))
                pinned = Receipts(tap.link, snapshot)
        wait_for_deletion(cluster, tap, 6)
    assert tap.link._more_receipts(tap.day, first_page) == tap.link.receipts(tap.day)
    for append in pinned.included[20:24]:
        found = pinned.use_or_compacted(append, lambda one: tap.link.capture(one).read() and one)
        assert found.compacts_from and found.name == append.name
    with pytest.raises(Refused, match="is a copy"):
        tap.link.upload("east", "both", first.form(sorted(first.packets[300:600] + second.packets[300:600])))
    assert tap.cells() == first.cells(COUNTS[-1]) + second.cells(COUNTS[-1])
    tap.link.rebuild(tap.day)
    assert cells_of(tap.store, tap.day) == first.cells(COUNTS[-1]) + second.cells(COUNTS[-1])
