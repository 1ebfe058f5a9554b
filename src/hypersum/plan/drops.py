"""What a day's captures say of themselves: the packets that they dropped, and those that offloading merged.

A count that belongs to a packet is in its receipt's hours, so it is added just as often as that packet.
A `Statement` counts from its writer's start, so it tells only what it has beyond the earlier ones.
Neither is part of a capture's identity. A day takes those statements that come with no new packet of its own
in a *receipt of statements*, which has no packets and no stored bytes. So it also takes a counter's last
reading before its midnight, without which it would tell the drops of earlier days again. That is a receipt
of its own, since it must stay when the file that brought it is retracted.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from hypersum.capture.census import PieceCensus, Statement
from hypersum.capture.sample import NEVER_US, US
from hypersum.capture.statements import MOST_TOLD, rises, thinned, upper_bound
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan import records
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Drop
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stopped_taps import day_after, day_before
from hypersum.plan.stored import Piece, pack

HOUR_S = 3600


def statements_of(segment: Segment) -> tuple[Statement, ...]:
    """Return a segment's statements. One that gives no start is taken to begin with its file."""
    if not (stated := segment.census.stated):
        return ()
    sample, parent = segment.census.sample, segment.parent
    firsts_s = [sample.first_us // US if sample else NEVER_US]
    if parent:
        firsts_s += [parent.runs[0][0] * HOUR_S] if parent.runs else [start_s(day) for day, _ in parent.days]
    return tuple(
        replace(one, start=0, start_s=min(one.end_s, *firsts_s)) if one.start_s is None else one
        for one in stated
    )


def days_told_by(segment: Segment) -> list[str]:
    """Return those of its file's packets. A file that has none tells the days in which it begins and ends."""
    if stated := () if segment.end else segment.census.stated:
        return sorted({day_of(one.end_s // HOUR_S) for one in (stated[0], stated[-1]) if one.end_s >= DAY_S})
    return sorted({*segment.days, *dict(segment.parent.days if segment.parent else ())})


def _readings(segment: Segment, ledger: Ledger, taps: Sequence[str] = ()) -> list[Statement]:
    """Return those that a day has of the segment's counters which give their start."""
    counters = {
        (tap, one.start, one.interface) for one in segment.census.stated for tap in {segment.tap, *taps}
    }
    return [one for counter in sorted(counters) for one in ledger.counters.get(counter, ())]


def days_beside(segment: Segment, ledgers: Mapping[str, Ledger]) -> list[str]:
    """Return the days that may have its counters' last readings before its own days, or may lack them."""
    if not (ledgers and (running := [one for one in statements_of(segment) if one.start and one.packets])):
        return []
    midnight = start_s(first := min(ledgers))
    known = {(one.start, one.interface) for one in _readings(segment, ledgers[first]) if one.end_s < midnight}
    is_older = any(
        (one.start_s or 0) < midnight and (one.start, one.interface) not in known for one in running
    )
    return [day_before(first)] * is_older + [day_after(max(ledgers))]


def new_statements(segment: Segment, ledgers: Mapping[str, Ledger]) -> Iterator[tuple[str, Segment]]:
    """Yield the segments of receipts of statements for those of these days whose drops an upload changes.

    `ledgers` has its own days and `days_beside`. The day before its own is only read.
    """
    stated, days = statements_of(segment), days_told_by(segment)
    # All files without packets have one identity.
    file = segment.file if segment.end else records.digest(records.encode((segment.tap, stated)))
    running = [one for ledger in ledgers.values() for one in _readings(segment, ledger)]
    for name, ledger in sorted(item for item in ledgers.items() if item[0] >= days[0]):
        midnight = start_s(name)
        alike = (
            ledger.receipts[at].segment
            for head in dict.fromkeys((segment.head, b""))
            for at in ledger.family(head)
        )
        own = [one for one in alike if (segment.end and one.begins_like(segment)) or one.start == file]
        tap = own[0].tap if own else segment.tap  # The one whose packets they are.
        known = {it for one in own for it in statements_of(one)}
        known.update(_readings(segment, ledger, (tap,)))
        earlier = (one for one in thinned((*running, *stated)) if one.start and one.end_s < midnight)
        lasts = {(one.start, one.interface): one for one in earlier}.values()
        news = thinned({*lasts, *(stated if name in days else ())} - known)
        before, after = (_drops(_Tap({file: (*known, *more)}), midnight) for more in ((), news))
        if before == after:
            continue
        if carried := tuple(one for one in news if one not in stated):
            yield name, _carrying(segment, tap, carried)
        if rest := tuple(one for one in news if one not in carried):
            yield name, _stating(segment, tap, file, rest)


def shared_statements(
    copy: Segment, ledgers: Mapping[str, Ledger], taps: Sequence[str]
) -> Iterator[tuple[str, Segment]]:
    """The same for a copy of several taps' files. Statistics name no tap, so each gets an upper bound."""
    known = [one for ledger in ledgers.values() for one in _readings(copy, ledger, taps)]
    reached_s = {(one.start, one.interface): one.end_s for one in thinned(known)}
    bounds = tuple(
        upper_bound(rise.packets + rise.doubtful, rise.since_s, rise.reading.end_s)
        for rise in rises((*known, *statements_of(copy)))
        if rise.reading.end_s > reached_s.get((rise.reading.start, rise.reading.interface), -1)
    )
    for name in sorted(ledgers.keys() & days_told_by(copy)):
        told = {ledgers[name].receipts[at].segment.start for at in ledgers[name].family(b"")}
        for tap in taps if _drops(_Tap({b"": bounds}), start_s(name)) else ():
            if (file := records.digest(records.encode((tap, copy.file)))) not in told:
                yield name, _stating(copy, tap, file, bounds)


def kept_readings(day: str, ledger: Ledger, gone: Collection[int], before: Ledger) -> list[Segment]:
    """Return what stands in for the readings before a day's midnight that go with some of its receipts.

    They are taken from the day `before`, so a file that has left both days leaves none behind.
    """
    midnight, found = start_s(day), dict[str, Segment]()
    staying = {
        ledger.receipts[at].tap for at in ledger.real_from(0) if at not in gone and ledger.receipts[at].hours
    }
    for segment in (ledger.receipts[at].segment for at in sorted(gone)):
        if segment.tap in staying and any(one.end_s < midnight for one in segment.census.stated):
            earlier = (one for one in _readings(segment, before) if one.end_s < midnight)
            for last in {(one.start, one.interface): one for one in earlier}.values():
                new = _carrying(segment, segment.tap, (last,))
                found[new.key] = new
    return [one for key, one in found.items() if ledger.index_of(key) is None]


def _carrying(upload: Segment, tap: str, readings: tuple[Statement, ...]) -> Segment:
    """Its receipt belongs to no file."""
    return _stating(upload, tap, records.digest(records.encode((tap, readings))), readings)


def _stating(upload: Segment, tap: str, file: bytes, stated: tuple[Statement, ...]) -> Segment:
    """Without a head, it is no receipt's relative. Its `start` only names its file."""
    identity = records.digest(records.encode((file, stated)))
    census = PieceCensus(0, 0, identity, b"", file, (), {}, False, {}, stated=stated)
    return Segment(upload.upload, tap, upload.name, upload.received_s, pack([Piece(0, 0, census, ())]))


class _Counted(NamedTuple):
    """The drops that one file's packets state in one hour."""

    first_s: int
    last_s: int
    packets: int


@dataclass(frozen=True)
class _Tap:
    stated: dict[bytes, tuple[Statement, ...]] = field(default_factory=dict)  # By file.
    counted: dict[tuple[bytes, int], _Counted] = field(default_factory=dict)  # By file and epoch hour.


@dataclass(frozen=True)
class Remarks:
    """What some receipts of one day say. `drops` and `merged` are as in its manifest."""

    drops: Mapping[str, tuple[Drop, ...]] = field(default_factory=dict)
    merged: Mapping[str, dict[int, int]] = field(default_factory=dict)
    taps: Mapping[str, _Tap] = field(default_factory=dict)

    def adding(self, day: str, receipts: Iterable[Receipt]) -> "Remarks":
        changed, merged = dict[str, _Tap](), defaultdict[str, Counter[int]](Counter)

        def changing(tap: str) -> _Tap:
            if tap not in changed:
                before = self.taps.get(tap, _Tap())
                changed[tap] = _Tap(dict(before.stated), dict(before.counted))
            return changed[tap]

        for receipt in receipts:
            file = receipt.segment.file
            if stated := statements_of(receipt.segment):
                # A copy that another tap has sent states the same drops.
                every = {**self.taps, **changed}
                own = changing(next((tap for tap in every if file in every[tap].stated), receipt.tap)).stated
                own[file] = thinned((*own.get(file, ()), *stated))
            for hour in receipt.hours:
                if hour.merged:
                    merged[receipt.tap][hour.epoch_hour % 24] += hour.merged
                if hour.dropped:
                    counted, key = changing(receipt.tap).counted, (file, hour.epoch_hour)
                    old = counted.get(key, _Counted(hour.first_s, hour.last_s, 0))
                    times_s = min(old.first_s, hour.first_s), max(old.last_s, hour.last_s)
                    counted[key] = _Counted(*times_s, old.packets + hour.dropped)
        drops = {**self.drops, **{tap: _drops(own, start_s(day)) for tap, own in changed.items()}}
        totals = {
            tap: dict(sorted((own + Counter(self.merged.get(tap))).items())) for tap, own in merged.items()
        }
        return Remarks(
            {tap: drops[tap] for tap in sorted(drops) if drops[tap]},
            dict(sorted({**self.merged, **totals}.items())),
            {**self.taps, **changed},
        )


def _drops(tap: _Tap, midnight: int) -> tuple[Drop, ...]:
    """Return a tap's drops in the day, with those joined that begin in one hour and end in one."""
    unmatched = dict(sorted(tap.counted.items(), key=lambda item: item[1]))
    found = [Drop(one.first_s, one.last_s + 1, one.packets) for one in unmatched.values()]
    found += (_beyond(drop, unmatched) for drop in _rises(tap.stated))
    joined = dict[tuple[int, int], Drop]()
    for drop in found:
        first_s, end_s = max(drop.start_s - midnight, -1), min(drop.end_s - midnight, DAY_S + 1)
        if (drop.packets or drop.doubtful) and first_s < DAY_S and end_s > 0:
            old = joined.get(hours := (first_s // HOUR_S, (end_s - 1) // HOUR_S), Drop(first_s, end_s, 0))
            counts = min(old.packets + drop.packets, MOST_TOLD), min(old.doubtful + drop.doubtful, MOST_TOLD)
            joined[hours] = Drop(min(old.start_s, first_s), max(old.end_s, end_s), *counts)
    return tuple(joined[hours] for hours in sorted(joined))


def _rises(stated: Mapping[bytes, Sequence[Statement]]) -> Iterator[Drop]:
    """Yield what each statement has beyond its counter's earlier ones, with times from 1970."""
    running = [one for own in stated.values() for one in own if one.start]
    unplaced = ([one for one in own if not one.start] for own in stated.values())
    found = (rise for some in (running, *unplaced) for rise in rises(some))
    drops = (Drop(rise.since_s or 0, rise.reading.end_s + 1, rise.packets, rise.doubtful) for rise in found)
    return iter(sorted(drops, key=lambda one: (one.end_s, one.start_s, one.packets, one.doubtful)))


def _beyond(drop: Drop, unmatched: dict[tuple[bytes, int], _Counted]) -> Drop:
    """Return it without what packets of its time state too, and take those from `unmatched`."""
    left = drop.packets + drop.doubtful
    for key, one in list(unmatched.items()):
        if not left or one.first_s >= drop.end_s:
            break
        if one.last_s >= drop.start_s:
            left -= (same := min(left, one.packets))
            unmatched[key] = one._replace(packets=one.packets - same)
            if same == one.packets:
                del unmatched[key]
    doubtful = min(left, drop.doubtful)
    return Drop(drop.start_s, drop.end_s, left - doubtful, doubtful)
