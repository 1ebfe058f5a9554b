"""Finds the steady links that are new, to a place that the network didn't call before."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from hypersum.analysis.hunt.days import Day
from hypersum.analysis.hunt.episodes import ONGOING_DAYS, episodes
from hypersum.analysis.hunt.judging import FEW, MIN_DAYS, RISE, Event, Series, names_of
from hypersum.analysis.hunt.measures import (
    DAY,
    HOST,
    HOST_INSIDE,
    HOURLY,
    PEER,
    PEER_INSIDE,
    Floats,
    Ints,
    Marks,
    subnets,
)
from hypersum.analysis.jobs.reductions import Take, Tally
from hypersum.analysis.shared.addresses import Addresses, Words, packed
from hypersum.analysis.shared.rows import column_of, joined, row_of
from hypersum.analysis.shared.selection import Filter
from hypersum.analysis.shared.threads import each
from hypersum.matrix.keys import Section

RARE = 5  # A peer with so many sources on an earlier day is a service.
LEAST_CALLS = 12  # Fewer may be even by chance.
EVEN = 0.1  # A link whose calls mostly change by twice this share from hour to hour is half even.
BEYOND = 1.5  # News has so many times the hours that are common, the calls, or the even hours.
BEYOND_PACKETS = 1.05  # Without the table any packet is a call, so what is common is overstated already.


def beacons(pulses: Series, earlier: Sequence[Day], most: int, *, with_habits: bool) -> list[Event]:
    """`earlier` are the days of the series, after its first."""
    keys, had, days = pulses.keys, pulses.places >= 0, len(pulses.days)
    is_outward = pulses.sorts & PEER_INSIDE == 0
    # An outside server moves within its subnet.
    places = np.where(is_outward[:, None], subnets(keys[:, PEER], pulses.sorts), keys[:, PEER])
    pair, place, host = (_numbers(*own) for own in ((keys[:, HOST], places), (places,), (keys[:, HOST],)))
    pairs = np.zeros_like(had)
    np.logical_or.at(pairs, pair, had)
    pairs, firsts = pairs[pair], np.unique(pair, return_index=True)[1]
    # What the latest days have had without a break may be the same beacon, if an older day lacks it.
    recent = sum(day.age == at for at, day in enumerate(pulses.days[1:-1], 1) if at <= ONGOING_DAYS)
    is_old = pairs[:, 1:].sum(axis=1) > np.cumprod(pairs[:, 1 : 1 + recent], axis=1).sum(axis=1)

    is_lone = np.bincount(place[firsts], pairs[firsts, 1:].any(axis=1), len(keys))[place] < FEW
    is_rare = np.bincount(place[firsts], is_old[firsts], len(keys))[place] < FEW
    sizes = _sizes(pulses.records)[pulses.places]
    # A host that has begun and ended two beacons like this one picks new servers by itself.
    passing = firsts[(~pairs[:, 0] & ~pairs[:, -1] & is_lone)[firsts]]
    passing = passing[np.argsort(-(past := sizes[:, 1:, 1].max(axis=1, initial=0))[passing], kind="stable")]
    passing = np.delete(passing, np.unique(host[passing], return_index=True)[1])  # Each host's strongest.
    np.maximum.at(habits := np.zeros(len(keys)), host[passing], past[passing])
    is_new = ~is_old & is_rare & (RISE * habits[host] < sizes[:, 0, 1])
    if not earlier:
        is_new = is_outward & (pulses.sorts & HOST_INSIDE > 0) & (np.bincount(place[firsts])[place] < FEW)
    tops = [
        sizes[is_lone & ~pairs[:, day + 1 :].any(axis=1), day].max(axis=0, initial=0)
        for day in range(1, days - 1)
    ]
    common = np.sort(tops, axis=0)[(len(tops) - 1) // 2] if len(tops) >= MIN_DAYS else np.zeros(3)
    lasting = sizes[:, 0].copy()
    if recent:  # What has gone on through midnight has its eve's hours too.
        today, eve = (pulses.hourly(np.arange(len(keys)), day) for day in (0, 1))
        lasting += sizes[:, 1] * ((today[:, :1] > 0) & (eve[:, -1:] > 0))
    beyond = BEYOND if 2 * sum(day.has_table for day in earlier) > len(earlier) else BEYOND_PACKETS
    times = lasting / np.maximum(beyond * common, (pulses.unit[1], LEAST_CALLS, pulses.unit[1]))
    scores = times.max(axis=1) * (sizes[:, 0, 1] >= LEAST_CALLS)

    def events(marks: Marks) -> Iterator[Event]:
        own = np.flatnonzero(marks & (scores > 0))
        for key in own[np.argsort(-scores[own], kind="stable")[:most]]:
            active = np.flatnonzero(hourly := pulses.hourly(key, 0))
            value = int(np.median(hourly[active]))
            # A burst at another time of the day is none of its calls.
            calm = (own for own in episodes(active.tolist()) if hourly[[*own]].min() <= RISE * value)
            event = pulses.event(key, sum(calm, ()), None, value, 0, RISE * scores[key])
            yield replace(event, has_history=bool(earlier), is_habit=bool(is_old[key]))

    found = list(events(is_new & (scores >= 1)))
    found = _checked(found, earlier, recent) if earlier and found else found
    if with_habits and earlier:
        rest = events(~(is_new & (scores >= 1)) & is_outward)
        found += (replace(event, is_news=False) for event in rest)
    return list(_one_for_a_crowd(found))


def _sizes(records: Words) -> Floats:
    """Return each link's steady hours, its calls in them, and those hours as far as it is even."""
    hours, hourly = records[:, DAY].astype(float), records[:, HOURLY].astype(float)
    calls = hourly.sum(axis=1) * hours / np.maximum(np.count_nonzero(hourly, axis=1), 1)
    low, high = np.minimum(hourly[:, 1:], hourly[:, :-1]), np.maximum(hourly[:, 1:], hourly[:, :-1])
    steps = np.sort(1 - low / np.maximum(high, 1), axis=1)  # Those beside an idle hour come last.
    middle = steps[np.arange(len(steps)), np.count_nonzero(low, axis=1) // 2]
    return np.column_stack([hours, calls, hours * EVEN / np.maximum(middle, EVEN)])


def _numbers(*columns: Ints) -> Ints:
    return np.unique(names_of(*columns), return_inverse=True)[1]


def _checked(events: Sequence[Event], earlier: Sequence[Day], recent: int) -> list[Event]:
    """Look their peers up in the earlier days' links, since a profile has only the steady ones."""

    def look(day: Day) -> tuple[dict[bytes, int], set[tuple[bytes, bytes]]]:
        by, sources, links = day.view.selection.filter, dict[bytes, int](), set[tuple[bytes, bytes]]()
        for section in {Section.DST4 if len(event.host) == 4 else Section.DST6 for event in events}:
            for rows in joined(day.view.where(filter=by & Filter(dst=peers)).reduce(section, Tally())):
                sources |= dict(zip(map(packed, rows.addresses), rows.degree.tolist(), strict=True))
            own = day.view.where(filter=by & Filter(hosts, peers))
            for cells in (
                cells for piece in own.reduce(section.transposed, Take()) for cells in piece.cells()
            ):
                links |= set(
                    zip(map(packed, row_of(cells.keys)), map(packed, column_of(cells.keys)), strict=True)
                )
        return sources, links

    hosts = Addresses.of((event.host, event.host) for event in events)
    peers = Addresses.of((event.peer, event.peer) for event in events if event.peer)
    days, found = each(look, earlier), []
    for event in events:
        assert event.peer
        had = [(event.host, event.peer) in links for _, links in days]
        run = [*had[:recent], False].index(False)
        is_habit = any(had[run:])
        is_news = not is_habit and all(sources.get(event.peer, 0) < RARE for sources, _ in days[run:])
        found.append(replace(event, is_news=is_news, is_habit=is_habit, run=run * is_news))
    return found


def _one_for_a_crowd(events: Sequence[Event]) -> Iterator[Event]:
    """Many callers of one new peer are one finding, or a vendor's new server would fill the list."""
    by_peer = defaultdict[object, list[Event]](list)
    for event in sorted(events, key=lambda event: event.host):
        by_peer[event.peer, event.is_news].append(event)
    for own in by_peer.values():
        yield from own if len(own) <= FEW else [replace(own[0], others=len(own) - 1)]
