"""Pairs the prints of two captures one to one, in whatever order each has them."""

import numpy as np
import numpy.typing as npt

from hypersum.capture.prints import Prints

Places = npt.NDArray[np.int64]


def paired(ours: Prints, theirs: Prints, skew_us: int, by: str = "frame") -> tuple[Places, Places]:
    """Return the places of as many pairs as can be made, which agree in a field and nearly in time.

    They are in our order. Of a frame that repeats, each takes the earliest that is left.
    """
    keys, times_us = (np.concatenate([ours[field], theirs[field]]) for field in (by, "time_us"))
    order = np.lexsort((times_us, keys))
    keys, times_us = keys[order], times_us[order]
    # All lie on one line, on which those of different keys are too far apart.
    line = np.zeros(len(order), np.int64)
    line[1:] = np.where(keys[1:] == keys[:-1], np.diff(times_us).clip(max=skew_us + 1), skew_us + 1).cumsum()
    is_ours = order < len(ours)
    picks = np.searchsorted(line[~is_ours], line[is_ours] - skew_us)
    ends = np.searchsorted(line[~is_ours], line[is_ours] + skew_us, side="right")
    if len(contested := np.flatnonzero(picks[1:] < ends[:-1])):
        own, limits = picks.tolist(), ends.tolist()
        for at in contested.tolist():
            own[at + 1] = max(own[at + 1], min(own[at] + 1, limits[at]))
        picks = np.array(own)
    here, there = order[is_ours][picks < ends], order[~is_ours][picks[picks < ends]] - len(ours)
    return here[rising := np.argsort(here)], there[rising]
