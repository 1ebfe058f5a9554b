"""Lost copies come back, however busy the cluster is."""

import asyncio
from unittest.mock import PropertyMock, patch

import pytest

from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.leases import Leases
from hypersum.errors import Unavailable
from hypersum.node.repair import Repairer
from hypersum.protocol import api
from tests.placement.site import run

LOADS = {"backlog": (Leases, "backlog"), "closes": (Rounds, "closing")}


def without_end(load):
    return patch.object(*LOADS[load], PropertyMock(return_value=True))


async def filled(site):
    await site.found("abcabc")
    await site.fill([-1])
    await asyncio.sleep(10)


async def empty_a_disk(site):
    site.destroy(worker := max(site.machines[3:], key=lambda machine: machine.used_bytes()))
    await site.start(worker)


async def is_whole(site):
    return all(day.audited and not day.missing_copies for day in (await site.ask(api.GetStatus())).usage)


@pytest.mark.parametrize("load", LOADS)
def test_a_repair_that_needs_several_audits_waits_for_no_load(tmp_path, load):
    async def scenario(site):
        await filled(site)
        with without_end(load):
            for failing_s in range(40, 60, 5):
                with patch.object(Repairer, "_provide", side_effect=Unavailable("its holders are busy")):
                    await empty_a_disk(site)
                    await asyncio.sleep(failing_s)
                    assert (await site.ask(api.GetStatus())).usage[0].missing_copies
                await asyncio.sleep(7)
                assert await is_whole(site)

    run(scenario, tmp_path, audit_every_s=2)


def test_copies_come_back_in_a_backlog_though_every_coordinator_soon_stalls(tmp_path):
    async def scenario(site):
        await filled(site)
        with without_end("backlog"), patch.object(Repairer, "on_repair", autospec=True) as ordered:
            await empty_a_disk(site)
            for _ in range(8):
                (process := (await site.coordinator()).host.process).paused = True
                await asyncio.sleep(8)
                process.resume()
                await asyncio.sleep(15)
            assert ordered.called

    run(scenario, tmp_path, audit_every_s=2)
