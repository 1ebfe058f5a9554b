"""A node's jobs give way to its uploads and rounds, end with their reader, and leave room on its disk."""

import asyncio
import io
import threading
from concurrent.futures import Future
from contextlib import contextmanager
from itertools import count
from types import SimpleNamespace

import pytest

from hypersum.analysis.jobs import requests
from hypersum.analysis.jobs.reductions import Take
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.jobs.sweep import Sweep
from hypersum.analysis.jobs.teams import Errand, Forget, try_errands
from hypersum.analysis.kept import jobs as kept_jobs
from hypersum.analysis.kept import packets
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.reader.sites import Nodes
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Filter
from hypersum.errors import DiskFull, HypersumError, NotFound, Unavailable
from hypersum.matrix.keys import Section
from hypersum.node import precedence
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.server import jobs
from hypersum.store.blob_names import SCRATCH
from hypersum.store.blobs import Blobs
from tests.kept.conftest import FILES
from tests.kept.traffic import pcap
from tests.support.kept.jobs import QUERY, node_with


def test_a_job_stands_still_during_a_round_and_ends_with_its_reader(monkeypatch):
    monkeypatch.setattr(precedence, "REST_FACTOR", 1e9)
    monkeypatch.setattr(precedence, "MAX_REST_S", 1e9)
    monkeypatch.setattr(jobs, "TURN_S", 0)
    steps, ended = [], threading.Event()

    def endless(_, site):
        try:
            for step in count():
                site.pause()
                steps.append(step)
        finally:
            ended.set()

    async def until_more_than(seen):
        while len(steps) <= seen:
            await asyncio.sleep(0.01)

    async def scenario():
        job = asyncio.ensure_future(jobs.Jobs(node := node_with(endless)).run(QUERY, b""))
        await until_more_than(3)
        with node.storage.precedence.working():
            before = len(steps)
            await asyncio.sleep(0.3)
            assert len(steps) <= before + 1
        await until_more_than(before + 3)
        monkeypatch.setattr(jobs, "CLOSE_S", 1e9)
        node.storage.follower.heartbeat, before = SimpleNamespace(closing=True), len(steps)
        await asyncio.sleep(0.3)
        assert len(steps) <= before + 2
        monkeypatch.setattr(jobs, "CLOSE_S", 0)  # A long wait for a publication doesn't end all reading.
        await until_more_than(before + 5)
        job.cancel()
        assert await asyncio.to_thread(ended.wait, 30)

    asyncio.run(scenario())


def test_only_a_steady_reader_s_wide_sweeps_wait_from_the_signs_of_a_close(monkeypatch):
    monkeypatch.setattr(jobs, "CLOSE_S", 1e9)
    monkeypatch.setattr(Sweep, "run", lambda *_: [])
    row = Filter(src=Addresses.parse(["10.0.0.1"]))
    wide, narrow = (Sweep(Recipe(Section.SRC4, Take(), by), ((),)).encoded() for by in (Filter(), row))

    async def scenario():
        runner = jobs.Jobs(node := node_with(requests.run_job))
        node.storage.follower = SimpleNamespace(heartbeat=SimpleNamespace(closing=False), stands_back=True)
        steady = asyncio.ensure_future(runner.run(QUERY, wide, True))
        assert await runner.run(QUERY, wide) == await runner.run(QUERY, narrow, True)
        assert not (await asyncio.wait([steady], timeout=0.2))[0]
        node.storage.follower.stands_back = False
        assert await steady

    asyncio.run(scenario())


def test_scratch_takes_half_of_the_room_and_goes_by_itself(tmp_path, monkeypatch):
    (blobs := Blobs(tmp_path)).prepare()
    kept = []

    def keep(job, site):
        kept.extend(site.keep(bytes(1000)) for _ in job)
        return b""

    async def scenario():
        runner = jobs.Jobs(node_with(keep, blobs=blobs, scratch_room=lambda: 10_000))
        with pytest.raises(DiskFull, match="select less"):
            await runner.run(QUERY, b"123456")
        assert len(kept) == 5 and not blobs.inventory(SCRATCH)
        monkeypatch.setattr(jobs, "SCRATCH_S", 0)
        await runner.run(QUERY, b"1")
        while blobs.inventory(SCRATCH):
            await asyncio.sleep(0.01)

    asyncio.run(scenario())
    assert len(kept) == 6


def test_a_job_that_fails_closes_its_piece_before_the_error_leaves_it(monkeypatch):
    """Closing one waits for the event loop, so it must not be left to whoever drops the error."""
    events, own = [], FILES["east", "b.pcap"]

    @contextmanager
    def open_piece(_):
        try:
            yield io.BytesIO(pcap(own)), None
        finally:
            events.append("closed")

    def keep(_):
        raise DiskFull("no room")

    monkeypatch.setattr(kept_jobs, "INLINE_BYTES", 0)
    monkeypatch.setattr(packets, "SORTED_BYTES", 0)
    hours = tuple({packet.time_us // kept_jobs.HOUR_US for packet in own})
    stretch = kept_jobs.Stretch(kept_jobs.Share(0, 0, len(own)), 0, b"", b"", hours)
    with pytest.raises(DiskFull) as failure:
        job = kept_jobs.ReadPieces((stretch,), Filter(), Conditions(), packets.Copy())
        job.run(SimpleNamespace(open=open_piece, keep=keep, pause=lambda: None))
    assert (events, str(failure.value)) == (["closed"], "no room")


def ended(result):
    (future := Future()).set_result(result)
    return future


def test_the_end_of_a_query_reaches_a_node_that_came_up_after_it_began():
    told = []
    root = SimpleNamespace(
        forget=lambda: None,
        teams=[{"a": 1}, {"b": 1}],
        me="a",
        start=lambda node, *_: ended(told.append(node)),
    )
    cluster = SimpleNamespace(
        live_teams=lambda: [{"a": 1}], run_job=lambda query, job, take: requests.run_job(job, root)
    )
    reader = Nodes(cluster)
    reader._asked = True
    reader.close()
    assert sorted(told) == ["a", "b"]


def test_a_job_of_release_0_5_is_refused_since_its_reader_would_misread_the_result():
    site = SimpleNamespace(forget=lambda: None)
    requests.run_job(records.encode(Forget(())), site)
    with pytest.raises(HypersumError, match="install the nodes' version"):
        requests.run_job(records.encode({"type": "Forget"}), site)


@pytest.mark.parametrize(("full", "is_done"), [("ab", True), ("abc", False)])
def test_others_do_the_jobs_of_two_nodes_that_have_no_room(full, is_done):
    site = SimpleNamespace(start=lambda node, job, _: ended(DiskFull("no room") if node in full else job))
    errands = [Errand(job, [node]) for job, node in enumerate("abcde")]
    assert (try_errands(site, errands, dict.fromkeys("abcde", 1)) == [0, 1, 2, 3, 4]) == is_done


@pytest.mark.parametrize(("down", "error"), [({"holder"}, Unavailable), (set(), NotFound)])
def test_a_blob_is_gone_only_if_every_node_that_may_have_it_says_so(down, error):
    def lacks(*_):
        raise NotFound("it is not here")

    async def call(*_):
        lacks()

    members = [SimpleNamespace(id=name, endpoint=None) for name in ("holder", "successor")]
    node = node_with(
        lambda _, site: site.read(Ref("a", (), 0, 1)), read_local=lacks, sources=lambda _: members
    )
    node.storage.follower = SimpleNamespace(down=down, quiet=set(), peers=SimpleNamespace(call=call))
    with pytest.raises(error):
        asyncio.run(jobs.Jobs(node).run(QUERY, b""))
