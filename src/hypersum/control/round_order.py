"""Which days get a round now, and how much each adds. No I/O.

Someone who waits comes first, and then the day with most to add. So thousands of stray days, from a tap
with a wrong clock, take their turns without ever standing before a real one.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from hypersum.plan.receipt import Receipt

MAX_ROUNDS = 4
# A backlog is added in steps, each a round of its own, so that a failure or a new coordinator loses only one.
STEP_TILES = 8  # For each core, a step has as many packets as these have cells: about 4 s of its work.
STEP_RECEIPTS = 1500  # Or about 20,000 leaves, which bounds the coordinator's planning.


class Need(NamedTuple):
    """The greater is the more urgent."""

    asked: bool  # By an operator or by the taps' sign-offs, and not merely by the time.
    packets: int  # That its newest snapshot lacks.
    day: str


def choose(ready: Iterable[Need], running: Collection[Need]) -> list[str]:
    """Return the days to start. Past the limit, only one that is more urgent than all that run may."""
    chosen, running = list[str](), list(running)
    for need in sorted(ready, reverse=True):
        if len(running) >= MAX_ROUNDS and (need < max(running) or len(running) >= 2 * MAX_ROUNDS):
            break
        chosen.append(need.day)
        running.append(need)
    return chosen


def step_of(waiting: Sequence[Receipt], cores: int, tile_cells: int) -> int:
    """Return how many of the receipts the next round adds. It doesn't leave less than half a step."""
    packets = 0
    for count, receipt in enumerate(waiting, 1):
        packets += receipt.packets
        if count == STEP_RECEIPTS or packets >= STEP_TILES * tile_cells * cores:
            return count if 2 * (len(waiting) - count) > count else len(waiting)
    return len(waiting)
