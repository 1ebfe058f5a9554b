"""Days and hours. A day is `YYYY-MM-DD` in UTC; an epoch hour counts hours since 1970."""

from collections.abc import Iterable
from datetime import UTC, date, datetime, timedelta
from functools import lru_cache
from itertools import groupby

from hypersum.errors import HypersumError

DAY_S = 86400
AGREE_S = 60.0  # Clocks that differ by no more count as agreeing.
HOURS = range(24)
WHOLE_DAY = 24  # The period that follows hours 0 to 23.
_EPOCH = date(1970, 1, 1)


@lru_cache(4096)  # The coordinator asks a dozen times for each upload.
def day_of(epoch_hour: int) -> str:
    return (_EPOCH + timedelta(days=epoch_hour // 24)).isoformat()


@lru_cache(4096)
def start_s(day: str) -> int:
    """Return the day's first second since 1970."""
    return (date.fromisoformat(day) - _EPOCH).days * DAY_S


def ranges_text(days: Iterable[str]) -> str:
    """Name every one of these days, and a run of them as `FIRST..LAST`."""
    numbered = enumerate(sorted(set(days)))
    runs = (
        [day for _, day in run] for _, run in groupby(numbered, lambda at: start_s(at[1]) - at[0] * DAY_S)
    )
    return ", ".join(f"{run[0]}..{run[-1]}" if run[1:] else run[0] for run in runs)


def parse_day(text: str) -> str:
    """Return the day that a user means, which may be `today` or `yesterday`."""
    if (back := {"today": 0, "yesterday": 1}.get(text)) is not None:
        return (datetime.now(UTC).date() - timedelta(days=back)).isoformat()
    try:
        return date.fromisoformat(text).isoformat()
    except ValueError:
        raise HypersumError(f"{text!r} is not a day: use YYYY-MM-DD, today or yesterday") from None
