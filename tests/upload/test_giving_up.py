"""What an upload says when its time is up."""

from types import SimpleNamespace

import pytest

from hypersum.client.net.link import Link
from hypersum.client.net.transport import Unreachable
from hypersum.client.upload.driver import Upload
from hypersum.client.upload.machine import Ask
from hypersum.client.upload.shard_state import Progress
from hypersum.errors import Unavailable
from hypersum.protocol.uploads import EndUpload, OpenUpload
from tests.ops.days import connect


def test_an_upload_whose_time_runs_out_in_a_call_for_a_lease_names_its_timeout(cluster, clock):
    def call(request, *, patience_s, **_):
        clock.now_s += patience_s
        raise Unreachable(f"no node answered in {patience_s:.0f} s: check that the cluster is up")

    with connect(cluster) as client:
        upload = Upload(client._transport, call, {}, 30, 600, print, print)
        clock.now_s = 600
        with pytest.raises(Unavailable, match="no further for 600 s"):
            upload.lease(OpenUpload("tap", (4,), b"ticket"))
        assert not client._transport.unanswered, "the sender's other files would share that failure"


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0)
    monkeypatch.setattr("hypersum.client.upload.driver.monotonic", lambda: clock.now_s)
    monkeypatch.setattr("hypersum.client.upload.driver.TICK_S", 0)
    return clock


def wait_for_ever(job, clock, steps_at=lambda _: 0):
    """Drive an upload whose one job never ends. Each look at it takes a second."""

    def jobs(_):
        clock.now_s += 1
        assert clock.now_s < 5000
        exchange.steps = steps_at(clock.now_s)
        return [job]

    upload = Upload(SimpleNamespace(link=Link()), None, {}, 30, 600, print, print)
    upload._running[job] = SimpleNamespace(exchange=(exchange := SimpleNamespace()))
    upload._spreading = SimpleNamespace(jobs=jobs, ack=None, progress=Progress())
    with pytest.raises(Unavailable, match="no further for 600 s"):
        upload._drive(None)


@pytest.mark.parametrize(
    ("steps_at", "end_s"),
    [(lambda _: 0, 600), (lambda now_s: min(now_s // 500, 4), 2600), (lambda now_s: now_s // 100 % 3, 800)],
    ids=["none", "four", "the same again"],
)
def test_a_stored_file_gets_further_with_each_new_step_of_its_node(clock, steps_at, end_s):
    wait_for_ever(Ask("", "", EndUpload(b"", "", (), ())), clock, steps_at)
    assert clock.now_s == end_s


def test_a_request_for_a_lease_that_stays_in_a_queue_is_given_up_too(clock):
    wait_for_ever(OpenUpload("tap", (4,)), clock)
    assert clock.now_s == 630
