"""A host and its peers, for incidents at several times of a day."""

import numpy as np

from tests.support.analysis.hunts import DAYS

HOST, PEER = "10.1.1.80", "198.51.100.7"
FEW_DAYS = DAYS[-4:]


def many(count, first=40):
    return (first << 24) + 65537 * np.arange(count)
