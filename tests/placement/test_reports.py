"""What an operator is told of full disks, of losses, and of a drain that can't end."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.client import health
from hypersum.control.audit.auditor import Auditor
from hypersum.errors import HypersumError, Unavailable
from hypersum.protocol import api
from tests.placement.disks import at_risk, promised
from tests.placement.site import day_after, run

OLD = day_after(-2)


def lose(site, part):
    for machine in site.running:
        for name, path in machine.blobs().items():
            if part(name):
                path.unlink()


def test_full_disks_are_critical_when_the_rest_are_in_one_zone(tmp_path):
    async def scenario(site):
        for machine in await site.found("abc" * 3):
            machine.foreign_bytes = int(0.9 * machine.capacity) * (machine.zone != "a")
        await asyncio.sleep(5)
        worst = health.judge(await site.ask(api.GetStatus()), [], 0)[0]
        assert (worst.kind, worst.level) == ("full-disk", health.Severity.CRITICAL)

    run(scenario, tmp_path)


def test_health_is_not_ok_until_a_replaced_nodes_copies_are_back(tmp_path):
    """The newcomer takes the address in the moment when the old node is found down."""

    async def scenario(site):
        *_, dead = await site.found("aaaa")
        await site.fill([-2, -1])
        await asyncio.sleep(10)
        things = await promised(site)
        site.destroy(dead)
        site.boot(new := site.machine("a", address=dead.address))
        looks, journal = 0, (await site.coordinator()).host.node.election.coordinator.journal

        def is_at_risk():
            """A checkpoint may take the place of the journal's blobs meanwhile."""
            others = [one for one in things if not one[0][0].startswith("journal/")]
            return at_risk([*others, *(((ref.blob,), 1) for ref in journal.refs())], site.running)

        while is_at_risk():
            status = await site.ask(api.TROUBLES)
            if any(member.id == new.id for member in status.roster.members) and is_at_risk():
                assert any(reason.level for reason in health.judge(status, [], 0))
                looks += 1
            await asyncio.sleep(0.1)
        assert looks

    run(scenario, tmp_path)


def test_every_lost_capture_is_counted(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-2], sizes=[1] * 30)
        lose(site, lambda name: ".piece-" in name)
        await asyncio.sleep(30)
        assert "and 25 more" in (await site.health())["lost-data"]

    run(scenario, tmp_path)


def test_an_open_upload_does_not_hold_up_the_drain_of_a_dead_node(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaaa")
        await site.fill([-1], sizes=[20])
        with (await site.coordinator()).host.node.election.coordinator.term.owner():
            site.stop(machines[4])
            await site.drain(machines[4], patience_s=30)

    run(scenario, tmp_path)


def test_a_drain_that_waits_for_a_lost_day_names_it(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaa")
        await site.fill([-2, -1], sizes=[20])
        await site.ask(api.Delete(OLD, captures_only=True))
        holder = next(m for m in machines[::-1] if any(f.startswith(OLD) and ".tile" in f for f in m.blobs()))
        lose(site, lambda name: name.startswith(OLD) and name.endswith(".manifest"))
        site.stop(*machines)
        await site.start(*machines)
        with pytest.raises(HypersumError, match=f"hypersum delete {OLD}"):
            await site.drain(holder, patience_s=60)
        await site.ask(api.Delete(OLD))
        await site.drain(holder, patience_s=60)

    run(scenario, tmp_path)


@pytest.mark.parametrize("lost", ["a capture", "a manifest of bytes"])
def test_a_drain_advises_no_deletion_of_a_whole_matrix(tmp_path, lost):
    async def scenario(site):
        machines = await site.found("aaaaaa")
        await site.fill([-2])
        await asyncio.sleep(30)
        if lost == "a capture":
            holder = next(m for m in machines[::-1] if any(".stripe" in name for name in m.blobs()))
            lose(site, lambda name: ".stripe" in name and name not in holder.blobs())
        else:
            await site.ask(api.Delete(OLD, captures_only=True))
            (day,) = await site.ask(api.ListVersions())
            owner = day.columns.roots[0].ref.blob.partition(".")[0]
            holder = next(m for m in machines[::-1] if any(f"{owner}.tile" in name for name in m.blobs()))
            lose(site, lambda name: name.startswith(f"{owner}.manifest"))
        site.stop(*machines)
        await site.start(*machines)
        with pytest.raises(HypersumError, match=f"`hypersum delete {OLD} --captures`"):
            await site.drain(holder, patience_s=90)
        await site.ask(api.Delete(OLD, captures_only=True))
        await site.drain(holder, patience_s=90)
        assert (await site.ask(api.ListVersions()))[0].version

    run(scenario, tmp_path)


def test_a_deletion_says_when_no_audit_has_measured_the_day(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([-1], sizes=[20])
        with patch.object(Auditor, "audit_sections", side_effect=Unavailable("it is slow")):
            site.stop(coordinator := await site.coordinator())
            await site.start(coordinator)
            assert await site.ask(delete := api.Delete(day_after(-1), dry_run=True)) == api.Deletion(
                1, 0, 0, 1
            )
        await asyncio.sleep(15)
        assert (gone := await site.ask(delete)).capture_bytes and not gone.unmeasured_days

    run(scenario, tmp_path)
