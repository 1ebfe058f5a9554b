"""A capture is kept for every day that it touches, and not only for its first."""

import numpy as np

from hypersum.periods import start_s
from hypersum.protocol import api
from tests.capture.forms import bulk, bulk_cells
from tests.client.commands import cells_of, run, wait_for
from tests.ops.days import connect

FIRST, SECOND = "2027-01-04", "2027-01-05"
SECONDS, SOURCES = start_s(SECOND) + np.arange(-100, 100), np.arange(200)


def capture(start, stop):
    return bulk(SECONDS[start:stop], SOURCES[start:stop])


def kept(client, day):
    return {receipt.name for receipt in client.receipts(day) if receipt.stored}


def uploads_on_disk(cluster):
    return {path.name.partition(".")[0] for path in cluster.directory.glob("nodes/*/blobs/captures/*")}


def test_a_capture_is_kept_until_its_second_day_is_published(start_cluster):
    cluster = start_cluster(1, keep_captures_s=0, audit_every_s=0.1)
    with connect(cluster) as client:
        for name, data in ("long", capture(0, 200)), ("short", capture(0, 150)), ("other", capture(1, 50)):
            client.upload("tap", name, data, separate=name == "other")
        client.publish(FIRST)
        wait_for(lambda: not kept(client, FIRST), "the first day lets its captures go")
        wait_for(lambda: len(uploads_on_disk(cluster)) == 2, "a capture of the first day alone is deleted")
        assert kept(client, SECOND) == {"long", "short"}
        client.rebuild(SECOND)
        wait_for(lambda: not uploads_on_disk(cluster), "every capture is deleted")
    assert cells_of(cluster.client_file, SECOND) == bulk_cells(SECONDS[100:], SOURCES[100:])


def test_an_expired_capture_is_kept_again_when_it_refills_a_deleted_day(start_cluster):
    cluster = start_cluster(1, audit_every_s=0.1)
    with connect(cluster) as client:
        client.upload("tap", "crossing", capture(0, 200))
        for day in FIRST, SECOND:
            client.publish(day)
        run("delete", FIRST, "--captures", "--store", cluster.client_file)
        client.call(api.Delete(SECOND))
        assert client.upload("tap", "crossing", capture(0, 200)).new_packets == 100
        assert (kept(client, FIRST), kept(client, SECOND)) == (set(), {"crossing"})
        client.rebuild(SECOND)
    assert cells_of(cluster.client_file, FIRST) == bulk_cells(SECONDS[:100], SOURCES[:100])
    assert cells_of(cluster.client_file, SECOND) == bulk_cells(SECONDS[100:], SOURCES[100:])


def test_stray_days_are_deleted_by_range_and_the_real_day_keeps_its_capture(
    start_cluster, tmp_path, stalled_s
):
    cluster = start_cluster(3, audit_every_s=0.1)
    store, seconds = ("--store", cluster.client_file), np.r_[np.arange(399) * 86400, SECONDS[:100]]
    with connect(cluster) as client:
        for number in range(8):
            client.upload("tap", str(number), bulk(seconds, np.full(len(seconds), number)))
        client.publish(FIRST)
        status = client.call(api.GetStatus())
        assert len(status.days) == 400 and status.term <= 1 + stalled_s()
        assert "not yet published" in run("delete", "1970-01-01..1999-12-31", *store, code=1).err
        run("publish", "1970-01-01..1999-12-31", *store, timeout=500)  # 399 rounds, one after another.
        assert "add --yes" in run("delete", "1970-01-01..1999-12-31", *store, code=1).err
        assert "399 days" in run("delete", "1970-01-01..1999-12-31", "--yes", *store).out
        assert [day.day for day in client.call(api.GetStatus()).days] == [FIRST]
        wait_for(lambda: not list(cluster.directory.glob("nodes/*/blobs/19*/*")), "the stray days' blobs go")
        assert client.rebuild(FIRST).packets == 800
    assert "800 packets" in run("packets", FIRST, "--out", tmp_path / "all.pcapng", *store).err


def test_two_thousand_stray_days_do_not_stand_before_a_real_one(start_cluster, stalled_s):
    cluster = start_cluster(3)
    with connect(cluster) as client:
        for number in range(5):
            client.upload(
                "tap", str(number), bulk((400 * number + np.arange(400)) * 86400, np.zeros(400, int))
            )
        client.upload("tap", "real", capture(0, 100))
        wait_for(lambda: client.call(api.GetDay(FIRST)).included, "the real day's snapshot")
        status = client.call(api.GetStatus())
        assert len(status.days) == 2001 and status.term <= 1 + stalled_s()
        assert sum(day.included for day in status.days) < 2001, "it went before some that came earlier"
        assert client.manifest(FIRST, so_far=True).cutoff == 1


def test_deleted_captures_are_not_read_though_their_bytes_are_still_there(start_cluster, tmp_path):
    cluster = start_cluster(1, audit_every_s=0.1)
    options = "--out", tmp_path / "out.pcapng", "--store", cluster.client_file
    with connect(cluster) as client:
        client.upload("tap", "both", capture(0, 200))
        for day in FIRST, SECOND:
            client.publish(day)
        client.call(api.Delete(FIRST, captures_only=True), busy_s=60)
    assert "no longer kept" in run("packets", FIRST, *options, code=1).err
    assert "100 packets" in run("packets", SECOND, *options).err
