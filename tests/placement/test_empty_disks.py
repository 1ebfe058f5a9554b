"""An empty folder takes a known disk's place only on the operator's word, since the disk may be unmounted."""

import asyncio
import shutil

import pytest

from hypersum.errors import HypersumError
from hypersum.node.label import LABEL_FILE, NEW_DISK_FILE, declare_new, has_served
from hypersum.protocol import api
from tests.placement.disks import until_exact
from tests.placement.site import capture, day_after, run
from tests.simulation.loop import Process
from tests.simulation.network import CATALOG, Records


def swap(machine, away, back):
    """Put what is at the machine's path aside under one name, and there what was aside under another."""
    machine.folder.rename(machine.folder.with_suffix(away))
    (other := machine.folder.with_suffix(back)).mkdir(exist_ok=True)
    other.rename(machine.folder)


async def reboot(site, *machines, mounted):
    site.stop(*machines)
    for machine in machines:
        swap(machine, *((".bare", ".disk") if mounted else (".disk", ".bare")))
        site.boot(machine)
    await asyncio.sleep(15)


async def waiting(site):
    return (await site.ask(api.NODES_ONLY)).empty_disks


def test_unmounted_disks_take_nothing_at_any_boot_and_nothing_is_lost(tmp_path):
    async def scenario(site):
        machines = (await site.found("abcabc"))[3:]
        await site.fill([-3])
        for day in -2, -1:
            await reboot(site, *machines, mounted=False)
            reasons = await site.health()
            assert "3, 4, 5 is empty" in reasons["empty-disk"] and "lost-node" not in reasons
            await site.fill([day], sizes=[20])
            assert not any(has_served(machine.folder) for machine in machines)
            await reboot(site, *machines, mounted=True)
            assert not await waiting(site)
        await until_exact(site, counts=None)
        for day in -3, -2, -1:
            await site.publish(day_after(day), api.Rebuild)

    run(scenario, tmp_path, give_up_node_s=1000)


@pytest.mark.parametrize("change", [{}, {"id": "new"}, {"address": "new:1"}], ids=["same", "id", "address"])
@pytest.mark.parametrize("away_s", [0, 60], ids=["at once", "given up on"])
def test_the_word_lets_a_waiting_node_in_and_approves_no_later_loss(tmp_path, change, away_s):
    async def scenario(site):
        *_, machine = await site.found("aaaa")
        await site.fill([-1])
        site.stop(machine)
        await asyncio.sleep(away_s)
        known = machine.id
        vars(machine).update(change)
        for _ in range(2):
            shutil.rmtree(machine.folder)
            machine.folder.mkdir()
            site.boot(machine)
            await asyncio.sleep(15)
            assert await waiting(site) == (known,) and not machine.host.node.follower.heartbeat
            declare_new(machine.folder)
            await asyncio.sleep(15)
            assert not await waiting(site) and has_served(machine.folder)
            assert not (machine.folder / NEW_DISK_FILE).exists()
            await until_exact(site, counts=None)
            site.stop(machine)
            known = machine.id

    run(scenario, tmp_path)


def test_a_drained_node_waits_too(tmp_path):
    async def scenario(site):
        *_, machine = await site.found("aaaa")
        await site.drain(machine)
        await reboot(site, machine, mounted=False)
        assert await waiting(site) == (machine.id,) and "empty-disk" in await site.health()

    run(scenario, tmp_path)


def test_a_new_node_and_a_disk_with_a_damaged_label_need_no_word(tmp_path):
    async def scenario(site):
        *_, damaged = await site.found("aaa")
        await site.fill([-1])
        site.stop(damaged)
        (damaged.folder / LABEL_FILE).write_bytes(b"noise")
        ((new := site.machine("a")).folder / NEW_DISK_FILE).unlink()
        await site.start(damaged, new)
        assert not (await site.ask(api.NODES_ONLY)).roster.down

    run(scenario, tmp_path)


def test_control_nodes_with_empty_folders_do_not_admit_themselves(tmp_path, caplog):
    async def scenario(site):
        control = (await site.found("aaaa"))[:3]
        await site.fill([-1])
        await reboot(site, *control, mounted=False)
        assert not any(machine.host.node.election.coordinator for machine in control)
        assert all(f"`hypersum cluster new-disk {machine.folder}`" in caplog.text for machine in control)
        await reboot(site, *control[:2], mounted=True)
        assert await waiting(site) == (control[2].id,)

    run(scenario, tmp_path)


@pytest.mark.parametrize("remedy", ["mount", "word"])
def test_a_restore_waits_for_one_of_the_remedies(tmp_path, remedy):
    async def scenario(site):
        machines = await site.found("aaaaa")
        await site.fill([-1])
        site.stop(*machines)
        vars(site.stored).update(vars(Records(Process(CATALOG))))
        swap(bare := machines[0], ".disk", ".bare")
        await site.start(*machines)
        with pytest.raises(HypersumError, match="node 0 is empty"):
            await site.ask(api.Restore(without=5))
        if remedy == "mount":
            await reboot(site, bare, mounted=True)
        else:
            declare_new(bare.folder)
        assert [(day.day, day.doubtful) for day in await site.ask(api.Restore())] == [(day_after(-1), False)]
        await until_exact(site, counts=None)

    run(scenario, tmp_path)


def test_a_node_whose_disk_is_unmounted_under_it_leaves_nothing_there_and_stops(tmp_path):
    async def scenario(site):
        *_, machine = await site.found("aaa")
        await site.fill([-1])
        swap(machine, ".disk", ".bare")
        sending = asyncio.ensure_future(site.send(capture(day_after(0), 0)))
        await asyncio.sleep(10)
        [ended] = (duty for duty in machine.host.duties if duty.done())
        assert "unmounted" in str(ended.exception()) and not sending.done()
        assert not [path for path in machine.folder.rglob("*") if path.is_file()]
        await reboot(site, machine, mounted=True)
        assert (await sending).packets == 20

    run(scenario, tmp_path)
