"""How a lead makes jobs of its scans, and which nodes may take each.

A tile has three holders, and a band's tiles lie on a few dozen nodes. Those differ in speed, and other leads
call them too, so no plan can share the work evenly. The lead therefore makes a few jobs for each holder, and
the holders take them as they have room. journal/sharing-scans.md has the figures.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import chain
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from hypersum.analysis.jobs.scan import MAX_SCANS, Scan
from hypersum.plan.stored import Ref

JOBS_EACH = 4  # For each core. The last to end then keeps the others waiting for a quarter of the time.
LEAST_CELLS = 1_000_000  # Of a job. Its call costs the lead and the node about a tenth as much.
MOST_CELLS = 3_000_000  # Unless one scan has more.
DENSE_BYTES = 3  # For each cell. With fewer, sending a tile costs its holder under a third of scanning it.
COSTLY_BYTES = 12  # The same for a hunt, which spends four times as long on each cell.
HELPERS = 4  # For each holder of such tiles. More would only wait for it to send.
RUN_SCANS = 64

Nodes = tuple[str, ...]


class Run(NamedTuple):
    """Scans that follow one another on the same nodes. The one that runs them merges their results."""

    scans: tuple[Scan, ...]
    nodes: Nodes  # That have least to fetch.
    cells: int


@dataclass
class Share:
    """The runs of one job."""

    places: list[int]
    nodes: Nodes
    among: int  # So many of the first nodes hold them all.
    cells: int
    scans: int


class Sharing:
    def __init__(
        self,
        node_of: Callable[[str], str],
        cores: Mapping[str, int],
        team: Collection[str],
        *,
        is_costly: bool = False,
    ) -> None:
        """`cores` has the nodes that are up. The lead's `team` comes first, as its links are open."""
        self.cores, self._team = cores, team
        self._dense_bytes = COSTLY_BYTES if is_costly else DENSE_BYTES
        self._holding = cache(
            lambda holders: self._in_order(filter(cores.__contains__, map(node_of, holders)))
        )

    def runs(self, layers: Sequence[Sequence[Scan]], *, is_bounded: bool) -> list[tuple[int, Run]]:
        """Join each layer's scans, which come in key order, and return each run with its layer."""
        uses = Counter((ref.blob, ref.offset) for scan in chain(*layers) for ref in chain(*scan.layers))
        single = [[Run((scan,), self._nodes(scan, uses), scan.cells) for scan in scans] for scans in layers]
        most, joined = self._job_cells([*chain(*single)]), list[tuple[int, Run]]()
        for layer, runs in enumerate(single):
            for at, run in enumerate(runs):
                last = joined[-1][1] if at else None
                if last and last.nodes == run.nodes and len(last.scans) < RUN_SCANS:
                    cells = last.cells + run.cells
                    if cells <= most and (is_bounded or run.scans[0].is_narrow):
                        scans = *last.scans, replace(run.scans[0], follows=True)
                        joined[-1] = layer, Run(scans, run.nodes, cells)
                        continue
                joined.append((layer, run))
        return joined

    def shares(self, runs: Sequence[Run]) -> list[Share]:
        """Put runs together for as long as one node holds them all."""
        most, shares, last_of = self._job_cells(runs), list[Share](), dict[str, Share]()
        for at, run in enumerate(runs):
            for share in filter(None, map(last_of.get, run.nodes or [""])):
                if share.cells + run.cells <= most and share.scans + len(run.scans) <= MAX_SCANS:
                    common = [node for node in share.nodes[: share.among] if node in run.nodes]
                    share.nodes, share.among = tuple(dict.fromkeys([*common, *share.nodes])), len(common)
                    break
            else:
                shares.append(share := Share([], run.nodes, len(run.nodes), 0, 0))
                last_of[next(iter(run.nodes), "")] = share
            share.places.append(at)
            share.cells, share.scans = share.cells + run.cells, share.scans + len(run.scans)
        self._add_helpers(
            [share for share in shares if share.nodes and self._is_dense(runs[share.places[0]])]
        )
        return shares

    def holders(self, scan: Scan) -> Nodes:
        """Return those that are up of its first tile's, whatever else of it they lack."""
        return self._holding(next(chain(*scan.layers)).holders)

    def _is_dense(self, run: Run) -> bool:
        return sum(scan.size for scan in run.scans) < self._dense_bytes * run.cells

    def _add_helpers(self, shares: Sequence[Share]) -> None:
        """Tiles are placed by their bytes, so a few nodes hold a scanner's many cells. Others fetch some."""
        by_nodes = defaultdict[Nodes, list[Share]](list)
        for share in shares:
            by_nodes[share.nodes[: share.among]].append(share)
        for nodes, own in by_nodes.items():
            cores = sum(map(self.cores.__getitem__, nodes))
            if sum(share.cells for share in own) > LEAST_CELLS * cores:
                others = Random(nodes[0]).sample(
                    sorted(self.cores), min(HELPERS * len(nodes), len(self.cores))
                )
                for share in own:
                    share.nodes = tuple(dict.fromkeys([*nodes, *others]))
                    share.among = len(share.nodes)

    def _job_cells(self, runs: Sequence[Run]) -> int:
        cores = sum(self.cores[node] for node in set[str]().union(*{run.nodes for run in runs}))
        share = sum(run.cells for run in runs) // (JOBS_EACH * cores or 1)
        return max(LEAST_CELLS, min(share, MOST_CELLS))

    def _nodes(self, scan: Scan, uses: Mapping[tuple[str, int], int]) -> Nodes:
        """Of many periods every node lacks most, so it matters more that all of them work."""
        refs: list[Ref] = [*chain(*scan.layers)]
        if len(self.cores) == 1 or len({ref.holders for ref in refs}) == 1:
            return self._holding(refs[0].holders) if len(self.cores) > 1 else tuple(self.cores)
        held, whole = dict[str, int](), 0  # The bytes of this scan that each node has.
        for ref in refs:
            whole += (size := ref.size // uses[ref.blob, ref.offset] + 1)
            for node in self._holding(ref.holders):
                held[node] = held.get(node, 0) + size
        most = max(held.values(), default=0)
        least = whole if most == whole else most - whole // 4
        return self._in_order(
            sorted((n for n in held if held[n] >= least), key=held.__getitem__, reverse=True)
        )

    def _in_order(self, nodes: Iterable[str]) -> Nodes:
        return tuple(sorted(dict.fromkeys(nodes), key=lambda node: node not in self._team))
