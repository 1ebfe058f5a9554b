"""What `hypersum.open` returns: a store, and its days as associative arrays."""

import warnings
from collections.abc import Iterable, Iterator
from datetime import date, datetime
from itertools import chain, islice
from operator import index
from os import PathLike, fspath
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, get_args

# These would otherwise be imported at their first use, perhaps by a thread and during a fork.
import numpy.ma
import numpy.strings  # noqa: F401

import hypersum.protocol.placement
import hypersum.store.originals
import hypersum.work.pieces  # noqa: F401
from hypersum.analysis.algebra.array import OBJECT_COST
from hypersum.analysis.algebra.assoc import Assoc
from hypersum.analysis.algebra.keys import Keys, listed, written
from hypersum.analysis.algebra.terms import Stored, Term, check_size
from hypersum.analysis.export.table import Minutes, Table
from hypersum.analysis.hunt import search as hunt
from hypersum.analysis.hunt.findings import Finding
from hypersum.analysis.hunt.site import Known, Site
from hypersum.analysis.kept.conditions import Conditions, Items
from hypersum.analysis.kept.drill import as_rows, drill, parse_fields
from hypersum.analysis.kept.windows import Window, parse_sizes, windows
from hypersum.analysis.query import host
from hypersum.analysis.query.breakdown import Sort
from hypersum.analysis.query.contacts import MAX_PEERS, Contact, contacts
from hypersum.analysis.query.groups import Grouped
from hypersum.analysis.query.minutes import minutes, names_of
from hypersum.analysis.query.seen import Sighting, seen
from hypersum.analysis.query.series import Point, series
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.query.top import Link, Measure, Ranked
from hypersum.analysis.reader.records import Records, counted, counting, frame
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import Each, View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.services import parse_service
from hypersum.analysis.shared.times import days_text, parse_hours
from hypersum.errors import HypersumError
from hypersum.forks import Public
from hypersum.plan.manifest import DayInfo, Manifest

if TYPE_CHECKING:
    from hypersum.archive.runs import Outcome
    from hypersum.retracting import Retraction

File = str | PathLike[str]
Days = str | date | DayInfo
_CELLS_A_ROW = 8  # A row of a drill takes as much memory as so many cells.


class Day(Assoc):
    """Packets as they are stored, which can still be narrowed by hour.

    It stays on the version that was current when it was opened.
    """

    def __init__(self, view: View, max_cells: int) -> None:
        super().__init__(Stored(view), max_cells)
        self._view = view

    @property
    def manifests(self) -> dict[str, Manifest]:
        return dict(self._view.manifests)

    @property
    def manifest(self) -> Manifest:
        first, *others = self._view.manifests.values()
        if others:
            days = days_text(self._view.selection.days)
            raise HypersumError(f"{days} has a manifest and a version for each day: use .manifests")
        return first

    @property
    def version(self) -> int:
        return self.manifest.version

    def hour(self, hours: int | str | Iterable[int]) -> "Day":
        """Keep these hours: `14`, `"9-14"` with both ends, or `range(9, 15)`."""
        many = isinstance(hours, Iterable) and not isinstance(hours, str)
        wanted = parse_hours(",".join(map(str, hours if many else [hours])))  # type: ignore[arg-type]
        kept = tuple(hour for hour in self._view.selection.hours if hour in wanted)
        return Day(self._view.where(hours=kept), self._max_cells)

    def tap(self, *names: str) -> "Day":
        """Keep the packets of these taps."""
        return Day(self._view.of_taps(names), self._max_cells)

    @property
    def bytes(self) -> "Day":
        """The same cells with their wire bytes. It waits while a cluster is still counting those."""
        return Day(self._view.counting("bytes"), self._max_cells)

    @property
    def opens(self) -> "Day":
        """The same for the packets that open a connection: a SYN without ACK, or an echo request."""
        return Day(self._view.counting("opens"), self._max_cells)

    @property
    def accepts(self) -> "Day":
        """The same for the packets that accept one: a SYN with ACK, or an echo reply."""
        return Day(self._view.counting("accepts"), self._max_cells)

    def service(self, name: str) -> "Day":
        """Keep one service, such as `tcp/445` or `icmp`."""
        if self._view.selection.service not in (None, service := parse_service(str(name))):
            raise HypersumError("this has only one service already: select the other from the whole day")
        return Day(self._view.reading(service=service), self._max_cells)

    def windows(self, sizes: int | str | Iterable[int | str], *, degrees: bool = False) -> Records[Window]:
        """Measure every so many consecutive addressed packets of each tap, as `stats --window` does."""
        return Records(windows(self._view, parse_sizes(sizes), degrees=degrees), Window, self.caveats)

    def host(self, address: str, *, each: Each = "hour") -> host.Host:
        return host.host(self._view, str(address), each=each)

    def new(self, since: str | date) -> "Day":
        """Keep the links that the time before lacks: `"30d"`, `"48h"`, or all from a day on."""
        return Day(self._view.new_since(str(since)), self._max_cells)._announced()

    def series(self, each: Each = "hour") -> Records[Any]:
        """Return the totals of every hour or day, also of those with no packet."""
        return self._records(series(self._view, each), Point)

    def seen(self, keys: Keys, *, links: bool = False, n: int = MAX_PEERS) -> Records[Any]:
        """Say when each of these was at either end of a packet, or with `links` with whom, as `seen` does."""
        asked: Any = self._view, listed(keys), ("src", "dst")
        batches = contacts(*asked, most_peers=index(n)) if links else seen(*asked, unseen=False)  # type: ignore[misc]
        return self._told_of(keys)._records(chain.from_iterable(batches), Contact if links else Sighting)

    def group(
        self, both: File | None = None, *, src: File | None = None, dst: File | None = None
    ) -> "ByGroup":
        """Add up one end or both by the names in a file of labels."""
        if not any(files := [fspath(file) if file else None for file in (both, src, dst)]):
            raise HypersumError(
                'give a file of groups, as in group("sites.csv") or group(dst="geo.mmdb:country")'
            )
        return ByGroup(Grouped.of(self._view, *files), self._max_cells, self._term.unit)

    def _records(self, rows: Iterable[Any], kind: type) -> Records[Any]:
        column = self._view.selection.column
        return Records(counted(rows, column), counting(kind, column), self.caveats)

    def _told_of(self, *keys: Keys | None) -> Self:
        """Add the caveats of those that are vectors."""
        return self._indexed(self._term, *(one for one in keys if one is not None))

    def _announced(self) -> Self:
        for caveat in self._view.surprises():
            if caveat.kind != "offloading":  # Its packets are all there, once.
                warnings.warn(caveat.text, stacklevel=3)
        return self

    def drill(
        self,
        by: str | Iterable[str],
        *,
        sort: Sort | None = None,
        n: int | None = None,
        proto: Items = None,
        port: Items = None,
        start: str | datetime | None = None,
        end: str | datetime | None = None,
    ) -> Records[dict[str, Any]]:
        """Add the packets up by these fields, as `hypersum drill` does."""
        if sort not in (None, *get_args(Sort)):
            raise HypersumError(f"sort={sort!r}: sort by {', '.join(get_args(Sort))}")
        conditions = Conditions.parse(self._view.asked.days, proto=proto, port=port, start=start, end=end)
        with drill(self._view, parse_fields(by), conditions, sort, n and index(n)) as found:
            if min(found.count, n or found.count) > (most := self._max_cells // _CELLS_A_ROW):
                raise HypersumError(
                    f"{found.count:,} rows are over the limit of {most:,}: give n, or max_cells"
                )
            return Records(found.rows, None, self.caveats)

    def minutes(
        self,
        by: str | Iterable[str] = (),
        *,
        sort: Sort = "time",
        n: int | None = None,
        start: str | datetime | None = None,
        end: str | datetime | None = None,
    ) -> Records[dict[str, Any]]:
        """Return each minute's four sums, in all or by `tap` and `dst`, as `hypersum minutes` does."""
        by, lacks, most = names_of(by), list[str](), self._max_cells // _CELLS_A_ROW
        conditions = Conditions.parse(self._view.asked.days, start=start, end=end)
        batches = minutes(self._view, by, conditions, lacks.append, sort, n and index(n))
        rows = list(islice(chain.from_iterable(map(as_rows, batches)), most + 1))
        if len(rows) > most:
            raise HypersumError(f"the minutes are over the limit of {most:,} rows: give n, or max_cells")
        for lack in lacks:
            warnings.warn(lack, stacklevel=2)
        return Records(rows, by, [*self.caveats, *lacks])

    def table(self, *, minutes: Minutes | None = None, anonymize: File | None = None) -> Table:
        """Return its rows with every column, or its `minutes` by tap or by dst, as an Arrow stream.

        `anonymize` is the file of a key, as for `hypersum export`. Warns of each day that lacks a column.
        """
        from hypersum.analysis.export.anonymize import read_key

        key = None if anonymize is None else read_key(Path(anonymize).expanduser())
        found = Table(self._view, minutes=minutes, key=key, max_rows=self._max_cells // _CELLS_A_ROW)
        for lack in found.shortfalls():
            warnings.warn(lack.text, stacklevel=2)
        return found

    def hunt(
        self,
        baseline_days: int = 7,
        *,
        home: Keys | None = None,
        known: str | PathLike[str] | None = None,
        watch: Keys | None = None,
        recurring: bool = False,
    ) -> Records[Finding]:
        """Find what is new, as `hypersum hunt` does, and with `recurring` what earlier days had too.

        Warns if findings may be missing, as when more stand out than are listed, and if it lacks
        `home` or earlier days.
        """
        self._view.require_packets()
        notes, caveats = list[str](), self._told_of(home, watch).caveats
        ours, feed = (None if keys is None else written(keys) for keys in (home, watch))
        site = Site(ours, Known() if known is None else Known.read(Path(known)), feed)
        found = hunt.hunt(
            self._view,
            baseline_days,
            site=site,
            recurring=recurring,
            lists_largest=True,
            on_note=notes.append,
            on_lack=notes.append,
            on_caveat=lambda caveat: caveats.append(caveat.text),
        )
        for note in notes:
            warnings.warn(note, stacklevel=2)
        return Records(found, Finding, [*dict.fromkeys(caveats)])

    def _narrowed(self, term: Term) -> Self:
        if isinstance(term, Stored):
            return type(self)(term.view, self._max_cells)
        return super()._narrowed(term)


class ByGroup(Public):
    """A matrix with the names of groups at one end or both. It is read anew for each result."""

    def __init__(self, grouped: Grouped, max_cells: int, unit: str) -> None:
        self._grouped, self._max_cells, self._unit = grouped, max_cells, unit

    @property
    def caveats(self) -> list[str]:
        """Why the days behind these sums may not be whole."""
        return self._grouped.view.caveats()

    def __iter__(self) -> Iterator[tuple[str, str, int]]:
        return chain.from_iterable(zip(*batch, strict=True) for batch in self._grouped.batches())

    def top(self, by: Measure, n: int = 20) -> Records[Any]:
        return Records(self._grouped.top(by, n), Link if by == "links" else Ranked, self.caveats)

    def stats(self) -> Stats:
        return self._grouped.stats()

    def to_pandas(self) -> Any:
        rows = list(islice(self, self._max_cells // OBJECT_COST + 1))
        check_size(len(rows), self._max_cells // OBJECT_COST)
        return frame(rows, ["src", "dst", self._unit], self.caveats)


def _name(days: Days) -> str:
    return days.day if isinstance(days, DayInfo) else str(days)


class Store(Public):
    def __init__(self, path: str | PathLike[str], max_cells: int) -> None:
        self._path = Path(path).expanduser()
        self._source = open_source(self._path)
        self._max_cells = max_cells

    def __repr__(self) -> str:
        return f"hypersum.open({str(self._path)!r})"

    def days(self) -> list[DayInfo]:
        """Return the published days, in order."""
        return self._source.days()

    def archive(
        self,
        days: Days,
        *,
        to: str | PathLike[str],
        check: bool = False,
        expire_here: bool = False,
        age_rule_days: int = 0,
    ) -> "list[Outcome]":
        """Copy a cluster's days, as `hypersum archive DAYS --to` does. Raises at the end if one failed."""
        from hypersum.archive import copying, reporting
        from hypersum.client.cluster import Cluster

        with Cluster(self._path) as cluster:
            return copying.all_sound(
                reporting.copy_and_report(
                    cluster,
                    _name(days),
                    str(to),
                    check=check,
                    expire_here=expire_here,
                    age_rule_days=age_rule_days,
                )
            )

    def retract(
        self,
        days: Days,
        *,
        tap: str | Iterable[str] = (),
        file: str | PathLike[str] | Iterable[str | PathLike[str]] = (),
        undo: bool = False,
        dry_run: bool = False,
        equal_too: bool = False,
    ) -> "list[Retraction]":
        """Take files or taps out of some days, as `hypersum retract DAYS --yes` does."""
        from hypersum.retracting import retract

        taps = [tap] if isinstance(tap, str) else list(tap)
        files = list(map(str, [file] if isinstance(file, str | PathLike) else file))
        return list(
            retract(
                self._path,
                _name(days),
                taps=taps,
                files=files,
                undo=undo,
                dry_run=dry_run,
                equal_too=equal_too,
            )
        )

    def take_back(self, days: Days, *, source: str | PathLike[str]) -> "list[Outcome]":
        """Give a cluster days from an archive, as `hypersum archive DAYS --from` does."""
        from hypersum.archive import copying, reading, taking_back, taps
        from hypersum.client.cluster import Cluster

        with Cluster(self._path) as cluster:
            outcomes = taking_back.take_days_back(
                cluster, _name(days), archive := reading.Archive(str(source))
            )
            taps.take_taps_back(cluster, archive)
            done = copying.all_sound(outcomes)
            taps.check_taps(archive)
            return done

    def day(
        self,
        day: Days | Iterable[Days],
        *,
        version: int | None = None,
        so_far: bool = False,
        tap: str | Iterable[str] | None = None,
        skip_missing: bool = False,
        with_bytes: bool = False,
    ) -> Day:
        """Open `YYYY-MM-DD`, `today` or `yesterday`, or the sum of `DAY..DAY`, of `36h` or of a list.

        `with_bytes` waits for a snapshot that has its table, which not all of a filling day's get.
        """
        many = [day] if isinstance(day, str) or not isinstance(day, Iterable) else day
        days = ",".join(map(_name, many))
        selection = Selection.parse(
            days, version=version and index(version), so_far=bool(so_far), skip_missing=bool(skip_missing)
        )
        view = View.open(self._source, selection)
        opened = Day(view.completed(may_move=True) if with_bytes else view, self._max_cells)
        if tap is not None:
            opened = opened.tap(*[tap] if isinstance(tap, str) else tap)
        return opened._announced()
