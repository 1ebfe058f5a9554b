"""Which days get a round or a step of their table now, and how much each adds. No I/O.

Stray days, which a tap with a wrong clock makes by the thousand, never stand before a real one. Among days of
one standing the longest wait goes first, so that no small day starves behind large ones.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from enum import IntEnum
from typing import NamedTuple

from hypersum.periods import DAY_S, start_s
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt
from hypersum.protocol.messages import Hold

MAX_ROUNDS, OVERDUE_ROUNDS = 4, 2
HEAD_START_S = 10.0  # Of a day that somebody waits for. Any real day that has waited so long is overdue.
RECENT_S = 7 * DAY_S
STRAY_SPAN = 4  # Days in one file.
# A backlog is added in steps, each a round of its own, so that a failure or a new coordinator loses only one.
STEP_TILES = 8  # For each core, a step has as many packets as these have cells: about 4 s of its work.
STEP_RECEIPTS = 1500  # Or about 20,000 leaves, which bounds the coordinator's planning. A batch is one.
MOST_STEPS = 4  # In one round. Each round writes much of the day again, and waits for its slowest node.
LARGE_TILES = 2  # For each core. A round that adds as many packets as these have cells is no close's.
OWED_STEPS = 2  # While a day lacks so many, such a round stops the uploads,
STOPPED_S = 30.0  # but only for so long from its start, since it may be waiting for a node.
HELD_S = 2 * STOPPED_S  # For so long it keeps them from the nodes that have its tasks.


class Standing(IntEnum):
    STRAY = 0  # It came with many others in one file.
    UNKNOWN = 1
    REAL = 2  # It is recent, or somebody has asked for it, or it has been published.


class Need(NamedTuple):
    standing: Standing
    asked: bool  # By an operator or by the taps' sign-offs, and not merely by the time.
    packets: int  # That its newest snapshot lacks.
    since_s: float  # When its round could first have started.
    day: str


def spans(days: Iterable[Day]) -> Counter[float]:
    """Count the days by when their first and last files came. Those of one file have the same instant."""
    return Counter(at_s for day in days for at_s in {day.first_received_s, day.last_received_s})


def standing(day: Day, spanned: Counter[float], now_s: float, *, asked: bool) -> Standing:
    if asked or day.signed_off or now_s - RECENT_S < start_s(day.day) < now_s + DAY_S:
        return Standing.REAL
    if min(spanned[day.first_received_s], spanned[day.last_received_s]) >= STRAY_SPAN:
        return Standing.STRAY
    return Standing.REAL if day.publication else Standing.UNKNOWN


def choose(ready: Iterable[Need], running: Collection[Need], now_s: float) -> list[str]:
    """Return the days to start. Past the limit, only one that is overdue, or outweighs all that run, may."""
    chosen, running = list[str](), list(running)
    for need in sorted(ready, key=lambda n: (-n.standing, n.since_s - HEAD_START_S * n.asked, -n.packets)):
        if len(running) >= 2 * MAX_ROUNDS:
            break
        overdue = need.standing == Standing.REAL and now_s - need.since_s > HEAD_START_S
        room = len(running) < MAX_ROUNDS + OVERDUE_ROUNDS * overdue
        if room or (need.standing and need[:3] > max(running)[:3]):
            chosen.append(need.day)
            running.append(need)
    return chosen


class Turns:
    """The order of the tables' steps, of which only one runs at a time.

    Each rank is a queue, in which the longest wait goes first. The queues take turns, and a higher one has a
    head start. So neither one day that is always wanted nor thousands of stray ones can starve another.
    """

    def __init__(self) -> None:
        self._served_s: dict[int, float] = {}

    def place(self, rank: int, since_s: float) -> tuple[float, float]:
        return max(since_s, self._served_s.get(rank, since_s)) - HEAD_START_S * rank, since_s

    def on_served(self, rank: int, now_s: float) -> None:
        self._served_s[rank] = now_s


def hold_of(lacked_tiles: float, lacks_tiles: float, age_s: float) -> Hold:
    """Return how uploads give way to a round, by what its day lacked for each core at its start, and now.

    Beside uploads a task gets a sixth of its core, and a large round would take minutes. To hold all nodes
    leaves cores idle while the round waits for its slowest, so that only bounds what is owed.
    """
    if lacked_tiles < LARGE_TILES or age_s >= HELD_S:
        return Hold.NONE
    return Hold.ALL if lacks_tiles >= OWED_STEPS * STEP_TILES and age_s < STOPPED_S else Hold.WHILE_ADDING


def steps_in(receipts: float, packets: int, cores: int, tile_cells: int) -> float:
    """Return how many steps it takes to add so much."""
    return max(receipts / STEP_RECEIPTS, packets / (STEP_TILES * tile_cells * max(1, cores)))


def step_of(waiting: Sequence[Receipt], cores: int, tile_cells: int, wanted: int = 0) -> int:
    """Return how many receipts a round adds: 1 to MOST_STEPS steps, as `wanted`. It leaves no small rest."""
    packets, uploads = 0, 0.0
    for count, receipt in enumerate(waiting, 1):
        packets += receipt.packets
        uploads += 1 / batch.members if (batch := receipt.segment.batch) else 1
        if steps_in(uploads, packets, cores, tile_cells) >= (MOST_STEPS if count < wanted else 1):
            return count if 2 * (len(waiting) - count) > count else len(waiting)
    return len(waiting)
