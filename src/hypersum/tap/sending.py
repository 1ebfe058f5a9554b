"""Sends files to a cluster, several at once.

One refused file doesn't stop the others. A file is removed only after its acknowledgement, and a
tap signs a day off only when every one of its files was acknowledged, and none that may hold
packets of that day is still being written or copied.
"""

import os
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import wait
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from hypersum.capture import names
from hypersum.client.net.threads import meanwhile
from hypersum.errors import HypersumError, Refused
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.tap.disk import files as tapfiles
from hypersum.tap.disk.files import Stamp
from hypersum.tap.disk.listing import find_captures, place_of, reason_to_skip
from hypersum.tap.disk.unfinished import Unfinished, skipped_captures, survey
from hypersum.tap.disk.writers import STILL_S
from hypersum.tap.reports import heedless
from hypersum.tap.sender import STDIN, Outcome, Sender

LOOKS = 4  # For a folder to be found twice in a row with nothing left to send.


@dataclass
class SendResult:
    acks: list[Ack] = field(default_factory=list)
    failures: list[HypersumError] = field(default_factory=list)


def send(
    sender: Sender,
    paths: Sequence[Path],
    *,
    done: Sequence[str] = (),
    remove_sent: bool = False,
    on_start: Callable[[Sequence[Path]], None] = lambda _: None,
) -> SendResult:
    """Send the captures in `paths`, then sign the days `done` off for each tap that has sent all of them."""
    if STDIN in paths and not sender.tap:
        raise HypersumError("standard input has no folder to name its tap: give --tap NAME")
    lost = list[OSError]()
    on_file, on_note = heedless(sender.on_file, lost.append), heedless(sender.on_note, lost.append)
    sender = replace(sender, on_file=on_file, on_note=on_note)
    captures, skipped = find_captures(paths)
    for path, reason in skipped:
        sender.on_note(f"{path}: skipped: {reason}")
    if not captures and not (done and sender.tap):
        raise HypersumError(
            "no captures to send" + (": to sign off all the same, give --tap" if done else "")
        )
    on_start(captures)
    named = set(paths).intersection(captures) - {STDIN} if done else set()
    # A day that is deleted after this stamp can't be signed off. So no file may be recorded before it.
    stamp = meanwhile(partial(sender.cluster.call, api.GetStamp(), busy_s=sender.timeout_s)) if done else None
    sender = replace(sender, before_ending=partial(wait, [stamp])) if stamp else sender
    batch = _Batch(sender, remove_sent, {path.parent for path in named if path.is_file()})
    batch.send(captures)
    for error in sender.pipes.cut_off:
        batch.fail(error)
    if stamp and (sender.pipes.stopped_by or sender.pipes.cut_off):
        sender.on_note("nothing is signed off, since the input was stopped before its end")
    elif stamp:
        batch.sign_off(paths, sorted(set(done)), stamp.result())
    if lost:
        raise lost[0]
    return batch.result


class _Batch:
    """The files of one `send`."""

    def __init__(self, sender: Sender, remove_sent: bool, folders: set[Path]) -> None:
        """The `folders` are those of files that were named one by one."""
        self._sender, self._remove_sent, self._folders = sender, remove_sent, folders
        self._outcomes: dict[Path, Outcome] = {}
        self._beside_at_first = survey(self._beside(), (), sender.tap_of)[0]
        self.result = SendResult()

    def send(self, captures: Sequence[Path]) -> None:
        for outcome in self._sender.upload(captures):
            self._outcomes[outcome.path] = outcome
            if isinstance(outcome.result, HypersumError):
                self.fail(outcome.result)
                if self._remove_sent and isinstance(outcome.result, Refused):
                    self._sender.set_aside_if_holed(outcome)
                continue
            self._sender.on_file(outcome.result)
            self.result.acks.append(outcome.result)
            if self._remove_sent and outcome.stamp:
                self._remove(outcome.path, outcome.stamp, was_open=outcome.was_open)

    def _remove(self, path: Path, stamp: Stamp, *, was_open: bool) -> None:
        from hypersum.tap.removed_files import SentByHand  # It brings SQLite and the decoders.

        by_hand = SentByHand(self._sender.cluster.config.ca_certificate)
        tell = partial(by_hand.tell, self._sender.tap_of(path))
        if not was_open:
            tell(path, stamp)
        try:
            if was_open or not tapfiles.remove_sent(path, stamp, on_holed=tell):
                self._sender.on_note(f"{path}: not removed: it is open, or has changed since it was sent")
        except HypersumError as error:
            self.fail(error)

    def fail(self, error: HypersumError) -> None:
        self._sender.on_file(error)
        self.result.failures.append(error)

    def sign_off(self, paths: Sequence[Path], days: Sequence[str], stamp: api.Stamp) -> None:
        def holding(items: list[Unfinished]) -> list[Unfinished]:
            now_s = time.time()
            return [item for item in items if any(item.holds(item.tap or "", day, now_s) for day in days)]

        # A file may be closed, or renamed into place, while others are sent. One listing can even miss it.
        before: list[Unfinished] | None = None
        for look in range(1, LOOKS + 1):
            unsent, unfinished = map(holding, self._look_again(paths))
            found = [*unfinished, *unsent]
            agree = before is not None and [item.path for item in found] == [item.path for item in before]
            if look == LOOKS or (agree and not unsent):
                break
            self.send([item.path for item in unsent])
            before = found
        found += () if agree else before or ()
        outcomes, now_s = self._outcomes.values(), time.time()
        failed_taps = {outcome.tap for outcome in outcomes if isinstance(outcome.result, HypersumError)}
        taps = {outcome.tap for outcome in outcomes}
        waiting_taps = {item.tap for item in found if item.tap}
        for tap in [self._sender.tap] if self._sender.tap else sorted(taps | waiting_taps):
            for day in days:
                refusal = f"{tap} has not signed off {day}, since"
                if tap in failed_taps:
                    self._sender.on_note(f"{refusal} not all of its files were acknowledged")
                elif item := next((item for item in found if item.holds(tap, day, now_s)), None):
                    self.fail(HypersumError(f"{refusal} {item.path} {item.reason}; then send again"))
                elif path := next((one.path for one in outcomes if _may_add_to(one, tap, day)), None):
                    reason = "is still being written: let it be closed"
                    self.fail(HypersumError(f"{refusal} {path} {reason}; then send again"))
                elif self._sender.tap or tap in taps:
                    self._sender.sign_off(api.SignOff(tap, day, since=stamp.commit, stamp=stamp))
        known = taps | waiting_taps
        for folder in () if self._sender.tap else _without_captures(paths, outcomes):
            if (tap := names.tap_in(folder)) not in known:
                text = (
                    f"{folder} has no captures, so this signs nothing off for it: give --tap {tap} for that"
                )
                # An earlier run may have removed its files, and left its sign-off to this one.
                self.fail(HypersumError(text)) if self._remove_sent else self._sender.on_note(text)

    def _look_again(self, paths: Sequence[Path]) -> tuple[list[Unfinished], list[Unfinished]]:
        """Return the closed files that are new or changed, and what else is unfinished."""
        captures, skipped = find_captures(path for path in paths if path != STDIN and path.exists())
        stamps, unfinished = survey(captures, dict(skipped), self._sender.tap_of)
        unfinished += self._unfinished_beside({*captures, *dict(skipped)})
        unsent, looked_s = [], time.time()
        for path, stamp in stamps.items():
            outcome, tap = self._outcomes.get(path), self._sender.tap_of(path)
            if outcome and (isinstance(outcome.result, HypersumError) or not outcome.stamp):
                continue
            cut_short = bool(outcome and isinstance(outcome.result, Ack) and outcome.result.cut_short)
            if _may_grow(path, stamp, looked_s, cut_short=cut_short):
                unfinished.append(Unfinished(path, "is still being written: let it be closed", tap, stamp))
            elif not outcome or outcome.stamp != stamp or outcome.was_open:
                unsent.append(Unfinished(path, "has only just arrived: let the copying end", tap, stamp))
        return unsent, unfinished

    def _beside(self) -> Iterator[Path]:
        for folder in sorted(self._folders):
            with suppress(OSError):
                yield from sorted(folder.iterdir())

    def _unfinished_beside(self, seen: set[Path]) -> Iterator[Unfinished]:
        """The shell's *.pcap leaves out what is still being copied, and what has got its name since."""
        tap_of = self._sender.tap_of
        others = [path for path in self._beside() if path not in seen]
        others = [path for path in others if path.name.startswith(".") or not os.path.isdir(path)]  # noqa: PTH112
        skipped = dict.fromkeys(filter(reason_to_skip, others))
        yield from skipped_captures(skipped, tap_of, deep=False)
        stamps, unfinished = survey((path for path in others if path not in skipped), (), tap_of)
        yield from unfinished
        for path, stamp in stamps.items():
            if stamp != self._beside_at_first.get(path):
                yield Unfinished(path, "has arrived beside the files that were named", tap_of(path), stamp)
                continue
            with suppress(OSError):
                if tapfiles.is_being_written(path):
                    yield Unfinished(path, "is still being written: let it be closed", tap_of(path), stamp)


def _without_captures(paths: Sequence[Path], outcomes: Iterable[Outcome]) -> Iterator[Path]:
    """Yield the folders that would name a tap: they have no others in them, and lie in no tap's."""
    taps_folders = set(map(place_of, {outcome.path.parent for outcome in outcomes}))
    for path in paths:
        for name, folders, _ in os.walk(path, followlinks=True):
            folder = Path(name)
            above = {place_of(one) for one in (folder, *folder.parents) if one.is_relative_to(path)}
            folders[:] = sorted(
                one
                for one in folders
                if not one.startswith(".") and one != "lost+found" and place_of(folder / one) not in above
            )
            if place_of(folder) in taps_folders:
                folders.clear()
            elif not folders:
                yield folder


def _may_add_to(outcome: Outcome, tap: str, day: str) -> bool:
    """Whether it was open, and came as standard input or the like, which can't be looked at again."""
    days = outcome.result.days if isinstance(outcome.result, Ack) else ()
    return outcome.was_open and not outcome.stamp and outcome.tap == tap and min(days, default="") <= day


def _may_grow(path: Path, stamp: Stamp, looked_s: float, *, cut_short: bool) -> bool:
    try:
        if (writing := tapfiles.is_being_written(path)) is None:
            # A writer's buffer nearly always ends inside a record, and a busy writer soon writes again.
            changed_s = min(stamp.modified_ns / 1e9, looked_s)  # A file server's clock may be ahead.
            if cut_short and looked_s - changed_s < tapfiles.IDLE_S:
                return True
            time.sleep(max(0, changed_s + STILL_S - time.time()))
        return writing or Stamp.of(path.stat()) != stamp
    except OSError:
        return True  # It has just been replaced, by a file that this look has missed.
