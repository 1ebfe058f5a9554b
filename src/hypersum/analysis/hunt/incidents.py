"""Makes one incident of the events that belong together, and lets its traffic say what it is."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache
from statistics import median

import numpy as np

from hypersum.analysis.hunt.days import LINKS, Day
from hypersum.analysis.hunt.episodes import episodes
from hypersum.analysis.hunt.findings import Kind
from hypersum.analysis.hunt.judging import FALL, FEW, RISE, SURPRISE, Event
from hypersum.analysis.hunt.measures import UNITS, Measure
from hypersum.analysis.hunt.traffic import MAX_SUSPECTS, Describe, Suspect, Way, summed
from hypersum.analysis.shared.addresses import Addresses, Words
from hypersum.analysis.shared.notation import prefix_range
from hypersum.analysis.shared.threads import each
from hypersum.forks import cached
from hypersum.matrix.keys import Section
from hypersum.matrix.services import PORT_BITS

REPLIES = 32  # The most packets that one request is taken to have asked for.
SESSION = 3  # A caller that sends so many packets for each open has got past the handshake.
FLOOD_PACKETS = 1500  # In an hour, from one source.
MAX_GUESSES = 36_000  # In an hour. More are a flood.
SMALL_BYTES = 100  # A packet that carries nothing.
ANSWERED = 0.8  # A share of links.
STRAYS = 64  # A scan with so many times the targets of another includes it.
CROWD_LINKS = 10  # More findings of one kind on a host's links are one.
SERVICE_SHARE = 0.1  # A service with less of a finding's packets isn't named.
WIDEST = {4: 16, 16: 32}  # Flooded subnets within a prefix of so many bits are one incident.

SCANS = Measure.NEIGHBOURS, Measure.PEERS, Measure.PROBES, Measure.TOUCHED
FLOODS = Measure.PACKETS_RECEIVED, Measure.SOURCES  # Of one host, on a day without the table.
OF_OPENS = Measure.OPENS_A_MINUTE, Measure.OPENS_RECEIVED


@dataclass(frozen=True)
class Traffic:
    """A suspect's packets in its hours."""

    sent: Way
    received: Way
    minutes: Way  # Of the end that gets its packets, from all sources.

    @property
    def is_calling(self) -> bool | None:
        """Whether the suspect opened the connections, if the handshakes tell."""
        own, theirs = max(self.sent.opens, self.received.accepts), max(self.received.opens, self.sent.accepts)
        return None if own == theirs else own > theirs

    @property
    def may_be_answering(self) -> bool:
        """Without flags or ports, a crowd that all sent packets too is taken to have called."""
        return 2 * self.sent.blind > self.sent.packets and self.received.links >= ANSWERED * self.sent.links

    @property
    def unasked(self) -> int:
        """The packets that it received, less the replies to its own requests."""
        asked, got = self.sent.requests, self.received.replies
        _, own, theirs = np.intersect1d(asked[:, 0], got[:, 0], assume_unique=True, return_indices=True)
        replies = int(np.minimum(REPLIES * asked[own, 1], got[theirs, 1]).sum())
        # The victim of reflected handshakes resets them, which is no request.
        return max(self.received.packets - replies, self.received.accepts - FALL * self.sent.opens)

    @property
    def burst(self) -> int:
        """The packets by which its busiest minutes top its median one."""
        counts = sorted(packets for packets, _ in self.minutes.minutes.values())
        return sum(count - counts[len(counts) // 2] for count in counts if 2 * count > counts[-1])

    @cached
    def services(self) -> Words:
        """Each with its packets, both ways."""
        return summed(self.sent.requests, self.sent.replies, self.received.requests, self.received.replies)


@dataclass(frozen=True)
class Incident:
    kind: Kind
    event: Event
    traffic: Traffic
    services: tuple[int, ...] = ()  # Of a flood that has only a few of its victim's,
    part: Traffic | None = None  # and their traffic.

    @property
    def victim(self) -> bytes:
        return self.event.peer or self.event.host


def suspect_of(event: Event) -> Suspect:
    first, last = prefix_range(event.host, event.bits) if event.bits else (event.host, event.host)
    side = event.has_inside_peers if event.measure in SCANS else None
    return Suspect(first, last, event.hours, event.peer, event.port or None, side)


def traffic_of(day: Day, suspects: Sequence[Suspect], inside: Addresses) -> list[Traffic]:
    def turned(one: Suspect) -> Suspect:
        """Rows of destinations have a link under its peer, and minutes have no other end."""
        return Suspect(one.peer or one.first, one.peer or one.last, one.hours)

    def read(section: Section) -> dict[int, Way]:
        own = tuple(map(turned, suspects) if section.has_minutes else suspects)
        rows = Addresses.of((one.first, one.last) for one in own).family(section.address_size)
        describe = Describe(own, inside)
        return describe.merge(day.reduce(section, describe, rows), section) if rows.count() else {}

    sections = [*LINKS, *(own.minutes for own in LINKS[2:] if day.has_minutes)]
    found = [*each(read, sections if suspects else []), {}, {}]
    ways = [four | six for four, six in zip(found[:6:2], found[1:6:2], strict=True)]
    for way in (way for own in ways for way in own.values()):
        way.renumber(day.tap_numbers)
    return [Traffic(*(way.get(at) or Way() for way in ways)) for at in range(len(suspects))]


def _together(events: Iterable[Event], key: Callable[[Event], Hashable]) -> Iterator[list[Event]]:
    """Group the events that have one key and share hours."""
    groups = defaultdict[Hashable, list[list[Event]]](list)
    for event in sorted(events, key=lambda event: event.hours):
        own = groups[key(event)]
        if own and event.hours[0] <= max(other.hours[-1] for other in own[-1]):
            own[-1].append(event)
        else:
            own.append([event])
    return (group for own in groups.values() for group in own)


def _subject(event: Event) -> Hashable:
    if event.peer:
        return frozenset((event.host, event.peer)), event.is_news
    if event.measure in SCANS:
        return "scan", event.host, event.has_inside_peers, event.is_news
    return event.measure.is_received or event.measure, event.host, event.bits, event.port, event.is_news


def _telling(events: Sequence[Event]) -> list[Event]:
    """Return the events that say most of a subject. Each measure is listed before those that it explains."""
    if pulses := [event for event in events if event.measure is Measure.PULSE]:
        pulse = max(pulses, key=lambda event: (event.is_inside, event.value, event.host))
        bursts = [
            event
            for event in events
            if event not in pulses
            if event.measure in (Measure.PORTS, Measure.BYTES)
            or (event.peak is not None and event.value > RISE * pulse.value)
        ]
        is_stream = any(2 * len(event.hours) > len(pulse.hours) for event in bursts)
        return [pulse] * (not is_stream) + (_telling(bursts) if bursts else [])
    crowds = [event for event in events if event.measure is Measure.SOURCES]
    if crowds and (events := [event for event in events if event not in crowds]):
        return _with_crowds(_telling(events)[0], crowds)
    events = events or crowds
    best = max(event.score for event in events)
    # Of a busy server's many measures, one may rise a little by chance.
    clear = [event for event in events if event.measure is Measure.PORTS or FALL * event.score >= best]
    first = min(clear, key=lambda event: (event.measure, -event.value))
    hours = sorted({hour for event in events if event.measure is first.measure for hour in event.hours})
    whole = replace(first, score=best, hours=tuple(hours), run=max(event.run for event in clear))
    for back in events if first.measure in (Measure.BYTES, Measure.DATAGRAMS) else ():
        # If the bulk turns round, as when an upload follows a download, each way has the hours that it leads.
        if back.measure is first.measure and _leads(back, first) and _leads(first, back):
            return [
                part
                for own, other in ((first, back), (back, first))
                for part in own.within([hour for hour in own.hours if own.hourly[hour] > other.hourly[hour]])
            ]
    return [whole]


def _with_crowds(flood: Event, crowds: Sequence[Event]) -> list[Event]:
    """A flood lasts as long as its sources do, unless they are a trickle that it only interrupts."""
    if crowds[0].peak is None:
        apart = sum((own for own in episodes(crowds[0].hours) if not {*own} <= {*flood.hours}), ())
        return [flood, *crowds[0].within(apart)] if 2 * len(flood.hours) <= len(apart) else [flood]
    hours = {hour for own in crowds for hour in own.hours if FALL * own.hourly[hour] > own.value}
    score = max(own.score for own in (flood, *crowds))
    return [replace(flood, hours=tuple(sorted(hours.union(flood.hours))), score=score)]


def _leads(event: Event, other: Event) -> bool:
    return event.peak is not None and event.value >= SURPRISE * other.hourly[event.peak]


def _without_explained_loads(events: Sequence[Event]) -> Iterator[Event]:
    """A host's packets are an event only in the hours in which nothing else of it stands out."""
    explained = {
        (end, hour)
        for event in events
        if event.measure is not Measure.LOAD and not event.is_habit and (unit := UNITS[event.measure].hour)
        for hour in event.hours
        if event.hourly[hour] - event.usual >= SURPRISE * unit
        for end in (event.host, event.peer)
    }
    for event in events:
        is_load = event.measure is Measure.LOAD
        yield from event.within([h for h in event.hours if not (is_load and (event.host, h) in explained)])


def one_each(events: Sequence[Event]) -> list[Event]:
    """Return one event for each subject and stretch of time."""
    groups = _together(_without_explained_loads(events), _subject)
    told = [event for group in groups for event in _telling(group)]
    news = defaultdict[Hashable, set[int]](set)
    for event in told:
        news[_subject(event)].update(event.hours)
    told = [e for e in told if e.is_news or news[_subject(replace(e, is_news=True))].isdisjoint(e.hours)]
    return [event for group in _together(told, _neighbourhood) for event in _as_prefix(group)]


def _neighbourhood(event: Event) -> Hashable:
    if event.measure.is_of_subnet:
        return "flood", prefix_range(event.host, WIDEST[len(event.host)]), event.is_news
    if event.measure is Measure.SENT or event.measure in SCANS or event.measure.is_received:
        subnet = prefix_range(event.host, 24 if len(event.host) == 4 else 48)
        kind = event.measure is Measure.SENT, event.measure.is_received
        return kind, subnet, event.has_inside_peers, event.is_news
    return event


def _as_crowd(events: Sequence[Event]) -> Sequence[Event]:
    """Join many neighbours that scan, or are flooded, unless they stand out from the others.

    They may have the same peers, so the figures are those of the strongest.
    """
    most = FALL * median(event.score for event in events)
    alike = [event for event in events if event.score <= most]
    if len({event.host for event in alike}) <= CROWD_LINKS:
        return events
    return [_joined(alike), *(event for event in events if event.score > most)]


def _joined(events: Sequence[Event]) -> Event:
    """Return the strongest, with the prefix that holds them all, and all their hours."""
    hosts = sorted({event.host for event in events})
    bits = 8 * len(hosts[0]) - (int.from_bytes(hosts[0]) ^ int.from_bytes(hosts[-1])).bit_length()
    return replace(
        max(events, key=lambda event: event.score),
        host=prefix_range(hosts[0], bits)[0],
        bits=bits,
        hours=tuple(sorted({hour for event in events for hour in event.hours})),
        others=len(hosts) - 1,
    )


def _as_prefix(events: Sequence[Event]) -> Sequence[Event]:
    """Join flooded subnets, or many neighbours that do the same."""
    if not (events[0].bits or events[0].measure is Measure.SENT):
        return _as_crowd(events)
    if len({event.host for event in events}) <= (1 if events[0].bits else FEW):
        return events
    whole = replace(_joined(events), value=sum(e.value for e in events), usual=sum(e.usual for e in events))
    if all(event.measure is Measure.SUBNET_PACKETS for event in events):  # Their busiest hours may differ.
        hourly = tuple(map(sum, zip(*{event.host: event.hourly for event in events}.values(), strict=True)))
        peak = max(whole.hours, key=hourly.__getitem__)
        whole = replace(whole, peak=peak, value=hourly[peak], hourly=hourly)
    return [whole]


def without_answers(
    events: Sequence[Event], describe: Callable[[list[Suspect]], list[Traffic]]
) -> list[Event]:
    """Give each hour that a host's scan and its flood share to one of them. It is for days without the table.

    There a flood's answers count as calls, and a scan's as a load, so each would take the other's hours in.
    """
    own = [event for event in events if event.measure in (*SCANS, *FLOODS)]
    flooded = {(e.host, hour) for e in own if e.measure in FLOODS for hour in e.hours}
    scanned = {(e.host, hour, e.has_inside_peers) for e in own if e.measure in SCANS for hour in e.hours}
    long = {event.host for event in own if len(event.hours) > 1}
    shared = sorted(key for key in scanned if key[:2] in flooded and key[0] in long)[:MAX_SUSPECTS]
    traffic = describe([Suspect(host, host, (hour,), side=side) for host, hour, side in shared])
    answering, asked = set[tuple[bytes, int]](), Counter[tuple[bytes, int]]()
    for (host, hour, is_inward), one in zip(shared, traffic, strict=True):
        if one.may_be_answering and not is_inward:
            answering.add((host, hour))
        else:
            asked[host, hour] += REPLIES * one.sent.packets

    def keeps(event: Event, hour: int) -> bool:
        if event.measure in FLOODS:
            return event.hourly[hour] > asked[event.host, hour]
        return event.measure not in SCANS or event.has_inside_peers or (event.host, hour) not in answering

    return [part for event in events for part in event.within([h for h in event.hours if keeps(event, h)])]


def kind_of(event: Event, traffic: Traffic) -> Kind | None:
    """Return what an event is, or None if its packets are only replies."""
    measure, sent, received = event.measure, traffic.sent, traffic.received
    if measure in (Measure.SERVED, Measure.SENT, Measure.LOAD):
        return "service" if measure is Measure.SERVED else "change"
    if measure in SCANS:
        return None if traffic.may_be_answering and not event.has_inside_peers else "scan"
    if measure in (Measure.PORTS, Measure.PULSE):
        return None if traffic.is_calling is False else "scan" if measure is Measure.PORTS else "beacon"
    if measure in OF_OPENS:  # A few calls from each of many inside hosts go to a service that has moved.
        has_moved = 2 * received.inside > received.packets and SESSION * received.opens <= received.packets
        return None if has_moved and event.value <= FALL * received.links else "flood"
    if measure.is_received:
        # One link that is answered has measures of its own.
        is_exchange = 2 * received.heaviest > received.packets <= REPLIES * sent.packets
        is_exchange &= measure is not Measure.SOURCES
        # So has the site's own use of an outside server, if its opens haven't risen.
        is_exchange |= not event.is_inside and 2 * received.inside > received.packets <= FALL * sent.packets
        excess = max(event.value - event.usual, traffic.burst)
        return "flood" if 2 * traffic.unasked >= excess and not is_exchange else None
    hourly = sent.packets / len(event.hours)
    if measure is Measure.OPENS:
        if sent.packets >= SESSION * sent.opens and sent.opens <= MAX_GUESSES * len(event.hours):
            return "guessing"
        return "flood" if hourly >= FLOOD_PACKETS else "change"
    is_unasked = REPLIES * received.packets < sent.packets and not _may_be_bulk(sent)
    return "flood" if is_unasked and hourly >= FLOOD_PACKETS else "transfer"


def services_of_flood(flood: Incident, before: Way) -> tuple[int, ...]:
    """Return the few services that have all its rise, given what came `before`, if there are others."""
    now, old = (summed(way.requests, way.replies) for way in (flood.traffic.received, before))
    usual = dict(old.tolist())
    risen = {service: own for service, own in now.tolist() if own >= RISE * usual.get(service, 0)}
    rise = max(sum(risen.values()), flood.event.value - flood.event.usual, flood.traffic.burst)
    main = {service: own for service, own in risen.items() if own >= SERVICE_SHARE * rise}
    return tuple(main) if sum(main.values()) >= (1 - SERVICE_SHARE) * rise and len(main) < len(now) else ()


def _may_be_bulk(way: Way) -> bool:
    return bool(way.blind) or (2 * way.tcp > way.packets and way.bytes > SMALL_BYTES * way.packets)


def _room(carpet: Event) -> int:
    """Return the links that one source could have with its subnets."""
    return 256 * (1 + carpet.others * carpet.measure.is_of_subnet)


def is_plain_flood(one: Incident) -> bool:
    """Whether it is one even without the measures of sources, which may show a scan, guesses or an upload."""
    sent, received = one.traffic.sent, one.traffic.received
    if one.event.bits and received.links <= 2 * _room(one.event):
        return False
    is_of_sweep = 2 * sent.inside > sent.packets or not one.traffic.may_be_answering
    if 2 * sent.blind > sent.packets and is_of_sweep and received.packets <= REPLIES * sent.packets:
        return False
    if 2 * received.heaviest < one.event.value:
        return True
    is_of_one_service = 2 * int(one.traffic.services[:, 1].max(initial=0)) > received.packets
    has_sessions = 0 < SESSION * received.opens <= received.packets
    return (
        is_of_one_service
        and not (has_sessions or _may_be_bulk(received))
        and received.packets >= FLOOD_PACKETS
    )


def _is_due_to_scan(one: Incident, scan: Incident, crowd: int) -> bool:
    """`crowd` counts the incidents like this one on the scanner's links."""
    event, cause, received = one.event, scan.event, one.traffic.received
    if (
        one.kind == "beacon" and not cause.peer
    ):  # A scan that is repeated has steady links, as have its answers.
        if event.host == cause.host:
            return event.has_inside_peers == cause.has_inside_peers and crowd > CROWD_LINKS
        is_of_targets = event.is_inside == cause.has_inside_peers and 2 * crowd >= cause.value
        return is_of_targets and one.traffic.is_calling is None
    if event.measure in SCANS:  # A scan of random addresses reaches a few of the other side.
        return cause.host == event.host and not cause.peer and cause.value >= STRAYS * event.value
    if cause.peer:  # It finds old services, and is a load by itself.
        is_load = one.kind == "flood" and 2 * scan.traffic.sent.packets > received.packets - event.usual
        return event.host == cause.peer and not event.peer and (is_load or one.kind == "service")
    if one.kind == "service":
        ports = scan.traffic.services[:, 0] % (1 << PORT_BITS)  # Each is one more than its number.
        return (
            event.port + 1 in ports and cause.has_inside_peers and cause.is_inside == event.has_inside_peers
        )
    if one.kind == "flood" and event.bits:  # One source has all its links.
        is_within = received.links <= 2 * min(scan.traffic.sent.links, _room(event))
        return is_within and event.is_inside == cause.has_inside_peers
    may_be_answers = event.measure not in OF_OPENS and event.value <= REPLIES * scan.traffic.sent.packets
    return one.kind == "flood" and event.host == cause.host and may_be_answers


def _is_due_to_flood(one: Incident, flood: Incident, crowd: int) -> bool:
    """`crowd` counts the incidents like this one on the victim's links."""
    event, cause = one.event, flood.event
    if cause.bits:
        if one.kind == "beacon":
            is_within = prefix_range(event.host, cause.bits)[0] == cause.host
            return is_within and one.traffic.is_calling is None and crowd > FEW
        is_of_hosts = one.kind == "flood" and not event.measure.is_of_subnet and cause.measure.is_of_subnet
        return is_of_hosts and prefix_range(one.victim, cause.bits)[0] == cause.host
    if not event.peer or flood.victim not in (event.host, event.peer):
        return False
    if one.kind == "flood":
        return one.victim == flood.victim and (
            not cause.peer or (cause.value, cause.host) > (event.value, event.host)
        )
    if (is_calling := one.traffic.is_calling) is None:
        return crowd > FEW
    # An upload under cover of a flood is the victim's own call. Steady callers must be most of its sources.
    is_part = one.kind != "beacon" or (crowd > FEW and 2 * crowd >= flood.traffic.received.links)
    return is_part and is_calling != (event.host == flood.victim)


def without_effects(incidents: Sequence[Incident]) -> list[Incident]:
    """Drop the incidents that another has caused, and let one stand for a crowd of links."""
    at_host, links = defaultdict[bytes, list[Incident]](list), defaultdict[Hashable, list[Incident]](list)
    for one in incidents:
        for end in filter(None, {one.event.host, one.event.peer}):
            at_host[end] += [one] * (one.kind in ("scan", "flood"))
            links[end, one.kind, one.event.is_news] += [one] * bool(one.event.peer)
    carpets = [one for one in incidents if one.event.bits and one.kind == "flood"]
    wide = carpets + [one for one in incidents if one.event.measure in SCANS]

    def is_during(one: Incident, other: Incident) -> bool:
        is_as_new = other.event.is_news or not one.event.is_news  # News is never put down to what is none.
        is_beside = one is not other and len(one.event.host) == len(other.event.host)  # Of the same family.
        return is_as_new and is_beside and not set(one.event.hours).isdisjoint(other.event.hours)

    def crowd(one: Incident, end: bytes) -> list[Incident]:
        return [one, *(own for own in links[end, one.kind, one.event.is_news] if is_during(one, own))]

    @cache
    def beacons_at(host: bytes, bits: int | None, sides: int, hours: tuple[int, ...]) -> Counter[int]:
        """Count the steady links of a host or a prefix in some hours, by their calls an hour."""
        first, last = prefix_range(host, bits or 8 * len(host))
        found = Counter[int]()
        for event in (own.event for own in incidents if own.kind == "beacon" and own.event.sort == sides):
            if (first <= event.host <= last or event.peer == host) and not set(hours).isdisjoint(event.hours):
                found[event.value] += 1 + event.others
        return found

    def like(one: Incident, cause: Incident) -> int:
        """Count the links like this one at a scanner or a victim. A beacon's have about as many calls."""
        if one.kind != "beacon":
            return len(crowd(one, cause.victim)) if cause.kind == "flood" else 0
        own, calls = (
            one.event.value,
            beacons_at(cause.victim, cause.event.bits, one.event.sort, cause.event.hours),
        )
        return sum(count for value, count in calls.items() if own <= RISE * value <= RISE**2 * own)

    def is_effect(one: Incident) -> bool:
        near = [*at_host[one.event.host], *at_host[one.victim]]
        near += wide if one.kind in ("flood", "service") else carpets * (one.kind == "beacon")
        return any(
            (_is_due_to_scan if other.kind == "scan" else _is_due_to_flood)(one, other, like(one, other))
            for other in near
            if is_during(one, other)
        )

    kept, stood_for = list[Incident](), set[int]()
    for one in sorted((one for one in incidents if not is_effect(one)), key=lambda one: -one.event.score):
        if id(one) in stood_for:
            continue
        ends = (one.event.host, one.event.peer) if one.event.peer and one.kind != "beacon" else ()
        if len(own := max((crowd(one, end) for end in ends), key=len, default=[])) > CROWD_LINKS:
            stood_for.update(map(id, own))
            one = replace(one, event=replace(one.event, others=len(own) - 1))
        kept.append(one)
    return kept
