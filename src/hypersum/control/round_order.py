"""Which days get a round now. No I/O.

Someone who waits comes first, and then the day with most to add. So thousands of stray days, from a tap
with a wrong clock, take their turns without ever standing before a real one.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

MAX_ROUNDS = 4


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
