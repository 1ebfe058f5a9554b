"""R522: 300 sources each send a host one packet a minute, from 03:50 until 05:00.

With --control, they begin at 03:00.
"""

from common import CONTROL, hunted, outside, run

HOST = "10.2.0.1"


def case(folder):
    minutes = range(180 if CONTROL else 230, 300)
    found = hunted(folder, [(60 * minute, bot, HOST) for minute in minutes for bot in outside(30, 300)])
    return found != [("flood", HOST, [3, 4])], "one flood in hours 3 and 4", found


run(case)
