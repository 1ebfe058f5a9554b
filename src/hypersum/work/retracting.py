"""Takes an operator's retraction into a catalog, for a folder and for a cluster alike."""

import logging
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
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
    require_separable(day, ledger, going := [*files, *standing])
    if not equal_too:
        _require_no_equals(index, day, {at: ledger.receipts[at] for at in indexes_of(ledger, going)})
    return [replace(file, equal_too=equal_too) for file in files]


def _require_none_resting(index: DayIndex, day: str, going: Iterable[Receipt]) -> None:
    if resting := index.equals.resting_on(day, going):
        names = sorted({f"{one.tap}/{one.name}" for one in resting})
        raise HypersumError(
            f"{day} would also lose {', '.join(names[:NAMED_FILES])}, which was acknowledged as equal to "
            "what would be retracted, so its own tap may have removed it. If it is to count, keep a copy to "
            "send afterwards, as with `hypersum packets`. Then add --equal-too"
        )


def _require_no_equals(index: DayIndex, day: Day, going: Mapping[int, Receipt]) -> None:
    """Raise unless it is known that no other tap was acknowledged for one of these receipts, by index."""
    _require_none_resting(index, day.day, going.values())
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
        # Equal files may have come since, which no word of the operator's has given up.
        was_called_off = bool(index.day(name).called_off) and not index.day(name).retracting
        try:
            if indexes_of(ledger := await index.ledger(name), files):
                require_separable(index.day(name), ledger, files)
                unasked = indexes_of(ledger, (file for file in files if was_called_off or not file.equal_too))
                _require_none_resting(index, name, [ledger.receipts[at] for at in unasked])
                index.put(owing(index.day(name), now_s))
        except (Unavailable, NotFound, Corrupt):  # Its receipts can't be read now.
            if index.day(name).keeps_all and not was_called_off:
                index.put(owing(index.day(name), now_s))
        except HypersumError as error:
            log.error("%s has a retracted file again: %s", name, error)
            if (day := index.day(name)).retracting:
                day = day.without_recount("a restore has found that another file rests on it")
            index.put(replace(day, doubtful=day.doubtful or not was_called_off))
