"""Which of a tap's days are owed a sign-off, and what a sign-off vouches for.

A day starts a new *life* when it is deleted, and is then signed off only once each file that it lost has come
back. So the book notes how much of each file was acknowledged in which life, and the cluster compares that
with what its deletions took.
"""

from collections.abc import Container
from typing import NamedTuple

from hypersum.capture.census import SHARED_START
from hypersum.plan.deleted_files import digest_with
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.tap.book import DAYS, LIVES, NOTES, Book
from hypersum.tap.disk.facts import IDENTITY_DIGITS, forms_of, may_be_one
from hypersum.tap.file import File, State

KEPT_FILES = 50_000  # Of signed days. If an older one is deleted, it needs `send --done`.
NO_TIME = -1


class Held(NamedTuple):
    """So many of a file's packets were acknowledged in that life of a day."""

    packets: int
    life: int
    first_us: int
    credited: int = 0  # 1 if the cluster counts it under this tap, and so as this tap's loss at a deletion.
    resent: int = 0  # How many deletions it has made up for.
    own_resent: int = 0  # How many of those were counted as this tap's loss.
    own_packets: int = 0  # Its lengths before those. What it has gained since must hide no other file's lack.
    length: int = 0  # As a deletion would count it. Appends that have only later days don't add to it.

    def made_up_for(self) -> "Held":
        return self._replace(
            resent=self.resent + 1,
            own_resent=self.own_resent + self.credited,
            own_packets=self.own_packets + self.length * self.credited,
            length=0,
        )


def unsigned(book: Book, *, before: str) -> list[str]:
    """Return the days that have acknowledged packets and no sign-off."""
    return sorted(day for day, is_signed in book.tables[DAYS].items() if not is_signed and day < before)


def note_days(book: Book, file: File | None, ack: Ack, *, anew: Container[str], is_whole: bool) -> None:
    """Note an acknowledgement of a file, whose record is None if it changed before it was read.

    Days that were sent something `anew` are signed off again, since they may have been deleted. Stray times
    alone give a day no sign-off: they don't show that the tap was listening then.
    """
    for day in ack.days:
        length = ack.packets if is_whole or day in anew else 0
        is_news = bool(ack.head) and _note_file(book, day, file, ack, length)  # A mark of 0.5.0 has no head.
        is_signed = book.tables[DAYS].get(day)
        if (is_signed is None and day not in ack.stray_days) or (is_signed and (day in anew or is_news)):
            book.put(DAYS, day, False)


def note_by_hand(book: Book, file: File, ack: Ack) -> None:
    """Note a file that `send` has sent. That may refill a deleted day, but gives a watcher no new one."""
    for day in ack.days:
        if day in book.tables[DAYS] and _note_file(book, day, file, ack, ack.packets) and ack.lives.get(day):
            book.put(DAYS, day, False)


def _note_file(book: Book, day: str, file: File | None, ack: Ack, length: int) -> bool:
    """Return whether it is news to the day's present life.

    A file makes up for one that a deletion took if it has at least as many packets, and is that file or, as a
    corrected one does, begins with another packet in the same microsecond. An equal first packet shows
    neither, since it may be a filler. It makes up for only one.
    """
    # A row has the day's files that begin with one packet. Releases up to 0.7.0 named a file by only that.
    files: dict[str, Held] = dict(book.tables[LIVES].get((day, ack.head), {}))
    life, seen = ack.lives.get(day, 0), file.sight.head if file else ""
    name = ack.head + (ack.start or seen)
    earlier = next(filter(files.get, [name, *(ack.head + form for form in forms_of(seen))]), "")
    if earlier == ack.head != name and life > files[earlier].life and not (file and file.sight.is_steady):
        earlier = ""  # Only its first packet was noted, and other files may begin with that.
    # One that is too short for a start may be the beginning of another. A long one's name doesn't show that.
    others = (
        _may_begin_so(book, other.removeprefix(ack.head), seen)
        if held.packets >= SHARED_START
        else other.startswith(name)
        for other, held in files.items()
    )
    if not (earlier or ack.start) and files.keys() - {ack.head} and any(others):
        return False
    own = files.pop(earlier, None) or Held(0, life, NO_TIME)
    own = own._replace(first_us=(file.span_with(ack)[0] if file else 0) or own.first_us)
    if ack.packets < own.packets or life < own.life:
        if life == own.life and length > own.length:  # A shorter copy may be the longest that this day has.
            book.put(LIVES, (day, ack.head), files | {earlier: own._replace(length=length)})
        return False
    held = own.made_up_for() if life > own.life else own
    if life and not held.resent and own.first_us != NO_TIME:
        held = _take_corrected(book, day, own.first_us, ack) or held
    files[name] = held._replace(
        packets=ack.packets, life=life, credited=int(day not in ack.uncredited), length=length or held.length
    )
    book.put(LIVES, (day, ack.head), files)
    return not earlier or held.resent > own.resent


def _may_begin_so(book: Book, start: str, head: str) -> bool:
    """Whether the file with this `start` may have this head. Only its record shows that it has another."""
    heads = [file.sight.head for file in book.files.values() if start and file.sight.start.hex() == start]
    return not heads or any(may_be_one(own, head) for own in heads)


def _take_corrected(book: Book, day: str, first_us: int, ack: Ack) -> Held | None:
    for key, files in book.tables[LIVES].items():
        for name, old in files.items() if key[0] == day and key[1] != ack.head else ():
            if old.first_us == first_us and old.life < ack.lives[day] and old.packets <= ack.packets:
                book.put(LIVES, key, {other: files[other] for other in files if other != name} or None)
                return Held.made_up_for(old)
    return None


def sign_off_call(book: Book, day: str, ledger: str = "") -> api.SignOff:
    """Return the call that says what the book vouches for. The cluster counts the files that it lacks."""
    files = {
        name: held for key, row in book.tables[LIVES].items() if key[0] == day for name, held in row.items()
    }
    digest = 0
    for name, held in files.items():
        beginning = name if held.length >= SHARED_START else name[:IDENTITY_DIGITS]
        digest = digest_with(digest, beginning, held.length, held.own_resent)
    return api.SignOff(
        book.tap,
        day,
        ended=True,
        since=min((held.life - 1 for held in files.values()), default=None),
        resent=sum(held.own_resent for held in files.values()),
        resent_packets=sum(held.own_packets for held in files.values()),
        resent_digest=digest or None,
        ledger=ledger,
    )


def doubt_copies(book: Book, day: str) -> None:
    """Have a day's copies judged again once in each later life, since what they copied may not be back.

    That waits for the sign-off, by when the tap's own files are, so that no slice comes before its source.
    """
    rows = (row for key, row in book.tables[LIVES].items() if key[0] == day)
    life = max((held.life for row in rows for held in row.values()), default=0)
    copies = [file for file in book.here.values() if file.state is State.COPY and file.first_day == day]
    if life and copies and book.tables[NOTES].get(note := f"copies of {day}") != str(life):
        book.put(NOTES, note, str(life))
        for file in copies:
            book.update(file.to(State.SEEN), is_urgent=True)


def note_signed(book: Book, day: str) -> None:
    """Note that no sign-off is owed, until more of the day is sent."""
    book.put(DAYS, day, True)
    count, first_dropped, lives = 0, "", book.tables[LIVES]
    unowed = sorted((key for key in lives if book.tables[DAYS].get(key[0], True)), reverse=True)
    for key in unowed:
        if (count := count + len(lives[key])) > KEPT_FILES:
            first_dropped = first_dropped or key[0]
    for key in unowed:
        if key[0] <= first_dropped:  # A part of a day would vouch for nothing.
            book.put(LIVES, key, None)
