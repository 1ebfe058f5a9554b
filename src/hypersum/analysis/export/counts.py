"""Counts as other tools get them: signed, since they subtract, and an unsigned difference wraps."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from hypersum.errors import HypersumError


def signed(counts: ArrayLike) -> NDArray[np.int64]:
    """Return counts as int64, without copying an array of uint64. One that doesn't fit is refused."""
    numbers = np.asarray(counts, np.uint64).view(np.int64)
    if numbers.min(initial=0) < 0:
        raise HypersumError("a count has reached 2^63, which int64 can't hold: select less, or export csv")
    return numbers
