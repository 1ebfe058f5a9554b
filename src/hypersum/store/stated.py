"""Gives days the drops that an upload states, in receipts of statements: see `plan/drops.py`."""

from collections.abc import Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.plan import drops
from hypersum.plan.receipt import Segment

if TYPE_CHECKING:
    from hypersum.store.index import DayIndex


async def news_of(
    index: "DayIndex", segment: Segment, copy_of: Sequence[str] = ()
) -> list[tuple[str, Segment]]:
    """Return those receipts' segments with their days, with nothing having waited since they were judged.

    A day beside its own only makes a bound tighter, so one whose receipts can't be read is passed over.
    A copy's drops go to the taps that have its packets, which are those in `copy_of`.
    """
    if not any(one.packets for one in segment.census.stated):
        return []
    if copy_of and segment.tap not in copy_of:
        segment = replace(segment, tap=copy_of[0])

    def is_open(name: str) -> bool:
        day = index.day(name)
        # A file's packets come first, so a day without any has been deleted since, or has barred the file.
        return not day.off_site and bool(day.receipts or not segment.end)

    own, unread = drops.days_told_by(segment), set[str]()
    while True:
        ledgers = {name: ledger for name in own if is_open(name) and (ledger := index.loaded(name))}
        beside = [name for name in drops.days_beside(segment, ledgers) if index.day(name).receipts]
        wanted = [name for name in (*own, *beside) if is_open(name) and name not in unread]
        if not (missing := [name for name in wanted if not index.is_loaded(name)]):
            break
        with suppress(*[HypersumError] * (missing[0] not in own)):
            unread.add(missing[0])
            await index.ledger(missing[0])
            unread.remove(missing[0])
    ledgers = {name: ledger for name in wanted if (ledger := index.loaded(name))}
    if len(copy_of) > 1:
        return list(drops.shared_statements(segment, ledgers, copy_of))
    news = drops.new_statements(segment, ledgers)
    if segment.end:  # Its offer has been judged by the retractions.
        return list(news)
    words = index.retractions.standing
    return [(name, new) for name, new in news if not any(word.includes(new) for word in words(name))]
