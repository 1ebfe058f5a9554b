"""The calls that find, publish, rebuild, salvage or delete a day."""

from typing import Annotated

from msgspec import Meta, Struct, field

from hypersum.plan.first_close import FirstClose
from hypersum.plan.manifest import DayInfo, Measured, Part, Table
from hypersum.plan.retracted import Retracted
from hypersum.protocol.api.calls import Call, Change, Day, R
from hypersum.protocol.api.nodes import Roots
from hypersum.protocol.listing import Listed
from hypersum.protocol.witness import Witness


class MatrixChange(Change[R], frozen=True):
    """A change of a day's matrix, which leaves its sign-offs alone."""

    day: Day

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day, ""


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
    sign_off_mark: str = ""  # It changes with each sign-off and withdrawal, also if no taps are named.
    retracting: bool = False  # Its newest snapshot still has files that have been retracted.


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
    writers: dict[str, int] = field(default_factory=dict)  # Of the taps that have several.
    table: Table | None = None
    life: int = 0  # As in `DayStatus`.
    silent: tuple[str, ...] = ()  # As in `Snapshot`.
    summary: bytes = b""  # The whole day's, with a manifest that the coordinator has just written.


class Goal(Struct, frozen=True):
    """Reached when the day's publication covers `cutoff` and is at least `version`."""

    cutoff: int
    version: int
    life: int | None = None  # No later life of the day reaches it.
    rebuilt: int = 0  # A rebuild must have made this version, or a later one.
    since: Witness | None = None  # When it was set. Its numbers mean nothing in another history.
    retracts: bool = False  # The day must no longer be `retracting`.

    def is_reached(self, status: DayStatus) -> bool:
        covered = status.published >= self.cutoff and status.version >= self.version
        covered &= not (self.retracts and (status.retracting or status.called_off))
        return covered and status.rebuilt >= self.rebuilt and self.life in (None, status.life)

    def obstacle(self, status: DayStatus) -> str:
        """Return why it will never be reached, if that is so."""
        if self.life not in (None, status.life):
            return f"{status.day} has been deleted meanwhile"
        if self.retracts and status.called_off:
            return f"the retraction from {status.day} has been called off, since {status.called_off}"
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
    expiring_days: int = 0  # They go only into the home archive, so only a dry run counts any.
    taken_back_days: int = 0  # They had come from an archive.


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
    # Sound captures that overlap those, each with the most `packets` that the snapshot lacks of it.
    partial: tuple[LostCapture, ...] = ()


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


class Publish(MatrixChange[Goal], frozen=True):
    pass


class Rebuild(MatrixChange[Goal], frozen=True):
    """Count the day's stored captures again, and publish the result as a new version."""


class Retract(MatrixChange[Goal], frozen=True):
    """Take some files out of a day. With `undo`, let retracted ones be sent again."""

    files: tuple[Annotated[str, Meta(pattern="^([0-9a-f]{2})*-[0-9a-f]+$")], ...]  # The `id` of each.
    undo: bool = False
    dry_run: bool = False
    equal_too: bool = False  # Even if another tap has been told that its file is equal to one of them.


class ListRetracted(Call[list[Retracted]], frozen=True):
    role = "read"
    day: Day


class Recount(Call[None], frozen=True):
    """Count one stored capture again where it lies. Corrupt unless it matches its receipt.

    This one call takes as long as the capture does, and sends spaces meanwhile.
    """

    role = "read"
    receipt: Listed


class Delete(Change[Deletion], frozen=True):
    day: Day
    captures_only: bool = False
    dry_run: bool = False
    give_up: bool = False  # Even its unpublished captures, if a loss stops its publication.
    wrong: bool = False  # Archives are to set its versions aside too.
    unarchived: bool = False  # It goes though no archive may have it.

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day


class Salvage(MatrixChange[Salvaged], frozen=True):
    """Add up what is left of a day that has lost captures, without publishing it. Busy until then."""

    receipts: int | None = None  # It waits only for the first so many, since live taps keep adding more.
