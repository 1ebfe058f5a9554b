"""Reads one day for a hunt, with the best columns that it has, and remembers its profile.

A profile is named by the digests of what it was made of, so it can't go stale. That of a large day is also
kept on disk, so that a daily hunt reads only the new day.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard

from hypersum.analysis.hunt.measures import BY_MINUTE, OF_LINKS, UNITS, Measure, Profile
from hypersum.analysis.hunt.survey import MOST, Survey
from hypersum.analysis.jobs.job import LAYOUT, pack
from hypersum.analysis.jobs.reductions import Reduction
from hypersum.analysis.reader import measured, table
from hypersum.analysis.reader.asking import Pages, recipe_of, sweep
from hypersum.analysis.reader.outline import fetch_summaries
from hypersum.analysis.reader.view import View, pages_of
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.selection import COLUMNS, Filter
from hypersum.analysis.shared.threads import each
from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.forks import cached
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY
from hypersum.plan.manifest import Manifest
from hypersum.store import durable

R = TypeVar("R")

EDITION = 4  # Of what a profile holds. Raise it with any change to the survey, so that none is read again.
LEAST_KEPT_CELLS = 2_000_000  # A smaller day is surveyed in a second or two.
KEPT_FILES = 200  # Of a few MB each.
# A large day has many scans, so each sends only its largest few records: this many, over its section's cells.
# The hosts of those that then prove to be lacking are surveyed again.
SCAN_RECORDS, LEAST_SCAN_RECORDS = 5 * 10**10, 64
LINKS = Section.SRC4, Section.SRC6, Section.DST4, Section.DST6

_recent = Recent[str, bytes](64 << 20)


class LostTable(NotFound):
    """No sound copy was found of some part of a day's table."""

    def __init__(self, day: str, error: HypersumError) -> None:
        super().__init__(str(error))
        self.day, self.error = day, error


@dataclass(frozen=True)
class Day:
    view: View  # Of one day.
    may_use_table: bool = True

    @property
    def name(self) -> str:
        return self.view.selection.days[0]

    @property
    def manifest(self) -> Manifest:
        return self.view.manifests[self.name]

    @cached
    def has_table(self) -> bool:
        return self.may_use_table and not self.view.lack("opens", "taps", "hours")

    @cached
    def has_bytes(self) -> bool:
        return self.has_table or not (self.view.lack("bytes") or self.view.selection.taps)

    @cached
    def has_minutes(self) -> bool:
        return self.has_table and not self.view.lack("minutes") and table.has_minutes(self.view.selection)

    @cached
    def is_thinned(self) -> bool:
        """Whether its quiet destinations' minutes have gone, so that only the rows have their hours."""
        return self.has_minutes and bool(self.view.lack("quiet minutes"))

    @cached
    def measures(self) -> frozenset[Measure]:
        if not self.has_table:
            return OF_LINKS | {Measure.BYTES} if self.has_bytes else OF_LINKS
        return frozenset(Measure) - {Measure.SOURCES} - (frozenset() if self.has_minutes else BY_MINUTE)

    @cached
    def tap_names(self) -> list[str]:
        return table.tap_names(self.view) if self.has_table else []

    @cached
    def tap_numbers(self) -> list[int]:
        """For each tap's number in the rows that are reduced, its place in `tap_names`, from 1.

        Renumbering the rows themselves would cost several times what reading them does.
        """
        stored = measured.table_of(self.view.source, self.manifest) if self.has_table else None
        names = self.view.selection.taps or (stored.tap_names if stored else ())
        places = {name: place for place, name in enumerate(self.tap_names, 1)}
        return [0, *(places.get(name, 0) for name in names)]

    def reduce(self, section: Section, reduction: Reduction[R], rows: Addresses | None = None) -> Iterator[R]:
        """Reduce the rows of a section of links, or the minutes. `calls.as_rows` reads its layers."""
        by = Filter(dst=rows) if section.by_destination else Filter(src=rows)
        chosen = self.view.where(filter=self.view.selection.filter & by).selection
        section = section.rows if self.has_table and section.has_links else section
        with self._reading():
            yield from sweep(self.view.source, self._layers(), recipe_of(chosen, section, reduction))

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except (NotFound, Corrupt) as error:
            if isinstance(error, LostTable) or self.view.lack("bytes"):
                raise
            raise LostTable(self.name, error) from error

    def _layers(self) -> Pages:
        view, chosen = self.view, self.view.selection
        if self.has_table:
            return [
                measured.row_pages(view.source, self.manifest, chosen, COLUMNS, ("ports", "tap", "time"), ())
            ]
        columns = COLUMNS[: 1 + self.has_bytes]
        hours = [(hour,) * (hour in chosen.hours) for hour in HOURS]
        return pages_of([view.where(hours=own, column=column) for column in columns for own in hours])

    def profile(self, inside: Addresses, *, only_received: bool = False) -> Profile:
        with self._reading():
            return self._profile(inside, only_received)

    def _profile(self, inside: Addresses, only_received: bool) -> Profile:
        whole = self.view.whole(self.name)
        cells = (whole.periods[WHOLE_DAY].cells or 0) if WHOLE_DAY in whole.periods else 0
        sections = [own.minutes if own.by_destination and self.has_minutes else own for own in LINKS]
        sections = [*sections[2 * only_received :], *LINKS[2:] * self.is_thinned]
        layers = self._layers()
        parts: Any = [[(page.period, page.choice) for page in layer] for layer in layers]
        made_of = LAYOUT, EDITION, list(UNITS.values()), inside, sections, self.view.selection.filter, parts
        name = sha256(pack(made_of)).hexdigest()
        is_kept = cells >= LEAST_KEPT_CELLS and not self.view.is_unfinished(self.name) and not only_received
        if data := _recent.get(name) or (is_kept and _read(name)):
            with suppress(zstandard.ZstdError, msgspec.DecodeError, ValueError):
                return Profile.expanded(data)

        def surveyed(section: Section, survey: Survey, rows: Addresses | None = None) -> Profile:
            parts = self.reduce(section, survey, rows) if rows is None or rows.count() else ()
            return Profile.joined(map(Profile.expanded, parts), MOST, is_whole=True)

        def of_section(section: Section) -> Profile:
            stored = section.rows if self.has_table and section.has_links else section
            count = sum(page.cells.get(page.stored(stored), 0) for layer in layers for page in layer)
            most = min(max(SCAN_RECORDS // (count or 1), LEAST_SCAN_RECORDS), MOST)
            hosts, floors = (first := surveyed(section, Survey(inside, most))).lacking(MOST)
            more = surveyed(section, Survey(inside, MOST, tuple(floors.tolist())), hosts)
            found = first.completed(more, MOST)
            if self.is_thinned and section not in LINKS[:2]:
                return found.only(BY_MINUTE if section.has_minutes else self.measures - BY_MINUTE)
            return found

        fetch_summaries(page for layer in layers for page in layer if page.period.page)  # For their cells.
        found = each(of_section, sections)
        records, cuts = (
            np.concatenate([one.records for one in found]),
            np.max([one.cuts for one in found], axis=0),
        )
        profile = Profile(records, cuts, found[0].ends).in_order()
        _recent.put(name, data := profile.compressed(), len(data))
        if is_kept:
            _write(name, data)
        return profile


def _folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hypersum" / "profiles"


def _read(name: str) -> bytes:
    with suppress(OSError, RuntimeError):  # A user may have no home.
        os.utime(path := _folder() / name)
        return path.read_bytes()
    return b""


def _write(name: str, data: bytes) -> None:
    """It only saves time, so a hunt goes on without it."""
    with suppress(OSError, RuntimeError, HypersumError):
        _folder().mkdir(0o700, parents=True, exist_ok=True)
        with durable.writing(_folder() / name, 0o600) as file:
            file.write(data)
        for path in sorted(_folder().iterdir(), key=lambda path: -path.stat().st_mtime)[KEPT_FILES:]:
            path.unlink()
