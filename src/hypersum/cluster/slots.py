"""Which node takes the next upload."""

from collections import defaultdict, deque
from time import monotonic

from hypersum.cluster.api import Member
from hypersum.cluster.placement import GROUP, UPLOADS_PER_CORE, Layout
from hypersum.cluster.state import State
from hypersum.errors import Busy, DiskFull

RESERVATION_S = 1.5  # By then the node reports the upload itself, or the sender has gone elsewhere.
MAX_LOAD = 2  # As many uploads may wait at a node as it has slots.
CHOICES = 24  # Looking at every node would cost nodes times uploads.


class Slots:
    def __init__(self, state: State) -> None:
        self._state = state
        self._reserved: dict[str, deque[float]] = defaultdict(deque)
        self._finished: dict[str, deque[str]] = defaultdict(lambda: deque(maxlen=256))
        self._layout: Layout | None = None
        self._turns: deque[Member] = deque()
        self._by_host: dict[str, list[Member]] = {}

    def release(self, node: str, upload: str) -> None:
        self._finished[node].append(upload)
        if self._reserved[node]:
            self._reserved[node].popleft()

    def _load(self, member: Member) -> float:
        """Return the node's uploads as a share of its slots."""
        reserved, report = self._reserved[member.id], self._state.reports[member.id]
        while reserved and reserved[0] < monotonic() - RESERVATION_S:
            reserved.popleft()
        reported = sum(upload.id not in self._finished[member.id] for upload in report.uploads)
        return max(len(reserved), reported) / (UPLOADS_PER_CORE * member.cores)

    def _usable(self, member: Member) -> bool:
        report = self._state.reports.get(member.id)
        return bool(report and not report.full and member.id not in self._state.down)

    def reserve(self, sender_host: str, avoid: tuple[str, ...]) -> str:
        if (layout := self._state.layout) is not self._layout:
            # Uploads in a row go to different groups, since each one's stripes load its whole group.
            order = sorted(range(len(layout.ring)), key=lambda index: (index % GROUP, index))
            self._layout, self._turns, self._by_host = layout, deque(layout.ring[i] for i in order), {}
            for member in layout.ring:
                self._by_host.setdefault(member.ip, []).append(member)
        # A node alone on the sender's own machine saves the capture a trip over the network.
        own = self._by_host.get(sender_host, [])
        own = [member for member in own if len(own) == 1 and self._usable(member)]
        choices = list(own)
        for _ in range(len(self._turns)):
            if len(choices) == CHOICES or (
                choices and not self._load(choices[-1]) and choices[-1].address not in avoid
            ):
                break
            self._turns.rotate(-1)
            if self._usable(self._turns[-1]):
                choices.append(self._turns[-1])
        if not choices:
            if any(report.full for report in self._state.reports.values()):
                raise DiskFull("every disk is full: add nodes, or free space with `hypersum delete`")
            raise Busy("no node is ready for uploads yet")

        def rank(member: Member) -> tuple[bool, bool, bool, bool, float]:
            """An idle node is worth the trip, since machines differ in speed. A merely less busy one isn't."""
            load = self._load(member)
            return member.address in avoid, load >= MAX_LOAD, load > 0, member not in own, load

        if self._load(member := min(choices, key=rank)) >= MAX_LOAD:
            raise Busy("every node is busy with other uploads")
        self._reserved[member.id].append(monotonic())
        return member.address
