"""The files of one sender take turns to ask for leases."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest
from aiohttp import test_utils, web

from hypersum.client.upload.driver import Upload
from hypersum.errors import DiskFull
from hypersum.protocol.uploads import Lease, OpenUpload
from hypersum.server.upload_routes import UploadRoutes
from tests.ops.days import connect

LEASE = Lease("1", (), frozenset())


def test_a_file_that_waits_for_room_to_begin_lets_a_begun_one_learn_that_there_is_none(cluster):
    waits, has_room = threading.Event(), threading.Event()

    def call(request, **_):
        if not request.ticket:  # It is repeated until the begun file has given up its parts.
            waits.set()
            has_room.wait()
        raise DiskFull("too many disks are full")

    with connect(cluster) as client, ThreadPoolExecutor() as pool:
        new, begun = (Upload(client._transport, call, {}, 600, 600, print, print) for _ in range(2))
        try:
            pool.submit(new.lease, OpenUpload("tap", (4,)))
            assert waits.wait(60)
            with pytest.raises(DiskFull):
                pool.submit(begun.lease, OpenUpload("tap", (4,), b"ticket")).result(60)
        finally:
            has_room.set()


def test_a_file_does_not_give_up_while_those_before_it_get_their_leases(cluster, monkeypatch):
    def call(request, *, busy_s, **_):
        allowed_s.append(busy_s)
        clock.now_s += 400
        return LEASE

    clock, allowed_s = SimpleNamespace(now_s=0), []
    monkeypatch.setattr("hypersum.client.upload.driver.monotonic", lambda: clock.now_s)
    with connect(cluster) as client:
        files = [Upload(client._transport, call, {}, 30, 600, print, print) for _ in range(3)]
        for file in *files, files[-1], files[-1]:  # To begin again is to get no further.
            file.lease(OpenUpload("tap", (4,)))
    assert allowed_s == [600, 600, 600, 600, 200]


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("has_queue", [False, True])
def test_a_sender_is_kept_waiting_for_its_answer(cluster, monkeypatch, is_full, has_queue):
    """Senders that never get a lease make no backlog, so their nodes would never hear of a queue."""

    async def serve():
        async def open_or_refer(*_):
            await has_waited.wait()
            if is_full:
                raise DiskFull("too many disks are full")
            return LEASE

        has_waited, app, routes = asyncio.Event(), web.Application(), Mock(_guard=Mock(decode=AsyncMock()))
        routes._node.ingest.open_or_refer, routes._node.ingest.funnel.has_queue = open_or_refer, has_queue
        app.router.add_post("/", partial(UploadRoutes.open_upload, routes))
        async with test_utils.TestClient(test_utils.TestServer(app)) as http, http.post("/") as response:
            sign_of_life = await response.content.readany()
            has_waited.set()
            return sign_of_life, await response.content.read()

    monkeypatch.setattr("hypersum.server.upload_routes.grant_of", lambda _: b"")
    with patch("hypersum.protocol.api.CALL_S", 0.001):
        chunks = asyncio.run(serve())
    with connect(cluster) as client, pytest.raises(DiskFull) if is_full else nullcontext():
        monkeypatch.setattr(client._transport, "stream", lambda *_: iter(chunks))
        assert client.call(OpenUpload("tap", (4,), b"ticket")) == LEASE
