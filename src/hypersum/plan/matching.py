"""Matches the prints of two captures, in the time that both cover. `overlaps.py` has the rule.

Packets are equal only if their link type, wire length and captured bytes are, and nearly their time.
Strays have no say in whether a run is common. One that has the same place in both belongs to it.
"""

from collections.abc import Iterator, Set
from functools import reduce
from itertools import islice

import numpy as np
import numpy.typing as npt

from hypersum.capture.census import SHARED_START
from hypersum.capture.prints import PRINT, Prints
from hypersum.capture.sample import US
from hypersum.plan.overlaps import SKEW_US, USUAL_SKEW_US
from hypersum.plan.receipt import Run
from hypersum.plan.sharing import ENOUGH_MARKS, MIRRORED, SHARE
from hypersum.plan.spans import Span

MAX_RUNS = 1000  # Each stray that only one of the two has parts a run, and a receipt keeps them all.
TRIES = 16  # Places at which a run may begin. More come only of frames that repeat within one microsecond.
_Keys = npt.NDArray[np.uint64]
_Numbers = npt.NDArray[np.int64]


class Side:
    """The prints of one capture that have been read, and not yet matched."""

    def __init__(self, first: int, end: int, common_us: Span, own_us: Span) -> None:
        self.first, self.end, self._common_us, self._own_us = first, end, common_us, own_us
        self.timely = self.strays = np.empty(0, PRINT)

    def take(self, prints: Prints) -> None:
        is_timely = (self._common_us[0] <= prints["time_us"]) & (prints["time_us"] <= self._common_us[1])
        self.timely = np.concatenate([self.timely, prints[is_timely]])
        self.strays = np.concatenate([self.strays, prints[~is_timely]])

    def drop(self, count: int) -> None:
        """Forget so many, and the strays before the last of them."""
        if count:
            self.strays = self.strays[self.strays["number"] > self.timely["number"][count - 1]]
            self.timely = self.timely[count:]

    def begins_at(self, at: int) -> bool:
        number = self.timely["number"][at]
        return bool(number - self.first == np.count_nonzero(self._outside() < number))

    def ends_at(self, at: int) -> bool:
        number = self.timely["number"][at]
        return bool(self.end - 1 - number == np.count_nonzero(self._outside() > number))

    def _outside(self) -> _Numbers:
        """Return the indexes of those that are no part of their file's time."""
        times_us = self.strays["time_us"]
        return np.asarray(self.strays["number"][(times_us < self._own_us[0]) | (self._own_us[1] < times_us)])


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


def alignment(own: Side, other: Side, shifts: Set[int]) -> tuple[int, int] | None:
    """Return the places from which the two are equal so far. One is its capture's beginning."""
    ours, theirs = own.timely, other.timely
    tries = []
    for shift in sorted(shifts):
        number = max(ours["number"][0], theirs["number"][0] - shift)
        found = (np.flatnonzero(ours["number"] == number), np.flatnonzero(theirs["number"] == number + shift))
        tries += [(int(at), int(its), SKEW_US) for at, its in zip(*found, strict=False)]
    for skew_us in 0, SKEW_US:
        tries += ((0, at, skew_us) for at in _places(ours, theirs, skew_us))
        tries += ((at, 0, skew_us) for at in _places(theirs, ours, skew_us))
    for at, its, skew_us in tries:
        count, begins = min(len(ours) - at, len(theirs) - its), own.begins_at(at) or other.begins_at(its)
        if begins and _are_equal(ours[at:][:count], theirs[its:][:count], skew_us).all():
            return at, its
    return None


def _is_telling(own: Side, other: Side, at: int, its: int) -> bool:
    """Whether a run is more than a mirror's duplicates, a flood, keepalives or a broadcast would give."""
    count = min(len(own.timely) - at, len(other.timely) - its)
    ours, theirs = own.timely[at:][:count], other.timely[its:][:count]
    begin_files = [not side.first and side.begins_at(place) for side, place in ((own, at), (other, its))]
    needed = 2 if any(begin_files) else ENOUGH_MARKS  # An append may begin anywhere.
    skews_us, length_us = abs(ours["time_us"] - theirs["time_us"]), int(np.ptp(ours["time_us"]))
    if length_us and not skews_us.any():
        return len(np.unique(ours["frame"])) >= needed
    rare = reduce(
        np.intersect1d, (_rare(one.timely, one.timely["frame"])[0] for one in (own, other)), ours["frame"]
    )
    if skews_us.any():
        # Files that begin with the same packet are a conversion, or threads behind a mirror, and no restart.
        is_close = np.median(skews_us) <= min(USUAL_SKEW_US, length_us / 2)
        begin_together = all(begin_files) or ours["number"][0] == theirs["number"][0]
        return bool(is_close) and len(rare) >= needed and not begin_together
    # It has one tick of a coarse clock. A mirror or a flood that repeats its packets does so nearby too.
    around = [
        np.delete(side.timely["frame"], slice(place, place + count))
        for side, place in ((own, at), (other, its))
    ]
    return len(rare) >= ENOUGH_MARKS and all(len(np.unique(one)) >= SHARE * len(one) for one in around)


def is_redated(own: Side, other: Side, places: tuple[int, int]) -> bool:
    """Whether a stray of one has another time in the other, as when `editcap` dates an untimed packet."""
    shift = other.timely["number"][places[1]] - own.timely["number"][places[0]]
    for strays, step, side in (own.strays, shift, other), (other.strays, -shift, own):
        prints = np.concatenate([side.timely, side.strays])
        _, here, there = np.intersect1d(strays["number"] + step, prints["number"], return_indices=True)
        if (
            (strays["frame"][here] == prints["frame"][there]) & ~_are_equal(strays[here], prints[there])
        ).any():
            return True
    return False


class Matching:
    """A run that two sides have in common from their first prints on, as far as it has been followed."""

    def __init__(self, own: Side, other: Side, places: tuple[int, int], shifts: Set[int]) -> None:
        self._own, self._other = own, other
        is_known = int(other.timely["number"][places[1]] - own.timely["number"][places[0]]) in shifts
        self.is_proven = is_known or _is_telling(own, other, *places)
        own.drop(places[0])
        other.drop(places[1])
        self._times_us = set[int]()  # The first few at which both have a packet.
        self.runs: list[Run] = []

    @property
    def is_long(self) -> bool:
        return len(self._times_us) >= ENOUGH_MARKS

    def goes_on(self) -> bool:
        """Match all that both have read, and keep only the last pair. Return whether the run still holds."""
        count = min(len(self._own.timely), len(self._other.timely))
        ours, theirs = self._own.timely[:count], self._other.timely[:count]
        if not _are_equal(ours, theirs).all():
            return False
        if not self.is_long:
            same_us = ours["time_us"][ours["time_us"] == theirs["time_us"]]
            self._times_us.update(np.unique(same_us)[:ENOUGH_MARKS].tolist())
        strays = self._own.strays
        self._note(ours["number"], theirs["number"], strays[strays["number"] < ours["number"][-1]])
        for side in self._own, self._other:
            side.drop(count - 1)
        return len(self.runs) <= MAX_RUNS

    def reaches_an_end(self) -> bool:
        """Call this once one of the two has no more to be read."""
        own, other = self._own, self._other
        self._note(own.timely["number"][:1], other.timely["number"][:1], own.strays)
        return own.ends_at(0) or other.ends_at(0)

    def _note(self, ours: _Numbers, theirs: _Numbers, strays: Prints) -> None:
        """Add pairs of indexes, and each stray that has its like as far from a pair beside it."""
        shifts, after, others = theirs - ours, np.searchsorted(ours, strays["number"]), self._other.strays
        for beside in (after - 1, after) if len(others) else ():
            wanted = strays["number"] + shifts.take(beside, mode="clip")
            like = others.take(np.searchsorted(others["number"], wanted), mode="clip")
            is_new = ~np.isin(strays["number"], ours) & ~np.isin(wanted, theirs)
            is_pair = is_new & (like["number"] == wanted) & _are_equal(strays, like)
            ours, theirs = np.append(ours, strays["number"][is_pair]), np.append(theirs, wanted[is_pair])
        order = np.argsort(ours)
        order = order[ours[order] >= (self.runs[-1][0] + self.runs[-1][2] if self.runs else 0)]
        ours, theirs = ours[order], theirs[order]
        starts = np.flatnonzero((np.diff(ours, prepend=-2) != 1) | (np.diff(theirs, prepend=-2) != 1))
        lengths = np.diff(starts, append=len(ours))
        for first, its, packets in np.column_stack([ours[starts], theirs[starts], lengths]).tolist():
            before = self.runs[-1][2] if self.runs else 0
            if self.runs and self.runs[-1] == (first - before, its - before, before):
                self.runs[-1] = first - before, its - before, before + packets
            else:
                self.runs.append((first, its, packets))


def _rare(prints: Prints, keys: _Keys) -> tuple[_Keys, Prints]:
    """Return the keys that don't repeat as a flood's do, and the first packet of each."""
    distinct, at, counts = np.unique(keys, return_index=True, return_counts=True)
    return distinct[counts <= MIRRORED], prints[at[counts <= MIRRORED]]


def _in_both(ours: tuple[_Keys, Prints], theirs: tuple[_Keys, Prints]) -> tuple[Prints, Prints]:
    _, here, there = np.intersect1d(ours[0], theirs[0], assume_unique=True, return_indices=True)
    return ours[1][here], theirs[1][there]


def _by_chance(ours: Prints, theirs: Prints) -> int:
    """Count those that would be common if one clock were a second fast or slow. A coarse one gives many."""
    own, its = (one["frame"] + one["time_us"].astype(np.uint64) for one in (ours, theirs))
    return len(np.intersect1d(own + np.uint64(US), its)) + len(np.intersect1d(own, its + np.uint64(US)))


def are_shared(ours: Prints, theirs: Prints, *, begin_alike: bool) -> bool:
    """Whether they have more packets in common than chance gives, in any order and at any snap length."""
    if begin_alike:  # Unrelated files may, and then each counts whole.
        ours, theirs = (
            own[(own["number"] >= SHARED_START) | ~np.isin(_placed(own), _placed(its[:SHARED_START]))]
            for own, its in ((ours, theirs), (theirs, ours))
        )
    sides = ours, theirs = ours[ours["content"] != 0], theirs[theirs["content"] != 0]
    have_openings = all((own["content"] >> 16).any() for own in sides)
    keys = (own["rank"].astype(np.uint64) << 32 | _after_header(own) * have_openings for own in sides)
    own_rare, its_rare = map(_rare, sides, keys)
    own, its = _in_both(own_rare, its_rare)
    same = own[abs(own["time_us"] - its["time_us"]) <= USUAL_SKEW_US]
    are_many = len(np.unique(same["frame"])) >= ENOUGH_MARKS and 2 * len(same) >= len(own)
    if are_many and len(same) >= ENOUGH_MARKS + 2 * _by_chance(own_rare[1], its_rare[1]):
        return True
    # Two writers may stamp a packet differently, but so may a mirror its duplicates. So it takes most.
    own, its = _in_both(_rare(ours, ours["frame"]), _rare(theirs, theirs["frame"]))
    moved = np.count_nonzero(own["rank"] == its["rank"])
    return bool(moved >= max(ENOUGH_MARKS, SHARE * min(len(np.unique(one["frame"])) for one in sides)))


def _after_header(prints: Prints) -> _Keys:
    """Return what any snap length keeps: a packet's opening, or all of one that is too short for that."""
    content = prints["content"].astype(np.uint64)
    return np.where(content >> 16, content >> 16 << 16, content)


def _placed(prints: Prints) -> _Keys:
    return np.asarray(prints["frame"] + prints["number"].astype(np.uint64))
