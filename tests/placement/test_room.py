"""Data goes early only when the disks stay full, with every machine in its place and all else gone."""

import asyncio
from contextlib import suppress
from itertools import count
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.control.audit.room_estimates import would_make_room
from hypersum.control.rounds.runner import Runner
from hypersum.control.state import events
from hypersum.control.state.fullness import can_upload
from hypersum.control.upkeep.balancer import Balancer
from hypersum.control.upkeep.early_expiry import RoomMaker
from hypersum.errors import HypersumError, Refused, Unavailable
from hypersum.node.repair import Repairer
from hypersum.node.trials import request_for
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.placement import Layout
from hypersum.store.blob_names import SCRATCH
from tests.faults.captures import FILE_HEADER, record
from tests.placement.disks import kept_captures, until, until_exact
from tests.placement.site import STRIPED, capture, day_after, run
from tests.support.placement.room import (
    DAY,
    REPORT,
    expired,
    fill_evenly,
    fill_to,
    hold_leaves,
    leave_spare,
    offer,
    restart_with_quota,
    stocked,
)


@pytest.mark.parametrize("fault", ["off", "read-only", "lone zone"])
def test_one_machine_costs_no_capture(tmp_path, fault):
    async def scenario(site):
        machines = await stocked(
            site, "aaaaaa" if fault == "lone zone" else "abcabc", range(-6, 0), [STRIPED]
        )
        await fill_evenly(site, machines)  # Or the repairs may fill only one disk.
        fill_to(0.78, machines)
        if fault == "read-only":
            machines[5].read_only = True
        else:
            site.stop(machines[5])
        if fault == "lone zone":
            machines[5].zone = "x"
            await site.start(machines[5])
        await asyncio.sleep(180)
        assert not await expired(site)
        assert "no capture is deleted early" in (await site.health())["full-disk"]

    run(scenario, tmp_path)


def test_the_room_that_a_long_rebuild_takes_costs_no_capture(tmp_path):
    lead = Runner.lead

    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [STRIPED])
        fill_to(0.7, machines)

        async def long_and_large(runner, band):
            for machine in machines:
                blob = f"{DAY}/{band.round_id}.partial-sum"
                machine.host.node.blobs.put(blob, bytes(machine.capacity // 6))
            await asyncio.sleep(20)
            return await lead(runner, band)

        with patch.object(Runner, "lead", long_and_large):
            await site.publish(DAY, api.Rebuild)
        await asyncio.sleep(60)
        assert not await expired(site) and "full-disk" not in await site.health()

    run(scenario, tmp_path)


@pytest.mark.parametrize(("meant", "why"), [(True, "`disk_bytes` is below"), (False, "has been lowered")])
@pytest.mark.parametrize("share", [0.98, 0.01])
def test_a_quota_below_what_the_disks_hold_costs_no_capture_and_an_operator_can_make_room(
    tmp_path, share, meant, why
):
    async def scenario(site):
        machines = await stocked(site, "aaa", range(-5, 0), [STRIPED])
        before = kept_captures(site)
        await restart_with_quota(
            site, machines, int(share * min(m.used_bytes() for m in machines)), meant=meant
        )
        await asyncio.sleep(120)
        assert not await expired(site) and why in (await site.health())["full-disk"]
        await site.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(15)
        assert kept_captures(site) < before

    run(scenario, tmp_path)


@pytest.mark.parametrize("nearly_full", [False, True])
def test_one_small_quota_costs_no_replaced_version(tmp_path, nearly_full):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1, -1], sizes=[20])
        if nearly_full:
            await site.fill(range(-5, -1), sizes=[5000])
            await asyncio.sleep(15)
            fill_to(0.75, machines)
        await restart_with_quota(site, machines[2:], 4000)
        await asyncio.sleep(30)
        await site.ask(api.FindManifest(DAY, version=1))

    run(scenario, tmp_path)


def test_a_rebuild_that_cannot_fit_ends_with_its_reason_and_uploads_go_on(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        pairs = ((f"10.0.{n // 200}.{n % 200}", "10.1.0.1") for n in range(900))
        await site.send(FILE_HEADER + b"".join(record(start_s(DAY), *pair) for pair in enumerate(pairs)))
        site.sent[DAY] = 900
        await site.publish(DAY)
        await asyncio.sleep(30)
        before, version = kept_captures(site), (await site.ask(api.GetDay(DAY))).version
        fill_to(0.8, machines)
        await asyncio.sleep(3)
        with pytest.raises(HypersumError, match="no room for a second version"):
            await site.ask(api.Rebuild(DAY))
        with patch.object(RoomMaker, "require_room_to_rebuild"):  # As if the disks had filled since.
            goal = await site.ask(api.Rebuild(DAY))

        async def goes_on():
            return not goal.obstacle(await site.ask(api.GetDay(DAY)))

        await until(goes_on, 60)
        assert "no room" in goal.obstacle(status := await site.ask(api.GetDay(DAY)))
        await site.send(capture(day_after(0), 0, 1))
        assert status.version == version and kept_captures(site) > before

    run(scenario, tmp_path, tile_cells=16, keep_snapshots_s=0, keep_versions_s=0)


def test_a_rebuild_that_fails_on_full_disks_for_another_reason_names_that(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1], sizes=[20])
        for machine in machines:
            machine.foreign_bytes = int(0.86 * machine.capacity)
        await asyncio.sleep(3)
        with patch.object(Runner, "lead", side_effect=Unavailable("the lead is gone")):
            await site.ask(api.Rebuild(DAY))
            await asyncio.sleep(5)
        assert "the lead is gone" in (await site.ask(api.GetDay(DAY))).called_off

    run(scenario, tmp_path)


def test_a_rebuild_that_waits_for_one_capture_does_not_count_the_others_again_and_again(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1], sizes=[20])
        (lost,) = kept_captures(site)
        await site.fill([-1], sizes=[STRIPED])
        for machine in machines:
            machine.blobs()[lost].unlink()
        await site.ask(api.Rebuild(DAY))
        await asyncio.sleep(30)
        before = {name for machine in machines for name in machine.blobs()}
        for _ in range(10):
            await asyncio.sleep(1)
            assert not [name for m in machines for name in m.blobs().keys() - before if DAY in name]
        assert "no copy can be reached" in (await site.ask(api.GetDay(DAY))).waiting_for
        await site.send(capture(DAY, 0, 20))
        await site.publish(DAY, api.Rebuild)

    run(scenario, tmp_path)


def test_room_is_made_for_a_file_whose_first_pieces_fill_the_disks(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", range(-4, 0), [20_000])
        data = capture(day_after(0), 0, 16_000)
        leave_spare(len(data) // 2, machines)
        await asyncio.sleep(3)
        assert await offer(site, data) or await offer(site, data)
        assert await expired(site) == [day_after(-4)]

    run(scenario, tmp_path)


@pytest.mark.parametrize("case", ["like disks", "one large disk", "no size"])
def test_a_file_that_could_never_fit_costs_no_capture(tmp_path, case):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-2, -1], sizes=[5000])
        await site.send(capture(day_after(0), 0, 40_000))
        await asyncio.sleep(15)
        data = capture(day_after(0), 1, 30_000 if case == "no size" else 20_000)
        leave_spare(len(data) // 5, machines)
        machines[0].capacity *= 10 if case == "one large disk" else 1
        await asyncio.sleep(3)
        for _ in range(3):
            assert not await offer(site, data, None if case == "no size" else 0)
        assert not await expired(site)
        assert "wouldn't fit even without" in (await site.health())["unfit-file"]
        await site.send(capture(day_after(0), 2))

    run(scenario, tmp_path)


@pytest.mark.parametrize("case", ["again", "its beginning", "damaged", "false size"])
def test_a_file_that_would_add_nothing_costs_no_capture_and_no_version(tmp_path, case):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-2, -2], sizes=[10_000])
        await site.send(data := capture(DAY, 0, 16_000))
        await asyncio.sleep(15)
        leave_spare(len(data) // 2, machines)
        await asyncio.sleep(3)
        other = capture(DAY, 1, 16_000)
        data, size = {
            "again": (data, 0),
            "its beginning": (capture(DAY, 0, 15_000), 0),
            "damaged": (other[:-58_000] + b"\xff" * 58 + other[-58_000:], 0),
            "false size": (capture(DAY, 1), len(data)),
        }[case]
        for _ in range(3):
            with suppress(Refused if case == "damaged" else HypersumError if size else ()):
                assert not await offer(site, data, size)
        await asyncio.sleep(30)
        assert not await expired(site)
        await site.ask(api.FindManifest(day_after(-2), version=1))
        if case in ("again", "its beginning"):
            assert "all its packets already" in (await site.health())["unfit-file"]

    run(scenario, tmp_path)


def test_room_is_made_for_a_file_that_has_grown(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-3, -2], sizes=[20_000])
        await site.send(capture(DAY, 0, 15_000))
        await asyncio.sleep(15)
        leave_spare(len(data := capture(DAY, 0, 16_000)) // 2, machines)
        await asyncio.sleep(3)
        assert await offer(site, data) or await offer(site, data)
        assert await expired(site) == [day_after(-3)] and "unfit-file" not in await site.health()

    run(scenario, tmp_path)


@pytest.mark.parametrize(
    ("zones", "piece_bytes", "packets"), [("aaa", 2**21, 3000), ("abcabcabc", 2**19, 9000)]
)
def test_room_is_made_for_pieces_larger_than_half_of_the_reserve(tmp_path, zones, piece_bytes, packets):
    async def scenario(site):
        machines = await stocked(site, zones, range(-4, 0), [2500] * (len(zones) // 2))
        await fill_evenly(site, machines)
        leave_spare(20_000, machines)
        await asyncio.sleep(3)
        with patch("hypersum.protocol.cutting.PIECE_BYTES", piece_bytes):
            data = capture(day_after(0), 0, packets)
            assert not await offer(site, data) and await offer(site, data)
        assert day_after(-4) in (gone := await expired(site)) and DAY not in gone

    run(scenario, tmp_path)


def test_room_is_made_for_a_large_file_while_small_ones_keep_coming(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [40_000])
        leave_spare(len(data := capture(day_after(0), 0, 30_000)) // 4, machines)

        async def trickle():
            for stream in count(1):
                await site.send(capture(day_after(0), stream, 1))
                await asyncio.sleep(3)

        trickling = asyncio.ensure_future(trickle())
        await asyncio.sleep(3)
        assert not await offer(site, data) and await offer(site, data)
        trickling.cancel()

    run(scenario, tmp_path)


def test_a_file_does_not_fit_in_room_that_is_scattered_over_many_groups():
    members = [api.Member(str(n), f"n{n}:1", "a", 1) for n in range(12)]
    groups = [api.Group(name, tuple(map(str, range(3 * at, 3 * at + 3)))) for at, name in enumerate("abcd")]
    reports = {m.id: replace(REPORT, spare_bytes=1000, free_bytes=10**9) for m in members}
    state = SimpleNamespace(layout=Layout(members, groups), reports=reports, settings=Settings())
    file = request_for("tap", "file", iter([capture(DAY, 1, 4000)]))
    assert not would_make_room(state, dict.fromkeys("0369", 10**9), file)
    assert would_make_room(state, dict.fromkeys("012", 10**9), file)
    assert would_make_room(state, dict.fromkeys(reports, file.size // 2), file)


def test_one_small_disk_costs_no_capture_for_a_file_that_would_fit_on_the_others(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [10_000])
        leave_spare(len(data := capture(day_after(0), 0, 16_000)) // 2, machines)
        await asyncio.sleep(3)
        for machine in machines[:2]:  # The small one has lost nothing.
            machine.capacity *= 10
        await asyncio.sleep(3)
        assert not await offer(site, data) and not await offer(site, data)
        assert not await expired(site) and "less room" in (await site.health())["unfit-file"]

    run(scenario, tmp_path)


def test_a_whole_file_that_its_sender_has_stalled_makes_no_disk_full(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [5000])
        leave_spare(20_000, machines)
        for machine in machines:
            machine.host.node.blobs.claim("spool", size := machine.capacity // 20).note_written(size)
        await asyncio.sleep(40)
        assert not await expired(site)

    run(scenario, tmp_path)


def test_the_scratch_of_a_reader_goes_before_any_capture(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [5000])
        leave_spare(20_000, machines)
        for machine in machines:
            machine.host.node.blobs.put(f"{SCRATCH}/0-{16 * 'a'}.partial-1", bytes(40_000), "count")
        await asyncio.sleep(40)
        assert not await expired(site) and "full-disk" not in await site.health()

    run(scenario, tmp_path)


def test_a_day_that_has_not_begun_keeps_its_captures_on_full_disks(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [2], [5000])
        leave_spare(-20_000, machines)
        await asyncio.sleep(40)
        assert not await expired(site) and "might make no room" in (await site.health())["full-disk"]

    run(scenario, tmp_path)


def test_room_is_made_in_a_cluster_that_was_drained_to_too_few_nodes_for_a_stripe(tmp_path):
    async def scenario(site):
        *machines, last = await site.found("aaaaaa")
        await site.fill(range(-4, 0), sizes=[STRIPED * 3])
        await site.drain(last)
        site.stop(last)
        await asyncio.sleep(15)
        await fill_evenly(site, machines)
        await asyncio.sleep(3)
        await site.send(capture(day_after(0), 0))
        assert day_after(-4) in await expired(site)

    run(scenario, tmp_path)


@pytest.mark.parametrize(("zones", "first"), [("aaa", [2]), ("ababab", [1, 3, 5])])
def test_room_is_made_when_the_first_of_equal_disks_to_fill_stop_the_uploads(tmp_path, zones, first):
    async def scenario(site):
        machines = await stocked(site, zones, range(-4, 0), [STRIPED] * 3)
        size = max(machine.used_bytes() for machine in machines)
        for number in first:
            await hold_leaves(site, machines[number], size * 3 // 2 - machines[number].used_bytes())
        leave_spare(-size // 8, machines)
        await asyncio.sleep(3)
        await site.send(capture(day_after(0), 0))
        assert await expired(site) == [day_after(-4)]

    run(scenario, tmp_path)


@pytest.mark.parametrize("cause", ["small disk", "other program", "lone zone"])
def test_one_machine_that_stops_the_uploads_costs_no_capture_and_health_says_why(tmp_path, cause):
    async def scenario(site):
        machines = await stocked(site, "aaax" if cause == "lone zone" else "aaa", range(-4, 0), [20] * 6)
        last = machines[-1]
        fill_to(0.87 if cause == "lone zone" else 0.55, machines)
        if cause == "small disk":
            fill_to(0.87, [last])
        elif cause == "other program":
            last.foreign_bytes = int(0.87 * last.capacity) - last.used_bytes()
        await asyncio.sleep(90)
        assert not await expired(site)
        assert "no capture is deleted early" in (await site.health())["full-disk"]

    run(scenario, tmp_path)


def test_days_that_free_nothing_do_not_put_off_the_one_that_makes_room(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        strays = [day_after(-100 - n) for n in range(20)]
        # This file is kept for its last day, which isn't published.
        records = (
            record(start_s(day), n, ("10.0.0.1", "10.1.0.1")) for n, day in enumerate([*strays, DAY] * 50)
        )
        await site.send(FILE_HEADER + b"".join(records))
        for day in strays:
            site.sent[day] = 50
            await site.publish(day)
        await site.fill([-3, -2], sizes=[5000])
        await asyncio.sleep(15)

        async def garbage():  # What the counting of 22 days' bytes leaves behind would make the room.
            return [
                blob for one in machines for blob in one.blobs() if blob[0].isdigit() and ".leaves" in blob
            ]

        await until(garbage, 30)
        leave_spare(-20_000, machines)
        await asyncio.sleep(3)
        async with asyncio.timeout(30):
            await site.send(capture(day_after(0), 0))
        assert set(await expired(site)) - set(strays) == {day_after(-3)}

    run(scenario, tmp_path)


async def swap_slots(site, one, other):
    term, swap = (await site.coordinator()).host.node.election.coordinator.term, {one: other, other: one}
    groups = dict(term.state.groups)
    swapped = {n: replace(g, nodes=tuple(swap.get(x, x) for x in g.nodes)) for n, g in groups.items()}
    term.handle(events.SlotsPlanned(swapped, groups, "to even out disks"))


@pytest.mark.parametrize("zones", ["aaaaa", "abcabcabc"])
def test_room_is_made_though_a_move_has_lost_the_room_that_it_counted_on(tmp_path, zones):
    async def scenario(site):
        machines = await stocked(site, zones[:-1], range(-4, 0), [2000, 12_000])
        with patch.object(Repairer, "_provide", side_effect=Unavailable("it is slow")):
            machines += await site.add(zones[-1])
            fullest = max((m for m in machines[:-1] if m.zone == zones[-1]), key=lambda m: m.used_bytes())
            await swap_slots(site, fullest.id, machines[-1].id)  # The balancer may find no move that helps.
            await asyncio.sleep(20)
            assert (await site.ask(api.GetStatus())).upkeep.moving_bytes
            await fill_evenly(site, machines)
        await asyncio.sleep(3)
        await site.send(capture(day_after(0), 0))
        assert day_after(-4) in await expired(site)

    run(scenario, tmp_path)


@pytest.mark.parametrize("cause", ["quota", "other program"])
def test_a_disk_that_has_lost_its_room_costs_no_capture_until_it_is_drained(tmp_path, cause):
    async def scenario(site):
        machines = await stocked(site, "aaaaa", range(-4, 0), [2000] * 6)
        capacity = int(sum(machine.used_bytes() for machine in machines) / 5 / 0.72)
        last = machines[-1]
        for machine in machines:
            machine.capacity = capacity
        await asyncio.sleep(60)
        if cause == "quota":
            await restart_with_quota(site, [last], 4000)
        for _ in range(120):
            last.foreign_bytes = (cause != "quota") * (capacity - last.used_bytes())
            await asyncio.sleep(1)
        with suppress(TimeoutError):
            for stream in range(60):
                await site.send(capture(day_after(0), stream, 400))
        assert not await expired(site)
        site.stop(coordinator := await site.coordinator())
        await site.start(coordinator)
        await asyncio.sleep(60)
        assert not await expired(site)
        assert ("node 4 has been lowered" if cause == "quota" else "node 4 has lost") in (
            await site.health()
        )["full-disk"]
        await site.ask(api.Drain(last.id))
        site.stop(last)
        await site.send(capture(day_after(0), 100, 400))
        assert await expired(site)

    run(scenario, tmp_path)


async def fill_a_low_quota(site, machines, sound, quota):
    """Give it to all but the first `sound` machines, fill those, and see that no capture goes."""
    await restart_with_quota(site, machines[sound:], quota)
    await asyncio.sleep(60)
    if sound == 3:
        await fill_evenly(site, machines[:sound])
    for machine in machines[sound:]:
        if (lacking := int(0.88 * quota) - machine.used_bytes()) > 0:
            await hold_leaves(site, machine, lacking)
    await asyncio.sleep(40)
    assert not await expired(site) and "has been lowered" in (await site.health())["full-disk"]


@pytest.mark.parametrize(("nodes", "sound"), [(7, 3), (5, 1), (3, 1)])
def test_a_quota_that_is_too_low_on_most_nodes_costs_no_capture(tmp_path, nodes, sound):
    async def scenario(site):
        machines = await stocked(site, "a" * nodes, range(-4, 0), [600] * 6)
        await fill_a_low_quota(site, machines, sound, quota := 100_000 if sound == 3 else 1_200_000)
        if sound == 1:
            await restart_with_quota(site, machines, quota, meant=True)
            await asyncio.sleep(60)
            await site.send(capture(day_after(0), 0))  # The surplus copies of a move may have made the room.

    run(scenario, tmp_path, disk_bytes=2_000_000)


@pytest.mark.parametrize("nodes", [5, 3])
def test_a_low_quota_that_is_then_meant_lets_captures_go_if_no_copy_is_surplus(tmp_path, nodes):
    async def scenario(site):
        machines = await stocked(site, "a" * nodes, range(-4, 0), [600] * 6)
        with patch.object(Balancer, "_mend"), patch.object(Balancer, "_even_out"):  # No slot moves.
            await until_exact(site, counts=None)
            await fill_a_low_quota(site, machines, 1, quota := 1_200_000)
            await until_exact(site, counts=None)
            await restart_with_quota(site, machines, quota, meant=True)
            await asyncio.sleep(60)
            assert await expired(site)

    run(scenario, tmp_path, disk_bytes=2_000_000)


@pytest.mark.parametrize("before", [0, 680_000])
def test_a_quota_that_is_lowered_on_every_node_costs_no_capture_until_it_is_meant(tmp_path, before):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [5000])
        await restart_with_quota(site, machines, quota := int(max(m.used_bytes() for m in machines) / 0.9))
        await asyncio.sleep(40)
        assert not await expired(site) and "has been lowered" in (await site.health())["full-disk"]
        for machine in machines:
            await restart_with_quota(site, [machine], quota, meant=True)
        await asyncio.sleep(40)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path, disk_bytes=before)


def test_captures_stay_if_another_day_keeps_the_file_that_would_make_room(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-2], sizes=[20])
        before_midnight = record(start_s(DAY) - 1, 0, ("10.0.0.1", "10.1.0.1"))
        await site.send(FILE_HEADER + before_midnight + capture(DAY, 0, 20_000)[len(FILE_HEADER) :])
        site.sent[day_after(-2)] += 1
        await site.publish(day_after(-2))
        await asyncio.sleep(15)
        leave_spare(-100_000, machines)
        await asyncio.sleep(60)
        assert not await expired(site) and "might make no room" in (await site.health())["full-disk"]

    run(scenario, tmp_path)


def test_uploads_have_stopped_if_the_nodes_with_room_share_no_group():
    members = [api.Member(str(n), f"n{n}:1", "a", 1) for n in range(6)]
    layout = Layout(members, [api.Group("a", ("0", "1", "2")), api.Group("b", ("3", "4", "5"))])
    assert can_upload(layout, {"0", "1", "2"}) and not can_upload(layout, {"0", "1", "3", "4"})


def test_health_is_critical_whenever_the_coordinator_can_place_no_upload(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaa")
        machines[3].foreign_bytes = int(0.9 * machines[3].capacity)
        await asyncio.sleep(3)
        with patch("hypersum.control.state.fullness.can_upload", return_value=False):
            await asyncio.sleep(3)
            reasons = health.judge(await site.ask(api.GetStatus()), [], 0)
        assert [r.level for r in reasons if r.kind == "full-disk"] == [health.Severity.CRITICAL]

    run(scenario, tmp_path)


@pytest.mark.parametrize(("packets", "days"), [(1500, [-2]), (14_000, [-2, -1])])
def test_room_is_made_for_whole_files_that_their_node_must_hold_on_its_disk(tmp_path, packets, days):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [20_000])
        files = [capture(day_after(0), stream, packets) for stream in range(2)]
        leave_spare(len(files[0]) // 2, machines)
        await asyncio.sleep(3)
        with patch("hypersum.node.spooling.SPOOL_MEMORY_BYTES", 1000):
            await site.send(files[0])
            assert await expired(site) == [day_after(-2)]
            await site.send(files[1])
        assert await expired(site) == [*map(day_after, days)]  # One day is too little for two large files.

    run(scenario, tmp_path)
