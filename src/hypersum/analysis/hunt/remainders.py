"""Judges a host's new peers again without the hours of its bursts, so that a burst hides nothing slower."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.events import PAUSE_HOURS, Event
from hypersum.analysis.hunt.history import History, between, section_of
from hypersum.analysis.hunt.rules import least_new, rise
from hypersum.analysis.hunt.tables import PROBE_PACKETS
from hypersum.analysis.reductions import Compare
from hypersum.analysis.threads import each


def remainders(history: History, news: Sequence[Event], most: int) -> list[Event]:
    """Return an event for what stands out in the other hours, for the `most` strongest of these."""
    bursts = defaultdict[bytes, list[Event]](list)
    for event in news:
        if event.rule == "peers" and not event.is_prefix:
            bursts[event.address].append(event)
    rests = []
    for event in sorted(news, key=lambda event: -event.score):
        if event.rule not in ("new-peers", "new-neighbours") or event.is_prefix or event.run:
            continue
        # A burst in the other direction has its replies in this one.
        own = [
            burst
            for burst in bursts[event.address]
            if burst.is_sweep == event.is_sweep or burst.by_destination != event.by_destination
        ]
        if any(burst.by_destination == event.by_destination for burst in own):
            busy = {hour for burst in own for hour in burst.hours}
            if hours := tuple(h for h in event.hours if all(abs(h - hour) > PAUSE_HOURS for hour in busy)):
                rests.append(replace(event, hours=hours))
    return [*filter(None, each(lambda event: _judged(history, event), rests[:most]))]


def _judged(history: History, event: Event) -> Event | None:
    """Count a whole day's event in its `hours` alone."""
    section, rest = section_of(event.address, event.by_destination), history.views[0].where(hours=event.hours)
    peers = history.frame.inside if event.is_sweep else None

    def new(within: Addresses | None, least_packets: int) -> int:
        own = between(rest, section, Addresses.of([event.range]), within)
        found = own.reduce(section, Compare(True, False, least_packets, 1), [rest, history.earlier])
        return sum(part.matched for part in found)

    def probed(within: Addresses | None) -> int:
        return new(within, 1) - new(within, PROBE_PACKETS + 1)

    value = new(peers, 1) if event.rule == "new-neighbours" else probed(peers)
    if event.is_inside and not (event.by_destination or event.is_sweep):
        value -= probed(history.frame.inside)
    unit, high = event.excess / event.score, np.array([float(event.usual)])  # The usual range is no wider.
    least = least_new(event.rule, event.by_destination)
    if not rise(np.array([float(value)]), high, np.maximum(high - unit, 0), least).marks[0]:
        return None
    return replace(event, value=value, score=(value - event.usual) / unit)
