"""Finds the hours in which an address only answered, where it stands out in both directions.

An event may span its own doing and its replies, such as a scan and a flood that it answered soon after.
`common.without_replies` keeps or drops an event whole, so the replies' hours are taken out of it first.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence

from hypersum.analysis.addresses import words_of
from hypersum.analysis.hunt.common import ANSWER_TIMES, EVEN, is_scan_if_even
from hypersum.analysis.hunt.events import PEER_RULES, Event, near
from hypersum.analysis.hunt.history import History, look_up, section_of
from hypersum.analysis.rows import Rows
from hypersum.analysis.selection import Lengths
from hypersum.analysis.threads import each
from hypersum.periods import HOURS, WHOLE_DAY

Replies = dict[Event, set[int]]


def hours_of_replies(history: History, events: Iterable[Event]) -> Replies:
    """Return them for each hourly event of the day that shares an hour with one of the other direction.

    They lie near that one's hours, since its edges may be too faint to stand out.
    """
    alike = defaultdict[Hashable, list[Event]](list)
    for event in events:
        is_rise = event.rule in PEER_RULES or (event.rule == "packets" and not event.peer)
        if is_rise and not (event.day or event.is_recurring or event.peak == WHOLE_DAY):
            alike[event.address, event.bits, event.rule in PEER_RULES].append(event)
    groups = defaultdict[Hashable, Replies](dict)
    for own in alike.values():
        for event in own:
            theirs = {h for other in own if other.by_destination != event.by_destination for h in other.hours}
            if not theirs.isdisjoint(event.hours):
                groups[len(event.address), event.bits][event] = near(theirs).intersection(HOURS)
    found = each(lambda own: _looked_up(history, own), list(groups.values()))
    return {event: hours for own in found for event, hours in own.items()}


def _looked_up(history: History, doubts: Replies) -> Replies:
    """The events are of one family, and of one length of prefix."""
    first, by_address = next(iter(doubts)), defaultdict[bytes, list[Event]](list)
    for event in sorted(doubts, key=lambda event: event.address):
        by_address[event.address].append(event)
    words, lengths = (
        words_of(b"".join(by_address), len(first.address)),
        Lengths(min(first.bits, 32), first.bits),
    )
    sent, got = (
        look_up(history.hours, section_of(first.address, way), words, lengths) for way in (False, True)
    )
    found = {}
    for at, own in enumerate(by_address.values()):
        rows = sent[at : at + 1], got[at : at + 1]
        for event in own:
            found[event] = {
                h for h in doubts[event] if _is_reply(event, h, own, *rows, history.frame.has_home)
            }
    return found


def _is_reply(
    event: Event, hour: int, events: Sequence[Event], sent: Rows, got: Rows, has_home: bool
) -> bool:
    own, other = (got, sent) if event.by_destination else (sent, got)
    if event.rule == "packets":  # One request may get many, so a flood may be the smaller direction.
        is_sender = int(sent.packets[0, hour]) > ANSWER_TIMES * int(got.packets[0, hour])
        return event.by_destination == is_sender
    mine, theirs = int(own.degree[0, hour]), int(other.degree[0, hour])
    if min(mine, theirs) < EVEN * max(mine, theirs):
        return mine < theirs
    scans = (one for one in events if one.rule in PEER_RULES and not one.by_destination)
    nearest = min(scans, key=lambda scan: (min(abs(hour - h) for h in scan.hours), -scan.value))
    return event.by_destination == is_scan_if_even(nearest, has_home)
