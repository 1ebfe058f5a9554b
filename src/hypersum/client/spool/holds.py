"""At each start, a watcher takes what holds sign-offs in its folders from all the other notes of them.

It never writes to those. It notes which debts it has taken, and the notes that they came from give them up at
their own next start, so that one which has been paid can't return. That is so only within one cluster, since
a file that went unsent is missing in every cluster that hasn't had it.
"""

import json
import os
import secrets
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from hypersum.capture import names
from hypersum.client.spool.files import day_at
from hypersum.client.spool.notes_file import (
    DEBTS,
    FOLDER,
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
    own_reals = _folders_in(entries)
    debts = [one for one in own if not (one.mark(name) in taken and file.find(one.path.parent, own_reals))]
    if debts != own:
        entries[NAME, b""] = secrets.token_hex(8).encode()  # Those that come back are not taken.
    disks = list[Any]()
    for other in others:
        name = other.entries.get((NAME, b""), other.path.name.encode())
        reals = _folders_in(other.entries)
        is_shared = file.shares_a_folder(other.owner) or any(file.find(one, reals) for one in other.sent_from)
        found = [
            (debt, here)
            for debt in _debts_in(other.entries)
            if (here := _placed(debt, file, reals, is_shared=is_shared))
        ]
        for debt, here in found:
            if (mark := debt.mark(name)) not in taken and mark not in entries:
                entries[mark] = b""
                new = here if _is_local(file, other) else here._replace(key=debt.key)
                debts.append(_dated(new, other) if is_upgrade else new)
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
    for given in own_reals:
        if not any(debt.path.is_relative_to(given) for debt in debts):
            entries.pop((FOLDER, bytes(given)), None)
    entries |= {(FOLDER, bytes(given)): bytes(real) for given, real in file.folders.items()}
    return disks


def _folders_in(entries: Entries) -> dict[Path, Path]:
    """Return the real path that each folder had when it was given. A link may have gone since."""
    return {
        Path(os.fsdecode(given)): Path(os.fsdecode(real))
        for (kind, given), real in entries.items()
        if kind == FOLDER and isinstance(given, bytes) and isinstance(real, bytes)
    }


def _is_local(file: NotesFile, other: OtherNotes) -> bool:
    return bool(other.owner and other.owner.host == file.owner.host) or file.owner.has_a_folder_of(
        other.owner
    )


def _placed(debt: _Debt, file: NotesFile, reals: dict[Path, Path], *, is_shared: bool) -> _Debt | None:
    """Return it with the path and the tap that this watcher would give it, if it is of these folders."""
    if folder := file.find(debt.path.parent, reals):
        path, key = folder / debt.path.name, (file.tap or names.tap_in(folder), debt.key[1])
        return _Debt(key, debt.inode, path, debt.fields | {"path": bytes(path)})
    if debt.path.is_absolute():
        return None
    # Release 0.7.0 noted a path as it was typed, and not the folder in which that was.
    if is_shared:
        return debt._replace(key=(file.tap or debt.key[0], debt.key[1]))
    folder = file.find(debt.path.absolute().parent, {})
    return debt if folder and debt.key[0] == (file.tap or names.tap_in(folder)) else None


def _dated(debt: _Debt, other: OtherNotes) -> _Debt:
    """Release 0.7.0 left no sign of what it took and paid. That must not hold the days since."""
    gone_on = debt.fields.get("gone_on") or day_at(other.written_ns / 1e9)
    return debt._replace(fields=debt.fields | {"gone_on": gone_on})


def _debts_in(entries: Entries) -> Iterator[_Debt]:
    for (kind, key), value in entries.items():
        if kind == DEBTS:
            with suppress(msgspec.DecodeError, KeyError, TypeError, ValueError):
                for inode, fields in msgspec.json.decode(value, type=dict[int, dict[str, Any]]).items():
                    path = Path(os.fsdecode(msgspec.convert(fields["path"], bytes)))
                    yield _Debt(msgspec.convert(json.loads(key), tuple[str, int]), inode, path, fields)


def _store(debts: list[_Debt], entries: Entries) -> None:
    joined = dict[tuple[str, int], dict[int, dict[str, Any]]]()
    for debt in debts:
        copies = joined.setdefault(debt.key, {})
        if copies.setdefault(debt.inode, debt.fields).get("copy") != debt.fields.get("copy"):
            copies[min([0, *copies]) - 1] = debt.fields
    for key in [key for key in entries if key[0] == DEBTS]:
        del entries[key]
    entries |= {(DEBTS, json.dumps(key).encode()): msgspec.json.encode(one) for key, one in joined.items()}
