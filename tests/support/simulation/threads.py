"""A simulated tap whose files grow together, and whose appends go in bundles."""

import asyncio
from contextlib import ExitStack, closing, suppress

from hypersum.errors import Unavailable
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.tokens import token_digest
from hypersum.protocol.uploads import Bundled
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate

THREADS, SECRET = 6, "s" * 32


class Threads:
    """The files of one tap, which grow together."""

    async def start(self, folder, stack):
        files = [file_of(30 + n, start_s=0, packets=130, cells=5) for n in range(THREADS)]
        self.cluster = cluster = Followed(
            files, folder, files, "abcabc", Settings(audit_every_s=1, keep_snapshots_s=10)
        )
        for tap in cluster.taps:
            stack.enter_context(closing(tap.chain))
        await cluster.start_all()
        await cluster.ask(api.CreateToken("east", SECRET, "tap", "east"))
        self.cuts = {}
        return self

    def grow(self, packets):
        for tap in self.cluster.taps:
            tap.path.write_bytes((prefix := File("east", tap.file.packets[:packets])).data)
            self.cuts[tap] = tap.chain.cut(closed=True), prefix

    async def send(self):
        """Try once with the appends that have no acknowledgement, and return how many get one."""
        cuts = dict(self.cuts)
        files = [
            (Bundled(tap.file.name, one.body, one.parent), prefix) for tap, (one, prefix) in cuts.items()
        ]
        with suppress(Unavailable):
            acks = await self.cluster.bundle("east", files, token_digest(SECRET))
            for tap in (tap for tap, ack in zip(cuts, acks, strict=True) if ack):
                tap.chain.advance(self.cuts.pop(tap)[0], acks[[*cuts].index(tap)])
        return len(cuts) - len(self.cuts)

    async def insist(self):
        async with asyncio.timeout(120):
            while self.cuts:
                await self.send() or await asyncio.sleep(1)

    async def delete(self):
        await self.cluster.publish(api.Publish, DAY)
        await self.cluster.ask(api.Delete(DAY))

    async def require_packets(self, each):
        await self.cluster.publish(api.Rebuild, DAY)
        assert self.cluster.judge.day(DAY).publication.packets == each * THREADS
        await asyncio.wait_for(self.cluster.all_copies_are_back(), 120)
        assert not self.cluster.judge.broken


def with_threads(scenario, folder, seed=0):
    async def run():
        with ExitStack() as stack:
            threads = await Threads().start(folder, stack)
            await scenario(threads, threads.cluster)

    simulate(run(), seed)
