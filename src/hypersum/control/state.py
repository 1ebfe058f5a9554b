"""What a coordinator knows of the cluster for one term: its members, placement, settings and tokens.

Others read the attributes, and change them only through the methods, which stage the same change
in the catalog. The days are not here: see `store/index.py`.
"""

import logging
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from time import monotonic
from typing import TypeVar

from msgspec.structs import replace

from hypersum.control.clock import Clock
from hypersum.control.leases import LEASES, Leases
from hypersum.errors import Unavailable
from hypersum.node.label import incarnation_of
from hypersum.node.storage import Storage
from hypersum.plan import records
from hypersum.plan.bands import Shape
from hypersum.plan.receipt import Ref
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.placement import Layout
from hypersum.protocol.view import Grant, View
from hypersum.protocol.watermark import Watermark
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.blobs import new_owner
from hypersum.store.commits import Commits

T = TypeVar("T")
log = logging.getLogger(__name__)

LINEAGE, WATERMARK, HALTED = "state/lineage", "state/watermark", "state/halted"
MEMBERS, GROUPS, TOKENS, TAPS, SETTINGS = "member/", "group/", "token/", "tap/", "settings"
MIGRATING = "the data of format 1 is being migrated. If that waits for a node, the coordinator's log says so"
PREFIXES = "state/", MEMBERS, GROUPS, TOKENS, TAPS, SETTINGS, LEASES


def shape_of(settings: Settings) -> Shape:
    return Shape(tile_cells=settings.tile_cells, fan_in=settings.fan_in)


def _under(entries: Mapping[str, bytes], prefix: str, kind: type[T]) -> list[T]:
    return [records.decode(entries[key], kind) for key in sorted(entries) if key.startswith(prefix)]


def _places(member: api.Member) -> tuple[str, ...]:
    return (member.address, incarnation_of(member.disk)) if member.disk else (member.address,)


class State:
    def __init__(self, storage: Storage, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self.storage, self.follower, self.commits = storage, storage.follower, commits
        self.members = {member.id: member for member in _under(entries, MEMBERS, api.Member)}
        self.groups = {group.id: group for group in _under(entries, GROUPS, api.Group)}
        self.grants = {grant.token.name: grant for grant in _under(entries, TOKENS, Grant)}
        self.taps = {tap.name: tap for tap in _under(entries, TAPS, api.Tap)}
        (self.lineage,) = _under(entries, LINEAGE, Lineage) or [Lineage()]
        (self.watermark,) = _under(entries, WATERMARK, Watermark) or [Watermark()]
        (self.halted,) = _under(entries, HALTED, str) or [""]
        stored = _under(entries, SETTINGS, Settings)
        self.settings = stored[0] if stored else storage.settings.shared()
        self.settings_agreed = bool(stored)  # Until then they are only this node's, and nothing expires.
        self.leases = Leases(commits, entries)
        self.clock = Clock(time.time(), monotonic())
        self.reports: dict[str, api.NodeReport] = {}
        self.down: set[str] = set()
        self.quiet: set[str] = set()  # Missed the last heartbeat, so they are asked last and not waited for.
        self.full: set[str] = set()  # They take no uploads, for lack of room or a disk that fails.
        self.short_of_room = False  # A third of the disks are full, or so many that uploads have stopped.
        self.crowded = False  # Most are, and the others can't take an upload between them.
        self.closing = False  # Someone is waiting for a publication.
        self.bands: tuple[tuple[str, tuple[bytes, ...]], ...] = ()  # As in `Heartbeat`.
        self._places = {p: m.id for m in self.members.values() if not m.drained for p in _places(m)}
        self._running: set[str] = set()  # Ids of this coordinator's own rounds and writes.
        self._disturbed: set[str] = set()
        self._regrouped: set[str] = set()
        # Each heartbeat commits at least once and makes at most one view, so no earlier one is this high.
        self._number = commits.head.commit + 1
        self._view: View | None = None
        self._layout: Layout | None = None

    @classmethod
    async def load(cls, storage: Storage, commits: Commits) -> "State":
        entries: dict[str, bytes] = {}
        for prefix in PREFIXES:
            entries |= await commits.catalog.read(prefix)
        return cls(storage, commits, entries)

    def now_s(self) -> float:
        """Return the time that most nodes agree on. Let nothing fall due by it until `clock.agreed`."""
        return self.clock.now_s(monotonic())

    @property
    def witness(self) -> Witness:
        return Witness(self.commits.head.term_id, self.commits.head.commit)

    @property
    def layout(self) -> Layout:
        self._layout = self._layout or Layout(self.members.values(), self.groups.values())
        return self._layout

    @property
    def listed_taps(self) -> list[str]:
        return sorted(tap.name for tap in self.taps.values() if tap.listed)

    def view(self) -> View:
        """Return the newest cluster view, which may be told to others only after a flush."""
        if self._view is None:
            tables = tuple(self.members.values()), tuple(self.groups.values()), tuple(self.grants.values())
            self._view = View(self.commits.head.term_id, self._number, *tables, self.lineage).sealed()
            self._number += 1
        return self._view

    def present(self) -> api.Roster:
        """Leave out the drained nodes that are off."""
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
        return [
            *self._running,
            *self.leases.open_ids(),
            *(upload.id for report in live for upload in report.uploads),
        ]

    @contextmanager
    def owner(self, known: str = "") -> Iterator[str]:
        """Yield an id, by default a new one, whose blobs are spared until the block ends."""
        self._running.add(owner := known or new_owner(self.commits.head.commit))
        try:
            yield owner
        finally:
            self._running.remove(owner)

    def take_disturbed(self) -> tuple[set[str], set[str]]:
        """Return the nodes and the groups whose copies may have changed since the last call."""
        found, self._disturbed, self._regrouped = (self._disturbed, self._regrouped), set(), set()
        return found

    @property
    def disturbed(self) -> bool:
        return bool(self._disturbed or self._regrouped)

    def note_report(self, node: str, report: api.NodeReport) -> None:
        before, self.reports[node] = self.reports.get(node), report
        if not before or (before.boot, before.damaged, before.failing) != (
            (report.boot, report.damaged, report.failing)
        ):
            self._disturbed.add(node)
        (self.full.add if report.full or report.failing else self.full.discard)(node)
        self.clock.heard(node, report.clock_s, monotonic())
        self.note_up(node)

    def note_up(self, node: str) -> None:
        self.quiet.discard(node)
        if node in self.down:
            log.info("node %s is up", node)
            self.down.remove(node)
            self._disturbed.add(node)

    def note_quiet(self, node: str) -> None:
        self.quiet.add(node)

    def note_down(self, node: str) -> None:
        if node in self.members and node not in self.down:
            self.down.add(node)
            self._disturbed.add(node)

    def note_bands(self, day: str, starts: tuple[bytes, ...]) -> None:
        """Around midnight, two days take files."""
        other = [pair for pair in self.bands if pair[0] != day][-1:]
        self.bands = *other, (day, starts)

    def note_closing(self, closing: bool) -> None:
        self.closing = closing

    def weigh_reports(self) -> None:
        """Take the time and the room from most nodes in service, and the settings from most control nodes."""
        ring, full = self.layout.ring, {node for node in self.full if self.reports[node].full}
        roomy = [member for member in ring if member.id not in full]
        stopped = len(roomy) < len(ring) and not self.layout.is_safe(roomy)
        self.short_of_room = stopped or 3 * len(roomy) <= 2 * len(ring)
        self.crowded = stopped and 2 * len(roomy) < len(ring)
        self.clock.settle([node for node, member in self.members.items() if member.state == "in"])
        for settings, count in Counter(self.wished_settings().values()).items():
            if 2 * count > self.follower.control_count and not self.halted:
                self._put_settings(settings)

    def wished_settings(self) -> dict[str, Settings]:
        return {n: r.settings for n, r in self.reports.items() if r.settings and n not in self.down}

    def _put_settings(self, settings: Settings) -> None:
        if settings != self.settings or not self.settings_agreed:
            self.settings, self.settings_agreed = settings, True
            self.commits.stage({SETTINGS: settings})

    def forerunners(self, member: api.Member) -> list[api.Member]:
        """Return the other members that last had this one's address or disk, and aren't drained."""
        others = {self._places.get(place, member.id) for place in _places(member)} - {member.id}
        found = (self.members[node] for node in sorted(others))
        return [old for old in found if not old.drained and set(_places(old)) & set(_places(member))]

    def put_member(self, member: api.Member) -> None:
        before = self.members.get(member.id)
        if not before or replace(member, changed=before.changed) != before:
            log.info("node %s is %s", member.id, "drained" if member.drained else member.state)
            self.members[member.id] = member = replace(member, changed=self._number)
            self._view = self._layout = None
            self._disturbed.add(member.id)
            self._places |= dict.fromkeys(() if member.drained else _places(member), member.id)
            self.commits.stage({MEMBERS + member.id: member})

    def put_group(self, group: api.Group) -> None:
        before = self.groups.get(group.id)
        self.groups[group.id] = group = replace(group, changed=self._number)
        self._view = self._layout = None
        if not before or before.nodes != group.nodes or not set(group.leaving) <= set(before.leaving):
            self._regrouped.add(group.id)
        self.commits.stage({GROUPS + group.id: group})

    def put_grant(self, name: str, grant: Grant | None) -> None:
        key = f"{TOKENS}{name}/"  # With the slash, deleting the prefix deletes one token.
        if grant:
            self.grants[name] = grant
            self.commits.stage({key: grant})
        else:
            del self.grants[name]
            self.commits.stage({}, [key])
        self._view = None

    def put_tap(self, tap: api.Tap) -> None:
        self.taps[tap.name] = tap
        self.commits.stage({TAPS + tap.name: tap})

    def put_watermark(self, watermark: Watermark) -> None:
        self.watermark = watermark
        self.commits.stage({WATERMARK: watermark})

    def put_halted(self, reason: str, lineage: Lineage) -> None:
        self.halted, self.lineage, self._view = reason, lineage, None
        self.commits.stage({HALTED: reason, LINEAGE: lineage})
