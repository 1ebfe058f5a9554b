"""Many sweeps at once, for a reader that can take their results in any order.

Each sweep is of one period, so every scan runs where its tile lies and no tile crosses the network.
A node's scans share requests, since a week has thousands of them and each would cost the reader more.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, as_completed, wait
from itertools import chain, zip_longest
from typing import Any

from msgspec.structs import astuple

from hypersum.analysis.reductions import TILE_BYTES, Reduction
from hypersum.analysis.scan import MAX_TOGETHER, Scan, unpack
from hypersum.analysis.sites import LOCAL_WORKERS, choose_sites, nodes_of
from hypersum.analysis.sweep import WAITING_BYTES, Job, plan_scans, send_scans, send_together
from hypersum.store.source import Source

TOGETHER_BYTES = 32 << 20  # Of tiles, in one request. That is about as much work as the largest one scan.
PLANNED_RANGES = 4_000_000  # Each planned scan holds its part of a list of addresses.
FEW_REQUESTS, MANY_REQUESTS = 32, 256  # At once. Many only while answers are small, as each may be a tile.

Numbered = tuple[int, Scan]


def sweep_unordered(source: Source, jobs: Sequence[Job]) -> Iterator[tuple[int, Any]]:
    """Yield each result with the number of its job. None may roll addresses up."""
    scans, listed = list[Numbered](), 0
    for n, job in enumerate(jobs):
        scans += [(n, scan) for scan in plan_scans(job.layers, job.model)]
        listed += sum(keys.count() for keys in astuple(job.selection.filter) if keys)
        if listed > PLANNED_RANGES or n == len(jobs) - 1:
            yield from _results(source, scans) if scans else ()
            scans, listed = [], 0


def _results(source: Source, scans: Sequence[Numbered]) -> Iterator[tuple[int, Any]]:
    node_of, by_node = nodes_of(source), defaultdict[str, list[Numbered]](list)
    sites = choose_sites([scan for _, scan in scans], node_of)
    for numbered in scans:
        by_node["".join(map(node_of, sites[numbered[1].layers].holders[:1]))].append(numbered)
    workers = min(max(2 * len(by_node), LOCAL_WORKERS), MANY_REQUESTS)
    most, largest = min(-(-len(scans) // workers), MAX_TOGETHER), TILE_BYTES

    def ask(request: tuple[str, list[Numbered]]) -> list[tuple[int, Any]]:
        nonlocal largest
        node, own = request
        replies, found = send_together(source, node, tuple(scan for _, scan in own)), []
        largest = max(largest // 2, sum(map(len, replies)))
        for (n, scan), reply in zip_longest(own, replies):
            reduction: Reduction[Any] = scan.reduction
            if reply is None or (answer := unpack(reply, reduction)).cuts:
                found += [(n, answer.result) for answer in send_scans(source, [scan], scan)]
            else:
                found.append((n, answer.result))
        return [(n, result) for n, result in found if result is not None]

    in_turns = zip_longest(*(_requests(node, own, most) for node, own in by_node.items()))
    pool, running = ThreadPoolExecutor(workers), set[Future[list[tuple[int, Any]]]]()
    try:
        for request in filter(None, chain(*in_turns)):
            running.add(pool.submit(ask, request))
            while len(running) >= min(workers, max(FEW_REQUESTS, WAITING_BYTES // (largest or 1))):
                done, running = wait(running, return_when=FIRST_COMPLETED)
                yield from chain.from_iterable(future.result() for future in done)
        yield from chain.from_iterable(future.result() for future in as_completed(running))
    finally:
        pool.shutdown(cancel_futures=True)


def _requests(node: str, scans: Sequence[Numbered], most: int) -> Iterator[tuple[str, list[Numbered]]]:
    held, size = list[Numbered](), 0
    for numbered in scans:
        held.append(numbered)
        size += sum(ref.size for ref in chain(*numbered[1].layers))
        if len(held) == most or size > TOGETHER_BYTES:
            yield node, held
            held, size = [], 0
    if held:
        yield node, held
