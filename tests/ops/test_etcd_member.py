"""Real etcd under continuous writes. After each fault, every member must hold every acknowledged one."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import ssl

import pytest
from msgspec.structs import replace

from hypersum.errors import Corrupt, Unavailable
from hypersum.etcd.folder import PROGRESS_FILE, read_progress, recorded, write_progress
from hypersum.etcd.gate import ABSENT_S
from hypersum.etcd.member import REPORT_EVERY_S
from hypersum.store.etcd import FIRST_PAGE_KEYS, EtcdCatalog
from tests.ops.etcd_rig import Writer, needs_etcd, new_control, under_writes, until

pytestmark = needs_etcd


async def assert_unavailable(catalog):
    with pytest.raises(Unavailable):
        await catalog.read("")
    await catalog.close()


def test_writes_go_on_while_the_leader_is_paused(tmp_path):
    async def scenario(rig, writer):
        for _ in range(2):
            leader = await rig.leader()
            rig.signal(leader, signal.SIGSTOP)
            await writer.more()
            rig.signal(leader, signal.SIGCONT)
            await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_killed_leader_returns_on_any_disk(tmp_path):
    async def scenario(rig, writer):
        for disk in ("old", "empty", "flipped", "intact"):
            leader = await rig.leader()
            rig.kill(leader)
            await writer.more()
            rig.spoil(leader, disk)
            rig.start(leader)
            await writer.check(rig)

    under_writes(tmp_path, scenario)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_lagging_member_and_a_bad_disk_wait_for_the_only_holder(tmp_path, disk):
    async def scenario(rig, writer):
        rig.kill(0)
        await writer.more()
        rig.kill(1, 2)
        rig.spoil(1, disk)
        rig.start(0, 1)
        await assert_unavailable(rig.catalog())
        rig.start(2)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_member_left_alone_is_joined_by_the_better_disk(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0, 1)
        rig.spoil(0, "old")
        rig.start(0, 1)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_machine_with_a_new_address_replaces_a_lost_one(tmp_path):
    async def scenario(rig, writer):
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.configure(control=(*rig.config.control[:2], new_control(2)))
        rig.start(2)
        await writer.check(rig)
        for member in (0, 1):  # Each reads the new config, and needs the new member to rejoin.
            rig.kill(member)
            rig.start(member)
            await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_two_lost_disks_wait_until_the_third_is_given_up(tmp_path):
    async def scenario(rig, writer):
        await writer.aclose()
        rig.kill(0, 1)
        for member in (0, 1):
            rig.spoil(member, "empty")
        rig.start(0, 1)
        await until(lambda: "delete the remaining ones too" in rig.log(0))
        assert not rig.disk(0).exists()
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.start(2)
        assert [await rig.read(member) for member in range(3)] == [{}, {}, {}]

    under_writes(tmp_path, scenario)


def test_a_folder_from_an_earlier_founding_is_not_taken_for_this_one(tmp_path):
    async def scenario(rig, writer):
        # Elections give the first founding's log a term and a revision that the second's won't have reached.
        for member in (0, 1, 2, 0):
            rig.kill(member)
            rig.start(member)
            await writer.check(rig)
        await writer.more(300)
        rig.copy_disk(0)
        await writer.aclose()
        rig.kill(0, 1, 2)
        for member in range(3):
            rig.spoil(member, "empty")
        rig.start(0, 1, 2)
        async with contextlib.aclosing(Writer(rig.catalog())) as writer:
            await writer.check(rig)
            for stopped in ((0, 1, 2), (0,)):  # A cold start, and then one behind the other two.
                rig.kill(*stopped)
                rig.spoil(0, "old")
                assert len(stopped) == 1 or rig.progress(0).revision > rig.progress(1).revision
                rig.start(*stopped)
                await writer.check(rig)

        # No two folders are of one founding, and none is given up. A third begins once they are deleted.
        rig.kill(0, 1, 2)
        rig.spoil(0, "old")
        rig.spoil(1, "empty")
        last = [rig.progress(member) for member in range(3)]
        rig.start(0, 1, 2)
        async with asyncio.timeout(60):
            while "bring a folder back" not in rig.log(2):
                await asyncio.sleep(0.1)
        assert [rig.progress(member) for member in range(3)] == last
        rig.kill(0, 1, 2)
        for member in 0, 2:
            rig.spoil(member, "empty")
        rig.start(0, 1, 2)
        assert [await rig.read(member) for member in range(3)] == [{}, {}, {}]

    under_writes(tmp_path, scenario)


@pytest.mark.parametrize("more", [0, FIRST_PAGE_KEYS], ids=["few records", "several pages"])
def test_a_member_with_a_damaged_record_is_replaced(tmp_path, more):
    async def scenario(rig, writer):
        await writer.more(more)
        await asyncio.sleep(0.5)  # etcd writes its database a little after its log.
        rig.kill(0)
        database = rig.disk(0) / "member/snap/db"
        data = database.read_bytes()
        assert b"n/00000001" in data
        database.write_bytes(data.replace(b"n/00000001", b"n/90000001"))
        rig.start(0)
        # Until it is replaced the member may refuse a read, but no read is ever wrong.
        async with asyncio.timeout(120):
            while True:
                try:
                    records = await rig.read(0, "n/")
                    break
                except Corrupt:
                    either = rig.catalog(0, 1)
                    assert (await either.read("n/"))["n/00000001"] == b"1"
                    await either.close()
        assert "n/90000001" not in records
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_start_removes_the_copy_that_a_killed_inspection_left(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0)
        copy = shutil.copytree(rig.disk(0), rig.disk(0).with_suffix(".copy"))
        rig.start(0)
        await writer.check(rig)
        assert not copy.exists()

    under_writes(tmp_path, scenario, members=1)


def test_one_member_dies_with_its_node_and_admits_no_stranger(tmp_path):
    async def scenario(rig, writer):
        without_certificate = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        await assert_unavailable(EtcdCatalog(rig.addresses, without_certificate))
        os.kill(rig.pids[0], signal.SIGKILL)  # The node alone, not its group.
        os.waitpid(rig.pids.pop(0), 0)
        with pytest.raises(ConnectionRefusedError):
            for _ in range(1000):
                socket.create_connection(("127.0.0.1", rig.config.control[0].etcd_peer_port)).close()
                await asyncio.sleep(0.05)

        rig.start(0)
        await writer.check(rig)

    under_writes(tmp_path, scenario, members=1)


@pytest.mark.slow
def test_a_member_that_kept_running_has_recorded_a_partial_start_before_it_begins(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0, 2)
        (at_start := tmp_path / "at-start").mkdir()
        rig.wrap_etcd(f"cp {rig.disk(1) / PROGRESS_FILE} {at_start}")
        rig.start(2)
        await writer.check(rig)
        assert recorded(at_start).partial_starts == 1

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_a_majority_restarts_though_only_some_had_recorded_the_last_starts_name(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0, 1, 2)
        rig.start(1, 2)
        await until(lambda: rig.progress(1).branches and rig.progress(2).branches)
        rig.kill(1, 2)
        write_progress(rig.disk(1), unnamed := replace(rig.progress(1), branches=()))
        rig.start(1, 2)
        await until(lambda: rig.log(1).count("it gives the absent") > 1)
        rig.signal(1, signal.SIGSTOP)
        rig.kill(2)  # Its wait begins again, unseen by the other, which therefore starts first.
        (count := tmp_path / "count-2").unlink()
        rig.start(2)
        await until(count.exists)
        rig.signal(1, signal.SIGCONT)
        await until(lambda: rig.progress(1).partial_starts > unnamed.partial_starts)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


@pytest.mark.parametrize("members", [3, 5])
def test_restarts_end_by_themselves_while_a_minority_is_dead(tmp_path, members):
    async def scenario(rig, writer):
        rig.kill(*range(members // 2))
        await writer.check(rig)
        for restarted in [members - 1], list(rig.pids):
            for member in restarted:
                os.kill(rig.pids[member], signal.SIGTERM)
                os.waitpid(rig.pids.pop(member), 0)
            rig.start(*restarted)
            await writer.check(rig)

    under_writes(tmp_path, scenario, members)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_bad_disk_gets_no_vote_however_long_the_only_holder_stays_away(tmp_path, disk):
    async def scenario(rig, writer):
        await until(
            lambda: max(rig.progress(0).seen[1:2], default=0) > read_progress(tmp_path / "old-1").revision
        )
        rig.kill(0)
        await writer.more()
        rig.kill(1, 2)
        rig.spoil(1, disk)
        rig.start(0, 1)
        await until(lambda: "neither old nor empty" in rig.log(1))
        await asyncio.sleep(ABSENT_S)
        await assert_unavailable(rig.catalog())
        rig.start(2)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_five_members_survive_any_two_disks(tmp_path):
    async def scenario(rig, writer):
        leader = await rig.leader()
        pair = leader, (leader + 1) % 5
        for stopped in pair, range(5):
            rig.kill(*pair)
            await writer.more()
            rig.kill(*set(stopped) - set(pair))
            rig.spoil(pair[0], "old")
            rig.spoil(pair[1], "empty")
            rig.start(*stopped)
            await writer.check(rig)

    under_writes(tmp_path, scenario, members=5)


def test_two_members_that_join_with_empty_folders_at_the_same_moment_both_serve(tmp_path):
    async def scenario(rig, writer):
        rig.kill(3, 4)
        for member in 3, 4:
            rig.spoil(member, "empty")
        both = f"touch {tmp_path}/ready-$$; until [ $(ls {tmp_path} | grep -c ^ready-) -ge 2 ]; do :; done"
        rig.wrap_etcd(f'case "$*" in *--version*) ;; *) {both} ;; esac')
        rig.start(3, 4)
        await writer.check(rig)

    under_writes(tmp_path, scenario, members=5)


def test_three_members_grow_to_five_under_writes(tmp_path):
    async def scenario(rig, writer):
        rig.configure(control=(*rig.config.control, new_control(3), new_control(4)))
        rig.start(3, 4)
        await writer.check(rig)  # A learner answers no such read.
        listed = (await rig.post(0, "cluster/member/list"))["members"]
        assert sorted((m["name"], m.get("isLearner", False)) for m in listed) == [
            (f"m{i}", False) for i in range(5)
        ]
        rig.kill(0, 1)  # Member 2 still has the old settings.
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_folders_without_a_record_of_their_progress_are_continued(tmp_path):
    """Release 0.4.0 kept none."""

    async def scenario(rig, writer):
        rig.kill(0, 1, 2)
        for member in range(3):
            (rig.disk(member) / PROGRESS_FILE).unlink()
        rig.start(0, 1, 2)
        await writer.check(rig)
        assert not list(tmp_path.glob("*/etcd.discarded"))

    under_writes(tmp_path, scenario)


def test_a_member_that_holds_lost_commits_takes_the_majoritys_catalog(tmp_path):
    """Nobody present can expose this old disk, so the catalog goes backwards. Members must still agree."""

    async def scenario(rig, writer):
        rig.kill(0)
        await writer.more()
        rig.copy_disk(1)
        await writer.more(50)
        await writer.aclose()
        rig.kill(1, 2)
        rig.spoil(1, "old")
        rig.start(0, 1)
        shorter = await rig.read(0)
        assert len(shorter) < writer.acknowledged
        rig.start(2)
        assert await rig.read(2) == shorter
        await until(rig.disk(2).with_suffix(".discarded").exists)

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_two_majorities_that_each_went_on_alone_are_not_taken_for_one_history(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0, 1, 2)
        shutil.copytree(rig.disk(1), image := tmp_path / "image")
        rig.start(1, 2)
        await writer.more(50)
        await until(lambda: rig.progress(2).branches)
        await writer.aclose()
        rig.kill(1, 2)
        shutil.rmtree(rig.disk(1))
        image.rename(rig.disk(1))
        rig.start(0, 1)
        shorter = await rig.read(0)
        assert len(shorter) < writer.acknowledged
        await until(lambda: rig.progress(0).branches)
        rig.start(2)
        assert await rig.read(2) == shorter
        await until(rig.disk(2).with_suffix(".discarded").exists)
        # One that took part keeps its folder.
        await until(lambda: len({rig.progress(member).branches for member in range(3)}) == 1)
        rig.kill(0)
        (kept := rig.disk(0) / "kept").touch()
        rig.start(0)
        assert await rig.read(0) == shorter and kept.exists()

    under_writes(tmp_path, scenario)


async def go_on_without_commits(rig, writer, stop_their_holder):
    """Members 0 and 1 make a partial start without commits that member 2 holds. Returns their catalog."""
    rig.kill(0)
    await writer.more()
    rig.copy_disk(1)
    await writer.more(50)
    lost = writer.acknowledged
    await until(lambda: rig.progress(2).revision >= lost)
    await writer.aclose()
    stop_their_holder()
    rig.kill(1)
    rig.spoil(1, "old")
    rig.start(0, 1)
    await until(lambda: rig.progress(0).branches and rig.progress(1).branches)
    return await rig.read(0)


@pytest.mark.slow
def test_a_member_that_holds_lost_commits_makes_no_majority_with_one_that_went_on_without_them(tmp_path):
    async def scenario(rig, writer):
        shorter = await go_on_without_commits(rig, writer, lambda: rig.kill(2))
        rig.kill(0, 1)
        before, reports = len(rig.log(2)), ABSENT_S / REPORT_EVERY_S
        rig.start(0, 2)
        await until(lambda: rig.log(2)[before:].count("the same restarts") > reports)
        rig.start(1)
        assert [await rig.read(member) for member in range(3)] == [shorter] * 3
        await until(rig.disk(2).with_suffix(".discarded").exists)

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_a_member_that_holds_lost_commits_and_was_only_paused_takes_the_majoritys_catalog(tmp_path):
    async def scenario(rig, writer):
        shorter = await go_on_without_commits(rig, writer, lambda: rig.signal(2, signal.SIGSTOP))
        rig.signal(2, signal.SIGCONT)
        await until(rig.disk(2).with_suffix(".discarded").exists)
        assert await rig.read(2) == shorter

    under_writes(tmp_path, scenario)


@pytest.mark.slow
def test_a_member_that_catches_up_past_a_partial_start_before_it_hears_of_it_is_no_rival(tmp_path):
    async def scenario(rig, writer):
        rig.signal(2, signal.SIGSTOP)
        rig.kill(0, 1)
        rig.start(0, 1)
        await until(lambda: rig.progress(0).branches and rig.progress(1).branches)
        names = rig.progress(0).branches
        for member in 0, 1:  # Only their supervisors, so etcd goes on and no advert comes.
            os.kill(rig.pids[member], signal.SIGSTOP)
            os.waitpid(rig.pids[member], os.WUNTRACED)
        rig.signal(2, signal.SIGCONT)
        await until(lambda: rig.progress(2).revision >= int(names[-1].partition("@")[2]))
        rig.kill(0, 1, 2)
        assert rig.progress(2).partial_starts >= len(names)
        assert rig.progress(2).branches[: len(names)] == names
        rig.start(0, 2)
        await writer.check(rig)

    under_writes(tmp_path, scenario)


def test_a_replacement_folder_is_the_members_own_as_soon_as_it_serves(tmp_path):
    async def scenario(rig, writer):
        rig.kill(0)
        rig.spoil(0, "flipped")
        rig.start(0)
        await rig.read(0)
        rig.kill(0, 1, 2)
        rig.spoil(2, "empty")
        rig.start(0, 1, 2)
        await writer.check(rig)

    under_writes(tmp_path, scenario)
