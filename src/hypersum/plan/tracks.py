"""A *track*: what a day knows of the time of one file, which grows by appends or by longer copies.

It has the hours that the file's receipts add, and the `Reach` of the latest, which says which of them are
real and whether the file passes a midnight. So a file is judged as a whole, however it was sent. An append
that changes its file's reach in an earlier day gives that day a receipt which adds nothing: see `notices`.
"""

from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import HourCount, Span
from hypersum.capture.sample import HOUR_US
from hypersum.plan.file_runs import live_hours, reach_in, real_runs, runs_with
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.strays import BURST, ELSEWHERE, SMALLER, Reach, Strays, number_of, numbers_of, time_of


class Track(Struct, frozen=True, gc=False):
    """One file in one day. Files that part after a shared beginning have one each."""

    head: bytes
    first: int  # The indexes of the packets that its receipts add, in this day or in others.
    end: int
    hours: tuple[HourCount, ...] = ()  # Only their packets and times are kept.
    reach: Reach = Reach()
    was_matched: bool = False  # A release before 0.10.0 looked for its packets in others, and found some.

    @property
    def real_hours(self) -> tuple[HourCount, ...]:
        return tuple(hour for hour in self.hours if hour.epoch_hour in self.reach.hours)

    @property
    def span(self) -> Span | None:
        """The time in which it may repeat another file's packets."""
        return None if self.was_matched else time_of(self.real_hours, ())

    def taking(self, receipt: Receipt, day: int) -> "Track":
        segment, reach = receipt.segment, self.reach
        if segment.parent and not segment.parent.runs:  # Before 0.9.0, an append knew only of itself.
            reach = reach.joined(reach_of(receipt, day))
        elif segment.end > self.end or not self.hours:
            reach = reach_of(receipt, day)
        in_order = (self.hours, receipt.hours) if self.end <= receipt.first else (receipt.hours, self.hours)
        ends = min(self.first, receipt.first), max(self.end, segment.end)
        was_matched = self.was_matched or bool(segment.commons or segment.holes)
        return Track(self.head, *ends, _joined(*in_order), reach, was_matched)


def with_receipt(tracks: tuple[Track, ...], receipt: Receipt, day: int) -> tuple[Track, ...]:
    """Return the tracks of files that begin alike, once the one that a receipt continues has taken it."""
    segment = receipt.segment
    alike = [track for track in tracks if track.head == segment.head]
    before = max((one for one in alike if one.end <= receipt.first), key=lambda one: one.end, default=None)
    if own := before or next((one for one in alike if segment.end <= one.first), None):
        return tuple(track.taking(receipt, day) if track is own else track for track in tracks)
    new = Track(segment.head, receipt.first, receipt.first)
    return (*tracks, new.taking(receipt, day)) if receipt.hours else tracks


def _joined(earlier: tuple[HourCount, ...], later: tuple[HourCount, ...]) -> tuple[HourCount, ...]:
    hours = {hour.epoch_hour: hour for hour in earlier}
    for new in later:
        old = hours.get(new.epoch_hour)
        packets, span = (old.packets, old.span) if old else (0, Span())
        times_s = min((old or new).first_s, new.first_s), max((old or new).last_s, new.last_s)
        span = span and new.span and span.then(new.span)
        hours[new.epoch_hour] = HourCount(new.epoch_hour, packets + new.packets, 0, (), *times_s, span=span)
    return tuple(hours[at] for at in sorted(hours))


def reach_of(receipt: Receipt, day: int) -> Reach:
    """Return what a receipt knows of its whole file's time in its day, which has this number."""
    segment, parent = receipt.segment, receipt.segment.parent
    if segment.strays.reach:
        return segment.strays.reach
    if segment.real_runs and not receipt.other_days:
        return reach_in(segment.real_runs, day)
    if receipt.compacts_from and not parent:  # It stands for a file's beginning and its first appends.
        hours = segment.census.hours
        return reach_in(real_runs(runs_with((), hours), live_hours(hours, segment.received_s)), day)
    strays, doubted = receipt.strays, _doubted_days(receipt, day)
    own = [h for h in (receipt.hours if parent else segment.census.hours) if h.epoch_hour not in strays]
    if not own or (doubted and segment.end - segment.elsewhere < min(BURST, segment.elsewhere)):
        return Reach()
    others = numbers_of(() if ELSEWHERE in strays else segment.strays.real(receipt.other_days)) - doubted
    before, after = day - 1 in others, day + 1 in others
    if parent and parent.runs:  # Release 0.9.0 noted no reach in an append of several days.
        so_far = reach_in(real_runs(runs_with(parent.runs, segment.census.hours)), day)
        return so_far.joined(Reach(tuple(hour.epoch_hour for hour in own), before, after))
    if parent:
        before |= numbers_of((*dict(parent.days),)) & {day - 1, day} == {day - 1}
    if segment.holes and (added := receipt.main_hours):  # At a midnight in a hole, the other file is open.
        before, after = (
            before and own[0].first_s >= added[0].first_s,
            after and own[-1].last_s <= added[-1].last_s,
        )
    return Reach(tuple(hour.epoch_hour for hour in own), before, after)


def reach_of_file(longest_first: Sequence[Receipt], day: int) -> Reach:
    """Return what a file's receipts in one day know of its time there, as its track would."""
    reach = Reach()
    for receipt in longest_first:
        reach, parent = reach.joined(reach_of(receipt, day)), receipt.segment.parent
        if not parent or parent.runs:
            break
    return reach


def _doubted_days(receipt: Receipt, day: int) -> set[int]:
    """Return the days next to its own from which strays may part its file, unless its sample rules that out.

    Releases before 0.8.0 didn't note strays. If the file does cross there, its packets reach midnight anyway.
    """
    own, before, after = receipt.segment, day - 1, day + 1
    if own.separate is not None or own.parent or not receipt.other_days:
        return set()
    if SMALLER * min(sizes := (own.elsewhere, own.end - own.elsewhere)) > max(sizes):
        return set()
    days = {before, after}.intersection(numbers_of(receipt.other_days))
    if sample := own.census.sample:
        days -= {before} if sample.first_us // HOUR_US == 24 * before + 23 else set()
        days -= {after} if sample.last_us // HOUR_US == 24 * after else set()
    return days


def notices(append: Segment, ledgers: Mapping[str, Ledger]) -> Iterator[tuple[str, Receipt]]:
    """Yield a receipt that adds nothing for each other day of an append's file whose reach it changes."""
    if not append.parent or append.days == (*dict(append.parent.days),) or not (real := append.real_runs):
        return
    if _shape(real) == _shape(real_runs(append.parent.runs)):  # As nearly always
        return
    for name, identity in append.parent.days:
        # A receipt stands for all its day's packets before it, which a restore may not have brought.
        if name in append.days or not (
            (ledger := ledgers.get(name)) and ledger.ending_with(append.head, identity)
        ):
            continue
        day = number_of(name)
        family = (ledger.receipts[at] for at in reversed(ledger.family(append.head)))
        own = (one for one in family if one.segment.start == append.start)
        if not (latest := next(own, None)) or latest.segment.end >= append.end:
            continue
        known, reach = reach_of(latest, day), reach_in(real, day)
        last = (
            latest
            if latest.segment.census.hours
            else next((r for r in own if r.segment.census.hours), latest)
        )
        if live_hours(last.segment.census.hours, last.segment.received_s):
            reach = reach.joined(known)  # What the cluster saw happen stays real, however the file goes on.
        if reach != known:
            part = replace(append.within(name), strays=Strays(reach=reach))
            yield name, Receipt(part, latest.epoch, append.first, (), (), append.days)


def _shape(real: tuple[tuple[int, int, int], ...]) -> list[tuple[int, int]]:
    """Return what stays the same while a file only grows within a day."""
    return [(first, last // 24) for first, last, _ in real]
