"""Whether a sender makes a stripe's parity, or leaves that to a node. No I/O.

The sender's parity costs its own core half as much again, and a node's costs the cluster 2.5 times as many
transfers as that. So only a sender that holds its own file up asks, and a node that has a backlog declines.
One that is then left waiting *races* the node. journal/upload-at-full-size.md has the runs.
"""

from collections.abc import Sequence
from math import inf

from hypersum.client.net.link import Link
from hypersum.client.upload.shard_state import Progress, Run
from hypersum.protocol.stripes import SHARDS

IDLE_SHARE = 0.7  # Of the nodes that were asked. Then it is not they that make a sender slow.
FAR_IDLE_SHARE = 0.1  # A far tap is slow because of its link, and not because the nodes are busy.
NODE_BYTES_PER_S, NODE_DELAY_S = 48e6, 0.2  # How long slow nodes take over a stripe, beside other work.
ROOMY_BYTES_PER_S = 80e6  # With none. Were they to have pieces too, so much parity would hold those up.
USUAL_NODE = 1.5  # Times as quick.
STARTING_S = 0.15  # Until then, the bytes that have left say little of the sender's pace.
BUFFERED_BYTES = 3 * 2**20  # On a fast link, so much of a shard that seems to have left is in the kernel.

Moving = Sequence[
    tuple[int, int, int]
]  # For each shard on its way: its stripe's offset, its size, what left.


class Delegation:
    def __init__(self) -> None:
        self._began_s, self._stored_bytes, self._s_per_byte = inf, 0, 0.0
        self._is_core_busy = self.is_roomy = False

    def note_stored(self, size: int) -> None:
        self._stored_bytes += size

    def note_moving(self, moving: Moving, writing_s: float, now_s: float) -> None:
        """For `writing_s` so far, the network would have taken more than the sender's cores gave it."""
        sent = self._stored_bytes + sum(max(moved / 2, moved - BUFFERED_BYTES) for *_, moved in moving)
        self._began_s = min(self._began_s, now_s) if sent else now_s
        if moving and (took_s := now_s - self._began_s) > STARTING_S:
            self._s_per_byte, self._is_core_busy = took_s / max(1, sent), writing_s > took_s / 2

    def _is_node_sooner(self, run: Run, own_bytes: float) -> bool:
        bytes_per_s = ROOMY_BYTES_PER_S if self.is_roomy else NODE_BYTES_PER_S
        return own_bytes * self._s_per_byte > NODE_DELAY_S + sum(run.sizes) / bytes_per_s

    def is_worthwhile(self, run: Run, progress: Progress, link: Link, moving: Moving) -> bool:
        """Whether the sender holds the file up, and a node would be done with this parity before it."""
        if not run.may_delegate or any(shard.bound for shard in run.parity):
            return False
        if not (self._is_core_busy or link.idle_share > (FAR_IDLE_SHARE if link.is_far else IDLE_SHARE)):
            return False
        # The node gets the stripe's bytes only after the shards that are ahead of it.
        gone = sum(size if offset < run.offset else moved for offset, size, moved in moving)
        # The first question keeps a close's many quick taps off its nodes. The few slow ones may be bolder.
        is_slow = any(earlier.delegated for earlier in progress.runs[progress.settled :])
        left = (progress.bytes_to_send() - gone) * (USUAL_NODE if is_slow else 1)
        return not progress.all_cut or self._is_node_sooner(run, left)

    def may_race(self, run: Run) -> bool:
        """Not if even a node that had yet to begin would win, which spares a slow link."""
        return len(run.shards) == SHARDS and not self._is_node_sooner(run, 2 * max(run.sizes))
