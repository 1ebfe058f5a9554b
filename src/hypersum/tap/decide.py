"""The one decision of a tap: what to send, what to remove, and which days to sign off.

`decide` is a pure function of a tap's book, of what the last look found, and of the time. It guarantees:

- A day is signed off only while no record that is owed, and nothing half copied, may have packets of it.
- A file is removed only if it is acknowledged and closed, its writer has begun another, and no other
  cluster's watcher waits for it. On a full disk an empty file will do for that other.
  While there is room, it also waits until all declared writers have been seen since, and for an archive.
"""

from collections.abc import Collection, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from hypersum.periods import DAY_S, start_s
from hypersum.tap import keeping
from hypersum.tap.book import MARKS, NOTES, REOPENED, UNREAD, Book
from hypersum.tap.day_end import day_reached
from hypersum.tap.days import unsigned
from hypersum.tap.disk.facts import IDLE_S, LATE_S, SETTLE_S, Unfinished, day_at
from hypersum.tap.disk.listing import uncompressed_name
from hypersum.tap.file import UNSENT, File, State
from hypersum.tap.rotations import awaited

CONFIRMED_S = 3.0  # How long the cluster's word allows a file's removal.
EXPLAINED_S = 10  # A busy link's next packets are acknowledged sooner.
COVERED_S = 60  # A writer whose file ends so near midnight may have rotated there.


@dataclass(frozen=True)
class Policy:
    """What the user has asked for."""

    remove_sent: bool = False
    # Set for `send` without `--watch`, which takes the user's word that files are finished and days are over.
    done: Sequence[str] | None = None
    until_archived: bool = False


@dataclass
class Facts:
    """What the driver has found out about one tap, beside what is in its book."""

    unfinished: Sequence[Unfinished] = ()
    compressing: Container[Path] = ()  # The open files that a compressor is making of acknowledged ones.
    missing_disks: Mapping[Path, str] = field(
        default_factory=dict
    )  # The last day on which files came to each.
    wanted: Container[Path] = ()  # The files that another cluster's watcher has yet to send.
    room: Mapping[Path, tuple[int, int]] = field(default_factory=dict)  # By folder, its disk and free bytes.
    full_for_s: Mapping[Path, float] = field(default_factory=dict)  # By real folder, if its disk is.
    unarchived: Collection[Path] = ()  # The files that wait for an archive, of this cluster or another.
    writers: float = 1  # How many it has at most, by the operator's word.
    is_another_blind: bool = False  # One of the tap's other watchers is: see `state.py`.
    reached: str = ""  # The latest day in which an acknowledged file has ended.
    began_s: float = 0
    active_s: float = 0  # When a closed file last came, or the watcher began.


@dataclass(frozen=True)
class Send:
    """Upload a whole file."""

    file: File


@dataclass(frozen=True)
class Append:
    """Send what a file has gained, or have the cluster confirm that its appends have brought all of it."""

    file: File


@dataclass(frozen=True)
class Remove:
    """Remove a file. Unless the cluster has just confirmed that it holds it, ask that first."""

    file: File
    is_confirmed: bool
    is_early: bool = False  # It waits for an archive, but has to give way.


@dataclass(frozen=True)
class Keep:
    """Tell the user that sent files stay, since one of the tap's writers may only be silent."""

    tap: str


@dataclass(frozen=True)
class SignOff:
    """Tell the cluster that the tap has sent all of a day."""

    tap: str
    day: str


@dataclass(frozen=True)
class Wait:
    """A day is held. `reason` is for the user, and is empty if this is part of any day's end."""

    tap: str
    day: str
    reason: str
    file: File | None = field(default=None, compare=False)


Effect = Send | Append | Remove | Keep | SignOff | Wait


def decide(book: Book, facts: Facts, policy: Policy, now_s: float) -> list[Effect]:
    """Return all that is to be done for a tap now."""
    effects: list[Effect] = [*_sendings(book, policy, now_s)]
    if policy.remove_sent:
        effects += _removals(book, facts, policy, now_s)
    days = unsigned(book, before=day_at(now_s)) if policy.done is None else policy.done
    return effects + [decide_day(book, facts, policy, day, now_s) for day in days]


def decide_day(book: Book, facts: Facts, policy: Policy, day: str, now_s: float) -> SignOff | Wait:
    """Return the part of the decision that is about one day."""
    wait = next(_holds(book, facts, policy, day, now_s), None)
    return (
        wait or (policy.done is None and _until_it_is_over(book, facts, day, now_s)) or SignOff(book.tap, day)
    )


def _sendings(book: Book, policy: Policy, now_s: float) -> Iterator[Send | Append]:
    unsent = book.unsent()
    if policy.done is not None:
        # What comes while `send` runs has been read, and is sent only if a sign-off needs it.
        for file in (file for file in unsent if not (file.is_open or file.retry_s)):
            if not file.sight.opening or any(holds(file, day, now_s) for day in policy.done):
                yield Send(file)
        return
    for file in unsent:
        if file.is_open or file.state is State.FOLLOWING or file.sight.start in book.tables[MARKS]:
            yield Append(file)
    # While gzip writes x.pcap.gz, sending x.pcap would move the same packets at several times the size.
    inputs = {uncompressed_name(file.path) for file in unsent if file.sight.codec or not file.sight.head}
    due = [
        file
        for file in sorted(unsent, key=lambda file: file.stamp.modified_ns)
        if file.state is State.SEEN
        and now_s
        >= max(file.retry_s, file.seen_s + (IDLE_S if file.is_open or file.path in inputs else SETTLE_S))
    ]
    inputs = {uncompressed_name(file.path) for file in due if file.sight.codec}
    yield from (Send(file) for file in due if file.path not in inputs)


def _removals(book: Book, facts: Facts, policy: Policy, now_s: float) -> Iterator[Remove | Keep]:
    is_watching = policy.done is None
    due = [
        file
        for file in book.here.values()
        if file.state is State.ACKNOWLEDGED
        and not (file.is_open or file.path in facts.wanted)
        and now_s >= max(file.retry_s, file.seen_s + SETTLE_S if is_watching else 0)
    ]
    if facts.unarchived:
        waiting = keeping.for_archive([file for file in due if file.path in facts.unarchived], facts.room)
        due = [file for file in due if file.path not in waiting]
    kept = set[Path]()
    if due and is_watching:
        files = [file for file in book.here.values() if file.state is not State.COPY]
        kept = {*keeping.latest_files(files, now_s)}
        if REOPENED in book.tables[NOTES] or facts.writers > 1:
            doubtful = keeping.maybe_silent(book, files, facts.writers, now_s)
            silent = keeping.with_room((one for one in doubtful if one.path not in kept), files, facts.room)
            kept |= silent
            if any(now_s - book.here[path].seen_s >= IDLE_S for path in silent):
                yield Keep(book.tap)
        inputs = {uncompressed_name(file.path) for file in files if file.is_open}  # A compressor's.
        due = [file for file in due if file.path not in inputs]
        kept = keeping.on_full_disks(due, files, kept, facts.full_for_s) if facts.full_for_s else kept
    for file in (file for file in due if file.path not in kept):
        is_confirmed = not is_watching or 0 <= now_s - file.confirmed_s <= CONFIRMED_S
        yield Remove(file, is_confirmed, file.path in facts.unarchived)


def holds(file: File, day: str, now_s: float, *, is_compressing: bool = False) -> bool:
    """Return whether an owed file may have unacknowledged packets of that day, or may yet get some."""
    end_s = start_s(day) + DAY_S
    if file.state is State.LOST:
        return file.first_day <= day <= file.last_day
    # A later day's packet that was written before that day is a stray, and more may be in a buffer.
    if file.is_open and file.stamp.modified_s < end_s:
        return True
    if (sent := file.appended) and sent.first_day <= day:
        may_be_buffered = sent.cut_short and sent.latest_s < end_s + LATE_S
        is_past = day < day_at(sent.latest_s) <= day_at(now_s) and sent.read_s >= end_s + LATE_S
        return not (file.is_open and is_past and not may_be_buffered)
    abandoned = file.state is State.REFUSED and not file.is_open
    if (
        abandoned and file.span and file.span[1] < start_s(day)
    ):  # It was acknowledged once, which showed its end.
        return False
    item = Unfinished(file.path, "", None, file.stamp, file.sight.opening, abandoned)
    return not is_compressing and item.holds(day, now_s)


def _holds(book: Book, facts: Facts, policy: Policy, day: str, now_s: float) -> Iterator[Wait]:
    """Yield what may have packets of the day that aren't acknowledged."""
    tap = book.tap
    for item in facts.unfinished:
        if item.tap in (None, tap) and item.holds(day, now_s):
            yield Wait(tap, day, "" if policy.done is None else f"{item.path} {item.reason}")
    for file in book.busy.values():
        if holds(file, day, now_s, is_compressing=file.path in facts.compressing):
            yield Wait(tap, day, _why_unsent(file, policy, now_s), file)
    for point, last_day in facts.missing_disks.items():
        if last_day >= day:
            yield Wait(tap, day, f"{point} is not mounted again")
    for file in book.away.values():
        if holds(file, day, now_s):
            yield Wait(tap, day, _why_away(file, now_s), file)
    if facts.is_another_blind:
        yield Wait(tap, day, "another of its watchers can't read all of its folders, or write the ledger")
    if day <= book.tables[NOTES].get(UNREAD, ""):
        yield Wait(tap, day, "its ledger could not be read")


def _why_unsent(file: File, policy: Policy, now_s: float) -> str:
    if policy.done is not None:
        cause = "is still being written: let it be closed" if file.is_open else "has only just arrived"
        return f"{file.path} {cause}"
    if file.state is State.REFUSED:
        return f"{file.path} has been refused"
    # Its writer may have packets in a buffer for as long as it likes, so only an operator can tell.
    if not file.is_open or now_s - file.seen_s < IDLE_S:
        return ""
    if file.is_guessed:
        return f"it waits for {file.path}, which may be open, since its folder has no newer file"
    return f"it waits for {file.path}, which is open but idle"


def _why_away(file: File, now_s: float) -> str:
    path = file.folder / file.path.name
    if file.state is not State.LOST:
        return "" if now_s - file.seen_s < IDLE_S else f"it waits for {path}, which is another watcher's"
    if file.is_unfinished:
        return f"{path} was half copied or could not be read, and its packets have not been sent"
    if file.is_left:
        return f"{path} is unsent in a folder that is not watched"
    return f"{path} was removed or overwritten before all of it was sent"


def _until_it_is_over(book: Book, facts: Facts, day: str, now_s: float) -> Wait | None:
    """A day is over for a tap that has reached a later one or is quiet, once each writer has got past it."""
    end_s, reached = start_s(day) + DAY_S, [facts.reached]
    # The unsent files hold no packet of the day, so they needn't be acknowledged to show that it is over.
    for file in book.busy.values():
        if (opening := file.sight.opening) and (file.state in UNSENT or file.is_open):
            day_s = opening.earliest_s - opening.earliest_s % DAY_S
            reached.append(day_reached(day_s, file.stamp.modified_s, now_s) or "")
    is_quiet = now_s - max(facts.active_s, end_s, *(file.seen_s for file in book.busy.values())) >= IDLE_S
    if not (is_quiet or day < max(reached)):
        is_slow = end_s <= facts.began_s and now_s - facts.active_s >= EXPLAINED_S
        reason = "its watcher began after that day, and waits for a new packet or for five quiet minutes"
        return Wait(book.tap, day, reason * is_slow)
    for writer in awaited(book.files.values(), end_s, now_s):
        if not (is_quiet and (now_s >= writer.overdue_s or writer.last_s >= end_s - COVERED_S)):
            return Wait(book.tap, day, "it waits for the next file of each of its writers")
    return None
