"""The traffic of incidents of one host or subnet."""

import numpy as np

from tests.support.analysis.hunts import DAYS, cells, ip

HOST, SUBNET, DAY = "10.1.1.80", ip("10.1.1.1"), DAYS[-2]


def outside(count, hour):
    return (40 + hour << 24) + 4099 * np.arange(count)


def inside(count, hour):
    return ip(f"10.{20 + hour}.0.1") + np.arange(count)


def answered(src, dst, packets=1, back=1):
    return [cells(src, dst, packets), cells(dst, src, back)]
