"""The files that were refused for lack of room, and whose senders ask for some.

What an upload has stored is garbage until it is acknowledged, and costs nothing. Room is made only for a file
that has passed its trial on a node (`node/trials.py`), that has packets which the cluster lacks, and that
would then fit. The captures that it must be compared with stay.
"""

import time
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping
from math import inf
from time import monotonic
from typing import NamedTuple

from hypersum.control.audit import room_estimates
from hypersum.control.state.machine import State
from hypersum.errors import Refused
from hypersum.plan.admission import Verdict
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Segment
from hypersum.protocol.api import MAKING_ROOM, UNCOMPARED
from hypersum.protocol.messages import Foresee, WantNoRoom, WantRoom
from hypersum.store.index import DayIndex
from hypersum.store.pacing import Stints

WANTED_S = 60.0  # Since its sender last asked.
MOST_REQUESTS = 256
PAUSE_S = 15.0  # Each try of a file that is refused fills the disks, and holds up other files.
REST_FACTOR = 10  # An answer looks at every group, and a large cluster may have hundreds of files waiting.


class _Request(NamedTuple):
    file: WantRoom
    asked_s: float
    answer: str
    retry_s: float  # It is told no sooner that it fits.
    spared: frozenset[str]  # The days whose captures it must be read against.
    objection: str
    basis: object  # That holds while this stays the same.


def _refusal(why: str) -> str:
    return f"no room is made for it, since {why}"


class RoomRequests:
    def __init__(
        self,
        state: State,
        index: DayIndex,
        why_no_room: Callable[[WantRoom, frozenset[str]], str],
        obstacle: Callable[[], str],
    ) -> None:
        self._state, self._index, self._why_no_room, self._obstacle = state, index, why_no_room, obstacle
        self._requests: OrderedDict[str, _Request] = OrderedDict()  # By the file's key, the latest last.
        self._rested_s, self._judging = -inf, Stints()

    async def foresee(self, call: Foresee) -> Verdict:
        return await self._index.offer(
            call.offer,
            listed_taps=self._state.listed_taps,
            judging=self._judging,
            writers=self._state.writers,
            dry_run=True,
        )

    async def ask(self, file: WantRoom) -> str:
        return self._told(await self._judge(file))

    def _told(self, answer: str) -> str:
        """A watcher sends nothing else while room is being made. The file stays wanted all the same."""
        return _refusal(why) if answer == MAKING_ROOM and (why := self._obstacle()) else answer

    async def _judge(self, file: WantRoom) -> str:
        ledgers = await self._ledgers(segment := file.offer.segment)
        known = self._requests.get(segment.key)
        if monotonic() < self._rested_s:
            if known and known.file == file and known.answer and self._is_current(known):
                self._requests[segment.key] = known._replace(asked_s=monotonic())
                return known.answer
            return MAKING_ROOM
        began_s = time.process_time()
        basis = file, self._index.basis(ledgers), frozenset(self._state.listed_taps)
        objection = (
            known.objection if known and known.basis == basis else await self._objection(file, ledgers)
        )
        before = self._requests.pop(segment.key, None)
        # It was told that it fits, and is back. Any fault or other file may be why, so that costs nothing.
        retry_s = -inf if not before else before.retry_s if before.answer else inf
        spared = frozenset[str]()
        if room_estimates.would_make_room(self._state, {}, file, room_estimates.absent(self._state)):
            retry_s = min(retry_s, monotonic() + PAUSE_S)
            why = "it seems to fit, though it was refused again"
            answer = _refusal(why) if monotonic() < retry_s else ""
        else:
            spared = frozenset(
                name
                for name, ledger in ledgers.items()
                if any(ledger.index_of(key) is not None for key in file.compared)
            )
            # It isn't worth comparing if it would get no room anyway.
            why = self._why_no_room(file, spared | self.spared()) if objection in ("", UNCOMPARED) else ""
            answer = _refusal(why) if why else objection or MAKING_ROOM
        self._requests[segment.key] = _Request(file, monotonic(), answer, retry_s, spared, objection, basis)
        if len(self._requests) > MOST_REQUESTS:
            self._requests.popitem(last=False)
        self._rested_s = monotonic() + REST_FACTOR * (time.process_time() - began_s)
        return answer

    async def _ledgers(self, segment: Segment) -> dict[str, Ledger]:
        """Return those of its days and their neighbours."""
        index, earlier = self._index, dict(segment.parent.days if segment.parent else ())
        names = {*segment.days, *(other for name in segment.days for other in index.day(name).neighbours)}
        return {name: await index.ledger(name) for name in names.union(earlier) if name in index.days}

    async def _objection(self, file: WantRoom, ledgers: Mapping[str, Ledger]) -> str:
        """Return why its room might go unused. Its days may have changed since its trial."""
        own = file.offer.segment
        held = (ledgers[name] for name in own.days if name in ledgers)
        if not own.days or any(one.may_hold(own.key, own.head, own.start, own.end) for one in held):
            return _refusal("the cluster may have all its packets already")
        try:
            return "" if (await self.foresee(Foresee(file.offer))).ack else UNCOMPARED
        except Refused as error:
            return _refusal(str(error))

    def spared(self) -> frozenset[str]:
        """Return the days without whose captures a file for which room is being made would be refused."""
        return frozenset(day for one in self._current() if one.answer == MAKING_ROOM for day in one.spared)

    def end(self, key: str) -> None:
        self._requests.pop(key, None)

    async def withdraw(self, call: WantNoRoom) -> None:
        """Another tap's copy of the file may yet be taken."""
        if (known := self._requests.get(call.key)) and known.file.offer.segment.tap == call.tap:
            self.end(call.key)

    def _is_current(self, request: _Request) -> bool:
        return monotonic() < request.asked_s + WANTED_S

    def _current(self) -> Iterator[_Request]:
        return filter(self._is_current, self._requests.values())

    def largest(self, asked_after_s: float = -inf) -> WantRoom | None:
        """Return the file for which room is to be made now. The others will fit in its room too."""
        files = (w.file for w in self._current() if w.answer == MAKING_ROOM and w.asked_s > asked_after_s)
        return max(files, key=lambda file: file.size, default=None)

    def refusals(self) -> dict[str, str]:
        """Return by tap and name why each file isn't taken."""
        waiting = ((one.file.offer.segment, one.answer) for one in self._current() if one.answer)
        return {f"{file.tap}/{file.name}": self._told(answer) for file, answer in waiting}
