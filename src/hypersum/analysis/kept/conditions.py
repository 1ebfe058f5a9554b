"""Conditions on packets that no matrix can test: protocol, port and time."""

import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, date, datetime, time, timedelta
from functools import lru_cache
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from hypersum.analysis.shared.services import PROTOCOLS
from hypersum.capture.cursor import TRANSPORT_MASK, TRANSPORT_SHIFTS
from hypersum.errors import HypersumError
from hypersum.forks import cached
from hypersum.matrix.cells import Words
from hypersum.periods import DAY_S, start_s

END_OF_TIME_US = 2**62
_LAST_S = 253_402_300_799  # Of the year 9999, which an offset from UTC can pass.
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
Port = Annotated[int, Meta(ge=0, le=65535)]
Items = Iterable[str | int] | str | int | None


class Conditions(Struct, frozen=True, dict=True):
    protocols: tuple[Annotated[int, Meta(ge=0, le=255)], ...] = ()
    ports: tuple[tuple[Port, Port], ...] = ()  # The first and last of ranges, one of which holds either port.
    from_us: int = 0
    to_us: int = END_OF_TIME_US  # Half-open.

    @classmethod
    def parse(
        cls,
        days: Sequence[str],
        *,
        proto: Items = None,
        port: Items = None,
        start: str | datetime | None = None,
        end: str | datetime | None = None,
    ) -> "Conditions":
        """A time of day is on the first of the days for `start`, and on the last for `end`."""
        from_us = 0 if start is None else _parse_time(start, days[0])
        to_us = END_OF_TIME_US if end is None else _parse_time(end, days[-1])
        if to_us == start_s(days[0]) * 10**6 or (from_us >= to_us == start_s(days[-1]) * 10**6):
            raise HypersumError("--to is the day's first moment, so nothing is selected: its end is 24:00")
        if from_us >= to_us:
            raise HypersumError(
                "--from must be before --to: for a stretch across midnight in UTC, select both days"
            )
        ends_us = [("--from", start, from_us), ("--to", end, to_us - 1)]
        _require_selected(days, {name: time_us for name, given, time_us in ends_us if given is not None})
        protocols = tuple(map(_parse_protocol, _words("proto", proto)))
        return cls(protocols, tuple(map(_parse_ports, _words("port", port))), from_us, to_us)

    def overlaps(self, first_s: int, last_s: int) -> bool:
        return self.from_us < (last_s + 1) * 10**6 and first_s * 10**6 < self.to_us

    def hold(self, transport: Words, times_us: Words) -> NDArray[np.bool_]:
        def field(name: str) -> NDArray[np.int64]:
            return transport.view(np.int64) >> TRANSPORT_SHIFTS[name] & TRANSPORT_MASK

        keep = (times_us >= self.from_us) & (times_us < self.to_us)
        if self.protocols:
            keep &= np.isin(field("proto") - 1, self.protocols)
        if self.ports:
            keep &= self._port_marks.take(field("sport")) | self._port_marks.take(field("dport"))
        return keep

    @cached
    def _port_marks(self) -> NDArray[np.bool_]:
        marks = np.zeros(TRANSPORT_MASK + 1, bool)
        for first, last in self.ports:
            marks[first + 1 : last + 2] = True
        return marks


def _require_selected(days: Sequence[str], ends_us: Mapping[str, int]) -> None:
    """Refuse a stretch of time with an end in another day, since only a part of it would be read."""
    end_days = {name: second_text(min(time_us // 10**6, _LAST_S))[:10] for name, time_us in ends_us.items()}
    for name, day in end_days.items():
        if day not in days:
            needed = sorted([*days, *end_days.values()])
            raise HypersumError(
                f"{name} is on {day} in UTC, outside the selected days: "
                f"select {needed[0]}..{needed[-1]}, or ask about each day by itself"
            )


@lru_cache(maxsize=DAY_S)
def second_text(second: int) -> str:
    return (datetime(1970, 1, 1) + timedelta(seconds=second)).isoformat()


def as_list(items: object) -> list[object]:
    """One value needs no list around it, whatever its type."""
    if isinstance(items, np.ndarray):  # One of no dimensions only claims to be iterable.
        items = items.tolist()
    return list(items) if isinstance(items, Iterable) and not isinstance(items, str) else [items]


def _words(name: str, items: Items) -> list[str]:
    listed = [] if items is None else as_list(items)
    words = [word.strip().lower() for item in listed for word in str(item).split(",")]
    if items is not None and not words:
        raise HypersumError(
            f"{name} is empty, which no packet would meet: give at least one, or None for all"
        )
    return words


def _parse_protocol(word: str) -> int:
    numbers = {name: number for number, name in PROTOCOLS.items()}
    if re.fullmatch("[0-9]{1,3}", word) and int(word) < 256:
        return int(word)
    if word not in numbers:
        raise HypersumError(f"--proto {word!r}: give a number up to 255, or one of {', '.join(numbers)}")
    return numbers[word]


def _parse_ports(word: str) -> tuple[int, int]:
    found = re.fullmatch("([0-9]{1,5})(?:-([0-9]{1,5}))?", word)
    if not found or not int(found[1]) <= int(found[2] or found[1]) <= 65535:
        raise HypersumError(f"--port {word!r}: use ports 0 to 65535, as in 53, 80,443 or 1024-2047")
    return int(found[1]), int(found[2] or found[1])


def _parse_time(given: object, day: str) -> int:
    # A time of day in a named zone has no offset until it has a date.
    text = str(datetime.combine(date.fromisoformat(day), given) if isinstance(given, time) else given)
    if text in ("24", "24:00", "24:00:00"):
        return (start_s(day) + DAY_S) * 10**6
    clock = re.match("([0-9]{1,2})(:|$)", text)
    try:
        moment = datetime.fromisoformat(f"{day}T{'0' * (len(clock[1]) < 2)}{text}" if clock else text)
        if re.search(r"(?:^|[T ])[0-9]{1,2}(?::?[0-9]{2})?[.,]", text):  # It would pass for part of a second.
            raise ValueError(text)
        if re.match(r"[0-9]{4}-[0-9]{2}-[0-9]{2}[+-]", text):  # Python would take the offset for the time.
            raise ValueError(text)
    except ValueError:
        raise HypersumError(f"{text!r} is not a time: use 14:03, 14:03:07.5 or {day}T14:03, in UTC") from None
    offset = moment.utcoffset() or timedelta()
    if (clock and "-" in text) or offset % timedelta(minutes=15) or abs(offset) > timedelta(hours=14):
        raise HypersumError(
            f"{text!r} may be a stretch of time: use --from and --to, "
            f"or for an offset from UTC give a date, as in {day}T14:03-05:00"
        )
    return max((moment.replace(tzinfo=moment.tzinfo or UTC) - _EPOCH) // timedelta(microseconds=1), 0)
