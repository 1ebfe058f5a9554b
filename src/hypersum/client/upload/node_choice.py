"""Late binding: a shard goes to the first node of its group that says it is ready for one. No I/O.

The coordinator's plan can't know which nodes will be busy, slow or paused when a shard's turn comes.
So a sender asks the planned node first, and if that is crowded, every node that could take its place.
"""

from collections.abc import Callable, Sequence

from hypersum.client.upload.shard_state import Run, Shard
from hypersum.protocol.uploads import AwaitReady, Target

PLANNED_S = 0.1  # How long the planned node alone is waited for.


class Binding:
    def __init__(self) -> None:
        self._seeking: Sequence[tuple[Run, Shard]] = ()
        self._since_s: dict[Shard, float] = {}  # When each began to seek.
        self._refused: set[Shard] = set()  # By their planned nodes.
        self._asked: dict[str, tuple[Target, AwaitReady]] = {}  # By node.

    def asks(
        self, seeking: Sequence[tuple[Run, Shard]], is_trusted: Callable[[Target], bool], now_s: float
    ) -> list[tuple[Target, AwaitReady]]:
        """Return the calls to make. One that is no longer needed goes on, to keep its connection."""
        self._seeking = seeking
        self._since_s = {shard: self._since_s.get(shard, now_s) for _, shard in seeking}
        self._refused.intersection_update(self._since_s)
        for run, shard in seeking:
            for_parity = shard not in run.pieces
            if shard not in self._refused and now_s < self._since_s[shard] + PLANNED_S:
                first = shard.target, AwaitReady(wait=False, for_parity=for_parity)
                if not self._asked.setdefault(shard.target.node, first)[1].wait:
                    continue
            for target in (shard.target, *filter(is_trusted, run.choices(shard))):
                self._asked.setdefault(target.node, (target, AwaitReady(wait=True, for_parity=for_parity)))
        return list(self._asked.values())

    def on_reply(self, node: str, *, ready: bool) -> None:
        """A node that has failed is not ready."""
        del self._asked[node]
        for run, shard in self._seeking:
            if not shard.bound and shard in run.shards:
                for target in (shard.target, *run.choices(shard)) if ready else ():
                    if target.node == node:
                        return run.bind(shard, target)
                if shard.target.node == node:
                    self._refused.add(shard)
