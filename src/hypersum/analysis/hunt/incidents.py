"""Makes one incident of the events that it causes at its other ends, by looking at who sent what to whom."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import compress, product
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses, packed, words_of
from hypersum.analysis.hunt.beacons import KNOWN_CALLERS
from hypersum.analysis.hunt.events import MIN_PACKETS, PEER_RULES, Event
from hypersum.analysis.hunt.findings import Kind, kind_of
from hypersum.analysis.hunt.history import History, between, in_batches, look_up, section_of
from hypersum.analysis.hunt.rules import (
    CARPET_LINKS,
    MIN_NEW_NEIGHBOURS,
    MIN_PEERS,
    SHARED_TIMES,
    SUBNET,
    WIDER,
)
from hypersum.analysis.notation import prefix_range
from hypersum.analysis.reductions import Compare, Tabulate
from hypersum.analysis.rows import Rows, column_of, concatenate, distinct, joined
from hypersum.analysis.selection import Lengths
from hypersum.analysis.threads import each
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY

UNHEARD_OF = 0.25  # Stands for the bar of a class that earlier days lack, so such an event ranks high.
STRAY_SHARE = 0.03  # Of a carpet's packets, at each side, that the named prefix may leave out.
MAX_SILENT_CAUSES = 10  # So many of the largest silences are tried as the cause of the others.
REPLY_TIMES = 100  # A victim's replies on one link have at most so many times what its sources average.
CHANCE_SHARE = 0.01  # Of random addresses, fewer than this lie inside.
MAX_NEIGHBOURS = 1000  # So many new ones are enough to tell a sweep.
_RULES = ("peers", "new-neighbours", "new-peers", "thin", "packets", "silence", "beacon")


def is_news(event: Event, bars: Mapping[Hashable, float]) -> bool:
    return not event.is_recurring and event.score >= bars.get(event.group, 0)


def one_each(events: Iterable[Event], bars: Mapping[Hashable, float]) -> list[tuple[Event, bool]]:
    """Return an event for each incident of each address, and whether any of its events is news.

    The score of news is then how far it tops what is common.
    """
    alike = defaultdict[Hashable, list[Event]](list)
    for event in events:
        apart = event.peer and (event.peer, event.rule), event.rule == "silence"
        alike[event.address, event.bits, event.by_destination, apart].append(event)
    found = []
    for own in (one for both in alike.values() for side in _sides(both) for one in _by_time(side)):
        news = [event for event in own if is_news(event, bars)]
        # A rule may describe news although it is common by itself, if it is of the same hours.
        hours = {hour for event in news for hour in event.hours}
        able = [event for event in own if not event.is_recurring and hours.intersection(event.hours)] or own
        best = min(able, key=_telling)
        scores = [event.score / max(bars.get(event.group, 0), UNHEARD_OF) for event in news] or [best.score]
        found.append((replace(best, score=max(scores)), bool(news)))
    return found


def _by_time(events: Sequence[Event]) -> list[list[Event]]:
    """Put each event with the most telling one that accounts for it. One that none does is an incident."""

    def accounts_for(lead: Event, event: Event) -> bool:
        # These two count peers with a few packets each. A new neighbour may get any number.
        is_light = lead.rule in ("new-peers", "thin") or (lead.is_sweep and event.has_old_peers)
        is_light &= lead.peak == WHOLE_DAY != event.peak
        is_more = is_light and event.rule == "packets" and event.excess > REPLY_TIMES * lead.value
        return event.is_during(lead) and not is_more

    def summed_by(event: Event) -> list[list[Event]]:
        """Return the sweeps that a rule with a higher least size has only added up."""
        sweeps = [own for own in incidents if own[0].rule == "new-neighbours" and own[0].is_during(event)]
        hours = tuple(hour for own in sweeps for hour in own[0].hours)
        return sweeps if event.rule == "new-peers" and event.is_during(replace(event, hours=hours)) else []

    incidents = list[list[Event]]()
    for event in sorted(events, key=lambda event: (_telling(event), -event.score)):
        takers = [own for own in incidents if accounts_for(own[0], event)][:1] or summed_by(event)
        for own in takers:
            own.append(event)
        if not takers:
            incidents.append([event])
    return incidents


def _sides(events: Sequence[Event]) -> Iterable[list[Event]]:
    """Set a host's sweep apart from its other events. Its packets go with the strongest scan of the time."""
    sides = defaultdict[bool, list[Event]](list)
    for event in events:
        scans = [e for e in events if e.rule in PEER_RULES and not set(e.hours).isdisjoint(event.hours)]
        scans = [scan for scan in scans if event.has_inside_peers or not scan.is_sweep]
        lead = max(scans, key=lambda scan: (not scan.is_recurring, scan.score), default=event)
        sides[(event if event.rule in PEER_RULES else lead).is_sweep].append(event)
    return sides.values()


def _telling(event: Event) -> tuple[bool, bool, int]:
    """Of the events of one address, the least by this key describes it best."""
    is_change = kind_of(event) == "change"
    return (
        event.is_recurring,
        is_change,
        -1 if is_change and event.rule == "packets" else _RULES.index(event.rule),
    )


def causes(history: History, events: Sequence[Event], scanners: Sequence[Event], most: int) -> list[Event]:
    """Return the events that no other explains. `scanners` are not listed, but may explain a change.

    Only `most` carpets and scans are looked into, and one more to show that there were more.
    """
    events = sorted(events, key=lambda event: -event.score)
    kinds = defaultdict[Kind | str, list[Event]](list)
    for event in events:
        kinds[event.rule if event.rule == "silence" else kind_of(event)].append(event)
    bombed = [event for event in kinds["flood"] if event.is_prefix]
    named = _carpets(history, bombed, most)
    # A wide prefix would explain much that only happened beside the carpet.
    carpets = [*named, *(event for event in bombed if event.bits == SUBNET.bits(len(event.address)))]
    floods = [event for event in kinds["flood"] if not event.is_prefix]
    floods = _unexplained(history, _outside(floods, carpets), carpets)
    # The hosts of a swept subnet answer, which looks like a scan that they share.
    alone = [event for event in kinds["scan"] if not event.is_prefix]
    shared = [event for event in kinds["scan"] if event.is_prefix]
    shared = _unexplained(history, shared, [event for event in (*alone, *scanners) if not event.is_prefix])
    scans = sorted([*alone, *shared], key=lambda event: -event.score)
    subnets = [*shared, *(e for e in kinds["change"] if e.is_prefix and not e.by_destination)]
    # A flood explains its reflectors and its victims' replies, but not a host that tries its neighbours.
    lateral = _outside([e for e in scans if _is_internal(e)], [e for e in shared if _is_internal(e)])
    scans = _outside([event for event in scans if not _is_internal(event)], [*carpets, *subnets])
    scans += (event for event in lateral if event.is_stranger)  # A forged source may lie inside.
    scans = _unexplained(history, scans, [*carpets, *floods])
    scans += (event for event in lateral if not event.is_stranger)
    answers = {(flood.address, flood.answers, hour) for flood in floods for hour in flood.hours}
    changes = [event for event in kinds["change"] if (event.address, event.value, event.peak) not in answers]
    changes = _outside(changes, [*carpets, *subnets])
    transfers = list(_transfers(kinds["transfer"], [*carpets, *floods], kinds["beacon"]))
    changes = _unexplained(history, changes, [*carpets, *floods, *scans, *scanners, *_both_ends(transfers)])
    trickles = [event for event in changes if event.peak == WHOLE_DAY]  # Beacons add up to no more than that.
    changes = [event for event in changes if event.peak != WHOLE_DAY]
    changes += _unexplained(history, trickles, _both_ends(kinds["beacon"]))
    senders = [event for event in changes if event.is_prefix and not event.by_destination]
    others = [event for event in changes if event.by_destination or not event.is_prefix]
    settling = set(compress(scans, each(lambda event: _is_settling_in(history, event), scans[:most])))
    return [
        *named,
        *floods,
        *_without_strays([event for event in scans if event not in settling]),
        *transfers,
        *_beacons(kinds["beacon"], [*carpets, *floods, *_repeated([*scans, *scanners], kinds["beacon"])]),
        *senders,
        *_unexplained(history, others, senders),
        *_silences(history, kinds["silence"]),
    ]


def _both_ends(links: Sequence[Event]) -> list[Event]:
    return [*links, *(replace(link, address=link.peer) for link in links)]


def _repeated(scans: Sequence[Event], beacons: Sequence[Event]) -> list[Event]:
    """Return the scans that have enough even links to consist of them."""
    scans = [scan for scan in scans if scan.rule != "new-peers"]  # Its peers got less than any beacon sends.
    ends = product(_both_ends(beacons), {scan.bits for scan in scans})
    links = Counter(prefix_range(end.address, bits) for end, bits in ends if bits <= end.bits)
    return [scan for scan in scans if links[scan.range] >= min(scan.excess / 2, MIN_PEERS)]


def _beacons(events: Sequence[Event], causes: Sequence[Event]) -> list[Event]:
    """Drop each crowd of even links to or from a host or a prefix, in the hours of its flood or its scan.

    A flood that has come back from the day before is no rise. Its victim was new, so it was listed then.
    """
    busy, crowds = defaultdict[Hashable, set[int]](set), defaultdict[Hashable, list[Event]](list)
    for cause in causes:  # It may be too faint to stand out in its first hour and its last.
        busy[cause.range].update(hour + step for hour in cause.hours for step in (-1, 0, 1))
    for event, bits in product(events, {cause.bits for cause in causes}):
        for way, end in enumerate((event.address, event.peer or b"") if bits <= event.bits else ()):
            if busy[hub := prefix_range(end, bits)].issuperset(event.hours):
                crowds[hub, way, event.is_inside, event.has_inside_peers].append(event)
    dropped = {event for crowd in crowds.values() if len(crowd) > KNOWN_CALLERS for event in crowd}
    returned = defaultdict[Hashable, list[Event]](list)
    for event in filter(attrgetter("run"), events):
        returned[event.peer].append(event)
    dropped.update(*filter(_is_flood_sized, returned.values()))
    return [event for event in events if event not in dropped]


def _is_flood_sized(links: Sequence[Event]) -> bool:
    is_heavy = len(links) > KNOWN_CALLERS and sum(link.value for link in links) >= MIN_PACKETS
    return is_heavy or len(links) >= MIN_PEERS


def _without_strays(scans: Sequence[Event]) -> list[Event]:
    """Drop the sweeps that are only the inside addresses which a scan of the whole internet came upon."""
    outward = defaultdict[Hashable, list[Event]](list)
    for scan in scans:
        outward[scan.range] += [scan] * (not scan.is_sweep)

    def targets(scan: Event) -> float:
        return scan.excess / scan.days * (1 if scan.peak == WHOLE_DAY else len(scan.hours))

    def is_stray(sweep: Event) -> bool:
        return sweep.is_sweep and any(
            set(sweep.hours) <= set(scan.hours) and targets(sweep) < CHANCE_SHARE * targets(scan)
            for scan in outward[sweep.range]
        )

    return [scan for scan in scans if not is_stray(scan)]


def _is_internal(event: Event) -> bool:
    return event.is_inside and event.has_inside_peers


def _outside(events: Sequence[Event], prefixes: Sequence[Event]) -> list[Event]:
    """Drop the events that are no more than their share of one of a wider prefix, in the same hours."""
    wider = defaultdict[tuple[bytes, int], list[Event]](list)
    for prefix in prefixes:
        wider[prefix.address, prefix.bits].append(prefix)
    lengths = {prefix.bits for prefix in prefixes}

    def is_part(event: Event, whole: Event) -> bool:
        if not event.is_during(whole):
            return False
        if event.is_prefix or event.rule == "silence":
            return True
        hours = len(whole.hours) if event.peak == WHOLE_DAY != whole.peak else 1
        total = whole.links if event.rule in PEER_RULES else whole.packets
        return event.excess * whole.hosts <= SHARED_TIMES * total * hours * event.days

    return [
        event
        for event in events
        if not any(
            is_part(event, whole)
            for bits in lengths
            if bits < event.bits
            for whole in wider.get((prefix_range(event.address, bits)[0], bits), ())
        )
    ]


def _unexplained(
    history: History, events: Sequence[Event], others: Sequence[Event], day: int = 0
) -> list[Event]:
    """Drop the events that have half of their excess with the others' addresses, in those ones' hours."""
    groups = defaultdict[Hashable, list[Event]](list)
    for event in events if others else ():
        groups[event.span, len(event.address), event.bits, event.by_destination].append(event)

    def explained(own: list[Event]) -> list[Event]:
        first, width, span = own[0], len(own[0].address), set(own[0].span)
        if not (during := [other for other in others if not span.isdisjoint(other.hours)]):
            return []
        addresses = words_of(b"".join(event.address for event in own), width)
        unique, which = np.unique(addresses, axis=0, return_inverse=True)
        shared = span & {hour for other in during for hour in other.hours}
        section, layers = section_of(first.address, first.by_destination), [history.during(shared, day)]
        lengths = Lengths(min(first.bits, 32), first.bits)
        rows = look_up(layers, section, unique, lengths, Addresses.of(e.range for e in during))[which.ravel()]
        shares = np.where([event.rule in PEER_RULES for event in own], rows.degree[:, 0], rows.packets[:, 0])
        return [
            event for event, share in zip(own, shares, strict=True) if 2 * share * event.days > event.excess
        ]

    dropped = {event for own in each(explained, list(groups.values())) for event in own}
    return [event for event in events if event not in dropped]


def _carpets(history: History, events: Sequence[Event], most: int) -> list[Event]:
    """Return one event for the prefixes of a /16 that are hit together, named by the hosts that were hit."""
    targets = defaultdict[str, list[list[Event]]](list)
    # A wide prefix or a whole day may hold several carpets, so those come last.
    for event in sorted(events, key=lambda event: (event.peak == WHOLE_DAY, -event.bits, -event.score)):
        near = targets[WIDER[-1].text(event.address)]
        together = next((own for own in near if _is_together(own[0], event)), None)
        near.append([event]) if together is None else together.append(event)

    def lead(own: Sequence[Event]) -> Event:
        return max(own, key=lambda event: (event.peak != WHOLE_DAY, event.score))

    def to_read(own: Sequence[Event]) -> tuple[Section, tuple[int, ...], tuple[int, ...]]:
        """Return the section, the hours, and those to compare them with."""
        event = lead(own)
        hit = [part.hours for one in targets[WIDER[-1].text(event.address)] for part in one]
        calm = min(history.frame.full_hours, key=lambda hour: sum(hour in hours for hours in hit))
        return section_of(event.address, True), event.span, event.span if history.like_day() else (calm,)

    def all_named(carpets: Sequence[list[Event]]) -> Iterator[Event]:
        section, span, before = to_read(carpets[0])
        layers = [history.during(span), history.during(before, history.like_day())]
        view = between(layers[0], section, Addresses.of(part.range for own in carpets for part in own))
        hosts = concatenate(list(joined(view.reduce(section, Tabulate(), layers))))
        for own in carpets:
            yield named(own, hosts[Addresses.of(part.range for part in own).holds(hosts.addresses)])

    def named(own: list[Event], hosts: Rows) -> Event:
        event, width = lead(own), len(own[0].address)
        now, before = hosts.degree.T
        if not len(hit := hosts[now >= 2 * before + CARPET_LINKS]):
            return event
        # The internet's scanners add a few sources everywhere, so keep the hosts that got a real share.
        gains = np.sort(hit.degree[:, 0])
        middle = gains[np.cumsum(gains).searchsorted(gains.sum() // 2)]
        shares = np.cumsum(np.minimum(hit.degree[:, 0], middle) * (SHARED_TIMES * hit.degree[:, 0] >= middle))
        ends = shares.searchsorted([STRAY_SHARE * shares[-1], (1 - STRAY_SHARE) * shares[-1]])
        first, last = (packed(hit.addresses[at]) for at in ends)
        bits = min(
            8 * width - (int.from_bytes(first) ^ int.from_bytes(last)).bit_length(), SUBNET.bits(width)
        )
        event = replace(event, address=prefix_range(first, bits)[0], bits=bits, score=own[0].score)
        within = hosts[Addresses.of([event.range]).holds(hosts.addresses)]
        (value, usual), links = within.packets.sum(axis=0).tolist(), int(within.degree[:, 0].sum())
        is_part = 1 < len(event.span) < len(HOURS)
        event = replace(event, packets=value, links=links, hosts=len(within), is_part=is_part)
        hours = tuple(sorted({hour for part in own if part.peak != WHOLE_DAY for hour in part.hours}))
        return replace(event, rule="packets", value=value, usual=usual, hours=hours or event.hours)

    groups = [own for near in targets.values() for own in near]
    groups.sort(key=lambda own: -max(part.score for part in own))
    found = in_batches(all_named, map(_narrowest, groups[: most + 1]), to_read)
    kept = defaultdict[str, list[Event]](list)  # A faint carpet's subnets stand out in different hours.
    for event in sorted(found, key=lambda event: (event.bits, -event.score)):
        wider = kept[WIDER[-1].text(event.address)]
        wider += [event] * (not any(_is_within(event, whole) for whole in wider))
    return [event for own in kept.values() for event in own]


def _narrowest(parts: Sequence[Event]) -> list[Event]:
    """Return a carpet's events of the longest prefix length at which they have half of its rise."""
    sums = Counter[tuple[int, str]]()
    for part in parts:
        sums[part.bits, part.rule] += part.excess
    most = {rule: max(total for (_, own), total in sums.items() if own == rule) for _, rule in sums}
    longest = max(bits for (bits, rule), total in sums.items() if 2 * total >= most[rule])
    return [part for part in parts if part.bits == longest]


def _is_together(lead: Event, other: Event) -> bool:
    """Whether two carpets of a /16 are one. The lead's peak is the period whose hosts will name both."""
    is_alike = (lead.peak == WHOLE_DAY) == (other.peak == WHOLE_DAY)
    return (is_alike and lead.is_during(other)) or _is_within(other, lead)


def _is_within(event: Event, lead: Event) -> bool:
    """Whether their prefixes nest, and the event has its peak in the lead's hours."""
    bits = min(lead.bits, event.bits)
    is_nested = prefix_range(lead.address, bits) == prefix_range(event.address, bits)
    return is_nested and event.is_during(lead) and (event.peak == WHOLE_DAY or lead.peak != WHOLE_DAY)


def _transfers(events: Sequence[Event], floods: Sequence[Event], beacons: Sequence[Event]) -> Iterator[Event]:
    """Drop the transfers that are part of a flood, or no more than a beacon's calls."""
    calls = {frozenset((beacon.address, beacon.peer)): beacon for beacon in beacons}
    victims = defaultdict[tuple[bytes, int], list[Event]](list)
    for flood in floods:
        victims[flood.address, flood.bits].append(flood)
    lengths = {bits for _, bits in victims}
    inbound = defaultdict[Hashable, list[int]](list)
    for event in sorted(events, key=lambda event: -event.packets):
        inbound[event.peer, event.peak].append(event.packets)
    for event in events:
        beacon = calls.get(ends := frozenset((event.address, event.peer or b"")))
        most = 2 * (beacon.packets if event.peak == WHOLE_DAY else beacon.value) if beacon else 0
        if beacon and event.packets <= most and event.is_during(beacon):
            continue
        keys = ((prefix_range(end, bits)[0], bits) for end in ends for bits in lengths if bits <= event.bits)
        heaviest = sum(inbound[event.peer, event.peak][:KNOWN_CALLERS])
        if not any(_is_of_flood(event, flood, heaviest) for key in keys for flood in victims.get(key, ())):
            yield event


def _is_of_flood(transfer: Event, flood: Event, heaviest: int) -> bool:
    """Whether a transfer, one of whose ends was flooded, may be the flood's packets or the replies.

    `heaviest` is the sum of the few largest transfers to its peer at the same time.
    """
    if 2 * len(set(transfer.hours) & set(flood.hours)) < len(transfer.hours):
        return False
    if flood.is_lopsided and 2 * transfer.packets > flood.excess:
        return False
    packets = flood.packets * (len(flood.hours) if transfer.peak == WHOLE_DAY else 1)
    if transfer.address == flood.address and transfer.manner != "two-way" and flood.rule in PEER_RULES:
        return transfer.packets * flood.links <= REPLY_TIMES * packets  # A crowd must not cover an upload.
    if flood.rule in PEER_RULES and not flood.is_prefix:  # Its packets include the transfers'.
        rest = (flood.packets if flood.peak == WHOLE_DAY else packets) - heaviest
        return heaviest <= rest or transfer.packets * flood.links <= REPLY_TIMES * rest
    return transfer.packets * max(flood.hosts, 1) <= SHARED_TIMES * packets


def _is_settling_in(history: History, event: Event) -> bool:
    """Whether it is a newcomer, or somebody back from a holiday, who met the servers that everybody uses."""
    if event.rule != "new-neighbours" or event.is_resident or event.run:
        return False
    section, day = section_of(event.address, False), history.during(event.hours)
    view = between(day, section, Addresses.of([event.range]), history.frame.inside)
    found = view.reduce(section, Compare(new=True, top=MAX_NEIGHBOURS), [day, history.earlier])
    new = distinct(
        [np.empty((0, section.words // 2 or 1), np.uint64), *(column_of(part.keys) for part in found)]
    )
    like = [history.views[history.like_day()]]
    callers = look_up(like, section.transposed, new, Lengths(), history.frame.inside).degree
    return bool((callers < KNOWN_CALLERS).sum() < MIN_NEW_NEIGHBOURS)


def _silences(history: History, events: Sequence[Event]) -> list[Event]:
    """A silent subnet explains its hosts, and a silent server those who talked to little else.

    Of two hosts that sent each other as much, the counts don't say which failed, so both stay.
    """
    left = sorted(events, key=lambda event: (not event.is_prefix, event.by_destination, -event.usual))
    kept: list[Event] = []
    while left and len(kept) < MAX_SILENT_CAUSES:
        kept.append(cause := left.pop(0))
        left = _outside(left, [cause])
        lesser = [e for e in left if e.by_destination or e.value or e.is_prefix or 2 * e.usual < cause.usual]
        explained = set(lesser) - set(_unexplained(history, lesser, [cause], history.like_day(cause.run)))
        left = [event for event in left if event not in explained]
    return kept + left
