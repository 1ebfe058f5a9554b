"""What nodes and coordinators of release 0.2.0 do differently, among simulated nodes of this one."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation import test_racing_uploads as racing
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored


def test_unconfirmed_copies_do_not_replace_newer_ones(monkeypatch):
    def unconfirmed(ingest, call, offer=Ingest.offer):
        return offer(ingest, replace(call, outlived=None))

    monkeypatch.setattr(Ingest, "offer", unconfirmed)
    racing.test_a_late_commit_of_lost_copies_does_not_undo_a_sound_upload(monkeypatch, 0, 3, False)


@pytest.mark.parametrize("seed", range(9))  # In some the forgotten marker is still on a disk.
def test_a_restore_keeps_a_midnight_capture_of_a_day_whose_deletion_was_forgotten(seed):
    async def scenario():
        early, crossing = file_of(1, start_s=0, packets=5), file_of(0, start_s=86400 - 5, packets=9)
        cluster = Restored([early, crossing], "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        await cluster.send(early)
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY))
        cluster.judge.acknowledged.clear()
        backup = await cluster.ask(api.Backup())
        await cluster.send(early)
        books = cluster.host(await cluster.coordinator()).node.election.coordinator.books
        books.put(replace(books.day(DAY), deleted=0, marker=None))
        await cluster.send(crossing)
        await asyncio.sleep(5)
        await cluster.lose_the_catalog({})
        await cluster.restore(backup)
        days = [await cluster.ask(api.GetDay(day)) for day in crossing.days]
        assert [day.packets for day in days] == [10, 4]

    simulate(scenario(), seed)
