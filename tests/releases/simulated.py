"""A release's disks and catalog under simulated nodes, so that minutes of waiting take no time."""

import asyncio
import json
from collections import Counter
from pathlib import Path
from unittest.mock import MagicMock, patch

import xxhash
from msgspec.structs import replace

from hypersum.plan import records
from hypersum.protocol import api
from hypersum.store.catalog import seal
from hypersum.store.payload import TRAILER_BYTES
from hypersum.store.sqlite import read_file
from tests.releases.archives import unpack
from tests.releases.stores import SETTINGS
from tests.simulation.disks import Disk
from tests.simulation.whole_nodes import Cluster


class OldCluster(Cluster):
    def __init__(self, release, zones, out=(), **settings):
        """Unpack it into the current folder. Nodes past the archive's own have empty disks."""
        unpack(release)
        judge = MagicMock(sent={}, tally=Counter(), copies=MagicMock(disks={}))
        super().__init__([], zones, replace(SETTINGS, **settings), judge=lambda *_: judge)
        spools_here = patch.object(Disk, "__str__", lambda _: ".")
        asyncio.get_running_loop().patches.enter_context(spools_here)
        entries = read_file(Path("cluster/catalog.sqlite"), "")
        for at, member in enumerate(self.members if "0.5.0" not in release else ()):
            entries[f"member/{at:06}"] = records.encode(replace(member, state="out" if at in out else "in"))
        self.stored.sealed = {key.encode(): seal(key, value) for key, value in entries.items()}
        for member, disk in self.disks.items():
            if (folder := Path("cluster/nodes", member.id)).exists():
                label = json.loads((folder / "disk.json").read_text())
                disk.label = json.dumps(label | {"cluster": self.config.name}).encode()
                for path in folder.glob("blobs/*/*"):
                    data = path.read_bytes()[:-TRAILER_BYTES]
                    disk.blobs[f"{path.parent.name}/{path.name}"] = data, xxhash.xxh3_128_digest(data)

    def start_some(self, numbers):
        for number in numbers:
            self.start(self.members[number])

    async def ask_once(self, call):
        host = self.host(self.members[0])
        return await self.on(host, host.node.follower.ask(call, patience_s=2))

    async def halt_after(self, seconds):
        await asyncio.sleep(seconds)
        return (await self.ask(api.GetStatus())).halted

    async def migrated(self):
        """Return the status, once every day has been audited."""
        async with asyncio.timeout(300):
            while (status := await self.ask(api.GetStatus())).halted or not all(
                u.audited for u in status.usage
            ):
                await asyncio.sleep(1)
        return status

    async def kept(self, day):
        return [bool(listed.stored) for listed in await self.ask(api.ListReceipts(day))]

    async def reach(self, request):
        goal = await self.ask(request)
        async with asyncio.timeout(120):
            while not goal.is_reached(status := await self.ask(api.GetDay(request.day, goal))):
                pass
        return status

    def copies_of(self, data):
        return sum(data in blob for disk in self.disks.values() for blob, _ in disk.blobs.values())
