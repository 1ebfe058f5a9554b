"""Matches the prints of two captures, in the time that both cover. `overlaps.py` has the rule.

Two writers stamp a packet a little apart, swap neighbours, and may each drop a few. So packets
are first paired, by link type, wire length, captured bytes and nearly their time. The pairs are then judged.
Strays have no say in that. One that has the same place in both belongs to the overlap.
"""

from collections.abc import Iterator
from itertools import islice

import numpy as np
import numpy.typing as npt

from hypersum.capture import holes
from hypersum.capture.census import SHARED_START
from hypersum.capture.holes import Holes
from hypersum.capture.prints import PRINT, Prints
from hypersum.capture.sample import US
from hypersum.plan.crossings import crossings_of
from hypersum.plan.overlaps import USUAL_SKEW_US, Collation
from hypersum.plan.pairing import Places, paired
from hypersum.plan.receipt import Crossing
from hypersum.plan.sharing import ENOUGH_MARKS, MIRRORED, SHARE
from hypersum.plan.spans import DAY_US, Span
from hypersum.plan.writers import SKEW_US, Writers

MAX_RANGES = 1000  # Each drop or stray parts a range, and a receipt keeps them all.
MAX_UNPAIRED = 2**22  # Prints of 40 bytes.
# A gap is a stretch of packets that only one of the two has. Each of the first few needs so many pairs,
# and each further one so many. More are a sign of two filters, or of threads with some packets in common.
FEW_GAPS, PAIRS_FOR_FEW, PAIRS_FOR_MORE = 8, 4, 32
PAIRS_FOR_LEAD = 100  # Before a restart's overlap, the old file has a packet for so many pairs.
SAME_STAMPS = 100  # Writers that each read the clock don't agree on so many values of its last three digits.
FEED = 100  # So many common packets in a row are one link's, and no lull on two links of one network.
BURST, BURST_US = 16, 1000  # A mirror of several ports may give a packet so many times, within so long.
FEW_MIRRORED = 1 / 8  # The least share of repeated packets that shows a mirror.
SWAP = 4  # Places by which a flood's packet may lie beyond the edge of an overlap.
TRIES = 16  # Places at which an overlap may begin. More come only of frames that repeat within a microsecond.
_Keys = npt.NDArray[np.uint64]


class Side:
    """The prints of one capture that have been read and have no pair, and the ranges of those that have."""

    def __init__(self, first: int, end: int, common_us: Span, own_us: Span, taken: Holes) -> None:
        """Those that are `taken` have their pairs in other appends of the other file."""
        self.first, self.end, self._common_us, self._own_us = first, end, common_us, own_us
        self._taken = taken
        self.timely = self.strays = np.empty(0, PRINT)
        self.repeated = np.empty(0, np.uint64)  # The frames that come more often than a mirror gives them.
        self.common: Holes = ()

    def take(self, prints: Prints) -> None:
        is_timely = _are_within(self._common_us, prints)
        frames, are_mirrored = _mirrored(np.concatenate([self.timely, prints[is_timely]]))
        self.repeated = frames[~are_mirrored | np.isin(frames, self.repeated)]
        is_free = ~_are_in(self._taken, prints["number"])
        self.timely = np.concatenate([self.timely, prints[is_timely & is_free]])
        self.strays = np.concatenate([self.strays, prints[~is_timely & is_free]])

    def drop(self, count: int) -> None:
        """Forget so many, and the strays before the last of them."""
        self.strays = self.strays[self.strays["number"] > self.timely["number"][count - 1]]
        self.timely = self.timely[count:]

    def note(self, numbers: Places) -> None:
        """Note that these have pairs."""
        numbers = np.sort(numbers)
        firsts, lasts = numbers[np.diff(numbers, prepend=-2) != 1], numbers[np.diff(numbers, append=-2) != 1]
        self.common = holes.joined((*self.common, *zip(firsts.tolist(), (lasts + 1).tolist(), strict=True)))
        self.timely, self.strays = (
            own[~_are_in(self.common, own["number"])] for own in (self.timely, self.strays)
        )

    def between(self, first: int, end: int = holes.NO_END) -> Prints:
        return self.timely[slice(*np.searchsorted(self.timely["number"], [first, end]))]

    def rare(self, prints: Prints) -> Prints:
        return prints[~np.isin(prints["frame"], self.repeated)]

    @property
    def ahead(self) -> Prints:
        """Those after its last pair."""
        return self.between(self.common[-1][1] if self.common else 0)

    def unpaired(self) -> Places:
        """Count its packets before, between and after its common ranges, without those of a stray time."""
        outside = self.strays["number"][~_are_within(self._own_us, self.strays)]
        edges = np.array([self.first, *np.ravel(self.common), self.end])
        return np.asarray(np.diff(edges - np.searchsorted(outside, edges))[::2])

    def gaps(self, common_us: Span) -> Places:
        """The same, but between the ranges only those of the common time. A file may be out of order."""
        counts, within = self.unpaired(), self.timely["number"][_are_within(common_us, self.timely)]
        counts[1:-1] = np.diff(np.searchsorted(within, np.ravel(self.common)))[1::2]
        return counts


def _mirrored(prints: Prints) -> tuple[_Keys, npt.NDArray[np.bool_]]:
    """Return the different frames, and whether a mirror explains how often each comes."""
    order = np.argsort(prints["frame"])
    frames, firsts, counts = np.unique(prints["frame"][order], return_index=True, return_counts=True)
    times_us = prints["time_us"][order]
    lengths_us = np.maximum.reduceat(times_us, firsts) - np.minimum.reduceat(times_us, firsts)
    is_burst = (counts <= BURST) & (lengths_us > 0) & (lengths_us <= BURST_US)
    return frames, (counts <= MIRRORED) | is_burst


def _are_in(ranges: Holes, numbers: Places) -> npt.NDArray[np.bool_]:
    return np.asarray(np.searchsorted(np.array(ranges, np.int64).ravel(), numbers, side="right") % 2 == 1)


def _are_within(span: Span, prints: Prints) -> npt.NDArray[np.bool_]:
    return np.asarray((span[0] <= prints["time_us"]) & (prints["time_us"] <= span[1]))


def _are_equal(ours: Prints, theirs: Prints, skew_us: int = SKEW_US) -> npt.NDArray[np.bool_]:
    return np.asarray(
        (abs(ours["time_us"] - theirs["time_us"]) <= skew_us) & (ours["frame"] == theirs["frame"])
    )


def _places(inner: Prints, outer: Prints, skew_us: int) -> Iterator[int]:
    """Yield where in the outer the inner may begin. A flood repeats, so its first change is sought."""
    if change := int(np.argmin(_are_equal(inner, inner[:1], skew_us))):
        is_change = _are_equal(outer[change:], inner[change : change + 1], skew_us)
        is_change &= _are_equal(outer[change - 1 : -1], inner[:1], skew_us)
        yield from map(int, islice(np.flatnonzero(is_change), TRIES))


def alignment(own: Side, other: Side) -> tuple[int, int] | None:
    """Return the index in each at which the later one begins. Times alone can't show that in a flood."""
    ours, theirs = own.timely, other.timely

    def starts(lead: int) -> tuple[int, int]:
        return int(ours["number"][max(0, lead)]), int(theirs["number"][max(0, -lead)])

    for skew_us in 0, SKEW_US:
        for lead in *(-at for at in _places(ours, theirs, skew_us)), *_places(theirs, ours, skew_us):
            one, its = ours[max(0, lead) :], theirs[max(0, -lead) :]
            if _are_equal(one[: len(its)], its[: len(one)], skew_us).all():
                return starts(lead)
    rare = own.rare(ours), other.rare(theirs)
    here, there = (
        np.searchsorted(prints["number"], few["number"][places[:TRIES]])
        for prints, few, places in zip((ours, theirs), rare, paired(*rare, SKEW_US), strict=True)
    )
    return starts(_median(here - there)) if len(here) else None


def _median(numbers: Places) -> int:
    return int(np.quantile(numbers, 0.5, method="lower"))


class Matching:
    """Pairs the packets of two sides from some indexes on, as they are read."""

    def __init__(self, own: Side, other: Side, starts: tuple[int, int], job: Collation) -> None:
        self._sides, self._starts = (own, other), starts
        self._common_us, self._writers, self._is_mirrored = job.common_us, job.writers, job.is_mirrored
        self._has_beginning = not (own if job.own_us > job.other_us else other).first  # Of the later file.
        self._first_pairs = np.empty(0, PRINT), np.empty(0, PRINT)  # Those of the first reading that had any.
        self._rare = np.empty(0, PRINT)  # Those of them whose frames don't repeat.
        self._stamped_alike = np.empty(0, np.uint64)  # The rare frames, if all their pairs have equal stamps.
        self._is_in_order, self._flood_skews_us = True, (USUAL_SKEW_US, SKEW_US)
        self.is_converted = False  # Some packet is in both, but with other bytes or a far other time.
        self.crossings = list[Crossing]()

    def goes_on(self) -> bool:
        """Pair all that both have read. Return whether the two may still overlap."""
        own, other = self._sides
        starts, no_ends = self._starts, (holes.NO_END, holes.NO_END)
        pairs = [self._pair(starts, no_ends, skew_us, only_rare=True) for skew_us in (USUAL_SKEW_US, SKEW_US)]
        # A flood goes on after one of the two has ended. The last of the rare packets shows where that is.
        has_rare = any(len(one) for one, _ in pairs)
        ends = self._ends(min(len(own.ahead), len(other.ahead))) if has_rare else no_ends
        self._note_stamps(*map(np.concatenate, zip(*pairs, strict=True)))
        usual_us, most_us = self._flood_skews_us
        pairs.append(self._pair(starts, ends, usual_us))
        # The first few may have changed places across the edge.
        pairs.append(self._pair((0, 0), (starts[0] + SWAP, starts[1] + SWAP), usual_us))
        pairs.append(self._pair(starts, ends, most_us))
        pairs.append(self._pair(starts, no_ends, usual_us))
        ours, theirs = map(np.concatenate, zip(*pairs, strict=True))
        if len(ours):
            if not len(self._first_pairs[0]):
                self._first_pairs = ours, theirs
                self._rare = own.rare(other.rare(ours))
            self._is_in_order &= bool((np.diff(theirs["number"][np.argsort(ours["number"])]) > 0).all())
            self._pair_strays(own, other, ours["number"], theirs["number"])
            self._pair_strays(other, own, theirs["number"], ours["number"])
        return all(
            len(side.common) <= MAX_RANGES and len(side.timely) + len(side.strays) <= MAX_UNPAIRED
            for side in self._sides
        )

    def _note_stamps(self, ours: Prints, theirs: Prints) -> None:
        """If both writers got each packet with its stamp, times tell a flood's frames apart."""
        if (ours["time_us"] != theirs["time_us"]).any():
            self._flood_skews_us = USUAL_SKEW_US, SKEW_US
            return
        self._stamped_alike = ours["frame"]
        if len(np.unique(ours["time_us"] % 1000)) >= SAME_STAMPS:
            self._flood_skews_us = 0, 0

    def _ends(self, more: int) -> tuple[int, int]:
        """Return the index in each that is so far after its last pair."""
        return self._sides[0].common[-1][1] + more, self._sides[1].common[-1][1] + more

    def finish(self) -> None:
        """Pair those that a writer was slow to stamp: a flood's at the edges, and rare ones anywhere."""
        for at, its in self._starts, self._ends(0):
            self._pair((at - SWAP, its - SWAP), (at + SWAP, its + SWAP), self._flood_skews_us[1])
        self._pair((0, 0), self._ends(min(side.unpaired()[-1] for side in self._sides)), US, only_rare=True)
        head, tail = (min(side.unpaired()[at] for side in self._sides) for at in (0, -1))
        ours, theirs = (one.between(one.common[0][0] - head, one.common[-1][1] + tail) for one in self._sides)
        # Another snap length changes only the longer packets, which would pass for drops.
        here, there = paired(ours, theirs, USUAL_SKEW_US, by="rank")
        one, its = ours["content"][here] >> 16, theirs["content"][there] >> 16
        is_changed = ours["frame"][here] != theirs["frame"][there]
        self.is_converted |= bool((is_changed & ((one == its) | (one == 0) | (its == 0))).any())

    def _pair(
        self, firsts: tuple[int, int], ends: tuple[int, int], skew_us: int, *, only_rare: bool = False
    ) -> tuple[Prints, Prints]:
        """Pair those of a range of each, and return them."""
        ours, theirs = (
            side.rare(side.between(first, end)) if only_rare else side.between(first, end)
            for side, first, end in zip(self._sides, firsts, ends, strict=True)
        )
        here, there = paired(ours, theirs, skew_us)
        if self._has_beginning and not only_rare and skew_us > USUAL_SKEW_US:
            # A flood's frames from before the later one began aren't those from after the earlier one ended.
            is_seen = _are_within(self._common_us, ours[here]) | _are_within(self._common_us, theirs[there])
            here, there = here[is_seen], there[is_seen]
        if len(self._stamped_alike):
            is_pair = ~self._are_other_copies(ours[here], theirs[there])
            here, there = here[is_pair], there[is_pair]
        for side, numbers in zip(self._sides, (ours["number"][here], theirs["number"][there]), strict=True):
            side.note(numbers)
        self.crossings += crossings_of(ours[here], theirs[there])
        return ours[here], theirs[there]

    def _are_other_copies(self, ours: Prints, theirs: Prints) -> npt.NDArray[np.bool_]:
        """Whether one is a mirror's copy from before a run with equal stamps, and the other from after it."""
        own, its = (
            np.searchsorted([side.common[0][0], side.common[-1][1]], prints["number"], side="right") - 1
            for side, prints in zip(self._sides, (ours, theirs), strict=True)
        )
        are_apart = (own * its < 0) & (ours["time_us"] != theirs["time_us"])
        return np.asarray(are_apart & np.isin(ours["frame"], self._stamped_alike))

    def _pair_strays(self, own: Side, other: Side, ours: Places, theirs: Places) -> None:
        """Pair each stray that has its like as far from a pair beside it. `editcap` may have redated that."""
        if not len(own.strays):
            return
        order = np.argsort(ours)
        ours, shifts = ours[order], (theirs - ours)[order]
        for step in -1, 0, -2, 1, -3, 2:
            strays, others = own.strays, np.concatenate([other.timely, other.strays])
            beside = np.searchsorted(ours, strays["number"]) + step
            wanted = strays["number"] + shifts.take(beside, mode="clip")
            _, here, there = np.intersect1d(wanted, others["number"], return_indices=True)
            strays, others = strays[here], others[there]
            is_pair = _are_equal(strays, others)
            self.is_converted |= bool((strays["frame"] == others["frame"])[~is_pair].any())
            own.note(strays["number"][is_pair])
            other.note(others["number"][is_pair])

    @property
    def _pairs(self) -> int:
        return sum(end - first for first, end in self._sides[0].common)

    def _steps_back(self) -> bool:
        """Whether the file that begins with their one pair stamped it first. No rotation gives that."""
        (before, ours), (its_before, theirs) = (
            (side.unpaired()[0], pair["time_us"][0])
            for side, pair in zip(self._sides, self._first_pairs, strict=True)
        )
        return bool((before - its_before) * (ours - theirs) > 0)

    def _gaps(self) -> list[Places]:
        """Return the lengths of each side's gaps, from the later beginning to the earlier end."""
        ours, theirs = (side.gaps(self._common_us) for side in self._sides)
        for edge in 0, -1:
            (ours if ours[edge] > theirs[edge] else theirs)[edge] = 0
        return [ours[ours > 0], theirs[theirs > 0]]

    def _begin_together(self) -> bool:
        own, other = self._sides
        begin_files = not any(side.first or side.unpaired()[0] for side in self._sides)
        return begin_files or own.common[0][0] == other.common[0][0]

    def is_whole(self) -> bool:
        """Whether nearly all have pairs, from the beginning of one of the two to the end of one."""
        gaps, pairs = self._gaps(), self._pairs
        count = sum(map(len, gaps))
        if self._begin_together() and self._writers != Writers.RESTARTED:
            # A sorted copy may begin so, or an unrelated file. Sorting may have moved only the strays.
            moved, _ = paired(self._sides[0].strays, self._sides[1].strays, 0)
            return self._is_in_order and not count and not len(moved)
        are_few = count <= min(pairs / PAIRS_FOR_FEW, FEW_GAPS + pairs / PAIRS_FOR_MORE)
        return are_few and all(pairs >= SHARE * (pairs + own.sum()) for own in gaps)

    def is_one_packet(self) -> bool:
        """Whether they have just one pair, which could be one of a new writer's first two packets."""
        skews_us = abs(self._first_pairs[0]["time_us"] - self._first_pairs[1]["time_us"])
        is_close = self._pairs == len(self._rare) == 1 and bool(skews_us[0] <= USUAL_SKEW_US)
        return is_close and self._begins_a_file() and not self._may_be_two_links()

    def _may_be_two_links(self) -> bool:
        """Whether the pairs could be frames that a switch gave two ports between their rotations."""
        ours, theirs = self._first_pairs
        gaps = sum(map(len, self._gaps()))
        are_slices = np.array_equal(ours["time_us"], theirs["time_us"])
        if self._writers == Writers.RESTARTED or (are_slices and self.is_long() and not gaps):
            return False
        if self._writers >= Writers.LASTING:
            return self._writers == Writers.NAMED_APART or not are_slices
        if ours["is_broadcast"].all():
            return self._pairs < FEED or bool(gaps)
        return self._writers == Writers.BESIDE and _frames(ours) < min(FEED, ENOUGH_MARKS * (1 + gaps))

    def _begins_a_file(self) -> bool:
        """An earlier append of the other may have ended with that file's first packet."""
        return any(not side.first and side.unpaired()[0] <= 1 for side in self._sides)

    def is_short(self) -> bool:
        return self._pairs < FEED

    def is_long(self) -> bool:
        ours, theirs = (own["time_us"] for own in self._first_pairs)
        return len(np.unique(ours[ours == theirs])) >= ENOUGH_MARKS

    def goes_on_from_a_run(self) -> bool:
        """Whether the pairs would be left out, had their writers not overlapped for so long already."""
        return self._writers == Writers.LASTING and _frames(self._rare[~self._rare["is_broadcast"]]) > 1

    def _is_one_enough(self) -> bool:
        """Whether their one pair can't be a mirror's two copies, which a rotation has parted."""
        new, old = sorted(self._sides, key=lambda side: side.end)
        may_go_on = old.first or old.end < SHARED_START or not old.unpaired()[-1]
        # It may be all that a new writer has yet. A refusal would cost the old one's rest.
        has_just_begun = new.end == 1 and may_go_on and not self._begin_together()
        if (has_just_begun or self._writers == Writers.RESTARTED) and not self._is_mirrored:
            return True
        _, first = min((side.unpaired()[0], side.first) for side in self._sides)
        is_equal = self._first_pairs[0]["time_us"][0] == self._first_pairs[1]["time_us"][0]
        return not first and (self._steps_back() or bool(has_just_begun and (old.unpaired()[-1] or is_equal)))

    def is_telling(self) -> bool:
        """Whether the pairs are more than a mirror's duplicates, a flood, keepalives or two links give."""
        ours, theirs = self._first_pairs
        if self._may_be_two_links():
            return False
        if len(ours) == 1:
            return self.is_one_packet() and self._is_one_enough()
        skews_us, length_us = abs(ours["time_us"] - theirs["time_us"]), int(np.ptp(ours["time_us"]))
        if _median(skews_us) > min(USUAL_SKEW_US, length_us / 2):
            return False  # One file's follow the other's, as at a rotation.
        if length_us and self._writers == Writers.RESTARTED:
            return True
        _, first = min((side.unpaired()[0], side.first) for side in self._sides)
        needed = 1 if self._begins_a_file() or not first else ENOUGH_MARKS  # An append may begin anywhere.
        if skews_us.any():
            # Files that begin with nearly the same packet are a conversion, or threads behind a mirror.
            lead = max(side.first + side.unpaired()[0] for side in self._sides)
            is_restart = lead >= self._pairs // PAIRS_FOR_LEAD and not self._begin_together()
            return is_restart and _frames(self._rare) >= needed
        if length_us:
            return _frames(self._rare) >= needed or _frames(ours) >= max(2, needed)
        # They have one tick of a coarse clock. If the two have a mirror's copies, packets nearby repeat more.
        share = SHARE * _frames(self._rare) / max(1, len(self._rare))
        around = (side.rare(side.timely) for side in self._sides)
        return _frames(self._rare) >= ENOUGH_MARKS and all(_frames(one) >= share * len(one) for one in around)


def _frames(prints: Prints) -> int:
    return len(np.unique(prints["frame"]))


def _rare(prints: Prints, keys: _Keys) -> tuple[_Keys, Prints]:
    """Return the keys that don't repeat as a flood's do, and the first packet of each."""
    distinct, at, counts = np.unique(keys, return_index=True, return_counts=True)
    return distinct[counts <= MIRRORED], prints[at[counts <= MIRRORED]]


def _in_both(ours: tuple[_Keys, Prints], theirs: tuple[_Keys, Prints]) -> tuple[Prints, Prints]:
    _, here, there = np.intersect1d(ours[0], theirs[0], assume_unique=True, return_indices=True)
    return ours[1][here], theirs[1][there]


def _without_flooded(ours: Prints, theirs: Prints, possible: int, writers: Writers) -> tuple[Prints, Prints]:
    """Leave out the pairs that two links may both get, if they were stamped apart and each has much else."""
    are_flooded = ours["is_broadcast"] | (writers not in (Writers.UNKNOWN, Writers.RESTARTED))
    equal = np.count_nonzero(are_flooded & (ours["time_us"] == theirs["time_us"]))
    if len(ours) >= SHARE * possible or equal >= SHARE * np.count_nonzero(are_flooded):
        return ours, theirs
    return ours[~are_flooded], theirs[~are_flooded]


def _by_chance(ours: Prints, theirs: Prints) -> int:
    """Count those that would be common if one clock were a second fast or slow. A coarse one gives many."""
    own, its = (one["frame"] + one["time_us"].astype(np.uint64) for one in (ours, theirs))
    return len(np.intersect1d(own + np.uint64(US), its)) + len(np.intersect1d(own, its + np.uint64(US)))


def are_shared(ours: Prints, theirs: Prints, *, writers: Writers, begin_alike: bool) -> bool:
    """Whether they have more packets in common than chance gives, in any order and at any snap length."""
    if begin_alike:  # Unrelated files may, and then each counts whole.
        ours, theirs = (
            own[(own["number"] >= SHARED_START) | ~np.isin(_placed(own), _placed(its[:SHARED_START]))]
            for own, its in ((ours, theirs), (theirs, ours))
        )
    sides = ours, theirs = ours[ours["content"] != 0], theirs[theirs["content"] != 0]
    have_openings = all((own["content"] >> 16).any() for own in sides)
    keys = [own["rank"].astype(np.uint64) << 32 | _after_header(own) * have_openings for own in sides]
    if all(own["interface"].all() for own in sides):  # Two interfaces of one writer may both see a packet.
        keys = [key ^ own["interface"] for key, own in zip(keys, sides, strict=True)]
    own_rare, its_rare = map(_rare, sides, keys)
    own, its = _in_both(own_rare, its_rare)
    may_be_cut = (own["content"] == its["content"]) | (own["size"] != its["size"])
    possible = min(len(own_rare[0]), len(its_rare[0]))
    own, its = _without_flooded(own[may_be_cut], its[may_be_cut], possible, writers)
    same = own[abs(own["time_us"] - its["time_us"]) <= USUAL_SKEW_US]
    are_many = len(np.unique(same["frame"])) >= ENOUGH_MARKS and 2 * len(same) >= len(own)
    if are_many and len(same) >= ENOUGH_MARKS + 2 * _by_chance(own_rare[1], its_rare[1]):
        return True
    # Two writers may stamp a packet differently, but so may a mirror its duplicates. So it takes most.
    own, its = _in_both(_rare(ours, ours["frame"]), _rare(theirs, theirs["frame"]))
    moved = np.count_nonzero(own["rank"] == its["rank"])
    return bool(moved >= max(ENOUGH_MARKS, SHARE * min(len(np.unique(one["frame"])) for one in sides)))


def are_parted_copies(ours: Prints, theirs: Prints, common_us: Span) -> bool:
    """Whether the frames that both have come no more often in all than a mirror gives those around them.

    So it is where a rotation has parted their copies. An overlap has them more often.
    """
    frames, counts = np.unique(np.concatenate([ours["frame"], theirs["frame"]]), return_counts=True)
    is_common = np.isin(frames, np.intersect1d(ours["frame"], theirs["frame"]))
    if is_common.all() or not is_common.any():
        return False
    timely = [own["frame"][_are_within(common_us, own)] for own in (ours, theirs)]
    # A busy link has some frames that come again by chance, further from the rotation.
    near = is_common & np.isin(frames, np.concatenate(timely))
    judged = counts[near if near.any() else is_common]
    # If each has many other frames in that time, a mirror that repeats only some packets explains these too.
    share = 0.5 if len(judged) >= SHARE * min(len(np.unique(own)) for own in timely) else 1 - FEW_MIRRORED
    usual = min(BURST, np.quantile(counts[~is_common], share, method="lower"))
    return bool(np.mean(judged <= usual) >= SHARE)


def share_a_stray(ours: Prints, theirs: Prints, own_us: Span, other_us: Span) -> bool:
    """Whether a stray of one, which has addresses and a set clock, is a timely packet of the other."""
    times_us = ours["time_us"]
    is_own, is_its = (
        (first_us <= times_us) & (times_us <= last_us) for first_us, last_us in (own_us, other_us)
    )
    strays = ours[(is_own != is_its) & (ours["content"] != 0) & (times_us >= DAY_US)]
    return bool(len(strays) and len(paired(strays, theirs, 0)[0]))


def _after_header(prints: Prints) -> _Keys:
    """Return what any snap length keeps: a packet's opening, or all of one that is too short for that."""
    content = prints["content"].astype(np.uint64)
    return np.where(content >> 16, content >> 16 << 16, content)


def _placed(prints: Prints) -> _Keys:
    return np.asarray(prints["frame"] + prints["number"].astype(np.uint64))
