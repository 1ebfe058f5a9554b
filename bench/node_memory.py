"""A node's memory, and what other callers wait, while hundreds of readers fetch the same large reply.

    python -m bench.node_memory FOLDER --readers 500

Each row starts a real node afresh. "Fast" readers take three replies each. "Slow" ones take 1 MB/s, and
"stalled" ones nothing. Meanwhile one more reader, and one peer as in a round, ask for a tile in turns.
"""

import argparse
import asyncio
import os
import resource
import statistics
import sys
import time
from pathlib import Path

import uvloop

from hypersum.deploy import local
from hypersum.matrix.keys import FIRST, LAST
from hypersum.node.transport import peer_route
from hypersum.plan import records
from hypersum.plan.stored import Ref
from hypersum.protocol.messages import Read
from hypersum.store.blobs import Blobs
from tests.support.cluster.readers import (
    BLOB,
    Reader,
    fresh_node,
    peak_mib,
    random_tile,
    request,
    requests,
)

SLOW_BYTES_PER_S = 10**6
COLUMNS = (
    "Reply",
    "Readers",
    "Peak MiB",
    "Seconds",
    "Refused",
    "A reader: median, worst s",
    "A peer: the same",
)


async def measure(cluster: local.LocalCluster, tile: Ref, reply: str, kind: str, count: int) -> list[str]:
    asks = requests(tile, cluster.config.admin_token)
    as_peer = request(peer_route(Read), cluster.config.secret, records.encode(Read(tile, (FIRST, LAST))))
    readers = await asyncio.gather(*(Reader().connect(cluster) for _ in range(count)))

    async def read(reader: Reader) -> int:
        if kind == "stalled":
            granted = await reader.ask(asks[reply])
            await asyncio.sleep(3)
            return not granted
        if kind == "slow":
            return await reader.fetch(asks[reply], SLOW_BYTES_PER_S)
        return sum([await reader.fetch(asks[reply]) for _ in range(3)])

    def probe(message: bytes) -> str:
        """It has a thread and a loop of its own, so that it doesn't queue behind the crowd here too."""

        async def once() -> float:
            started_s, reader = time.monotonic(), await Reader().connect(cluster)
            await reader.fetch(message)
            reader.close()
            return time.monotonic() - started_s

        waits_s = []
        while not crowd.done():
            waits_s.append(asyncio.run(once()))
            time.sleep(0.2)
        return f"{statistics.median(waits_s):.2f}, {max(waits_s):.2f}"

    started_s, crowd = time.monotonic(), asyncio.gather(*map(read, readers))
    probes = asyncio.gather(*(asyncio.to_thread(probe, message) for message in (asks["tile"], as_peer)))
    refusals, seconds = sum(await crowd), time.monotonic() - started_s
    row = [f"{seconds:.1f}", str(refusals), *await probes]
    for reader in readers:
        reader.close()
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--readers", type=int, default=500)
    parser.add_argument("--cores", type=int, default=1, help="the node's")
    parser.add_argument("--replies", nargs="+", default=["page", "tile", "scan"])
    parser.add_argument("--kinds", nargs="+", default=["fast", "slow", "stalled"])
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if len(cores) <= args.cores:
        sys.exit("the readers need a core too")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, data = local.up(args.folder, 1), random_tile(2_000_000)
    local.down(args.folder)
    Blobs(Path(cluster.nodes[0].dir)).put(BLOB, data)
    os.sched_setaffinity(0, cores[args.cores :])
    print(
        f"The tile has {len(data) / 1e6:.1f} MB.\n\n|", " | ".join(COLUMNS), "|\n|" + " --- |" * len(COLUMNS)
    )
    for reply in args.replies:
        for kind in args.kinds:
            with fresh_node(cluster, cores[: args.cores]) as pid:
                row = uvloop.run(measure(cluster, Ref(BLOB, ("0",), 0, len(data)), reply, kind, args.readers))
                print(
                    "|",
                    " | ".join([reply, f"{args.readers} {kind}", f"{peak_mib(pid):,}", *row]),
                    "|",
                    flush=True,
                )


if __name__ == "__main__":
    main()
