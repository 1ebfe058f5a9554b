"""Takes an operator's retraction into a catalog, for a folder and for a cluster alike."""

import logging
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hypersum.capture.sample import Query
from hypersum.errors import Corrupt, HypersumError, InvariantError, NotFound, Unavailable
from hypersum.plan.day import Day
from hypersum.plan.drops import kept_readings
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt
from hypersum.plan.retracted import Retracted
from hypersum.plan.retraction import NAMED_FILES, counts, files_of, indexes_of, require_separable, without
from hypersum.plan.stopped_taps import day_before
from hypersum.store.blob_names import epoch_of, owner_of
from hypersum.store.index import DayIndex
from hypersum.work.pieces import Pieces
from hypersum.work.site import Site

log = logging.getLogger(__name__)


def checked(
    index: DayIndex, name: str, ledger: Ledger, ids: Collection[str], *, equal_too: bool
) -> list[Retracted]:
    """Return the day's files with these ids, or raise if they can't be retracted."""
    day, wanted, standing = index.day(name), set(ids), index.retractions.standing(name)
    if day.off_site:
        raise NotFound(day.off_site_text)
    files = list(files_of(ledger, wanted))
    if wanted.difference(file.id for file in (*files, *standing)):
        raise NotFound(f"the files of {name} have changed since they were listed: run this again")
    if not files:
        return []
    # A retraction that was called off still stands, and goes with the next.
    require_separable(day, ledger, [*files, *leaving(index, name, ledger)])
    if not equal_too:
        _require_no_equal(index, name, ledger, files)
        _require_notes(day, {at: ledger.receipts[at] for at in indexes_of(ledger, files)})
    return [replace(file, given_up=tuple(_resting_on(index, name, ledger, [file]))) for file in files]


def _resting_on(index: DayIndex, day: str, ledger: Ledger, files: Collection[Retracted]) -> list[str]:
    going = (ledger.receipts[at] for at in indexes_of(ledger, files)) if index.equals.has_any(day) else ()
    return sorted({one.origin for one in index.equals.resting_on(day, going)})


def leaving(index: DayIndex, day: str, ledger: Ledger) -> list[Retracted]:
    """Return a day's retracted files, but for those on which a file rests that no operator has given up."""
    files = index.retractions.standing(day)
    given_up = {name for file in files for name in file.given_up}
    if given_up.issuperset(_resting_on(index, day, ledger, files)):
        return files
    return [file for file in files if given_up.issuperset(_resting_on(index, day, ledger, [file]))]


def _require_no_equal(index: DayIndex, day: str, ledger: Ledger, files: Collection[Retracted]) -> None:
    """Raise if another tap's file would go with these."""
    if names := _resting_on(index, day, ledger, files):
        raise HypersumError(
            f"{day} would also lose {', '.join(names[:NAMED_FILES])}, which was acknowledged as equal to "
            "what would be retracted, so its own tap may have removed it. If it is to count, keep a copy to "
            f"send afterwards, as with `hypersum packets`. Then add --equal-too"
        )


def _require_notes(day: Day, going: Mapping[int, Receipt]) -> None:
    """Raise unless any file that was equal to one of these receipts, by index, would have left a note."""
    for at, receipt in sorted(going.items()):
        is_taken_back = day.taken_from and at < day.taken_cutoff
        first = receipt.compacts_from - 1 if receipt.compacts_from else at
        is_old = day.equals_from is None or first < day.equals_from or receipt.segment.old
        if is_old or any(hour.span is None for hour in receipt.segment.census.hours):
            source = "an archive" if is_taken_back else "a release before 0.11.0"
            raise HypersumError(
                f"{day.day} has {receipt.tap}/{receipt.name} from {source}, which doesn't record whether "
                "another tap has sent the same file, and then removed it. That would go too. "
                "If there is none, or you have a copy to send afterwards, add --equal-too"
            )


async def ledger_to_retract(index: DayIndex, name: str) -> Ledger:
    """Load the day before's too, for `say`. That only makes a bound tighter, so it may fail."""
    if (await index.ledger(name)).counters and index.day(day_before(name)).receipts:
        with suppress(HypersumError):
            await index.ledger(day_before(name))
    return await index.ledger(name)


def say(index: DayIndex, name: str, files: Sequence[Retracted], now_s: float, *, stands: bool) -> None:
    """Note the operator's word. The day keeps what these files told it of its drop counters at midnight."""
    ledger, before = index.loaded(name), index.loaded(eve := day_before(name))
    if stands and ledger and before and not index.day(eve).retracting:
        for segment in kept_readings(name, ledger, indexes_of(ledger, files), before):
            index.append_statements(name, segment, now_s)
    index.retractions.say(index.day(name), files, now_s, stands=stands)


def holding(day: Day, ledger: Ledger, file: Retracted, forkable: int) -> Retracted:
    """Return a word that keeps the file's blobs from before another history may have parted.

    That may have acknowledged an equal file, whose only copy they then are.
    """
    owners = {ledger.receipts[at].segment.owner for at in indexes_of(ledger, [file]) if at >= day.expired}
    owners.update(() if day.keeps_all else (owner_of(one.manifest.ref.blob) for one in day.snapshots))
    return replace(file, held=tuple(sorted(one for one in owners if one and epoch_of(one) < forkable)))


def owing(day: Day, now_s: float) -> Day:
    """Return a day that is to be added up without its retracted files. An open one stays unpublished."""
    if day.publication:  # If its captures have expired, it is sifted instead.
        day = replace(day.request(now_s), rebuild=day.last_version + 1)
    return replace(day, retracting=True, called_off="", draft=None, step=0)


async def ledger_to_add(index: DayIndex, site: Site, day: Day) -> Ledger:
    """Return the receipts that a round of the day adds. If it is `retracting`, some are void."""
    ledger = await index.ledger(day.day)
    if not day.retracting:
        return ledger
    files = leaving(index, day.day, ledger)
    return await site.compute(lambda: without(ledger, files))


def as_listed(index: DayIndex, day: Day, ledger: Ledger, cutoff: int) -> list[Retracted]:
    """Return a day's retractions for the manifest of its next snapshot."""
    going = {file.id for file in leaving(index, day.day, ledger)} if day.retracting else ()
    files = (replace(file, held=()) for file in index.retractions.of(day.day))
    return [replace(file, is_counted=file.id not in going and counts(ledger, file, cutoff)) for file in files]


async def _are_readable(pieces: Pieces, ledger: Ledger, files: Collection[Retracted]) -> bool:
    """The history that retracted them may have deleted every copy."""
    with suppress(HypersumError):
        for segment in (ledger.receipts[at].segment for at in sorted(indexes_of(ledger, files))):
            for at in range(len(segment.pieces) if segment.end else 0):
                await pieces.search(segment, at, Query(((0, 1),)))
        return True
    return False


async def owe_after_restore(index: DayIndex, pieces: Pieces, now_s: float) -> None:
    """Have each day let go of the files that another history has retracted."""
    for name in sorted(index.retractions.days):
        if not ((files := index.retractions.standing(name)) and index.day(name).receipts):
            continue
        try:
            ledger = await index.ledger(name)
        except InvariantError:  # It has an alarm, and can only be given up.
            continue
        except (Unavailable, NotFound, Corrupt):  # Its receipts can't be read now.
            if index.day(name).keeps_all and not index.equals.has_any(name):
                index.put(owing(index.day(name), now_s))
            continue
        if not indexes_of(ledger, files):
            continue
        going, is_separable = leaving(index, name, ledger), True
        try:
            require_separable(index.day(name), ledger, going)
        except HypersumError as error:
            log.error("%s has a retracted file again: %s", name, error)
            is_separable = False
        kept = [file for file in files if file not in going] if index.day(name).keeps_all else []
        if is_separable and indexes_of(ledger, going) and await _are_readable(pieces, ledger, kept):
            index.put(owing(index.day(name), now_s))
        else:
            index.put(_keeping(index.day(name), is_doubtful=not is_separable))


def _keeping(day: Day, *, is_doubtful: bool) -> Day:
    """Return a day that keeps its retracted files, and owes a version whose manifest says so."""
    if day.retracting or not (day.called_off or day.rebuild > day.last_version):
        day = day.without_recount("a restore has found that another file rests on a retracted one")
    if day.publication and not (day.awaited or day.published < day.receipts):
        day = replace(day, last_version=day.last_version + 1)
    return replace(day, doubtful=day.doubtful or is_doubtful)
