"""Finds every address of a feed that the day's packets came from or went to."""

from collections.abc import Iterator
from math import log10
from typing import NamedTuple

import numpy as np

from hypersum.analysis.addresses import Addresses, Words, packed, words_of
from hypersum.analysis.hunt.events import MAX_EVENTS, hours_of
from hypersum.analysis.hunt.findings import Finding, Writer, between_sides, finding_id
from hypersum.analysis.hunt.history import Note, between, look_up
from hypersum.analysis.notation import address_text
from hypersum.analysis.reductions import Take, Tally
from hypersum.analysis.rows import column_of, concatenate, distinct, joined, largest, row_of
from hypersum.analysis.selection import Lengths
from hypersum.matrix.keys import Section, addressed_sections

FEW_PEERS = 10  # A listed address with more is one finding, and not one for each of them.
ANSWER_PACKETS = 2  # A host that sends no more, and no more than it got, may only have answered a knock.


class Contact(NamedTuple):
    finding: Finding
    is_talk: bool  # The listed address got more than the answers to a knock, whichever end called.


def contacts(writer: Writer, feed: Addresses, on_note: Note) -> Iterator[Contact]:
    """A contact's `address` is the listed one. It has a `peer` if it got packets, and has few peers."""
    day = writer.history.views[0]
    for sent in addressed_sections(False):
        listed = []
        for section in sent, sent.transposed:
            parts = list(joined(between(day, section, feed).reduce(section, Tally(MAX_EVENTS + 1))))
            if parts:
                rows = concatenate(parts)
                listed.append(rows.addresses[largest(rows.packets, MAX_EVENTS)])
                if len(rows) > MAX_EVENTS:
                    on_note(
                        f"{writer.history.name()}: only the feed's {MAX_EVENTS:,} busiest addresses are kept"
                    )
        if listed:
            yield from _of_family(writer, sent, distinct(listed))


def _of_family(writer: Writer, section: Section, listed: Words) -> Iterator[Contact]:
    history, name = writer.history, writer.history.name()
    layers = [*history.hours, history.views[0]]
    sent, received = (look_up(layers, own, listed, Lengths()) for own in (section, section.transposed))
    sources = received.degree[:, -1]
    all_peers = np.maximum(sources, sent.degree[:, -1])
    has_few = (sources > 0) & (all_peers <= FEW_PEERS)
    few = Addresses.covering([(listed[has_few],) * 2])
    links: dict[tuple[bytes, bytes], Words] = {}  # Packets by direction and hour.
    for way, own in enumerate((section.transposed, section)):
        for hour, view in enumerate(history.hours if has_few.any() else ()):
            for cells in (c for piece in between(view, own, few).reduce(own, Take()) for c in piece.cells()):
                for row, column, count in zip(
                    row_of(cells.keys), column_of(cells.keys), cells.counts, strict=True
                ):
                    pair = packed(row), packed(column)
                    links.setdefault(pair, np.zeros((2, len(layers) - 1), np.uint64))[way, hour] = count

    def is_inside(address: bytes) -> bool:
        return bool(history.frame.inside.holds(words_of(address, len(address)))[0])

    def contact(address: bytes, peer: bytes | None, peers: int, packets: Words, why: str) -> Contact:
        text, peer_text = address_text(address), address_text(peer) if peer else None
        hours, (to_it, from_it) = hours_of(packets.sum(axis=0) > 0), packets.sum(axis=1).tolist()
        is_talk = to_it > min(from_it, ANSWER_PACKETS * peers)
        own, other = ("dst", "src") if is_talk or (peer and to_it) else ("src", "dst")
        ends = dict(sorted([(own, text), *([(other, peer_text)] if peer_text else [])], reverse=True))
        finding = Finding(
            id=finding_id(name, "contact", text, peer_text or "", "called" * is_talk),  # As released.
            kind="contact",
            address=text,
            peer=peer_text,
            hours=list(hours),
            value=to_it + from_it,
            baseline=0,
            why=f"is on the watch list, and {why}",
            command=writer.drill_both_ways(hours, **ends),
            day=name,
            score=round(log10(1 + to_it), 2),
            direction=between_sides(is_inside(address), is_inside(peer))
            if writer.has_home and peer
            else None,
        )
        return Contact(finding, is_talk)

    for (address, peer), packets in links.items():
        to_it, from_it = packets.sum(axis=1).tolist()
        why = f"got {to_it:,} packet{'s' * (to_it != 1)} from {address_text(peer)}"
        yield contact(address, peer, 1, packets, f"{why}, to which it sent {from_it:,}")
    for at in np.flatnonzero(~has_few).tolist():
        why = f"sent {sent.packets[at, -1]:,} packets to {sent.degree[at, -1]:,} hosts, and got "
        why += f"{received.packets[at, -1]:,} from {sources[at]:,}" if sources[at] else "none"
        packets = np.stack([received.packets[at, :-1], sent.packets[at, :-1]])
        yield contact(packed(listed[at]), None, int(all_peers[at]), packets, why)
