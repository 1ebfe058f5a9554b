"""The public HTTP API's messages. Any node takes any of them, over TLS, with a bearer token.

    POST /v1/<call>                         a `Call` below as JSON, named in kebab case -> its reply
    PUT  /v1/captures/<tap>/<file>          a capture -> `Ack`
    GET  /v1/blobs/<blob>?offset=&size=     those bytes; with &lo=&hi= (hex), a slice of that tile
    POST /v1/captures                       a `Stored` as JSON -> the capture as it was sent

A failure is `{"error": message}` with the status of its class in `errors`. Every call may be
repeated safely, and answers or fails with Unavailable within `CALL_S`.
"""

import re
from typing import Annotated, ClassVar, Generic, Literal, Self, TypeVar

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

from hypersum.plan.day import Snapshot
from hypersum.plan.first_close import FirstClose
from hypersum.plan.manifest import DayInfo, Measured, Part
from hypersum.protocol.config import Settings
from hypersum.protocol.copies import DayUsage, Upkeep
from hypersum.protocol.listing import Listed
from hypersum.protocol.witness import Witness

R = TypeVar("R")

CALL_S = 5.0
STAMP_S = 30.0  # A `Change` takes effect within this time of its stamp, or never.
UNDECIDED = "may or may not have taken effect"  # In the refusal of a `Change` that spans a restore.
DISK_HEADER = "Hypersum-Disk"  # A request with `Member.disk` here is refused by any other disk.
Role = Literal["tap", "read", "admin", "node"]
Halts = Literal["none", "migration", "any"]
Day = Annotated[str, Meta(pattern=r"\A[0-9]{4}-[0-9]{2}-[0-9]{2}\Z")]
Name = Annotated[str, Meta(pattern=r"\A[^/\x00-\x1f\x7f]{1,255}\Z")]


class Call(Struct, Generic[R], frozen=True):
    """A request whose reply is an R. Admins may make all but the nodes' own."""

    role: ClassVar[Role] = "admin"
    in_halt: ClassVar[Halts] = "none"  # In which it is answered. With "any", an unproven catalog does too.

    @classmethod
    def route(cls) -> str:
        return "/v1/" + re.sub(r"(?<=.)(?=[A-Z])", "-", cls.__name__).lower()

    @classmethod
    def reply(cls) -> type[R]:
        return cls.__orig_bases__[0].__args__[0]  # type: ignore[attr-defined,no-any-return]

    @property
    def hasty(self) -> bool:
        """Whether little is lost by giving it up, so that one missed heartbeat is reason enough."""
        return False


class Signed(Call[R], frozen=True, kw_only=True):
    """A call that only a coordinator may make, though a worker may pass it on: see `node/signing.py`."""

    signature: bytes = b""


class Stamp(Struct, frozen=True):
    """When a call was made, by the coordinator's own reckoning."""

    term_id: str
    commit: int
    at_s: float
    id: Annotated[bytes, Meta(max_length=16)]  # All tries of one call have that of its first stamp.
    since: Witness | None = None  # The same goes for this commit, which says when the call began.


class Change(Call[R], frozen=True, kw_only=True):
    """A call that changes something: see `control/state/call_outcomes.py`.

    A node stamps one that has no stamp.
    """

    stamp: Stamp | None = None
    grant: bytes = b""  # The digest of the caller's token, which the node fills in.

    @property
    def subject(self) -> tuple[str, ...]:
        """What it changes. It outdates earlier calls whose subjects begin with the same words."""
        raise NotImplementedError

    def stamped(self, stamp: Stamp) -> Self:
        first = self.stamp or stamp
        return replace(self, stamp=replace(stamp, id=first.id, since=first.since))


class _TapsDay(Change[R], frozen=True):
    tap: Name
    day: Day

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day, self.tap


class _DaysMatrix(Change[R], frozen=True):
    day: Day

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day, ""


class _NamedToken(Change[R], frozen=True):
    name: Name

    @property
    def subject(self) -> tuple[str, ...]:
        return "token", self.name


class Member(Struct, frozen=True):
    id: str
    address: str
    zone: str
    cores: int
    control: bool = False
    ip: str = ""  # What its host's name resolves to, by which a sender on the same machine is known.
    disk: str = ""  # Its disk's label.
    # "in" takes new work. A "draining" or "out" node loses its slots to others.
    state: Literal["in", "draining", "out"] = "in"
    drained: bool = False  # Its draining has ended, so nothing depends on it.
    changed: int = 0  # The number of the cluster view that last changed it.
    machine: str = ""  # Nodes of one machine are lost together. The default is its address's host.
    enrolled_s: int = 0  # When its machine's own key was issued. With 0, it has the authority's key.

    def __post_init__(self) -> None:
        if not self.machine:
            force_setattr(self, "machine", self.address.rpartition(":")[0].lower() or self.id)

    @property
    def endpoint(self) -> str:
        """What to call, so that only this disk answers: another may have taken over the address."""
        return f"{self.disk}@{self.address}" if self.disk else self.address


class Group(Struct, frozen=True, array_like=True, gc=False):
    """A placement group: numbered slots, each on a different node. See `placement.py`."""

    id: str  # Drawn at random, so that no history of the catalog can use one twice.
    nodes: tuple[str, ...]  # By slot. Empty where no node can take one.
    leaving: tuple[str, ...] = ()  # Other nodes that may still have copies.
    changed: int = 0  # The number of the cluster view that last changed it.


MAKING_ROOM = "room is being made for it"
ASK_FOR_ROOM_S = 2.0  # How often a sender repeats that call.
_Size = Annotated[int, Meta(ge=0, lt=2**62)]
_Digest = Annotated[bytes, Meta(max_length=32)]
_Key = Annotated[str, Meta(max_length=100)]


class AskForRoom(Call[str], frozen=True):
    """Describe a file that was refused for lack of room. The reply says why it must wait, if it must."""

    role = "tap"
    tap: Name
    name: Name
    size: _Size
    leaf_bytes: _Size
    held_by: Name | None  # The node that must also hold all of it, as its sender.
    days: Annotated[tuple[Day, ...], Meta(max_length=400)]
    key: _Key  # This and the rest are as in a `Segment`.
    head: _Digest
    start: _Digest
    end: _Size


class Upload(Struct, frozen=True, gc=False):
    """An upload that a node is at work on."""

    id: str
    tap: str


Resource = Literal["cpu", "disk", "link"]


class NodeReport(Struct, frozen=True, gc=False):
    """What a node says of itself in each heartbeat."""

    disk: str  # Its disk's label.
    boot: str  # New at each start.
    used_bytes: int
    free_bytes: int
    full: bool
    uploads: tuple[Upload, ...]
    damaged: int  # Blobs quarantined since it started.
    certificate_expires_s: float
    memory_bytes: int  # Its peak resident size.
    cpu_s: float
    probes_s: dict[Resource, float] = field(default_factory=dict)  # See `node/probes.py`.
    spare_bytes: int = 0  # What it can take before it is full, or how far it is beyond that.
    clock_s: float = 0  # What its clock says.
    failing: bool = False  # Its disk can't be written, though it has room.
    hung: bool = False  # A call on its disk has lasted for seconds, so it counts as down.
    mute: bool = False  # Its calls to other nodes fail, so it counts as down too.
    stalled: int = 0  # Its processes that answer no heartbeat.
    repairs: int = 0  # Blobs that it has yet to fetch or check.
    settings: Settings | None = None  # On a control node, what its cluster.toml says for the whole cluster.
    etcd_waiting: bool = False  # It has an etcd member, which isn't serving.
    etcd_members: int = 0  # How many etcd lists or its settings name, if it has one of them.
    shards: int = 0  # Those of stripes that it has stored since it started.
    waiting: int = 0  # Senders that wait for it to take a shard.
    busy: float = 0  # The share of its machine's time that has lately not been idle.
    detoured: bool = False  # It can call the coordinator only through another node.
    volume: str = ""  # Its file system, which others may share: see `volumes.py`.
    volume_free_bytes: int = 0  # `free_bytes` is the lesser of these two.
    quota_left_bytes: int | None = None
    quota_bytes: int = 0
    passing_bytes: int = 0  # Of files still being written. It calls them free, and its neighbours don't.
    scratch_bytes: int = 0  # Those of `used_bytes` that are readers' results.
    volume_bytes: int = 0  # The size of its file system.
    unreached: tuple[str, ...] = ()  # The addresses of some nodes that are up, and that it can't call.
    unread_s: float | None = None  # It has read all its copies within this time, if it has since it started.

    @property
    def is_stuck(self) -> bool:
        return self.hung or self.mute


class Roster(Struct, frozen=True):
    """Enough to find any blob: see `placement.Layout.candidates`."""

    members: tuple[Member, ...]
    down: frozenset[str]
    quiet: frozenset[str] = frozenset()  # Not down, but they missed the last heartbeat or are slow.
    groups: tuple[Group, ...] = ()
    full: frozenset[str] = frozenset()  # They take no uploads, for lack of room or a disk that fails.


class DayStatus(Struct, frozen=True):
    """Receipts 1 to `included` are in the newest snapshot, and 1 to `published` in `version`."""

    day: str
    receipts: int
    packets: int
    included: int
    included_packets: int
    published: int
    version: int  # 0 until the first publication.
    requested: bool
    late: bool  # Publication has been due for ten minutes.
    signed_off: tuple[str, ...]
    unsigned_taps: tuple[str, ...]
    waiting_for: str  # Why the last round failed, naming any missing captures; or empty.
    alarm: bool = False  # That was a count which didn't add up, and no round is tried until someone asks.
    left_out: tuple[int, ...] = ()  # Receipts that a salvage has left out of the newest snapshot.
    doubtful: bool = False  # Records were lost, so it may lack captures that were acknowledged.
    life: int = 0  # It changes when the day is deleted, after which the numbers of receipts start again.
    rebuilt: int = 0  # The last version that a rebuild made.
    first_close: FirstClose | None = None  # Only `GetDay` gives this, and when each tap signed off.
    signed_s: dict[str, int] = field(default_factory=dict)
    called_off: str = ""  # Why the cluster has ended its last rebuild without a version; or empty.
    measured: int = 0  # So many receipts' bytes and services have been added up.
    measuring_waits_for: str = ""


class Close(Struct, frozen=True):
    """Of a day that was first published within the last 24 hours."""

    day: str
    seconds: float  # This and the next are as in `FirstClose`.
    asked: bool
    unsigned_taps: tuple[str, ...]  # Those that hadn't signed off then, haven't since, and are still listed.


class Roots(Struct, frozen=True):
    addresses: tuple[str, ...]  # Of the nodes that take readers' jobs.
    cores: int  # That share those jobs' work.


class Found(Part, frozen=True):
    """Where a manifest is."""

    doubtful: bool = False
    withdrawn: tuple[str, ...] = ()  # Taps whose sign-offs were withdrawn after it was written.
    expired: int = 0  # The captures of the day's first so many receipts are no longer kept.
    silences: dict[str, int] = field(default_factory=dict)  # The `silence_s` of the taps that have one.
    measured: Measured | None = None
    # The node that passes the call on adds these, which saves a new reader three requests in turn.
    roots: Roots | None = None
    manifest: bytes = b""


class ClusterStatus(Struct, frozen=True):
    coordinator: str
    term: int
    roster: Roster  # Without the nodes that were drained and switched off.
    reports: dict[str, NodeReport]
    copies: int  # How many nodes have each blob that isn't coded: 3, or fewer in a tiny cluster.
    days: tuple[DayStatus, ...]
    usage: tuple[DayUsage, ...]
    halted: str  # Why deletion and publication have stopped; or empty.
    upkeep: Upkeep = Upkeep()
    closes: tuple[Close, ...] = ()  # Of the last week's days.
    slow: dict[str, Resource] = field(default_factory=dict)  # The nodes that work goes round, and why.


class Tap(Struct, frozen=True):
    name: str
    listed: bool  # It must sign each day off.
    last_heard_s: float
    newest_packet_s: float = 0  # The latest time in its acknowledged packets, or 0 before the first.
    live: bool = False  # It is sending its open files, so more should follow within seconds.
    silence_s: int = 0  # The operator's word that its link falls silent for so long. No shorter gap is told.

    def lag_s(self, now_s: float) -> float | None:
        return max(0, now_s - self.newest_packet_s) if self.newest_packet_s else None


class Token(Struct, frozen=True):
    name: str
    role: Role
    tap: str | None  # A tap token may be bound to one tap.
    created_s: float
    expires_s: float | None = None

    @classmethod
    def revoking(cls, host: str, issued_s: int) -> "Token":
        """Return the record that ends a machine's keys. It is kept and spread as a token that nobody has."""
        return cls(f"machine/{host}/{issued_s}", "node", host, float(issued_s))

    def has_expired(self, now_s: float) -> bool:
        return self.expires_s is not None and now_s >= self.expires_s


class Goal(Struct, frozen=True):
    """Reached when the day's publication covers `cutoff` and is at least `version`."""

    cutoff: int
    version: int
    life: int | None = None  # No later life of the day reaches it.
    rebuilt: int = 0  # A rebuild must have made this version, or a later one.
    since: Witness | None = None  # When it was set. Its numbers mean nothing in another history.

    def is_reached(self, status: DayStatus) -> bool:
        covered = status.published >= self.cutoff and status.version >= self.version
        return covered and status.rebuilt >= self.rebuilt and self.life in (None, status.life)

    def obstacle(self, status: DayStatus) -> str:
        """Return why it will never be reached, if that is so."""
        if self.life not in (None, status.life):
            return f"{status.day} has been deleted meanwhile"
        if status.rebuilt < self.rebuilt and status.called_off:
            return f"the rebuild of {status.day} has been called off, since {status.called_off}"
        if status.rebuilt < self.rebuilt and not status.requested:
            return f"the rebuild of {status.day} has been called off by `hypersum salvage`"
        return ""


class Deletion(Struct, frozen=True):
    captures: int
    capture_bytes: int
    matrix_bytes: int
    unmeasured_days: int = 0  # No audit has found their sizes yet, as just after a restore.


class LostCapture(Struct, frozen=True):
    receipt: str
    tap: str
    file: str
    packets: int  # In the day.
    lost: bool = True  # Otherwise it is a sound append, which can't be added before a lost one of its file.


class Salvaged(Struct, frozen=True):
    version: int  # The publication that stands, or 0.
    included: int  # Receipts in the newest snapshot.
    left_out: tuple[LostCapture, ...]


class Reserve(Call[str], frozen=True):
    """Return the address of a node that has time to take a whole file and spread it."""

    role = "tap"
    avoid: tuple[str, ...] = ()  # Addresses that have just failed.


class GetStamp(Call[Stamp], frozen=True):
    """Return a stamp for a `Change`. One from before a restore would be of no use, so it waits too."""

    role = "tap"
    in_halt: Halts = "none"  # type: ignore[misc]  # That of the call which it is for.


class SignOff(_TapsDay[None], frozen=True):
    """Say that a tap has sent all of a day. Unavailable while one of its uploads is under way."""

    role = "tap"
    ended: bool = False  # It rests on the tap's clock, so it is refused unless the coordinator's agrees.
    since: int | None = None  # It is refused if the day has been deleted since this commit.
    resent: int | None = None  # It is refused if the day's deletions took more of the tap's files than this.
    resent_packets: int | None = None  # Or if their lengths sum to more than this.


class WithdrawSignOff(_TapsDay[None], frozen=True):
    """Have a day wait for a tap again. If it is published, its readers are told."""


class GetRoster(Call[Roster], frozen=True):
    role = "read"


class GetRoots(Call[Roots], frozen=True):
    role = "read"


class GetStatus(Call[ClusterStatus], frozen=True, omit_defaults=True):
    """A halted catalog may lack days, so whoever will act on the answer asks with `in_halt="none"`."""

    role = "read"
    in_halt: Halts = "any"  # type: ignore[misc]
    all_days: bool = True  # Otherwise those are left out that are wholly published, and have no trouble.


class ListDays(Call[list[DayInfo]], frozen=True):
    role = "read"


class GetDay(Call[DayStatus], frozen=True):
    """With a goal, answer as soon as it is reached, or after a second."""

    role = "read"
    day: Day
    goal: Goal | None = None


class FindManifest(Call[Found], frozen=True):
    role = "read"
    day: Day
    version: int | None = None
    so_far: bool = False
    # Instead, the first snapshot of at least this version and cutoff that has its bytes, if any soon does.
    measured_from: tuple[int, int] | None = None
    known: bytes | None = None  # If given, a manifest with another digest comes with the reply if it can.


class ListReceipts(Call[list[Listed]], frozen=True):
    """Return up to 2,000 receipts with numbers above `after`, without the first `start` of those."""

    role = "read"
    day: Day
    start: Annotated[int, Meta(ge=0)] = 0
    after: Annotated[int, Meta(ge=0)] = 0
    life: int | None = None  # That of the pages before. Stale if the day has been deleted since.


class ListTaps(Call[list[Tap]], frozen=True):
    role = "read"


class Publish(_DaysMatrix[Goal], frozen=True):
    pass


class Rebuild(_DaysMatrix[Goal], frozen=True):
    """Count the day's stored captures again, and publish the result as a new version."""


class Recount(Call[None], frozen=True):
    """Count one stored capture again where it lies. Corrupt unless it matches its receipt.

    This one call takes as long as the capture does, and sends spaces meanwhile.
    """

    role = "read"
    receipt: Listed


class SetTap(Change[None], frozen=True):
    tap: Name
    listed: bool
    # Set in the same step, so that no day falls due in between.
    others: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    silence_s: Annotated[int, Meta(ge=0, le=86400)] | None = None  # None leaves each tap's as it is.

    @property
    def subject(self) -> tuple[str, ...]:
        return ("taps",)


class CreateToken(_NamedToken[None], frozen=True):
    """The caller draws the secret, so that a repeated call is harmless."""

    secret: Annotated[str, Meta(min_length=32, max_length=256)]
    grants: Literal["tap", "read", "admin"]
    tap: Name | None = None
    lifetime_s: Annotated[int, Meta(ge=1, le=2**32)] | None = None


class ListTokens(Call[list[Token]], frozen=True):
    pass


class RevokeToken(_NamedToken[None], frozen=True):
    pass


class RevokeMachine(Change[list[str]], frozen=True):
    """Refuse every key that a worker's machine has been given so far. Returns the ids of its nodes."""

    host: Name
    now_s: Annotated[int, Meta(ge=0, le=2**40)] = 0  # By the clock that issues keys, which may be ahead.

    @property
    def subject(self) -> tuple[str, ...]:
        return "machine", self.host


class Drain(Change[bool], frozen=True):
    """Move a node's copies to others. Returns whether it can be switched off yet."""

    in_halt = "migration"
    node: Name

    @property
    def subject(self) -> tuple[str, ...]:
        return "node", self.node


class Delete(Change[Deletion], frozen=True):
    day: Day
    captures_only: bool = False
    dry_run: bool = False
    give_up: bool = False  # Even its unpublished captures, if a loss stops its publication.

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day


class Salvage(_DaysMatrix[Salvaged], frozen=True):
    """Add up what is left of a day that has lost captures, without publishing it. Busy until then."""


class Discard(Change[None], frozen=True):
    """Delete unexplained blobs for good, by their ids in `Upkeep.unexplained`."""

    ids: tuple[str, ...]

    @property
    def subject(self) -> tuple[str, ...]:
        return ("unexplained",)


class Backup(Call[dict[str, bytes]], frozen=True):
    """Return the whole catalog."""


class Restore(Change[list[DayStatus]], frozen=True):
    """Recover a halted catalog from the nodes' disks, and from a backup if there is one."""

    in_halt = "any"
    backup: dict[str, bytes] = {}
    without: Annotated[int, Meta(ge=0)] = 0  # How many nodes may be given up, if that is more than two.
    prefer: Literal["catalog", "disks"] | None = None  # If the cluster has been founded twice.
    no_backup: bool = False  # Do without the taps and tokens that only a backup of format 1 has.
    trust_unsigned: bool = False  # Believe blobs of the journal that no control node has signed.

    @property
    def subject(self) -> tuple[str, ...]:
        return ("catalog",)


class Version(Struct, frozen=True, omit_defaults=True):
    """A publication, with all that its readers are told besides. An archive stores this."""

    day: Day
    life: str  # The cluster, and `DayStatus.life`.
    snapshot: Snapshot
    doubtful: bool
    silences: dict[str, int]
    taken_from: str = ""  # The archive's entry that this life of the day began as.
    signed_off: tuple[str, ...] = ()  # Taps that vouch for it, some perhaps since its manifest was written.


class HeldDay(Struct, frozen=True, omit_defaults=True):
    day: str
    last_version: int = 0
    has_captures: bool = False
    off_site: str = ""  # As in `Day`.
    version: Version | None = None  # The newest.
    same_as: str = ""  # The entry that it was taken back from, if it hasn't changed since.
    may_expire: bool = False  # By `keep_days`, once that version has been read back from an archive.
    stays: str = ""  # Why it may not, though it is old enough.


TAKEN_BACK = "back-"  # Starts the last part of the names of such a day's blobs.
NOT_EMPTY = (
    "the cluster has other captures of this day: keep those files, `publish` and `delete` the day, "
    "take it back, and send them again"
)


class ListVersions(Call[list[HeldDay]], frozen=True):
    role = "read"


class Expire(_DaysMatrix[None], frozen=True):
    """Let a day go, on the caller's word that it has just read this version back from an archive."""

    version: Version
    entry: Name


class HoldBlobs(Call[str], frozen=True):
    """Return a new id under which blobs are kept for two minutes, or renew one."""

    owner: Annotated[str, Meta(pattern=r"\A([0-9]{1,19}-[0-9a-f]{16})?\Z")] = ""


class TakeBack(_DaysMatrix[None], frozen=True):
    """Make an empty day this version, whose blobs have been stored under such an id."""

    version: Version


ADMIN_ROUTES = frozenset(
    kind.route()
    for kind in list(globals().values())
    if isinstance(kind, type) and issubclass(kind, Call) and kind.role == "admin"
)
