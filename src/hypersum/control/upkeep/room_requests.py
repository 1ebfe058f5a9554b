"""The files that were refused for lack of room, and whose senders ask for some.

What an upload has stored is garbage until it is acknowledged, and costs nothing. Room is made only for a file
that its sender has read to the end, that has packets which the cluster lacks, and that would then fit and be
taken. The captures that it must be compared with stay.
"""

import time
from collections import OrderedDict
from collections.abc import Callable, Iterator
from math import inf
from time import monotonic
from typing import NamedTuple

from hypersum.control.audit import room_estimates
from hypersum.control.state.machine import State
from hypersum.control.upkeep import foresight
from hypersum.errors import Refused
from hypersum.plan.admission import Around, Offer
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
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
    spared: frozenset[str]  # The days whose captures it must be read against.


def _refusal(why: str) -> str:
    return f"no room is made for it, since {why}"


class RoomRequests:
    def __init__(
        self,
        state: State,
        index: DayIndex,
        why_no_room: Callable[[AskForRoom, frozenset[str]], str],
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
        around = await self._around(segment := foresight.described(file))
        if monotonic() < self._rested_s:
            if (known := self._requests.get(segment.key)) and known.answer and self._is_current(known):
                self._requests[segment.key] = known._replace(asked_s=monotonic())
                return known.answer
            return MAKING_ROOM
        began_s, before = time.process_time(), self._requests.pop(segment.key, None)
        # It was told that it fits, and is back. Any fault or other file may be why, so that costs nothing.
        retry_s = -inf if not before else before.retry_s if before.answer else inf
        spared = frozenset[str]()
        if room_estimates.would_make_room(self._state, {}, file, room_estimates.absent(self._state)):
            retry_s = min(retry_s, monotonic() + PAUSE_S)
            why = "it seems to fit, though it was refused again"
            answer = _refusal(why) if monotonic() < retry_s else ""
        else:
            try:
                spared = self._days_to_keep(Offer(segment, separate=file.separate), around)
                why = self._why_no_room(file, spared | self.spared())
            except Refused as error:
                why = str(error)
            answer = _refusal(why) if why else MAKING_ROOM
        self._requests[segment.key] = _Request(file, monotonic(), answer, retry_s, spared)
        if len(self._requests) > MOST_REQUESTS:
            self._requests.popitem(last=False)
        self._rested_s = monotonic() + REST_FACTOR * (time.process_time() - began_s)
        return answer

    async def _around(self, segment: Segment) -> Around:
        index = self._index
        names = {*segment.days, *(other for name in segment.days for other in index.day(name).neighbours)}
        ledgers = {name: await index.ledger(name) if name in index.days else Ledger() for name in names}
        return {name: (index.day(name), ledger) for name, ledger in ledgers.items()}

    def _days_to_keep(self, offer: Offer, around: Around) -> frozenset[str]:
        own = offer.segment
        ledgers = [around[name][1] for name in own.days]
        if not ledgers or any(one.may_hold(own.key, own.head, own.start, own.end) for one in ledgers):
            raise Refused("the cluster may have all its packets already")
        return foresight.days_to_keep(offer, around, self._state.listed_taps)

    def spared(self) -> frozenset[str]:
        """Return the days without whose captures a file for which room is being made would be refused."""
        return frozenset(day for one in self._current() if one.answer == MAKING_ROOM for day in one.spared)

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
