"""Which days may lack acknowledged captures, because an operator went on without proof that none was lost."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from hypersum.control.state.catalog_proof import unheard_witnesses
from hypersum.control.state.term import Term
from hypersum.periods import start_s
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol.api import Member

DOUBT = "doubt"  # That of a restore, which stays.
UNHEARD = "doubt/"  # Those that last until the nodes which were given up are heard.
ENDED = "doubt-ended/"  # Before the id of such a one. An archive can then tell it from one that is forgotten.


class Doubt(Struct, frozen=True):
    at_s: float = 0
    epoch: int = 0
    members: tuple[Member, ...] = ()  # The cluster as it then was.
    unheard: frozenset[str] = frozenset()
    parted: int = 0  # A history that the unheard nodes know would have left this one after that commit.

    @property
    def id(self) -> str:
        return f"{self.epoch}-{int(self.at_s * 1000)}"

    def covers(self, day: Day) -> bool:
        existed = start_s(day.day) <= self.at_s or 0 < day.first_received_s <= self.at_s
        return existed and day.last_deletion < self.epoch


class Doubts:
    def __init__(self, term: Term, entries: Mapping[str, bytes]) -> None:
        self._term, self._state = term, term.state
        self._doubts = {k: records.decode(v, Doubt) for k, v in entries.items() if not k.startswith(ENDED)}
        self.ended = tuple(key.removeprefix(ENDED) for key in entries if key.startswith(ENDED))

    def covers(self, day: Day) -> bool:
        return day.doubtful or any(doubt.covers(day) for doubt in self._doubts.values())

    def until_heard(self, day: Day) -> tuple[str, ...]:
        """Return the ids of the doubts that cover it, if the return of nodes can lift them all."""
        own = [one for one in self._doubts.values() if one.covers(day)]
        will_last = day.doubtful or not all(one.unheard for one in own)
        return () if will_last else tuple(sorted(one.id for one in own))

    def covers_copy(self, day: Day, made_s: float) -> bool:
        """Whether a matrix of that time is older than a doubt that a deletion has ended."""
        undeleted = Day(day.day, first_received_s=made_s)
        later = (doubt for doubt in self._doubts.values() if made_s <= doubt.at_s and not doubt.covers(day))
        return made_s <= day.doubted_s or any(doubt.covers(undeleted) for doubt in later)

    def add(self, members: Collection[Member]) -> None:
        """Note that the catalog serves though some of these have not been heard."""
        unheard = frozenset(member.id for member in members) - self._state.reports.keys()
        epoch = self._term.witness.commit + 1
        parted = max((end.commit for end in self._state.lineage.ends), default=epoch)
        doubt = Doubt(self._term.now_s(), epoch, tuple(members), unheard, parted)
        self._doubts[key := f"{UNHEARD}{epoch}/"] = doubt
        self._term.commits.stage({key: doubt})

    @property
    def may_be_lifted(self) -> bool:
        return any(doubt.unheard for doubt in self._doubts.values())

    def lift(self) -> None:
        """Drop those whose nodes are back, with their own disks, and have not objected."""
        state = self._state
        for key, doubt in list(self._doubts.items()):
            # A node can't object to commits that the lineage has forgotten.
            if doubt.unheard and not state.ahead and state.lineage.forgotten < doubt.parted:
                disks = {report.disk for report in state.reports.values()}
                heard = {m.id for m in doubt.members if m.id not in doubt.unheard or m.disk in disks}
                if not unheard_witnesses(doubt.members, heard):
                    del self._doubts[key]
                    self.ended += (doubt.id,)
                    self._term.commits.stage({ENDED + doubt.id: Doubt()}, [key])
