"""A day is a function of its set of captures: any history of the same few files gives the rule's matrix.

The files are forks and prefixes of each other, around midnight. Each step sends some of them at once, in any
form and by any tap, or publishes, lets go, deletes, crashes or restores. Only a refusal excuses a file.
"""

import asyncio
import random
from dataclasses import replace

from hypersum.errors import Refused
from hypersum.periods import WHOLE_DAY
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import FORMS, draw_files, draw_forks, draw_parts, truth
from tests.simulation.judge import BY_SOURCE, names, now_s
from tests.simulation.restores import Restored
from tests.simulation.whole_nodes import RECOVERY_S, draw_piece_bytes, judged

STEPS = 14
UNSEEN_S = 0.5  # A heartbeat, as docs/operations.md says.


class History(Restored):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.forms, self.backups, self.catalogs = FORMS, [{}], [(0, {})]
        self.sets = {day: {} for day in self.days}  # What the taps and the operator know each day to have.
        self.versions = dict.fromkeys(self.days, 0)

    async def send_some(self):
        async def send(file):
            answer = await self.send(replace(file, tap=random.choice([file.tap, "relay"])))
            for day in () if isinstance(answer, Refused) else file.days:
                self.sets[day][file.name] = file

        await asyncio.gather(*map(send, random.choices(self.files, k=random.randint(1, 3))))

    async def publish_one(self, day=None):
        if not self.sets[day := day or random.choice(self.days)]:
            return
        await self.publish(random.choice([api.Publish, api.Publish, api.Rebuild]), day)
        await self.publish(api.Publish, day)
        status, matrix = await self.ask(api.GetDay(day)), truth(self.sets[day].values(), day)[WHOLE_DAY]
        packets = sum(count for key, count in matrix.items() if key[0] <= BY_SOURCE)
        same = self.is_whole(day)
        self.judge.require(
            same and status.packets == packets, "P2", f"{day} isn't the sum of its set: {status}"
        )
        self.judge.require(status.version >= self.versions[day], "P3", f"{day} has gone back a version")
        self.versions[day] = status.version

    def is_whole(self, day):
        return sorted(names(self.judge.covered(day))) == sorted(self.sets[day])

    async def delete_one(self, *, captures_only=False):
        await self.publish_one(day := random.choice(self.days))
        if self.sets[day]:
            await self.ask(api.Delete(day, captures_only=captures_only))
            if not captures_only:
                self.sets[day] = {}

    async def let_go(self):
        await self.delete_one(captures_only=True)

    async def save(self):
        self.backups.append(await self.ask(api.Backup()))
        await self.send_some()
        self.catalogs.append((now_s(), dict(self.stored.sealed)))

    async def fail_over(self):
        await self.crash(await self.coordinator(), random.choice([0.1, 4]))

    async def lose_and_restore(self):
        await asyncio.sleep(random.choice([0, 1, 6]))
        saved_s, catalog = random.choice(self.catalogs)
        # Disks that have had no heartbeat since can't be told from ones that went back with the catalog.
        # The operator overrides that refusal, and the judge still asks for everything.
        self.may_be_absent = len(self.members) * (now_s() - saved_s < UNSEEN_S)
        await self.lose_the_catalog(dict(catalog))
        ambushed = self.judge.restoring and random.random() < 0.4
        crashes = [self.crash_in_restore(random.randint(1, 6), 3)] if ambushed else []
        await asyncio.gather(self.restore(random.choice(self.backups)), *crashes)

    async def schedule(self):
        await self.start_all()
        steps = self.send_some, self.publish_one, self.delete_one, self.let_go, self.save
        steps += self.fail_over, self.lose_and_restore
        for step in random.choices(steps, (8, 2, 1, 0.7, 2, 0.5, 1.5), k=STEPS):
            async with asyncio.timeout(RECOVERY_S):
                await step()
        async with asyncio.timeout(RECOVERY_S):
            for day in self.days:
                await self.publish_one(day)
            await self.all_copies_are_back()


async def run():
    files = draw_forks(random.randint(4, 8)) + draw_files(1, midnight=True) + draw_parts()
    settings = Settings(keep_versions_s=random.choice([0, 3600]), audit_every_s=2, tile_cells=64)
    cluster = History(files, random.choice(["abca", "abcabc"]), settings, piece_bytes=draw_piece_bytes(files))
    return await judged(cluster, cluster.schedule())
