"""A sender's threads follow the requests that are under way at once, and not all that it has made."""

import itertools
import threading
from types import SimpleNamespace

import pytest

from hypersum import forks
from hypersum.client.cluster import Cluster
from hypersum.client.net.link import Link
from hypersum.client.upload import driver as upload
from hypersum.client.upload.machine import Reach
from hypersum.errors import Unavailable
from tests.client.commands import Traffic


def test_many_uploads_share_a_few_threads(cluster, monkeypatch):
    started, start = [], threading.Thread.start
    monkeypatch.setattr(threading.Thread, "start", lambda thread: (started.append(thread), start(thread)))
    with Cluster(cluster.client_file) as client:
        for number in range(40):  # A new tap's file takes a lease, three shards, a count and an end.
            ack = client.upload(f"tap{number}", "file", Traffic("2027-03-01", seed=number).pcap())
            assert ack.packets == 300
    assert len(started) < 30


def test_a_thread_that_ends_looks_at_no_other(monkeypatch):
    looks = []
    monkeypatch.setattr(forks, "exists", lambda path: looks.append(path) or True)
    for _ in range(300):
        (thread := threading.Thread(target=forks.await_this_thread)).start()
        thread.join()
    assert not looks and len(forks._ended) == forks._ended.maxlen


def test_cancelled_jobs_that_do_not_end_hold_new_ones_back(monkeypatch):
    release, numbers, started = threading.Event(), itertools.count(), []
    monkeypatch.setattr(upload, "TICK_S", 0.001)
    monkeypatch.setattr(upload.Upload, "_perform", lambda _, job: (started.append(job), release.wait()))

    def jobs(_):
        if (number := next(numbers)) == 10 * upload.MAX_CANCELLED:
            raise Unavailable("enough")
        return [Reach(number)]  # Each cancels the one before.

    driver = upload.Upload(SimpleNamespace(link=Link()), None, {}, 600, 600, print, print)
    driver._spreading = SimpleNamespace(
        ack=None, jobs=jobs, progress=SimpleNamespace(settled=0, counted_whole=False)
    )
    with pytest.raises(Unavailable, match="enough"):
        driver._drive(None)
    release.set()
    assert len(started) == upload.MAX_CANCELLED
