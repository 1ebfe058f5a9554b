"""However much readers ask at once, a node runs a bounded number of their jobs, and answers each in turn."""

import asyncio
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

from hypersum.analysis.jobs.teams import Fetch, Forget
from hypersum.analysis.reader import sites
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.server import jobs, waiting_room
from tests.support.kept.jobs import node_with


def query(token, number=0):
    return f"{token:04x}{number:012x}"


def with_held_jobs(scenario):
    """Jobs of `b"held"` last until the scenario has returned the requests, all of which must be answered."""
    released = threading.Event()

    def run_job(job, site):
        assert job != b"held" or released.wait(300)
        return site.query.encode()

    async def main():
        node = jobs.Jobs(node_with(run_job))

        async def ask(queries):
            tasks = [(one, asyncio.create_task(node.run_for_reader(one, b"held"))) for one in queries]
            for _ in range(3):  # Those that needn't wait have begun by then.
                await asyncio.sleep(0)
            return tasks

        try:
            asked = await scenario(node, ask)
        finally:
            released.set()
        assert [await task for _, task in asked] == [one.encode() for one, _ in asked]

    asyncio.run(main())


def test_requests_past_the_limit_of_jobs_wait_and_keep_no_other_reader_waiting():
    async def scenario(node, ask):
        asked = await ask([query(1)] * (jobs.MAX_JOBS + 100))
        assert len(node.sites) == waiting_room.SHARED
        for other in query(1, 1), query(2):
            assert await node.run_for_reader(other, b"") == other.encode()
        assert await node.run_for_reader(query(1), Forget().encoded())
        assert await node.run(query(1), b"a part")
        return asked

    with_held_jobs(scenario)


def test_neither_many_questions_nor_many_tokens_pass_the_limits():
    async def scenario(node, ask):
        asked = await ask([query(1, number) for number in range(200)])
        assert len(node.sites) == waiting_room.FOR_A_TOKEN
        asked += await ask([query(token) for token in range(2, 300)])
        assert len(node.sites) == waiting_room.MOST
        return asked

    with_held_jobs(scenario)


def test_requests_whose_readers_have_gone_hold_no_place():
    async def scenario(node, ask):
        gone = [task for _, task in await ask([query(1)] * 100)]
        for task in gone:
            task.cancel()
        await asyncio.wait(gone)
        asked = await ask([query(1)] * 100)
        assert len(node.sites) == waiting_room.SHARED
        return asked

    with_held_jobs(scenario)


def test_one_question_has_only_a_few_requests_under_way():
    counts, lock, full = Counter(), threading.Lock(), threading.Barrier(sites.REQUESTS_AT_ONCE + 1)

    def run_job(_query, _job, on_reply, _check):
        with lock:
            counts["now"] += 1
            counts["most"] = max(counts["most"], counts["now"])
        with suppress(threading.BrokenBarrierError):
            full.wait(0.5)
        with lock:
            counts["now"] -= 1
        return on_reply(records.encode((200, records.encode(b""))))

    nodes = sites.Nodes(SimpleNamespace(live_teams=lambda: [{"a": 1}], run_job=run_job))
    with ThreadPoolExecutor(100) as pool:
        assert set(pool.map(lambda _: nodes.ask("", Fetch(Ref("b", (), 0, 0))), range(100))) == {b""}
    assert counts["most"] <= sites.REQUESTS_AT_ONCE
