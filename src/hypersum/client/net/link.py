"""What all the uploads of one sender share: its link, and what they have learnt of the cluster's pace."""

import threading
from collections.abc import Collection
from dataclasses import dataclass, field
from math import inf

from hypersum.protocol.senders import Marks
from hypersum.protocol.uploads import Lease
from hypersum.store.gaps import Gaps

STREAMS = 6  # Shards on their way at once, from all files together. A busy node takes 40 MB/s of one.
# A shard takes about ten round trips to connect and to reach full speed, so a far sender needs more.
# But 14 at 80 ms crowded each other out of a link of 500 Mbit/s, and many of their packets were lost.
ROUND_TRIP_A_STREAM_S, MAX_STREAMS = 0.04, 32
SILENCE_S, MAX_SILENCE_S = 1.25, 15.0  # A node that is at work says so twice a second.
PROMPT_LEASE_S, MAX_STRETCH, FORGET_STRETCH = 0.25, 4.0, 0.9
LOSS_ROUND_TRIPS = 16  # A full link loses packets, and TCP doubles its wait each time.
LOCAL_S, FAR_S = 0.001, 0.02
BURST_S = 0.05  # A limited sender makes up for so much lost time.
IDLE_WEIGHT = 0.2
MAX_CHUNKS_IN_ONE, CHUNK_S = 8, 0.5


@dataclass
class Link:
    """Any thread may use it. A lost update costs only a worse estimate."""

    cores: int = 1
    round_trip_s: float = 0  # The least that any connection has had.
    sending: set[object] = field(default_factory=set)  # The uploads that have shards to send.
    via: dict[str, str] = field(default_factory=dict)  # The addresses of the nodes to ask for leases, by id.
    idle_share: float = 0.5  # Of the nodes that were lately asked.
    shard_bytes_per_s: float = 0  # Of the last shard.
    ended_at: str = ""  # The address of the node that last gave an acknowledgement.
    heard_s: float = 0  # When any node last sent anything.
    begun_s: float = 0  # When a file last got its first lease.
    lease_stretch: float = 1  # Of the waits for those. If they are busy, asking others too makes all busier.
    max_bytes_per_s: float = inf  # An operator's limit on all that its uploads send.
    marks: Marks = field(default_factory=Marks)
    _paid_until_s: float = 0  # When that limit allows the next byte.
    _pacing: threading.Lock = field(default_factory=threading.Lock)
    _gaps: Gaps = field(default_factory=Gaps)

    def streams(self) -> int:
        """Return one upload's share. More than the link needs would only make every node's queue longer."""
        total = min(MAX_STREAMS, STREAMS + self.cores - 1 + int(self.round_trip_s / ROUND_TRIP_A_STREAM_S))
        return max(1, total // max(1, len(self.sending)))

    @property
    def is_fast(self) -> bool:
        """Whether it has several cores, and is on the nodes' own network."""
        return self.cores > 1 and self.round_trip_s < LOCAL_S and self.max_bytes_per_s == inf

    @property
    def is_far(self) -> bool:
        return self.round_trip_s > FAR_S

    def pause_s(self, sent_bytes: int, now_s: float) -> float:
        """Return how long a request that has just sent so much must wait, to keep to the limit."""
        with self._pacing:
            self._paid_until_s = max(self._paid_until_s, now_s - BURST_S) + sent_bytes / self.max_bytes_per_s
            return max(0, self._paid_until_s - now_s)

    def chunk_bytes(self, usual: int) -> int:
        """Threads on several cores queue for the interpreter at each chunk, so a fast link gets larger."""
        rate = self.shard_bytes_per_s or (inf if self.is_fast else 0)
        return usual * max(1, int(min(self.cores, MAX_CHUNKS_IN_ONE, rate * CHUNK_S / usual)))

    def note_lease(self, lease: Lease, doubted: Collection[str], took_s: float) -> None:
        """Keep two of its nodes, in different zones. A thousand senders would swamp the control nodes."""
        targets = [target for run in lease.placements for place in run for target in place.targets]
        via = {node: address for node, address in self.via.items() if node not in {*doubted, *lease.down}}
        if len(via) < 2 and targets:
            other = next((target for target in targets if target.zone != targets[0].zone), targets[-1])
            via = {target.node: target.endpoint.rpartition("@")[2] for target in (targets[0], other)}
        self.via = lease.ask or via
        stretch = MAX_STRETCH if lease.ask else min(MAX_STRETCH, took_s / PROMPT_LEASE_S)
        self.lease_stretch = max(1, stretch, FORGET_STRETCH * self.lease_stretch)

    def note_node(self, *, idle: bool) -> None:
        self.idle_share += IDLE_WEIGHT * (idle - self.idle_share)

    def note_gap(self, gap_s: float, now_s: float) -> None:
        self._gaps.note(gap_s, now_s)

    def silence_s(self, now_s: float) -> float:
        """Where long silences end by themselves the cluster is busy, and to send again would be worse."""
        return min(
            MAX_SILENCE_S,
            max(SILENCE_S + LOSS_ROUND_TRIPS * self.round_trip_s, self._gaps.patience_s(now_s)),
        )
