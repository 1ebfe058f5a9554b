"""The one way that every reader says which cells it wants.

A selection applies in this order: its column is added up over its periods, taps and service, the address
filter picks cells, `new_since` drops the links that earlier hours have, addresses are rolled up to prefixes,
and `min_packets` drops what is then too small.
"""

import re
from collections.abc import Mapping, Sequence
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import V4, address_text, prefix_range
from hypersum.analysis.shared.services import parse_service
from hypersum.analysis.shared.times import Hours, hours_text, parse_hours, parse_time, time_text
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY

MAX_PERIODS = 500  # A scan reads a slice of each, and a diff of twice as many.
Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Column = Literal["packets", "bytes", "opens", "accepts"]
COLUMNS: tuple[Column, ...] = get_args(Column)


class Filter(Struct, frozen=True):
    """A cell must meet every condition that is given. Unaddressed packets meet only `exclude`."""

    src: Addresses | None = None
    dst: Addresses | None = None
    either: Addresses | None = None  # At least one end is in this set.
    exclude: Addresses | None = None  # Neither end is.

    @property
    def keeps_unaddressed(self) -> bool:
        return self.src is None and self.dst is None and self.either is None

    @property
    def transposed(self) -> "Filter":
        return Filter(self.dst, self.src, self.either, self.exclude)

    def __and__(self, other: "Filter") -> "Filter":
        """At most one of the two may have `either`."""
        exclude = self.exclude | other.exclude if self.exclude and other.exclude else None
        return Filter(
            _both(self.src, other.src),
            _both(self.dst, other.dst),
            self.either or other.either,
            exclude or self.exclude or other.exclude,
        )

    def within(self, *, src: Addresses | None = None, dst: Addresses | None = None) -> "Filter":
        return self & Filter(src, dst)

    def outside(self, src: Addresses | None, dst: Addresses | None) -> "Filter":
        return self & Filter(src and ~src, dst and ~dst)


class Lengths(Struct, frozen=True, array_like=True):
    """The prefix lengths of one end. A prefix is keyed by its first address."""

    v4: Annotated[int, Meta(ge=0, le=32)] = 32
    v6: Annotated[int, Meta(ge=0, le=128)] = 128

    def bits(self, width: int) -> int:
        return self.v4 if width == V4 else self.v6

    def text(self, address: bytes) -> str:
        """Name the prefix that holds an address."""
        bits = self.bits(len(address))
        return address_text(prefix_range(address, bits)[0], bits)

    def __str__(self) -> str:
        return f"{self.v4},{self.v6}"


class Rollup(Struct, frozen=True, array_like=True):
    src: Lengths = Lengths()
    dst: Lengths = Lengths()

    @property
    def transposed(self) -> "Rollup":
        return Rollup(self.dst, self.src)

    def rows(self, by_destination: bool) -> Lengths:
        return self.dst if by_destination else self.src

    def bits(self, section: Section) -> tuple[int, int]:
        """Return the lengths of a section's rows and of its columns."""
        rows, columns = (self.dst, self.src) if section.by_destination else (self.src, self.dst)
        return rows.bits(section.address_size), columns.bits(section.address_size)

    def changes(self, section: Section) -> bool:
        return section.links is not Section.UNADDRESSED and min(self.bits(section)) < 8 * section.address_size

    def ends(self, key: bytes) -> tuple[str, str]:
        """Name the source and the destination of a key without its section."""
        return self.src.text(key[: len(key) // 2]), self.dst.text(key[len(key) // 2 :])


class Selection(Struct, frozen=True):
    days: tuple[str, ...]
    hours: tuple[int, ...] = tuple(HOURS)  # Of each day.
    filter: Filter = Filter()
    rollup: Rollup = Rollup()
    min_packets: int = 1
    so_far: bool = False
    version: int | None = None
    taps: tuple[str, ...] = ()  # Only the packets credited to these, if any are given.
    cut: tuple[tuple[str, Hours], ...] = ()  # The days that a range takes only some hours of, with those.
    new_since: str | None = None  # See `times.parse_since`.
    skip_missing: bool = False
    service: int | None = None  # Only the packets of this one.
    column: Column = "packets"  # What each cell counts, wherever the code speaks of packets.

    def __post_init__(self) -> None:
        if self.column not in COLUMNS:
            raise HypersumError(f"a cell can't count {self.column!r}: use {', '.join(COLUMNS)}")
        if self.version is not None and (self.so_far or len(self.days) > 1):
            raise HypersumError("--version names one publication of one day: drop --so-far and the range")
        if self.version is not None and not 0 < self.version < 2**63:
            raise HypersumError(f"--version {self.version} can't exist: versions count from 1")
        if not 0 <= self.min_packets < 2**63:
            raise HypersumError(f"--min-packets {self.min_packets} is out of range: use 0 to 2^63 - 1")

    @classmethod
    def parse(
        cls,
        days: str,
        *,
        hour: str | None = None,
        src: Sequence[str] | None = None,
        dst: Sequence[str] | None = None,
        either: Sequence[str] | None = None,
        exclude: Sequence[str] | None = None,
        not_src: Sequence[str] | None = None,
        not_dst: Sequence[str] | None = None,
        rollup: str | None = None,
        rollup_src: str | None = None,
        rollup_dst: str | None = None,
        min_packets: int = 1,
        so_far: bool = False,
        version: int | None = None,
        tap: Sequence[str] | None = None,
        new_since: str | None = None,
        skip_missing: bool = False,
        service: str | None = None,
        count: Column = "packets",
        files: bool = False,
    ) -> "Selection":
        """Read a selection as users type it. `files` allows `@FILE`."""
        sets = [
            Addresses.parse(items, files=files) if items else None
            for items in (src, dst, either, exclude, not_src, not_dst)
        ]
        ends = (rollup if end is None else end for end in (rollup_src, rollup_dst))
        return cls(
            days=(),
            hours=tuple(HOURS) if hour is None else parse_hours(hour),
            filter=Filter(*sets[:4]).outside(*sets[4:]),
            rollup=Rollup(*(Lengths() if end is None else parse_lengths(end) for end in ends)),
            min_packets=min_packets,
            so_far=so_far,
            version=version,
            taps=tuple(sorted(set(tap or ()))),
            new_since=new_since,
            skip_missing=skip_missing,
            service=None if service is None else parse_service(service),
            column=count,
        ).during(parse_time(days, so_far=so_far))

    def during(self, hours: Mapping[str, Hours]) -> "Selection":
        """Return it for other days, each with the hours that a range takes of it."""
        cut = tuple((day, own) for day, own in hours.items() if len(own) < len(HOURS))
        (chosen := replace(self, days=tuple(hours), cut=cut)).__post_init__()
        if not any(map(chosen.hours_of, chosen.days)):
            raise HypersumError(f"{chosen.range_text} has no hour {hours_text(self.hours)}: give other hours")
        return chosen

    @property
    def start(self) -> tuple[str, int]:
        """Its first day and hour. A range may begin with a day of which `hours` leaves nothing."""
        return next(((day, hour) for day in self.days for hour in self.hours_of(day)), (self.days[0], 0))

    def hours_of(self, day: str) -> Hours:
        taken = next((own for other, own in self.cut if other == day), None)
        return self.hours if taken is None else tuple(hour for hour in self.hours if hour in taken)

    def periods_of(self, day: str) -> Hours:
        """Return the fewest stored periods that add up to a day's selected hours."""
        return (WHOLE_DAY,) if len(hours := self.hours_of(day)) == len(HOURS) else hours

    @property
    def of_bytes(self) -> bool:
        return self.column == "bytes"

    @property
    def is_of_all_packets(self) -> bool:
        """Whether its cells count packets of every service, as the links do."""
        return self.column == "packets" and self.service is None

    @property
    def period_count(self) -> int:
        return sum(len(self.periods_of(day)) for day in self.days)

    @property
    def range_text(self) -> str:
        """Its days as they could be typed, without `hours`."""
        return time_text({day: dict(self.cut).get(day, HOURS) for day in self.days})

    def keeps_all(self, section: Section) -> bool:
        """Whether the sum of the periods comes through unchanged in this section."""
        by, width = self.filter, section.address_size
        if self.min_packets > 1 or self.new_since is not None or self.service is not None:
            return False
        if section is Section.UNADDRESSED:
            return by.keeps_unaddressed
        everything = (bytes(width), b"\xff" * width)
        return (
            not self.rollup.changes(section)
            and all(
                s is None or next(s.ranges(width), None) == everything for s in (by.src, by.dst, by.either)
            )
            and (by.exclude is None or not by.exclude.count(width))
        )


def parse_lengths(text: str) -> Lengths:
    """Read `24,48`. A single length rolls up IPv4 and leaves IPv6 whole."""
    found = re.fullmatch(r"/?([0-9]{1,3})(?:, */?([0-9]{1,3}))?", text.strip())
    if not found or int(found[1]) > 32 or int(found[2] or 0) > 128:
        raise HypersumError(
            f"rollup {text!r}: give an IPv4 length up to 32, and then an IPv6 length up to 128, as in 24,48"
        )
    return Lengths(int(found[1]), int(found[2] or 128))


def _both(left: Addresses | None, right: Addresses | None) -> Addresses | None:
    if left is None or right is None:
        return right if left is None else left
    return left & right
