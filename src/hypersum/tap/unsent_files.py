"""What a watcher has seen and not yet sent. If that goes meanwhile, it holds its days.

Each copy of a capture that is seen is owed until one that is at least as long has been acknowledged. A
capture is known by its tap and its first packets, so it may come back renamed or compressed.
Files that come and go unseen hold nothing. The cluster tells readers of the time that they leave uncovered.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.compression import MAGIC_BYTES, Content, codec_of
from hypersum.errors import HypersumError
from hypersum.plan.receipt import Ack
from hypersum.tap.copies import Copy
from hypersum.tap.disk.files import AHEAD_S, ANY_TAP, Stamp, day_at, is_set_aside
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.disk.openings import first_packets, may_be_one, share_only_a_filler
from hypersum.tap.folders import Folder
from hypersum.tap.notes import SentLog, Table
from hypersum.tap.notes_file import DEBTS

KEPT_CAPTURES = 10_000  # Sent ones that have left the folder.
KEPT_COPIES = 64  # Sent ones with one first time, which a filler gives to all of a tap's files.
ROOM = bytes(2048)  # More zeros than a usual packet can end with.

CaptureKey = tuple[str, int]  # Its tap, and its first packet's time in microseconds, or 0 if it has none yet.
Beginning = tuple[str, int, str]  # The same, and that packet's identity.


class Debt(Struct, frozen=True):
    path: bytes
    copy: Copy
    is_open: bool
    since: str  # The first day of which it may have packets.
    gone_on: str = ""  # The day on which it was missed.
    is_refused: bool = False  # Then a corrected copy settles it, even a shorter one.
    is_corrected: bool = False  # It is settled, and kept only so that its file isn't owed anew.
    refused_ns: int = 0  # The change time of the file that was refused.
    real_folder: bytes = b""
    folder_identity: str = ""
    taps: tuple[str, ...] = ()  # Others that its folder has named or may name. It holds them too.

    @classmethod
    def of(cls, sight: "Sight", copy: Copy, *, is_open: bool, since: str) -> "Debt":
        path, folder = bytes(sight.path.absolute()), Folder.at(sight.path.parent)
        return cls(
            path, copy, is_open, since, real_folder=bytes(folder.real), folder_identity=folder.identity
        )

    def holds(self, key: CaptureKey, tap: str) -> bool:
        return tap == key[0] or not {tap, ANY_TAP}.isdisjoint(self.taps)

    def is_unreadable(self, key: CaptureKey) -> bool:
        """Whether it was refused, and has no first packet to be known by."""
        return self.is_refused and not (key[1] or self.is_open)


class Sight(NamedTuple):
    """A file as one look found it."""

    key: CaptureKey
    path: Path
    stamp: Stamp
    codec: str
    head: str = ""  # If it was read: see `FirstPackets`.
    earliest_us: int = 0
    is_steady: bool = False
    has_room: bool = False

    @classmethod
    def of(cls, tap: str, path: Path, stamp: Stamp, handle: Path | None = None) -> "Sight":
        codec, has_room = None, False
        with suppress(OSError), (handle or path).open("rb", buffering=0) as file:
            codec = codec_of(file.read(MAGIC_BYTES))
            has_room = os.pread(file.fileno(), len(ROOM), max(0, stamp.size - len(ROOM))) == ROOM
        first = first_packets(handle or path)
        return cls((tap, first.first_us), path, stamp, codec.name if codec else "", *first[1:], has_room)

    @property
    def beginning(self) -> Beginning:
        return *self.key, self.head

    def day(self, now_s: float) -> str:
        return day_at(self.earliest_us // 10**6 or min(self.stamp.modified_ns / 1e9, now_s))

    def span(self, ack: Ack | None) -> tuple[int, int]:
        """Return the microsecond at which it begins, and its last second so far.

        Only an acknowledgement shows which times are strays.
        """
        if not ack:
            return self.earliest_us, self.earliest_us // 10**6
        first_us, written_s = self.key[1], self.stamp.modified_ns // 10**9 + AHEAD_S
        first_s, last_s = ack.span_s or (first_us // 10**6, max(first_us // 10**6, ack.last_s))
        if not first_s <= first_us // 10**6 <= last_s:
            first_us = first_s * 10**6
        # A packet from after the file was written is a stray, unless the capture's clock is ahead throughout.
        # One from before that may be a quiet writer's, however late it is.
        if first_us // 10**6 <= written_s:
            last_s = max(last_s, ack.last_s) if ack.last_s <= written_s else min(last_s, written_s)
        return first_us, last_s


class Owed:
    def __init__(self, log: SentLog) -> None:
        self._debts = Table(log, DEBTS, tuple[str, int], dict[int, Debt])  # And then by inode.
        self._sent = Table(log, "captures", tuple[str, int], dict[str, Copy])  # The longest of each form.
        self._noted = {
            (key[0], copy.size, copy.modified_ns): (key, copy.codec)
            for key, copies in self._sent.items()
            for copy in copies.values()
        }
        self._sights: list[Sight] = []  # At the last look.

    def recall(self, tap: str, path: Path, stamp: Stamp) -> Sight:
        """Meet a file that was sent before this start, and read it only if the notes lack its length."""
        if noted := self._noted.pop((tap, stamp.size, stamp.modified_ns), None):
            return Sight(noted[0], path, stamp, noted[1])
        self.settle(sight := Sight.of(tap, path, stamp))
        return sight

    def note(self, sight: Sight, now_s: float, *, is_open: bool) -> None:
        """Note a file that is new, or has changed or been closed."""
        key, inode = sight.key, sight.stamp.inode
        debts = dict(self._debts.get(key, {}))
        if sight.codec and is_open and key[1] and (key in self._sent or debts.keys() - {inode}):
            return  # A compressor is at work. Its file is measured once it is whole.
        copy = self._copy_of(sight, may_read=bool(key[1]) and not is_open)
        earlier = _own(debts, sight)
        if earlier and (earlier.is_corrected or (earlier.is_unreadable(key) and not earlier.gone_on)):
            return  # It is met again, unchanged.
        if earlier := debts.pop(inode, None):
            # An open file that shrinks may only have given back reserved room.
            is_cut = not earlier.is_open and not copy.covers(earlier.copy)
            is_cut |= not may_be_one(copy.head, earlier.copy.head)
            if is_cut if key[1] else earlier.gone_on:
                debts[min([0, *debts]) - 1] = earlier  # Its inode is now another copy's.
        if key[1] and not self._is_sent(key, copy):
            debts[inode] = Debt.of(sight, copy, is_open=is_open, since=sight.day(now_s))
        self._debts.put(key, debts)

    def note_gone(self, sight: Sight, now_s: float) -> None:
        """Note how long a followed file is that has just left its place, or has no place any more."""
        key, inode, debts = sight.key, sight.stamp.inode, self._debts.get(sight.key, {})
        if inode in debts and not _own(debts, sight):
            return self.note(sight, now_s, is_open=True)
        if key[1] and not self._is_sent(key, copy := self._copy_of(sight, may_read=False)):
            debt = debts.get(inode) or Debt.of(sight, copy, is_open=True, since=sight.day(now_s))
            self._debts.put(key, debts | {inode: replace(debt, copy=copy)})

    def _copy_of(self, sight: Sight, *, may_read: bool = True) -> Copy:
        key, stamp = sight.key, sight.stamp
        length = 0 if sight.codec else stamp.size
        copy = Copy(sight.codec, stamp.size, stamp.modified_ns, length, sight.head, sight.has_room)
        known = [*self._sent.get(key, {}).values()]
        for inode, debt in self._debts.get(key, {}).items():
            if inode != stamp.inode or debt.copy.length:
                known.append(debt.copy)
        if copy.length or not known:
            return copy
        if twins := [other.length for other in known if other.is_dated_as(copy)]:
            return replace(copy, length=max(twins))
        return replace(copy, length=length_of(sight)) if may_read else copy

    def _is_sent(self, key: CaptureKey, copy: Copy) -> bool:
        return any(sent.covers(copy) for sent in self._sent.get(key, {}).values())

    def note_refusal(self, sight: Sight) -> None:
        debt = _own(debts := self._debts.get(sight.key, {}), sight)
        is_noted = debt and debt.is_unreadable(sight.key)
        if not (is_noted or sight.key[1] or is_set_aside(sight.path)) and _is_in_place(sight):
            # Nothing shows how early its packets are.
            debt = Debt.of(sight, self._copy_of(sight, may_read=False), is_open=False, since="")
            debt = replace(debt, is_corrected=any(_corrects(one, debt) for one in self._sights))
        if debt:
            debt = replace(debt, is_refused=True, refused_ns=sight.stamp.changed_ns)
            self._debts.put(sight.key, debts | {sight.stamp.inode: debt})

    def settle(self, sight: Sight, *, cut_short: bool = False) -> None:
        """It is closed and acknowledged."""
        if cut_short and sight.codec and not length_of(sight):
            debts = self._debts.get(sight.key, {})  # What a compressor left unfinished stands for no other.
            if _is_in_place(sight):
                self._debts.put(sight.key, {one: d for one, d in debts.items() if one != sight.stamp.inode})
        else:
            self._pay(sight, self._copy_of(sight))

    def settle_removed(self, sight: Sight, length: int) -> None:
        """The same, for one that `send` has removed, or a holed one whose whole copy is acknowledged."""
        copy = Copy(
            sight.codec, sight.stamp.size, sight.stamp.modified_ns, length, sight.head, sight.has_room
        )
        self._pay(sight, copy, may_be_old=True)
        debts = self._debts.get(unbegun := (sight.key[0], 0), {})

        def is_paid(inode: int, debt: Debt) -> bool:
            came_later = _came_later(sight, debt) and sight.stamp.changed_ns >= debt.copy.modified_ns
            return _is_unchanged(sight, inode, debt) or (came_later and _corrects(sight, debt))

        self._debts.put(unbegun, {one: debt for one, debt in debts.items() if not is_paid(one, debt)})

    def _pay(self, sight: Sight, copy: Copy, *, may_be_old: bool = False) -> None:
        key, debts = sight.key, self._debts.get(sight.key, {})
        if not key[1]:
            return

        def corrects(debt: Debt) -> bool:
            if not debt.is_refused or share_only_a_filler(copy.head, debt.copy.head):
                return False
            return not may_be_old or _came_later(sight, debt) or copy.covers(debt.copy)

        left = {
            inode: replace(debt, is_corrected=True, gone_on="") if corrects(debt) else debt
            for inode, debt in debts.items()
            if debt.is_refused or not copy.covers(debt.copy)
        }
        own = _own(debts, sight)
        if own and own.copy.modified_ns <= copy.modified_ns and (own.is_open or own.copy.size == copy.size):
            left.pop(sight.stamp.inode, None)
        sent = self._sent.get(key, {})
        if (form := copy.codec + copy.head) not in sent or copy.covers(sent[form]) or sent[form].has_room:
            self._sent.put(key, dict([*(sent | {form: copy}).items()][-KEPT_COPIES:]))
        self._debts.put(key, left)

    def look(self, sights: list[Sight], now_s: float) -> None:
        """Note what has gone, given all that is there."""
        keys, heads = {one.key for one in sights}, {(one.key, one.stamp.inode): one.head for one in sights}

        taps = {tap for tap, _ in keys}

        @cache
        def taps_by_folder() -> dict[str, str]:
            folders = {one.path.parent: one.key[0] for one in sights}
            return {Folder.at(path).identity: tap for path, tap in folders.items()}

        folder_at = cache(Folder.at)

        def tap_now(key: CaptureKey, debt: Debt) -> str:
            """Its folder may have been renamed. If that is nowhere to be found, any may have replaced it."""
            if tap := taps_by_folder().get(debt.folder_identity):
                return tap
            return key[0] if key[0] in taps or folder_at(_path_of(debt).parent).identity else ANY_TAP

        def what_is_left(key: CaptureKey, inode: int, debt: Debt) -> Debt | None:
            if debt.folder_identity and (debt.gone_on or (key, inode) not in heads):
                tap = tap_now(key, debt)
                debt = debt if debt.holds(key, tap) else replace(debt, taps=(*debt.taps, tap))
            if debt.is_corrected:
                return _while_it_stays(inode, debt, sights)
            if debt.is_unreadable(key):
                return _what_is_left_of_unreadable(inode, debt, sights, now_s)
            if (key, inode) in heads and may_be_one(heads[key, inode], debt.copy.head):
                return replace(debt, gone_on="") if debt.gone_on else debt
            held = (tap for tap in (key[0], *(taps if debt.taps else ())) if debt.holds(key, tap))
            if not key[1] or any(self._is_sent((tap, key[1]), debt.copy) for tap in held):
                return None
            last_s = min(debt.copy.modified_ns / 1e9, now_s) if debt.is_refused else now_s
            return debt if debt.gone_on else replace(debt, gone_on=max(debt.since, day_at(last_s)))

        for key, debts in list(self._debts.items()):
            left = {inode: what_is_left(key, inode, debt) for inode, debt in debts.items()}
            self._debts.put(key, {inode: debt for inode, debt in left.items() if debt})
        self._sights = sights
        if (surplus := len(self._sent) - len(keys) - KEPT_CAPTURES) > 0:
            for key in list(islice((key for key in self._sent if key not in keys), surplus)):
                self._sent.put(key, None)

    def lost(self, tap: str, day: str) -> Iterator[str]:
        """Each may have had packets up to the day on which it was missed."""
        for key, debts in self._debts.items():
            for debt in debts.values():
                if debt.holds(key, tap) and debt.since <= day <= debt.gone_on:
                    yield _why_unsent(key, debt)


def _why_unsent(key: CaptureKey, debt: Debt) -> str:
    path = _path_of(debt)
    with suppress(OSError):
        first = first_packets(path) if path.is_file() and path.stat().st_size >= debt.copy.size else None
        if first and 0 < first.first_us == key[1] and may_be_one(first.head, debt.copy.head):
            return f"{path} is unsent in a folder that is not watched"
    return f"{path} was removed or overwritten before all of it was sent"


def _own(debts: dict[int, Debt], sight: Sight) -> Debt | None:
    debt = debts.get(sight.stamp.inode)
    return debt if debt and may_be_one(debt.copy.head, sight.head) else None


def _path_of(debt: Debt) -> Path:
    return Path(os.fsdecode(debt.path))


def _corrects(sight: Sight, debt: Debt) -> bool:
    """A ring's next file of that name begins after the last one was written."""
    is_early = 0 < sight.key[1] * 1000 <= debt.copy.modified_ns
    return is_early and _plain(sight.path) == _plain(_path_of(debt))


def _came_later(sight: Sight, debt: Debt) -> bool:
    """Each start is told of all removed files again. A copier may keep any time but the change time."""
    return sight.stamp.changed_ns > debt.refused_ns


def _plain(path: Path) -> Path:
    return (uncompressed_name(path) or path).absolute()


def _is_unchanged(sight: Sight, inode: int, debt: Debt) -> bool:
    return sight.stamp[:3] == (inode, debt.copy.size, debt.copy.modified_ns)


def _while_it_stays(inode: int, debt: Debt, sights: list[Sight]) -> Debt | None:
    return replace(debt, gone_on="") if any(_is_unchanged(one, inode, debt) for one in sights) else None


def _what_is_left_of_unreadable(inode: int, debt: Debt, sights: list[Sight], now_s: float) -> Debt | None:
    """A corrected copy is owed in its place."""
    if any(_corrects(one, debt) for one in sights):
        return _while_it_stays(inode, replace(debt, is_corrected=True), sights)
    gone_on = debt.gone_on or day_at(min(debt.copy.modified_ns / 1e9, now_s))
    return _while_it_stays(inode, debt, sights) or replace(debt, gone_on=gone_on)


def _is_in_place(sight: Sight) -> bool:
    with suppress(OSError):
        return Stamp.of(sight.path.stat()) == sight.stamp
    return False


def length_of(sight: Sight) -> int:
    """Return the length of a compressed file's content, or 0 if it has changed or can't all be decoded."""
    with suppress(HypersumError, OSError), sight.path.open("rb") as file:
        length = sum(map(len, content := Content(file)))
        if not content.cut_short and Stamp.of(os.fstat(file.fileno())) == sight.stamp:
            return length
    return 0
