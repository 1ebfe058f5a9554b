"""Which node runs each scan, and how many run at once."""

import os
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache
from typing import Protocol, runtime_checkable
from zlib import crc32

from msgspec.structs import replace

from hypersum.analysis.scan import Scan
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.store.source import Source

NodeOf = Callable[[str], str]

LOCAL_WORKERS = min(len(os.sched_getaffinity(0)), 16)  # On a folder, each takes up to 330 MB.


@runtime_checkable
class Clustered(Protocol):
    """What a cluster offers beyond a `Source`, since its requests are costly."""

    def node_of(self, holder: str) -> str:
        """Return the node that a slot is on. A node has slots in several groups."""

    def control_nodes(self) -> set[str]: ...

    def parts(self, parts: Sequence[Part]) -> list[bytes]: ...


def parallelism(source: Source, refs: Sequence[Ref]) -> int:
    """One request for each core of a folder, and two for each node of a cluster."""
    nodes = len(set(map(nodes_of(source), {holder for ref in refs[:256] for holder in ref.holders})))
    return min(max(2 * nodes, LOCAL_WORKERS), 64)


def nodes_of(source: Source) -> NodeOf:
    return cache(source.node_of) if isinstance(source, Clustered) else str


def shared_nodes(refs: Sequence[Ref], node_of: NodeOf) -> Sequence[str]:
    """Return the nodes of the first that hold the others too, or else all of them."""
    first, *others = ([node_of(holder) for holder in ref.holders] for ref in refs)
    return [node for node in first if all(node in nodes for nodes in others)] or first


def tried_first(ref: Ref, node: str, node_of: NodeOf) -> Ref:
    return replace(ref, holders=tuple(sorted(ref.holders, key=lambda holder: node_of(holder) != node)))


def choose_sites(scans: Sequence[Scan], node_of: NodeOf) -> dict[tuple[tuple[Ref, ...], ...], Ref]:
    """Run each scan where the least must be fetched, and evenly. The same plan gets the same nodes."""
    uses = Counter(ref for scan in scans for layer in scan.layers for ref in layer)
    load: Counter[str] = Counter()
    sites = {}
    for scan in scans:
        refs = [ref for layer in scan.layers for ref in layer]
        most = max(refs, key=lambda ref: ref.size / uses[ref])
        nodes = shared_nodes([most, *refs], node_of)
        best = sorted(nodes, key=lambda node: (load[node], crc32(scan.spans[0][0] + node.encode())))[:1]
        load.update(best)
        sites[scan.layers] = tried_first(most, "".join(best), node_of)
    return sites
