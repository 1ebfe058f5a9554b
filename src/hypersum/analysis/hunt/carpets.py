"""A flood that is spread over a prefix is one finding, and not one for each host, subnet and source."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from hypersum.analysis.addresses import Addresses, Words, packed, words_of
from hypersum.analysis.hunt.findings import Finding, Judge
from hypersum.analysis.hunt.history import History
from hypersum.analysis.hunt.signals import DAY_RATIO, SUBNET, WIDER, Marks
from hypersum.analysis.notation import Range, prefix_range
from hypersum.analysis.reductions import Tabulate
from hypersum.analysis.rows import Rows, concatenate, joined, largest, prefix_ends
from hypersum.analysis.selection import Filter, Lengths
from hypersum.analysis.threads import each
from hypersum.matrix.keys import Section
from hypersum.periods import WHOLE_DAY

MIN_HOSTS = 16
MIN_HOST_PACKETS = 4  # A scan tries each address fewer times.
STRAY_SHARE = 0.03  # Of the packets, at each side, that the named prefix may leave out.


@dataclass(frozen=True)
class Carpet:
    prefix: Addresses
    finding: Finding


def explained(
    history: History, carpets: Sequence[Carpet], section: Section, rows: Rows, lengths: Lengths
) -> Marks:
    """Say which rows peak during a flood, and are its targets or send it most of what they send.

    Floods of the same hours are looked up as one, since a rise of the whole network makes hundreds.
    """
    targets: dict[tuple[int, ...], Addresses] = {}
    for carpet in carpets:
        hours = tuple(carpet.finding.hours)
        targets[hours] = targets.get(hours, Addresses()) | carpet.prefix
    marks, peaks = np.zeros(len(rows), bool), rows.packets[:, :WHOLE_DAY].argmax(axis=1)
    for hours, prefixes in targets.items():
        during = rows[at := np.flatnonzero(np.isin(peaks, hours) & ~marks)]
        if section.by_destination:
            marks[at] = prefixes.holds(during.addresses)
        else:
            layers = [history.view.where(hours=hours)]
            sent = history.look_up(section, during.addresses, lengths, layers, dst=prefixes).packets[:, 0]
            marks[at] = 2 * sent > during.packets[:, hours].sum(axis=1)
    return marks


def find_carpets(
    history: History,
    judge: Judge,
    section: Section,
    risen: Mapping[Lengths, Rows],
    allow: Callable[[int], int],
) -> list[Carpet]:
    """`risen` has the destination prefixes of each length whose packets and links rose, the widest first.

    `allow` says how many may be tried, of so many of one length.
    """
    width = section.address_size
    found: list[tuple[Range, set[int]]] = []
    for lengths, rows in risen.items():
        rows = rows[~Addresses.of(prefix for prefix, _ in found).holds(rows.addresses)]
        rows = rows[largest(rows.packets[:, WHOLE_DAY], allow(len(rows)))]
        tried = [(rows[at : at + 1], lengths) for at in range(len(rows))]
        for prefix, hours in filter(None, each(lambda pair: _bombed(history, judge, section, *pair), tried)):
            for other in list(found):  # Neighbours that are hit at the same time are one target.
                if hours & other[1] and WIDER[0].text(prefix[0]) == WIDER[0].text(other[0][0]):
                    found.remove(other)
                    prefix, hours = (
                        (min(prefix[0], other[0][0]), max(prefix[1], other[0][1])),
                        hours | other[1],
                    )
            found.append((prefix, hours))

    def carpet(flood: tuple[Range, set[int]]) -> Carpet:
        (first, last), hours = flood
        bits = min(
            8 * width - (int.from_bytes(first) ^ int.from_bytes(last)).bit_length(), SUBNET.bits(width)
        )
        prefix, lengths = prefix_range(first, bits), Lengths(min(bits, 32), bits)
        row = history.look_up(
            section, words_of(prefix[0], width), lengths, [*history.today, *history.earlier]
        )
        return Carpet(Addresses.of([prefix]), judge.carpet(lengths.text(first), row.packets, sorted(hours)))

    return each(carpet, found)


def _bombed(
    history: History, judge: Judge, section: Section, row: Rows, lengths: Lengths
) -> tuple[Range, set[int]] | None:
    """Return the addresses that were hit and the hours, if many hosts and many sources share the rise."""
    rules, packets = judge.rules, row.packets[0]
    if hours := np.flatnonzero(rules.surges(row.packets, rules.min_packets)[0]).tolist():
        columns = (
            max(hours, key=lambda hour: packets[hour]),
            min(rules.full_hours, key=lambda hour: packets[hour]),
        )
    elif rules.rose(row.packets, rules.min_packets)[0]:
        hours = np.flatnonzero(packets[:WHOLE_DAY]).tolist()
        columns = WHOLE_DAY, WHOLE_DAY + 1 + int(packets[WHOLE_DAY + 1 :].argmin())
    else:
        return None
    views = [*history.today, *history.earlier]
    layers = [views[column] for column in columns]
    inside = history.within(Filter(dst=Addresses.covering([prefix_ends(row.addresses, lengths)])))
    parts = [
        part[part.packets[:, 0] >= np.maximum(DAY_RATIO * part.packets[:, 1], MIN_HOST_PACKETS)]
        for part in joined(inside.reduce(section, Tabulate(), layers))
    ]
    if sum(map(len, parts)) < MIN_HOSTS:
        return None
    hit = concatenate(parts)
    shares: Words = hit.packets[:, 0]
    total, rise = int(shares.sum()), int(packets[columns[0]]) - int(packets[columns[1]])
    if 2 * total < rise or 4 * int(shares.max()) > total:
        return None
    senders = layers[0].where(filter=inside.selection.filter).summary([section.transposed])
    if 2 * senders.rows(by_destination=False).by_packets[0][1] > total:
        return None
    first, last = np.cumsum(shares).searchsorted([STRAY_SHARE * total, (1 - STRAY_SHARE) * total])
    return (packed(hit.addresses[first]), packed(hit.addresses[last])), set(hours)
