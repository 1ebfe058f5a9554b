"""The files of one sender take turns to ask for leases."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from hypersum.client.upload.driver import Upload
from hypersum.errors import DiskFull
from hypersum.protocol.uploads import OpenUpload
from tests.ops.days import connect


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
