"""What a restore or an upgrade can't explain is kept and reported, until an operator discards it."""

import asyncio
from unittest.mock import Mock

import pytest

from hypersum.errors import HypersumError, Unavailable
from hypersum.protocol import api
from hypersum.store.blob_names import new_owner
from tests.placement.disks import kept_captures
from tests.placement.site import day_after, run


@pytest.mark.parametrize("by", ["owner", "epoch"])
def test_spared_blobs_outlast_a_coordinator_and_go_when_they_are_discarded(tmp_path, by):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1])
        term, owner = (await site.coordinator()).host.node.election.coordinator.term, new_owner(1)
        spared = {"owners": [owner]} if by == "owner" else {"below": term.commits.head.commit}
        term.unexplained.add("a file of tap 7", **spared)
        machines[2].host.node.blobs.put(blob := f"captures/{owner}.piece-0", b"packets")
        await asyncio.sleep(5)
        site.stop(*machines)
        await site.start(*machines)
        await asyncio.sleep(30)
        await site.ask(api.Delete(day_after(-1), captures_only=True))
        await asyncio.sleep(60)
        assert kept_captures(site) == {blob}
        assert "a file of tap 7" in (await site.health())["unexplained"]

        (kept,) = (await site.ask(api.GetStatus())).upkeep.unexplained
        await site.ask(api.Discard((kept.id,)))
        await asyncio.sleep(15)
        assert not kept_captures(site) and not await site.health()

    run(scenario, tmp_path)


def test_a_drain_does_not_free_their_holder_until_they_are_discarded(tmp_path):
    async def scenario(site):
        *_, other, holder = await site.found("aaaaa")
        await site.fill([-1])
        term, owner = (await site.coordinator()).host.node.election.coordinator.term, new_owner(1)
        term.unexplained.add("a file of tap 7", [owner])
        holder.host.node.blobs.put(f"captures/{owner}.piece-0", b"packets")
        await asyncio.sleep(30)
        await site.drain(other)
        with pytest.raises(HypersumError, match=r"no day names.*hypersum discard"):
            await site.drain(holder)

        (kept,) = (await site.ask(api.GetStatus())).upkeep.unexplained
        await site.ask(api.Discard((kept.id,)))
        await site.drain(holder)

    run(scenario, tmp_path)


@pytest.mark.parametrize("lapse", ["was off", "can't list its disk"])
def test_nor_does_it_free_one_that_the_last_audit_missed(tmp_path, lapse):
    async def scenario(site):
        *_, holder = machines = await site.found("aaaaa")
        await site.fill([-1])
        term, owner = (await site.coordinator()).host.node.election.coordinator.term, new_owner(1)
        term.unexplained.add("a file of tap 7", [owner])
        holder.host.node.blobs.put(f"captures/{owner}.piece-0", b"packets")
        await asyncio.sleep(5)
        site.stop(*machines)
        await site.start(*machines[:-1])
        await asyncio.sleep(15)
        await site.start(holder)
        if lapse != "was off":
            holder.host.node.blobs.survey = Mock(side_effect=Unavailable("it hangs"))
        with pytest.raises(HypersumError, match=r"no day names.*hypersum discard"):
            await site.drain(holder)

    run(scenario, tmp_path, audit_every_s=600)
