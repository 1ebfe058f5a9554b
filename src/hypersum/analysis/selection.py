"""The one way that every reader says which cells it wants.

A selection applies in this order: its periods are added, the address filter picks cells, addresses
are rolled up to prefixes, and `min_packets` drops what is then too small.
"""

import re
from collections.abc import Sequence
from datetime import date, timedelta
from typing import Annotated

from msgspec import Meta, Struct

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.notation import V4, address_text, prefix_range
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY, parse_day

MAX_DAYS = 366
MAX_PERIODS = 500  # A scan reads a slice of each, and a diff of twice as many.
Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]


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

    @classmethod
    def both(cls, v4: int, v6: int) -> "Rollup":
        return cls(Lengths(v4, v6), Lengths(v4, v6))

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
        return section is not Section.UNADDRESSED and min(self.bits(section)) < 8 * section.address_size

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

    def __post_init__(self) -> None:
        if self.version is not None and (self.so_far or len(self.days) > 1):
            raise HypersumError("--version names one publication of one day: drop --so-far and the range")
        if self.version is not None and not 0 < self.version < 2**63:
            raise HypersumError(f"--version {self.version} can't exist: versions count from 1")
        if len(self.days) * len(self.periods) > MAX_PERIODS:
            raise HypersumError(f"a selection may add {MAX_PERIODS} separate hours at most: use whole days")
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
        rollup: str | None = None,
        rollup_src: str | None = None,
        rollup_dst: str | None = None,
        min_packets: int = 1,
        so_far: bool = False,
        version: int | None = None,
        tap: Sequence[str] | None = None,
        files: bool = False,
    ) -> "Selection":
        """Read a selection as users type it. `files` allows `@FILE`."""
        sets = [
            Addresses.parse(items, files=files) if items else None for items in (src, dst, either, exclude)
        ]
        ends = (rollup if end is None else end for end in (rollup_src, rollup_dst))
        return cls(
            days=parse_days(days, so_far=so_far),
            hours=tuple(HOURS) if hour is None else parse_hours(hour),
            filter=Filter(*sets),
            rollup=Rollup(*(Lengths() if end is None else parse_lengths(end) for end in ends)),
            min_packets=min_packets,
            so_far=so_far,
            version=version,
            taps=tuple(sorted(set(tap or ()))),
        )

    @property
    def periods(self) -> tuple[int, ...]:
        """The fewest stored periods of each day that add up to the hours."""
        return (WHOLE_DAY,) if len(self.hours) == len(HOURS) else self.hours

    def keeps_all(self, section: Section) -> bool:
        """Whether the sum of the periods comes through unchanged in this section."""
        by, width = self.filter, section.address_size
        if self.min_packets > 1:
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


def parse_days(text: str, *, so_far: bool = False, before: str | None = None) -> tuple[str, ...]:
    """Read `DAY`, `DAY..DAY` with both ends, `7d..DAY`, or several of those with commas between.

    `7d` alone ends yesterday, or with `so_far` today, or on the eve of the day `before`.
    """
    latest = "today" if so_far else "yesterday"
    if before:
        latest = (date.fromisoformat(before) - timedelta(days=1)).isoformat()
    days: set[str] = set()
    for part in map(str.strip, text.split(",")):
        start, dots, end = part.partition("..")
        span = re.fullmatch(r"([0-9]{1,4})d", start)
        if not dots:
            end = latest if span else start
        last = date.fromisoformat(parse_day(end))
        count = int(span[1]) if span else (last - date.fromisoformat(parse_day(start))).days + 1
        if not 0 < count <= min(MAX_DAYS, last.toordinal()):
            raise HypersumError(f"{part!r}: a range has 1 to {MAX_DAYS} days, the earlier first")
        days.update((last - timedelta(days=n)).isoformat() for n in range(count))
        if len(days) > MAX_DAYS:
            raise HypersumError(f"a selection has {MAX_DAYS} days at most")
    return tuple(sorted(days))


def days_text(days: Sequence[str]) -> str:
    """Write sorted days as `parse_days` reads them."""
    runs = _runs([date.fromisoformat(day).toordinal() for day in days])
    return ",".join("..".join(str(date.fromordinal(end)) for end in run) for run in runs)


def hour_text(day: str, hour: int) -> str:
    return f"{day}T{hour:02}"


def parse_hours(text: str) -> tuple[int, ...]:
    """Read `14`, `9-14` (both ends included) or a list such as `0-5,22,23`."""
    hours: set[int] = set()
    for part in text.split(","):
        found = re.fullmatch(r"([0-9]{1,2})(?:-([0-9]{1,2}))?", part.strip())
        if not found or not int(found[1]) <= int(found[2] or found[1]) < len(HOURS):
            raise HypersumError(f"--hour {text!r}: use hours 0 to 23, as in 14, 9-14 or 0-5,22-23")
        hours.update(range(int(found[1]), int(found[2] or found[1]) + 1))
    return tuple(sorted(hours))


def hours_text(hours: Sequence[int]) -> str:
    """Write sorted hours as `parse_hours` reads them."""
    return ",".join("-".join(map(str, run)) for run in _runs(hours))


def _runs(numbers: Sequence[int]) -> list[tuple[int, ...]]:
    """Return the two ends of each run, or its only number."""
    firsts = [number for number in numbers if number - 1 not in numbers]
    lasts = [number for number in numbers if number + 1 not in numbers]
    return [(a, b) if a < b else (a,) for a, b in zip(firsts, lasts, strict=True)]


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
