"""Repairs on full disks cost no capture that could stay, and leave a way to make room."""

import asyncio
import errno
import itertools
import math
from contextlib import contextmanager, nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.audit.compare import Audit
from hypersum.control.state import events
from hypersum.errors import Corrupt, DiskFull, HypersumError, Unavailable
from hypersum.node.captures import Captures
from hypersum.node.storage import Storage
from hypersum.protocol import api
from hypersum.protocol.repairs import Repair, Want
from hypersum.server.node import Node
from hypersum.store.blobs import Blobs
from hypersum.work.gathering import recounts_of
from tests.placement.disks import (
    at_risk,
    kept_captures,
    promised,
    sound_copies,
    until,
    until_exact,
    until_safe,
)
from tests.placement.site import STRIPED, capture, day_after, run
from tests.support.placement.bad_disks import unlistable
from tests.support.placement.room import expired, fill_evenly, fill_to, leave_spare, stocked


def test_the_damaged_copies_of_one_disk_cost_no_capture(tmp_path):
    async def scenario(site):
        *_, bad = machines = await stocked(site, "aaa", range(-2, 0), [600] * 4)
        await asyncio.sleep(60)
        fill_to(0.7, machines)
        for name, path in bad.blobs().items():
            if ".piece-" in name:
                path.write_bytes(path.read_bytes()[::-1])
                with pytest.raises(Corrupt):
                    bad.host.node.blobs.verify(name)
        await asyncio.sleep(90)
        assert not await expired(site)
        await until_safe(site)
        await site.send(capture(day_after(0), 0))

    run(scenario, tmp_path)


def test_damaged_copies_that_leave_no_room_for_their_repair_cost_no_capture(tmp_path):
    async def scenario(site):
        *_, bad = machines = await site.found("aaa")
        with patch("hypersum.protocol.cutting.PIECE_BYTES", 2**22):  # Each file is one piece.
            await site.fill(range(-4, 0), [10_000])
        await asyncio.sleep(60)
        leave_spare(20_000, machines)
        for name, path in bad.blobs().items():
            if ".piece-" in name:
                path.write_bytes(path.read_bytes()[::-1])
                with pytest.raises(Corrupt):
                    bad.host.node.blobs.verify(name)
        await asyncio.sleep(30)
        await site.send(capture(day_after(0), 0, 500))
        await asyncio.sleep(120)
        assert await expired(site) == [day_after(-4)]
        await until_safe(site)

    run(scenario, tmp_path)


def test_full_disks_that_all_misread_a_capture_for_a_while_keep_it(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.send(capture(day_after(0), 0, 5000))
        await asyncio.sleep(30)
        leave_spare(-1000, machines)
        before, nodes = kept_captures(site), tuple(machine.id for machine in machines)
        checks = Repair(tuple(Want(blob, 1, nodes, False) for blob in before))  # As before a surplus goes.

        def misread(payload, from_disk):
            return ".piece-" not in payload._file.name

        with patch("hypersum.store.blobs.matches_trailer", misread):
            await asyncio.gather(*(site.on(m, m.host.node.repairer.on_repair(checks)) for m in machines))
            await asyncio.sleep(60)
        assert before and not kept_captures(site)
        for machine in machines:
            machine.host.node.blobs.empty_quarantine(math.inf)
        assert kept_captures(site) == before

    run(scenario, tmp_path, scrub_bytes_per_s=1)


async def crowded(site, old_days, new_days, packets):
    """Return four machines with full disks. The old days have only their matrices."""
    machines = await stocked(site, "aaaa", old := range(-new_days - old_days, -new_days), [20])
    for day in map(day_after, old):
        await site.ask(api.Delete(day, captures_only=True))
    await site.fill(range(-new_days, 0), [packets] * 4)
    await asyncio.sleep(30)
    await fill_evenly(site, machines)
    fill_to(0.84, machines)
    await asyncio.sleep(5)
    return machines


async def lose(site, machine):
    site.stop(machine)
    await site.ask(api.Drain(machine.id))
    await asyncio.sleep(120)


async def crowded_without_a_copy(site):
    """Lose a holder of the only published day's largest blob, for which the one other disk has no room."""
    machines = await crowded(site, 0, 1, 30)
    stored = [item for m in machines for item in m.blobs().items() if item[0].startswith(day_after(-1))]
    size, blob = max((path.stat().st_size, name) for name, path in stored)
    *_, lost = (machine for machine in machines if blob in machine.blobs())
    [heir] = (machine for machine in machines if blob not in machine.blobs())
    assert size > heir.capacity - heir.used_bytes()
    await lose(site, lost)
    assert blob not in heir.blobs()


def test_the_repairs_of_old_matrices_leave_room_for_the_one_whose_captures_go_next(tmp_path):
    async def scenario(site):
        await lose(site, (await crowded(site, 12, 1, 2000))[-1])
        assert not await site.health()
        await site.send(capture(day_after(0), 0))
        await until_safe(site)

    run(scenario, tmp_path, keep_snapshots_s=1)


class StillFull(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StillFull, reason="C162: one matrix's repair can exceed the reserve")
def test_room_is_made_though_the_only_published_matrix_has_no_room_for_its_copies(tmp_path):
    async def scenario(site):
        await crowded_without_a_copy(site)
        if message := (await site.health()).get("full-disk"):
            assert f"the matrix of {day_after(-1)} lacks copies" in message
            raise StillFull

    run(scenario, tmp_path, keep_snapshots_s=1)


def test_captures_stay_while_no_disk_has_room_for_one_blob_of_their_matrix(tmp_path):
    async def scenario(site):
        await crowded_without_a_copy(site)
        assert f"the matrix of {day_after(-1)} lacks copies" in (await site.health())["full-disk"]
        assert not await expired(site)
        for machine in site.running:
            machine.capacity *= 10
        await site.send(capture(day_after(0), 0))
        await until_safe(site)

    run(scenario, tmp_path, keep_snapshots_s=1)


async def stall_a_swap(site, shares):
    """Swap the slots of nodes 4 and 5, and fill the disks to these shares when only 4 has its new shards."""
    term = (await site.coordinator()).host.node.election.coordinator.term
    groups, swap = dict(term.state.groups), {"4": "5", "5": "4"}
    swapped = {n: replace(g, nodes=tuple(swap.get(x, x) for x in g.nodes)) for n, g in groups.items()}
    with patch.object(site.machines[5].host.node.repairer, "_provide", side_effect=DiskFull("not yet")):
        term.handle(events.SlotsPlanned(swapped, groups, "to even out disks"))
        await asyncio.sleep(60)
        assert second_copies(site)
        for machine, share in zip(site.machines, shares, strict=True):
            fill_to(share, [machine])
        await asyncio.sleep(3)
    return term


def second_copies(site):
    return [blob for blob, on in sound_copies(site.running).items() if ".stripe" in blob and len(on) > 1]


async def crowded_by_a_stalled_swap(site):
    """Uploads need a third node with room, and node 5 only seems about to delete half its shards."""
    await stocked(site, "aaaaaa", range(-4, 0), [STRIPED * 3])
    await asyncio.sleep(60)
    await stall_a_swap(site, [0.78, 0.78, 0.86, 0.86, 0.86, 0.86])


def test_room_is_made_though_a_swap_of_slots_has_stalled_half_way(tmp_path):
    """Second copies that can never go are no garbage to wait for. So here none is given back."""

    async def scenario(site):
        await crowded_by_a_stalled_swap(site)
        await asyncio.sleep(120)
        assert day_after(-4) in (gone := await expired(site)) and day_after(-1) not in gone
        await site.send(capture(day_after(0), 0))
        await until_safe(site)

    with patch.object(Audit, "_futile", lambda *_: set()):
        run(scenario, tmp_path)


def test_a_stalled_swap_gives_its_second_copies_back_before_a_capture_goes(tmp_path):
    async def scenario(site):
        await crowded_by_a_stalled_swap(site)
        things = [thing for thing in await promised(site) if "journal" not in thing[0][0]]
        for _ in range(120):
            await asyncio.sleep(1)
            assert not at_risk(things, site.running)
        assert not await expired(site) and not second_copies(site)
        with patch.object(Storage, "fetch") as fetch:
            await asyncio.sleep(30)
        assert not fetch.called  # No copy comes and goes at the edge of the room.
        while not (gone := await expired(site)):
            await site.fill([-1], [STRIPED])
        assert day_after(-4) in gone and day_after(-1) not in gone
        for machine in site.machines:
            machine.capacity *= 10
        await until_exact(site)

    run(scenario, tmp_path)


@contextmanager
def unreadable_captures(*machines):
    """Their present copies can't be opened, but new ones can."""
    marked = [(m, name, path) for m in machines for name, path in m.blobs().items() if ".piece-" in name]

    def refuse(blobs, path, real=Blobs._open):
        if not path.stat().st_mode & 0o200:
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(blobs, path)

    with patch.object(Blobs, "_open", refuse):
        for machine, name, path in marked:
            path.chmod(0o400)  # Root could open even one without this right, so it only marks them.
            with pytest.raises(Corrupt):
                machine.host.node.blobs.verify(name)
        yield


def test_unreadable_copies_go_with_their_day_and_cost_no_other_its_captures(tmp_path):
    async def scenario(site):
        *_, bad = machines = await site.found("aaa")
        with patch("hypersum.protocol.cutting.PIECE_BYTES", 2**22):  # Each file is one piece.
            await site.fill(range(-4, 0), [10_000])
        await asyncio.sleep(60)
        leave_spare(20_000, machines)
        with unreadable_captures(bad):
            await asyncio.sleep(30)
            await site.send(capture(day_after(0), 0, 500))
            await asyncio.sleep(120)
            assert await expired(site) == [day_after(-4)]
            assert not bad.host.node.blobs.condemned
        await until_safe(site)

    run(scenario, tmp_path)


def test_unreadable_copies_count_in_what_their_day_would_free(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1], [5000])
        await asyncio.sleep(60)
        redundancy = (await site.coordinator()).host.node.election.coordinator.janitor.redundancy
        [before] = redundancy.freed_bytes([day_after(-1)])
        with unreadable_captures(*machines):
            await asyncio.sleep(60)
            assert redundancy.freed_bytes([day_after(-1)]) == [pytest.approx(before, rel=0.01)]

    run(scenario, tmp_path)


@pytest.mark.parametrize("count", [1, 2, 3])
def test_full_disks_keep_unreadable_copies_since_the_others_may_have_rotted(tmp_path, count):
    async def scenario(site):
        machines = await site.found("aaa")
        with patch("hypersum.protocol.cutting.PIECE_BYTES", 2**22):
            await site.send(capture(day_after(0), 0, 10_000))
        site.sent[day_after(0)] += 10_000
        await asyncio.sleep(30)
        leave_spare(-1000, machines)
        for path in (path for m in machines[count:] for name, path in m.blobs().items() if ".piece-" in name):
            path.write_bytes(path.read_bytes()[::-1])
        with unreadable_captures(*machines[:count]):
            await asyncio.sleep(120)
        for machine in machines:
            machine.capacity *= 10
        await asyncio.sleep(60)
        await site.publish(day_after(0), api.Rebuild)

    run(scenario, tmp_path, scrub_bytes_per_s=1)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_added_nodes_take_their_share_though_a_swap_of_slots_has_stalled(tmp_path, restarts):
    async def scenario(site):
        machines = await stocked(site, "aaaaaa", range(-20, 0), [STRIPED])
        await asyncio.sleep(60)
        before, things = kept_captures(site), [t for t in await promised(site) if "journal" not in t[0][0]]
        term = await stall_a_swap(site, [0.7, 0.7, 0.7, 0.7, 0.86, 0.86])
        await asyncio.sleep(30)
        coordinator = await site.coordinator()
        adding = asyncio.create_task(site.add("aa", capacity=machines[0].capacity))
        if restarts:
            await asyncio.sleep(1)
            assert len(term.state.members) == len(machines) + 2
            site.stop(coordinator)
            await site.start(coordinator)
        added = await adding

        async def unsettled():
            assert not at_risk(things, site.running)
            return [m.id for m in added if m.used_bytes() < 0.4 * m.capacity] or await site.health()

        await until(unsettled, 120)
        await until_exact(site)
        assert kept_captures(site) == before

    run(scenario, tmp_path)


@contextmanager
def damaged_inodes(machine):
    """Its captures are listed, but can't be looked at."""
    paths = [path for name, path in machine.blobs().items() if ".piece-" in name]
    for path in paths:
        path.rename(machine.folder / path.name)
        path.symlink_to(path)
    yield
    for path in paths:
        (machine.folder / path.name).replace(path)


def unlistable_captures(machine):
    return unlistable(machine.folder / "blobs" / "captures", errno.EIO)


@pytest.mark.parametrize("fault", [unreadable_captures, damaged_inodes, unlistable_captures])
@pytest.mark.parametrize("is_probed", [True, False])
def test_a_drain_lets_no_node_go_whose_unreadable_copy_is_the_last(tmp_path, fault, is_probed):
    """A node says that its disk fails only after its next probe, and an audit may come before that."""

    async def scenario(site):
        machines = await site.found("aaaaa")
        with patch("hypersum.protocol.cutting.PIECE_BYTES", 2**22):
            await site.fill([-1], [1000])
        await asyncio.sleep(60)
        copies = {m.id: path for m in machines for name, path in m.blobs().items() if ".piece-" in name}
        last = machines[int(max(copies))]
        with fault(last), nullcontext() if is_probed else patch.object(Node, "_probe_disk"):
            for node in copies.keys() - {last.id}:
                copies[node].unlink()
            await asyncio.sleep(30 * is_probed)
            with pytest.raises(HypersumError, match=f"holds part of {day_after(-1)}"):
                await site.drain(last, patience_s=120)
        await site.drain(last)
        site.destroy(last)
        await site.publish(day_after(-1), api.Rebuild)

    run(scenario, tmp_path)


def test_a_lack_of_room_to_decode_a_shard_is_not_called_a_loss(tmp_path):
    async def scenario(site):
        machines = await site.found("abcabc")
        await site.fill([-1], [STRIPED])
        coordinator = await site.coordinator()
        index = coordinator.host.node.election.coordinator.index
        [receipt] = (await site.on(coordinator, index.ledger(day_after(-1)))).receipts

        def recount():
            return site.on(coordinator, coordinator.host.node.pieces.count(recounts_of(receipt), None))

        def remove(*shards):
            for machine, shard in itertools.product(machines, shards):
                if path := machine.blobs().get(receipt.segment.stored.stripes[0].shard(shard)):
                    path.unlink()

        with patch.object(Captures, "_decoded", side_effect=DiskFull("node 9 is full")):
            remove(0)
            with pytest.raises(Unavailable, match="node 9 is full"):
                await recount()
            await site.ask(api.Rebuild(day_after(-1)))
            await asyncio.sleep(30)
            reason = (await site.ask(api.GetDay(day_after(-1)))).waiting_for
            assert "node 9 is full" in reason and "no copy" not in reason
        await site.publish(day_after(-1), api.Rebuild)
        remove(0, 1, 2)
        assert None in await recount()

    run(scenario, tmp_path)


def test_a_shard_is_made_again_on_a_disk_that_has_room_for_it_alone(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaaaaa", [-1], [9000])
        fill_to(0.8, machines)
        [path] = [path for m in machines for name, path in m.blobs().items() if ".stripe-0-1-" in name]
        assert 5 * path.stat().st_size > machines[0].capacity
        path.unlink()
        await site.publish(day_after(-1), api.Rebuild)
        await until_safe(site)

    run(scenario, tmp_path)
