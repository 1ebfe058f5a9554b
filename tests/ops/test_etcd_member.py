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

from hypersum.deploy import setup
from hypersum.deploy.local_processes import free_ports
from hypersum.errors import Corrupt, Unavailable
from hypersum.etcd.log import EMPTY, read_tail
from hypersum.etcd.process import client_address
from hypersum.protocol.config import Control
from hypersum.store.etcd import EtcdCatalog
from tests.ops.etcd_rig import Rig, Writer, needs_etcd

pytestmark = needs_etcd


def under_writes(directory, scenario, members=3):
    async def main(rig):
        rig.start(*range(members))
        async with contextlib.aclosing(Writer(rig.catalog())) as writer:
            await writer.check(rig)
            for member in range(members):
                rig.copy_disk(member)
            await writer.more()
            await scenario(rig, writer)

    with Rig(directory, members) as rig:
        asyncio.run(main(rig))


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


def test_a_member_left_alone_stops_for_a_cold_start(tmp_path):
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
        port, *etcd_ports = free_ports(3)
        moved = Control("2", f"127.0.0.1:{port}", *etcd_ports)
        config = replace(rig.config, control=(*rig.config.control[:2], moved))
        setup.save(tmp_path, config, config.admin_token)
        rig.addresses[2] = client_address(moved)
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
        async with asyncio.timeout(120):
            while "delete the third's too" not in (tmp_path / "0.log").read_text():
                await asyncio.sleep(0.1)
        assert not rig.disk(0).exists()
        rig.kill(2)
        rig.spoil(2, "empty")
        rig.start(2)
        assert [await rig.read(member) for member in range(3)] == [{}, {}, {}]

    under_writes(tmp_path, scenario)


def test_a_folder_from_an_earlier_founding_is_not_taken_for_this_one(tmp_path):
    async def scenario(rig, writer):
        # Elections give the first founding's log a term that the second's won't have reached.
        for member in (0, 1, 2, 0):
            rig.kill(member)
            rig.start(member)
            await writer.check(rig)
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
                assert len(stopped) == 1 or read_tail(rig.disk(0)) > read_tail(rig.disk(1))
                rig.start(*stopped)
                await writer.check(rig)

        # No two folders are of one founding, so a third begins, with an empty catalog.
        rig.kill(0, 1, 2)
        rig.spoil(0, "old")
        rig.spoil(1, "empty")
        last_tail = read_tail(rig.disk(2))
        rig.start(0, 1, 2)
        assert [await rig.read(member) for member in range(3)] == [{}, {}, {}]
        assert read_tail(rig.disk(2).with_suffix(".discarded")) == last_tail

    under_writes(tmp_path, scenario)


def test_a_member_with_a_damaged_record_is_replaced(tmp_path):
    async def scenario(rig, writer):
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

        term, index = read_tail(rig.disk(0))
        assert term == 2
        assert index > writer.acknowledged
        torn = shutil.copytree(rig.disk(0), tmp_path / "torn")
        (segment,) = torn.glob("member/wal/*.wal")
        log = segment.read_bytes()
        segment.write_bytes(log[: log.rindex(b"catalog/head")] + bytes(4096))
        assert read_tail(torn) == (term, index - 1)
        assert read_tail(tmp_path / "absent") == EMPTY

        rig.start(0)
        await writer.check(rig)

    under_writes(tmp_path, scenario, members=1)
