"""Which node takes the next upload."""

from collections import defaultdict, deque
from collections.abc import Iterator
from itertools import chain
from math import inf
from time import monotonic
from typing import NamedTuple

from hypersum.control.speeds import CRAWLING, SLOW, VERY_SLOW, slower_than
from hypersum.control.state import State
from hypersum.errors import Busy, DiskFull
from hypersum.protocol.api import Member
from hypersum.protocol.placement import GROUP, UPLOADS_PER_CORE, Layout

RESERVATION_S = 1.5  # By then the node reports the upload itself, or the sender has gone elsewhere.
MAX_LOAD = 2  # As many uploads may wait at a node as it has slots.
TRIP_STRIPES = 2  # Receiving an upload costs a node as much as this many stripes of others.
CHOICES = 24  # Looking at every node would cost nodes times uploads.


class _Rank(NamedTuple):
    """The least is best."""

    avoided: bool
    full: bool
    crawling: bool
    busy: bool
    crowded: bool
    slow: bool
    far: bool
    load: float


class Slots:
    def __init__(self, state: State) -> None:
        self._state = state
        self._reserved: dict[str, deque[float]] = defaultdict(deque)
        self._finished: dict[str, deque[str]] = defaultdict(lambda: deque(maxlen=256))
        self._slow = self._very_slow = self._crawling = set[str]()
        self._timed_s = -inf
        self._layout: Layout | None = None
        self._turns: deque[Member] = deque()
        self._by_host: dict[str, list[Member]] = {}

    def release(self, node: str, upload: str) -> None:
        self._finished[node].append(upload)
        if self._reserved[node]:
            self._reserved[node].popleft()

    def _uploads(self, member: Member) -> int:
        reserved, report = self._reserved[member.id], self._state.reports.get(member.id)
        while reserved and reserved[0] < monotonic() - RESERVATION_S:
            reserved.popleft()
        reported = [up for up in report.uploads if up.id not in self._finished[member.id]] if report else []
        return max(len(reserved), len(reported))

    def _usable(self, member: Member) -> bool:
        report = self._state.reports.get(member.id)
        return bool(report and not report.full and member.id not in self._state.down)

    def _arrange(self, layout: Layout) -> None:
        # Uploads in a row go to different groups, since each one's stripes load its whole group.
        order = sorted(range(len(layout.ring)), key=lambda index: (index % GROUP, index))
        self._layout, self._turns, self._by_host = layout, deque(layout.ring[i] for i in order), {}
        for member in layout.ring:
            self._by_host.setdefault(member.ip, []).append(member)

    def reserve(self, sender_ip: str, avoid: tuple[str, ...]) -> str:
        if (layout := self._state.layout) is not self._layout:
            self._arrange(layout)
        if monotonic() - self._timed_s > RESERVATION_S:
            self._slow = slower_than(SLOW, self._state.reports) if len(layout.ring) > CHOICES else set()
            self._very_slow = self._slow & slower_than(VERY_SLOW, self._state.reports)
            self._crawling, self._timed_s = slower_than(CRAWLING, self._state.reports), monotonic()
        # A node alone on the sender's own machine saves the capture a trip over the network.
        own = self._by_host.get(sender_ip, [])
        own = own if len(own) == 1 else []

        def rank(member: Member) -> _Rank:
            """An idle node or group is worth that trip, and a merely less busy one isn't."""
            load = self._uploads(member) / (UPLOADS_PER_CORE * member.cores)
            group = layout.group(member)
            hindered = any(other.id in self._crawling or other.id in self._state.down for other in group)
            return _Rank(
                avoided=member.address in avoid or member.id in self._state.quiet,
                full=load >= MAX_LOAD,
                crawling=member.id in self._crawling,
                busy=load > 0,
                crowded=hindered
                or bool(load)
                or sum(map(self._uploads, group)) > TRIP_STRIPES * (member in own),
                slow=not load and member.id in (self._very_slow if member in own else self._slow),
                far=member not in own,
                load=load,
            )

        choices: dict[Member, _Rank] = {}
        for member in filter(self._usable, chain(own, self._take_turns())):
            choices[member] = best = rank(member)
            if len(choices) == CHOICES or not (best.avoided or best.busy or best.crowded or best.slow):
                break
        if not choices:
            if any(report.full for report in self._state.reports.values()):
                raise DiskFull("every disk is full: add nodes, or free space with `hypersum delete`")
            raise Busy("no node is ready for uploads yet")
        if choices[member := min(choices, key=choices.__getitem__)].full:
            raise Busy("every node is busy with other uploads")
        self._reserved[member.id].append(monotonic())
        if len(choices) == len(self._turns):  # Having gone right round, it would choose the same again.
            self._turns.rotate(-1 - self._turns.index(member))
        return member.address

    def _take_turns(self) -> Iterator[Member]:
        for _ in range(len(self._turns)):
            self._turns.rotate(-1)
            yield self._turns[-1]
