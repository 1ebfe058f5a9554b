"""Makes one transfer of the events at a link's two ends, and says which way it went."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.common import EVEN
from hypersum.analysis.hunt.events import Event
from hypersum.analysis.hunt.history import History, between, in_batches, section_of
from hypersum.analysis.reductions import Take
from hypersum.periods import WHOLE_DAY

CHECKED, CHECKED_EARLIER = 50, 4  # The strongest of each class and day, whose replies are looked up.


def transfers(history: History, events: Iterable[Event]) -> Iterator[Event]:
    """Return one event for each transfer on a link, with the sender as its address."""
    links = defaultdict[Hashable, list[list[Event]]](list)
    for event in sorted(events, key=lambda e: (e.is_recurring, e.peak == WHOLE_DAY, -e.score)):
        own = next((own for own in links[_link(event)] if _is_part(event, own[0])), None)
        links[_link(event)].append([event]) if own is None else own.append(event)
    found = (_one([e for e in own if not e.is_recurring] or own) for link in links.values() for own in link)
    sure, unsure, unchecked, counts = [], [], [], Counter[Hashable]()
    for event, is_sure in sorted(found, key=lambda pair: -pair[0].score):
        counts[key := (event.day, event.group)] += 1
        if is_sure:
            sure.append(event)
        elif not event.is_recurring and counts[key] <= (CHECKED_EARLIER if event.day else CHECKED):
            unsure.append(event)
        elif event.day == 0:
            unchecked.append(event)
    sure += in_batches(partial(_with_replies, history), unsure, lambda e: (e.day, e.span, e.bits))
    # Beside a larger one of the same hours, it must be known to be more than that one's replies.
    one_way, told = {e for e in sure if e.manner == "one-link"}, defaultdict[Hashable, set[int]](set)
    for event in sorted([*sure, *unchecked], key=lambda event: (event.is_recurring, -event.packets)):
        if event in one_way or told[_link(event)].isdisjoint(event.hours):
            told[_link(event)].update(event.hours)
            yield event


def _link(event: Event) -> Hashable:
    return event.day, frozenset((event.address, event.peer))


def _is_part(event: Event, lead: Event) -> bool:
    """Whether two events of a link are one transfer, as its two ends or its replies show it."""
    is_same_way = _from_sender(event).address == _from_sender(lead).address
    return event.is_during(lead) and (is_same_way or event.peak in (WHOLE_DAY, lead.peak))


def _one(events: Sequence[Event]) -> tuple[Event, bool]:
    """Also say whether both directions stood out, so that their packets are known."""
    peak = max(events, key=lambda event: (event.peak != WHOLE_DAY, event.score)).peak
    during = [_from_sender(event) for event in events if event.peak == peak]
    most = max(event.packets for event in during)
    forward = [event for event in during if event.packets >= EVEN * most]
    best = replace(
        max(forward, key=lambda event: (event.score, not event.is_of_peer)),
        is_steady=all(event.is_steady for event in forward),
        is_stranger=any(event.is_stranger for event in forward),
        run=max(event.run for event in forward),
    )
    is_even = len({event.address for event in forward}) > 1
    return _two_way(best) if is_even else best, len({event.address for event in during}) > 1


def _with_replies(history: History, events: Sequence[Event]) -> Iterator[Event]:
    """Drop those of one period that are themselves the replies, to something that didn't stand out."""
    period, section = history.during(events[0].span, events[0].day), section_of(events[0].address, False)
    peers, senders = (Addresses.of(one.range for one in own) for own in (map(_swapped, events), events))
    pieces = between(period, section, peers, senders).reduce(section, Take(len(events) ** 2))
    chunks = (cells for piece in pieces for cells in piece.cells())
    links = {cells.key(at)[1:]: int(count) for cells in chunks for at, count in enumerate(cells.counts)}
    for event in events:
        if event.packets >= EVEN * (back := links.get((event.peer or b"") + event.address, 0)):
            yield _two_way(event) if back >= EVEN * event.packets else event


def _two_way(event: Event) -> Event:
    """Both ends send as much, as in a call or a scan of ports. An outside end is then named first."""
    event = replace(event, manner="two-way")
    return _swapped(event) if event.is_inside and not event.has_inside_peers else event


def _from_sender(event: Event) -> Event:
    return replace(_swapped(event), by_destination=False) if event.by_destination else event


def _swapped(event: Event) -> Event:
    return replace(
        event,
        address=event.peer,
        peer=event.address,
        is_inside=event.has_inside_peers,
        has_inside_peers=event.is_inside,
        is_of_peer=not event.is_of_peer,
    )
