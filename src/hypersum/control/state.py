"""What a coordinator holds in memory for one term: the catalog's contents, and who is alive."""

import logging
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from hypersum.errors import Unavailable
from hypersum.node.storage import Storage
from hypersum.plan import records
from hypersum.plan.bands import Shape
from hypersum.plan.receipt import Ref
from hypersum.protocol import api
from hypersum.protocol.bulletin import Bulletin, Grant
from hypersum.protocol.config import Settings
from hypersum.protocol.horizon import Horizon
from hypersum.protocol.placement import Layout
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout
from hypersum.store.blobs import new_owner
from hypersum.store.books import Books
from hypersum.store.commits import Commits

T = TypeVar("T")
log = logging.getLogger(__name__)

LINEAGE, HORIZON, HALTED = "state/lineage", "state/horizon", "state/halted"
MEMBERS, TOKENS, TAPS = "member/", "token/", "tap/"


def shape_of(settings: Settings) -> Shape:
    return Shape(tile_cells=settings.tile_cells, fan_in=settings.fan_in)


class State:
    def __init__(self, storage: Storage, commits: Commits, entries: dict[str, bytes]) -> None:
        def under(prefix: str, kind: type[T]) -> dict[str, T]:
            keys = sorted(key for key in entries if key.startswith(prefix))
            return {key.removeprefix(prefix): records.decode(entries[key], kind) for key in keys}

        self.storage, self.follower, self.settings, self.commits = (
            storage,
            storage.follower,
            storage.settings,
            commits,
        )
        days = layout.days({key: data for key, data in entries.items() if key.startswith(layout.DAYS)})
        self.books = Books(commits, days, storage.part)
        self.members = {member.id: member for member in under(MEMBERS, api.Member).values()}
        self.grants = {grant.token.name: grant for grant in under(TOKENS, Grant).values()}
        self.taps = under(TAPS, api.Tap)
        self.lineage = under(LINEAGE, Lineage)[""]
        self.horizon = under(HORIZON, Horizon).get("", Horizon())
        self.halted = under(HALTED, str).get("", "")
        self.reports: dict[str, api.NodeReport] = {}
        self.down: set[str] = set()
        self.quiet: set[str] = set()  # Missed the last pulse, so they are asked last and not waited for.
        self.running: set[str] = set()  # Ids of this coordinator's own rounds.
        self.disturbances = 0  # Goes up whenever copies may have gone missing.
        self._numbers = {node: number for number, node in enumerate(self.members)}
        self._stamps = dict.fromkeys(self.members, 0)
        self._next_bulletin = 0
        self._bulletin: Bulletin | None = None
        self._layout: Layout | None = None

    @classmethod
    async def load(cls, storage: Storage, commits: Commits) -> "State":
        entries: dict[str, bytes] = {}
        for prefix in "state/", MEMBERS, TOKENS, TAPS, layout.DAYS:
            entries |= await commits.catalog.read(prefix)
        return cls(storage, commits, entries)

    @property
    def witness(self) -> Witness:
        return Witness(self.commits.head.reign, self.commits.head.commit)

    @property
    def layout(self) -> Layout:
        self._layout = self._layout or Layout(tuple(self.members.values()))
        return self._layout

    @property
    def listed_taps(self) -> list[str]:
        return sorted(tap.name for tap in self.taps.values() if tap.listed)

    @property
    def crowded(self) -> bool:
        """Whether the cluster as a whole is short of room, and not just a node or two."""
        return 3 * sum(report.full for report in self.reports.values()) > len(self.layout.ring)

    def bulletin(self) -> Bulletin:
        """Return the newest bulletin, which may be told to others only after a flush."""
        if self._bulletin is None:
            self._bulletin = Bulletin(
                f"{self.commits.head.reign}-{self._next_bulletin}",
                tuple(self.members.values()),
                tuple(self.grants.values()),
                self.lineage,
                tuple(self._stamps.values()),
            )
            self._next_bulletin += 1
        return self._bulletin

    def present(self) -> api.Roster:
        """Leave out the drained nodes that are off. They are members only to name their heirs."""
        members = {
            node: member
            for node, member in self.members.items()
            if not member.drained or (node in self.reports and node not in self.down)
        }
        return api.Roster(tuple(members.values()), frozenset(self.down & members.keys()))

    def require_all_copies(self, refs: Iterable[Ref]) -> None:
        """With few nodes up, a blob gets fewer copies. That won't do for one that can't be made again."""
        if any(len(ref.holders) < self.layout.copies for ref in refs):
            raise Unavailable(f"too few nodes are up for {self.layout.copies} copies: see `hypersum health`")

    def open_ids(self) -> list[str]:
        """Return the ids of the rounds and uploads under way, as of the last heartbeat."""
        live = (report for node, report in self.reports.items() if node not in self.down)
        return [*self.running, *(upload.id for report in live for upload in report.uploads)]

    @contextmanager
    def owner(self) -> Iterator[str]:
        """Yield an id whose blobs are spared until the block ends."""
        self.running.add(owner := new_owner(self.commits.head.commit))
        try:
            yield owner
        finally:
            self.running.remove(owner)

    def put_member(self, member: api.Member) -> None:
        if member != self.members.get(member.id):
            log.info("node %s is %s", member.id, "drained" if member.drained else member.state)
            # The key keeps the order of joining, which placement relies on.
            number = self._numbers.setdefault(member.id, len(self._numbers))
            self.members[member.id], self._bulletin, self._layout = member, None, None
            self._stamps[member.id] = self._next_bulletin
            self.disturbances += not member.drained
            self.commits.stage({f"{MEMBERS}{number:06}": member})

    def put_grant(self, name: str, grant: Grant | None) -> None:
        key = f"{TOKENS}{name}/"  # With the slash, deleting the prefix deletes one token.
        if grant:
            self.grants[name] = grant
            self.commits.stage({key: grant})
        else:
            del self.grants[name]
            self.commits.stage({}, [key])
        self._bulletin = None

    def put_tap(self, tap: api.Tap) -> None:
        self.taps[tap.name] = tap
        self.commits.stage({TAPS + tap.name: tap})

    def put_horizon(self, horizon: Horizon) -> None:
        self.horizon = horizon
        self.commits.stage({HORIZON: horizon})

    def put_halted(self, reason: str, lineage: Lineage) -> None:
        self.halted, self.lineage, self._bulletin = reason, lineage, None
        self.commits.stage({HALTED: reason, LINEAGE: lineage})
