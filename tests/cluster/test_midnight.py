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


def test_a_file_that_adds_nothing_is_kept_until_its_second_day_is_published(start_cluster):
    with connect(start_cluster(1, keep_captures_s=0, audit_every_s=0.1)) as client:
        for name, data in ("long", capture(0, 200)), ("short", capture(0, 150)), ("other", capture(1, 50)):
            client.upload("tap", name, data)
        client.publish(FIRST)
        wait_for(lambda: "other" not in kept(client, FIRST), "a capture of the first day alone expires")
        assert kept(client, FIRST) == {"long", "short"}
        client.publish(SECOND)
        wait_for(lambda: not kept(client, FIRST), "every capture expires")


def test_an_expired_capture_is_kept_again_when_it_refills_a_deleted_day(start_cluster):
    cluster = start_cluster(1, audit_every_s=0.1)
    with connect(cluster) as client:
        client.upload("tap", "crossing", capture(0, 200))
        for day in FIRST, SECOND:
            client.publish(day)
        run("delete", FIRST, "--captures", "--store", cluster.client_file)
        client.call(api.Delete(SECOND))
        client.upload("tap", "crossing", capture(0, 200))
        # Its blobs are in the first day's folder, where only that day's receipts keep them.
        assert kept(client, FIRST) == kept(client, SECOND) == {"crossing"}
        client.rebuild(SECOND)
        run("delete", FIRST, "--captures", "--store", cluster.client_file)
        assert kept(client, FIRST) == kept(client, SECOND) == set()
    assert cells_of(cluster.client_file, FIRST) == bulk_cells(SECONDS[:100], SOURCES[:100])
    assert cells_of(cluster.client_file, SECOND) == bulk_cells(SECONDS[100:], SOURCES[100:])
