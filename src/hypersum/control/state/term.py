"""One coordinator's term. It feeds events to the `State`, performs their effects, and has the I/O."""

import logging
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from time import monotonic

from hypersum.control.state.capacities import ROOM, Capacities
from hypersum.control.state.day_faults import DayFaults
from hypersum.control.state.events import Event, Log, Recheck, Stage
from hypersum.control.state.leases import Leases
from hypersum.control.state.loads import Saturation
from hypersum.control.state.machine import SETTINGS, State
from hypersum.control.state.pace import Pace
from hypersum.control.state.tables import GROUPS, MEMBERS, TAPS, TOKENS
from hypersum.control.state.unexplained_blobs import UNEXPLAINED, UnexplainedBlobs
from hypersum.node.storage import Storage
from hypersum.protocol.api import Upload
from hypersum.protocol.messages import Hold
from hypersum.protocol.witness import Witness
from hypersum.store.blob_names import new_owner
from hypersum.store.commits import Commits

log = logging.getLogger(__name__)

PREFIXES = "state/", MEMBERS, GROUPS, TOKENS, TAPS, SETTINGS, UNEXPLAINED, ROOM


class Term:
    def __init__(
        self, storage: Storage, commits: Commits, entries: Mapping[str, bytes], absent: str | None
    ) -> None:
        self.storage, self.follower, self.commits = storage, storage.follower, commits
        settings = storage.settings.shared()
        self.state = State(
            entries, self.witness, settings, wall_s=time.time(), steady_s=monotonic(), absent=absent
        )
        self.state.slowness.inherited = self.follower.slow
        self.leases = Leases(commits, entries, self._reported_uploads)
        self.capacities = Capacities(self.state, commits, entries)
        self.unexplained = UnexplainedBlobs(commits, entries)
        self.appended_s = float("-inf")  # When the last append was recorded.
        self.saturation, self.pace, self.day_faults = Saturation(), Pace(), DayFaults()
        self.makes_room = False  # For some file, though uploads go on.
        self.repair_share = self.owed_share = 0.0  # As in `Heartbeat`.
        self.owes_audit = True  # Likewise.
        self.hold: Callable[[], Hold] = lambda: Hold.NONE  # See `Rounds`.
        self.table_waits: Callable[[], bool] = lambda: False  # See `Tabler`.
        self.has_captures_to_expire: Callable[[], bool] = lambda: False  # See `RoomMaker`.
        self._running: set[str] = set()  # Ids of this coordinator's own rounds and writes.
        self._nodes, self._groups = set(self.state.down), set[str]()  # To be checked again.
        self.disturbed_s = monotonic()  # When one was last added to those.

    @classmethod
    async def load(cls, storage: Storage, commits: Commits, absent: str | None) -> "Term":
        entries: dict[str, bytes] = {}
        for prefix in PREFIXES:
            entries |= await commits.catalog.read(prefix)
        return cls(storage, commits, entries, absent)

    def handle(self, event: Event) -> None:
        """Nothing that follows from it may be told to others before the next flush."""
        for effect in self.state.apply(event, monotonic()):
            match effect:
                case Stage():
                    self.commits.stage(effect.puts, effect.deletes)
                case Recheck():
                    self._nodes.update(effect.nodes)
                    self._groups.update(effect.groups)
                    self.disturbed_s = monotonic()
                case Log():
                    log.log(effect.level, effect.text)

    def now_s(self) -> float:
        """Return the time that most nodes agree on. Let nothing fall due by it until `clock.agreed`."""
        return self.state.clock.now_s(monotonic())

    @property
    def may_expire(self) -> bool:
        return self.state.clock.agreed and self.state.settings_agreed and not self.state.halted

    @property
    def is_crowded(self) -> bool:
        """Whether work that nobody waits for must rest, so that room can be made."""
        return self.state.crowded or self.makes_room

    @property
    def witness(self) -> Witness:
        return Witness(self.commits.head.term_id, self.commits.head.commit)

    def open_ids(self) -> list[str]:
        """Return the ids of the rounds and uploads under way, as of the last heartbeat."""
        reported = (upload.id for upload in self._reported_uploads())
        return [*sorted(self._running), *self.leases.open_ids(), *reported]

    def _reported_uploads(self) -> Iterator[Upload]:
        live = (report for node, report in self.state.reports.items() if node not in self.state.down)
        return (upload for report in live for upload in report.uploads)

    @contextmanager
    def owner(self, known: str = "") -> Iterator[str]:
        """Yield an id, by default a new one, whose blobs are spared until the block ends."""
        self._running.add(owner := known or new_owner(self.commits.head.commit))
        try:
            yield owner
        finally:
            self._running.remove(owner)

    @property
    def disturbed(self) -> bool:
        return bool(self._nodes or self._groups)

    @property
    def disturbed_nodes(self) -> frozenset[str]:
        return frozenset(self._nodes)

    def has_moved(self, group: str) -> bool:
        """Whether it is among the groups that `take_disturbed` has yet to return."""
        return group in self._groups

    def take_disturbed(self) -> tuple[set[str], set[str]]:
        """Return the nodes and the groups whose copies may have changed since the last call."""
        found, self._nodes, self._groups = (self._nodes, self._groups), set(), set()
        return found
