"""What all the uploads of one sender share: its link, and what they have learnt of the cluster's pace."""

from dataclasses import dataclass, field
from math import exp

STREAMS = 8  # Shards on their way at once, from all files together. A busy node takes only 20 MB/s of one.
# A shard takes about ten round trips to connect and to reach full speed, so a far sender needs more.
ROUND_TRIP_A_STREAM_S, MAX_STREAMS = 0.01, 20
SILENCE_S, MAX_SILENCE_S = 1.25, 15.0  # A node that is at work says so twice a second.
GAP_FACTOR, FORGET_GAP_S = 2.0, 20.0


@dataclass
class Link:
    """Any thread may use it. A lost update costs only a worse estimate."""

    round_trip_s: float = 0  # The least that any connection has had.
    sending: set[object] = field(default_factory=set)  # The uploads that have shards to send.
    _gap: tuple[float, float] = 0, 0  # The longest recent silence, and when it was.

    def streams(self, nearby: int | None = None) -> int:
        """Return one upload's share. More than the link needs would only make every node's queue longer."""
        total = min(MAX_STREAMS, (nearby or STREAMS) + int(self.round_trip_s / ROUND_TRIP_A_STREAM_S))
        return max(1, total // max(1, len(self.sending)))

    def _gap_s(self, now_s: float) -> float:
        gap_s, at_s = self._gap
        return gap_s * exp(min(0, at_s - now_s) / FORGET_GAP_S)

    def note_gap(self, gap_s: float, now_s: float) -> None:
        if gap_s > self._gap_s(now_s):
            self._gap = gap_s, now_s

    def silence_s(self, now_s: float) -> float:
        """Where long silences end by themselves the cluster is busy, and to send again would be worse."""
        return min(MAX_SILENCE_S, max(SILENCE_S + 2 * self.round_trip_s, GAP_FACTOR * self._gap_s(now_s)))
