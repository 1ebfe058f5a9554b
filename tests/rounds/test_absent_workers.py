"""A round goes on without workers that are down or that hang."""

import asyncio

from hypersum.plan import schedule
from tests.rounds.memory import Day


def test_others_gather_the_leaves_and_add_to_the_tiles_of_workers_that_are_down():
    (day := Day()).add(40_000, merge=False)
    assert not day.run(day.plan([day.leaf(300, holder=holder) for holder in "abcdef" * 2], down="ae"))
    day.check()


def test_the_tasks_of_a_worker_that_hangs_without_being_down_go_to_others(monkeypatch):
    def hanging(_, dispatch):
        return lambda worker, order: asyncio.Event().wait() if worker == "b" else dispatch(worker, order)

    monkeypatch.setattr(schedule, "SLOW_S", 0.01)
    (day := Day()).run(day.plan([day.leaf(60_000)]), hanging)
    day.check()
