"""A node that makes its copy of a new tile while the round waits, where the product owes it.

    python -m experiments.eager_copies node --config ...

Start it in place of `hypersum` in the steps of bench/README.md. journal/tile-copies.md has the result.
"""

from hypersum.cli.main import main
from hypersum.cluster.peer.storage import Storage


async def at_once(storage: Storage, call) -> None:
    await storage.deriver.take(call, has_room=False)


if __name__ == "__main__":
    Storage.on_derive = at_once
    main()
