"""A census's counts. They come from the parsed packets, so that they check every later step."""

from collections import Counter, defaultdict

from hypersum.capture.census import HourCount
from hypersum.capture.window import HourKeys
from hypersum.matrix.cells import count_keys, fingerprint_keys
from hypersum.matrix.keys import Section, reason_text


class Tally:
    def __init__(self) -> None:
        self._reasons: Counter[int] = Counter()
        self._totals: dict[int, tuple[int, int, int, int]] = {}
        self._windows: dict[int, list[tuple[int, int]]] = defaultdict(list)

    def observe(self, part: HourKeys) -> HourKeys:
        hour = part.epoch_hour
        packets, fingerprint, first_s, last_s = self._totals.get(hour, (0, 0, part.first_s, part.last_s))
        for section, keys in part.keys.items():
            packets += len(keys)
            fingerprint += fingerprint_keys(section, keys)
            if section == Section.UNADDRESSED:
                cells = count_keys(section, keys)
                self._reasons.update(dict(zip(cells.keys[:, 0].tolist(), cells.counts.tolist(), strict=True)))
        self._totals[hour] = (
            packets,
            fingerprint % 2**64,
            min(first_s, part.first_s),
            max(last_s, part.last_s),
        )
        runs = self._windows[hour]
        start = runs.pop()[0] if runs and runs[-1][1] >= part.window else part.window
        runs.append((start, part.window + 1))
        return part

    def hours(self) -> tuple[HourCount, ...]:
        return tuple(
            HourCount(hour, packets, fingerprint, tuple(self._windows[hour]), first_s, last_s)
            for hour, (packets, fingerprint, first_s, last_s) in sorted(self._totals.items())
        )

    def unaddressed(self) -> dict[str, int]:
        return {reason_text(code): packets for code, packets in sorted(self._reasons.items())}
