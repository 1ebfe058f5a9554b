"""Real nodes with real folders, on a simulated network and clock, so that days of upkeep take seconds."""

import asyncio
import errno
import logging
import random
import shutil
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch
from zlib import crc32

from msgspec.structs import replace

from hypersum import periods
from hypersum.client import health
from hypersum.control.state.capacities import Capacities
from hypersum.control.state.fullness import LIKE_SIZE
from hypersum.errors import Unavailable
from hypersum.node.label import declare_new
from hypersum.node.tenure import place_of
from hypersum.protocol import api
from hypersum.protocol.api.nodes import Seat
from hypersum.protocol.config import ClusterConfig, Control, Settings
from hypersum.protocol.messages import FoundCatalog, ReserveFrom
from hypersum.store.blobs import Blobs
from tests.faults.captures import FILE_HEADER, record
from tests.simulation import loop
from tests.simulation.machines import Running, on_network
from tests.simulation.network import CATALOG, Network, Records

CAPACITY = 2**30
NO_USAGE = SimpleNamespace(ru_maxrss=0, ru_utime=0.0, ru_stime=0.0)
STRIPED = 900  # Packets in a file that is large enough for a stripe.
PIECE_BYTES = 2**17  # So that small files have stripes too.


def day_after(days):
    return periods.day_of((periods.start_s(loop.DAY) // 3600) + 24 * days)


def capture(day, stream, packets=20):
    rng, second = random.Random(f"{day} {stream}"), periods.start_s(day) + 600
    pairs = ((f"10.0.{rng.randrange(9)}.{rng.randrange(9)}", "10.1.0.1") for _ in range(packets))
    return FILE_HEADER + b"".join(record(second, stream * 1000 + n % 1000, p) for n, p in enumerate(pairs))


@dataclass(eq=False)
class Machine:
    id: str
    address: str
    zone: str
    folder: Path
    control: bool = False
    capacity: int = CAPACITY
    foreign_bytes: int = 0  # What other programs have put on its disk.
    volume: str = ""  # Those with the same one share a disk, whose size and foreign bytes they all state.
    runs_on: str = ""  # As `--machine`, for those that stand for the nodes of one machine.
    read_only: bool = False
    seat: Seat | None = None
    own_volume: str = ""  # Set for a disk of a service, as its `Member.volume`.
    settings: Settings | None = None
    host: Running | None = None

    def __hash__(self):
        """So a set of machines has the same order in every run."""
        return crc32(self.folder.name.encode())

    @property
    def running(self):
        return self.host is not None and not self.host.process.dead

    def blobs(self):
        root = self.folder / "blobs"
        return {f"{path.parent.name}/{path.name}": path for path in root.glob("*/*")}

    def used_bytes(self):
        return sum(path.stat().st_size for path in self.blobs().values())


class _Disk(Blobs):
    machine: Machine

    def _require_writable(self):
        if self.machine.read_only:
            raise OSError(errno.EROFS, "Read-only file system")

    def draft(self, *given, **named):
        self._require_writable()
        return super().draft(*given, **named)

    def _remove(self, name, destination):
        self._require_writable()
        super()._remove(name, destination)


class Site:
    def __init__(self, folder, settings):
        self.folder, self.settings = folder, settings
        self.network, self.stored = Network(), Records(loop.Process(CATALOG))
        self.machines, self.controls, self.sent = [], (), Counter()
        self._by_folder = {}
        stack = asyncio.get_running_loop().patches
        stack.enter_context(on_network(self.network, self.stored, PIECE_BYTES))
        stack.enter_context(patch.multiple("os", fsync=lambda _: None, fdatasync=lambda _: None))
        stack.enter_context(patch("shutil.disk_usage", self._disk_usage))
        stack.enter_context(patch("hypersum.node.storage.volume_of", self._volume_of))
        # Real times of birth and real usage would reach the records, whose sizes move the schedule.
        places = defaultdict(lambda: f"{len(places):016x}")
        stack.enter_context(patch("hypersum.server.node.place_of", lambda folder: places[place_of(folder)]))
        stack.enter_context(patch("resource.getrusage", lambda _: NO_USAGE))
        # Scenarios size their disks once they know how much is on them. So that loss of room isn't one.
        self.sizes_late, self._sizes, note = True, Counter(), Capacities.note
        stack.enter_context(patch.object(Capacities, "note", lambda *a: (self._resize(a[0]), note(*a))))

    def _resize(self, capacities):
        """Have disks that were all made smaller pass for ones that were always so small."""
        state, pairs = capacities._state, capacities._with_most(capacities._present())
        sizes = Counter({node: state.reports[node].volume_bytes for node in pairs})
        are_smaller = all(LIKE_SIZE * size < self._sizes[node] for node, size in sizes.items())
        if self.sizes_late and are_smaller and 0 < len(pairs) == len(state.layout.ring):
            self._sizes.clear()
            for node, (now, most) in pairs.items():
                capacities._put(node, replace(now, quota=most.quota))
        self._sizes |= sizes

    def _volume_of(self, folder, machine):
        return self._by_folder[folder].volume or folder.name

    def _disk_usage(self, folder):
        machine = self._by_folder[folder]
        used = machine.foreign_bytes
        for one in [m for m in self.machines if m.volume == machine.volume] if machine.volume else [machine]:
            if one.host:
                blobs = one.host.node.blobs
                used += blobs.used_bytes + blobs.claims.held_bytes - blobs.claims.unwritten_bytes
                used += blobs.claims.cached_bytes
        return machine.capacity, used, machine.capacity - used

    def machine(self, zone, *, copy_of=None, **details):
        name = str(len(self.machines))
        details = {"id": name, "address": f"n{name}:1"} | details
        self.machines.append(machine := Machine(zone=zone, folder=self.folder / name, **details))
        shutil.copytree(copy_of.folder, machine.folder) if copy_of else declare_new(machine.folder)
        self._by_folder[machine.folder] = machine
        return machine

    async def found(self, zones, **details):
        """Start a machine in each of the zones. The first three are control nodes."""
        machines = [self.machine(zone, control=n < 3, **details) for n, zone in enumerate(zones)]
        self.controls = tuple(Control(m.id, m.address) for m in machines if m.control)
        await self.start(*machines)
        await self.ask(FoundCatalog())
        return machines

    async def add(self, zones, **details):
        await self.start(*(machines := [self.machine(zone, **details) for zone in zones]))
        return machines

    def boot(self, machine):
        settings = machine.settings or self.settings
        config = ClusterConfig("simulated", "secret", "token", self.controls, "sqlite", settings=settings)
        me = api.Member(
            machine.id, machine.address, machine.zone, 1, machine.control, machine=machine.runs_on
        )
        me = replace(me, seat=machine.seat, volume=machine.own_volume, role="disk" * bool(machine.own_volume))
        disk = type("Disk", (_Disk,), {"machine": machine})
        machine.host = self.network.hosts[machine.address] = Running(config, me, machine.folder, disk)

    async def start(self, *machines):
        for machine in machines:
            self.boot(machine)
        async with asyncio.timeout(60):
            while not all(m.host.node.follower.heartbeat for m in machines):
                await asyncio.sleep(0.5)
        await asyncio.sleep(2)

    def stop(self, *machines):
        for machine in machines:
            machine.host.kill(silent=False)

    def destroy(self, *machines):
        self.stop(*machines)
        for machine in machines:
            shutil.rmtree(machine.folder / "blobs")

    @property
    def running(self):
        return [machine for machine in self.machines if machine.running]

    async def on(self, machine, work):
        task = machine.host.process.spawn(work)
        if not (await asyncio.wait([task], timeout=30))[0]:
            task.cancel()
            raise Unavailable("no answer")
        return task.result()

    async def ask(self, call, patience_s=90):
        async with asyncio.timeout(patience_s):
            while True:
                with suppress(Unavailable):
                    machine = random.choice(self.running)
                    return await self.on(machine, machine.host.node.follower.ask(call, patience_s=2))
                await asyncio.sleep(0.5)

    async def coordinator(self):
        name = (await self.ask(api.GetStatus())).coordinator
        return next(machine for machine in self.running if machine.id == name)

    async def send(self, data):
        async with asyncio.timeout(120):
            while True:
                address, chunks = await self.ask(ReserveFrom(())), [data]
                machine = next((m for m in self.running if m.address == address), self.running[0])

                async def read(chunks=chunks):
                    return chunks.pop() if chunks else b""

                try:
                    upload = machine.host.node.ingest.upload("tap", "file", read, size=len(data))
                    return await self.on(machine, upload)
                except (Unavailable, OSError) as error:
                    logging.warning("an upload failed: %s", error)
                await asyncio.sleep(1)

    async def publish(self, day, kind=api.Publish):
        goal = await self.ask(kind(day))
        async with asyncio.timeout(120):
            while not goal.is_reached(status := await self.ask(api.GetDay(day, goal))):
                pass
        assert status.packets == self.sent[day]

    async def fill(self, days, sizes=(STRIPED, 20)):
        """Send each day a file of each size, and publish it."""
        for day in map(day_after, days):
            for packets in sizes:
                await self.send(capture(day, self.sent[day] % 997, packets))
                self.sent[day] += packets
            await self.publish(day)

    async def drain(self, machine, patience_s=300):
        async with asyncio.timeout(patience_s):
            while not await self.ask(api.Drain(machine.id)):
                await asyncio.sleep(1)

    async def health(self):
        """Return each reason's message by its kind."""
        return {
            reason.kind: reason.message for reason in health.judge(await self.ask(api.GetStatus()), [], 0)
        }


def run(scenario, folder, seed=0, **settings):
    async def main():
        site = Site(folder, Settings(**{"give_up_node_s": 20, "audit_every_s": 5, **settings}))
        await scenario(site)
        for machine in site.running:
            assert not [duty.result() for duty in machine.host.duties if duty.done()]

    with patch.object(loop, "END_S", 10**5):
        loop.simulate(main(), seed)
