"""A watcher's folders and its taps' ledgers: each scan tells the books what has come, changed and gone."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache, lru_cache, partial
from pathlib import Path

from msgspec.structs import replace

from hypersum.capture.names import tap_in
from hypersum.paths import real_path
from hypersum.periods import DAY_S
from hypersum.tap import neighbours, old_notes, posts, state
from hypersum.tap.book import DISKS, FILES, NOTES, Book
from hypersum.tap.day_end import MovingOn
from hypersum.tap.days import unsigned
from hypersum.tap.decide import Facts, Policy, Remove
from hypersum.tap.disk import room, writers
from hypersum.tap.disk.facts import Stamp, Unfinished, day_at
from hypersum.tap.disk.listing import POSTS, bound_for, is_link, uncompressed_name
from hypersum.tap.disk.mounts import Disk, disks_of
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.disk.scanning import Scan, Scanner
from hypersum.tap.disk.unfinished import VANISHED
from hypersum.tap.disk.writers import Past
from hypersum.tap.file import NEVER_S, File, Refusal, State
from hypersum.tap.ledger import Ledger
from hypersum.tap.posted_holds import PostedHolds
from hypersum.tap.removal import HOLE_BYTES
from hypersum.tap.run import Driver, measured
from hypersum.tap.sender import Sender

ASKED_FOLDERS = 16


class Spool(Driver):
    """A driver whose books are kept in ledgers, and filled by scans."""

    def __init__(
        self,
        sender: Sender,
        policy: Policy,
        clock: Callable[[], float],
        folders: Sequence[Path],
        client_file: Path | None,
    ) -> None:
        super().__init__(sender, policy, clock)
        self.scanner, self.moving = Scanner(folders, sender.tap_of), MovingOn(clock())
        self.ledgers: dict[str, Ledger] = {}
        self._reals = list(map(real_path, folders))
        self._links: set[Path] = set()  # To folders, in those.
        self.presence = state.Presence(
            sender.cluster.config, sender.tap, self._reals, client_file, until_archived=policy.until_archived
        )
        claim, digests = self.presence.claim, state.digests_of(sender.cluster.config)
        post = posts.Post(
            self.cluster, digests, self.presence.watcher, claim.client_file, claim.until_archived
        )
        self._proofs = list[tuple[int, int]](), cache(self._proofs_in)  # While the books stay as they are.
        self.poster = posts.Poster(post, sender.on_note)
        self._post()
        self.presence.extend((), (), (posts.name_of(real, state.own_name()) for real in self._reals))
        self._old_notes = old_notes.OldNotes(
            sender.cluster.config, sender.tap, self._reals, self.presence.watcher
        )
        self.presence.succeed(self._old_notes.own_names)
        self._posted_holds = PostedHolds(digests[0], self._reals, self.presence, sender.on_note)
        self._new_taps: set[str] = set()  # Whose books no scan has yet been through.
        self._taps_by_folder: dict[Path, str] = {}  # By real path, of all folders that were reached.
        self._reached: set[Path] = set()
        self._boards: set[Path] = set()  # The real ones that had a hidden folder when they were reached.
        self._notes: set[str] = set()
        self._owed: dict[Path, tuple[File, str]] = {}  # The unfinished files, as the books last heard.
        self._sight_of = lru_cache(maxsize=1024)(sight_of)
        self._has_scanned = False
        self._full: dict[int | None, tuple[Path, float]] = {}  # By disk, a real folder and since when it is.
        for tap in filter(None, {sender.tap, *self.presence.claim.taps, *self._old_notes.own_taps()}):
            self.book(tap)

    def book(self, tap: str) -> Book:
        if tap not in self.books:
            path = state.ledger_path(self.cluster, tap)
            self.ledgers[tap] = Ledger(path, tap, lambda: day_at(self.clock()), self.sender.on_note)
            self.books[tap] = self.ledgers[tap].book
            self._new_taps.add(tap)
            self._old_notes.take_own(self.books[tap], self.sender.tap_of)
            self._posted_holds.take(self.books[tap], self._boards, day_at(self.clock()))
        return self.books[tap]

    def save(self, *, at_once: bool = False) -> None:
        """Store what has changed in the books."""
        for tap, ledger in self.ledgers.items():
            ledger.book.settle()
            had_changes = bool(ledger.book.changes)
            ledger.save(at_once=at_once)
            if had_changes and (ledger.book.is_urgent or not ledger.book.changes):
                self._posted_holds.keep_up(ledger.book)
            self.presence.show_blind(tap, ledger.is_behind or self._is_blind(ledger.book))
        self._post()

    def _is_blind(self, book: Book) -> bool:
        """Whether a day that may be signed off is held by something of which the ledger has no record."""
        now_s = self.clock()
        since = min([day_at(now_s - DAY_S), *unsigned(book, before=day_at(now_s))])
        unnoted = (item for item in self.unfinished if item.tap in (None, book.tap) and not item.opening)
        return any(item.holds(since, now_s) for item in unnoted) or any(self._missing_disks(book, since))

    def _post(self) -> None:
        """A container may see only an inner folder. So it posts in each tap's and beside other claims, and
        marks the rest."""
        folders = self.scanner.folders
        bare = {one: it.stamp for one, it in folders.items() if self.sender.tap and POSTS not in it.inodes}
        inner = *(folders.keys() - bare.keys()), *self.poster.mark(bare)
        editions = [(book.edition, len(self.archived[tap])) for tap, book in self.books.items()]
        if editions != self._proofs[0]:
            self._proofs = editions, cache(self._proofs_in)
        self.poster.keep_up(self._reals, map(self.real_folder, (*self._links, *inner)), self._proofs[1])

    def inner_names(self, tap: str) -> set[str]:
        """Return the names of the tap's folders that another watcher may have been given."""
        named = (
            self.real_folder(one) for one, listing in self.scanner.folders.items() if POSTS in listing.inodes
        )
        return {posts.name_of(one, state.own_name()) for one in named if self._taps_by_folder.get(one) == tap}

    def _proofs_in(self, folder: Path) -> list[bytes]:
        is_below = cache(lambda inner: inner.is_relative_to(folder))
        return [
            posts.proof_of(file, is_archived=is_archived)
            for tap, book in self.books.items()
            for file in book.here.values()
            if file.state is State.ACKNOWLEDGED and is_below(file.folder)
            for is_archived in {False, file.is_archived or file.key in self.archived[tap]}
        ]

    def scan(self, *, is_thorough: bool = False) -> None:
        """Look at the folders, and tell the books. A thorough scan asks about every file."""
        scan, now_s = self.scanner.scan(is_thorough=is_thorough), self.clock()
        self.unfinished = scan.unfinished
        self.real_folder.cache_clear()
        self._meet_folders()
        in_folder = cache(lambda folder: self.book_of(folder / "_"))
        books = {path: in_folder(path.parent) for path in (*scan.stamps, *scan.gone)}
        found = [(path, stamp) for path, stamp in scan.stamps.items() if _is_news(books[path], path, stamp)]
        # After the listing, since another process notes a file as sent before it removes it.
        for ledger in self.ledgers.values():
            ledger.read(is_thorough=bool(scan.gone))
        for path in (*scan.gone, *dict(found)):
            if file := books[path].here.get(path):
                books[path].leave(file)
        starting = [self.books[tap] for tap in self._new_taps if self.ledgers[tap].is_current]
        for book in starting:
            self._leave_earlier_files(book)
        ask = partial(self._asked, newest_ns=cache(partial(self._newest_ns, scan)))
        self._meet(found, ask, now_s)
        self._meet_half_copied(scan.unfinished, now_s)
        for path in scan.stamps.keys() - dict(found).keys():
            if (file := books[path].here[path]).is_open or is_thorough:
                books[path].update(ask(file))
        for book in self.books.values():
            book.miss(now_s)
        self._note_disks({(books[path].tap, path.parent) for path, _ in found})
        self._has_scanned = True
        self._note_room()
        self.save()
        self.presence.show_listed()
        for book in starting:
            self._new_taps.remove(book.tap)
            self.take_holds(book)
        for path, stamp in scan.stamps.items():
            if (file := books[path].here.get(path)) and not file.is_owed:
                self.scanner.rest(path, stamp)
        self._report(scan)

    def _meet(self, found: Iterable[tuple[Path, Stamp]], ask: Callable[[File], File], now_s: float) -> None:
        turn = cache(lambda book: book.next_turn())
        past = Past.EMPTIED if self._has_scanned else Past.UNKNOWN
        # A compressor's input comes first, so that its output needn't be measured.
        for path, stamp in sorted(found, key=lambda one: bool(uncompressed_name(one[0]))):
            book, watcher = self.book_of(path), self.presence.watcher
            file = File(path, self.real_folder(path.parent), stamp, watcher=watcher, past=past, seen_s=now_s)
            if known := book.recall(file):
                # Nothing is removed on the word of an earlier release's notes, which have no acknowledgement.
                if self.policy.remove_sent and known.state is State.ACKNOWLEDGED and not known.ack:
                    book.send_again(known)
                continue
            try:
                file = replace(file, sight=sight_of(path, stamp))
            except OSError as error:  # The next scan tries again.
                reason = (
                    VANISHED if isinstance(error, FileNotFoundError) else f"can't be read: {error.strerror}"
                )
                self.unfinished.append(Unfinished(path, reason, book.tap))
                # Unless it was read before, only its name is known, as of a refused file without a packet.
                known = book.files.get(file.key)
                if reason != VANISHED and (not known or (known.is_unfinished and not known.sight.first_us)):
                    self._owe(book, replace(file, refusal=Refusal(turn(book), path)), stamp.modified_s)
            else:
                book.see(measured(book, ask(file)), turn(book))

    def _meet_half_copied(self, unfinished: Sequence[Unfinished], now_s: float) -> None:
        """One that goes while it is being written is lost, as rsync's copy is when its link drops.

        Of a closed one, the operator is told to complete or remove it, so its removal is their word.
        """
        there = {item.path for item in unfinished}
        for book in self.books.values():
            for file in [file for file in book.away.values() if file.is_broken_off]:
                if file.path not in there and self._is_listed(book, file):
                    book.put(FILES, file.key, None)
        for path, _, tap, stamp, opening, is_abandoned in unfinished:
            if not (stamp and (tap := tap or self.sender.tap)) or is_link(path):
                continue
            file = File(path, self.real_folder(path.parent), stamp, seen_s=now_s, is_broken_off=is_abandoned)
            book, last_s = self.book(tap), min(stamp.modified_s, now_s) if is_abandoned else now_s
            try:
                sight = self._sight_of(path, stamp)
            except PermissionError:  # Another user's copier lets nobody read it until it is whole.
                if stamp.size > HOLE_BYTES:
                    self._owe(book, replace(file, refusal=Refusal(book.next_turn(), bound_for(path))), last_s)
            except OSError:
                pass  # The next scan will tell.
            else:
                if opening:  # A copier may give the whole file any time, so this one's says nothing of it.
                    self._owe(book, replace(file, stamp=stamp._replace(modified_ns=0), sight=sight), last_s)

    def _is_listed(self, book: Book, file: File) -> bool:
        """Whether the last scan has listed its folder, on the disk that it was on."""
        folder = next((one for one in file.path.parents if one in self.scanner.folders), None)
        is_near = folder and file.folder == self.real_folder(file.path.parent)
        return bool(is_near) and not any(self._missing_disks(book, file.last_day))

    def _owe(self, book: Book, file: File, last_s: float) -> None:
        """Note a capture that can't be sent as it is, and that may have packets up to that time."""
        earlier, day = self._owed.get(file.path, (None, ""))
        if earlier and (earlier.stamp, earlier.is_broken_off, day) == (
            file.stamp,
            file.is_broken_off,
            day_at(last_s),
        ):
            return
        # Inodes are used again. Without a packet to go by, a file is the same only if each scan has found it
        # under its name, and never shorter.
        is_same = (
            earlier and earlier.stamp.inode == file.stamp.inode and earlier.stamp.size <= file.stamp.size
        )
        replaced = book.files.get(earlier.key) if earlier and is_same and not earlier.sight.first_us else None
        self._owed[file.path] = file, day_at(last_s)
        book.see_away(replace(file, is_open=True, is_unfinished=True), last_s, [replaced] if replaced else [])

    def _asked(self, file: File, newest_ns: Callable[[Path], int]) -> File:
        """Return the record with whether the file is open now."""
        try:
            writing = writers.is_being_written(file.path)
            was_seen_closed = file.was_seen_closed or (
                writing is False and Stamp.of(file.path.stat()) == file.stamp
            )
        except OSError as error:
            if not isinstance(error, FileNotFoundError):
                self.unfinished.append(
                    Unfinished(file.path, f"can't be read: {error.strerror}", self.sender.tap_of(file.path))
                )
            return replace(file, is_open=True)
        # Without the kernel's word: tcpdump closes one file before it opens the next.
        is_open = file.stamp.modified_ns >= newest_ns(file.path.parent) if writing is None else writing
        if not is_open:
            # A mere guess mustn't keep it unread for good.
            past = Past.REUSED if writing is False else Past.UNKNOWN
            file = replace(file, past=past, retry_s=0 if file.retry_s == NEVER_S else file.retry_s)
        return replace(file, is_open=is_open, is_guessed=writing is None, was_seen_closed=was_seen_closed)

    def _newest_ns(self, scan: Scan, folder: Path) -> int:
        awake = (stamp for path, stamp in scan.stamps.items() if path.parent == folder)
        return max((stamp.modified_ns for stamp in (*awake, *self.scanner.resting_in(folder))), default=0)

    def _meet_folders(self) -> None:
        """A tap may be owed a sign-off though its folder has no file left."""
        new = self.scanner.folders.keys() - self._reached
        if boards := {self.real_folder(one) for one in new if POSTS in self.scanner.folders[one].inodes}:
            self._boards |= boards
            for book in self.books.values():
                self._posted_holds.take(book, boards, day_at(self.clock()))
        for folder in new:
            self._taps_by_folder[self.real_folder(folder)] = tap = self.sender.tap or tap_in(folder)
            self.presence.extend([self.real_folder(folder)], ())
            if state.has_ledger(self.cluster, tap):
                self.book(tap)
        if self._reached != self.scanner.folders.keys():
            self._reached = set(self.scanner.folders)
            self._links = set(filter(is_link, self._reached))
        self.presence.extend(map(self.real_folder, self._links), self.books)

    def _leave_earlier_files(self, book: Book) -> None:
        """Those of them that this scan doesn't find have gone while no watcher looked."""
        is_idle = cache(lambda watcher: not state.is_running(watcher))
        has_folder = cache(self.presence.claim.has)
        for file in list(book.files.values()):
            is_own = file.watcher == self.presence.watcher or (
                has_folder(file.folder) and is_idle(file.watcher)
            )
            if is_own and file.state not in (State.LOST, State.REMOVED) and not book.is_here(file):
                book.leave(file)

    def take_holds(self, book: Book) -> bool:
        """Take what other ledgers hold of this tap's folders, and return whether they could be listed."""

        def is_own(folder: Path) -> bool:
            tap = self._taps_by_folder.get(folder) or self.sender.tap or tap_in(folder)
            return tap == book.tap and self.presence.claim.has(folder)

        try:
            others = [*neighbours.other_ledgers(self.cluster, book.tap, day_at(self.clock()))]
            others += self._old_notes.holds(book)
        except OSError as error:
            self.unfinished.append(Unfinished(state.state_folder(), f"can't be read: {error.strerror}", None))
            return False
        neighbours.take_holds(book, others, is_own, is_new="begun" not in book.tables[NOTES])
        book.put(NOTES, "begun", "yes")
        # A compressed file that was sent before such a hold came had no reason to be measured.
        for file in [one for held in book.away.values() for one in book.alike(held) if book.is_here(one)]:
            book.update(measured(book, book.here[file.path]))
        book.settle()
        return True

    def _note_disks(self, arrivals: set[tuple[str | None, Path]]) -> None:
        arrivals |= {(item.tap, item.path.parent) for item in self.unfinished if item.stamp}
        for tap, folder in arrivals:
            for disk in disks_of(folder):
                for book in [self.book(tap)] if tap else self.books.values():
                    book.put(DISKS, (self.presence.watcher, *disk), day_at(self.clock()))

    def _note_room(self) -> None:
        """Only the folders that changed last can be a recorder's, and one of them stands for its disk."""
        latest = map(self.real_folder, self.scanner.changed_last(ASKED_FOLDERS))
        disks = {_disk_of(folder): folder for folder in [*latest][::-1]}
        self._full = {
            disk: self._full.get(disk, (folder, self.clock()))
            for disk, folder in disks.items()
            if room.is_full(folder)
        }

    def _full_folders(self, book: Book) -> dict[Path, float]:
        if not self._full:
            return {}
        own = {folder for folder, tap in self._taps_by_folder.items() if tap == book.tap}
        found = {
            one: self._full.get(_disk_of(one)) for one in own.union(it.folder for it in book.here.values())
        }
        return {folder: self.clock() - full[1] for folder, full in found.items() if full}

    def remove(self, effect: Remove) -> bool:
        is_gone = super().remove(effect)
        if effect.file.stamp.size:
            self._full.clear()  # The next scan will tell.
        return is_gone

    def is_full(self, tap: str) -> bool:
        return bool(self._full_folders(self.books[tap]))

    def _report(self, scan: Scan) -> None:
        waiting = {item.path: item.reason for item in self.unfinished}
        notes = {f"{path}: skipped: {reason}" for path, reason in scan.skipped if path not in waiting}
        notes |= {
            f"sign-offs wait for {path}, which {why}" for path, why in waiting.items() if why != VANISHED
        }
        notes |= {
            f"{folder}: its disk is full, so packets are being lost" for folder, _ in self._full.values()
        }
        for note in sorted(notes - self._notes):
            self.sender.on_note(note)
        self._notes = notes
        self._owed = {path: seen for path, seen in self._owed.items() if path in waiting}

    def facts(self, book: Book) -> Facts:
        facts = super().facts(book)
        facts.reached, facts.active_s = self.moving.reached(book.tap), self.moving.active_s(book.tap)
        facts.full_for_s, facts.began_s = self._full_folders(book), self.moving.began_s
        if days := unsigned(book, before=day_at(self.clock())):
            facts.missing_disks = dict(self._missing_disks(book, days[0]))
            facts.is_another_blind = self.presence.is_another_blind(book.tap)
            facts.compressing = {
                path for path, file in book.busy.items() if _is_being_compressed_into(book, file)
            }
        return facts

    def _missing_disks(self, book: Book, since: str) -> Iterator[tuple[Path, str]]:
        """Those of other watchers count only if they are above or in these folders."""
        recent = (row for row in book.tables[DISKS].items() if row[1] >= since)
        for (watcher, *place), day in sorted(recent, key=lambda row: row[1]):
            points = (disk := Disk(*place)).points_from(self._reals)
            is_near = any(
                self.presence.claim.has(one) or real.is_relative_to(one)
                for one in points
                for real in self._reals
            )
            is_own = watcher == self.presence.watcher or (is_near and not state.is_running(watcher))
            if is_own and not disk.is_there(self._reals):
                yield disk.point, day


def _disk_of(folder: Path) -> int | None:
    with suppress(OSError):
        return folder.stat().st_dev
    return None


def _is_news(book: Book, path: Path, stamp: Stamp) -> bool:
    return not (file := book.here.get(path)) or file.stamp != stamp


def _is_being_compressed_into(book: Book, file: File) -> bool:
    """Whether it is the copy that a compressor is making of an acknowledged file, which takes minutes."""
    if not (file.is_open and (name := uncompressed_name(file.path)) and (source := book.here.get(name))):
        return False
    # One that comes from elsewhere may be the finished file, of which the source is an early copy.
    is_copy = not source.is_owed and source.sight.start and source.sight.start == file.sight.start
    return bool(is_copy) and writers.is_written_from(file.path, name)
