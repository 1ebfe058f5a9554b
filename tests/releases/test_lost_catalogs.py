"""A catalog of format 1 that is lost, or has gone backwards, before it could be migrated."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from hypersum.control.state.machine import HALTED
from hypersum.control.state.tables import TOKENS
from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import FoundCatalog
from hypersum.protocol.tokens import token_digest
from hypersum.protocol.view import Grant
from hypersum.store import layout
from hypersum.store.blob_names import JOURNAL
from hypersum.store.format1 import OldDay, OldReceipt, OldStored
from tests.releases import grown
from tests.releases.edges import AFTER, BEFORE
from tests.releases.history import EXPIRED, UNPUBLISHED
from tests.releases.simulated import OldCluster
from tests.simulation.loop import simulate
from tests.support.releases.absent_nodes import HISTORY, folder, is_whole  # noqa: F401


def test_a_restore_counts_the_nodes_that_only_the_labels_know_of():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        cluster.stored.sealed = {}
        cluster.start_some(range(3))
        assert "gone backwards" in await cluster.halt_after(10)
        with pytest.raises(HypersumError, match="3 of the cluster's 6 nodes are absent"):
            await asyncio.wait_for(cluster.ask(api.Restore(no_backup=True)), 60)
        cluster.start_some(range(3, 6))
        await cluster.ask(api.Restore(no_backup=True))
        await is_whole(cluster)

    simulate(scenario(), 0)


@pytest.mark.parametrize("halted", [False, True])
def test_a_backup_of_the_emptied_catalog_hides_nothing_of_the_old_disks(halted):
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        kept = {member: (disk.blobs, disk.label) for member, disk in cluster.disks.items()}
        cluster.stored.sealed = {}
        for disk in cluster.disks.values():
            disk.empty()
        cluster.start_some(range(6))
        await cluster.ask(FoundCatalog())  # As release 0.5.0 did unasked.
        backup = await cluster.ask(api.Backup())
        for member, disk in cluster.disks.items():
            cluster.host(member).kill(silent=False)
            disk.blobs, disk.label = kept[member]
        cluster.start_some(range(6))
        assert "gone backwards" in await cluster.halt_after(20)
        if halted:
            with pytest.raises(HypersumError, match="was halted"):
                await cluster.ask(api.Restore(backup | {HALTED: records.encode("gone backwards")}))
        await cluster.ask(api.Restore({} if halted else backup, no_backup=True))
        await is_whole(cluster)

    simulate(scenario(), 0)


def test_one_that_went_backwards_writes_no_journal_and_is_completed_from_the_disks():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        for key in layout.day_key(UNPUBLISHED), layout.receipts_prefix(UNPUBLISHED):
            cluster.stored.sealed = {k: v for k, v in cluster.stored.sealed.items() if key.encode() not in k}
        for disk in list(cluster.disks.values())[3:]:  # They saw that day come.
            label = json.loads(disk.label)
            label["witness"][1] += 1000
            disk.label = json.dumps(label).encode()
        cluster.start_some(range(3))
        await asyncio.sleep(20)
        assert not any(blob.startswith(JOURNAL) for disk in cluster.disks.values() for blob in disk.blobs)
        cluster.start_some(range(3, 6))
        assert "gone backwards" in await cluster.halt_after(10)
        await cluster.ask(api.Restore(without=3, no_backup=True))
        await is_whole(cluster)

    simulate(scenario(), 0)


def test_a_restore_asks_for_its_backup_whose_tokens_replace_the_first_admin_token():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        cluster.stored.sealed = {}
        cluster.start_some(range(6))
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match="hold no taps"):
            await cluster.ask(api.Restore())
        second = Grant(api.Token("second", "admin", None, 0), token_digest("second"))
        await cluster.ask(api.Restore({f"{TOKENS}second/": records.encode(second)}))
        assert [token.name for token in await cluster.ask(api.ListTokens())] == ["second"]

    simulate(scenario(), 0)


def blobs_of(cluster, day, kind):
    names = {name for disk in cluster.disks.values() for name in disk.blobs}
    return sorted(name for name in names if name.startswith(day) and kind in name)


def lose(cluster, *names):
    for disk in cluster.disks.values():
        disk.swap({name: blob for name, blob in disk.blobs.items() if name not in names})


async def restored_from_disks(cluster, backup=None):
    """Return the status once the janitor has had time to delete what it will."""
    cluster.stored.sealed = {}
    cluster.start_some(range(len(cluster.members)))
    await asyncio.sleep(10)
    await cluster.ask(api.Restore(backup or {}, no_backup=not backup))
    await asyncio.sleep(120)
    status = await cluster.ask(api.GetStatus())
    assert not status.halted
    return status


@pytest.mark.parametrize("lost", [".tile", ".pages", ".manifest"])
def test_a_matrix_that_has_lost_a_blob_keeps_the_others_if_its_captures_are_gone(lost):
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        lose(cluster, *blobs_of(cluster, EXPIRED, lost)[: 1 if lost == ".tile" else None])
        blobs = {name: data for disk in cluster.disks.values() for name, (data, _) in disk.blobs.items()}
        tiles = [blobs[name] for name in blobs_of(cluster, EXPIRED, ".tile")]
        status = await restored_from_disks(cluster)
        assert tiles
        assert all(map(cluster.copies_of, tiles))
        if lost != ".manifest":
            assert (await cluster.ask(api.GetDay(EXPIRED))).version == 1
            assert [usage.day for usage in status.usage if usage.lost] == [EXPIRED]

    simulate(scenario(), 0)


@pytest.mark.parametrize("deleted", [False, True])
def test_captures_that_expired_after_the_backup_are_not_taken_for_lost(deleted):
    async def scenario():
        cluster = OldCluster("0.4.0-edges", "abc")
        data = cluster.disks[cluster.members[0]].blobs[blobs_of(cluster, BEFORE, ".archive")[-1]][0]
        [expired] = records.decode(data, list[OldReceipt])  # It crosses midnight.
        kept = replace(expired, stored=OldStored(Ref(f"{BEFORE}/1-a.capture", ("0", "1", "2"), 0, 9), b""))
        backup = {layout.receipt_key(BEFORE, 1): records.encode(kept)}
        if deleted:  # Only a marker is left of its first day, and its second has not recorded the expiry.
            lose(cluster, *blobs_of(cluster, BEFORE, ""), *blobs_of(cluster, AFTER, ".archive"))
            marker = records.encode(OldDay(BEFORE, deleted=2))
            for disk in cluster.disks.values():
                disk.blobs[f"{BEFORE}/2-a.deleted"] = marker, records.digest(marker)
            backup = {layout.receipt_key(AFTER, 2): records.encode(kept)}
        await restored_from_disks(cluster, backup)
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)
        assert [await cluster.kept(day) for day in (BEFORE, AFTER)] == [
            [False] * (not deleted),
            [True, False, True],
        ]

    simulate(scenario(), 0)


@pytest.mark.parametrize("published", [False, True])
def test_a_grown_file_that_only_its_note_knows_of_counts_once_beside_expired_captures(published):
    async def scenario():
        cluster = OldCluster("0.4.0-grown", "abc")
        if not published:
            owner = blobs_of(cluster, grown.DAY, ".manifest")[-1].partition(".")[0]
            lose(cluster, *blobs_of(cluster, owner, ""))
        await restored_from_disks(cluster)
        status = await cluster.reach(api.Publish(grown.DAY))
        assert status.packets == status.included_packets == grown.PACKETS

    simulate(scenario(), 0)
