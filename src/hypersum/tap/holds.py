"""At each start, a watcher takes what holds sign-offs in its folders from all the other notes of them.

A debt goes with its folder, however that is named or reached, and holds every tap that it may be of. If
nothing shows where the folder is now, it holds each watcher that may have it. If its folder has been
abandoned, it holds its tap's next watcher.

A watcher never writes to other notes. It notes which debts it has taken, and the notes that they came from
give them up at their own next start, so that one which has been paid can't return. That is so only within one
cluster, since a file that went unsent is missing in every cluster that hasn't had it.
"""

import json
import os
import secrets
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from hypersum.tap.copies import Copy
from hypersum.tap.disk.files import ANY_TAP, day_at
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.folders import Folder, Folders
from hypersum.tap.notes_file import (
    DEBTS,
    NAME,
    OWNER,
    TAKEN,
    UNREAD,
    Entries,
    NotesFile,
    OtherNotes,
    digest_of,
)


class _Debt(NamedTuple):
    """One of `unsent_files.Owed`'s, as it is stored."""

    key: tuple[str, int]
    inode: int
    path: Path
    fields: dict[str, Any]

    def mark(self, name: bytes) -> tuple[str, bytes]:
        """Return the entry which says that it has been taken from the notes of that name."""
        return TAKEN, digest_of((name, self.key, self.inode, self.fields.get("copy"))).encode()

    @property
    def content(self) -> str:
        """This stays the same in all the notes that take it."""
        copy = self.fields.get("copy", {})
        return repr((self.key[1], copy.get("size"), copy.get("modified_ns")))

    @property
    def taps(self) -> set[str]:
        return {self.key[0], *self.fields.get("taps", ())} - {ANY_TAP}


class _Placing:
    """Where debts lie among a watcher's folders."""

    def __init__(self, folders: Folders) -> None:
        self._folders, self._find, self._at = folders, cache(folders.find), cache(Folder.at)

    def _folder_of(self, debt: _Debt) -> Folder | None:
        """Release 0.7.0 noted only a path as it was typed, and not the folder in which that was."""
        if identity := debt.fields.get("folder_identity"):
            return Folder(debt.path.parent, _path_in(debt.fields["real_folder"]), identity)
        return self._at(debt.path.parent) if debt.path.is_absolute() else None

    def _is_in_place(self, debt: _Debt) -> bool:
        return bool((folder := self._folder_of(debt)) and folder.is_in_place())

    def found(self, debt: _Debt) -> list[Folder]:
        return self._find(folder) if (folder := self._folder_of(debt)) else []

    def may_be_here(self, debt: _Debt, *, is_shared: bool, is_idle: bool, is_first: bool) -> bool:
        """Judge one whose folder isn't found. A move to another disk leaves neither path nor identity."""
        if debt.fields.get("is_corrected"):
            return False
        if self._is_in_place(debt):  # Its watcher may only be slower to start, if both have run before.
            is_missing = debt.fields.get("gone_on") or not _is_there(debt.path)
            return bool(is_idle and (is_first or is_missing) and debt.taps & self._folders.taps)
        may_have_moved = is_first and is_idle and bool(self._folder_of(debt))
        return is_shared or bool(debt.taps & self._folders.names) or may_have_moved

    def as_own(self, debt: _Debt, *, is_local: bool = True) -> _Debt:
        """Return it with this watcher's path and tap. Its earlier taps may still be owed a sign-off."""
        folders, fields, path = self._folders, dict(debt.fields), debt.path
        if found := self.found(debt):
            tap, taps = folders.tap_of(best := found[0]), set(map(folders.tap_of, found))
            fields["path"] = bytes(path := best.path / path.name)
            if best.identity:
                fields |= {"real_folder": bytes(best.real), "folder_identity": best.identity}
        else:
            tap, taps = folders.tap or debt.key[0], set()
        if tap not in folders.taps and not self._is_in_place(debt):
            taps.add(ANY_TAP)
        if not is_local:  # Equal paths don't make another host's tap this one's.
            tap, taps = debt.key[0], set()
        fields["taps"] = sorted((taps | debt.taps) - {tap})
        return _Debt((tap, debt.key[1]), debt.inode, path, msgspec.to_builtins(fields))


def join_holds(file: NotesFile, entries: Entries, today: str) -> list[Any]:
    """Add other notes' holds to `entries`, and return the rows of their disks."""
    is_first, is_upgrade = (OWNER, b"") not in entries, (OWNER, b"") in entries and (NAME, b"") not in entries
    # Hosts that share a home folder may have the same paths. But a container may have been made anew.
    others = [
        one for one in file.others() if _is_local(file, one) or one.is_lost or (is_first and one.is_idle)
    ]
    same_cluster = (one for one in others if _is_local(file, one) and file.owner.has_cluster_of(one.owner))
    taken = {key for one in same_cluster for key in one.entries if key[0] == TAKEN}
    name, own = entries.setdefault((NAME, b""), file.path.name.encode()), list(_debts_in(entries))
    placing, given_up = _Placing(file.folders), {one.content: one for one in own if one.mark(name) in taken}
    debts = [placing.as_own(one) for one in own if one.mark(name) not in taken]
    if given_up:
        entries[NAME, b""] = secrets.token_hex(8).encode()  # Those that come back are not taken.
    disks = list[Any]()
    for other in others:
        name = other.entries.get((NAME, b""), other.path.name.encode())
        is_local, is_shared = _is_local(file, other), file.shares_a_folder(other.owner)
        is_shared = is_shared or any(file.folders.find(Folder.at(one)) for one in other.sent_from)
        is_near = is_shared or (is_local and file.owner.has_cluster_of(other.owner))
        may_be_here = partial(
            placing.may_be_here, is_shared=is_shared, is_idle=other.is_idle, is_first=is_first
        )
        found = [
            debt
            for debt in _debts_in(other.entries)
            if placing.found(debt) or debt.content in given_up or (is_near and may_be_here(debt))
        ]
        for debt in found:
            if (mark := debt.mark(name)) not in taken and mark not in entries:
                entries[mark] = b""
                known = debt if placing.found(debt) else given_up.get(debt.content, debt)
                new = placing.as_own(known, is_local=is_local)
                debts.append(_dated(new, other) if is_upgrade and debt.content not in given_up else new)
        unread = b""
        if other.is_lost and (mark := (TAKEN, digest_of((name, other.written_ns)).encode())) not in entries:
            entries[mark], unread = b"", today.encode()
        elif found or is_shared:
            unread = other.entries.get((UNREAD, b""), b"")
            disks += other.rows.get("disks", ())
        if unread > entries.get((UNREAD, b""), b""):
            entries[UNREAD, b""] = unread
    if debts != own:
        _store(debts, entries)
    return disks


def _is_local(file: NotesFile, other: OtherNotes) -> bool:
    return bool(other.owner and other.owner.host == file.owner.host) or file.shares_a_folder(other.owner)


def _is_there(path: Path) -> bool:
    """In any form, since a compressor may have run while no watcher did."""
    with suppress(OSError):
        return os.path.lexists(path) or path in map(uncompressed_name, path.parent.iterdir())
    return False


def _path_in(field: str) -> Path:
    return Path(os.fsdecode(msgspec.convert(field, bytes)))


def _dated(debt: _Debt, other: OtherNotes) -> _Debt:
    """Release 0.7.0 left no sign of what it took and paid. That must not hold the days since."""
    gone_on = debt.fields.get("gone_on") or day_at(other.written_ns / 1e9)
    return debt._replace(fields=debt.fields | {"gone_on": gone_on})


def _debts_in(entries: Entries) -> Iterator[_Debt]:
    for (kind, key), value in entries.items():
        if kind == DEBTS:
            with suppress(msgspec.DecodeError, KeyError, TypeError, ValueError):
                for inode, fields in msgspec.json.decode(value, type=dict[int, dict[str, Any]]).items():
                    path = _path_in(fields["path"])
                    yield _Debt(msgspec.convert(json.loads(key), tuple[str, int]), inode, path, fields)


def _later_look(*looks: dict[str, Any]) -> dict[str, Any] | None:
    """Two watchers may have seen one file at two lengths, while it grew."""
    if not any(one.get("gone_on") or one.get("is_refused") for one in looks):
        with suppress(KeyError, msgspec.ValidationError):
            for later, earlier in looks, looks[::-1]:
                new, old = (msgspec.convert(one["copy"], Copy) for one in (later, earlier))
                if new.modified_ns >= old.modified_ns and new.covers(old):
                    return later
    return None


def _store(debts: list[_Debt], entries: Entries) -> None:
    joined = dict[tuple[str, int], dict[int, dict[str, Any]]]()
    for debt in debts:
        copies = joined.setdefault(debt.key, {})
        if (first := copies.setdefault(debt.inode, debt.fields)).get("copy") == debt.fields.get("copy"):
            continue
        if later := _later_look(first, debt.fields):
            copies[debt.inode] = later | {"taps": sorted({*first["taps"], *debt.fields["taps"]})}
        else:
            copies[min([0, *copies]) - 1] = debt.fields
    for key in [key for key in entries if key[0] == DEBTS]:
        del entries[key]
    entries |= {(DEBTS, json.dumps(key).encode()): msgspec.json.encode(one) for key, one in joined.items()}
