"""Wide scans give way to uploads and rounds, and narrow ones wait for neither."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from hypersum.analysis.scan import after
from hypersum.matrix.keys import FIRST, LAST, is_narrow
from hypersum.node import precedence
from hypersum.node.readiness import MOST_LOAD
from hypersum.server.replies import Replies

ROW = b"\x01\x0a\x00\x00\xff"


@pytest.mark.parametrize(
    ("lo", "hi", "narrow"),
    [
        (ROW, after(ROW), True),
        (ROW + bytes(4), after(ROW + bytes(4)), True),
        (ROW[:4] + b"\0", after(ROW[:4]), True),
        (b"\x04" + bytes(16), b"\x04" + bytes(15) + b"\x01", True),
        (ROW[:3] + bytes(2), after(ROW[:3]), False),
        (ROW + bytes(4), ROW + b"\x08\0\0\0", False),  # A tile of a scanner's row.
        (b"\x01", b"\x02", False),
        (FIRST, LAST, False),
        (LAST * 9, LAST * 9, False),
    ],
)
def test_what_is_narrow(lo, hi, narrow):
    assert is_narrow(lo, hi) == narrow


def test_a_row_is_answered_while_wide_scans_wait_for_a_round(monkeypatch):
    monkeypatch.setattr(precedence, "REST_FACTOR", 1e9)
    monkeypatch.setattr(precedence, "MAX_REST_S", 1e9)
    storage, read = SimpleNamespace(precedence=precedence.Precedence()), threading.Event()

    async def scan(replies, lo, hi):
        reply = await replies.scan(None, lambda slicer: slicer(None, lo, hi), lambda *_: read.set() or lo)
        return reply.body

    async def scenario():
        replies = Replies(storage, 1)
        assert await scan(replies, b"\x01", b"\x02") == b"\x01"
        read.clear()
        with storage.precedence.working():
            wide = asyncio.gather(*(scan(replies, b"\x03", b"\x04") for _ in range(10)))
            await asyncio.sleep(0.2)
            assert not read.is_set()
            assert await scan(replies, ROW, after(ROW)) == ROW
        assert await wide == [b"\x03"] * 10

    asyncio.run(scenario())


def test_wide_scans_go_on_however_long_the_work_lasts():
    async def scenario():
        with (own := precedence.Precedence()).working():
            for turn in range(3):
                async with own.giving_way():
                    await asyncio.sleep(0.001)
                yield turn

    async def turns():
        return [turn async for turn in scenario()]

    assert asyncio.run(turns()) == [0, 1, 2]


def test_no_wide_scan_starts_during_a_close_unless_that_lasts(monkeypatch):
    async def starts(own):
        scan = asyncio.ensure_future(own.giving_way().__aenter__())
        await asyncio.wait([scan], timeout=0.2)
        return scan.done()

    async def scenario(hold_s):
        monkeypatch.setattr(precedence, "HOLD_S", hold_s)
        with (own := precedence.Precedence()).working():
            own.hold_for("round")
            return await starts(own)

    assert [asyncio.run(scenario(hold_s)) for hold_s in (1e9, 0)] == [False, True]


@pytest.mark.parametrize("ahead", [False, True])
def test_only_a_backlogs_step_leaves_no_room_for_a_new_shard(ahead):
    with (own := precedence.Precedence()).adding(ahead_of_uploads=ahead):
        assert (own.load >= MOST_LOAD) == ahead
    assert own.load == 0
