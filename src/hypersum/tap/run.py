"""The driver that carries out `decide`'s effects, for `send` and `send --watch` alike.

It tells each tap's book what it finds and what the cluster answers, and decides nothing itself. `sending.py`
runs it over the given files once, and `watch.py` over folders for ever.
"""

import shutil
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from hypersum.capture.names import tap_in
from hypersum.errors import Copy, HypersumError, Refused
from hypersum.paths import real_path
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import api
from hypersum.tap import posts, removal, rivals, state
from hypersum.tap.book import NOTES, REOPENED, Book
from hypersum.tap.decide import Effect, Facts, Policy, Remove, decide
from hypersum.tap.disk.facts import RETRY_S, Stamp, Unfinished
from hypersum.tap.disk.listing import find_captures
from hypersum.tap.disk.openings import length_of
from hypersum.tap.file import NEVER_S, File, Key, State
from hypersum.tap.sender import Outcome, Sender

E = TypeVar("E")


def only(kind: type[E], effects: Iterable[Effect]) -> list[E]:
    """Return the effects of one kind."""
    return [effect for effect in effects if isinstance(effect, kind)]


def measured(book: Book, file: File) -> File:
    """Return a closed, compressed file with its content's length, if another form of it makes that matter."""
    if not file.sight.codec or file.sight.length or file.is_open or not file.sight.first_us:
        return file
    others = [one for one in book.alike(file) if one.sight.length or one.stamp.inode != file.stamp.inode]
    twins = [one.sight.length for one in others if one.is_dated_as(file)]
    length = max(twins) if twins else length_of(file.path, file.stamp) if others else 0
    return replace(file, sight=replace(file.sight, length=length))


def take_over(sender: Sender, folders: Sequence[Path]) -> None:
    """End the claims of stopped watchers that keep these paths' files, or hold their taps' sign-offs."""
    own, reals = state.cluster_of(sender.cluster.config), list(map(real_path, folders))
    given = state.Claim(frozenset(map(bytes, reals)))
    reached = list[Path]()

    def entries(folder: Path) -> Iterator[Path]:
        reached.append(folder)
        return folder.iterdir()

    captures = find_captures(folders, entries)[0]
    taps = {*map(sender.tap_of, captures), *(sender.tap or tap_in(one) for one in folders)}
    inner = {*reached, *(path.parent for path in captures)}
    posted = list(rivals.posted_over(sender.cluster.config, [*reals, *map(real_path, inner)]))
    running = [(cluster, path, post) for cluster, path, post in posted if rivals.is_running(path, post)]
    for cluster, path, post in posted:
        if (cluster, path, post) in running:
            if not state.is_known(post.watcher):
                sender.on_note(f"{path} stays, since its watcher has run within the last minute")
        elif not (posts.is_mark(path) and any(cluster == other for other, *_ in running)):
            try:
                rivals.end(path, post)
            except OSError as error:
                raise HypersumError(f"{path.parents[1]}: a claim can't be ended: {error.strerror}") from None
    for cluster, watcher, claim, sharing in list(state.rivals(own)):
        is_near = claim.overlaps(given) or any(map(claim.reaches, reals))
        earlier = [name for name, one in sharing.items() if taps & one.taps & claim.taps]
        if (is_near or earlier) and not state.is_running(watcher):
            state.withdraw(cluster, watcher)
        elif not is_near:  # The tap has left a spool that the other still watches.
            for name in (name for name in earlier if not state.is_running(name)):
                state.withdraw(own, name)
    replaced = dict[str, state.Claim]()
    for cluster, watcher, claim in list(state.claims()):
        is_elsewhere = claim == state.Claim() or (taps & {claim.tap, *claim.taps} and not given.covers(claim))
        if (
            cluster == own
            and is_elsewhere
            and not (watcher.startswith("watch-") or state.is_running(watcher))
        ):
            if given.folders <= claim.folders and not state.places_of(reals) <= claim.places:
                replaced[watcher] = claim
            else:
                state.withdraw(own, watcher)
    state.make_way(own, replaced)


class Driver:
    """Has a book for each tap that it has met."""

    def __init__(self, sender: Sender, policy: Policy, clock: Callable[[], float]) -> None:
        self.sender, self.policy, self.clock = sender, policy, clock
        self.cluster = state.cluster_of(sender.cluster.config)
        self.books: dict[str, Book] = {}
        self.unfinished: list[Unfinished] = []  # At the last look.
        self.real_folder = cache(real_path)
        self._rivals = rivals.Rivals(sender.cluster.config, self.cluster, sender.on_note)
        self.archived = defaultdict[str, set[Key]](set)  # By tap, as the cluster last said.
        self.awaited: dict[str, list[str]] = {}  # By tap, days that it said wait for this ledger's sign-off.
        self.writers: dict[str, float] = {}  # By tap, as many as it said.
        self.gave_way_s = defaultdict[str, float](float)

    def book(self, tap: str) -> Book:
        """Return a tap's book."""
        if tap not in self.books:
            self.books[tap] = Book(tap)
        return self.books[tap]

    def book_of(self, path: Path) -> Book:
        """Return the book of a file's tap."""
        return self.book(self.sender.tap_of(path))

    def facts(self, book: Book) -> Facts:
        """Return what the decision needs to know of a tap, beside its book."""
        facts, unarchived = Facts(self.unfinished), set[Path]()
        if self.policy.until_archived:
            archived = self.archived[book.tap]
            unarchived = {path for path, file in book.here.items() if file.key not in archived}
        if self.policy.remove_sent:
            facts.wanted, awaited = self._rivals.wanted(book.tap, book.here)
            for file in list(book.here.values()) if self.policy.until_archived and self._rivals.exist else ():
                if not (file.is_archived or file.path in unarchived):
                    book.update(replace(file, is_archived=True))
            unarchived |= awaited
        facts.unarchived = unarchived
        facts.writers = self.writers_of(book.tap) if self.policy.remove_sent else 1
        if unarchived or facts.writers > 1 or (self.policy.remove_sent and REOPENED in book.tables[NOTES]):
            facts.room = dict(_room_in({file.folder for file in book.here.values()}))
        return facts

    def writers_of(self, tap: str) -> float:
        """Return how many writers the tap may have."""
        return self.writers.get(tap, 1)

    def check_in(self, book: Book, watcher: api.Watcher | None = None) -> Callable[[], None]:
        """Return a call, for any thread, that finds out which files are archived, and which days wait."""
        sent = (file for file in book.here.values() if self.policy.until_archived)
        days = {file.key: {*file.ack.days} - {*file.ack.stray_days} for file in sent if file.ack}
        call = api.CheckIn(
            book.tap, tuple(sorted(set().union(*days.values()))[: api.MAX_CHECKED_DAYS]), watcher
        )

        def ask() -> None:
            reply = self.sender.cluster.call(call)
            archived, self.awaited[book.tap] = set(reply.archived), reply.awaited
            self.archived[book.tap] = {key for key, own in days.items() if own <= archived}
            self.writers[book.tap] = reply.writers

        return ask

    def decide(self) -> list[Effect]:
        """Return what is to be done now, for all taps."""
        books = map(self.book, sorted(self.books))
        return [one for book in books for one in decide(book, self.facts(book), self.policy, self.clock())]

    def put_off(self, file: File, until_s: float, **changes: object) -> None:
        """Leave a file alone until then, or until it changes."""
        if (book := self.book_of(file.path)).is_here(file):
            book.update(replace(book.here[file.path], retry_s=until_s, **changes))

    def on_outcome(self, file: File, outcome: Outcome, at_s: float) -> None:
        """Note the cluster's answer to a `Send`, and report it."""
        book, result = self.book_of(file.path), outcome.result
        if isinstance(result, Copy) and file.is_open:  # It is judged again once it has grown or is closed.
            return self.put_off(file, NEVER_S)
        if isinstance(result, Ack):
            if outcome.was_open:
                self.put_off(file, NEVER_S, is_open=True, ack=result)
            elif outcome.stamp == file.stamp:
                self.acknowledge(file, result, at_s)
        elif not isinstance(result, Refused):
            self.put_off(file, self.clock() + RETRY_S)
        elif outcome.stamp in (None, file.stamp):  # Otherwise it was another content that was judged.
            book.acknowledge(file, State.COPY) if isinstance(result, Copy) else book.refuse(file)
            if self.policy.remove_sent and (note := removal.set_aside_if_holed(file.path, file.stamp)):
                self.sender.on_note(note)
        self.sender.on_file(result)

    def acknowledge(self, file: File, ack: Ack, at_s: float, parent: Parent | None = None) -> None:
        """Note that the cluster held all of a closed file at that time."""
        book = self.book_of(file.path)
        if ack.new_packets:  # Its day has been deleted since.
            self.archived[book.tap].discard(file.key)
        sent, span = self.as_sent(book, file, ack), file.span_with(ack)
        is_archived = file.is_archived and not ack.new_packets
        book.acknowledge(sent, ack=ack, parent=parent, confirmed_s=at_s, span=span, is_archived=is_archived)

    def as_sent(self, book: Book, file: File, ack: Ack) -> File:
        """Return the record with what other forms it can stand for."""
        if ack.cut_short and file.sight.codec and not length_of(file.path, file.stamp):
            return replace(
                file, sight=replace(file.sight, is_broken=True)
            )  # A compressor left it unfinished.
        return measured(book, file)

    def remove(self, effect: Remove) -> bool:
        """Return whether the file is gone. Raises HypersumError if it can't be removed."""
        file, book = effect.file, self.book_of(effect.file.path)
        if not removal.remove_sent(
            file.path, file.stamp, confirmed=effect.is_confirmed, on_holed=self.on_holed
        ):
            return False
        book.leave(file)
        if effect.is_early:
            self.gave_way_s[book.tap] = self.clock()
            self.sender.on_note(
                f"{file.path}: removed BEFORE its day is in the home archive, since the files that wait "
                "for that have taken half of the disk's room: run `hypersum archive` to there, "
                "or give the folder more room"
            )
        return True

    def on_holed(self, path: Path, stamp: Stamp) -> None:
        """Note that all the bytes of a file with a hole have been sent in another."""
        self.book_of(path).prove(File(path, self.real_folder(path.parent), stamp))


def _room_in(folders: Iterable[Path]) -> Iterator[tuple[Path, tuple[int, int]]]:
    for folder in folders:
        with suppress(OSError):
            yield folder, (folder.stat().st_dev, shutil.disk_usage(folder).free)
