"""R51: a port, protocol or window size that comes from NumPy or pandas raises a TypeError.

The control gives Python's own integers.
"""

import numpy as np
from lib import CONTROL, DAY, at, build, main

import hypersum


def case(folder):
    day = hypersum.open(build(folder, [(at(DAY, 1, n), "10.0.0.1", "10.0.0.2") for n in range(8)])).day(DAY)
    number, failed = int if CONTROL else np.int64, []
    calls = {
        "port": lambda: day.drill("src", port=number(53)),
        "proto": lambda: day.drill("src", proto=number(17)),
        "windows": lambda: day.windows(number(4)),
    }
    for name, call in calls.items():
        try:
            call()
        except TypeError:
            failed.append(name)
    return not failed, f"these raise a TypeError: {failed}"


main(case)
