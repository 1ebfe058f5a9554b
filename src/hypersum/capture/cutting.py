"""Cut a capture into windows and hours, give every packet a time, and enforce the limits on time."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np
from xxhash import xxh3_128_digest

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Chunk
from hypersum.capture.records import DETAIL, Records
from hypersum.capture.window import UNTIMED, HourKeys, Window

MAX_HOURS = 2_000
MAX_DAYS = 400
MAX_UNTIMED = 1_000_000  # Packets before the first timestamp. They wait in memory for it.


class Cutter:
    """The attributes describe the packets that have been read so far, skipped ones included."""

    def __init__(self, on_start: Callable[[int], None], skip: int, *, keep_keys: bool) -> None:
        """Without `keep_keys`, a window's keys last only until the next are asked for."""
        self._keep_keys = keep_keys
        self.records = Records()
        self._on_start = on_start
        self._skip = skip
        self._window = Window()
        self._waiting: list[HourKeys] = []
        self._hours: set[int] = set()
        self._days: set[int] = set()
        self.first_s: int | None = None
        self.packets = 0
        self.head = b""

    def cut(self, chunk: Chunk) -> Iterator[HourKeys]:
        """The packets, not skipped, of the windows that end in this chunk. An empty chunk ends the last."""
        records, window, waiting = self.records, self._window, self._waiting
        records.feed(chunk)
        if not self.head:
            self._read_first()
        while records.ready:
            index, used = divmod(self.packets, WINDOW_PACKETS)
            to_skip = max(self._skip - self.packets, 0)
            records.fill(window, min(WINDOW_PACKETS - used, to_skip or WINDOW_PACKETS))
            if not records.ready and not records.ended:
                return
            self.packets += len(window)
            self._find_start()
            for part in window.by_hour(index) if len(window) else ():
                self._admit(part.epoch_hour)
                if not to_skip:
                    waiting.append(part)
            if (first_s := self.first_s) is not None:
                for part in waiting:
                    yield replace(part, first_s=first_s, last_s=first_s) if part.first_s == UNTIMED else part
                waiting.clear()
            window.clear(keep_keys=self._keep_keys or bool(waiting))

    def _read_first(self) -> None:
        """Read one packet alone, so that a caller learns its hour without waiting for a whole window."""
        records, detail = self.records, np.empty(1, DETAIL)
        while records.ready and not len(self._window):
            records.walk(self._window, 1, detail)
        if len(self._window):
            self.head = xxh3_128_digest(records.data[detail["start"][0] : records.at])
            self._find_start()

    def _find_start(self) -> None:
        if self.first_s is not None:
            return
        seconds = self._window.seconds
        if len(timed := seconds[seconds != UNTIMED]):
            self.first_s = int(timed[0])
            self._on_start(self.first_s // 3600)
        elif self.records.ended:
            raise self.records.refusal("no packet has a timestamp, so none has an hour")
        elif self.packets >= MAX_UNTIMED:
            raise self.records.refusal(f"none of the first {MAX_UNTIMED:,} packets has a timestamp")

    def _admit(self, epoch_hour: int) -> None:
        if epoch_hour == UNTIMED:
            return
        self._hours.add(epoch_hour)
        self._days.add(epoch_hour // 24)
        if len(self._hours) > MAX_HOURS or len(self._days) > MAX_DAYS:
            raise self.records.refusal(
                f"its packets fall in more than the limit of {MAX_HOURS:,} hours or {MAX_DAYS} days: "
                "the timestamps are damaged, or the file needs splitting with editcap"
            )
