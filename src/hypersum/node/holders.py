"""A node that restarts during an upload may be back on an older image of its disk, under the same label.

So its word that a shard is synced holds only for one boot. The coordinator compares the boots as it records
the upload, and a holder that has another is asked again.
"""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from hypersum.errors import Unavailable
from hypersum.node.follower import Follower
from hypersum.node.seals import Kept
from hypersum.protocol.messages import Boots, HasBlobs
from hypersum.work.site import all_of


class ShardsLost(Exception):
    def __init__(self, nodes: frozenset[str]) -> None:
        self.nodes = nodes


class Holders:
    def __init__(self, follower: Follower, shards: Iterable[Kept]) -> None:
        self._follower, self._shards = follower, defaultdict[str, list[Kept]](list)
        for kept in shards:
            self._shards[kept.node].append(kept)
        self.boots: Boots = frozenset((n, kept.boot) for n, own in self._shards.items() for kept in own)

    async def _has_all(self, node: str) -> bool:
        member, own = self._follower.layout.members.get(node), self._shards[node]
        if member and member.disk == own[0].disk:
            with suppress(Unavailable):
                call = HasBlobs(tuple(kept.blob for kept in own), verified=True)
                return await self._follower.peers.call(member.endpoint, call)
        return False

    async def have_all(self) -> bool:
        return all(await all_of(map(self._has_all, self._shards)))

    async def confirm(self, restarted: Boots) -> None:
        """Take on their new boots, or raise ShardsLost."""
        nodes = sorted(node for node, _ in restarted)
        found = await all_of(map(self._has_all, nodes))
        if lost := frozenset(node for node, has in zip(nodes, found, strict=True) if not has):
            raise ShardsLost(lost)
        self.boots = frozenset(pair for pair in self.boots if pair[0] not in nodes) | restarted
