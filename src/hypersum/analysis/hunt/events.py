"""What the nodes are told of a hunt, and the events that they answer with.

An event is one rule that fired for one address in one stretch of a day. Several events may be one incident.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from hypersum.analysis.addresses import Addresses, packed
from hypersum.analysis.notation import Range, address_text, prefix_range
from hypersum.analysis.rows import column_of
from hypersum.forks import cached
from hypersum.matrix.cells import Cells
from hypersum.periods import HOURS, WHOLE_DAY

Floats = NDArray[np.float64]
Marks = NDArray[np.bool_]
Hours = Annotated[tuple[Annotated[int, Meta(ge=0, lt=24)], ...], Meta(max_length=24)]

MAX_EARLIER_DAYS = 35  # A scan reads every hour of each, and may have 1,024 layers.
# Of one class, so many events are kept:
MAX_EVENTS = 20_000  # On the hunted day, if they may be listed,
MAX_COMMON_EVENTS = 200  # or if they will only be counted.
MAX_EARLIER_EVENTS = 40  # On each earlier day. They only show what is common.
HOUR_RATIO = 8  # A day's ordinary swing between night and afternoon is 2 to 4 times.
PAUSE_HOURS = 3  # So many hours without it end an incident.
MIN_PACKETS = 2000  # The least rise of an hour, on a network of any size.
FEW_LINKS, CROWD_SHARE = 3, 1 / 8  # So many downloads at once are no flood, unless the others have this much,
ERRATIC_TIMES = 4  # and so many times the usual, which is a rise for any host.
MIN_DAYS = 3  # With fewer earlier days, their strongest event may well be an incident.
ONGOING_DAYS = 3  # What began on one of so many days before is still news.

Rule = Literal["peers", "packets", "new-peers", "new-neighbours", "thin", "silence", "beacon"]
PEER_RULES = ("peers", "thin", "new-peers", "new-neighbours")
# What sets an event apart from others of its rule. Each manner has its own idea of what is common.
Manner = Literal["", "one-link", "two-way", "carpet", "slow", "days-long"]


class Day(Struct, frozen=True, array_like=True):
    age: int  # In days before the hunted one.
    is_weekend: bool
    heard: Hours  # The others were not captured, or may still grow, so they say nothing of what is usual.
    patchy: Hours = ()  # In these some tap saw far less than on like days, so a host may have gone unseen.


class Frame(Struct, frozen=True, dict=True):
    """What the rules need to know of the days as a whole."""

    # The hunted day, and then the earlier ones from the latest back.
    days: Annotated[tuple[Day, ...], Meta(min_length=1, max_length=1 + MAX_EARLIER_DAYS)]
    full_hours: Annotated[Hours, Meta(min_length=1)]  # The hunted day's hours of ordinary traffic.
    inside: Addresses
    beacon_chance: Annotated[float, Meta(gt=0, le=1)]
    lists_recurring: bool = False
    most_events: Annotated[int, Meta(ge=0, le=MAX_EVENTS)] = MAX_EVENTS
    has_home: bool = False  # Otherwise `inside` is only a guess.

    @cached
    def heard(self) -> Marks:
        """[day, hour, 1]"""
        return np.array([np.isin(HOURS, day.heard) for day in self.days])[:, :, None]

    @cached
    def patchy(self) -> Marks:
        """[day, hour, 1]"""
        return np.array([np.isin(HOURS, day.patchy) for day in self.days])[:, :, None]

    def like(self, day: int, others: Iterable[int]) -> list[int]:
        """Return those of the other days that are working days, or weekend days, as this one is."""
        return [other for other in others if self.days[other].is_weekend == self.days[day].is_weekend]

    def others(self, day: int, run: int = 0) -> list[int]:
        """Return the days against which to judge something that has lasted for `run` days before `day`.

        There are none unless they can show that it was absent, which takes a like day and one more.
        """
        others = [other for other in range(len(self.days)) if not day <= other <= day + run]
        can_show = day + run < len(self.days) and len(others) >= 2 and self.like(day, others)
        return others if can_show or not run else []


class Hour(Struct, frozen=True, array_like=True, gc=False):
    """The figures that an event would have with this hour as its peak."""

    usual: int
    score: float
    value: int
    busiest: int
    packets: int
    links: int
    hosts: int


class Event(Struct, frozen=True, array_like=True, gc=False):
    rule: Rule
    by_destination: bool  # The address received the packets.
    address: bytes
    bits: int
    day: int  # A position in `Frame.days`.
    hours: tuple[int, ...]
    peak: int  # The hour of `value`, or WHOLE_DAY if that is a sum of hours.
    value: int
    usual: int
    score: float  # How many times the rule's least excess it has, given the address's own history.
    is_inside: bool
    packets: int = 0  # In the peak.
    links: int = 0  # The same,
    hosts: int = 0  # and the hosts of a prefix.
    manner: Manner = ""
    is_resident: bool = False  # The address was there on most of the other days.
    is_stranger: bool = False  # It was there on none.
    is_steady: bool = False  # It is busy around the clock.
    has_inside_peers: bool = False  # Its `peer` is inside, or most of its new peers or sent packets.
    has_old_peers: bool = False  # The day's new links can't hold half of an inside host's rise in packets.
    run: int = 0  # The days just before, through which it has gone on.
    is_recurring: bool = False  # It stands out in its day, but the address's history has the like.
    peer: bytes | None = None
    is_of_peer: bool = False  # `value` and `usual` are those of a transfer's peer.
    busiest: tuple[int, int] = 0, 0  # What a prefix's busiest host has of `value`, and of `usual`.
    answers: int = 0  # The packets that a flood's victim sent in the peak, if they are more than it got.
    low: int = 0  # The fewest new peers that another day had.
    is_part: bool = False  # `value` is the sum of `hours` alone, and not of the day.
    by_hour: tuple[Hour, ...] = ()  # For each of several `hours`, if it may be news and has a peak.

    def without(self, hours: Collection[int]) -> "Event":
        """Return what is left of it in its other hours, which `by_hour` must give."""
        left = {hour: own for hour, own in zip(self.hours, self.by_hour, strict=True) if hour not in hours}
        event = replace(self, hours=(*left,), by_hour=(*left.values(),), run=self.run * is_early(left))
        if self.peak in left:
            return event
        own = left[peak := max(left, key=lambda hour: left[hour].value)]
        busiest = (own.busiest, self.busiest[1]) if any(self.busiest) else (0, 0)
        return replace(event, peak=peak, **asdict(own) | {"busiest": busiest})

    @property
    def span(self) -> tuple[int, ...]:
        """The hours in which `value` arose."""
        return self.hours if self.peak == WHOLE_DAY else (self.peak,)

    def is_during(self, other: "Event") -> bool:
        """Whether the other may explain this one, or take it in. None does so at another time of the day."""
        span = set(self.span)
        return not span.isdisjoint(other.hours) and 2 * len(span & near(other.hours)) >= len(span)

    @property
    def group(self) -> Hashable:
        """The class of events among which this one is common or rare."""
        if self.is_transfer:  # Whichever of its ends stood out.
            ends = self.is_inside, self.has_inside_peers, self.is_steady, self.is_stranger
            return self.manner, self.is_recurring, ends
        who = self.is_inside, self.is_resident, self.is_steady, self.is_prefix
        return self.rule, self.by_destination, self.manner, self.is_recurring, who

    @property
    def is_prefix(self) -> bool:
        return self.bits < 8 * len(self.address)

    @property
    def range(self) -> Range:
        return prefix_range(self.address, self.bits)

    @property
    def text(self) -> str:
        return address_text(self.address, self.bits)

    @property
    def is_transfer(self) -> bool:
        return self.rule == "packets" and self.peer is not None

    @property
    def is_lopsided(self) -> bool:
        """Whether a flood came beside a larger transfer, which is in its `value` but not in its `packets`."""
        return self.rule == "packets" and not self.manner and self.packets < self.value

    @property
    def is_sweep(self) -> bool:
        """Whether an inside host tried many others."""
        is_scan = self.rule in PEER_RULES and not self.by_destination and not self.is_prefix
        return is_scan and self.is_inside and self.has_inside_peers

    @property
    def lacks_peer(self) -> bool:
        return self.manner == "one-link" and self.peer is None

    @property
    def days(self) -> int:
        """How many days `value` adds up."""
        return self.run + 1 if self.rule in ("new-peers", "new-neighbours") else 1

    @property
    def excess(self) -> int:
        return abs(self.value - self.usual)


def strongest(events: Iterable[Event], frame: Frame) -> list[Event]:
    """Keep the highest scores of each class and day. What recurs is a class apart, so it displaces nothing.

    An event that many of its class top on every like day can't be news. Few such are kept, so an ordinary
    day gives as many events at any size. One more than each limit is kept, which shows that there was a cut.
    """
    classes = defaultdict[Hashable, list[list[Event]]](lambda: [[] for _ in frame.days])
    for event in events:
        classes[event.group][event.day].append(event)
    kept, earlier = list[Event](), frame.others(0)
    like = frame.like(0, earlier) if len(frame.like(0, earlier)) > 1 else earlier
    for days in classes.values():
        for own in days:
            own.sort(key=lambda event: (-event.score, event.address, event.peer or b""))
        for own in filter(None, days[1:]):  # Beacons also show their hosts' habits.
            kept += own[: 1 + (MAX_COMMON_EVENTS if own[0].rule == "beacon" else MAX_EARLIER_EVENTS)]
        has_crowds = len(earlier) >= MIN_DAYS and all(len(days[day]) > MAX_EARLIER_EVENTS for day in like)
        least = min(days[day][MAX_EARLIER_EVENTS].score for day in like) if has_crowds else 0
        listed = sum(frame.lists_recurring or (e.score > least and not e.is_recurring) for e in days[0])
        kept += days[0][: min(max(listed, 1 + MAX_COMMON_EVENTS), 1 + frame.most_events)]
    return kept


def with_busiest_peer(event: Event, row: Cells, frame: Frame) -> list[Event]:
    """Name a transfer's other end. `row` has at least its FEW_LINKS busiest links.

    There is a flood too if the other sources would be one without those, and have a real share.
    """
    others = event.value - int(np.sort(row.counts)[-FEW_LINKS:].sum())
    least = max(MIN_PACKETS, CROWD_SHARE * event.value, ERRATIC_TIMES * event.usual)
    top = int(row.counts.argmax())
    peer = column_of(row.keys[top : top + 1])
    is_inside = bool(frame.inside.holds(peer)[0])
    transfer = replace(event, peer=packed(peer), packets=int(row.counts[top]), has_inside_peers=is_inside)
    if event.by_destination and event.peak != WHOLE_DAY and others >= least:
        return [transfer, replace(event, manner="", packets=event.value - transfer.packets)]
    return [transfer]


def episodes(hours: Iterable[int]) -> list[tuple[int, ...]]:
    """Cut sorted hours at each pause."""
    found = list[tuple[int, ...]]()
    for hour in hours:
        goes_on = found and hour - found[-1][-1] <= PAUSE_HOURS
        found.append((*found.pop(), hour) if goes_on else (hour,))
    return found


def is_early(hours: Iterable[int]) -> bool:
    """Whether something in these hours may have gone on from the day before."""
    return min(hours, default=PAUSE_HOURS) < PAUSE_HOURS


def goes_on(eve: Marks, day: Marks) -> Marks:
    """Say in which rows no pause parts two days' marked hours. The hours are the first axis."""
    last, first = eve[:WHOLE_DAY][-PAUSE_HOURS:], day[:PAUSE_HOURS]
    return np.asarray((np.logical_or.accumulate(first) & last).any(axis=0))


def near(hours: Iterable[int]) -> set[int]:
    """Return the hours that no pause parts from these."""
    return {hour + step for hour in hours for step in range(-PAUSE_HOURS, PAUSE_HOURS + 1)}


def apart(
    stretches: Iterable[tuple[int, ...]], hours: Iterable[int], stands_out: Callable[[tuple[int, ...]], bool]
) -> tuple[list[tuple[int, ...]], tuple[int, ...]]:
    """Return the stretches that are incidents by themselves, and the other hours, which may add up to one."""
    alone = list(filter(stands_out, stretches))
    return alone, tuple(hour for hour in hours if not any(hour in own for own in alone))


def hours_of(marks: Marks) -> tuple[int, ...]:
    return tuple(np.flatnonzero(marks[: len(HOURS)]).tolist())
