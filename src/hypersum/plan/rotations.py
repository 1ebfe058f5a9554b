"""Tells a rotation that has parted a link's repeats of some frames from a brief overlap.

    One writer's files meet only within its disorder. If their link repeats frames, those that both have
    there are such repeats, unless they come too often for that or have equal stamps too often.

A rotation is far commoner than so brief an overlap, so it has the benefit of the doubt.
See journal/bugs/P703.md.
"""

import numpy as np
import numpy.typing as npt

from hypersum.capture.prints import Prints
from hypersum.plan.matching import BURST, BURST_US, are_within
from hypersum.plan.overlaps import DISORDER_US
from hypersum.plan.sharing import SHARE
from hypersum.plan.spans import Span
from hypersum.plan.writers import SKEW_US

DEVIATIONS = 2.33  # About one rotation in 100 would part bursts so much larger than those around.
SELDOM = 1 / 4  # Equal stamps show nothing on a link that gives them to such a share of its repeats.
FEW_EQUAL = 2  # Two processors may give so many copies equal stamps by chance.
FLOOD = 8 * BURST  # A longer burst says nothing of a mirror.
MARGIN = 2  # A rotation may part so many times as many bursts as a cut within either file would.
_Counts = npt.NDArray[np.int64]


def may_be_rotation(ours: Prints, theirs: Prints, common_us: Span) -> bool:
    """Whether they have frames in common, in no more time than one writer's disorder explains."""
    times_us = ours["time_us"], theirs["time_us"]
    disorder_us = max(int((np.maximum.accumulate(own) - own).max()) for own in times_us)
    is_brief = common_us[1] - common_us[0] <= min(max(DISORDER_US, 2 * disorder_us), SKEW_US)
    return is_brief and bool(np.isin(ours["frame"], theirs["frame"]).any())


def are_parted_copies(ours: Prints, theirs: Prints, common_us: Span) -> bool:
    """Whether the link's own repeats explain the frames that both have."""
    both = np.concatenate([ours, theirs])
    order = np.lexsort((both["time_us"], both["frame"]))
    both, is_ours = both[order], order < len(ours)
    steps_us, is_other = np.diff(both["time_us"]), np.diff(both["frame"]) != 0
    tick_us = int(np.gcd.reduce(both["time_us"])) if (steps_us[~is_other] == 0).any() else 0
    # A burst is one frame's copies that follow each other closely, in whichever file.
    bursts = np.cumsum(np.r_[False, is_other | (steps_us > max(BURST_US, tick_us))])
    stamps = np.cumsum(np.r_[False, is_other | (steps_us != 0)])
    counts, alike = _in_each(bursts, is_ours), _in_each(stamps, is_ours)
    repeats, is_common = int(np.maximum(counts - 1, 0).sum()), counts.min(axis=0) > 0
    if not (repeats and is_common.any()):
        return False
    is_timely = are_within(common_us, both)

    def are_most(keys: _Counts, are_in_both: npt.NDArray[np.bool_]) -> bool:
        timely = (np.unique(keys[is_timely & side]) for side in (is_ours, ~is_ours))
        return any(len(own) and are_in_both[own].mean() >= SHARE for own in timely)

    is_equal = alike.min(axis=0) > 0
    do_stamps_tell = np.maximum(alike - 1, 0).sum() + 1 < SELDOM * repeats and are_most(stamps, is_equal)
    equal = int(is_equal.sum()) if do_stamps_tell else 0
    parted = max(_most_parted(bursts[side], both["number"][side]) for side in (is_ours, ~is_ours))
    if equal > FEW_EQUAL or is_common.sum() > MARGIN * (parted + 1):
        return False
    totals = counts.sum(axis=0)
    judged, around = totals[is_common & (counts <= BURST).all(axis=0)], totals[~is_common & (totals <= FLOOD)]
    # If most frames of that time aren't common, those that are may be the few that the link repeats.
    chances = _chances(judged, around if are_most(bursts, is_common) else around[around > 1])
    surprise = -np.log(chances).sum() - equal * np.log(SELDOM)  # Fisher's method.
    return bool(surprise <= len(judged) + DEVIATIONS * np.sqrt(len(judged)) + 1)


def _in_each(keys: _Counts, is_ours: npt.NDArray[np.bool_]) -> _Counts:
    """Return how often each file has each key."""
    return np.array([np.bincount(keys[side], minlength=keys[-1] + 1) for side in (is_ours, ~is_ours)])


def _most_parted(bursts: _Counts, numbers: _Counts) -> int:
    """Return the most bursts that a cut anywhere among one file's packets would part."""
    starts = np.flatnonzero(np.diff(bursts, prepend=-1))
    firsts, lasts = (np.sort(edge.reduceat(numbers, starts)) for edge in (np.minimum, np.maximum))
    return int((np.arange(1, len(firsts) + 1) - np.searchsorted(lasts, firsts, side="right")).max())


def _chances(judged: _Counts, around: _Counts) -> npt.NDArray[np.float64]:
    """Return for each size of a burst how often a cut falls in one that is at least so large."""
    around = np.sort(around)
    packets_from = np.r_[np.cumsum(around[::-1])[::-1], 0]
    return np.asarray((packets_from[np.searchsorted(around, judged)] + judged) / (packets_from[0] + judged))
