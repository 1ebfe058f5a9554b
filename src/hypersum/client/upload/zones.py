"""Tells a sender that a zone has gone, seconds before a coordinator can: that may have been in the zone.

A wrong guess costs only bytes, since the node that ends an upload checks where its shards lie.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping
from math import inf

LEAST_NODES = 2
DOUBT_LINK_S = 6.0
GRACE_S = 0.5  # A call to a silent node fails within this time after its limit.


class Zones:
    def __init__(self) -> None:
        self._failed: dict[str, set[str]] = defaultdict(set)  # The nodes, since the zone was last heard.
        self._failed_s: dict[str, float] = {}
        self._replied_s: dict[str, float] = {}
        self._running: dict[Hashable, tuple[str, float, float]] = {}  # Each one's zone, start and limit.
        self._doubt_link_until_s = -inf

    def watch(self, jobs: Mapping[Hashable, tuple[str, float]], now_s: float) -> None:
        """These are running, each in a zone and with a limit of silence. One that outlasts that is heard."""
        self._running = {
            job: self._running.get(job, (zone, now_s, limit_s + GRACE_S))
            for job, (zone, limit_s) in jobs.items()
        }
        for zone, began_s, limit_s in self._running.values():
            if zone in self._failed and now_s - limit_s > max(began_s, self._failed_s[zone]):
                self.note_reply(zone, now_s - limit_s)

    def note_reply(self, zone: str, now_s: float) -> None:
        self._replied_s[zone] = now_s
        self._failed.pop(zone, None)

    def note_failure(self, zone: str, node: str, now_s: float) -> None:
        self._failed[zone].add(node)
        self._failed_s[zone] = now_s
        self._replied_s.setdefault(zone, now_s - 1)
        if len(self._failed) > 1:  # More likely the sender's own link.
            self._doubt_link_until_s = now_s + DOUBT_LINK_S
        if now_s < self._doubt_link_until_s:
            self._failed.clear()

    def gone(self, heard_s: float, silence_s: float, now_s: float) -> str | None:
        """Return a zone in which several nodes have failed, and none is heard while others are."""
        maybe_heard = {zone for zone, began_s, limit_s in self._running.values() if now_s - began_s > limit_s}
        for zone in self._failed.keys() - maybe_heard:
            if len(self._failed[zone]) >= LEAST_NODES and heard_s > self._replied_s[zone] + silence_s:
                del self._failed[zone]
                return zone
        return None
