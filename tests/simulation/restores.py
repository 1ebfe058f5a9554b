"""A schedule in which the catalog is lost or rolled back under load, and restored while faults strike."""

import asyncio
import logging
import random
from contextlib import suppress

from hypersum.cluster import api
from hypersum.cluster.config import Settings
from hypersum.cluster.control.state import HALTED
from hypersum.errors import HypersumError, InvariantError
from hypersum.plan import records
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

    def on_restored(self):
        self.restoring, self._days, self._ledgers, self._named = False, {}, {}, None
        # An old catalog or backup brings back the receipts of a deleted day, though not its blobs.
        self._deleted = {blob for blob in self._deleted if not self.deletions[blob[:10]]}
        keys = (key.decode() for key in self._stored.sealed)
        self._committed({key: self._stored.get(key) for key in keys})


class Restored(Operated):
    async def request(self, call, after_s):
        await asyncio.sleep(after_s)
        with suppress(HypersumError):
            await self.ask_once(call)

    async def restore(self, backup):
        while True:
            try:
                return await self.ask(api.Restore(backup))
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

    async def schedule(self):
        await self.start_all()
        network, judge = self.network, self.judge
        network.late, network.lost, network.doubled = (random.choice([0, 0.005, 0.03]) for _ in range(3))
        files = self.files + random.choices(self.files, k=6)
        kinds = random.choices([api.Publish, api.Rebuild, api.Delete], (4, 1, random.choice([0, 4])), k=10)
        clients = [self.send(file, random.uniform(0, LOAD_S)) for file in files]
        clients += [self.request(kind(random.choice(self.days)), random.uniform(0, LOAD_S)) for kind in kinds]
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

        storming = asyncio.ensure_future(storm())
        async with asyncio.timeout(RECOVERY_S):
            await self.restore(backup)
            judge.require(
                not records.decode(self.stored.get(HALTED), str), "restore", "it left the cluster halted"
            )
            judge.on_restored()
            await storming
            for day, before in self.before.items():
                # Nobody asks again: a day that was published must come back so.
                while not judge.deletions[day] and (not judge.day(day).publication or judge.day(day).awaited):
                    await asyncio.sleep(1)
                if not judge.deletions[day]:
                    judge.on_published(day, longest(before))
            await working
            await self.heal(may_have_lost=any(judge.deletions.values()))


def _is_unexpected(record):
    return "the catalog has gone backwards" not in record.getMessage()


async def run():
    logging.getLogger("hypersum.cluster.control.heartbeat").addFilter(_is_unexpected)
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
    cluster = Restored(files, zones, settings, judge=RestoreJudge)
    return await judged(cluster, cluster.schedule())
