"""Lets published captures go early, once the disks have stayed full and all else has gone.

The janitor drives it. `control/audit/room_estimates.py` does its sums, and `room_requests.py`
has the files that wait for room.
"""

from collections import Counter
from collections.abc import Callable, Collection
from math import inf
from time import monotonic

from hypersum.control.audit import room_estimates
from hypersum.control.audit.findings import Redundancy
from hypersum.control.audit.index_loader import CatalogReader
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.term import Term
from hypersum.control.upkeep import expiry
from hypersum.control.upkeep.room_requests import RoomRequests
from hypersum.errors import HypersumError
from hypersum.plan.day import Day
from hypersum.protocol import volumes
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import WantRoom
from hypersum.store.index import DayIndex
from hypersum.store.journal import Journal

CROWDED_S = 10.0  # Captures go early only if the disks stay full this long after all else has gone.
BLOCKED_S = 30.0  # An obstacle that has lasted so long may last for hours.
SHORT_PASSES = 3  # One audit may not have seen the latest parts of uploads.


class RoomMaker:
    def __init__(
        self,
        term: Term,
        index: DayIndex,
        journal: Journal,
        rounds: Rounds,
        reader: CatalogReader,
        redundancy: Redundancy,
    ) -> None:
        self._term, self._state, self._index, self._journal = term, term.state, index, journal
        self._rounds, self._reader, self._redundancy = rounds, reader, redundancy
        self.requests = RoomRequests(term.state, index, self._why_no_room, lambda: self._lasting_obstacle)
        self.litter = Counter[str]()  # By node, as the audits last saw it.
        self.is_letting_go = False  # Captures have expired, and no audit has yet counted them as litter.
        self._short_passes = 0  # In a row, after which more than garbage had left too little room.
        self._roomy_s = self._clear_s = monotonic()
        self._lasting_obstacle, self._was_crowded = "", False
        term.has_captures_to_expire = self._has_captures_to_expire

    @property
    def is_short(self) -> bool:
        return self._state.short_of_room or bool(self.requests.largest())

    @property
    def _brief_garbage(self) -> Counter[str]:
        sizes = self.litter + Counter(volumes.passing(self._state.reports))
        if not room_estimates.are_stalled(self._state, self._redundancy.troubles.values(), sizes):
            sizes.update(self._redundancy.extra_bytes)
        return sizes

    @property
    def _garbage(self) -> Counter[str]:
        """What will go by itself, and so must cost nothing that would last."""
        return self._brief_garbage + Counter({n: r.scratch_bytes for n, r in self._state.reports.items()})

    def watch(self) -> None:
        """At every tick, since a reason to keep the captures may pass between two audits.

        It looks at the disks only once their reports, or a sender, have said that room is short.
        """
        if not (obstacle := self._obstacle() if self.is_short else ""):
            self._clear_s = monotonic()
        self._lasting_obstacle = obstacle if monotonic() > self._clear_s + BLOCKED_S else ""
        self._term.makes_room = bool(self.requests.largest()) and not obstacle
        layout = self._state.layout
        if self._term.is_crowded and not self._was_crowded and layout.by_node is not layout:
            self._journal.condense()  # Moving copies apart and back has made it longer: see `spreading.py`.
        self._was_crowded = self._term.is_crowded
        if not self._term.is_crowded or self.why_captures_stay():
            self.wait_afresh()

    def wait_afresh(self) -> None:
        """What has just been let go may be room enough."""
        self._roomy_s = monotonic()

    def size_reserves(self) -> None:
        days = [day for day in self._index.unsettled_days.values() if day.expired < day.published]
        stored = {day.day: self._redundancy.stored_bytes(day.day) for day in days}
        # Missing copies count, or the room would shrink with the very loss that it is kept for.
        sizes = [(own[0], own[1] + self._redundancy.lacking_bytes[name]) for name, own in stored.items()]
        self._term.repair_share = room_estimates.repair_share(self._state, sizes)
        self._term.owed_share = room_estimates.owed_share(self._state, days, self._redundancy)

    def note_routine_pass(self) -> None:
        state, file = self._state, self.requests.largest()
        lacks = room_estimates.is_short(state, self._garbage) or (
            file and not room_estimates.would_make_room(state, self._garbage, file)
        )
        self._short_passes = self._short_passes + 1 if lacks and not self._passing_cause() else 0

    def settings(self) -> Settings:
        """Return those by which replaced snapshots and versions go now."""
        if not self.is_short:
            return self._state.settings
        is_sure = self._short_passes >= SHORT_PASSES and not self._passing_cause()
        return expiry.hastened(self._state.settings, versions=is_sure)

    def require_room_to_rebuild(self, day: Day) -> None:
        """Its packets alone might fit. They would then stop the uploads, and leave no room for its bytes."""
        size, free = self._redundancy.usage(day).matrix_bytes, volumes.free_shares(self._state.reports)
        if size > sum(free.values()) and day.publication:
            raise HypersumError(
                f"the disks have no room for a second version of {day.day}, with its bytes and services: "
                "add nodes, or free space with `hypersum delete`"
            )

    def _passing_cause(self) -> str:
        """Return why the disks may hold more than they will, though it is no garbage."""
        if fault := room_estimates.fault(self._term, self._redundancy):
            return fault
        rebuilt = min((name for name, day in self._index.open_days.items() if day.draft), default="")
        return rebuilt and f"{rebuilt} is being rebuilt"

    def _obstacle(self) -> str:
        if not self._term.may_expire:
            return "the catalog is halted, or the nodes disagree on the time or the settings"
        if cause := self._passing_cause():
            return cause
        if self._reader.unread_ledgers:
            return f"the receipts of {min(self._reader.unread_ledgers)} can't be read"
        return ""

    def why_captures_stay(self) -> str:
        """On full disks, return why no published capture may go early, if none may."""
        state, redundancy, days = self._state, self._redundancy, self._index.unsettled_days.values()
        if obstacle := self._obstacle():
            return obstacle
        if not ((file := self.requests.largest()) or state.crowded):
            return state.fullness.why_roomy
        if not self._rounds.is_idle or self._rounds.ended:
            return "a day is being added up"
        if room_estimates.would_make_room(state, self._garbage, file):
            return "garbage goes first, as do surplus copies and the parts of files that aren't acknowledged"
        if self._index.has_superseded or expiry.pruned(days, inf, state.settings, redundancy.is_redundant):
            return "replaced snapshots and appends go first"
        if not room_estimates.would_make_room(state, self._all_that_could_go(), file):
            return "that might make no room, as when `disk_bytes` is below what the disks hold"
        return ""

    def _unspared(self, spared: Collection[str]) -> list[Day]:
        return [day for name, day in self._index.unsettled_days.items() if name not in spared]

    def _expirable(
        self, is_redundant: Callable[[Day], bool], spared: Collection[str]
    ) -> tuple[list[Day], list[int]]:
        """Return the days whose captures could go early, and the bytes that are freed up to each."""
        days = expiry.expired(self._unspared(spared), inf, is_redundant, now_s=self._term.now_s())
        return days, self._redundancy.freed_bytes([day.day for day in days])

    def _all_that_could_go(self, spared: Collection[str] = ()) -> dict[str, float]:
        days = expiry.overdue(self._unspared(spared), inf, now_s=self._term.now_s())
        sizes = self._redundancy.freed_bytes([day.day for day in days])
        return room_estimates.freed(self._state, self._garbage, max(sizes, default=0))

    def _days_to_go(self, is_sound: Callable[[Day], bool]) -> list[Day]:
        days, sizes = self._expirable(is_sound, self.requests.spared())
        return days[: room_estimates.days_to_go(self._state, self._garbage, sizes, self.requests.largest())]

    def _has_captures_to_expire(self) -> bool:
        """Whether room can be made without adding any more days' bytes first."""
        return bool(self._days_to_go(lambda day: day.day not in self._redundancy.damaged_days()))

    def _why_no_room(self, file: WantRoom, spared: Collection[str]) -> str:
        if self.is_letting_go:
            return ""
        away = room_estimates.absent(self._state)
        if room_estimates.would_make_room(self._state, self._brief_garbage, file, away):
            return ""
        if room_estimates.would_make_room(self._state, self._garbage, file, away):
            return "only readers' scratch keeps it out, which goes when they end"
        if machine := room_estimates.displaced(self._term):
            return machine  # That may last for days, in which a watcher should send its other files.
        if not room_estimates.would_make_room(self._state, self._all_that_could_go(), file):
            return "it wouldn't fit even without the published captures"
        if spared and not room_estimates.would_make_room(self._state, self._all_that_could_go(spared), file):
            return f"the captures of {min(spared)} must stay, to be compared with a file that waits"
        sizes = self._expirable(lambda _: True, spared)[1]
        return room_estimates.odd_machine(self._state, file) or room_estimates.small_holder(
            self._state, self._garbage, sizes, file
        )

    @property
    def _has_waited(self) -> bool:
        return monotonic() > self._roomy_s + CROWDED_S and self._term.is_crowded

    async def days_to_expire(self) -> list[Day]:
        """Return the oldest published days without their captures, up to the first that will make room."""
        if self._has_waited:
            await self._journal.secure()  # Without it, nothing would be deleted.
        if not self._has_waited or self._redundancy.sections_to_audit or self.why_captures_stay():
            return []
        if self.requests.largest() != self.requests.largest(self._roomy_s + CROWDED_S):
            return []  # Its sender has yet to show that it still waits.
        days = self._days_to_go(self._redundancy.is_redundant)
        # They go together, since the wait begins afresh once any has gone.
        return days if self._redundancy.are_read([self._index.day(day.day) for day in days]) else []
