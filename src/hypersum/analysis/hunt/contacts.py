"""Finds every address of a feed that the day's packets came from or went to."""

from collections.abc import Iterator, Sequence
from heapq import nlargest
from math import log10

import numpy as np

from hypersum.analysis.hunt.findings import Finding, Note, direction_of, finding_id
from hypersum.analysis.hunt.incidents import Traffic, traffic_of
from hypersum.analysis.hunt.one_day import Hunt
from hypersum.analysis.hunt.traffic import MAX_SUSPECTS, Suspect
from hypersum.analysis.jobs.reductions import Tabulate, Take, Tally
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses, Words, packed, words_of
from hypersum.analysis.shared.notation import address_text
from hypersum.analysis.shared.rows import (
    Rows,
    column_of,
    concatenate,
    distinct,
    find,
    joined,
    largest,
    row_of,
)
from hypersum.analysis.shared.selection import Filter, Lengths
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.periods import HOURS

FEW_PEERS = 10  # A listed address with more is one finding, and not one for each of them.
ANSWER_PACKETS = 2  # A host that sends no more, and no more than it got, may only have answered a knock.


def contacts(hunt: Hunt, feed: Addresses, on_note: Note) -> Iterator[tuple[Finding, bool]]:
    """Yield each with whether it is more than a knock.

    A contact's `address` is the listed one. It has a `peer` if it got packets, and has few peers.
    """
    view, found = hunt.day.view, list[tuple[Suspect, int, int, int]]()
    for sent in addressed_sections(False):
        listed = []
        for section in sent, sent.transposed:
            if parts := list(joined(_within(view, section, feed).reduce(section, Tally(MAX_SUSPECTS + 1)))):
                rows = concatenate(parts)
                listed.append(rows.addresses[largest(rows.packets, MAX_SUSPECTS)])
                if len(rows) > MAX_SUSPECTS:
                    on_note(f"{hunt.day.name}: only the feed's {MAX_SUSPECTS:,} busiest addresses are kept")
        found += _of_family(view, sent, distinct(listed)) if listed else ()
    if len(found) > MAX_SUSPECTS:
        found = nlargest(MAX_SUSPECTS, found, key=lambda own: (_is_talk(*own[1:]), own[1]))
    traffic = traffic_of(hunt.day, [own[0] for own in found], hunt.site.inside)
    return (_contact(hunt, *own, more) for own, more in zip(found, traffic, strict=True))


def _within(view: View, section: Section, rows: Addresses) -> View:
    return view.where(
        filter=view.selection.filter & (Filter(dst=rows) if section.by_destination else Filter(rows))
    )


def _look_up(layers: Sequence[View], section: Section, hosts: Words) -> Rows:
    """Tabulate these rows, which are in order, with a column for each layer."""
    out = Rows(hosts, *np.zeros((2, len(hosts), len(layers)), np.uint64))
    view = _within(layers[0], section, Addresses.covering([(hosts, hosts)]))
    for part in joined(view.reduce(section, Tabulate(Lengths()), layers)):
        at, found = find(hosts, part.addresses)
        out.packets[at], out.degree[at] = part.packets[found], part.degree[found]
    return out


def _of_family(view: View, section: Section, listed: Words) -> Iterator[tuple[Suspect, int, int, int]]:
    """Yield each contact with the packets that the listed address got, those that it sent, and its peers."""

    def contact(
        address: bytes, peer: bytes | None, peers: int, packets: Words
    ) -> tuple[Suspect, int, int, int]:
        hours, (to_it, from_it) = np.flatnonzero(packets.sum(axis=0)).tolist(), packets.sum(axis=1).tolist()
        return Suspect(address, address, tuple(hours), peer), to_it, from_it, peers

    hours = [view.where(hours=(hour,)) for hour in HOURS]
    sent, received = (_look_up([*hours, view], own, listed) for own in (section, section.transposed))
    peers = np.maximum(received.degree[:, -1], sent.degree[:, -1])
    has_few = (received.degree[:, -1] > 0) & (peers <= FEW_PEERS)
    few = Addresses.covering([(listed[has_few],) * 2])
    links: dict[tuple[bytes, bytes], Words] = {}  # Packets by direction and hour.
    for way, own in enumerate((section.transposed, section)):
        for hour, one in enumerate(hours if has_few.any() else ()):
            for cells in (c for piece in _within(one, own, few).reduce(own, Take()) for c in piece.cells()):
                ends = map(packed, row_of(cells.keys)), map(packed, column_of(cells.keys))
                for row, column, count in zip(*ends, cells.counts, strict=True):
                    links.setdefault((row, column), np.zeros((2, len(HOURS)), np.uint64))[way, hour] = count
    yield from (contact(*ends, 1, packets) for ends, packets in links.items())
    for at in np.flatnonzero(~has_few).tolist():
        packets = np.stack([received.packets[at, :-1], sent.packets[at, :-1]])
        yield contact(packed(listed[at]), None, int(peers[at]), packets)


def _is_talk(to_it: int, from_it: int, peers: int) -> bool:
    return to_it > min(from_it, ANSWER_PACKETS * peers)


def _contact(
    hunt: Hunt, suspect: Suspect, to_it: int, from_it: int, peers: int, traffic: Traffic
) -> tuple[Finding, bool]:
    address, peer, day = (
        address_text(suspect.first),
        suspect.peer and address_text(suspect.peer),
        hunt.day.name,
    )
    if peer:
        why = f"got {to_it:,} packet{'s' * (to_it != 1)} from {peer}, to which it sent {from_it:,}"
    else:
        why = f"sent {from_it:,} packets to {traffic.sent.links:,} hosts, and got "
        why += f"{to_it:,} from {traffic.received.links:,}" if to_it else "none"
    is_calling, is_talk = traffic.is_calling, _is_talk(to_it, from_it, peers)
    why += {True: "; it made the calls", False: "; it was called", None: "; which end called is unknown"}[
        is_calling
    ]
    own = bool(hunt.site.inside.holds(words_of(suspect.first, len(suspect.first)))[0])
    theirs = 2 * (traffic.sent.inside + traffic.received.inside) > to_it + from_it
    is_known = hunt.site.home is not None and (is_calling is not None or (own == theirs and bool(peer)))
    finding = Finding(
        id=finding_id(day, "contact", address, peer or "", "called" * is_talk),  # As released.
        kind="contact",
        address=address,
        peer=peer or None,
        hours=list(suspect.hours),
        value=to_it + from_it,
        baseline=0,
        why=f"is on the watch list, and {why}",
        command=hunt.writer.command(suspect.hours, address, peer or None, is_received=is_talk),
        day=day,
        score=round(log10(1 + to_it), 2),
        direction=direction_of(*((own, theirs) if is_calling else (theirs, own))) if is_known else None,
    )
    finding = hunt.writer.described(finding, traffic, is_received=False)
    return finding, is_talk or is_calling is False
