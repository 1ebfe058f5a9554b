"""Wide scans give way to uploads and rounds, and narrow ones wait for neither."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from hypersum.analysis.jobs.key_spans import after
from hypersum.analysis.jobs.reductions import Tally
from hypersum.analysis.jobs.requests import run_job
from hypersum.analysis.jobs.scan import Answer, Recipe, Scan
from hypersum.analysis.jobs.scanning import Scans
from hypersum.matrix.keys import FIRST, LAST, Section, is_narrow
from hypersum.matrix.tile import encode
from hypersum.node import precedence
from hypersum.plan.stored import Ref
from hypersum.server.jobs import Jobs
from tests.support.kept.jobs import QUERY, node_with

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
    read, tile = threading.Event(), encode([])
    node = node_with(run_job, read_local=lambda _: read.set() or tile)

    async def scan(jobs, lo, hi, is_wide=True):
        job = Scans(Recipe(Section.SRC4, Tally()), (Scan(((lo, hi),), ((Ref("a", (), 0, 0),),)),))
        job = replace(job, is_wide=is_wide)
        return job.decoded(await jobs.run(QUERY, job.encoded())) == [Answer()]

    async def scenario():
        jobs = Jobs(node)
        assert await scan(jobs, b"\x01", b"\x02")
        read.clear()
        with node.storage.precedence.working():
            wide = asyncio.gather(*(scan(jobs, bytes([1, n]), b"\x02") for n in range(10)))
            listed = asyncio.ensure_future(scan(jobs, ROW, after(ROW)))
            await asyncio.sleep(0.2)
            assert not read.is_set()
            assert await scan(jobs, ROW, after(ROW), is_wide=False)
        assert all(await wide) and await listed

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
