"""A selection's packets and bits a second in each hour or minute, for graphs."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from typing import Any, Literal, NamedTuple

from hypersum.analysis.kept.conditions import Conditions, second_text
from hypersum.analysis.kept.drill import as_rows, drill
from hypersum.analysis.query import breakdown
from hypersum.analysis.reader import table
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.errors import Denied, HypersumError, NotFound
from hypersum.periods import DAY_S, HOURS, start_s

Each = Literal["hour", "minute"]
SECONDS = {"hour": 3600, "minute": 60}
MAX_ROWS = 100_000


class Stretch(NamedTuple):
    """A graph's range of time. Each period that has any of it is given whole."""

    first: datetime
    last: datetime

    @classmethod
    def parse(cls, start: str, end: str) -> "Stretch":
        try:
            ends = [datetime.fromisoformat(text) for text in (start, end)]
            first, after = (one.replace(tzinfo=one.tzinfo or UTC).astimezone(UTC) for one in ends)
        except (ValueError, OverflowError):
            raise HypersumError("--from and --to must be ISO times, as in 2027-01-04T14:03:00Z") from None
        if first >= after:
            raise HypersumError("--from must be before --to")
        return cls(first, after - timedelta(microseconds=1))

    @property
    def days(self) -> str:
        """Its hours, as a selection takes them."""
        return "..".join(one.isoformat()[:13] for one in self)


def rates(
    view: View, each: Each, conditions: Conditions, *, by_tap: bool = False, within: Stretch | None = None
) -> list[dict[str, Any]]:
    """Return a row for each period, with zeros too. A day that is still filling ends at its last packet."""
    step_s, view = SECONDS[each], view.completed()
    lo_s, hi_s = (one.timestamp() for one in within) if within else (-float("inf"), float("inf"))
    starts = {
        day: [
            at_s
            for hour in view.selection.hours_of(day)
            for at_s in range(start_s(day) + 3600 * hour, start_s(day) + 3600 * (hour + 1), step_s)
            if lo_s - step_s < at_s <= hi_s
        ]
        for day in view.manifests
    }
    taps = sorted(view.selection.taps or {tap for one in view.manifests.values() for tap in one.taps})
    if (count := sum(map(len, starts.values())) * (len(taps) if by_tap else 1)) > MAX_ROWS:
        raise HypersumError(
            f"that is {count:,} rows, and {MAX_ROWS:,} are the most: select less, or go by hour"
        )
    sums = {(row[each], row.get("tap")): row for row in _sums(view, [each, *["tap"] * by_tap], conditions)}
    rows = []
    for day, own in starts.items():
        newest = _newest(view, day, each) if view.is_unfinished(day) else None
        for time in (second_text(at_s) + "Z" for at_s in own):
            if newest is not None and time > newest:
                break
            for tap in taps if by_tap else [None]:
                packets, size = (sums.get((time, tap), {}).get(name, 0) for name in ("packets", "bytes"))
                row = {"time": time, **({"tap": tap} if by_tap else {}), "packets": packets, "bytes": size}
                rows.append(row | {"packets_per_s": packets / step_s, "bits_per_s": 8 * size / step_s})
    return rows


def _newest(view: View, day: str, each: Each) -> str:
    """Return the last period in which the selected taps have any packet. A host may have gone before."""
    whole = view.whole(day)
    taps = [tap for tap in view.selection.taps or whole.taps if tap in whole.taps]
    if not (hours := [hour for hour in HOURS if any(whole.taps[tap].packets[hour] for tap in taps)]):
        return ""
    if each == "hour":
        return second_text(start_s(day) + 3600 * hours[-1]) + "Z"
    last = View(view.store, Selection((day,), hours=(hours[-1],)), {day: whole})
    rows = _sums(last, [each, *["tap"] * bool(view.selection.taps)], Conditions())
    return max((row[each] for row in rows if row.get("tap", taps[0]) in taps), default="")


def _sums(view: View, by: Sequence[str], conditions: Conditions) -> Iterator[dict[str, Any]]:
    """Ask the table if it has them, and otherwise the kept captures."""
    chosen = view.selection
    if chosen.service is not None and ("minute" in by or conditions.ports):
        raise HypersumError("a service is kept by the hour, and without other ports: use --proto and --port")
    is_whole = chosen.filter == Filter() and conditions == Conditions() and table.has_minutes(chosen)
    if is_whole and not view.lack("minutes"):
        # A time among the conditions makes it read the taps' few minutes, and none of the links.
        conditions = Conditions(to_us=(start_s(chosen.days[-1]) + DAY_S) * 10**6)
    is_stored = breakdown.is_stored(view, by, conditions)
    if not (lack := breakdown.lack_of(view, by, conditions)) and is_stored:
        for columns in breakdown.Breakdown(view, by, conditions, "time", None).batches():
            yield from as_rows(columns)
        return
    try:
        with drill(view, by, conditions) as found:
            yield from found.rows
    except Denied as error:
        raise NotFound(lack) if is_stored else error from None
    except NotFound as error:
        raise NotFound(lack if is_stored else f"only the captures have such a series: {error}") from None
