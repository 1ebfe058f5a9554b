"""Drops the events that are replies, and tells the common from the rare.

On a large network somebody beats their own record every day, and new scanners come by the thousand.
So an event is news only if it tops the strongest of its class on an ordinary earlier day.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from statistics import median_low

from msgspec.structs import replace

from hypersum.analysis.hunt.events import MIN_DAYS, PEER_RULES, Event, Frame
from hypersum.periods import WHOLE_DAY

COMMON_TIMES = 2  # News has so many times the score of an ordinary day's strongest.
FEW = 3  # So many events of a class in a day may all be incidents,
CROWD_TIMES = 16  # and one with so many times the score of the next is out of their crowd.
SMALL = 4  # A score.
EVEN = 0.8  # With this share of the other direction or more, the counts don't say which is the reply.
ANSWER_TIMES = 10  # A host that sends more for each packet that it gets is only being acknowledged.


def without_replies(events: Sequence[Event], has_home: bool) -> list[Event]:
    """Of an address that sent and received more in the same hours, keep the direction that began it."""
    alike = defaultdict[Hashable, list[Event]](list)
    for event in events:
        if event.rule == "beacon":
            alike[event.day, frozenset((event.address, event.peer))].append(event)
        else:
            alike[event.day, event.address, event.bits].append(event)
    return [kept for own in alike.values() for kept in _causes(own, has_home)]


def _causes(events: Sequence[Event], has_home: bool) -> Iterable[Event]:
    if events[0].rule == "beacon":  # The caller is inside, or is the end that other days know.
        yield max(events, key=lambda e: (e.is_inside, not e.is_resident, e.packets, e.address))
        return
    for event in events:
        causes = [
            other
            for other in events
            if other.by_destination != event.by_destination
            and not set(event.hours).isdisjoint(other.hours)
            and (event.is_recurring or not other.is_recurring)
            and _answers(event, other, events, has_home)
        ]
        if not causes:
            yield event
        elif all(_is_answered_flood(event, other, has_home) for other in causes):
            yield replace(event, answers=causes[0].value)


def _is_answered_flood(got: Event, sent: Event, has_home: bool) -> bool:
    """Whether several sources set upon a host at once, which is a flood though it answers with more.

    Inside hosts that do so to an outside one are downloading.
    """
    is_host = not got.is_prefix and (got.is_inside or not has_home)
    is_flood = got.rule == sent.rule == "packets" and got.by_destination and got.peak != WHOLE_DAY
    return is_host and is_flood and sent.peak in got.hours and sent.excess <= ANSWER_TIMES * got.value


def _answers(event: Event, other: Event, events: Sequence[Event], has_home: bool) -> bool:
    """Whether `event` is only the reply to `other`, which is the same address's in the other direction."""
    if "silence" in (event.rule, other.rule):
        return event.rule == other.rule and event.by_destination
    if other.manner == "carpet" or event.manner == "carpet":
        return other.manner == "carpet" and event.packets * EVEN <= other.packets
    if event.rule == "packets":
        # Peers say more than packets, since one request may get many.
        if any(own.rule in PEER_RULES and own.peak == event.peak and event.is_during(own) for own in events):
            return other.rule in PEER_RULES and other.peak == event.peak
        return other.rule == "packets" and (event.value, event.by_destination) < (
            other.value,
            other.by_destination,
        )
    is_lateral = "new-neighbours" in (event.rule, other.rule)
    if other.rule not in PEER_RULES or (is_lateral and event.has_inside_peers != other.has_inside_peers):
        return False
    mine, theirs = (_widest(events, own.by_destination, event) for own in (event, other))
    if min(mine, theirs) < EVEN * max(mine, theirs):
        return mine < theirs
    return event.by_destination == (is_scan_if_even(event, has_home) or is_scan_if_even(other, has_home))


def is_scan_if_even(event: Event, has_home: bool) -> bool:
    """Everybody answered. A crowd from outside is a flood, and one host that meets many inside is a scan."""
    return event.has_inside_peers or (has_home and not event.is_inside)


def _widest(events: Sequence[Event], by_destination: bool, during: Event) -> int:
    """Return the most peers that one direction gained, by a rule that fired for both if there is one."""
    near = [e for e in events if e.rule in PEER_RULES and not set(e.hours).isdisjoint(during.hours)]
    own = [event for event in near if event.by_destination == by_destination]
    theirs = {event.rule for event in near if event.by_destination != by_destination}
    return max(event.excess for event in [event for event in own if event.rule in theirs] or own)


def bars(events: Iterable[Event], frame: Frame, has_home: bool) -> dict[Hashable, float]:
    """Return the score that an event of each class must reach to be news."""
    scores = defaultdict[Hashable, list[list[float]]](lambda: [[] for _ in frame.days])
    samples = {}
    for event in sorted(events, key=lambda event: -event.score):
        scores[event.group][event.day].append(event.score)
        samples[event.group] = event
    own = {group: _bar(samples[group], days, frame, has_home) for group, days in scores.items()}
    # Few transfers have a stranger at one end, too few to show alone how large they commonly are.
    return own | {
        group: max(own[group], own.get(replace(sample, is_stranger=not sample.is_stranger).group, 0) / SMALL)
        for group, sample in samples.items()
        if sample.is_transfer
    }


def _bar(sample: Event, days: Sequence[Sequence[float]], frame: Frame, has_home: bool) -> float:
    """`days` has the scores of the sample's class on each day, from the highest down."""

    def score(day: int, place: int) -> float:
        return days[day][place] if place < len(days[day]) else 0

    is_outsider = has_home and not sample.is_inside and not sample.is_transfer
    if len(earlier := frame.others(0)) < MIN_DAYS:
        return COMMON_TIMES * score(0, FEW) if is_outsider and sample.rule in PEER_RULES else 0
    if is_outsider:  # Some scanner of the internet is twice as wide as usual on most days.
        return COMMON_TIMES * max(score(day, 0) for day in earlier)
    able = earlier[:-2] if sample.manner == "days-long" else earlier  # The oldest can't show what has lasted.
    # Working days have more of some things than most days do, and weekends of others.
    choices = [own for own in (able, frame.like(0, able)) if len(own) > 1] or [able]
    first, later = (
        max(median_low(score(day, place) for day in own) for own in choices) for place in (0, FEW)
    )
    bar = COMMON_TIMES * first
    if sample.is_inside and not sample.is_transfer:  # A few attacks a day don't make them common.
        bar = min(bar, CROWD_TIMES * later)
    if sample.rule == "new-neighbours":
        return bar
    # What comes only now and then is common too, while it is small.
    return max(bar, min(sorted(score(day, 0) for day in earlier)[-2], SMALL))
