"""A day and the days before it: which of them can be compared, and how to look a few rows up in them."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from datetime import date
from itertools import chain, product
from statistics import median_high
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses, Words
from hypersum.analysis.hunt.events import FEW_LINKS, Day, Event, Frame, hours_of, with_busiest_peer
from hypersum.analysis.hunt.ordinary import QUIET_PACKETS, QUIET_RATIO, STRAY_SHARE, hourly_packets
from hypersum.analysis.hunt.survey import Survey, gathered
from hypersum.analysis.reductions import Tabulate, Take
from hypersum.analysis.rows import Rows, find, joined, prefix_ends
from hypersum.analysis.selection import Filter, Lengths
from hypersum.analysis.threads import each
from hypersum.analysis.view import View, pages_of
from hypersum.matrix.cells import concatenate
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS
from hypersum.plan.manifest import Manifest

T = TypeVar("T")
Note = Callable[[str], None]
SATURDAY = 5
BATCH, BATCHES = 32, 16  # So many look-ups share a question, and so many questions are asked at once.


def weekday(day: str) -> int:
    return date.fromisoformat(day).weekday()


def is_weekend(day: str) -> bool:
    return weekday(day) >= SATURDAY


def calendar(manifests: Sequence[Manifest], arrived: int) -> tuple[Day, ...]:
    """Describe the hunted day, whose hours from `arrived` on may still grow, and the earlier ones.

    An hour with next to nothing was not captured.
    """
    packets = list(map(hourly_packets, manifests))
    weekends = [is_weekend(manifest.day) for manifest in manifests]
    days, patchy = [], _patchy_hours(manifests)
    for manifest, own, weekend in zip(manifests, packets, weekends, strict=True):
        like = [hours for hours, other in zip(packets, weekends, strict=True) if other == weekend]
        usual = [median_high(hour) for hour in zip(*like, strict=True)]
        age = (date.fromisoformat(manifests[0].day) - date.fromisoformat(manifest.day)).days
        days.append(
            Day(
                age,
                weekend,
                tuple(h for h in HOURS[: None if age else arrived] if STRAY_SHARE * own[h] > usual[h]),
                patchy[manifest.day],
            )
        )
    return tuple(days)


def _patchy_hours(manifests: Sequence[Manifest]) -> dict[str, tuple[int, ...]]:
    """Return each day's hours in which some tap saw far less than on most like days."""
    taps, found = sorted({tap for one in manifests for tap in one.taps}), dict[str, tuple[int, ...]]()
    for weekend in {is_weekend(one.day) for one in manifests}:
        like = [one for one in manifests if is_weekend(one.day) == weekend]
        seen = np.zeros((len(like), len(taps), len(HOURS)))
        for (day, one), (at, tap) in product(enumerate(like), enumerate(taps)):
            seen[day, at] = one.taps[tap].packets if tap in one.taps else 0
        usual = np.sort(seen, axis=0)[len(like) // 2]
        is_quiet = ((QUIET_RATIO * seen < usual) & (usual >= QUIET_PACKETS)).any(axis=1)
        found |= {one.day: hours_of(marks) for one, marks in zip(like, is_quiet, strict=True)}
    return found


def section_of(address: bytes, by_destination: bool) -> Section:
    return next(
        section
        for section in list(Section)[1:]
        if (section.address_size, section.by_destination) == (len(address), by_destination)
    )


@dataclass(frozen=True)
class History:
    views: Sequence[View]  # One for each of the frame's days.
    frame: Frame

    def name(self, day: int = 0) -> str:
        return self.views[day].selection.days[0]

    def during(self, hours: Iterable[int], day: int = 0) -> View:
        return self.views[day].where(hours=tuple(sorted(hours)))

    @property
    def hours(self) -> list[View]:
        return [self.during([hour]) for hour in HOURS]

    @property
    def earlier(self) -> View:
        """The sum of the earlier days."""
        manifests = {day: manifest for view in self.views[1:] for day, manifest in view.manifests.items()}
        return View(self.views[1].source, replace(self.views[1].selection, days=(*manifests,)), manifests)

    def as_of(self, day: int) -> "History":
        """Return that of one of the earlier days."""
        first, *_ = days = self.frame.days[day:]
        days = tuple(replace(own, age=own.age - first.age) for own in days)
        return History(self.views[day:], replace(self.frame, days=days, full_hours=first.heard or (*HOURS,)))

    def survey(self, layers: Sequence[View] = (), rows: Addresses | None = None) -> list[Event]:
        """Return the strongest events of all rows, or of some. `layers` replace the days' hours."""
        layers = layers or [self.during([n], day) for day in range(len(self.views)) for n in HOURS]
        pages_of(layers)

        def of_section(section: Section) -> list[Event]:
            view = self.views[0] if rows is None else between(self.views[0], section, rows)
            return gathered(view.reduce(section, Survey(self.frame), layers), self.frame, section)

        return list(chain(*each(of_section, list(Section)[1:])))

    def with_peer(self, event: Event) -> list[Event]:
        """Name the other end of a transfer whose row no single scan held."""
        section = section_of(event.address, event.by_destination)
        view = between(self.during(event.span, event.day), section, Addresses.of([event.range]))
        tops = [cells for piece in view.reduce(section, Take(FEW_LINKS)) for cells in piece.cells()]
        return with_busiest_peer(event, concatenate(tops), self.frame)

    def like_day(self, run: int = 0) -> int:
        """Return the like day that is longest ago, the oldest if none is like, or else the day itself.

        The latest `run` earlier days don't count.
        """
        others = self.frame.others(0)[run:]
        return (self.frame.like(0, others) or others or [0])[-1]


def in_batches(
    look: Callable[[Sequence[T]], Iterable[Event]], items: Iterable[T], key: Callable[[T], Hashable]
) -> list[Event]:
    """Look into the items of one key together, since a question costs far more than a row."""
    alike = defaultdict[Hashable, list[T]](list)
    for item in items:
        alike[key(item)].append(item)
    batches = [own[at : at + BATCH] for own in alike.values() for at in range(0, len(own), BATCH)]
    return list(chain(*each(lambda batch: list(look(batch)), batches, BATCHES)))


def between(view: View, section: Section, rows: Addresses, columns: Addresses | None = None) -> View:
    """Narrow a view to some rows of a section, and to some of their peers."""
    by = Filter(rows, columns)
    return view.where(filter=view.selection.filter & (by.transposed if section.by_destination else by))


def look_up(
    layers: Sequence[View],
    section: Section,
    prefixes: Words,
    lengths: Lengths,
    peers: Addresses | None = None,
) -> Rows:
    """Tabulate these rows, which are in order, with a column for each layer."""
    out = Rows(prefixes, *np.zeros((2, len(prefixes), len(layers)), np.uint64))
    if len(prefixes):
        view = between(layers[0], section, Addresses.covering([prefix_ends(prefixes, lengths)]), peers)
        for part in joined(view.reduce(section, Tabulate(lengths), layers)):
            at, found = find(prefixes, part.addresses)
            out.packets[at], out.degree[at] = part.packets[found], part.degree[found]
    return out
