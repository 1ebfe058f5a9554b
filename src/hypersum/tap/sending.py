"""`send` without `--watch`: one run of the driver over the files that it is given.

One refused file doesn't stop the others. A tap signs a day off only when every one of its files was
acknowledged, and none that may hold packets of that day is still being written or copied. The user's word
overrides what a watcher's ledger holds, so the run has books of its own. It tells a ledger what it has sent.
"""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from hypersum.capture import names
from hypersum.client.net.threads import meanwhile
from hypersum.errors import Copy, HypersumError
from hypersum.periods import start_s
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.tap import days, state
from hypersum.tap.book import DAYS
from hypersum.tap.decide import Policy, Remove, Send, SignOff, Wait, holds
from hypersum.tap.disk import writers
from hypersum.tap.disk.facts import IDLE_S, Opening, Stamp, Unfinished, day_at
from hypersum.tap.disk.listing import find_captures, is_folder, place_of, reason_to_skip
from hypersum.tap.disk.openings import opening_of, sight_of
from hypersum.tap.disk.scanning import Scanner
from hypersum.tap.disk.unfinished import skipped_captures, survey
from hypersum.tap.file import NEVER_S, SETTLED, File, State
from hypersum.tap.run import Driver, only
from hypersum.tap.sender import STDIN, Outcome, Sender

if TYPE_CHECKING:
    from hypersum.tap.ledger import Ledger

LOOKS = 4  # For a folder to be found twice in a row with nothing left to send.
REMOVE_S = 0.5  # Acknowledged files are removed so often, while others are being sent.
OPEN = "is still being written: let it be closed"


@dataclass
class SendResult:
    """What a `send` has done. A copy of counted files is no failure."""

    acks: list[Ack] = field(default_factory=list)
    failures: list[HypersumError] = field(default_factory=list)


def send(
    sender: Sender,
    paths: Sequence[Path],
    *,
    done: Sequence[str] = (),
    remove_sent: bool = False,
    until_archived: bool = False,
    on_start: Callable[[Sequence[Path]], None] = lambda _: None,
) -> SendResult:
    """Send the captures in `paths`, then sign the days `done` off for each tap that has sent all of them."""
    if STDIN in paths and not sender.tap:
        raise HypersumError("standard input has no folder to name its tap: give --tap NAME")
    lost = list[OSError]()
    sender = sender.heedless(lost.append)  # A pipe's packets may be nowhere else.
    captures, skipped = find_captures(paths)
    for path, reason in skipped:
        sender.on_note(f"{path}: skipped: {reason}")
    if not captures and not (done and sender.tap):
        raise HypersumError(
            "no captures to send" + (": to sign off all the same, give --tap" if done else "")
        )
    on_start(captures)
    # A day that is deleted after this stamp can't be signed off. So no file may be recorded before it.
    stamp = meanwhile(partial(sender.cluster.call, api.GetStamp(), busy_s=sender.timeout_s)) if done else None
    sender = replace(sender, before_ending=partial(wait, [stamp])) if stamp else sender
    run = _Run(sender, Policy(remove_sent, sorted(set(done)), until_archived), paths)
    run.send_all(captures)
    for error in sender.pipes.cut_off:
        run.fail(error)
    if stamp and (sender.pipes.stopped_by or sender.pipes.cut_off):
        sender.on_note("nothing is signed off, since the input was stopped before its end")
    elif stamp:
        run.sign_off(stamp.result())
    kept = sum(file.state is State.ACKNOWLEDGED for book in run.books.values() for file in book.here.values())
    if kept and until_archived:
        sender.on_note(f"{kept:,} of the files stay until the home archive has their days: send again then")
    if lost:
        raise lost[0]
    return run.result


class _Run(Driver):
    def __init__(self, sender: Sender, policy: Policy, paths: Sequence[Path]) -> None:
        super().__init__(sender, policy, time.time)
        self._paths, self.result = [path for path in paths if path != STDIN], SendResult()
        self._scanner = Scanner(self._paths, sender.tap_of)
        named = survey(self._paths if policy.done else (), (), sender.tap_of)[0]
        self._folders = {path.parent for path in named}  # Of the files that were named one by one.
        self._beside_at_first = survey(self._beside(), (), sender.tap_of)[0]
        self._outcomes: dict[Path, Outcome] = {}
        self._ledgers: dict[str, Ledger | None] = {}

    def fail(self, error: HypersumError) -> None:
        self.sender.on_file(error)
        self.result.failures.append(error)

    def send_all(self, captures: Sequence[Path]) -> None:
        """They go unread and in the order given, since some may be pipes."""
        self._send([File(path, self.real_folder(path.parent), Stamp()) for path in captures])

    def _send(self, files: Sequence[File]) -> None:
        by_path, removed_s = {file.path: file for file in files}, time.monotonic()
        try:
            for outcome in self.sender.upload(list(by_path)):
                self._take(by_path[outcome.path], outcome)
                if time.monotonic() > removed_s + REMOVE_S:
                    self._remove()
                    removed_s = time.monotonic()
            for book in self.books.values() if self.policy.until_archived else ():
                self.check_in(book)()
        finally:
            self._remove(is_last=True)
            self._save()  # That may have made room for it.

    def _take(self, file: File, outcome: Outcome) -> None:
        self._outcomes[file.path], book, result = outcome, self.book(outcome.tap), outcome.result
        if isinstance(result, Ack):
            self.result.acks.append(result)
        elif not isinstance(result, Copy):
            self.result.failures.append(result)
        if not outcome.stamp:  # It is no file to remove, or to look at again.
            return self.sender.on_file(result)
        if not book.is_here(file) or file.stamp != outcome.stamp:
            self._see(file := File(file.path, file.folder, outcome.stamp))
        if isinstance(result, Ack):
            self._tell_ledger(file, result, was_open=outcome.was_open)
        self.on_outcome(file, outcome, self.clock())
        if outcome.was_open and self.policy.remove_sent:
            self._say_kept(file)

    def _see(self, file: File) -> None:
        if earlier := (book := self.book_of(file.path)).here.get(file.path):
            book.leave(earlier)
        book.see(file, book.next_turn())
        book.miss(self.clock())

    def _say_kept(self, file: File) -> None:
        self.sender.on_note(f"{file.path}: not removed: it is open, or has changed since it was sent")

    def _ledger(self, tap: str) -> "Ledger | None":
        """Return the tap's ledger, if a watcher has begun one, or will from old notes."""
        if tap not in self._ledgers:
            self._ledgers[tap] = None
            if state.has_ledger(self.cluster, tap) or state.has_old_notes():
                from hypersum.tap.ledger import Ledger

                path = state.ledger_path(self.cluster, tap)
                self._ledgers[tap] = Ledger(path, tap, lambda: day_at(self.clock()), self.sender.on_note)
        return self._ledgers[tap]

    def _tell_ledger(self, file: File, ack: Ack, *, was_open: bool) -> None:
        if ledger := self._ledger(self.sender.tap_of(file.path)):
            ledger.read()
            with suppress(OSError):
                file = File(file.path, file.folder, file.stamp, sight_of(file.path, file.stamp))
                file, now = self.as_sent(ledger.book, file, ack), Stamp.of(file.path.stat())
                if file.sight.first_us and now == file.stamp and not was_open:
                    ledger.book.prove(file)
                if ack.head and (now == file.stamp or (ack.start and file.sight.start.hex() == ack.start)):
                    days.note_by_hand(ledger.book, file, ack)

    def on_holed(self, path: Path, stamp: Stamp) -> None:
        if ledger := self._ledger(self.sender.tap_of(path)):
            ledger.book.prove(File(path, self.real_folder(path.parent), stamp))
            self._save()

    def _save(self) -> None:
        for ledger in filter(None, self._ledgers.values()):
            ledger.book.settle()
            ledger.save(at_once=True)

    def _remove(self, *, is_last: bool = False) -> None:
        self._save()  # A watcher must never miss a file before it can know that it was sent.
        removals = only(Remove, self.decide()) if self.policy.remove_sent else []
        for tap in self.books if removals else ():
            from hypersum.tap.posted_holds import strike

            own = [one.file for one in removals if self.sender.tap_of(one.file.path) == tap]
            strike(state.digests_of(self.sender.cluster.config)[0], tap, own)
        for effect in removals:
            ledger = self._ledgers.get(self.sender.tap_of(effect.file.path))
            if ledger and ledger.is_locked_out:
                if is_last:
                    self.fail(
                        HypersumError(f"{effect.file.path}: sent, but not removed: {ledger.path} is locked")
                    )
                continue
            self.put_off(effect.file, NEVER_S)
            try:
                if not self.remove(effect):
                    self._say_kept(effect.file)
            except HypersumError as error:
                self.fail(error)

    def sign_off(self, stamp: api.Stamp) -> None:
        # A file may be closed, or renamed into place, while others are sent. One listing can even miss it.
        before: list[Wait] | None = None
        for look in range(1, LOOKS + 1):
            self._look()
            waits, sends = only(Wait, effects := self.decide()), only(Send, effects)
            if look == LOOKS or (waits == before and not sends):
                break
            self._send([effect.file for effect in sends])
            before = waits
        held = {SignOff(one.tap, one.day): one.reason for one in (*(before or ()), *waits)}
        taps = {self.sender.tap, *(outcome.tap for outcome in self._outcomes.values())}
        failed = {outcome.tap for outcome in self._outcomes.values() if _has_failed(outcome)}
        for one in (SignOff(tap, day) for tap in sorted(self.books) for day in self.policy.done or ()):
            refusal = f"{one.tap} has not signed off {one.day}, since"
            if one.tap in failed:
                self.sender.on_note(f"{refusal} not all of its files were acknowledged")
            elif one in held:
                self.fail(HypersumError(f"{refusal} {held[one]}; then send again"))
            elif one.tap in taps:
                self.sender.sign_off(api.SignOff(one.tap, one.day, since=stamp.commit, stamp=stamp))
                self._note_signed(one)
        known = taps | {one.tap for one in held}
        for folder in () if self.sender.tap else _without_captures(self._scanner.folders, self._outcomes):
            if (tap := names.tap_in(folder)) not in known:
                text = (
                    f"{folder} has no captures, so this signs nothing off for it: give --tap {tap} for that"
                )
                # An earlier run may have removed its files, and left its sign-off to this one.
                self.fail(HypersumError(text)) if self.policy.remove_sent else self.sender.on_note(text)

    def _note_signed(self, signed: SignOff) -> None:
        if ledger := self._ledger(signed.tap):
            for file in ledger.book.away.values():
                if file.state is State.LOST and holds(file, signed.day, self.clock()):
                    self.sender.on_note(
                        f"{signed.day} lacks {file.folder / file.path.name}, which went unsent"
                    )
            ledger.book.put(DAYS, signed.day, True)
            self._save()

    def _look(self) -> None:
        """Tell the books of the files that are open, or new or changed since they were sent."""
        scan, looked_s = self._scanner.scan(is_thorough=True), self.clock()
        self.unfinished = [*scan.unfinished, *self._unfinished_beside({*scan.stamps, *dict(scan.skipped)})]
        for path, outcome in self._outcomes.items():
            if outcome.was_open and not outcome.stamp and isinstance(outcome.result, Ack):
                first_s = min(map(start_s, outcome.result.days), default=0)
                opening = Opening(first_s, first_s, is_complete=True, stray_days=frozenset())
                self.unfinished.append(Unfinished(path, OPEN, outcome.tap, Stamp(), opening))
        for path, stamp in scan.stamps.items():
            if (sent := self._outcomes.get(path)) and (_has_failed(sent) or not sent.stamp):
                continue
            known = self.book_of(path).here.get(path)
            cut_short = bool(sent and isinstance(sent.result, Ack) and sent.result.cut_short)
            is_open = _may_grow(path, stamp, looked_s, cut_short=cut_short)
            if is_open or not (known and known.stamp == stamp and known.state in SETTLED):
                file = File(path, self.real_folder(path.parent), stamp, is_open=is_open)
                with suppress(OSError):  # Without a sight, it holds every day.
                    file = msgspec.structs.replace(file, sight=sight_of(path, stamp))
                self._see(file)
        for tap in filter(None, (self.sender.tap, *(item.tap for item in self.unfinished))):
            self.book(tap)

    def _beside(self) -> Iterator[Path]:
        for folder in sorted(self._folders):
            try:
                yield from sorted(folder.iterdir())
            except OSError:
                yield folder / "*"  # Asking about that fails too, which holds the sign-off.

    def _unfinished_beside(self, seen: set[Path]) -> Iterator[Unfinished]:
        """The shell's *.pcap leaves out what is still being copied, and what has got its name since."""
        tap_of = self.sender.tap_of
        others = [path for path in self._beside() if path not in seen]
        others = [path for path in others if path.name.startswith(".") or not is_folder(path)]
        skipped = dict.fromkeys(filter(reason_to_skip, others))
        yield from skipped_captures(skipped, tap_of, deep=False)
        stamps, unfinished = survey((path for path in others if path not in skipped), (), tap_of)
        yield from unfinished
        for path, stamp in stamps.items():
            reason, opening = "has arrived beside the files that were named", None
            with suppress(OSError):
                if stamp == self._beside_at_first.get(path):
                    reason = ""  # It was left out on purpose.
                    reason = OPEN if writers.is_being_written(path) else ""
                opening = opening_of(path, stamp) if reason else None
            if reason:
                yield Unfinished(path, reason, tap_of(path), stamp, opening)


def _has_failed(outcome: Outcome) -> bool:
    return not isinstance(outcome.result, Ack | Copy)


def _without_captures(folders: Iterable[Path], sent: Iterable[Path]) -> Iterator[Path]:
    """Yield the folders that would name a tap: they have no others in them, and lie in no tap's."""
    taps_places, folders = set(map(place_of, {path.parent for path in sent})), set(folders)
    taps_folders = {folder for folder in folders if place_of(folder) in taps_places}
    for folder in sorted(folders - {folder.parent for folder in folders}):
        if taps_folders.isdisjoint((folder, *folder.parents)):
            yield folder


def _may_grow(path: Path, stamp: Stamp, looked_s: float, *, cut_short: bool) -> bool:
    try:
        if (writing := writers.is_being_written(path)) is None:
            # A writer's buffer nearly always ends inside a record, and a busy writer soon writes again.
            changed_s = min(stamp.modified_s, looked_s)  # A file server's clock may be ahead.
            if cut_short and looked_s - changed_s < IDLE_S:
                return True
            time.sleep(max(0, changed_s + writers.STILL_S - time.time()))
        return writing or Stamp.of(path.stat()) != stamp
    except OSError:
        return True  # It has just been replaced, by a file that this look has missed.
