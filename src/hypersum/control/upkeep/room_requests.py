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

from hypersum.control.audit import room_estimates
from hypersum.control.state.machine import State
from hypersum.protocol.api import MAKING_ROOM, AskForRoom
from hypersum.store.index import DayIndex

WANTED_S = 60.0  # Since its sender last asked.
MOST_REQUESTS = 256
PAUSE_S = 15.0  # Each try of a file that is refused fills the disks, and holds up other files.
REST_FACTOR = 10  # An answer looks at every group, and a large cluster may have hundreds of files waiting.


class _Request(NamedTuple):
    file: AskForRoom
    asked_s: float
    answer: str
    retry_s: float  # It is told no sooner that it fits.


def _refusal(why: str) -> str:
    return f"no room is made for it, since {why}"


class RoomRequests:
    def __init__(
        self,
        state: State,
        index: DayIndex,
        why_no_room: Callable[[AskForRoom], str],
        obstacle: Callable[[], str],
    ) -> None:
        self._state, self._index, self._why_no_room, self._obstacle = state, index, why_no_room, obstacle
        self._requests: OrderedDict[str, _Request] = OrderedDict()  # By the file's key, the latest last.
        self._rested_s = -inf

    async def ask(self, file: AskForRoom) -> str:
        return self._told(await self._judge(file))

    def _told(self, answer: str) -> str:
        """A watcher sends nothing else while room is being made. The file stays wanted all the same."""
        return _refusal(why) if answer == MAKING_ROOM and (why := self._obstacle()) else answer

    async def _judge(self, file: AskForRoom) -> str:
        ledgers = [await self._index.ledger(day) for day in file.days if day in self._index.days]
        if monotonic() < self._rested_s:
            if (known := self._requests.get(file.key)) and known.answer and self._is_current(known):
                self._requests[file.key] = known._replace(asked_s=monotonic())
                return known.answer
            return MAKING_ROOM
        began_s, before = time.process_time(), self._requests.pop(file.key, None)
        # It was told that it fits, and is back. Any fault or other file may be why, so that costs nothing.
        retry_s = -inf if not before else before.retry_s if before.answer else inf
        if room_estimates.would_make_room(self._state, {}, file, room_estimates.absent(self._state)):
            retry_s = min(retry_s, monotonic() + PAUSE_S)
            why = "it seems to fit, though it was refused again"
            answer = _refusal(why) if monotonic() < retry_s else ""
        elif not file.days or any(one.may_hold(file.key, file.head, file.start, file.end) for one in ledgers):
            answer = _refusal("the cluster may have all its packets already")
        else:
            answer = _refusal(why) if (why := self._why_no_room(file)) else MAKING_ROOM
        self._requests[file.key] = _Request(file, monotonic(), answer, retry_s)
        if len(self._requests) > MOST_REQUESTS:
            self._requests.popitem(last=False)
        self._rested_s = monotonic() + REST_FACTOR * (time.process_time() - began_s)
        return answer

    def end(self, key: str) -> None:
        self._requests.pop(key, None)

    def _is_current(self, request: _Request) -> bool:
        return monotonic() < request.asked_s + WANTED_S

    def _current(self) -> Iterator[_Request]:
        return filter(self._is_current, self._requests.values())

    def largest(self, asked_after_s: float = -inf) -> AskForRoom | None:
        """Return the file for which room is to be made now. The others will fit in its room too."""
        files = (w.file for w in self._current() if w.answer == MAKING_ROOM and w.asked_s > asked_after_s)
        return max(files, key=lambda file: file.size, default=None)

    def refusals(self) -> dict[str, str]:
        """Return by tap and name why each file isn't taken."""
        return {f"{w.file.tap}/{w.file.name}": self._told(w.answer) for w in self._current() if w.answer}
