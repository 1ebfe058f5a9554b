"""A census's counts. They come from the parsed packets, so that they check every later step."""

from collections import Counter, defaultdict

from msgspec.structs import replace

from hypersum.capture import tunnels
from hypersum.capture.census import HourCount, Span
from hypersum.capture.window import HourKeys
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import Section, reason_text
from hypersum.native import _loops


def _columns(total: HourCount, part: HourKeys) -> list[int]:
    """Return the table's five fields of an hour's count, with more packets."""
    before = total.opens, total.accepts, total.rows_print, total.taps_print, total.destinations_print
    more = (_loops.table_prints(section, keys) for section, keys in part.keys.items())
    return [sum(filter(None, terms)) % 2**64 for terms in zip(before, *more, strict=True)]


class Tally:
    def __init__(self) -> None:
        self._reasons: Counter[int] = Counter()
        self._totals: dict[int, HourCount] = {}  # Without their windows.
        self._windows: dict[int, list[tuple[int, int]]] = defaultdict(list)

    def observe(self, part: HourKeys) -> HourKeys:
        hour, sums = part.epoch_hour, part.sums
        total = self._totals.get(hour) or HourCount(hour, 0, 0, (), part.first_s, part.last_s)
        if Section.UNADDRESSED in part.keys:
            cells = count_keys(Section.UNADDRESSED, part.keys[Section.UNADDRESSED][:, :1])
            self._reasons.update(dict(zip(cells.keys[:, 0].tolist(), cells.counts.tolist(), strict=True)))
        count = HourCount(
            hour,
            total.packets + sum(map(len, part.keys.values())),
            (total.fingerprint + sums.fingerprint) % 2**64,
            (),
            min(total.first_s, part.first_s),
            max(total.last_s, part.last_s),
            (total.bytes or 0) + sums.bytes,
            (total.bytes_fingerprint + sums.bytes_fingerprint) % 2**64,
            (total.span or Span()).then(part.span),
            total.dropped + part.dropped,
            total.merged + part.merged,
            *(_columns(total, part) if part.is_noted else ()),
        )
        self._totals[hour] = replace(count, tunnelled=tunnels.added((total.tunnelled, part.tunnelled)))
        runs = self._windows[hour]
        start = runs.pop()[0] if runs and runs[-1][1] >= part.window else part.window
        runs.append((start, part.window + 1))
        return part

    def hours(self) -> tuple[HourCount, ...]:
        totals = sorted(self._totals.items())
        return tuple(replace(total, windows=tuple(self._windows[hour])) for hour, total in totals)

    def unaddressed(self) -> dict[str, int]:
        return {reason_text(code): packets for code, packets in sorted(self._reasons.items())}
