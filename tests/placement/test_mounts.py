"""A folder that lacks its mount never serves, whatever lies in it."""

import asyncio
import errno
import shutil
from contextlib import nullcontext
from unittest.mock import Mock, patch

import pytest

from hypersum.errors import HypersumError
from hypersum.node.label import declare_new
from hypersum.node.seat import require_mounted, seat_of
from hypersum.protocol import api
from hypersum.protocol.api.nodes import Seat
from tests.placement.disks import until_exact
from tests.placement.site import day_after, run
from tests.simulation.loop import Process
from tests.simulation.network import CATALOG, Records

MOUNTED, BARE = Seat("/mnt/disk", 0, "/"), Seat("/mnt/disk", 2, "/mnt/disk")
HIDDEN = {
    "a word": lambda _, bare: declare_new(bare),
    "an older copy": shutil.copytree,
    "nothing": lambda _, bare: bare.mkdir(),
}
RENAMED = {"id": "new", "address": "new:1"}


def hide(machine, what):
    HIDDEN[what](machine.folder, machine.folder.with_suffix(".other"))


def remount(machine, seat):
    """Exchange the disk with what lies under its mount point."""
    aside = machine.folder.rename(machine.folder.with_suffix(".aside"))
    (other := machine.folder.with_suffix(".other")).rename(machine.folder)
    aside.rename(other)
    machine.seat = seat


async def reboot(site, machines, seat, **changes):
    site.stop(*machines)
    for machine in machines:
        remount(machine, seat)
        vars(machine).update(changes)
        site.boot(machine)
    await asyncio.sleep(15)


@pytest.mark.parametrize("hidden", HIDDEN)
@pytest.mark.parametrize("changes", [{}, RENAMED], ids=["same", "new id and address"])
def test_it_takes_nothing_until_its_disk_is_mounted(tmp_path, caplog, hidden, changes):
    async def scenario(site):
        *_, machine = await site.found("aaaa", seat=MOUNTED)
        await site.fill([-3])
        hide(machine, hidden)
        await site.fill([-2])
        await reboot(site, [machine], BARE, **changes)
        held, status = machine.blobs(), await site.ask(api.NODES_ONLY)
        assert status.empty_disks == ("3",) and status.roster.down == {"3"}
        assert "lacks the mount that node 3 had" in caplog.text
        await site.fill([-1], sizes=[20])
        assert machine.blobs() == held and not machine.host.node.follower.heartbeat
        await reboot(site, [machine], MOUNTED)
        assert not (await site.ask(api.NODES_ONLY)).empty_disks
        await until_exact(site, counts=None)

    run(scenario, tmp_path, give_up_node_s=1000)


def test_a_node_needs_no_mount_beside_running_ones_nor_in_another_folder(tmp_path):
    async def scenario(site):
        *_, moved = await site.found("aaaa", seat=MOUNTED)
        [added] = await site.add("a", seat=BARE)
        site.stop(moved, added)
        await asyncio.sleep(10)
        await site.start(added)  # A known node is compared only with its own past.
        moved.seat = Seat("/srv/data", 2, "/srv/data")
        await site.start(moved)
        assert not (await site.ask(api.NODES_ONLY)).roster.down

    run(scenario, tmp_path)


@pytest.mark.parametrize("hidden", ["a word", "an older copy"])
def test_control_nodes_do_not_admit_themselves(tmp_path, caplog, hidden):
    async def scenario(site):
        control = (await site.found("aaaa", seat=MOUNTED))[:3]
        for machine in control:
            hide(machine, hidden)
        await reboot(site, control, BARE)
        assert not any(machine.host.node.election.coordinator for machine in control)
        assert all(f"lacks the mount that node {machine.id} had" in caplog.text for machine in control)
        await reboot(site, control[:2], MOUNTED)
        assert (await site.ask(api.NODES_ONLY)).empty_disks == ("2",)

    run(scenario, tmp_path)


def test_a_restore_waits_for_the_mount(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaaa", seat=MOUNTED)
        await site.fill([-1])
        hide(bare := machines[0], "a word")
        site.stop(*machines)
        vars(site.stored).update(vars(Records(Process(CATALOG))))
        remount(bare, BARE)
        await site.start(*machines)
        with pytest.raises(HypersumError, match="lacks the mount that node 0 had"):
            await site.ask(api.Restore(without=5))
        await reboot(site, [bare], MOUNTED)
        assert [(day.day, day.doubtful) for day in await site.ask(api.Restore())] == [(day_after(-1), False)]

    run(scenario, tmp_path)


@pytest.mark.parametrize(
    ("mounted", "bare"),
    [
        (["/ {}"], []),
        (["/ {}/.."], []),
        (["/a/b/c/d/e/f/g/h/i {}"], []),
        (["/ {}"], ["/mnt/disk {}"]),
        (["/mnt/disk {}", "/ {}"], ["/mnt/disk {}"]),
    ],
    ids=["its own", "its parent's", "a bind mount", "a container's volume", "over another"],
)
def test_a_folder_lies_deeper_without_its_mount(tmp_path, mounted, bare):
    folder = tmp_path / "a disk" / "data"

    def seat(mounts):
        point = str(folder).replace(" ", r"\040")
        lines = (f"1 1 0:1 {one.format(point)} rw\n".replace("/data/..", "") for one in ["/ /", *mounts])
        (table := tmp_path / "mountinfo").write_text("".join(lines))
        return seat_of(folder, table)

    assert seat(bare).lacks_mount_of(seat(mounted)) and not seat(mounted).lacks_mount_of(seat(bare))
    # systemd binds a service's folder onto itself, and a start without systemd does not.
    assert not seat([]).lacks_mount_of(seat(["{0} {0}"]))


@pytest.mark.parametrize(
    ("listed", "mounts", "may_start"),
    [
        ("UUID=1 {} ext4 defaults", [], False),
        ("UUID=1\t{}/  ext4 nofail,noauto 0 2", [], False),
        ("UUID=1 {}/data ext4 defaults", [], False),
        ("UUID=1 {} ext4 defaults", ["{0} {0}"], False),  # As systemd binds it.
        ("UUID=1 {} ext4 defaults", ["/ {}/data"], True),  # It lies on a disk of its own.
        ("UUID=1 {} ext4 defaults", ["{0}/data {0}/data"], False),
        ("UUID=1 {1}/link ext4 defaults", [], False),
        ("server:/x {} nfs defaults", [], False),
        ("UUID=1 {1}/b ext4 nofail\n{1}/b {0} none bind", ["{1}/b {0}"], False),
        ("UUID=1 {1}/b ext4 nofail\n{1}/b {0} none bind", ["/ {1}/b", "/ {0}"], True),
        ("UUID=1 {} ext4 defaults", ["/ {}"], True),
        ("UUID=1 {} ext4 defaults", ["/ {}", "/data {}/data"], True),
        ("/srv/big {} none bind", ["/srv/big {}"], True),
        ("{0} {0} none bind", ["{0} {0}"], True),
        ("#UUID=1 {} ext4 defaults", [], True),
        ("UUID=1 {}/other ext4 defaults", [], True),
    ],
)
@pytest.mark.parametrize("by", ["a disk", "link"])
def test_no_node_starts_without_a_mount_that_its_machine_lists(tmp_path, listed, mounts, may_start, by):
    """It needs no catalog, so it holds at a first start too (N1203)."""
    ((point := tmp_path / "a disk") / "data").mkdir(parents=True)
    (tmp_path / "b").mkdir()
    (tmp_path / "link").symlink_to(point)
    text = str(point).replace(" ", r"\040")
    fstab, table = tmp_path / "fstab", tmp_path / "mountinfo"
    fstab.write_text(f"UUID=0 / ext4 defaults\n\nodd\n/swap none swap sw\n{listed.format(text, tmp_path)}\n")
    table.write_text("".join(f"1 1 0:1 {one.format(text, tmp_path)} rw\n" for one in ["/ /", *mounts]))
    refusal = nullcontext() if may_start else pytest.raises(HypersumError, match="isn't mounted")
    with patch.multiple("hypersum.node.seat", FSTAB=fstab, MOUNTS=table), refusal:
        require_mounted(tmp_path / by / "data")


def test_a_node_starts_on_a_bound_folder_whose_source_it_may_not_see(tmp_path):
    def stat_of(path):
        if path != tmp_path:
            raise PermissionError(errno.EACCES, "Permission denied")
        return path.stat()

    (fstab := tmp_path / "fstab").write_text(f"/private/data {tmp_path} none bind\n")
    (table := tmp_path / "mountinfo").write_text(f"1 1 0:1 / / rw\n2 1 0:1 /private/data {tmp_path} rw\n")
    with patch.multiple(
        "hypersum.node.seat", FSTAB=fstab, MOUNTS=table, stat_of=(seen := Mock(wraps=stat_of))
    ):
        require_mounted(tmp_path)
    assert seen.call_count == 2


@pytest.mark.parametrize("has_served", [False, True])
def test_two_disks_of_a_service_never_serve_from_one_file_system(tmp_path, has_served):
    async def up(site):
        status = await site.ask(api.NODES_ONLY)
        return {m.id for m in status.roster.members} - {*status.roster.down, *"012"}, status.empty_disks

    async def scenario(site):
        await site.found("aaa")
        first, second = site.machine("a", own_volume="one"), site.machine("a", own_volume="two")
        await site.start(first, *[second] * has_served)
        site.stop(*[second] * has_served)
        second.own_volume = "one"
        site.boot(second)
        await asyncio.sleep(15)
        assert await up(site) == ({"3"}, ("4",))
        site.stop(second)
        second.own_volume = "two"
        await site.start(second)
        assert await up(site) == ({"3", "4"}, ())
        site.stop(*site.machines)
        first.own_volume, second.own_volume = "two", "one"
        await site.start(*site.machines)
        await asyncio.sleep(15)
        assert await up(site) == ({"3", "4"}, ())

    run(scenario, tmp_path)
