"""Machines run several nodes each. A capture's copies are on three, or on both of two."""

import asyncio
from contextlib import closing
from unittest.mock import patch

import pytest

from hypersum.control.audit.compare import Audit
from hypersum.control.audit.room_estimates import would_make_room
from hypersum.control.uploads.offers import Offers
from hypersum.errors import Busy, DiskFull, HypersumError
from hypersum.node.storage import Storage
from hypersum.protocol import api
from hypersum.protocol.config import Control
from hypersum.protocol.messages import Admitted, FoundCatalog, WantRoom
from hypersum.protocol.uploads import OpenUpload, PutFile
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.placement.disks import kept_captures, sound_copies
from tests.placement.site import capture, day_after, run
from tests.support.placement.room import expired, leave_spare
from tests.support.placement.shared_machines import found, on_disks, stated

DAY = day_after(0)


async def coordinator(site):
    return (await site.coordinator()).host.node.election.coordinator


def machines_offered(slots, **details):
    ((placement,),) = slots._place_runs(OpenUpload("tap", (1,), **details))
    slots.lasting.on_append("tap")
    return len({slots._state.members[target.node].machine for target in placement.targets})


async def machines_holding(site):
    """Return for each of the day's captures how many machines' disks have it, whether or not they run."""
    receipts, copies = (await coordinator(site)).index.loaded(DAY).receipts, sound_copies(site.machines)
    blobs = [stripe.shard(0) for one in receipts if one.stored for stripe in one.stored.stripes]
    return [len({node.runs_on for node in copies[blob]}) for blob in blobs]


async def stop_one(site, machines):
    leader = await site.coordinator()
    site.stop(*(away := next(nodes for nodes in machines if leader not in nodes)))
    return away


async def of_two(site):
    """Return two machines, of which the second has no control node."""
    first = await site.found("aaa", runs_on="m0")
    second = await site.add("aaa", runs_on="m1")
    await asyncio.sleep(60)
    return first, second


def test_a_live_tap_waits_for_the_second_machine_and_uses_it_once_it_is_back(tmp_path):
    async def scenario(site):
        away = await stop_one(site, await of_two(site))
        slots = (await coordinator(site)).slots
        await asyncio.sleep(10)
        with pytest.raises(Busy, match="too few machines are up"):
            machines_offered(slots)
        assert "Uploads wait until both machines are up" in (await site.health())["lost-node"]
        await site.start(*away)
        assert machines_offered(slots) == 2

    run(scenario, tmp_path, give_up_node_s=600)


@pytest.mark.parametrize("after_s", [0, 10])
@pytest.mark.parametrize("file", ["new", "sent before", "lost here"])
def test_a_file_is_acknowledged_only_on_both_of_two_machines(tmp_path, file, after_s):
    async def scenario(site):
        machines = await of_two(site)
        await site.send(capture(DAY, int(file == "new")))
        away = await stop_one(site, machines)
        (blob,) = kept_captures(site)
        for node in sound_copies(site.running)[blob] if file == "lost here" else ():
            node.blobs()[blob].unlink()
        await asyncio.sleep(after_s)
        sending = asyncio.ensure_future(site.send(capture(DAY, 0)))
        await asyncio.sleep(30)
        assert not sending.done()
        await site.start(*away)
        await sending
        assert await machines_holding(site) == [2] * (1 + (file == "new"))

    run(scenario, tmp_path, give_up_node_s=600)


def test_draining_the_absent_one_of_two_machines_ends_the_wait(tmp_path):
    async def scenario(site):
        away = await stop_one(site, await of_two(site))
        await asyncio.gather(*map(site.drain, away))
        await site.send(capture(DAY, 0))
        assert await machines_holding(site) == [1]

    run(scenario, tmp_path, give_up_node_s=600)


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("shape", ["aaa aaa aaa", "a a a", "aa bb cc"])
def test_a_receipt_is_on_three_machines_though_one_goes_just_before_its_batch_is_written(
    tmp_path, shape, takeover
):
    async def scenario(site):
        machines, save, acks = await found(site, shape), Storage.save, []
        leader = await site.coordinator()
        away, state = next(nodes for nodes in machines if leader not in nodes), await coordinator(site)
        has_gone = asyncio.Event()

        async def saving(storage, *given, **named):
            if state.index.day(DAY).receipts and not has_gone.is_set():
                has_gone.set()
                site.stop(*away)
            return await save(storage, *given, **named)

        async def admitting(offers, *given, admit_all=Offers.admit_all):
            """The acknowledgement counts as it leaves, since its node may be on the machine that goes."""
            answers = await admit_all(offers, *given)
            if any(isinstance(one, Admitted) and one.verdict.ack for one in answers):
                copies = sound_copies(site.machines)
                acks.append(min(len({n.runs_on for n in copies[r.blob]}) for r in offers.journal.refs()))
            return answers

        with (
            patch.object(Storage, "save", saving),
            patch.object(Offers, "admit_all", admitting),
            patch.object(Audit, "_mend", lambda *given, **named: None),  # It may come too late.
        ):
            sending = asyncio.ensure_future(site.send(capture(DAY, 0)))
            await has_gone.wait()
            await asyncio.sleep(30)
            assert not acks
            await site.ask(api.GetDay(DAY))  # Nothing else waits for the machine.
            if takeover:
                site.stop(leader)
                await site.start(leader, *away)
            else:
                await site.start(*away)
            await sending
        assert set(acks) == {3} and (await coordinator(site)).index.day(DAY).receipts == 1

    run(scenario, tmp_path, give_up_node_s=600)


def test_appends_are_compacted_only_once_the_machine_is_back(tmp_path):
    async def append(site, chain):
        part, node = chain.cut(closed=True), site.machines[0]
        chunks = [b"", part.body]

        async def read():
            return chunks.pop()

        head = PutFile("tap", "live", len(part.body), parent=part.parent)
        chain.advance(part, await site.on(node, node.host.node.ingest.upload_small(head, read, b"")))

    async def scenario(site):
        machines = await found(site, "aa aa aa")
        (path := tmp_path / "live").touch()
        with closing(Chain(path, Past.GROWING)) as chain:
            for packets in 100, 110, 120:
                path.write_bytes(capture(DAY, 0, packets))
                await append(site, chain)
        away = await stop_one(site, machines)
        await asyncio.sleep(90)
        assert await machines_holding(site) == [3, 3, 3]
        await site.start(*away)
        await asyncio.sleep(60)
        assert await machines_holding(site) == [3]

    run(scenario, tmp_path, give_up_node_s=600)


@pytest.mark.parametrize("full", [1, 2])
def test_full_machines_have_old_captures_go_though_a_larger_one_has_room(tmp_path, full):
    async def scenario(site):
        (first,), (second,), _ = await found(site, "a a aaaa")
        await site.fill([-2, -1], [5000])
        await asyncio.sleep(15)
        leave_spare(100_000, [first, second])
        leave_spare(-10_000, [first, second][:full])
        for node in site.machines[2:]:
            node.capacity = first.capacity
        await asyncio.sleep(60)
        assert await expired(site) == [day_after(-2)]
        with patch.object(Audit, "_mend", lambda *given, **named: None):
            await site.send(capture(DAY, 0))
            assert await machines_holding(site) == [3]

    run(scenario, tmp_path)


def test_one_machine_without_room_stops_the_uploads_and_costs_no_capture(tmp_path):
    async def scenario(site):
        machines = await found(site, "aaa aaa a")
        await site.fill([-2])
        (small,) = machines[2]
        small.foreign_bytes = small.capacity - small.used_bytes() - 2**20
        await asyncio.sleep(60)
        with pytest.raises(DiskFull):
            machines_offered((await coordinator(site)).slots)
        assert (await site.ask(api.GetStatus())).upkeep.uploads_stopped
        assert "full-disk" in await site.health() and not await expired(site)
        small.foreign_bytes = 0
        await site.fill([-1])
        await asyncio.sleep(30)
        assert await stated(site) == await on_disks(site, machines) == 2

    run(scenario, tmp_path)


def test_a_file_needs_room_on_three_machines_even_before_they_are_known_to_be_full(tmp_path):
    async def scenario(site):
        (first,), (second,), _ = await found(site, "a a aaaa")
        await site.fill([-1], [5000])
        leave_spare(100_000, [first, second])
        await asyncio.sleep(3)
        leader = await coordinator(site)
        assert machines_offered(leader.slots, avoid=frozenset([first.id, second.id])) == 3
        for size, fits in (10_000, True), (500_000, False):
            file = WantRoom(None, size, 0)
            assert would_make_room(leader.state, {}, file) == fits

    run(scenario, tmp_path)


def test_the_clock_of_a_machine_with_most_of_the_nodes_deletes_nothing_and_ends_no_day(tmp_path):
    async def scenario(site):
        machines = await found(site, "a a aaaa")
        await site.fill([-1])
        await site.send(capture(DAY, 0))
        await asyncio.sleep(15)
        for nodes, is_due in (machines[2], False), (machines[1], True):
            for node in nodes:
                node.host.process.skew_s = 8 * 86400
            await asyncio.sleep(40)
            assert (bool(await expired(site)), (await site.ask(api.GetDay(DAY))).version) == (is_due, is_due)

    run(scenario, tmp_path)


@pytest.mark.parametrize("skew_days", [-2, 2])
def test_of_two_machines_whose_clocks_differ_neither_is_taken_to_be_right(tmp_path, skew_days):
    async def scenario(site):
        *controls, worker = (site.machine("a", control=name == "x", runs_on=name) for name in "xxxy")
        site.controls = tuple(Control(node.id, node.address) for node in controls)
        await site.start(*site.machines)
        await site.ask(FoundCatalog())
        await site.send(capture(yesterday := day_after(-1), 0))
        worker.host.process.skew_s = skew_days * 86400
        site.stop(leader := await site.coordinator())
        await site.start(leader)
        await asyncio.sleep(15)
        await site.ask(api.SignOff(day=yesterday, tap="tap"))
        with pytest.raises(HypersumError, match="hasn't ended"):
            await site.ask(api.SignOff(day=DAY, tap="tap", ended=True))
        token = api.CreateToken(name="brief", grants="admin", tap=None, secret="s" * 32, lifetime_s=3600)
        with pytest.raises(HypersumError, match="clocks disagree"):
            await site.ask(token)
        warning = (await site.health())["wrong-clock"]
        assert worker.id in warning and "whichever is wrong" in warning
        worker.host.process.skew_s = 0
        await asyncio.sleep(15)
        await site.ask(token)

    run(scenario, tmp_path)


def test_a_full_machine_that_is_down_is_waited_for_and_not_called_full(tmp_path):
    async def scenario(site):
        *_, (small,) = await found(site, "aa aa a")
        small.foreign_bytes = small.capacity - small.used_bytes() - 2**20
        await asyncio.sleep(15)
        with pytest.raises(DiskFull):
            machines_offered((await coordinator(site)).slots)
        assert small is not await site.coordinator()  # A new one would never have had its report.
        site.stop(small)
        await asyncio.sleep(30)
        with pytest.raises(Busy, match="too few machines are up"):
            machines_offered((await coordinator(site)).slots)
        small.foreign_bytes = 0
        await site.start(small)
        await site.send(capture(DAY, 0))
        assert await machines_holding(site) == [3]

    run(scenario, tmp_path, give_up_node_s=600)
