"""Find where a growing capture's whole records end, by the same walk that will count them."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from hypersum.capture.carry import open_carry
from hypersum.capture.census import SHARED_START, WINDOW_PACKETS
from hypersum.capture.records import Records
from hypersum.capture.window import Position, Window
from hypersum.errors import Refused


class WholeRecords:
    """Goes on from a carry that lies between two records, or from a file's first byte."""

    def __init__(self, carry: bytes | None, *, closed: bool = False) -> None:
        """Unless the file is `closed`, its writer may yet fill in a record that runs into zeros."""
        start = open_carry(carry)
        self._records, self._window = Records(start.bookmark), Window(start.position)
        self._records.may_grow = not closed
        self._held: list[bytes] = []  # What was fed after `offset`.
        self.offset = start.bookmark.offset  # Where the whole records so far end.
        self.identities: dict[int, bytes] = {}  # After 1 and SHARED_START packets, once they are passed.

    @property
    def position(self) -> Position:
        return self._window.position

    @property
    def cut_short(self) -> bool:
        return self._records.cut_short

    @property
    def left_over(self) -> int:
        return self._records.left_over

    @property
    def states_drops(self) -> bool:
        """Whether statistics among these records say that packets were dropped."""
        return any(statement.packets for statement in self._records.stated)

    @property
    def framing(self) -> bytes:
        """What the file's headers say of the records after `offset`, for `pieces.resumed`."""
        bookmark = replace(self._records.bookmark(), offset=self.offset, split=b"", zeros=0)
        return msgspec.msgpack.encode(bookmark)

    def feed(self, chunk: bytes) -> None:
        """An empty chunk is the file's end. Raises Refused at damage, and leaves `take` what is before it."""
        records, window = self._records, self._window
        self._held.append(chunk)
        records.feed(chunk)
        while records.ready:
            window.clear()
            marks = [mark - window.packets for mark in (1, SHARED_START) if mark > window.packets]
            records.fill(window, min([*marks, WINDOW_PACKETS]))
            if window.packets in (1, SHARED_START):
                self.identities[window.packets] = window.position.identity
        if records.misread_form:  # What follows the last packet is in no append, so the cluster can't say so.
            raise Refused(f"it is {records.misread_form}")

    def take(self) -> Iterator[memoryview]:
        """Yield the bytes of the records that have become whole since the last call."""
        left, self.offset = self._records.offset - self.offset, self._records.offset
        while left:
            data = memoryview(self._held.pop(0))
            if len(data) > left:
                self._held.insert(0, bytes(data[left:]))
            yield data[:left]
            left -= min(left, len(data))
