"""Cut a capture into windows and hours, give every packet a time, and enforce the limits on time."""

from collections.abc import Iterator

from hypersum.capture.carry import Carry
from hypersum.capture.census import SHARED_START, WINDOW_PACKETS
from hypersum.capture.compression import Chunk, NoHandOver
from hypersum.capture.holes import Holes, is_in, stretch_at
from hypersum.capture.records import Records
from hypersum.capture.window import UNTIMED, HourKeys, Position, Window

MAX_HOURS = 2_000
MAX_DAYS = 400
MAX_UNTIMED = 1_000_000  # Packets before the first timestamp. They wait in memory for it.


class Cutter:
    """Goes on from `start`. Windows are numbered, and `holes` are placed, from the capture's beginning."""

    def __init__(self, start: Carry, holes: Holes, *, keep_keys: bool, noted: bool = True) -> None:
        """Without `keep_keys`, a window's keys last only until the next are asked for."""
        self._keep_keys = keep_keys
        self.records = Records(start.bookmark, start.rule, mirror=start.mirror)
        self._settings = start.mirror, start.rule
        self._holes = holes
        self.window = Window(start.position, noted=noted)
        self._waiting: list[HourKeys] = []
        self._hours = set(start.hours)
        self._days = {hour // 24 for hour in start.hours}
        self._marks = [mark for mark in (1, SHARED_START) if mark > start.position.packets]
        # The second for packets that have none before them.
        self.first_s = None if start.position.latest_s == UNTIMED else start.position.latest_s
        self.identities: dict[int, bytes] = {}  # After 1 and SHARED_START packets, once they are passed.

    @property
    def position(self) -> Position:
        return self.window.position

    def cut(self, chunk: Chunk) -> Iterator[HourKeys]:
        """The packets, not skipped, of the windows that end in this chunk. An empty chunk ends the last."""
        records, window, marks = self.records, self.window, self._marks
        records.feed(chunk)
        while records.ready:
            first = window.packets - len(window)
            end = min(first - first % WINDOW_PACKETS + WINDOW_PACKETS, stretch_at(self._holes, first)[1])
            records.fill(window, min([end, *marks]) - first)
            if marks and window.packets == marks[0]:
                self.identities[marks.pop(0)] = window.position.identity
            if window.packets == end or records.ended:
                yield from self.end_window()

    def end_window(self) -> Iterator[HourKeys]:
        """The packets that have been read since the last were given. A piece's end calls for this."""
        window, waiting = self.window, self._waiting
        first = window.packets - len(window)
        self._find_start()
        is_counted, keep_keys = not is_in(self._holes, first), self._keep_keys or self.first_s is None
        for part in window.by_hour(first // WINDOW_PACKETS, keep_keys=keep_keys) if len(window) else ():
            self._admit(part.epoch_hour)
            if is_counted:
                waiting.append(part)
        if (first_s := self.first_s) is not None:
            for part in waiting:
                yield part.dated(first_s) if part.first_s == UNTIMED else part
            waiting.clear()
        window.clear()

    def hand_over(self, decoder: bytes) -> Carry:
        """The carry at a piece's end, once its last window has been ended."""
        if self.first_s is None and self.window.packets:
            raise NoHandOver("no packet so far has a timestamp, so their hour depends on a later piece")
        hours = tuple(sorted(self._hours))
        return Carry(self.position, decoder, self.records.bookmark(), hours, *self._settings)

    def _find_start(self) -> None:
        if self.first_s is not None or not self.window.packets:
            return
        seconds = self.window.seconds
        if len(timed := seconds[seconds != UNTIMED]):
            self.first_s = int(timed[0])
        elif self.records.ended:
            raise self.records.refusal("no packet has a timestamp from 1970 to 9999, so none has an hour")
        elif self.window.packets >= MAX_UNTIMED:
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
