"""A tap's ledger as one process has it in memory, and the events that change it. It touches no disk.

The book has a record for each file that any of the tap's watchers has seen. Those in this watcher's folders
are `here`, and only it changes them. `ledger.py` stores the changes, and brings those of other processes.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import islice
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from hypersum.tap.disk.facts import day_at
from hypersum.tap.disk.writers import Past
from hypersum.tap.file import SETTLED, UNSENT, File, Key, Mark, Refusal, State, key_of

KEPT_REMOVED = 10_000
KEPT_MARKS = 1000  # The latest. A file needs its mark only until it is closed and compressed.
# The book's tables, beside its files.
FILES, DAYS, LIVES, MARKS, DISKS, NOTES = "files", "days", "lives", "marks", "disks", "notes"
REOPENED = "reopened"  # The note of the day on which a closed file was last seen to grow.
IMPORTED = "imported by "  # And a watcher or folder: the note that its old notes or posted holds are taken.
UNREAD = "unread"  # The note of the last day that records may have held which can't be read any more.


class Book:
    """All that is known of one tap's files and days, for one cluster."""

    def __init__(self, tap: str) -> None:
        self.tap, self.tables = tap, defaultdict[str, dict[Any, Any]](dict)
        self.files: dict[Key, File] = self.tables[FILES]
        self.here: dict[Path, File] = {}
        self.busy: dict[Path, File] = {}  # Those of `here` that are owed.
        self.away: dict[Key, File] = {}  # The owed ones that aren't here: lost, or another watcher's.
        self.changes: set[tuple[str, Any]] = set()  # The tables and keys that aren't stored yet.
        self.is_urgent = False  # Those are more than the growth of open files.
        self._alike = defaultdict[int, dict[Key, File]](dict)  # All files, by `_kind_of`.
        self._removed: dict[Key, None] = {}  # The oldest first.
        self._leaving: dict[Key, File] = {}  # During a scan, those that are no longer as they were,
        self._inodes: dict[int, File] = {}  # and the same by inode.
        self._turn, self._may_be_paid = 0, False
        self.edition = 0  # It grows whenever an acknowledged file's record changes.

    def put(self, table: str, key: Any, value: Any, *, is_urgent: bool = True) -> None:
        """Change a row. None removes it."""
        if value != self.tables[table].get(key):
            self._set(table, key, value)
            self.changes.add((table, key))
            self.is_urgent |= is_urgent

    def put_mark(self, start: bytes, mark: Mark | None) -> None:
        """Note what has been appended of the file with these first packets. None forgets it."""
        self.put(MARKS, start, mark)
        if len(self.tables[MARKS]) > KEPT_MARKS:
            self.put(MARKS, next(iter(self.tables[MARKS])), None)

    def load(self, table: str, key: Any, value: Any) -> None:
        """Take a stored row, unless this process knows better."""
        if table == FILES and (own := self.files.get(key)) and self.is_here(own):
            if not value or value.state is State.LOST:
                self.changes.add((table, key))
        elif (table, key) not in self.changes:
            self._set(table, key, value)

    def _set(self, table: str, key: Any, value: Any) -> None:
        old = self.tables[table].pop(key, None)
        if value is not None:
            self.tables[table][key] = value
        if table != FILES:
            return
        self.edition += any(one and one.state is State.ACKNOWLEDGED for one in (old, value))
        if old:
            self.away.pop(key, None)
            self._removed.pop(key, None)
            del (alike := self._alike[_kind_of(old)])[key]
            if not alike:
                del self._alike[_kind_of(old)]
        if file := value:
            self._alike[_kind_of(file)][key] = file
            self._turn = max(
                self._turn, file.settled_turn, file.begun[0], file.refusal.turn if file.refusal else 0
            )
            self._may_be_paid |= file.state in SETTLED or file.state is State.LOST
            if file.state is State.REMOVED:
                self._removed[key] = None
            elif file.is_owed and not self.is_here(file):
                self.away[key] = file

    def is_here(self, file: File) -> bool:
        """Whether this content is in this watcher's folders."""
        own = self.here.get(file.path)
        return bool(own and own.stamp == file.stamp and file.state is not State.REMOVED)

    def alike(self, file: File) -> list[File]:
        """Return the other records that can be of the same capture."""
        others = self._alike.get(_kind_of(file), {}).values()
        return [other for other in others if other.is_alike(file) and other.key != file.key]

    def next_turn(self) -> int:
        """Return a number that is above that of each earlier event."""
        self._turn += 1
        return self._turn

    def update(self, file: File, *, is_urgent: bool = False) -> None:
        """Replace the record of a file that is here."""
        self.here[file.path] = file
        self.away.pop(file.key, None)
        if file.is_owed:
            self.busy[file.path] = file
        else:
            self.busy.pop(file.path, None)
        self.put(FILES, file.key, file, is_urgent=is_urgent)

    # A scan calls `leave` for each file that has changed or gone, `see` for each that has changed or come,
    # and then `miss`.

    def leave(self, file: File) -> None:
        """Note that a file is no longer as it was."""
        if self.is_here(file):
            del self.here[file.path]
            self.busy.pop(file.path, None)
        self._leaving[file.key] = self._inodes[file.stamp.inode] = file

    def recall(self, found: File) -> File | None:
        """Return the record that an earlier process left of this very content, so that it needn't be read."""
        known = self.files.get(key_of(found.path, found.stamp))
        if not (known and known.state in SETTLED):
            return None
        own = {name: getattr(found, name) for name in ("path", "folder", "watcher", "seen_s")}
        self._leaving.pop(known.key, None)
        self.here[found.path] = file = replace(known, **own, retry_s=0, confirmed_s=0)
        if file.is_open or (known.folder, known.watcher) != (file.folder, file.watcher):
            self.update(file)
        else:  # Storing all of them again at each start would gain nothing.
            self._set(FILES, file.key, file)
        return file

    def see(self, file: File, turn: int) -> None:
        """Note a content that is new here. It takes the place of the records that it continues."""
        known = [*self.alike(file), *filter(None, [self.files.get(file.key)])]
        begun = min((one.begun for one in known if file.sight.first_us), default=(turn, file.seen_s))
        file, is_growth = replace(file, begun=begun, is_all_new=True), False
        if (before := self._inodes.get(file.stamp.inode)) and file.stamp.size >= before.stamp.size:
            if file.past is Past.EMPTIED:  # It isn't new after all.
                file = replace(file, past=before.past)
            has_grown = before.stamp.size < file.stamp.size and before.sight.head and file.is_alike(before)
            is_all_new = (before.is_all_new or not before.is_open) and file.is_alike(before)
            file = replace(file, is_all_new=is_all_new or before.stamp.size < file.stamp.size)
            if has_grown and before.was_seen_closed:
                self.put(NOTES, REOPENED, day_at(file.seen_s))
        for earlier in known:
            if earlier.state is not State.REMOVED and not self.is_here(earlier) and file.continues(earlier):
                is_same = earlier.stamp[:3] == file.stamp[:3]
                if earlier.state is State.COPY and is_same:
                    file = file.to(State.COPY, settled_turn=earlier.settled_turn)
                elif earlier.state in SETTLED:
                    continue  # Its record goes on showing how much has been sent.
                elif earlier.refusal and (is_same or not file.sight.first_us):
                    file = replace(
                        file, refusal=earlier.refusal if is_same else Refusal(turn, earlier.refusal.name)
                    )
                is_growth = earlier.is_open and earlier.sight.head == file.sight.head
                self._drop(earlier)
        self._leaving.pop(file.key, None)
        self.update(file, is_urgent=not (is_growth and file.is_open))

    def miss(self, now_s: float) -> None:
        """End a scan. The files that have left, and that no other continues, are lost or removed."""
        for file in list(self._leaving.values()):
            self._let_go(file, now_s)
        self._inodes.clear()
        self.settle()

    def _drop(self, file: File) -> None:
        self._leaving.pop(file.key, None)
        self.put(FILES, file.key, None, is_urgent=False)

    def _let_go(self, file: File, last_s: float) -> None:
        self._drop(file)
        if gone := file.gone(last_s):
            self.put(FILES, gone.key, gone)

    def see_away(self, file: File, last_s: float, replaced: Iterable[File] = ()) -> None:
        """Note a file that no scan finds, and that may have packets up to that time."""
        same = [
            one for one in self._alike.get(_kind_of(file), {}).values() if one.stamp.inode == file.stamp.inode
        ]
        same = [one for one in same if one.is_alike(file) and file.sight.first_us]
        for earlier in (*replaced, *(one for one in same if one.state is State.LOST and one.is_open)):
            file = replace(file, begun=earlier.begun, refusal=earlier.refusal)
            self._drop(earlier)
        if not any(self.is_here(one) and one.continues(file) for one in same):
            self._let_go(file, last_s)

    def abandon(self, file: File, found: File | None, last_s: float) -> None:
        """Note what has become of a file whose watcher has stopped. `found` is what has its name now."""
        if not (found and (found.continues(file) or not (file.sight.first_us or file.refusal))):
            self._let_go(file, last_s)
        elif not found.is_open:
            self.see_away(replace(found, is_left=True), min(found.stamp.modified_s, last_s), [file])
        elif found.key != file.key:
            self._drop(file)
            found = replace(found, begun=file.begun, seen_s=file.seen_s)
            self.put(FILES, found.key, self.files.get(found.key, found), is_urgent=False)
        self.settle()

    def acknowledge(self, sent: File, state: State = State.ACKNOWLEDGED, **changes: Any) -> None:
        """Note that the cluster has all of a closed file, as that record was when it was sent."""
        changes |= {"settled_turn": self.next_turn(), "refusal": None, "appended": None, "retry_s": 0}
        if not self.is_here(sent):
            self._drop(sent)
            return self.prove(sent.to(state, **changes))
        # It may have been opened again meanwhile, so the latest record counts.
        file = self.here[sent.path].to(state, sight=sent.sight, **changes)
        self.update(file, is_urgent=True)
        self._drop_proofs_within(file)

    def prove(self, file: File) -> None:
        """Note that the cluster has all of a content, whatever has become of its file."""
        proof = replace(file, state=State.REMOVED, settled_turn=self.next_turn(), ack=None, is_open=False)
        self._drop_proofs_within(proof)
        self.put(FILES, proof.key, proof)

    def _drop_proofs_within(self, file: File) -> None:
        for old in self.alike(file):
            if old.state is State.REMOVED and old.sight.codec == file.sight.codec and file.covers(old):
                self._drop(old)

    def send_again(self, file: File) -> None:
        """Note that the cluster can't confirm an acknowledged file."""
        if proof := file.gone(0):
            self.put(FILES, proof.key, proof)
        self.update(file.to(State.SEEN, ack=None, parent=None))

    def refuse(self, sent: File) -> None:
        """Note that the cluster has refused a file, as that record was when it was sent."""
        if file := self.files.get(sent.key):
            file = replace(file, refusal=file.refusal or Refusal(self.next_turn(), file.path))
            if self.is_here(sent):
                self.update(self.here[sent.path].to(State.REFUSED, refusal=file.refusal), is_urgent=True)
            elif file.state is State.LOST:
                self.put(FILES, file.key, file)

    def settle(self) -> None:
        """Drop each lost record that a settled one pays for, and then the oldest of the removed."""
        if not self._may_be_paid:
            return
        for lost in [file for file in self.away.values() if file.state is State.LOST]:
            others = self._alike[lost.sight.first_us] if lost.sight.first_us else self.files
            if payers := [one for one in others.values() if one.state in SETTLED and one.pays_for(lost)]:
                # One that was sent from where it still lies keeps a record, since sign-offs look there.
                stays = lost.is_left and not lost.refusal and any(one.stamp == lost.stamp for one in payers)
                self.put(
                    FILES, lost.key, replace(lost, state=State.ACKNOWLEDGED, is_left=False) if stays else None
                )
        for key in list(islice(self._removed, max(0, len(self._removed) - KEPT_REMOVED))):
            self.put(FILES, key, None, is_urgent=False)
        self._may_be_paid = False

    def holds_an_unsigned_day(self, lost: File) -> bool:
        """Whether the first or last day of a lost file lacks the operator's word."""
        return any(not self.tables[DAYS].get(day) for day in (lost.first_day, lost.last_day) if day)

    def unsent(self) -> list[File]:
        """Return the files here that wait to be sent."""
        return [file for file in self.busy.values() if file.state in UNSENT]


def _kind_of(file: File) -> int:
    """All forms of a capture begin at one time. A file without a packet can be only itself."""
    return file.sight.first_us or -file.stamp.inode
