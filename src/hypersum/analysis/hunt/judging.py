"""Sets each record of a day against its history, and says which rises are news.

History has three levels. A record's own earlier days say what is *usual* for it. A link or a service is
also set against the surprises that its host had on those days. And the strongest rises of the other days,
each judged in the same way, say what is *common* on this network.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from statistics import median_low

import numpy as np

from hypersum.analysis.hunt.episodes import ONGOING_DAYS, episodes, goes_on, is_early
from hypersum.analysis.hunt.measures import (
    BY_MINUTE,
    DAY,
    HOST,
    HOST_INSIDE,
    HOURLY,
    KEY,
    PEER,
    PEER_INSIDE,
    SORT,
    UNITS,
    WIDTH,
    Floats,
    Ints,
    Marks,
    Measure,
    Profile,
    address_of,
    subnets,
)
from hypersum.analysis.hunt.thinned_days import lost_peaks
from hypersum.analysis.shared.addresses import Words
from hypersum.forks import cached
from hypersum.periods import HOURS

RISE = 3  # So many times the usual,
SWING = 3  # which is so many times a host's median hour where there is no earlier day.
SURPRISE = 2  # So many times its own usual.
COMMON = 2  # News has so many times the rise that is common.
FEW, CROWD = 3, 16  # So many rises in a day may all be incidents, if they have so many times the next.
SMALL = 8  # A rise that is common even if it comes only now and then.
MIN_DAYS = 3  # With fewer earlier days, their strongest rise may well be an incident.
FULL_WEEK = 5  # With so many, what happened only once is no habit.
LEAST_SERVED = 8  # Packets beyond the handshakes.
QUIET_SHARE, LEAST_HOURLY = (
    0.15,
    10,
)  # A host is always on if only this share of its hours have fewer packets.
FALL = 8  # It is silent with so many times less than in those hours.

# What a destination received is no flood if so few surprises of another measure have half of it.
_EXPLAINED_BY = {
    Measure.LOAD: (Measure.PACKETS, FEW),
    Measure.OPENS_A_MINUTE: (Measure.OPENS, 1),
    Measure.OPENS_RECEIVED: (Measure.OPENS, 1),
    Measure.PACKETS_A_MINUTE: (Measure.PACKETS, FEW),
    Measure.PACKETS_RECEIVED: (Measure.PACKETS, FEW),
    Measure.SUBNET_PACKETS: (Measure.PACKETS_RECEIVED, FEW),
}
# From outside, these are scanners and downloads, of which one is twice as large as usual on most days.
_KNOCKS = Measure.PEERS, Measure.PROBES, Measure.TOUCHED, Measure.BYTES
_ABOVE_ANY = np.uint64(1 << 48)  # Count of packets in an hour.
_MIX = np.random.default_rng(0).integers(0, 2**63, 5, np.uint64) * np.uint64(2) + np.uint64(1)


@dataclass(frozen=True)
class Past:
    """One day, as it is judged."""

    profile: Profile
    age: int  # In days before the hunted one.
    heard: Marks  # Its hours that were captured, and are over.
    is_thinned: bool = False  # It has only its busy destinations' minutes.


@dataclass(frozen=True)
class Event:
    """One record that stands out in one stretch of the hunted day."""

    measure: Measure
    sort: int
    host: bytes
    peer: bytes | None
    hours: tuple[int, ...]
    peak: int | None  # The hour whose value it has, or None for a sum over its hours.
    value: int
    usual: int  # 0 if it had no record.
    score: float  # So many times what is usual and common.
    is_news: bool = True
    is_habit: bool = False  # It is no news because its own earlier days had it.
    has_history: bool = True
    run: int = 0  # It began so many days before.
    number: int = 1  # Among that day's incidents of its subject.
    port: int = 0  # Of a service.
    bits: int | None = None  # Of a prefix.
    others: int = 0  # How many more it stands for.
    hourly: tuple[int, ...] = ()  # Its record's value in each hour of the day.

    @property
    def is_inside(self) -> bool:
        return bool(self.sort & HOST_INSIDE)

    @property
    def has_inside_peers(self) -> bool:
        return bool(self.sort & PEER_INSIDE)

    def within(self, hours: Sequence[int]) -> list["Event"]:
        """Return what is left of it in these of its hours. A sum over the day keeps its value."""
        if len(hours) == len(self.hours) or (hours and self.peak is None):
            return [replace(self, hours=tuple(hours))]
        found, of_hour = [], self.hourly.__getitem__
        for own in episodes(hours):
            value = of_hour(peak := max(own, key=of_hour))
            score, run = self.score * value / self.value, self.run * (own[0] == self.hours[0])
            if score >= min(RISE, self.score):
                number = self.number if run else 1
                found.append(
                    replace(self, hours=own, peak=peak, value=value, score=score, run=run, number=number)
                )
        return found


def names_of(*columns: Words) -> Words:
    """Return one word for each row of up to five."""
    words = np.column_stack(columns)
    words = (words ^ words >> np.uint64(29)) * _MIX[: words.shape[1]]
    return np.asarray(((words ^ words >> np.uint64(32)) * _MIX[0]).sum(axis=1))


class Series:
    """One measure of everything that has a record of it on some day. Day 0 is the hunted one."""

    def __init__(
        self, measure: Measure, days: Sequence[Past], parts_of: "Callable[[Measure], Series] | None" = None
    ) -> None:
        self.measure, self.days, self.unit = measure, days, np.array(UNITS[measure][:2], float)
        own = [day.profile.of(measure) for day in days]
        self.records = np.concatenate([*own, np.zeros((1, WIDTH), np.uint64)])
        _, first, numbers = np.unique(
            names_of(self.records[:-1, KEY]), return_index=True, return_inverse=True
        )
        self.keys, self.sorts = self.records[first, KEY], self.records[first, SORT].astype(np.intp)
        self.places = np.full((len(first), len(days)), -1)  # The last record stands for none.
        self.places[numbers, np.repeat(np.arange(len(days)), list(map(len, own)))] = np.arange(len(numbers))
        sizes = np.column_stack([self.records[:, HOURLY].max(axis=1), self.records[:, DAY]])
        self.sizes = sizes[self.places].astype(float)  # [key, day, hour or day]
        cuts = np.array([day.profile.cuts[self.sorts] for day in days]).T[:, :, None]
        self.bounds = np.where((self.places < 0)[:, :, None], cuts * self.unit, self.sizes)
        thinned = [at for at, day in enumerate(days) if at and day.is_thinned and measure in BY_MINUTE]
        for at in thinned:
            lost = lost_peaks(
                measure,
                days[0].profile,
                days[0].heard,
                days[at].profile,
                is_unknown=len(thinned) == len(days) - 1,
            )
            hunted = numbers[: len(own[0])]
            self.bounds[hunted, at, 0] = np.maximum(self.bounds[hunted, at, 0], lost)
        # An earlier day that was captured in part would have had more in all.
        heard = np.array([day.heard for day in days])
        self.bounds[:, 1:, 1] *= max(heard.any(axis=0).sum(), 1) / np.maximum(heard[1:].sum(axis=1), 1)
        # No usual is less than the least day's, so most keys need not be judged.
        least = reduce(np.minimum, self.bounds.transpose(1, 0, 2))[:, None]
        self._may_surprise = reduce(np.logical_or, (self.sizes >= SURPRISE * least).T[self.unit > 0]).T
        self.is_regular = 2 * (self.places[:, 1:] >= 0).sum(axis=1) >= max(len(days), 2)
        self._parts_of, self._surprises = parts_of, dict[tuple[int, ...], Ints]()

    def others(self, day: int) -> list[int]:
        return [other for other in range(len(self.days)) if other != day]

    def hourly(self, keys: Ints | int, day: int) -> Words:
        return self.records[self.places[keys, day], HOURLY]

    def _highest(self, values: Floats, day: int, others: Sequence[int]) -> Floats:
        """Return what two other days reached, or the same day of another week."""
        if len(others) < FULL_WEEK or self.measure is Measure.SERVED:
            return np.asarray(values[:, others].max(axis=1))
        weekly = [other for other in others if (self.days[other].age - self.days[day].age) % 7 == 0]
        twice = np.sort(values[:, others], axis=1)[:, -2]
        return np.asarray(np.maximum(twice, values[:, weekly].max(axis=1, initial=0)))

    def own_usual(self, keys: Ints, day: int, others: Sequence[int]) -> Floats:
        if others:
            return self._highest(self.bounds[keys], day, others)
        usual, heard = np.full((len(keys), 2), np.inf), self.days[day].heard
        usual[:, 0] = (
            SWING * np.median(self.hourly(keys, day)[:, heard], axis=1) if heard.sum() >= MIN_DAYS else 0
        )
        if self.measure in (Measure.NEIGHBOURS, Measure.PROBES):  # A slow sweep has other hosts in each hour.
            usual[:, 1] = SWING * self.sizes[keys, day, 0]
        return usual

    def _times(self, keys: Ints, day: int, usual: Floats) -> Floats:
        """Return the rise of the busiest hour, and that of the day."""
        return np.asarray(self.sizes[keys, day] / np.maximum(usual, np.where(self.unit, self.unit, np.inf)))

    def _candidates(self, day: int, others: Sequence[int]) -> Ints:
        return np.flatnonzero((self.places[:, day] >= 0) & (self._may_surprise[:, day] | (not others)))

    def surprises(self, day: int, others: Sequence[int]) -> Ints:
        if (asked := (day, *others)) not in self._surprises:
            keys = self._candidates(day, others)
            usual = self.own_usual(keys, day, others)
            self._surprises[asked] = keys[
                (self.sizes[keys, day] >= SURPRISE * usual)[:, self.unit > 0].any(axis=1)
            ]
        return self._surprises[asked]

    @cached
    def _habits(self) -> tuple[Ints, Floats]:
        """Return each key's owner, which is its inside end, and each owner's largest surprise of each day."""
        is_inbound = (self.sorts & (HOST_INSIDE | PEER_INSIDE) == PEER_INSIDE)[:, None]
        ends = np.where(is_inbound, self.keys[:, PEER], self.keys[:, HOST])
        owners = np.unique(names_of(self.keys[:, SORT], ends), return_inverse=True)[1]
        largest = np.zeros_like(self.sizes)
        for day in range(len(self.days)):
            keys = self.surprises(day, self.others(day))
            np.maximum.at(largest[:, day], owners[keys], self.sizes[keys, day])
        return owners, largest

    def usual(self, keys: Ints, day: int, others: Sequence[int]) -> Floats:
        usual = self.own_usual(keys, day, others)
        if self.measure is Measure.NEIGHBOURS and (known := self.places[:, others] >= 0).any():
            typical = np.minimum(np.median(self.sizes[:, others][known], axis=0), SURPRISE * self.unit)
            return np.where(usual > 0, usual, typical)  # A newcomer may do as most hosts do.
        if (self.measure.is_of_link or self.measure is Measure.SERVED) and others and len(keys):
            owners, largest = self._habits
            return np.maximum(usual, self._highest(largest[owners[keys]], day, others))
        return usual

    def rises(self, day: int, others: Sequence[int]) -> tuple[Ints, Floats]:
        """Return the keys that stand out on a day, and by how many times in each hour and over the day."""
        keys = self._candidates(day, others)
        keys = keys[self._times(keys, day, np.zeros(2)).max(axis=1) >= RISE]
        times = self._times(keys, day, usual := self.usual(keys, day, others))
        is_up = times.max(axis=1) >= RISE
        if self.measure is Measure.SERVED:
            # One visit to a familiar port is an administrator's, and the service was there before.
            is_visit = self._are_familiar(keys) & (self.sorts[keys] & PEER_INSIDE > 0)
            is_visit &= np.count_nonzero(self.hourly(keys, day), axis=1) < FEW
            is_up = (usual[:, 1] == 0) & (times[:, 1] >= LEAST_SERVED) & ~is_visit
        elif self.measure.is_of_link and others:  # A job that is only quicker than usual is no more.
            more = self.sizes[keys, day] - usual
            is_up &= (times[:, 1] >= SURPRISE) | (2 * more[:, 1] >= more[:, 0])
        keys, usual, times = keys[is_up], usual[is_up], times[is_up]
        hourly = self.hourly(keys, day) / np.maximum(usual[:, :1], self.unit[0] or np.inf)
        if self.measure in _EXPLAINED_BY and len(keys):
            hourly *= 2 * self._explained(keys, day, others) < self.hourly(keys, day) - usual[:, :1]
        times = np.column_stack([hourly, times[:, 1]])
        is_up = times.max(axis=1) >= RISE
        return keys[is_up], times[is_up]

    def _explained(self, keys: Ints, day: int, others: Sequence[int]) -> Floats:
        """Return what the few largest surprises among each key's links, or hosts, had in each hour."""
        assert self._parts_of
        parts = self._parts_of(_EXPLAINED_BY[self.measure][0])
        own, found = parts.surprises(day, others), np.zeros((len(keys), len(HOURS)))
        ends = (
            parts.keys[own, PEER if self.measure.is_received else HOST]
            if parts.measure.is_of_link
            else subnets(parts.keys[own, HOST], parts.sorts[own])
        )
        order = np.argsort(names := names_of(ends))
        wanted = names_of(self.keys[keys, HOST])
        firsts, lasts = (np.searchsorted(names[order], wanted, side) for side in ("left", "right"))
        counts = lasts - firsts
        stops, owners = np.cumsum(counts), np.repeat(np.arange(len(keys)), counts)
        values = parts.hourly(own[order[np.arange(len(owners)) + (lasts - stops)[owners]]], day)
        # With its key's number in the high bits, each value is sorted among those of its key and its hour.
        values = np.sort(values + owners.astype(np.uint64)[:, None] * _ABOVE_ANY, axis=0) % _ABOVE_ANY
        for place in range(1, 1 + _EXPLAINED_BY[self.measure][1]):
            found[counts >= place] += values[stops[counts >= place] - place]
        return found

    def stretches(self, key: int, day: int, times: Floats) -> Iterator[tuple[tuple[int, ...], int | None]]:
        """Yield the hours of each incident of a rise, and its busiest if that stands out by itself."""
        hourly, values = times[:-1], self.hourly(key, day)
        busy = tuple(np.flatnonzero(FALL * values > values.max()).tolist())
        risen, is_slow = np.flatnonzero(hourly >= SURPRISE).tolist(), times[-1] > SURPRISE * hourly.max()
        if hourly.max() < RISE or (is_slow and len(episodes(busy)) == 1):
            yield busy if is_slow or not risen else tuple(risen), None
            return
        for hours in episodes(risen):
            if hourly[peak := max(hours, key=hourly.__getitem__)] >= RISE:
                yield hours, peak

    def figures(
        self, key: int, others: Sequence[int], hours: Sequence[int], peak: int | None
    ) -> tuple[int, int]:
        """Return an event's value, and the usual."""
        record = self.records[self.places[key, 0]]
        usual = self.own_usual(np.array([key]), 0, others)[0, int(peak is None)]
        if peak is None:
            return int(record[DAY]), int(usual) if others else 0
        return int(record[HOURLY][peak]), int(usual / (1 if others else SWING))

    def classes(self, keys: Ints) -> Ints:
        """Each has its own idea of what is common. A steady host's rise means more than a passer-by's."""
        sides, is_regular = self.sorts[keys] & (HOST_INSIDE | PEER_INSIDE), self.is_regular[keys]
        if self.measure is Measure.SERVED:
            is_regular = self._are_familiar(keys)
        elif self.measure in (
            Measure.PEERS,
            Measure.PROBES,
            Measure.TOUCHED,
        ):  # Without a home, this finds the site's hosts.
            is_regular = np.isin(names_of(self.keys[keys, HOST]), self._residents)
        return np.asarray(2 * sides + (is_regular & (sides != PEER_INSIDE)))

    @cached
    def _residents(self) -> Words:
        """The hosts that polled something on most earlier days, and probed on few."""

        def usually(measure: Measure) -> Words:
            days = [np.unique(names_of(day.profile.of(measure)[:, HOST])) for day in self.days]
            names, counts = np.unique(np.concatenate(days), return_counts=True)
            return np.asarray(names[2 * counts > len(days)])

        return np.setdiff1d(usually(Measure.PULSE), usually(Measure.PROBES))

    def _are_familiar(self, keys: Ints) -> Marks:
        """Mark the services whose ports several hosts served on earlier days."""
        ports = self.keys[:, PEER][:, 1].astype(np.intp)
        hosts = np.bincount(ports[(self.places[:, 1:] >= 0).any(axis=1)], minlength=1 << 16)
        return np.asarray(hosts[ports[keys]] >= FEW)

    def bars(self, has_home: bool) -> Floats:
        """Return the rise that an event of each class must reach to be news."""
        bars, earlier = np.zeros(8), self.others(0)
        if len(earlier) < MIN_DAYS:
            return bars
        tops = np.zeros((len(bars), len(earlier), FEW))
        for at, day in enumerate(earlier):
            keys, times = self.rises(day, self.others(day))
            classes, best = self.classes(keys), times.max(axis=1)
            for own in np.unique(classes):
                first = np.sort(best[classes == own])[::-1][:FEW]
                tops[own, at, : len(first)] = first
        for own, days in enumerate(tops):
            firsts, usual = sorted(days[:, 0]), [median_low(place) for place in days.T]
            if has_home and own >> 1 == PEER_INSIDE and self.measure in _KNOCKS:
                bars[own] = COMMON * firsts[-1]
            elif usual[FEW - 1]:
                bars[own] = max(min(COMMON * firsts[-2], CROWD * usual[FEW - 1]), COMMON * usual[0])
            else:  # There is no crowd, so the large ones may have been incidents.
                small = max((top for top in firsts if top <= SMALL), default=0) * (firsts[-2] > 0)
                is_daily = usual[0] and self.measure is not Measure.NEIGHBOURS
                bars[own] = min(COMMON * firsts[-2], CROWD) if is_daily else min(COMMON * small, SMALL)
        return bars

    def events(self, has_home: bool, most: int, *, with_habits: bool = False) -> list[Event]:
        """Return the hunted day's strongest events."""
        earlier, bars = self.others(0), np.maximum(self.bars(has_home), RISE)
        found = dict(self._against(earlier, bars, most))
        # What has gone on through the last midnights is set against the days before it began.
        for run in range(1, min(ONGOING_DAYS + 1, len(earlier))):
            if self.days[run].age == run:
                found.update(self._against(earlier[run:], bars, most, run))
        for key, own in self._against([], bars, most) if with_habits and earlier else ():
            found.setdefault(key, [replace(event, is_news=False, is_habit=True) for event in own])
        return [event for own in found.values() for event in own]

    def _against(
        self, others: Sequence[int], bars: Floats, most: int, run: int = 0
    ) -> Iterator[tuple[int, list[Event]]]:
        keys, times = self.rises(0, others)
        scores = times / bars[self.classes(keys)][:, None]
        if self.measure is Measure.SERVED:  # Its size says little.
            scores = np.minimum(scores, SURPRISE)
        before = [dict(zip(*self.rises(day, others), strict=True)) for day in range(1, run + 1) if len(keys)]
        for at in self._strongest(keys, scores.max(axis=1), most):
            key = int(keys[at])
            if not all(key in own for own in before):
                continue
            stretches, events = list(self.stretches(key, 0, times[at])), []
            if not (number := self._number_at_first(key, stretches[0][0], before, others)):
                continue
            for hours, peak in stretches:
                score = scores[at, -1 if peak is None else peak]
                event = self.event(key, hours, peak, *self.figures(key, others, hours, peak), RISE * score)
                events.append(replace(event, is_news=bool(score >= 1), has_history=bool(others)))
            yield key, [replace(events[0], run=run, number=number), *events[1:]]

    def _strongest(self, keys: Ints, scores: Floats, most: int) -> Ints:
        """Return the positions of the `most` that are looked into. No subnet's crowd takes all the places."""
        order = np.argsort(-scores, kind="stable")
        names = names_of(subnets(self.keys[keys[order], HOST], self.sorts[keys[order]]))
        by_name = np.argsort(names, kind="stable")
        is_late = np.zeros(len(order), bool)
        is_late[by_name[FEW:]] = names[by_name[FEW:]] == names[by_name[:-FEW]]
        return order[np.argsort(is_late & ~np.isin(order, order[: most // 2]), kind="stable")[:most]]

    def _number_at_first(
        self, key: int, hours: Sequence[int], before: Sequence[dict[int, Floats]], others: Sequence[int]
    ) -> int:
        """Return which incident of the last of these days has gone on through each midnight, or 0 if none."""
        stretches = [hours]
        for day, own in enumerate(before, 1):
            hours, stretches = stretches[-1], [part for part, _ in self.stretches(key, day, own[key])]
            if not (is_early(hours) and goes_on(stretches[-1], hours)):
                return 0
        if len(stretches) > 1 and len(others) > 1 and self.days[eve := others[0]].age == len(before) + 1:
            keys, times = self.rises(eve, others[1:])
            for own in times[keys == key]:  # A first one that went on from its eve has that day's number.
                *_, (last, _) = self.stretches(key, eve, own)
                return len(stretches) - goes_on(last, stretches[0])
        return len(stretches)

    def event(
        self, key: int, hours: tuple[int, ...], peak: int | None, value: int, usual: int, score: float
    ) -> Event:
        words, sort = self.keys[key], int(self.sorts[key])
        peer = address_of(words[PEER], sort) if self.measure.is_of_link else None
        host, port = address_of(words[HOST], sort), int(words[PEER][1]) * (self.measure is Measure.SERVED)
        bits = (24 if len(host) == 4 else 48) if self.measure.is_of_subnet else None
        event = Event(self.measure, sort, host, peer, hours, peak, value, usual, float(score))
        return replace(event, port=port, bits=bits, hourly=tuple(self.hourly(key, 0).tolist()))


class Silences(Series):
    """The falls of hosts that are always on. An hour's *rise* is here the packets that its stretch lacks."""

    def _lowest(self, keys: Ints, others: Sequence[int]) -> Floats:
        """Return what all other days had in each hour, or all but one."""
        days = np.stack([np.where(self.days[d].heard, self.hourly(keys, d), np.inf) for d in others], axis=1)
        lowest = np.sort(days, axis=1)[:, int(len(others) >= MIN_DAYS)]
        lowest = np.where(lowest < np.inf, lowest, 0)
        return np.asarray(
            np.minimum(lowest, np.median(lowest, axis=1, keepdims=True))
        )  # A job may be skipped.

    def rises(self, day: int, others: Sequence[int]) -> tuple[Ints, Floats]:
        if not others:
            return np.zeros(0, np.intp), np.zeros((0, len(HOURS) + 1))
        keys = np.flatnonzero(2 * (self.places[:, others] >= 0).sum(axis=1) > len(others))
        lowest = self._lowest(keys, others)
        # One that has no record may still have sent a little, or where records were cut, a lot.
        unrecorded = np.where(self.places[keys, day] < 0, self.bounds[keys, day, 1], 0)[:, None]
        hours = np.hstack([self.hourly(keys, other)[:, self.days[other].heard] for other in others])
        quiet = (
            np.quantile(hours, QUIET_SHARE, axis=1, keepdims=True) if hours.size else np.zeros((len(keys), 1))
        )
        least = np.minimum(lowest, quiet) * self.days[day].heard
        has_fallen = (FALL * (self.hourly(keys, day) + unrecorded / len(HOURS)) < least) & (
            least >= LEAST_HOURLY
        )
        beside = np.pad(has_fallen, [(0, 0), (1, 1)])
        has_fallen &= beside[:, 2:] | beside[:, :-2] | (least >= FALL**2 * LEAST_HOURLY)  # One may be chance.
        lacking = (lowest * has_fallen).sum(axis=1) * RISE / self.unit[1]
        is_down = lacking >= RISE
        return keys[is_down], np.column_stack([has_fallen * lacking[:, None], 0 * lacking])[is_down]

    def stretches(self, key: int, day: int, times: Floats) -> Iterator[tuple[tuple[int, ...], int | None]]:
        return ((hours, hours[0]) for hours in episodes(np.flatnonzero(times).tolist()))

    def figures(
        self, key: int, others: Sequence[int], hours: Sequence[int], peak: int | None
    ) -> tuple[int, int]:
        return int(self.hourly(key, 0)[[*hours]].sum()), int(
            self._lowest(np.array([key]), others)[0, [*hours]].sum()
        )


def series_of(measure: Measure, days: Sequence[Past], parts_of: Callable[[Measure], Series]) -> Series:
    """`parts_of` gives another measure of the same days. It is asked only if there is a rise to explain."""
    if measure is Measure.SENT:
        return Silences(measure, days)
    return Series(measure, days, parts_of)
