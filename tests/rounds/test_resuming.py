"""A round that follows a failed one does only what that left undone."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.plan import schedule
from hypersum.work.band import Finished
from tests.rounds.memory import Day


def fail_on_a_lost_leaf():
    """Return the day, its leaves with the lost one made again, and what its leads remember."""
    day, finished = Day(), Finished()
    day.add(40_000, merge=False)
    leaves = [day.leaf(300, holder=holder) for holder in "abcdef" * 3 if holder != "f"]
    leaves.append(lost := day.leaf(300, holder="f"))
    day.blobs["again"] = day.blobs.pop(lost.ref.blob)
    assert day.run(day.plan(leaves, "failed"), finished.remembering) == {lost.ref}
    day.orders.clear()
    return day, [*leaves[:-1], replace(lost, ref=replace(lost.ref, blob="again"))], finished


def leaves_read(day):
    return {one.ref.blob for order in day.orders for one in order.inputs if "/" not in one.ref.blob}


def test_only_the_tasks_that_wanted_the_lost_leaf_run_again():
    day, leaves, finished = fail_on_a_lost_leaf()
    assert not day.run(day.plan(leaves, "next", resumes=["failed"]), finished.remembering)
    assert leaves_read(day) == {leaf.ref.blob for leaf in leaves if leaf.ref.holders[0] in "ef"}
    day.check()


@pytest.mark.parametrize("resumes", [(), ["failed"]])
def test_nothing_is_used_that_is_gone(resumes):
    day, leaves, finished = fail_on_a_lost_leaf()
    for blob in [blob for blob in day.blobs if blob.startswith("day/failed")]:
        del day.blobs[blob]
    assert not day.run(day.plan(leaves, "next", resumes=resumes), finished.remembering)
    assert len(leaves_read(day)) == len(leaves)
    day.check()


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
