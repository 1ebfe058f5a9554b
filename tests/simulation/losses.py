"""A schedule past the tolerated losses: an operator salvages, gives up and deletes days, under ambush.

An ambush comes within moments of the operator's call, or at one of the writes that follow from it. It strikes
the coordinator, or brings back the machines that were given up on, or sends a file again.
"""

import asyncio
import random
from collections import Counter
from contextlib import suppress
from dataclasses import replace

from hypersum.errors import HypersumError, InvariantError, NotFound
from hypersum.plan import records
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blobs import owner_of
from tests.simulation.captures import draw_files, truth
from tests.simulation.judge import Judge, capture_blobs
from tests.simulation.whole_nodes import RECOVERY_S, Cluster, judged

OPERATING_S = 40
WRITES = (".archive", ".tile", ".manifest")


class LossJudge(Judge):
    """Receipts may be renumbered, and a day may go: but only one that is published, or that can't be."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.disks, self.on_write = {}, lambda name: None
        self.deletions = Counter()  # For each day.
        self.uneven = False  # Whether one day may have been deleted without the other.
        self.named_lost = set()  # Receipts that were ever without a capture on the machines in service.
        self._ledgers, self._away = {}, set()

    def written(self, node, name, data, synced):
        super().written(node, name, data, synced)
        self.on_write(name)

    def held(self):
        return {name for node, disk in self.disks.items() if node not in self._away for name in disk.blobs}

    def lost(self, receipts):
        held = self.held()
        return [receipt for receipt in receipts if not _survives(receipt, held)]

    def is_hopeless(self, name):
        """Nothing heals lost receipts, or a lost matrix whose captures are no longer kept."""
        day, held = self.day(name), self.held()
        unlisted = day.archive and day.archive.ref.blob not in held
        return unlisted or (
            day.expired and day.newest and not self._snapshots[day.newest.manifest][1] <= held
        )

    def _committed(self, puts):
        # A machine is gone from the commit that gives up on it, until after the one that takes it back.
        members = [
            records.decode(data, api.Member) for key, data in puts.items() if key.startswith("member/")
        ]
        self._away |= {member.id for member in members if member.state != "in"}
        super()._committed(puts)
        if self._named is None or members:
            self._ledgers = {name: self.receipts(name) for name in self._days}
        self.note_losses()
        self._away -= {member.id for member in members if member.state == "in"}

    def note_losses(self):
        self.named_lost |= {r.id for receipts in self._ledgers.values() for r in self.lost(receipts)}

    def _check_deletions(self):
        if self._named is None:
            self._ledgers = {name: self.receipts(name) for name in self._days}
        super()._check_deletions()

    def _check_change(self, before, day):
        name, had, held = day.day, self._ledgers.get(day.day, []), self.held()
        sound = before.newest and self._snapshots[before.newest.manifest][1] <= held
        if {r.id for r in had} <= {r.id for r in self.receipts(name)}:
            self.tally["renumberings"] += [r.id for r in had] != [r.id for r in self.receipts(name)][
                : len(had)
            ]
            if before.publication or sound:
                super()._check_change(before, day)
            return
        self.deletions[name] += 1
        self.uneven = True
        self.require(not day.snapshots, "deletion", f"{name} lost receipts, and kept a matrix")
        if before.published == before.receipts:
            self.tally["days deleted"] += 1
            return
        self.tally["days given up"] += 1
        needed = had[before.included if sound else 0 :]
        lacking = [r for r in self.lost(needed) if not (r.packs and {p.blob for p in r.packs} <= held)]
        unlisted = before.archive and before.archive.ref.blob not in held
        self.require(lacking or unlisted, "P1", f"{name} was given up, though it could be published")

    def _truth(self, name, snapshot, files):
        """A salvage may leave out an early copy of a file, and so what its longer self skipped."""
        if snapshot.version:
            return super()._truth(name, snapshot, files)
        skips = (receipt.census.skipped for receipt in self.receipts(name))
        parts = (
            replace(file, stream=at, packets=file.packets[skip:])
            for at, (file, skip) in enumerate(zip(files, skips, strict=False))
        )
        return truth(list(parts), name)

    def on_ack(self, file, zones):
        """`Operated.send_once` knows whether a deletion has raced it."""
        self.tally["acknowledgements"] += 1
        self.acknowledged.append(file)

    def on_refusal(self, file, error):
        """A growing file across midnight may be refused once one of its days is deleted, until both are."""
        versions = [other for other in self._files.values() if other.stream == file.stream]
        if len(versions) > 1 and len(file.days) > 1 and self.uneven and "was deleted" in str(error):
            self.tally["refusals after a deletion"] += 1
        else:
            super().on_refusal(file, error)


def _survives(receipt, held):
    whole, *stripes = [blob in held for blob in capture_blobs(receipt.stored)] or [False]
    return whole or (bool(stripes) and stripes.count(False) <= 1)


class Operated(Cluster):
    def __init__(self, *arguments, judge=LossJudge):
        super().__init__(*arguments, cores=random.choices([1, 2, 4], k=3), judge=judge)
        self.judge.disks = {member.id: disk for member, disk in self.disks.items()}
        self.days = sorted({day for file in self.files for day in file.days})
        self.owed = []  # Each acknowledged file, with how often each day had been deleted when it was sent.
        self.away, self.ambushes, self.sending = [], [], []

    async def send_once(self, file, wrap=bytes):
        deletions = self.judge.deletions.copy()
        if isinstance(answer := await super().send_once(file, wrap), Ack):
            self.owed.append((file, deletions))
        return answer

    def owed_in(self, day):
        return [
            file for file, then in self.owed if day in file.days and then[day] == self.judge.deletions[day]
        ]

    def lose(self):
        """Lose some uploads, some whole disks, or for a while every worker."""
        way = random.choice(["uploads", "uploads", "disks", "machines", "machines"])
        self.judge.tally[f"lost {way}"] += 1
        if way == "uploads":
            receipts = [r for day in self.days for r in self.judge.receipts(day) if r.stored]
            parts = [owner_of(r.stored.whole.blob) for r in receipts if random.random() < 0.3]
            parts += [part for part in WRITES if random.random() < 0.4]
            for disk in self.disks.values():
                disk.blobs = {
                    n: blob for n, blob in disk.blobs.items() if not any(part in n for part in parts)
                }
        elif way == "disks":
            for member in random.sample(self.members, len(self.members) - random.randint(1, 3)):
                self.disks[member].blobs = {}
        else:
            for member in self.members[:3]:
                self.disks[member].blobs = {}
            for member in set(self.members[3:]) - set(self.away):
                self.host(member).kill(silent=True)
            self.away = self.members[3:]
        self.judge.note_losses()

    def bring_back(self):
        away, self.away = self.away, []
        for member in away:
            self.start(member)

    async def ambush(self):
        if part := random.choice([None, None, *WRITES]):
            wrote = asyncio.Event()
            self.judge.on_write = lambda name: part in name and wrote.set()
            with suppress(TimeoutError):
                await asyncio.wait_for(wrote.wait(), 5)
        await asyncio.sleep(10 ** random.uniform(-3.5, -1))
        way = random.choice(
            [self.crash, self.pause, self.cut_off, self.stall_catalog, "return", "send", "send"]
        )
        if way == "return":
            self.bring_back()
        elif way == "send":
            self.sending.append(asyncio.ensure_future(self.send(random.choice(self.files))))
        else:
            hosts = {m: host for m in self.members[:3] if not (host := self.host(m)).process.dead}
            for member, host in hosts.items():
                if host.node.election.coordinator and not host.process.paused:
                    self.judge.tally[way.__name__] += 1
                    return await way(member, random.choice([0.1, 1, 3, 6]))

    async def operate(self):
        day, judge = random.choice(self.days), self.judge
        calls = [
            api.Salvage(day),
            api.Delete(day, give_up=True),
            api.Publish(day),
            api.Rebuild(day),
            api.Delete(day),
        ]
        (call,) = random.choices(calls, (6, 3, 3, 0.5, 0.5))
        if random.random() < 0.35:
            self.ambushes.append(asyncio.ensure_future(self.ambush()))
        try:
            reply = await self.ask_once(call)
        except InvariantError:
            raise
        except HypersumError:
            return
        if isinstance(reply, api.Salvaged):
            judge.tally["salvages that leave out a capture"] += bool(reply.left_out)
            sound = {capture.receipt for capture in reply.left_out} - judge.named_lost
            judge.require(not sound, "salvage", f"it left out {sound}, which were never lost")

    async def is_complete(self):
        for day in self.days:
            if (owed := self.owed_in(day)) and not self.judge.day(day).receipts:
                self.judge.require(False, "P1", f"{day} has no receipt, though a file of it was acknowledged")
            elif owed:
                goal = await self.ask(api.Publish(day))
                while not goal.is_reached(await self.ask(api.GetDay(day, goal))):
                    pass
                self.judge.on_published(day, owed)

    async def give_up_the_hopeless(self):
        """The next day must be published or given up first."""
        for at, day in enumerate(self.days):
            while self.judge.is_hopeless(day):
                for other in self.days[at:]:
                    for call in api.Publish(other), api.Delete(other, give_up=True):
                        with suppress(HypersumError):
                            await self.ask_once(call)
                        await asyncio.sleep(1)

    async def schedule(self):
        await self.start_all()
        network, loop = self.network, asyncio.get_running_loop()
        for file in random.sample(self.files, len(self.files) * 3 // 4):
            await self.send(file, random.choice([0, 0, 0, 2]))
            if random.random() < 0.05:
                await self.ask(api.Publish(file.days[-1]))
        network.late, network.lost, network.doubled = (random.choice([0, 0.005, 0.03]) for _ in range(3))
        self.lose()
        end_s = loop.time() + OPERATING_S
        while loop.time() < end_s:
            await asyncio.sleep(random.expovariate(1))
            await self.operate()
            if random.random() < 0.01:
                self.lose()
        await asyncio.gather(*self.ambushes)
        network.late = network.lost = network.doubled = 0
        self.bring_back()

        async with asyncio.timeout(RECOVERY_S):
            await asyncio.sleep(15)
            await self.heal()

    async def heal(self, may_have_lost=True):
        await self.give_up_the_hopeless()
        # First only what is lost, since sending the rest would hide its loss.
        kept = [receipt for day in self.days for receipt in self.judge.receipts(day) if receipt.stored]
        lost = {receipt.census.digest for receipt in self.judge.lost(kept)}
        self.judge.require(may_have_lost or not lost, "P1", "a capture is lost, though few disks were")
        await asyncio.gather(*self.sending, *(self.send(f) for f in self.files if f.digest in lost))
        await self.is_complete()
        await self.send_all_and_delete()
        if self.judge.tally["refusals after a deletion"]:
            self.judge.uneven = False
            await self.send_all_and_delete()
        markers = sorted(f"{day}.deleted" for day in +self.judge.deletions)
        while sorted(name[:10] + name[name.index(".") :] for name in self.judge.held()) != markers:
            await asyncio.sleep(1)

    async def send_all_and_delete(self):
        await asyncio.gather(*map(self.send, self.files))
        await self.is_complete()
        await self.all_copies_are_back()
        for day in self.days:
            with suppress(NotFound):
                await self.ask(api.Delete(day))


async def run():
    settings = Settings(
        keep_versions_s=random.choice([0, 5]),
        keep_snapshots_s=0,
        give_up_node_s=4,
        audit_every_s=random.choice([1, 5]),
        data_stripes=random.choice([1, 2, 4]),
        tile_cells=32,
    )
    cluster = Operated(
        draw_files(random.randint(3, 6), midnight=True), ("abc" * 3)[: random.randint(5, 7)], settings
    )
    return await judged(cluster, cluster.schedule())
