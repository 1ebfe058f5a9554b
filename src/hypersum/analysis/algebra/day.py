"""What `hypersum.open` returns: a store, and its days as associative arrays."""

from collections.abc import Iterable
from datetime import date
from os import PathLike
from pathlib import Path
from typing import Any, Literal

from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.algebra.assoc import Assoc
from hypersum.analysis.algebra.keys import Keys, addresses, pair
from hypersum.analysis.algebra.terms import Stored
from hypersum.analysis.hunt import search as hunt
from hypersum.analysis.hunt.findings import Finding
from hypersum.analysis.query import host, stats, top
from hypersum.analysis.selection import Selection, parse_hours, parse_rollup
from hypersum.analysis.store import open_source
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.plan.manifest import DayInfo, Manifest


class Day(Assoc):
    """Packets as they are stored, which can still be narrowed by hour or added up by prefix.

    It stays on the version that was current when it was opened.
    """

    def __init__(self, view: View, max_cells: int) -> None:
        super().__init__(Stored(view), max_cells)
        self._view = view

    @property
    def manifest(self) -> Manifest:
        """The manifest of the day, or of the last day of a range."""
        return self._view.manifests[self._view.selection.days[-1]]

    @property
    def version(self) -> int:
        return self.manifest.version

    def __getitem__(self, keys: tuple[Keys, Keys]) -> "Day":
        return Day(Stored(self._view).select(*pair(keys, self._rollup)).view, self._max_cells)

    def hour(self, hours: int | str | Iterable[int]) -> "Day":
        """Keep these hours: `14`, `"9-14"` with both ends, or `range(9, 15)`."""
        many = isinstance(hours, Iterable) and not isinstance(hours, str)
        wanted = parse_hours(",".join(map(str, hours if many else [hours])))  # type: ignore[arg-type]
        return self._where(hours=tuple(hour for hour in self._view.selection.hours if hour in wanted))

    def either(self, keys: Keys) -> "Day":
        """Keep the cells that have one of these addresses at either end."""
        by = self._view.selection.filter
        if by.either is not None:
            raise HypersumError("either() applies once: index the result, as in A[keys, :]")
        return self._where(filter=replace(by, either=addresses(keys, self._rollup)))

    def exclude(self, keys: Keys) -> "Day":
        """Drop the cells that have one of these addresses at either end."""
        by = self._view.selection.filter
        more = addresses(keys, self._rollup) or ~Addresses()
        return self._where(filter=replace(by, exclude=more | (by.exclude or Addresses())))

    def rollup(self, v4: int, v6: int = 128) -> "Day":
        """Add up to prefixes of these lengths."""
        return self._where(rollup=parse_rollup(f"{min(v4, self._rollup.v4)},{min(v6, self._rollup.v6)}"))

    def top(
        self, by: Literal["fan-out", "fan-in", "src-packets", "dst-packets", "links"], n: int = 20
    ) -> list[Any]:
        return top.top(self._view, by, n)

    def stats(self) -> stats.Stats:
        return stats.stats(self._view)

    def host(self, address: str) -> host.Host:
        return host.host(self._view, address)

    def hunt(self, baseline_days: int = 7) -> list[Finding]:
        return hunt.hunt(self._view, baseline_days)

    def _where(self, **changes: object) -> "Day":
        return Day(self._view.where(**changes), self._max_cells)


class Store:
    def __init__(self, path: str | PathLike[str], max_cells: int) -> None:
        self._path = Path(path).expanduser()
        self._source = open_source(self._path)
        self._max_cells = max_cells

    def __repr__(self) -> str:
        return f"hypersum.open({str(self._path)!r})"

    def days(self) -> list[DayInfo]:
        """Return the published days, in order."""
        return self._source.days()

    def day(self, day: str | date, *, version: int | None = None, so_far: bool = False) -> Day:
        """Open `YYYY-MM-DD`, `today` or `yesterday`, or the sum of `DAY..DAY`."""
        selection = Selection.parse(str(day), version=version, so_far=so_far)
        return Day(View.open(self._source, selection), self._max_cells)
