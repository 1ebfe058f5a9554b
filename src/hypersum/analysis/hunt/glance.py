"""A follower's quick hunt for floods and scans, which reads only the hours that have grown.

It surveys those against one like day. That is a looser test than the whole history, so it gives suspects.
Only their rows are then read in full, and judged by what the last whole hunt found to be common.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field
from heapq import nlargest
from itertools import zip_longest

from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.events import MAX_COMMON_EVENTS, Day, Event
from hypersum.analysis.hunt.findings import kind_of
from hypersum.analysis.hunt.history import History
from hypersum.analysis.hunt.incidents import UNHEARD_OF
from hypersum.analysis.hunt.ordinary import hourly_packets
from hypersum.analysis.hunt.stretches import in_stretches
from hypersum.analysis.view import View
from hypersum.periods import HOURS

MAX_HOURS = 2  # Those that have grown most. The others keep their growth for the next glance.
MAX_SUSPECTS = 20  # That are read in one glance. The others wait for the next.
GROWTH = 1.5  # A suspect is read again when its score has grown so much.
URGENT = ("flood", "scan", "quiet-tap")  # The last shows in the manifests alone.


@dataclass
class Lookout:
    """What a follower keeps between its hunts."""

    _bars: dict[str, dict[Hashable, float]] = field(default_factory=dict)  # Of each day's last whole hunt.
    _packets: dict[str, list[int]] = field(default_factory=dict)  # Of its hours, when last read.
    _scores: dict[str, dict[Hashable, float]] = field(default_factory=dict)  # Of its suspects, when read.

    def glance(self, history: History) -> list[Event]:
        """Return the day's events of the addresses that have become suspects."""
        day, bars = history.name(), self.bars(history)
        if all(other > day for other in [*self._bars]):  # It doesn't know yet what is common.
            return []
        packets = hourly_packets(history.views[0].manifests[day])
        growth = [now - then for now, then in zip_longest(packets, self._packets.get(day, ()), fillvalue=0)]
        hours = sorted(nlargest(MAX_HOURS, filter(growth.__getitem__, HOURS), key=growth.__getitem__))
        suspects = _suspects(history, tuple(hours)) if hours else []
        before = self._scores.get(day, {})
        scores = {_name(event): before.get(_name(event), 0) for event in suspects}
        grown = (event for event in suspects if event.score >= GROWTH * scores[_name(event)])
        due = nlargest(MAX_SUSPECTS, grown, key=lambda e: e.score / max(bars.get(e.group, 0), UNHEARD_OF))
        # The strongest are read with them, since they may be the cause of the others.
        ranges = {event.range for event in due + nlargest(MAX_SUSPECTS, suspects, key=lambda e: e.score)}
        events = in_stretches(history, history.survey(rows=Addresses.of(ranges))) if due else []
        self._packets[day] = [packets[hour] - growth[hour] * (hour not in hours) for hour in HOURS]
        self._scores[day] = scores | {_name(event): event.score for event in due}

        def is_whole(event: Event) -> bool:
            own = event.range
            return any(len(lo) == len(own[0]) and lo <= own[0] and own[1] <= hi for lo, hi in ranges)

        # What a suspect did in other hours may be part of an incident whose cause hasn't been read.
        events = [event for event in events if not set(hours).isdisjoint(event.hours)]
        return [e for e in events if e.day == 0 and not e.peer and e.rule != "silence" and is_whole(e)]

    def learn(self, history: History, bars: dict[Hashable, float]) -> None:
        """Take note of a whole hunt."""
        self._bars[day := history.name()] = bars
        self._packets.setdefault(day, hourly_packets(history.views[0].manifests[day]))

    def bars(self, history: History) -> dict[Hashable, float]:
        """Return what `common.bars` gave for this day, or else for the latest before it."""
        return self._bars.get(max((day for day in [*self._bars] if day <= history.name()), default=""), {})


def _name(suspect: Event) -> Hashable:
    return suspect.range, suspect.group, suspect.is_sweep, suspect.hours


def _suspects(history: History, hours: tuple[int, ...]) -> list[Event]:
    """Survey two days that consist of these hours. Without an earlier day, another hour stands in."""
    like, calm = history.like_day(), [hour for hour in history.frame.full_hours if hour not in hours][-1:]
    layers = list[View]()
    for view, own in (history.views[0], hours), (history.views[like], hours if like else calm * len(hours)):
        taken = dict(zip(hours, zip(own), strict=False))
        layers += (view.where(hours=taken.get(hour, ())) for hour in HOURS)
    days = Day(0, False, hours), Day(7, False, hours)
    frame = replace(history.frame, days=days, full_hours=hours, most_events=MAX_COMMON_EVENTS)
    events = History(history.views, frame).survey(layers)
    return [
        event for event in events if event.day == 0 and not event.is_recurring and kind_of(event) in URGENT
    ]
