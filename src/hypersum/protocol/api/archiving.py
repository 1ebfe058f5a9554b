"""The calls that copy days to an archive, and take them back."""

from typing import Annotated

from msgspec import Meta, Struct

from hypersum.plan.day import Snapshot
from hypersum.protocol.api.calls import Call, Day, Name
from hypersum.protocol.api.days import MatrixChange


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


class Expire(MatrixChange[None], frozen=True):
    """Let a day go, on the caller's word that it has just read this version back from an archive."""

    version: Version
    entry: Name


class HoldBlobs(Call[str], frozen=True):
    """Return a new id under which blobs are kept for two minutes, or renew one."""

    owner: Annotated[str, Meta(pattern=r"\A([0-9]{1,19}-[0-9a-f]{16})?\Z")] = ""


class TakeBack(MatrixChange[None], frozen=True):
    """Make an empty day this version, whose blobs have been stored under such an id."""

    version: Version
