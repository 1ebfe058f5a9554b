"""The files that were refused for lack of room, and whose senders ask for some.

What an upload has stored is garbage until it is acknowledged, and costs nothing. Room is made only for a file
that its sender has read to the end, that has packets which the cluster lacks, and that would then fit.
"""

import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from math import inf
from time import monotonic
from typing import NamedTuple

from msgspec.structs import replace

from hypersum.control import crowding
from hypersum.control.state import State
from hypersum.protocol.api import MAKING_ROOM, AskForRoom
from hypersum.store.index import DayIndex

WANTED_S = 60.0  # Since its sender last asked.
MOST_WANTS = 256
MOST_DOUBLINGS = 2
REST_FACTOR = 10  # An answer looks at every group, and a large cluster may have hundreds of files waiting.


class _Want(NamedTuple):
    file: AskForRoom  # With the size that room is made for.
    asked_s: float
    answer: str
    misses: int  # How often it was told that it fits, and was refused again.


class Wants:
    def __init__(self, state: State, index: DayIndex, why_no_room: Callable[[AskForRoom], str]) -> None:
        self._state, self._index, self._why_no_room = state, index, why_no_room
        self._wants: OrderedDict[str, _Want] = OrderedDict()  # By the file's key, the latest last.
        self._rested_s = self._faulty_s = -inf

    def note_absences(self) -> None:
        """A refusal while a node is away says nothing of the estimate."""
        if crowding.absent(self._state):
            self._faulty_s = monotonic()

    async def ask(self, file: AskForRoom) -> str:
        ledgers = [await self._index.ledger(day) for day in file.days if day in self._index.days]
        if monotonic() < self._rested_s:
            if (known := self._wants.get(file.keys[0])) and known.answer and self._is_current(known):
                self._wants[file.keys[0]] = known._replace(asked_s=monotonic())
                return known.answer
            return MAKING_ROOM
        began_s, before = time.process_time(), self._wants.pop(file.keys[0], None)
        counts = before and self._is_current(before) and before.asked_s > self._faulty_s
        misses = before.misses + (not before.answer) if before and counts else 0
        is_new = bool(file.days) and not any(
            ledger.may_hold(file.keys, file.head, file.start, file.end) for ledger in ledgers
        )
        # Whether it fits is an estimate. Were that too hopeful for good, the cluster would never fill.
        if misses and is_new:
            larger = replace(file, size=file.size << min(misses, MOST_DOUBLINGS))
            file = file if self._why_no_room(larger) else larger
        self._wants[file.keys[0]] = _Want(file, monotonic(), answer := self._answer(file, is_new), misses)
        if len(self._wants) > MOST_WANTS:
            self._wants.popitem(last=False)
        self._rested_s = monotonic() + REST_FACTOR * (time.process_time() - began_s)
        return answer

    def _answer(self, file: AskForRoom, is_new: bool) -> str:
        if crowding.would_make_room(self._state, {}, file, crowding.absent(self._state)):
            return ""
        why = self._why_no_room(file) if is_new else "the cluster may have all its packets already"
        return f"no room is made for it, since {why}" if why else MAKING_ROOM

    def end(self, key: str) -> None:
        self._wants.pop(key, None)

    def _is_current(self, want: _Want) -> bool:
        return monotonic() < want.asked_s + WANTED_S

    def _current(self) -> Iterator[_Want]:
        return filter(self._is_current, self._wants.values())

    def largest(self, asked_after_s: float = -inf) -> AskForRoom | None:
        """Return the file for which room is to be made now. The others will fit in its room too."""
        files = (w.file for w in self._current() if w.answer == MAKING_ROOM and w.asked_s > asked_after_s)
        return max(files, key=lambda file: file.size, default=None)

    def refusals(self) -> dict[str, str]:
        """Return by tap and name why each file isn't taken."""
        return {
            f"{want.file.tap}/{want.file.name}": want.answer or "it was refused though it seems to fit"
            for want in self._current()
            if want.answer or want.misses
        }
