"""Hunts one day: judges its profile against those of the earlier days, and describes what stands out."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, partial
from itertools import islice

from msgspec import structs

from hypersum.analysis.hunt.beacons import beacons
from hypersum.analysis.hunt.days import Day
from hypersum.analysis.hunt.findings import Direction, Finding, Note
from hypersum.analysis.hunt.incidents import (
    OF_OPENS,
    SCANS,
    Incident,
    Traffic,
    is_plain_flood,
    kind_of,
    one_each,
    services_of_flood,
    suspect_of,
    traffic_of,
    without_answers,
    without_effects,
)
from hypersum.analysis.hunt.judging import FEW, MIN_DAYS, RISE, Event, Past, Series, series_of
from hypersum.analysis.hunt.measures import BY_MINUTE, HOST, MEASURE_SHIFT, SORT, Measure, address_of
from hypersum.analysis.hunt.ordinary import (
    FULL_SHARE,
    STRAY_SHARE,
    heard_hours,
    hourly_packets,
    is_weekend,
    sizes_beside,
)
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.hunt.taps import tap_outages
from hypersum.analysis.hunt.thinned_days import with_hours
from hypersum.analysis.hunt.traffic import MAX_SUSPECTS, Suspect, Way
from hypersum.analysis.hunt.writing import Writer
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses, Words
from hypersum.analysis.shared.selection import Filter
from hypersum.analysis.shared.threads import each
from hypersum.analysis.shared.times import days_text
from hypersum.forks import Lock, cached
from hypersum.periods import DAY_S, HOURS, WHOLE_DAY, start_s
from hypersum.plan.manifest import Manifest

ARRIVAL_S = 900  # What an hour's last files get to arrive, before their absence means anything.
GLANCED_HOURS = 2
DAYS_AT_ONCE = 2  # Each keeps all cores busy but for its tail.
SPARE = 3  # So many times the findings that may be listed are looked into, since some are dismissed.


@dataclass
class Hunt:
    view: View  # Of the day.
    past: View  # Of its baseline.
    site: Site
    version: Sequence[str]  # The options that name the snapshot,
    narrowed: Sequence[str]  # and those of the filter and the taps.
    lists_recurring: bool
    is_glance: bool
    most: int
    on_note: Note
    on_lack: Note
    on_baseline: Note
    traffic: dict[Suspect, Traffic] = field(default_factory=dict)  # Of the others that `findings` was given.

    @cached
    def day(self) -> Day:
        return Day(self.view)

    @cached
    def writer(self) -> Writer:
        lacks = any(old.is_thinned for old in self.earlier)
        return Writer(self.day, [*self.version, *self.narrowed], self.site.home is not None, lacks)

    @cached
    def _sizes(self) -> dict[str, float]:
        """Of the earlier days, the latest first."""
        names = sorted(self.past.manifests, reverse=True)
        sizes = sizes_beside(self.day.manifest, [self.past.manifests[name] for name in names])
        return {name: size for name, size in zip(names, sizes, strict=True) if size}

    @cached
    def earlier(self) -> list[Day]:
        """A quiet Sunday still shows what is usual, but such days alone would make news of everything."""
        if FULL_SHARE * max(self._sizes.values(), default=0) < 1:
            return []
        names = [name for name, size in self._sizes.items() if STRAY_SHARE * size >= 1]
        return [Day(self.past.where(days=(name,)), self.day.has_table) for name in names]

    @property
    def _needed(self) -> int:
        """So many earlier days must have a measure."""
        return min(MIN_DAYS, len(self.earlier))

    def findings(self, others: Sequence[Suspect] = ()) -> Iterator[tuple[Finding, Direction | None]]:
        """Yield each with the way of its packets. The `others` are described in the same sweep."""
        name, taps = self.day.name, self.view.selection.taps
        # Only the other taps show how far the day has come, and what a tap should have seen.
        whole = self.view.whole(name)
        newest, arrived = _progress(whole) if self.view.is_unfinished(name) else (HOURS[-1], len(HOURS))
        self._say_baseline()
        comparable = [old for old, size in self._sizes.items() if FULL_SHARE * size >= 1]
        quiet = tap_outages(
            whole, list(map(self.past.whole, sorted(self.past.manifests))), comparable, self.version, arrived
        )
        quiet = [found for found in quiet if not taps or found.address in taps]
        yield from ((found, None) for found in quiet)
        if not any(hourly_packets(self.day.manifest)):
            return
        events = self._without_hidden(self._events(newest, arrived), quiet)
        if not self.day.has_table:
            events = without_answers(events, lambda own: traffic_of(self.day, own, self.site.inside))
        events = one_each(events)
        if (common := sum(not event.is_news for event in events)) and not (
            self.lists_recurring or self.is_glance
        ):
            self.on_baseline(
                f"{name}: not listed without --all, as earlier days had the like: at least {common:,}"
            )
        events = [event for event in events if event.is_news or self.lists_recurring]
        events = sorted(events, key=lambda event: (not event.is_news, -event.score))[
            : MAX_SUSPECTS - len(others)
        ]
        traffic = traffic_of(self.day, [*map(suspect_of, events), *others], self.site.inside)
        traffic, self.traffic = traffic[: len(events)], dict(zip(others, traffic[len(events) :], strict=True))
        found = (Incident(kind, *own) for own in zip(events, traffic, strict=True) if (kind := kind_of(*own)))
        if not self.earlier:  # Most hosts move a few MB now and then.
            found = (one for one in found if one.kind != "transfer" or one.event.score >= RISE**2)
        if self.is_glance:
            found = (one for one in found if is_plain_flood(one))
        incidents = self._without_carpets_sources(without_effects(list(found)))
        yield from map(self.writer.finding, self._with_own_traffic(incidents))

    def _without_carpets_sources(self, found: list[Incident]) -> list[Incident]:
        """Drop the scans that went mostly to flooded subnets. Inside hosts must be a crowd for that."""
        carpets = [one.event for one in found if one.kind == "flood" and one.event.bits and one.event.is_news]
        hours = {hour for event in carpets for hour in event.hours}
        scans = [one for one in found if one.event.measure in SCANS and hours.issuperset(one.event.hours)]
        if not scans:
            return found
        flooded = Filter(dst=Addresses.of((one.first, one.last) for one in map(suspect_of, carpets)))
        day = Day(self.view.where(filter=self.view.selection.filter & flooded))
        parts = traffic_of(day, [suspect_of(one.event) for one in scans], self.site.inside)
        sources = {
            id(one): 1 + one.event.others
            for one, part in zip(scans, parts, strict=True)
            if 2 * part.sent.links > one.traffic.sent.links
        }
        are_few = sum(sources.values()) <= FEW
        return [one for one in found if id(one) not in sources or (are_few and one.event.is_inside)]

    def _events(self, newest: int, arrived: int) -> list[Event]:
        days, inside, has_home = [self.day, *self.earlier], self.site.inside, self.site.home is not None
        heard = heard_hours([day.manifest for day in days])
        heard[0, arrived:] = False
        if self.is_glance and self.earlier:
            newest = max(
                hour
                for hour, packets in enumerate(hourly_packets(self.day.manifest))
                if (packets and hour <= newest) or not hour
            )
            days[0] = Day(self.view.where(hours=tuple(HOURS[: newest + 1][-GLANCED_HOURS:])))
        profiles = each(
            lambda day: day.profile(inside, only_received=self.is_glance and day is days[0]),
            days,
            DAYS_AT_ONCE,
        )
        ages = [(start_s(self.day.name) - start_s(day.name)) // DAY_S for day in days]
        pasts = list(map(Past, profiles, ages, heard, (day.is_thinned for day in days)))
        if any(
            profiles[0].cuts[sort]
            for sort in range(len(profiles[0].cuts))
            if sort >> MEASURE_SHIFT != Measure.PACKETS
        ):
            self.on_lack(
                f"{self.day.name}: only its largest hosts and links are compared: --either narrows a hunt"
            )

        making = Lock()

        @cache
        def series(measure: Measure, able: tuple[int, ...]) -> Series:
            return Series(measure, [pasts[at] for at in able])

        def shared(measure: Measure, able: tuple[int, ...]) -> Series:
            with making:  # Several measures are explained by the links' packets, of which there are most.
                return series(measure, able)

        def judge(measure: Measure) -> list[Event]:
            able = [at for at, day in enumerate(days) if measure in day.measures]
            if len(able) <= self._needed:  # Its habits would look new, as just after an upgrade.
                return []
            own, most = [pasts[at] for at in able], SPARE * self.most
            if measure is Measure.PULSE:
                earlier = [days[at] for at in able[1:]]
                return beacons(Series(measure, own), earlier, most, with_habits=self.lists_recurring)

            def events(pasts: Sequence[Past]) -> list[Event]:
                judged = series_of(measure, pasts, partial(shared, able=tuple(able)))
                return judged.events(has_home, most, with_habits=self.lists_recurring)

            if measure not in BY_MINUTE or not any(past.is_thinned for past in own[1:]):
                return events(own)
            # What stands out if the minutes that have gone were empty is judged again, by its exact hours.
            found = events([replace(past, is_thinned=False) for past in own])
            whole = [self.day, *(days[at] for at in able[1:])]
            return found and events(self._with_hours(found, whole, own))

        measures = sorted(
            own for own in self.day.measures - {Measure.PACKETS} if own.is_received or not self.is_glance
        )
        return [event for found in each(judge, measures) for event in found]

    def _with_hours(self, events: Sequence[Event], days: Sequence[Day], pasts: Sequence[Past]) -> list[Past]:
        """Give the hunted day and the thinned ones the hours of these events' hosts, however small."""
        measure, suspects = events[0].measure, {event.host: suspect_of(event) for event in events}
        hosts = set(islice(suspects, MAX_SUSPECTS // len(HOURS)))

        def hosts_of(records: Words) -> list[bytes]:
            return [address_of(record[HOST], int(record[SORT])) for record in records]

        def count(day: Day, records: Words) -> list[int]:
            ends = ((suspects[host].first, suspects[host].last) for host in hosts_of(records))
            found = traffic_of(
                day, [Suspect(*own, (hour,)) for own in ends for hour in HOURS], self.site.inside
            )
            return [one.received.opens if measure in OF_OPENS else one.received.packets for one in found]

        records = pasts[0].profile.of(measure)
        records = records[[host in hosts for host in hosts_of(records)]]
        return [
            replace(past, profile=with_hours(past.profile, measure, records, partial(count, day)))
            if past.is_thinned or past is pasts[0]
            else past
            for day, past in zip(days, pasts, strict=True)
        ]

    def _with_own_traffic(self, found: Sequence[Incident]) -> list[Incident]:
        """Give each flood of a few services those packets alone, without its victim's other traffic."""
        floods = [one for one in found if one.kind == "flood" and one.event.measure.is_received]
        floods = [one for one in floods if self.day.has_table and len(one.traffic.services) > 1]
        suspects, inside = [suspect_of(one.event) for one in floods], self.site.inside
        eve = next((old for old in self.earlier if old.has_table), None)
        before = traffic_of(eve, suspects, inside) if eve else [Traffic(Way(), Way(), Way())] * len(floods)
        narrower = {
            id(one): structs.replace(own, services=services)
            for one, own, old in zip(floods, suspects, before, strict=True)
            if (services := services_of_flood(one, old.received))
        }
        parts = dict(zip(narrower, traffic_of(self.day, [*narrower.values()], inside), strict=True))
        return [
            replace(one, services=narrower[id(one)].services, part=parts[id(one)])
            if id(one) in parts
            else one
            for one in found
        ]

    def _without_hidden(self, events: Sequence[Event], quiet: Sequence[Finding]) -> list[Event]:
        """Drop the silences of the hosts whose taps were quiet, going by the last day before each."""
        silent = [event for event in events if event.measure is Measure.SENT and quiet]
        hidden = set[Event]()
        for run in {event.run for event in silent}:
            own, day = [event for event in silent if event.run == run], self.earlier[run]
            for event, traffic in zip(
                own, traffic_of(day, list(map(suspect_of, own)), self.site.inside), strict=True
            ):
                down = [tap for tap in quiet if 2 * len({*tap.hours} & {*event.hours}) >= len(event.hours)]
                if day.has_table:
                    seen = Counter(
                        {day.tap_names[number - 1]: sums[0] for number, sums in traffic.sent.taps.items()}
                    )
                    is_hidden = 2 * sum(seen[name] for name in {tap.address for tap in down}) >= max(
                        traffic.sent.packets, 1
                    )
                else:
                    usual = (
                        day.manifest.taps[tap.address].packets[hour]
                        for tap in down
                        if tap.address in day.manifest.taps
                        for hour in tap.hours
                    )
                    is_hidden = 2 * (sum(usual) - sum(tap.value for tap in down)) >= event.usual - event.value
                hidden |= {event} if is_hidden else set()
        if hosts := {event.host for event in hidden}:
            self.on_baseline(f"{self.day.name}: silent addresses put down to quiet taps: {len(hosts):,}")
        return [event for event in events if event not in hidden]

    def _say_baseline(self) -> None:
        day, names = self.day.name, sorted(old.name for old in self.earlier)
        self.on_baseline(f"{day}: compared with {days_text(names) if names else 'no earlier day'}")
        if self._sizes and not names:
            small = ", ".join(sorted(self._sizes))
            self.on_lack(f"{day}: {small} had under 1/{FULL_SHARE} of its traffic, too little for a baseline")
        if not names:
            self.on_lack(f"{day}: there is no earlier day to compare with, so what is new can't be told")
        elif len(names) < MIN_DAYS:
            self.on_lack(f"{day}: it takes {MIN_DAYS} earlier days to tell what is common here")
        if names and all(is_weekend(old) != is_weekend(day) for old in names):
            kind = "a weekend day" if is_weekend(day) else "a working day"
            self.on_lack(f"{day}: no earlier day is {kind} too, so its routine may look new")
        unknown = (
            "who called, scans of ports, guessing, new services and floods of a few minutes can't be told"
        )
        if not self.day.has_table:
            self.on_lack(f"{self.view.lack('opens', 'taps', 'hours')}; so {unknown}")
        elif sum(old.has_table for old in self.earlier) < self._needed:
            lack = "too few earlier days have opens and ports"
            self.on_lack(f"{day}: {lack}, so {unknown.removeprefix('who called, ')}")
        elif not self.day.has_minutes:
            self.on_lack(
                f"{day}: floods are judged by the hour, since no minutes are kept for this selection"
            )
        elif self.view.lack("quiet minutes"):
            self.on_lack(f"{day}: it keeps only busy destinations' minutes, so a small flood may be missed")


def _progress(manifest: Manifest) -> tuple[int, int]:
    """Return an unfinished day's newest hour, and the first whose files may still be on their way."""
    age_s = manifest.created_s - start_s(manifest.day)  # Packets from after that come from a wrong clock.
    newest = max((h for h in manifest.periods if h != WHOLE_DAY and 3600 * h <= age_s), default=0)
    return newest, min(newest, max(int(age_s - ARRIVAL_S) // 3600, newest - 1, 0))
