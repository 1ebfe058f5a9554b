"""Takes an operator's retraction into a catalog, for a folder and for a cluster alike."""

import logging
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError, InvariantError, NotFound, Unavailable
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt
from hypersum.plan.retracted import Retracted
from hypersum.plan.retraction import NAMED_FILES, files_of, indexes_of, require_separable, without
from hypersum.store.index import DayIndex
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
    require_separable(day, ledger, [*files, *standing])
    _require_given_up(index, name, ledger, [file for file in standing if file.id not in wanted])
    if not equal_too:
        _require_given_up(index, name, ledger, files)
        _require_notes(day, {at: ledger.receipts[at] for at in indexes_of(ledger, files)})
    return [replace(file, given_up=tuple(_resting_on(index, name, ledger, [file]))) for file in files]


def _resting_on(index: DayIndex, day: str, ledger: Ledger, files: Collection[Retracted]) -> list[str]:
    going = (ledger.receipts[at] for at in indexes_of(ledger, files)) if index.equals.has_any(day) else ()
    return sorted({one.origin for one in index.equals.resting_on(day, going)})


def _require_given_up(index: DayIndex, day: str, ledger: Ledger, files: Collection[Retracted]) -> None:
    """Raise if another tap's file would go with these, unless the operator's word on them has named it."""
    given_up = {name for file in files for name in file.given_up}
    if names := [name for name in _resting_on(index, day, ledger, files) if name not in given_up]:
        remedy = "Then add --equal-too"
        if any(file.stands for file in files):
            remedy = "An earlier retraction of that was called off: --undo it, or repeat it with --equal-too"
        raise HypersumError(
            f"{day} would also lose {', '.join(names[:NAMED_FILES])}, which was acknowledged as equal to "
            "what would be retracted, so its own tap may have removed it. If it is to count, keep a copy to "
            f"send afterwards, as with `hypersum packets`. {remedy}"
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


def owing(day: Day, now_s: float) -> Day:
    """Return a day that is to be added up without its retracted files. An open one stays unpublished."""
    if day.publication:  # If its captures have expired, it is sifted instead.
        day = replace(day.request(now_s), rebuild=day.last_version + 1)
    return replace(day, retracting=True, called_off="", draft=None, step=0)


async def ledger_to_add(index: DayIndex, site: Site, day: Day) -> Ledger:
    """Return the receipts that a round of the day adds. If it is `retracting`, some are void."""
    ledger, files = await index.ledger(day.day), index.retractions.standing(day.day)
    return await site.compute(lambda: without(ledger, files)) if day.retracting else ledger


async def owe_after_restore(index: DayIndex, now_s: float) -> None:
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
        day, is_separable = index.day(name), False
        try:
            require_separable(day, ledger, files)
            is_separable = True
            _require_given_up(index, name, ledger, files)
            index.put(owing(day, now_s))
        except HypersumError as error:
            log.error("%s has a retracted file again: %s", name, error)
            if day.retracting or not (day.called_off or day.rebuild > day.last_version):
                day = day.without_recount("a restore has found that another file rests on a retracted one")
            index.put(replace(day, doubtful=day.doubtful or not is_separable))
