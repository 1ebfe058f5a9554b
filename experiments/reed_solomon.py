"""A node that keeps each capture only as Reed-Solomon 4+2 fragments (ISA-L, through pyeclib).

    python -m experiments.reed_solomon node --config ...

Start it in place of `hypersum` in the steps of bench/README.md, on six nodes or more. It uploads,
publishes and rebuilds. It has no audit, repair or deletion. journal/capture-copies.md has the result.
"""

import asyncio
from functools import lru_cache
from itertools import count

from pyeclib.ec_iface import ECDriver

from hypersum.cli.main import main
from hypersum.control import janitor
from hypersum.errors import Unavailable
from hypersum.node import captures, ingest, recounting
from hypersum.plan.receipt import Ref, Stored
from hypersum.protocol import stripes
from hypersum.protocol.placement import stripe_name
from hypersum.work.site import all_of

DATA, PARITY = 4, 2
ROW_BYTES = DATA * stripes.UNIT_BYTES
CODE = ECDriver(k=DATA, m=PARITY, ec_type="isa_l_rs_vand")
FRAGMENT_BYTES = len(CODE.encode(bytes(ROW_BYTES))[0])


async def store(self, arrival, owner, packer):
    draft = arrival.draft

    @lru_cache(maxsize=32)
    def fragments(row):
        data = draft.read(row * ROW_BYTES, ROW_BYTES)
        return CODE.encode(data) if data else None

    def chunks(index):
        async def follow():
            for row in count():
                while not arrival.ended and draft.size < (row + 1) * ROW_BYTES:
                    arrival._grown.clear()
                    await arrival._grown.wait()
                if not (encoded := fragments(row)):
                    return
                yield encoded[index]

        return follow

    async def keep_own(blob):
        with self.storage.blobs.draft() as own:
            async for chunk in chunks(0)():
                await asyncio.to_thread(own.write, chunk)
            await asyncio.to_thread(own.commit, stripe_name(blob, 0))

    async def copy():
        await packer.day_known.wait()
        blob = f"{packer.day}/{owner}.capture"
        others = [(stripe_name(blob, j), chunks(j)) for j in range(1, DATA + PARITY)]
        _, holders = await all_of([keep_own(blob), self.storage.spread(others)])
        if None in holders:
            raise Unavailable("too few nodes for six fragments")
        return blob, tuple(holders)

    try:
        counting = asyncio.wrap_future(self.threads.submit(packer.count, arrival))
        census, (blob, holders) = await all_of([counting, copy()])
    finally:
        arrival.abandon()
    return census, Stored(Ref(blob, (self.follower.me.id,), 0, draft.size), draft.checksum, holders)


async def assemble(self, stack, stored, from_stripes=False):
    members, holders = self._follower.layout.members, (*stored.whole.holders, *stored.stripe_holders)
    own = stack.enter_context(self._blobs.open(stripe_name(stored.whole.blob, 0)))
    parts = await all_of(
        self._fetch(stack, stripe_name(stored.whole.blob, j), [members[holders[j]]]) for j in range(1, DATA)
    )
    whole = stack.enter_context(self._blobs.draft())

    def join():
        for at in range(0, own.size, FRAGMENT_BYTES):
            whole.write(
                CODE.decode([own.at(at, FRAGMENT_BYTES), *(p.read(at, FRAGMENT_BYTES) for p in parts)])
            )

    await asyncio.to_thread(join)
    return whole


if __name__ == "__main__":
    ingest.Ingest._store = store
    captures.Captures._assemble = assemble
    recounting.ASK_S = 86400  # Only the node with the first fragment can assemble a capture here.
    janitor.Janitor.run = lambda self: asyncio.Event().wait()
    main()
