"""The rules by which an address stands out: against its own history, or else within its day.

Every day is judged against the others, the earlier ones too, since their events show what is common
on this network. The nodes apply the rules, and so does the reader, to the rows that a cut divided.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from hypersum.analysis.addresses import Words, packed
from hypersum.analysis.hunt.events import (
    HOUR_RATIO,
    MIN_PACKETS,
    ONGOING_DAYS,
    PAUSE_HOURS,
    Event,
    Floats,
    Frame,
    Hour,
    Manner,
    Marks,
    Rule,
    apart,
    episodes,
    goes_on,
    hours_of,
    is_early,
    near,
)
from hypersum.analysis.hunt.rises import DAY_TIMES, MEASURES, Rise, Stretch, rise, stretches_of
from hypersum.analysis.hunt.tables import PROBE_PACKETS, TOTALS, Measure, New, Table
from hypersum.analysis.selection import Lengths
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, WHOLE_DAY

HOST, SUBNET = Lengths(), Lengths(24, 48)
WIDER = (Lengths(20, 40), Lengths(16, 32))  # Only for destinations, since a flood may be spread over one.

# The least that counts, on a network of any size.
MIN_PEERS = 100  # In an hour.
MIN_NEW_PEERS = 50  # Of a source. A destination needs a day's least of peers.
MIN_NEW_NEIGHBOURS = 8
SILENT_HOUR, SILENT_TOTAL = 50, 1000  # The packets that are missing from each hour, and from all.

CARPET_HOSTS, CARPET_LINKS = 16, 3  # The links are for each host, where a sweep has one.
CARPET_BESIDE_HOSTS = 128
SHARED_TIMES = 4  # No host has a quarter of a carpet, or 4 times its share of what a prefix does.
BURST_HOURS = 6  # A daily rise that lasts longer is a working day, and not worth listing.
ROAMING_SHARE = 0.98  # Of a scanner's peers, which it meets only once.


def least_new(rule: Rule, by_destination: bool) -> int:
    if rule == "new-neighbours":
        return MIN_NEW_NEIGHBOURS
    return DAY_TIMES * MIN_PEERS if by_destination else MIN_NEW_PEERS


def may_stand_out(days: Table, frame: Frame, section: Section, lengths: Lengths) -> Marks:
    """Say which rows need their hours looked at, given a table of only their whole days."""
    packets, peers = days.counts[TOTALS, :, 0].max(axis=1)
    if lengths in WIDER or (lengths == SUBNET and section.by_destination):
        return np.asarray(packets >= SILENT_TOTAL)
    marks = (packets >= SILENT_TOTAL) | (peers >= MIN_PEERS)
    if len(frame.days) > 1:
        # A scan of all the days has hardly any other peers.
        new, least = days.new[New.PROBED], least_new("new-peers", section.by_destination)
        is_roaming = new[0] >= ROAMING_SHARE * days.counts[Measure.PEERS, 0, 0]
        marks |= _may_be_new(new, least) | (is_roaming & (new.sum(axis=0) >= least))
        marks |= days.new[New.INSIDE_PEERS].sum(axis=0) >= MIN_NEW_NEIGHBOURS
    return np.asarray(marks)


def _may_be_new(new: Words, least: int) -> Marks:
    """What is new on every day alike is no rise."""
    return np.asarray(
        (new.sum(axis=0) >= least) & (new.max(axis=0) >= np.maximum(2 * new.min(axis=0), least / 5))
    )


def _may_fall_silent(packets: Words, frame: Frame) -> Marks:
    """With earlier days, one of them must have been busy for a few hours on end, which few small rows are."""
    is_busy = ~frame.heard | (packets[:, :WHOLE_DAY] >= SILENT_HOUR)
    days = (is_busy[:, 1:] & is_busy[:, :-1]).sum(axis=0, dtype=np.uint8).max(axis=0)
    return np.asarray(
        (packets[:, WHOLE_DAY].max(axis=0) >= SILENT_TOTAL) & (days >= min(len(packets) - 1, 2))
    )


def _around(values: Floats, heard: Marks) -> tuple[Floats, Floats]:
    """Return the highest and the lowest of each hour and its two neighbours, since habits drift."""
    highs, lows = (np.where(heard, values[:, :WHOLE_DAY], absent) for absent in (0, np.inf))
    for own, how in (highs, np.maximum), (lows, np.minimum):
        plain = own.copy()
        how(own[:, 1:], plain[:, :-1], out=own[:, 1:])
        how(own[:, :-1], plain[:, 1:], out=own[:, :-1])
    return highs, lows


def _outages(missing: Floats) -> list[tuple[int, ...]]:
    """Return the hours of each silence, given the packets that each hour lacks."""

    def stands_out(hours: tuple[int, ...]) -> bool:
        return bool(missing[list(hours)].sum() >= SILENT_TOTAL)

    alone, rest = apart(episodes(silent := hours_of(missing > 0)), silent, stands_out)
    return [*alone, *filter(stands_out, [rest])]


def events_of(table: Table, frame: Frame, section: Section, lengths: Lengths) -> Iterator[Event]:
    """Apply every rule. Each looks only at the rows that have its least size."""
    is_source = not section.by_destination

    def rows(marks: Marks, of: Table = table) -> _Rows:
        return _Rows(of[np.flatnonzero(marks)], frame, section, lengths)

    packets = table.counts[Measure.PACKETS]
    is_heavy = packets[:, :WHOLE_DAY].max(axis=(0, 1)) >= MIN_PACKETS
    yield from rows(is_heavy | (packets[:, WHOLE_DAY].max(axis=0) >= DAY_TIMES * MIN_PACKETS)).rises(
        "packets"
    )
    if lengths not in WIDER:
        yield from rows(_may_fall_silent(packets, frame)).silences()
    sides = [table]
    if lengths == HOST and is_source and (is_inside := frame.inside.holds(table.addresses)).any():
        has_neighbours = table.new[New.INSIDE_PEERS].sum(axis=0) >= MIN_NEW_NEIGHBOURS
        yield from rows(has_neighbours & is_inside).new_peers("new-neighbours")
        # A sweep of the site and a scan of the internet are two incidents, so each is judged by itself.
        own = table[np.flatnonzero(is_inside)]
        sides = [table[np.flatnonzero(~is_inside)], own.side(True), own.side(False)]
    for side in sides:
        peers = side.counts[Measure.PEERS]
        yield from rows(peers[:, :WHOLE_DAY].max(axis=(0, 1)) >= MIN_PEERS, side).rises("peers")
        if lengths == HOST or (lengths == SUBNET and is_source):
            yield from rows(_may_be_new(side.new[New.PROBED], MIN_NEW_PEERS), side).new_peers("new-peers")
        if lengths == HOST:
            yield from _Rows(side, frame, section, lengths).thin()


class _Rows:
    def __init__(self, table: Table, frame: Frame, section: Section, lengths: Lengths) -> None:
        self._table, self._frame, self._section, self._lengths = table, frame, section, lengths
        self._days = range(len(frame.days))
        self._heard = frame.heard
        # A day that was captured in part would have had more.
        self._to_whole = len(HOURS) / np.maximum(self._heard.sum(axis=1), 1)
        self._to_whole[0] = 1  # The hunted day may simply not have ended.
        self._is_inside = frame.inside.holds(table.addresses)
        self._is_active = table.counts[Measure.PACKETS, :, WHOLE_DAY] > 0

    def rises(self, rule: Rule) -> Iterator[Event]:
        """More packets or peers than in the same hours of like days."""
        if not len(self._table):
            return
        measure, top = MEASURES[rule]
        values = self._table.counts[measure].astype(float)
        if self._lengths != HOST:  # Its busiest host speaks for itself, and must not hide the others.
            values -= self._table.counts[top]
        new = self._table.new[New.PACKETS if rule == "packets" else New.PEERS].astype(float)
        least = np.array([[MIN_PACKETS]] * len(HOURS) + [[DAY_TIMES * MIN_PACKETS]], float)
        if rule == "peers":  # Over a whole day, it is new peers that count.
            least[:WHOLE_DAY], least[WHOLE_DAY] = MIN_PEERS, np.inf
        highs, lows = _around(values, self._heard)

        def against(day: int, others: Sequence[int]) -> tuple[Rise, Marks]:
            like = self._frame.like(day, others) or others
            high, low, busiest = (
                highs[like].max(axis=0),
                lows[like].min(axis=0),
                highs[others].max(axis=(0, 1)),
            )
            is_steady = HOUR_RATIO * lows[others].min(axis=(0, 1)) > busiest
            # What it does anyway, at another hour, is a habit, unless it is large and with new peers.
            is_unlike = 2 * (new[day] - new[others].max(axis=0)) >= values[day, :WHOLE_DAY] - high
            is_unlike &= values[day, :WHOLE_DAY] >= DAY_TIMES * least[0]
            high = np.where(
                np.isfinite(low) & (is_steady | is_unlike),
                high,
                np.maximum(high, busiest / np.where(np.isfinite(low), 2, 1)),
            )
            totals = values[:, WHOLE_DAY] * self._to_whole
            high = np.vstack([high, totals[others].max(axis=0)])
            low = np.vstack([np.where(np.isfinite(low), low, 0), totals[like].min(axis=0) * is_steady])
            return rise(values[day], high, low, least), is_steady

        is_told = np.zeros(values[0].shape, bool)
        for day in self._days if len(self._days) > 1 else ():
            found, is_steady = against(day, self._frame.others(day))
            run = np.zeros(len(self._table), np.int64)
            for length in range(1, ONGOING_DAYS + 1) if day == 0 else ():
                if not (others := list(self._days[length + 1 :])):
                    break
                if not (each := [against(0, others)[0]])[0].marks[:PAUSE_HOURS].any():
                    continue
                each += (against(earlier, others)[0] for earlier in range(1, length + 1))
                longer = self._midnights([own.marks for own in each]) == length
                found = Rise(*(np.where(longer, *pair) for pair in zip(each[0], found, strict=True)))
                run[longer] = length
            is_told |= (day == 0) & found.marks
            yield from self._risen(rule, day, found, is_steady=is_steady, run=run)

        found, has_history = self._within_day(values[0], least), len(self._days) > 1
        found.marks[is_told] = False
        found.marks[:, has_history & (found.marks.sum(axis=0) > BURST_HOURS)] = False
        for at in np.flatnonzero(is_told.any(axis=0)):
            found.marks[sorted(near(hours_of(is_told[:, at])).intersection(HOURS)), at] = False
        yield from self._risen(rule, 0, found, is_recurring=np.full(len(self._table), has_history))

    def _within_day(self, values: Floats, least: Floats) -> Rise:
        """The day's own hours stand in for history: its quiet ones, and for a short rise its busy ones."""
        ordered = np.sort(values[list(self._frame.full_hours)], axis=0)
        quiet, busy = ordered[len(ordered) // 4], ordered[3 * len(ordered) // 4]
        marks = (values >= np.maximum(HOUR_RATIO * quiet, least)) | rise(values, busy, quiet, least).marks
        marks[WHOLE_DAY] = False
        # A working day rises over the night too, so a rise ranks by how far it tops the busy hours.
        score = np.where(marks, (values - quiet) / np.maximum(busy - quiet, least), 0)
        return Rise(marks, usual := np.broadcast_to(quiet, values.shape), score, usual)

    def _risen(self, rule: Rule, day: int, found: Rise, **columns: NDArray[Any]) -> Iterator[Event]:
        is_steady = columns.get("is_steady", np.zeros(len(self._table), bool))
        measure, top = MEASURES[rule]
        rows = np.flatnonzero(found.marks.any(axis=0)).tolist()

        def stretches(at: int) -> Iterator[Stretch]:
            counts, own = (
                self._table.counts[..., at].astype(np.int64),
                Rise._make(one[:, at] for one in found),
            )
            is_host = self._lengths == HOST
            return stretches_of(rule, counts, own, self._frame, day, is_host=is_host, is_steady=is_steady[at])

        for at, hours, peak, own, before, score in ((row, *own) for row in rows for own in stretches(row)):
            value, usual, grown = int(own[measure]), int(found.usual[peak, at]), own - before
            is_one_part = 2 * grown[top] > value - usual
            manner: Manner = "one-link" if is_one_part and rule == "packets" else ""
            if self._lengths != HOST:
                hosts, usual = own[Measure.HOSTS], usual + int(before[top])
                is_spread = hosts >= CARPET_HOSTS and grown[Measure.PEERS] >= CARPET_LINKS * hosts
                is_spread &= (
                    SHARED_TIMES * grown[top] <= value - usual and own[Measure.PACKETS] >= MIN_PACKETS
                )
                # One host may be flooded as well, while half of its subnet gets the carpet.
                if self._lengths == SUBNET and rule == "peers" and hosts >= CARPET_BESIDE_HOSTS:
                    is_spread |= grown[Measure.PEERS] - grown[top] >= SHARED_TIMES * CARPET_LINKS * hosts
                manner = "carpet" if is_spread and self._section.by_destination else ""
                needs_carpet = self._lengths in WIDER or (self._section.by_destination and rule == "peers")
                if not manner and (is_one_part or needs_carpet):
                    continue  # A host, a subnet or a scanner speaks for itself.
            more = {
                name: column[at].item()
                for name, column in columns.items()
                if name != "run" or is_early(hours)
            }
            more["is_part"] = value != int(self._table.counts[measure, day, peak, at])
            if self._lengths != HOST and not manner:
                more["busiest"] = int(own[top]), int(before[top])
            if not day and peak != WHOLE_DAY and not more.get("is_recurring"):
                usuals = found.usual[:, at] + usual - int(found.usual[peak, at])
                more["by_hour"] = self._by_hour(at, hours, MEASURES[rule], usuals, found.score[:, at])
            event = self._event(rule, day, at, hours, peak, value, usual, score, manner, **more)
            if rule == "packets" and event.is_inside and not (event.by_destination or event.is_prefix):
                event = replace(
                    event,
                    has_inside_peers=bool(2 * grown[Measure.INSIDE_PACKETS] >= event.excess),
                    has_old_peers=2 * int(self._table.new[New.PACKETS, day, at]) < event.excess,
                )
            yield event

    def new_peers(self, rule: Rule) -> Iterator[Event]:
        """More peers that it has on no other day than other days have. A slow scan adds up over days."""
        least = least_new(rule, self._section.by_destination)
        new = self._table.new[New.PROBED if rule == "new-peers" else New.INSIDE_PEERS].astype(float)
        counts, whole = self._table.counts, new * self._to_whole
        is_slow = (counts[Measure.PEERS, :, :WHOLE_DAY] > 0).sum(axis=1) > BURST_HOURS
        for day in self._days if len(self._days) > 1 and len(self._table) else ():
            runs = np.full(len(self._table), -1)
            usual, lowest, score = np.zeros((3, len(runs)))
            for length in self._days:
                if not (others := self._frame.others(day, length)):
                    break
                high, low, during = (
                    whole[others].max(axis=0),
                    whole[others].min(axis=0),
                    new[day:][: length + 1],
                )
                total = during.sum(axis=0)
                marks = rise(during, high, low, least / 5).marks.all(axis=0) & (total >= least)
                is_small = new[day] < DAY_TIMES * MIN_PEERS  # A larger one was judged on its first day.
                marks &= is_slow[day] & is_small | (length == 0)
                if length and rule == "new-peers":  # Somebody back from a holiday has a few light peers too.
                    marks &= 2 * new[day] >= self._table.new[New.PEERS, day]
                if length > ONGOING_DAYS or (length and len(self._frame.like(day, others)) < 2):
                    # So few days are left to compare with that it must do little but probe.
                    marks &= new[day] >= ROAMING_SHARE * counts[Measure.PEERS, day, WHOLE_DAY]
                runs[marks], usual[marks], lowest[marks] = length, high[marks], low[marks]
                excess = total - (length + 1) * high
                score[marks] = (excess / np.maximum(high - low, least))[marks]
            for at in np.flatnonzero(runs >= 0).tolist():
                run, peers = int(runs[at]), counts[Measure.PEERS, day, :, at]
                value = int(new[day : day + run + 1, at].sum())
                widest = int(counts[Measure.TOP_PEERS, day, WHOLE_DAY, at]) * (self._lengths != HOST)
                more: dict[str, Any] = {"run": run, "low": int(lowest[at])}
                if 2 * widest > new[day, at]:  # That host speaks for itself, but only in its own hours.
                    if day or new[day, at] - widest < least / 2:
                        continue
                    more["busiest"] = widest, 0
                manner: Manner = "days-long" if run >= 2 else "slow" if is_slow[day, at] else ""
                manner = manner if rule == "new-peers" else ""
                hours, before = hours_of(peers > 0), int(usual[at]) * (run + 1)
                yield self._event(rule, day, at, hours, WHOLE_DAY, value, before, score[at], manner, **more)

    def thin(self) -> Iterator[Event]:
        """Always other peers, or many inside ones, with a few packets each. It needs no history."""
        packets, peers = self._table.counts[TOTALS]
        marks = np.zeros(peers[0].shape, bool)
        is_wide, all_day = peers[0, :WHOLE_DAY] >= MIN_PEERS, peers[0, WHOLE_DAY]
        is_light = packets[0, WHOLE_DAY] <= PROBE_PACKETS * all_day
        never_twice = all_day >= ROAMING_SHARE * peers[0, :WHOLE_DAY].sum(axis=0)
        marks[:WHOLE_DAY] = is_wide & (is_light & never_twice & (is_wide.sum(axis=0) > BURST_HOURS))
        if (has_history := len(self._days) > 1) and not self._section.by_destination:
            new = self._table.new[New.PEERS]
            is_roaming = (new[0] >= ROAMING_SHARE * all_day) & ((new > 0).sum(axis=0) > 2)
            marks[WHOLE_DAY] |= is_light & is_roaming & (new.sum(axis=0) >= DAY_TIMES * MIN_PEERS)
        if not has_history and not self._section.by_destination:  # All links are then new.
            swept = self._table.new[[New.INSIDE_PEERS, New.PROBED], 0].min(axis=0)
            marks[WHOLE_DAY] |= self._is_inside & (swept >= MIN_PEERS) & (2 * swept > all_day)
        for at in np.flatnonzero(marks.any(axis=0) & (all_day >= MIN_PEERS // 5)).tolist():
            own = peers[0, :, at]
            parts = episodes(hours_of(marks[:, at]))
            may_have_more = marks[WHOLE_DAY, at] and self._is_inside[at] and not has_history
            for marked in [*parts, ()] if may_have_more or not parts else parts:
                peak = marked[own[list(marked)].argmax()] if marked else WHOLE_DAY
                usual = int(peers[1:, peak, at].max(initial=0))
                value, hours = int(own[peak]), marked or hours_of(own > 0)
                more: dict[str, Any] = {"is_recurring": has_history}
                if not has_history:
                    more["by_hour"] = self._by_hour(at, marked, MEASURES["peers"], 0.0 * own, own / MIN_PEERS)
                yield self._event("thin", 0, at, hours, peak, value, usual, value / MIN_PEERS, **more)

    def silences(self) -> Iterator[Event]:
        """An eighth of the lowest that the same hours of like days had, or else of the day's median hour."""
        if not len(self._table) or (len(self._days) == 1 and self._lengths == HOST):
            return
        counts = self._table.counts
        packets = counts[Measure.PACKETS].astype(float)
        is_low = HOUR_RATIO * packets[:, :WHOLE_DAY] <= packets[:, :WHOLE_DAY].max(axis=(0, 1))
        highs, lows = _around(packets, self._heard & ~(self._frame.patchy & is_low))

        def against(day: int, others: Sequence[int]) -> tuple[Marks, Floats, Marks]:
            if others:
                like = self._frame.like(day, others)
                low = lows[like if len(like) > 1 else others].min(axis=0)
                low, least = np.where(np.isfinite(low), low, 0), SILENT_HOUR
            else:
                full = list(self._frame.full_hours)
                median = np.sort(packets[0, full], axis=0)[len(full) // 2]
                low, least = np.isin(HOURS, full)[:, None] * median, MIN_PACKETS
            marks = (HOUR_RATIO * packets[day, :WHOLE_DAY] <= low) & (low >= least) & self._heard[day]
            lowest = lows[others].min(axis=(0, 1)) if others else np.zeros(len(self._table))
            is_steady = HOUR_RATIO * lowest > highs[others].max(axis=(0, 1), initial=0)
            if self._lengths == HOST:  # People take days off, so it must be one that is always on.
                marks &= is_steady | ((lowest > 0) & (packets[day, :WHOLE_DAY] == 0))
            return marks, low, is_steady

        # A row that was silent at the last midnights is judged against the days before the first of them.
        lasting = [(0, nights, [*self._days[nights + 1 :]]) for nights in self._days[1:-1][:ONGOING_DAYS]]
        is_told = np.zeros(len(self._table), bool)
        for day, nights, others in *lasting[::-1], *((day, 0, self._frame.others(day)) for day in self._days):
            marks, low, is_steady = against(day, others)
            runs = np.zeros(len(self._table), np.int64)
            if nights:  # So few days are left that an outsider who only came by would seem to be always on.
                marks &= self._is_inside
                before = range(1, nights + 1) if marks[:PAUSE_HOURS].any() else ()
                each = [marks, *(against(old, others)[0] for old in before)]
                marks &= np.sum([goes_on(eve, own) for own, eve in pairwise(each)], axis=0) == nights
                marks &= (runs := self._midnights(each)) > 0
            if not day:
                marks &= ~is_told
                is_told |= marks.any(axis=0)
            missing = (low - packets[day, :WHOLE_DAY]) * marks
            rows = np.flatnonzero(missing.sum(axis=0) >= SILENT_TOTAL).tolist()
            for at, hours in [(row, own) for row in rows for own in _outages(missing[:, row])]:
                peak = hours[low[list(hours), at].argmax()]
                value, usual = int(packets[day, peak, at]), int(low[peak, at])
                if self._lengths != HOST and others:
                    then = counts[: Measure.TOP_PEERS, others, peak, at]
                    if (2 * then[Measure.TOP_PACKETS] > then[Measure.PACKETS]).all():
                        continue
                score = missing[list(hours), at].sum() / SILENT_TOTAL
                more: dict[str, Any] = {
                    "is_steady": bool(is_steady[at]),
                    "run": int(runs[at]) * is_early(hours),
                }
                yield self._event("silence", day, at, hours, peak, value, usual, score, **more)

    def _midnights(self, marks: Sequence[Marks]) -> NDArray[np.int64]:
        """Count the midnights that each row's event has gone through. The marks are the latest days'."""
        count, is_unbroken = np.zeros(len(self._table), np.int64), np.ones(len(self._table), bool)
        for day in range(1, len(marks)):
            is_unbroken &= goes_on(marks[day], marks[day - 1]) & (self._frame.days[day].age == day)
            count += is_unbroken
            is_unbroken &= sliding_window_view(marks[day][:WHOLE_DAY], PAUSE_HOURS, axis=0).any(-1).all(0)
        return count

    def _by_hour(
        self, at: int, hours: Sequence[int], measures: tuple[Measure, Measure], usual: Floats, score: Floats
    ) -> tuple[Hour, ...]:
        if len(hours) < 2:
            return ()
        counts = self._table.counts[[*measures, Measure.PACKETS, Measure.PEERS, Measure.HOSTS], 0, :, at]
        return tuple(Hour(int(usual[h]), float(score[h]), *counts[:, h].tolist()) for h in hours)

    def _event(
        self,
        rule: Rule,
        day: int,
        at: int,
        hours: tuple[int, ...],
        peak: int,
        value: int,
        usual: int,
        score: float,
        manner: Manner = "",
        **more: Any,
    ) -> Event:
        table, others = self._table, self._frame.others(day, more.get("run", 0))
        new_peers, new_inside = table.new[[New.PEERS, New.INSIDE_PEERS], day, at].tolist()
        return Event(
            rule,
            self._section.by_destination,
            packed(table.addresses[at]),
            self._lengths.bits(self._section.address_size),
            day,
            hours,
            peak,
            value,
            usual,
            float(score),
            bool(self._is_inside[at]),
            packets=int(table.counts[Measure.PACKETS, day, peak, at]),
            links=int(table.counts[Measure.PEERS, day, peak, at]),
            hosts=int(table.counts[Measure.HOSTS, day, peak, at]),
            manner=manner,
            is_resident=2 * int(self._is_active[others, at].sum()) > len(others),
            is_stranger=bool(others) and not self._is_active[others, at].any(),
            has_inside_peers=rule == "new-neighbours" or 2 * new_inside > new_peers,
            **more,
        )
