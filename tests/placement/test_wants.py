"""Room is made for one file only while its sender waits, and only if no odd machine keeps it out."""

import asyncio
from itertools import count
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.rounds.rebuild_steps import Drafts
from hypersum.control.state.term import Term
from hypersum.errors import Unavailable
from hypersum.node.trials import request_for
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.faults.captures import FILE_HEADER, record
from tests.placement.disks import until
from tests.placement.site import capture, day_after, run
from tests.simulation.drafts import in_steps
from tests.support.placement.room import DAY, expired, hold_leaves, leave_spare, offer, stocked


def test_a_file_that_only_its_small_node_cannot_hold_costs_no_capture(tmp_path):
    async def scenario(site):
        small, *others = await site.found("aaaa", capacity=1_400_000)
        for machine in others:
            machine.capacity = 4_200_000
        await site.fill([-2, -1], sizes=[8000])
        await asyncio.sleep(15)
        async with asyncio.timeout(300):  # By chance, it may have got too much of those to take the leaves.
            while small.used_bytes() > 700_000:
                await asyncio.sleep(1)
        # Its other blobs may be moved to emptier disks, so these alone must leave too little for the file.
        await hold_leaves(site, small, max(500_000, 700_000 - small.used_bytes()))
        await asyncio.sleep(3)
        with patch("hypersum.node.spooling.SPOOL_MEMORY_BYTES", 1000):
            for _ in range(3):
                assert not await offer(site, capture(day_after(0), 0, 16_000))
        assert not await expired(site) and "no room is made" in (await site.health())["unfit-file"]

    run(scenario, tmp_path)


@pytest.mark.parametrize(("holder", "days"), [("0", 0), ("1", 2), (None, 2)])
def test_no_more_days_go_for_a_whole_file_because_its_node_is_small(tmp_path, holder, days):
    async def scenario(site):
        _, *others = await site.found("aaa", capacity=1_800_000)
        for machine in others:
            machine.capacity = 2_100_000
        await site.fill(range(-8, 0), sizes=[3000])
        await asyncio.sleep(15)
        file = replace(request_for("tap", "file", iter([capture(day_after(0), 1, 7500)])), held_by=holder)
        for _ in range(12):
            answer = await site.ask(file)
            await asyncio.sleep(2)
        assert len(await expired(site)) == days and ("or another node" in answer) == (not days)

    run(scenario, tmp_path)


def test_the_room_of_a_rebuilds_draft_costs_no_capture_and_no_version(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-2, -2], sizes=[5000])
        pairs = ((f"10.{n % 199}.{n // 200}.{n % 200}", f"10.{n % 97}.{n % 89}.1") for n in range(5000))
        await site.send(FILE_HEADER + b"".join(record(start_s(DAY), *pair) for pair in enumerate(pairs)))
        site.sent[DAY] = 5000
        await site.fill([-1], sizes=[20, 20])
        await asyncio.sleep(30)
        file = request_for("tap", "file", iter([capture(day_after(0), 1, 4000)]))
        leave_spare(file.size + 10_000, machines)
        await asyncio.sleep(3)
        assert await site.ask(file) == ""

        async def fail(*_):
            await asyncio.sleep(5)
            raise Unavailable("a node is slow")

        with in_steps(), patch.object(Drafts, "read", fail):
            await site.ask(api.Rebuild(DAY))
            await asyncio.sleep(3)
            assert await site.ask(file) == api.MAKING_ROOM
            for _ in range(20):
                await site.ask(file)
                if (await site.ask(api.GetDay(DAY))).version == 1:  # The next takes room for good.
                    await site.ask(api.FindManifest(day_after(-2), version=1))
                await asyncio.sleep(2)
        assert not await expired(site)

    run(scenario, tmp_path, keep_snapshots_s=0)


async def with_room_for(site, zones, spare):
    """Return the machines, and the request of a file of 230 kB."""
    machines = await stocked(site, zones, [-2, -1], [20_000])
    leave_spare(spare, machines)
    await asyncio.sleep(3)
    return machines, request_for("tap", "file", iter([capture(day_after(0), 1, 4000)]))


def test_room_is_made_while_packets_keep_coming_for_a_published_day(tmp_path):
    async def scenario(site):
        _, file = await with_room_for(site, "aaa", 150_000)

        async def trickle():
            for stream in count(1):
                await site.send(capture(DAY, stream, 1))
                await asyncio.sleep(3)

        trickling = asyncio.ensure_future(trickle())
        await until(lambda: site.ask(file), 45)
        trickling.cancel()
        await asyncio.sleep(15)
        status = await site.ask(api.GetDay(DAY))
        assert await expired(site) == [day_after(-2)] and status.published == status.receipts

    run(scenario, tmp_path)


def test_room_is_made_while_a_day_is_published_again_and_again(tmp_path):
    async def scenario(site):
        _, file = await with_room_for(site, "aaa", 150_000)

        async def publish_often():
            for stream in count(1):
                await site.send(capture(day_after(0), 1 + stream, 1))
                site.sent[day_after(0)] += 1
                await site.publish(day_after(0))
                await asyncio.sleep(8)

        publishing = asyncio.ensure_future(publish_often())
        await until(lambda: site.ask(file), 60)
        publishing.cancel()
        await site.publish(day_after(0))
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)


def test_no_room_is_made_for_a_sender_that_has_gone(tmp_path):
    async def scenario(site):
        _, file = await with_room_for(site, "aaa", 100_000)
        for _ in range(4):
            assert await site.ask(file) == api.MAKING_ROOM
            await asyncio.sleep(api.ASK_FOR_ROOM_S)
        await asyncio.sleep(40)
        assert not await expired(site)

    run(scenario, tmp_path)


def test_a_file_that_is_refused_while_a_node_is_away_waits_for_it_and_costs_no_capture(tmp_path):
    async def scenario(site):
        machines, file = await with_room_for(site, "aaa", 300_000)
        assert await site.ask(file) == ""
        site.stop(away := next(m for m in machines if m is not machines[0]))
        await asyncio.sleep(10)
        answer = await site.ask(file)  # A watcher would wait for as long as room is said to be made.
        assert answer.startswith(f"no room is made for it, since node {away.id} is silent")
        await site.start(away)
        await until(lambda: site.ask(file), 45)
        assert not await expired(site)

    run(scenario, tmp_path)


def test_room_is_made_under_a_quota_for_a_file_that_its_node_must_hold(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-2, -1], sizes=[20_000])
        await asyncio.sleep(15)
        file = request_for("tap", "file", iter([capture(day_after(0), 1, 8000)]))
        held = replace(file, held_by="0")
        assert await site.ask(held) == api.MAKING_ROOM
        await until(lambda: site.ask(held), 45)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path, disk_bytes=2_700_000)


def test_a_file_that_seems_to_fit_and_is_refused_again_rests_and_costs_no_capture(tmp_path):
    async def scenario(site):
        _, file = await with_room_for(site, "aaa", 300_000)
        assert await site.ask(file) == ""
        for _ in range(3):  # As when duplicates keep taking its room.
            answer = await site.ask(file)
            await until(lambda: site.ask(file), 45)
            assert not await expired(site) and "seems to fit" in answer
        await site.ask(file)
        assert "seems to fit" in (await site.health())["unfit-file"]

    run(scenario, tmp_path)


def test_a_sender_is_not_told_for_long_that_room_is_being_made_while_the_clocks_disagree(tmp_path):
    async def scenario(site):
        _, file = await with_room_for(site, "aaa", 150_000)
        with patch.object(Term, "may_expire", False):
            for _ in range(20):
                answer = await site.ask(file)
                await asyncio.sleep(api.ASK_FOR_ROOM_S)
            assert answer.startswith("no room is made") and "disagree on the time" in answer
            assert answer in (await site.health())["unfit-file"] and not await expired(site)
        await until(lambda: site.ask(file), 45)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)
