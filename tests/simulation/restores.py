"""A schedule in which the catalog is lost or rolled back under load, and restored while faults strike."""

import asyncio
import logging
import random
import re
from collections import Counter
from contextlib import suppress
from unittest.mock import patch

from hypersum.control.coordinator import ADVISORY
from hypersum.control.restore.restored import RESTORING
from hypersum.control.restore.survey import COMMIT_MARGIN
from hypersum.control.state.machine import HALTED
from hypersum.errors import HypersumError, InvariantError
from hypersum.node.storage import TINY_CLUSTER
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, Settings
from hypersum.store import layout
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head
from tests.simulation.captures import FORMS, draw_files, draw_forks
from tests.simulation.losses import LossJudge, Operated
from tests.simulation.whole_nodes import RECOVERY_S, draw_piece_bytes, judged

LOAD_S = 20


class RestoreJudge(LossJudge):
    """A catalog that has gone backwards binds nothing. The restored one must hold all that was promised."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.restoring, self._rewritten, self._lost_at = False, False, 0
        self.on_rewrite = lambda: None
        self._promises = []  # The days and their receipts, as they were before each call that was answered.

    def on_loss(self):
        self.restoring, self._named = True, {}
        self._lost_at = decode_head(self._stored.get(HEAD)).commit

    def on_answer(self, days, ledgers):
        self._promises.append((days, ledgers))

    def _committed(self, puts):
        if not self.restoring:
            return super()._committed(puts)
        rewriting = decode_head(puts[HEAD]).commit > self._lost_at + COMMIT_MARGIN // 2
        halted = records.decode(puts[HALTED], str) if HALTED in puts else None
        if self._rewritten and halted == "":
            self.on_restored()
        self._rewritten = halted == RESTORING or (self._rewritten and halted is None)
        if rewriting or any(key.startswith(layout.RECEIPTS) for key in puts):
            self.on_rewrite()

    def on_restored(self):
        self.tally["restores"] += 1
        self.restoring, self.days, self.ledgers = False, {}, {}
        entries = {key.decode(): self._stored.get(key.decode()) for key in self._stored.sealed}
        # A version of which nobody was told may be lost, and its number used again.
        last = {name: day.last_version for name, day in layout.days(entries).items()}
        self._versions = {key: root for key, root in self._versions.items() if key[1] <= last.get(key[0], 0)}
        with patch.object(self, "_check_change"), patch.object(self, "_check_parts"):
            super()._committed(entries)
        for name in self.days:  # Only now, since it must know which other days were deleted.
            self._check_parts(name, 0, {})
        for days, ledgers in self._promises:
            for name, day in days.items():
                self._check_onward(day, ledgers[name], self.day(name))

    def on_ack(self, file, ack, began_s, days):
        self.require(not self.restoring, "restore", f"{file.name} is acknowledged by a false catalog")
        super().on_ack(file, ack, began_s, days)


class Restored(Operated):
    def __init__(self, *arguments, judge=RestoreJudge, **options):
        super().__init__(*arguments, judge=judge, **options)
        # The simulated catalog stands for three members of etcd.
        asyncio.get_running_loop().patches.enter_context(patch.object(ClusterConfig, "quorum", 2))
        logging.getLogger("hypersum.control.nodes.heartbeat").addFilter(_is_unexpected)
        self.may_be_absent = 0  # How many nodes the operator gives up, if a refusal asks for no more.
        self._overridden = False
        self.deleted = Counter()  # The least tombstone that each day must have, by the operator's knowledge.

    async def ask_once(self, call):
        judge = self.judge
        before, restoring = (judge.days, judge.ledgers), judge.restoring
        restores, reply = judge.tally["restores"], await super().ask_once(call)
        if (
            call.in_halt != "any"
            and not isinstance(call, (api.GetStamp, *ADVISORY))
            and not restoring
            and restores == judge.tally["restores"]
        ):
            judge.on_answer(*before)
        return reply

    async def request(self, call, after_s):
        await asyncio.sleep(after_s)
        with suppress(HypersumError):
            before = self.judge.day(call.day)
            if isinstance(await self.ask_once(call), api.Deletion):
                self.deleted[call.day] = max(self.deleted[call.day], before.deleted + 1)

    async def restore(self, backup=None):
        judge, without = self.judge, 0
        while judge.restoring:
            try:
                days = await self.ask(api.Restore(backup or {}, without))
                judge.require(not judge.restoring, "restore", "it left the cluster halted")
                doubtful = any(day.doubtful for day in days)
                judge.require(self._overridden or not doubtful, "restore", "it marks days with no override")
                break
            except InvariantError:
                raise
            except HypersumError as error:
                asked = re.search(r"--without (\d+)", str(error))
                if asked and int(asked[1]) <= self._excused():
                    without, self._overridden = int(asked[1]), True
                    judge.tally["overrides"] += 1
                await asyncio.sleep(1)
        for day, least in self.deleted.items():
            judge.require(judge.day(day).deleted >= least, "deletion", f"the deleted {day} is back")

    def _excused(self):
        """In a tiny cluster, two control nodes whose disks are spoiled may have held the journal's end."""
        tiny = len(self.members) <= TINY_CLUSTER and sum(member.control for member in self.spoiled) >= 2
        return self.may_be_absent + len(self.spoiled) * tiny

    async def lose_the_catalog(self, left, change_disk=lambda disk: None):
        for member in self.members[:3]:
            self.host(member).kill(silent=False)
        await asyncio.sleep(5)  # Until no commit is on its way.
        self.judge.on_loss()
        self.stored.sealed = left
        for member in self.members[:3]:
            change_disk(self.disks[member])
            self.start(member)
        try:  # The minute below begins once a coordinator answers.
            async with asyncio.timeout(RECOVERY_S):
                if (await self.ask(api.GetStatus())).halted:
                    return
        except TimeoutError:
            self.judge.require(False, "progress", "no coordinator answers after the loss of the catalog")
        try:
            async with asyncio.timeout(60):
                while not (await self.ask(api.GetStatus())).halted:
                    await asyncio.sleep(0.2)
        except TimeoutError:  # No node saw a later commit, so the old catalog must keep every promise itself.
            self.judge.tally["catalogs that lacked nothing"] += 1
            self.judge.on_restored()

    async def crash_in_restore(self, commits, lasting_s):
        """Kill the coordinator at one of the commits that write the restored catalog, or at the last."""
        judge, reached = self.judge, asyncio.Event()
        judge.on_rewrite = lambda: reached.set() if next(left, None) is None or not judge.restoring else None
        left = iter(range(commits - 1))
        await reached.wait()
        member = self.members[int(decode_head(self.stored.get(HEAD)).writer)]
        if not self.host(member).process.dead:
            judge.tally["crashes in a restore"] += 1
            await self.crash(member, lasting_s)

    async def drain(self, member):
        while True:
            with suppress(HypersumError):
                if await self.ask(api.Drain(member.id)):
                    return
            await asyncio.sleep(0.5)

    async def retire(self, member, after_s=0):
        await asyncio.sleep(after_s)
        await self.drain(member)
        self.host(member).kill(silent=True)
        self.disks[member].swap({})

    async def schedule(self, retirements):
        self.forms = FORMS
        await self.start_all()
        retiring = [self.members.pop(random.randrange(3, len(self.members))) for _ in range(retirements)]
        network = self.network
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
            await storming
            await working
            await self.heal(may_have_lost=False)


def _is_unexpected(record):
    return "the catalog has gone backwards" not in record.getMessage()


async def run(retirements=0):
    settings = Settings(
        keep_captures_s=random.choice([0, 3, 10**6]),
        keep_versions_s=random.choice([0, 5]),
        keep_snapshots_s=0,
        give_up_node_s=random.choice([4, 300]),
        audit_every_s=2,
        data_stripes=random.choice([1, 4, 4]),
        tile_cells=32,
    )
    files, zones = draw_files(random.randint(3, 6), midnight=True), ("abc" * 3)[: random.choice([4, 6, 7])]
    files += draw_forks(random.choice([0, 3]))
    zones += ("abc" * 4)[len(zones) :][:retirements]
    cluster = Restored(files, zones, settings, piece_bytes=draw_piece_bytes(files))
    return await judged(cluster, cluster.schedule(retirements))


async def run_with_drains():
    return await run(random.randint(1, 3))
