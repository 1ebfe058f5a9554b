"""How hours are parted into incidents."""

from collections.abc import Iterable

from hypersum.periods import HOURS

PAUSE_HOURS = 3  # So many hours without it end an incident.
ONGOING_DAYS = 3  # What began on one of so many days before is still news.


def episodes(hours: Iterable[int]) -> list[tuple[int, ...]]:
    """Cut sorted hours at each pause."""
    found = list[tuple[int, ...]]()
    for hour in hours:
        follows = found and hour - found[-1][-1] <= PAUSE_HOURS
        found.append((*found.pop(), hour) if follows else (hour,))
    return found


def is_early(hours: Iterable[int]) -> bool:
    """Whether something in these hours may have gone on from the day before."""
    return min(hours, default=PAUSE_HOURS) < PAUSE_HOURS


def goes_on(eve: Iterable[int], hours: Iterable[int]) -> bool:
    """Whether no pause parts a day's hours from those of the day before."""
    return min(hours) + len(HOURS) - max(eve) <= PAUSE_HOURS
