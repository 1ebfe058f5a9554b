"""Tells a sender that a zone has gone, seconds before a coordinator can: that may have been in the zone.

A wrong guess costs only bytes, since the node that ends an upload checks where its shards lie.
"""

from collections import defaultdict
from math import inf

LEAST_NODES = 2
DOUBT_LINK_S = 6.0


class Zones:
    def __init__(self) -> None:
        self._failed: dict[str, set[str]] = defaultdict(set)  # The nodes, since the zone last replied.
        self._replied_s: dict[str, float] = {}
        self._doubt_link_until_s = -inf

    def note_reply(self, zone: str, now_s: float) -> None:
        self._replied_s[zone] = now_s
        self._failed.pop(zone, None)

    def note_failure(self, zone: str, node: str, now_s: float) -> None:
        self._failed[zone].add(node)
        self._replied_s.setdefault(zone, now_s - 1)
        if len(self._failed) > 1:  # More likely the sender's own link.
            self._doubt_link_until_s = now_s + DOUBT_LINK_S
        if now_s < self._doubt_link_until_s:
            self._failed.clear()

    def gone(self, heard_s: float, silence_s: float) -> str | None:
        """Return a zone in which several nodes have failed, and none has replied while others were heard."""
        for zone, nodes in self._failed.items():
            if len(nodes) >= LEAST_NODES and heard_s > self._replied_s[zone] + silence_s:
                del self._failed[zone]
                return zone
        return None
