"""How days and hours are typed and written. All are in UTC."""

import re
from collections.abc import Mapping, Sequence
from datetime import UTC, date, datetime

from hypersum.errors import HypersumError
from hypersum.periods import HOURS, parse_day

Hours = tuple[int, ...]

MAX_DAYS = 3660
_DAY = len(HOURS)
_ON_THE_HOUR = ":00:00Z"


def parse_time(text: str, *, so_far: bool = False, before: tuple[str, int] | None = None) -> dict[str, Hours]:
    """Return the hours of each day in `END`, `END..END`, `7d..END` or `36h..END`, or several with commas.

    An end is `DAY` or `DAYTHH`, and both are included. `7d` or `36h` alone ends with yesterday, or with
    `so_far` in the present day or hour, or just `before` a day and hour.
    """
    hours = set[int]()
    for part in map(str.strip, text.split(",")):
        start, dots, end = part.partition("..")
        length = re.fullmatch(r"([0-9]{1,5})([dh])", start)
        unit = _DAY if length and length[2] == "d" else 1
        if dots or not length:
            last = _numbers(end if dots else start)[-1]
        elif before:
            last = _numbers(hour_text(*before))[0] // unit * unit - 1
        else:
            today = _numbers("today")[0]
            last = (today + datetime.now(UTC).hour) // unit * unit + unit - 1 if so_far else today - 1
        first = last + 1 - unit * int(length[1]) if length else _numbers(start)[0]
        if not max(_DAY, last + 1 - MAX_DAYS * _DAY) <= first <= last:
            raise HypersumError(f"{part!r}: a range has 1 hour to {MAX_DAYS:,} days, the earlier end first")
        hours.update(range(first, last + 1))
        if len(hours) > MAX_DAYS * _DAY:
            raise HypersumError(f"a selection has {MAX_DAYS:,} days at most")
    days = sorted({hour // _DAY for hour in hours})
    return {str(date.fromordinal(day)): tuple(h for h in HOURS if day * _DAY + h in hours) for day in days}


def parse_since(text: str, before: tuple[str, int]) -> dict[str, Hours]:
    """Return the hours from `30d` or `48h` back, or from a day or an hour, until just before another."""
    if re.fullmatch(r"[0-9]+[dh]", text := text.strip()):
        return parse_time(text, before=before)
    if "," in text or ".." in text or (count := _numbers(hour_text(*before))[0] - _numbers(text)[0]) < 1:
        raise HypersumError(f"--new-since {text!r}: give a length such as 30d or 48h, or an earlier day")
    return parse_time(f"{min(count, 99_999)}h", before=before)


def _numbers(text: str) -> range:
    """Return the hours of a day, or one of them, counted from the calendar's start."""
    day, marked, hour = text.partition("T")
    hour = hour.removesuffix(_ON_THE_HOUR)  # As results have it.
    first = date.fromisoformat(parse_day(day if hour[:1].isdigit() else text)).toordinal() * _DAY
    if marked and not (re.fullmatch("[0-9]{1,2}", hour) and int(hour) in HOURS):
        raise HypersumError(f"{text!r} is not an hour: use 00 to 23 and no minutes, as in {day}T14")
    return range(first + int(hour), first + int(hour) + 1) if marked else range(first, first + _DAY)


def time_text(hours: Mapping[str, Sequence[int]]) -> str:
    """Write the hours of sorted days as `parse_time` reads them."""

    def run_text(first: int, last: int) -> str:
        ends = [(str(date.fromordinal(end // _DAY)), end % _DAY) for end in (first, last)]
        is_whole = (ends[0][1], ends[1][1]) == (0, _DAY - 1)
        return "..".join(dict.fromkeys(day if is_whole else hour_text(day, hour) for day, hour in ends))

    numbers = [first + hour for day, own in hours.items() for first in _numbers(day)[:1] for hour in own]
    return ",".join(run_text(run[0], run[-1]) for run in _runs(numbers))


def days_text(days: Sequence[str]) -> str:
    return time_text(dict.fromkeys(days, HOURS))


def hour_text(day: str, hour: int) -> str:
    """Write an hour in the short form of a selection."""
    return f"{day}T{hour:02}"


def period_text(day: str, hour: int | None) -> str:
    """Write a day, or one of its hours, as a value in a result. Other tools can't read the short form."""
    return day if hour is None else hour_text(day, hour) + _ON_THE_HOUR


def parse_hours(text: str) -> Hours:
    """Read `14`, `9-14` (both ends included) or a list such as `0-5,22,23`."""
    hours: set[int] = set()
    for part in text.split(","):
        found = re.fullmatch(r"([0-9]{1,2})(?:-([0-9]{1,2}))?", part.strip())
        if not found or not int(found[1]) <= int(found[2] or found[1]) < len(HOURS):
            across = ". Across midnight, select DAYT22..DAYT01" * bool(found and found[2])
            raise HypersumError(f"--hour {text!r}: use hours 0 to 23, as in 14, 9-14 or 0-5,22-23{across}")
        hours.update(range(int(found[1]), int(found[2] or found[1]) + 1))
    return tuple(sorted(hours))


def hours_text(hours: Sequence[int]) -> str:
    """Write sorted hours as `parse_hours` reads them."""
    return ",".join("-".join(map(str, run)) for run in _runs(hours))


def _runs(numbers: Sequence[int]) -> list[tuple[int, ...]]:
    """Return the two ends of each run, or its only number."""
    known = set(numbers)
    firsts = [number for number in numbers if number - 1 not in known]
    lasts = [number for number in numbers if number + 1 not in known]
    return [(a, b) if a < b else (a,) for a, b in zip(firsts, lasts, strict=True)]
