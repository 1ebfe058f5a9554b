"""A schedule past the tolerated losses: an operator salvages, gives up and deletes days, under ambush.

An ambush comes within moments of the operator's call, or at one of the writes that follow from it. It strikes
the coordinator, or brings back the machines that were given up on, or sends a file again.
"""

import asyncio
import random
from contextlib import suppress
from functools import partial

from hypersum.control.state.tables import MEMBERS
from hypersum.errors import HypersumError, InvariantError, NotFound
from hypersum.plan import records
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import JOURNAL, folder_of
from tests.simulation.captures import DAY, FORMS, draw_files, draw_forks, file_of
from tests.simulation.copies import Thing
from tests.simulation.judge import Judge, names
from tests.simulation.whole_nodes import RECOVERY_S, Cluster, draw_piece_bytes, judged

OPERATING_S = 40
WRITES = (".receipts", ".tile", ".manifest")


class LossJudge(Judge):
    """A day may go: but only one that is published, or that can't be."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.on_write = lambda name: None
        self.named_lost = set()  # Receipts that were ever without a capture on the machines in service.
        self._away = set()

    def written(self, node, name, data, synced):
        super().written(node, name, data, synced)
        self.on_write(name)

    def held(self):
        disks = self.copies.disks
        return {name for node, disk in disks.items() if node not in self._away for name in disk.blobs}

    def lost(self, receipts):
        held = self.held()
        return [
            r for r in receipts if not r.stored or not all(t.is_in(held) for t in Thing.of_capture(r.stored))
        ]

    def _is_unlisted(self, day):
        """Only its manifest names the lists of the receipts that have left the catalog."""
        refs = (day.newest.manifest.ref, *self.lists_of(day.newest)) if day.archived else ()
        return not {ref.blob for ref in refs} <= self.held()

    def _is_sound(self, day):
        return day.newest and self.blobs_of(day.newest) <= self.held()

    def is_hopeless(self, name):
        """Nothing heals lost receipts, or a lost matrix whose captures are no longer kept."""
        day = self.day(name)
        return self._is_unlisted(day) or (day.expired and not self._is_sound(day))

    def _committed(self, puts):
        # A machine is gone from the commit that gives up on it, until after the one that takes it back.
        members = [records.decode(data, api.Member) for key, data in puts.items() if key.startswith(MEMBERS)]
        self._away |= {member.id for member in members if member.state != "in"}
        days = self.days
        super()._committed(puts)
        if members or self.days is not days:
            self.note_losses()
        self._away -= {member.id for member in members if member.state == "in"}

    def note_losses(self):
        lost = [receipt for name in self.days for receipt in self.lost(self.kept(name))]
        self.named_lost.update(receipt.id for receipt in lost)
        self.unkept.update(names(lost))

    def know(self, files):
        self._files |= {file.name: file for file in files}

    def on_salvaged(self, reply):
        self.tally["salvages that leave out a capture"] += bool(reply.left_out)
        sound = {capture.receipt for capture in reply.left_out} - self.named_lost
        self.require(not sound, "salvage", f"it left out {sound}, which were never lost")

    def _may_lose_coverage(self, before):
        return not before.publication and not self._is_sound(before)

    def _check_change(self, before, had, day):
        self._check_onward(before, had, day)
        if day.deleted == before.deleted:
            return
        self.require(not day.snapshots, "deletion", f"{day.day} lost receipts, and kept a matrix")
        if before.published == before.receipts:
            self.tally["days deleted"] += 1
            return
        self.tally["days given up"] += 1
        sound, held = self._is_sound(before), self.held()
        needed = [
            r for n, r in enumerate(had, 1) if not sound or n > before.included or n in before.newest.left_out
        ]
        gone = [*had[: 0 if sound else before.expired], *self.lost(needed)]
        lacking = [r for r in gone if not _leaves(r) <= held or r in had[: before.expired] or r.first]
        stuck = lacking or self._is_unlisted(before)
        self.require(stuck, "P1", f"{day.day} was given up, though it could be published")


def _leaves(receipt):
    return {leaf.ref.blob for piece in receipt.segment.pieces for leaf in piece.leaves}


class Operated(Cluster):
    def __init__(self, *arguments, judge=LossJudge, **options):
        super().__init__(*arguments, cores=random.choices([1, 2, 4], k=3), judge=judge, **options)
        self.days = sorted({day for file in self.files for day in file.days})
        self.owed = []  # Each acknowledged file, with each day's tombstone when it was sent.
        self.away, self.ambushes, self.sending = [], [], []

    def tombstones(self):
        return {day: self.judge.day(day).deleted for day in self.days}

    async def send_once(self, file, form=None):
        tombstones = self.tombstones()
        if isinstance(answer := await super().send_once(file, form), Ack):
            self.owed.append((file, tombstones))
        return answer

    def owed_in(self, day):
        deleted = self.judge.day(day).deleted
        return [file for file, then in self.owed if day in file.days and then[day] >= deleted]

    def lose(self):
        """Lose some uploads, some whole disks, or for a while every worker."""
        way = random.choice(["uploads", "uploads", "disks", "machines", "machines"])
        self.judge.tally[f"lost {way}"] += 1
        if way == "uploads":
            receipts = [receipt for day in self.days for receipt in self.judge.kept(day)]
            parts = [receipt.segment.upload for receipt in receipts if random.random() < 0.3]
            parts += [part for part in WRITES if random.random() < 0.4]
            self.lose_everywhere(*parts)
        elif way == "disks":
            for member in random.sample(self.members, len(self.members) - random.randint(1, 3)):
                self.disks[member].swap({})
        else:
            for member in self.members[:3]:
                self.disks[member].swap({})
            for member in set(self.members[3:]) - set(self.away):
                self.host(member).kill(silent=True)
            self.away = self.members[3:]
        self.judge.note_losses()

    def bring_back(self):
        away, self.away = self.away, []
        for member in away:
            self.start(member)

    async def ambush(self, heals=True):
        if part := random.choice([None, None, *WRITES]):
            wrote = asyncio.Event()
            self.judge.on_write = lambda name: part in name and wrote.set()
            with suppress(TimeoutError):
                await asyncio.wait_for(wrote.wait(), 5)
        await asyncio.sleep(10 ** random.uniform(-3.5, -1))
        strikes = [self.crash, self.pause, self.cut_off, self.stall_catalog]
        way = random.choice(strikes + ["return", "send", "send"] * heals)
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
        day = random.choice(self.days)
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
            self.judge.on_salvaged(reply)

    async def lose_one_capture(self):
        """Send three new files, and lose one of them with the matrix. Return its receipt, and the files."""
        judge, files = self.judge, [file_of(200 + n, start_s=3600, packets=3) for n in range(3)]
        judge.know(files)
        self.days = sorted({DAY, *self.days})
        for file in random.sample(files, len(files)):
            await self.send(file)
        while judge.day(DAY).included < judge.day(DAY).receipts:
            await asyncio.sleep(0.5)
        (receipt,) = (receipt for receipt in judge.kept(DAY) if receipt.name == files[0].name)
        self.lose_everywhere(receipt.segment.upload, ".tile")
        judge.note_losses()
        return receipt, files

    async def salvage_patiently(self):
        """`operate` seldom sees a salvage end. So every schedule closes with one that must, under ambush."""
        judge, network = self.judge, self.network
        receipt, (lost, *sound) = await self.lose_one_capture()
        while not any(usage.lost for usage in (await self.ask(api.GetStatus())).usage):
            await asyncio.sleep(0.5)

        async def salvaged():
            while True:  # While a node is silent, the old matrix may be on it, and then that one stands.
                try:
                    if (reply := await self.ask(api.Salvage(DAY))).left_out:
                        return reply
                except HypersumError as error:
                    judge.require("is known to be lost" in str(error), "salvage", error)
                await asyncio.sleep(0.5)

        network.late, network.lost, network.doubled = (random.choice([0, 0.005, 0.03]) for _ in range(3))
        salvaging = asyncio.ensure_future(salvaged())
        await self.ambush(heals=False)
        network.late = network.lost = network.doubled = 0
        judge.on_salvaged(reply := await salvaging)
        left_out = [capture.receipt for capture in reply.left_out]
        judge.require(left_out == [receipt.id], "salvage", f"it left out {left_out}, not {receipt.id}")
        judge.require(not judge.lacking(DAY, sound), "salvage", f"{DAY} lacks a sound capture")
        if random.random() < 0.5:
            await self.give_up(DAY, lambda: judge.day(DAY).receipts)
        await self.send(lost)
        await self.is_complete()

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
        for day in self.days:
            await self.give_up(day, partial(self.judge.is_hopeless, day))

    async def give_up(self, day, is_there):
        while is_there():
            for call in api.Publish(day), api.Delete(day, give_up=True):
                with suppress(HypersumError):
                    await self.ask_once(call)
                await asyncio.sleep(1)

    async def schedule(self):
        self.forms = FORMS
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
        async with asyncio.timeout(RECOVERY_S):
            await self.salvage_patiently()

    async def heal(self, may_have_lost=True):
        await self.give_up_the_hopeless()
        # First only what is lost, since sending the rest would hide its loss.
        lost = names(receipt for day in self.days for receipt in self.judge.lost(self.judge.kept(day)))
        self.judge.require(may_have_lost or not lost, "P1", "a capture is lost, though few disks were")
        await asyncio.gather(*self.sending, *(self.send(file) for file in self.files if file.name in lost))
        await self.is_complete()
        await self.send_all_and_delete()
        while any(folder_of(blob) != JOURNAL for blob in self.judge.held()):
            await asyncio.sleep(1)

    async def send_all_and_delete(self):
        await asyncio.gather(*map(self.send, self.files))
        await self.is_complete()
        await self.all_copies_are_back()
        for day in self.days:
            while self.judge.day(day).awaited:  # A rebuild that was asked for earlier may still be owed.
                await asyncio.sleep(1)
            with suppress(NotFound):
                await self.ask(api.Delete(day))


async def run():
    settings = Settings(
        keep_versions_s=random.choice([0, 5]),
        keep_snapshots_s=0,
        give_up_node_s=4,
        audit_every_s=random.choice([1, 5]),
        data_stripes=random.choice([1, 4, 4]),
        tile_cells=32,
    )
    files = draw_files(random.randint(3, 6), midnight=True) + draw_forks(random.choice([0, 0, 3]))
    zones = ("abc" * 3)[: random.randint(5, 7)]
    cluster = Operated(files, zones, settings, piece_bytes=draw_piece_bytes(files))
    return await judged(cluster, cluster.schedule())
