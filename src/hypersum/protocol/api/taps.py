"""The calls that taps make besides their uploads, and those that list the taps."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.plan.manifest import MAX_WRITERS
from hypersum.protocol.api.calls import (
    Call,
    Change,
    Day,
    Name,
    R,
)
from hypersum.protocol.senders import Mark


class _TapsDay(Change[R], frozen=True):
    tap: Name
    day: Day

    @property
    def subject(self) -> tuple[str, ...]:
        return "day", self.day, self.tap


MAKING_ROOM = "room is being made for it"
UNCOMPARED = "no room is made for it until it has been compared with counted files, as by `hypersum send`"
MAX_CHECKED_DAYS = 1000
ASK_FOR_ROOM_S = 2.0  # How often a sender repeats that call.


class AskForRoom(Call[str], frozen=True):
    """Say that a file still waits for room. The reply says why it must wait, if it must."""

    role = "tap"
    trial: bytes  # From the node that has read it: see `uploads.PutTrial`.


_Word = Annotated[str, Meta(max_length=255)]
_Count = Annotated[int, Meta(ge=0, le=2**63 - 1)]


MOST_FOLDERS = 64


class Signer(Struct, frozen=True):
    """One of a tap's ledgers, whose sign-off each day needs: see `control/calls/signers.py`."""

    id: _Word
    host: _Word
    folders: Annotated[tuple[_Word, ...], Meta(max_length=MOST_FOLDERS)]  # Digests of those that it is for.
    has_lost: bool = False  # A file that has left those holds an unsigned day, which no other could know.
    home: _Word = ""  # Its state folder, which may come back on another host.
    inner: Annotated[tuple[_Word, ...], Meta(max_length=MOST_FOLDERS)] = ()  # Named folders within `folders`.
    succeeded: Annotated[tuple[_Word, ...], Meta(max_length=MOST_FOLDERS)] = ()  # An earlier container's.


class PartlySigned(Struct, frozen=True):
    """The ledgers that have signed one life of a day off, while others have not."""

    life: int
    signers: tuple[str, ...] = ()


class Refill(Struct, frozen=True):
    """What a tap's ledgers have sent again of one life of a deleted day, while none has sent all."""

    life: int
    files: dict[str, tuple[int, int]] = {}  # By ledger: how many, and their digest.


class Watcher(Struct, frozen=True):
    """What a `send --watch` says of itself and of one tap."""

    id: _Word
    host: _Word
    release: _Word
    unsent_bytes: _Count  # In its folders, and not acknowledged.
    gave_way_s: float = 0  # When it last removed, for lack of room, a file that it kept for the archive.
    token_expires_s: float | None = None  # The cluster fills in these two.
    heard_s: float = 0
    is_full: bool = False  # The disk of its folders is, so the tap loses packets.
    signer: Signer | None = None
    unposted: _Count = 0  # Its folders in which another cluster's watcher may not wait for it.


class CheckedIn(Struct, frozen=True):
    archived: list[
        str
    ]  # Those of the days that the home archive has, with every capture acknowledged so far.
    awaited: list[str] = []  # The days that wait for the sign-off of the watcher's ledger.
    writers: int = 1  # The tap's.


class CheckIn(Call[CheckedIn], frozen=True):
    """Ask about some days. The tap keeps files of those, so they don't expire meanwhile."""

    role = "tap"
    tap: Name
    days: Annotated[tuple[Day, ...], Meta(max_length=MAX_CHECKED_DAYS)] = ()
    watcher: Watcher | None = None


class Tap(Struct, frozen=True):
    name: str
    listed: bool  # It must sign each day off.
    last_heard_s: float
    newest_packet_s: float = 0  # The latest time in its acknowledged packets, or 0 before the first.
    live: bool = False  # It is sending its open files, so more should follow within seconds.
    silence_s: int = 0  # The operator's word that its link falls silent for so long. No shorter gap is told.
    silence_set: bool = False  # So 0 is the operator's word too, which goes before an archive's.
    writers: int = 0  # How many files it writes at once. 0 if the operator has never said, which means one.
    set_s: float = 0  # When an operator last listed or retired it, unless that was before release 0.10.0.
    mirror: bool | None = None  # Its packets count by what their tunnel carries. None if never said.
    watchers: tuple[Watcher, ...] = ()  # Only in the reply to `ListTaps`.
    signers: tuple[Signer, ...] = ()
    partly_signed: dict[str, PartlySigned] = {}  # By day.
    refills: dict[str, Refill] = {}  # The same.

    @property
    def is_set(self) -> bool:
        """Whether an operator has said anything of it. Otherwise it has only sent."""
        return self.as_set() != Tap(self.name, False, 0)

    def as_set(self, heard: "Tap | None" = None) -> "Tap":
        """Return the operator's word on it, with what a cluster has `heard` of it."""
        own = heard or Tap(self.name, False, 0)
        return replace(
            self,
            last_heard_s=own.last_heard_s,
            newest_packet_s=own.newest_packet_s,
            live=own.live,
            watchers=(),
            signers=own.signers,
            partly_signed=own.partly_signed,
            refills=own.refills,
        )

    def days_waiting_for(self, signer: Signer) -> list[str]:
        return [day for day, part in self.partly_signed.items() if signer.id not in part.signers]

    def awaited_for(self, part: PartlySigned) -> list[Signer]:
        return [one for one in self.signers if one.id not in part.signers]

    def over(self, earlier: "Tap") -> "Tap":
        """Return it with each setting of an earlier word that it says nothing of."""
        silence = earlier if self.given_silence_s is None else self
        writers = self.writers or earlier.writers
        own = replace(self, writers=writers, mirror=earlier.mirror if self.mirror is None else self.mirror)
        return replace(own, silence_s=silence.silence_s, silence_set=silence.silence_set)

    @property
    def given_silence_s(self) -> int | None:
        return self.silence_s if self.silence_s or self.silence_set else None

    def lag_s(self, now_s: float) -> float | None:
        return max(0, now_s - self.newest_packet_s) if self.newest_packet_s else None


class Reserve(Call[str], frozen=True):
    """Return the address of a node that has time to take a whole file and spread it."""

    role = "tap"
    avoid: tuple[str, ...] = ()  # Addresses that have just failed.


class SignOff(_TapsDay[list[str] | None], frozen=True):
    """Say that a tap has sent all of a day. Unavailable while one of its uploads is under way.

    If the day still waits for others of the tap's ledgers, the reply names their hosts.
    """

    role = "tap"
    # It rests on the tap's clock, and not on an operator's word. So it is refused unless the coordinator's
    # clock agrees, or if the tap has added no packets since a withdrawal.
    ended: bool = False
    since: int | None = None  # It is refused if the day has been deleted since this commit.
    resent: int | None = None  # It is refused if the day's deletions took more of the tap's files than this.
    resent_packets: int | None = None  # Or if their lengths sum to more than this,
    resent_digest: int | None = None  # unless this shows that just those files are back.
    sender: Mark = ""  # Its sender's earlier uploads are over: see `protocol/senders.py`.
    ledger: _Word = ""  # It speaks only for this `Signer`.


class RetireWatcher(Change[None], frozen=True):
    """Have days wait no more for one of a tap's ledgers, until its watcher reports again."""

    tap: Name
    ledger: _Word

    @property
    def subject(self) -> tuple[str, ...]:
        return "ledger", self.tap, self.ledger


class WithdrawSignOff(_TapsDay[None], frozen=True):
    """Have a day wait for a tap again. If it is published, its readers are told."""


class ListTaps(Call[list[Tap]], frozen=True):
    role = "read"


class SetTap(Change[None], frozen=True):
    tap: Name
    listed: bool
    # Set in the same step, so that no day falls due in between.
    others: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    silence_s: Annotated[int, Meta(ge=0, le=86400)] | None = None  # None leaves each tap's as it is.
    writers: Annotated[int, Meta(ge=1, le=MAX_WRITERS)] | None = None  # The same.
    mirror: bool | None = None  # The same.

    @property
    def subject(self) -> tuple[str, ...]:
        return ("taps",)
