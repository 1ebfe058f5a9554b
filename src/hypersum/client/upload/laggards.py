"""Tells which shard would be stored sooner on another node, long before it is late. No I/O.

A sender gives its earlier shards the first turn. So when a later one has been stored, it shows what the
sender's core and link could do meanwhile, and an earlier one that has done far less is held up by its node.
"""

from collections.abc import Hashable, Iterable, Mapping
from typing import Generic, TypeVar

P = TypeVar("P", bound=Hashable)

SLOWER = 1.5  # What is left of a shard must take so many times as long as all of it would elsewhere.
LEAST_S = 0.25  # A node stops reading for a moment whenever it walks a piece.


class Laggards(Generic[P]):
    def __init__(self) -> None:
        # When each shard began, and how many bytes of each earlier one had left by then.
        self._began: dict[P, tuple[float, dict[P, int]]] = {}

    def begin(self, shard: P, earlier: Mapping[P, int], now_s: float) -> None:
        self._began[shard] = now_s, dict(earlier)

    def keep_only(self, shards: Iterable[P]) -> None:
        self._began = {shard: self._began[shard] for shard in shards}

    def behind(self, stored: P, size: int, moving: Mapping[P, tuple[int, int]], now_s: float) -> list[P]:
        """Return those that lag behind a shard of this size. `moving` has their sizes, and what has left."""
        began_s, earlier = self._began.get(stored, (now_s, {}))
        return [
            shard
            for shard, (own, moved) in moving.items()
            if shard in earlier and now_s - began_s > LEAST_S
            if (own - moved) * size > SLOWER * own * (moved - earlier[shard])
        ]
