"""The files that were refused for lack of room, and whose senders ask for some.

What an upload has stored is garbage until it is acknowledged, and costs nothing. Room is made only for a file
that its sender has read to the end, that has packets which the cluster lacks, and that would then fit.
"""

from collections import OrderedDict
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple

from hypersum.control import crowding
from hypersum.control.state import State
from hypersum.protocol.api import MAKING_ROOM, AskForRoom
from hypersum.store.index import DayIndex

WANTED_S = 60.0  # Since its sender last asked.
MOST_WANTS = 256


class _Want(NamedTuple):
    file: AskForRoom
    asked_s: float
    answer: str
    was_let_in: bool  # Before this answer.


class Wants:
    def __init__(self, state: State, index: DayIndex, why_no_room: Callable[[AskForRoom], str]) -> None:
        self._state, self._index, self._why_no_room = state, index, why_no_room
        self._wants: OrderedDict[str, _Want] = OrderedDict()  # By the file's key, the latest last.

    async def ask(self, file: AskForRoom) -> str:
        ledgers = [await self._index.ledger(day) for day in file.days if day in self._index.days]
        if crowding.would_make_room(self._state, {}, file):
            answer = ""
        elif not file.days or any(
            one.may_hold(file.keys, file.head, file.start, file.end) for one in ledgers
        ):
            answer = "no room is made for it, since the cluster may have all its packets already"
        elif why := self._why_no_room(file):
            answer = f"no room is made for it, since {why}"
        else:
            answer = MAKING_ROOM
        before = self._wants.pop(file.keys[0], None)
        was_let_in = bool(before and not before.answer)
        self._wants[file.keys[0]] = _Want(file, monotonic(), answer, was_let_in)
        if len(self._wants) > MOST_WANTS:
            self._wants.popitem(last=False)
        return answer

    def end(self, key: str) -> None:
        self._wants.pop(key, None)

    def _current(self) -> list[_Want]:
        return [want for want in self._wants.values() if monotonic() < want.asked_s + WANTED_S]

    def largest(self) -> AskForRoom | None:
        """Return the file for which room is to be made now. The others will fit in its room too."""
        files = (want.file for want in self._current() if want.answer == MAKING_ROOM)
        return max(files, key=lambda file: file.size, default=None)

    def refusals(self) -> dict[str, str]:
        """Return by tap and name why each file isn't taken."""
        return {
            f"{want.file.tap}/{want.file.name}": want.answer or "it was refused though it seems to fit"
            for want in self._current()
            if want.answer or want.was_let_in
        }
