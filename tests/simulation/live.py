"""The histories of `sets`, with taps that also send files while they are written, as `send --watch` does.

An acknowledged append stands for the whole capture up to its end, so the oracle takes it as that prefix.
"""

import asyncio
import random
import tempfile
from functools import partial
from itertools import takewhile
from operator import eq
from pathlib import Path
from unittest.mock import patch

from hypersum.errors import ChainEnded, Refused, Unavailable
from hypersum.plan import compaction
from hypersum.plan.day import Day
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import ReserveFrom
from hypersum.protocol.uploads import Bundled, OpenUpload, PutFile, SendBundle
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from hypersum.work import lists
from tests.faults.captures import as_pcapng
from tests.simulation.captures import File, draw_forks, file_of, spliced, truth
from tests.simulation.copies import Thing
from tests.simulation.judge import names, now_s
from tests.simulation.restores import RestoreJudge
from tests.simulation.sets import History
from tests.simulation.whole_nodes import draw_piece_bytes, judged


class LiveJudge(RestoreJudge):
    """A receipt is known by its file's name and its end, and a round may join several into one."""

    def files_of(self, receipts):
        return [File("", self._files[r.name].packets[: r.segment.end]) for r in receipts if r.name]

    def _check_receipts(self, name, had):
        self.require(len(had) <= len(self.receipts(name)), "P1", f"{name} has lost receipts")

    def _check_listed(self, name, listed, cutoff):
        self.tally["snapshots with compacted appends"] += not all(names(listed))
        self.require(len(listed) == cutoff, "P4", f"{name} doesn't cover the receipts that it says")

    def lacking(self, name, files):
        covered = self.covered(name)
        unseen = (file for file in files if not any(c.records.startswith(file.records) for c in covered))
        return [file for file in unseen if truth([*covered, file], name) != truth(covered, name)]

    def on_ack(self, file, ack, began_s, days, first=0):
        self.tally["acknowledgements"] += 1
        self.require(ack.packets == len(file.packets), "P4", f"{file.name} is acknowledged as {ack}")
        for name in file.days:
            if self.day(name).deleted == days.get(name, Day(name)).deleted:
                self._check_kept(name, file, ack, first, self.copies.on_disks(began_s))

    def _check_kept(self, name, file, ack, first, nodes_of):
        """Each packet must survive any two machines and any zone, in whichever receipt holds it by now."""
        owed = {at for at in range(first, ack.packets) if name in File("", file.packets[at : at + 1]).days}
        for number, receipt in enumerate(self.receipts(name)):
            if not receipt.name:
                continue
            is_kept = number >= self.day(name).expired and receipt.stored
            things = Thing.of_capture(receipt.stored) if is_kept else ()
            weak = [
                (t.blobs[0], lost)
                for t in things
                if (lost := self.copies.fatal_loss(t, nodes_of)) is not None
            ]
            is_own = (receipt.id, receipt.segment.first) == (ack.receipt, first)
            self.require(not (is_own and weak), "P1", f"of {file.name}, these wouldn't survive: {weak}")
            (other,) = self.files_of([receipt])
            if not weak:
                shared = sum(takewhile(bool, map(eq, file.packets, other.packets)))
                owed -= set(range(receipt.segment.first, shared))
        self.require(not owed, "P1", f"packets {sorted(owed)} of {file.name} wouldn't survive in {name}")


class Tap:
    def __init__(self, file, folder):
        self.file, self.path = file, Path(folder) / file.name
        self.data, self.written = random.choice([bytes, as_pcapng])(file.data), 0
        self.path.touch()
        self.chain = Chain(self.path, Past.GROWING)

    def write_some(self):
        """It stops anywhere, even inside a record."""
        more = random.choice([1, 3, 10, 100]) * len(self.data) // len(self.file.packets) + random.randrange(
            50
        )
        with self.path.open("ab") as out:
            self.written += out.write(self.data[self.written : self.written + more])


class Followed(History):
    def __init__(self, followed, folder, *arguments, **options):
        super().__init__(*arguments, judge=LiveJudge, **options)
        self.taps = [Tap(file, folder) for file in followed]
        self.bundles, self.standing = False, {}  # By tap, the last lease that has served.

    async def send_some(self):
        following = (self.follow(tap, f"live{n}") for n, tap in enumerate(self.taps))
        others = [super().send_some()] if random.random() < 0.4 else []
        others += [self.strike(random.uniform(0, 6))] if random.random() < 0.3 else []
        await asyncio.gather(*following, *others)

    async def follow(self, tap, label):
        for _ in range(random.randrange(5)):
            tap.write_some()
            while append := tap.chain.cut(closed=tap.written == len(tap.data)):
                prefix = File(label, tap.file.packets[: append.records.position.packets])
                try:
                    ack = await self.append(label, tap.file.name, append, prefix)
                except ChainEnded as error:
                    self.judge.tally["chains ended"] += 1
                    self.judge.require(any(self.tombstones().values()), "P1", error)
                    tap.chain.restart()
                except Refused as error:
                    return self.judge.on_refusal(prefix, error)
                except Unavailable:
                    await asyncio.sleep(1)
                else:
                    tap.chain.advance(append, ack)
                    self.judge.tally["appends"] += bool(append.parent)
                    for day in ack.days:
                        self.sets[day][prefix.name] = prefix
            await asyncio.sleep(random.choice([0, 0, 2]))

    async def bundle(self, label, files, grant=b""):
        """Send some as `send_appends` does. Each is a `Bundled`, with the file up to its end."""
        host, began_s, days = self.network.hosts[await self.ask(ReserveFrom(()))], now_s(), self.judge.days
        if not (lease := self.standing.pop(label, None)):
            opening = host.node.ingest.open(OpenUpload(label, (1,), nonce=random.randbytes(16)), grant)
        fresh = lease or await self.on(host, opening)
        call = SendBundle(
            fresh.ticket, fresh.placements[0][0].targets, (*(one for one, _ in files),), bool(lease)
        )
        acks = await self.on(host, host.handlers[SendBundle](call))
        for (one, prefix), ack in zip(files, acks, strict=True):
            if ack:
                self.judge.on_ack(prefix, ack, began_s, days, one.parent.packets if one.parent else 0)
                self.judge.tally["appends without a lease"] += bool(lease)
        self.standing |= {label: fresh} if all(acks) else {}
        return acks

    async def append(self, label, name, append, prefix):
        if self.bundles and (
            ack := (await self.bundle(label, [(Bundled(name, append.body, append.parent), prefix)]))[0]
        ):
            return ack
        host, chunks = self.network.hosts[await self.ask(ReserveFrom(()))], [b"", append.body]
        head, began_s = PutFile(tap=label, name=name, size=len(append.body), parent=append.parent), now_s()
        days = self.judge.days
        ack = await self.on(host, host.node.ingest.upload_small(head, partial(_next, chunks), b""))
        self.judge.on_ack(prefix, ack, began_s, days, append.parent.packets if append.parent else 0)
        return ack

    def is_whole(self, day):
        return truth(self.judge.covered(day), day) == truth(self.sets[day].values(), day)


class Together(Followed):
    """Its files are those of one tap, whose appends share a bundle if they are ready together."""

    waiting = None

    async def follow(self, tap, label):
        await super().follow(tap, "live")

    async def append(self, label, name, append, prefix):
        async def send(files):
            await asyncio.sleep(1)
            self.waiting = None
            return await self.bundle(label, files)

        if not self.waiting:
            self.waiting = (files := []), asyncio.ensure_future(send(files))
        files, sending = self.waiting
        files.append(own := (Bundled(name, append.body, append.parent), prefix))
        return (await sending)[files.index(own)] or await super().append(label, name, append, prefix)


async def _next(chunks):
    return chunks.pop() if chunks else b""


async def run_in_bundles():
    """The same, with placements that stand through deletions, restores and changes of coordinator."""
    return await run(bundles=True)


async def run_in_batches():
    """The same, with appends that share their blobs, and lists of receipts that are amended."""
    with patch.object(lists, "LIST_RECEIPTS", random.choice([1, 2])):
        return await run(kind=Together, streams=(200, 201, 202, 203))


async def run(*, bundles=False, kind=Followed, streams=(200, 201)):
    files = draw_forks(random.randint(2, 4))
    first, start_s = max(files, key=lambda file: len(file.packets)), files[0].start_s
    longer = (file_of(stream, start_s=start_s, packets=260, cells=5) for stream in streams)
    followed = [spliced(first, min(len(first.packets), random.choice([50, 105, 130])), f) for f in longer]
    files += [File("whole", file.packets[: random.choice([140, 200, 260])]) for file in followed]
    settings = Settings(keep_versions_s=random.choice([0, 3600]), audit_every_s=2, tile_cells=64)
    compacting = patch.multiple(
        compaction, RUN_APPENDS=random.choice([2, 3, 128]), IDLE_S=random.choice([3, 30])
    )
    with compacting, tempfile.TemporaryDirectory() as folder:
        zones, piece_bytes = random.choice(["abca", "abcabc"]), draw_piece_bytes(files)
        cluster = kind(followed, folder, files + followed, zones, settings, piece_bytes=piece_bytes)
        cluster.bundles = bundles
        try:
            return await judged(cluster, cluster.schedule())
        finally:
            for tap in cluster.taps:
                tap.chain.close()
