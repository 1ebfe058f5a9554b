"""Takes over the notes that watchers kept up to release 0.9.0, once for each ledger and watcher.

Each cluster, `--tap`, set of folders and host had a SQLite file, with a second copy of its *debts*:
the files that were owed. A watcher takes all of its own notes, and only the holds of others. They are read
from a copy, and stay as they are. They don't list their folders, so until their own watcher has started
again they claim every folder for their cluster.
"""

import os
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from hypersum import paths
from hypersum.periods import parse_day, start_s
from hypersum.protocol.config import ClientConfig
from hypersum.tap.book import DAYS, DISKS, FILES, IMPORTED, LIVES, MARKS, NOTES, REOPENED, UNREAD, Book
from hypersum.tap.days import Held
from hypersum.tap.disk.facts import IDENTITY_DIGITS, Sight, Stamp, day_at, digest_of
from hypersum.tap.disk.mounts import identity_of, numbers_of, split_at_process
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.file import File, Mark, Refusal, State
from hypersum.tap.ledger import Row
from hypersum.tap.neighbours import Holds
from hypersum.tap.old_files import DAMAGE, Notes, read_notes, written_s
from hypersum.tap.state import digests_of, host_digest, state_folder


class OldNotes:
    """All earlier notes in the state folder, as a watcher of these real folders sees them."""

    def __init__(self, config: ClientConfig, tap: str | None, reals: Sequence[Path], watcher: str) -> None:
        self._config, self._tap, self._reals, self._watcher = config, tap, reals, watcher

    @cached_property
    def _all(self) -> list[Notes]:
        """The latest first."""
        found = {path.with_suffix(".sqlite") for path in paths.listed(state_folder(), "watch-*")}
        return [read_notes(path) for path in sorted(found, key=written_s, reverse=True)]

    @cached_property
    def _own(self) -> Notes | None:
        return next((one for name in self.own_names for one in self._all if one.name == name), None)

    @cached_property
    def own_names(self) -> list[str]:
        """Those of the notes that this very watcher has kept in any release, the best first."""
        with suppress(OSError):
            spool, host = digest_of(sorted(map(identity_of, self._reals))), host_digest()
            lasting = [
                sorted(_lasting_name(real, how) for real in self._reals) for how in (identity_of, numbers_of)
            ]
            folders = digest_of((self._tap, lasting[0]))
            owned = [
                notes.name
                for notes in self._all
                if (notes.owner.get("host") == host or notes.owner.get("spool") == spool)
                and self._is_of_cluster(notes)
                and notes.owner["folders"] == folders
            ]
            # Damaged notes are known by their name alone, and so are those up to 0.6.0.
            lasting.append(sorted(str(real.resolve()) for real in self._reals))
            keys = [(self._config.ca_certificate, self._tap, one) for one in lasting]
            names = {
                f"watch-{digest_of(key)}" for key in (*keys, (folders, digests_of(self._config)[0], host))
            }
            return owned + [notes.name for notes in self._all if notes.name in names]
        return []

    def _is_of_cluster(self, notes: Notes) -> bool:
        return not {notes.owner.get("authority"), notes.owner.get("access")}.isdisjoint(
            digests_of(self._config)
        )

    def own_taps(self) -> set[str]:
        """Return the taps that this watcher's own notes may owe a sign-off."""
        return {row[0] for row in self._own.rows["days"] if isinstance(row[0], str)} if self._own else set()

    def holds(self, book: Book) -> Iterator[Holds]:
        """Yield the holds of all notes, unless this watcher has given them to the book before."""
        if (done := IMPORTED + self._watcher) in book.tables[NOTES]:
            return
        taken = {key for one in self._all if self._is_of_cluster(one) for key in one.entries["taken"]}
        for notes in self._all:
            is_of_cluster = notes is self._own or self._is_of_cluster(notes)
            watcher = self._watcher if notes is self._own else notes.name
            rows: dict[bool, list[Row]] = {True: [], False: []}  # By whether they are this tap's.
            for taps, file in _debts(notes, taken):
                if notes is self._own and not file.folder.is_absolute():
                    named = (real for real in self._reals if real.name in taps)
                    file = replace(file, folder=next(named, file.folder))
                rows[not taps.isdisjoint({book.tap, ""})].append(
                    (FILES, file.key, replace(file, watcher=notes.name))
                )
            for tap, point, shown, day in notes.rows["disks"]:
                with suppress(*DAMAGE):
                    rows[tap in (book.tap, "")].append(
                        (DISKS, (watcher, _path(point), shown), parse_day(day))
                    )
            if notes.unread and (notes is self._own or not notes.owner or rows[True]):
                yield Holds(notes.name, [(NOTES, UNREAD, notes.unread)], True, True)
            yield Holds(notes.name, rows[True], is_of_cluster or not notes.owner, True)  # It may be this one.
            yield Holds(notes.name, rows[False], is_of_cluster, False)
        if self._all:
            book.put(NOTES, done, "yes")

    def take_own(self, book: Book, tap_of: Callable[[Path], str]) -> None:
        """Add what this watcher's own notes say was sent, unless the book has been given that before."""
        if not (notes := self._own) or (done := f"imported {notes.name}") in book.tables[NOTES]:
            return
        for table, key, value in _sent(notes, book.tap, tap_of, self._watcher):
            if table == LIVES:
                value |= book.tables[LIVES].get(key, {})
            elif table == DAYS:
                value &= book.tables[DAYS].get(key, True)
            book.put(table, key, value if table in (LIVES, DAYS) else book.tables[table].get(key, value))
        book.put(NOTES, done, "yes")


def _sent(notes: Notes, tap: str, tap_of: Callable[[Path], str], watcher: str) -> Iterator[Row]:
    for row in (row for table in ("days", "lives", "marks") for row in notes.rows[table] if row[0] == tap):
        with suppress(*DAMAGE):
            if isinstance(row[1], bytes):
                yield MARKS, row[1], msgspec.msgpack.decode(row[2], type=Mark)
            elif len(row) == 3:
                yield DAYS, parse_day(row[1]), bool(row[2])
            else:
                held = Held(*msgspec.convert(row[3:], list[int]))
                yield LIVES, (parse_day(row[1]), row[2][:IDENTITY_DIGITS]), {row[2]: held}
    yield from ((NOTES, REOPENED, str(day)) for key, day in notes.decoded("reopened") if key == tap)
    spans = dict[tuple[int, str], dict[str, Any]]()
    for key, seen in notes.decoded("spans"):
        with suppress(*DAMAGE):
            first_us = seen[2] if seen[2:] and seen[2] else key[1]
            if key[0] == tap:
                spans[key[1], key[2][:IDENTITY_DIGITS]] = {
                    "span": (int(first_us), int(seen[0])),
                    "begun": (0, float(seen[1])),
                }

    def settled(file: File, state: State) -> Row:
        known = spans.get((file.sight.first_us, file.sight.head[:IDENTITY_DIGITS]), {})
        file = replace(file, state=state, watcher=watcher, **known)
        return FILES, file.key, file

    for key, copies in notes.decoded("captures"):
        with suppress(*DAMAGE):
            for form, copy in copies.items() if key[0] == tap else ():
                yield settled(_file_of(Path(f"{key[1]}-{form}"), Path(), 0, key[1], copy), State.REMOVED)
    for name, text in notes.rows["sent"]:
        with suppress(OSError, *DAMAGE):  # Notes before 0.6.0 have no change time.
            path, numbers = _path(name), tuple(map(int, re.findall(r"=(-?\d+)", text)))
            if tap_of(path) == tap and (stamp := Stamp.of(path.stat()))[: max(3, len(numbers))] == numbers:
                yield settled(
                    File(path, paths.real_path(path.parent), stamp, sight_of(path, stamp)), State.ACKNOWLEDGED
                )


def _debts(notes: Notes, taken: set[bytes]) -> Iterator[tuple[set[str], File]]:
    """Yield each with the taps that it holds, unless other notes have `taken` it, and may have paid it."""
    name = notes.entries["name"].get(b"", f"{notes.name}.sqlite".encode())
    for key, debts in notes.decoded("debts"):
        with suppress(*DAMAGE):
            for inode, debt in debts.items():
                if (
                    debt.get("is_corrected")
                    or digest_of((name, tuple(key), int(inode), debt["copy"])).encode() in taken
                ):
                    continue
                path = _path(msgspec.convert(debt["path"], bytes))  # Release 0.7.0 noted it as it was typed.
                folder = _path(msgspec.convert(debt.get("real_folder") or bytes(path.parent), bytes))
                file = _file_of(path, folder, int(inode), key[1], debt["copy"])
                since_us = start_s(debt["since"]) * 10**6 if debt["since"] else 0
                file = replace(
                    file,
                    sight=replace(
                        file.sight,
                        earliest_us=max(since_us, key[1] * (day_at(key[1] / 1e6) == debt["since"])),
                    ),
                    state=State.LOST if debt.get("gone_on") else State.SEEN,
                    last_day=str(debt.get("gone_on", "")),
                    is_open=bool(debt["is_open"]),
                    refusal=Refusal(0, path) if debt.get("is_refused") else None,
                )
                yield {key[0], *debt.get("taps", ())}, file


def _file_of(path: Path, folder: Path, inode: int, first_us: int, copy: dict[str, Any]) -> File:
    sight = msgspec.convert(copy | {"first_us": first_us, "earliest_us": first_us}, Sight)
    return File(path, folder, Stamp(inode, int(copy["size"]), int(copy["modified_ns"])), sight)


def _path(raw: bytes) -> Path:
    return Path(os.fsdecode(raw))


def _lasting_name(real: Path, identify: Callable[[Path], str]) -> str:
    """A folder under /proc/PID was known by what it is, since the PID changes with each restart."""
    process, inner = split_at_process(real)
    device = real.stat().st_dev if process and not os.statvfs(real).f_fsid else ""
    return f"{device}:{identify(real)}:{inner}" if process else inner
