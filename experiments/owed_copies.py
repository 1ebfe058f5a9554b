"""A node that acknowledges a copy of a tile once it has synced the recipe, and makes it after the round.

    python -m experiments.owed_copies node --config ...

Start it in place of `hypersum` in the steps of bench/README.md. It is only for timing closes: an owed tile
can't be read, and is lost if its node stops. journal/tile-copies.md has the result.
"""

import asyncio
from time import monotonic

from hypersum.cli.main import main
from hypersum.node.storage import Storage
from hypersum.plan import records
from hypersum.protocol.messages import Read

CALM_S = 2.0  # Without a new recipe, after which the round has probably ended.
make, owed, calm_s = Storage.on_derive, set(), 0.0


async def make_later(storage, call, recipe_blob):
    while (wait_s := calm_s - monotonic()) > 0:
        await asyncio.sleep(wait_s)
    await make(storage, call)
    await asyncio.to_thread(storage.blobs.delete, recipe_blob)


async def owe(storage, call):
    global calm_s
    recipe, recipe_blob = call.recipe, call.blob.replace(".tile-", ".owed-")

    def check_and_sync():
        for ref in recipe.old:
            storage.read_local(Read(ref, (recipe.lo, recipe.hi)))
        storage.blobs.put(recipe_blob, records.encode(call))

    await asyncio.to_thread(check_and_sync)
    calm_s = monotonic() + CALM_S
    owed.add(task := asyncio.create_task(make_later(storage, call, recipe_blob)))
    task.add_done_callback(owed.discard)


if __name__ == "__main__":
    Storage.on_derive = owe
    main()
