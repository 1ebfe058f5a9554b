"""Which of an archive's tables, or older bytes and services, fit a version that lacks its own.

They depend only on what the receipts add. So they fit a matrix that was made again, and a later one can go
on from them.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from operator import attrgetter

from hypersum.archive.entries import Entry
from hypersum.archive.reading import Archive, receipts_of
from hypersum.archive.thinning import is_thinned
from hypersum.errors import Corrupt, NotFound
from hypersum.plan.columns import Columns
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import as_of_old


def _share(receipt: Receipt) -> tuple[object, ...]:
    hours = list(map(as_of_old, receipt.hours))
    return receipt.segment.key, receipt.first, receipt.segment.holes, hours, receipt.rules


def begin_with(receipts: Sequence[Receipt], earlier: Sequence[Receipt]) -> bool:
    """Whether their first ones add just what the `earlier` do, though appends may have been compacted."""
    runs = defaultdict[bytes, dict[int, Receipt]](dict)
    for number, receipt in enumerate(receipts, 1):
        if receipt.compacts_from:
            runs[receipt.segment.head][number] = receipt

    def is_compacted(number: int, old: Receipt) -> bool:
        return old.packets == old.segment.end - old.segment.first and any(
            run.id == old.id if number == last else run.segment.begins_like(old.segment)
            for last, run in runs[old.segment.head].items()
            if run.compacts_from <= number <= last and run.rules == old.rules
        )

    return len(receipts) >= len(earlier) and all(
        _share(new) == _share(old) or ((new.compacts_from or not new.hours) and is_compacted(number, old))
        for number, (new, old) in enumerate(zip(receipts, earlier, strict=False), 1)
    )


def fitting_columns(
    archive: Archive, entries: Iterable[Entry], receipts: Iterable[Receipt], *, least_cutoff: int
) -> Iterator[Columns]:
    """The `receipts` are read only if some entry has columns that reach so far."""
    own = list[Receipt]()
    for entry in entries:
        earlier = None
        with suppress(Corrupt, NotFound):
            old = archive.version(entry).snapshot
            if old.is_whole and old.cutoff >= least_cutoff and not is_thinned(old):
                earlier = list(receipts_of(old, archive.part))
        if earlier and begin_with(own := own or list(receipts), earlier):
            pairs = list(zip(own, earlier, strict=False))[old.table.after :] if old.table else []
            # Only a step with later receipts can follow a change of credit.
            label = attrgetter("sender") if len(own) > len(earlier) else attrgetter("sender", "tap")
            if all(label(new) == label(one) for new, one in pairs if new.hours and one.hours):
                yield Columns.of(old)
