"""The pass that describes a hunt's suspects: their services, their taps, their minutes, and who called.

One sweep of each orientation does for all of them, and reads only their rows. `native/survey.c` has the loop.
"""

from collections.abc import Iterable, Sequence
from typing import Annotated, ClassVar

import numpy as np
from msgspec import Meta, Struct, field

from hypersum.analysis.hunt.calls import as_rows, in_two_words
from hypersum.analysis.jobs.reductions import Reduction
from hypersum.analysis.shared.addresses import Addresses, Words
from hypersum.analysis.shared.rows import taken
from hypersum.matrix.cells import Cells, count_keys
from hypersum.matrix.keys import LAST, Section
from hypersum.matrix.sieve import Sieve
from hypersum.matrix.table import MAX_TAP, NONE, Fields, column_of
from hypersum.native import _loops
from hypersum.periods import HOURS

MAX_SUSPECTS = 20_000
_TIMES = 1 << 11  # All that the field of a minute can hold.
_SUMS, _REQUEST = 14, np.uint64(1 << 26)  # The loop's sums, and its mark on a service that was asked.


class Suspect(Struct, frozen=True, array_like=True):
    """The traffic of a range of addresses in some hours, with one peer or with all."""

    first: bytes
    last: bytes
    hours: tuple[int, ...]
    peer: bytes | None = None
    port: Annotated[int, Meta(ge=0, lt=1 << 16)] | None = (
        None  # Only the packets with this port at either end.
    )
    side: bool | None = None  # Only those with inside peers, or with outside ones.
    services: Annotated[tuple[int, ...], Meta(max_length=16)] = ()  # Only these, as `--service` selects.


def no_uses() -> Words:
    return np.zeros((0, 2), np.uint64)


def summed(*uses: Words) -> Words:
    """Return one row of a service and its packets for each that these have, in order."""
    sums = count_keys(Section.SRC4, *np.concatenate(uses).T)
    return np.column_stack([sums.keys, sums.counts])


class Way(Struct, array_like=True):
    """What a suspect sent, or what it received."""

    packets: int = 0
    bytes: int = 0
    opens: int = 0
    accepts: int = 0
    tcp: int = 0  # Packets, like the next four.
    asking: int = 0  # To a server.
    blind: int = 0  # They may be calls or replies.
    inside: int = 0  # With inside peers.
    heaviest: int = 0  # On one link.
    links: int = 0
    # Every service is kept, since one that is rare in each scan may be the busiest of all.
    requests: Words = field(default_factory=no_uses)  # Each service with the packets to it,
    replies: Words = field(default_factory=no_uses)  # and with those from it.
    taps: dict[int, tuple[int, int]] = field(default_factory=dict)  # Packets and bytes.
    repeats: tuple[int, int] = (0, 0)  # The packets and bytes that another tap seems to have seen too,
    repeating: frozenset[int] = frozenset()  # and the taps on both sides of that.
    minutes: dict[int, tuple[int, int]] = field(default_factory=dict)  # Packets and opens.

    def renumber(self, taps: Sequence[int]) -> None:
        self.taps = {taps[number]: sums for number, sums in self.taps.items()}
        self.repeating = frozenset(taps[number] for number in self.repeating)

    def add(self, other: "Way") -> None:
        for name in "packets", "bytes", "opens", "accepts", "tcp", "asking", "blind", "inside", "links":
            setattr(self, name, getattr(self, name) + getattr(other, name))
        self.heaviest = max(self.heaviest, other.heaviest)
        self.repeats = self.repeats[0] + other.repeats[0], self.repeats[1] + other.repeats[1]
        self.repeating |= other.repeating
        self.requests = summed(self.requests, other.requests)
        self.replies = summed(self.replies, other.replies)
        for own, more in (self.taps, other.taps), (self.minutes, other.minutes):
            for key, (one, two) in more.items():
                own[key] = one + own.get(key, (0, 0))[0], two + own.get(key, (0, 0))[1]


class Describe(Reduction[dict[int, Way]], frozen=True):
    """Its result has the suspects that have rows, by their positions."""

    reads_rows: ClassVar[bool] = True
    suspects: Annotated[tuple[Suspect, ...], Meta(max_length=MAX_SUSPECTS)]
    inside: Addresses

    @property
    def is_bounded(self) -> bool:
        return True

    def apply(self, layers: Sequence[Cells]) -> dict[int, Way]:
        found, section = {}, (cells := as_rows(layers)).section
        inside = np.hstack([in_two_words(own) for own in self.inside.ends(section.address_size)])
        taps, prefix = np.zeros((1 + MAX_TAP, 3), np.uint64), section.prefix
        for at, one in enumerate(self.suspects):
            lo, hi = prefix + one.first + (one.peer or b""), prefix + one.last + (one.peer or b"") + 25 * LAST
            if len(one.first) == section.address_size and (own := cells.between(lo, hi)):
                way = _of_minutes(own, one) if section.has_minutes else _of_rows(own, one, inside, taps)
                if way.packets:
                    found[at] = way
        return found

    def merge(self, results: Iterable[dict[int, Way]], section: Section) -> dict[int, Way]:
        found = dict[int, Way]()
        for part in results:
            for at, way in part.items():
                if found.setdefault(at, way) is not way:
                    found[at].add(way)
        return found


def _of_rows(cells: Cells, suspect: Suspect, inside: Words, taps: Words) -> Way:
    """`taps` is room for each tap's packets, its bytes and whether it repeats. It is left clear."""
    if suspect.services:
        cells = taken(cells, np.any([Sieve(service).marks(cells) for service in suspect.services], axis=0))
    sums, uses = np.zeros(_SUMS, np.uint64), np.empty((len(cells), 2), np.uint64)
    hours = sum(1 << hour for hour in HOURS if hour in suspect.hours)
    port, side = (NONE if own is None else own for own in (suspect.port, suspect.side))
    arrays = cells.keys, cells.counts, cells.further[0], inside, sums, taps, uses
    _loops.sum_way(cells.section.words, *arrays, hours, port, side)
    *first, packets, size, tap_count, listed = sums.tolist()
    way = Way(**dict(zip(Way.__struct_fields__, first, strict=False)))  # type: ignore[arg-type]
    uses, taps = summed(uses[:listed]), taps[:tap_count]
    way.replies, way.requests = np.split(uses, [np.searchsorted(uses[:, 0], _REQUEST)])
    way.requests[:, 0] -= _REQUEST
    way.taps, way.repeats = _pairs(taps), (packets, size)
    way.repeating = frozenset(np.flatnonzero(taps[:, 2]).tolist())
    taps[:] = 0
    return way


def _of_minutes(cells: Cells, suspect: Suspect) -> Way:
    sums, minutes = np.zeros((4, _TIMES), np.uint64), Fields(cells).time.astype(np.intp)
    for own, column in zip(sums, ("packets", "opens", "bytes", "accepts"), strict=True):
        np.add.at(own, minutes, column_of(cells, column))
    sums = sums.T * np.isin(np.arange(_TIMES) // 60, suspect.hours)[:, None]
    packets, opens, size, accepts = sums.sum(axis=0).tolist()
    return Way(packets, size, opens, accepts, minutes=_pairs(sums))


def _pairs(sums: Words) -> dict[int, tuple[int, int]]:
    """Return the first two sums of each row that has packets, by its position."""
    own = np.flatnonzero(sums[:, 0])
    return dict(zip(own.tolist(), zip(*sums[own, :2].T.tolist(), strict=True), strict=True))
