"""What a coordinator knows of the cluster for one term: events in, effects out, and no I/O.

Anyone may read it. Only `apply` changes it, and only `term.py` calls that and performs the effects.
An event that is refused raises before anything has changed. The days are not here: see `store/index.py`.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from functools import lru_cache
from random import Random
from typing import assert_never

from msgspec.structs import replace

from hypersum.control.state import events
from hypersum.control.state.catalog_proof import UNPROVEN, newest
from hypersum.control.state.claims import Claims, key_of
from hypersum.control.state.clock import Clock
from hypersum.control.state.events import Effect, Event, Stage
from hypersum.control.state.fullness import Fullness, fullness
from hypersum.control.state.liveness import Liveness
from hypersum.control.state.silences import Silences
from hypersum.control.state.slot_plans import grown
from hypersum.control.state.slowness import Slowness
from hypersum.control.state.tables import Tables, under
from hypersum.errors import Unavailable
from hypersum.plan.bands import Shape
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Echo
from hypersum.protocol.placement import Layout
from hypersum.protocol.tls_names import key_host
from hypersum.protocol.view import Grant, View
from hypersum.protocol.watermark import Watermark
from hypersum.protocol.witness import Lineage, Witness

LINEAGE, WATERMARK, HALTED, SETTINGS = "state/lineage", "state/watermark", "state/halted", "settings"
PROVEN_AT = "state/proven-at"  # The first commit of the last term that had to prove the catalog.
MIGRATING = "the data of format 1 is being migrated. If that waits for a node, the coordinator's log says so"
# The operator's token may be one that a restored catalog lacks. It lasts under this name until the end.
INTERIM = "restoring/"


def speaks_truly(entries: Mapping[str, bytes]) -> bool:
    """Whether a saved catalog was proven, and not known to be an old one."""
    return UNPROVEN not in entries and set(under(entries, HALTED, str)) <= {"", MIGRATING}


def shape_of(settings: Settings) -> Shape:
    return Shape(tile_cells=settings.tile_cells, fan_in=settings.fan_in)


@lru_cache(maxsize=1)
def _by_clock(layout: Layout) -> Collection[list[str]]:
    """Group the nodes in service. One key has one vote, whatever machines its nodes say they are on."""
    clocks, by_host = defaultdict[str, list[str]](list), dict[str, str]()
    for member in (member for member in layout.members.values() if member.state == "in"):
        machine = layout.machine_of(member.id)
        if member.enrolled_s:
            machine = by_host.setdefault(key_host(member.address), machine)
        clocks[machine].append(member.id)
    return clocks.values()


class State:
    def __init__(
        self,
        entries: Mapping[str, bytes],
        start: Witness,
        own_settings: Settings,
        *,
        wall_s: float,
        steady_s: float,
        absent: str | None = None,
    ) -> None:
        """`absent` is the last coordinator, if that was another node. It is down until it answers."""
        self._tables = tables = Tables(entries, start)
        self.members: Mapping[str, api.Member] = tables.members
        self.groups: Mapping[str, api.Group] = tables.groups
        self.grants: Mapping[str, Grant] = tables.grants
        self.tokens_with = tables.tokens_with
        self.taps: Mapping[str, api.Tap] = tables.taps

        self._silences = Silences(entries, self.members)
        down = {node for node in self.members if node == absent}
        self._liveness = liveness = Liveness(steady_s, down, self._silences)
        self.reports: Mapping[str, api.NodeReport] = liveness.reports
        self.down: Set[str] = liveness.down
        self.quiet: Set[str] = liveness.quiet
        self.full: Set[str] = liveness.full
        self.misses: Mapping[str, int] = liveness.misses
        self.heard_s: Mapping[str, float] = liveness.heard_s
        self.silence_s = liveness.silence_s
        self.slowness = Slowness()

        self._ahead: dict[str, Echo] = {}
        self.ahead: Mapping[str, Echo] = self._ahead  # Of the nodes that saw commits which the catalog lacks.
        self._term_id, self._claims = start.term_id, Claims(entries)
        self.doubted: Set[str] = self._claims.doubted.keys()  # They say so too, unproven, and count as down.
        self._unaware: dict[str, str] = {}
        # Those whose disks, as of their last echo, saw none. Each has its `Echo.term_id`.
        self.unaware: Mapping[str, str] = self._unaware
        self.unproven, self.founded = UNPROVEN in entries, under(entries, UNPROVEN, bool) != [True]
        (self._proven_at,) = [start.commit] if self.unproven else under(entries, PROVEN_AT, int) or [0]
        (self.lineage,) = under(entries, LINEAGE, Lineage) or [Lineage()]
        (self.watermark,) = under(entries, WATERMARK, Watermark) or [Watermark()]
        (self.halted,) = under(entries, HALTED, str) or [""]
        (self.settings,) = under(entries, SETTINGS, Settings) or [own_settings]
        self.settings_agreed = SETTINGS in entries  # Until then they are this node's, and nothing expires.
        self.clock = Clock(wall_s, steady_s)
        self.fullness = Fullness()
        self.short_of_room = self.crowded = False  # As in that.
        self.closing = False  # Someone is waiting for a publication.
        self.stands_back = False  # Work that can wait does so: see `node/standing_back.py`.
        self.rebuilding = self.adding_much = False  # As in `CloseAwaited`.
        self.bands: tuple[tuple[str, tuple[bytes, ...]], ...] = ()  # As in `Heartbeat`.
        self._grown: Layout | None = None
        self._knows_all = self.halted != MIGRATING  # Or the first to join would get all the slots.

    @property
    def layout(self) -> Layout:
        return self._tables.layout

    @property
    def slow(self) -> Set[str]:
        return self.slowness.slow.keys()

    def has_quicker_standby(self, coordinator: str) -> bool:
        """Whether that node has been slow for too long, and a sound control node could take over now.

        One that has missed a heartbeat counts, since the coordinator's own link may be why.
        """
        if coordinator not in self.slowness.costly or self.halted or self.unproven or self.rebuilding:
            return False
        sound = self.reports.keys() - self.down - self.slow
        standbys = (node for node in sound if self.members[node].control and self.members[node].state == "in")
        return any(not self.reports[node].etcd_waiting for node in standbys)

    def is_asked_last(self, node: str) -> bool:
        return node in self.down or node in self.quiet or node in self.slow

    @property
    def honoured(self) -> tuple[Grant, ...]:
        return self._tables.honoured

    @property
    def taken_away(self) -> list[api.Member]:
        return self._tables.taken_away

    @property
    def listed_taps(self) -> Set[str]:
        """In the order of their names."""
        return self._tables.listed_taps

    @property
    def writers(self) -> dict[str, int]:
        """By tap, how many files it writes at once, if the operator has said. Any other has one writer."""
        return self._tables.writers

    def is_mirror(self, tap: str) -> bool:
        """Whether the tap's new uploads are counted inside their tunnel."""
        return bool((known := self._tables.taps.get(tap)) and known.mirror)

    @property
    def is_trusted(self) -> bool:
        """Whether the catalog is not known to be an old one."""
        return self.halted in ("", MIGRATING)

    @property
    def mostly_silent(self) -> bool:
        """Then the fault is more likely here, and the rest have no room. Retired nodes don't count."""
        serving = {node for node, member in self.members.items() if member.state == "in"}
        return 2 * len(self.down & serving) > len(serving)

    @property
    def forkable(self) -> int:
        """Until every node is heard, a lost history may rest on the journal from before this commit."""
        unheard = any(not m.drained and m.id not in self.reports for m in self.members.values())
        return self._proven_at if unheard or self.ahead else 0

    def view(self) -> View:
        """Return the newest cluster view, which may be told to others only after a flush."""
        return self._tables.view(self.lineage)

    def present(self) -> api.Roster:
        """Leave out the drained nodes that are off."""
        members = {
            node: member
            for node, member in self.members.items()
            if not member.drained or (node in self.reports and node not in self.down)
        }
        down, quiet = (frozenset(some & members.keys()) for some in (self.down, self.quiet - self.down))
        return api.Roster(tuple(members.values()), down, quiet)

    def forerunners(self, member: api.Member) -> list[api.Member]:
        """Return the other members that last had this one's address or disk, and aren't drained."""
        return self._tables.forerunners(member)

    def patience_s(self, node: str) -> float:
        """Return how much longer the node may be silent before it is given up on."""
        return self.settings.give_up_node_s - self._silences.seconds(node)

    def is_long_gone(self, node: str) -> bool:
        return node in self.down and self.patience_s(node) < 0

    def wished_settings(self) -> dict[str, Settings]:
        wishes = ((node, report.settings) for node, report in self.reports.items() if report.settings)
        return {node: wish for node, wish in wishes if self.members[node].control and node not in self.down}

    def require_all_copies(self, refs: Iterable[Ref]) -> None:
        """With few nodes up, a blob gets fewer copies. That won't do for one that can't be made again."""
        if any(len(ref.holders) < self.layout.copies for ref in refs):
            raise self.lack_of_copies()

    def lack_of_copies(self) -> Unavailable:
        apart = " that are kept apart" * (self.layout.zoned or self.layout.by_node is not self.layout)
        return Unavailable(
            f"too few nodes are up for {self.layout.copies} copies{apart}: see `hypersum health`"
        )

    def apply(self, event: Event, steady_s: float) -> list[Effect]:
        return list(self._effects(event, steady_s))

    def _effects(self, event: Event, steady_s: float) -> Iterable[Effect]:
        tables = self._tables
        match event:
            case events.Echoed():
                return self._on_echo(event.node, event.echo, steady_s)
            case events.EchoedAgain():
                return self._liveness.on_all_heard(event.nodes, steady_s)
            case events.TapHeard():
                return tables.on_tap_heard(event, self.clock.now_s(steady_s))
            case events.Missed():
                self._claims.doubted.pop(event.node, None)
                return self._liveness.on_miss(event.node, steady_s, event.patience_s)
            case events.Unasked():
                self._liveness.on_unasked(event.nodes, steady_s)
            case events.Late():
                self._liveness.on_late(event.node, steady_s)
            case events.BeatDue():
                return self._grow(Random(event.seed))
            case events.BeatEnded():
                return self._on_beat_end(event, steady_s)
            case events.Joined():
                return self._on_join(event, steady_s)
            case events.Remembered():
                return self._on_remembered(event)
            case events.DrainAsked():
                return tables.on_drain(event.node)
            case events.Emptied():
                return tables.put_member(replace(self.members[event.node], drained=True))
            # What is worked out from a halted catalog may lead to deleting the last copy of something.
            case events.SlotsPlanned():
                return tables.on_slots(event) if self.is_trusted else ()
            case events.StraysFound():
                return () if self.halted else tables.on_strays(event)
            case events.GroupAudited():
                return () if self.halted else tables.on_audit(event)
            case events.OwnersListed():
                return () if self.halted else self._raise_watermark(event)
            case api.SetTap():
                return tables.on_tap_set(event, self.clock.now_s(steady_s))
            case api.TakeTaps():
                return tables.on_taps_given(event.taps)
            case events.TokenMade():
                return tables.on_token(event.grant)
            case api.RevokeToken():
                return tables.on_revoke(event.name)
            case events.Founded() if not self.founded:
                self.founded = True
                return [Stage({UNPROVEN: False})]
            case events.Founded():
                pass
            case events.ClaimsTrusted():
                return self._claims.on_trusted()
            case events.Proven():
                self.unproven, self.founded = False, True
                return [Stage({PROVEN_AT: self._proven_at}, [UNPROVEN])]
            case events.Resumed():
                return self._on_resume(event) if self.halted == event.reason else ()
            case events.CloseAwaited():
                self.closing, self.rebuilding = event.awaited, event.rebuilding
                self.adding_much, self.stands_back = event.adding_much, event.stands_back
            case events.BandsCut():  # Around midnight, two days take files.
                other = [pair for pair in self.bands if pair[0] != event.day][-1:]
                self.bands = *other, (event.day, event.starts)
            case _:
                assert_never(event)
        return ()

    def _on_echo(self, node: str, echo: Echo, steady_s: float) -> Iterator[Effect]:
        if echo.report.disk != (member := self.members[node]).disk:
            return  # Another disk has taken its id since this heartbeat left.
        self._claims.doubted.pop(node, None)
        if echo.ahead > self.lineage.forgotten or self.lineage.has_skipped(echo.witness, echo.written):
            if not self._believes(member, echo):
                self._claims.doubted[node] = key_of(member)
                yield from self._liveness.on_unfit(node, "it tells of a lost commit that it can't prove")
                return
            self._ahead[node] = echo
            self._unaware.pop(node, None)
        else:
            self._unaware[node] = echo.term_id
            if echo.keeps_proofs:
                self._claims.on_following(node)
            for tokens in echo.of_halts:
                yield from self._tables.take_revocations(tokens)
        self.clock.heard(node, echo.report.clock_s, steady_s)
        self.slowness.on_report(node, echo.report.probes_s)
        yield from self._liveness.on_report(node, echo.report, steady_s)
        if member.state == "out" and not echo.report.is_stuck:
            yield from self._tables.put_member(replace(member, state="in"))

    def _believes(self, member: api.Member, echo: Echo) -> bool:
        """Once the catalog is in doubt anyway, every claim counts, since it makes a restore more careful."""
        if self._ahead or not (self.is_trusted and self.founded) or self._claims.is_believed(member):
            return True
        return bool((proof := echo.proof) and self.lineage.lacks(proof.witness, proof.written, self._term_id))

    def _on_join(self, joined: events.Joined, steady_s: float) -> Iterator[Effect]:
        replaced = [old for old in joined.replaces if old in self.down]
        member, restarted = joined.call.member, joined.call.restarted or bool(replaced)
        before = self.members.get(member.id)
        self._claims.on_join(member.id)
        if before and before.state == "out":  # Only an echo shows that it can be called again.
            yield from self._tables.put_member(replace(member, state="out"))
        else:
            # A drained node goes back into service when it is started again.
            if not before or before.state != "draining" or restarted:
                yield from self._tables.put_member(member)
            if not before or restarted or before.disk != member.disk:
                yield from self._liveness.on_heard(member.id, steady_s)
        for old in replaced:
            yield from self._tables.replace_member(old, member.id)

    def _on_remembered(self, remembered: events.Remembered) -> Iterator[Effect]:
        self._knows_all = True
        for member in remembered.members:
            if not self.forerunners(member):  # Otherwise a new machine has taken its address.
                yield from self._tables.put_member(member)

    def _grow(self, random: Random) -> Iterator[Effect]:
        """Before a heartbeat, so that a node which has had one has somewhere to write."""
        if self.layout is not self._grown and self.is_trusted and self._knows_all:
            for group in grown(self.layout, lambda: random.randbytes(5).hex()):
                yield from self._tables.put_group(group)
            self._grown = self.layout

    def _on_beat_end(self, beat: events.BeatEnded, steady_s: float) -> Iterator[Effect]:
        """Take the time and the room from most of the cluster, and the settings from most control nodes."""
        if self.ahead and self.is_trusted:
            commit, node = max((echo.ahead, node) for node, echo in self.ahead.items())
            self.halted = (
                f"the catalog has gone backwards: node {node} saw commit {commit}, which it lacks. "
                "Mount any disk that is unmounted, and start every node that can be started. "
                "If it is still halted, run `hypersum cluster restore`"
            )
            yield Stage({HALTED: self.halted})
        if (last := newest(self.ahead.values())) and last.tokens:
            self._tables.honour_admins(last.tokens.admins)
        self.fullness = fullness(self.layout, self.reports)
        self.short_of_room, self.crowded = self.fullness.short, self.fullness.crowded
        self.clock.settle(_by_clock(self.layout))
        yield from self._claims.on_beat_end(self.members.values())
        self._liveness.on_beat_end(self.members.values(), steady_s)
        yield from self.slowness.on_beat_end(self.down, steady_s, is_busy=beat.is_busy)
        yield from self._silences.save(self.settings.give_up_node_s)
        if self.halted:
            return
        # During a grow there are more of them than this node's own file names.
        listed = sum(member.control and not member.drained for member in self.members.values())
        wishes = self.wished_settings()
        voters = max(beat.control_count, listed, len(wishes), *(self.reports[n].etcd_members for n in wishes))
        for settings, count in Counter(wishes.values()).items():
            if 2 * count > voters and (settings != self.settings or not self.settings_agreed):
                self.settings, self.settings_agreed = settings, True
                yield Stage({SETTINGS: settings})
        gone = [n for n in self.down if self.members[n].state == "in" and self.is_long_gone(n)]
        for node in sorted(gone) if gone and not self.mostly_silent else ():
            yield from self._tables.put_member(replace(self.members[node], state="out"))

    def _raise_watermark(self, listed: events.OwnersListed) -> Iterator[Effect]:
        self.watermark = self.watermark.raised(listed.floor, listed.open_ids)
        yield Stage({WATERMARK: self.watermark})

    def _on_resume(self, resumed: events.Resumed) -> Iterator[Effect]:
        for name in [name for name in self.grants if name.startswith(INTERIM)]:
            yield from self._tables.drop_token(name)
        self.halted = MIGRATING if resumed.migration_owed else ""
        yield Stage({HALTED: self.halted})
