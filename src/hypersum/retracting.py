"""Takes files or taps out of days, in a folder or a cluster. See `hypersum retract`."""

import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path, PurePosixPath

from msgspec import Struct

from hypersum.archive.reading import is_archive
from hypersum.client.cluster import Cluster
from hypersum.errors import HypersumError, NotFound
from hypersum.paths import is_dir
from hypersum.periods import parse_day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt
from hypersum.plan.retracted import Retracted
from hypersum.plan.retraction import NAMED_FILES, counts, files_of
from hypersum.protocol import api
from hypersum.store import layout, retractions
from hypersum.store.folder import CATALOG_FILE, Folder
from hypersum.store.index import DayIndex
from hypersum.store.sqlite import read_file
from hypersum.work.retracting import checked, ledger_to_retract, owing, say

PATIENCE_S = 3600.0


class File(Struct, frozen=True):
    """A file that a retraction is about."""

    tap: str
    name: str
    receipt: str
    packets: int  # That it added to the day.
    other_days: tuple[str, ...]  # It has packets in these too.
    shares_with: tuple[str, ...]  # Files that stay, and have some of its packets. Each is `TAP/NAME`.


class Retraction(Struct, frozen=True):
    """What was done with one day."""

    day: str
    files: tuple[File, ...]
    version: int  # The day's publication afterwards, or 0 if it is open.
    is_repeated: bool  # They had gone already.


class _Choice(Struct):
    """A file in one day, and what the operator may call it."""

    day: str
    file: Retracted
    ids: set[str]
    paths: set[str]
    shares_with: dict[str, str] = {}  # By the key of each receipt of another file.
    keys: set[str] = set()  # Of its own receipts. It has none if it has gone.

    def is_called(self, text: str) -> bool:
        """Whether that is a receipt's id, or a path and it end alike, as far as the shorter goes."""
        given = PurePosixPath(text).parts
        ends = ((PurePosixPath(path).parts[-len(given) :]) for path in self.paths)
        return text in self.ids or any(given and own == given[-len(own) :] for own in ends)


def retract(
    store: Path,
    days: str,
    *,
    taps: Sequence[str] = (),
    files: Sequence[str] = (),
    undo: bool = False,
    dry_run: bool = False,
    equal_too: bool = False,
    many_days: bool = True,
    timeout_s: float = PATIENCE_S,
) -> Iterator[Retraction]:
    """Yield each day once it is readable without some files, or without all the files of some taps.

    With both, the files are sought in those taps. No day changes unless all the names are found.
    `undo` instead lets retracted files be sent again. Without `equal_too`, it refuses to take
    a file that another tap has sent too.
    """
    if not (taps or files):
        raise HypersumError("say what is to go: give --tap NAME or --file NAME")
    if is_archive(store):
        raise HypersumError(
            f"{store} is an archive: retract in its cluster and archive the day again, "
            "or withdraw the whole day with `hypersum archive DAY --withdraw`"
        )
    with closing(_InFolder(store) if is_dir(store) else _InCluster(store, timeout_s)) as place:
        known = [one for day in place.days_in(days) for one in _choices(place, day, undo=undo)]
        chosen = dict[str, list[_Choice]]()
        for one in _chosen(known, taps, files, f"{'retracted ' * undo}file", days):
            chosen.setdefault(one.day, []).append(one)
        if len(chosen) > 1 and not (many_days or dry_run or undo):
            raise HypersumError(
                f"this would change {len(chosen):,} days for good, from {min(chosen)} to {max(chosen)}, so "
                "nothing was retracted: add --yes if you mean that, or --dry-run to see what would go"
            )
        ids = {day: tuple(one.file.id for one in own) for day, own in sorted(chosen.items())}
        for day in ids if len(ids) > 1 and not dry_run else ():  # So that one refusal stops all of them.
            place.retract(api.Retract(day, ids[day], undo, dry_run=True, equal_too=equal_too))
        for day in ids:
            version = place.retract(api.Retract(day, ids[day], undo, dry_run, equal_too))
            own = chosen[day]
            gone = {key for one in own for key in one.keys}
            yield Retraction(day, tuple(_told(one, gone) for one in own), version, not (gone or undo))


def _told(one: _Choice, gone: set[str]) -> File:
    file, others = one.file, sorted({name for key, name in one.shares_with.items() if key not in gone})
    return File(file.tap, file.name, file.receipt, file.packets, file.other_days, tuple(others))


def _choices(place: "_InFolder | _InCluster", day: str, *, undo: bool) -> Iterator[_Choice]:
    """Yield the files that a day counts, and those that have gone from it."""
    ledger = Ledger(() if undo else place.receipts(day))
    for file, receipts in files_of(ledger).items():
        own = [one.segment for one in receipts]
        paths = {*(f"{one.tap}/{one.name}" for one in own), *file.paths}
        kin = (ledger.index_of(key) for one in own for key, _ in ledger.shared_with(one.key))
        others = (ledger.receipts[at].segment for at in kin if at is not None)
        shares_with = {one.key: f"{one.tap}/{one.name}" for one in others}
        yield _Choice(day, file, {one.id for one in own}, paths, shares_with, {one.key for one in own})
    for file in place.retracted(day):
        if not counts(ledger, file):
            names = (f"{file.tap}/{name}" for name in (file.name, *file.other_names))
            yield _Choice(day, file, {file.receipt}, {*names, *file.paths})


def _chosen(
    known: Sequence[_Choice], taps: Sequence[str], files: Sequence[str], noun: str, days: str
) -> Iterable[_Choice]:
    if missing := sorted(set(taps).difference(one.file.tap for one in known)):
        raise NotFound(f"{days} has no {noun} of the tap {missing[0]!r}: see `hypersum taps`")
    known, found = [one for one in known if not taps or one.file.tap in taps], list[_Choice]()
    for text in files:
        if not (called := [one for one in known if one.is_called(text)]):
            raise NotFound(
                f"{days} has no {noun} {text!r}{' of those taps' * bool(taps)}: give its name, TAP/NAME or "
                "its receipt. `--tap NAME --dry-run` lists a tap's files"
            )
        counted = [one for one in called if one.keys]
        kinds = {(one.file.tap, one.file.start or one.file.receipt) for one in called}
        # One that has gone already may be what is meant, as when a command that was killed is run again.
        if (counted and len(kinds) > 1) or len({one.day for one in counted}) < len(counted):
            some = [f"{one.file.tap}/{one.file.name} (receipt {one.file.receipt})" for one in called]
            raise HypersumError(
                f"{len(some):,} files are called {text!r}, such as {', '.join(some[:NAMED_FILES])}: "
                "give TAP/NAME or a receipt"
            )
        found += counted or called
    if not files:
        counted_taps = {one.file.tap for one in known if one.keys}
        found = [one for one in known if one.keys or one.file.tap not in counted_taps]
    return {(one.day, one.file.id): one for one in found}.values()


class _InCluster:
    def __init__(self, client_file: Path, timeout_s: float) -> None:
        self._cluster, self._timeout_s = Cluster(client_file), timeout_s

    def close(self) -> None:
        self._cluster.close()

    def days_in(self, text: str) -> list[str]:
        return self._cluster.days_in(text, self._timeout_s)

    def receipts(self, day: str) -> list[Receipt]:
        if not (receipts := self._cluster.receipts(day)):  # It may have expired, which the cluster then says.
            self._cluster.call(api.Retract(day, (), dry_run=True))
        return receipts

    def retracted(self, day: str) -> list[Retracted]:
        return self._cluster.call(api.ListRetracted(day))

    def retract(self, call: api.Retract) -> int:
        return self._cluster.reach(call, self._timeout_s).version


class _InFolder:
    def __init__(self, path: Path) -> None:
        self._path, self._folder = path, Folder(path)
        self.receipts = self._folder.receipts

    def close(self) -> None:
        pass

    def days_in(self, text: str) -> list[str]:
        first, dots, last = text.partition("..")
        first, last = parse_day(first), parse_day(last if dots else first)
        names = layout.days(read_file(self._path / CATALOG_FILE, layout.DAYS))
        return [name for name in names if first <= name <= last]

    def retracted(self, day: str) -> list[Retracted]:
        entries = read_file(self._path / CATALOG_FILE, f"{retractions.PREFIX}{day}/")
        return [file for file in retractions.by_day(entries).get(day, {}).values() if file.stands]

    def retract(self, call: api.Retract) -> int:
        """The words reach the catalog with the new version, so a failure or a kill leaves neither."""
        from hypersum import build

        async def note(index: DayIndex) -> bool:
            name, words, now_s = call.day, index.retractions, time.time()
            if call.undo:
                files = [file for file in words.standing(name) if file.id in call.files]
            else:
                ledger = await ledger_to_retract(index, name)
                files = checked(index, name, ledger, call.files, equal_too=call.equal_too)
            if call.dry_run or not files:
                return False
            say(index, name, files, now_s, stands=not call.undo)
            words.save() if call.undo else index.remember(owing(index.day(name), now_s))
            return not call.undo

        return build.rebuild(self._path, call.day, note).version
