"""Gives the hunted day's events their own hours, before any is set against another.

The survey counts new peers only by the day. Here they are counted by the hour, so that an event says
nothing of what its address did at another time.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses, packed, words_of
from hypersum.analysis.hunt.events import HOUR_RATIO, PEER_RULES, Event, apart, episodes, is_early, near
from hypersum.analysis.hunt.history import History, between, look_up, section_of
from hypersum.analysis.hunt.meetings import INSIDE, PROBED, Meet, Meetings
from hypersum.analysis.hunt.replies import hours_of_replies
from hypersum.analysis.hunt.rises import is_rise
from hypersum.analysis.hunt.rules import BURST_HOURS, MIN_PEERS, least_new
from hypersum.analysis.rows import Rows, run_starts
from hypersum.analysis.selection import Lengths
from hypersum.analysis.threads import each
from hypersum.periods import HOURS, WHOLE_DAY


def in_stretches(history: History, events: Sequence[Event]) -> list[Event]:
    """Cut each event about a day's new peers into its incidents, and say on which side each one's lie."""
    kept, groups = list[Event](), defaultdict[Hashable, list[Event]](list)
    replies, answering = hours_of_replies(history, events), defaultdict[Hashable, set[int]](set)
    for whole in events:
        hours = replies.get(whole, set())
        event = whole.without(hours) if 0 < len(hours.intersection(whole.hours)) < len(whole.hours) else whole
        if whole.rule in PEER_RULES:
            answering[_side(whole)] |= hours
        elif event is not whole:  # The replies may be the larger direction, whose size a flood must give.
            kept.append(whole.without(event.hours))
        is_flood = event.rule == "packets" and event.by_destination and not event.peer
        if event.day or event.is_recurring or not (is_flood or event.rule in PEER_RULES):
            kept.append(event)
        else:
            groups[len(event.address), event.bits, event.by_destination].append(event)
    return [*kept, *chain(*each(lambda own: list(_placed(history, own, answering)), list(groups.values())))]


def _side(event: Event) -> Hashable:
    return event.range, event.by_destination, event.is_sweep


def _placed(
    history: History, events: Sequence[Event], answering: Mapping[Hashable, set[int]]
) -> Iterator[Event]:
    """The events are of one section, and of one length of prefix."""
    first, meet = events[0], Meet(history.frame.inside)
    section = section_of(first.address, first.by_destination)
    view = between(history.views[0], section, Addresses.of(event.range for event in events))
    layers = [*history.hours, *([history.earlier] if len(history.views) > 1 else [])]
    met = meet.merge(view.reduce(section, meet, layers), section)
    summed = sorted({event.address for event in events if event.peak == WHOLE_DAY})
    lengths = Lengths(min(first.bits, 32), first.bits)
    rows = look_up(history.hours, section, words_of(b"".join(summed), len(first.address)), lengths)
    bursts = defaultdict[Hashable, list[int]](list)
    for event in events:
        bursts[_side(event)] += event.hours * (event.rule == "peers")
    for event in events:
        peers = _NewPeers(met, event)
        if event.peak == WHOLE_DAY and event.rule in PEER_RULES:
            row = rows[(at := bisect_left(summed, event.address)) : at + 1]
            own = [hour for hour in HOURS if hour not in answering.get(_side(event), ())]
            yield from map(peers.with_side, _cut(event, peers, own, bursts[_side(event)], row))
        else:
            yield peers.with_side(event)


class _NewPeers:
    """The new links of an event's address."""

    def __init__(self, met: Meetings, event: Event) -> None:
        first, last = event.range
        own = slice(bisect_left(met.hosts, first, key=packed), bisect_right(met.hosts, last, key=packed))
        self._hosts, self._tags, self._links = met.hosts[own], met.tags[own], met.links[own]
        self._is_inside = self._tags & INSIDE > 0
        self._counts = (self._tags & PROBED > 0) | (event.rule == "new-neighbours")
        # The rules judge each side of an inside host's destinations by itself.
        self._has_side = event.is_inside and not event.by_destination and not event.is_prefix
        if self._has_side:
            self._counts &= self._is_inside == event.is_sweep
        self._starts = run_starts(self._hosts) if len(self._links) else np.zeros(0, np.int64)

    def by_host(self, hours: Iterable[int]) -> list[int]:
        """Count the links of these hours that the event's rule does, for each host that has any."""
        links = self._links * (self._counts & (self._tags & sum(1 << hour for hour in hours) > 0))
        return [*filter(None, np.add.reduceat(links, self._starts).tolist())]

    def count(self, hours: Iterable[int]) -> int:
        return sum(self.by_host(hours))

    def with_side(self, event: Event) -> Event:
        if self._has_side:
            return event
        links = self._links * (self._tags & sum(1 << hour for hour in event.hours) > 0)
        return replace(event, has_inside_peers=bool(2 * links[self._is_inside].sum() > links.sum()))


def _cut(
    event: Event, peers: _NewPeers, own_hours: Sequence[int], bursts: Sequence[int], row: Rows
) -> Iterator[Event]:
    """Yield the incidents in a day's new peers. `row` has all the traffic of their address, by hour."""
    if not (counts := {hour: count for hour in own_hours if (count := peers.count([hour]))}):
        yield from [event] * (not peers.count(HOURS))
        return
    total, usual, unit = peers.count(own_hours), event.usual // event.days, event.excess / event.score
    least = MIN_PEERS if event.rule == "thin" else least_new(event.rule, event.by_destination)
    # Some peers are new in any hour. A busy one tops their swing, or has half of its share of the rise.
    calm = usual / len(counts) + min(HOUR_RATIO * usual / len(HOURS), (total - usual) / len(counts) / 2)
    busy, around = [hour for hour in counts if counts[hour] > calm], near(bursts)

    ordinary = min(peers.count(hour for hour in counts if hour not in busy), usual)

    def with_ordinary(hours: Sequence[int]) -> int:
        """Return the day's new peers if all its other hours had been ordinary."""
        calm_too = peers.count(hour for hour in counts if hour in hours or hour not in busy)
        return min(calm_too, peers.count(hours) + ordinary)

    def stands_out(hours: Sequence[int]) -> bool:
        has_lasted = event.run and (len(hours) > BURST_HOURS or is_early(hours))
        return not has_lasted and is_rise(with_ordinary(hours), usual, event.low, least)

    def part(hours: Sequence[int], value: int, run: int) -> Event:
        before, at = usual * (run + 1), list(hours)
        return replace(
            event,
            hours=tuple(hour for hour in hours if hour in busy) or tuple(hours),
            value=value,
            usual=before,
            score=(value + with_ordinary(hours) - peers.count(hours) - before) / unit,
            packets=int(row.packets[0, at].sum()),
            links=min(event.links, int(row.degree[0, at].sum())),
            hosts=len(peers.by_host(hours)) * event.is_prefix,
            run=run,
            busiest=(0, 0),
            is_part=value != event.value,
        )

    stretches = [[hour for hour in counts if own[0] <= hour <= own[-1]] for own in episodes(busy)]
    # What goes on around a burst is the burst's. It neither takes a slow scan along, nor adds to one.
    slow = filter(None, (tuple(hour for hour in own if hour not in around) for own in stretches))
    alone, rest = apart(slow, [hour for hour in counts if hour not in around], stands_out)
    alone += filter(stands_out, episodes(hour for hour in busy if hour in around))
    found = [part(hours, peers.count(hours), 0) for hours in alone]
    is_all = len(rest) == len(counts) and total == peers.count(HOURS)
    value = peers.count(rest) + (event.value - peers.count(HOURS)) * bool(event.run or is_all)
    if is_all or (rest and value >= least and is_rise(with_ordinary(rest), usual, event.low, least / 5)):
        found.append(part(rest, value, event.run))
    # A prefix's busiest host speaks for itself. Its old peers may be those of any hour.
    old = max(event.busiest[0] - max(peers.by_host(HOURS)), 0)
    for one in found:
        hosts = peers.by_host(one.hours)
        if not event.is_prefix or 2 * (max(hosts) + old) <= sum(hosts):
            yield one
