"""Only the folder that the catalog lists, or one with a newer word, is a node's disk. No mount shows it."""

import asyncio
import errno
import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.state.machine import MIGRATING
from hypersum.control.state.tables import MEMBERS
from hypersum.errors import HypersumError
from hypersum.node.label import NEW_DISK_FILE, declare_new
from hypersum.node.tenure import are_one_place, place_of
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.store.catalog import seal
from tests.placement.disks import until_exact
from tests.placement.site import day_after, run
from tests.simulation.loop import Process
from tests.simulation.network import CATALOG, Records

RENAMED = {"id": "new", "address": "new:1"}


def other(machine):
    return machine.folder.with_suffix(".other")


def exchange(machine):
    aside = machine.folder.rename(machine.folder.with_suffix(".aside"))
    other(machine).rename(machine.folder)
    aside.rename(other(machine))


async def reboot(site, *machines, **changes):
    site.stop(*machines)
    for machine in machines:
        exchange(machine)
        vars(machine).update(changes)
        site.boot(machine)
    await asyncio.sleep(15)


async def waiting(site):
    return (await site.ask(api.NODES_ONLY)).empty_disks


async def site_with(hidden, site):
    """Return the last of four machines, which has that under its mount point."""
    await site.found("aaa")
    machine = site.machine("a")
    declare_new(other(machine)) if hidden == "a word" else other(machine).mkdir()
    await asyncio.sleep(1)
    await site.start(machine)
    await site.fill([-3])
    if hidden in ("a copy", "the original"):
        shutil.copytree(machine.folder, other(machine), dirs_exist_ok=True)
    if hidden in ("the original", "a replaced disk"):
        declare_new(other(machine))
        await reboot(site, machine)
    await site.fill([-2])
    assert not await waiting(site)
    return machine


HIDDEN = "nothing", "a word", "a copy", "the original", "a replaced disk"


@pytest.mark.parametrize("hidden", HIDDEN)
@pytest.mark.parametrize("changes", [{}, RENAMED], ids=["same", "new id and address"])
def test_another_folder_takes_nothing(tmp_path, caplog, hidden, changes):
    async def scenario(site):
        machine = await site_with(hidden, site)
        await reboot(site, machine, **changes)
        held = machine.blobs()
        assert await waiting(site) == ("3",) and "in the place of the disk of node 3" in caplog.text
        await site.fill([-1], sizes=[20])
        assert machine.blobs() == held and not machine.host.node.follower.heartbeat
        await reboot(site, machine)
        assert not await waiting(site)
        await until_exact(site, counts=None)

    run(scenario, tmp_path, give_up_node_s=1000)


@pytest.mark.parametrize("hidden", ["a word", "the original"])
def test_a_word_while_it_waits_outranks_the_disk_whatever_the_clock_says(tmp_path, hidden):
    async def scenario(site):
        machine = await site_with(hidden, site)
        for date in b"2", b"3":
            await reboot(site, machine)
            assert await waiting(site) == ("3",)
            (machine.folder / NEW_DISK_FILE).write_bytes(date)
            await asyncio.sleep(15)
            assert not await waiting(site) and not (machine.folder / NEW_DISK_FILE).exists()
        await until_exact(site, counts=None)

    run(scenario, tmp_path)


@pytest.mark.parametrize("hidden", ["the original", "a replaced disk"])
def test_a_replaced_disk_waits_though_it_was_formatted_with_its_successor(tmp_path, hidden):
    async def scenario(site):
        await reboot(site, machine := await site_with(hidden, site))
        assert await waiting(site) == ("3",) and not machine.host.node.follower.heartbeat
        await reboot(site, machine)
        assert not await waiting(site)

    with patch("tests.placement.site.place_of", lambda _: "all alike"):
        run(scenario, tmp_path)


@pytest.mark.parametrize("was_noted", [True, False], ids=["noted", "from a kernel without UUIDs"])
def test_a_copy_onto_a_disk_that_was_formatted_in_the_same_second_takes_nothing(tmp_path, was_noted):
    knows_uuids = was_noted

    def like_mkfs(folder):
        return "all alike" + f"+{place_of(folder)}" * knows_uuids

    async def scenario(site):
        nonlocal knows_uuids
        with patch("hypersum.server.node.place_of", like_mkfs):
            machine = await site_with("a copy", site)
            site.stop(*site.machines)
            knows_uuids = True
            await site.start(*site.machines)
            await asyncio.sleep(15)
            assert not await waiting(site)
            await reboot(site, machine)
            await assert_takes_nothing(site, machine)
            await reboot(site, machine)
            assert not await waiting(site) and machine.host.node.follower.heartbeat

    run(scenario, tmp_path)


def test_only_a_folder_that_is_dated_in_whole_seconds_goes_by_its_uuid_too(tmp_path):
    def place(birth_ns, uuid):
        with (
            patch("hypersum.node.tenure._statx", return_value=(2, 9, birth_ns)),
            patch("fcntl.ioctl", side_effect=[uuid or OSError(errno.ENOTTY, "an old kernel")]),
        ):
            return place_of(tmp_path)

    assert not are_one_place(place(0, b"a"), place(0, b"b"))
    assert are_one_place(place(0, b"a"), place(0, b"a")) and are_one_place(place(0, b"a"), place(0, None))
    assert place(5, b"a") == place(5, b"b")


def unknowable(why):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"N1203: {why}")


async def assert_takes_nothing(site, machine):
    held = machine.blobs()
    await site.fill(range(-1, 2), sizes=[20])
    assert machine.blobs() == held


@unknowable("with no line in fstab, it is just what the disk of a node that had been off is")
def test_nor_does_older_data_under_the_mount_at_the_first_start_of_this_release(tmp_path):
    async def scenario(site):
        machine = await site_with("a copy", site)
        site.stop(*site.machines)
        member = records.decode(site.stored.get(key := MEMBERS + machine.id), api.Member)
        site.stored.sealed[key.encode()] = seal(key, records.encode(replace(member, tenure=None)))
        exchange(machine)
        await site.start(*site.machines[:3])
        site.boot(machine)
        await assert_takes_nothing(site, machine)

    run(scenario, tmp_path)


@unknowable("with no line in fstab, it is just what a new node without a disk of its own is")
def test_nor_does_a_new_node_whose_disk_has_never_been_mounted(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        ((machine := site.machine("a")).folder / NEW_DISK_FILE).unlink()
        site.boot(machine)
        await asyncio.sleep(15)
        await assert_takes_nothing(site, machine)

    run(scenario, tmp_path)


@unknowable("it is just what the disk was a moment ago")
def test_nor_does_an_image_of_the_whole_device(tmp_path):
    async def scenario(site):
        await reboot(site, machine := await site_with("a copy", site))
        await assert_takes_nothing(site, machine)

    with patch("tests.placement.site.place_of", lambda _: "all alike"):
        run(scenario, tmp_path)


@pytest.mark.parametrize("order", [1, -1])
def test_two_nodes_may_come_back_with_each_others_disks(tmp_path, order):
    async def scenario(site):
        await site.found("aaa")
        first, second = [*await site.add("a"), *await site.add("a")][::order]
        await site.fill([-1])
        site.stop(first, second)
        first.folder.rename(other(second))
        second.folder.rename(first.folder).with_name(second.folder.name).mkdir()
        await site.start(first)
        site.boot(second)
        await asyncio.sleep(15)
        assert await waiting(site) == (second.id,)
        await reboot(site, second)
        assert not await waiting(site) and second.host.node.follower.heartbeat
        await until_exact(site, counts=None)

    run(scenario, tmp_path)


def test_a_replaced_disk_waits_at_its_nodes_earlier_address(tmp_path):
    async def scenario(site):
        machine = await site_with("a replaced disk", site)
        site.stop(machine)
        vars(machine).update(RENAMED)
        await site.start(machine)
        await reboot(site, machine, id="3", address="n3:1")
        assert await waiting(site) and not machine.host.node.follower.heartbeat

    run(scenario, tmp_path)


def test_a_new_node_waits_only_while_it_may_be_a_silent_one(tmp_path):
    async def scenario(site):
        *_, silent = await site.found("aaaa")
        site.stop(silent)
        ((new := site.machine("a")).folder / NEW_DISK_FILE).unlink()
        site.boot(new)
        await asyncio.sleep(15)
        assert await waiting(site) == ("3",) and not new.host.node.follower.heartbeat
        await site.start(silent)
        await asyncio.sleep(5)
        assert new.host.node.follower.heartbeat and not await waiting(site)

    run(scenario, tmp_path)


def test_an_unlisted_empty_folder_waits_during_a_migration(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        coordinator = (await site.coordinator()).host.node.election.coordinator
        coordinator.term.state.halted = MIGRATING
        ((new := site.machine("a")).folder / NEW_DISK_FILE).unlink()
        site.boot(new)
        await asyncio.sleep(15)
        assert not new.host.node.follower.heartbeat
        declare_new(new.folder)
        await asyncio.sleep(5)
        assert new.host.node.follower.heartbeat

    run(scenario, tmp_path)


def test_control_nodes_on_copies_do_not_admit_themselves(tmp_path):
    async def scenario(site):
        control = (await site.found("aaaa"))[:3]
        await site.fill([-1])
        for machine in control:
            shutil.copytree(machine.folder, other(machine))
        await reboot(site, *control)
        assert not any(machine.host.node.election.coordinator for machine in control)
        await reboot(site, *control[:2])
        assert await waiting(site) == ("2",)

    run(scenario, tmp_path)


@pytest.mark.parametrize("hidden", HIDDEN[1:])
def test_a_restore_waits_for_the_disk(tmp_path, hidden):
    async def scenario(site):
        machine = await site_with(hidden, site)
        site.stop(*site.machines)
        vars(site.stored).update(vars(Records(Process(CATALOG))))
        exchange(machine)
        await site.start(*site.machines)
        with pytest.raises(HypersumError, match="in the place of the disk of node 3"):
            await site.ask(api.Restore(without=5))
        await reboot(site, machine)
        assert [day.day for day in await site.ask(api.Restore())] == [day_after(-3), day_after(-2)]
        await until_exact(site, counts=None)

    run(scenario, tmp_path)


def test_the_inode_counts_only_where_there_is_no_time_of_birth(tmp_path):
    def places(*found):
        with patch("hypersum.node.tenure._statx", side_effect=found):
            return len({place_of(tmp_path) for _ in found})

    assert places((2, 9, 5), (3, 9, 5)) == 1
    assert places((2, 9, 5), (2, 9, 6), (2, 8, 5), (2, 0, 0), (3, 0, 0)) == 5


def test_a_place_outlasts_a_move_and_a_change_of_mode_but_no_copy_has_it(tmp_path):
    (folder := tmp_path / "a").mkdir()
    place, born_ns = place_of(folder), folder.stat().st_mtime_ns
    while (folder / "file").touch() or (folder / "file").stat().st_mtime_ns <= born_ns:
        pass  # Until the clock has ticked.
    folder.chmod(0o700)
    assert place_of(moved := folder.rename(tmp_path / "b")) == place
    assert place_of(shutil.copytree(moved, folder)) != place
