"""No one machine's clock, settings or disk decides what is deleted."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum import periods
from hypersum.control.audit import index_loader
from hypersum.control.rounds.scheduler import Rounds
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.blob_names import folder_of, owner_of
from hypersum.store.blobs import Blobs
from tests.faults.captures import record
from tests.placement.disks import at_risk, kept_captures, promised, spread, until, until_exact, until_safe
from tests.placement.site import STRIPED, capture, day_after, run

NINE = "abc" * 3
DAY_S = 86400


async def no_captures_are_left(site, patience_s):
    async def wrong():
        return kept_captures(site)

    await until(wrong, patience_s)


@pytest.mark.parametrize("skews_s", [(0, 8 * DAY_S), (0, 365 * DAY_S), (-8 * DAY_S, 0)])
def test_the_coordinators_clock_deletes_nothing_and_ends_no_day(tmp_path, skews_s):
    async def scenario(site):
        await site.found(NINE)
        process = (await site.coordinator()).host.process
        process.skew_s = skews_s[0]
        await site.fill([-1])
        await site.send(capture(day_after(0), 0))
        await asyncio.sleep(15)
        before, alarms = kept_captures(site), await site.health()
        process.skew_s = skews_s[1]
        await asyncio.sleep(60)
        assert f"differs from the others on {process.name} (" in (alarms | await site.health())["wrong-clock"]
        assert len(before) == 8 and kept_captures(site) == before
        assert (await site.ask(api.GetDay(day_after(0)))).version == 0
        for machine in site.running:  # When most clocks say that the time has come, it has.
            machine.host.process.skew_s = 8 * DAY_S
        await asyncio.sleep(30)
        assert len(kept_captures(site)) == 1
        assert (await site.ask(api.GetDay(day_after(0)))).version == 1

    run(scenario, tmp_path)


def test_the_clock_of_a_node_that_takes_a_file_does_not_delay_its_day(tmp_path):
    async def scenario(site):
        (await site.found("aaa"))[2].host.process.skew_s = 365 * DAY_S
        await site.send(capture(day := day_after(-1), 0))
        for wait_s, version in (20, 0), (20, 1):
            await asyncio.sleep(wait_s)
            assert (await site.ask(api.GetDay(day))).version == version

    run(scenario, tmp_path, publish_after_s=30)


def test_no_day_falls_due_by_the_clock_of_a_coordinator_that_hears_few_nodes(tmp_path):
    async def scenario(site):
        machines = await site.found("a" * 7)
        await site.send(capture(day := day_after(0), 0))
        site.stop(*machines)
        for machine in machines[:3]:
            site.boot(machine)
            machine.host.process.skew_s = 8 * DAY_S
        await asyncio.sleep(30)
        await site.start(*machines[3:])
        await asyncio.sleep(30)
        status = await site.ask(api.GetDay(day))
        assert (status.version, status.requested) == (0, False)

    run(scenario, tmp_path)


def test_settings_change_only_when_most_control_nodes_have_them(tmp_path):
    async def scenario(site):
        control = (await site.found(NINE))[:3]
        await site.fill([-1])
        first, before = await site.coordinator(), kept_captures(site)
        odd, other = (machine for machine in control if machine is not first)
        odd.settings = replace(site.settings, keep_captures_s=1)
        site.stop(odd, other, first)
        await site.start(odd)
        await site.start(other, first)
        await asyncio.sleep(60)
        assert await site.coordinator() is odd
        assert kept_captures(site) == before
        assert (await site.health())["settings"].startswith(f"cluster.toml on {odd.id} has other")
        site.stop(other)
        other.settings = odd.settings
        await site.start(other)
        await no_captures_are_left(site, 60)

    run(scenario, tmp_path)


def test_deleting_a_stray_day_leaves_the_real_day_its_capture(tmp_path):
    async def scenario(site):
        await site.found(NINE)
        data, day = capture(day_after(-1), 0, STRIPED), day_after(-1)
        await site.send(data[:24] + record(0, 0, ("10.0.0.1", "10.0.0.2")) + data[24:])
        site.sent.update({day: STRIPED, "1970-01-01": 1})
        for name in site.sent:
            await site.publish(name)
        await site.ask(api.Delete("1970-01-01"))
        await asyncio.sleep(60)
        assert not any(name.startswith("1970") for machine in site.running for name in machine.blobs())
        await site.publish(day, api.Rebuild)
        await until_exact(site)
        await site.ask(api.Delete(day))
        await no_captures_are_left(site, 60)

    run(scenario, tmp_path)


def test_full_disks_cost_no_capture_while_others_have_room(tmp_path):
    async def scenario(site):
        machines = await site.found(NINE)
        await site.fill(range(-4, 0))
        before = kept_captures(site)
        for machine in machines[3:]:
            machine.foreign_bytes = int(0.9 * machine.capacity)
        await asyncio.sleep(90)
        assert kept_captures(site) == before
        await site.fill([0])
        await until_safe(site)
        assert (await site.health()).keys() <= {"full-disk", "moving"}

    run(scenario, tmp_path)


def test_new_nodes_take_a_drain_and_even_out_old_disks_that_are_nearly_full(tmp_path):
    async def scenario(site):
        old = await site.found(NINE)
        await site.fill(range(-40, 0))
        await asyncio.sleep(15)
        before, capacity = kept_captures(site), int(max(m.used_bytes() for m in old) / 0.91)
        for machine in old:  # At once, or a checkpoint may put more on a disk than it is then said to hold.
            machine.capacity = capacity
        await site.add("abcabc", capacity=capacity)
        await site.drain(old[8])
        site.destroy(old[8])

        async def uneven():
            assert max(machine.used_bytes() for machine in site.running) < 0.97 * capacity
            # Each zone has a third of every stripe, so one with a machine fewer has fuller disks.
            spreads = (spread([m for m in site.running if m.zone == zone]) for zone in "abc")
            return [round(m.used_bytes() / capacity, 2) for m in site.running] * (max(spreads) > 0.1)

        await until(uneven, 120)
        await until_exact(site)
        site.destroy(old[7])
        await until_exact(site)
        assert kept_captures(site) == before

    run(scenario, tmp_path)


@pytest.mark.parametrize("zones", [("a" * 9, "a" * 6), (NINE, "abcabc"), ("aaa", "aaa")])
def test_added_nodes_even_the_disks_out_with_no_moment_of_less_redundancy(tmp_path, zones):
    async def scenario(site):
        await site.found(zones[0])
        await site.fill(range(-60, 0))
        things, told = [t for t in await promised(site) if "journal" not in t[0][0]], set()
        await site.add(zones[1])

        async def uneven():
            assert at_risk(things, site.running) == []
            told.update(reasons := await site.health())
            return reasons or (spread(site.running) > 0.1 and [m.used_bytes() for m in site.running])

        await until(uneven, 400)
        assert told == {"moving"}

    run(scenario, tmp_path, repair_bytes_per_s=40_000)


def test_moves_keep_to_their_rate_and_hold_back_for_a_close(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill(range(-15, 0))

        async def lack_bytes():  # Those would be written to the new node, and pass for moves.
            return [day.day for day in (await site.ask(api.GetStatus())).days if day.measured < day.receipts]

        await until(lack_bytes, 60)
        (new,) = await site.add("a")
        while not new.used_bytes():
            await asyncio.sleep(1)

        async def gain(seconds):
            before = sum(path.stat().st_size for name, path in new.blobs().items() if "journal" not in name)
            await asyncio.sleep(seconds)
            return (
                sum(path.stat().st_size for name, path in new.blobs().items() if "journal" not in name)
                - before
            )

        assert 0 < await gain(20) < 20 * 20_000 / 4 + 15_000  # A blob more, at most.
        with patch.object(Rounds, "closing", True):
            await asyncio.sleep(5)
            assert await gain(20) == 0
        assert await gain(20) > 0

    run(scenario, tmp_path, repair_bytes_per_s=20_000)


def test_captures_expire_during_a_long_move(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill(range(-15, 0))
        await site.add("a")
        await asyncio.sleep(20)
        async with asyncio.timeout(150):  # At this rate, the journal is first read for over a minute.
            while (await site.health()).keys() != {"moving"}:
                await asyncio.sleep(1)
        await site.fill([0])
        await no_captures_are_left(site, 120)
        assert "moving" in await site.health()

    run(scenario, tmp_path, repair_bytes_per_s=2000, keep_captures_s=90)


def test_tiles_go_round_full_control_disks_and_keep_within_quotas(tmp_path):
    async def scenario(site):
        control = (await site.found(NINE))[:3]
        for machine in control:
            machine.capacity, machine.foreign_bytes = 10**6, 900_000
        await asyncio.sleep(2)
        await site.fill(range(-30, 0))
        await until_safe(site)
        assert all(machine.used_bytes() < 100_000 - 37_500 for machine in control)

    run(scenario, tmp_path)


def test_a_tile_that_rots_on_a_read_only_disk_raises_an_alarm_and_is_copied(tmp_path):
    async def scenario(site):
        workers = (await site.found(NINE))[3:]
        await site.fill(range(-6, 0))
        machine = max(workers, key=lambda worker: sum(name[0] == "2" for name in worker.blobs()))
        machine.read_only = True
        path = next(path for name, path in machine.blobs().items() if name[0] == "2")
        path.write_bytes(bytes(path.stat().st_size))
        await until_safe(site, machines=[other for other in site.running if other is not machine])
        await asyncio.sleep(30)
        assert (await site.health()).keys() == {"failing-disk", "damage"}
        await site.fill([0])
        await site.drain(machine)

    run(scenario, tmp_path)


def test_a_surplus_copy_stays_until_those_that_replace_it_are_read(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaa")
        await site.fill([-1], sizes=[20])
        (name,) = kept_captures(site)
        holders = [machine for machine in machines if name in machine.blobs()]
        for machine in holders[:2]:
            path = machine.blobs()[name]
            path.write_bytes(bytes(path.stat().st_size))
        await site.drain(holders[2])
        site.destroy(holders[2])
        assert at_risk([((name,), 1)], site.running) == []

    run(scenario, tmp_path, scrub_bytes_per_s=1)


def test_replaced_versions_go_before_captures_when_disks_fill(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1], sizes=[STRIPED])
        for _ in range(13):
            await site.fill([-1], sizes=[5])
        await asyncio.sleep(15)
        before, used = kept_captures(site), max(machine.used_bytes() for machine in machines)
        for machine in machines:
            machine.capacity = int(used / 0.83)
        await asyncio.sleep(60)
        with pytest.raises(Exception, match="version 1 has expired"):
            await site.ask(api.FindManifest(day_after(-1), version=1))
        assert len(set(map(owner_of, before))) == 14 and kept_captures(site) == before
        await site.fill([0], sizes=[5])

    run(scenario, tmp_path)


def test_a_lost_capture_is_no_loss_if_a_longer_one_holds_its_packets(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        names = []
        for packets in 200, 400:
            await site.send(capture(day_after(-1), 0, packets))
            names += kept_captures(site).difference(names)
        for name, expected in zip(names, [set(), {"lost-data", "missing-copies"}], strict=True):
            for machine in site.running:
                machine.blobs()[name].unlink()
            await asyncio.sleep(30)
            assert (await site.health()).keys() == expected

    run(scenario, tmp_path)


def test_the_oldest_captures_go_early_when_nothing_else_makes_room(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        by_day = []
        for day in -3, -2, -1:
            await site.fill([day], sizes=[STRIPED])
            by_day.append(kept_captures(site))
        await asyncio.sleep(15)
        before = kept_captures(site)
        for machine in machines:
            machine.capacity = int(machine.used_bytes() / 0.83)
        await asyncio.sleep(90)
        assert len(before) == 12 and kept_captures(site) == before - by_day[0]
        assert "full-disk" not in await site.health()

    run(scenario, tmp_path)


@pytest.mark.slow
def test_drains_and_expiry_go_on_while_a_node_keeps_rebooting(tmp_path):
    async def scenario(site):
        machines = await site.found(NINE)
        days = [periods.start_s(day_after(-number)) for number in range(1, 301)]
        data = b"".join(record(second, 0, ("10.0.0.1", "10.0.0.2")) for second in sorted(days))
        await site.send(capture(day_after(0), 0, 0) + data)
        site.sent.update(day_after(-number) for number in range(1, 301))
        await asyncio.gather(*map(site.publish, site.sent))

        async def reboot():
            while True:
                site.stop(machines[4])
                await asyncio.sleep(5)
                site.boot(machines[4])
                await asyncio.sleep(15)

        owing = {name for name, day in layout.days(await site.ask(api.Backup())).items() if day.owes_table}
        await asyncio.sleep(15)
        assert kept_captures(site)
        rebooting = asyncio.ensure_future(reboot())
        with patch.object(
            index_loader._Pages, "manifest", autospec=True, side_effect=index_loader._Pages.manifest
        ) as reads:
            await site.drain(machines[8], patience_s=60)
            await no_captures_are_left(site, 150)
        # A day's manifests are read once when it gains its table, and never for a reboot.
        blobs = [call.args[1].ref.blob for call in reads.call_args_list]
        assert len(blobs) == len(set(blobs)) and set(map(folder_of, blobs)) <= owing
        rebooting.cancel()

    run(scenario, tmp_path, keep_captures_s=100, give_up_node_s=300)


def test_an_idle_scrub_reads_few_tiny_blobs_a_second(tmp_path):
    async def scenario(site):
        await site.found("a")
        await site.fill(range(-20, 0), sizes=[1])
        with patch.object(Blobs, "is_sound", autospec=True, return_value=True) as reads:
            await asyncio.sleep(60)
        assert 60 < reads.call_count <= 4 * 60

    run(scenario, tmp_path)


def test_a_stray_packet_neither_publishes_a_day_before_it_ends_nor_costs_it_a_capture(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.send(capture(day := day_after(5), 0))
        for machine in machines:
            machine.host.process.skew_s = 3 * DAY_S
        await asyncio.sleep(30)
        assert (await site.ask(api.GetDay(day))).version == 0
        site.sent[day] = 20
        await site.publish(day)
        await asyncio.sleep(30)
        for machine in machines:
            machine.host.process.skew_s = 5.5 * DAY_S
        await asyncio.sleep(30)
        await site.publish(day, api.Rebuild)

    run(scenario, tmp_path, keep_captures_s=2 * DAY_S)
