"""The user's choice of columns, as in `@FILE:net/len`, and the advice that lists the choices of a table."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import chain, islice

from hypersum.analysis.lists.cells import Grid, holds_address, is_blank, is_mask, is_number
from hypersum.analysis.lists.documents import JSON
from hypersum.analysis.lists.text import SAMPLED_LINES, SPACES
from hypersum.analysis.shared.notation import Unreadable

ALL = "all"
HOST, NETWORK, ALONE = "host", "network", "alone"
# Each passes over text. An address inside text gets a note from the first, and taken by the second.
SKIP, INSIDE, PLAIN = "skip", "inside", "plain"
MAX_LISTED = 24  # Columns in one message.
MAX_OFFERED = 3  # Columns of one kind that the advice spells out.

_BARE = re.compile(r"[0-9a-fA-F.:]+").fullmatch
_JOINED = re.compile(r"(.+?)(\.\.|/|\+)(.+)")
_ENDING = re.compile(f"(.+)=({HOST}|{NETWORK}|{ALONE}|{SKIP}|{INSIDE}|{PLAIN})")
_PLAIN_NAME = re.compile(r"(?![0-9]+\Z)\w+(?:[ .-]\w+)*")
# Release 0.6.0 applied such a column by itself. It is only ever a reason to ask, so that no answer changes.
_EXTENT = re.compile(
    r"mask|cidr|prefix|pfx|subnet|wild|(?<![a-z])(?:p?len(?:gth)?|bits|size|(?:last|end|stop|high|to)(?:ip|addr)?)(?![a-z]|.seen)"
)


class Undecided(Unreadable):
    """A table can be read in several ways. `cells` is the row that shows it."""

    def __init__(self, reason: str, cells: list[str], offers: dict[str, str] | None = None) -> None:
        super().__init__(reason)
        self.cells, self.offers = cells, offers


@dataclass(frozen=True)
class Choice:
    """Which cells of a row are its entries. Places count from 0."""

    places: tuple[int, ...]  # Empty for every cell that is an address.
    joint: str = ""  # `..`, `/` or `+`, if another column says how far each entry reaches.
    extent: int = 0  # That column.
    meaning: str = ""  # HOST, NETWORK or ALONE, if the user gave one.
    skips: str = ""  # SKIP, INSIDE or PLAIN, if a cell that is no address is not to be refused.
    is_named: bool = False  # Whether the user chose by a heading, which shows that the text is their table.

    @classmethod
    def parse(cls, text: str, grid: Grid) -> "Choice":
        """Read `COLUMN`, `A,B`, `FIRST..LAST`, `NET/LENGTH`, `FIRST+COUNT` or `all`, and each `=WORD`."""
        names, meaning, skips = text, "", ""
        while ending := _ENDING.fullmatch(names):
            names, word = ending.groups()
            meaning, skips = (meaning, skips or word) if word in (SKIP, INSIDE, PLAIN) else (word, skips)
        if (place := _place(names, grid)) is not None:
            choice = cls((place,))
        elif names == ALL:
            choice = cls(())
        elif joined := _JOINED.fullmatch(names):
            first, joint, extent = joined.groups()
            choice = cls((_required(first, grid),), joint, _required(extent, grid))
        else:
            choice = cls(tuple(_required(name, grid) for name in names.split(",")))
        is_wordy = grid.form == SPACES and any(len(cells) > 1 for _, cells in grid.rows())
        if is_wordy and (any(choice.places) or choice.extent > 1):
            raise Undecided("between spaces a blank cell would move the others", [])
        is_named = bool(choice.places) and not re.fullmatch("[0-9,./+]+", names)
        return replace(choice, meaning=meaning, skips=skips, is_named=is_named)

    def text(self, grid: Grid) -> str:
        """Return what `parse` reads as this choice."""
        names = ",".join(_name(at, grid, is_named=self.is_named) for at in self.places) or ALL
        names += self.joint + _name(self.extent, grid) if self.joint else ""
        return "=".join(filter(None, [names, self.meaning, self.skips]))


def extent_headings(grid: Grid) -> tuple[int, ...]:
    """Return the columns whose headings speak of a length, a mask or an end."""
    return () if grid.form == SPACES else _speaking_of_extents(tuple(grid.headings))


@lru_cache(maxsize=8)
def _speaking_of_extents(headings: tuple[str, ...]) -> tuple[int, ...]:
    words = (re.sub("(?<=[a-z])(?=[A-Z])", " ", heading).lower() for heading in headings)
    return tuple(at for at, heading in enumerate(words) if _EXTENT.search(heading))


def extent_beside(place: int, cells: list[str], grid: Grid) -> int | None:
    """Return a column that may say how far a chosen address reaches: a mask, or one that is headed so."""
    headed = extent_headings(grid)
    for at, cell in enumerate(cells):
        if at != place and (is_mask(cell) or (at in headed and (is_number(cell) or holds_address(cell)))):
            return at
    return None


def survey(grid: Grid, cells: list[str]) -> tuple[str, dict[str, str]]:
    """Return a description of the columns, and each likely choice with what it selects."""
    samples: dict[int, str] = {}
    for row in chain([cells], (row for _, row in islice(grid.rows(), SAMPLED_LINES))):
        for at, cell in enumerate(map(str.strip, row[:SAMPLED_LINES])):
            if not is_blank(cell) and (at not in samples or holds_address(cell) > holds_address(samples[at])):
                samples[at] = cell
    row = [samples.get(at, "") for at in range(max(samples, default=-1) + 1)]
    headings = [] if grid.form == SPACES else grid.headings
    listed = [
        f"column {at + 1}"
        + "".join(f" {name[:40]!r}" for name in headings[at : at + 1] if name)
        + f" has {row[at][:40]!r}"
        for at in sorted(sorted(samples, key=lambda at: not holds_address(row[at]))[:MAX_LISTED])
    ]
    where = "In this JSON" if grid.form == JSON else f"Between {grid.form}"
    more = f", and {len(samples) - len(listed):,} more" if len(samples) > len(listed) else ""
    return f"{where}, {', '.join(listed)}{more}" if listed else "", dict(_offers(row, grid))


def _offers(row: list[str], grid: Grid) -> Iterator[tuple[str, str]]:
    is_spaced = grid.form == SPACES
    usable = range(min(len(row), 2) if is_spaced else len(row))
    masks = [at for at in usable if at and is_mask(row[at])]
    addresses = [at for at in usable if holds_address(row[at]) and at not in masks]
    numbers = [at for at in usable if is_number(row[at]) and at not in masks]
    firsts = [at for at in addresses if not (is_spaced and at)][:MAX_LISTED]
    for at in firsts:
        is_bare = not set(row[at]) & set("/-")
        alone = f"={ALONE}" if is_bare and extent_beside(at, row, grid) is not None else ""
        yield _name(at, grid) + alone, "the first word" if is_spaced else f"column {at + 1} by itself"
    for at in [at for at in firsts if _BARE(row[at])][:1]:
        first = _name(at, grid)
        # The nearest columns, since an extent usually stands beside its address.
        near = sorted(numbers, key=lambda other: abs(other - at - 0.5))[:MAX_OFFERED]
        small = [
            other for other in near if re.fullmatch(r"\D*(?:[0-9]{1,2}|1[0-2][0-9])(?:\.0)?\D*", row[other])
        ]
        for other in [*masks[:MAX_OFFERED], *small]:
            yield f"{first}/{_name(other, grid)}", "networks with their masks or lengths"
        for other in [other for other in addresses if other > at and _BARE(row[other])][:MAX_OFFERED]:
            yield f"{first}..{_name(other, grid)}", "ranges"
        for other in [other for other in near if row[other].isdigit()][:1]:
            yield f"{first}+{_name(other, grid)}", "so many addresses from each"
    later = [word for word in row[1:] if holds_address(word)]
    if (later and not any(map(is_mask, later))) if is_spaced else len(addresses) > 1:
        yield ALL, "every address by itself"


def _name(at: int, grid: Grid, *, is_named: bool = False) -> str:
    """Return a column's heading if that is sure to be one and safe to type, and else its number."""
    heading = "".join(grid.headings[at : at + 1])
    is_usable = (
        (is_named or grid.form != SPACES) and _PLAIN_NAME.fullmatch(heading) and _place(heading, grid) == at
    )
    return heading if is_usable else str(at + 1)


def _place(name: str, grid: Grid) -> int | None:
    """Find a column by its number or its heading, in any case. In JSON, the end of a path will do."""
    if re.fullmatch("[1-9][0-9]{0,5}", name):
        return int(name) - 1
    first = next(grid.rows(), (0, []))[1]
    if grid.form == SPACES and len(first) > 1:
        return None
    wanted, headings = name.strip().casefold(), [heading.casefold() for heading in grid.headings]
    places = [at for at, heading in enumerate(headings) if heading == wanted]
    if grid.form == JSON and not places:
        places = [at for at, heading in enumerate(headings) if heading.endswith(f".{wanted}")]
    return places[0] if len(places) == 1 and wanted else None


def _required(name: str, grid: Grid) -> int:
    if (place := _place(name, grid)) is None:
        raise Undecided(f"{name[:80]!r} does not name one column", [])
    return place
