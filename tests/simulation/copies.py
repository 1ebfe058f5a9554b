"""Where each blob really is, and which losses it would survive. It believes nothing that the cluster says."""

import asyncio
from collections import defaultdict
from contextvars import ContextVar
from itertools import combinations
from math import inf
from typing import NamedTuple
from unittest.mock import patch

from hypersum.node.repair import Repairer
from hypersum.protocol import stripes

SURVEY_S = 30  # An order to delete may be on its way for this long after the survey that it rests on.
_ORDER = ContextVar("the ticket of the order to delete that is being carried out", default=None)


class Thing(NamedTuple):
    """Something that must be kept: a blob with copies, or the shards of a stripe."""

    blobs: tuple
    needed: int = 1

    @classmethod
    def of_capture(cls, stored):
        return [
            cls(tuple(dict.fromkeys(map(stripe.shard, range(len(stripe.holders))))), len(stripe.sizes))
            for stripe in stored.stripes
        ]

    def is_in(self, blobs):
        return sum(blob in blobs for blob in self.blobs) >= self.needed


class Copies:
    def __init__(self):
        self.disks, self.zones = {}, {}  # By node.
        self.data = {}  # Of all that was ever written.
        self.spared = defaultdict(set)  # The nodes that have synced each blob, and not deleted it since.
        self._taken_s = defaultdict(dict)
        self._surveyed_s = defaultdict(dict)  # By ticket and node.

    def watching_audits(self):
        """Return a patch that notes when each node is surveyed, and which survey a deletion rests on."""
        survey, remove = Repairer.on_survey, Repairer.on_remove

        async def on_survey(repairer, call):
            now_s = asyncio.get_running_loop().time()
            self._surveyed_s[call.ticket].setdefault(repairer._follower.me.id, now_s)
            return await survey(repairer, call)

        async def on_remove(repairer, call):
            _ORDER.set(call.ticket)
            try:
                return await remove(repairer, call)
            finally:
                _ORDER.set(None)

        return patch.multiple(Repairer, on_survey=on_survey, on_remove=on_remove)

    def taken(self, node, blobs):
        for blob in blobs:
            self._taken_s[blob][node] = asyncio.get_running_loop().time()

    def on_disks(self, since_s=inf):
        """Return a function that gives a blob's nodes. It counts copies that a fault took after `since_s`."""

        def nodes(blob):
            found = {node for node, disk in self.disks.items() if disk.has_sound(blob)}
            return found | {node for node, at_s in self._taken_s[blob].items() if at_s >= since_s}

        return nodes

    def as_surveyed(self, deleted):
        """The same for a deletion: a lost copy counts only if it went after that very audit asked for it.

        No audit reads the other shards of a stripe, so their flipped bits are beyond its knowledge.
        """
        asked_s, oldest_s = self._surveyed_s[_ORDER.get()], asyncio.get_running_loop().time() - SURVEY_S

        def nodes(blob):
            taken_s = self._taken_s[blob]
            late = {n for n in taken_s if taken_s[n] >= max(asked_s.get(n, inf), oldest_s)}
            unread = {n for n, disk in self.disks.items() if blob != deleted and disk.is_rotten(blob)}
            return self.on_disks()(blob) | late | unread

        return nodes

    def fatal_loss(self, thing, nodes_of):
        """Return two machines or a zone without which it would be gone, or None."""
        places, zones = list(map(nodes_of, thing.blobs)), set(self.zones.values())
        holders = sorted(set().union(*places))
        losses = list(map(set, combinations(holders, min(2, len(holders)))))
        losses += [{n for n in holders if self.zones[n] == zone} for zone in sorted(zones) if len(zones) > 1]
        fatal = (lost for lost in losses if sum(bool(nodes - lost) for nodes in places) < thing.needed)
        return next(map(sorted, fatal), None)

    def readings(self, stored):
        """Return a capture's bytes as its data shards give them, and as its parity does without two."""
        plain, decoded = b"", b""
        for stripe in stored.stripes:
            shards = [self.data.get(stripe.shard(at), b"") for at in range(len(stripe.holders))]
            plain += b"".join(shards[: len(stripe.sizes)])
            for at, size in enumerate(stripe.sizes):
                if len(stripe.sizes) == 1:
                    decoded += shards[0]
                else:
                    known = (2, 3, 4, 5) if at < 2 else (0, 1, 4, 5)
                    decoded += stripes.combine(stripes.factors(at, known), (shards[k] for k in known), size)
        return {plain, decoded}
