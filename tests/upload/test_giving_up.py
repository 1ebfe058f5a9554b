"""What an upload says when its time is up."""

from types import SimpleNamespace

import pytest

from hypersum.client.net.transport import Unreachable
from hypersum.client.upload.driver import Upload
from hypersum.errors import Unavailable
from hypersum.protocol.uploads import OpenUpload
from tests.ops.days import connect


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="J470: it blames the call that it cut short")
def test_an_upload_whose_time_runs_out_in_a_call_for_a_lease_names_its_timeout(cluster, monkeypatch):
    def call(request, *, patience_s, **_):
        clock.now_s += patience_s
        raise Unreachable(f"no node answered in {patience_s:.0f} s: check that the cluster is up")

    clock = SimpleNamespace(now_s=0)
    monkeypatch.setattr("hypersum.client.upload.driver.monotonic", lambda: clock.now_s)
    with connect(cluster) as client:
        upload = Upload(client._transport, call, {}, 30, 600, print, print)
        clock.now_s = 600
        with pytest.raises(Unavailable, match="no further for 600 s"):
            upload.lease(OpenUpload("tap", (4,), b"ticket"))
