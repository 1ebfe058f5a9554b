"""The calls about the cluster as a whole: its status, and its catalog's backup and restore."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from hypersum.protocol.api.calls import Call, Change, Day, Halts, Name
from hypersum.protocol.api.days import DayStatus
from hypersum.protocol.api.nodes import NodeReport, Resource, Roster
from hypersum.protocol.copies import DayUsage, Upkeep

TapNames = Literal["all", "open", "none"]


class Close(Struct, frozen=True):
    """Of a day that was first published within the last 24 hours."""

    day: str
    seconds: float  # This and the next are as in `FirstClose`.
    asked: bool
    unsigned_taps: tuple[str, ...]  # Those that hadn't signed off then, haven't since, and are still listed.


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
    empty_disks: tuple[str, ...] = ()  # Nodes that wait, since an empty folder is in the place of their disk.
    archive_troubles: dict[str, str] = field(default_factory=dict)  # Why runs fail, by the archive's place.
    home: str = ""  # The place of the home archive.
    unarchived_s: float = 0  # Since the end of the oldest published day that the home lacks some of.
    next: str = ""  # If this is a page and more follow, the `first` to ask for.

    def followed_by(self, page: "ClusterStatus") -> "ClusterStatus":
        """Return the next page, with these days before its own."""
        days, usage = self.days + page.days, self.usage + page.usage
        return replace(page, days=days, usage=usage, halted=self.halted or page.halted)


class GetStatus(Call[ClusterStatus], frozen=True, omit_defaults=True):
    """Return the nodes, and the days that are asked for. Its cost follows those, so ask for no more.

    A halted catalog may lack days, so whoever will act on the answer asks with `in_halt="none"`.
    """

    role = "read"
    in_halt: Halts = "any"  # type: ignore[misc]
    all_days: bool = True  # Otherwise those are left out that are wholly published, and have no trouble.
    days: bool = True  # Otherwise all are left out.
    first: Day | None = None
    last: Day | None = None
    # The days whose `signed_off` and `unsigned_taps` are given. "open" ones have unpublished receipts.
    tap_names: TapNames = "all"
    paged: bool = False  # The caller follows `next`. Otherwise more than a page of days is refused.


NODES_ONLY = GetStatus(days=False)
TROUBLES = GetStatus(all_days=False, tap_names="none")


class Discard(Change[None], frozen=True):
    """Delete unexplained blobs for good, by their ids in `Upkeep.unexplained`."""

    ids: tuple[str, ...]

    @property
    def subject(self) -> tuple[str, ...]:
        return ("unexplained",)


class Backup(Call[dict[str, bytes]], frozen=True):
    """Return the whole catalog, if it has under 256 MiB."""


class BackupPart(Struct, frozen=True):
    """All of a backup's parts in turn make the catalog. Each deletes some prefixes, and then puts records."""

    puts: dict[str, bytes]
    deletes: tuple[str, ...] = ()
    is_last: bool = False


class ReadBackup(Call[BackupPart], frozen=True):
    """Return the next part of a backup, or the last one again. The caller makes up its id."""

    id: Name
    number: Annotated[int, Meta(ge=0)]


class SendBackup(Call[None], frozen=True):
    """Hand in one part of a backup for a restore."""

    in_halt = "any"
    id: Name
    number: Annotated[int, Meta(ge=0)]
    part: BackupPart


class Restore(Change[list[DayStatus]], frozen=True):
    """Recover a halted catalog from the nodes' disks, and from a backup if there is one."""

    in_halt = "any"
    backup: dict[str, bytes] = field(default_factory=dict)
    without: Annotated[int, Meta(ge=0)] = 0  # How many nodes may be given up, if that is more than two.
    prefer: Literal["catalog", "disks"] | None = None  # If the cluster has been founded twice.
    no_backup: bool = False  # Do without the taps and tokens that only a backup of format 1 has.
    trust_unsigned: bool = False  # Believe blobs of the journal that no control node has signed.
    backup_id: str = ""  # Of a backup that has been sent in parts, and how many it has.
    backup_parts: Annotated[int, Meta(ge=0, le=2**20)] = 0

    @property
    def subject(self) -> tuple[str, ...]:
        return ("catalog",)
