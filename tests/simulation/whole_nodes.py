"""A schedule of a whole cluster: taps send and operators publish while faults strike, then all heals."""

import asyncio
import random
from contextlib import suppress
from unittest.mock import patch

from hypersum.errors import HypersumError, InvariantError, Refused, Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, Control, Settings
from hypersum.protocol.messages import FoundCatalog, ReserveFrom
from tests.simulation.captures import FORMS, draw_files, draw_forks
from tests.simulation.disks import Disk
from tests.simulation.judge import Judge, now_s
from tests.simulation.loop import Process
from tests.simulation.machines import Running, in_memory, on_network
from tests.simulation.network import CATALOG, Network, Records

STORM_S = 30
CALL_S = 25
RECOVERY_S = 300  # To publish everything, and to restore every copy, once the faults have ended.
TOLERATED_DISKS = 2
WHOLE = 2**24  # A size of pieces at which no file here is cut.


class Cluster:
    def __init__(self, files, zones, settings, cores=(1,), judge=Judge, piece_bytes=WHOLE):
        """There is a node for each letter of `zones`. They take turns at the numbers of `cores`."""
        self.network, self.stored = Network(), Records(Process(CATALOG))
        self.files, self.judge = files, judge(self.stored, files)
        self.members = [
            api.Member(str(n), f"n{n}:1", zone, cores[n % len(cores)], control=n < 3)
            for n, zone in enumerate(zones)
        ]
        wired = on_network(self.network, self.stored, piece_bytes)
        for patches in in_memory(), wired, self.judge.copies.watching_audits():
            asyncio.get_running_loop().patches.enter_context(patches)
        self.judge.copies.zones = {member.id: member.zone for member in self.members}
        control = tuple(Control(m.id, m.address) for m in self.members if m.control)
        self.config = ClusterConfig("simulated", "secret", "token", control, "sqlite", settings=settings)
        self.disks = {member: Disk(member.id, self.judge) for member in self.members}
        self.spoiled, self.skews_s, self.forms = set(), [0], [bytes]

    def start(self, member):
        skew_s = random.choice(self.skews_s)
        self.network.hosts[member.address] = Running(self.config, member, self.disks[member], skew_s=skew_s)

    def host(self, member):
        return self.network.hosts[member.address]

    async def on(self, host, work):
        """Have a node do something for a client, who gives up in time."""
        task = host.process.spawn(work)
        give_up_s = now_s() + CALL_S
        while not task.done() and not host.process.dead and now_s() < give_up_s:
            await asyncio.wait([task], timeout=1)
        if not task.done() or self.network.happens("lost"):
            task.cancel()
            raise Unavailable("no answer")
        with suppress(TimeoutError):
            return task.result()
        raise Unavailable("timed out")

    async def ask(self, call):
        while True:
            with suppress(Unavailable):
                return await self.ask_once(call)
            await asyncio.sleep(0.5)

    async def ask_once(self, call, through=None):
        host = self.network.hosts.get((through or random.choice(self.members)).address)
        if not host or host.process.dead or host.process.paused:
            raise Unavailable("no answer")
        return await self.on(host, host.node.follower.ask(call, patience_s=2))

    async def send(self, file, after_s=0, form=None):
        await asyncio.sleep(after_s)
        while not (answer := await self.send_once(file, form)):
            await asyncio.sleep(1)
        return answer

    async def send_once(self, file, form=None):
        """Return the acknowledgement or the refusal, or None if the tap must try again."""
        host, data = (
            self.network.hosts[await self.ask(ReserveFrom(()))],
            (form or random.choice(self.forms))(file.data),
        )
        chunks, began_s, days = [b"", data], now_s(), self.judge.days
        self.judge.sent[file.name].add(data)

        async def read():
            return chunks.pop() if chunks else b""

        try:
            ack = await self.on(host, host.node.ingest.upload(file.tap, file.name, read, len(data)))
        except Unavailable:
            return None
        except Refused as error:
            self.judge.on_refusal(file, error)
            return error
        self.judge.on_ack(file, ack, began_s, days)
        return ack

    def lose_everywhere(self, *parts):
        """Every disk loses the blobs with any of these in their names."""
        for disk in self.disks.values():
            disk.lose(*parts)

    async def coordinator(self):
        return self.members[int((await self.ask(api.GetStatus())).coordinator)]

    def owed_in(self, day):
        return [file for file in self.judge.acknowledged if day in file.days]

    async def publish(self, kind, day, after_s=0):
        await asyncio.sleep(after_s)
        acknowledged = self.owed_in(day)
        try:
            goal = await self.ask(kind(day))
        except HypersumError as error:
            excused = "no captures to publish" in str(error) and not acknowledged
            return self.judge.require(excused or "can't be rebuilt" in str(error), "P2", error)
        while not goal.is_reached(status := await self.ask(api.GetDay(day, goal))):
            self.judge.on_status(status)
            self.judge.tally["waits that name a capture"] += "no copy can be reached" in status.waiting_for
        self.judge.on_status(status)
        self.judge.on_published(day, acknowledged)

    async def strike(self, after_s):
        await asyncio.sleep(after_s)
        hosts = {member: self.host(member) for member in self.members}
        leaders = [m for m, host in hosts.items() if host.node.election and host.node.election.coordinator]
        member = random.choice(leaders if leaders and random.random() < 0.4 else self.members)
        common = [self.crash, self.pause, self.cut_off, self.spoil_disk]
        kind = random.choice([*common * 3, self.blackout, self.stall_catalog])
        if not hosts[member].process.dead and not hosts[member].process.paused:
            self.judge.tally[kind.__name__] += 1
            await kind(member, random.choice([0.1, 1, 3, 6, 12]))

    async def crash(self, member, lasting_s, change_disk=lambda: None):
        self.host(member).kill(silent=(powerless := random.random() < 0.5))
        if powerless:
            self.disks[member].lose_power()
        await asyncio.sleep(lasting_s)
        change_disk()
        self.start(member)

    async def blackout(self, _, lasting_s):
        live = [member for member in self.members if not self.host(member).process.dead]
        await asyncio.gather(*(self.crash(member, lasting_s + random.random()) for member in live))

    async def pause(self, member, lasting_s):
        (process := self.host(member).process).paused = True
        await asyncio.sleep(lasting_s)
        process.resume()

    async def stall_catalog(self, _, lasting_s):
        self.stored.process.paused = True
        await asyncio.sleep(lasting_s)
        self.stored.process.resume()

    async def cut_off(self, member, lasting_s):
        others = [CATALOG, *(other.address for other in self.members if other != member)]
        outward = {(member.address, other) for other in random.sample(others, random.randint(1, len(others)))}
        inward = {(other, own) for own, other in outward}
        self.network.cut |= (links := random.choice([outward, inward, outward | inward]))
        await asyncio.sleep(lasting_s)
        self.network.cut -= links

    async def spoil_disk(self, member, lasting_s):
        """The node comes back with an empty disk, an old one, or flipped bits."""
        if len(self.spoiled | {member}) > TOLERATED_DISKS:
            return
        self.spoiled.add(member)
        disk = self.disks[member]
        blobs, label = dict(disk.blobs), disk.label

        def go_back():
            disk.swap(blobs)
            disk.label = label

        await asyncio.sleep(random.uniform(0, 5))
        if not self.host(member).process.dead:
            await self.crash(member, lasting_s, random.choice([disk.empty, disk.rot, go_back]))

    async def lose_too_much(self):
        await asyncio.sleep(random.uniform(0, STORM_S))
        for member in random.sample(self.members, max(3, len(self.members) - random.randrange(3))):
            self.disks[member].swap({})
        self.judge.unkept.update(file.name for file in self.files)
        self.judge.tally["losses past the tolerated"] += 1

    async def start_all(self):
        for member in self.members:
            self.start(member)
        while len((await self.ask(api.GetStatus())).reports) < len(self.members):
            await asyncio.sleep(0.5)
        await self.ask(FoundCatalog())
        await asyncio.sleep(1)

    async def storm(self, *, beyond):
        self.skews_s, self.forms = [0, 0, 0, -7200, 7200], FORMS
        await self.start_all()
        network, days = self.network, sorted({day for file in self.files for day in file.days})
        network.late, network.lost, network.doubled = (random.choice([0, 0.005, 0.03]) for _ in range(3))

        def sometime():
            return random.uniform(0, STORM_S)

        clients = [self.send(file, sometime()) for file in self.files + random.choices(self.files, k=3)]
        for kind in random.choices([api.Publish, api.Rebuild], (4, 1), k=random.randrange(5)):
            clients.append(self.publish(kind, random.choice(days), sometime()))
        working = asyncio.gather(*clients)
        faults = [self.strike(sometime()) for _ in range(random.randint(2, 12))]
        await asyncio.gather(*faults, *([self.lose_too_much()] if beyond else []))
        network.late = network.lost = network.doubled = 0

        async with asyncio.timeout(RECOVERY_S):
            if beyond:
                await asyncio.sleep(5)
                await asyncio.gather(*map(self.send, self.files))
            await working
            for day in days:
                await self.publish(random.choice([api.Publish, api.Rebuild]), day)
                await self.publish(api.Publish, day)
            await self.all_copies_are_back()

    async def all_copies_are_back(self):
        """By the cluster's own account, and on the disks."""
        while (
            not all(
                usage.audited and not usage.missing_copies and not usage.lost
                for usage in (await self.ask(api.GetStatus())).usage
            )
            or self.judge.at_risk()
        ):
            await asyncio.sleep(1)


def draw_piece_bytes(files):
    """Return a size at which the largest file is whole, or has up to about twelve pieces."""
    largest = max(len(file.data) for file in files)
    return random.choice([WHOLE, largest, largest // 4, largest // 8])


async def run():
    files = draw_files(random.randint(3, 8), midnight=True) + draw_forks(random.choice([0, 0, 2, 4]))
    zones = (random.choice(["a", "abc"]) * 7)[: random.choice([3, 4, 6, 7])]
    # Past the tolerated losses only the taps' files can heal a day, so none may have expired.
    beyond = random.random() < 0.2
    settings = Settings(
        keep_captures_s=10**6 if beyond else random.choice([0, 10**6]),
        keep_versions_s=random.choice([0, 5]),
        keep_snapshots_s=0,
        give_up_node_s=random.choice([4, 300]),
        audit_every_s=2,
        data_stripes=random.choice([1, 4, 4]),
        tile_cells=random.choice([16, 32, 64]),
        fan_in=random.randint(2, 4),
    )
    cluster = Cluster(files, zones, settings, piece_bytes=draw_piece_bytes(files))
    return await judged(cluster, cluster.storm(beyond=beyond))


async def run_in_steps():
    """The same, but as if every few files were a backlog."""
    with (
        patch("hypersum.control.rounds.priority.STEP_RECEIPTS", random.choice([1, 1, 2])),
        patch("hypersum.control.state.leases.BACKLOG_LEASES", random.choice([1, 3])),
    ):
        return await run()


async def judged(cluster, schedule):
    try:
        await schedule
    except TimeoutError:
        status = await cluster.ask(api.GetStatus())
        cluster.judge.require(
            False,
            "progress",
            f"stuck: {status.halted} {status.days} {status.usage} {cluster.judge.at_risk()}",
        )
    except InvariantError as error:
        cluster.judge.require(False, "invariant", error)
    for host in cluster.network.hosts.values():
        for duty in host.duties:
            cluster.judge.require(not duty.done(), "progress", f"a node's duty ended: {duty}")
    await asyncio.sleep(10)
    elections = [host.node.election for host in cluster.network.hosts.values() if host.node.election]
    leading = sum(bool(election.coordinator) for election in elections)
    cluster.judge.require(leading <= 1, "progress", "a deposed coordinator never steps down")
    cluster.judge.tally += cluster.network.tally
    return cluster.judge
