"""Cut a capture into windows in which every packet has a time, and enforce the limits on time."""

from collections.abc import Callable, Iterator
from itertools import cycle

import numpy as np
from xxhash import xxh3_128_digest

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.records import DETAIL, Records
from hypersum.capture.window import UNTIMED, Window

MAX_HOURS = 2_000
MAX_DAYS = 400
MAX_UNTIMED = 1_000_000  # Packets before the first timestamp. They wait in memory for it.


class Cutter:
    """The attributes describe the packets that have been read so far, skipped ones included."""

    def __init__(self, records: Records, on_start: Callable[[int], None], *, skip: int, keep: int) -> None:
        self._records = records
        self._on_start = on_start
        self._skip = skip
        self._buffers = cycle(Window(WINDOW_PACKETS) for _ in range(keep))
        self._hours: set[int] = set()
        self._first_s: int | None = None
        self.packets = 0
        self.head = b""

    @property
    def first_hour(self) -> int | None:
        return None if self._first_s is None else self._first_s // 3600

    def windows(self) -> Iterator[tuple[int, Window]]:
        """Each window's index and unskipped packets. Its buffers are reused for the `keep`-th after it."""
        waiting: list[tuple[int, Window]] = []
        latest_s = UNTIMED
        while not self._records.ended:
            window = Window(WINDOW_PACKETS) if waiting else next(self._buffers)
            window.reset(latest_s)
            index, used = divmod(self.packets, WINDOW_PACKETS)
            to_skip = max(self._skip - self.packets, 0)
            if not self.packets:
                self._read_first(window)
            self._records.fill(window, min(WINDOW_PACKETS - used, to_skip or WINDOW_PACKETS))
            self.packets += len(window)
            latest_s = window.latest_s
            self._check_time(window)
            if not to_skip:
                waiting.append((index, window))
            if self._first_s is not None:
                for _, ready in waiting:
                    if len(ready) and ready.seconds[0] == UNTIMED:
                        ready.seconds[0] = self._first_s
                yield from waiting
                waiting.clear()

    def _read_first(self, window: Window) -> None:
        records, detail = self._records, np.empty(1, DETAIL)
        while not records.ended and not len(window):
            records.walk(window, 1, detail)
        if len(window):
            self.head = xxh3_128_digest(records.data[detail["start"][0] : records.at])
            self._check_time(window)

    def _check_time(self, window: Window) -> None:
        if self._first_s is None and window.latest_s != UNTIMED:
            self._first_s = int(window.seconds[window.seconds != UNTIMED][0])
            self._on_start(self._first_s // 3600)
        if self._first_s is None and self.packets:
            if self._records.ended:
                raise self._records.refusal("no packet has a timestamp, so none has an hour")
            if self.packets >= MAX_UNTIMED:
                raise self._records.refusal(f"none of the first {MAX_UNTIMED:,} packets has a timestamp")
        if new := set(window.hours()) - self._hours - {UNTIMED}:
            self._hours |= new
            if len(self._hours) > MAX_HOURS or len({hour // 24 for hour in self._hours}) > MAX_DAYS:
                raise self._records.refusal(
                    f"its packets fall in more than the limit of {MAX_HOURS:,} hours or {MAX_DAYS} days: "
                    "the timestamps are damaged, or the file needs splitting with editcap"
                )
