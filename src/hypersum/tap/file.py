"""The one record of a file on a tap: its states, the steps between them, and which file stands for which.

A record is of one content of one file. When the file changes, it gets a new record, and the old one goes the
way of a file that has left its folder, unless the new one `continues` it.

    SEEN <-> FOLLOWING --> ACKNOWLEDGED or COPY --> REMOVED
      |          |
      +----------+-------> REFUSED --> LOST, or LOST at once

A file is *settled* once the cluster has all its packets. Until then it is *owed*, and holds the sign-off of
the days that it may have packets of. A lost record is dropped only when a settled one `pays_for` it.
"""

import re
from enum import StrEnum, auto
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import InvariantError
from hypersum.plan.receipt import Ack, Parent
from hypersum.tap.disk.facts import AHEAD_S, IDENTITY_DIGITS, ROOM_BYTES, Sight, Stamp, day_at, may_be_one
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.disk.writers import Past

NEVER_S = 1e18


class State(StrEnum):
    """Where a file stands."""

    SEEN = auto()  # It is in a folder, and the cluster hasn't acknowledged all of it.
    FOLLOWING = auto()  # The same, but it goes in appends, so it isn't sent whole.
    ACKNOWLEDGED = auto()  # It is in a folder, and the cluster has acknowledged all of it. Only this may go.
    REFUSED = auto()  # It stays, and is owed. It is judged again when it changes, and at each start.
    COPY = auto()  # All its packets are counted in other files. It is settled, but stays.
    LOST = auto()  # It was owed when it left the folders that are watched.
    REMOVED = auto()  # It is settled, and no watcher has it. The record is kept to pay for its other forms.


_VERDICTS = {State.ACKNOWLEDGED, State.REFUSED, State.COPY}
NEXT_STATES: dict[State, set[State]] = {
    State.SEEN: {State.FOLLOWING, State.LOST, *_VERDICTS},
    State.FOLLOWING: {State.SEEN, State.LOST, *_VERDICTS},
    State.ACKNOWLEDGED: {State.SEEN, State.REMOVED},  # The first if the cluster can't confirm it any more.
    State.REFUSED: {State.SEEN, State.LOST},
    State.COPY: {State.SEEN, State.REMOVED},  # The first if its day has been deleted.
    State.LOST: set(),
    State.REMOVED: set(),
}
SETTLED = {State.ACKNOWLEDGED, State.COPY, State.REMOVED}
UNSENT = {State.SEEN, State.FOLLOWING}

Key = tuple[Stamp, bytes, bool]  # With the file's name, and whether the record is REMOVED.


class Appended(NamedTuple):
    """How far the appends of an open file are acknowledged."""

    first_day: str
    latest_s: int  # The time of the last acknowledged packet.
    read_s: float  # All that the file held at the first such time of a day is acknowledged.
    cut_short: bool  # Its writer had stopped inside a record.
    size: int = 0  # Of what is acknowledged.


class Mark(Struct, frozen=True):
    """Where the appends of a capture can go on after a restart. It only saves work."""

    parent: Parent
    offset: int
    digest: bytes  # Of the bytes before `offset`.
    ack: Ack  # As if those had been sent in one.
    content: bytes = b""  # The digest of all of the closed file, as it was read for its last append.


class Refusal(Struct, frozen=True):
    """When a content was first refused, and under what name. A corrected file must come later."""

    turn: int
    name: Path


class File(Struct, frozen=True, omit_defaults=True):
    """One content of one file. A *turn* is a number that orders a tap's events, whatever its clock does."""

    path: Path  # As its watcher reaches it.
    folder: Path  # The real path of its folder.
    stamp: Stamp
    sight: Sight = Sight()
    state: State = State.SEEN
    watcher: str = ""  # The one that saw it last, or none if it was sent by hand.
    is_open: bool = False  # For writing.
    is_guessed: bool = False  # Linux won't say, so `is_open` means that its folder has no newer file.
    was_seen_closed: bool = False  # It still had this stamp after Linux had said that it had no writer.
    past: Past = Past.UNKNOWN
    is_all_new: bool = False  # It wasn't seen to be written over another capture, or has outgrown that.
    seen_s: float = 0  # When this process first found this content.
    begun: tuple[int, float] = (0, 0)  # The turn and time at which its capture was first seen, in any file.
    retry_s: float = 0  # It is neither sent nor removed before then.
    appended: Appended | None = None
    refusal: Refusal | None = None
    ack: Ack | None = None
    parent: Parent | None = None  # What its last append left, if it was sent in appends.
    span: tuple[int, int] | None = None  # Its first microsecond and last second, without stray times.
    settled_turn: int = 0
    confirmed_s: float = 0  # When the cluster last told this process that it holds all of it.
    is_archived: bool = False  # Only for other clusters' watchers: an archive of this cluster has its days.
    last_day: str = ""  # The last that a lost file may have packets of.
    is_left: bool = False  # It is lost only in that no watcher has its folder.
    is_unfinished: bool = False  # It is lost only in that it was half copied or unreadable when last seen.
    is_broken_off: bool = False  # That copy was closed. The operator is told to complete or remove it.

    def to(self, state: State, **changes: Any) -> "File":
        """Return the record in another state. Raises InvariantError for a step that doesn't exist."""
        if state != self.state and state not in NEXT_STATES[self.state]:
            raise InvariantError(f"{self.path}: a file that is {self.state} can't become {state}")
        return replace(self, state=state, **changes)

    def gone(self, last_s: float) -> "File | None":
        """Return the record of a file that has left by that time, or None if it never showed a packet."""
        if not (self.sight.first_us or self.refusal):
            return None
        if self.state in SETTLED:
            return self.to(State.REMOVED, ack=None, parent=None, is_open=False)
        last_s = min(self.stamp.modified_s, last_s) if self.refusal else last_s
        return self.to(State.LOST, last_day=max(self.first_day, day_at(last_s)), appended=None)

    @property
    def key(self) -> Key:
        """No folder is part of it, so a record stays with its file however that is reached."""
        return key_of(self.path, self.stamp, is_removed=self.state is State.REMOVED)

    @property
    def is_owed(self) -> bool:
        """A settled file that has been opened again may be about to get more."""
        return self.state not in SETTLED or self.is_open

    @property
    def first_day(self) -> str:
        """Nothing shows how early the packets of a file are that can't be read."""
        earliest_s, opening = self.sight.earliest_us // 10**6, self.sight.opening
        return (
            day_at(min(earliest_s, opening.earliest_s if opening else earliest_s))
            if self.sight.earliest_us
            else ""
        )

    def span_with(self, ack: Ack) -> tuple[int, int]:
        """Return its `span`. Only an acknowledgement shows which times are strays."""
        first_us, written_s = self.sight.first_us, self.stamp.modified_ns // 10**9 + AHEAD_S
        first_s, last_s = ack.span_s or (first_us // 10**6, max(first_us // 10**6, ack.last_s))
        if not first_s <= first_us // 10**6 <= last_s:
            first_us = first_s * 10**6
        # A packet from after the file was written is a stray, unless the capture's clock is ahead throughout.
        # One from before that may be a quiet writer's, however late it is.
        if first_us // 10**6 <= written_s:
            last_s = max(last_s, ack.last_s) if ack.last_s <= written_s else min(last_s, written_s)
        return first_us, last_s

    def is_alike(self, other: "File") -> bool:
        """Whether the two can be forms of one capture, renamed, compressed or at other lengths."""
        return self.sight.first_us == other.sight.first_us and may_be_one(self.sight.head, other.sight.head)

    def is_dated_as(self, other: "File") -> bool:
        """Compressors keep a file's time. A whole second may be a rounded one, and shows nothing."""
        is_telling = bool(self.stamp.modified_ns % 10**9) or self.stamp.size == other.stamp.size
        return self.stamp.modified_ns == other.stamp.modified_ns and is_telling

    def covers(self, other: "File") -> bool:
        """Whether it has all the packets that the other was seen with."""
        own, theirs = self.sight, other.sight
        if own.is_broken or not self.is_alike(other) or 0 < len(own.head) < len(theirs.head):
            return False
        if not other.stamp.size:  # Its size was taken just before its first packets came.
            return True
        if own.has_room and self.stamp.modified_ns < other.stamp.modified_ns:
            return False
        if own.length and theirs.length:
            return own.length >= theirs.length - theirs.zeros * theirs.has_room
        return self.stamp.size >= other.stamp.size if own.codec == theirs.codec else self.is_dated_as(other)

    def continues(self, earlier: "File") -> bool:
        """Whether it is the same file, grown or renamed, so that it is owed in the earlier record's place."""
        # An open file may give back reserved zeros, or the rest of what it was written over.
        was, lost_bytes = earlier.sight, earlier.stamp.size - self.stamp.size
        is_unmeasured = was.has_room and was.zeros == ROOM_BYTES  # Release 0.10.0 counted no more.
        were_spare = is_unmeasured or lost_bytes <= was.zeros or not earlier.is_all_new
        may_shrink = (
            were_spare and earlier.is_open and earlier.state is not State.LOST and self.is_alike(earlier)
        )
        return self.stamp.inode == earlier.stamp.inode and (may_shrink or self.covers(earlier))

    def pays_for(self, lost: "File") -> bool:
        """Whether this settled file leaves nothing owed of a lost one."""
        own, theirs, refusal = self.sight, lost.sight, lost.refusal
        if not theirs.first_us:
            # It has become readable, or it is a file with a hole, whose bytes a whole one was found to have.
            if (is_same := self.stamp[:3] == lost.stamp[:3]) or not own.first_us:
                return is_same
            # Only its name can show the corrected file. A ring's next of that name begins after it.
            is_new = refusal and (self.settled_turn > refusal.turn or self.state is State.ACKNOWLEDGED)
            is_early = own.first_us * 1000 <= lost.stamp.modified_ns
            is_short = lost.is_unfinished and self.stamp.size < lost.stamp.size and not own.codec
            return bool(
                refusal and is_new and is_early and not is_short and _plain(self.path) == _plain(refusal.name)
            )
        if self.covers(lost):
            return True
        if refusal:  # A corrected file may be shorter. An equal first packet may be only a filler.
            has_filler = own.head[:IDENTITY_DIGITS] == theirs.head[:IDENTITY_DIGITS]
            is_same = own.first_us == theirs.first_us and (self.is_alike(lost) or not has_filler)
            return is_same and self.settled_turn > refusal.turn and not own.is_broken
        is_input = theirs.codec and not own.codec and _plain(lost.path) == self.path.name
        return bool(is_input and lost.is_open and self.is_alike(lost))  # A compressor was still at work.


def key_of(path: Path, stamp: Stamp, *, is_removed: bool = False) -> Key:
    """Return the `File.key` of a file that has this name and stamp."""
    return stamp, path.name.encode(errors="surrogateescape"), is_removed


def _plain(path: Path) -> str:
    return re.sub(r"^holed-\d+-", "", (uncompressed_name(path) or path).name)
