"""Begins to take a day back only if it fits. What one that doesn't has stored would stop the uploads."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from math import inf
from operator import attrgetter
from time import monotonic

from hypersum.client.cluster import Cluster
from hypersum.errors import DiskFull
from hypersum.plan.stored import Ref
from hypersum.protocol import api, volumes
from hypersum.protocol.placement import Layout
from hypersum.store.payload import TRAILER_BYTES

ROOM_S = 30.0  # In this time a deleted day's blobs go, and so do old captures on full disks.
POLL_S = 1.0
RESERVE_LEFT = 0.25  # Of the disks' reserves, for the journal and for rounds.


def stored_bytes(refs: Iterable[Ref]) -> int:
    """Return the least size of the blobs that have these stretches, which are copied whole."""
    ends = dict(sorted((ref.blob, ref.offset + ref.size) for ref in refs))
    return sum(ends.values()) + len(ends) * TRAILER_BYTES


def _fitting(
    rooms: Mapping[api.Member, float], place: Callable[[api.Member], str], most: int, count: int
) -> float:
    """Return how much fits `count` times, with at `most` so many copies in one place."""
    sums = defaultdict[str, float](float)
    for member, room in rooms.items():
        sums[place(member)] += room
    largest = sorted(sums.values(), reverse=True)
    # However large the first places are, the others must take the rest of the copies.
    return min(sum(largest[skipped:]) / left for skipped, left in enumerate(range(count, 0, -most)))


class Room:
    """That of one run, whose days are copied side by side."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._changed = cluster, threading.Condition()
        self._under_way, self._give_up_s = 0, inf

    def _free_bytes(self) -> float:
        """Return the size of the blobs that the disks could take, with their copies kept apart."""
        status = self._cluster.call(api.NODES_ONLY, busy_s=120)
        up = {node: report for node, report in status.reports.items() if node not in status.roster.down}
        layout = Layout(member for member in status.roster.members if member.id in up)
        free, spare = volumes.free_shares(up), volumes.spare_shares(up)
        rooms = {m: free[m.id] - RESERVE_LEFT * (free[m.id] - spare[m.id]) for m in layout.ring}
        count = max(1, min(layout.copies, len(rooms)))
        limits = {
            "id": 1,
            "machine": layout.machine_limits[0],
            "zone": layout.zone_limit(count, striped=False),
        }
        return min(_fitting(rooms, attrgetter(place), most, count) for place, most in limits.items())

    @contextmanager
    def taking(self, size: int) -> Iterator[None]:
        """Once a day has waited in vain, no other waits until one has fitted."""
        with self._changed:
            while size + self._under_way > (free := self._free_bytes()):
                self._give_up_s = inf if self._under_way else min(self._give_up_s, monotonic() + ROOM_S)
                if monotonic() > self._give_up_s:
                    raise DiskFull(
                        f"it needs {size / 1e6:,.1f} MB, and the disks have room for {free / 1e6:,.1f} MB: "
                        "add nodes, or free space with `hypersum delete --captures`"
                    )
                self._changed.wait(POLL_S)
            self._under_way, self._give_up_s = self._under_way + size, inf
        try:
            yield
        finally:
            with self._changed:
                self._under_way -= size
                self._changed.notify_all()
