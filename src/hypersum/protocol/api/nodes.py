"""The cluster's nodes: who they are, what they report, and the calls that list or drain them."""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import force_setattr

from hypersum.protocol.api.calls import (
    Call,
    Change,
    Name,
)
from hypersum.protocol.config import Settings

# Of a node in a service of several disks. The catalog's holds no other data. Any other node has none.
Role = Literal["", "disk", "catalog"]


class Seat(Struct, frozen=True, array_like=True):
    """How a node's folder is mounted."""

    folder: str
    below: int  # How many folders it lies below its mount point.
    inner: str  # Its path within its file system, which a bind mount such as a container's volume hides.

    def lacks_mount_of(self, old: "Seat") -> bool:
        """Whether it is the same folder, without the mount. That leaves it deeper, and in another place."""
        now, then = ((one.below, one.inner.rstrip("/").count("/")) for one in (self, old))
        return self.folder == old.folder and self.inner != old.inner and now > then


class Tenure(Struct, frozen=True, array_like=True):
    """Which folder a node has. See `node/tenure.py`."""

    place: str
    since_s: float = 0  # When a node first started on it, or its last word was given if that is later.


class Title(Struct, frozen=True, array_like=True):
    """What entitles a folder to be a node's disk."""

    has_served: bool = True  # It, or the folder that it was copied from.
    word_s: float = 0  # It may replace the disks whose tenure had begun by then. 0: none.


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
    seat: Seat | None = None
    role: Role = ""
    volume: str = ""  # Its file system, if no other node of its service may share that.
    tenure: Tenure | None = None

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
    title: Title = Title()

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


class Roots(Struct, frozen=True):
    addresses: tuple[str, ...]  # Of the nodes that take readers' jobs.
    cores: int  # That share those jobs' work.


class GetRoster(Call[Roster], frozen=True):
    role = "read"


class GetRoots(Call[Roots], frozen=True):
    role = "read"


class Drain(Change[bool], frozen=True):
    """Move a node's copies to others. Returns whether all have moved that can: see `client/draining.py`."""

    in_halt = "migration"
    node: Name

    @property
    def subject(self) -> tuple[str, ...]:
        return "node", self.node
