"""Real etcd members, each under its supervisor in a process of its own, as on control nodes."""

import asyncio
import contextlib
import logging
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
from aiohttp import web
from msgspec.structs import replace

from hypersum.deploy import setup
from hypersum.deploy.local_processes import HOST, free_ports, has_ended, spawn
from hypersum.errors import Unavailable
from hypersum.etcd.folder import read_progress
from hypersum.etcd.member import EtcdMember, open_catalog
from hypersum.etcd.members import ADVERT_ROUTE
from hypersum.etcd.process import client_address, find_program
from hypersum.protocol.config import ClusterConfig, Control, Settings, load
from hypersum.protocol.tls import Identity
from hypersum.store.catalog import HEAD
from hypersum.store.etcd import EtcdCatalog, Gateway, parse

needs_etcd = pytest.mark.skipif(
    not shutil.which("etcd", path=f"{os.environ['PATH']}:{Path(sys.executable).parent}"), reason="needs etcd"
)


def new_control(member):
    port, *etcd_ports = free_ports(3)
    return Control(str(member), f"{HOST}:{port}", *etcd_ports)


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


async def until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.05)


def has_threads(group):
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(process.name)
            if os.getpgid(pid) == group and (not has_ended(pid) or len([*process.glob("task/*")]) > 1):
                return True
    return False


class Rig:
    program = (__file__,)

    def __init__(self, directory, members=3):
        self.directory = directory
        self.configure(
            setup.new_cluster(directory, list(map(new_control, range(members))), "etcd", Settings())
        )
        self.identity = Identity(self.config, directory, directory / "client", HOST)
        self.pids = {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.pids)
        # etcd sets 128 MB aside for each folder's log, and pytest keeps what tests leave.
        for log in list(self.directory.glob("**/member/wal")):
            shutil.rmtree(log)

    def configure(self, config=None, **changes):
        """Write the settings, which a member reads when it next starts."""
        self.config = replace(config or self.config, **changes)
        setup.save(self.directory, self.config, self.config.admin_token)
        self.addresses = [client_address(member) for member in self.config.control]

    def wrap_etcd(self, line):
        """From now on, run this line of shell before each start of etcd."""
        real = find_program(replace(self.config, etcd_program="etcd"), self.directory)
        script = self.directory / "draft"
        script.write_text(f'#!/bin/sh\n{line}\nexec {real} "$@"\n')
        script.chmod(0o700)
        script.rename(self.directory / "wrapped")
        self.configure(etcd_program="./wrapped")

    def log(self, member):
        return (self.directory / f"{member}.log").read_text()

    def progress(self, member):
        return read_progress(self.disk(member))

    async def post(self, member, path):
        gateway = Gateway(self.identity.etcd_context)
        try:
            return parse(await gateway.post(self.addresses[member], path, b"{}"), dict)
        finally:
            await gateway.close()

    def start(self, *members):
        for i in members:
            command = [sys.executable, *self.program, str(self.directory), str(i)]
            self.pids[i] = spawn(command, self.directory / f"{i}.log")

    def signal(self, member, how):
        os.killpg(self.pids[member], how)

    def kill(self, *members):
        for i in members:
            self.signal(i, signal.SIGKILL)
        for i in members:
            os.waitpid(pid := self.pids.pop(i), 0)
            while has_threads(pid):  # etcd keeps its ports and files until its last thread has ended.
                time.sleep(0.01)

    def disk(self, member):
        return self.directory / str(member) / "etcd"

    def copy_disk(self, member):
        """Keep the disk as it is now. The member may be running."""
        old = self.directory / f"old-{member}"
        shutil.rmtree(old, ignore_errors=True)
        self.signal(member, signal.SIGSTOP)
        os.waitpid(self.pids[member], os.WUNTRACED)  # Until then a file may still be renamed.
        shutil.copytree(self.disk(member), old)
        self.signal(member, signal.SIGCONT)

    def spoil(self, member, how):
        """Leave a stopped member's disk "intact", or make it "old", "empty" or "flipped"."""
        if how in ("old", "empty"):
            shutil.rmtree(self.disk(member))
        if how == "old":
            shutil.copytree(self.directory / f"old-{member}", self.disk(member))
        if how == "flipped":
            with max(self.disk(member).glob("member/wal/*.wal")).open("r+b") as file:
                file.seek(1000)
                byte = file.read(1)[0]
                file.seek(1000)
                file.write(bytes([byte ^ 4]))

    def catalog(self, *members):
        if members:
            return EtcdCatalog([self.addresses[i] for i in members], self.identity.etcd_context)
        return open_catalog(self.config, self.directory, self.identity)

    async def read(self, member, prefix=""):
        """Wait until this member itself serves."""
        catalog = self.catalog(member)
        try:
            async with asyncio.timeout(120):
                while True:
                    try:
                        return await catalog.read(prefix)
                    except Unavailable:
                        continue
        finally:
            await catalog.close()

    async def all_serving(self):
        for member in self.pids:
            await self.read(member, HEAD)

    async def leader(self):
        while True:
            for i in self.pids:
                with contextlib.suppress(Unavailable):  # It has no leader just now.
                    status = await self.post(i, "maintenance/status")
                    if status.get("leader") == status["header"]["member_id"]:
                        return i


class Writer:
    """Commits numbered keys without pause, and fails if the head is ever not the one acknowledged."""

    def __init__(self, catalog):
        self.catalog = catalog
        self.acknowledged = 0
        self.task = asyncio.create_task(self._run())

    async def _run(self):
        head = None
        while True:
            value = b"%d" % self.acknowledged
            puts = {f"n/{self.acknowledged:08}": value}
            try:
                won = await self.catalog.commit(old_head=head, new_head=value, puts=puts, deletes=())
            except Unavailable as error:
                assert "moved on" not in str(error), f"write {self.acknowledged - 1} was lost"
                continue
            assert won, f"write {self.acknowledged - 1} was lost"
            head = value
            self.acknowledged += 1
            await asyncio.sleep(0.02)

    async def more(self, count=5):
        goal = self.acknowledged + count
        async with asyncio.timeout(120):
            while self.acknowledged < goal:
                if self.task.done():
                    self.task.result()
                await asyncio.sleep(0.005)

    async def check(self, rig):
        """Every member holds every acknowledged write."""
        await self.more()
        expected = {f"n/{n:08}": b"%d" % n for n in range(self.acknowledged)}
        for member in rig.pids:
            assert (await rig.read(member, "n/")).items() >= expected.items()

    async def aclose(self):
        self.task.cancel()
        await asyncio.wait([self.task])
        await self.catalog.close()


async def supervise(directory, node_id, kind=EtcdMember):
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    config = load(directory / setup.CONFIG_FILE, ClusterConfig)
    identity = Identity(config, directory, directory / node_id, HOST)
    member = kind(config, directory, directory / node_id, node_id, identity)
    member.is_retired = lambda _host: (directory / "retired").exists()
    member.slow_nodes = lambda: [path.stem for path in directory.glob("*.slow")]

    async def advert(request):
        assert request.headers["Authorization"] == f"Bearer {config.secret}"
        return web.Response(body=member.advert(await request.read()))

    app = web.Application()
    app.router.add_route("*", ADVERT_ROUTE, advert)
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    port = int(config.control[int(node_id)].address.rpartition(":")[2])
    await web.TCPSite(runner, HOST, port, ssl_context=identity.server_context).start()
    running = asyncio.create_task(member.run())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, running.cancel)
    while not (await asyncio.wait([running], timeout=0.2))[0]:
        (directory / f"count-{node_id}").write_text(str(member.count))
    with contextlib.suppress(asyncio.CancelledError):
        await running


if __name__ == "__main__":
    asyncio.run(supervise(Path(sys.argv[1]), sys.argv[2]))
