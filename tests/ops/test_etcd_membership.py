"""Who etcd's members are, when machines die, return or are retired around a grow or a replacement."""

import asyncio
import re
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from hypersum.etcd import upkeep
from hypersum.etcd.folder import PROGRESS_FILE, write_progress
from hypersum.etcd.gate import Progress
from hypersum.etcd.process import peer_url
from hypersum.store.etcd import BARRIER, EtcdReply, Header
from tests.ops.etcd_rig import needs_etcd, new_control, under_writes, until


async def listed(rig, member=0):
    return (await rig.post(member, "cluster/member/list"))["members"]


def grow(rig):
    rig.configure(control=(*rig.config.control, new_control(3), new_control(4)))


@needs_etcd
def test_a_cluster_grows_while_one_of_its_members_is_dead(tmp_path):
    async def scenario(rig, writer):
        rig.kill(2)
        grow(rig)
        rig.start(3, 4)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
def test_a_new_member_that_died_before_it_could_vote_holds_up_no_other(tmp_path):
    async def scenario(rig, writer):
        grow(rig)
        rig.wrap_etcd('case "$*" in *--version) ;; *--name=m3*) exec sleep 600;; esac')
        rig.start(3)
        await until(lambda: "behind a leader" in rig.log(3))
        rig.kill(3)
        rig.start(4)
        await writer.check(rig)
        rig.wrap_etcd("")
        rig.start(3)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
def test_the_members_of_an_abandoned_grow_count_until_they_are_retired(tmp_path):
    async def scenario(rig, writer):
        def counted():
            return [int((tmp_path / f"count-{member}").read_text() or 0) for member in range(3)]

        grow(rig)
        rig.start(3, 4)
        await writer.check(rig)
        rig.kill(3, 4)
        await until(lambda: counted() == [5, 5, 5])
        (tmp_path / "retired").touch()
        await until(lambda: counted() == [3, 3, 3])
        rig.kill(0)
        await writer.check(rig)
        rig.start(3)  # It is wanted after all, and still has its folder.
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
@pytest.mark.slow
@pytest.mark.parametrize("back", [(0, 3, 4), (0, 1, 2), (0, 1, 2, 3, 4)])
def test_a_majority_restarts_after_a_power_cut_in_the_middle_of_a_grow(tmp_path, back):
    async def scenario(rig, writer):
        grow(rig)
        grown = rig.config
        rig.start(3, 4)
        await writer.check(rig)
        await until(lambda: all(rig.progress(member).voters == 5 for member in range(3)))
        rig.kill(*range(5))
        for member in back:
            (log := tmp_path / f"{member}.log").write_text("")
            (count := tmp_path / f"count-{member}").unlink()
            rig.configure(grown, control=grown.control[: 3 if member < 3 else 5])
            rig.start(member)
            await until(count.exists)
            assert "Traceback" not in log.read_text()
        await writer.check(rig)
        # With fewer, the first to start would have had to be found stuck.
        assert sum("starting etcd, cold" in rig.log(member) for member in back) == 3

    under_writes(tmp_path, scenario)


@needs_etcd
@pytest.mark.slow
def test_a_majority_restarts_if_only_the_second_machine_of_a_grow_has_a_vote(tmp_path):
    async def scenario(rig, writer):
        grow(rig)
        grown = rig.config
        rig.start(4)
        await writer.check(rig)
        await until(lambda: all(rig.progress(member).voters > 3 for member in range(3)))
        rig.kill(0, 1, 2, 4)
        for member in 0, 1, 4:
            (count := tmp_path / f"count-{member}").unlink()
            rig.configure(grown, control=grown.control[: 3 if member < 3 else 5])
            rig.start(member)
            await until(count.exists)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
@pytest.mark.slow
def test_a_majority_restarts_though_one_has_the_old_address_of_the_other(tmp_path):
    async def scenario(rig, writer):
        old = rig.config.control
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.configure(control=(new := (*old[:2], new_control(2))))
        rig.start(2)
        await writer.check(rig)
        await until(lambda: peer_url(new[2]) in rig.progress(0).peer_urls)
        rig.kill(0, 1, 2)
        for member, control in (0, old), (2, new):
            (count := tmp_path / f"count-{member}").unlink()
            rig.configure(control=control)
            rig.start(member)
            await until(count.exists)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
@pytest.mark.slow
def test_a_member_that_missed_a_replacement_makes_a_majority_with_the_new_machine(tmp_path):
    async def scenario(rig, writer):
        old = rig.config.control
        await until(lambda: rig.progress(0).peer_urls)
        rig.kill(0, 2)
        rig.spoil(2, "empty")
        rig.configure(control=(new := (*old[:2], new_control(2), *old[3:])))
        rig.start(2)
        await writer.check(rig)
        await until(lambda: all(peer_url(new[2]) in rig.progress(member).peer_urls for member in (2, 3)))
        rig.kill(*rig.pids)
        for member, control in (0, old), (3, old), (2, new):
            (count := tmp_path / f"count-{member}").unlink()
            rig.configure(control=control)
            rig.start(member)
            await until(count.exists)
        await writer.check(rig)

    under_writes(tmp_path, scenario, members=5)


@needs_etcd
@pytest.mark.slow
def test_a_replaced_machine_that_returns_after_a_power_cut_makes_no_majority(tmp_path):
    async def scenario(rig, writer):
        old = rig.config.control
        await until(lambda: rig.progress(2).revision)
        rig.kill(2)
        image = rig.disk(2).rename(tmp_path / "image")
        rig.configure(control=(*old[:2], new := new_control(2)))
        rig.start(2)
        await writer.check(rig)
        await until(lambda: peer_url(new) in rig.progress(1).peer_urls)
        rig.kill(1)
        await writer.more()
        rig.kill(0, 2)
        shutil.rmtree(rig.disk(2))
        image.rename(rig.disk(2))
        rig.configure(control=old)
        (tmp_path / "1.log").write_text("")
        rig.start(1, 2)
        await until(lambda: "etcd isn't started" in rig.log(1))
        assert "neither old nor empty" in rig.log(1)
        rig.start(0)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@needs_etcd
def test_a_replaced_machine_that_returns_takes_nothing_from_its_replacement(tmp_path):
    async def scenario(rig, writer):
        old = rig.config.control
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.configure(control=(*old[:2], new := new_control(2)))
        rig.start(2)
        await writer.check(rig)
        (site := tmp_path / "old-site").mkdir()
        for name in "ca.pem", "ca.key":
            shutil.copy(tmp_path / name, site)
        with type(rig).__new__(type(rig)) as returned:
            returned.directory, returned.pids = site, {}
            returned.configure(rig.config, control=old)
            returned.start(2)
            await until(lambda: "has taken its place" in (log := returned.log(2)) or "starting etcd" in log)
            assert [peer_url(new)] in [member["peerURLs"] for member in await listed(rig)]
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_a_majority_restarts_though_its_new_member_had_yet_to_record_that_it_served(tmp_path):
    async def scenario(rig, writer):
        await until(lambda: any(rig.progress(0).seen[2:]))
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.wrap_etcd(f"cp {rig.disk(2) / PROGRESS_FILE} {tmp_path} 2>/dev/null")
        rig.start(2)
        await writer.check(rig)
        rig.kill(0, 1, 2)
        (tmp_path / PROGRESS_FILE).replace(rig.disk(2) / PROGRESS_FILE)
        before = len(rig.log(0))
        rig.start(0, 2)
        await until(lambda: re.search("starting etcd|neither old nor empty", rig.log(0)[before:]))
        assert "starting etcd" in rig.log(0)[before:]
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_but_not_with_an_image_of_that_moment(tmp_path):
    async def scenario(rig, writer):
        await until(lambda: rig.progress(2).revision)
        rig.kill(2)
        image = shutil.copytree(rig.disk(2), tmp_path / "image")
        write_progress(image, Progress(rig.progress(2).founding))
        await writer.more()
        for _ in range(2):  # The second of these records was read after the image was taken.
            later = rig.progress(0).revision
            await until(lambda last=later: rig.progress(0).revision > last)
        later = rig.progress(0).revision
        rig.start(2)
        await writer.check(rig)
        await until(lambda: rig.progress(0).seen[2:] > (later,))
        rig.kill(0, 1, 2)
        shutil.rmtree(rig.disk(2))
        image.rename(rig.disk(2))
        rig.start(0, 2)
        await until(lambda: re.search("has revision [1-9]", rig.log(2)))
        before = len(rig.log(2))
        await until(lambda: re.search("starting etcd|etcd isn't started", rig.log(2)[before:]))
        assert "neither old nor empty" in rig.log(2)[before:]
        rig.start(1)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_stale_read_does_not_make_a_member_seem_damaged():
    async def post(address, path, body, *_):
        stale = address == "own" and path != BARRIER[0]
        return EtcdReply(Header(revision=5 if stale else 9), count=0 if path == BARRIER[0] else 3)

    serving = AsyncMock(return_value=dict.fromkeys(("first", "second")))
    members = SimpleNamespace(
        post=post, serving=serving, other_addresses=[], own_address="own", ssl_context=None
    )
    catalog = AsyncMock(read_from=AsyncMock(side_effect=[{"key": b""}, {}]))
    with patch.object(upkeep, "EtcdCatalog", return_value=catalog):
        asyncio.run(upkeep.audit(members))
    assert catalog.read_from.await_count == 2
