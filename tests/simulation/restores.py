"""A schedule in which the catalog is lost or rolled back under load, and restored while faults strike."""

import asyncio
import logging
import random
from collections import Counter
from contextlib import suppress

from hypersum.control.state import HALTED
from hypersum.errors import HypersumError, InvariantError
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import draw_files, longest
from tests.simulation.losses import LossJudge, Operated
from tests.simulation.whole_nodes import RECOVERY_S, judged

LOAD_S = 20


class RestoreJudge(LossJudge):
    """A catalog that has gone backwards binds nothing. The restored one must hold all that was promised."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.restoring = False

    def _committed(self, puts):
        if not self.restoring:
            super()._committed(puts)

    def _check_deletions(self):
        if not self.restoring:
            super()._check_deletions()

    def on_restored(self, in_doubt=()):
        self.restoring, self._days, self._ledgers, self._named = False, {}, {}, None
        # A deletion that was never answered may be undone, though some of its blobs are gone.
        self._deleted = {blob for blob in self._deleted if blob[:10] not in in_doubt}
        keys = (key.decode() for key in self._stored.sealed)
        self._committed({key: self._stored.get(key) for key in keys})


class Restored(Operated):
    def __init__(self, *arguments):
        super().__init__(*arguments, judge=RestoreJudge)
        self.confirmed = Counter()  # How many deletions of each day the operator knows of.
        self.may_be_absent, self.restored = 0, asyncio.Event()
        self.tries = []  # Each file that was sent, with each day's deletions by the time that it ended.

    async def send_once(self, file, wrap=bytes):
        self.tries.append(attempt := [file, self.judge.deletions])
        answer = await super().send_once(file, wrap)
        attempt[1] = self.judge.deletions.copy()
        return answer

    def check_nothing_is_back(self, day):
        since = {file.digest for file, then in self.tries if then[day] == self.judge.deletions[day]}
        back = [receipt.id for receipt in self.judge.receipts(day) if receipt.census.digest not in since]
        self.judge.require(not back, "deletion", f"{back} of the deleted {day} are back")

    async def request(self, call, after_s):
        await asyncio.sleep(after_s)
        with suppress(HypersumError):
            before = self.judge.deletions[call.day]
            if isinstance(await self.ask_once(call), api.Deletion):
                self.confirmed[call.day] = max(self.confirmed[call.day], before + 1)

    async def restore(self, backup):
        while True:
            try:
                return await self.ask(api.Restore(backup, without=self.may_be_absent))
            except InvariantError:
                raise
            except HypersumError:
                await asyncio.sleep(1)

    async def lose_the_catalog(self, left):
        for member in self.members[:3]:
            self.host(member).kill(silent=False)
        await asyncio.sleep(5)  # Until no commit is on its way.
        self.judge.restoring, self.stored.sealed = True, left
        self.before = {day: self.judge.covered(day) for day in self.days if self.judge.day(day).publication}
        for member in self.members[:3]:
            self.start(member)
        async with asyncio.timeout(60):
            while not (await self.ask(api.GetStatus())).halted:
                await asyncio.sleep(0.2)

    async def drain(self, member):
        while True:
            with suppress(HypersumError):
                if await self.ask(api.Drain(member.id)):
                    return
            await asyncio.sleep(0.5)

    async def retire(self, member, after_s):
        await asyncio.sleep(after_s)
        await self.drain(member)
        self.host(member).kill(silent=True)
        self.disks[member].blobs = {}
        await self.restored.wait()
        # An old catalog or backup has it in service, and other drains would wait for its copies.
        if member.id in {known.id for known in (await self.ask(api.GetStatus())).roster.members}:
            await self.drain(member)

    async def schedule(self, retirements):
        await self.start_all()
        retiring = [self.members.pop(random.randrange(3, len(self.members))) for _ in range(retirements)]
        network, judge = self.network, self.judge
        network.late, network.lost, network.doubled = (random.choice([0, 0.005, 0.03]) for _ in range(3))
        files = self.files + random.choices(self.files, k=6)
        kinds = random.choices([api.Publish, api.Rebuild, api.Delete], (4, 1, random.choice([0, 4])), k=10)
        clients = [self.send(file, random.uniform(0, LOAD_S)) for file in files]
        clients += [self.request(kind(random.choice(self.days)), random.uniform(0, LOAD_S)) for kind in kinds]
        clients += [self.retire(member, random.uniform(0, LOAD_S / 2)) for member in retiring]
        working = asyncio.gather(*clients)
        await asyncio.sleep(random.uniform(0, LOAD_S / 2))
        backup = random.choice([{}, await self.ask(api.Backup())])
        await asyncio.sleep(random.uniform(0, LOAD_S / 4))
        old = random.choice([{}, dict(self.stored.sealed)])
        await asyncio.sleep(random.uniform(3, LOAD_S / 2))
        await self.lose_the_catalog(old)

        async def storm():
            await asyncio.gather(
                *(self.strike(10 ** random.uniform(-2, 0.5)) for _ in range(random.randrange(4)))
            )
            await asyncio.sleep(LOAD_S)
            network.late = network.lost = network.doubled = 0
            if retiring:  # Only once all the others are heard may the operator give up on so many.
                await asyncio.sleep(10)
                self.may_be_absent = len(retiring)

        storming = asyncio.ensure_future(storm())
        async with asyncio.timeout(RECOVERY_S):
            await self.restore(backup)
            judge.require(
                not records.decode(self.stored.get(HALTED), str), "restore", "it left the cluster halted"
            )
            judge.on_restored(in_doubt := judge.deletions - self.confirmed)
            for day in judge.deletions.keys() - in_doubt.keys():
                self.check_nothing_is_back(day)
            await storming
            self.restored.set()
            for day, before in self.before.items():
                # Nobody asks again: a day that was published must come back so.
                while not judge.deletions[day] and (not judge.day(day).publication or judge.day(day).awaited):
                    await asyncio.sleep(1)
                if not judge.deletions[day]:
                    judge.on_published(day, longest(before))
            await working
            await self.heal(may_have_lost=bool(in_doubt))


def _is_unexpected(record):
    return "the catalog has gone backwards" not in record.getMessage()


async def run(retirements=0):
    logging.getLogger("hypersum.control.heartbeat").addFilter(_is_unexpected)
    settings = Settings(
        keep_captures_s=random.choice([0, 3, 10**6]),
        keep_versions_s=random.choice([0, 5]),
        keep_snapshots_s=0,
        give_up_node_s=random.choice([4, 300]),
        audit_every_s=2,
        data_stripes=random.choice([1, 2, 4]),
        tile_cells=32,
    )
    files, zones = draw_files(random.randint(3, 6), midnight=True), ("abc" * 3)[: random.choice([4, 6, 7])]
    zones += ("abc" * 4)[len(zones) :][:retirements]
    cluster = Restored(files, zones, settings)
    return await judged(cluster, cluster.schedule(retirements))


async def run_with_drains():
    return await run(random.randint(1, 3))
