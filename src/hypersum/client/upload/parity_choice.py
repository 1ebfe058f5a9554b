"""Whether a sender makes a stripe's parity, or leaves that to a node. No I/O.

The sender's parity costs its own core half as much again, and a node's costs the cluster 2.5 times as many
transfers as that. journal/redundancy.md has the runs behind these numbers.
"""

from collections.abc import Sequence
from math import inf

from hypersum.client.net.link import Link
from hypersum.client.upload.shard_state import Progress, Run
from hypersum.protocol.stripes import SHARDS

IDLE_SHARE = 0.7  # Of the nodes that were asked. When all taps delegated to busier ones, each lost a second.
FAR_IDLE_SHARE = 0.1  # A far tap is slow because of its link, and not because the nodes are busy.
# How long a slow node takes over a stripe. The usual one needs a third less, but a close waits for the last.
NODE_BYTES_PER_S, NODE_DELAY_S = 48e6, 0.2
STARTING_S = 0.15  # Until then, the bytes that have left say little of the sender's pace.
BUFFERED_BYTES = 3 * 2**20  # On a fast link, so much of a shard that seems to have left is in the kernel.


class Delegation:
    def __init__(self) -> None:
        self._began_s, self._stored_bytes = inf, 0

    def note_stored(self, size: int) -> None:
        self._stored_bytes += size

    def is_worthwhile(
        self, run: Run, progress: Progress, link: Link, moving: Sequence[tuple[int, int, int]], now_s: float
    ) -> bool:
        """Whether nodes have time for its parity, and would be done before the sender.

        `moving` has each shard that is on its way: its stripe's offset, its size, and how much has left.
        """
        if not run.may_delegate or link.idle_share <= (FAR_IDLE_SHARE if link.is_far else IDLE_SHARE):
            return False
        if any(shard.bound for shard in run.shards[len(run.sizes) : SHARDS]):
            return False
        sent = self._stored_bytes + sum(max(moved / 2, moved - BUFFERED_BYTES) for *_, moved in moving)
        self._began_s = min(self._began_s, now_s) if sent else now_s
        took_s = now_s - self._began_s if now_s > self._began_s + STARTING_S else 0
        # The node gets the stripe's bytes only after the shards that are ahead of it.
        gone = sum(size if offset < run.offset else moved for offset, size, moved in moving)
        left_s = (progress.bytes_to_send() - gone) * took_s / max(1, sent)
        return not progress.all_cut or left_s > NODE_DELAY_S + sum(run.sizes) / NODE_BYTES_PER_S
