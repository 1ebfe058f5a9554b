"""Disks that are full, or that refuse writes or reads, stop no more than their own part."""

import asyncio
import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.errors import Corrupt, DiskFull, Unavailable
from hypersum.node.ingest import Ingest
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import Read
from hypersum.protocol.repairs import Survey
from hypersum.protocol.uploads import EndUpload
from hypersum.store.blob_names import JOURNAL
from hypersum.store.blobs import Blobs
from hypersum.store.payload import Payload
from tests.placement.disks import at_risk, promised, until, until_safe
from tests.placement.site import STRIPED, capture, day_after, run
from tests.support.placement.bad_disks import unlistable

DAY = day_after(0)


def bytes_on(machine):
    return sum(
        path.stat().st_size for part in ("blobs", "drafts") for path in (machine.folder / part).rglob("*.*")
    )


async def upload(site, machine, data):
    chunks = [data]

    async def read():
        return chunks.pop() if chunks else b""

    return await site.on(machine, machine.host.node.ingest.upload("tap", "file", read, size=len(data)))


def fill_up(machine):
    machine.foreign_bytes = machine.capacity


def make_read_only(machine):
    machine.read_only = True


@pytest.mark.parametrize("zones", ["aaa", "abc", "aaaaab"])
@pytest.mark.parametrize("fault", [fill_up, make_read_only])
def test_one_disk_that_takes_nothing_stops_no_more_than_its_node_would(tmp_path, zones, fault):
    async def scenario(site):
        machines = await site.found(zones)
        await site.fill([-1])
        await site.send(capture(DAY, 0))
        site.sent[DAY] += 20
        fault(machines[-1])
        await asyncio.sleep(4)
        await site.publish(DAY)
        await site.ask(api.Delete(day_after(-1)))
        assert (await site.health()).keys() & {"full-disk", "failing-disk"}

    run(scenario, tmp_path)


def test_the_journal_never_rests_on_nodes_that_could_not_run_the_cluster_alone(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        for machine in machines[1:]:
            fill_up(machine)
        await asyncio.sleep(4)
        with pytest.raises(TimeoutError):
            await site.ask(api.SignOff("tap", DAY), patience_s=20)

    run(scenario, tmp_path)


def test_uploads_that_come_together_keep_within_the_quota(tmp_path):
    quota = 2_000_000

    async def scenario(site):
        machines, most = await site.found("aaa"), 0

        async def send(stream):
            with suppress(Unavailable):
                return await upload(site, machines[stream % 3], capture(DAY, stream, 2000))

        sending = asyncio.gather(*map(send, range(40)))
        while not sending.done():
            most = max(most, *map(bytes_on, machines))
            await asyncio.sleep(0.02)
        assert 0.7 * quota < most <= quota
        await site.ask(api.SignOff("other", DAY))
        assert not any(machine.host.node.blobs.claims.held_bytes for machine in machines)

    run(scenario, tmp_path, disk_bytes=quota)


def test_a_cluster_that_is_past_its_quota_can_make_room(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-2, -1])
        used = min(machine.used_bytes() for machine in machines)
        site.stop(*machines)
        site.settings = replace(site.settings, disk_bytes=int(0.9 * used))
        await site.start(*machines)
        await site.ask(api.Delete(day_after(-2)))

        async def still_full():
            return [machine.id for machine in machines if machine.used_bytes() > 0.7 * used]

        await until(still_full, 400)

    run(scenario, tmp_path)


def test_a_whole_file_that_its_node_has_no_room_to_hold_is_refused(tmp_path):
    async def scenario(site):
        machines = await site.found("aaabbbccc")
        data = capture(DAY, 0, 50_000)
        assert len(data) > site.settings.disk_bytes
        with pytest.raises(DiskFull, match="hypersum send"):
            await upload(site, machines[4], data)
        chunks = [data[at : at + 2**16] for at in reversed(range(0, len(data), 2**16))]

        async def read():
            return chunks.pop() if chunks else b""

        with pytest.raises(DiskFull):
            await site.on(machines[4], machines[4].host.node.ingest.upload("tap", "unannounced", read))
        async with asyncio.timeout(2):  # A batch of the journal may be on its way to the disk.
            while machines[4].host.node.blobs.claims.held_bytes:
                await asyncio.sleep(0.01)

    run(scenario, tmp_path, disk_bytes=2_500_000)


@pytest.mark.parametrize(
    ("function", "number"), [("fsync", errno.EIO), ("open", errno.ENOSPC)], ids=["failed syncs", "no inodes"]
)
def test_a_disk_that_has_room_but_takes_no_blob_is_named_and_a_drain_ends(tmp_path, function, number):
    async def scenario(site):
        *_, bad, drained = await site.found("aaaaa")
        await site.fill([-1, 0])

        def sync(descriptor):
            if Path(f"/proc/self/fd/{descriptor}").readlink().is_relative_to(bad.folder):
                raise OSError(number, os.strerror(number))

        def create(path, mode="r", *given, real=Path.open, **named):
            if "x" in mode and path.is_relative_to(bad.folder):
                raise OSError(number, os.strerror(number))
            return real(path, mode, *given, **named)

        with patch("os.fsync", sync) if function == "fsync" else patch.object(Path, "open", create):
            await asyncio.sleep(8)
            assert f"disk of {bad.id} " in (await site.health())["failing-disk"]
            await site.drain(drained)

    run(scenario, tmp_path)


def test_a_folder_that_is_removed_under_its_node_is_filled_again(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([0])
        shutil.rmtree(machines[2].folder / "blobs" / "captures")
        await until_safe(site)

    run(scenario, tmp_path)


def test_copies_that_cannot_be_opened_are_named_and_made_again(tmp_path):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await site.fill([0], sizes=[STRIPED])
        await until_safe(site)
        paths = [path for name, path in bad.blobs().items() if ".piece-" in name or ".tile" in name]
        for path in paths:
            path.chmod(0o400)  # Root could open even one without this right, so it only marks them.

        def refuse(blobs, name, real=Blobs.open):
            if (path := blobs.path(name)).exists() and not path.stat().st_mode & 0o200:
                raise PermissionError(errno.EACCES, "Permission denied")
            return real(blobs, name)

        async def unreadable():
            return [path for path in paths if not path.stat().st_mode & 0o200]

        with patch.object(Blobs, "open", refuse):
            await until(unreadable, 90)
        assert paths and "damage" in await site.health()

    run(scenario, tmp_path)


def test_a_file_that_is_sent_again_replaces_copies_that_have_rotted_unread(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa")
        await site.send(data := capture(DAY, 0))
        site.sent[DAY] += 20
        for path in (path for m in machines for name, path in m.blobs().items() if ".piece-" in name):
            path.write_bytes(b"\0" + path.read_bytes()[1:])
        await site.send(data)
        await site.publish(DAY, api.Rebuild)

    run(scenario, tmp_path, scrub_bytes_per_s=1)


def test_last_copies_outlast_reads_that_fail_for_a_while(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await site.fill([0])
        with patch("os.preadv", side_effect=OSError(errno.EIO, "Input/output error")):
            await asyncio.sleep(30)
            assert "damage" in await site.health()
        await asyncio.sleep(30)
        assert (await site.health()).keys() == {"damage"}
        await site.publish(DAY, api.Rebuild)

    run(scenario, tmp_path)


@pytest.mark.parametrize("rolled_back", [True, False])
def test_a_holder_that_restarts_during_an_upload_is_asked_for_its_shard(tmp_path, rolled_back):
    async def scenario(site):
        machines, restarted, end = await site.found("aaabbbccc"), [], Ingest.on_end_upload

        async def restart_a_holder(ingest, call, *rest):
            if not restarted:
                # A slow node may have a shard too, which the upload has done without.
                named = {ingest.follower.layout.member(slot).id for slot, _ in call.stripes[0]}
                holders = (m for m in machines[3:] if m.id in named)
                restarted.append(holder := next(m for m in holders if m.id != ingest.follower.me.id))
                site.stop(holder)
                if rolled_back:
                    shutil.rmtree(holder.folder / "blobs" / "captures")
                await site.start(holder)
            endings.append(await end(ingest, call, *rest))
            return endings[-1]

        endings = []
        with patch.object(Ingest, "on_end_upload", restart_a_holder):
            for machine in machines:
                machine.host.node.handlers[EndUpload] = machine.host.node.ingest.on_end_upload
            await site.send(capture(DAY, 0, STRIPED))
        assert not at_risk(await promised(site), machines)
        assert endings[0].lost == ({restarted[0].id} if rolled_back else set())

    run(scenario, tmp_path)


def test_one_damaged_copy_has_the_rest_of_its_disk_read_at_once(tmp_path):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await site.fill(range(-20, 0), sizes=[20])
        await until_safe(site)
        pieces = {name: path for name, path in bad.blobs().items() if ".piece-" in name}
        for path in pieces.values():
            path.write_bytes(b"\0" + path.read_bytes()[1:])
        with pytest.raises(Corrupt):
            await site.on(bad, bad.host.node.storage.on_read(Read(Ref(min(pieces), (), 0, 0), verified=True)))
        await until_safe(site, patience_s=60)  # A pass at the scrub's own pace would take over ten minutes.

    run(scenario, tmp_path, scrub_bytes_per_s=2**19 / 20)


def test_the_scrub_reads_the_disk_and_not_the_page_cache(tmp_path):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await site.fill([0], sizes=[20])

        def rotten(payload, offset, size, real=Payload.from_disk):
            is_hit = Path(payload._file.name).is_relative_to(bad.folder)
            return memoryview(bytes(size)) if is_hit else real(payload, offset, size)

        with patch.object(Payload, "from_disk", rotten):
            await asyncio.sleep(20)
        assert f"found on {bad.id}:" in (await site.health())["damage"]

    run(scenario, tmp_path)


def test_a_node_that_never_ends_its_survey_holds_up_no_repair_for_long(tmp_path):
    async def scenario(site):
        *others, stuck = await site.found("aaaaa")
        await site.fill(range(-4, 0), sizes=[20])
        await until_safe(site)
        emptied = max(others, key=lambda machine: sum(".piece-" in name for name in machine.blobs()))
        stuck.host.node.handlers[Survey] = lambda _: asyncio.sleep(10**4)
        taken = {name: path for name, path in emptied.blobs().items() if ".piece-" in name}
        for path in taken.values():
            path.unlink()

        async def missing():
            return taken.keys() - emptied.blobs().keys()

        assert taken
        await until(missing, 900)

    run(scenario, tmp_path)


@pytest.mark.parametrize("scrub_bytes_per_s", [1, 10**5])
def test_health_says_no_copy_was_read_later_than_it_was(tmp_path, scrub_bytes_per_s):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await asyncio.sleep(30)
        await site.fill([0], sizes=[20])
        await asyncio.sleep(120)
        [path] = (path for name, path in bad.blobs().items() if ".piece-" in name)
        path.write_bytes(b"\0" + path.read_bytes()[1:])
        for rotten_s in range(1, 200):
            await asyncio.sleep(1)
            if health.judge(status := await site.ask(api.GetStatus()), [], 0):
                break
            assert health.unread_s(status) >= rotten_s
        assert ("damage" in await site.health()) == (scrub_bytes_per_s > 1)

    run(scenario, tmp_path, scrub_bytes_per_s=scrub_bytes_per_s)


@pytest.mark.parametrize("call", ["folders", "inventory", "is_sound"])
def test_a_scrub_that_lacks_descriptors_does_not_claim_to_have_read_the_copies(tmp_path, call):
    async def scenario(site):
        *_, machine = await site.found("aaa")
        await site.fill([0], sizes=[20])
        await asyncio.sleep(30)
        with patch.object(Blobs, call, side_effect=OSError(errno.EMFILE, "")):
            await asyncio.sleep(60)
            assert machine.host.node.report().unread_s >= 60
        await asyncio.sleep(30)
        assert machine.host.node.report().unread_s < 30

    run(scenario, tmp_path)


def test_a_copy_that_has_been_cut_short_is_made_again_without_a_scrub(tmp_path):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await site.fill([0], sizes=[20])
        [path] = (path for name, path in bad.blobs().items() if ".piece-" in name)
        path.write_bytes((whole := path.read_bytes())[:100])
        await asyncio.sleep(60)
        assert path.read_bytes() == whole and "damage" in await site.health()

    run(scenario, tmp_path, scrub_bytes_per_s=1)


def test_a_large_file_can_be_sent_again_while_a_zone_is_away(tmp_path):
    async def scenario(site):
        machines = await site.found("abc" * 3)
        await site.send(data := capture(DAY, 0, STRIPED))
        site.stop(*(machine for machine in machines if machine.zone == "c"))
        await asyncio.sleep(10)
        assert (await site.send(data)).duplicate

    run(scenario, tmp_path, give_up_node_s=1000)


@pytest.mark.parametrize("zones", ["aaa", "aaaa"])
def test_a_damaged_inode_costs_only_its_own_copy(tmp_path, zones):
    async def scenario(site):
        machines = await site.found(zones)
        await site.fill([-1], sizes=[20])
        bad, path = next((m, p) for m in machines[::-1] for name, p in m.blobs().items() if ".piece-" in name)
        site.stop(bad)
        path.unlink()
        path.symlink_to(path)  # Like a damaged inode, it is listed, but can't be looked at.

        def rename(source, target, real=Path.replace):
            if target == path:
                raise OSError(errno.EUCLEAN, "Structure needs cleaning")
            return real(source, target)

        # The check of the copies couldn't read it either.
        with patch.object(Path, "replace", rename), patch.object(bad, "blobs", dict):
            await site.start(bad)
            if len(machines) > 3:
                await until_safe(site)
        await site.fill([0], sizes=[20])
        assert "damage" in await site.health()

    run(scenario, tmp_path)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_folder_that_cannot_be_listed_stops_no_repair_and_its_disk_is_named(tmp_path, restarts):
    async def scenario(site):
        machines = await site.found("aaaaa")
        await site.fill([-2, -1])
        bad = next(m for m in machines[::-1] if (m.folder / "blobs" / day_after(-1)).exists())
        lost = next(m for m in machines[::-1] if m is not bad)
        with unlistable(bad.folder / "blobs" / day_after(-1)):
            if restarts:
                site.stop(bad)
                await site.start(bad)
            site.destroy(lost)
            await until_safe(site, machines=[m for m in site.running if m is not bad])
            assert f"disk of {bad.id} " in (await site.health())["failing-disk"]

        async def is_failing():
            return "failing-disk" in await site.health()

        await until(is_failing, 120)

    run(scenario, tmp_path)


def test_a_folder_that_cannot_be_listed_never_passes_for_an_empty_one_in_a_restore(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    blobs.make_folder(folder := tmp_path / "blobs" / JOURNAL)
    with unlistable(folder, errno.EIO):
        assert blobs.folders() == [JOURNAL] and blobs.survey(None) == {}
        with pytest.raises(OSError, match="Input/output"):
            blobs.inventory(JOURNAL)


def test_a_blob_that_cannot_be_deleted_keeps_no_other_and_its_disk_is_named(tmp_path):
    async def scenario(site):
        *_, bad = await site.found("aaa")
        await site.fill([-1], sizes=[20] * 8)
        await asyncio.sleep(15)
        refused = []

        def unlink(path, real=Path.unlink, **options):
            if path.parent == bad.folder / "blobs" / "captures" and refused in ([], [path]):
                refused[:] = [path]
                raise OSError(errno.EPERM, "Operation not permitted")
            return real(path, **options)

        with patch.object(Path, "unlink", unlink):
            await site.ask(api.Delete(day_after(-1)))
            await asyncio.sleep(60)
            assert list(bad.folder.glob("blobs/captures/*")) == refused
            assert "damage" in await site.health() and bad.host.node.blobs.damaged == 1

    run(scenario, tmp_path)


def test_large_files_that_come_together_are_taken_as_far_as_they_fit(tmp_path):
    async def scenario(site):
        machines, files = await site.found("aaa"), [capture(DAY, stream, 8000) for stream in range(20)]
        await asyncio.sleep(3)

        async def send(stream):
            with suppress(Unavailable):
                return await upload(site, machines[stream % 3], files[stream])

        acks = await asyncio.gather(*map(send, range(len(files))))
        assert sum(map(bool, acks)) >= int(0.75 * site.settings.disk_bytes / len(files[0])) >= 4

    run(scenario, tmp_path, disk_bytes=3_500_000)
