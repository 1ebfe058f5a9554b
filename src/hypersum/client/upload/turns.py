"""Gives a sender's cores to its earliest shards that the network will take.

Pieces are counted in order, so the first should arrive first. The later ones keep the link full meanwhile.
"""

import threading
from dataclasses import dataclass, field
from time import monotonic

PATIENCE_S = 1.0  # So that a node still hears from a shard whose turn is far off.


@dataclass
class Queue:
    cores: int = 1
    lock: threading.Lock = field(default_factory=threading.Lock)
    ready: set["Turn"] = field(default_factory=set)
    earlier_s: float = 0  # For which some shard was ready, before the last change.
    changed_s: float = 0

    def ready_s(self, now_s: float) -> float:
        """Return for how long the network would have taken more of some shard."""
        return self.earlier_s + (now_s - self.changed_s) * bool(self.ready)


@dataclass(eq=False)
class Turn:
    """One shard's place among those of a queue. The lowest rank goes first."""

    queue: Queue = field(default_factory=Queue)
    rank: tuple[int, ...] = ()
    _first: threading.Event = field(default_factory=threading.Event)

    def wait(self) -> None:
        if self not in self.queue.ready:
            self._change(ready=True)
        self._first.wait(PATIENCE_S)

    def stand_aside(self) -> None:
        """Until the next `wait`."""
        self._change(ready=False)

    def _change(self, *, ready: bool) -> None:
        with self.queue.lock:
            self.queue.earlier_s, self.queue.changed_s = self.queue.ready_s(now_s := monotonic()), now_s
            self.queue.ready.add(self) if ready else self.queue.ready.discard(self)
            for place, turn in enumerate(sorted(self.queue.ready, key=lambda turn: turn.rank)):
                turn._first.set() if place < self.queue.cores else turn._first.clear()
